//! The checker, on small written histories. Each rule has a history on both of its sides.
//!
//! Ranks 0 to 3 are at the first site, with relays 0 and 1. `failure_timeout` is 10 s.

use std::time::Duration;

use farlink_config::BulkTransport;
use farlink_scenario::{
    Event, EventKind, ExpectedOutcome, FailureCause, Fault, FaultRecord, History, LanEffect, LinkEffect, LinkKind,
    LinkScope, Measurements, Operation, Outcome, ProcessMemory, Promise, Report, Scenario, Target, check_history,
    compute_stall_deadline,
};

const CUT: Fault = Fault::Link { scope: LinkScope::All, effect: LinkEffect::Cut };
const STALL: Fault = Fault::Link { scope: LinkScope::All, effect: LinkEffect::DropLargePackets(1000) };
const LINK: FailureCause = FailureCause::Link(0, 1);

struct Recording(History);

impl Recording {
    /// Creates a history in which every rank begins to join at 0 s, and `rank` fails at `end`.
    fn create_failed_join(rank: usize, cause: FailureCause, end: f64) -> Self {
        let recording =
            Self(History { ranks: vec![Vec::new(); 8], end: Duration::from_secs(200), ..History::default() });
        (0..8).fold(recording, |recording, index| {
            let (time, cause) = if index == rank { (end, cause) } else { (121.0, FailureCause::JoinTimeout) };
            let outcome = Outcome::Failed { cause, message: String::new() };
            recording.add_operation(index, Operation::Join, 0.0, Some((time, outcome)))
        })
    }

    /// Creates a history in which every rank has joined.
    fn new() -> Self {
        let end = Duration::from_secs(100);
        let mut recording =
            Self(History { ranks: vec![Vec::new(); 8], end, has_exact_completion_order: true, ..History::default() });
        for rank in 0..8 {
            recording = recording.add_operation(rank, Operation::Join, 0.0, Some((0.0, Outcome::Done)));
        }
        recording
    }

    fn add_operation(
        mut self,
        rank: usize,
        operation: Operation,
        begin: f64,
        completion: Option<(f64, Outcome)>,
    ) -> Self {
        let events = &mut self.0.ranks[rank];
        let operation_id = events.len() as u64;
        let create_event = |time, kind| Event { time: Duration::from_secs_f64(time), operation_id, kind };
        events.push(create_event(begin, EventKind::Post(operation)));
        events.extend(completion.map(|(end, outcome)| create_event(end, EventKind::Complete(outcome))));
        events.sort_by_key(|event| event.time);
        self
    }

    /// Adds a buffered send from rank 0 to rank 4 at 1 s.
    fn add_send(self, tag: u32, digest: u64) -> Self {
        let send = Operation::Send { destination: 4, context: 0, tag, length: 8, digest, is_synchronous: false };
        self.add_operation(0, send, 1.0, Some((1.0, Outcome::Done)))
    }

    /// Adds a receive of rank 4 from rank 0, with any tag, at 1 s.
    fn add_receive(self, tag: u32, digest: u64, end: f64) -> Self {
        let receive = Operation::Receive { source: Some(0), context: 0, tag: None };
        self.add_operation(4, receive, 1.0, Some((end, Outcome::Received { source: 0, tag, length: 8, digest })))
    }

    /// Adds a receive of rank 4, posted at 1 s, that fails.
    fn add_failure(self, source: u32, cause: FailureCause, end: f64) -> Self {
        let receive = Operation::Receive { source: Some(source), context: 0, tag: None };
        self.add_operation(4, receive, 1.0, Some((end, Outcome::Failed { cause, message: String::new() })))
    }

    fn add_fault(mut self, fault: Fault, begin: f64, end: Option<f64>) -> Self {
        let (begin, end) = (Duration::from_secs_f64(begin), end.map(Duration::from_secs_f64));
        self.0.faults.push(FaultRecord { fault, label: String::new(), begin, end, hit_traffic: None });
        self
    }

