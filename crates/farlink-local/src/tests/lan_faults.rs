//! Faults of the network between two hosts that are no lasting cut.

#[path = "../../tests/common/namespace.rs"]
pub(super) mod namespace;

use self::namespace::{NETWORK_ADDRESSES, run_in_namespace, run_script, set_input_rule};
use super::*;

/// The first rule drops small segments too.
const DROP_LARGE_PACKETS: &str = "meta length gt 1000 drop";
const BLACK_HOLE: &str = "meta length gt 1280 drop";

/// Binds two hosts of one rank that share `network_count` networks.
fn bind_pair(network_count: usize, failure_timeout: Duration) -> Site {
    let mut site = Site::bind_ranks(&[0, 1]);
    site.set_failure_timeout(failure_timeout);
    let addresses = NETWORK_ADDRESSES[..network_count].iter().map(|address| address.parse().unwrap());
    site.listeners.iter_mut().for_each(|listeners| listeners.contact.addresses = addresses.clone().collect());
    site
}

fn start_pair(network_count: usize, failure_timeout: Duration) -> Vec<LocalEndpoint> {
    let endpoints = bind_pair(network_count, failure_timeout).start_ranks();
    assert_delivery(&endpoints, 0, 1);
    assert_delivery(&endpoints, 1, 0);
    endpoints
}

/// Sends `length` bytes from each of `sources` to the other rank, runs `body`, and expects the messages.
fn assert_transfer(endpoints: &[LocalEndpoint], sources: &[u32], length: usize, body: impl FnOnce()) {
    let start_transfer = |&source: &u32| {
        post_send(&endpoints[source as usize], 1 - source, Layout::BYTES, create_payload(0, length));
        let receiver = &endpoints[1 - source as usize];
        (receiver, post_receive(receiver, source))
    };
    let receives = Vec::from_iter(sources.iter().map(start_transfer));
    body();
    for (receiver, receive) in receives {
        assert!(wait_result(receiver, &receive).unwrap() == create_payload(0, length));
    }
    assert_delivery(endpoints, 0, 1);
    assert_delivery(endpoints, 1, 0);
}

/// A probe waits for about 8 s behind the payload, and 256 KiB of it take longer than a declared failure.
fn assert_slow_transfer(sources: &[u32]) {
    run_in_namespace(|| {
        let endpoints = start_pair(1, Duration::from_secs(1));
        run_script(&format!("tc qdisc add dev lo root tbf rate {}kbit burst 4kb limit 15kb", 600 * sources.len()));
        let start = Instant::now();
        assert_transfer(&endpoints, sources, 600_000, || {});
        assert!(start.elapsed() > Duration::from_secs(6), "the transfer took {:?}", start.elapsed());
    });
}

#[test]
fn slow_transfer_in_one_direction_is_no_failure() {
    assert_slow_transfer(&[0]);
}

#[test]
fn slow_transfer_in_both_directions_is_no_failure() {
    assert_slow_transfer(&[0, 1]);
}

#[test]
fn payload_stall_and_adjacent_cuts_do_not_add_up() {
    run_in_namespace(|| {
        let endpoints = start_pair(1, Duration::from_secs(5));
        set_input_rule("drop");
        assert_transfer(&endpoints, &[0], 100_000, || {
            for rule in [DROP_LARGE_PACKETS, "drop", ""] {
                thread::sleep(Duration::from_secs(4));
                set_input_rule(rule);
            }
        });
    });
}

#[test]
fn resets_without_an_answer_through_the_relays_only_delay_messages() {
    run_in_namespace(|| {
        let endpoints = start_pair(1, Duration::from_secs(5));
        set_input_rule("tcp flags & rst == 0 reject with tcp reset");
        assert_transfer(&endpoints, &[0, 1], 100_000, || {
            thread::sleep(Duration::from_secs(4));
            set_input_rule("");
        });
    });
}

#[test]
fn lasting_payload_stall_fails_sender_and_receiver_in_time() {
    run_in_namespace(|| {
        let endpoints = start_pair(1, FAILURE_TIMEOUT);
        set_input_rule(DROP_LARGE_PACKETS);
        let start = Instant::now();
        post_send(&endpoints[0], 1, Layout::BYTES, create_payload(0, 100_000));
        let receives = [0, 1].map(|rank| (&endpoints[rank], post_receive(&endpoints[rank], 1 - rank as u32)));
        for (endpoint, receive) in receives {
            let error = wait_result(endpoint, &receive).unwrap_err();
            assert!(matches!(&error, Error::Failed(cause) if matches!(**cause, Cause::Unreachable { .. })), "{error}");
            let elapsed = start.elapsed();
            assert!((FAILURE_TIMEOUT..2 * FAILURE_TIMEOUT + Duration::from_secs(10)).contains(&elapsed), "{elapsed:?}");
        }
    });
}

