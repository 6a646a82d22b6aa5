//! When the relays of a site report that its payload waits.

use std::time::Duration;

use farlink_config::Job;
use farlink_proto::SendMode;

use crate::cluster::{Cluster, FrameFilter};
use crate::known_issues_verdicts::{
    STALL_DEADLINE, create_cluster, join_ranks, post_message, post_receive, take_receive_results,
};

const SECOND: Duration = Duration::from_secs(1);
/// The payload length of a full-size probe, if the segment size is unknown.
const PROBE_LENGTH: usize = 9216;
/// The engines 4 and 5 are the relays of the first site.
const EVERY_PATH: FrameFilter =
    |source, destination, frame| (4..6).contains(&source) && destination > 5 && frame.get_length() > 1400;

/// Returns a running job in which no full-size probe is due.
fn start_cluster() -> Cluster {
    let mut job = Job::new("stalls", "unused");
    (job.failure_timeout, job.compression) = (36_000 * SECOND, false);
    let mut cluster = Cluster::from_sites(job, "50 Mbps", [(2, 2); 2]);
    join_ranks(&mut cluster, 0..4);
    cluster.run_for(8 * SECOND);
    cluster
}

/// Runs for `count` seconds, and returns the longest `payload_wait` of any relay after each, in whole seconds.
fn sample_payload_waits(cluster: &mut Cluster, count: usize) -> Vec<u64> {
    let take_sample = |_| {
        cluster.run_for(SECOND);
        let links = cluster.relays.iter().flat_map(|relay| relay.get_status(cluster.now).links);
        links.filter_map(|link| link.payload_wait).max().unwrap_or_default().as_secs()
    };
    (0..count).map(take_sample).collect()
}

fn has_blocked_path(cluster: &Cluster) -> bool {
    let mut peers = cluster.relays.iter().flat_map(|relay| relay.get_status(cluster.now).peers);
    peers.any(|peer| peer.blocked_duration.is_some())
}

/// Checks that a stall of a message of `length` is reported until it ends. Returns whether a path was always blocked.
#[track_caller]
fn check_stall_report(length: usize, initial_filter: FrameFilter) -> bool {
    let mut cluster = start_cluster();
    cluster.is_dropped = initial_filter;
    post_receive(&mut cluster, 0, 2);
    cluster.post_send((0, 0), SendMode::Standard, vec![1; length]);
    cluster.run_for(SECOND / 10);
    cluster.is_dropped = EVERY_PATH;
    cluster.run_for(4 * SECOND - SECOND / 10);
    let mut was_always_blocked = true;
    for second in 5..=40 {
        let wait = sample_payload_waits(&mut cluster, 1)[0];
        assert!((second - 2..=second).contains(&wait), "{wait} s are reported after {second} s, for {length} bytes");
        was_always_blocked &= has_blocked_path(&cluster);
    }
    cluster.is_dropped = |_, _, _| false;
    cluster.run_for(30 * SECOND);
    assert_eq!(take_receive_results(&mut cluster, 2..3), [Ok(())]);
    assert_eq!(sample_payload_waits(&mut cluster, 3), [0; 3]);
    was_always_blocked
}

#[test]
fn stall_of_every_path_is_reported_without_interruption() {
    for length in [1500, 3000, 7000, 8200, 9000, 20_000, 1_000_000] {
        check_stall_report(length, EVERY_PATH);
    }
}

/// Only the last frame is lost. It and its resends are too short to mark a path as blocked.
#[test]
fn stall_is_reported_without_a_blocked_path() {
    let is_last_frame: FrameFilter =
        |source, destination, frame| EVERY_PATH(source, destination, frame) && frame.get_length() < 8000;
    assert!(!check_stall_report(20_000, is_last_frame));
}

/// The receiver's pause causes the resend, and its duration decides which relay carries that.
#[test]
fn loss_of_a_needless_resend_is_no_stall() {
    for milliseconds in (1000..4000).step_by(250) {
        let mut cluster = start_cluster();
        cluster.is_dropped = |source, destination, frame| source == 5 && EVERY_PATH(source, destination, frame);
        cluster.paused.insert(2);
        post_message(&mut cluster, 0, 2);
        cluster.run_for(Duration::from_millis(milliseconds));
        cluster.paused.clear();
        cluster.run_for(SECOND);
        assert_eq!(take_receive_results(&mut cluster, 2..3), [Ok(())]);
        assert_eq!(sample_payload_waits(&mut cluster, 10), [0; 10], "after a pause of {milliseconds} ms");
    }
}