    #[track_caller]
    fn assert_violations(self, expected: &[Promise]) {
        let result = check_history(&Scenario { expect: ExpectedOutcome::Either, ..Scenario::default() }, &self.0);
        let violated = result.promise_results.iter().filter(|promise_result| promise_result.violation_count > 0);
        assert_eq!(violated.map(|promise_result| promise_result.promise).collect::<Vec<_>>(), expected, "{result:#?}");
    }
}

#[test]
fn messages_must_arrive_once_intact_and_in_order() {
    let send_two = || Recording::new().add_send(0, 11).add_send(0, 12);
    send_two().add_receive(0, 11, 2.0).add_receive(0, 12, 3.0).assert_violations(&[]);
    send_two().add_receive(0, 11, 2.0).add_receive(0, 11, 3.0).assert_violations(&[Promise::Delivery]);
    send_two().add_receive(0, 99, 2.0).assert_violations(&[Promise::Delivery]);
    send_two().add_receive(0, 12, 2.0).assert_violations(&[Promise::Order]);
    send_two().add_receive(0, 11, 3.0).add_receive(0, 12, 2.0).assert_violations(&[Promise::Order]);
    Recording::new().add_receive(0, 11, 2.0).assert_violations(&[Promise::Delivery]);
}

#[test]
fn another_tag_may_complete_first_but_not_match_first() {
    let send_two = || Recording::new().add_send(0, 11).add_send(1, 12);
    send_two().add_receive(0, 11, 3.0).add_receive(1, 12, 2.0).assert_violations(&[]);
    send_two().add_receive(1, 12, 2.0).add_receive(0, 11, 3.0).assert_violations(&[Promise::Order]);
}

#[test]
fn pending_operation_is_a_violation_unless_its_rank_is_dead() {
    let receive = Operation::Receive { source: Some(0), context: 0, tag: None };
    let add_hang = || Recording::new().add_send(0, 11).add_operation(4, receive.clone(), 1.0, None);
    add_hang().assert_violations(&[Promise::Delivery]);
    add_hang().add_fault(CUT, 1.0, None).assert_violations(&[Promise::ErrorsNeverHangs]);
    add_hang().add_fault(Fault::Kill(Target::Rank(4)), 1.0, None).assert_violations(&[]);
}

#[test]
fn error_requires_an_outage_longer_than_the_timeout() {
    let fail_after_cut = |end| Recording::new().add_fault(CUT, 1.0, Some(end)).add_failure(0, LINK, 12.0);
    fail_after_cut(11.0).assert_violations(&[Promise::NoSpuriousErrors]);
    fail_after_cut(11.001).assert_violations(&[]);
    Recording::new()
        .add_fault(CUT, 1.0, None)
        .add_failure(0, LINK, 10.9)
        .assert_violations(&[Promise::NoSpuriousErrors]);
}

#[test]
fn error_is_due_three_seconds_after_the_timeout() {
    let cut = |end| Recording::new().add_fault(CUT, 1.0, end);
    cut(None).add_failure(0, LINK, 14.0).assert_violations(&[]);
    cut(None).add_failure(0, LINK, 14.001).assert_violations(&[Promise::ErrorsNeverHangs]);
    cut(Some(14.0)).add_send(0, 11).add_receive(0, 11, 15.0).assert_violations(&[]);
    cut(Some(14.001)).add_send(0, 11).add_receive(0, 11, 15.0).assert_violations(&[Promise::ErrorsNeverHangs]);
}

#[test]
fn adjoining_outages_count_as_one() {
    let fail_after_pause_and_cut = |cut_begin: f64| {
        let recording = Recording::new().add_fault(Fault::Pause(Target::Rank(0)), 1.0, Some(7.0));
        recording.add_fault(CUT, cut_begin, Some(cut_begin + 6.0)).add_failure(0, LINK, 13.0)
    };
    fail_after_pause_and_cut(7.1).assert_violations(&[]);
    fail_after_pause_and_cut(9.0).assert_violations(&[Promise::NoSpuriousErrors]);
}

