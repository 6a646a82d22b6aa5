use std::collections::BTreeSet;
use std::time::Duration;

use farlink_codec::ByteOrder;
use farlink_config::Job;

use super::*;
use crate::relay::context::Role;
use crate::relay::run::membership::Membership;
use crate::wire::hop::{MemberState, RunReport};
use crate::{Cause, RunLog};

const RUN_ID: u64 = 7;

struct Relay {
    now: Time,
    context: Context,
    runs: Runs,
    attachments: Attachments,
    /// The waiting ranks at the other relays of the site.
    elsewhere: Vec<(u64, RankSet)>,
}

/// Returns a waiting process of `submission`.
fn create_process(submission: u64, rank: u32) -> RankIdentity {
    let incarnation = 100 * submission + u64::from(rank);
    RankIdentity { rank, incarnation, submission, run_id: None, supervisor: None, byte_order: ByteOrder::Little }
}

fn create_member(launch: u64, rank: u32) -> RankIdentity {
    RankIdentity { run_id: Some(RUN_ID), ..create_process(launch, rank) }
}

impl Relay {
    fn new() -> Self {
        let context = Context::create_example();
        let attachments = Attachments::new(&context);
        Self { now: Time(1 << 40), context, runs: Runs::default(), attachments, elsewhere: Vec::new() }
    }

    /// Handles a hello, and the refresh that follows it.
    fn connect_process(&mut self, identity: RankIdentity) -> Result<(), Refusal> {
        let result = self.handle_hello(identity);
        self.attachments.update_submissions(self.now, &mut self.context, &self.runs, &Vec::from_iter(&self.elsewhere));
        result
    }

    #[track_caller]
    fn expect_refusal(&mut self, submission: u64, rank: u32, expected: Refusal) {
        assert_eq!(self.connect_process(create_process(submission, rank)), Err(expected));
    }

    fn handle_hello(&mut self, identity: RankIdentity) -> Result<(), Refusal> {
        self.attachments.admit_rank(self.now, &mut self.context, &self.runs, identity)?;
        let connection = self.context.table.add_connection(Role::Answered);
        self.attachments.attach_rank(self.now, &mut self.context, identity, connection, Lane::Control);
        if let Some(run_id) = identity.run_id {
            self.runs.merge_run_log(self.now, &mut self.context, run_id, &RunLog::default());
        }
        Ok(())
    }

    #[track_caller]
    fn connect_launch(&mut self, launch: u64, ranks: &[u32]) {
        ranks.iter().for_each(|rank| self.connect_process(create_process(launch, *rank)).unwrap());
    }

