//! Receives from any source, which match no message before its payload is available. The cancellation of a receive stands
//! for a site-local message that takes it.

use std::any::Any;
use std::collections::BTreeMap;
use std::time::Duration;

use farlink_codec::Layout;
use farlink_config::Job;
use farlink_proto::{Envelope, Error, OperationId, Pattern, RankEvent, ReceiveRequest, SendMode, SendRequest};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::Cluster;

const RECEIVER: usize = 2;
const ANY_PATTERN: Pattern = Pattern { source: None, context: 0, tag: None };

/// Ranks 0 and 1 send to rank 2. The first bytes of a message are its index.
struct Program {
    cluster: Cluster,
    messages: Vec<Envelope>,
    /// In posting order, without those that were cancelled.
    receives: Vec<(OperationId, Pattern)>,
    /// The index of the message of each receive that has completed.
    results: BTreeMap<OperationId, usize>,
}

impl Program {
    fn new(receive_buffer: u64) -> Self {
        let job = Job { receive_buffer, compression: false, ..Job::new("wildcards", "unused") };
        let mut cluster = Cluster::from_job(job, "200 Mbps");
        cluster.run_for(Duration::from_secs(1));
        Self { cluster, messages: Vec::new(), receives: Vec::new(), results: BTreeMap::new() }
    }

    fn send_message(&mut self, (source, tag): (u32, u32), length: usize, mode: SendMode) {
        let mut buffer = Box::new(vec![0; length]);
        buffer[..8].copy_from_slice(&self.messages.len().to_le_bytes());
        let request =
            SendRequest { destination: RECEIVER as u32, context: 0, tag, layout: Layout::BYTES, mode, buffer };
        self.cluster.ranks[source as usize].post_send(self.cluster.now, request);
        self.messages.push(Envelope { source, context: 0, tag, length: length as u64 });
    }

    fn post_receive(&mut self, pattern: Pattern) -> OperationId {
        let request = ReceiveRequest { pattern, group: None, gate: None, buffer: Box::new(Vec::new()) };
        let operation = self.cluster.ranks[RECEIVER].post_receive(self.cluster.now, request);
        self.receives.push((operation, pattern));
        operation
    }

    fn is_unmatched(&self, operation: OperationId) -> bool {
        self.cluster.ranks[RECEIVER].get_pattern(operation).is_some()
    }

    fn cancel_receive(&mut self, operation: OperationId) {
        self.cluster.ranks[RECEIVER].cancel_receive(self.cluster.now, operation);
    }

    fn set_outage(&mut self, has_outage: bool) {
        let Cluster { paused, ranks, relays, .. } = &mut self.cluster;
        paused.clear();
        paused.extend((ranks.len()..ranks.len() + relays.len()).filter(|_| has_outage));
    }

    fn run_step(&mut self) {
        self.cluster.run_step(|_| {});
        while let Some(event) = self.cluster.ranks[RECEIVER].poll_event() {
            let RankEvent::ReceiveCompleted { operation, result, buffer } = event else { continue };
            if result == Err(Error::Cancelled) {
                self.receives.retain(|(other, _)| *other != operation);
                continue;
            }
            let payload = (buffer as Box<dyn Any>).downcast::<Vec<u8>>().unwrap();
            let index = usize::from_le_bytes(payload[..8].try_into().unwrap());
            assert_eq!(result, Ok(self.messages[index]));
            self.results.insert(operation, index);
        }
    }

    fn run_until(&mut self, mut is_done: impl FnMut(&mut Self) -> bool) {
        let deadline = self.cluster.now + Duration::from_secs(60);
        while !is_done(self) {
            assert!(self.cluster.now < deadline, "the program hangs");
            self.run_step();
        }
    }

    /// Receives every message. Requires that each receive in turn has taken the first message that it selects of some source,
    /// and has stayed unmatched only without such a message.
    fn check_matches(&mut self) {
        self.set_outage(false);
        (0..self.messages.len()).for_each(|_| _ = self.post_receive(ANY_PATTERN));
        self.run_until(|program| program.results.len() == program.messages.len());
        let mut unmatched = Vec::from_iter(0..self.messages.len());
        for (operation, pattern) in &self.receives {
            let result = self.results.get(operation).copied();
            let pattern =
                Pattern { source: pattern.source.or(result.map(|index| self.messages[index].source)), ..*pattern };
            let position = unmatched.iter().position(|index| pattern.selects_envelope(&self.messages[*index]));
            assert_eq!(result, position.map(|position| unmatched.remove(position)), "{operation:?} with {pattern:?}");
        }
    }

