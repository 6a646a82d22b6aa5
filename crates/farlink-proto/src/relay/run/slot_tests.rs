//! The lifetime of a named slot at two relays.

use std::time::Duration;

use farlink_config::NamedRun;

use super::slot_table::SlotAccess;
use crate::relay::context::Context;
use crate::wire::handshake::{Client, RankIdentity, encode_hello};
use crate::{Engine, RelayEngine, Time};

/// Runs the timers of both relays at `now`, and passes the reports of each to the other.
fn exchange_reports(engines: &mut [RelayEngine; 2], now: Time) {
    for (source, destination) in [(0, 1), (1, 0)] {
        engines[source].handle_timeout(now);
        let (context, peer) = (&engines[source].context, engines[destination].context.relay);
        let (reports, relay) =
            (engines[source].get_slots().create_peer_reports(now, context, peer, Some(now)), context.relay);
        engines[destination].handle_slot_reports(now, relay, Some(now), reports);
    }
}

#[test]
fn query_leaves_no_slot_and_relays_do_not_keep_each_others_unused_slot() {
    let mut engines = [0, 2].map(|relay| RelayEngine::new(Time(0), Context::create_example().job, relay, 1));
    let run = NamedRun { name: "member".parse().unwrap(), rank_counts: vec![9, 7] };
    let count_slots = |engines: &[RelayEngine; 2]| engines.each_ref().map(|engine| engine.other_slots.len());
    let world_size =
        engines[0].enter_slot(Time(0), (Some(&run), SlotAccess::Query), |engine| engine.context.job.get_world_size());
    assert_eq!((world_size, engines[0].context.job.get_world_size(), count_slots(&engines)), (Ok(16), 8, [0, 0]));

    engines[0]
        .enter_slot(Time(0), (Some(&run), SlotAccess::Submission), |engine| engine.slot.record_own_use(Time(0)))
        .unwrap();
    for seconds in 0..=605 {
        exchange_reports(&mut engines, Time(0) + Duration::from_secs(seconds));
        assert_eq!(count_slots(&engines), [usize::from(seconds <= 600); 2], "after {seconds} s");
    }
}

#[test]
fn notice_of_another_secret_creates_no_slot_and_is_shown_for_ten_minutes() {
    let mut engine = RelayEngine::new(Time(0), Context::create_example().job, 0, 1);
    engine.handle_secret_notice(Time(0), [192, 0, 2, 1].into(), Some(&"member".parse().unwrap()));
    let [early, late] = [599, 601].map(|seconds| engine.get_status(Time(0) + Duration::from_secs(seconds)));
    assert_eq!(early.last_mismatch.unwrap().0, "a launch of run member from 192.0.2.1, which has another secret");
    assert_eq!((late.last_mismatch, late.run_names.len(), late.startup.early_exits.len()), (None, 1, 0));
}

#[test]
fn refusal_of_another_release_ends_with_a_named_rank_or_after_ten_minutes() {
    let mut engine = RelayEngine::new(Time(0), Context::create_example().job, 0, 1);
    engine.record_other_release(Time(0), &crate::Refusal::VersionMismatch { relay: 2, client: 1 }, None);
    let is_shown = |engine: &RelayEngine, seconds| {
        engine.get_status(Time(0) + Duration::from_secs(seconds)).last_mismatch.is_some()
    };
    assert!(is_shown(&engine, 599) && !is_shown(&engine, 601));

    let job = engine.context.job.derive_run_job(Some(&"member".parse().unwrap()), &[1, 1]).unwrap();
    let byte_order = farlink_codec::ByteOrder::NATIVE;
    let identity = RankIdentity { rank: 0, incarnation: 1, submission: 0, run_id: None, supervisor: None, byte_order };
    let client = Client::Rank { identity, launch: Default::default(), lane: crate::Lane::Control };
    let connection = engine.handle_accepted(Time(0), crate::Network::Lan, None);
    engine.handle_input(
        Time(0),
        connection,
        0,
        vec![encode_hello(job.compute_digest(), job.get_named_run(), 0, client)],
    );
    assert!(!is_shown(&engine, 1));
}

