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
                acknowledged_bytes: 0,
                congestion_window: 100_000,
                has_window_scaling: true,
                has_unsent_bytes,
                buffer_wait,
                delivery_rate: 0,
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

#[test]
fn one_fast_stream_shows_spare_streams_until_it_is_old_or_packets_are_lost() {
    let mut context = Context::create_example();
    let (mut estimate, mut transport) = (LinkEstimate::new(&context, 1), LinkTransport::new(&context, 1));
    assert!(!transport.has_spare_streams(100, 1e9));
    for delivery_rate in [40_000_000, 10_000_000] {
        transport.record_tcp_sample(Some(TcpSample {
            acknowledged_bytes: 0,
            congestion_window: 2_000_000,
            has_window_scaling: true,
            has_unsent_bytes: true,
            buffer_wait: Duration::ZERO,
            delivery_rate,
            congestion_control: CongestionControl::Bbr,
        }));
    }
    assert_eq!([25, 100].map(|stream_count| transport.has_spare_streams(stream_count, 1e9)), [false, true]);
    transport.loss_hold_count = 1;
    assert!(!transport.has_spare_streams(100, 1e9));
    transport.loss_hold_count = 0;
    (0..70).for_each(|_| transport.sample_streams(Time(0), &mut context, &mut estimate, &mut []));
    assert!(!transport.has_spare_streams(100, 1e9));
}

#[test]
fn udp_traffic_in_each_direction_selects_its_quic_window() {
    let list_udp_directions = |setting, input_age: Option<Duration>| {
        let mut context = Context::create_example();
        std::sync::Arc::make_mut(&mut context.job).bulk_transport = setting;
        let (mut estimate, mut transport) = (LinkEstimate::new(&context, 1), LinkTransport::new(&context, 1));
        if input_age.is_some() {
            transport.record_udp_input(Time(0));
        }
        let now = Time(0) + input_age.unwrap_or(UPDATE_INTERVAL);
        transport.update_protocol(now, &mut context, &mut estimate, &mut [Peer::new(2)], false, || 0);
        let UdpTraffic { is_outbound, is_inbound } = estimate.get_udp_traffic();
        [is_outbound, is_inbound]
    };
    assert_eq!(list_udp_directions(BulkTransport::Udp, None), [true, false]);
    assert_eq!(list_udp_directions(BulkTransport::Auto, None), [false, false]);
    assert_eq!(list_udp_directions(BulkTransport::Auto, Some(UDP_INPUT_HOLD_DURATION / 2)), [false, true]);
    assert_eq!(list_udp_directions(BulkTransport::Auto, Some(UDP_INPUT_HOLD_DURATION)), [false, false]);
}

#[test]
fn loss_based_tcp_has_long_chunks_only_with_large_windows_and_without_losses() {
    let compute_length = |congestion_window, is_busy: bool, lost| {
        let mut context = Context::create_example();
        let (estimate, mut peer) = (LinkEstimate::new(&context, 1), Peer::new(2));
        let mut transport = LinkTransport::new(&context, 1);
        let heartbeat = PeerHeartbeat { sources: vec![peer.describe_source(Time(0), false)], ..Default::default() };
        peer.handle_heartbeat(Time(0), &mut context, &estimate, heartbeat).unwrap();
        let ([connection, unused_connection], streams) =
            ([(); 2].map(|()| context.table.add_connection(Role::Answered)), peer.get_streams_mut());
        streams.add_stream(Time(0), connection, 0, false);
        streams.add_stream(Time(0), unused_connection, 2, false);
        if is_busy {
            streams.send_frame(Time(0), &mut context, connection, create_padding(400_000), None);
        }
        let tcp = Some(TcpSample {
            acknowledged_bytes: 0,
            congestion_window,
            has_window_scaling: true,
            has_unsent_bytes: false,
            buffer_wait: Duration::ZERO,
            delivery_rate: 0,
            congestion_control: CongestionControl::LossBased,
        });
        streams.record_sample(connection, TransportSample { sent_packet_count: 0, lost_packet_count: 0, tcp });
        transport.record_tcp_sample(tcp);
        transport.loss.add_period(PacketCounts { sent: 1_000_000, lost });
        transport.compute_max_chunk_length(&context, &estimate, &[peer])
    };
    let short_length = BIG_PACKET_LENGTH as u64;
    assert_eq!([0, 1, 2].map(|lost| compute_length(1_600_000, true, lost)), [1_600_000, 1_600_000, short_length]);
    assert_eq!([compute_length(100_000, true, 0), compute_length(1_600_000, false, 0)], [short_length; 2]);
}
