//! Short messages that overtake a backlog, compared with a matcher that gets every message in send order.

use std::any::Any;
use std::collections::BTreeMap;
use std::time::Duration;

use farlink_config::Job;
use farlink_proto::{Envelope, Error, OperationId, Pattern, RankEvent, ReceiveRequest, SendMode};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::Cluster;

const FIELD_TAG_COUNT: u32 = 3;
const TAG_COUNT: u32 = FIELD_TAG_COUNT + 2;

/// Rank 0 sends to rank 2. The length of a message identifies it within a few, and its first bytes are its index.
struct Program {
    cluster: Cluster,
    messages: Vec<Envelope>,
    /// The receives and the claims in posting order, without those that were cancelled.
    receives: Vec<(OperationId, Pattern)>,
    /// The index of the message of each receive that has completed.
    results: BTreeMap<OperationId, usize>,
    /// Above the index of every message that a completion or a probe has shown.
    observed_end: usize,
    /// The probes and cancellations that had to wait for overtaken messages.
    wait_count: usize,
}

impl Program {
    fn new(receive_buffer: u64) -> Self {
        let mut job = Job::new("overtaking", "unused");
        (job.receive_buffer, job.compression) = (receive_buffer, false);
        let mut cluster = Cluster::from_job(job, "50 Mbps");
        cluster.run_for(Duration::from_secs(1));
        let (messages, receives, results, observed_end, wait_count) = Default::default();
        Self { cluster, messages, receives, results, observed_end, wait_count }
    }

    fn send_message(&mut self, (context, tag): (u64, u32), length: usize, mode: SendMode) {
        let mut payload = vec![0; length];
        payload[..8].copy_from_slice(&self.messages.len().to_le_bytes());
        self.cluster.post_send((context, tag), mode, payload);
        self.messages.push(Envelope { source: 0, context, tag, length: length as u64 });
    }

    fn post_receive(&mut self, pattern: Pattern) -> OperationId {
        let request = ReceiveRequest { pattern, group: None, gate: None, buffer: Box::new(Vec::new()) };
        let operation = self.cluster.ranks[2].post_receive(self.cluster.now, request);
        self.receives.push((operation, pattern));
        operation
    }

    /// The reference: each receive in turn takes the first message that it selects. Returns their indexes, and last the index
    /// that a further receive with `pattern` would take.
    fn match_in_order(&self, pattern: Pattern) -> Vec<Option<usize>> {
        let mut unmatched = Vec::from_iter(0..self.messages.len());
        let patterns = self.receives.iter().map(|(_, pattern)| *pattern).chain([pattern]);
        let take_message = |pattern: Pattern| {
            let position = unmatched.iter().position(|index| pattern.selects_envelope(&self.messages[*index]))?;
            Some(unmatched.remove(position))
        };
        patterns.map(take_message).collect()
    }

    fn collect_completions(&mut self) {
        while let Some(event) = self.cluster.ranks[2].poll_event() {
            let RankEvent::ReceiveCompleted { operation, result, buffer } = event else { continue };
            if result == Err(Error::Cancelled) {
                let position = self.receives.iter().position(|(other, _)| *other == operation).unwrap();
                let index = self.match_in_order(self.receives[position].1)[position];
                assert!(index.is_none_or(|index| index >= self.observed_end), "message {index:?} had to match");
                self.receives.remove(position);
            } else {
                let payload = (buffer as Box<dyn Any>).downcast::<Vec<u8>>().unwrap();
                let index = usize::from_le_bytes(payload[..8].try_into().unwrap());
                assert_eq!(result, Ok(self.messages[index]));
                self.results.insert(operation, index);
                self.observed_end = self.observed_end.max(index + 1);
            }
        }
    }

    fn run_step(&mut self) {
        self.cluster.run_step(|_| {});
        self.collect_completions();
    }

    fn run_until(&mut self, mut is_done: impl FnMut(&mut Self) -> bool) {
        let deadline = self.cluster.now + Duration::from_secs(120);
        while !is_done(self) {
            assert!(self.cluster.now < deadline, "the program hangs");
            self.run_step();
        }
    }

