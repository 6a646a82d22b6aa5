//! Real TCP through every backend. The delay line and the restrictions need root. For the packet emulator,
//! `unshare --map-root-user` and a usable `/dev/net/tun` suffice.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use farlink_scenario::LinkKind;
use farlink_testbed::{
    CompetingTraffic, Host, LinkSettings, Network, NetworkOptions, Restrictions, StripedTcpOptions, run_striped_tcp,
};
use nix::sys::socket::setsockopt;
use nix::sys::socket::sockopt::UdpGsoSegment;
use socket2::SockRef;

/// How long a connection must stay silent to count as blocked.
const SILENCE: Duration = Duration::from_millis(400);
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(30);
const ALL_KINDS: [LinkKind; 3] = [LinkKind::Emulator, LinkKind::DelayLine, LinkKind::Proxy];

fn create_link() -> LinkSettings {
    LinkSettings { rate: 200_000_000, delay: Duration::from_millis(5), ..LinkSettings::default() }
}

fn start_network(kind: LinkKind, link: LinkSettings) -> Network {
    let (force_proxy, uses_delay_line) = (kind == LinkKind::Proxy, kind == LinkKind::DelayLine);
    let options = NetworkOptions {
        gateway_counts: vec![2, 1, 0],
        link,
        force_proxy,
        uses_delay_line,
        ..NetworkOptions::default()
    };
    let network = Network::start(&options).unwrap();
    assert_eq!(network.get_backend().get_link_kind(), kind, "{:?}", network.get_backend());
    network
}

fn connect_hosts(network: &Network, client: Host, server: Host) -> [TcpStream; 2] {
    network.connect_hosts(client, server, 1).unwrap().remove(0)
}

fn receive_bytes(mut stream: &TcpStream, length: usize, timeout: Duration) -> Result<Vec<u8>, ErrorKind> {
    let mut bytes = vec![0; length];
    stream.set_read_timeout(Some(timeout)).unwrap();
    stream.read_exact(&mut bytes).map(|()| bytes).map_err(|error| error.kind())
}

#[track_caller]
fn assert_delivered([sender, receiver]: &[TcpStream; 2], length: usize) {
    let bytes: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
    let received = std::thread::scope(|scope| {
        scope.spawn(|| { sender }.write_all(&bytes).unwrap());
        receive_bytes(receiver, length, DELIVERY_TIMEOUT)
    });
    assert!(received == Ok(bytes), "received {:?} of {length} bytes", received.map(|bytes| bytes.len()));
}

#[track_caller]
fn assert_blocked([sender, receiver]: &[TcpStream; 2], length: usize) {
    { sender }.write_all(&vec![0; length]).unwrap();
    assert_eq!(receive_bytes(receiver, length, SILENCE), Err(ErrorKind::WouldBlock));
}

#[test]
fn exchange_is_never_faster_than_the_link() {
    for kind in ALL_KINDS {
        let network = start_network(kind, create_link());
        let options = StripedTcpOptions { bytes: 5_000_000, stream_count: 4, exchange_count: 1, ..Default::default() };
        let result = run_striped_tcp(&network, &options).unwrap();
        assert!(result.exchange_times[0] >= Duration::from_millis(205), "{:?}", result.exchange_times);
        assert!(result.control_latencies[0] >= Duration::from_millis(5));
        assert!(network.get_statistics().wire_bytes > 10_000_000);
    }
}

#[test]
fn stream_stays_intact_when_losses_split_offloaded_packets() {
    let network = start_network(LinkKind::Emulator, LinkSettings { loss: 0.03, rate: 1_000_000_000, ..create_link() });
    assert_delivered(&connect_hosts(&network, Host::Gateway(0), Host::Gateway(2)), 20_000_000);
    assert!(network.get_statistics().lost_packets > 20);
}

#[test]
fn cut_affects_one_site_pair_until_it_heals() {
    for kind in ALL_KINDS {
        let network = start_network(kind, create_link());
        let connection = connect_hosts(&network, Host::Site(0), Host::Site(1));
        network.set_link(0, 1, LinkSettings { is_cut: true, ..create_link() });
        assert_blocked(&connection, 1);
        assert_delivered(&connect_hosts(&network, Host::Site(0), Host::Site(2)), 1000);
        network.set_link(0, 1, create_link());
        assert_eq!(receive_bytes(&connection[1], 1, DELIVERY_TIMEOUT), Ok(vec![0]));
    }
}

