//! Endpoints and relays on real sockets. In a site of four, rank 0 reaches rank 1 by shared memory and rank 2 by TCP.

mod common;
#[path = "../../farlink-local/tests/common/namespace.rs"]
mod namespace;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Wake;
use std::thread;
use std::time::{Duration, Instant};

use common::{Deployment, map_in_parallel};
use farlink_codec::Layout;
use farlink_config::Secret;
use farlink_net::OperatorClient;
use farlink_proto::{
    Cause, Envelope, Error, FinalizeReport, Network, OperatorRequest, Pattern, RankSet, ReceiveBuffer, ReceiveRequest,
    SendBuffer, SendHeader, SendMode, SendRequest, create_cancellation,
};
use farlink_runtime::{Completion, Endpoint, JoinOptions, Request, StartError};
use namespace::{run_in_namespace, run_script, set_input_rule};
use rand::seq::IndexedRandom;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const CLEAN_REPORT: FinalizeReport = FinalizeReport { error: None, unreceived_message_count: 0 };
/// For rank 0 in a job of 4 + 1 ranks: itself, and a peer by shared memory, by TCP and through relays.
const PEERS: [u32; 4] = [0, 1, 2, 4];

fn start_job(rank_counts: &[u32]) -> (Deployment, Vec<Endpoint>) {
    let deployment = Deployment::start_relays(rank_counts, |_| {});
    let endpoints = deployment.join_ranks();
    (deployment, endpoints)
}

fn create_payload(seed: u64, length: usize) -> Vec<u8> {
    let mut payload = vec![0; length];
    ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut payload);
    payload
}

fn post_send_with_mode(endpoint: &Endpoint, destination: u32, tag: u32, payload: Vec<u8>, mode: SendMode) -> Request {
    let (layout, buffer) = (Layout::BYTES, Box::new(payload));
    endpoint.post_send(SendRequest { destination, context: 0, tag, layout, mode, buffer })
}

fn post_send(endpoint: &Endpoint, destination: u32, tag: u32, payload: Vec<u8>) -> Request {
    post_send_with_mode(endpoint, destination, tag, payload, SendMode::Standard)
}

fn create_receive(source: Option<u32>, tag: Option<u32>) -> ReceiveRequest {
    let pattern = Pattern { source, context: 0, tag };
    ReceiveRequest { pattern, group: None, gate: None, buffer: Box::new(Vec::<u8>::new()) }
}

fn post_receive(endpoint: &Endpoint, source: u32, tag: u32) -> Request {
    endpoint.post_receive(create_receive(Some(source), Some(tag)))
}

fn post_wildcard_receive(endpoint: &Endpoint, group: impl Into<RankSet>) -> Request {
    endpoint.post_receive(ReceiveRequest { group: Some(Arc::new(group.into())), ..create_receive(None, None) })
}

#[track_caller]
fn wait_until(endpoint: &Endpoint, condition: impl FnMut() -> bool) {
    // At the deadline the condition is evaluated again, which would hide a lost wake-up.
    let deadline = Instant::now() + TEST_TIMEOUT;
    assert!(endpoint.wait_until(Some(deadline), condition) && Instant::now() < deadline, "the wait timed out");
}

#[track_caller]
fn wait_completion(endpoint: &Endpoint, request: &Request) -> Completion {
    wait_until(endpoint, || request.is_complete());
    request.take_completion().unwrap()
}

#[track_caller]
fn wait_payload(endpoint: &Endpoint, request: &Request) -> Vec<u8> {
    let completion = wait_completion(endpoint, request);
    completion.result.unwrap();
    *completion.buffer.downcast().unwrap()
}

#[track_caller]
fn wait_cause(endpoint: &Endpoint, request: &Request) -> Cause {
    match wait_completion(endpoint, request).result {
        Err(Error::Failed(cause)) => Cause::clone(&cause),
        result => panic!("expected a failure, got {result:?}"),
    }
}

#[track_caller]
fn assert_delivery(endpoints: &[Endpoint], source: u32, destination: u32) {
    let (sender, receiver) = (&endpoints[source as usize], &endpoints[destination as usize]);
    let (payload, receive) = (create_payload(source.into(), 300_000), post_receive(receiver, source, 99));
    wait_payload(sender, &post_send(sender, destination, 99, payload.clone()));
    assert!(wait_payload(receiver, &receive) == payload);
}

fn finalize_ranks(endpoints: &[Endpoint]) -> Vec<FinalizeReport> {
    map_in_parallel(endpoints, |endpoint| {
        endpoint.begin_finalize();
        wait_until(endpoint, || endpoint.get_finalize_report().is_some());
        endpoint.finalize()
    })
}

/// Returns the tag and the payload of each message from `source` to `destination`.
fn generate_messages(source: u32, destination: u32) -> Vec<(u32, Vec<u8>)> {
    let mut random = ChaCha8Rng::seed_from_u64(u64::from(source * 100 + destination));
    let generate_message = |_| {
        let max_length = 1 << random.random_range(0..21);
        (random.random_range(0..3), create_payload(random.random(), random.random_range(0..max_length)))
    };
    (0..80).map(generate_message).collect()
}

#[test]
fn all_pairs_deliver_in_order_to_named_and_wildcard_receives() {
    // The small budget makes messages take every route: pushed, stored, deferred and without credit.
    for receive_buffer in [128 << 20, 1 << 20] {
        let deployment = Deployment::start_relays(&[4, 2], |job| job.receive_buffer = receive_buffer);
        let endpoints = deployment.join_ranks();
        map_in_parallel(&endpoints, |endpoint| {
            let (rank, mut sends) = (endpoint.get_rank(), Vec::new());
            for peer in 0..6 {
                let messages = generate_messages(rank, peer).into_iter();
                sends.extend(messages.map(|(tag, payload)| post_send(endpoint, peer, tag, payload)));
            }
            let expected: BTreeMap<_, _> = (0..6).map(|source| (source, generate_messages(source, rank))).collect();
            let named = expected.iter().flat_map(|(source, messages)| {
                messages[..40].iter().map(|(tag, _)| post_receive(endpoint, *source, *tag))
            });
            let receives: Vec<_> = named.chain((0..6 * 40).map(|_| post_wildcard_receive(endpoint, 0..6))).collect();
            let (mut actual, mut channel_times) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
            for receive in receives {
                let Completion { result, buffer, time } = wait_completion(endpoint, &receive);
                let Envelope { source, tag, .. } = result.unwrap();
                assert!(channel_times.insert((source, tag), time) <= Some(time), "a channel completed out of order");
                actual.entry(source).or_default().push((tag, *buffer.downcast::<Vec<u8>>().unwrap()));
            }
            assert!(actual == expected, "rank {rank} received other messages than were sent");
            sends.iter().for_each(|send| drop(wait_payload(endpoint, send)));
        });
        assert_eq!(finalize_ranks(&endpoints), [CLEAN_REPORT; 6]);
    }
}

