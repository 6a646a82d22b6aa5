//! The copies that complete sends before their acknowledgments.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use farlink_codec::Layout;
use farlink_proto::{Pattern, RankEvent, ReceiveRequest, SendBuffer, SendMode, SendRequest};

use crate::cluster::Cluster;

const MESSAGE_LENGTH: usize = 256 << 10;
const MAX_STEP_COUNT: usize = 2000;

/// Adds the bytes that are read from it to a shared count.
struct CountingBuffer(Arc<AtomicUsize>);

impl SendBuffer for CountingBuffer {
    fn get_length(&self) -> u64 {
        MESSAGE_LENGTH as u64
    }

    fn read_range(&self, _offset: u64, destination: &mut [u8]) {
        self.0.fetch_add(destination.len(), Relaxed);
        destination.fill(1);
    }
}

/// Returns a cluster with a `send_buffer` of `budget` bytes, whose rank 2 has posted `receive_count` receives.
fn join_cluster(budget: u64, receive_count: usize) -> Cluster {
    let mut cluster = Cluster::join_with_budgets(budget);
    for _ in 0..receive_count {
        let pattern = Pattern { source: Some(0), context: 0, tag: Some(0) };
        let request = ReceiveRequest { pattern, group: None, gate: None, buffer: Box::new(Vec::new()) };
        cluster.ranks[2].post_receive(cluster.now, request);
    }
    cluster
}

fn count_completed_sends(cluster: &mut Cluster) -> usize {
    let events = std::iter::from_fn(|| cluster.ranks[0].poll_event());
    events.filter(|event| matches!(event, RankEvent::SendCompleted { result: Ok(()), .. })).count()
}

/// Posts `message_count` non-blocking sends at once. Returns the number of bytes that were read from their buffers, and the
/// number of messages that were received when all sends had completed.
fn transfer_messages(message_count: usize) -> (usize, usize) {
    let (mut cluster, read_length) = (join_cluster(64 << 20, message_count), Arc::new(AtomicUsize::new(0)));
    for _ in 0..message_count {
        let (layout, mode, buffer) = (Layout::BYTES, SendMode::Standard, Box::new(CountingBuffer(read_length.clone())));
        cluster.ranks[0]
            .post_send(cluster.now, SendRequest { destination: 2, context: 0, tag: 0, layout, mode, buffer });
    }
    let mut completed_count = 0;
    for _ in 0..MAX_STEP_COUNT {
        cluster.run_step(|_| {});
        completed_count += count_completed_sends(&mut cluster);
        if completed_count == message_count {
            return (read_length.load(Relaxed), cluster.ranks[2].get_statistics().received_messages as usize);
        }
    }
    panic!("{completed_count} of {message_count} sends have completed");
}

#[test]
fn long_transfer_reads_most_bytes_once() {
    let (read_length, _) = transfer_messages(200);
    assert!(read_length < 220 * MESSAGE_LENGTH, "{} messages were read", read_length / MESSAGE_LENGTH);
}

#[test]
fn sends_behind_a_backlog_complete_no_later_than_their_receives() {
    for message_count in [1, 8, 40, 200] {
        let (_, received_count) = transfer_messages(message_count);
        assert!(received_count < message_count, "{message_count} sends have waited for their acknowledgments");
    }
}

#[test]
fn blocking_send_is_copied_once_earlier_copies_are_acknowledged() {
    const COPIED_COUNT: usize = 63;
    let mut cluster = join_cluster(16 << 20, COPIED_COUNT + 1);
    (0..=COPIED_COUNT).for_each(|_| _ = cluster.post_send((0, 0), SendMode::Blocking, vec![1; MESSAGE_LENGTH]));
    cluster.run_step(|_| {});
    assert_eq!(count_completed_sends(&mut cluster), COPIED_COUNT);
    let is_completed = (0..MAX_STEP_COUNT).any(|_| {
        cluster.run_step(|_| {});
        count_completed_sends(&mut cluster) == 1
    });
    let sent_length = cluster.ranks[0].get_statistics().sent_bytes as usize;
    assert!(is_completed && sent_length < COPIED_COUNT * MESSAGE_LENGTH, "{sent_length} bytes were transmitted before");
}
