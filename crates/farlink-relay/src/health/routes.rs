//! Which ranks have a route through which relay.

use std::time::Duration;

use farlink_config::Job;
use farlink_proto::{DrainState, PeerStatus, RankSet, RelayStatus, StallSubject};

use super::{Answer, STALL_THRESHOLD};

/// A rank whose relay has closed its connections looks up the host name and connects again within this time.
const RECONNECTION_TIME: Duration = Duration::from_secs(5);

/// Returns the ranks of its own site that the relay of `status` reaches.
pub(super) fn find_attached_ranks(job: &Job, status: &RelayStatus) -> RankSet {
    status.reachable.intersect_with(&job.sites[job.relays[status.relay].site].ranks.clone().into())
}

/// Returns the ranks that are attached only to relays that have lost every relay of the site `destination`. `statuses`
/// are those of all running relays of one site.
pub(super) fn find_unrouted_ranks(job: &Job, statuses: &[&RelayStatus], destination: usize) -> RankSet {
    let (mut unrouted, mut routed) = (RankSet::default(), RankSet::default());
    for status in statuses {
        let mut peers = status.peers.iter().filter(|peer| job.sites[destination].relays.contains(&peer.relay));
        let has_link = peers.any(|peer| peer.is_live || peer.heartbeat_age.unwrap_or(status.uptime) <= STALL_THRESHOLD);
        if has_link { &mut routed } else { &mut unrouted }.insert_all(&find_attached_ranks(job, status));
    }
    unrouted.remove_all(&routed);
    unrouted
}

/// Returns whether `status` shows that payload reaches the peer `relay`.
fn has_verified_path(status: &RelayStatus, relay: usize) -> bool {
    let mut peers = status.peers.iter().filter(|peer| peer.relay == relay);
    peers.any(|peer| peer.is_live && peer.stream_count > 0 && peer.blocked_duration.is_none())
}

/// Returns the ranks of its own site that have just waited to join or been in an unfinished run, according to `status`.
fn find_recent_ranks(job: &Job, status: &RelayStatus) -> RankSet {
    let site_ranks = RankSet::from(job.sites[job.relays[status.relay].site].ranks.clone());
    let recent_wait = status.last_wait.as_ref().filter(|(_, age)| *age < RECONNECTION_TIME);
    let mut ranks = recent_wait.map(|(ranks, _)| ranks.intersect_with(&site_ranks)).unwrap_or_default();
    ranks.insert_all(&find_unfinished_ranks(job, status));
    ranks
}

/// Returns the unfinished ranks of its own site in the runs that `status` has just heard of, and that have not failed.
fn find_unfinished_ranks(job: &Job, status: &RelayStatus) -> RankSet {
    let site_ranks = RankSet::from(job.sites[job.relays[status.relay].site].ranks.clone());
    let mut ranks = RankSet::default();
    for run in status.runs.iter().filter(|run| run.idle_time < RECONNECTION_TIME && run.ledger.verdicts.is_empty()) {
        let mut unsettled = site_ranks.clone();
        unsettled.remove_all(&run.ledger.settled);
        ranks.insert_all(&unsettled);
    }
    ranks
}

/// Returns the ranks that use the relay of `status`, and for which `answers` show no other route to some other site.
///
/// A sibling without an answer is no route. Nor is one that drains, because its own stop may have been approved. For the
/// same reason, a path to a peer that drains counts only if the sibling reaches every live peer of this relay.
pub fn find_dependent_ranks(job: &Job, status: &RelayStatus, answers: &[Option<Answer>]) -> RankSet {
    let own_site = job.relays[status.relay].site;
    let get_status = |relay: usize| answers[relay].as_ref()?.as_ref().ok();
    let siblings = job.sites[own_site].relays.clone().filter(|relay| *relay != status.relay).filter_map(get_status);
    let siblings = siblings.filter(|sibling| sibling.drain_state == DrainState::Serving);
    let mut connected = status.reachable.clone();
    answers.iter().flatten().flatten().for_each(|other| connected.insert_all(&other.reachable));
    // A rank that no relay reaches needs no route, unless others of its run go on. It may then be paused.
    let mut dependent = if connected.is_empty() { RankSet::default() } else { find_unfinished_ranks(job, status) };
    dependent.remove_all(&connected);
    for (_, site) in job.sites.iter().enumerate().filter(|(index, _)| *index != own_site) {
        let destinations = connected.intersect_with(&site.ranks.clone().into());
        let (mut ranks, mut has_other_route) = (find_attached_ranks(job, status), false);
        for sibling in siblings.clone().filter(|sibling| sibling.reachable.contains_all(&destinations)) {
            // A firewall often hides the other site's relays, so the reverse direction is also read from their reports.
            let carries_payload = |peer| {
                let mut stalls = sibling.stalls.iter().filter(|stall| stall.observer == peer);
                has_verified_path(sibling, peer)
                    && !stalls.any(|stall| matches!(stall.subject, StallSubject::Path { .. }))
                    && get_status(peer).is_none_or(|peer| has_verified_path(peer, sibling.relay))
            };
            // A peer without ranks has lost its LAN, unless its whole site has none.
            let can_deliver = |peer: &&PeerStatus| {
                site.relays.contains(&peer.relay) && (!peer.attached.is_empty() || destinations.is_empty())
            };
            let reaches_same_peers =
                status.peers.iter().filter(can_deliver).all(|peer| !peer.is_live || carries_payload(peer.relay));
            let is_usable =
                |peer: &&PeerStatus| carries_payload(peer.relay) && (!peer.is_draining || reaches_same_peers);
            let peers = Vec::from_iter(sibling.peers.iter().filter(can_deliver).filter(is_usable));
            let mut unreachable = destinations.clone();
            peers.iter().for_each(|peer| unreachable.remove_all(&peer.attached));
            if !peers.is_empty() && unreachable.is_empty() {
                ranks.remove_all(&sibling.reachable);
                has_other_route = true;
            }
        }
        // A drained relay without live peers repeatedly closes the connections of its ranks.
        if !has_other_route {
            ranks.insert_all(&find_recent_ranks(job, status));
        }
        dependent.insert_all(&ranks);
    }
    dependent
}