    /// Receives from any source as a blocking loop does, and starts an outage after `step_count` steps. Returns whether the
    /// receive that then waits is unmatched.
    fn is_unmatched_in_outage(&mut self, step_count: usize) -> bool {
        let mut operation = self.post_receive(ANY_PATTERN);
        for step in 0..step_count + 200 {
            self.set_outage(step >= step_count);
            self.run_step();
            if self.results.contains_key(&operation) {
                operation = self.post_receive(ANY_PATTERN);
            }
        }
        assert!(self.results.len() < self.messages.len(), "the backlog has ended before the outage");
        self.is_unmatched(operation)
    }
}

/// The backlogs of the last two cases exceed `receive_buffer`.
#[test]
fn wildcard_receive_stays_unmatched_in_an_outage_that_begins_within_a_backlog() {
    let cases = [(128 << 20, 3, 4 << 20), (128 << 20, 100, 20_000), (4 << 20, 5, 1 << 20), (4 << 20, 2, 3 << 20)];
    for (receive_buffer, count, length) in cases {
        for (mode, step_count) in [(SendMode::Standard, 5), (SendMode::Standard, 40), (SendMode::Blocking, 60)] {
            let mut program = Program::new(receive_buffer);
            (0..2 * count).for_each(|index| program.send_message((index % 2, 0), length, mode));
            assert!(program.is_unmatched_in_outage(step_count), "{count} of {length} bytes, {step_count} steps");
            program.cancel_receive(program.receives.last().unwrap().0);
            program.check_matches();
        }
    }
}

/// Correct: the receive stays unmatched, as it does with a larger `receive_buffer`.
#[test]
fn known_issue_wildcard_receive_matches_a_cut_off_message_that_exceeds_receive_buffer() {
    for (receive_buffer, is_unmatched) in [(8 << 20, true), (1 << 20, false)] {
        let mut program = Program::new(receive_buffer);
        program.send_message((0, 0), 4 << 20, SendMode::Synchronous);
        assert_eq!(program.is_unmatched_in_outage(10), is_unmatched);
        program.check_matches();
    }
}

/// Returns a program in an outage, with the envelope of a message whose payload is incomplete.
fn cut_off_payload() -> Program {
    let mut program = Program::new(128 << 20);
    program.send_message((0, 0), 4 << 20, SendMode::Standard);
    (0..10).for_each(|_| program.run_step());
    program.set_outage(true);
    program
}

#[test]
fn blocking_wildcard_probe_waits_for_the_payload() {
    let mut program = cut_off_payload();
    assert!(program.cluster.ranks[RECEIVER].lacks_payloads(&ANY_PATTERN, None));
    program.set_outage(false);
    let deadline = program.cluster.now + Duration::from_secs(60);
    loop {
        assert!(program.cluster.now < deadline, "no event has ended the wait");
        program.cluster.run_step(|_| {});
        let rank = &mut program.cluster.ranks[RECEIVER];
        if matches!(rank.poll_event(), Some(RankEvent::ProbeChanged)) && !rank.lacks_payloads(&ANY_PATTERN, None) {
            break;
        }
    }
    program.set_outage(true);
    let operation = program.post_receive(ANY_PATTERN);
    program.run_until(|program| program.results.contains_key(&operation));
}

/// Correct: the receive after the probe does not depend on the link.
#[test]
fn known_issue_non_blocking_wildcard_probe_finds_a_message_whose_payload_is_cut_off() {
    let mut program = cut_off_payload();
    assert_eq!(program.cluster.ranks[RECEIVER].probe_message(&ANY_PATTERN, None), Ok(Some(program.messages[0])));
    let operation = program.post_receive(ANY_PATTERN);
    assert!(!program.is_unmatched(operation));
    program.check_matches();
}

#[test]
fn message_passes_to_a_named_receive_when_the_wildcard_before_it_is_taken() {
    let mut program = cut_off_payload();
    let operations = [None, Some(0)].map(|source| program.post_receive(Pattern { source, ..ANY_PATTERN }));
    assert!(operations.iter().all(|operation| program.is_unmatched(*operation)));
    program.cancel_receive(operations[0]);
    assert!(!program.is_unmatched(operations[1]));
    program.check_matches();
}

