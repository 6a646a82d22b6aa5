//! Ranks of one site that reach different relays.

use std::iter::from_fn;
use std::time::Duration;

use farlink_config::{Attachment, Job};
use farlink_proto::{Cause, LinkState, RelayEvent};

use crate::cluster::{Cluster, FrameFilter};
use crate::known_issues_failures::{
    ERROR_DEADLINE, STALL_DEADLINE, TIMEOUT, create_cluster, join_ranks, post_message, post_receive,
    take_receive_results,
};

/// Rank 0 and rank 1 each have a relay that reaches the other site.
#[test]
fn ranks_that_share_no_relay_do_not_declare_each_other_silent() {
    let exchange_messages = |cluster: &mut Cluster| {
        (0..2).for_each(|source| post_message(cluster, source, 2));
        cluster.run_for(Duration::from_secs(3));
        take_receive_results(cluster, 2..3)
    };
    // The engines 4 and 5 are the relays of ranks 0 and 1.
    let mut control = create_cluster(2);
    join_ranks(&mut control, 0..4);
    control.is_dropped = |source, destination, _| (source, destination) == (0, 4);
    control.run_for(2 * ERROR_DEADLINE);
    assert_eq!(exchange_messages(&mut control), [Ok(()), Ok(())]);

    let mut cluster = create_cluster(2);
    join_ranks(&mut cluster, 0..4);
    cluster.is_dropped = |source, destination, _| matches!((source, destination), (0, 4) | (1, 5));
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(exchange_messages(&mut cluster), [Ok(()), Ok(())]);
    cluster.run_for(ERROR_DEADLINE);
    assert_eq!(exchange_messages(&mut cluster), [Ok(()), Ok(())]);
}

/// Returns the causes with which the pending receives of `rank` have failed.
fn take_causes(cluster: &mut Cluster, rank: usize) -> Vec<Cause> {
    take_receive_results(cluster, rank..rank + 1).into_iter().map(Result::unwrap_err).collect()
}

/// Ranks 0 and 2 each reach one relay, and only those two relays do not reach each other.
fn assert_error_without_route(attachment: Attachment, relay_count: usize, is_dropped: FrameFilter) {
    let mut job = Job::new("routes", "unused");
    (job.failure_timeout, job.attachment) = (TIMEOUT, Some(attachment));
    let mut cluster = Cluster::from_sites(job, "50 Mbps", [(2, relay_count); 2]);
    join_ranks(&mut cluster, 0..4);
    cluster.is_dropped = is_dropped;
    cluster.run_for(Duration::from_secs(1));
    post_message(&mut cluster, 0, 2);
    post_message(&mut cluster, 2, 0);
    cluster.run_for(ERROR_DEADLINE - Duration::from_secs(1));
    assert_eq!([0, 2].map(|rank| take_causes(&mut cluster, rank).len()), [1, 1]);
}

#[test]
fn pair_without_a_common_route_fails_in_time() {
    assert_error_without_route(Attachment::Direct, 2, |source, destination, _| {
        matches!((source.min(destination), source.max(destination)), (0, 5) | (2, 6) | (4, 7))
    });
}

#[test]
fn pair_without_a_common_route_fails_in_time_with_relay_subsets() {
    assert_error_without_route(Attachment::Subset, 3, |source, destination, _| {
        matches!((source.min(destination), source.max(destination)), (0, 5 | 6) | (2, 7 | 8) | (4, 9))
    });
}

#[test]
fn rank_whose_only_relay_has_no_wide_area_fails_alone_and_is_named() {
    let mut cluster = create_cluster(2);
    join_ranks(&mut cluster, 0..4);
    cluster.is_dropped =
        |source, destination, _| matches!((source.min(destination), source.max(destination)), (0, 5) | (4, 6 | 7));
    post_receive(&mut cluster, 2, 0);
    post_receive(&mut cluster, 0, 2);
    cluster.run_for(ERROR_DEADLINE);
    for rank in [0, 2] {
        let causes = take_causes(&mut cluster, rank);
        let names_rank = |cause: &Cause| match cause {
            Cause::Silent { ranks, .. } => *ranks == 0.into(),
            cause => matches!(cause, Cause::Isolated { rank: 0, .. }),
        };
        assert!(causes.len() == 1 && names_rank(&causes[0]), "{causes:?}");
    }
    post_message(&mut cluster, 1, 3);
    cluster.run_for(ERROR_DEADLINE);
    assert_eq!(take_receive_results(&mut cluster, 3..4), [Ok(())]);
}