#[test]
fn outage_and_stall_are_timed_separately() {
    let cut = || Recording::new().add_fault(CUT, 1.0, Some(10.0));
    let fail_after_stall = |end| cut().add_fault(STALL, 10.0, Some(end)).add_failure(0, LINK, 31.0);
    fail_after_stall(29.0).assert_violations(&[Promise::NoSpuriousErrors]);
    fail_after_stall(30.1).assert_violations(&[]);
    let fail_after_second_cut =
        |begin| cut().add_fault(STALL, 10.0, Some(begin)).add_fault(CUT, begin, Some(19.0)).add_failure(0, LINK, 20.0);
    fail_after_second_cut(11.0).assert_violations(&[Promise::NoSpuriousErrors]);
    fail_after_second_cut(10.5).assert_violations(&[]);
    cut().add_fault(STALL, 1.0, None).add_failure(0, LINK, 21.1).assert_violations(&[]);
}

#[test]
fn stall_justifies_an_error_only_after_twice_the_timeout() {
    let fail_in_stall = |end, time| Recording::new().add_fault(STALL, 1.0, end).add_failure(0, LINK, time);
    fail_in_stall(Some(20.9), 25.0).assert_violations(&[Promise::NoSpuriousErrors]);
    fail_in_stall(Some(21.1), 25.0).assert_violations(&[]);
    fail_in_stall(None, 20.9).assert_violations(&[Promise::NoSpuriousErrors]);
}

#[test]
fn black_hole_that_passes_small_segments_justifies_no_error() {
    let fail_with_limit = |size| {
        let fault = Fault::Link { scope: LinkScope::All, effect: LinkEffect::DropLargePackets(size) };
        Recording::new().add_fault(fault, 1.0, None).add_failure(0, LINK, 25.0)
    };
    fail_with_limit(1240).assert_violations(&[Promise::NoSpuriousErrors]);
    fail_with_limit(1239).assert_violations(&[]);
}

#[test]
fn tolerated_loss_of_udp_packets_justifies_no_error() {
    let scenario =
        Scenario { expect: ExpectedOutcome::Either, bulk_transport: BulkTransport::Udp, ..Scenario::default() };
    for (probability, expected) in [(0.2, Some(Promise::NoSpuriousErrors)), (0.21, None)] {
        let fault = Fault::Link { scope: LinkScope::All, effect: LinkEffect::UdpLoss(probability) };
        let result =
            check_history(&scenario, &Recording::new().add_fault(fault, 1.0, None).add_failure(0, LINK, 25.0).0);
        let violated = result.promise_results.iter().find(|promise_result| promise_result.violation_count > 0);
        assert_eq!(violated.map(|promise_result| promise_result.promise), expected, "probability {probability}");
    }
}

#[test]
fn stall_fails_a_waiting_message_by_its_deadline() {
    let deadline = 1.0 + compute_stall_deadline(Duration::from_secs(10)).as_secs_f64();
    let corruption = |relay| Fault::Corrupt { relay, probability: 1.0 };
    for faults in [vec![STALL], vec![corruption(0), corruption(1)]] {
        let stall =
            || faults.iter().fold(Recording::new(), |recording, fault| recording.add_fault(fault.clone(), 0.5, None));
        let fail_message = |end| stall().add_send(0, 11).add_failure(0, LINK, end);
        fail_message(deadline).assert_violations(&[]);
        fail_message(deadline + 0.1).assert_violations(&[Promise::ErrorsNeverHangs]);
        fail_message(deadline + 5.0).add_fault(CUT, 2.0, Some(7.0)).assert_violations(&[]);
        fail_message(deadline + 6.0).add_fault(CUT, 2.0, Some(7.0)).assert_violations(&[Promise::ErrorsNeverHangs]);
        // No message waits in these two.
        stall().add_failure(0, LINK, deadline + 9.0).assert_violations(&[]);
        stall().add_send(0, 11).add_receive(0, 11, 2.0).assert_violations(&[]);
    }
}

