//! Runs a small job whose engines receive mutated frames. `FARLINK_FUZZ_SEEDS=1000..9000` selects other seeds.

mod backlog;
mod batching;
mod cluster;
mod compression;
mod contacts;
mod copies;
mod drain;
mod ended_runs;
mod envelope_limit;
mod finalize;
mod flow_control;
mod interrupted_joins;
mod known_issues_failures;
mod known_issues_promises;
mod labels;
mod max_rate;
mod memory;
mod overlaps;
mod overtaking;
mod route_table;
mod separate_relays;
mod stall_reports;
mod tasks;
mod turns;
mod waiting;
mod wildcards;

use std::any::Any;
use std::ops::Range;
use std::panic::catch_unwind;
use std::time::Duration;

use farlink_codec::{Layout, compute_crc};
use farlink_config::Job;
use farlink_proto::{
    ConnectError, Engine, Envelope, Frame, Network, OperatorRequest, Pattern, RankEvent, ReceiveBuffer, ReceiveRequest,
    Refusal, SendMode, SendRequest, decode_operator_response, encode_operator_request,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use cluster::{Cluster, RANK_COUNT};

/// Equal lengths under one tag let later messages be compressed against earlier ones.
const MESSAGE_LENGTHS: [usize; 6] = [0, 8, 2_000, 100_000, 100_000, 100_000];
const MESSAGE_COUNT: usize = RANK_COUNT * MESSAGE_LENGTHS.len();

/// Like an MPI buffer, it has a fixed capacity, and a write outside it is an error.
struct BoundedBuffer {
    bytes: Vec<u8>,
    expected_length: usize,
}

impl ReceiveBuffer for BoundedBuffer {
    fn get_capacity(&self) -> u64 {
        self.expected_length as u64
    }

    fn begin_message(&mut self, envelope: &Envelope) {
        assert!(envelope.length <= self.get_capacity());
        self.bytes.resize(envelope.length as usize, 0);
    }

    fn write_range(&mut self, offset: u64, source: &[u8]) {
        self.bytes[offset as usize..][..source.len()].copy_from_slice(source);
    }
}

/// Each 8-byte value is the same in both byte orders.
fn create_payload(length: usize) -> Vec<u8> {
    (0..length).map(|offset| (offset / 800) as u8).collect()
}

fn post_messages(cluster: &mut Cluster, rank: usize, index: usize) {
    let (peer, length) = (((rank + RANK_COUNT / 2) % RANK_COUNT) as u32, MESSAGE_LENGTHS[index]);
    let mode = [SendMode::Standard, SendMode::Synchronous, SendMode::Blocking][index % 3];
    let (layout, buffer) = (Layout::primitive(8), Box::new(create_payload(length)));
    cluster.ranks[rank]
        .post_send(cluster.now, SendRequest { destination: peer, context: 0, tag: 0, layout, mode, buffer });
    let pattern = Pattern { source: Some(peer), context: 0, tag: None };
    let buffer = Box::new(BoundedBuffer { bytes: Vec::new(), expected_length: length });
    cluster.ranks[rank].post_receive(cluster.now, ReceiveRequest { pattern, group: None, gate: None, buffer });
}

#[derive(Debug, Default)]
struct Outcome {
    intact_count: usize,
    finalized_count: usize,
    corrupt_frame_count: u64,
}

/// Runs until all ranks have finalized, for at most `step_count` steps. `alter_frame` also gets the step's index.
fn run_job(step_count: usize, mut alter_frame: impl FnMut(usize, &mut Frame)) -> Outcome {
    let (mut cluster, mut outcome, mut posted_counts) = (Cluster::new(), Outcome::default(), [0; RANK_COUNT]);
    let mut incomplete_counts = [0; RANK_COUNT];
    for step in 0..step_count {
        cluster.run_step(|frame| alter_frame(step, frame));
        for rank in 0..RANK_COUNT {
            while let Some(event) = cluster.ranks[rank].poll_event() {
                match event {
                    RankEvent::Joined { .. } => {}
                    RankEvent::SendCompleted { .. } => incomplete_counts[rank] -= 1,
                    RankEvent::ReceiveCompleted { result, buffer, .. } => {
                        let buffer = (buffer as Box<dyn Any>).downcast::<BoundedBuffer>().unwrap();
                        let is_intact = result.is_ok() && buffer.bytes == create_payload(buffer.expected_length);
                        outcome.intact_count += usize::from(is_intact);
                        incomplete_counts[rank] -= 1;
                    }
                    RankEvent::Finalized(report) if report.error.is_none() => {
                        outcome.finalized_count += 1;
                        continue;
                    }
                    _ => continue,
                }
                if incomplete_counts[rank] == 0 && posted_counts[rank] == MESSAGE_LENGTHS.len() {
                    cluster.ranks[rank].begin_finalize(cluster.now);
                } else if incomplete_counts[rank] == 0 {
                    post_messages(&mut cluster, rank, posted_counts[rank]);
                    (posted_counts[rank], incomplete_counts[rank]) = (posted_counts[rank] + 1, 2);
                }
            }
        }
        if outcome.finalized_count == RANK_COUNT {
            break;
        }
    }
    let relay_counts = cluster.relays.iter().map(|relay| relay.get_status(cluster.now).statistics.corrupt_frames);
    let rank_counts = cluster.ranks.iter().map(|rank| rank.get_statistics().corrupt_frames);
    Outcome { corrupt_frame_count: relay_counts.chain(rank_counts).sum(), ..outcome }
}

/// Replaces one byte, usually with a boundary value in the variable-length encoding of the metadata.
fn mutate_bytes(generator: &mut ChaCha8Rng, bytes: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    if bytes.is_empty() {
        return vec![generator.random()];
    }
    let index = generator.random_range(0..bytes.len());
    let replacement = match generator.random_range(0..5) {
        0 => vec![bytes[index] ^ (1 << generator.random_range(0..8))],
        1 => vec![generator.random_range(0..8)],
        2 => vec![],
        _ => {
            let value = *[u64::MAX, u64::MAX >> 1, 1 << 40, u32::MAX.into(), 1 << 20, 100].choose(generator).unwrap();
            postcard::to_stdvec(&value).unwrap()
        }
    };
    let value_length = bytes[index..].iter().position(|byte| byte & 0x80 == 0).map_or(1, |offset| offset + 1);
    let replaced_length = if replacement.len() > 1 { value_length } else { 1 };
    bytes.splice(index..index + replaced_length, replacement);
    bytes
}

/// Runs `run_seed` for each seed, and reports all that panic.
fn check_seeds(default_seeds: Range<u64>, run_seed: fn(&mut ChaCha8Rng) -> Outcome) {
    let seeds = std::env::var("FARLINK_FUZZ_SEEDS").map_or(default_seeds, |text| {
        let (start, end) = text.split_once("..").expect("FARLINK_FUZZ_SEEDS has the form START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let (mut failed_seeds, mut corrupt_frame_count) = (Vec::new(), 0);
    for seed in seeds {
        match catch_unwind(|| run_seed(&mut ChaCha8Rng::seed_from_u64(seed))) {
            Ok(outcome) => corrupt_frame_count += outcome.corrupt_frame_count,
            Err(_) => failed_seeds.push(seed),
        }
    }
    assert!(failed_seeds.is_empty(), "failed seeds: {failed_seeds:?}");
    assert!(corrupt_frame_count > 0, "no mutated frame reached an engine");
}

#[test]
fn damaged_frames_never_change_or_lose_a_message() {
    check_seeds(0..200, |generator| {
        let probability = generator.random_range(0.001..0.05);
        let outcome = run_job(60_000, |step, frame| {
            if step < 1_000 && generator.random_bool(probability) {
                let section = if generator.random() { &mut frame.metadata } else { &mut frame.payload };
                *section = mutate_bytes(generator, section).into();
            }
        });
        assert_eq!((outcome.intact_count, outcome.finalized_count), (MESSAGE_COUNT, RANK_COUNT));
        outcome
    });
}

/// Only a holder of the secret can send these frames. They may fail the job, but must not crash or hang an engine.
#[test]
fn malformed_frames_with_valid_checksums_never_panic() {
    check_seeds(0..1_000, |generator| {
        let (first_step, probability) = (generator.random_range(0..100), generator.random_range(0.005..0.1));
        let targets_routed_frames = generator.random();
        let mut earlier_frame = None;
        run_job(1_000, |step, frame| {
            if step < first_step || frame.is_routed() != targets_routed_frames || !generator.random_bool(probability) {
                return;
            }
            match earlier_frame.replace(frame.clone()) {
                Some(earlier_frame) if generator.random_bool(0.1) => *frame = earlier_frame,
                _ => {
                    let mut metadata = mutate_bytes(generator, &frame.metadata[..frame.metadata.len() - 4]);
                    metadata.extend(compute_crc(&metadata).to_le_bytes());
                    frame.metadata = metadata.into();
                }
            }
        })
    });
}

#[test]
fn hello_of_another_version_is_refused_by_name_whatever_follows() {
    let Cluster { now, mut relays, .. } = Cluster::new();
    let mut hello = encode_operator_request(&Job::new("unused", "unused"), 0, OperatorRequest::GetStatus);
    let content = [99, 0xff, 0xff];
    hello.metadata = [&content[..], &compute_crc(&content).to_le_bytes()].concat().into();
    let connection = relays[0].handle_accepted(now, Network::Wan, None);
    relays[0].handle_input(now, connection, hello.get_length(), vec![hello]);
    let error = decode_operator_response(&relays[0].poll_frame(now, connection).unwrap()).unwrap_err();
    assert!(matches!(error, ConnectError::Refused(Refusal::VersionMismatch { client: 99, .. })), "{error}");
    let later = now + Duration::from_secs(5);
    relays[0].handle_timeout(later);
    let error = relays[0].get_status(later).peers[0].error.clone().unwrap();
    assert!(error.to_string().contains("its client has version 99"), "{error}");
}