fn create_header(destination: u32, payload: &[u8]) -> SendHeader {
    let (layout, mode, length) = (Layout::BYTES, SendMode::Standard, payload.len() as u64);
    SendHeader { destination, context: 0, tag: 0, layout, mode, length }
}

/// The receives are posted while the progress thread matches earlier ones, so many of them wait in its queue.
#[test]
fn flood_keeps_its_order_among_copied_and_posted_sends_and_cancelled_receives() {
    const MESSAGE_COUNT: u64 = 30_000;
    let deployment = Deployment::start_relays(&[1, 1], |_| {});
    let endpoints = deployment.join_ranks();
    let create_message = |index: u64| create_payload(index, index as usize % 140);
    let (sender, receiver) = (&endpoints[0], &endpoints[1]);
    let unmatched: Vec<_> = (0..1000).map(|_| post_receive(receiver, 0, 1)).collect();
    thread::scope(|scope| {
        scope.spawn(|| {
            for payload in (0..MESSAGE_COUNT).map(create_message) {
                let is_sent = sender.try_send(create_header(1, &payload), |packed| packed.copy_from_slice(&payload));
                assert_eq!(is_sent, payload.len() <= 128);
                (!is_sent).then(|| post_send(sender, 1, 0, payload));
            }
        });
        let post_receives = |index| {
            if index % 500 == 0 {
                let request = post_receive(receiver, 0, 2);
                receiver.cancel_receive(&request);
                assert_eq!(request.take_completion().unwrap().result, Err(Error::Cancelled));
            }
            post_receive(receiver, 0, 0)
        };
        for (index, request) in (0..).zip(Vec::from_iter((0..MESSAGE_COUNT).map(post_receives))) {
            assert_eq!(wait_payload(receiver, &request), create_message(index), "message {index}");
        }
    });
    assert!(!unmatched.iter().any(Request::is_complete));
    assert_eq!(finalize_ranks(&endpoints), [CLEAN_REPORT; 2]);
}

/// No call follows the bursts, so only the progress threads can pass the last operations to the engines.
#[test]
fn burst_of_posts_completes_without_a_further_call_and_no_send_succeeds_after_a_failure() {
    const MESSAGE_COUNT: u64 = 5000;
    let deployment = Deployment::start_relays(&[1, 1], |_| {});
    let endpoints = deployment.join_ranks();
    let (sender, receiver) = (&endpoints[0], &endpoints[1]);
    let try_send =
        |payload: &[u8]| sender.try_send(create_header(1, payload), |packed| packed.copy_from_slice(payload));
    let payloads = Vec::from_iter((0..MESSAGE_COUNT).map(|index| create_payload(index, index as usize % 256)));
    let receives = Vec::from_iter(payloads.iter().map(|_| post_receive(receiver, 0, 0)));
    let sends =
        payloads.iter().filter(|payload| !try_send(payload)).map(|payload| post_send(sender, 1, 0, payload.clone()));
    for request in Vec::from_iter(sends).iter().chain(&receives) {
        while !request.is_complete() {
            thread::sleep(Duration::from_millis(1));
        }
    }
    assert!(receives.iter().map(|request| wait_payload(receiver, request)).eq(payloads));

    assert!((0..MESSAGE_COUNT).all(|_| try_send(&[1])));
    receiver.revoke_job();
    while sender.get_wide_area().get_failure_count() == 0 {
        try_send(&[1]);
    }
    assert!(!(0..MESSAGE_COUNT).any(|_| try_send(&[1])));
}

#[test]
fn burst_of_receives_whose_messages_have_arrived_is_complete_after_one_poll() {
    const MESSAGE_COUNT: u64 = 1000;
    let deployment = Deployment::start_relays(&[1, 1], |_| {});
    let endpoints = deployment.join_ranks();
    let (sender, receiver) = (&endpoints[0], &endpoints[1]);
    let sends = Vec::from_iter((0..MESSAGE_COUNT).map(|index| post_send(sender, 1, 0, create_payload(index, 64))));
    while sends.iter().any(|send| !send.is_complete()) || sender.get_wide_area().has_message_in_transit() {
        thread::sleep(Duration::from_millis(1));
    }
    let receives = Vec::from_iter((0..MESSAGE_COUNT).map(|_| post_receive(receiver, 0, 0)));
    receiver.poll_progress();
    assert!(receives.iter().all(Request::is_complete));
    assert_eq!(finalize_ranks(&endpoints), [CLEAN_REPORT; 2]);
}

#[test]
fn direct_operations_keep_their_order_with_posted_ones() {
    let deployment = Deployment::start_relays(&[2], |job| job.receive_buffer = 1 << 20);
    let endpoints = deployment.join_ranks();
    let (sender, receiver, mut random) = (&endpoints[0], &endpoints[1], ChaCha8Rng::seed_from_u64(1));
    let (pattern, mut direct_counts) = (create_receive(Some(0), Some(0)).pattern, [0, 0]);
    for round in 0..2000 {
        let lengths = [(); 3].map(|()| *[0, 8, 3000, 16_000, 200_000].choose(&mut random).unwrap());
        let payloads = [0, 1, 2].map(|index| create_payload(3 * round + index, lengths[index as usize]));
        let posted_count = random.random_range(0..3);
        let posted: Vec<_> = (0..posted_count).map(|_| post_receive(receiver, 0, 0)).collect();
        // Polling keeps the progress thread from taking the records first.
        receiver.poll_progress();
        for payload in &payloads {
            match sender.try_send(create_header(1, payload), |packed| packed.copy_from_slice(payload)) {
                true => direct_counts[0] += 1,
                false => drop(post_send(sender, 1, 0, payload.clone())),
            }
        }
        for expected in &payloads[posted_count..] {
            let mut actual = Vec::new();
            match receiver.try_receive(&pattern, None, 4096, |packed| actual = packed.to_vec()) {
                Some(_) => direct_counts[1] += 1,
                None => actual = wait_payload(receiver, &post_receive(receiver, 0, 0)),
            }
            assert!(actual == *expected, "round {round} is out of order");
            assert!(posted.iter().all(Request::is_complete), "round {round} completed out of order");
        }
        assert!(posted.iter().zip(&payloads).all(|(receive, expected)| wait_payload(receiver, receive) == *expected));
    }
    assert!(direct_counts.iter().all(|count| *count > 0), "direct sends and receives: {direct_counts:?}");
    assert_eq!(finalize_ranks(&endpoints), [CLEAN_REPORT; 2]);
}