    fn advance_time(&mut self, duration: Duration) {
        self.now = self.now + duration;
        self.attachments.update_submissions(self.now, &mut self.context, &self.runs, &Vec::from_iter(&self.elsewhere));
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
    let (mut relay, first) = (Relay::new(), create_process(1, 1));
    let second = RankIdentity { incarnation: 2, ..first };
    assert_eq!([relay.connect_process(first), relay.connect_process(first)], [Ok(()), Ok(())]);
    relay.pass_silence(DETACHMENT_TIMEOUT);
    assert_eq!(relay.connect_process(second), Err(Refusal::RankInUse { rank: 1 }));
    relay.pass_silence(Duration::from_nanos(1));
    assert_eq!(relay.connect_process(second), Ok(()));
}

#[test]
fn resubmission_replaces_every_rank_of_an_incomplete_submission() {
    for (absent_rank, has_connected) in [(0, true), (2, true), (0, false), (2, false)] {
        let mut relay = Relay::new();
        let survivors: Vec<_> = (0..4).filter(|rank| *rank != absent_rank).collect();
        relay.connect_launch(1, &survivors);
        if has_connected {
            relay.connect_launch(1, &[absent_rank]);
            relay.attachments.close_connections(&mut relay.context, absent_rank);
        }
        relay.advance_time(Duration::from_secs(10));
        (0..4).for_each(|rank| relay.expect_refusal(2, rank, Refusal::SubmissionsIncomplete));
        assert!(relay.list_connected().is_empty());
        survivors.iter().for_each(|rank| relay.expect_refusal(1, *rank, Refusal::SubmissionContested));
        relay.connect_launch(2, &[0, 1, 2, 3]);
        relay.advance_time(Duration::from_secs(1));
        survivors.iter().for_each(|rank| relay.expect_refusal(1, *rank, Refusal::SubmissionReplaced));
        assert_eq!(relay.list_connected(), [200, 201, 202, 203]);
    }
}

#[test]
fn submissions_that_arrive_together_are_never_attached_together() {
    // Each bit of `order` selects the launch whose process of that rank is the first.
    for order in 0..16 {
        let mut relay = Relay::new();
        for (turn, rank) in (0..4).flat_map(|turn| (0..4).map(move |rank| (turn, rank))) {
            let _ = relay.connect_process(create_process(1 + ((order >> rank) + turn) % 2, rank));
            let launches: BTreeSet<_> = relay.list_connected().iter().map(|incarnation| incarnation / 100).collect();
            assert!(launches.len() == 1 || (launches.is_empty() && turn < 3), "order {order}");
        }
        assert_eq!(relay.list_connected().len(), 4, "order {order}");
        // Both have become complete, so neither counts as replaced.
        relay.advance_time(Duration::from_secs(1));
        let results = [1, 2].map(|submission| relay.connect_process(create_process(submission, 0)));
        assert!(!results.contains(&Err(Refusal::SubmissionReplaced)), "order {order}");
    }
}

#[test]
fn complete_submission_keeps_waiting_beside_a_duplicate() {
    let mut relay = Relay::new();
    relay.connect_launch(2, &[0, 1, 2, 3]);
    for rank in (0..4).cycle().take(16) {
        relay.expect_refusal(1, rank, Refusal::SubmissionContested);
        relay.expect_refusal(3, rank, Refusal::SubmissionWaiting);
        relay.advance_time(Duration::from_millis(250));
    }
    assert_eq!(relay.list_connected(), [200, 201, 202, 203]);
}

#[test]
fn ranks_at_other_relays_of_the_site_count_for_each_submission() {
    for (elsewhere, expected) in [(vec![1, 2], vec![100, 101]), (vec![2], vec![])] {
        let mut relay = Relay::new();
        relay.connect_launch(1, &[0, 1]);
        relay.elsewhere = elsewhere.into_iter().map(|submission| (submission, (1..4).into())).collect();
        relay.expect_refusal(2, 0, Refusal::SubmissionsIncomplete);
        assert_eq!(relay.list_connected(), expected);
    }
}

#[test]
fn incomplete_submission_does_not_replace_one_whose_rank_is_late() {
    let mut relay = Relay::new();
    relay.connect_launch(2, &[0, 1, 2]);
    for _ in 0..60 {
        relay.advance_time(Duration::from_secs(1));
        (1..4).for_each(|rank| relay.expect_refusal(1, rank, Refusal::SubmissionsIncomplete));
    }
    relay.connect_launch(2, &[3]);
    relay.advance_time(Duration::from_secs(1));
    relay.expect_refusal(1, 3, Refusal::SubmissionReplaced);
    assert_eq!(relay.list_connected(), [200, 201, 202, 203]);
}

#[test]
fn resubmission_waits_for_its_own_late_rank() {
    let mut relay = Relay::new();
    relay.connect_launch(1, &[0, 1, 2]);
    for _ in 0..60 {
        relay.advance_time(Duration::from_secs(1));
        (0..3).for_each(|rank| relay.expect_refusal(2, rank, Refusal::SubmissionsIncomplete));
    }
    relay.expect_refusal(2, 3, Refusal::SubmissionsIncomplete);
    relay.connect_launch(2, &[0, 1, 2, 3]);
}

#[test]
fn silent_member_keeps_its_number_for_the_failure_timeout() {
    let (mut relay, duplicate) = (Relay::new(), create_process(2, 1));
    relay.connect_process(create_member(1, 1)).unwrap();
    assert_eq!(relay.connect_process(duplicate), Err(Refusal::RankInUse { rank: 1 }));
    relay.pass_silence(relay.context.job.failure_timeout + DETACHMENT_TIMEOUT);
    assert_eq!(relay.connect_process(duplicate), Err(Refusal::RankReserved { rank: 1 }));
    relay.pass_silence(Duration::from_nanos(1));
    assert_eq!(relay.connect_process(duplicate), Ok(()));
}

#[test]
fn member_takes_its_number_back_at_a_restarted_relay() {
    let mut relay = Relay::new();
    relay.connect_launch(2, &[0, 1, 2, 3]);
    relay.connect_process(create_member(1, 1)).unwrap();
    assert_eq!(relay.list_connected(), [101]);
    (0..4).for_each(|rank| relay.expect_refusal(2, rank, Refusal::RankInUse { rank: 1 }));
}

#[test]
fn failed_run_neither_delays_nor_displaces_the_next_submission() {
    let mut relay = Relay::new();
    (0..2).for_each(|rank| relay.connect_process(create_member(1, rank)).unwrap());
    relay.pass_silence(2 * DETACHMENT_TIMEOUT);
    let cause = Cause::Exited { rank: 0, site: "ocean".into(), status: "signal: 9".into() };
    relay.runs.add_failure(relay.now, &mut relay.context, RUN_ID, 0.into(), cause);
    relay.connect_launch(2, &[0, 1]);
    let failures = relay.runs.get_run(RUN_ID).unwrap().run_log.failures.clone();
    assert_eq!(relay.connect_process(create_member(1, 0)), Err(Refusal::RankFailed { failures }));
    assert_eq!(relay.list_connected(), [200, 201]);
}

#[test]
fn silent_member_gives_its_number_only_to_a_run_that_began_after_its_own_was_last_heard() {
    for (run_seconds, expected) in [(1, Ok(())), (60, Err(Refusal::RankReserved { rank: 1 }))] {
        let mut relay = Relay::new();
        relay.context.job = Job { failure_timeout: Duration::from_secs(600), ..(*relay.context.job).clone() }.into();
        relay.connect_process(create_member(1, 1)).unwrap();
        relay.pass_silence(2 * DETACHMENT_TIMEOUT);
        let now = relay.context.clock.set_reading(relay.now);
        relay.runs.observe_run_time(&mut relay.context, RUN_ID + 1, Duration::from_secs(run_seconds), Some(now));
        let member = RankIdentity { run_id: Some(RUN_ID + 1), ..create_process(2, 1) };
        assert_eq!(relay.connect_process(member), expected);
    }
}

#[test]
fn only_a_submission_that_was_waiting_waits_for_the_returning_members_of_a_failed_run() {
    let mut relay = Relay::new();
    (0..3).for_each(|rank| relay.connect_process(create_member(1, rank)).unwrap());
    let cause = Cause::Exited { rank: 4, site: "atmosphere".into(), status: "signal: 15".into() };
    relay.runs.add_failure(relay.now, &mut relay.context, RUN_ID, 4.into(), cause);
    relay.pass_silence(2 * DETACHMENT_TIMEOUT);
    relay.connect_launch(2, &[0, 1]);
    relay.connect_process(create_member(1, 1)).unwrap();
    assert_eq!(relay.list_connected(), [101]);
    for rank in (0..2).cycle().take(60) {
        relay.advance_time(Duration::from_millis(250));
        relay.expect_refusal(2, rank, Refusal::RunEnding { rank: 1 });
        relay.expect_refusal(3, rank, Refusal::RankInUse { rank: 1 });
    }
    relay.attachments.close_connections(&mut relay.context, 1);
    relay.connect_launch(2, &[0, 1]);
}

#[test]
fn reservation_ends_only_if_no_relay_of_another_site_has_a_member_left() {
    use MemberState::{Ended, Present};
    for (states, is_free) in [([Ended, Present], false), ([Present, Ended], false), ([Ended, Ended], true)] {
        let mut relay = Relay::new();
        relay.context.job = Job { failure_timeout: Duration::from_secs(600), ..(*relay.context.job).clone() }.into();
        relay.connect_process(create_member(1, 1)).unwrap();
        relay.pass_silence(2 * DETACHMENT_TIMEOUT);
        for (other, state) in (2..).zip(states) {
            let report = RunReport { run_id: Some(RUN_ID), member_state: Some(state), ..RunReport::default() };
            relay.runs.record_member_state(relay.now, &relay.context, other, &report);
        }
        // These are also the reports of relays that have restarted, and admitted a duplicate.
        (2..4).for_each(|other| relay.receive_reports(other, &[(None, &[4]), (Some(RUN_ID), &[])]));
        let expected = if is_free { Ok(()) } else { Err(Refusal::RunPaused { rank: 1 }) };
        assert_eq!(relay.connect_process(create_process(2, 1)), expected);
    }
}

/// No relay can tell this member from one of an earlier run that has failed.
#[test]
fn known_issue_run_that_began_at_a_restarted_relay_keeps_the_number_of_an_absent_member() {
    let mut relay = Relay::new();
    relay.connect_process(RankIdentity { run_id: Some(RUN_ID + 1), ..create_process(2, 1) }).unwrap();
    assert_eq!(relay.connect_process(create_member(1, 1)), Err(Refusal::RankInUse { rank: 1 }));
}
