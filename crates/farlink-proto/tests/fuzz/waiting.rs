//! Messages that wait behind others get their turn, and waiting is no failure. Rank 0 sends to ranks 2 and 3.

use std::iter::from_fn;
use std::time::Duration;

use farlink_codec::Layout;
use farlink_config::Job;
use farlink_proto::{Pattern, RankEvent, ReceiveRequest, SendMode, SendRequest};

use crate::cluster::Cluster;
use crate::known_issues_failures::post_receive;

fn join_cluster(max_rate: &str, receive_buffer: u64) -> Cluster {
    let mut job = Job::new("waiting", "unused");
    (job.failure_timeout, job.receive_buffer, job.compression) = (Duration::from_secs(1), receive_buffer, false);
    let mut cluster = Cluster::from_job(job, max_rate);
    cluster.run_for(Duration::from_secs(1));
    cluster
}

/// Returns whether `rank` receives a message of rank 0 with `tag` within `timeout`.
fn try_receive(cluster: &mut Cluster, rank: usize, tag: u32, timeout: Duration) -> bool {
    let pattern = Pattern { source: Some(0), context: 0, tag: Some(tag) };
    let request = ReceiveRequest { pattern, group: None, gate: None, buffer: Box::new(Vec::new()) };
    cluster.ranks[rank].post_receive(cluster.now, request);
    cluster.run_for(timeout);
    from_fn(|| cluster.ranks[rank].poll_event())
        .any(|event| matches!(event, RankEvent::ReceiveCompleted { result: Ok(_), .. }))
}

#[test]
fn large_message_does_not_starve_behind_later_small_ones() {
    let mut cluster = join_cluster("50 Mbps", 64 << 20);
    cluster.post_send((0, 0), SendMode::Standard, vec![0; 100_000]);
    // They take the link for more than two seconds.
    for _ in 0..200 {
        cluster.post_send((0, 1), SendMode::Standard, vec![1; 64 << 10]);
    }
    assert!(try_receive(&mut cluster, 2, 0, Duration::from_millis(500)));
}

#[test]
fn stream_of_deferred_messages_is_no_stall() {
    let mut cluster = join_cluster("50 Mbps", 2 << 20);
    // For ten seconds, some chunk is always in flight when its message is deferred.
    for _ in 0..2500 {
        cluster.post_send((0, 0), SendMode::Standard, vec![0; 200_000]);
        cluster.run_for(Duration::from_millis(4));
    }
    assert!(cluster.ranks[2].get_statistics().deferred_messages > 2000);
    assert!(!from_fn(|| cluster.ranks[0].poll_event()).any(|event| matches!(event, RankEvent::Failure(_))));
    assert!(try_receive(&mut cluster, 2, 0, Duration::from_millis(500)));
}

#[test]
fn flood_toward_a_paused_rank_does_not_delay_another_pair() {
    let mut cluster = join_cluster("10 Mbps", 64 << 20);
    cluster.paused.insert(2);
    for _ in 0..5000 {
        cluster.post_send((0, 0), SendMode::Standard, vec![0; 128]);
    }
    // Before the first timeout, and after it.
    for _ in 0..8 {
        cluster.run_for(Duration::from_millis(200));
        let (layout, mode, buffer) = (Layout::BYTES, SendMode::Standard, Box::new(vec![0; 8]));
        cluster.ranks[0]
            .post_send(cluster.now, SendRequest { destination: 3, context: 0, tag: 0, layout, mode, buffer });
        assert!(try_receive(&mut cluster, 3, 0, Duration::from_millis(50)));
    }
}

/// A frame repeats the layout at each change of type. On a slow link, a long frame outlasts its resend timeout.
#[test]
fn layouts_of_a_wide_struct_count_toward_the_length_of_a_frame() {
    const MESSAGE_COUNT: usize = 200;
    let wide_layout = Layout::sequence([2, 1].repeat(500).into_iter().map(Layout::primitive)).unwrap();
    // A full-size probe has over 9 KiB. A control frame may exceed 16 KiB by its last segment.
    for (length, max_frame_length) in [(0, 10 << 10), (3, 20 << 10)] {
        let mut cluster = join_cluster("50 Mbps", 64 << 20);
        // The padding with which the relays measure the link has ended by then.
        cluster.run_for(Duration::from_secs(10));
        for layout in [Layout::BYTES, wide_layout.clone()].into_iter().cycle().take(MESSAGE_COUNT) {
            let (mode, buffer) = (SendMode::Standard, Box::new(vec![1; length]));
            cluster.ranks[0]
                .post_send(cluster.now, SendRequest { destination: 2, context: 0, tag: 0, layout, mode, buffer });
            post_receive(&mut cluster, 0, 2);
        }
        let mut frame_length = 0;
        (0..1000).for_each(|_| cluster.run_step(|frame| frame_length = frame_length.max(frame.get_length())));
        assert!(frame_length <= max_frame_length, "messages of {length} bytes gave a frame of {frame_length}");
        assert_eq!(cluster.ranks[2].get_statistics().received_messages, MESSAGE_COUNT as u64);
    }
}
