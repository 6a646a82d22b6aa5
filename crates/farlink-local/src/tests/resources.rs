//! The sockets, packets and buffers of the failure detector and of idle pairs.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::lan_faults::namespace::{run_in_namespace, set_input_rule};
use super::lan_faults::read_tcp_counter;
use super::*;

fn start_separate_hosts(rank_count: u32, failure_timeout: Duration) -> Vec<LocalEndpoint> {
    let mut site = Site::bind_ranks(&Vec::from_iter(0..rank_count));
    site.set_failure_timeout(failure_timeout);
    let endpoints = site.start_ranks();
    (0..rank_count).for_each(|rank| assert_delivery(&endpoints, rank, (rank + 1) % rank_count));
    endpoints
}

#[test]
fn idle_pairs_send_no_packets() {
    const RANK_COUNT: u32 = 24;
    let count_segments = || {
        let start_count = read_tcp_counter("OutSegs");
        thread::sleep(Duration::from_secs(2));
        read_tcp_counter("OutSegs") - start_count
    };
    run_in_namespace(|| {
        let endpoints = start_separate_hosts(RANK_COUNT, TEST_TIMEOUT);
        let pairs = (0..RANK_COUNT).flat_map(|source| (0..source).map(move |destination| (source, destination)));
        pairs.clone().for_each(|(source, destination)| assert_delivery(&endpoints, source, destination));
        // Each rank sends eight probes of at most four segments in 2 s. Keepalives would add at least 1,104.
        wait_until(|| count_segments() < u64::from(RANK_COUNT) * 8 * 4);
        for (source, destination) in pairs.clone() {
            let pattern = Pattern { source: Some(source), context: 0, tag: None };
            assert_eq!(endpoints[destination as usize].probe_message(&pattern, None, false), Ok(None));
        }
        thread::sleep(Duration::from_secs(1));
        wait_until(|| count_segments() < u64::from(RANK_COUNT) * 8 * 4);
        pairs.for_each(|(source, destination)| assert_delivery(&endpoints, destination, source));
    });
}

#[test]
fn root_keeps_no_buffer_for_each_peer_of_a_gather_and_a_scatter() {
    const RANK_COUNT: u32 = 32;
    let endpoints = start_separate_hosts(RANK_COUNT, TEST_TIMEOUT);
    for (source, destination) in (1..RANK_COUNT).flat_map(|rank| [(rank, 0), (0, rank)]) {
        post_send(&endpoints[source as usize], destination, Layout::BYTES, vec![7; 1 << 20]);
        let receiver = &endpoints[destination as usize];
        assert!(wait_result(receiver, &post_receive(receiver, source)).unwrap() == vec![7; 1 << 20]);
    }
    // Only the two streams of the ring are not idle.
    wait_until(|| {
        let state = endpoints[0].core.lock_state();
        state.connections.iter().filter(|(_, connection)| connection.get_stream_buffer_size() > 8192).count() <= 2
    });
}

/// The pair's silence before the cut must not count as part of it.
#[test]
fn cut_of_an_idle_pair_fails_a_later_operation_in_time() {
    run_idle_and_busy(|message_count| {
        let site = CuttableSite::start_ranks(FAILURE_TIMEOUT);
        thread::sleep(2 * FAILURE_TIMEOUT);
        let (start, [(endpoint, peer), _]) = (Instant::now(), site.get_pair());
        site.cut_pair();
        let request = match message_count {
            0 => post_receive(endpoint, peer),
            _ => post_send(endpoint, peer, Layout::BYTES, create_payload(0, 1 << 20)),
        };
        assert!(matches!(wait_result(endpoint, &request), Err(Error::Failed(_))));
        let elapsed = start.elapsed();
        assert!((FAILURE_TIMEOUT..FAILURE_TIMEOUT + Duration::from_secs(3)).contains(&elapsed), "{elapsed:?}");
    });
}

/// The thread sleeps in its probe for longer than one call keeps a peer awaited.
#[test]
fn cut_fails_a_blocking_probe_in_time() {
    let site = CuttableSite::start_ranks(FAILURE_TIMEOUT);
    let [(endpoint, peer), _] = site.get_pair();
    let pattern = Pattern { source: Some(peer), context: 0, tag: None };
    thread::scope(|scope| {
        let deadline = Some(Instant::now() + TEST_TIMEOUT);
        let prober = scope
            .spawn(move || endpoint.wait_until(deadline, || endpoint.probe_message(&pattern, None, false).is_err()));
        thread::sleep(2 * FAILURE_TIMEOUT);
        let start = Instant::now();
        site.cut_pair();
        assert!(prober.join().unwrap());
        let elapsed = start.elapsed();
        assert!((FAILURE_TIMEOUT..FAILURE_TIMEOUT + Duration::from_secs(3)).contains(&elapsed), "{elapsed:?}");
    });
}

#[test]
fn isolated_ranks_dial_a_bounded_number_of_peers() {
    const RANK_COUNT: u32 = 64;
    run_in_namespace(|| {
        let endpoints = start_separate_hosts(RANK_COUNT, Duration::from_secs(20));
        set_input_rule("drop");
        thread::sleep(Duration::from_secs(12));
        let count_dials = |endpoint: &LocalEndpoint| {
            let state = endpoint.core.lock_state();
            (0..RANK_COUNT).filter(|rank| state.protocol.is_connecting(*rank)).count()
        };
        let dial_counts = Vec::from_iter(endpoints.iter().map(count_dials));
        set_input_rule("");
        // Besides the search, a rank dials eight observers, its predecessor and its parent.
        assert!(dial_counts.iter().all(|count| (9..=search::MAX_PROBE_COUNT + 10).contains(count)), "{dial_counts:?}");
        (0..RANK_COUNT).for_each(|rank| assert_delivery(&endpoints, rank, (rank + 1) % RANK_COUNT));
    });
}

