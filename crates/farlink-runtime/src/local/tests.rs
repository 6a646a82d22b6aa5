//! Tests that need altered contacts or a paused rank. `tests/endpoint.rs` covers the public interface.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::sync::mpsc;

use farlink_codec::Layout;
use farlink_config::{Job, Secret};
use farlink_proto::{Cause, ContactTable, SendMode};
use socket2::{Domain, Socket, Type};

use super::*;
use crate::Completion;

const FAILURE_TIMEOUT: Duration = Duration::from_secs(3);
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// The ranks of one site, before they start.
struct Site {
    options: Vec<JoinOptions>,
    listeners: Vec<Listeners>,
}

impl Site {
    /// Puts each rank on the host with the given number.
    fn bind_ranks(hosts: &[u32]) -> Self {
        let mut job = Job { failure_timeout: FAILURE_TIMEOUT, ..Job::new("test", "job.secret") };
        job.add_site("ocean", hosts.len() as u32);
        let (job, secret) = (Arc::new(job), Secret::generate());
        let create_options = |(rank, host): (u32, &u32)| JoinOptions {
            host_name: Some(host.to_string()),
            local_addresses: Some(vec![Ipv4Addr::LOCALHOST.into()]),
            ..JoinOptions::new(job.clone(), secret.clone(), rank)
        };
        let options: Vec<_> = (0..).zip(hosts).map(create_options).collect();
        Self { listeners: options.iter().map(|options| Listeners::bind_sockets(options).unwrap()).collect(), options }
    }

    fn start_ranks(self) -> Vec<LocalEndpoint> {
        self.start_with_contacts(ContactTable::MAX_COMPLETE_LENGTH)
    }

    fn start_with_contacts(self, max_complete_length: usize) -> Vec<LocalEndpoint> {
        let table = ContactTable::new(0, self.listeners.iter().map(Listeners::encode_contact).collect());
        let start = |(options, listeners): (&JoinOptions, _)| {
            let contacts = table.select_contacts(options.rank, max_complete_length);
            LocalEndpoint::start_endpoint(options, listeners, &contacts, Arc::default())
        };
        self.options.iter().zip(self.listeners).map(start).collect::<io::Result<_>>().unwrap()
    }
}

fn post_send(endpoint: &LocalEndpoint, destination: u32, layout: Layout, payload: Vec<u8>) -> Request {
    let (mode, buffer) = (SendMode::Standard, Box::new(payload));
    endpoint.post_send(SendRequest { destination, context: 0, tag: 0, layout, mode, buffer })
}

fn post_receive(endpoint: &LocalEndpoint, source: u32) -> Request {
    let (request, pattern) = (Request::new(), Pattern { source: Some(source), context: 0, tag: None });
    let receive = ReceiveRequest { pattern, group: None, gate: None, buffer: Box::new(Vec::<u8>::new()) };
    endpoint.post_receive(receive, Target::Request(request.clone()));
    request
}

#[track_caller]
fn wait_result(endpoint: &LocalEndpoint, request: &Request) -> Result<Vec<u8>, Error> {
    let deadline = Instant::now() + TEST_TIMEOUT;
    assert!(endpoint.wait_until(Some(deadline), || request.is_complete()) && Instant::now() < deadline);
    let Completion { result, buffer, .. } = request.take_completion().unwrap();
    result.map(|_| *buffer.downcast().unwrap())
}

#[track_caller]
fn assert_delivery(endpoints: &[LocalEndpoint], source: u32, destination: u32) {
    post_send(&endpoints[source as usize], destination, Layout::BYTES, vec![7]);
    let receiver = &endpoints[destination as usize];
    assert_eq!(wait_result(receiver, &post_receive(receiver, source)), Ok(vec![7]));
}

#[test]
fn sender_converts_values_that_span_fragments() {
    let mut site = Site::bind_ranks(&[0, 0, 1]);
    site.listeners[0].contact.is_big_endian ^= true;
    let endpoints = site.start_ranks();
    let layout = Layout::sequence([1, 8, 4, 2].map(Layout::primitive)).unwrap();
    let encode = |count: u64, is_swapped: bool| -> Vec<u8> {
        let fields = (0..count).flat_map(|index| [1, 8, 4, 2].map(|width| (index, width)));
        let encode_field = |(index, width): (u64, usize)| {
            let mut bytes = index.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes()[..width].to_vec();
            if is_swapped {
                bytes.reverse();
            }
            bytes
        };
        fields.flat_map(encode_field).collect()
    };
    for (source, destination, is_swapped) in [(0, 1, true), (2, 0, true), (1, 2, false), (0, 0, false)] {
        for count in [1, 5_000, 100_000] {
            post_send(&endpoints[source as usize], destination, layout.clone(), encode(count, false));
            let receiver = &endpoints[destination as usize];
            assert!(wait_result(receiver, &post_receive(receiver, source)).unwrap() == encode(count, is_swapped));
        }
    }
}

