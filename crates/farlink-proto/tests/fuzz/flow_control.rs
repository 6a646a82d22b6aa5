//! Unreceived messages fill a rank's budgets, and other messages must still pass. Rank 0 sends to rank 2.

use std::any::Any;
use std::iter::from_fn;
use std::time::Duration;

use farlink_config::Job;
use farlink_proto::{Pattern, RankEvent, ReceiveRequest, SendMode};

use crate::cluster::Cluster;
use crate::known_issues_failures::join_ranks;

/// It allows 8,192 envelopes.
const BUDGET: u64 = 4 << 20;

fn post_receive(cluster: &mut Cluster, (context, tag): (u64, u32)) {
    let pattern = Pattern { source: Some(0), context, tag: Some(tag) };
    let request = ReceiveRequest { pattern, group: None, gate: None, buffer: Box::new(Vec::new()) };
    cluster.ranks[2].post_receive(cluster.now, request);
}

fn poll_payload(cluster: &mut Cluster) -> Option<Vec<u8>> {
    from_fn(|| cluster.ranks[2].poll_event()).find_map(|event| match event {
        RankEvent::ReceiveCompleted { result, buffer, .. } => {
            result.unwrap();
            Some(*(buffer as Box<dyn Any>).downcast().unwrap())
        }
        _ => None,
    })
}

fn receive_payload(cluster: &mut Cluster, channel: (u64, u32), timeout: Duration) -> Vec<u8> {
    post_receive(cluster, channel);
    let deadline = cluster.now + timeout;
    loop {
        if let Some(payload) = poll_payload(cluster) {
            return payload;
        }
        assert!(cluster.now < deadline, "no message on {channel:?} within {timeout:?}");
        cluster.run_step(|_| {});
        assert!(cluster.ranks[2].get_statistics().buffered_receive_bytes <= BUDGET);
    }
}

#[test]
fn control_messages_need_no_round_trip_whatever_fills_the_budgets() {
    for (field_count, field_length, control_length) in
        [(600, 16 << 10, 8), (600, 16 << 10, 16 << 10), (100, 64 << 10, 2000), (7000, 1000, 1000), (20_000, 8, 8)]
    {
        let mut cluster = Cluster::join_with_budgets(BUDGET);
        for tag in 0..field_count {
            cluster.post_send((0, tag), SendMode::Standard, vec![tag as u8; field_length]);
        }
        cluster.run_for(Duration::from_secs(2));
        // The first one takes along the envelopes beyond the limit.
        cluster.post_send((0, field_count), SendMode::Blocking, vec![0; control_length]);
        receive_payload(&mut cluster, (0, field_count), Duration::from_secs(1));
        cluster.run_for(Duration::from_millis(200));

        for tag in field_count + 1..field_count + 11 {
            let operation = cluster.post_send((0, tag), SendMode::Blocking, vec![tag as u8; control_length]);
            let is_completion =
                |event| matches!(event, RankEvent::SendCompleted { operation: id, .. } if id == operation);
            assert!(from_fn(|| cluster.ranks[0].poll_event()).any(is_completion), "fields of {field_length} bytes");
        }
        cluster.run_for(Duration::from_millis(200));
        for tag in field_count + 1..field_count + 11 {
            assert_eq!(receive_payload(&mut cluster, (0, tag), Duration::ZERO), vec![tag as u8; control_length]);
        }
        for tag in 0..field_count {
            assert_eq!(receive_payload(&mut cluster, (0, tag), Duration::from_secs(1)), vec![tag as u8; field_length]);
        }
        cluster.run_for(Duration::from_millis(200));
        assert_eq!(cluster.ranks[0].get_statistics().buffered_send_bytes, 0);
        assert_eq!(cluster.ranks[2].get_statistics().buffered_receive_bytes, 0);
    }
}

#[test]
fn envelopes_pass_the_limit_only_for_a_message_that_is_awaited() {
    let mut cluster = Cluster::join_with_budgets(BUDGET);
    for _ in 0..100_000 {
        cluster.post_send((0, 0), SendMode::Standard, vec![0; 8]);
    }
    post_receive(&mut cluster, (1, 0));
    cluster.run_for(Duration::from_secs(20));
    let sent_count = cluster.ranks[0].get_statistics().sent_bytes / 8;
    assert!(sent_count <= BUDGET / 512 + 32, "{sent_count} envelopes");

    cluster.post_send((2, 0), SendMode::Standard, vec![1]);
    let (pattern, deadline) = (Pattern { source: None, context: 2, tag: None }, cluster.now + Duration::from_secs(2));
    while cluster.ranks[2].probe_message(&pattern, None).unwrap().is_none() {
        assert!(cluster.now < deadline, "the probe found no message");
        cluster.run_step(|_| {});
    }
}

#[test]
fn deferred_payload_that_fits_passes_an_older_one_that_does_not() {
    let mut cluster = Cluster::join_with_budgets(BUDGET);
    let lengths = [30, 60, 100, 70].map(|part_count| BUDGET as usize / 128 * part_count);
    for (tag, length) in (0..).zip(lengths) {
        cluster.post_send((0, tag), SendMode::Standard, vec![tag as u8; length]);
        cluster.run_for(Duration::from_secs(1));
    }
    receive_payload(&mut cluster, (0, 1), Duration::from_secs(1));
    cluster.run_for(Duration::from_secs(2));
    assert!(cluster.ranks[2].get_statistics().buffered_receive_bytes >= (lengths[0] + lengths[3]) as u64);
    for tag in [0, 2, 3] {
        let payload = receive_payload(&mut cluster, (0, tag), Duration::from_secs(2));
        assert!(payload == vec![tag as u8; lengths[tag as usize]]);
    }
}

/// Correct: the oldest deferred payload, which has the tag 2, is stored once the older ones are received.
#[test]
fn known_issue_later_payload_takes_the_room_of_an_older_one() {
    let is_older_send_complete = |part_counts: &[usize]| {
        let job = Job {
            send_buffer: Some(BUDGET / 4),
            receive_buffer: BUDGET,
            compression: false,
            ..Job::new("order", "unused")
        };
        let mut cluster = Cluster::from_job(job, "1 Gbps");
        join_ranks(&mut cluster, 0..4);
        let mut operations = Vec::new();
        for (tag, part_count) in (0..).zip(part_counts) {
            let payload = vec![0; BUDGET as usize / 128 * part_count];
            operations.push(cluster.post_send((0, tag), SendMode::Standard, payload));
            cluster.run_for(Duration::from_secs(1));
        }
        for tag in [1, 0] {
            receive_payload(&mut cluster, (0, tag), Duration::from_secs(1));
            cluster.run_for(Duration::from_secs(5));
        }
        from_fn(|| cluster.ranks[0].poll_event()).any(
            |event| matches!(event, RankEvent::SendCompleted { operation, result: Ok(()), .. } if operation == operations[2]),
        )
    };
    assert!(is_older_send_complete(&[30, 60, 100]));
    assert!(!is_older_send_complete(&[30, 60, 100, 70]));
}
