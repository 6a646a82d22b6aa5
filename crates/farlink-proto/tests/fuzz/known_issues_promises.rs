//! Promises that the first release stated more strongly. Each test passes only while the stronger statement is false.

use std::time::Duration;

use farlink_proto::{Pattern, RankEvent, ReceiveRequest, SendMode};

use crate::cluster::Cluster;
use crate::known_issues_failures::{ERROR_DEADLINE, SITE_SIZE, STALL_DEADLINE, start_lan_stall, take_receive_results};

/// Correct: every receive fails within `failure_timeout` + 3 s, as after a cut.
#[test]
fn known_issue_payload_stall_is_reported_later_than_a_cut() {
    let mut cluster = start_lan_stall(1);
    let error_counts = [ERROR_DEADLINE, STALL_DEADLINE - ERROR_DEADLINE].map(|duration| {
        cluster.run_for(duration);
        take_receive_results(&mut cluster, SITE_SIZE..2 * SITE_SIZE).iter().filter(|result| result.is_err()).count()
    });
    assert_eq!(error_counts, [0, SITE_SIZE]);
}

/// Correct: once `receive_buffer` is full, further payload stays at its sender.
#[test]
fn known_issue_payloads_of_128_bytes_are_stored_beyond_receive_buffer() {
    const BUDGET: u64 = 1 << 20;
    let mut cluster = Cluster::join_with_budgets(BUDGET);
    for (length, message_count) in [(BUDGET as usize, 1), (128, 500)] {
        (0..message_count).for_each(|_| _ = cluster.post_send((0, 0), SendMode::Blocking, vec![0; length]));
        cluster.run_for(Duration::from_secs(2));
        assert_eq!(cluster.ranks[2].get_statistics().buffered_receive_bytes, BUDGET);
        assert_eq!(cluster.ranks[0].get_statistics().buffered_send_bytes, 0);
    }
}

/// Correct: the last eighth of `receive_buffer` caches the short payload beside the longer field too.
#[test]
fn known_issue_payload_above_seven_eighths_of_receive_buffer_displaces_the_cache() {
    const BUDGET: usize = 1 << 20;
    let needs_round_trip = [BUDGET / 8 * 7, BUDGET].map(|field_length| {
        let mut cluster = Cluster::join_with_budgets(BUDGET as u64);
        for (tag, length) in [(0, field_length), (1, 1000)] {
            cluster.post_send((0, tag), SendMode::Standard, vec![0; length]);
            cluster.run_for(Duration::from_secs(2));
        }
        let pattern = Pattern { source: Some(0), context: 0, tag: Some(1) };
        let receive = ReceiveRequest { pattern, group: None, gate: None, buffer: Box::new(Vec::new()) };
        cluster.ranks[2].post_receive(cluster.now, receive);
        let completion_index = [Duration::ZERO, Duration::from_secs(2)].into_iter().position(|duration| {
            cluster.run_for(duration);
            let mut events = std::iter::from_fn(|| cluster.ranks[2].poll_event());
            events.any(|event| matches!(event, RankEvent::ReceiveCompleted { result: Ok(_), .. }))
        });
        completion_index.expect("the receive completes") > 0
    });
    assert_eq!(needs_round_trip, [false, true]);
}
