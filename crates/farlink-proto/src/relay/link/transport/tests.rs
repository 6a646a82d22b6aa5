//! What counts as a shortage of streams.

use super::*;
use crate::TransportSample;
use crate::relay::context::Role;
use crate::relay::link::sender::create_padding;
use crate::wire::hop::PeerHeartbeat;

#[test]
fn bytes_that_tcp_does_not_hold_back_are_no_shortage() {
    for (has_unsent_bytes, wait_milliseconds, expected) in [(false, 0, false), (true, 0, true), (false, 50, true)] {
        let mut context = Context::create_example();
        let (estimate, mut peer) = (LinkEstimate::new(&context, 1), Peer::new(2));
        let heartbeat = PeerHeartbeat { sources: vec![peer.describe_source(Time(0), false)], ..Default::default() };
        peer.handle_heartbeat(Time(0), &mut context, &estimate, heartbeat).unwrap();
        let (connection, streams) = (context.table.add_connection(Role::Answered), peer.get_streams_mut());
        streams.add_stream(Time(0), connection, 0, false);
        streams.send_frame(Time(0), &mut context, connection, create_padding(400_000), None);
        for buffer_wait in [0, wait_milliseconds].map(Duration::from_millis) {
            let tcp = Some(TcpSample {
                congestion_window: 100_000,
                has_window_scaling: true,
                has_unsent_bytes,
                buffer_wait,
                congestion_control: CongestionControl::LossBased,
            });
            streams.record_sample(connection, TransportSample { sent_packet_count: 0, lost_packet_count: 0, tcp });
        }
        assert_eq!(has_shortage(&context, &estimate, &[peer], false), expected);
    }
}

#[test]
fn slow_start_doubles_no_streams() {
    let round_duration = Duration::from_millis(60);
    for (gain, expected) in [(2.0_f64, false), (1.0, true)] {
        let mut count = StreamCount::new(64);
        for round in 0..20 {
            count.record_shortage(Time(0) + round * round_duration, round_duration, gain.powi(round as i32), true, 2);
        }
        assert_eq!(count.has_doubled(), expected);
    }
}
