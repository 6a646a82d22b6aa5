use farlink_codec::ByteOrder;
use farlink_config::Job;

use super::*;
use crate::relay::context::Role;
use crate::relay::membership::Membership;
use crate::wire::hop::RunReport;
use crate::{Cause, Ledger};

const RUN_ID: u64 = 7;

struct Relay {
    now: Time,
    context: Context,
    runs: Runs,
    attachments: Attachments,
}

/// Returns a waiting process of the launch with the number `launch`, which is its submission id if `has_id`.
fn create_process(launch: u64, rank: u32, has_id: bool) -> RankIdentity {
    let (incarnation, submission) = (100 * launch + u64::from(rank), has_id.then_some(launch));
    RankIdentity { rank, incarnation, submission, run_id: None, supervisor: None, byte_order: ByteOrder::Little }
}

fn create_member(launch: u64, rank: u32, has_id: bool) -> RankIdentity {
    RankIdentity { run_id: Some(RUN_ID), ..create_process(launch, rank, has_id) }
}

impl Relay {
    fn new() -> Self {
        let context = Context::create_example();
        let attachments = Attachments::new(&context);
        Self { now: Time(1 << 40), context, runs: Runs::default(), attachments }
    }

    fn connect_process(&mut self, identity: RankIdentity) -> Result<(), Refusal> {
        self.attachments.admit_rank(self.now, &mut self.context, &self.runs, identity)?;
        let connection = self.context.table.add_connection(Role::Answered);
        self.attachments.attach_rank(self.now, &mut self.context, identity, connection, Lane::Control);
        if let Some(run_id) = identity.run_id {
            self.runs.merge_ledger(self.now, &mut self.context, run_id, &Ledger::default());
        }
        Ok(())
    }

    #[track_caller]
    fn connect_launch(&mut self, launch: u64, ranks: &[u32], has_id: bool) {
        ranks.iter().for_each(|rank| self.connect_process(create_process(launch, *rank, has_id)).unwrap());
    }

    fn advance_time(&mut self, duration: Duration) {
        self.now = self.now + duration;
    }

    /// Lets `duration` pass without a heartbeat.
    fn pass_silence(&mut self, duration: Duration) {
        self.advance_time(duration);
        self.attachments.detach_silent_ranks(self.now, &mut self.context);
    }

    /// Handles the reports of `relay`, each of which is a run id and the heard ranks.
    fn receive_reports(&mut self, relay: usize, reports: &[(Option<u64>, &[u32])]) {
        let create_report = |(run_id, heard): &(_, &[u32])| RunReport {
            run_id: *run_id,
            heard: heard.iter().copied().collect(),
            ..RunReport::default()
        };
        let mut membership = Membership::new(&self.context);
        membership.runs = std::mem::take(&mut self.runs);
        let reports = (Default::default(), reports.iter().map(create_report).collect());
        membership.handle_reports(self.now, &mut self.context, relay, Some(self.now), reports);
        self.runs = membership.runs;
    }

    fn list_connected(&self) -> Vec<u64> {
        let connected = self.attachments.iter_attachments().filter(|(_, attachment)| attachment.is_connected());
        connected.map(|(_, attachment)| attachment.identity.incarnation).collect()
    }
}

#[test]
fn second_process_of_a_waiting_rank_is_refused_until_the_first_is_silent() {
    let (mut relay, first) = (Relay::new(), create_process(1, 1, true));
    let second = RankIdentity { incarnation: 2, ..first };
    assert_eq!([relay.connect_process(first), relay.connect_process(first)], [Ok(()), Ok(())]);
    relay.pass_silence(DETACHMENT_TIMEOUT);
    assert_eq!(relay.connect_process(second), Err(Refusal::RankInUse { rank: 1 }));
    relay.pass_silence(Duration::from_nanos(1));
    assert_eq!(relay.connect_process(second), Ok(()));
}

#[test]
fn resubmission_replaces_every_rank_of_an_incomplete_submission() {
    for [old_has_id, new_has_id] in [[true, true], [true, false], [false, true], [false, false]] {
        for (dead_rank, has_connected) in [(0, true), (2, true), (0, false), (2, false)] {
            let mut relay = Relay::new();
            let survivors: Vec<_> = (0..4).filter(|rank| *rank != dead_rank).collect();
            if has_connected {
                relay.connect_launch(1, &[dead_rank], old_has_id);
                relay.attachments.close_connections(&mut relay.context, dead_rank);
            } else {
                relay.attachments.record_early_exit(relay.now, &relay.context, dead_rank);
            }
            relay.advance_time(Duration::from_secs(1));
            relay.connect_launch(1, &survivors, old_has_id);
            relay.advance_time(Duration::from_secs(10));
            relay.connect_launch(2, &[dead_rank], new_has_id);
            assert_eq!(relay.list_connected(), [200 + u64::from(dead_rank)]);
            for rank in &survivors {
                let result = relay.connect_process(create_process(1, *rank, old_has_id));
                assert_eq!(result, Err(Refusal::SubmissionReplaced));
            }
            relay.connect_launch(2, &survivors, new_has_id);
            assert_eq!(relay.list_connected(), [200, 201, 202, 203]);
        }
    }
}

