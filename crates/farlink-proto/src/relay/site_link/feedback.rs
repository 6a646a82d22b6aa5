//! Updates a site's link from the traffic and the heartbeats of its relays.

use std::time::Duration;

use super::{MIN_HEARTBEAT_INTERVAL, PROBE_INTERVAL};
use crate::Time;
use crate::relay::RelayEngine;
use crate::relay::peer::Peer;
use crate::relay::peering::PROBE_LENGTH;
use crate::relay::rate::Feedback;

const SETTLING_DURATION: Duration = Duration::from_millis(700);
/// A stream without progress for more rounds is in TCP's backoff. A lower rate would not release its bytes.
const MAX_PROGRESS_ROUND_COUNT: u32 = 4;

impl RelayEngine {
    /// Switches to frequent heartbeats when more than a probe is sent or received.
    pub(in crate::relay) fn record_bulk_activity(&mut self, now: Time, site: usize, length: u64) {
        if length > PROBE_LENGTH * 3 / 2 {
            let link = &mut self.links[site];
            link.activity_time = now;
            link.next_heartbeat_time = link.next_heartbeat_time.min(now + link.get_heartbeat_interval(now));
            let heartbeat_time = link.next_heartbeat_time;
            self.schedule_tick(heartbeat_time);
        }
    }

    pub(in crate::relay) fn record_progress(&mut self, now: Time, site: usize, time: Time) {
        let link = &mut self.links[site];
        link.progress_time = link.progress_time.max(Some(time));
        link.warm_up_start.get_or_insert(now);
        if !link.needs_evidence(now) && std::mem::take(&mut link.control.hold_end) > now {
            self.schedule_pacer(now);
        }
    }

    /// Advances `SiteLink::evidence_time`, and tells the ranks at once if that ends an outage.
    pub(in crate::relay) fn record_evidence(&mut self, now: Time, site: usize, time: Option<Time>) {
        let link = &mut self.links[site];
        let is_recovery =
            time > link.evidence_time && link.evidence_time.is_none_or(|previous| now - previous > 4 * PROBE_INTERVAL);
        link.evidence_time = link.evidence_time.max(time);
        if is_recovery {
            self.needs_status_push = true;
            self.invalidate_routes(now);
        }
    }

    /// Combines the latest heartbeats of the site's relays into feedback for the rate controller.
    pub(in crate::relay) fn update_rate(&mut self, now: Time, site: usize) {
        let own_index = self.relay - self.job.sites[self.site].relays.start;
        let live_peers = || self.get_site_peers(site).iter().filter(|peer| peer.is_live());
        let heartbeats = || live_peers().filter_map(|peer| peer.session.heartbeat.as_ref());
        let siblings = || {
            heartbeats().map(|heartbeat| heartbeat.sources.iter().enumerate().filter(|(index, _)| *index != own_index))
        };
        let sibling_count = siblings().map(|sources| sources.filter(|(_, source)| source.is_serving).count()).max();
        let [own_rate, site_rate] =
            [0, 1].map(|index| live_peers().map(|peer| peer.session.delivery.get_rates()[index]).sum());
        let queue_delay = heartbeats().map(|heartbeat| heartbeat.queue_delay).min().unwrap_or_default();
        let round_duration = self.links[site].get_round_duration();
        let streams = live_peers().flat_map(|peer| peer.streams.values());
        let moving_streams =
            streams.filter(|stream| now - stream.progress_time < MAX_PROGRESS_ROUND_COUNT * round_duration);
        let moving_bytes: u64 = moving_streams.map(|stream| stream.unconfirmed.get_bytes()).sum();
        let feedback = Feedback {
            queue_delay: queue_delay.saturating_sub(self.scheduling_delay),
            round_duration,
            own_rate,
            unconfirmed_bytes: moving_bytes.saturating_sub(4 * self.links[site].get_chunk_length()),
            site_rate,
            serving_count: 1 + sibling_count.unwrap_or(0),
            peer_count: live_peers().count(),
            sibling_capacity: siblings().flatten().map(|(_, source)| source.capacity).max().unwrap_or(0) as f64,
        };
        let round_trip_time = live_peers().map(Peer::get_round_trip_time).min().unwrap_or_default();
        // The first samples of a new connection can include a retransmission.
        let settled_peers =
            live_peers().filter(|peer| peer.live_since.is_some_and(|since| now - since > SETTLING_DURATION));
        let base_round_trip_time =
            settled_peers.filter_map(|peer| peer.session.min_round_trip_time).min().unwrap_or_default();

        let link = &mut self.links[site];
        (link.round_trip_time, link.queue_delay, link.delivery_rate) =
            (round_trip_time, feedback.queue_delay, site_rate);
        link.controller.handle_feedback(now, &feedback);
        if link.has_long_round_trip() {
            let window = self.budget.compute_window(link);
            link.controller
                .limit_rate(window as f64 / (link.base_round_trip_time + MIN_HEARTBEAT_INTERVAL).as_secs_f64());
        }
        link.update_warm_up(now);
        if now - link.activity_time < feedback.round_duration {
            for Peer { session, .. } in &mut self.peers[self.job.sites[site].relays.clone()] {
                let delay = session.heartbeat.as_ref().map_or(Duration::ZERO, |heartbeat| heartbeat.queue_delay);
                session.weight.update_weight(now, delay.saturating_sub(queue_delay), feedback.round_duration);
            }
        }
        link.base_round_trip_time = base_round_trip_time;
        link.update_stream_count();
        self.detect_stream_shortage(now, site);
    }
}