/// Returns whether the sockets of both ranks have small segments, and whether both report that.
fn list_segment_limits(endpoints: &[LocalEndpoint]) -> Vec<bool> {
    let mut limits = Vec::new();
    for (endpoint, peer) in endpoints.iter().zip([1, 0]) {
        let state = endpoint.core.lock_state();
        let sockets = state.connections.iter().flat_map(|(_, connection)| connection.list_tcp_sockets());
        limits.extend(sockets.map(|socket| farlink_proto::is_small_segment_size(socket.tcp_mss().ok())));
        limits.push(state.stall_reporter.get_small_segment_peers().contains(peer));
    }
    limits
}

#[track_caller]
fn wait_for_segment_size(endpoints: &[LocalEndpoint], is_small: bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while list_segment_limits(endpoints).contains(&!is_small) {
        assert!(Instant::now() < deadline, "{:?}", list_segment_limits(endpoints));
        thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn black_hole_gets_small_segments_until_its_repair() {
    run_in_namespace(|| {
        let endpoints = start_pair(1, FAILURE_TIMEOUT);
        for sources in [&[0][..], &[1], &[0, 1]] {
            set_input_rule(BLACK_HOLE);
            assert_transfer(&endpoints, sources, 3_000_000, || {});
            wait_for_segment_size(&endpoints, true);
            set_input_rule("");
            assert_transfer(&endpoints, sources, 3_000_000, || wait_for_segment_size(&endpoints, false));
        }
    });
}

/// Rank 1 cannot dial, and only the packets toward one of the two ends are too large.
#[test]
fn black_hole_in_one_direction_is_survived_if_only_one_rank_can_dial() {
    run_in_namespace(|| {
        for (direction, source) in [("dport", 0), ("sport", 1)] {
            let site = bind_pair(1, FAILURE_TIMEOUT);
            let [blocked_port, port] = [0, 1].map(|rank| site.listeners[rank].contact.port);
            set_input_rule(&format!("tcp dport {blocked_port} drop\ntcp {direction} {port} {BLACK_HOLE}"));
            let endpoints = site.start_ranks();
            assert_transfer(&endpoints, &[source], 1_000_000, || {});
            wait_for_segment_size(&endpoints, true);
        }
    });
}

#[test]
fn ranks_leave_a_network_with_a_black_hole_for_one_with_full_size_segments() {
    run_in_namespace(|| {
        let endpoints = start_pair(2, FAILURE_TIMEOUT);
        for address in &NETWORK_ADDRESSES[..2] {
            set_input_rule(&format!("ip daddr {address} {BLACK_HOLE}"));
            assert_transfer(&endpoints, &[0, 1], 1_000_000, || {});
            wait_for_segment_size(&endpoints, false);
        }
    });
}

#[test]
fn cut_leaves_full_size_segments() {
    run_in_namespace(|| {
        let endpoints = start_pair(1, Duration::from_secs(10));
        set_input_rule("drop");
        assert_transfer(&endpoints, &[0, 1], 1_000_000, || {
            thread::sleep(Duration::from_secs(3));
            set_input_rule("");
        });
        assert!(!list_segment_limits(&endpoints).contains(&true));
    });
}

/// Rank 2 has an address of its own, which gets no large packet. The other ranks use one that works.
#[test]
fn payload_stall_of_one_host_excludes_no_rank_of_another_host() {
    run_in_namespace(|| {
        let mut site = Site::bind_ranks(&[0, 1, 2, 3, 4]);
        site.listeners.iter_mut().for_each(|listeners| listeners.contact.addresses = vec![Ipv4Addr::LOCALHOST.into()]);
        let endpoints = site.start_with_edited_contacts(usize::MAX, |rank, other, contact| {
            if rank != other && [rank, other].contains(&2) {
                contact.addresses = vec![NETWORK_ADDRESSES[0].parse().unwrap()];
            }
        });
        set_input_rule(&format!("ip daddr {} {DROP_LARGE_PACKETS}", NETWORK_ADDRESSES[0]));
        let start = Instant::now();
        let start_transfer = |rank: usize| {
            post_send(&endpoints[rank], 2, Layout::BYTES, create_payload(0, 100_000));
            [
                (&endpoints[rank], post_receive(&endpoints[rank], 2)),
                (&endpoints[2], post_receive(&endpoints[2], rank as u32)),
            ]
        };
        for (endpoint, receive) in [0, 1, 3, 4].map(start_transfer).into_iter().flatten() {
            wait_result(endpoint, &receive).unwrap_err();
        }
        assert!(start.elapsed() < 2 * FAILURE_TIMEOUT + Duration::from_secs(10), "{:?}", start.elapsed());
        thread::sleep(Duration::from_secs(1));
        for (source, destination) in [(0, 1), (1, 3), (3, 4), (4, 0)] {
            assert_delivery(&endpoints, source, destination);
        }
    });
}

/// One packet of each pair in each retransmission timeout exceeds the network's rate.
#[test]
fn exchange_of_all_pairs_that_saturates_the_network_is_no_failure() {
    const HOST_SIZE: usize = 24;
    const LENGTH: usize = 30_000;
    run_in_namespace(|| {
        let endpoints =
            Site::bind_ranks(&Vec::from_iter((0..2 * HOST_SIZE).map(|rank| (rank / HOST_SIZE) as u32))).start_ranks();
        run_script("tc qdisc add dev lo root tbf rate 40mbit burst 32kb latency 20ms");
        let pairs = (0..HOST_SIZE)
            .flat_map(|first| (HOST_SIZE..2 * HOST_SIZE).flat_map(move |second| [(first, second), (second, first)]));
        let start_transfer = |(source, destination): (usize, usize)| {
            post_send(&endpoints[source], destination as u32, Layout::BYTES, create_payload(source, LENGTH));
            (source, &endpoints[destination], post_receive(&endpoints[destination], source as u32))
        };
        for (source, endpoint, receive) in Vec::from_iter(pairs.map(start_transfer)) {
            assert!(wait_result(endpoint, &receive).unwrap() == create_payload(source, LENGTH));
        }
    });
}

/// Returns the number of TCP connection attempts in this network namespace so far.
fn count_connection_attempts() -> u64 {
    read_tcp_counter("ActiveOpens")
}

pub(super) fn read_tcp_counter(counter_name: &str) -> u64 {
    let text = std::fs::read_to_string("/proc/self/net/snmp").unwrap();
    let mut rows = text.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
    let mut columns = rows.next().unwrap().zip(rows.next().unwrap());
    columns.find(|(name, _)| *name == counter_name).unwrap().1.parse().unwrap()
}

/// The network carries the idle site's probes several times over, but not a handshake for each of them.
#[test]
fn site_on_a_slow_network_stops_dialing_after_a_short_cut() {
    const RANK_COUNT: u32 = 120;
    run_in_namespace(|| {
        let mut site = Site::bind_ranks(&Vec::from_iter((0..RANK_COUNT).map(|rank| rank % 8)));
        site.set_failure_timeout(Duration::from_mins(2));
        let endpoints = site.start_ranks();
        let check_ring = || (0..RANK_COUNT).for_each(|rank| assert_delivery(&endpoints, rank, (rank + 1) % RANK_COUNT));
        check_ring();
        run_script("tc qdisc add dev lo root tbf rate 5mbit burst 16kb latency 200ms");
        set_input_rule("drop");
        thread::sleep(Duration::from_secs(3));
        set_input_rule("");
        let mut attempt_counts = Vec::new();
        let is_idle = (0..25).any(|_| {
            let start_count = count_connection_attempts();
            thread::sleep(Duration::from_secs(2));
            attempt_counts.push(count_connection_attempts() - start_count);
            attempt_counts.last() < Some(&RANK_COUNT.into())
        });
        assert!(is_idle, "connection attempts in each 2 s: {attempt_counts:?}");
        check_ring();
    });
}

/// Starts two hosts of two ranks. Ranks 0 and 2 reach each other at `NETWORK_ADDRESSES[0]`.
fn start_site_with_separate_pair(failure_timeout: Duration) -> Vec<LocalEndpoint> {
    let mut site = Site::bind_ranks(&[0, 0, 1, 1]);
    site.set_failure_timeout(failure_timeout);
    let endpoints = site.start_with_edited_contacts(usize::MAX, |rank, other, contact| {
        if [rank.min(other), rank.max(other)] == [0, 2] {
            contact.addresses = vec![NETWORK_ADDRESSES[0].parse().unwrap()];
        }
    });
    [(0, 3), (0, 2), (2, 0)]
        .into_iter()
        .for_each(|(source, destination)| assert_delivery(&endpoints, source, destination));
    endpoints
}

/// As on a saturated network, the pair's ports accept connections, and none of its data arrives.
#[test]
fn pair_that_loses_all_data_between_two_running_hosts_is_no_failure() {
    run_in_namespace(|| {
        let endpoints = start_site_with_separate_pair(FAILURE_TIMEOUT);
        set_input_rule(&format!("ip daddr {} tcp flags & psh != 0 drop", NETWORK_ADDRESSES[0]));
        let transfers = [(0, 2), (2, 0)].map(|(source, destination): (u32, u32)| {
            post_send(&endpoints[source as usize], destination, Layout::BYTES, vec![1]);
            (&endpoints[destination as usize], post_receive(&endpoints[destination as usize], source))
        });
        thread::sleep(FAILURE_TIMEOUT + Duration::from_secs(7));
        assert!(transfers.iter().all(|(_, receive)| !receive.is_complete()));
        set_input_rule("");
        transfers.iter().for_each(|(endpoint, receive)| assert_eq!(wait_result(endpoint, receive), Ok(vec![1])));
    });
}

/// Each socket between ranks 0 and 3, or 2 and 1, delivers payload for a second, and then ends.
#[test]
fn cut_of_a_pair_fails_in_time_beside_a_congested_pair_of_the_same_hosts() {
    run_in_namespace(|| {
        let failure_timeout = Duration::from_secs(10);
        let endpoints = start_site_with_separate_pair(failure_timeout);
        run_script("tc qdisc add dev lo root tbf rate 4mbit burst 4kb limit 15kb");
        for (source, destination) in [(0, 3), (3, 0), (2, 1), (1, 2)] {
            post_send(&endpoints[source as usize], destination, Layout::BYTES, create_payload(0, 20_000_000));
        }
        set_input_rule(&format!("ip daddr {} drop", NETWORK_ADDRESSES[0]));
        let (start, receive) = (Instant::now(), post_receive(&endpoints[0], 2));
        while !endpoints[0].wait_until(Some(Instant::now() + Duration::from_secs(1)), || receive.is_complete()) {
            assert!(start.elapsed() < failure_timeout + Duration::from_secs(3), "the receive has no error");
            for (rank, peer) in [(0, 3), (2, 1)] {
                visit_sockets(&endpoints[rank], peer, |socket| _ = socket.shutdown(Shutdown::Both));
            }
        }
        assert!(matches!(wait_result(&endpoints[0], &receive), Err(Error::Failed(_))));
        assert!(start.elapsed() > failure_timeout, "{:?}", start.elapsed());
    });
}

#[test]
fn ranks_find_the_one_of_three_networks_that_carries_payload() {
    run_in_namespace(|| {
        let endpoints = start_pair(3, Duration::from_secs(10));
        for (address, sources) in NETWORK_ADDRESSES.iter().rev().zip([&[0][..], &[0, 1], &[1]]) {
            set_input_rule(&format!("ip daddr != {address} {DROP_LARGE_PACKETS}"));
            assert_transfer(&endpoints, sources, 100_000, || {});
        }
    });
}

/// Only the first network answers at first, and loses each dialer's proof, which is its only packet of 84 bytes.
#[test]
fn ranks_dial_the_other_network_after_one_has_failed_within_a_handshake() {
    run_in_namespace(|| {
        let [first_address, second_address, _] = NETWORK_ADDRESSES;
        set_input_rule(&format!("ip daddr {second_address} drop\nmeta length 84 drop"));
        let endpoints = bind_pair(2, Duration::from_secs(15)).start_ranks();
        assert_transfer(&endpoints, &[0, 1], 1, || {
            thread::sleep(Duration::from_secs(1));
            assert!(endpoints.iter().all(|endpoint| endpoint.core.lock_state().connections.is_empty()));
            set_input_rule(&format!("ip daddr {first_address} drop"));
        });
    });
}

#[test]
fn cuts_around_a_gap_do_not_add_up_after_a_lost_keepalive_and_a_late_message() {
    let site = CuttableSite::start_ranks(FAILURE_TIMEOUT);
    let start = Instant::now();
    let sleep_until =
        |time| thread::sleep((start + Duration::from_millis(time)).saturating_duration_since(Instant::now()));
    // The cut follows the delayed TCP acknowledgments, so the sockets are idle.
    sleep_until(400);
    site.cut_pair();
    // The messages restart the kernel's timeout, which then ends after the gap.
    sleep_until(1850);
    site.get_pair().into_iter().for_each(|(endpoint, peer)| _ = post_send(endpoint, peer, Layout::BYTES, vec![1]));
    sleep_until(2000);
    site.heal_pair();
    sleep_until(3200);
    site.cut_pair();
    thread::sleep(FAILURE_TIMEOUT);
    site.heal_pair();
    for (endpoint, peer) in site.get_pair() {
        assert_eq!(wait_result(endpoint, &post_receive(endpoint, peer)), Ok(vec![1]));
    }
    thread::sleep(Duration::from_secs(2));
    assert_delivery(&site.endpoints, CUT_PAIR[0], CUT_PAIR[1]);
}
