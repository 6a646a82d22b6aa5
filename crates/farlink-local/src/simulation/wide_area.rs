//! The one part of the wide-area finalize that the local path relies on.
//!
//! An excluded rank closes its sockets, and a settled rank cannot tell that from a regular exit. But its finalize also
//! waits for the excluded rank to settle at the relays, which that rank does only after a declared failure.
//! `failure_of_a_local_finalize_fails_a_rank_whose_own_has_succeeded` in `farlink-proto` tests that on the engines.

use farlink_proto::{Error, FinalizeReport};

use crate::membership::Membership;

/// Returns the error that the relays give a rank with `membership`. `local_reports` has each rank's report of the local path.
///
/// The relays pass on any rank's failure. This model passes on only that of a rank that seems to have exited, so the local
/// path must still report every other loss by itself.
pub(super) fn find_relayed_error(membership: &Membership, local_reports: &[Option<FinalizeReport>]) -> Option<Error> {
    let exits = membership.get_notices().iter().filter(|notice| notice.observer.is_none());
    let reports =
        exits.flat_map(|notice| notice.ranks.clone()).filter_map(|rank| local_reports[rank as usize].as_ref());
    reports.filter_map(|report| report.error.clone()).find(|error| matches!(error, Error::Failed(_)))
}
