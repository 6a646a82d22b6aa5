//! A rank that is behind its senders must not wait a round trip for each message, whatever fills its `receive_buffer`.
//!
//! The tests play the local path through the budget that it shares with the engine.

use std::any::Any;
use std::iter::from_fn;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use farlink_codec::Layout;
use farlink_proto::{MessageBudgets, Pattern, RankEvent, ReceiveRequest, SendMode, SendRequest};

use crate::cluster::Cluster;

const BUDGET: u64 = 16 << 20;
const RECEIVER: usize = 2;
const LENGTH: u64 = 20_000;
const STEP_COUNT: u32 = 2000;
/// Of `STEP_COUNT` receives, this many may wait.
const MAX_WAIT_COUNT: usize = 200;

/// Site-local senders that always have further messages of `LENGTH` bytes, and take each room that they may.
struct LocalBacklog {
    budgets: Arc<MessageBudgets>,
    stored_count: u64,
}

impl LocalBacklog {
    fn start(cluster: &Cluster) -> Self {
        let mut backlog = Self { budgets: cluster.ranks[RECEIVER].get_budgets(), stored_count: 0 };
        backlog.budgets.receive_budget.add_local_deferral(BUDGET);
        backlog.store_messages();
        backlog
    }

    /// As in the local path, a message of this length may use a part of the last eighth.
    fn store_messages(&mut self) {
        let budget = &self.budgets.receive_budget;
        while budget.try_add_payload(budget.create_local_charge(LENGTH, BUDGET / 8 * 15 / 17, true)) {
            self.stored_count += 1;
        }
    }

    fn receive_message(&mut self) {
        if self.stored_count > 0 {
            self.stored_count -= 1;
            self.budgets.receive_budget.release_payload(LENGTH);
        }
        self.store_messages();
    }
}

fn post_sends(cluster: &mut Cluster, source: usize, tags: Range<u32>, length: u64) {
    for tag in tags {
        let (layout, mode, buffer) = (Layout::BYTES, SendMode::Standard, Box::new(vec![tag as u8; length as usize]));
        let request = SendRequest { destination: RECEIVER as u32, context: 0, tag, layout, mode, buffer };
        cluster.ranks[source].post_send(cluster.now, request);
    }
    cluster.run_for(Duration::from_secs(3));
}

/// Receives and verifies one message. Returns whether the receive had to wait for the network.
fn receive_message(cluster: &mut Cluster, source: u32, tag: u32) -> bool {
    let pattern = Pattern { source: Some(source), context: 0, tag: Some(tag) };
    let request = ReceiveRequest { pattern, group: None, gate: None, buffer: Box::new(Vec::new()) };
    let start_time = cluster.now;
    cluster.ranks[RECEIVER].post_receive(start_time, request);
    loop {
        for event in from_fn(|| cluster.ranks[RECEIVER].poll_event()) {
            if let RankEvent::ReceiveCompleted { result, buffer, .. } = event {
                let payload = *(buffer as Box<dyn Any>).downcast::<Vec<u8>>().unwrap();
                assert!(payload == vec![tag as u8; result.unwrap().length as usize]);
                // The task that writes a long stored payload to its receive takes one step.
                return cluster.now > start_time + Duration::from_millis(2);
            }
        }
        assert!(cluster.now < start_time + Duration::from_secs(5), "no message with tag {tag}");
        cluster.run_step(|_| {});
        assert!(cluster.ranks[RECEIVER].get_statistics().buffered_receive_bytes <= BUDGET);
    }
}

/// Runs `STEP_COUNT` steps of 2 ms, in which `receive_step` returns whether it waited.
fn assert_few_waits(cluster: &mut Cluster, mut receive_step: impl FnMut(&mut Cluster, u32) -> bool) {
    let wait_count = (0..STEP_COUNT)
        .filter(|step| {
            cluster.run_step(|_| {});
            receive_step(cluster, *step)
        })
        .count();
    assert!(wait_count <= MAX_WAIT_COUNT, "{wait_count} of {STEP_COUNT} steps waited");
}

