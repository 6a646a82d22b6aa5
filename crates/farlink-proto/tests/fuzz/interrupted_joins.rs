//! Faults between the commit of a join and its end.

use std::iter::from_fn;

use farlink_proto::{JoinError, RankEvent};

use crate::known_issues_failures::{ERROR_DEADLINE, TIMEOUT, create_cluster};

/// From some step of the join on, the frames of rank 1 are lost. Its local path would start a new timeout after a success.
#[test]
fn join_of_a_rank_that_is_cut_off_succeeds_at_once_or_fails() {
    let mut unconfirmed_count = 0;
    for step_count in 0..50 {
        let mut cluster = create_cluster(2);
        (0..step_count).for_each(|_| cluster.run_step(|_| {}));
        cluster.is_dropped = |source, _, _| source == 1;
        let [early_result, late_result] = [TIMEOUT, ERROR_DEADLINE - TIMEOUT].map(|duration| {
            cluster.run_for(duration);
            from_fn(|| cluster.ranks[1].poll_event()).find_map(|event| match event {
                RankEvent::Joined { .. } => Some(Ok(())),
                RankEvent::JoinFailed(error) => Some(Err(error)),
                _ => None,
            })
        });
        assert!(matches!(early_result, None | Some(Ok(()))), "after {step_count} steps: {early_result:?}");
        assert_ne!(late_result, Some(Ok(())), "after {step_count} steps");
        unconfirmed_count += usize::from(matches!(late_result, Some(Err(JoinError::Unconfirmed { .. }))));
    }
    assert_ne!(unconfirmed_count, 0);
}