#[test]
fn gateway_cut_spares_the_other_gateway() {
    for kind in [LinkKind::Emulator, LinkKind::Proxy] {
        let network = start_network(kind, create_link());
        let connection = connect_hosts(&network, Host::Gateway(0), Host::Gateway(2));
        network.set_access_link(Host::Gateway(0), Some(&LinkSettings { is_cut: true, ..create_link() }));
        assert_blocked(&connection, 1);
        assert_delivered(&connect_hosts(&network, Host::Gateway(1), Host::Gateway(2)), 1000);
    }
}

#[test]
fn access_link_limits_both_directions_of_its_gateway() {
    for kind in [LinkKind::Emulator, LinkKind::Proxy] {
        let network = start_network(kind, create_link());
        network.set_access_link(Host::Gateway(0), Some(&LinkSettings { rate: 16_000_000, ..create_link() }));
        for [source, destination] in [[0, 2], [2, 0]] {
            let connection = connect_hosts(&network, Host::Gateway(source), Host::Gateway(destination));
            let start = Instant::now();
            assert_delivered(&connection, 500_000);
            assert!(start.elapsed() >= Duration::from_millis(260), "{:?}", start.elapsed());
        }
    }
}

#[test]
fn size_limit_blocks_only_large_packets() {
    for kind in ALL_KINDS {
        let network = start_network(kind, LinkSettings { max_packet_size: Some(1500), ..create_link() });
        let connection = connect_hosts(&network, Host::Site(0), Host::Site(1));
        assert_delivered(&connection, 1000);
        assert_blocked(&connection, 5000);
    }
}

#[test]
fn forgotten_connections_stay_silent_and_new_ones_work() {
    for kind in [LinkKind::Emulator, LinkKind::Proxy] {
        let network = start_network(kind, create_link());
        for _ in 0..2 {
            let connection = connect_hosts(&network, Host::Site(0), Host::Site(1));
            assert_delivered(&connection, 1000);
            network.forget_connections(0, 1);
            assert_blocked(&connection, 1);
        }
    }
}

#[test]
fn host_without_power_sends_no_reset_and_restarts_without_connections() {
    for kind in [LinkKind::Emulator, LinkKind::DelayLine] {
        verify_power_loss(&start_network(kind, create_link()));
    }
}

fn verify_power_loss(network: &Network) {
    let gateway = Host::Gateway(0);
    let [wan_peer, wan_end] = connect_hosts(network, Host::Gateway(2), gateway);
    let address = (network.get_lan_address(gateway), 7400);
    let listener = network.run_on_host(gateway, || std::net::TcpListener::bind(address)).unwrap();
    let lan_peer = network.run_on_host(Host::Site(0), || TcpStream::connect(address)).unwrap();
    let lan_end = listener.accept().unwrap();

    network.power_off(gateway).unwrap();
    drop((wan_end, lan_end, listener));
    for mut peer in [&wan_peer, &lan_peer] {
        peer.write_all(&[0]).unwrap();
        assert_eq!(receive_bytes(peer, 1, SILENCE), Err(ErrorKind::WouldBlock));
    }
    let dial_gateway = || TcpStream::connect_timeout(&(network.get_wan_address(gateway), 7401).into(), SILENCE);
    assert_eq!(network.run_on_host(Host::Gateway(2), dial_gateway).unwrap_err().kind(), ErrorKind::TimedOut);
    network.power_on(gateway).unwrap();
    for peer in [&wan_peer, &lan_peer] {
        assert_eq!(receive_bytes(peer, 1, DELIVERY_TIMEOUT), Err(ErrorKind::ConnectionReset));
    }
}

#[test]
fn competing_traffic_uses_the_link() {
    let network = Arc::new(start_network(LinkKind::Emulator, create_link()));
    let _traffic = CompetingTraffic::start(network.clone(), Host::Site(0), Host::Site(1), 50_000_000);
    let deadline = Instant::now() + DELIVERY_TIMEOUT;
    while network.get_received_bytes(Host::Site(1)) < 2_000_000 {
        assert!(Instant::now() < deadline, "received {} bytes", network.get_received_bytes(Host::Site(1)));
        std::thread::sleep(Duration::from_millis(10));
    }
    assert!(network.get_statistics().wire_bytes >= 2_000_000);
}