#[test]
fn cancellation_and_finalize_let_a_wildcard_receive_match_its_held_message() {
    for is_finalizing in [false, true] {
        let mut program = cut_off_payload();
        let (operation, now) = (program.post_receive(ANY_PATTERN), program.cluster.now);
        let rank = &mut program.cluster.ranks[RECEIVER];
        if is_finalizing {
            rank.begin_finalize(now)
        } else {
            _ = rank.request_cancellation(operation)
        }
        program.set_outage(false);
        program.run_until(|program| program.results.contains_key(&operation));
    }
}

/// Correct: the receive is cancelled, or stays unmatched after the probe, since the program has seen no later message.
#[test]
fn known_issue_cancellation_or_probe_makes_a_wildcard_receive_match_a_cut_off_message() {
    for uses_probe in [false, true] {
        let mut program = cut_off_payload();
        let operation = program.post_receive(ANY_PATTERN);
        assert!(program.is_unmatched(operation));
        let rank = &mut program.cluster.ranks[RECEIVER];
        if uses_probe {
            assert_eq!(rank.probe_message(&ANY_PATTERN, None), Ok(None));
        } else {
            rank.request_cancellation(operation);
        }
        assert!(!program.is_unmatched(operation));
        program.set_outage(false);
        program.run_until(|program| program.results.contains_key(&operation));
    }
}

/// Rank 0 fills `receive_buffer` with messages of tag 7 and pauses within their payloads. Rank 1 then sends a message of
/// tag 5 that has no room. Returns whether a receive from any source with `tag` gets it within 1,000 steps.
fn receive_beside_paused_sender(tag: Option<u32>) -> bool {
    let mut program = Program::new(8 << 20);
    (0..8).for_each(|_| program.send_message((0, 7), 2 << 20, SendMode::Standard));
    (0..10).for_each(|_| program.run_step());
    program.cluster.paused.extend([0]);
    let operation = program.post_receive(Pattern { tag, ..ANY_PATTERN });
    program.send_message((1, 5), 3 << 20, SendMode::Standard);
    (0..1000).for_each(|_| program.run_step());
    let is_received = program.results.contains_key(&operation);
    program.check_matches();
    is_received
}

#[test]
fn wildcard_receive_does_not_wait_for_payloads_that_it_does_not_select() {
    assert!(receive_beside_paused_sender(Some(5)));
}

/// Correct: the receive takes the message of the running sender.
#[test]
fn known_issue_wildcard_receive_waits_for_a_paused_sender_whose_payloads_fill_receive_buffer() {
    assert!(!receive_beside_paused_sender(None));
}

#[test]
fn stream_does_not_starve_a_message_without_room_in_a_wildcard_loop() {
    let (mut program, outstanding_count) = (Program::new(8 << 20), 60);
    (0..outstanding_count).for_each(|_| program.send_message((0, 0), 100_000, SendMode::Standard));
    (0..10).for_each(|_| program.run_step());
    program.send_message((1, 0), 7 << 20, SendMode::Standard);
    let is_received = (0..3 * outstanding_count).any(|_| {
        let operation = program.post_receive(ANY_PATTERN);
        program.run_until(|program| program.results.contains_key(&operation));
        program.send_message((0, 0), 100_000, SendMode::Standard);
        program.results[&operation] == outstanding_count
    });
    assert!(is_received);
    program.check_matches();
}

#[test]
fn stream_does_not_starve_messages_without_room_in_a_wildcard_loop_over_two_tags() {
    let (mut program, outstanding_count) = (Program::new(8 << 20), 60);
    (0..outstanding_count).for_each(|index| program.send_message((0, index % 2), 100_000, SendMode::Standard));
    (0..10).for_each(|_| program.run_step());
    (0..2).for_each(|tag| program.send_message((1, tag), 7 << 20, SendMode::Standard));
    let is_received = (0..3 * outstanding_count).any(|index| {
        let operation = program.post_receive(Pattern { tag: Some(index % 2), ..ANY_PATTERN });
        program.run_until(|program| program.results.contains_key(&operation));
        program.send_message((0, index % 2), 100_000, SendMode::Standard);
        program.messages[program.results[&operation]].source == 1
    });
    assert!(is_received);
    program.check_matches();
}

