//! Explains what keeps a rank from joining.

use std::time::Duration;

use super::GRACE_PERIOD;
use crate::rank::api::JoinError;
use crate::rank::connections::RelayConnections;
use crate::rank::identity::Identity;
use crate::{ConnectError, RankSet, Refusal};

/// Returns a misconfiguration that leaves this site without a relay, or without a link to another site.
///
/// One misconfigured relay beside a working one is only a failed relay. The grace period covers a start in any
/// order; without it, all relays concerned must be misconfigured.
pub(super) fn find_misconfiguration(
    Identity { job, .. }: &Identity,
    connections: &RelayConnections,
    is_grace_period_over: bool,
) -> Option<JoinError> {
    let find_refusal = |errors: Vec<(usize, &ConnectError)>, relay_count: usize| {
        let misconfigured = || errors.iter().filter(|(_, error)| error.is_misconfiguration());
        let count = if is_grace_period_over { errors.len() } else { misconfigured().count() };
        let (relay, error) = misconfigured().next().filter(|_| count == relay_count)?;
        Some(JoinError::Refused { relay: job.relays.get(*relay)?.name.clone(), reason: error.describe_error(job) })
    };
    find_refusal(connections.iter_errors().collect(), connections.get_relay_count()).or_else(|| {
        let reports: Vec<_> = connections.iter_join_reports().collect();
        let own_relay_count = if is_grace_period_over { reports.len() } else { connections.get_relay_count() };
        job.sites.iter().find_map(|site| {
            let errors =
                reports.iter().flat_map(|report| &report.peer_errors).filter(|(relay, _)| site.relays.contains(relay));
            find_refusal(errors.map(|(relay, error)| (*relay, error)).collect(), own_relay_count * site.relays.len())
        })
    })
}

/// Returns the error of a join whose place at a relay another process has, and how long to retry before it.
pub(super) fn find_conflict(identity: &Identity, connections: &RelayConnections) -> Option<(JoinError, Duration)> {
    let describe_conflict = |(relay, error): (usize, &ConnectError)| {
        let ConnectError::Refused(refusal) = error else { return None };
        let create_error =
            || JoinError::Refused { relay: identity.job.relays[relay].name.clone(), reason: refusal.to_string() };
        match refusal {
            Refusal::RankInUse { .. } => {
                Some((JoinError::RunInProgress { site: identity.get_own_site().name.clone() }, GRACE_PERIOD))
            }
            // If each submission holds some of the relays, this one outlasts the other, and then gets all of them.
            Refusal::SubmissionContested => Some((create_error(), 3 * GRACE_PERIOD)),
            Refusal::SubmissionWaiting | Refusal::TooManyRuns { .. } | Refusal::TooManyClients { .. } => {
                Some((create_error(), GRACE_PERIOD))
            }
            Refusal::SubmissionReplaced => Some((create_error(), Duration::ZERO)),
            _ => None,
        }
    };
    connections.iter_errors().filter_map(describe_conflict).min_by_key(|(_, grace_period)| *grace_period)
}

/// Returns a refusal that delays the join for as long as it lasts, with its index into `Job::relays`.
pub(super) fn find_provisional_refusal(connections: &RelayConnections) -> Option<(usize, &ConnectError)> {
    connections.iter_errors().find(|(_, error)| {
        matches!(
            error,
            ConnectError::Refused(
                Refusal::SubmissionsIncomplete | Refusal::RunPaused { .. } | Refusal::RunEnding { .. }
            )
        )
    })
}

pub(super) fn describe_blocking_reason(identity: &Identity, connections: &RelayConnections) -> String {
    let (job, own_site) = (&identity.job, identity.get_own_site());
    if let Some((relay, error)) = find_provisional_refusal(connections) {
        return format!("relay {:?} refuses this rank: {error}", job.relays[relay].name);
    }
    let Some(report) = connections.iter_join_reports().next() else {
        return format!("no relay of site {:?} is reachable ({})", own_site.name, connections.describe_errors());
    };
    if connections.has_summary() && !identity.is_leader() {
        return format!("many ranks have no connection; rank {} lists them", own_site.ranks.start);
    }
    let reasons = job.sites.iter().filter_map(|site| {
        let mut missing = RankSet::from(site.ranks.clone());
        missing.remove_all(connections.get_reachable_ranks());
        let errors =
            report.peer_errors.iter().filter(|(relay, _)| site.relays.contains(relay)).map(|(relay, error)| {
                format!("relay {:?} at {}: {error}", job.relays[*relay].name, job.relays[*relay].wan_address)
            });
        match errors.collect::<Vec<_>>() {
            _ if missing.is_empty() => None,
            errors if errors.len() == site.relays.len() => {
                Some(format!("no relay of site {:?} is reachable ({})", site.name, errors.join("; ")))
            }
            _ => Some(report.startup.describe_delay(job, &missing)),
        }
    });
    let text = reasons.collect::<Vec<_>>().join("; ");
    if !text.is_empty() {
        return text;
    }
    "every rank is connected, but they have not yet agreed on a run; if that lasts, a rank may be paused, or another site \
     may still be in an earlier run"
        .into()
}