#[test]
fn completed_wildcard_receives_are_removed_from_the_other_path() {
    let (_deployment, endpoints) = start_job(&[2, 1]);
    let group = Arc::new(RankSet::from(0..3));
    // Each path keeps a reference to the group while it holds a receive.
    for source in [1, 2] {
        for _ in 0..100 {
            let receive = ReceiveRequest { group: Some(group.clone()), ..create_receive(None, None) };
            let request = endpoints[0].post_receive(receive);
            post_send(&endpoints[source], 0, 1, vec![1]);
            assert_eq!(wait_payload(&endpoints[0], &request), [1]);
        }
        assert!(Arc::strong_count(&group) <= 3, "{} references remain", Arc::strong_count(&group));
    }
}

#[test]
fn transfer_completes_while_neither_application_calls_the_endpoint() {
    let (_deployment, endpoints) = start_job(&[4, 1]);
    let payload = create_payload(1, 20 << 20);
    for peer in PEERS {
        let receiver = &endpoints[peer as usize];
        // After a poll, peers send no wake-ups, so the progress thread must notice that polling has stopped.
        receiver.poll_progress();
        let requests = [post_receive(receiver, 0, 1), post_send(&endpoints[0], peer, 1, payload.clone())];
        let deadline = Instant::now() + TEST_TIMEOUT;
        while !requests.iter().all(Request::is_complete) {
            assert!(Instant::now() < deadline, "the transfer to rank {peer} stalled");
            thread::sleep(Duration::from_millis(1));
        }
        assert!(wait_payload(receiver, &requests[0]) == payload);
    }
}

#[test]
fn threads_share_one_endpoint() {
    let (_deployment, endpoints) = start_job(&[4, 1]);
    let roles: Vec<_> = (0..8u32).flat_map(|tag| [(tag, true), (tag, false)]).collect();
    map_in_parallel(&roles, |&(tag, is_initiator)| {
        let peer = [1, 2, 3, 4][tag as usize % 4];
        let (endpoint, other) = if is_initiator { (&endpoints[0], peer) } else { (&endpoints[peer as usize], 0) };
        for round in 0..300u32 {
            wait_payload(endpoint, &post_send(endpoint, other, tag, round.to_le_bytes().into()));
            let receive = endpoint.post_receive(create_receive(None, Some(tag)));
            assert_eq!(wait_payload(endpoint, &receive), round.to_le_bytes());
        }
    });
}

#[test]
fn standard_send_completes_without_a_receive_and_synchronous_send_does_not() {
    let (_deployment, endpoints) = start_job(&[4, 1]);
    for peer in PEERS {
        let (sender, receiver) = (&endpoints[0], &endpoints[peer as usize]);
        let synchronous = post_send_with_mode(sender, peer, 1, Vec::new(), SendMode::Synchronous);
        let payload = wait_payload(sender, &post_send(sender, peer, 2, create_payload(2, 4 << 20)));
        assert!(wait_payload(receiver, &post_receive(receiver, 0, 2)) == payload);
        assert!(!synchronous.is_complete());
        assert_eq!(wait_payload(receiver, &post_receive(receiver, 0, 1)), []);
        wait_payload(sender, &synchronous);
    }
}

#[test]
fn local_receiver_stores_at_most_receive_buffer() {
    let deployment = Deployment::start_relays(&[4], |job| job.receive_buffer = 1 << 20);
    let endpoints = deployment.join_ranks();
    for peer in [1, 2] {
        let (sender, receiver) = (&endpoints[0], &endpoints[peer as usize]);
        let sends: Vec<_> = (0..400).map(|seed| post_send(sender, peer, 1, create_payload(seed, 10_000))).collect();
        // A later message on another channel passes the backlog.
        assert_delivery(&endpoints, 0, peer);
        let stored_bytes = 10_000 * sends.iter().filter(|send| send.is_complete()).count();
        assert!((1..=1 << 20).contains(&stored_bytes), "{stored_bytes} bytes are stored");
        for seed in 0..400 {
            assert!(wait_payload(receiver, &post_receive(receiver, 0, 1)) == create_payload(seed, 10_000));
        }
    }
}

/// Holds at most four bytes.
struct ShortBuffer;

impl ReceiveBuffer for ShortBuffer {
    fn get_capacity(&self) -> u64 {
        4
    }

    fn write_range(&mut self, _offset: u64, _source: &[u8]) {
        panic!("a truncated receive must not be written");
    }
}

#[test]
fn truncated_receive_leaves_the_message_for_a_probe_and_a_claim() {
    let (_deployment, endpoints) = start_job(&[4, 1]);
    for peer in PEERS {
        let (receiver, envelope) = (&endpoints[0], Envelope { source: peer, context: 0, tag: 3, length: 5 });
        let truncated = Err(Error::Truncated { envelope, capacity: 4 });
        let pattern = create_receive(None, None).pattern;
        assert_eq!(receiver.probe_message(&pattern, None), Ok(None));
        let receive =
            receiver.post_receive(ReceiveRequest { buffer: Box::new(ShortBuffer), ..create_receive(None, None) });
        post_send(&endpoints[peer as usize], 0, 3, b"ocean".into());
        assert_eq!(wait_completion(receiver, &receive).result, truncated);

        wait_until(receiver, || receiver.probe_message(&pattern, None) == Ok(Some(envelope)));
        let message = receiver.claim_message(&pattern, None).unwrap().unwrap();
        assert_eq!((message.get_envelope(), receiver.probe_message(&pattern, None)), (envelope, Ok(None)));
        let receive = receiver.post_claimed_receive(&message, Box::new(ShortBuffer));
        assert_eq!(wait_completion(receiver, &receive).result, truncated);
        assert_eq!(wait_payload(receiver, &receiver.post_claimed_receive(&message, Box::new(Vec::new()))), b"ocean");
    }
}