#[test]
fn stall_has_the_same_deadline_at_the_sender() {
    let deadline = 1.0 + compute_stall_deadline(Duration::from_secs(10)).as_secs_f64();
    let fail_send = |end| {
        let send = Operation::Send { destination: 4, context: 0, tag: 0, length: 8, digest: 1, is_synchronous: true };
        let outcome = Outcome::Failed { cause: LINK, message: String::new() };
        let recording = Recording::new().add_fault(STALL, 1.0, None).add_failure(0, LINK, 22.0);
        recording.add_operation(0, send, 1.0, Some((end, outcome)))
    };
    fail_send(deadline).assert_violations(&[]);
    fail_send(deadline + 0.1).assert_violations(&[Promise::ErrorsNeverHangs]);
}

#[test]
fn repeated_pauses_extend_a_deadline_only_by_their_length() {
    let fail_between_pauses = |end| {
        let add_pause = |recording: Recording, index| {
            let begin = 12.0 + 2.0 * f64::from(index);
            recording.add_fault(Fault::Pause(Target::Rank(4)), begin, Some(begin + 0.5))
        };
        (0..20).fold(Recording::new().add_fault(CUT, 1.0, None), add_pause).add_failure(0, LINK, end)
    };
    fail_between_pauses(15.99).assert_violations(&[]);
    fail_between_pauses(16.6).assert_violations(&[Promise::ErrorsNeverHangs]);
}

#[test]
fn stopped_clock_extends_a_deadline_and_a_running_one_does_not() {
    let pause =
        || Recording::new().add_fault(CUT, 1.0, None).add_fault(Fault::Pause(Target::Node(4..5)), 2.0, Some(7.0));
    let suspend = || pause().add_fault(Fault::StopClock(Target::Node(4..5)), 2.0, Some(7.0));
    pause().add_failure(0, LINK, 14.1).assert_violations(&[Promise::ErrorsNeverHangs]);
    suspend().add_failure(0, LINK, 19.0).assert_violations(&[]);
    suspend().add_failure(0, LINK, 19.1).assert_violations(&[Promise::ErrorsNeverHangs]);
}

#[test]
fn loss_of_the_lan_is_an_outage_for_a_node_and_for_the_last_gateway() {
    let disconnect = |target| Fault::Lan { target, effect: LanEffect::CarrierLoss };
    let fail_node = |fault_end, end| {
        let recording = Recording::new().add_fault(disconnect(Target::Node(4..5)), 1.0, fault_end);
        recording.add_failure(0, FailureCause::Rank(4), end)
    };
    fail_node(Some(11.0), 12.0).assert_violations(&[Promise::NoSpuriousErrors]);
    fail_node(None, 14.0).assert_violations(&[]);
    fail_node(None, 14.1).assert_violations(&[Promise::ErrorsNeverHangs]);
    let fail_gateway =
        || Recording::new().add_fault(disconnect(Target::Gateway(0)), 1.0, None).add_failure(0, LINK, 13.0);
    fail_gateway().assert_violations(&[Promise::NoSpuriousErrors]);
    let wide_area_cut = Fault::Link { scope: LinkScope::Gateway(1), effect: LinkEffect::Cut };
    fail_gateway().add_fault(wide_area_cut, 1.0, None).assert_violations(&[]);
}