#[test]
fn only_a_submission_of_another_release_is_a_failed_start_and_only_of_its_name() {
    use crate::{Frame, OperatorRequest, encode_operator_request};

    let job = Context::create_example().job;
    let named_job = job.derive_run_job(Some(&"member".parse().unwrap()), &[1, 1]).unwrap();
    let create_hello = |job, request| encode_operator_request(job, 0, request).replace_prefix(&7_u32);
    let launch = OperatorRequest::ReportLaunch(Default::default());
    for (hello, expected) in [
        (create_hello(&job, launch.clone()), [true, false]),
        (create_hello(&named_job, launch), [false, true]),
        (create_hello(&job, OperatorRequest::TestRoutes { test_id: 1 }), [false, false]),
        (Frame::encode_message(false, &(99_u32, [0xff_u8; 2])), [true, true]),
    ] {
        let mut engine = RelayEngine::new(Time(0), job.clone(), 0, 1);
        engine.enter_slot(Time(0), (named_job.get_named_run().as_ref(), SlotAccess::Member), |_| ()).unwrap();
        let connection = engine.handle_accepted(Time(1), crate::Network::Lan, None);
        engine.handle_input(Time(1), connection, 0, vec![hello]);
        let now = Time(0) + Duration::from_secs(1);
        engine.handle_timeout(now);
        let statuses = engine.list_statuses(now);
        assert_eq!([0, 1].map(|index| !statuses[index].1.startup.early_exits.is_empty()), expected);
    }
}

#[test]
fn restarted_relay_applies_the_refusal_of_each_name_also_after_an_outage() {
    let runs = Vec::from_iter(
        (0..8).map(|index| NamedRun { name: format!("member-{index}").parse().unwrap(), rank_counts: vec![1, 1] }),
    );
    for outage_seconds in [0, 500] {
        let mut engines = [0, 2].map(|relay| RelayEngine::new(Time(0), Context::create_example().job, relay, 1));
        let refusal_time = Time(0) + Duration::from_secs(20);
        for run in &runs {
            engines[1]
                .enter_slot(Time(0), (Some(run), SlotAccess::Member), |engine| engine.slot.record_own_use(Time(0)))
                .unwrap();
            engines[0].handle_secret_notice(refusal_time, [192, 0, 2, 1].into(), Some(&run.name));
        }
        let report_time = refusal_time + Duration::from_secs(outage_seconds);
        let report_times = [0, 1, 2].map(|seconds| report_time + Duration::from_secs(seconds));
        report_times.into_iter().for_each(|time| exchange_reports(&mut engines, time));
        let failure_counts = engines.each_mut().map(|engine| {
            let statuses = engine.list_statuses(report_times[2]);
            statuses.iter().filter(|(_, status)| !status.startup.early_exits.is_empty()).count()
        });
        assert_eq!(failure_counts, [runs.len(); 2], "after an outage of {outage_seconds} s");
    }
}

#[test]
fn relay_that_missed_a_whole_run_reports_a_refusal_only_if_that_was_later() {
    let run = NamedRun { name: "member".parse().unwrap(), rank_counts: vec![1, 1] };
    let convert_seconds = |seconds| Time(0) + Duration::from_secs(seconds);
    for (refusal_seconds, is_failure_expected) in [(0, false), (40, true)] {
        let mut engines = [0, 2].map(|relay| RelayEngine::new(Time(0), Context::create_example().job, relay, 1));
        engines[0].handle_secret_notice(convert_seconds(refusal_seconds), [192, 0, 2, 1].into(), Some(&run.name));
        let run_log = crate::RunLog { closed: (0..2).into(), ..Default::default() };
        let end_time = convert_seconds(30);
        let finish_run = |engine: &mut RelayEngine| {
            engine.slot.record_own_use(end_time);
            let runs = &mut engine.slot.membership.runs;
            runs.merge_run_log(end_time, &mut engine.context, 1, &run_log);
            runs.observe_run_time(&mut engine.context, 1, Duration::from_secs(10), Some(end_time));
        };
        engines[1].handle_timeout(end_time);
        engines[1].enter_slot(end_time, (Some(&run), SlotAccess::Member), finish_run).unwrap();
        // The first report of a new connection between siblings has no time.
        let report_time = convert_seconds(59);
        engines.iter_mut().for_each(|engine| engine.handle_timeout(report_time));
        let reports =
            engines[1].get_slots().create_peer_reports(report_time, &engines[1].context, 0, Some(report_time));
        engines[0].handle_slot_reports(report_time, 2, None, reports);
        for now in (60..64).map(convert_seconds) {
            // The receiver dates a run time by its own clock.
            engines.iter_mut().for_each(|engine| engine.handle_timeout(now));
            exchange_reports(&mut engines, now);
        }
        for mut engine in engines {
            let status = engine.list_statuses(convert_seconds(63)).remove(1).1;
            assert_eq!(!status.startup.early_exits.is_empty(), is_failure_expected, "refusal at {refusal_seconds} s");
            assert_eq!(status.runs.len(), 1);
        }
    }
}