#[test]
fn claimed_message_completes_after_the_earlier_receive_of_its_channel() {
    let (_deployment, endpoints) = start_job(&[4, 1]);
    for peer in PEERS {
        let (receiver, sender) = (&endpoints[0], &endpoints[peer as usize]);
        let pattern = create_receive(Some(peer), Some(0)).pattern;
        // The payload of a long synchronous message within a site leaves only for its receive.
        post_send_with_mode(sender, 0, 0, vec![1; 64 << 20], SendMode::Synchronous);
        post_send(sender, 0, 0, vec![2]);
        post_send(sender, 0, 1, vec![3]);
        wait_payload(receiver, &post_receive(receiver, peer, 1));
        let first = post_receive(receiver, peer, 0);
        let message = receiver.claim_message(&pattern, None).unwrap().unwrap();
        assert_eq!(wait_payload(receiver, &receiver.post_claimed_receive(&message, Box::new(Vec::new()))), [2]);
        assert!(first.is_complete(), "rank {peer}");
    }
}

/// The cancellations exceed the envelope limit of 2,048.
#[test]
fn cancelled_sends_leave_no_envelope_and_no_copy() {
    let deployment = Deployment::start_relays(&[4, 1], |job| job.receive_buffer = 1 << 20);
    let endpoints = deployment.join_ranks();
    let receiver = &endpoints[0];
    for peer in PEERS {
        let sender = &endpoints[peer as usize];
        for index in 0..2100 {
            let send = post_send(sender, 0, 0, vec![0; 70_000]);
            sender.get_wide_area().flush_posts();
            sender.post_send(create_cancellation(0, send.get_send_sequence().unwrap()));
            if index > 0 {
                wait_payload(receiver, &post_receive(receiver, peer, 0));
            }
        }
        post_send(sender, 0, 1, vec![0]);
        wait_payload(receiver, &post_receive(receiver, peer, 1));
        let pattern = Pattern { source: Some(peer), context: create_cancellation(0, 0).context, tag: None };
        wait_until(receiver, || receiver.probe_message(&pattern, None) == Ok(None));
    }
    // The last message of each peer is unreceived, which its cancellation permits.
    let reports = finalize_ranks(&endpoints);
    assert_eq!(reports[0].unreceived_message_count, PEERS.len() as u64);
    for (endpoint, report) in endpoints.iter().zip(reports) {
        assert!(!matches!(report.error, Some(Error::Failed(_))), "{report:?}");
        assert_eq!(endpoint.get_statistics().buffered_send_bytes, 0);
    }
}

#[derive(Default)]
struct WakeCounter(AtomicUsize);

impl Wake for WakeCounter {
    fn wake(self: Arc<Self>) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }
}

#[test]
fn cancelled_receive_wakes_its_waker_once_and_takes_no_message() {
    let (_deployment, endpoints) = start_job(&[4, 1]);
    for source in [Some(1), Some(4), None] {
        let (receive, counter) =
            (endpoints[0].post_receive(create_receive(source, None)), Arc::<WakeCounter>::default());
        receive.set_waker(counter.clone().into());
        assert_eq!(counter.0.load(Ordering::Relaxed), 0);
        endpoints[0].cancel_receive(&receive);
        assert_eq!(wait_completion(&endpoints[0], &receive).result, Err(Error::Cancelled));
        assert_eq!(counter.0.load(Ordering::Relaxed), 1);
    }
    assert_delivery(&endpoints, 1, 0);
    assert_delivery(&endpoints, 4, 0);
}

#[test]
fn local_traffic_and_death_detection_need_no_relay() {
    let deployment = Deployment::start_relays(&[8, 1], |_| {});
    let mut endpoints = deployment.join_ranks();
    drop(deployment.relays);
    // No rank but its neighbors has a connection to rank 7, and `failure_timeout` is 10 minutes.
    let named = post_receive(&endpoints[3], 7, 1);
    let wildcard = post_wildcard_receive(&endpoints[3], 0..8);
    let unaffected = post_wildcard_receive(&endpoints[4], 0..7);
    endpoints.truncate(7);
    for request in [named, wildcard, post_send_with_mode(&endpoints[3], 7, 1, vec![1], SendMode::Synchronous)] {
        assert!(matches!(wait_cause(&endpoints[3], &request), Cause::Exited { rank: 7, .. }));
    }
    wait_until(&endpoints[4], || endpoints[4].check_group(&(0..8).into()).is_err());
    post_send(&endpoints[0], 4, 1, vec![5]);
    assert_eq!(wait_payload(&endpoints[4], &unaffected), [5]);
    for (source, destination) in [(0, 1), (1, 6), (6, 0), (2, 2)] {
        assert_delivery(&endpoints, source, destination);
    }
}

#[test]
fn cut_between_two_hosts_reaches_the_relays_and_spares_other_pairs() {
    let deployment = Deployment::start_relays(&[4, 2], |job| job.failure_timeout = Duration::from_secs(8));
    // TCP has no route to loopback's broadcast address, so the first site's two hosts reach only the relays.
    let addresses = Some(vec![[127, 255, 255, 255].into()]);
    let create_options = |rank| JoinOptions { local_addresses: addresses.clone(), ..deployment.create_options(rank) };
    let options = Vec::from_iter((0..6).map(create_options));
    let endpoints = map_in_parallel(&options, |options| Endpoint::join(options.clone()).unwrap());
    let is_cut = |cause: &Cause| matches!(cause, Cause::Unreachable { source, destination, .. } if (source / 2) ^ (destination / 2) == 1);
    assert!(is_cut(&wait_cause(&endpoints[1], &post_receive(&endpoints[1], 2, 0))));
    let deadline = Instant::now() + TEST_TIMEOUT;
    for relay in &deployment.relays {
        let failures = loop {
            let mut status = relay.with_engine(|engine, now| engine.get_status(now));
            if let Some(run) = status.runs.pop().filter(|run| !run.run_log.failures.is_empty()) {
                break run.run_log.failures;
            }
            assert!(Instant::now() < deadline, "relay {} has no failure", status.relay);
            thread::sleep(Duration::from_millis(10));
        };
        assert!(failures.iter().all(|failure| is_cut(&failure.cause)), "{failures:?}");
    }
    for (first, second) in (0..4).map(|rank| (rank, 4)).chain([(0, 1), (2, 3), (4, 5)]) {
        assert_delivery(&endpoints, first, second);
        assert_delivery(&endpoints, second, first);
    }
    for report in &finalize_ranks(&endpoints)[..4] {
        assert!(matches!(&report.error, Some(Error::Failed(cause)) if is_cut(cause)), "{report:?}");
    }
}