    /// Probes as the runtime does, and checks the result. Returns whether the probe has found a message.
    fn probe_message(&mut self, pattern: Pattern) -> bool {
        let mut found = None;
        self.run_until(|program| {
            let rank = &mut program.cluster.ranks[2];
            found = rank.probe_message(&pattern, None).unwrap();
            let must_wait = found.is_none() && rank.request_overtaken_messages(&pattern);
            program.wait_count += usize::from(must_wait);
            !must_wait
        });
        let expected = self.match_in_order(pattern).pop().unwrap();
        match found {
            Some(envelope) => {
                assert_eq!(Some(envelope), expected.map(|index| self.messages[index]));
                self.observed_end = self.observed_end.max(expected.unwrap() + 1);
            }
            None => assert!(expected.is_none_or(|index| index >= self.observed_end), "the probe misses {expected:?}"),
        }
        found.is_some()
    }

    fn claim_message(&mut self, pattern: Pattern) {
        let (rank, now) = (&mut self.cluster.ranks[2], self.cluster.now);
        let message = rank.claim_message(&pattern, None).unwrap().expect("a probe has found the message");
        self.receives.push((rank.post_claimed_receive(now, &message, Box::new(Vec::new())), pattern));
    }

    fn cancel_receive(&mut self, operation: OperationId) {
        self.wait_count += usize::from(self.cluster.ranks[2].request_cancellation(operation));
        self.run_until(|program| program.cluster.ranks[2].get_pattern(operation).is_none());
        self.collect_completions();
    }

    /// Requires that each receive gets the message of the reference.
    fn check_matches(&mut self) {
        let indexes = self.match_in_order(create_pattern(None));
        let matches =
            self.receives.iter().zip(indexes).filter_map(|((operation, _), index)| Some((*operation, index?)));
        let expected = BTreeMap::from_iter(matches);
        self.run_until(|program| program.results.len() >= expected.len());
        assert_eq!(self.results, expected);
    }
}

fn create_pattern(tag: Option<u32>) -> Pattern {
    Pattern { source: Some(0), context: 0, tag }
}

/// Returns the number of waits for overtaken messages.
fn run_random_program(seed: u64) -> usize {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut program = Program::new([16 << 10, 1 << 20, 128 << 20][seed as usize % 3]);
    let (wildcard_probability, context_count) = ([0.0, 0.05, 0.4][rng.random_range(0..3)], rng.random_range(1..=2));
    // Tags that are far apart and distinct make the sender enclose its channels.
    let has_many_tags = rng.random_bool(0.2);
    for step in 0..300 {
        let (context, tag) = (rng.random_range(0..context_count), rng.random_range(0..TAG_COUNT));
        let pattern = Pattern {
            source: rng.random_bool(0.7).then_some(0),
            context,
            tag: (!rng.random_bool(wildcard_probability)).then_some(tag),
        };
        match rng.random_range(0..100) {
            0..3 => (0..rng.random_range(1..150)).for_each(|_| {
                let tag =
                    if has_many_tags { rng.random_range(0..500) * 4 } else { rng.random_range(0..FIELD_TAG_COUNT) };
                let length = if rng.random_bool(0.03) { 70_000 } else { rng.random_range(9000..12_000) };
                program.send_message((context, tag), length, SendMode::Standard);
            }),
            3..30 => {
                let mode = if rng.random_bool(0.1) { SendMode::Synchronous } else { SendMode::Standard };
                program.send_message((context, tag.max(rng.random_range(0..TAG_COUNT))), 8 + step % 150, mode);
            }
            30..55 => _ = program.post_receive(pattern),
            55..70 if program.probe_message(pattern) && rng.random_bool(0.4) => program.claim_message(pattern),
            70..76 if !program.receives.is_empty() => {
                let index = program.receives.len().saturating_sub(rng.random_range(1..10));
                program.cancel_receive(program.receives[index].0);
            }
            76 if rng.random_bool(0.3) => program.cluster.restart_relay(rng.random_range(0..3)),
            _ => (0..rng.random_range(1..4)).for_each(|_| program.run_step()),
        }
    }
    program.check_matches();
    program.wait_count
}

#[test]
fn receives_probes_and_cancellations_agree_with_matching_in_send_order() {
    let seed_count = std::env::var("FARLINK_SEED_COUNT").map_or(90, |text| text.parse().unwrap());
    let wait_counts = (0..seed_count).inspect(|seed| println!("seed {seed}")).map(run_random_program);
    assert!(wait_counts.filter(|count| *count > 0).count() as u64 > seed_count / 4);
}

