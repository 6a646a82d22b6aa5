//! The probe protocol between two engines that have no other connection.

use std::time::Duration;

use super::MAX_PROBE_COUNT;
use crate::liveness::Direction;
use crate::relay::context::Context;
use crate::wire::handshake::PROTOCOL_VERSION;
use crate::wire::hop::encode_hop_message;
use crate::wire::probe::{ProbeMessage, ProbeReport, SlotProbe, encode_padded_message};
use crate::{Action, ConnectionId, Engine, Frame, RelayEngine, RunLog, Time};

const RUN_ID: u64 = 7;

fn create_time(milliseconds: u64) -> Time {
    Time(0) + Duration::from_millis(milliseconds)
}

/// Returns a relay of site 0, and the relay of site 1 that it probes first.
fn create_engines() -> [RelayEngine; 2] {
    [0, 3].map(|relay| RelayEngine::new(Time(0), Context::create_example().job, relay, relay as u64 + 1))
}

/// Runs the timers, and connects a probe to `peer` if one is dialed. Returns its connection and its request.
fn dial_probe(engine: &mut RelayEngine, now: Time, peer: usize) -> Option<(ConnectionId, Frame)> {
    engine.handle_timeout(now);
    let connection = std::iter::from_fn(|| engine.poll_action()).find_map(|action| match action {
        Action::ConnectProbe { connection, relay, .. } if relay == peer => Some(connection),
        _ => None,
    })?;
    engine.handle_connected(now, connection, None);
    Some((connection, engine.poll_frame(now, connection)?))
}

/// Returns the reply to `frame`.
fn deliver_frame(engine: &mut RelayEngine, now: Time, connection: ConnectionId, frame: &Frame) -> Option<Frame> {
    engine.handle_input(now, connection, frame.get_length(), vec![frame.clone()]);
    engine.poll_frame(now, connection)
}

fn accept_frame(engine: &mut RelayEngine, now: Time, frame: &Frame) -> (ConnectionId, Option<Frame>) {
    engine.handle_timeout(now);
    let connection = engine.handle_probe_accepted(now, None).unwrap();
    (connection, deliver_frame(engine, now, connection, frame))
}

/// Gives an answer or a confirmation a report with a heard rank and a fact.
fn add_fact(frame: &Frame) -> Frame {
    let mut message = frame.decode_message::<ProbeMessage>().unwrap();
    if let ProbeMessage::Answer { report, .. } | ProbeMessage::Confirmation { report, .. } = &mut message {
        let run_log = RunLog { closed: 4.into(), ..RunLog::default() };
        let slot = SlotProbe { runs: vec![(Some(RUN_ID), None, 4.into(), run_log)], ..SlotProbe::default() };
        *report = ProbeReport { unnamed: slot, ..ProbeReport::default() };
    }
    encode_hop_message(&message)
}

/// Runs a probe whose three messages leave at 10, 20 and 30 ms, and returns them.
fn run_probe([dialer, acceptor]: &mut [RelayEngine; 2]) -> [Frame; 3] {
    let (dialed, request) = dial_probe(dialer, create_time(10), 3).unwrap();
    let (accepted, answer) = accept_frame(acceptor, create_time(20), &request);
    let answer = answer.unwrap();
    let confirmation = deliver_frame(dialer, create_time(30), dialed, &answer).unwrap();
    assert_eq!(get_heard_time(acceptor), None);
    deliver_frame(acceptor, create_time(40), accepted, &add_fact(&confirmation));
    [request, answer, confirmation]
}

fn get_heard_time(engine: &RelayEngine) -> Option<Time> {
    engine.prober.get_answered_times(1 - engine.context.site)[0]
}

fn has_fact(engine: &RelayEngine) -> bool {
    engine.slot.membership.runs.get_run(RUN_ID).is_some()
}

fn create_request(header: (u32, u64, usize, usize), time: Time, full_size: Option<Direction>) -> Frame {
    let (version, job_digest, source, destination) = header;
    let receiver_time = None;
    encode_hop_message(&ProbeMessage::Request {
        version,
        job_digest,
        source,
        destination,
        time,
        receiver_time,
        full_size,
    })
}