/// Every rank calls finalize long before the cut reaches `failure_timeout`.
#[test]
fn cut_between_two_hosts_shortly_before_finalize_fails_it_at_every_site() {
    let deployment = Deployment::start_relays(&[4, 2], |job| job.failure_timeout = Duration::from_secs(8));
    // The first site's two hosts cannot reach each other at loopback's broadcast address.
    let addresses = Some(vec![[127, 255, 255, 255].into()]);
    let join = |rank: &u32| {
        Endpoint::join(JoinOptions { local_addresses: addresses.clone(), ..deployment.create_options(*rank) }).unwrap()
    };
    let reports = finalize_ranks(&map_in_parallel(&[0, 1, 2, 3, 4, 5], join));
    assert!(reports.iter().all(|report| matches!(report.error, Some(Error::Failed(_)))), "{reports:?}");
}

/// The second site loses its relays while it waits in finalize, and the first calls finalize within `failure_timeout`.
#[test]
fn outage_that_begins_before_the_last_finalize_fails_it_at_every_site() {
    let mut deployment = Deployment::start_relays(&[1, 1], |job| job.failure_timeout = Duration::from_secs(8));
    let endpoints = deployment.join_ranks();
    let reports = thread::scope(|scope| {
        let early_rank = scope.spawn(|| endpoints[1].finalize());
        let result = wait_completion(&endpoints[0], &post_receive(&endpoints[0], 1, 0)).result;
        assert_eq!(result, Err(Error::PeerFinalized { rank: 1 }));
        // Any further progress of rank 1 reaches rank 0 in this time.
        thread::sleep(Duration::from_secs(2));
        deployment.relays.truncate(2);
        [endpoints[0].finalize(), early_rank.join().unwrap()]
    });
    assert!(reports.iter().all(|report| matches!(report.error, Some(Error::Failed(_)))), "{reports:?}");
}

/// An MPI site needs its ranks and its network again after the report, however long it has waited for the other site.
#[test]
fn loss_of_a_rank_while_a_staged_finalize_waits_for_another_site_fails_that_site_too() {
    let deployment = Deployment::start_relays(&[2, 1], |job| job.failure_timeout = Duration::from_secs(8));
    let mut endpoints = deployment.join_ranks();
    let has_report = |endpoint: &Endpoint| endpoint.get_finalize_report().is_some();
    map_in_parallel(&endpoints[..2], |endpoint| {
        endpoint.begin_staged_finalize();
        assert!(!endpoint.wait_until(Some(Instant::now() + Duration::from_secs(1)), || has_report(endpoint)));
    });
    drop(endpoints.remove(1));
    map_in_parallel(&endpoints, |endpoint| {
        endpoint.begin_staged_finalize();
        wait_until(endpoint, || has_report(endpoint));
        let error = endpoint.get_finalize_report().unwrap().error;
        assert!(matches!(error, Some(Error::Failed(_))), "rank {} has {error:?}", endpoint.get_rank());
    });
}

/// Under MPI, rank 2 would die inside the native finalize, which the other ranks have left.
#[test]
fn exit_before_the_end_of_a_staged_finalize_fails_the_ranks_that_have_ended_theirs() {
    let deployment = Deployment::start_relays(&[3, 1], |job| job.failure_timeout = Duration::from_secs(5));
    let mut endpoints = deployment.join_ranks();
    map_in_parallel(&endpoints, |endpoint| {
        endpoint.begin_staged_finalize();
        wait_until(endpoint, || endpoint.get_finalize_report().is_some());
    });
    let exiting_endpoint = endpoints.remove(2);
    let reports = thread::scope(|scope| {
        let finalizer = scope.spawn(|| finalize_ranks(&endpoints[..2]));
        thread::sleep(Duration::from_millis(500));
        drop(exiting_endpoint);
        finalizer.join().unwrap()
    });
    assert!(reports.iter().all(|report| matches!(report.error, Some(Error::Failed(_)))), "{reports:?}");
}

#[test]
fn last_two_ranks_of_a_large_site_reach_each_other_without_relays() {
    let use_subsets = |job: &mut farlink_config::Job| job.attachment = Some(farlink_config::Attachment::Subset);
    let deployment = Deployment::start_with_relay_count(&[130], 4, use_subsets);
    let mut endpoints: Vec<_> = deployment.join_ranks().into_iter().map(Some).collect();
    drop(deployment.relays);
    // The relays gave neither of these the other's contact.
    let survivors = [1, 86].map(|rank| endpoints[rank].take().unwrap());
    thread::scope(|scope| endpoints.into_iter().for_each(|endpoint| _ = scope.spawn(|| drop(endpoint))));
    post_send(&survivors[0], 86, 0, vec![7]);
    assert_eq!(wait_payload(&survivors[1], &post_receive(&survivors[1], 1, 0)), [7]);
}

#[test]
fn local_traffic_continues_after_the_wide_area_times_out() {
    let deployment = Deployment::start_relays(&[4, 1], |job| job.failure_timeout = Duration::from_secs(2));
    let endpoints = deployment.join_ranks();
    let receives = [post_receive(&endpoints[0], 4, 1), post_wildcard_receive(&endpoints[0], 0..5)];
    drop(deployment.relays);
    for receive in &receives {
        let cause = wait_cause(&endpoints[0], receive);
        assert!(matches!(cause, Cause::Isolated { .. }), "{cause}");
    }
    assert_eq!(endpoints[0].check_group(&(0..4).into()), Ok(()));
    assert_delivery(&endpoints, 0, 1);
    assert_delivery(&endpoints, 2, 0);
    assert!(finalize_ranks(&endpoints).iter().all(|report| matches!(report.error, Some(Error::Failed(_)))));
}

