//! What `status` and `drain` derive from the route table.

use farlink_config::Attachment;
use farlink_proto::{PathState, RouteReport, RouteRow};

use super::tests::{assert_condition, create_status};
use super::*;

/// A healthy run of two sites with 4 ranks each, as the first site's relays report it.
struct Example {
    job: Job,
    rows: Vec<RouteRow>,
    /// Indexed like `Job::relays`. They get `rows` in `collect_answers`.
    statuses: Vec<Option<RelayStatus>>,
}

impl Example {
    /// The first site has `relay_count` relays, and the second has two.
    fn new(relay_count: usize) -> Self {
        let mut job = Job::new("job", "unused");
        for (site, relay_count) in [("ocean", relay_count), ("atmosphere", 2)] {
            job.add_site(site, 4);
            for index in 1..=relay_count {
                job.add_relay(
                    format!("{site}-{index}"),
                    "192.0.2.1:1".parse().unwrap(),
                    "192.0.2.2:2".parse().unwrap(),
                );
            }
        }
        let create_row = |relay: usize| {
            let site = job.relays[relay].site;
            RouteRow {
                relay,
                neighbors: (0..job.relays.len()).filter(|other| *other != relay).collect(),
                passed_ranks: job.sites[site].ranks.clone().into(),
                peers: job.sites[1 - site].relays.clone().map(|peer| (peer, PathState::Passed)).collect(),
                ..RouteRow::default()
            }
        };
        let mut statuses = Vec::from_iter((0..relay_count).map(|relay| Some(create_status(relay))).chain([None, None]));
        statuses
            .iter_mut()
            .flatten()
            .flat_map(|status| &mut status.peers)
            .for_each(|peer| peer.relay += relay_count - 2);
        Self { rows: (0..job.relays.len()).map(create_row).collect(), statuses, job }
    }

    fn set_path(&mut self, relay: usize, peer: usize, state: PathState) {
        self.rows[relay].peers.iter_mut().filter(|path| path.0 == peer).for_each(|path| path.1 = state);
    }

    fn disconnect_relays(&mut self, first: usize, second: usize) {
        for (relay, other) in [(first, second), (second, first)] {
            self.rows[relay].peers.retain(|(peer, _)| *peer != other);
            self.rows[relay].neighbors.retain(|neighbor| *neighbor != other);
        }
    }

    /// Its last row remains, as at a relay that monitors the routes.
    fn stop_relay(&mut self, relay: usize) {
        let row = self.rows[relay].clone();
        (0..self.rows.len()).for_each(|other| self.disconnect_relays(relay, other));
        (self.rows[relay], self.statuses[relay]) = (row, None);
    }

    fn iter_statuses(&mut self) -> impl Iterator<Item = &mut RelayStatus> {
        self.statuses.iter_mut().flatten()
    }

    fn remove_ranks(&mut self, ranks: RankSet) {
        self.rows.iter_mut().for_each(|row| row.passed_ranks.remove_all(&ranks));
        for status in self.iter_statuses() {
            status.reachable.remove_all(&ranks);
            status.runs[0].heard.remove_all(&ranks);
        }
    }

    fn collect_answers(&self) -> Vec<Option<Answer>> {
        let create_answer = |status: &RelayStatus| {
            let routes = RouteReport { rows: self.rows.clone(), neighbors: self.rows[status.relay].neighbors.clone() };
            Ok(RelayStatus { routes, ..status.clone() })
        };
        self.statuses.iter().map(|status| status.as_ref().map(create_answer)).collect()
    }

    fn evaluate_health(&self) -> JobHealth {
        JobHealth::evaluate_answers(&self.job, &self.collect_answers())
    }

    /// Returns the ranks that depend on relay 0.
    fn find_dependents(&self) -> RankSet {
        find_dependent_ranks(&self.job, 0, &self.collect_answers())
    }

    #[track_caller]
    fn assert_summary(&self, condition: Condition, start: &str) {
        let health = self.evaluate_health();
        assert!(health.condition == condition && health.summary.starts_with(start), "{:?}", health.findings);
    }
}

type Fault = fn(&mut Example);

fn create_example(fault: impl Fn(&mut Example)) -> Example {
    let mut example = Example::new(2);
    fault(&mut example);
    example
}