/// Returns a listener on `address`, whose port other loopback addresses may share.
fn bind_shared_port(address: Ipv4Addr, port: u16) -> Socket {
    let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None).unwrap();
    socket.set_reuse_port(true).unwrap();
    socket.bind(&std::net::SocketAddr::from((address, port)).into()).unwrap();
    socket.listen(128).unwrap();
    socket
}

#[test]
fn dialer_skips_addresses_of_wrong_silent_and_absent_processes() {
    let mut site = Site::bind_ranks(&[0, 1, 2]);
    let [wrong, silent, absent, correct] = [2, 3, 4, 5].map(|host| Ipv4Addr::new(127, 0, 0, host));
    // Ranks 1 and 2 have the same port, and rank 1 lists rank 2's address first, as with a duplicate bridge address.
    site.listeners[1].tcp = bind_shared_port(correct, 0);
    let port = site.listeners[1].tcp.local_addr().unwrap().as_socket().unwrap().port();
    site.listeners[2].tcp = bind_shared_port(wrong, port);
    let _silent_listener = bind_shared_port(silent, port);
    for (rank, addresses) in [(1, vec![wrong, silent, absent, correct]), (2, vec![wrong])] {
        site.listeners[rank].contact.port = port;
        site.listeners[rank].contact.addresses = addresses.into_iter().map(Into::into).collect();
    }
    let endpoints = site.start_ranks();
    for (source, destination) in [(0, 1), (0, 2), (2, 1), (1, 0)] {
        assert_delivery(&endpoints, source, destination);
    }
}

#[test]
fn process_with_another_secret_gets_no_message() {
    for hosts in [[0, 0], [0, 1]] {
        let mut site = Site::bind_ranks(&hosts);
        site.options[1].secret = Secret::generate();
        let endpoints = site.start_ranks();
        let (receive, send) = (post_receive(&endpoints[1], 0), post_send(&endpoints[0], 1, Layout::BYTES, vec![1]));
        assert!(matches!(wait_result(&endpoints[0], &send), Err(Error::Failed(_))));
        assert!(matches!(wait_result(&endpoints[1], &receive), Err(Error::Failed(_))));
    }
}

#[test]
fn acceptor_closes_connections_without_a_valid_proof() {
    let site = Site::bind_ranks(&[0, 1]);
    let address = (Ipv4Addr::LOCALHOST, site.listeners[1].contact.port);
    let endpoints = site.start_ranks();
    let connect = || {
        let stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
        stream
    };
    // Zeros are a hello from rank 0 and an invalid proof. The answer is the challenge, without a confirmation.
    let (mut stream, mut answer) = (connect(), Vec::new());
    stream.write_all(&[0; 26 + 32]).unwrap();
    assert_eq!(stream.read_to_end(&mut answer).unwrap(), 48);
    let idle_streams: Vec<_> = (0..2 * SPARE_HANDSHAKE_COUNT).map(|_| connect()).collect();
    assert_eq!((&idle_streams[0]).read(&mut [0]).unwrap(), 0);
    assert_delivery(&endpoints, 0, 1);
}

/// Runs `body` while `endpoints` can make no progress.
fn run_while_paused(endpoints: &[LocalEndpoint], body: impl FnOnce()) {
    let _locks: Vec<_> = endpoints.iter().map(|endpoint| endpoint.shared.lock_state()).collect();
    body();
}

#[test]
fn rank_finds_a_contact_that_join_did_not_give_it() {
    let hosts: Vec<_> = (0..40).map(|rank| rank / 4).collect();
    let endpoints = Site::bind_ranks(&hosts).start_with_contacts(0);
    (1..40).for_each(|destination| assert_delivery(&endpoints, 0, destination));
    // Rank 1 knows ranks 9 and 17, which are the nearest to rank 13. They have exited, so they cannot tell it.
    [9, 17].into_iter().for_each(|rank| endpoints[rank].stop_endpoint());
    assert_delivery(&endpoints, 1, 13);
}

#[test]
fn short_pause_is_no_failure() {
    let endpoints = Site::bind_ranks(&[0, 0, 1, 1]).start_ranks();
    let receive = post_receive(&endpoints[0], 1);
    run_while_paused(&endpoints[1..3], || thread::sleep(FAILURE_TIMEOUT / 2));
    assert!(!endpoints[0].wait_until(Some(Instant::now() + FAILURE_TIMEOUT), || receive.is_complete()));
    for (source, destination) in [(0, 1), (2, 3), (1, 2)] {
        assert_delivery(&endpoints, source, destination);
    }
}