/// Rank 0 sends `field_count` fields with tag 1, and a control message with tag 2. Each field gets a receive with the first
/// of `patterns`, and the control message the second. Returns whether it is received while the first field is in transit.
fn receive_control_behind_fields(patterns: [Pattern; 2], field_count: usize, is_preposted: bool) -> bool {
    let mut program = Program::new(128 << 20);
    program.send_message((0, 1), 8 << 20, SendMode::Standard);
    (1..field_count).for_each(|_| program.send_message((0, 1), 100_000, SendMode::Standard));
    program.send_message((0, 2), 8, SendMode::Standard);
    (0..if is_preposted { 0 } else { 30 }).for_each(|_| program.run_step());
    (0..field_count).for_each(|_| _ = program.post_receive(patterns[0]));
    let operation = program.post_receive(patterns[1]);
    (0..30).for_each(|_| program.run_step());
    let is_first = program.results.len() == 1 && program.results.contains_key(&operation);
    program.check_matches();
    is_first
}

#[test]
fn control_message_passes_fields_that_wildcard_receives_select() {
    let (field, named) = (Pattern { tag: Some(1), ..ANY_PATTERN }, Pattern { source: Some(0), ..ANY_PATTERN });
    for patterns in [[field, named], [ANY_PATTERN; 2], [ANY_PATTERN, Pattern { tag: Some(2), ..named }]] {
        for (field_count, is_preposted) in [(1, true), (1, false), (128, true), (128, false)] {
            let is_first = receive_control_behind_fields(patterns, field_count, is_preposted);
            assert!(is_first, "{patterns:?}, {field_count} fields, is_preposted: {is_preposted}");
        }
    }
}

/// Correct: the control message is received first.
#[test]
fn known_issue_control_message_waits_behind_more_than_128_fields_for_wildcard_receives() {
    assert!(!receive_control_behind_fields([ANY_PATTERN; 2], 129, false));
}

#[test]
fn only_wildcard_receive_stays_unmatched_before_a_control_message() {
    let mut program = Program::new(128 << 20);
    program.send_message((0, 1), 4 << 20, SendMode::Standard);
    program.send_message((0, 2), 8, SendMode::Standard);
    program.post_receive(Pattern { tag: Some(3), ..ANY_PATTERN });
    assert!(program.is_unmatched_in_outage(10));
    program.check_matches();
}

/// Returns a program in an outage, with an incomplete field of tag 1 and, if `has_control_message`, a complete message of
/// tag 2 behind it.
fn cut_off_field(has_control_message: bool) -> Program {
    let mut program = Program::new(128 << 20);
    program.send_message((0, 1), 4 << 20, SendMode::Standard);
    if has_control_message {
        program.send_message((0, 2), 8, SendMode::Standard);
    }
    (0..30).for_each(|_| program.run_step());
    program.set_outage(true);
    program
}

/// Correct: a site-local message can take the first receive, as it can without the control message.
#[test]
fn known_issue_second_wildcard_receive_makes_the_first_match_a_cut_off_field_before_a_control_message() {
    for source in [None, Some(0)] {
        for has_control_message in [false, true] {
            let mut program = cut_off_field(has_control_message);
            let operation = program.post_receive(ANY_PATTERN);
            program.post_receive(Pattern { source, ..ANY_PATTERN });
            (0..100).for_each(|_| program.run_step());
            assert!(!program.results.contains_key(&operation), "the field has completed before the outage");
            assert_eq!(program.is_unmatched(operation), !has_control_message, "second receive's source: {source:?}");
            program.check_matches();
        }
    }
}

/// Correct: the probe finds the control message, as it does if the field's receive names its source.
#[test]
fn known_issue_blocking_wildcard_probe_of_a_control_message_waits_for_a_field_that_a_wildcard_receive_selects() {
    for (source, is_probe_blocked) in [(Some(0), false), (None, true)] {
        let mut program = cut_off_field(true);
        program.post_receive(Pattern { source, context: 0, tag: Some(1) });
        for _ in 0..100 {
            assert_eq!(program.cluster.ranks[RECEIVER].lacks_payloads(&ANY_PATTERN, None), is_probe_blocked);
            program.run_step();
        }
        if is_probe_blocked {
            program.set_outage(false);
            program.run_until(|program| !program.cluster.ranks[RECEIVER].lacks_payloads(&ANY_PATTERN, None));
        }
        assert_eq!(program.cluster.ranks[RECEIVER].probe_message(&ANY_PATTERN, None), Ok(Some(program.messages[1])));
        program.check_matches();
    }
}

