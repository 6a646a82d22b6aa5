//! The statements of `docs/security.md` that need whole processes.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, ToSocketAddrs};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use farlink_codec::{ByteOrder, Layout};
use farlink_config::{Address, BulkTransport};
use farlink_net::MAX_HANDSHAKE_COUNT;
use socket2::{Domain, SockRef, Socket, Type};

use crate::fixture::{Deployment, TEST_TIMEOUT, assert_contains, expect_output, wait_until};
use crate::ranks::{Rank, create_payload, join_ranks};

/// Forwards connections to `target`. The bytes of each connection and direction pass through a clone of `filter`.
pub fn start_proxy(target: Address, filter: impl FnMut(&mut [u8]) + Clone + Send + 'static) -> Address {
    start_proxy_with_segment_size(target, 0, filter)
}

/// Like `start_proxy`, with a `TCP_MAXSEG` on both sides. A `segment_size` of 0 is the kernel's default.
pub fn start_proxy_with_segment_size(
    target: Address,
    segment_size: u32,
    filter: impl FnMut(&mut [u8]) + Clone + Send + 'static,
) -> Address {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    SockRef::from(&listener).set_tcp_mss(segment_size).unwrap();
    let target = target.to_socket_addrs().unwrap().next().unwrap();
    let address = listener.local_addr().unwrap().into();
    let start_copy = move |mut source: TcpStream, mut destination: TcpStream| {
        let mut filter = filter.clone();
        std::thread::spawn(move || {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(length @ 1..) = source.read(&mut buffer) {
                filter(&mut buffer[..length]);
                if destination.write_all(&buffer[..length]).is_err() {
                    break;
                }
            }
            let _ = destination.shutdown(std::net::Shutdown::Both);
        });
    };
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let socket = Socket::new(Domain::for_address(target), Type::STREAM, None).unwrap();
            socket.set_tcp_mss(segment_size).unwrap();
            let Ok(server) = socket.connect(&target.into()).map(|()| TcpStream::from(socket)) else { continue };
            start_copy(client.try_clone().unwrap(), server.try_clone().unwrap());
            start_copy(server, client);
        }
    });
    address
}

/// Returns a filter that changes the last byte of each ciphertext, while it can decrement `remaining_count`.
pub fn create_tampering_filter(remaining_count: Arc<AtomicU64>) -> impl FnMut(&mut [u8]) + Clone {
    let (mut header, mut missing_length, mut is_section) = (Vec::new(), 0, false);
    move |bytes| {
        for byte in bytes {
            if missing_length > 0 {
                missing_length -= 1;
                let decrement = || remaining_count.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1));
                *byte ^= u8::from(missing_length == 0 && is_section && decrement().is_ok());
                continue;
            }
            header.push(*byte);
            (missing_length, is_section) = match header[..] {
                [0xf0, a, b, c, d] => (u32::from_be_bytes([a, b, c, d]), true),
                [_, _, _, c, d] => (u32::from_be_bytes([0, 0, c, d]), false),
                _ => continue,
            };
            header.clear();
        }
    }
}

/// The ciphertext crosses both relays with either transport, or is opened by the second for another byte order.
#[test]
fn changed_ciphertext_is_resent_and_never_delivered() {
    let cases = [
        (BulkTransport::Tcp, ByteOrder::Little),
        (BulkTransport::Tcp, ByteOrder::Big),
        (BulkTransport::Udp, ByteOrder::Little),
    ];
    for (bulk_transport, byte_order) in cases {
        let mut deployment = Deployment::new([1, 1], [1, 1]);
        (deployment.job.compression, deployment.job.bulk_transport) = (false, bulk_transport);
        let (relay, remaining_count) = (&mut deployment.job.relays[0], Arc::new(AtomicU64::new(0)));
        relay.lan_listen = Some(relay.lan_address.clone());
        relay.lan_address = start_proxy(relay.lan_address.clone(), create_tampering_filter(remaining_count.clone()));
        let _relays = deployment.start_relays();
        let ranks = [(0, ByteOrder::Little), (1, byte_order)]
            .map(|(index, order)| Rank::start_with_byte_order(&deployment, index, order));
        ranks.iter().for_each(Rank::wait_for_join);
        let mut expected = create_payload();
        expected.chunks_mut(8).filter(|_| byte_order == ByteOrder::Big).for_each(<[u8]>::reverse);
        // Chunks are too short to be sealed until the relays have measured the link.
        wait_until(|| {
            remaining_count.store(2, Relaxed);
            assert!(ranks[0].transfer_values(&ranks[1], Layout::primitive(8)) == expected);
            remaining_count.load(Relaxed) == 0 && ranks[1].count_corrupt_frames() > 0
        });
    }
}

