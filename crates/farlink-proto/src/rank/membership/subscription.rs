//! What a rank asks its relays to keep exact in a summary. See [`crate::summary`].

use std::sync::Arc;

use crate::RankSet;
use crate::rank::identity::Identity;
use crate::rank::membership::run_state::RunState;
use crate::rank::pair_table::PairTable;
use crate::rank::receive::receiver::Receiver;
use crate::wire::hop::Subscription;

/// A rank that deals with more ranges than this gets exact sets. It bounds a relay's memory for each rank.
pub(crate) const MAX_RANGE_COUNT: usize = 1024;

/// Returns the subscription of a rank that gets summaries. The `missing` ranks are in an outage.
pub(crate) fn create_subscription(
    identity: &Identity,
    (pairs, receiver, run_state): (&PairTable, &Receiver, &RunState),
    missing: &RankSet,
) -> Subscription {
    let mut ranks: RankSet = pairs.iter_pairs().map(|(peer, _)| peer).collect();
    ranks.insert_all(&receiver.list_awaited_sources());
    ranks.insert_all(&identity.list_join_recipients());

    let subtract = |set: &RankSet, other: &RankSet| {
        let mut set = set.clone();
        set.remove_all(other);
        set
    };
    // Finalize waits for the first group, and a wildcard receive fails once its remote sources have all finalized.
    let mut groups = vec![run_state.get_peers().clone()];
    // A rank that dies after it has settled gets no declared failure, and must not hide that all others are confirmed.
    groups.extend(missing.overlaps(run_state.get_peers()).then(|| subtract(run_state.get_peers(), missing)));
    let mut communicators: Vec<_> = receiver.iter_receives().filter_map(|request| request.group.as_ref()).collect();
    communicators.sort_by_key(|group| Arc::as_ptr(group));
    communicators.dedup_by_key(|group| Arc::as_ptr(group));
    groups.extend(communicators.into_iter().map(|group| subtract(group, &identity.get_own_ranks())));

    let range_count: usize = groups.iter().chain([&ranks]).map(|set| set.iter_ranges().len()).sum();
    if range_count > MAX_RANGE_COUNT {
        Subscription { is_exact: true, ..Subscription::default() }
    } else {
        Subscription { ranks, groups, ..Subscription::default() }
    }
}
