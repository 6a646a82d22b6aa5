//! The bytes and the heard times that one of eight relays sends to 1,920 ranks, beside 15,360 late ones.

use std::sync::Arc;
use std::time::Duration;

use farlink_codec::ByteOrder;
use farlink_config::{Attachment, Job};

use crate::rank_times::RankTimes;
use crate::time::Timestamp;
use crate::wire::handshake::{Client, RankIdentity, encode_hello};
use crate::wire::hop::{
    RankMessage, RelayMessage, RunReport, SlotReport, SlotReports, Subscription, encode_hop_message,
};
use crate::{ConnectionId, Engine, Frame, Lane, Network, RankSet, RelayEngine, RunLog, Time};

const RANK_COUNTS: [u32; 2] = [1920, 15_360];
const RELAY_COUNT: usize = 8;
const RUN_ID: u64 = 7;
const START_TIME: Time = Time(1 << 40);
const STEP_DURATION: Duration = Duration::from_millis(10);
/// The steps between two heartbeats, and between two reports of the other site.
const HEARTBEAT_STEP_COUNT: u32 = 50;
const REPORT_STEP_COUNT: u32 = 20;

fn create_job(failure_timeout: Duration) -> Arc<Job> {
    let mut job = Job { failure_timeout, attachment: Some(Attachment::Direct), ..Job::new("test", "unused") };
    for (site, rank_count) in ["ocean", "atmosphere"].into_iter().zip(RANK_COUNTS) {
        job.add_site(site, rank_count);
        for index in 0..RELAY_COUNT {
            let address = || "127.0.0.1:7400".parse().unwrap();
            job.add_relay(format!("{site}-{index}"), address(), address());
        }
    }
    Arc::new(job)
}

fn attach_rank(engine: &mut RelayEngine, job: &Job, rank: u32) -> ConnectionId {
    let (run_id, byte_order) = (Some(RUN_ID), ByteOrder::NATIVE);
    let identity = RankIdentity { rank, incarnation: 1, submission: 0, run_id, supervisor: None, byte_order };
    let client = Client::Rank { identity, launch: Default::default(), lane: Lane::Control };
    let connection = engine.handle_accepted(START_TIME, Network::Lan, None);
    engine.handle_input(START_TIME, connection, 0, vec![encode_hello(job.compute_digest(), None, 0, client)]);
    engine.poll_frame(START_TIME, connection).expect("the relay answers the hello");
    connection
}

fn encode_heartbeat(now: Time, is_exact: bool) -> Frame {
    encode_hop_message(&RankMessage::Heartbeat {
        timestamp: Timestamp { sender_time: now, receiver_time: Some(now) },
        run_id: Some(RUN_ID),
        run_time: now - START_TIME,
        run_log: Box::default(),
        totals: Box::default(),
        acknowledgment_ages: Box::default(),
        subscription: Box::new(Subscription { is_exact, ..Subscription::default() }),
        small_segment_peers: RankSet::default(),
    })
}

/// What rank 0 knows after a run of the relay, what the relay knows of the other site, and the site's rate in bits per second.
struct Outcome {
    known_times: RankTimes,
    true_times: RankTimes,
    rate: f64,
}

/// Each report has a tenth of the other site's ranks, scattered. `silent_rank` is only in the first, which has all.
/// If any ranks have `closed`, all ranks ask for exact sets.
fn run_relay(failure_timeout: Duration, duration: Duration, silent_rank: u32, closed: RankSet) -> Outcome {
    let job = create_job(failure_timeout);
    let mut engine = RelayEngine::new(START_TIME, job.clone(), 0, 1);
    let connections = Vec::from_iter((0..RANK_COUNTS[0]).map(|rank| attach_rank(&mut engine, &job, rank)));
    let [mut known_times, mut true_times] = [(); 2].map(|()| RankTimes::new(job.get_world_size(), Time(0)));
    let mut byte_count = 0;
    for step in 0..duration.div_duration_f64(STEP_DURATION) as u32 {
        let now = START_TIME + STEP_DURATION * step;
        engine.handle_timeout(now);
        if step % REPORT_STEP_COUNT == 0 {
            let is_heard = |rank: &u32| {
                step == 0 || (*rank != silent_rank && (rank + step / REPORT_STEP_COUNT).is_multiple_of(10))
            };
            let heard: RankSet = job.sites[1].ranks.clone().filter(is_heard).collect();
            true_times.advance_times(&heard, now);
            let run_log = RunLog { closed: closed.clone(), ..RunLog::default() };
            let runs = vec![RunReport { run_id: Some(RUN_ID), heard, run_log, ..RunReport::default() }];
            let unnamed = SlotReport { age: Duration::ZERO, contact: Default::default(), runs };
            engine.handle_slot_reports(now, RELAY_COUNT, Some(now), SlotReports { unnamed, named: Vec::new() });
        }
        for (rank, connection) in (0..).zip(&connections) {
            if (rank + step) % HEARTBEAT_STEP_COUNT == 0 {
                engine.handle_input(now, *connection, 0, vec![encode_heartbeat(now, !closed.is_empty())]);
            }
            while let Some(frame) = engine.poll_frame(now, *connection) {
                byte_count += frame.get_length();
                match (rank == 0).then(|| frame.decode_message().unwrap()) {
                    Some(RelayMessage::Status(status)) => known_times.merge_times(status.heard.iter_times(now)),
                    Some(RelayMessage::HeardAges { time, ages }) => known_times.merge_times(ages.iter_times(time)),
                    _ => {}
                }
            }
        }
        while engine.poll_action().is_some() {}
    }
    Outcome { known_times, true_times, rate: (8 * RELAY_COUNT * byte_count) as f64 / duration.as_secs_f64() }
}

#[test]
fn statuses_beside_late_ranks_stay_below_half_a_gigabit_and_have_the_first_deadline() {
    let (failure_timeout, late_ranks) = (Job::new("test", "unused").failure_timeout, 1920..17_280);
    let Outcome { known_times, true_times, rate } =
        run_relay(failure_timeout, Duration::from_secs(5), u32::MAX, RankSet::default());
    assert!(rate < 0.5e9, "the statuses take {rate:e} bits per second");
    let [known_time, true_time] = [known_times, true_times]
        .map(|times| times.iter_overlapping(late_ranks.clone()).map(|(_, time)| time).min().unwrap());
    assert!(known_time <= true_time && true_time - known_time <= STEP_DURATION * HEARTBEAT_STEP_COUNT);
}

#[test]
fn rank_tells_a_silent_rank_from_its_late_neighbors_before_the_failure_timeout() {
    let (failure_timeout, silent_rank) = (Duration::from_secs(4), 5000);
    let Outcome { known_times, .. } = run_relay(failure_timeout, failure_timeout, silent_rank, RankSet::default());
    let oldest = known_times.iter_entries().filter(|(_, time)| *time <= START_TIME);
    assert_eq!(Vec::from_iter(oldest.flat_map(|(ranks, _)| ranks)), [silent_rank]);
}

/// Ranks with over 1,024 peers ask for exact sets. Correct: their statuses have the same bound.
#[test]
fn known_issue_statuses_to_ranks_with_many_peers_grow_with_fragmented_sets() {
    let (failure_timeout, closed) = (Job::new("test", "unused").failure_timeout, (1920..17_280).step_by(2).collect());
    let rate = run_relay(failure_timeout, Duration::from_secs(2), u32::MAX, closed).rate;
    assert!(rate > 1e9, "the statuses take {rate:e} bits per second");
}