#[test]
fn offloaded_udp_datagrams_are_lost_one_by_one() {
    const DATAGRAM_SIZE: usize = 1200;
    let network = start_network(LinkKind::Emulator, LinkSettings { loss: 0.2, ..create_link() });
    let bind_socket = |host| network.run_on_host(host, || UdpSocket::bind((network.get_wan_address(host), 0))).unwrap();
    let [sender, receiver] = [Host::Site(0), Host::Site(1)].map(bind_socket);
    setsockopt(&sender, UdpGsoSegment, &(DATAGRAM_SIZE as i32)).unwrap();
    let batch: Vec<u8> = (0..40).flat_map(|index| [index; DATAGRAM_SIZE]).collect();
    sender.send_to(&batch, receiver.local_addr().unwrap()).unwrap();

    receiver.set_read_timeout(Some(DELIVERY_TIMEOUT)).unwrap();
    let mut indexes = Vec::new();
    while indexes.len() as u64 + network.get_statistics().lost_packets < 40 {
        let mut datagram = [0; 2 * DATAGRAM_SIZE];
        let length = receiver.recv(&mut datagram).unwrap();
        assert_eq!(datagram[..length], [datagram[0]; DATAGRAM_SIZE]);
        indexes.push(datagram[0]);
    }
    assert!((20..40).contains(&indexes.len()) && indexes.is_sorted_by(|first, second| first < second), "{indexes:?}");
}

/// The first packet takes 0.2 s on the link, and the whole write 3.9 s.
#[test]
fn proxy_delivers_a_long_write_packet_by_packet_on_a_slow_link() {
    let link = LinkSettings { rate: 64_000, ..create_link() };
    let options =
        NetworkOptions { gateway_counts: vec![1, 1], mtu: 1500, link, force_proxy: true, ..Default::default() };
    let network = Network::start(&options).unwrap();
    let [mut sender, receiver] = connect_hosts(&network, Host::Gateway(0), Host::Gateway(1));
    sender.write_all(&[0; 30_000]).unwrap();
    assert_eq!(receive_bytes(&receiver, 1, Duration::from_secs(2)), Ok(vec![0]));
    assert_eq!(receive_bytes(&receiver, 29_999, DELIVERY_TIMEOUT), Ok(vec![0; 29_999]));
}

/// The reset connection's bytes would occupy the link for 8 s.
#[test]
fn proxy_discards_the_unsent_bytes_of_a_reset_connection() {
    let link = LinkSettings { rate: 64_000, ..create_link() };
    let options =
        NetworkOptions { gateway_counts: vec![1, 1], mtu: 1500, link, force_proxy: true, ..Default::default() };
    let network = Network::start(&options).unwrap();
    let [mut sender, mut receiver] = connect_hosts(&network, Host::Gateway(0), Host::Gateway(1));
    let bytes: Vec<u8> = (0..60_000).map(|index| (index % 251) as u8).collect();
    sender.write_all(&bytes).unwrap();
    assert_eq!(receive_bytes(&receiver, 1, DELIVERY_TIMEOUT), Ok(vec![0]));
    SockRef::from(&sender).set_linger(Some(Duration::ZERO)).unwrap();
    drop(sender);
    let mut received = vec![0];
    receiver.read_to_end(&mut received).unwrap();
    assert!(received.len() < bytes.len() / 2 && bytes.starts_with(&received), "received {} bytes", received.len());
}

#[test]
fn paused_host_neither_sends_nor_receives_until_it_resumes() {
    for kind in [LinkKind::Emulator, LinkKind::DelayLine] {
        let network = start_network(kind, create_link());
        let gateways = [Host::Gateway(0), Host::Gateway(2)];
        let connections = [0, 1].map(|index| connect_hosts(&network, gateways[index], gateways[1 - index]));
        network.set_paused(gateways[0], true).unwrap();
        connections.iter().for_each(|connection| assert_blocked(connection, 1));
        network.set_paused(gateways[0], false).unwrap();
        for [_, receiver] in &connections {
            assert_eq!(receive_bytes(receiver, 1, DELIVERY_TIMEOUT), Ok(vec![0]));
        }
    }
}

