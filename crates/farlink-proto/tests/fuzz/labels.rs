//! Which submissions of two sites form a run, with labels and without them.

use std::iter::from_fn;
use std::ops::Range;
use std::time::Duration;

use farlink_codec::ByteOrder;
use farlink_config::{Job, Link};
use farlink_proto::{
    Engine, JoinError, Launch, Network, OperatorRequest, RankEngine, RankEvent, RankLaunch, RankOptions, Time,
    encode_operator_request,
};

use crate::cluster::Cluster;

const OCEAN: usize = 0;
const ATMOSPHERE: usize = 1;
/// Every rank has its outcome within this time after the cause.
const DECISION_TIME: Duration = Duration::from_secs(2);
/// The engines of the ranks of up to six submissions precede those of the relays.
const FIRST_RELAY: usize = 12;

/// The two ranks of one site, each under its own supervisor.
struct Submission {
    site: usize,
    engines: Range<usize>,
    launch: RankLaunch,
}

struct Deployment {
    cluster: Cluster,
    next_engine: usize,
}

impl Deployment {
    fn new() -> Self {
        Self::from_job(Job::new("labels", "unused"))
    }

    /// Creates the sites `ice`, `ocean` and `atmosphere`, in that order.
    fn create_three_sites() -> Self {
        let mut job = Job::new("labels", "unused");
        job.add_site("ice", 2);
        let [lan_address, wan_address] = ["192.0.2.1:1", "192.0.2.1:2"].map(|text| text.parse().unwrap());
        job.add_relay("ice-0".to_owned(), lan_address, wan_address);
        job.links.extend([[0, 2], [1, 2]].map(|sites| Link { sites, max_rate: "50 Mbps".parse().ok() }));
        Self::from_job(job)
    }

    /// Appends two sites to `job`.
    fn from_job(job: Job) -> Self {
        let mut cluster = Cluster::from_sites(job, "50 Mbps", [(2, 2); 2]);
        let options = create_options(0, 0, RankLaunch::default());
        let create_engine = |_| RankEngine::new(cluster.now, cluster.job.clone(), options.clone());
        cluster.ranks = (0..FIRST_RELAY).map(create_engine).collect();
        cluster.paused.extend(0..FIRST_RELAY);
        cluster.run_for(Duration::from_secs(1));
        Self { cluster, next_engine: 0 }
    }

    /// Starts the supervisors of `site`, whose programs have yet to call Farlink.
    fn launch_site(&mut self, site: usize, label: Option<&str>) -> Submission {
        self.cluster.run_for(Duration::from_millis(20));
        let launch = RankLaunch { label: label.map(|text| text.parse().unwrap()), start_time: Some(self.cluster.now) };
        self.next_engine += 2;
        let submission = Submission { site, engines: self.next_engine - 2..self.next_engine, launch };
        self.send_report(site, OperatorRequest::ReportLaunch(submission.describe_launch(self.cluster.now, 0)));
        self.cluster.run_for(Duration::from_millis(100));
        submission
    }

    fn connect_rank(&mut self, submission: &Submission, index: usize, launch: RankLaunch) {
        let engine = submission.engines.start + index;
        let options = create_options(submission.get_rank(index), engine, launch);
        self.cluster.ranks[engine] = RankEngine::new(self.cluster.now, self.cluster.job.clone(), options);
        self.cluster.paused.remove(&engine);
    }

    fn connect_ranks(&mut self, submission: &Submission) {
        (0..2).for_each(|index| self.connect_rank(submission, index, submission.launch.clone()));
    }

    fn start_site(&mut self, site: usize, label: Option<&str>) -> Submission {
        let submission = self.launch_site(site, label);
        self.connect_ranks(&submission);
        submission
    }

    fn send_report(&mut self, site: usize, request: OperatorRequest) {
        let Cluster { job, relays, now, .. } = &mut self.cluster;
        for relay in job.sites[site].relays.clone() {
            let frame = encode_operator_request(job, relay, request.clone());
            let connection = relays[relay].handle_accepted(*now, Network::Lan, None);
            relays[relay].handle_input(*now, connection, frame.get_length(), vec![frame]);
        }
    }