/// Rank 0 probes the other host's ranks, and eight of those observe rank 0. Each of these dials alone would make 3 to 10
/// attempts a second. Only the seven that the ring and the tree need still make 10.
#[test]
fn probes_of_a_silent_host_share_their_attempts_and_end_after_the_cut() {
    const RANK_COUNT: u32 = 40;
    run_in_namespace(|| {
        let mut site = Site::bind_ranks(&Vec::from_iter((0..RANK_COUNT).map(|rank| rank.min(1))));
        site.set_failure_timeout(Duration::from_secs(32));
        let endpoints = site.start_ranks();
        (0..RANK_COUNT).for_each(|rank| assert_delivery(&endpoints, rank, (rank + 1) % RANK_COUNT));
        set_input_rule("drop");
        thread::sleep(Duration::from_secs(6));
        let (start, start_count) = (Instant::now(), read_tcp_counter("ActiveOpens"));
        thread::sleep(Duration::from_secs(3));
        let attempt_rate = (read_tcp_counter("ActiveOpens") - start_count) as f64 / start.elapsed().as_secs_f64();
        set_input_rule("");
        assert!(attempt_rate > 0.0 && attempt_rate < 130.0, "{attempt_rate} attempts a second");
        let is_dialing = |endpoint: &LocalEndpoint| {
            (0..RANK_COUNT).any(|peer| endpoint.core.lock_state().protocol.is_connecting(peer))
        };
        wait_until(|| !endpoints.iter().any(is_dialing));
        (0..RANK_COUNT).for_each(|rank| assert_delivery(&endpoints, rank, (rank + 1) % RANK_COUNT));
    });
}

/// Runs `body` on six connected hosts while this process has no free descriptor.
fn run_without_descriptors<R>(body: impl FnOnce(&[LocalEndpoint]) -> R) -> (Vec<LocalEndpoint>, R) {
    let endpoints = start_separate_hosts(6, FAILURE_TIMEOUT);
    // A pair with messages keeps its socket after a probe, so the tree needs no new ones.
    [2, 4].into_iter().for_each(|child| assert_delivery(&endpoints, 0, child));
    let is_dialing =
        |endpoint: &LocalEndpoint| (0..6).any(|peer| endpoint.core.lock_state().protocol.is_connecting(peer));
    wait_until(|| !endpoints.iter().any(is_dialing));
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..limit }).unwrap();
    let result = body(&endpoints);
    setrlimit(Resource::Nofile, limit).unwrap();
    (endpoints, result)
}

#[test]
fn search_without_a_free_descriptor_excludes_no_rank() {
    run_in_namespace(|| {
        let (endpoints, ()) = run_without_descriptors(|endpoints| {
            run_while_paused(&endpoints[2..3], || thread::sleep(FAILURE_TIMEOUT / 2));
            thread::sleep(2 * FAILURE_TIMEOUT);
        });
        (0..6).for_each(|rank| assert_delivery(&endpoints, rank, (rank + 2) % 6));
    });
}

#[test]
fn rank_without_a_free_descriptor_does_not_exclude_its_peer() {
    run_in_namespace(|| {
        let (endpoints, result) = run_without_descriptors(|endpoints| {
            wait_result(&endpoints[1], &post_send(&endpoints[1], 3, Layout::BYTES, create_payload(0, 1 << 20)))
        });
        let error = result.unwrap_err();
        let is_own_failure = |cause: &Cause| matches!(cause, Cause::Unreachable { source: 3, destination: 1, .. });
        assert!(matches!(&error, Error::Failed(cause) if is_own_failure(cause)), "{error}");
        assert_delivery(&endpoints, 2, 3);
    });
}

/// One probe in each round, or a wait of 1 s for each 16 refusals, would take 8 s or more.
#[test]
fn reported_exits_of_a_whole_host_become_known_together() {
    const HOST_SIZE: u32 = 128;
    let mut site = Site::bind_ranks(&Vec::from_iter((0..HOST_SIZE + 4).map(|rank| (rank + HOST_SIZE - 2) / HOST_SIZE)));
    site.set_failure_timeout(10 * TEST_TIMEOUT);
    let (reported_exits, exited_ranks) = (site.reported_exits.clone(), 2..HOST_SIZE + 2);
    let mut endpoints = site.start_ranks();
    assert_delivery(&endpoints, 1, 2);
    // No rank of the host lives to see the exit of another.
    let exited_endpoints = Vec::from_iter(endpoints.drain(2..HOST_SIZE as usize + 2));
    let mut states = Vec::from_iter(exited_endpoints.iter().map(|endpoint| endpoint.core.lock_state()));
    states.iter_mut().for_each(|state| state.protocol.stop_protocol());
    drop(states);
    drop(exited_endpoints);
    let start = Instant::now();
    reported_exits.lock().extend(exited_ranks.clone());
    let has_failed = |rank| endpoints[0].core.lock_state().protocol.get_membership().has_failed(rank);
    wait_until(|| exited_ranks.clone().all(has_failed));
    assert!(start.elapsed() < Duration::from_secs(7), "{:?}", start.elapsed());
}