#[test]
fn flapping_carrier_may_be_one_outage_on_gateways_but_not_on_a_node() {
    let fail_after_flapping = |targets: &[Target], effect, period: f64| {
        let losses = (1..20).flat_map(|index| targets.iter().map(move |target| (f64::from(index) * period, target)));
        let recording = losses.fold(Recording::new(), |recording, (begin, target)| {
            recording.add_fault(Fault::Lan { target: target.clone(), effect }, begin, Some(begin + 0.1))
        });
        recording.add_failure(0, LINK, 20.0)
    };
    let gateways = [Target::Gateway(0), Target::Gateway(1)];
    fail_after_flapping(&gateways, LanEffect::CarrierLoss, 1.0).assert_violations(&[]);
    fail_after_flapping(&gateways, LanEffect::CarrierLoss, 1.9).assert_violations(&[Promise::NoSpuriousErrors]);
    fail_after_flapping(&gateways, LanEffect::Cut, 1.0).assert_violations(&[Promise::NoSpuriousErrors]);
    fail_after_flapping(&[Target::Node(4..5)], LanEffect::CarrierLoss, 1.0)
        .assert_violations(&[Promise::NoSpuriousErrors]);
}

#[test]
fn join_may_time_out_only_if_faults_left_no_time_for_it() {
    let time_out =
        |end| Recording::create_failed_join(5, FailureCause::JoinTimeout, 120.0).add_fault(CUT, 0.0, Some(end));
    time_out(117.0).assert_violations(&[]);
    time_out(116.0).assert_violations(&[Promise::NoSpuriousErrors]);
}

#[test]
fn join_may_be_refused_only_after_the_death_of_that_rank_or_its_first_rank() {
    let refuse_after_kill = |rank| {
        Recording::create_failed_join(5, FailureCause::Other, 2.0).add_fault(Fault::Kill(Target::Rank(rank)), 1.0, None)
    };
    refuse_after_kill(4).assert_violations(&[]);
    refuse_after_kill(5).assert_violations(&[]);
    refuse_after_kill(6).assert_violations(&[Promise::NoSpuriousErrors]);
}

#[test]
fn join_may_fail_for_a_rank_of_another_site_only_after_its_kill_or_failed_join() {
    let fail_after_kill = |named_rank, killed_rank, kill_time| {
        let recording = Recording::create_failed_join(5, FailureCause::Rank(named_rank), 2.0);
        recording.add_fault(Fault::Kill(Target::Rank(killed_rank)), kill_time, None)
    };
    fail_after_kill(1, 1, 1.0).assert_violations(&[]);
    fail_after_kill(1, 1, 3.0).assert_violations(&[Promise::NoSpuriousErrors]);
    fail_after_kill(1, 2, 1.0).assert_violations(&[Promise::NoSpuriousErrors]);
    fail_after_kill(6, 6, 1.0).assert_violations(&[Promise::NoSpuriousErrors]);
    // The join of rank 1 times out at 121 s.
    let fail_during_cut = |end| Recording::create_failed_join(5, FailureCause::Rank(1), end).add_fault(CUT, 0.0, None);
    fail_during_cut(121.1).assert_violations(&[]);
    fail_during_cut(120.9).assert_violations(&[Promise::NoSpuriousErrors]);
}

fn create_failed_start(kill_time: f64) -> Recording {
    Recording::create_failed_join(5, FailureCause::Rank(1), 50.0).add_fault(
        Fault::Kill(Target::Rank(1)),
        kill_time,
        None,
    )
}

#[track_caller]
fn assert_spurious_join_error(recording: Recording, is_expected: bool) {
    let result = check_history(&Scenario { expect: ExpectedOutcome::Either, ..Scenario::default() }, &recording.0);
    let promise_result = result
        .promise_results
        .iter()
        .find(|promise_result| promise_result.promise == Promise::NoSpuriousErrors)
        .unwrap();
    let text = format!("{promise_result:?}");
    assert_eq!(text.contains("rank 5"), is_expected, "{text}");
}

impl Recording {
    fn replace_join(mut self, rank: usize, begin: f64, completion: Option<(f64, Outcome)>) -> Self {
        self.0.ranks[rank].clear();
        self.add_operation(rank, Operation::Join, begin, completion)
    }

    /// Leaves the join of every rank except rank 5 pending.
    fn clear_other_outcomes(self) -> Self {
        (0..8).filter(|rank| *rank != 5).fold(self, |recording, rank| recording.replace_join(rank, 0.0, None))
    }
}