#[test]
fn echo_is_returned_once_with_its_padding_and_renews_nothing() {
    let ([mut engine, _], now) = (create_engines(), create_time(10));
    let request = encode_padded_message(&ProbeMessage::Echo, 8948);
    let (connection, answer) = accept_frame(&mut engine, now, &request);
    assert_eq!(answer.unwrap().get_length(), request.get_length());
    assert!(deliver_frame(&mut engine, now, connection, &request).is_none());
    assert_eq!(get_heard_time(&engine), None);
}

#[test]
fn both_ends_are_heard_if_only_one_dials() {
    let mut engines = create_engines();
    run_probe(&mut engines);
    assert_eq!(engines.each_ref().map(get_heard_time), [10, 20].map(create_time).map(Some));
    assert!(has_fact(&engines[1]));
}

#[test]
fn replayed_or_reflected_message_renews_nothing_and_adds_no_fact() {
    let recorded = run_probe(&mut create_engines()).each_ref().map(add_fact);
    for (index, peer) in [(0, 3), (1, 0)] {
        let (mut engines, mut now) = (create_engines(), create_time(1000));
        let engine = &mut engines[index];
        for (first, second) in recorded.iter().flat_map(|first| recorded.iter().map(move |second| (first, second))) {
            let (accepted, reply) = accept_frame(engine, now, first);
            deliver_frame(engine, now, accepted, second);
            let (dialed, _) = (0..20)
                .find_map(|_| {
                    now = now + Duration::from_millis(200);
                    dial_probe(engine, now, peer)
                })
                .unwrap();
            deliver_frame(engine, now, dialed, reply.as_ref().unwrap_or(second));
            assert_eq!((get_heard_time(engine), has_fact(engine)), (None, false));
        }
    }
}

#[test]
fn request_of_another_job_version_or_relay_is_ignored() {
    let [_, mut engine] = create_engines();
    let (version, digest) = (PROTOCOL_VERSION, engine.context.job_digest);
    let mut is_answered =
        |header| accept_frame(&mut engine, create_time(10), &create_request(header, Time(1), None)).1.is_some();
    for header in [
        (version + 1, digest, 0, 3),
        (version, !digest, 0, 3),
        (version, digest, 0, 2),
        (version, digest, 2, 3),
        (version, digest, 9, 3),
    ] {
        assert!(!is_answered(header), "{header:?}");
    }
    assert!(is_answered((version, digest, 0, 3)));
}

#[test]
fn recorded_requests_hold_a_bounded_number_of_connections_and_do_not_stop_probes() {
    let [_, mut engine] = create_engines();
    let (header, mut dial_count) = ((PROTOCOL_VERSION, engine.context.job_digest, 0, 3), 0);
    for index in 0..4 * MAX_PROBE_COUNT as u64 {
        let (now, full_size) = (create_time(index), (index % 50 > 0).then_some(Direction::Inbound));
        accept_frame(&mut engine, now, &create_request(header, Time(index), full_size));
        dial_count += u32::from(dial_probe(&mut engine, now, 0).is_some());
        assert!(engine.prober.probes.len() <= MAX_PROBE_COUNT);
    }
    assert!(dial_count >= 4, "{dial_count} probes in 4 s");
    assert_eq!(get_heard_time(&engine), None);
}

/// The handshake with a forwarded port takes no time, and the exchange takes two round trips of 250 ms.
#[test]
fn probe_through_a_forwarded_port_outlives_the_next_probes() {
    for earlier_exchange_milliseconds in [None, Some(90)] {
        let [mut dialer, mut acceptor] = create_engines();
        for (start, duration) in
            earlier_exchange_milliseconds.map(|duration| (10, duration)).into_iter().chain([(5000, 500)])
        {
            let mut dials =
                (start..start + 2000).filter_map(|time| Some((time, dial_probe(&mut dialer, create_time(time), 3)?)));
            let (send_time, (connection, request)) = dials.next().unwrap();
            (send_time + 1..send_time + duration).for_each(|time| _ = dial_probe(&mut dialer, create_time(time), 3));
            acceptor.handle_timeout(create_time(send_time));
            let (_, answer) = accept_frame(&mut acceptor, create_time(send_time + duration / 4), &request);
            deliver_frame(&mut dialer, create_time(send_time + duration), connection, &answer.unwrap());
            assert_eq!(get_heard_time(&dialer), Some(create_time(send_time)), "{earlier_exchange_milliseconds:?}");
        }
    }
}
