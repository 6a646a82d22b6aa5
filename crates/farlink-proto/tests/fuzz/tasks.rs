//! Tasks that run late and finish in any order, beside damaged frames, late receives and failures.

use std::any::Any;
use std::time::Duration;

use farlink_codec::Layout;
use farlink_config::Job;
use farlink_proto::{Engine, Frame, Pattern, RankEvent, ReceiveBuffer, ReceiveRequest, SendMode, SendRequest};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::Cluster;

const MESSAGE_COUNT: usize = 12;
const MAX_STEP_COUNT: usize = 60_000;

/// Accepts each byte once, and only with its expected value.
struct CheckedBuffer {
    expected: Vec<u8>,
    is_written: Vec<bool>,
}

impl CheckedBuffer {
    fn create_receive(expected: Vec<u8>) -> ReceiveRequest {
        let buffer = Box::new(Self { is_written: vec![false; expected.len()], expected });
        ReceiveRequest {
            pattern: Pattern { source: Some(0), context: 0, tag: Some(0) },
            group: None,
            gate: None,
            buffer,
        }
    }
}

impl ReceiveBuffer for CheckedBuffer {
    fn get_capacity(&self) -> u64 {
        self.expected.len() as u64
    }

    fn write_range(&mut self, offset: u64, source: &[u8]) {
        let range = offset as usize..offset as usize + source.len();
        assert!(self.expected[range.clone()] == *source, "{range:?} has wrong values");
        assert!(!self.is_written[range.clone()].contains(&true), "{range:?} is written twice");
        self.is_written[range].fill(true);
    }
}

fn join_cluster() -> Cluster {
    let mut job = Job::new("tasks", "unused");
    (job.send_buffer, job.receive_buffer) = (Some(1 << 20), 1 << 20);
    let mut cluster = Cluster::from_job(job, "100 Mbps");
    cluster.run_for(Duration::from_secs(1));
    cluster.ranks.iter_mut().for_each(|rank| while rank.poll_event().is_some() {});
    cluster.tasks = Some(Vec::new());
    cluster
}

/// Earlier messages of the same length predict it.
fn create_message(index: usize, word_count: usize) -> Vec<u8> {
    let mut random = ChaCha8Rng::seed_from_u64(word_count as u64);
    (0..word_count).flat_map(|_| (u64::from(random.random::<u32>()) + index as u64).to_le_bytes()).collect()
}

fn damage_frame(random: &mut ChaCha8Rng, frame: &mut Frame) {
    if !frame.payload.is_empty() && random.random_bool(0.005) {
        let mut payload = frame.payload.to_vec();
        payload[random.random_range(0..frame.payload.len())] ^= 1;
        frame.payload = payload.into();
    }
}

/// Runs some of the waiting tasks, and finishes some.
fn advance_tasks(cluster: &mut Cluster, random: &mut ChaCha8Rng) {
    let tasks = cluster.tasks.as_mut().unwrap();
    tasks.iter_mut().filter(|_| random.random_bool(0.2)).for_each(|(_, task)| task.process_bytes());
    for (rank, task) in tasks.extract_if(.., |_| random.random_bool(0.2)) {
        cluster.ranks[rank].finish_task(task);
    }
}

/// Returns the number of failed operations.
fn run_transfer(cluster: &mut Cluster, random: &mut ChaCha8Rng, revocation_step: Option<usize>) -> usize {
    let word_counts = [1, 3_000, 40_000, 40_000, 41_000, 150_000];
    let messages: Vec<_> =
        (0..MESSAGE_COUNT).map(|index| create_message(index, *word_counts.choose(random).unwrap())).collect();
    let (mut sends, mut receives) = (messages.iter().cloned(), messages.iter().cloned());
    let (mut completed_count, mut failed_count) = (0, 0);
    for step in 0..MAX_STEP_COUNT {
        if let Some(message) = random.random_bool(0.03).then(|| sends.next()).flatten() {
            let mode = *[SendMode::Standard, SendMode::Blocking, SendMode::Synchronous].choose(random).unwrap();
            let (layout, buffer) = (Layout::BYTES, Box::new(message));
            cluster.ranks[0]
                .post_send(cluster.now, SendRequest { destination: 2, context: 0, tag: 0, layout, mode, buffer });
        }
        if let Some(message) = random.random_bool(0.02).then(|| receives.next()).flatten() {
            cluster.ranks[2].post_receive(cluster.now, CheckedBuffer::create_receive(message));
        }
        if revocation_step == Some(step) {
            cluster.ranks[0].revoke_job(cluster.now);
        }
        cluster.run_step(|frame| damage_frame(random, frame));
        advance_tasks(cluster, random);
        while let Some(event) = cluster.ranks[0].poll_event().or_else(|| cluster.ranks[2].poll_event()) {
            let is_ok = match event {
                RankEvent::SendCompleted { result, .. } => result.is_ok(),
                RankEvent::ReceiveCompleted { result, buffer, .. } => {
                    let buffer = (buffer as Box<dyn Any>).downcast::<CheckedBuffer>().unwrap();
                    assert!(result.is_err() || !buffer.is_written.contains(&false), "a receive lacks data");
                    result.is_ok()
                }
                _ => continue,
            };
            (completed_count, failed_count) = (completed_count + 1, failed_count + usize::from(!is_ok));
        }
        if completed_count == 2 * MESSAGE_COUNT {
            return failed_count;
        }
    }
    panic!("{completed_count} of {} operations have completed", 2 * MESSAGE_COUNT);
}

#[test]
fn late_tasks_deliver_each_byte_once() {
    let (mut predicted_bytes, mut resent_bytes) = (0, 0);
    for seed in 0..24 {
        let mut cluster = join_cluster();
        assert_eq!(run_transfer(&mut cluster, &mut ChaCha8Rng::seed_from_u64(seed), None), 0, "seed {seed}");
        assert_eq!(cluster.ranks[2].get_statistics().buffered_receive_bytes, 0, "seed {seed}");
        predicted_bytes += cluster.ranks[0].get_statistics().predicted_bytes;
        resent_bytes += cluster.ranks[0].get_statistics().resent_bytes;
    }
    assert!(predicted_bytes > 0 && resent_bytes > 0, "{predicted_bytes} bytes predicted, {resent_bytes} resent");
}

#[test]
fn revocation_completes_the_operations_that_tasks_access() {
    for seed in 0..24 {
        let (mut cluster, mut random) = (join_cluster(), ChaCha8Rng::seed_from_u64(seed));
        assert!(run_transfer(&mut cluster, &mut random, Some(20 + 7 * seed as usize)) > 0, "seed {seed}");
        assert_eq!(cluster.ranks[0].get_statistics().buffered_send_bytes, 0, "seed {seed}");
    }
}

#[test]
fn failed_send_completes_only_after_the_task_that_reads_it() {
    let mut cluster = join_cluster();
    cluster.post_send((0, 0), SendMode::Blocking, vec![1; 100_000]);
    let mut copy = cluster.ranks[0].poll_task().unwrap();
    cluster.ranks[0].revoke_job(cluster.now);
    let has_completion = |cluster: &mut Cluster| {
        std::iter::from_fn(|| cluster.ranks[0].poll_event())
            .any(|event| matches!(event, RankEvent::SendCompleted { .. }))
    };
    assert!(!has_completion(&mut cluster));
    copy.process_bytes();
    cluster.ranks[0].finish_task(copy);
    assert!(has_completion(&mut cluster));
}