/// Cuts the paths of `is_dropped` between two sites of 4 ranks and 4 relays, with subsets. The engines 8 to 11 are the
/// relays of the first site, and 12 to 15 those of the second. Returns how many of the 32 messages between the sites arrive.
fn count_deliveries_after_partial_cut(is_dropped: FrameFilter) -> usize {
    let mut job = Job::new("routes", "unused");
    (job.failure_timeout, job.attachment) = (TIMEOUT, Some(Attachment::Subset));
    let mut cluster = Cluster::from_sites(job, "50 Mbps", [(4, 4); 2]);
    join_ranks(&mut cluster, 0..8);
    // The ranks release the relays that they have added during the join.
    cluster.run_for(Duration::from_secs(8));
    cluster.is_dropped = is_dropped;
    cluster.run_for(2 * ERROR_DEADLINE + Duration::from_secs(8));
    for (first, second) in (0..4).flat_map(|first| (4..8).map(move |second| (first, second))) {
        post_message(&mut cluster, first, second);
        post_message(&mut cluster, second, first);
    }
    cluster.run_for(ERROR_DEADLINE);
    take_receive_results(&mut cluster, 0..8).iter().filter(|result| result.is_ok()).count()
}

/// Separates the subset of rank 1 from that of rank 7.
#[test]
fn ranks_add_relays_after_a_cut_between_their_subsets() {
    let is_dropped: FrameFilter =
        |source, destination, _| matches!((source.min(destination), source.max(destination)), (9 | 10, 12 | 15));
    assert_eq!(count_deliveries_after_partial_cut(is_dropped), 32);
}

#[test]
fn ranks_add_relays_if_each_relay_reaches_only_one_peer() {
    let is_dropped: FrameFilter = |source, destination, _| {
        let (first, second) = (source.min(destination), source.max(destination));
        matches!((first, second), (8..12, 12..16)) && second != first + 4
    };
    assert_eq!(count_deliveries_after_partial_cut(is_dropped), 32);
}

/// Limits the gateways of two sites like those above to `gateway_rate` bytes per second, and then cuts the paths of
/// `is_dropped`. Returns how many relays had a link in the state `Slow` at the cut, and the result of a message from rank 1 to 7.
fn send_through_limited_gateways(gateway_rate: f64, is_dropped: FrameFilter) -> (usize, Vec<Result<(), Cause>>) {
    let mut job = Job::new("routes", "unused");
    (job.failure_timeout, job.attachment, job.compression) = (2 * TIMEOUT, Some(Attachment::Subset), false);
    let mut cluster = Cluster::from_sites(job, "50 Mbps", [(4, 4); 2]);
    cluster.gateway_rate = Some(gateway_rate);
    cluster.run_for(Duration::from_secs(30));
    join_ranks(&mut cluster, 0..8);
    let get_state = |event| if let RelayEvent::LinkChanged { state, .. } = event { Some(state) } else { None };
    let states = cluster.relays.iter_mut().map(|relay| from_fn(|| relay.poll_event()).filter_map(get_state).last());
    let slow_count = states.filter(|state| *state == Some(LinkState::Slow)).count();
    cluster.is_dropped = is_dropped;
    cluster.run_for(2 * ERROR_DEADLINE);
    post_message(&mut cluster, 1, 7);
    cluster.run_for(2 * STALL_DEADLINE);
    (slow_count, take_receive_results(&mut cluster, 7..8))
}

#[test]
fn ranks_add_relays_after_a_cut_between_their_subsets_on_a_slow_link() {
    let is_dropped: FrameFilter =
        |source, destination, _| matches!((source.min(destination), source.max(destination)), (9 | 10, 12 | 15));
    assert_eq!(send_through_limited_gateways(5e6, is_dropped), (0, vec![Ok(())]));
    assert_eq!(send_through_limited_gateways(5e4, |_, _, _| false), (8, vec![Ok(())]));
    for gateway_rate in [2e4, 5e4, 1e5] {
        let (_, results) = send_through_limited_gateways(gateway_rate, is_dropped);
        assert_eq!(results, [Ok(())], "gateway_rate is {gateway_rate}");
    }
}