/// From the next full-size probe of an idle link on, such probes are lost for `loss_duration`. The second site's relay
/// pauses for `pause_duration`, shortly before the first retry. Returns the greatest `progress_age` of the first site's.
fn measure_progress_age(loss_duration: Duration, pause_duration: Duration) -> Duration {
    let mut cluster = Cluster::from_sites(Job::new("probes", "unused"), "50 Mbps", [(1, 1); 2]);
    join_ranks(&mut cluster, 0..2);
    cluster.run_for(8 * SECOND);
    let (end_time, mut probe_time, mut max_age) = (cluster.now + 200 * SECOND, None, Duration::ZERO);
    while cluster.now < end_time {
        let now = cluster.now;
        cluster.run_step(|frame| {
            if frame.payload.len() == PROBE_LENGTH && now - *probe_time.get_or_insert(now) < loss_duration {
                frame.metadata.clear();
            }
        });
        let pause_start = probe_time.map(|time| time + SECOND * 3 / 2);
        let is_paused = pause_start.is_some_and(|time| (time..time + pause_duration).contains(&now));
        cluster.paused = is_paused.then_some(3).into_iter().collect();
        max_age = max_age.max(cluster.relays[0].get_status(cluster.now).links[0].progress_age.unwrap());
    }
    assert!(probe_time.is_some(), "no frame had a payload of PROBE_LENGTH");
    max_age
}

/// `status` says `STALLED` at a `progress_age` above 2 s. Correct: it does so only while large packets are lost.
#[test]
fn known_issue_slow_or_lost_retry_of_a_probe_counts_as_a_stall() {
    let (single_loss, pause) = (SECOND / 10, SECOND * 7 / 10);
    assert!(measure_progress_age(single_loss, Duration::ZERO) < 2 * SECOND);
    assert!(measure_progress_age(Duration::ZERO, pause) < 2 * SECOND);
    assert!(measure_progress_age(single_loss, pause) > 2 * SECOND);
    assert!(measure_progress_age(SECOND * 18 / 10, Duration::ZERO) > 30 * SECOND);
}

/// Relay 1 gets no full-size probe, while its streams work, as when QUIC adapts to a lower MTU.
///
/// `status` takes the site's least `progress_age`. Correct: a path is reported, so that `drain` refuses the stop of relay 0.
#[test]
fn known_issue_sibling_hides_the_loss_of_the_full_size_probes_of_a_relay() {
    let mut cluster = create_cluster(2);
    cluster.is_dropped =
        |source, destination, frame| source > 5 && destination == 5 && frame.payload.len() == PROBE_LENGTH;
    join_ranks(&mut cluster, 0..4);
    cluster.run_for(STALL_DEADLINE);
    let [sibling_status, status] = [0, 1].map(|relay| cluster.relays[relay].get_status(cluster.now));
    assert!(sibling_status.links[0].progress_age.unwrap() < 2 * SECOND, "{sibling_status:?}");
    assert!(status.stalls.is_empty(), "{status:?}");
    assert!(status.peers.iter().all(|peer| peer.is_live) && !has_blocked_path(&cluster), "{status:?}");
    cluster.kill_engine(4);
    cluster.run_for(STALL_DEADLINE);
    let progress_age = cluster.relays[1].get_status(cluster.now).links[0].progress_age.unwrap();
    assert!(progress_age > 2 * SECOND, "{progress_age:?}");
}

/// `FarlinkLinkStalled` reads `payload_wait`. Correct: it also rises if the sender's LAN loses the large frames.
#[test]
fn known_issue_payload_wait_misses_a_lan_that_loses_large_packets() {
    let sender_lan: FrameFilter = |source, _, frame| source == 0 && frame.get_length() > 1400;
    let has_waits = [EVERY_PATH, sender_lan].map(|is_dropped| {
        let mut cluster = start_cluster();
        cluster.is_dropped = is_dropped;
        post_message(&mut cluster, 0, 2);
        let waits = sample_payload_waits(&mut cluster, 20);
        assert_eq!(take_receive_results(&mut cluster, 2..3), []);
        waits.iter().any(|wait| *wait > 2)
    });
    assert_eq!(has_waits, [true, false]);
}
