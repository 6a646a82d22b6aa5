//! Tests that need altered contacts, a paused rank or a failing socket. `tests/endpoint.rs` covers the public interface.

mod bounded_work;
mod lan_faults;
mod resources;

use std::io::{Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;

use farlink_codec::Layout;
use farlink_config::{Job, Secret};
use farlink_proto::{Cause, ContactTable};
use socket2::{Domain, SockFilter, Socket, Type};

use super::contact::Contact;
use super::*;
use farlink_runtime_core::Completion;

const FAILURE_TIMEOUT: Duration = Duration::from_secs(3);
const HELLO_SIZE: usize = 184;
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// The ranks of one site, before they start.
struct Site {
    options: Vec<JoinOptions>,
    listeners: Vec<Listeners>,
    /// The ranks whose exits the relays know.
    reported_exits: Arc<Mutex<Vec<u32>>>,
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
        let listeners = options.iter().map(|options| Listeners::bind_sockets(options).unwrap()).collect();
        Self { listeners, options, reported_exits: Arc::default() }
    }

    fn set_failure_timeout(&mut self, failure_timeout: Duration) {
        let job = Arc::new(Job { failure_timeout, ..(*self.options[0].job).clone() });
        self.options.iter_mut().for_each(|options| options.job = job.clone());
    }

    fn start_ranks(self) -> Vec<LocalEndpoint> {
        self.start_with_contacts(ContactTable::MAX_COMPLETE_LENGTH)
    }

    fn start_with_contacts(self, max_complete_length: usize) -> Vec<LocalEndpoint> {
        self.start_with_edited_contacts(max_complete_length, |_, _, _| {})
    }

    /// `edit` gets a rank, another rank, and the contact that the first has of the second.
    fn start_with_edited_contacts(
        self,
        max_complete_length: usize,
        edit: impl Fn(u32, u32, &mut Contact),
    ) -> Vec<LocalEndpoint> {
        let table = ContactTable::new(0, self.listeners.iter().map(Listeners::encode_contact).collect());
        let start = |(options, listeners): (&JoinOptions, _)| {
            let mut contacts = table.select_contacts(options.rank, max_complete_length);
            for (rank, bytes) in &mut contacts.entries {
                let mut contact = postcard::from_bytes(bytes).unwrap();
                edit(options.rank, *rank, &mut contact);
                *bytes = postcard::to_stdvec(&contact).unwrap();
            }
            let (exits, budgets) = (self.reported_exits.clone(), MessageBudgets::new(&options.job));
            let lookup =
                Box::new(move |_: &[u32]| RelayAnswers { contacts: Vec::new(), excluded_ranks: exits.lock().clone() });
            LocalEndpoint::start_endpoint(options, listeners, &contacts, lookup, budgets, Arc::default())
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
fn rank_that_joins_among_dead_ranks_gets_a_contact_through_the_relays() {
    let site = Site::bind_ranks(&[0; 40]);
    let contacts = Vec::from_iter(site.listeners.iter().map(Listeners::encode_contact));
    let table = ContactTable::new(0, contacts.clone());
    let start = |(options, listeners): (&JoinOptions, _)| {
        let contacts = contacts.clone();
        let lookup = Box::new(move |ranks: &[u32]| {
            let contacts = Vec::from_iter(ranks.iter().map(|rank| (*rank, contacts[*rank as usize].clone())));
            RelayAnswers { contacts, excluded_ranks: Vec::new() }
        });
        LocalEndpoint::start_endpoint(
            options,
            listeners,
            &table.select_contacts(options.rank, 0),
            lookup,
            MessageBudgets::new(&options.job),
            Arc::default(),
        )
        .unwrap()
    };
    let survivors = site.options.iter().zip(site.listeners).filter(|(options, _)| [1, 13].contains(&options.rank));
    let endpoints = Vec::from_iter(Vec::from_iter(survivors).into_iter().map(start));
    post_send(&endpoints[0], 13, Layout::BYTES, vec![7]);
    assert_eq!(wait_result(&endpoints[1], &post_receive(&endpoints[1], 1)), Ok(vec![7]));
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
    site.listeners[1].tcp = bind_shared_port(correct, 0).into();
    let port = site.listeners[1].tcp.local_addr().unwrap().as_socket().unwrap().port();
    site.listeners[2].tcp = bind_shared_port(wrong, port).into();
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
fn rank_without_an_address_is_unreachable_and_not_exited() {
    let mut site = Site::bind_ranks(&[0, 1]);
    site.listeners.iter_mut().for_each(|listeners| listeners.contact.addresses.clear());
    let (start, endpoints) = (Instant::now(), site.start_ranks());
    let error = wait_result(&endpoints[0], &post_receive(&endpoints[0], 1)).unwrap_err();
    assert!(matches!(&error, Error::Failed(cause) if matches!(**cause, Cause::Unreachable { .. })), "{error}");
    assert!(start.elapsed() > FAILURE_TIMEOUT, "{:?}", start.elapsed());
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
    stream.write_all(&[0; HELLO_SIZE + 32]).unwrap();
    assert_eq!(stream.read_to_end(&mut answer).unwrap(), 48);
    let idle_streams: Vec<_> = (0..2 * SPARE_HANDSHAKE_COUNT).map(|_| connect()).collect();
    assert_eq!((&idle_streams[0]).read(&mut [0]).unwrap(), 0);
    assert_delivery(&endpoints, 0, 1);
}

/// Runs `body` while `endpoints` can make no progress.
fn run_while_paused(endpoints: &[LocalEndpoint], body: impl FnOnce()) {
    let _locks: Vec<_> = endpoints.iter().map(|endpoint| endpoint.core.lock_state()).collect();
    body();
}

#[test]
fn rank_finds_a_contact_that_join_did_not_give_it() {
    let hosts: Vec<_> = (0..40).map(|rank| rank / 4).collect();
    let endpoints = Site::bind_ranks(&hosts).start_with_contacts(0);
    (1..40).for_each(|destination| assert_delivery(&endpoints, 0, destination));
    endpoints.iter().for_each(LocalEndpoint::wait_for_contacts);
    (0..40).filter(|rank| ![1, 13].contains(rank)).for_each(|rank| endpoints[rank].stop_endpoint());
    assert_delivery(&endpoints, 1, 13);
}

/// The test acts as rank 1, which stalls before each of its two messages and after them.
#[test]
fn stalls_between_the_steps_of_a_handshake_do_not_add_up() {
    const STALL_DURATION: Duration = Duration::from_millis(2600);
    let mut site = Site::bind_ranks(&[0, 0]);
    let table = ContactTable::new(0, site.listeners.iter().map(Listeners::encode_contact).collect());
    let (options, listeners) = (&site.options[0], site.listeners.remove(0));
    let [own_contacts, peer_contacts] = [0, 1].map(|rank| table.select_contacts(rank, 2));
    let (lookup, budgets) = (Box::new(|_: &[u32]| RelayAnswers::default()), MessageBudgets::new(&options.job));
    let endpoint =
        LocalEndpoint::start_endpoint(options, listeners, &own_contacts, lookup, budgets, Arc::default()).unwrap();
    let receive = post_receive(&endpoint, 1);
    let mut socket = None;
    wait_until(|| {
        socket = site.listeners[0].unix.accept4(libc::SOCK_NONBLOCK).ok();
        socket.is_some()
    });
    let mut handshake = handshake::Handshake::start_acceptor(socket.unwrap().0, true);
    let directory = Directory::new(options.secret.clone(), 1, 0..2, &peer_contacts).unwrap();
    let stall = || assert!(!endpoint.wait_until(Some(Instant::now() + STALL_DURATION), || receive.is_complete()));
    loop {
        stall();
        if matches!(handshake.advance_handshake(&directory).unwrap(), handshake::Progress::Established) {
            break;
        }
    }
    stall();
    let error = wait_result(&endpoint, &receive).unwrap_err();
    assert!(matches!(&error, Error::Failed(cause) if matches!(**cause, Cause::Unreachable { .. })), "{error}");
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

/// Rank 0 reads messages of rank 1 and no answer to its probe, as when that answer is at the end of a full ring.
#[test]
fn messages_over_shared_memory_restart_the_timeout_of_a_probe() {
    // With a second host, rank 0 times rank 1 in both of its monitors.
    let endpoints = Site::bind_ranks(&[0, 0, 1]).start_ranks();
    [0, 2].into_iter().for_each(|destination| assert_delivery(&endpoints, 1, destination));
    let send_messages = |state: &mut state::State| {
        for destination in [0, 2] {
            let (mode, buffer) = (SendMode::Standard, Box::new(vec![7u8]));
            let send = SendRequest { destination, context: 0, tag: 0, layout: Layout::BYTES, mode, buffer };
            state.protocol.post_send(send, Envelope { source: 1, context: 0, tag: 0, length: 1 }, Request::new());
        }
        state.write_output();
    };
    // A lock that interrupts the exchange of offsets on a second TCP socket also stops the output to rank 2.
    let mut state = loop {
        let (mut state, receive) = (endpoints[1].core.lock_state(), post_receive(&endpoints[2], 1));
        send_messages(&mut state);
        if endpoints[2].wait_until(Some(Instant::now() + FAILURE_TIMEOUT / 10), || receive.is_complete()) {
            break state;
        }
        drop(state);
        assert_eq!(wait_result(&endpoints[2], &receive), Ok(vec![7]));
    };
    let end_time = Instant::now() + 2 * FAILURE_TIMEOUT;
    while Instant::now() < end_time {
        send_messages(&mut state);
        thread::sleep(FAILURE_TIMEOUT / 4);
    }
    let failures = [0, 2].map(|rank| endpoints[rank].core.lock_state().protocol.get_site_failure().cloned());
    drop(state);
    assert_eq!(failures, [None, None]);
}

#[test]
fn timeout_of_a_paused_rank_outlives_its_predecessor() {
    let (mut site, failure_timeout) = (Site::bind_ranks(&[0, 0, 1, 1, 2, 2]), Duration::from_secs(5));
    site.set_failure_timeout(failure_timeout);
    let endpoints = site.start_ranks();
    (0..6).for_each(|rank| assert_delivery(&endpoints, rank, (rank + 1) % 6));
    run_while_paused(&endpoints[2..4], || {
        let start = Instant::now();
        thread::sleep(failure_timeout - Duration::from_secs(1));
        run_while_paused(&endpoints[..2], || {
            let result = wait_result(&endpoints[5], &post_receive(&endpoints[5], 2));
            assert!(matches!(result, Err(Error::Failed(_))), "{result:?}");
            let elapsed = start.elapsed();
            assert!((failure_timeout..failure_timeout + Duration::from_secs(3)).contains(&elapsed), "{elapsed:?}");
        });
    });
}

#[test]
fn long_pause_fails_both_sides_and_no_other_pair() {
    let endpoints = Site::bind_ranks(&[0, 0, 1, 1, 2, 2]).start_ranks();
    (0..6).for_each(|rank| assert_delivery(&endpoints, rank, (rank + 1) % 6));
    let paused_receives = [1, 2].map(|rank| post_receive(&endpoints[rank], 4));
    run_while_paused(&endpoints[1..3], || {
        let start = Instant::now();
        for (rank, paused_rank) in [(0, 1), (3, 2), (3, 1), (4, 1), (4, 2), (5, 1), (5, 2), (0, 2)] {
            let create_error = |source| {
                let sites = ["ocean"; 2].map(str::to_owned);
                Error::Failed(
                    Cause::Unreachable { source, destination: paused_rank, sites, timeout: FAILURE_TIMEOUT }.into(),
                )
            };
            let error = wait_result(&endpoints[rank], &post_receive(&endpoints[rank], paused_rank)).unwrap_err();
            // The observer is rank 0, or one of its backups if rank 0 stalls.
            assert!([0, 3, 4, 5].map(create_error).contains(&error), "{error}");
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

/// Applies `action` to each TCP socket from `endpoint` to `peer`, and returns their number.
fn visit_sockets(endpoint: &LocalEndpoint, peer: u32, action: impl Fn(&Socket)) -> usize {
    let state = endpoint.core.lock_state();
    let sockets = state.routes.get(&peer).map_or(Vec::new(), |key| state.connections[*key].list_tcp_sockets());
    sockets.iter().copied().for_each(action);
    sockets.len()
}

/// Eight hosts of one rank, of which `CUT_PAIR` reach each other at an address of their own. No probe passes between those.
struct CuttableSite {
    endpoints: Vec<LocalEndpoint>,
    pair_listeners: [Socket; 2],
}

const CUT_PAIR: [u32; 2] = [1, 5];
const CUT_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 9);
const BPF_RETURN: u16 = (libc::BPF_RET | libc::BPF_K) as u16;

impl CuttableSite {
    fn start_ranks(failure_timeout: Duration) -> Self {
        let mut site = Site::bind_ranks(&[0, 1, 2, 3, 4, 5, 6, 7]);
        site.set_failure_timeout(failure_timeout);
        let pair_listeners = CUT_PAIR.map(|rank| site.listeners[rank as usize].tcp.try_clone().unwrap());
        let endpoints = site.start_with_edited_contacts(usize::MAX, |rank, other, contact| {
            if [rank.min(other), rank.max(other)] == CUT_PAIR {
                contact.addresses = vec![CUT_ADDRESS.into()];
            }
        });
        assert_delivery(&endpoints, CUT_PAIR[0], CUT_PAIR[1]);
        Self { endpoints, pair_listeners }
    }

    /// Drops the pair's packets. Its present sockets never recover, as if TCP's backoff were endless.
    fn cut_pair(&self) {
        let drop_cut_address = [
            // Offset 16 of an IPv4 header is the destination.
            SockFilter::new((libc::BPF_LD | libc::BPF_W | libc::BPF_ABS) as u16, 0, 0, (libc::SKF_NET_OFF + 16) as u32),
            SockFilter::new((libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K) as u16, 0, 1, CUT_ADDRESS.to_bits()),
            SockFilter::new(BPF_RETURN, 0, 0, 0),
            SockFilter::new(BPF_RETURN, 0, 0, u32::MAX),
        ];
        self.pair_listeners.iter().for_each(|listener| listener.attach_filter(&drop_cut_address).unwrap());
        for (rank, peer) in [(CUT_PAIR[0], CUT_PAIR[1]), (CUT_PAIR[1], CUT_PAIR[0])] {
            let drop_all = |socket: &Socket| socket.attach_filter(&[SockFilter::new(BPF_RETURN, 0, 0, 0)]).unwrap();
            assert!(visit_sockets(&self.endpoints[rank as usize], peer, drop_all) > 0);
        }
    }

    fn heal_pair(&self) {
        self.pair_listeners.iter().for_each(|listener| listener.detach_filter().unwrap());
    }

    fn get_pair(&self) -> [(&LocalEndpoint, u32); 2] {
        [0, 1].map(|index| (&self.endpoints[CUT_PAIR[index] as usize], CUT_PAIR[1 - index]))
    }
}

fn create_payload(seed: usize, length: usize) -> Vec<u8> {
    (0..length).map(|index| ((seed + index).wrapping_mul(0x9e37_79b9) >> 13) as u8).collect()
}

/// Runs `body` for an idle and for a busy connection, at once.
fn run_idle_and_busy(body: impl Fn(usize) + Sync) {
    thread::scope(|scope| {
        scope.spawn(|| body(0));
        body(40);
    });
}

#[test]
fn cut_between_two_hosts_for_the_whole_timeout_loses_nothing() {
    // TCP's own backoff would retransmit a SYN after 7 s and then 15 s.
    let failure_timeout = Duration::from_secs(8);
    run_idle_and_busy(|message_count| {
        let site = CuttableSite::start_ranks(failure_timeout);
        site.cut_pair();
        let heal_time = Instant::now() + failure_timeout;
        for (endpoint, peer) in site.get_pair() {
            (0..message_count)
                .for_each(|index| _ = post_send(endpoint, peer, Layout::BYTES, create_payload(index, 50_000)));
        }
        thread::sleep(heal_time.saturating_duration_since(Instant::now()));
        site.heal_pair();
        thread::sleep(Duration::from_secs(3));
        for (endpoint, peer) in site.get_pair() {
            for index in 0..message_count {
                assert!(wait_result(endpoint, &post_receive(endpoint, peer)).unwrap() == create_payload(index, 50_000));
            }
        }
        assert_delivery(&site.endpoints, CUT_PAIR[0], CUT_PAIR[1]);
    });
}

#[test]
fn longer_cut_between_two_hosts_fails_both_within_three_seconds_of_the_timeout() {
    run_idle_and_busy(|message_count| {
        let site = CuttableSite::start_ranks(FAILURE_TIMEOUT);
        let start = Instant::now();
        site.cut_pair();
        let receives = site.get_pair().map(|(endpoint, peer)| (endpoint, post_receive(endpoint, peer)));
        // A late message restarts the kernel's timeout, but must not restart the rank's.
        thread::sleep(Duration::from_millis(1800));
        for (endpoint, peer) in site.get_pair() {
            (0..message_count).for_each(|_| _ = post_send(endpoint, peer, Layout::BYTES, vec![1]));
        }
        for (endpoint, receive) in receives {
            let error = wait_result(endpoint, &receive).unwrap_err();
            assert!(matches!(&error, Error::Failed(cause) if matches!(**cause, Cause::Unreachable { .. })), "{error}");
            let elapsed = start.elapsed();
            assert!((FAILURE_TIMEOUT..FAILURE_TIMEOUT + Duration::from_secs(3)).contains(&elapsed), "{elapsed:?}");
        }
        assert_delivery(&site.endpoints, 0, 3);
    });
}

#[test]
fn socket_resets_during_transfers_in_both_directions_lose_nothing() {
    let endpoints = Site::bind_ranks(&[0, 1]).start_ranks();
    let get_length = |index: usize| [0, 9, 3_000, 70_000, 1_500_000][index % 5] + index;
    let mut reset_count = 0;
    for round in 0..60 {
        let indexes = 10 * round..10 * (round + 1);
        for (rank, index) in indexes.clone().flat_map(|index| [(0, index), (1, index)]) {
            post_send(&endpoints[rank], 1 - rank as u32, Layout::BYTES, create_payload(index, get_length(index)));
        }
        for (rank, index) in indexes.flat_map(|index| [(0, index), (1, index)]) {
            let (endpoint, peer) = (&endpoints[rank], 1 - rank as u32);
            let receive = post_receive(endpoint, peer);
            if (2 * index + rank) % 13 == 0 {
                reset_count += visit_sockets(endpoint, peer, |socket| _ = socket.shutdown(Shutdown::Both));
            }
            assert!(wait_result(endpoint, &receive).unwrap() == create_payload(index, get_length(index)));
        }
    }
    assert!(reset_count >= 30, "reset_count is {reset_count}");
}

#[track_caller]
fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline);
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn sockets_of_probes_are_closed_after_a_pause() {
    let mut site = Site::bind_ranks(&Vec::from_iter(0..40));
    site.set_failure_timeout(TEST_TIMEOUT);
    let endpoints = site.start_with_contacts(0);
    // Rank 1 has no child in the tree, so it needs only ranks 0 and 2.
    assert_delivery(&endpoints, 1, 2);
    let count_dials = || (2..24).filter(|rank| endpoints[1].core.lock_state().protocol.is_connecting(*rank)).count();
    run_while_paused(&endpoints[2..24], || wait_until(|| count_dials() > 10));
    wait_until(|| endpoints[1].core.lock_state().routes.len() > 10);
    wait_until(|| (3..40).all(|rank| visit_sockets(&endpoints[1], rank, |_| {}) == 0));
    (2..40).for_each(|rank| assert_delivery(&endpoints, rank, 1));
}

#[test]
fn receives_from_finalized_ranks_fail_although_no_summary_lists_them() {
    let mut site = Site::bind_ranks(&Vec::from_iter((0..100).map(|rank| rank / 10)));
    site.set_failure_timeout(TEST_TIMEOUT);
    let endpoints = site.start_with_contacts(0);
    endpoints.iter().skip(1).step_by(2).for_each(LocalEndpoint::begin_finalize);
    let pairs = (0..100).step_by(2).map(|rank| (&endpoints[rank], (rank as u32 + 37) % 100));
    let receives = Vec::from_iter(pairs.map(|(endpoint, source)| (endpoint, source, post_receive(endpoint, source))));
    for (endpoint, source, receive) in receives {
        assert_eq!(wait_result(endpoint, &receive), Err(Error::PeerFinalized { rank: source }));
    }
    let pattern = Pattern { source: Some(77), context: 0, tag: None };
    wait_until(|| endpoints[4].probe_message(&pattern, None, false) == Err(Error::PeerFinalized { rank: 77 }));

    let (request, pattern) = (Request::new(), Pattern { source: None, ..pattern });
    let (group, buffer) = (Some(Arc::new((1..100).step_by(2).chain([6]).collect())), Box::new(Vec::<u8>::new()));
    endpoints[6].post_receive(ReceiveRequest { pattern, group, gate: None, buffer }, Target::Request(request.clone()));
    wait_until(|| request.is_exhausted() && endpoints[6].fail_stalled_receive(&request));
    assert_eq!(wait_result(&endpoints[6], &request), Err(Error::PeerFinalized { rank: 1 }));

    endpoints.iter().for_each(LocalEndpoint::begin_finalize);
    wait_until(|| {
        endpoints.iter().all(|endpoint| endpoint.get_finalize_report(true).is_some_and(|report| report.error.is_none()))
    });
}

#[test]
fn proxy_between_two_ranks_gets_no_proof_and_no_message() {
    let site = Site::bind_ranks(&[0, 1]);
    let (port, proxy_address) = (site.listeners[1].contact.port, Ipv4Addr::new(127, 0, 0, 2));
    let [proxy, silent_listener] = [(); 2].map(|()| TcpListener::bind((proxy_address, 0)).unwrap());
    let _endpoints = site.start_with_edited_contacts(usize::MAX, |rank, other, contact| {
        if rank != other {
            // Rank 1 gets no answer either, or its own connection would end the dial of rank 0.
            let listener = if rank == 0 { &proxy } else { &silent_listener };
            (contact.addresses, contact.port) = (vec![proxy_address.into()], listener.local_addr().unwrap().port());
        }
    });
    let mut hello = [0; HELLO_SIZE];
    let mut dialer = proxy.accept().unwrap().0;
    dialer.read_exact(&mut hello).unwrap();
    let (mut acceptor, mut challenge) = (TcpStream::connect((Ipv4Addr::LOCALHOST, port)).unwrap(), [0; 48]);
    acceptor.write_all(&hello).unwrap();
    acceptor.read_exact(&mut challenge).unwrap();
    dialer.write_all(&challenge).unwrap();
    assert_eq!(dialer.read(&mut [0]).unwrap(), 0);
}

#[test]
fn address_that_both_hosts_have_is_not_dialed() {
    let site = Site::bind_ranks(&[0, 1]);
    let [own, other] = [0, 1].map(|rank| {
        let addresses = vec![[172, 17, 0, 1].into(), [10, 0, 0, rank as u8].into()];
        Contact { addresses, ..site.listeners[rank].contact.clone() }
    });
    assert_eq!(other.list_addresses(&own), [SocketAddr::from(([10, 0, 0, 1], other.port)).into()]);
}

#[test]
fn own_connection_attempts_do_not_evict_accepted_ones() {
    let mut site = Site::bind_ranks(&Vec::from_iter(0..32));
    site.set_failure_timeout(TEST_TIMEOUT);
    let silent_listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    // Rank 0 starts 184 attempts that are never answered. The limit of accepted ones is 96.
    let endpoints = site.start_with_edited_contacts(usize::MAX, |rank, other, contact| {
        if rank == 0 && other != 0 {
            contact.addresses = vec![Ipv4Addr::LOCALHOST.into(); 8];
            contact.port = silent_listener.local_addr().unwrap().port();
        }
    });
    // The children of rank 0 in the tree connect by themselves.
    let ranks = (3..29u32).filter(|rank| !rank.is_power_of_two());
    ranks.for_each(|rank| _ = post_send(&endpoints[0], rank, Layout::BYTES, vec![1]));
    let _attempts = Vec::from_iter(silent_listener.incoming().take(120));
    let send = post_send(&endpoints[7], 0, Layout::BYTES, vec![1]);
    assert_eq!(wait_result(&endpoints[7], &send), Ok(vec![1]));
}

#[test]
fn only_a_reset_proves_that_nothing_listens() {
    let listener = bind_shared_port(Ipv4Addr::LOCALHOST, 0);
    let address = listener.local_addr().unwrap();
    let start_attempt = || {
        let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None).unwrap();
        assert_eq!(socket.connect(&address).unwrap_err().raw_os_error(), Some(libc::EINPROGRESS));
        socket
    };
    // Like an ICMP rejection, a dropped SYN brings no segment.
    listener.attach_filter(&[SockFilter::new(BPF_RETURN, 0, 0, 0)]).unwrap();
    assert!(!socket::has_received_reset(&start_attempt()));
    drop(listener);
    let refused = start_attempt();
    wait_until(|| refused.take_error().unwrap().is_some_and(|error| error.kind() == io::ErrorKind::ConnectionRefused));
    assert!(socket::has_received_reset(&refused));
}

#[test]
fn closed_socket_ends_although_a_child_process_has_its_descriptor() {
    let endpoints = Site::bind_ranks(&[0, 1, 2, 3, 4, 5]).start_ranks();
    assert_delivery(&endpoints, 1, 3);
    let mut state = endpoints[3].core.lock_state();
    let key = state.routes[&1];
    let sockets = state.connections[key].list_tcp_sockets();
    let _duplicates = Vec::from_iter(sockets.iter().map(|socket| socket.try_clone().unwrap()));
    state.connections[key].close_tcp_sockets();
    drop(state);
    let send = post_send(&endpoints[1], 3, Layout::BYTES, vec![1]);
    wait_result(&endpoints[1], &send).unwrap();
    // Rank 3 posts nothing, so that only rank 1 can redial.
    wait_until(|| visit_sockets(&endpoints[3], 1, |_| {}) > 0);
    assert_eq!(wait_result(&endpoints[3], &post_receive(&endpoints[3], 1)), Ok(vec![1]));
}

#[test]
fn death_during_a_transfer_fails_the_other_side_and_finalize() {
    let cases = [([0, 0], false), ([0, 1], true), ([0, 1], false)];
    for ((hosts, is_reported), is_sender_dead) in cases.into_iter().flat_map(|case| [(case, true), (case, false)]) {
        let site = Site::bind_ranks(&hosts);
        let reported_exits = site.reported_exits.clone();
        let mut endpoints = site.start_ranks();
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
        let exit_time = Instant::now();
        reported_exits.lock().extend(is_reported.then_some(u32::from(!is_sender_dead)));
        let error = wait_result(&endpoints[0], if is_sender_dead { &request } else { &send }).unwrap_err();
        if is_reported || hosts[0] == hosts[1] {
            let expected = format!("rank {} of site \"ocean\" ended", u32::from(!is_sender_dead));
            assert!(error.to_string().starts_with(&expected), "{error}");
        } else {
            assert!(matches!(&error, Error::Failed(cause) if matches!(**cause, Cause::Unreachable { .. })), "{error}");
            assert!(exit_time.elapsed() < FAILURE_TIMEOUT + Duration::from_secs(3), "{:?}", exit_time.elapsed());
        }
        endpoints[0].begin_finalize();
        endpoints[0]
            .wait_until(Some(Instant::now() + TEST_TIMEOUT), || endpoints[0].get_finalize_report(true).is_some());
        assert_eq!(endpoints[0].get_finalize_report(true).unwrap().error, Some(error));
    }
}

#[test]
fn unreported_exit_of_the_only_rank_of_a_host_fails_after_the_timeout() {
    let mut endpoints = Site::bind_ranks(&[0, 1]).start_ranks();
    assert_delivery(&endpoints, 1, 0);
    let start = Instant::now();
    endpoints.pop();
    let error = wait_result(&endpoints[0], &post_receive(&endpoints[0], 1)).unwrap_err();
    assert!(matches!(&error, Error::Failed(cause) if matches!(**cause, Cause::Unreachable { .. })), "{error}");
    let elapsed = start.elapsed();
    assert!((FAILURE_TIMEOUT..FAILURE_TIMEOUT + Duration::from_secs(3)).contains(&elapsed), "{elapsed:?}");
}

/// Rank 2 is neither an observer of rank 21 nor connected to it.
#[test]
fn unreported_exit_is_confirmed_by_any_other_rank_of_its_host() {
    let mut site = Site::bind_ranks(&Vec::from_iter((0..40).map(|rank| if rank == 21 { 2 } else { rank })));
    site.set_failure_timeout(2 * TEST_TIMEOUT);
    let mut endpoints = site.start_ranks();
    assert_delivery(&endpoints, 20, 21);
    endpoints.remove(21);
    let error = wait_result(&endpoints[0], &post_receive(&endpoints[0], 21)).unwrap_err();
    assert!(matches!(&error, Error::Failed(cause) if matches!(**cause, Cause::Exited { rank: 21, .. })), "{error}");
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
                    assert!(endpoint.wait_until(Some(deadline), || endpoint.get_finalize_report(true).is_some()));
                    assert!(Instant::now() < deadline);
                    assert_eq!(endpoint.get_finalize_report(true).unwrap().error, None);
                });
            }
        });
    }
}