#[test]
fn failed_start_justifies_no_join_error_with_a_label() {
    let mut recording = create_failed_start(1.0).clear_other_outcomes();
    recording.0.has_label = true;
    assert_spurious_join_error(recording, true);
    assert_spurious_join_error(create_failed_start(1.0).clear_other_outcomes(), false);
}

#[test]
fn failed_start_justifies_no_join_error_after_a_commit_of_either_site() {
    for joined_rank in [0, 1, 4] {
        let recording = create_failed_start(1.0).clear_other_outcomes();
        assert_spurious_join_error(recording.replace_join(joined_rank, 0.0, Some((0.5, Outcome::Done))), true);
    }
}

#[test]
fn failed_start_justifies_the_join_error_of_a_process_that_began_after_an_earlier_commit() {
    let failure = Outcome::Failed { cause: FailureCause::Rank(1), message: String::new() };
    let recording = create_failed_start(20.0).clear_other_outcomes().replace_join(0, 0.0, Some((0.5, Outcome::Done)));
    assert_spurious_join_error(recording.replace_join(5, 10.0, Some((21.0, failure))), false);
}

#[test]
fn failed_start_justifies_no_join_error_of_a_later_launch() {
    let launch_at = |begin| create_failed_start(20.0).clear_other_outcomes().replace_join(4, begin, None);
    assert_spurious_join_error(launch_at(19.0), false);
    assert_spurious_join_error(launch_at(30.0), true);
}

#[test]
fn failed_start_justifies_no_join_error_of_a_rank_that_is_restarted_long_after_it() {
    for (begin, is_spurious) in [(19.0, false), (30.0, true)] {
        let failure = Outcome::Failed { cause: FailureCause::Rank(1), message: String::new() };
        let recording = create_failed_start(20.0).clear_other_outcomes();
        let recording = recording.replace_join(4, 0.0, Some((0.5, Outcome::Done)));
        assert_spurious_join_error(recording.replace_join(5, begin, Some((31.0, failure))), is_spurious);
    }
}

#[test]
fn unconfirmed_join_requires_an_outage_of_that_rank_or_its_site() {
    let create_recording = || Recording::create_failed_join(5, FailureCause::Rank(5), 12.0).clear_other_outcomes();
    let cut_lan = |ranks| Fault::Lan { target: Target::Node(ranks), effect: LanEffect::Cut };
    for (fault, begin, is_spurious) in [
        (cut_lan(5..6), 1.0, false),
        (cut_lan(5..6), 2.1, true),
        (cut_lan(6..7), 1.0, true),
        (Fault::Kill(Target::Rank(1)), 1.0, true),
        (Fault::Kill(Target::Rank(6)), 1.0, true),
        (Fault::Pause(Target::Rank(6)), 1.0, true),
    ] {
        assert_spurious_join_error(create_recording().add_fault(fault, begin, None), is_spurious);
    }
    let kill_relay = |recording: Recording, relay| recording.add_fault(Fault::Kill(Target::Relay(relay)), 1.0, None);
    assert_spurious_join_error(kill_relay(create_recording(), 2), true);
    assert_spurious_join_error(kill_relay(kill_relay(create_recording(), 2), 3), false);
}

#[test]
fn only_the_loss_of_every_gateway_is_a_cut() {
    let kill_one = || Recording::new().add_fault(Fault::Kill(Target::Gateway(0)), 1.0, None).add_failure(0, LINK, 13.0);
    kill_one().assert_violations(&[Promise::NoSpuriousErrors]);
    kill_one().add_fault(Fault::Kill(Target::Relay(1)), 1.0, None).assert_violations(&[]);
}