/// 25 Gbps have several threads, if the machine has the cores.
#[test]
fn delay_line_charges_the_headers_of_every_wire_packet() {
    let network = start_network(LinkKind::DelayLine, LinkSettings { rate: 25_000_000_000, ..create_link() });
    for connection in network.connect_hosts(Host::Gateway(0), Host::Gateway(2), 8).unwrap() {
        assert_delivered(&connection, 1000 * 8948);
    }
    let statistics = network.get_statistics();
    assert!(statistics.wire_bytes >= 8000 * 9038 && statistics.delivered_packets >= 8000, "{statistics:?}");
    assert!(network.get_received_bytes(Host::Gateway(2)) >= 8000 * 8948);
}

/// At 1 Mbps a datagram takes 8.5 ms, so the queue of 45 ms overflows although the sender may be descheduled.
#[test]
fn delay_line_shares_one_finite_queue_among_hosts() {
    let network = start_network(LinkKind::DelayLine, LinkSettings { rate: 1_000_000, ..create_link() });
    let bind_socket = |host| network.run_on_host(host, || UdpSocket::bind((network.get_wan_address(host), 0))).unwrap();
    let [first, second, receiver] = [0, 1, 2].map(Host::Gateway).map(bind_socket);
    let start = Instant::now();
    for sender in [&first, &second].repeat(500) {
        sender.send_to(&[0; 1000], receiver.local_addr().unwrap()).unwrap();
    }
    receiver.set_read_timeout(Some(SILENCE)).unwrap();
    let mut received_count = 0;
    while received_count + network.get_statistics().overflow_packets < 1000 {
        assert!(start.elapsed() < DELIVERY_TIMEOUT, "received {received_count} datagrams");
        received_count += u64::from(receiver.recv(&mut [0; 1000]).is_ok());
        assert!(start.elapsed() >= Duration::from_micros(8528 * received_count), "{received_count} datagrams");
    }
    assert!((6..1000).contains(&received_count), "received {received_count} datagrams");
}

fn start_restricted_network(restrictions: Restrictions) -> Network {
    Network::start(&NetworkOptions { gateway_counts: vec![1, 1], restrictions, ..NetworkOptions::default() }).unwrap()
}

#[test]
fn unprivileged_gateways_are_separate_users_with_default_limits() {
    let network = start_restricted_network(Restrictions { is_unprivileged: true, ..Restrictions::default() });
    let script = "id -u; nice; cat /proc/sys/net/ipv4/tcp_rmem; grep CapEff /proc/self/status";
    let describe_process = |host| {
        let child = network.spawn_process(host, Command::new("sh").args(["-c", script]).stdout(Stdio::piped()));
        let output = String::from_utf8(child.unwrap().wait_with_output().unwrap().stdout).unwrap();
        output.split_once('\n').map(|(user, limits)| (user.to_owned(), limits.to_owned())).unwrap()
    };
    let [(first_user, limits), (second_user, _)] = [Host::Gateway(0), Host::Gateway(1)].map(describe_process);
    assert!(first_user != "0" && second_user != "0" && first_user != second_user, "{first_user}, {second_user}");
    let nice_value = rustix::process::getpriority_process(None).unwrap();
    assert_eq!(limits, format!("{nice_value}\n4096\t131072\t6291456\nCapEff:\t0000000000000002\n"));

    let create_pipe =
        |_| std::io::pipe().ok().filter(|(pipe, _)| rustix::pipe::fcntl_setpipe_size(pipe, 1 << 20).is_ok());
    let count_pipes = || Ok(Vec::from_iter((0..100).map_while(create_pipe)).len());
    let gateway = Host::Gateway(0);
    let pipe_count = network.run_on_host(gateway, || network.restrict_thread(gateway).and_then(|()| count_pipes()));
    assert!(matches!(pipe_count, Ok(1..=64)), "{pipe_count:?}");
}

#[test]
fn hosts_without_bbr_use_cubic_and_refuse_a_change() {
    let network = start_restricted_network(Restrictions { forbids_bbr: true, ..Restrictions::default() });
    let gateway = Host::Gateway(0);
    for stream in connect_hosts(&network, gateway, Host::Gateway(1)) {
        assert!(SockRef::from(&stream).tcp_congestion().unwrap().starts_with(b"cubic"));
        let select_bbr = || {
            network.restrict_thread(gateway)?;
            stream.set_nodelay(true)?;
            Ok(SockRef::from(&stream).set_tcp_congestion(b"bbr").map_err(|error| error.kind()))
        };
        assert_eq!(network.run_on_host(gateway, select_bbr).unwrap(), Err(ErrorKind::PermissionDenied));
    }
}
