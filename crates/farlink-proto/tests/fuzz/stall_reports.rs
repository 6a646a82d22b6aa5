//! When the relays of a site report that its payload waits.

use std::time::Duration;

use farlink_config::Job;
use farlink_proto::SendMode;

use crate::cluster::{Cluster, FrameFilter};
use crate::known_issues_failures::{join_ranks, post_message, post_receive, take_receive_results};
use crate::route_table::test_routes;

const SECOND: Duration = Duration::from_secs(1);
/// The payload length of a padded probe.
const PROBE_LENGTH: usize = farlink_proto::SMALL_SEGMENT_SIZE as usize;
/// The engines 4 and 5 are the relays of the first site.
const EVERY_PATH: FrameFilter =
    |source, destination, frame| (4..6).contains(&source) && destination > 5 && frame.get_length() > 1400;

/// Returns a running job that no stall ends.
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

/// Checks that a stall of a message of `length` is reported until it ends.
#[track_caller]
fn check_stall_report(length: usize, initial_filter: FrameFilter) {
    let mut cluster = start_cluster();
    cluster.is_dropped = initial_filter;
    post_receive(&mut cluster, 0, 2);
    cluster.post_send((0, 0), SendMode::Standard, vec![1; length]);
    cluster.run_for(SECOND / 10);
    cluster.is_dropped = EVERY_PATH;
    cluster.run_for(4 * SECOND - SECOND / 10);
    for second in 5..=40 {
        let wait = sample_payload_waits(&mut cluster, 1)[0];
        assert!((second - 2..=second).contains(&wait), "{wait} s are reported after {second} s, for {length} bytes");
    }
    cluster.is_dropped = |_, _, _| false;
    cluster.run_for(30 * SECOND);
    assert_eq!(take_receive_results(&mut cluster, 2..3), [Ok(())]);
    assert_eq!(sample_payload_waits(&mut cluster, 3), [0; 3]);
}

#[test]
fn stall_of_every_path_is_reported_without_interruption() {
    for length in [1500, 3000, 7000, 8200, 9000, 20_000, 1_000_000] {
        check_stall_report(length, EVERY_PATH);
    }
}

/// Only the last frame is lost, so the relays deliver most of the bytes.
#[test]
fn stall_is_reported_although_a_part_of_the_message_has_passed() {
    let is_last_frame: FrameFilter =
        |source, destination, frame| EVERY_PATH(source, destination, frame) && frame.get_length() < 8000;
    check_stall_report(20_000, is_last_frame);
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

/// `status` says `STALLED` at a `progress_age` above 2 s.
#[test]
fn slow_or_lost_retry_of_a_probe_is_no_stall() {
    let (single_loss, double_loss, pause) = (SECOND / 10, SECOND * 18 / 10, SECOND * 7 / 10);
    let faults =
        [(single_loss, Duration::ZERO), (Duration::ZERO, pause), (single_loss, pause), (double_loss, Duration::ZERO)];
    for (loss_duration, pause_duration) in faults {
        let progress_age = measure_progress_age(loss_duration, pause_duration);
        assert!(progress_age < 2 * SECOND, "{progress_age:?} after {loss_duration:?} and {pause_duration:?}");
    }
}

/// `FarlinkLinkStalled` reads `payload_wait`.
#[test]
fn payload_wait_rises_if_either_lan_loses_large_packets() {
    let sender_lan: FrameFilter = |source, _, frame| source == 0 && frame.get_length() > 1400;
    let receiver_lan: FrameFilter = |_, destination, frame| destination == 2 && frame.get_length() > 1400;
    for is_dropped in [sender_lan, receiver_lan] {
        let mut cluster = start_cluster();
        cluster.is_dropped = is_dropped;
        post_message(&mut cluster, 0, 2);
        let waits = sample_payload_waits(&mut cluster, 20);
        assert_eq!(take_receive_results(&mut cluster, 2..3), []);
        assert!(waits[19] >= 18, "{waits:?}");
    }
}

#[test]
fn short_frames_that_pass_do_not_end_the_report_of_a_payload_stall() {
    let mut cluster = start_cluster();
    cluster.is_dropped = EVERY_PATH;
    post_message(&mut cluster, 0, 2);
    cluster.run_for(5 * SECOND);
    // One frame of padding passes, like a single TCP segment, and a relay of the receiving site stops.
    cluster.is_dropped = |source, destination, frame| EVERY_PATH(source, destination, frame) && !frame.is_path_test();
    test_routes(&mut cluster, 0);
    cluster.kill_engine(7);
    let waits = sample_payload_waits(&mut cluster, 10);
    assert!(waits.iter().zip(4..).all(|(wait, second)| *wait >= second), "{waits:?}");
}
