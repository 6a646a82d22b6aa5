//! A lone message leaves at once with its copy, and a burst shares frames.

use std::iter::from_fn;
use std::time::Duration;

use farlink_codec::Layout;
use farlink_config::Job;
use farlink_proto::{Action, Engine, RankEngine, SendHeader, SendMode, SendRequest, ShortSend, Time};

use crate::cluster::Cluster;

const POST_INTERVAL: Duration = Duration::from_micros(2);

/// Returns a joined rank with two relays, whose connections are idle, and the time.
fn create_sender() -> (RankEngine, Time) {
    let mut cluster = Cluster::from_sites(Job::new("batching", "unused"), "1 Gbps", [(2, 2); 2]);
    cluster.run_for(Duration::from_secs(4));
    (cluster.ranks.swap_remove(0), cluster.now)
}

fn post_message(rank: &mut RankEngine, now: Time) {
    let (layout, mode, buffer) = (Layout::BYTES, SendMode::Standard, Box::new(vec![1; 8]));
    rank.post_send(now, SendRequest { destination: 2, context: 0, tag: 0, layout, mode, buffer });
}

/// Runs the due timers, writes as a driver does, and returns the number of routed frames.
fn write_frames(rank: &mut RankEngine, now: Time) -> usize {
    rank.handle_timeout(now);
    let mut frame_count = 0;
    while let Some(action) = rank.poll_action() {
        if let Action::Wake(connection) = action {
            frame_count += from_fn(|| rank.poll_frame(now, connection)).filter(|frame| frame.is_routed()).count();
        }
    }
    frame_count
}

#[test]
fn copied_sends_stay_within_send_buffer_and_leave_a_reserve_to_blocking_ones() {
    const BUDGET: u64 = 1 << 20;
    let mut cluster = Cluster::join_with_budgets(BUDGET);
    let try_send = |cluster: &mut Cluster, mode| {
        let header = SendHeader { destination: 2, context: 0, tag: 0, layout: Layout::BYTES, mode, length: 128 };
        ShortSend::copy_message(header, |packed| packed.fill(1))
            .is_some_and(|send| cluster.ranks[0].try_send(cluster.now, send))
    };
    assert!(!try_send(&mut cluster, SendMode::Synchronous));
    for (mode, limit) in [(SendMode::Standard, BUDGET * 7 / 8), (SendMode::Blocking, BUDGET)] {
        while try_send(&mut cluster, mode) {}
        let byte_count = cluster.ranks[0].get_statistics().buffered_send_bytes;
        assert!((limit - 1024..=limit).contains(&byte_count), "{mode:?} sends use {byte_count} bytes");
    }
    assert!(cluster.ranks[0].poll_event().is_none());
    cluster.run_for(Duration::from_secs(1));
    assert!(try_send(&mut cluster, SendMode::Blocking));
    cluster.ranks[0].revoke_job(cluster.now);
    assert!(!try_send(&mut cluster, SendMode::Blocking));
}

#[test]
fn lone_messages_leave_at_once_through_two_relays() {
    let (mut rank, start_time) = create_sender();
    for now in (0..40).map(|index| start_time + Duration::from_micros(250) * index) {
        post_message(&mut rank, now);
        assert_eq!(write_frames(&mut rank, now), 2);
    }
}

#[test]
fn burst_shares_frames_and_its_last_message_leaves_without_a_further_call() {
    let (mut rank, mut now) = create_sender();
    let mut frame_count = 0;
    for _ in 0..1000 {
        now = now + POST_INTERVAL;
        post_message(&mut rank, now);
        frame_count += write_frames(&mut rank, now);
    }
    assert!(frame_count < 100, "1000 messages took {frame_count} frames");
    assert!(rank.get_statistics().sent_bytes < 8000);
    assert_eq!(write_frames(&mut rank, now + Duration::from_micros(500)), 1, "a flood has no copies");
    assert_eq!(rank.get_statistics().sent_bytes, 8000);
}
