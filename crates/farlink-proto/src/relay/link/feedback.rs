//! Combines the latest heartbeats of a site's relays into feedback for the rate controller.

use std::collections::BTreeSet;
use std::time::Duration;

use super::estimate::{LinkEstimate, Measurement};
use super::peer::{Peer, Session};
use super::rate::Feedback;
use crate::Time;
use crate::relay::context::Context;
use crate::wire::hop::PeerHeartbeat;

/// The first samples of a new connection can include a retransmission.
const SETTLING_DURATION: Duration = Duration::from_millis(700);
/// A stream without progress for more rounds is in TCP's backoff. A lower rate would not release its bytes.
const MAX_PROGRESS_ROUND_COUNT: u32 = 4;
/// For this many rounds after an outage, the feedback describes the outage instead of the link.
const RESUMPTION_ROUND_COUNT: u32 = 2;
/// A peer's last bulk bytes and its last heartbeat count for this long.
const MAX_INPUT_AGE: Duration = Duration::from_millis(30);

/// Returns the queueing delay that the peer at `index` shares with its sending siblings. The heartbeats of an idle peer are
/// too rare to count.
pub(super) fn measure_link_queue(now: Time, peers: &[Peer], index: usize) -> Duration {
    let is_sending = |session: &&Session| session.get_bulk_input_time().is_some_and(|time| now - time < MAX_INPUT_AGE);
    let sessions = peers.iter().map(Peer::get_session).filter(is_sending).filter(|session| is_current(now, session));
    sessions.map(Session::get_queue_delay).fold(peers[index].get_session().get_queue_delay(), Duration::min)
}

/// A full queue drops heartbeats, so an older one may date from before the queue.
fn is_current(now: Time, session: &Session) -> bool {
    session.get_heartbeat_time().is_some_and(|time| now - time < MAX_INPUT_AGE)
}

pub(super) fn update_estimate(now: Time, context: &Context, estimate: &mut LinkEstimate, peers: &mut [Peer]) {
    let own_index = context.get_own_index();
    let live_peers = || peers.iter().filter(|peer| peer.is_live());
    // The heartbeats of a peer behind a slow gateway are too rare to say anything about a fast link.
    let current_peers = || live_peers().filter(|peer| estimate.is_slow() || !peer.is_rate_low());
    let heartbeats = || current_peers().filter_map(|peer| peer.get_session().get_heartbeat());
    let siblings =
        || heartbeats().map(|heartbeat| heartbeat.sources.iter().enumerate().filter(|(index, _)| *index != own_index));
    let serving_siblings = siblings().map(|sources| sources.filter(|(_, source)| source.is_serving));
    let serving_siblings = serving_siblings.max_by_key(|sources| sources.clone().count()).into_iter().flatten();
    let sum_rate = |index| current_peers().map(|peer| peer.get_session().get_delivery_rate(index)).sum::<f64>();
    let source_rates = Vec::from_iter((0..context.job.sites[context.site].relays.len()).map(sum_rate));
    let (own_rate, site_rate) = (source_rates[own_index], source_rates.iter().sum());
    let queue_delay = heartbeats().map(|heartbeat| heartbeat.queue_delay).min().unwrap_or_default();
    let sessions = current_peers().map(Peer::get_session).filter(|session| is_current(now, session));
    let link_queue_delay =
        sessions.filter_map(Session::get_heartbeat).map(|heartbeat| heartbeat.link_queue_delay).min();
    let round_duration = estimate.get_round_duration();
    let sum_moving_bytes =
        |peer: &Peer| peer.get_streams().sum_moving_bytes(now, MAX_PROGRESS_ROUND_COUNT * round_duration);
    let moving_bytes: u64 = live_peers().map(sum_moving_bytes).sum();
    let held_bytes = heartbeats().map(|heartbeat| heartbeat.held_bytes).fold(0, u64::saturating_add);
    let feedback = Feedback {
        queue_delay: queue_delay.saturating_sub(context.get_scheduling_delay()),
        link_queue_delay: link_queue_delay.unwrap_or(queue_delay).saturating_sub(context.get_scheduling_delay()),
        return_queue_delay: current_peers().map(|peer| peer.get_session().get_queue_delay()).min().unwrap_or_default(),
        round_duration,
        has_long_round_trip: estimate.has_long_round_trip(),
        window: estimate.get_measurement_window(),
        own_rate,
        unconfirmed_bytes: moving_bytes.saturating_sub(held_bytes).saturating_sub(4 * estimate.get_chunk_length()),
        site_rate,
        sibling_rates: serving_siblings.filter_map(|(index, _)| source_rates.get(index).copied()).collect(),
        inbound_bytes: context.statistics.inbound_bytes,
        sibling_capacity: siblings().flatten().map(|(_, source)| source.capacity).max().unwrap_or(0) as f64,
        is_after_outage: peers
            .iter()
            .filter_map(Peer::get_live_since)
            .all(|since| now - since < RESUMPTION_ROUND_COUNT * round_duration),
    };
    let settled_peers =
        live_peers().filter(|peer| peer.get_live_since().is_some_and(|since| now - since > SETTLING_DURATION));
    let measurement = Measurement {
        round_trip_time: live_peers().map(Peer::get_round_trip_time).min().unwrap_or_default(),
        base_round_trip_time: settled_peers
            .filter_map(|peer| peer.get_session().get_min_round_trip_time())
            .min()
            .unwrap_or_default(),
        queue_delay: feedback.queue_delay,
        delivery_rate: site_rate,
        own_rate,
    };
    estimate.handle_feedback(now, &feedback, measurement, context.budget.compute_window(true));
    if estimate.is_transferring(now) && !estimate.is_slow() {
        peers.iter_mut().for_each(|peer| peer.get_session_mut().update_weight(now, queue_delay, round_duration));
    }
}

/// Returns the number of sending siblings that `Feedback::sibling_rates` omits, because no single peer hears them all.
/// `senders` has the relay index and the live peers of each sibling.
///
/// A sibling's own report counts only if it has no live peer in common with this relay: a peer notices its failure sooner.
pub(super) fn count_unreported_siblings<'a>(
    context: &Context,
    peers: &[Peer],
    senders: impl Iterator<Item = (usize, &'a [usize])>,
) -> usize {
    let heartbeats = peers
        .iter()
        .filter(|peer| peer.is_live() && !peer.is_rate_low())
        .filter_map(|peer| peer.get_session().get_heartbeat());
    let list_siblings = |heartbeat: &PeerHeartbeat| -> BTreeSet<usize> {
        let sources = context.job.sites[context.site].relays.clone().zip(&heartbeat.sources);
        sources.filter(|(relay, source)| *relay != context.relay && source.is_serving).map(|(relay, _)| relay).collect()
    };
    let reports = Vec::from_iter(heartbeats.map(list_siblings));
    let Some(reported_count) = reports.iter().map(BTreeSet::len).max() else { return 0 };
    let has_separate_peers = |live_peers: &[usize]| {
        let mut reached_peers = peers.iter().filter(|peer| live_peers.contains(&peer.get_relay())).peekable();
        reached_peers.peek().is_some() && !reached_peers.any(Peer::is_live)
    };
    let separate_siblings = senders.filter(|(_, live_peers)| has_separate_peers(live_peers)).map(|(relay, _)| relay);
    BTreeSet::from_iter(reports.into_iter().flatten().chain(separate_siblings)).len() - reported_count
}