    /// Launches `site` with a program that exits before it calls Farlink.
    fn fail_start(&mut self, site: usize, label: Option<&str>) {
        let submission = self.launch_site(site, label);
        for index in 0..2 {
            let (rank, launch) = (submission.get_rank(index), submission.describe_launch(self.cluster.now, index));
            self.send_report(site, OperatorRequest::ReportEarlyExit { rank, status: "exit status: 3".into(), launch });
        }
    }

    /// Ends the connected ranks of `submission`, and reports that as their supervisors do.
    fn end_ranks(&mut self, submission: &Submission) {
        submission.engines.clone().for_each(|engine| self.cluster.kill_engine(engine));
        self.cluster.run_for(Duration::from_millis(10));
        for (index, engine) in submission.engines.clone().enumerate() {
            let (rank, supervisor, status) = (submission.get_rank(index), engine as u64, "exit status: 1".to_owned());
            self.send_report(submission.site, OperatorRequest::ReportExit { rank, supervisor, status });
        }
    }

    /// Returns the outcomes of the joins that the ranks of `submission` complete within `DECISION_TIME`.
    fn collect_results(&mut self, submission: &Submission) -> Vec<Result<(), JoinError>> {
        self.cluster.run_for(DECISION_TIME);
        let ranks = self.cluster.ranks[submission.engines.clone()].iter_mut();
        let get_result = |event| match event {
            RankEvent::Joined { .. } => Some(Ok(())),
            RankEvent::JoinFailed(error) => Some(Err(error)),
            RankEvent::Failure(failure) => panic!("{failure:?}"),
            _ => None,
        };
        ranks.flat_map(|rank| from_fn(|| rank.poll_event())).filter_map(get_result).collect()
    }

    #[track_caller]
    fn assert_failure(&mut self, submission: &Submission, expected: &str) {
        let results = self.collect_results(submission);
        let is_expected =
            |result: &Result<(), JoinError>| result.as_ref().is_err_and(|error| error.to_string().contains(expected));
        assert!(results.len() == 2 && results.iter().all(is_expected), "expected {expected:?} in {results:?}");
    }

    #[track_caller]
    fn assert_run(&mut self, submissions: [&Submission; 2]) {
        submissions.into_iter().for_each(|submission| assert_eq!(self.collect_results(submission), [Ok(()), Ok(())]));
    }

    fn cut_link(&mut self) {
        self.cluster.is_dropped = |source, destination, _| {
            (FIRST_RELAY..FIRST_RELAY + 2).contains(&source.min(destination))
                && source.max(destination) >= FIRST_RELAY + 2
        };
    }

    fn restart_relays(&mut self) {
        (0..4).for_each(|relay| self.cluster.restart_relay(relay));
    }
}

impl Submission {
    fn get_rank(&self, index: usize) -> u32 {
        (2 * self.site + index) as u32
    }

    fn describe_launch(&self, now: Time, index: usize) -> Launch {
        let (id, submission) = ((self.engines.start + index) as u64, Some(self.engines.start as u64));
        Launch { id, submission, label: self.launch.label.clone(), age: now - self.launch.start_time.unwrap() }
    }
}

fn create_options(rank: u32, engine: usize, launch: RankLaunch) -> RankOptions {
    let (id, byte_order) = (engine as u64, ByteOrder::Little);
    RankOptions { rank, incarnation: id, submission: id / 2, supervisor: Some(id), byte_order, contact: vec![], launch }
}

const OCEAN_FAILURE: &str = r#"rank 0 of site "ocean" ended (exit status: 3) before it joined"#;

