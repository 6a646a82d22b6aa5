//! The memory behind a rank's budgets. Each test measures its whole process.

use std::time::Duration;

use farlink_proto::{Envelope, ReceiveBuffer, SendMode};

use crate::cluster::Cluster;

/// The size of the process's private writable mappings, which include the heap.
const DATA_FIELD: &str = "VmData:";
const RESIDENT_FIELD: &str = "VmRSS:";

fn read_status_bytes(field: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.split_once(field).unwrap().1.split_whitespace().next().unwrap().parse::<u64>().unwrap() << 10
}

const BUDGET: u64 = 64 << 20;

/// Returns the growth of the process while a rank stores messages of `length` bytes in almost 7/8 of `BUDGET`.
fn measure_growth(length: usize, messages_per_step: usize) -> u64 {
    const STEP_COUNT: usize = 3400;
    let (mut cluster, initial_bytes) = (Cluster::join_with_budgets(BUDGET), read_status_bytes(DATA_FIELD));
    for _ in 0..STEP_COUNT {
        (0..messages_per_step).for_each(|_| _ = cluster.post_send((0, 0), SendMode::Standard, vec![1; length]));
        cluster.run_for(Duration::from_millis(10));
        while cluster.ranks[0].poll_event().is_some() {}
    }
    cluster.run_for(Duration::from_secs(1));
    let stored_bytes = cluster.ranks[2].get_statistics().buffered_receive_bytes;
    assert_eq!(stored_bytes, (length * messages_per_step * STEP_COUNT) as u64);
    read_status_bytes(DATA_FIELD) - initial_bytes
}

#[test]
fn unmatched_payload_takes_no_more_memory_than_the_budget() {
    // Just above a power of two.
    let growth = measure_growth(17_000, 1);
    assert!(growth <= BUDGET, "the process grew by {growth} bytes");
}

/// Correct: the same payload in shorter messages stays within the budget too.
#[test]
fn known_issue_backlog_of_short_messages_takes_more_memory_than_the_budget() {
    let growth = measure_growth(1000, 17);
    assert!(growth > BUDGET, "the process grew by {growth} bytes");
}

/// The engine's and the local path's locks are held meanwhile, so the time must not grow with the length.
#[test]
fn vector_touches_no_memory_when_its_message_begins() {
    let (mut buffer, initial_bytes) = (Vec::<u8>::new(), read_status_bytes(RESIDENT_FIELD));
    buffer.begin_message(&Envelope { source: 0, context: 0, tag: 0, length: 1 << 30 });
    let growth = read_status_bytes(RESIDENT_FIELD).saturating_sub(initial_bytes);
    assert!(growth < 64 << 20, "the process grew by {growth} bytes");
    assert_eq!(std::hint::black_box(buffer).len(), 1 << 30);
}
