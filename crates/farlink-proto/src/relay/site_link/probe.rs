//! Probes: padding that shows, in the absence of payload, that full-size packets reach another site.

use std::time::Duration;

use super::dispatch::create_padding;
use crate::relay::RelayEngine;
use crate::relay::peer::Peer;
use crate::relay::peering::{PROBE_LENGTH, PROGRESS_LENGTH};
use crate::{ConnectionId, Time};

/// While the link needs evidence, probes on new streams of different peers are this far apart. The gateway of the first
/// peer may drop large packets.
const URGENT_PROBE_SPACING: Duration = Duration::from_millis(100);

impl RelayEngine {
    /// Begins a probe on a slow link with the queued frames that fit in it, and returns their length. Probes can take
    /// most of such a link, and the frames would otherwise wait for many resend timeouts.
    fn send_payload_as_probe(&mut self, now: Time, site: usize, stream: (usize, ConnectionId)) -> u64 {
        // On a saturated link most peers are suspected or need a probe most of the time.
        let peer = &self.peers[stream.0];
        let accepts_any_rating =
            self.links[site].overload.is_saturated && peer.quarantine_end.is_none() && !peer.is_draining();
        let mut total_length = 0;
        while let (link, peer) = (&mut self.links[site], &self.peers[stream.0])
            && link.is_slow()
            && let Some((route, frame)) = link.queue.pop_front_if(|(route, frame)| {
                total_length + frame.get_length() as u64 <= PROBE_LENGTH
                    && peer.rate_route(route.destination).is_some_and(|rating| rating == 0 || accepts_any_rating)
            })
        {
            let length = frame.get_length() as u64;
            link.queued_bytes -= length;
            total_length += length;
            self.statistics.outbound_bytes += length;
            self.send_stream_frame(now, stream, frame, Some(route));
        }
        total_length
    }

    /// Returns an empty stream of the peer whose last probe is the oldest, if a probe is due on it.
    fn select_probe_stream(&self, now: Time, site: usize, interval: Duration) -> Option<(usize, ConnectionId)> {
        let link = &self.links[site];
        let (idle_duration, needs_evidence) = (now - link.probe_time, link.needs_evidence(now));
        let is_due = link.probe_count == 0 || idle_duration >= interval;
        if !is_due && (!needs_evidence || idle_duration < URGENT_PROBE_SPACING) {
            return None;
        }
        // A peer that has yet to confirm earlier bytes gets probes at half the rate.
        let is_overdue = link.find_recovery_interval(now).is_some() || idle_duration > 2 * interval;
        let select_stream = |peer: &Peer| {
            let streams = peer.streams.iter().filter(|(_, stream)| {
                let is_new = now - stream.start_time < interval;
                stream.unconfirmed.get_bytes() == 0
                    && if is_due { is_new || peer.is_live() } else { is_new && now - peer.probe_time >= interval }
            });
            let (id, _) = match needs_evidence {
                true => streams.max_by_key(|(_, stream)| stream.start_time),
                false => streams.min_by_key(|(_, stream)| stream.last_write.0),
            }?;
            Some((peer.probe_time, (peer.relay + self.relay) % self.job.sites[site].relays.len(), peer.relay, *id))
        };
        let peers = self.get_site_peers(site).iter().filter(|peer| peer.unconfirmed_bytes == 0 || is_overdue);
        peers.filter_map(select_stream).min().map(|(_, _, relay, id)| (relay, id))
    }

    /// Sends a full-size probe to the next peer, unless other frames have served that purpose.
    ///
    /// One probe serves the whole site: a probe for each pair of relays would fill a slow link.
    pub(in crate::relay) fn send_probe(&mut self, now: Time, site: usize) {
        let link = &self.links[site];
        let interval = link.find_recovery_interval(now).unwrap_or(link.get_probe_interval());
        let Some(stream) = self.select_probe_stream(now, site, interval) else { return };
        if self.can_defer_probe(now, site) {
            return;
        }
        let is_needed = link.progress_time.is_none_or(|time| now - time > link.round_trip_time + interval)
            || link.bytes_since_probe < PROBE_LENGTH;
        if is_needed || self.get_site_peers(site).iter().any(|peer| peer.is_live() && peer.needs_probe) {
            let mut length = PROBE_LENGTH;
            if link.needs_evidence(now) {
                length = link.segment_size.map_or(length, |size| (2 * u64::from(size)).clamp(PROGRESS_LENGTH, length));
                // The probe may displace the reports on the control lane from a short queue.
                self.send_stream_frame(now, stream, self.encode_report(now, stream.0), None);
            }
            let payload_length = self.send_payload_as_probe(now, site, stream);
            self.send_stream_frame(now, stream, create_padding(length.saturating_sub(payload_length)), None);
            self.peers[stream.0].probe_time = now;
            self.links[site].probe_count += 1;
        }
        let link = &mut self.links[site];
        (link.probe_time, link.bytes_since_probe) = (now, 0);
    }
}