/// Rank 0 pauses within a payload of `paused_tag`. Rank 1 sends `backlog_count` messages of tag 0, and then one of tag 1.
/// Returns whether a receive from any source with tag 1 gets that message within 2 s.
fn receive_behind_backlog(paused_tag: u32, backlog_count: usize) -> bool {
    let mut program = Program::new(8 << 20);
    program.send_message((0, paused_tag), 4 << 20, SendMode::Standard);
    (0..10).for_each(|_| program.run_step());
    program.cluster.paused.extend([0]);
    (0..backlog_count).for_each(|_| program.send_message((1, 0), 8, SendMode::Standard));
    program.send_message((1, 1), 100_000, SendMode::Standard);
    program.cluster.run_for(Duration::from_secs(1));
    let operation = program.post_receive(Pattern { tag: Some(1), ..ANY_PATTERN });
    program.cluster.run_for(Duration::from_secs(2));
    program.run_step();
    let is_received = program.results == [(operation, backlog_count + 1)].into();
    program.check_matches();
    is_received
}

/// Correct: the receive takes the message of the running sender, as it does if it does not select the paused sender's
/// message, or if the backlog is below the envelope limit.
#[test]
fn known_issue_held_message_keeps_another_source_behind_the_envelope_limit() {
    assert!(receive_behind_backlog(7, 20_000));
    assert!(receive_behind_backlog(1, 200));
    assert!(!receive_behind_backlog(1, 20_000));
}

#[test]
fn claimed_messages_of_a_channel_complete_in_send_order() {
    let mut program = Program::new(128 << 20);
    for length in [4 << 20, 8, 2 << 20, 8] {
        program.send_message((0, 0), length, SendMode::Standard);
    }
    (0..10).for_each(|_| program.run_step());
    let (rank, now) = (&mut program.cluster.ranks[RECEIVER], program.cluster.now);
    let messages = [(); 4].map(|()| rank.claim_message(&ANY_PATTERN, None).unwrap().unwrap());
    let [third, first, second, fourth] =
        [2, 0, 1, 3].map(|index| rank.post_claimed_receive(now, &messages[index], Box::new(Vec::new())));
    program.cluster.run_for(Duration::from_secs(5));
    let operations =
        std::iter::from_fn(|| program.cluster.ranks[RECEIVER].poll_event()).filter_map(|event| match event {
            RankEvent::ReceiveCompleted { operation, .. } => Some(operation),
            _ => None,
        });
    assert_eq!(Vec::from_iter(operations), [first, second, third, fourth]);
}

fn run_random_program(seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut program = Program::new([64 << 10, 1 << 20, 128 << 20][seed as usize % 3]);
    let [named_probability, tag_probability] = [(); 2].map(|()| [0.1, 0.5, 0.9][rng.random_range(0..3)]);
    for _ in 0..300 {
        let (source, tag) = (rng.random_range(0..2), rng.random_range(0..3));
        let pattern = Pattern {
            source: rng.random_bool(named_probability).then_some(source),
            context: 0,
            tag: rng.random_bool(tag_probability).then_some(tag),
        };
        let (rank, now) = (&mut program.cluster.ranks[RECEIVER], program.cluster.now);
        match rng.random_range(0..100) {
            0..30 => {
                let mode = if rng.random_bool(0.1) { SendMode::Synchronous } else { SendMode::Standard };
                program.send_message((source, tag), [8, 300, 12_000, 200_000][rng.random_range(0..4)], mode);
            }
            30..62 => _ = program.post_receive(pattern),
            62..70 => {
                let operation = program.receives.iter().map(|receive| receive.0).find(|id| program.is_unmatched(*id));
                operation.inspect(|operation| program.cancel_receive(*operation));
            }
            70..76 if rng.random_bool(0.3) || !rank.lacks_payloads(&pattern, None) => {
                if let Some(message) = rank.claim_message(&pattern, None).unwrap() {
                    program.receives.push((rank.post_claimed_receive(now, &message, Box::new(Vec::new())), pattern));
                }
            }
            76..79 => program.set_outage(rng.random_bool(0.3)),
            _ => (0..rng.random_range(1..4)).for_each(|_| program.run_step()),
        }
    }
    program.check_matches();
}

#[test]
fn held_messages_match_in_order_while_wildcard_receives_are_taken() {
    for seed in 0..150 {
        assert!(std::panic::catch_unwind(|| run_random_program(seed)).is_ok(), "seed {seed}");
    }
}
