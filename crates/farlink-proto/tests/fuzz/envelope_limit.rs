//! Senders at the envelope limit.

use std::iter::from_fn;
use std::ops::Range;
use std::time::Duration;

use farlink_codec::Layout;
use farlink_config::Job;
use farlink_proto::{
    INITIAL_SEQUENCE, MessageBudgets, Pattern, RankEvent, ReceiveCredit, ReceiveRequest, Selector, SendCredit,
    SendMode, SendRequest,
};

use crate::cluster::{Cluster, RANK_COUNT};

const BUDGET: u64 = 1 << 20;
const ENVELOPE_LIMIT: u64 = BUDGET / 512;
/// The envelopes that each peer may have beyond the limit.
const GUARANTEED_COUNT: u64 = ENVELOPE_LIMIT / 256;
const AWAITED_PATTERN: Pattern = Pattern { source: Some(0), context: 1, tag: Some(0) };

/// Returns a cluster in which rank 0 has used its credit with rank 2.
fn create_blocked_cluster() -> Cluster {
    let mut cluster = Cluster::join_with_budgets(BUDGET);
    for _ in 0..2 * ENVELOPE_LIMIT {
        cluster.post_send((0, 0), SendMode::Standard, vec![0; 8]);
    }
    cluster.run_for(Duration::from_secs(2));
    cluster
}

fn post_byte(cluster: &mut Cluster, sender: usize, destination: u32) {
    let (layout, mode, buffer) = (Layout::BYTES, SendMode::Standard, Box::new(vec![0]));
    cluster.ranks[sender].post_send(cluster.now, SendRequest { destination, context: 0, tag: 0, layout, mode, buffer });
}

fn list_relay_indexes(cluster: &Cluster) -> Range<usize> {
    RANK_COUNT..RANK_COUNT + cluster.relays.len()
}

/// Like the blocking probe of the Rust API, rank 2 probes once, and again after each of its events. Returns whether it
/// finds the message within 30 s. The relays pause for `outage` before the first probe, and as long after it.
fn wait_in_probe(outage: Duration) -> bool {
    let mut cluster = create_blocked_cluster();
    cluster.post_send((1, 0), SendMode::Standard, vec![1]);
    cluster.paused.extend(list_relay_indexes(&cluster));
    // The unacknowledged message keeps the probe's demand from leaving during the outage.
    post_byte(&mut cluster, 2, 0);
    cluster.run_for(outage);
    let (outage_end, mut is_woken) = (cluster.now + outage, true);
    while cluster.ranks[2].poll_event().is_some() {}
    while cluster.now < outage_end + Duration::from_secs(30) {
        if is_woken && cluster.ranks[2].probe_message(&AWAITED_PATTERN, None).unwrap().is_some() {
            return true;
        }
        if cluster.now >= outage_end {
            cluster.paused.clear();
        }
        cluster.run_step(|_| {});
        is_woken = from_fn(|| cluster.ranks[2].poll_event()).count() > 0;
    }
    false
}

#[test]
fn blocking_probe_returns_after_a_cut_at_the_envelope_limit() {
    assert!(wait_in_probe(Duration::ZERO));
    assert!(wait_in_probe(Duration::from_secs(3)));
}

/// Rank 2 posts `receive_count` receives with distinct tags, and rank 0 then sends the message of the first. Returns
/// whether that arrives within 20 s. The relays run every 50 ms, which lengthens the round trip.
fn wait_for_first_receive(receive_count: u32) -> bool {
    let mut cluster = create_blocked_cluster();
    for tag in 0..receive_count {
        let pattern = Pattern { tag: Some(tag), ..AWAITED_PATTERN };
        let request = ReceiveRequest { pattern, group: None, gate: None, buffer: Box::new(Vec::new()) };
        cluster.ranks[2].post_receive(cluster.now, request);
    }
    (0..440).any(|index| {
        if index == 40 {
            cluster.post_send((1, 0), SendMode::Standard, vec![1]);
        }
        cluster.paused.extend(list_relay_indexes(&cluster));
        cluster.run_for(Duration::from_millis(48));
        cluster.paused.clear();
        cluster.run_step(|_| {});
        from_fn(|| cluster.ranks[2].poll_event()).any(|event| match event {
            RankEvent::ReceiveCompleted { result, .. } => result.unwrap().tag == 0,
            _ => false,
        })
    })
}

#[test]
fn awaited_message_passes_the_envelope_limit_whatever_the_number_of_posted_receives() {
    assert!(wait_for_first_receive(100));
    assert!(wait_for_first_receive(150_000));
}

#[test]
fn blocking_sends_beyond_the_envelope_limit_are_copied_within_send_buffer() {
    let mut cluster = create_blocked_cluster();
    while cluster.ranks[0].poll_event().is_some() {}
    for _ in 0..2 * ENVELOPE_LIMIT {
        cluster.post_send((0, 0), SendMode::Blocking, vec![0; 512]);
    }
    let is_completion = |event: &RankEvent| matches!(event, RankEvent::SendCompleted { result: Ok(()), .. });
    let completed_count = from_fn(|| cluster.ranks[0].poll_event()).filter(is_completion).count() as u64;
    assert_eq!(completed_count, BUDGET / 1024);
}

