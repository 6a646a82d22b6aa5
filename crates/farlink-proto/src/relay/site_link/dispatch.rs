//! Puts queued frames, padding and probes on streams: the pacer, and the choice of peer and stream.

use std::time::Duration;

use bytes::Bytes;

use super::MIN_WINDOW;
use crate::relay::RelayEngine;
use crate::relay::peer::{FAULTY_PATH_RATING, Peer};
use crate::wire::frame::MAX_PAYLOAD_LENGTH;
use crate::wire::hop::{PeerMessage, encode_hop_message};
use crate::wire::routed::{PROBING_FAILURE_COUNT, Route};
use crate::{ConnectionId, Frame, Time};

/// The pacer makes up for a late timer by at most this much.
const BURST_DURATION: Duration = Duration::from_millis(2);
/// Unconfirmed bytes may reach this multiple of what the rate needs in a round. The excess covers loss recovery.
const WINDOW_GAIN: f64 = 3.0;
/// A peer may use this multiple of its relative weight, as a fraction of the window that it advertises.
const WINDOW_WEIGHT_GAIN: f64 = 1.5;
/// The longest padding that an operator can request.
const MAX_PADDING_DURATION: Duration = Duration::from_secs(10);

static PADDING: [u8; MAX_PAYLOAD_LENGTH] = [0; MAX_PAYLOAD_LENGTH];

/// The reason why a frame cannot leave now.
enum Blockage {
    NoRoute,
    NoStream,
}

impl RelayEngine {
    pub(in crate::relay) fn get_site_peers(&self, site: usize) -> &[Peer] {
        &self.peers[self.job.sites[site].relays.clone()]
    }

    pub(in crate::relay) fn sum_unconfirmed_bytes(&self, site: usize) -> u64 {
        self.get_site_peers(site).iter().map(|peer| peer.unconfirmed_bytes).sum()
    }

    /// Returns the least loaded stream that can send now, at the least loaded of the best-rated peers.
    fn select_stream(&self, now: Time, site: usize, route: Option<Route>) -> Result<(usize, ConnectionId), Blockage> {
        let relays = &self.job.sites[site].relays;
        let source_count = self.job.sites[self.site].relays.len();
        let failure_count = route.map_or(0, |route| route.failure_count as usize);
        let retry_relay =
            (failure_count > 0).then(|| relays.start + select_retry_peer(failure_count, source_count, relays.len()));
        let rate_peer = |peer: &Peer| {
            let rating = route.map_or(peer.rate_peer(), |route| peer.rate_route(route.destination))?;
            // The best-rated peer may be the one that damages payloads, which only the receiving rank notices.
            let is_due = failure_count > PROBING_FAILURE_COUNT as usize && retry_relay == Some(peer.relay);
            let rating = if is_due && peer.is_live() && !peer.needs_probe { 0 } else { rating };
            // A peer whose own probes fail keeps its window closed for good, although its path seems to work from here.
            let is_closed = peer.session.heartbeat.as_ref().is_some_and(|heartbeat| heartbeat.window == 0);
            Some(if is_closed { rating | FAULTY_PATH_RATING } else { rating })
        };
        let best_rating = self.get_site_peers(site).iter().filter_map(rate_peer).min().ok_or(Blockage::NoRoute)?;
        let link = &self.links[site];
        let window = link.convert_to_bytes(link.get_round_duration().mul_f64(WINDOW_GAIN)).max(MIN_WINDOW);
        if self.carries_only_probes(now, site)
            || self.sum_unconfirmed_bytes(site)
                >= window.min(self.budget.compute_window(link)).min(link.throttle.compute_window(now))
        {
            return Err(Blockage::NoStream);
        }
        let peers =
            self.get_site_peers(site).iter().filter(|peer| peer.is_live() && rate_peer(peer) == Some(best_rating));
        let max_weight = peers.clone().map(|peer| peer.session.weight.get_value()).fold(0.0, f64::max);
        // Whenever the other windows are full, a slow gateway would otherwise get frames that take it a second to carry.
        let has_window = |peer: &&Peer| {
            let fraction = (WINDOW_WEIGHT_GAIN * peer.session.weight.get_value() / max_weight).min(1.0);
            let window = peer.session.heartbeat.as_ref().map_or(0, |heartbeat| heartbeat.window);
            (peer.unconfirmed_bytes as f64) < fraction * window as f64
        };
        let streams = peers.filter(has_window).flat_map(|peer| {
            let idle = peer
                .streams
                .iter()
                .filter(|(id, _)| self.table.get_connection(**id).is_some_and(|connection| connection.is_idle));
            let weighted_bytes =
                (peer.unconfirmed_bytes + link.get_chunk_length()) as f64 / peer.session.weight.get_value();
            let load = (retry_relay != Some(peer.relay), weighted_bytes as u64);
            idle.map(move |(id, stream)| (load, stream.unconfirmed.get_bytes(), peer.relay, *id))
        });
        streams.min().map(|(_, _, relay, connection)| (relay, connection)).ok_or(Blockage::NoStream)
    }