#[test]
fn abort_reaches_the_other_site_after_the_rank_has_exited() {
    let (_deployment, mut endpoints) = start_job(&[2, 1]);
    let receive = post_receive(&endpoints[0], 2, 1);
    let (sender, causes) = std::sync::mpsc::channel();
    endpoints[0].get_wide_area().set_failure_handler(move |failure| sender.send(failure.cause.clone()).unwrap());
    endpoints.pop().unwrap().abort_job(7);
    assert_eq!(wait_cause(&endpoints[0], &receive), Cause::Aborted { rank: 2, site: "site-1".to_owned(), code: 7 });
    assert_eq!(causes.try_recv(), Ok(Cause::Aborted { rank: 2, site: "site-1".to_owned(), code: 7 }));
}

#[test]
fn revoke_fails_only_cross_site_operations() {
    let (_deployment, endpoints) = start_job(&[2, 1]);
    let receive = post_receive(&endpoints[2], 1, 1);
    endpoints[0].revoke_job();
    assert_eq!(wait_cause(&endpoints[2], &receive), Cause::Revoked { rank: 0, site: "site-0".to_owned() });
    assert_delivery(&endpoints, 0, 1);
}

/// Revokes a job whose rank 2 is its site's only rank on its host. Each rank's number is also the id of its supervisor.
fn start_revoked_job() -> (Deployment, Vec<Endpoint>) {
    let deployment = Deployment::start_relays(&[3, 1], |_| {});
    let endpoints = map_in_parallel(&[0, 1, 2, 3], |rank| {
        Endpoint::join(JoinOptions { supervisor: Some((*rank).into()), ..deployment.create_options(*rank) }).unwrap()
    });
    assert_delivery(&endpoints, 0, 2);
    endpoints[3].revoke_job();
    endpoints.iter().for_each(|endpoint| wait_until(endpoint, || endpoint.get_wide_area().get_failure_count() > 0));
    (deployment, endpoints)
}

#[test]
fn resets_from_a_firewall_after_a_revoke_only_delay_local_messages() {
    run_in_namespace(|| {
        let (_deployment, endpoints) = start_revoked_job();
        let receive = post_receive(&endpoints[2], 0, 1);
        set_input_rule("tcp flags & rst == 0 reject with tcp reset");
        post_send(&endpoints[0], 2, 1, vec![5]);
        thread::sleep(Duration::from_secs(4));
        assert!(!receive.is_complete(), "{:?}", receive.take_completion().map(|completion| completion.result));
        set_input_rule("");
        assert_eq!(wait_payload(&endpoints[2], &receive), [5]);
        assert_delivery(&endpoints, 2, 1);
    });
}

#[test]
fn exit_that_is_reported_after_a_revoke_is_known_before_the_timeout() {
    let (deployment, mut endpoints) = start_revoked_job();
    drop(endpoints.remove(2));
    let client = OperatorClient::new(&deployment.job, &deployment.secret, TEST_TIMEOUT);
    for relay in deployment.job.sites[0].relays.clone() {
        let request = OperatorRequest::ReportExit { rank: 2, supervisor: 2, status: "signal: 9".to_owned() };
        client.send_request(relay, Network::Lan, request).unwrap();
    }
    let cause = wait_cause(&endpoints[0], &post_receive(&endpoints[0], 2, 1));
    assert!(matches!(cause, Cause::Exited { rank: 2, .. }), "{cause}");
}

/// The cause should be the exit, at once. Without a report, the resets of a closed port equal those of a firewall.
#[test]
fn known_issue_unreported_exit_of_the_last_rank_of_a_host_takes_the_timeout() {
    let deployment = Deployment::start_relays(&[3, 1], |job| job.failure_timeout = Duration::from_secs(5));
    let mut endpoints = deployment.join_ranks();
    assert_delivery(&endpoints, 0, 2);
    endpoints[3].revoke_job();
    endpoints.iter().for_each(|endpoint| wait_until(endpoint, || endpoint.get_wide_area().get_failure_count() > 0));
    let exit_time = Instant::now();
    drop(endpoints.remove(2));
    let cause = wait_cause(&endpoints[0], &post_receive(&endpoints[0], 2, 1));
    assert!(exit_time.elapsed() >= deployment.job.failure_timeout, "after {:?}: {cause}", exit_time.elapsed());
}

#[test]
fn finalize_fails_unmatchable_receives_and_reports_unreceived_local_messages() {
    let (_deployment, endpoints) = start_job(&[4, 1]);
    wait_payload(&endpoints[1], &post_send(&endpoints[1], 2, 1, vec![1]));
    let synchronous = post_send_with_mode(&endpoints[0], 3, 1, vec![2], SendMode::Synchronous);
    wait_until(&endpoints[3], || endpoints[3].probe_message(&create_receive(None, None).pattern, None) != Ok(None));
    wait_payload(&endpoints[2], &post_send(&endpoints[2], 0, 2, vec![3]));
    endpoints[1..].iter().for_each(Endpoint::begin_finalize);
    assert_eq!(wait_completion(&endpoints[0], &synchronous).result, Err(Error::PeerFinalized { rank: 3 }));
    let receive = post_receive(&endpoints[0], 2, 1);
    assert_eq!(wait_completion(&endpoints[0], &receive).result, Err(Error::PeerFinalized { rank: 2 }));
    assert_eq!(wait_payload(&endpoints[0], &post_receive(&endpoints[0], 2, 2)), [3]);
    for group in [RankSet::from(0..4), (0..5).into(), [0, 4].into_iter().collect()] {
        let result = endpoints[0].wait_request(&mut post_wildcard_receive(&endpoints[0], group)).result;
        assert!(matches!(result, Err(Error::PeerFinalized { .. })), "{result:?}");
    }
    let reports = finalize_ranks(&endpoints);
    assert_eq!(reports[1].error, Some(Error::PeerFinalized { rank: 2 }));
    assert_eq!(reports.iter().map(|report| report.unreceived_message_count).collect::<Vec<_>>(), [0, 0, 1, 1, 0]);
    assert_eq!(wait_completion(&endpoints[0], &post_send(&endpoints[0], 1, 1, vec![])).result, Err(Error::NotRunning));
}

