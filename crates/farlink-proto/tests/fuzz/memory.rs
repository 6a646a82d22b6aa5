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

#[test]
fn unmatched_payload_takes_no_more_memory_than_the_budget() {
    const BUDGET: u64 = 64 << 20;
    // Just above a power of two, and within 7/8 of the budget.
    let (length, message_count) = (17_000, 3400);
    let (mut cluster, initial_bytes) = (Cluster::join_with_budgets(BUDGET), read_status_bytes(DATA_FIELD));
    for _ in 0..message_count {
        cluster.post_send((0, 0), SendMode::Standard, vec![1; length]);
        cluster.run_for(Duration::from_millis(10));
        while cluster.ranks[0].poll_event().is_some() {}
    }
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.ranks[2].get_statistics().buffered_receive_bytes, (length * message_count) as u64);
    let growth = read_status_bytes(DATA_FIELD) - initial_bytes;
    assert!(growth <= BUDGET, "the process grew by {growth} bytes");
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