#[test]
fn complete_table_is_healthy_and_permits_a_drain_without_answers_of_the_other_site() {
    let example = Example::new(2);
    assert_condition(
        &example.evaluate_health(),
        Condition::Healthy,
        "running, 8 of 8 ranks connected, all 4 relays up",
    );
    assert!(example.find_dependents().is_empty());
}

#[test]
fn path_that_is_lost_missing_or_limited_is_degraded_and_named() {
    let faults: [(&str, Fault); 9] = [
        ("relay ocean-1 had no connection to relay atmosphere-2", |job| job.rows[0].peers.truncate(1)),
        ("from relay atmosphere-1 to relay ocean-2, small packets pass", |job| job.set_path(2, 1, PathState::Lost)),
        ("between relay ocean-2 and relay atmosphere-1, large", |job| job.set_path(2, 1, PathState::SmallSegments)),
        ("between relay atmosphere-1 and relay atmosphere-2, large", |job| {
            job.rows[3].small_segment_siblings = vec![2]
        }),
        ("between rank 1 of site ocean and relay ocean-2, large", |job| job.rows[1].small_segment_ranks = 1.into()),
        ("between rank 1 of site ocean and relay ocean-2, small packets pass", |job| {
            job.rows[1].passed_ranks.remove_all(&1.into());
            job.rows[1].lost_ranks = 1.into();
        }),
        ("between rank 1 of site ocean and ranks 2-3 of site ocean, large", |job| {
            job.rows[0].small_segment_pairs = Some((1, (2..4).into()))
        }),
        ("relay atmosphere-2 at 192.0.2.1:1 is unreachable from rank 4 ", |job| {
            job.rows[3].passed_ranks = (5..8).into()
        }),
        ("no rank reaches relay ocean-2", |job| job.rows[1].passed_ranks = RankSet::default()),
    ];
    for (expected, fault) in faults {
        let example = create_example(fault);
        example.assert_summary(Condition::Degraded, expected);
        assert!(example.evaluate_health().ranks.unrouted.is_empty(), "{expected}");
    }
}

#[test]
fn relay_that_is_heard_without_a_row_is_no_route() {
    let mut example = create_example(|example| drop(example.rows.pop()));
    example.assert_summary(Condition::Degraded, "relay atmosphere-2 has reported no test of its routes");
    assert!(!example.evaluate_health().has_route_table);
    example.rows[2].passed_ranks = (4..7).into();
    example.assert_summary(Condition::Stalled, "no payload passes between any relay and rank 7 ");
}

#[test]
fn rank_that_has_connected_after_the_test_lacks_no_route() {
    let example = create_example(|example| {
        example
            .rows
            .iter_mut()
            .for_each(|row| (row.passed_ranks, row.age) = (RankSet::default(), Duration::from_secs(99)));
    });
    example.assert_summary(Condition::Healthy, "running");
}

#[test]
fn lost_direction_of_a_link_is_stalled_at_either_site() {
    for (sources, peers, sites) in [(0..2, 2..4, "ocean to atmosphere"), (2..4, 0..2, "atmosphere to ocean")] {
        let mut example = Example::new(2);
        sources.for_each(|relay| peers.clone().for_each(|peer| example.set_path(relay, peer, PathState::Lost)));
        example.assert_summary(Condition::Stalled, &format!("the link from {sites} has made no progress"));
        let health = example.evaluate_health();
        assert!(health.summary.contains("large packets are lost") && health.ranks.unrouted.count_ranks() == 4);
    }
}

/// Rank 0 reaches only relay 0, which has lost one of its two peers or both.
#[test]
fn relay_without_an_answer_is_a_route_only_if_others_have_its_row() {
    for (lost_peers, expected) in [
        (3..4, "the relays of rank 0 of site ocean have no link to those of ranks 6-7"),
        (3..5, "some ranks reach only relays without a link to site atmosphere: rank 0 of site ocean"),
    ] {
        let mut example = Example::new(3);
        (example.rows[1].passed_ranks, example.rows[4].passed_ranks) = ((1..4).into(), (4..6).into());
        lost_peers.for_each(|peer| example.disconnect_relays(0, peer));
        example.statuses[2] = None;
        assert_eq!(example.evaluate_health().condition, Condition::Degraded);
        example.stop_relay(2);
        example.assert_summary(Condition::Stalled, expected);
    }
}