#[test]
fn submissions_that_arrive_together_are_never_attached_together() {
    // Each bit of `order` selects the launch whose process of that rank is the first.
    for order in 0..16 {
        let mut relay = Relay::new();
        for (turn, rank) in (0..4).flat_map(|turn| (0..4).map(move |rank| (turn, rank))) {
            let _ = relay.connect_process(create_process(1 + ((order >> rank) + turn) % 2, rank, true));
            let launches: BTreeSet<_> = relay.list_connected().iter().map(|incarnation| incarnation / 100).collect();
            assert_eq!(launches.len(), 1, "order {order}");
        }
        assert_eq!(relay.list_connected().len(), 4, "order {order}");
    }
}

#[test]
fn complete_submission_keeps_waiting_beside_a_duplicate() {
    let mut relay = Relay::new();
    relay.connect_launch(2, &[0, 1, 2, 3], true);
    for rank in 0..4 {
        assert_eq!(relay.connect_process(create_process(1, rank, true)), Err(Refusal::SubmissionContested));
        assert_eq!(relay.connect_process(create_process(3, rank, true)), Err(Refusal::SubmissionWaiting));
        relay.advance_time(ARRIVAL_DURATION);
    }
    assert_eq!(relay.list_connected(), [200, 201, 202, 203]);
}

#[test]
fn two_intact_submissions_without_an_id_are_both_refused() {
    let mut relay = Relay::new();
    relay.connect_launch(1, &[0, 2], false);
    relay.connect_launch(2, &[1, 3], false);
    for (launch, rank) in [(2, 0), (1, 0), (2, 1), (1, 1)] {
        assert_eq!(relay.connect_process(create_process(launch, rank, false)), Err(Refusal::SubmissionsAmbiguous));
    }
    assert!(relay.list_connected().is_empty());
    relay.advance_time(AMBIGUITY_DURATION);
    relay.connect_launch(3, &[0, 1, 2, 3], false);
}

#[test]
fn staggered_resubmission_without_an_id_keeps_its_ranks() {
    let mut relay = Relay::new();
    relay.connect_launch(1, &[0, 1], false);
    relay.pass_silence(Duration::from_secs(60));
    for rank in [3, 0, 2, 1] {
        relay.connect_launch(2, &[rank], false);
        relay.advance_time(Duration::from_secs(30));
    }
    assert_eq!(relay.list_connected(), [200, 201, 202, 203]);
}

#[test]
fn silent_member_keeps_its_number_for_the_failure_timeout() {
    for has_id in [true, false] {
        let (mut relay, duplicate) = (Relay::new(), create_process(2, 1, has_id));
        relay.connect_process(create_member(1, 1, has_id)).unwrap();
        assert_eq!(relay.connect_process(duplicate), Err(Refusal::RankInUse { rank: 1 }));
        relay.pass_silence(relay.context.job.failure_timeout + DETACHMENT_TIMEOUT);
        assert_eq!(relay.connect_process(duplicate), Err(Refusal::RankReserved { rank: 1 }));
        relay.pass_silence(Duration::from_nanos(1));
        assert_eq!(relay.connect_process(duplicate), Ok(()));
    }
}

#[test]
fn member_takes_its_number_back_at_a_restarted_relay() {
    for (has_id, expected) in [(true, vec![101]), (false, vec![200, 101])] {
        let mut relay = Relay::new();
        relay.connect_launch(2, &[0, 1], has_id);
        relay.connect_process(create_member(1, 1, has_id)).unwrap();
        assert_eq!(relay.list_connected(), expected);
        assert_eq!(relay.connect_process(create_process(2, 1, has_id)), Err(Refusal::RankInUse { rank: 1 }));
    }
}

#[test]
fn failed_run_neither_delays_nor_displaces_the_next_submission() {
    let mut relay = Relay::new();
    (0..2).for_each(|rank| relay.connect_process(create_member(1, rank, true)).unwrap());
    relay.pass_silence(2 * DETACHMENT_TIMEOUT);
    let cause = Cause::Exited { rank: 0, site: "ocean".into(), status: "signal: 9".into() };
    relay.runs.add_failure(relay.now, &mut relay.context, RUN_ID, 0.into(), cause);
    relay.connect_launch(2, &[0, 1], true);
    assert_eq!(relay.connect_process(create_member(1, 0, true)), Err(Refusal::RankInUse { rank: 0 }));
    assert_eq!(relay.list_connected(), [200, 201]);
}