#[test]
fn slow_link_justifies_an_error_only_below_the_stated_rate() {
    let fail_on_slow_link = |rate: &str| {
        let fault = Fault::Link { scope: LinkScope::All, effect: LinkEffect::Slow(rate.parse().unwrap()) };
        Recording::new().add_fault(fault, 1.0, None).add_failure(0, LINK, 13.0)
    };
    fail_on_slow_link("308 kbps").assert_violations(&[Promise::NoSpuriousErrors]);
    fail_on_slow_link("307 kbps").assert_violations(&[]);
}

#[test]
fn error_must_name_the_failed_rank() {
    let kill_rank = || Recording::new().add_fault(Fault::Kill(Target::Rank(0)), 1.0, None);
    kill_rank().add_failure(0, FailureCause::Rank(0), 2.0).assert_violations(&[]);
    kill_rank().add_failure(0, FailureCause::Rank(1), 2.0).assert_violations(&[Promise::NoSpuriousErrors]);
    kill_rank().add_failure(1, FailureCause::Rank(0), 2.0).assert_violations(&[Promise::NoSpuriousErrors]);
}

#[test]
fn error_on_one_side_requires_an_error_on_the_other() {
    let finalize_peer = |outcome| {
        let recording = Recording::new().add_fault(CUT, 1.0, Some(13.0)).add_failure(0, LINK, 13.0);
        recording.add_operation(0, Operation::Finalize, 1.0, Some((14.0, outcome)))
    };
    finalize_peer(Outcome::Failed { cause: LINK, message: String::new() }).assert_violations(&[]);
    finalize_peer(Outcome::Done).assert_violations(&[Promise::ErrorsNeverHangs]);
}

#[test]
fn cut_must_neither_fail_nor_delay_local_traffic() {
    let cut = || Recording::new().add_fault(CUT, 1.0, None);
    cut().add_failure(5, LINK, 13.0).assert_violations(&[Promise::LocalTraffic]);
    let receive_locally = |end| {
        let send = Operation::Send { destination: 4, context: 0, tag: 0, length: 8, digest: 1, is_synchronous: false };
        let receive = Operation::Receive { source: Some(5), context: 0, tag: None };
        let outcome = Outcome::Received { source: 5, tag: 0, length: 8, digest: 1 };
        cut().add_operation(5, send, 2.0, Some((2.0, Outcome::Done))).add_operation(
            4,
            receive,
            1.0,
            Some((end, outcome)),
        )
    };
    receive_locally(2.1).assert_violations(&[]);
    receive_locally(13.0).assert_violations(&[Promise::LocalTraffic]);
}

#[test]
fn relay_memory_is_bounded_by_its_budget_and_the_rank_count() {
    let use_memory = |bytes| Recording(History { relay_memory: vec![bytes], ..Recording::new().0 });
    use_memory((256 << 20) + 8 * (32 << 10)).assert_violations(&[]);
    use_memory((256 << 20) + 8 * (32 << 10) + 1).assert_violations(&[Promise::BoundedMemory]);
}

/// Requires that the scenario with `settings`, `relay_count` relays at each site, `rate` and a round trip of 45 ms admits
/// the history that `create_history` makes of `expected_limit` bytes, and none with 100 bytes more.
#[track_caller]
fn assert_memory_limit(
    (settings, relay_count, rate): (&str, usize, &str),
    expected_limit: u64,
    create_history: impl Fn(u64) -> History,
) {
    let text = format!(
        "{settings}
         site = [{{ name = 'a', ranks = 4, relays = {relay_count} }}, {{ name = 'b', ranks = 4, relays = {relay_count} }}]
         link = {{ rate = '{rate}', round_trip = '45ms' }}"
    );
    let scenario: Scenario = farlink_config::parse_toml(&text).unwrap();
    let find_violated_promises = |bytes| {
        let results = check_history(&scenario, &create_history(bytes)).promise_results.into_iter();
        Vec::from_iter(results.filter(|result| result.violation_count > 0).map(|result| result.promise))
    };
    assert_eq!(find_violated_promises(expected_limit), [], "{text}");
    assert_eq!(find_violated_promises(expected_limit + 100), [Promise::BoundedMemory], "{text}");
}

