//! Queries for a contact through the relays, which a rank needs if it joins among dead ranks.

use std::time::Duration;

use farlink_config::{Attachment, Job};
use farlink_proto::{Cause, Failure};

use crate::cluster::Cluster;
use crate::ended_runs::kill_supervised_rank;
use crate::known_issues_failures::JOIN_DURATION;

/// With subsets, rank 1 uses relays 2 and 3, and rank 2 uses relays 4 and 5.
#[test]
fn rank_gets_the_contact_of_a_peer_with_which_it_shares_no_relay() {
    let job = Job { attachment: Some(Attachment::Subset), ..Job::new("contacts", "unused") };
    let mut cluster = Cluster::from_sites(job, "1 Gbps", [(3, 6), (1, 1)]);
    cluster.run_for(Duration::from_secs(10));
    cluster.paused.insert(0);
    let query_contact = |query_index| {
        cluster.run_for(Duration::from_millis(100));
        cluster.ranks[1].query_contacts(cluster.now, &[2]).pop().map(|(rank, _)| (query_index, rank))
    };
    let (query_index, rank) = (0..30).find_map(query_contact).expect("no answer within 3 s");
    assert_eq!(rank, 2);
    assert!(query_index > 1, "the first query was answered, so the ranks share a relay");
}

/// Returns whether rank 1 expects the exit of `rank` after 3 s of queries.
fn query_exit(cluster: &mut Cluster, rank: u32) -> bool {
    for _ in 0..30 {
        cluster.ranks[1].query_contacts(cluster.now, &[rank]);
        cluster.run_for(Duration::from_millis(100));
    }
    cluster.ranks[1].is_exit_expected(rank)
}

/// The revoke implies the declared failure of the exit, so no run log has that.
#[test]
fn query_after_a_revoke_distinguishes_a_reported_exit_from_a_pause() {
    for attachment in [Attachment::Direct, Attachment::Subset] {
        let job = Job { attachment: Some(attachment), ..Job::new("contacts", "unused") };
        let mut cluster = Cluster::from_sites(job, "1 Gbps", [(3, 6), (1, 1)]);
        cluster.run_for(Duration::from_secs(10));
        cluster.ranks[3].revoke_job(cluster.now);
        cluster.run_for(Duration::from_secs(1));
        assert!(cluster.ranks[1].check_group(&2.into()).is_err());
        cluster.paused.insert(0);
        kill_supervised_rank(&mut cluster, 2);
        assert!(query_exit(&mut cluster, 2), "attachment is {attachment:?}");
        assert!(!query_exit(&mut cluster, 0), "attachment is {attachment:?}");
    }
}

/// Exits that reach the leaders just before the commit share one declared failure, whose cause can also cover live ranks.
#[test]
fn query_reports_each_of_several_exits_at_any_step_of_the_join() {
    let mut shared_failure_count = 0;
    for step_count in 0..40 {
        let mut cluster = Cluster::from_sites(Job::new("contacts", "unused"), "50 Mbps", [(4, 1), (1, 1)]);
        cluster.paused = [4].into();
        cluster.run_for(JOIN_DURATION);
        cluster.paused.clear();
        (0..step_count).for_each(|_| cluster.run_step(|_| {}));
        (2..4).for_each(|rank| kill_supervised_rank(&mut cluster, rank));
        cluster.run_for(JOIN_DURATION);
        let Some(run) = cluster.relays[0].get_status(cluster.now).runs.pop() else { continue };
        let is_shared = matches!(run.run_log.failures[..], [Failure { cause: Cause::ManyFailed { .. }, .. }]);
        shared_failure_count += u32::from(is_shared);
        assert_eq!([0, 2, 3].map(|rank| query_exit(&mut cluster, rank)), [false, true, true], "step {step_count}");
    }
    assert!(shared_failure_count > 0);
}
