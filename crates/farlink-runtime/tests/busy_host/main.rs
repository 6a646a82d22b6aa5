//! What a rank's own threads leave to the program on a host with busy processors.

#[path = "../common/mod.rs"]
#[allow(dead_code)]
mod common;
mod interposition;

use std::fs;
use std::sync::atomic::Ordering;
use std::thread::sleep;
use std::time::{Duration, Instant};

use common::{Deployment, map_in_parallel};
use farlink_proto::{Pattern, ReceiveRequest};
use farlink_runtime::{Endpoint, JoinOptions};
use interposition::YIELD_COUNT;

const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the number of voluntary context switches of all threads with the name `thread_name`.
fn count_wake_ups(thread_name: &str) -> u32 {
    let tasks = fs::read_dir("/proc/self/task").unwrap();
    let statuses = tasks.filter_map(|task| fs::read_to_string(task.ok()?.path().join("status")).ok());
    let parse_count = |status: String| -> u32 {
        let text = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
        text.unwrap().trim().parse().unwrap()
    };
    statuses.filter(|status| status.starts_with(&format!("Name:\t{thread_name}\n"))).map(parse_count).sum()
}

#[test]
fn ranks_of_one_processor_sample_less_often_and_report_their_interval() {
    const RANK_COUNT: u32 = 10;
    let deployment = Deployment::start_with_relay_count(&[RANK_COUNT], 1, |_| {});
    let _endpoints = map_in_parallel(&Vec::from_iter(0..RANK_COUNT), |rank| {
        Endpoint::join(JoinOptions { host_name: Some("host".to_owned()), ..deployment.create_options(*rank) }).unwrap()
    });
    let get_interval = || {
        let status = deployment.relays[0].with_engine(|relay, now| relay.get_status(now));
        status.runs.first().and_then(|run| run.waits.first()).map_or(0, |site| site.sample_interval_milliseconds)
    };
    let deadline = Instant::now() + TEST_TIMEOUT;
    while get_interval() == 0 {
        assert!(Instant::now() < deadline, "no rank has reported its sample interval");
        sleep(Duration::from_millis(50));
    }
    assert_eq!(get_interval(), 500);

    // A rank wakes up about 3 times a second at that interval, and 21 times at 50 ms. Delays only lower the rate.
    let (start_time, start_count) = (Instant::now(), count_wake_ups("farlink-waits"));
    sleep(Duration::from_secs(2));
    let wake_up_count = count_wake_ups("farlink-waits") - start_count;
    let rate = f64::from(wake_up_count) / f64::from(RANK_COUNT) / start_time.elapsed().as_secs_f64();
    assert!(start_count > 0 && rate < 12.0, "{rate} wake-ups a second for each rank");
}

#[test]
fn thread_of_a_rank_yields_after_a_long_burst_of_posts() {
    let deployment = Deployment::start_with_relay_count(&[1, 1], 1, |_| {});
    let endpoints = deployment.join_ranks();
    let create_receive = || {
        let pattern = Pattern { source: Some(1), context: 0, tag: Some(0) };
        ReceiveRequest { pattern, group: None, gate: None, buffer: Box::new(Vec::<u8>::new()) }
    };
    let deadline = Instant::now() + TEST_TIMEOUT;
    // On a busy machine, a burst can end before the rank's thread runs. A wait for a lock also yields, after rare bursts.
    let mut consecutive_count = 0;
    while consecutive_count < 4 {
        assert!(Instant::now() < deadline, "no thread has yielded after 4 consecutive bursts");
        let _requests = Vec::from_iter((0..2000).map(|_| endpoints[0].post_receive(create_receive())));
        let start_count = YIELD_COUNT.load(Ordering::Relaxed);
        sleep(Duration::from_millis(100));
        consecutive_count = if YIELD_COUNT.load(Ordering::Relaxed) > start_count { consecutive_count + 1 } else { 0 };
    }
}