    pub(super) fn send_stream_frame(
        &mut self,
        now: Time,
        (relay, connection): (usize, ConnectionId),
        frame: Frame,
        route: Option<Route>,
    ) {
        let length = frame.get_length() as u64;
        let end_offset = self.table.send_frame(connection, frame);
        let peer = &mut self.peers[relay];
        let stream = peer.streams.get_mut(&connection).expect("a selected stream exists");
        if stream.unconfirmed.get_bytes() == 0 {
            stream.progress_time = now;
        }
        stream.unconfirmed.add_frame(end_offset, length, route);
        stream.last_write = (now, length + if stream.last_write.0 == now { stream.last_write.1 } else { 0 });
        peer.unconfirmed_bytes += length;
        self.links[peer.site].bytes_since_probe += length;
    }

    /// Returns whether the link to a site other than `site` has stopped making progress. The links share this gateway's
    /// interface, so padding could keep that one from recovering.
    fn has_stalled_link(&self, now: Time, site: usize) -> bool {
        self.links.iter().enumerate().any(|(other, link)| {
            other != site && link.progress_time.is_some_and(|time| now - time > 4 * link.get_probe_interval())
        })
    }

    /// Moves queued frames to streams as the pacer permits, and then grants what that has freed.
    pub(in crate::relay) fn dispatch_frames(&mut self, now: Time, site: usize) {
        loop {
            let link = &self.links[site];
            let route = link.queue.front().map(|(route, _)| *route);
            let needs_padding =
                || link.is_warming_up() && link.allows_padding(now) && !self.has_stalled_link(now, site);
            if route.is_none() && now >= link.padding_end && !needs_padding() {
                break;
            }
            let send_time = link.pacer.compute_send_time(link.get_rate());
            if send_time > now {
                self.schedule_pacer(send_time);
                self.links[site].controller.record_backlog(true);
                break;
            }
            let selection = self.select_stream(now, site, route);
            let link = &mut self.links[site];
            if let (Err(Blockage::NoStream), _) | (Err(_), None) = (&selection, route) {
                link.controller.record_backlog(false);
                break;
            }
            let frame = match link.queue.pop_front() {
                Some((_, frame)) => frame,
                None => create_padding(link.get_chunk_length()),
            };
            let length = frame.get_length() as u64;
            if route.is_some() {
                link.queued_bytes -= length;
                (link.padding_end, link.overload.dispatch_time) = (now, now);
            }
            let Ok(stream) = selection else {
                route.into_iter().for_each(|route| self.drop_frame(now, route, false));
                continue;
            };
            link.pacer.add_bytes(now, length, link.get_rate(), BURST_DURATION + 2 * self.scheduling_delay);
            if route.is_some() && !std::mem::replace(&mut link.has_carried_payload, true) {
                link.controller.repeat_probing();
            }
            self.statistics.outbound_bytes += route.map_or(0, |_| length);
            self.send_stream_frame(now, stream, frame, route);
            self.record_bulk_activity(now, site, 2 * length);
        }
        self.issue_grants(now, site);
    }

    pub(in crate::relay) fn start_padding(&mut self, now: Time, duration: Duration) {
        for site in self.list_remote_sites() {
            self.links[site].padding_end = now + duration.min(MAX_PADDING_DURATION);
            self.links[site].controller.repeat_probing();
        }
        self.schedule_pacer(now);
    }
}

pub(super) fn create_padding(length: u64) -> Frame {
    Frame { payload: Bytes::from_static(&PADDING[..length as usize]), ..encode_hop_message(&PeerMessage::Padding) }
}

/// Returns the index of the peer for a resend. The sender takes the next of its `source_count` relays with each timeout,
/// so each of those takes the next peer in each round.
fn select_retry_peer(failure_count: usize, source_count: usize, peer_count: usize) -> usize {
    (failure_count % source_count + failure_count / source_count) % peer_count
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn resends_try_every_path_before_they_repeat_one() {
        for (source_count, peer_count) in
            (1..=6).flat_map(|source_count| (1..=6).map(move |count| (source_count, count)))
        {
            let find_path = |count| (count % source_count, select_retry_peer(count, source_count, peer_count));
            let paths: BTreeSet<_> = (2..2 + source_count * peer_count).map(find_path).collect();
            assert_eq!(paths.len(), source_count * peer_count, "{source_count} sources and {peer_count} peers");
        }
    }
}