/// Without `farlink exec` no relay learns of the exit, as if a firewall had reset the connections of a live rank.
#[test]
fn finalize_publishes_the_loss_of_messages_from_a_rank_that_seems_to_have_exited() {
    let (_deployment, mut endpoints) = start_job(&[2, 1]);
    post_send(&endpoints[1], 0, 1, vec![1]);
    wait_until(&endpoints[0], || endpoints[0].probe_message(&create_receive(Some(1), None).pattern, None) != Ok(None));
    drop(endpoints.remove(1));
    let cause = wait_cause(&endpoints[0], &post_receive(&endpoints[0], 1, 2));
    endpoints[0].begin_finalize();
    let remote = endpoints[1].get_wide_area();
    let has_failure = |endpoint: &Endpoint| endpoint.get_wide_area().get_failure_count() > 0;
    wait_until(&endpoints[0], || endpoints[0].get_finalize_report().is_some() || has_failure(&endpoints[0]));
    wait_until(&endpoints[1], || has_failure(&endpoints[1]));
    assert!(remote.get_failures()[0].separates_ranks(0, 1) && remote.get_failures()[0].cause == cause);
}

#[test]
fn dropped_endpoint_fails_its_requests() {
    let (_deployment, mut endpoints) = start_job(&[2, 1]);
    let requests = [Some(1), Some(2), None].map(|source| endpoints[0].post_receive(create_receive(source, None)));
    drop(endpoints.remove(0));
    assert!(requests.iter().all(|request| request.take_completion().unwrap().result.is_err()));
}

#[test]
fn join_names_the_cause_of_its_failure() {
    let deployment = Deployment::start_relays(&[2], |job| job.join_timeout = Duration::from_secs(2));
    let cases = [
        (deployment.create_options(2), "rank 2 is out of range"),
        (JoinOptions { secret: Secret::generate(), ..deployment.create_options(1) }, "secret"),
        (deployment.create_options(0), "rank 1"),
        (
            JoinOptions {
                local_interface: Some("none0".into()),
                local_addresses: None,
                ..deployment.create_options(1)
            },
            "interface \"none0\" does not exist",
        ),
    ];
    map_in_parallel(&cases, |(options, expected)| {
        let error: StartError = Endpoint::join(options.clone()).err().unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    });
}

#[test]
fn progress_threads_block_signals_and_the_caller_does_not() {
    let read_mask = |task: &std::path::Path| {
        let status = std::fs::read_to_string(task.join("status")).ok()?;
        u64::from_str_radix(status.lines().find_map(|line| line.strip_prefix("SigBlk:"))?.trim(), 16).ok()
    };
    let (deployment, terminate_bit) = (Deployment::start_relays(&[1], |_| {}), 1 << (libc::SIGTERM - 1));
    let _endpoint = Endpoint::join(deployment.create_options(0)).unwrap();
    assert_eq!(read_mask("/proc/thread-self".as_ref()).unwrap() & terminate_bit, 0);
    let deadline = Instant::now() + TEST_TIMEOUT;
    // A thread sets its name after it starts. The relays' threads have the same names, but block no signal.
    for name in ["farlink-local\n", "farlink-control\n"] {
        let is_expected = |task: std::path::PathBuf| {
            std::fs::read_to_string(task.join("comm")).is_ok_and(|comm| comm == name)
                && read_mask(&task).is_some_and(|mask| mask & terminate_bit != 0)
        };
        while !std::fs::read_dir("/proc/self/task").unwrap().any(|task| is_expected(task.unwrap().path())) {
            assert!(Instant::now() < deadline, "no thread named {name:?} blocks SIGTERM");
        }
    }
}

#[test]
fn forwarder_moves_to_another_rank_when_its_rank_stops() {
    let deployment = Deployment::start_relays(&[4, 1], |job| job.attachment = Some(farlink_config::Attachment::Shared));
    let join_rank = |rank: &u32| {
        // Rank 1 starts the forwarder. The others start once it has reached a relay.
        let has_started = || deployment.relays[0].with_engine(|relay, now| relay.get_status(now).reachable.contains(1));
        while *rank != 1 && !has_started() {
            thread::sleep(Duration::from_millis(10));
        }
        Endpoint::join(deployment.create_options(*rank)).unwrap()
    };
    let mut endpoints = map_in_parallel(&[0, 2, 3, 4, 1], join_rank);
    let payload = create_payload(1, 30 << 20);
    let receive = post_receive(&endpoints[3], 2, 0);
    post_send(&endpoints[1], 4, 0, payload.clone());
    drop(endpoints.pop());
    assert!(wait_payload(&endpoints[3], &receive) == payload);
    wait_until(&endpoints[1], || endpoints[1].get_statistics().lost_connections > 0);
}

/// Rank 3 begins with the first two relays. Its acknowledgments and heartbeats pass, so it has no timeout of its own.
#[test]
fn receiver_leaves_two_relays_that_pass_it_no_payload() {
    run_in_namespace(|| {
        let deployment = Deployment::start_with_relay_count(&[8, 1], 4, |job| {
            (job.attachment, job.failure_timeout) = (Some(farlink_config::Attachment::Subset), Duration::from_secs(20));
        });
        let endpoints = deployment.join_ranks();
        let [first_port, second_port] = [0, 1].map(|relay| deployment.job.relays[relay].lan_address.get_port());
        set_input_rule(&format!("tcp sport {{ {first_port}, {second_port} }} meta length gt 1000 drop"));
        let payload = create_payload(0, 300_000);
        let start_transfer = |rank: u32| {
            post_send(&endpoints[8], rank, 0, payload.clone());
            (&endpoints[rank as usize], post_receive(&endpoints[rank as usize], 8, 0))
        };
        for (receiver, receive) in Vec::from_iter((0..8).map(start_transfer)) {
            assert!(wait_payload(receiver, &receive) == payload);
        }
    });
}

/// One of the 16 routes of each pair works.
#[test]
fn pairs_find_the_only_gateways_whose_lans_pass_payload() {
    run_in_namespace(|| {
        let deployment =
            Deployment::start_with_relay_count(&[2, 2], 4, |job| job.failure_timeout = Duration::from_secs(4));
        let endpoints = deployment.join_ranks();
        let ports = [0, 1, 2, 4, 5, 7].map(|relay| deployment.job.relays[relay].lan_address.get_port().to_string());
        let ports = ports.join(", ");
        let format_rule = |direction| format!("tcp {direction} {{ {ports} }} meta length gt 900 drop");
        set_input_rule(&["sport", "dport"].map(format_rule).join("\n"));
        let payload = create_payload(0, 300_000);
        let start_transfer = |source: u32| {
            let destination = (source + 2) % 4;
            post_send(&endpoints[source as usize], destination, 0, payload.clone());
            (&endpoints[destination as usize], post_receive(&endpoints[destination as usize], source, 0))
        };
        for _ in 0..30 {
            for (receiver, receive) in [0, 1, 2, 3].map(start_transfer) {
                assert!(wait_payload(receiver, &receive) == payload);
            }
        }
    });
}