#[test]
fn no_connection_of_a_relay_shows_payload_status_or_the_secret() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    deployment.job.compression = false;
    deployment.job.links[0].max_rate = "20 Mbps".parse().ok();
    let record = Arc::new(Mutex::new(Vec::new()));
    let shared_record = record.clone();
    let append_bytes = move |bytes: &mut [u8]| shared_record.lock().unwrap().extend_from_slice(bytes);
    for relay in &mut deployment.job.relays {
        for (address, listen) in
            [(&mut relay.lan_address, &mut relay.lan_listen), (&mut relay.wan_address, &mut relay.wan_listen)]
        {
            *listen = Some(address.clone());
            *address = start_proxy(address.clone(), append_bytes.clone());
        }
    }
    let _relays = deployment.start_relays();
    let ranks = join_ranks(&deployment);
    ranks[0].transfer_message(&ranks[1]);
    deployment.run_command(&["drain", "--name", "ocean-1"], 0);
    deployment.wait_for_report("operator request");

    let (record, payload) = (record.lock().unwrap().clone(), create_payload());
    assert!(record.len() > 3 * payload.len(), "the message bypassed a proxy");
    for text in [&payload[..16], b"operator request", &deployment.secret.as_bytes()[..16]] {
        assert!(!record.windows(text.len()).any(|window| window == text), "{text:?} is readable");
    }
}

#[test]
fn unauthenticated_connections_are_bounded_expire_and_leave_a_run_alone() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let relays = deployment.start_relays();
    let ranks = join_ranks(&deployment);
    let start_time = Instant::now();
    let address = &deployment.job.relays[0].wan_address;
    let clients: Vec<_> = (0..3 * MAX_HANDSHAKE_COUNT).map(|_| TcpStream::connect(address).unwrap()).collect();
    wait_until(|| relays[0].count_descriptors() > MAX_HANDSHAKE_COUNT);
    ranks[0].transfer_message(&ranks[1]);
    ranks[1].transfer_message(&ranks[0]);
    // The peer's connections and the relay's own descriptors are fewer than 128.
    assert!(relays[0].count_descriptors() < MAX_HANDSHAKE_COUNT + 128);
    for mut client in clients {
        client.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
        assert_eq!(client.read(&mut [0]).unwrap(), 0, "the relay sent a byte to a silent client");
    }
    let log = relays[0].read_log();
    assert!(start_time.elapsed() < Duration::from_secs(30) && log.lines().count() < 100, "{log}");
}

#[test]
fn secret_is_in_no_log_report_argument_or_environment() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let with_trace = ["env", "FARLINK_LOG=trace"];
    let options = ["--metrics", "0", "--statistics-file", "statistics", "--statistics-interval", "10ms"];
    let relay = deployment.start_wrapped_relay(&with_trace, &deployment.job, 0, &options);
    let default_relay = deployment.start_relay(1);
    let ranks = join_ranks(&deployment);
    ranks[0].transfer_message(&ranks[1]);

    let mut texts = vec![relay.fetch_metrics()];
    for arguments in [&["status"][..], &["status", "--json"], &["check", "--json"], &["check", "--offline"]] {
        texts.push(expect_output(deployment.create_command(&with_trace, &deployment.job, arguments), 0));
    }
    let mut exec = deployment.create_command(&with_trace, &deployment.job, &["exec", "--site", "ocean", "-n", "1"]);
    exec.env_clear().env("PATH", "/usr/bin:/bin");
    exec.args(["--", "sh", "-c", &format!("{}; env; cat /proc/$PPID/cmdline", crate::imitated_run::JOIN)]);
    texts.push(expect_output(exec, 0));
    assert_contains(texts.last().unwrap(), "FARLINK_SITE=ocean");
    texts.extend([relay.read_log(), fs::read_to_string(deployment.directory.path().join("statistics")).unwrap()]);

    let digits = fs::read_to_string(&deployment.job.secret_file).unwrap();
    let byte_list = format!("{:?}", deployment.secret.as_bytes());
    for text in texts {
        assert!(!text.to_lowercase().contains(&digits[..16]) && !text.contains(&byte_list[1..32]), "{text}");
    }
    assert!(!default_relay.read_log().contains("serving metrics"));
}