#[test]
fn unequal_labels_fail_both_sites_and_not_the_corrected_submissions() {
    for (label, description) in [(Some("2"), r#"label "2""#), (None, "no label")] {
        let mut deployment = Deployment::new();
        let submissions = [deployment.start_site(OCEAN, label), deployment.start_site(ATMOSPHERE, Some("1"))];
        let expected =
            format!(r#"rank 0 of site "ocean" has {description}, and rank 2 of site "atmosphere" has label "1""#);
        for submission in &submissions {
            deployment.assert_failure(submission, &expected);
            deployment.end_ranks(submission);
        }
        let submissions = [OCEAN, ATMOSPHERE].map(|site| deployment.start_site(site, label));
        deployment.assert_run(submissions.each_ref());
    }
}

#[test]
fn unequal_labels_form_no_run_whenever_all_relays_restart() {
    for step_count in (0..60).chain((60..400).step_by(20)) {
        let mut deployment = Deployment::new();
        let ocean = deployment.start_site(OCEAN, Some("1"));
        let atmosphere = deployment.start_site(ATMOSPHERE, Some("2"));
        (0..step_count).for_each(|_| deployment.cluster.run_step(|_| {}));
        deployment.restart_relays();
        deployment.cluster.run_for(DECISION_TIME);
        [ocean, atmosphere].iter().for_each(|submission| deployment.assert_failure(submission, "the labels differ"));
    }
}

#[test]
fn rank_with_another_label_fails_its_site() {
    let mut deployment = Deployment::new();
    let atmosphere = deployment.start_site(ATMOSPHERE, Some("1"));
    let ocean = deployment.launch_site(OCEAN, Some("1"));
    deployment.connect_rank(&ocean, 0, ocean.launch.clone());
    deployment.connect_rank(&ocean, 1, RankLaunch::default());
    deployment.assert_failure(&ocean, r#"has label "1", and rank 1 of site "ocean" has no label"#);
    assert_eq!(deployment.collect_results(&atmosphere), []);
}

#[test]
fn running_job_ignores_other_labels_and_failed_starts() {
    for label in [Some("1"), None] {
        let mut deployment = Deployment::new();
        let submissions = [OCEAN, ATMOSPHERE].map(|site| deployment.start_site(site, label));
        deployment.assert_run(submissions.each_ref());
        deployment.fail_start(OCEAN, None);
        let duplicate = deployment.start_site(OCEAN, Some("2"));
        deployment.restart_relays();
        deployment.cluster.run_for(3 * DECISION_TIME);
        deployment.assert_failure(&duplicate, "already in progress");
        submissions.iter().for_each(|submission| assert_eq!(deployment.collect_results(submission), []));
        for relay in &deployment.cluster.relays {
            let runs = relay.get_status(deployment.cluster.now).runs;
            assert!(runs.len() == 1 && runs[0].heard == (0..4).into() && runs[0].label == submissions[0].launch.label);
        }
    }
}

#[test]
fn site_with_a_label_outlives_a_failed_start() {
    let mut deployment = Deployment::new();
    let atmosphere = deployment.start_site(ATMOSPHERE, Some("1"));
    deployment.fail_start(OCEAN, Some("1"));
    assert_eq!(deployment.collect_results(&atmosphere), []);
    let ocean = deployment.start_site(OCEAN, Some("1"));
    deployment.assert_run([&ocean, &atmosphere]);
}

/// The next submissions of both sites are launched before the exits that the failure causes.
#[test]
fn failed_start_fails_the_waiting_site_and_no_later_submission() {
    let mut deployment = Deployment::new();
    let first_atmosphere = deployment.start_site(ATMOSPHERE, None);
    deployment.fail_start(OCEAN, None);
    let ocean = deployment.start_site(OCEAN, None);
    deployment.assert_failure(&first_atmosphere, OCEAN_FAILURE);
    deployment.end_ranks(&first_atmosphere);
    assert_eq!(deployment.collect_results(&ocean), []);
    let atmosphere = deployment.start_site(ATMOSPHERE, None);
    deployment.assert_run([&ocean, &atmosphere]);
}

#[test]
fn failed_start_needs_no_next_submission_to_fail_the_waiting_site() {
    let mut deployment = Deployment::new();
    let atmosphere = deployment.start_site(ATMOSPHERE, None);
    deployment.fail_start(OCEAN, None);
    deployment.assert_failure(&atmosphere, OCEAN_FAILURE);
}

#[test]
fn submission_directly_after_a_failed_start_joins() {
    let mut deployment = Deployment::new();
    deployment.cut_link();
    deployment.fail_start(OCEAN, None);
    let atmosphere = deployment.start_site(ATMOSPHERE, None);
    deployment.cluster.run_for(DECISION_TIME);
    deployment.cluster.is_dropped = |_, _, _| false;
    assert_eq!(deployment.collect_results(&atmosphere), []);
    let ocean = deployment.start_site(OCEAN, None);
    deployment.assert_run([&ocean, &atmosphere]);
}

#[test]
fn failed_start_fails_a_site_whose_program_calls_farlink_later() {
    for restarted_relays in [0..0, 0..2, 2..4] {
        let mut deployment = Deployment::new();
        let atmosphere = deployment.launch_site(ATMOSPHERE, None);
        deployment.fail_start(OCEAN, None);
        let ocean = deployment.start_site(OCEAN, None);
        restarted_relays.for_each(|relay| deployment.cluster.restart_relay(relay));
        deployment.cluster.run_for(Duration::from_secs(30));
        deployment.connect_ranks(&atmosphere);
        deployment.assert_failure(&atmosphere, OCEAN_FAILURE);
        assert_eq!(deployment.collect_results(&ocean), []);
    }
}

#[test]
fn failed_start_during_a_cut_fails_the_waiting_site_after_it() {
    for step_count in (0..250).step_by(10) {
        let mut deployment = Deployment::new();
        let atmosphere = deployment.start_site(ATMOSPHERE, None);
        deployment.cut_link();
        deployment.fail_start(OCEAN, None);
        let ocean = deployment.start_site(OCEAN, None);
        deployment.cluster.run_for(DECISION_TIME);
        (0..step_count).for_each(|_| deployment.cluster.run_step(|_| {}));
        deployment.cluster.is_dropped = |_, _, _| false;
        deployment.cluster.run_for(DECISION_TIME);
        deployment.assert_failure(&atmosphere, OCEAN_FAILURE);
        assert_eq!(deployment.collect_results(&ocean), []);
    }
}

#[test]
fn launch_that_ends_without_a_report_fails_the_waiting_site_at_the_next_one() {
    let mut deployment = Deployment::new();
    let atmosphere = deployment.start_site(ATMOSPHERE, None);
    deployment.launch_site(OCEAN, None);
    let ocean = deployment.start_site(OCEAN, None);
    deployment.assert_failure(&atmosphere, "its site was submitted again");
    assert_eq!(deployment.collect_results(&ocean), []);
}

#[test]
fn failed_duplicate_of_a_live_submission_fails_no_site() {
    for is_connected in [false, true] {
        let mut deployment = Deployment::new();
        let [ocean, atmosphere] = [OCEAN, ATMOSPHERE].map(|site| deployment.launch_site(site, None));
        if is_connected {
            deployment.connect_ranks(&ocean);
            deployment.cluster.run_for(Duration::from_secs(20));
        }
        deployment.fail_start(OCEAN, None);
        if !is_connected {
            deployment.connect_ranks(&ocean);
        }
        deployment.connect_ranks(&atmosphere);
        deployment.assert_run([&ocean, &atmosphere]);
    }
}

const THREE_SITE_MISMATCH: &str =
    r#"rank 2 of site "ocean" has label "1", and rank 4 of site "atmosphere" has label "2""#;

#[test]
fn site_that_connects_after_two_others_have_failed_for_their_labels_fails_too() {
    for (label, delay) in [(Some("1"), 0), (Some("2"), 60), (None, 0)] {
        let mut deployment = Deployment::create_three_sites();
        let ice = deployment.launch_site(0, label);
        for submission in [deployment.start_site(1, Some("1")), deployment.start_site(2, Some("2"))] {
            deployment.assert_failure(&submission, THREE_SITE_MISMATCH);
            deployment.end_ranks(&submission);
        }
        deployment.cluster.run_for(Duration::from_secs(delay));
        deployment.connect_ranks(&ice);
        deployment.assert_failure(&ice, THREE_SITE_MISMATCH);
        deployment.end_ranks(&ice);
        let ice = deployment.start_site(0, Some("1"));
        assert_eq!(deployment.collect_results(&ice), []);
        let [ocean, atmosphere] = [1, 2].map(|site| deployment.start_site(site, Some("1")));
        deployment.assert_run([&ocean, &atmosphere]);
        assert_eq!(deployment.collect_results(&ice), [Ok(()), Ok(())]);
    }
}

/// The corrected submission of site 0 is launched before the processes of the other two sites have ended.
#[test]
fn corrected_submission_outlives_the_unequal_labels_of_two_other_sites() {
    let mut deployment = Deployment::create_three_sites();
    let submissions = [(0, "1"), (1, "1"), (2, "2")].map(|(site, label)| deployment.start_site(site, Some(label)));
    submissions.iter().for_each(|submission| deployment.assert_failure(submission, "the labels differ"));
    deployment.end_ranks(&submissions[0]);
    let ice = deployment.launch_site(0, Some("2"));
    for submission in &submissions[1..] {
        let launch = submission.describe_launch(deployment.cluster.now, 0);
        deployment.send_report(submission.site, OperatorRequest::ReportLaunch(launch));
        deployment.end_ranks(submission);
    }
    deployment.connect_ranks(&ice);
    deployment.cluster.run_for(Duration::from_secs(20));
    assert_eq!(deployment.collect_results(&ice), []);
    let [ocean, atmosphere] = [1, 2].map(|site| deployment.start_site(site, Some("2")));
    deployment.assert_run([&ocean, &atmosphere]);
}

#[test]
fn site_outlives_unequal_labels_that_have_ended_before_its_launch_or_been_corrected() {
    for is_launched_first in [false, true] {
        let mut deployment = Deployment::create_three_sites();
        let ice = is_launched_first.then(|| deployment.launch_site(0, Some("1")));
        deployment.fail_start(1, Some("1"));
        deployment.fail_start(2, Some("2"));
        let ice = ice.unwrap_or_else(|| deployment.launch_site(0, Some("1")));
        let atmosphere = is_launched_first.then(|| deployment.start_site(2, Some("1")));
        deployment.cluster.run_for(DECISION_TIME);
        deployment.connect_ranks(&ice);
        assert_eq!(deployment.collect_results(&ice), []);
        let atmosphere = atmosphere.unwrap_or_else(|| deployment.start_site(2, Some("1")));
        deployment.start_site(1, Some("1"));
        deployment.assert_run([&ice, &atmosphere]);
    }
}

/// Site 1 has ended, which is a failed start, while the supervisors of site 2 have yet to report an exit.
#[test]
fn site_without_a_label_prints_the_unequal_labels_that_have_caused_a_failed_start() {
    let mut deployment = Deployment::create_three_sites();
    let ice = deployment.launch_site(0, None);
    let submissions = [deployment.start_site(1, Some("1")), deployment.start_site(2, Some("2"))];
    submissions.iter().for_each(|submission| deployment.assert_failure(submission, THREE_SITE_MISMATCH));
    deployment.end_ranks(&submissions[0]);
    deployment.cluster.run_for(Duration::from_millis(500));
    deployment.connect_ranks(&ice);
    deployment.assert_failure(&ice, THREE_SITE_MISMATCH);
}

/// A status that precedes a rank's first heartbeat has no send time, and waits in the socket of a paused rank.
#[test]
fn pause_of_a_connecting_leader_does_not_postpone_an_earlier_failed_start() {
    for (paused_site, step_count) in (0..8).flat_map(|step_count| [(OCEAN, step_count), (ATMOSPHERE, step_count)]) {
        let mut deployment = Deployment::new();
        deployment.fail_start(OCEAN, None);
        let submissions = [ATMOSPHERE, OCEAN].map(|site| {
            let submission = deployment.start_site(site, None);
            if site == paused_site {
                (0..step_count).for_each(|_| deployment.cluster.run_step(|_| {}));
                deployment.cluster.paused.insert(submission.engines.start);
                deployment.cluster.run_for(Duration::from_millis(300));
                deployment.cluster.paused.remove(&submission.engines.start);
            }
            submission
        });
        deployment.assert_run(submissions.each_ref());
    }
}

/// A leader that was paused reads one relay's connection first, so the last status of the other still has the rank.
#[test]
fn leader_with_an_outdated_status_proposes_no_rank_whose_exit_is_reported() {
    for label in [None, Some("1")] {
        let mut deployment = Deployment::new();
        let failed = deployment.start_site(OCEAN, label);
        deployment.cluster.run_for(Duration::from_secs(1));
        deployment.cluster.is_dropped = |source, destination, _| (source, destination) == (FIRST_RELAY + 1, 0);
        deployment.cluster.kill_engine(1);
        deployment.cluster.run_for(Duration::from_millis(10));
        let status = "exit status: 1".to_owned();
        deployment.send_report(OCEAN, OperatorRequest::ReportExit { rank: 1, supervisor: 1, status });
        let atmosphere = deployment.start_site(ATMOSPHERE, label);
        assert_eq!(deployment.collect_results(&atmosphere), []);
        assert_eq!(deployment.collect_results(&failed), []);
        let ocean = deployment.start_site(OCEAN, label);
        deployment.assert_run([&ocean, &atmosphere]);
    }
}