#[test]
fn rank_with_a_subset_needs_two_relays_of_any_subset() {
    let mut example = Example::new(4);
    example.job.attachment = Some(Attachment::Subset);
    (0..4).for_each(|relay| example.rows[relay].passed_ranks = if relay < 2 { 0..2 } else { 2..4 }.into());
    example.assert_summary(Condition::Healthy, "running");
    example.statuses[2..].fill(None);
    assert!(example.find_dependents().is_empty());
    example.rows[1].passed_ranks = 0.into();
    example.assert_summary(Condition::Degraded, "only one relay is reachable from rank 1 of site ocean");
    assert_eq!(example.find_dependents(), 1.into());
}

#[test]
fn drain_needs_a_serving_sibling_that_exchanges_payload_with_every_rank() {
    let faults: [(&str, Fault); 6] = [
        ("stopped sibling", |job| job.stop_relay(1)),
        ("drained sibling", |job| job.rows[1].is_draining = true),
        ("cut", |job| (2..4).for_each(|peer| job.disconnect_relays(1, peer))),
        ("outbound loss", |job| (2..4).for_each(|peer| job.set_path(1, peer, PathState::Lost))),
        ("inbound loss", |job| (2..4).for_each(|peer| job.set_path(peer, 1, PathState::Lost))),
        ("remote rank behind a lost path", |job| {
            job.set_path(1, 2, PathState::Lost);
            job.rows[3].passed_ranks = (5..8).into();
        }),
    ];
    for (name, fault) in faults {
        assert_eq!(create_example(fault).find_dependents(), (0..4).into(), "{name}");
    }
    // The cut also hides the rows of the other site, so the routes of its ranks are unknown.
    let cut_link =
        |job: &mut Example| (0..2).for_each(|relay| (2..4).for_each(|peer| job.disconnect_relays(relay, peer)));
    assert_eq!(create_example(cut_link).find_dependents(), (0..8).into());
    assert!(create_example(|job| job.set_path(1, 2, PathState::Lost)).find_dependents().is_empty());
    let limit_paths = |job: &mut Example| (2..4).for_each(|peer| job.set_path(1, peer, PathState::SmallSegments));
    assert!(create_example(limit_paths).find_dependents().is_empty());
}

/// The stop of relay 2 may have been approved because of the path between the relays 3 and 0.
#[test]
fn draining_peer_is_no_substitute_for_another_peer() {
    let find_dependents = |draining_relays: std::ops::Range<usize>, has_second_path: bool| {
        let mut example = Example::new(2);
        draining_relays.for_each(|relay| example.rows[relay].is_draining = true);
        if !has_second_path {
            example.disconnect_relays(1, 3);
        }
        example.find_dependents()
    };
    assert_eq!([2..3, 2..4].map(|relays| find_dependents(relays, false)), [(0..4).into(), (0..4).into()]);
    assert!([2..3, 2..4].into_iter().all(|relays| find_dependents(relays, true).is_empty()));
    assert!(find_dependents(3..4, false).is_empty());
}

#[test]
fn peer_without_ranks_is_no_route_for_a_drain_unless_its_site_has_none() {
    let mut example = create_example(|job| job.set_path(1, 3, PathState::Lost));
    example.rows[2].passed_ranks = RankSet::default();
    assert_eq!(example.find_dependents(), (0..4).into());
    example.remove_ranks((4..8).into());
    example.iter_statuses().for_each(|status| status.runs.clear());
    assert!(example.find_dependents().is_empty());
}

#[test]
fn silent_rank_of_either_site_needs_a_route_only_during_its_run() {
    for rank in [0, 7] {
        let mut example = create_example(|job| job.remove_ranks(rank.into()));
        assert_eq!(example.find_dependents(), rank.into());
        example.iter_statuses().for_each(|status| status.runs.clear());
        assert!(example.find_dependents().is_empty());
    }
}

#[test]
fn silent_job_needs_routes_while_it_may_resume() {
    for (has_paused_ranks, idle_seconds, expected) in [(false, 0, 8), (false, 60, 0), (true, 60, 8), (true, 3600, 0)] {
        let mut example = create_example(|job| job.remove_ranks((0..8).into()));
        example.rows[2].has_paused_ranks = has_paused_ranks;
        example.iter_statuses().for_each(|status| status.runs[0].idle_time = Duration::from_secs(idle_seconds));
        assert_eq!(example.find_dependents().count_ranks(), expected, "{has_paused_ranks}, {idle_seconds} s");
        example.iter_statuses().for_each(|status| status.runs[0].run_log.settled = (0..8).into());
        assert!(example.find_dependents().is_empty());
    }
}