/// Returns a program that has received a message of tag 1 behind 3,000 unreceived ones of tag 0, which take 5 s.
fn receive_behind_backlog() -> Program {
    let mut program = Program::new(128 << 20);
    (0..3000).for_each(|_| program.send_message((0, 0), 10_000, SendMode::Standard));
    program.send_message((0, 1), 8, SendMode::Standard);
    program.post_receive(create_pattern(Some(1)));
    (0..4).for_each(|_| program.run_step());
    assert_eq!(Vec::from_iter(program.results.values()), [&3000], "the message takes one step for each hop");
    program
}

#[test]
fn probes_after_a_final_message_find_all_its_predecessors() {
    let mut program = receive_behind_backlog();
    assert!(!program.probe_message(create_pattern(Some(2))));
    assert_eq!(program.wait_count, 0);
    while program.probe_message(create_pattern(None)) {
        program.claim_message(create_pattern(None));
    }
    assert_eq!(program.receives.len(), 3001);
}

/// Returns a program that has received a message of tag 1 behind more unreceived ones than its envelope limit of 65,536.
/// Their tags are square numbers from 4 on, which are too many to be listed, and the last one has the tag 300.
fn receive_beyond_envelope_limit() -> Program {
    let mut program = Program::new(32 << 20);
    (0..70_000).for_each(|index| program.send_message((0, (2 + index % 100_u32).pow(2)), 8, SendMode::Standard));
    program.send_message((0, 300), 70_000, SendMode::Standard);
    program.send_message((0, 1), 8, SendMode::Standard);
    (0..500).for_each(|_| program.run_step());
    program.post_receive(create_pattern(Some(1)));
    program.collect_completions();
    assert_eq!(Vec::from_iter(program.results.values()), [&70_001]);
    program
}

fn has_last_field_arrived(program: &mut Program) -> bool {
    program.cluster.ranks[2].probe_message(&create_pattern(Some(300)), None).unwrap().is_some()
}

#[test]
fn overtaking_credit_returns_with_each_receive() {
    let mut program = receive_beyond_envelope_limit();
    for round in 1..=20 {
        (0..100).for_each(|_| program.send_message((0, 1), 8, SendMode::Standard));
        (0..4).for_each(|_| program.run_step());
        (0..100).for_each(|_| _ = program.post_receive(create_pattern(Some(1))));
        program.collect_completions();
        assert_eq!(program.results.len(), 1 + 100 * round);
        (0..4).for_each(|_| program.run_step());
    }
    assert!(!has_last_field_arrived(&mut program));
}

#[test]
fn probe_and_cancellation_without_a_match_keep_the_envelope_limit() {
    let mut program = receive_beyond_envelope_limit();
    assert!(!program.probe_message(create_pattern(Some(55))));
    let operation = program.post_receive(create_pattern(Some(65)));
    program.cancel_receive(operation);
    assert_eq!(program.receives.len(), 1);
    (0..500).for_each(|_| program.run_step());
    assert!(!has_last_field_arrived(&mut program));
    assert!(program.probe_message(create_pattern(Some(300))));
}

#[test]
fn overtaken_envelopes_precede_their_payloads_so_that_no_probe_waits() {
    let mut program = receive_behind_backlog();
    (0..30).for_each(|_| program.run_step());
    assert!(program.cluster.ranks[0].get_statistics().sent_bytes < 10_000_000, "most payloads are still queued");
    assert!(!program.cluster.ranks[2].request_overtaken_messages(&create_pattern(None)));
}

/// Posts 30 MB of fields, and then `count` messages of `length` bytes on another tag. Returns the time until those
/// have completed.
fn measure_burst(select_tag: fn(u32) -> u32, field_length: usize, (count, length): (usize, usize)) -> Duration {
    const CONTROL_TAG: u32 = 9999;
    let mut program = Program::new(128 << 20);
    let field_count = 30_000_000 / field_length;
    let tags = Vec::from_iter((0..field_count as u32).map(select_tag).chain([CONTROL_TAG].repeat(count)));
    for tag in &tags {
        program.post_receive(create_pattern(Some(*tag)));
        program.send_message((0, *tag), if *tag == CONTROL_TAG { length } else { field_length }, SendMode::Standard);
    }
    let (start_time, last_operation) = (program.cluster.now, program.receives.last().unwrap().0);
    program.run_until(|program| program.results.contains_key(&last_operation));
    let duration = program.cluster.now - start_time;
    program.check_matches();
    duration
}