#[test]
fn long_pause_fails_both_sides_and_no_other_pair() {
    let endpoints = Site::bind_ranks(&[0, 0, 1, 1, 2, 2]).start_ranks();
    (0..6).for_each(|rank| assert_delivery(&endpoints, rank, (rank + 1) % 6));
    let paused_receives = [1, 2].map(|rank| post_receive(&endpoints[rank], 4));
    run_while_paused(&endpoints[1..3], || {
        let start = Instant::now();
        for (rank, paused_rank) in [(0, 1), (3, 2), (3, 1), (4, 1), (4, 2), (5, 1), (5, 2), (0, 2)] {
            let cause = Cause::Unreachable { source: 0, destination: paused_rank, timeout: FAILURE_TIMEOUT };
            let result = wait_result(&endpoints[rank], &post_receive(&endpoints[rank], paused_rank));
            assert_eq!(result, Err(Error::Failed(cause.into())));
        }
        assert!(start.elapsed() >= FAILURE_TIMEOUT);
    });
    for (rank, receive) in [1, 2].into_iter().zip(&paused_receives) {
        assert!(matches!(wait_result(&endpoints[rank], receive), Err(Error::Failed(_))));
    }
    for (source, destination) in [(0, 3), (3, 4), (5, 0), (4, 0)] {
        assert_delivery(&endpoints, source, destination);
    }
}

#[test]
fn death_during_a_transfer_fails_the_other_side_and_finalize() {
    for (hosts, is_sender_dead) in [([0, 0], true), ([0, 0], false), ([0, 1], true), ([0, 1], false)] {
        let mut endpoints = Site::bind_ranks(&hosts).start_ranks();
        let (started, transfer_started) = mpsc::channel();
        let buffer = Box::new(EndlessBuffer(started));
        let (layout, mode) = (Layout::BYTES, SendMode::Standard);
        let (pattern, request) = (Pattern { source: Some(0), context: 0, tag: None }, Request::new());
        let receive = ReceiveRequest { pattern, group: None, gate: None, buffer };
        endpoints[1].post_receive(receive, Target::Request(request.clone()));
        let buffer = Box::new(EndlessBuffer(mpsc::channel().0));
        let send = endpoints[0].post_send(SendRequest { destination: 1, context: 0, tag: 0, layout, mode, buffer });
        transfer_started.recv_timeout(TEST_TIMEOUT).unwrap();
        drop(endpoints.remove(usize::from(!is_sender_dead)));
        let error = wait_result(&endpoints[0], if is_sender_dead { &request } else { &send }).unwrap_err();
        assert!(error.to_string().starts_with(&format!("rank {} ended", u32::from(!is_sender_dead))), "{error}");
        endpoints[0].begin_finalize();
        endpoints[0].wait_until(Some(Instant::now() + TEST_TIMEOUT), || endpoints[0].get_finalize_report().is_some());
        assert_eq!(endpoints[0].get_finalize_report().unwrap().error, Some(error));
    }
}

/// A message of 2^60 bytes, which reports its first write.
struct EndlessBuffer(mpsc::Sender<()>);

impl farlink_proto::SendBuffer for EndlessBuffer {
    fn get_length(&self) -> u64 {
        1 << 60
    }

    fn read_range(&self, _offset: u64, _destination: &mut [u8]) {}
}

impl ReceiveBuffer for EndlessBuffer {
    fn get_capacity(&self) -> u64 {
        1 << 60
    }

    fn write_range(&mut self, offset: u64, _source: &[u8]) {
        if offset == 0 {
            self.0.send(()).unwrap();
        }
    }
}

#[test]
fn ranks_that_exit_as_soon_as_they_have_finalized_cause_no_error() {
    for _ in 0..10 {
        let endpoints = Site::bind_ranks(&(0..24).map(|rank| rank / 8).collect::<Vec<_>>()).start_ranks();
        thread::scope(|scope| {
            for (rank, endpoint) in (0..).zip(endpoints) {
                scope.spawn(move || {
                    post_send(&endpoint, (rank + 7) % 24, Layout::BYTES, vec![1; 200_000]);
                    wait_result(&endpoint, &post_receive(&endpoint, (rank + 17) % 24)).unwrap();
                    endpoint.begin_finalize();
                    let deadline = Instant::now() + TEST_TIMEOUT;
                    assert!(endpoint.wait_until(Some(deadline), || endpoint.get_finalize_report().is_some()));
                    assert!(Instant::now() < deadline);
                    assert_eq!(endpoint.get_finalize_report().unwrap().error, None);
                });
            }
        });
    }
}
