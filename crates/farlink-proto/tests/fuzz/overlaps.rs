//! An outage of a node and a cut that begins within it are one outage for that node's ranks, and for no others.

use std::time::Duration;

use farlink_proto::Cause;

use crate::cluster::Cluster;
use crate::known_issues_failures::{
    ERROR_DEADLINE, TIMEOUT, create_cluster, join_ranks, post_receive, take_receive_results,
};

/// Rank 0 loses its LAN for less than `failure_timeout`, and the link is cut for good `overlap` before it returns. Runs
/// until `failure_timeout` + 3 s after the first fault. Ranks 0 and 1 have a receive from rank 2.
pub fn run_node_outage_and_cut(overlap: Duration) -> Cluster {
    // The engines 4 and 5 are the relays of ranks 0 and 1, and 6 and 7 those of ranks 2 and 3.
    fn is_on_link(source: usize, destination: usize) -> bool {
        matches!((source, destination), (4 | 5, 6 | 7) | (6 | 7, 4 | 5))
    }
    let (mut cluster, outage_duration) = (create_cluster(2), TIMEOUT - Duration::from_secs(1));
    join_ranks(&mut cluster, 0..4);
    for (source, destination) in [(0, 2), (2, 0), (2, 1)] {
        post_receive(&mut cluster, source, destination);
    }
    cluster.is_dropped = |source, destination, _| source == 0 || destination == 0;
    cluster.run_for(outage_duration - overlap);
    cluster.is_dropped = |source, destination, _| is_on_link(source, destination) || source == 0 || destination == 0;
    cluster.run_for(overlap);
    cluster.is_dropped = |source, destination, _| is_on_link(source, destination);
    cluster.run_for(ERROR_DEADLINE - outage_duration);
    let results = take_receive_results(&mut cluster, 2..3);
    assert!(matches!(results[..], [Err(_)]), "{results:?}");
    cluster
}

/// Returns the number of receives that `rank` has completed since the last call. Each must have failed for the link.
#[track_caller]
pub fn count_link_errors(cluster: &mut Cluster, rank: usize) -> usize {
    let results = take_receive_results(cluster, rank..rank + 1);
    assert!(results.iter().all(|result| matches!(result, Err(Cause::LinkDown { .. }))), "{results:?}");
    results.len()
}

#[test]
fn cut_continues_the_outage_of_a_node_only_for_its_own_ranks() {
    for overlap in [1, 3].map(Duration::from_secs) {
        let mut cluster = run_node_outage_and_cut(overlap);
        assert_eq!([0, 1].map(|rank| count_link_errors(&mut cluster, rank)), [1, 0], "{overlap:?}");
    }
}