#[test]
fn each_path_gets_half_of_receive_buffer_whichever_filled_it_first() {
    for is_local_first in [true, false] {
        let mut cluster = Cluster::join_with_budgets(BUDGET);
        let local = is_local_first.then(|| LocalBacklog::start(&cluster));
        post_sends(&mut cluster, 0, 0..2 * STEP_COUNT, LENGTH);
        let mut local = local.unwrap_or_else(|| LocalBacklog::start(&cluster));
        assert_few_waits(&mut cluster, |cluster, step| {
            local.receive_message();
            receive_message(cluster, 0, step)
        });
        let remote_bytes = cluster.ranks[RECEIVER].get_statistics().buffered_receive_bytes;
        for byte_count in [local.stored_count * LENGTH, remote_bytes] {
            assert!(byte_count > BUDGET * 2 / 5, "{byte_count} bytes, is_local_first = {is_local_first}");
        }
    }
}

#[test]
fn backlog_is_read_ahead_beside_local_messages_that_are_never_received() {
    for length in [LENGTH, 70_000] {
        let mut cluster = Cluster::join_with_budgets(BUDGET);
        LocalBacklog::start(&cluster);
        post_sends(&mut cluster, 0, 0..STEP_COUNT, length);
        assert_few_waits(&mut cluster, |cluster, step| receive_message(cluster, 0, step));
    }
}

#[test]
fn backlog_is_read_ahead_behind_messages_of_its_sender_that_are_never_received() {
    let mut cluster = Cluster::join_with_budgets(BUDGET);
    post_sends(&mut cluster, 0, STEP_COUNT..2 * STEP_COUNT, LENGTH);
    post_sends(&mut cluster, 0, 0..STEP_COUNT, LENGTH);
    assert_few_waits(&mut cluster, |cluster, step| receive_message(cluster, 0, step));
}

#[test]
fn peer_that_filled_receive_buffer_first_shares_it_with_another() {
    let mut cluster = Cluster::join_with_budgets(BUDGET);
    [0, 1].into_iter().for_each(|source| post_sends(&mut cluster, source, 0..2 * STEP_COUNT, LENGTH));
    assert_few_waits(&mut cluster, |cluster, step| {
        receive_message(cluster, 0, step) | receive_message(cluster, 1, step)
    });
    // A third of the budget is more than read-ahead and the cache hold.
    cluster.run_for(Duration::from_secs(1));
    let mut tags = STEP_COUNT..STEP_COUNT + (BUDGET / 3 / LENGTH) as u32;
    assert_eq!(tags.find(|tag| receive_message(&mut cluster, 1, *tag)), None);
}

#[test]
fn room_that_the_local_path_frees_goes_to_an_older_payload_before_an_arriving_one() {
    let mut cluster = Cluster::join_with_budgets(BUDGET);
    let budgets = cluster.ranks[RECEIVER].get_budgets();
    assert!(budgets.receive_budget.try_add_payload(budgets.receive_budget.create_local_charge(
        BUDGET / 8 * 7,
        0,
        true
    )));
    // The cache holds no payload of this length.
    let length = 70_000;
    post_sends(&mut cluster, 0, 0..10, length);
    for _ in 0..10 {
        budgets.receive_budget.release_payload(length);
        cluster.post_send((0, 10), SendMode::Standard, vec![0; length as usize]);
        cluster.run_for(Duration::from_millis(50));
    }
    assert_eq!((0..10).find(|tag| receive_message(&mut cluster, 0, *tag)), None);
}

#[test]
fn read_ahead_leaves_room_for_short_local_payloads() {
    let mut cluster = Cluster::join_with_budgets(BUDGET);
    post_sends(&mut cluster, 0, STEP_COUNT..2 * STEP_COUNT, LENGTH);
    post_sends(&mut cluster, 0, 0..STEP_COUNT, LENGTH);
    (0..200).for_each(|tag| _ = receive_message(&mut cluster, 0, tag));
    assert!(LocalBacklog::start(&cluster).stored_count >= 10);
}

/// The program may be waiting for the site-local send, so the room for the other path must not stay reserved.
#[test]
fn local_payload_that_fits_is_stored_once_the_rank_stops_receiving() {
    let mut cluster = Cluster::join_with_budgets(BUDGET);
    let budgets = cluster.ranks[RECEIVER].get_budgets();
    let budget = &budgets.receive_budget;
    let try_store = |length| budget.try_add_payload(budget.create_local_charge(length, BUDGET / 8, true));
    assert!(try_store(BUDGET / 2) && try_store(BUDGET / 4));
    post_sends(&mut cluster, 0, 0..1, BUDGET / 2);
    budget.release_payload(BUDGET / 4);
    assert!(!try_store(BUDGET / 4));
    cluster.run_for(Duration::from_secs(2));
    assert!(try_store(BUDGET / 4));
}