/// Returns the number of envelopes that a rank accepts from `sender_count` ranks without any receive. Each sender
/// opens its pair with one message before any sends more.
fn count_unmatched_envelopes(sender_count: usize) -> u64 {
    let mut job = Job::new("envelopes", "unused");
    (job.receive_buffer, job.compression) = (BUDGET, false);
    let mut cluster = Cluster::from_sites(job, "1 Gbps", [(3, 1), (1, 1)]);
    cluster.run_for(Duration::from_secs(1));
    for message_count in [1, 2 * ENVELOPE_LIMIT] {
        for sender in 0..sender_count {
            for _ in 0..message_count {
                post_byte(&mut cluster, sender, 3);
            }
            cluster.run_for(Duration::from_secs(1));
        }
    }
    cluster.ranks[..sender_count].iter().map(|sender| sender.get_statistics().sent_bytes).sum()
}

#[test]
fn all_senders_together_stay_within_the_envelope_limit_and_their_guaranteed_credit() {
    for sender_count in [1, 3] {
        let envelope_count = count_unmatched_envelopes(sender_count);
        let max_count = ENVELOPE_LIMIT + sender_count as u64 * GUARANTEED_COUNT;
        assert!((ENVELOPE_LIMIT..=max_count).contains(&envelope_count), "{envelope_count} envelopes");
    }
}

/// Returns the number of envelopes that one peer may send without a receive, beside `idle_peer_count` peers whose messages
/// have all been received.
fn count_envelopes_beside_idle_peers(idle_peer_count: usize) -> u64 {
    let mut job = Job::new("envelopes", "unused");
    job.receive_buffer = BUDGET;
    let (budgets, message_count) = (MessageBudgets::new(&job), 1000);
    for _ in 0..idle_peer_count {
        let mut credit = ReceiveCredit::default();
        (0..message_count).for_each(|_| credit.record_consumption());
        credit.extend_credit(&budgets, INITIAL_SEQUENCE + message_count, ENVELOPE_LIMIT);
    }
    let (mut credit, mut received_end) = (ReceiveCredit::default(), INITIAL_SEQUENCE + GUARANTEED_COUNT);
    while let Some(granted_end) = credit.extend_credit(&budgets, received_end, GUARANTEED_COUNT) {
        received_end = granted_end;
    }
    received_end - INITIAL_SEQUENCE
}

#[test]
fn idle_peers_leave_three_quarters_of_the_envelope_limit() {
    let stored_count = count_envelopes_beside_idle_peers(16);
    assert!(stored_count >= ENVELOPE_LIMIT / 4 * 3, "{stored_count} envelopes");
}

/// Correct: no envelope waits at its sender before the limit is reached.
#[test]
fn known_issue_idle_peers_keep_a_part_of_the_envelope_limit() {
    assert!(count_envelopes_beside_idle_peers(0) >= ENVELOPE_LIMIT);
    assert!(count_envelopes_beside_idle_peers(16) < ENVELOPE_LIMIT / 8 * 7);
}

/// Correct: the receive needs none of the envelopes, so they stay at the finalizing rank too.
#[test]
fn known_issue_envelopes_of_a_finalizing_rank_pass_the_limit() {
    let [running_count, finalizing_count] = [false, true].map(|is_finalizing| {
        let mut cluster = create_blocked_cluster();
        if is_finalizing {
            cluster.ranks[0].begin_finalize(cluster.now);
        }
        let receive =
            ReceiveRequest { pattern: AWAITED_PATTERN, group: None, gate: None, buffer: Box::new(Vec::new()) };
        cluster.ranks[2].post_receive(cluster.now, receive);
        cluster.run_for(Duration::from_secs(5));
        cluster.ranks[0].get_statistics().sent_bytes / 8
    });
    assert!(running_count <= ENVELOPE_LIMIT + GUARANTEED_COUNT, "{running_count} envelopes");
    assert_eq!(finalizing_count, 2 * ENVELOPE_LIMIT);
}

/// Each round trip, of 12 ms, passes the guaranteed credit.
#[test]
fn posted_receives_behind_the_envelope_limit_get_one_window_for_each_round_trip() {
    let (mut cluster, message_count) = (create_blocked_cluster(), 32 * GUARANTEED_COUNT as usize);
    for _ in 0..message_count {
        cluster.post_send((1, 0), SendMode::Standard, vec![1]);
        let receive =
            ReceiveRequest { pattern: AWAITED_PATTERN, group: None, gate: None, buffer: Box::new(Vec::new()) };
        cluster.ranks[2].post_receive(cluster.now, receive);
    }
    cluster.run_for(Duration::from_secs(2));
    let is_completion = |event: &RankEvent| matches!(event, RankEvent::ReceiveCompleted { result: Ok(_), .. });
    assert_eq!(from_fn(|| cluster.ranks[2].poll_event()).filter(is_completion).count(), message_count);
}