/// Rank 3 is at the other site. The rule applies to both ports of each relay.
#[test]
fn every_connection_survives_a_black_hole_in_either_direction() {
    use farlink_config::{Attachment, BulkTransport};
    run_in_namespace(|| {
        for (attachment, bulk_transport, direction) in [
            (Attachment::Direct, BulkTransport::Tcp, "sport"),
            (Attachment::Direct, BulkTransport::Udp, "dport"),
            (Attachment::Shared, BulkTransport::Udp, "sport"),
            (Attachment::Shared, BulkTransport::Tcp, "dport"),
        ] {
            println!("{attachment:?}, {bulk_transport:?}, {direction}");
            set_input_rule("");
            let deployment = Deployment::start_with_relay_count(&[3, 1], 2, |job| {
                (job.attachment, job.bulk_transport) = (Some(attachment), bulk_transport);
                job.failure_timeout = Duration::from_secs(10);
            });
            let endpoints = deployment.join_ranks();
            let addresses = deployment.job.relays.iter().flat_map(|relay| [&relay.lan_address, &relay.wan_address]);
            let ports = Vec::from_iter(addresses.map(|address| address.get_port().to_string())).join(", ");
            set_input_rule(&format!("th {direction} {{ {ports} }} meta length gt 1280 drop"));
            let payload = create_payload(0, 3_000_000);
            let start_transfer = |(source, destination): (u32, u32)| {
                post_send(&endpoints[source as usize], destination, 0, payload.clone());
                (&endpoints[destination as usize], post_receive(&endpoints[destination as usize], source, 0))
            };
            for (receiver, receive) in [(0, 3), (2, 3), (3, 1), (3, 2)].map(start_transfer) {
                assert!(wait_payload(receiver, &receive) == payload);
            }
        }
    });
}

const SLOW_BUFFER_LENGTH: usize = 48 << 20;

/// Reading its last two thirds takes 7.7 s, like the packing of a long message of structs.
struct SlowBuffer(Vec<u8>);

impl SendBuffer for SlowBuffer {
    fn get_length(&self) -> u64 {
        self.0.get_length()
    }

    fn read_range(&self, offset: u64, destination: &mut [u8]) {
        if offset as usize >= SLOW_BUFFER_LENGTH / 3 {
            thread::sleep(Duration::from_nanos(230 * destination.len() as u64));
        }
        self.0.read_range(offset, destination);
    }
}

/// The second send fits `send_buffer` only once the first has been received, so a progress thread copies it.
#[test]
fn rank_stays_reachable_during_the_retried_copy_of_a_blocking_send() {
    let deployment = Deployment::start_relays(&[1, 1], |job| {
        (job.failure_timeout, job.compression) = (Duration::from_secs(3), false);
        (job.send_buffer, job.receive_buffer) = (Some(64 << 20), 1 << 20);
    });
    let endpoints = deployment.join_ranks();
    let (sender, receiver, mode) = (&endpoints[0], &endpoints[1], SendMode::Blocking);
    let payload = create_payload(0, SLOW_BUFFER_LENGTH);
    wait_completion(sender, &post_send_with_mode(sender, 1, 0, payload.clone(), mode)).result.unwrap();
    let buffer = Box::new(SlowBuffer(payload.clone()));
    let send =
        sender.post_send(SendRequest { destination: 1, context: 0, tag: 1, layout: Layout::BYTES, mode, buffer });
    assert!(!send.is_complete());
    assert!(wait_payload(receiver, &post_receive(receiver, 0, 0)) == payload);
    wait_completion(sender, &send).result.unwrap();
    assert!(wait_payload(receiver, &post_receive(receiver, 0, 1)) == payload);
    assert_eq!(map_in_parallel(&endpoints, Endpoint::finalize), [CLEAN_REPORT; 2]);
}

/// Two hosts begin their join while the namespace has only loopback addresses. It gets `address` a second later.
fn assert_delivery_with_late_address(address: &str) {
    run_in_namespace(|| {
        let deployment = Deployment::start_relays(&[4], |job| job.failure_timeout = Duration::from_secs(20));
        run_script("ip address flush dev lo scope global");
        set_input_rule("drop");
        let join_rank = |rank: &u32| {
            Endpoint::join(JoinOptions { local_addresses: None, ..deployment.create_options(*rank) }).unwrap()
        };
        let endpoints = thread::scope(|scope| {
            let joins = scope.spawn(|| map_in_parallel(&[0, 1, 2, 3], join_rank));
            thread::sleep(Duration::from_secs(1));
            run_script(&format!("ip address add {address} dev lo"));
            set_input_rule("");
            joins.join().unwrap()
        });
        for (source, destination) in [(0, 2), (3, 1)] {
            assert_delivery(&endpoints, source, destination);
        }
    });
}

/// Correct: the ranks use the address, which appears well within `failure_timeout`.
#[test]
fn known_issue_address_that_appears_after_the_answer_of_a_relay_is_not_advertised() {
    run_in_namespace(|| {
        let deployment = Deployment::start_relays(&[4], |job| job.failure_timeout = Duration::from_secs(5));
        run_script("ip address flush dev lo scope global");
        let endpoints = map_in_parallel(&[0, 1, 2, 3], |rank| {
            Endpoint::join(JoinOptions { local_addresses: None, ..deployment.create_options(*rank) }).unwrap()
        });
        run_script("ip address add 192.0.2.1/32 dev lo");
        post_send(&endpoints[0], 2, 0, vec![1]);
        let cause = wait_cause(&endpoints[2], &post_receive(&endpoints[2], 0, 0));
        assert!(matches!(cause, Cause::Unreachable { .. }), "{cause}");
    });
}

#[test]
fn ranks_advertise_an_ipv4_address_that_appears_during_the_join() {
    assert_delivery_with_late_address("192.0.2.1/32");
}

#[test]
fn ranks_advertise_an_ipv6_address_that_appears_during_the_join() {
    assert_delivery_with_late_address("2001:db8::1/128 nodad");
}