#[test]
fn default_relay_memory_grows_with_the_share_of_a_surviving_relay() {
    let create_history = |bytes| History { relay_memory: vec![bytes + 8 * (32 << 10)], ..Recording::new().0 };
    let one_kill = "fault = [{ action = 'kill', relay = 'a-1', at = '1s' }]";
    let two_kills =
        "fault = [{ action = 'kill', relay = 'a-1', at = '1s' }, { action = 'kill', relay = 'a-2', at = '1s' }]";
    let other_faults = "fault = [{ action = 'pause', rank = 0, at = '1s', duration = '1s', period = '2s', repeat = 3 },
                  { action = 'loss', probability = 0.01, at = '1s' }]";
    for (settings, expected_limit) in [
        (("", 4, "25 Gbps"), 256 << 20),
        (("", 2, "25 Gbps"), 913_435_450),
        (("", 4, "100 Gbps"), 1_288_435_450),
        ((one_kill, 4, "100 Gbps"), 1_288_435_450),
        ((other_faults, 4, "100 Gbps"), 1_288_435_450),
        ((two_kills, 4, "100 Gbps"), 2_038_435_450),
        (("", 1, "200 Gbps"), 4 << 30),
        (("relay_memory = '64 MiB'", 4, "100 Gbps"), 64 << 20),
    ] {
        assert_memory_limit(settings, expected_limit, create_history);
    }
}

#[test]
fn default_send_buffer_grows_by_twice_the_excess_of_the_link() {
    let create_history = |send_buffer| History {
        rank_memory: vec![ProcessMemory { send_buffer, ..ProcessMemory::default() }],
        ..Recording::new().0
    };
    for (settings, expected_limit) in [
        (("", 2, "11 Gbps"), 64 << 20),
        (("", 2, "25 Gbps"), 228_203_630),
        (("", 2, "200 Gbps"), 1 << 30),
        (("send_buffer = '8 MiB'", 2, "25 Gbps"), 8 << 20),
    ] {
        assert_memory_limit(settings, expected_limit, create_history);
    }
}

#[test]
fn outcome_must_be_the_expected_one() {
    let has_passed = |expect, recording: Recording| {
        check_history(&Scenario { expect, ..Scenario::default() }, &recording.0).has_passed()
    };
    let fail_rightly = || Recording::new().add_fault(CUT, 1.0, None).add_failure(0, LINK, 13.0);
    assert!(
        has_passed(ExpectedOutcome::Survives, Recording::new()) && has_passed(ExpectedOutcome::Fails, fail_rightly())
    );
    assert!(
        !has_passed(ExpectedOutcome::Fails, Recording::new()) && !has_passed(ExpectedOutcome::Survives, fail_rightly())
    );
}

#[test]
fn fault_hits_traffic_only_while_a_message_is_in_flight() {
    let mut recording = Recording::new().add_send(0, 11).add_receive(0, 11, 2.0);
    for begin in [0.5, 1.5, 2.5] {
        recording = recording.add_fault(CUT, begin, Some(begin + 0.1));
    }
    let report = Report::new(&Scenario::default(), LinkKind::Simulated, &recording.0, Measurements::default());
    assert_eq!(report.faults.iter().map(|fault| fault.hit_traffic).collect::<Vec<_>>(), [false, true, false].map(Some));
}

/// Cargo unifies features, so a build of the workspace would accept the protocol crate in any module.
#[test]
fn only_the_translation_of_causes_uses_the_protocol_crate() {
    let mut directories = vec![std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("src")];
    let mut users = Vec::new();
    while let Some(directory) = directories.pop() {
        for path in std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
            if path.is_dir() {
                directories.push(path);
            } else if std::fs::read_to_string(&path).unwrap().contains("farlink_proto") {
                users.push(path.file_name().unwrap().to_owned());
            }
        }
    }
    assert_eq!(users, ["cause.rs"]);
}
