//! Which ranks the stop of a relay would cut off.

use std::time::Duration;

use farlink_config::Job;
use farlink_proto::{PathState, RankSet, RelayStatus, RouteRow, compute_stall_timeout};

use super::routes::RouteTable;
use super::{Answer, find_latest_run};

/// A rank whose relay has closed its connections looks up the host name and connects again within this time.
const RECONNECTION_TIME: Duration = Duration::from_secs(5);

/// A relay is no route for this long after it has delivered a corrupt frame.
const CORRUPTION_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the ranks that need a route: the connected ones, and the unfinished ones of a run that can continue.
fn find_required_ranks(job: &Job, statuses: &[&RelayStatus], table: &RouteTable) -> RankSet {
    let mut ranks = table.collect_tested_ranks();
    statuses.iter().for_each(|status| ranks.insert_all(&status.reachable));
    let views = statuses.iter().flat_map(|status| &status.runs);
    let Some(run) = find_latest_run(views.clone()) else { return ranks };
    let views = views.filter(|view| view.run_id == run.run_id);
    let is_paused = table.iter_rows().any(|row| row.has_paused_ranks);
    let max_idle_time = if is_paused { compute_stall_timeout(job.failure_timeout) } else { RECONNECTION_TIME };
    if run.idle_time < max_idle_time && views.clone().all(|view| view.run_log.failures.is_empty()) {
        let mut unsettled = RankSet::from(0..job.get_world_size());
        views.for_each(|view| unsettled.remove_all(&view.run_log.settled));
        ranks.insert_all(&unsettled);
    }
    ranks
}

/// Returns whether the relay of `row` has delivered corrupt frames that no faulty peer explains. Such a peer fails its test
/// toward this relay, and every sibling that has ranks and a connection to it delivers corrupt frames too.
fn is_suspected_of_corruption(job: &Job, table: &RouteTable, row: &RouteRow) -> bool {
    let has_corruption = |row: &RouteRow| row.corruption_age.is_some_and(|age| age <= CORRUPTION_TIMEOUT);
    let is_cause = |peer: &RouteRow| {
        let receivers = table.iter_site_rows(job.relays[row.relay].site);
        let mut receivers = receivers.filter(|receiver| !receiver.passed_ranks.is_empty());
        peer.get_path_state(row.relay) == Some(PathState::Lost)
            && receivers.all(|receiver| {
                peer.get_path_state(receiver.relay)
                    .is_none_or(|state| state == PathState::Lost && has_corruption(receiver))
            })
    };
    has_corruption(row) && !table.iter_rows().any(is_cause)
}

/// Returns the ranks for which the route test in `answers` shows no route without `relay`.
///
/// A path counts only if payload has passed intact in both directions. A sibling that drains is no route, because its own stop
/// may have been approved. For the same reason, a peer that drains counts only for a sibling that has every path of `relay`.
pub fn find_dependent_ranks(job: &Job, relay: usize, answers: &[Option<Answer>]) -> RankSet {
    let statuses = Vec::from_iter(answers.iter().flatten().flatten());
    let (table, own_site) = (RouteTable::merge_statuses(job, &statuses), job.relays[relay].site);
    let site_ranks = RankSet::from(job.sites[own_site].ranks.clone());
    let mut ranks = find_required_ranks(job, &statuses, &table);
    let (mut dependent, mut unknown) = (RankSet::default(), ranks.clone());
    table.iter_rows().for_each(|row| unknown.remove_all(&row.passed_ranks));
    ranks.remove_all(&unknown);
    for site in (0..job.sites.len()).filter(|site| *site != own_site) {
        let is_intact = |row: &RouteRow| !is_suspected_of_corruption(job, &table, row);
        let has_two_way_path = |row: &RouteRow, peer: &RouteRow| {
            row.has_path(peer.relay) && peer.has_path(row.relay) && is_intact(row) && is_intact(peer)
        };
        let has_same_paths = |sibling: &RouteRow| {
            let mut peers =
                table.iter_site_rows(site).filter(|peer| !peer.passed_ranks.is_empty() || !peer.is_draining);
            peers.all(|peer| !peer.has_path(relay) || has_two_way_path(sibling, peer))
        };
        let is_usable = |sibling: &RouteRow, peer: usize| {
            let is_serving =
                |peer: &RouteRow| has_two_way_path(sibling, peer) && (!peer.is_draining || has_same_paths(sibling));
            sibling.relay != relay && !sibling.is_draining && table.get_row(peer).is_some_and(is_serving)
        };
        let separations = table.find_separations(&ranks, [own_site, site], is_usable);
        separations.iter().for_each(|separation| dependent.insert_all(&separation.sources));
        // A drained relay without live peers repeatedly closes the connections of the ranks that wait to join.
        if !table.iter_site_rows(own_site).any(|row| job.sites[site].relays.clone().any(|peer| is_usable(row, peer))) {
            let waits =
                statuses.iter().flat_map(|status| &status.last_wait).filter(|(_, age)| *age < RECONNECTION_TIME);
            waits.for_each(|(waiting, _)| dependent.insert_all(&waiting.intersect_with(&site_ranks)));
            // A `farlink launch` starts its ranks only after an exchange with the other sites.
            // While no relay has a path to that site, any sibling serves it as well.
            let has_path = table.iter_rows().any(|row| job.sites[site].relays.clone().any(|peer| row.has_path(peer)));
            let has_sibling = table.iter_site_rows(own_site).any(|row| row.relay != relay && !row.is_draining);
            if (has_path || !has_sibling) && statuses.iter().any(|status| status.launching_sites.contains(&own_site)) {
                dependent.insert_all(&site_ranks);
            }
        }
    }
    // A site without ranks needs no relay, whatever the routes of the other sites' ranks are.
    if ranks.overlaps(&site_ranks) || unknown.overlaps(&site_ranks) {
        dependent.insert_all(&unknown);
    }
    dependent
}