#[test]
fn control_messages_of_any_size_and_count_pass_the_fields_of_other_tags() {
    let tag_patterns: [fn(u32) -> u32; 4] = [|_| 0, |index| index % 40, |index| index, |index| index / 1000];
    for (pattern_index, select_tag) in tag_patterns.into_iter().enumerate() {
        for field_length in [4000, 60_000] {
            for burst @ (count, length) in [(1, 136), (1, 8192), (1, 60_000), (100, 256), (3000, 8), (100, 8192)] {
                let duration = measure_burst(select_tag, field_length, burst);
                // The link carries 6.25 MB a second, and takes 5 s for the fields.
                let limit = Duration::from_secs_f64(0.25 + 3.0 * (count * length) as f64 / 6.25e6);
                assert!(
                    duration < limit,
                    "{burst:?} behind fields of {field_length}, tags {pattern_index}: {duration:?}"
                );
            }
        }
    }
}

/// Correct: a probe has its result without the link, also if its message is overtaken and beyond the envelope limit.
#[test]
fn known_issue_probe_of_an_overtaken_channel_depends_on_the_link() {
    let mut program = receive_beyond_envelope_limit();
    let relay_indexes = program.cluster.ranks.len()..program.cluster.ranks.len() + program.cluster.relays.len();
    program.cluster.paused.extend(relay_indexes);
    for _ in 0..1000 {
        assert!(!has_last_field_arrived(&mut program));
        assert!(program.cluster.ranks[2].request_overtaken_messages(&create_pattern(Some(300))));
        program.run_step();
    }
    program.cluster.paused.clear();
    assert!(program.probe_message(create_pattern(Some(300))));
}

/// Correct: both messages pass the fields. Their tag is 9,999, and the 500 fields have consecutive tags.
#[test]
fn known_issue_control_message_that_continues_the_tags_of_the_fields_waits_for_them() {
    assert!(measure_burst(|index| 9000 + index, 60_000, (1, 256)) < Duration::from_millis(250));
    assert!(measure_burst(|index| 9499 + index, 60_000, (1, 256)) > Duration::from_secs(4));
}

#[test]
fn control_messages_whose_receives_are_posted_first_keep_passing_a_backlog() {
    let mut program = receive_behind_backlog();
    for round in 1..=20 {
        for _ in 0..100 {
            program.send_message((0, 1), 8, SendMode::Standard);
            program.post_receive(create_pattern(Some(1)));
        }
        (0..8).for_each(|_| program.run_step());
        assert_eq!(program.results.len(), 1 + 100 * round);
    }
    assert!(program.cluster.ranks[0].get_statistics().sent_bytes < 10_000_000, "the backlog has left");
}

/// Gives each field its own tag, in no arithmetic progression.
fn select_level_tag(index: u32) -> u32 {
    10_000 + index / 60 * 100 + index % 60
}

#[test]
fn burst_of_short_messages_passes_fields_with_a_tag_each() {
    let duration = measure_burst(select_level_tag, 4000, (200, 64));
    assert!(duration < Duration::from_millis(500), "{duration:?}");
}

/// Correct: the message passes these fields as it passes those of one tag.
#[test]
fn known_issue_longer_control_message_waits_for_fields_with_a_tag_each() {
    assert!(measure_burst(|_| 0, 4000, (1, 8192)) < Duration::from_millis(250));
    assert!(measure_burst(select_level_tag, 4000, (1, 8192)) > Duration::from_secs(4));
}

/// A site-local message can then take the receive.
#[test]
fn wildcard_receive_stays_unmatched_while_the_payload_of_an_arrived_envelope_is_cut_off() {
    let mut program = receive_behind_backlog();
    (0..30).for_each(|_| program.run_step());
    let relay_indexes = program.cluster.ranks.len()..program.cluster.ranks.len() + program.cluster.relays.len();
    program.cluster.paused.extend(relay_indexes);
    let pattern = Pattern { source: None, ..create_pattern(Some(0)) };
    let operation = (0..1000).map(|_| program.post_receive(pattern)).last().unwrap();
    (0..500).for_each(|_| program.run_step());
    assert!(program.cluster.ranks[2].get_pattern(operation).is_some());
    program.cluster.paused.clear();
    program.check_matches();
}