/// A drained relay without live peers closes its ranks' connections, so that they look up its host name again.
#[test]
fn drain_needs_a_route_for_waiting_ranks_that_are_about_to_reconnect() {
    for (has_sibling, seconds, expected) in [(false, 0, 4), (false, 60, 0), (true, 0, 0)] {
        let mut example = create_example(|job| job.remove_ranks((0..8).into()));
        let last_wait = Some(((0..8).into(), Duration::from_secs(seconds)));
        example.iter_statuses().for_each(|status| (status.runs, status.last_wait) = (vec![], last_wait.clone()));
        (1..if has_sibling { 1 } else { 4 }).for_each(|relay| example.stop_relay(relay));
        assert_eq!(example.find_dependents().count_ranks(), expected, "{has_sibling}, {seconds} s");
    }
}

/// Ranks blame the relay that has delivered a corrupt frame, which the faulty relay 2 may have sent.
#[test]
fn corruption_that_a_faulty_peer_explains_excludes_no_relay() {
    for (has_faulty_peer, blamed_relays, expected) in [(true, 0..2, 0), (true, 1..2, 4), (false, 0..2, 4)] {
        let mut example = Example::new(2);
        (0..2).filter(|_| has_faulty_peer).for_each(|relay| example.set_path(2, relay, PathState::Lost));
        blamed_relays.clone().for_each(|relay| example.rows[relay].corruption_age = Some(Duration::ZERO));
        assert_eq!(example.find_dependents().count_ranks(), expected, "{has_faulty_peer}, {blamed_relays:?}");
    }
}

/// To a new relay the run has just begun, and the ranks of its site may connect after the start of a test.
#[test]
fn run_is_healthy_only_after_a_test_of_all_connected_ranks() {
    let create_young_run = |fault: Fault| {
        let mut example = create_example(fault);
        example.iter_statuses().for_each(|status| status.runs[0].age = Duration::ZERO);
        example
    };
    let untested: Fault = |job| (0..2).for_each(|relay| job.rows[relay].passed_ranks = RankSet::default());
    let lost: Fault = |job| {
        job.rows[..2].iter_mut().for_each(|row| row.lost_ranks = std::mem::take(&mut row.passed_ranks));
    };
    let passed: Fault = |_| {};
    for (retest, expected) in
        [(passed, Condition::Healthy), (lost, Condition::Stalled), (untested, Condition::Degraded)]
    {
        let survey_health = |is_retest| create_young_run(if is_retest { retest } else { untested }).evaluate_health();
        assert_eq!(survey_health(false).condition, Condition::Healthy);
        assert_eq!(JobHealth::survey_all_ranks(survey_health).condition, expected);
    }
}

#[test]
fn named_run_counts_while_any_rank_is_heard_although_a_site_has_closed_its_connections() {
    for (disconnected_ranks, expected) in [(0..4, Condition::Degraded), (0..8, Condition::Healthy)] {
        let mut member = Example::new(2);
        member.remove_ranks(disconnected_ranks.into());
        let member_health = member.evaluate_health();
        assert_eq!(member_health.condition, Condition::Stalled);
        let run = farlink_proto::RunNameStatus {
            name: Some("member".parse().unwrap()),
            rank_counts: vec![4, 4],
            idle_time: Duration::ZERO,
            is_running: false,
        };
        let mut health = Example::new(2).evaluate_health();
        health.add_named_runs(Vec::from_iter(NamedRunHealth::summarize_run(run, member_health)));
        assert_eq!(health.condition, expected, "{}", health.summary);
    }
}

#[test]
fn young_run_is_not_healthy_while_a_heard_rank_is_neither_connected_nor_tested() {
    let mut example = Example::new(2);
    example.remove_ranks((0..4).into());
    for status in example.iter_statuses() {
        (status.runs[0].age, status.runs[0].heard) = (Duration::ZERO, (0..8).into());
    }
    assert_eq!(example.evaluate_health().condition, Condition::Healthy);
    assert_eq!(JobHealth::survey_all_ranks(|_| example.evaluate_health()).condition, Condition::Degraded);
}