/// Rank 2 receives one message at a time, after a successful probe if `uses_probe`. Returns its count after 2 s.
fn count_sequential_receives(uses_probe: bool) -> u64 {
    let mut cluster = create_blocked_cluster();
    for _ in 0..32 * GUARANTEED_COUNT {
        cluster.post_send((1, 0), SendMode::Standard, vec![1]);
    }
    let (end, mut posted_count, mut received_count) = (cluster.now + Duration::from_secs(2), 0, 0);
    while cluster.now < end {
        let rank = &mut cluster.ranks[2];
        if posted_count == received_count
            && (!uses_probe || rank.probe_message(&AWAITED_PATTERN, None).unwrap().is_some())
        {
            let receive =
                ReceiveRequest { pattern: AWAITED_PATTERN, group: None, gate: None, buffer: Box::new(Vec::new()) };
            rank.post_receive(cluster.now, receive);
            posted_count += 1;
        } else {
            cluster.run_step(|_| {});
        }
        let is_completion = |event: &RankEvent| matches!(event, RankEvent::ReceiveCompleted { result: Ok(_), .. });
        received_count += from_fn(|| cluster.ranks[2].poll_event()).filter(is_completion).count() as u64;
    }
    received_count
}

#[test]
fn probe_behind_the_envelope_limit_demands_its_message_as_soon_as_a_receive_does() {
    assert_eq!(count_sequential_receives(false), 32 * GUARANTEED_COUNT);
    assert_eq!(count_sequential_receives(true), 32 * GUARANTEED_COUNT);
}

/// The bookkeeping of the whole envelope limit would add over half of `receive_buffer` to a full one.
#[test]
fn full_receive_buffer_lowers_the_envelope_limit() {
    let mut cluster = Cluster::join_with_budgets(BUDGET);
    for _ in 0..2 * ENVELOPE_LIMIT {
        cluster.post_send((0, 0), SendMode::Standard, vec![0; 10_000]);
    }
    cluster.run_for(Duration::from_secs(3));
    let deferred_count = cluster.ranks[2].get_statistics().deferred_messages;
    assert!(
        (ENVELOPE_LIMIT / 8..ENVELOPE_LIMIT / 3).contains(&deferred_count),
        "{deferred_count} messages are deferred"
    );
}

/// A blocking probe sleeps until `ProbeChanged`, and only its next call demands a message behind the limit.
#[test]
fn probe_is_woken_when_matched_messages_use_the_last_credit() {
    let mut cluster = Cluster::join_with_budgets(BUDGET);
    // The payloads lower the envelope limit below the unmatched envelopes, so the credit is not renewed.
    for length in [8; 1000].into_iter().chain([60_000; 20]) {
        cluster.post_send((0, 0), SendMode::Standard, vec![0; length]);
    }
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(cluster.ranks[2].probe_message(&AWAITED_PATTERN, None), Ok(None));
    while cluster.ranks[2].poll_event().is_some() {}
    let is_woken = (0..ENVELOPE_LIMIT).any(|_| {
        let pattern = Pattern { context: 2, ..AWAITED_PATTERN };
        let request = ReceiveRequest { pattern, group: None, gate: None, buffer: Box::new(Vec::new()) };
        cluster.ranks[2].post_receive(cluster.now, request);
        cluster.post_send((2, 0), SendMode::Standard, vec![0; 8]);
        cluster.run_for(Duration::from_millis(20));
        let events = Vec::from_iter(from_fn(|| cluster.ranks[2].poll_event()));
        assert!(events.iter().any(|event| matches!(event, RankEvent::ReceiveCompleted { .. })), "the credit is used");
        events.iter().any(|event| matches!(event, RankEvent::ProbeChanged))
    });
    assert!(is_woken);
}

/// The demand for message 10 also admits message 12, which may be added before or after it. Message 90 has the same tag.
#[test]
fn demand_admits_nothing_while_a_message_that_it_selects_is_in_flight() {
    for (first_tag, early_count) in [(1, 100), (1, 11), (2, 100)] {
        let mut credit = SendCredit::new(4);
        let get_channel = |index| (0, if index == 10 { first_tag } else { u32::from(index == 12 || index == 90) });
        let create_selector = |tag| Selector { context: 0, tag: Some(tag) };
        (0..early_count).for_each(|index| _ = credit.add_message(get_channel(index)));
        assert!(!credit.handle_demand(create_selector(first_tag), INITIAL_SEQUENCE + 4).is_empty());
        (early_count..100).for_each(|index| _ = credit.add_message(get_channel(index)));
        assert!(credit.handle_demand(create_selector(1), INITIAL_SEQUENCE + 11).is_empty());
        assert_eq!(credit.handle_demand(create_selector(1), INITIAL_SEQUENCE + 13).end, INITIAL_SEQUENCE + 95);
    }
}