#[test]
fn silent_member_gives_its_number_only_to_a_run_that_began_after_its_own_was_last_heard() {
    for (run_seconds, expected) in [(1, Ok(())), (60, Err(Refusal::RankReserved { rank: 1 }))] {
        let mut relay = Relay::new();
        relay.context.job = Job { failure_timeout: Duration::from_secs(600), ..(*relay.context.job).clone() }.into();
        relay.connect_process(create_member(1, 1, true)).unwrap();
        relay.pass_silence(2 * DETACHMENT_TIMEOUT);
        let now = relay.context.clock.set_reading(relay.now);
        relay.runs.observe_run_time(&mut relay.context, RUN_ID + 1, Duration::from_secs(run_seconds), Some(now));
        let member = RankIdentity { run_id: Some(RUN_ID + 1), ..create_process(2, 1, true) };
        assert_eq!(relay.connect_process(member), expected);
    }
}

#[test]
fn member_of_a_run_with_a_verdict_displaces_a_waiting_submission_only_while_that_run_is_heard() {
    for (is_heard, expected) in [(false, vec![200, 201]), (true, vec![101, 102])] {
        let mut relay = Relay::new();
        (0..3).for_each(|rank| relay.connect_process(create_member(1, rank, true)).unwrap());
        let cause = Cause::Exited { rank: 4, site: "atmosphere".into(), status: "signal: 15".into() };
        relay.runs.add_failure(relay.now, &mut relay.context, RUN_ID, 4.into(), cause);
        relay.pass_silence(2 * DETACHMENT_TIMEOUT);
        relay.connect_launch(2, &[0, 1], true);
        relay.receive_reports(2, &[(Some(RUN_ID), if is_heard { &[5] } else { &[] })]);
        for rank in [2, 1] {
            assert_eq!(relay.connect_process(create_member(1, rank, true)).is_ok(), is_heard);
        }
        assert_eq!(relay.list_connected(), expected);
    }
}

/// After a killed job the number should be free. But the last report is also that of a paused job's relay that has
/// restarted, and admitted a duplicate.
#[test]
fn known_issue_reservation_outlasts_a_job_that_was_killed_during_a_pause() {
    let mut relay = Relay::new();
    relay.context.job = Job { failure_timeout: Duration::from_secs(600), ..(*relay.context.job).clone() }.into();
    relay.connect_process(create_member(1, 1, true)).unwrap();
    relay.pass_silence(2 * DETACHMENT_TIMEOUT);
    let (process, reserved) = (create_process(2, 1, true), Err(Refusal::RankReserved { rank: 1 }));
    // The other site is paused too, its second relay has restarted, and a sibling has waiting ranks.
    relay.receive_reports(2, &[(None, &[]), (Some(RUN_ID), &[])]);
    relay.receive_reports(3, &[(None, &[4])]);
    relay.receive_reports(1, &[(None, &[0]), (Some(RUN_ID), &[])]);
    assert_eq!(relay.connect_process(process), reserved);
    relay.receive_reports(3, &[(Some(RUN_ID), &[5])]);
    relay.receive_reports(2, &[(None, &[4]), (Some(RUN_ID), &[])]);
    assert_eq!(relay.connect_process(process), reserved);
    relay.pass_silence(2 * DETACHMENT_TIMEOUT);
    relay.receive_reports(2, &[(None, &[4]), (Some(RUN_ID), &[])]);
    assert_eq!(relay.connect_process(process), reserved);
}

#[test]
fn any_rank_of_a_resubmission_replaces_a_submission_whose_rank_has_ended() {
    for has_connected in [true, false] {
        let mut relay = Relay::new();
        relay.connect_launch(1, &[0], true);
        relay.advance_time(ARRIVAL_DURATION);
        assert_eq!(relay.connect_process(create_process(2, 0, true)), Err(Refusal::SubmissionWaiting));
        if has_connected {
            relay.connect_launch(1, &[1], true);
            relay.attachments.close_connections(&mut relay.context, 1);
        } else {
            relay.attachments.record_early_exit(relay.now, &relay.context, 1);
        }
        relay.connect_launch(2, &[0], true);
        assert_eq!(relay.connect_process(create_process(1, 0, true)), Err(Refusal::SubmissionReplaced));
        // The end of that rank does not count against the resubmission, which still lacks its number.
        relay.advance_time(ARRIVAL_DURATION);
        assert_eq!(relay.connect_process(create_process(3, 0, true)), Err(Refusal::SubmissionWaiting));
    }
}

/// No relay can tell these processes from one launch on two nodes.
#[test]
fn known_issue_halves_of_two_submissions_without_an_id_are_attached_together() {
    let mut relay = Relay::new();
    relay.connect_launch(1, &[0, 1], false);
    relay.connect_launch(2, &[2, 3], false);
    assert_eq!(relay.list_connected(), [100, 101, 202, 203]);
}

/// No relay can tell this member from one of an earlier run that has failed.
#[test]
fn known_issue_run_that_began_at_a_restarted_relay_keeps_the_number_of_an_absent_member() {
    let mut relay = Relay::new();
    relay.connect_process(RankIdentity { run_id: Some(RUN_ID + 1), ..create_process(2, 1, true) }).unwrap();
    assert_eq!(relay.connect_process(create_member(1, 1, true)), Err(Refusal::RankInUse { rank: 1 }));
}
