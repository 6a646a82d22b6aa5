//! The memory behind a rank's budgets. Each test measures its whole process.

use std::time::Duration;

use farlink_proto::SendMode;

use crate::cluster::Cluster;

/// Returns the size of the process's private writable mappings, which include the heap.
fn read_data_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.split_once("VmData:").unwrap().1.split_whitespace().next().unwrap().parse::<u64>().unwrap() << 10
}

/// An expected failure. Unmatched payload should take at most `receive_buffer`.
#[test]
fn known_issue_unmatched_payload_takes_twice_its_charge() {
    const BUDGET: u64 = 64 << 20;
    // Just above a power of two, and within 7/8 of the budget.
    let (length, message_count) = (17_000, 3400);
    let (mut cluster, initial_bytes) = (Cluster::join_with_budgets(BUDGET), read_data_bytes());
    for _ in 0..message_count {
        cluster.post_send((0, 0), SendMode::Standard, vec![1; length]);
        cluster.run_for(Duration::from_millis(10));
        while cluster.ranks[0].poll_event().is_some() {}
    }
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.ranks[2].get_statistics().buffered_receive_bytes, (length * message_count) as u64);
    let growth = read_data_bytes() - initial_bytes;
    assert!(growth > BUDGET * 3 / 2, "the process grew by {growth} bytes");
}
