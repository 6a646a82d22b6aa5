//! A link that has become so slow that its queue drops the heartbeats, which would otherwise report that queue.
//!
//! An overflow is the mild case: bulk bytes still arrive. A collapse looks like a cut, because no TLS record completes.
//! The first reconnection therefore resumes at the old rate, and only its failure shows that the link is slow.

use std::time::Duration;

use super::RelayEngine;
use super::peer::Peer;
use super::peering::PROBE_LENGTH;
use super::site_link::{MIN_WINDOW, SiteLink};
use crate::wire::routed::{PROBING_FAILURE_COUNT, Route};
use crate::{ConnectError, Time};

/// Streams and queues that hold more than this much transmission time during a lasting overflow are discarded.
const MAX_BACKLOG: Duration = Duration::from_millis(500);
/// Heartbeats that are this late beside nothing but probes show that an estimate above that capacity is far too high.
const MAX_PROBING_DELAY: Duration = Duration::from_millis(200);
const MIN_OUTDATED_CAPACITY: f64 = 5e4;
/// More than the headers of the frames of one probe.
const PROBE_OVERHEAD: u64 = 100;
/// A connection that has lasted this long, and this many heartbeat periods, shows that the link carries its load.
const STABLE_DURATION: Duration = Duration::from_secs(3);
const STABLE_PERIOD_COUNT: u32 = 8;
/// So does a peer that was heard without a silence for this long, while full-size packets were confirmed. In a
/// collapse the heartbeats stop as soon as the streams start.
const CONFIRMED_DURATION: Duration = Duration::from_millis(300);
/// A link counts as congested for this long after such a queue or a silence, at a lower rate than that in bytes per second.
const CONGESTION_LIFETIME: Duration = Duration::from_secs(2);
const MIN_CONGESTION_DELAY: Duration = Duration::from_millis(10);
const MAX_CONGESTED_RATE: f64 = 2.5e6;
/// The round trip through a full queue of 2 s in each direction.
const OVERFLOW_LIFETIME: Duration = Duration::from_secs(4);
/// A link is saturated once it has been congested for this long below that capacity, in bytes per second.
const SATURATION_DELAY: Duration = Duration::from_secs(1);
const MAX_SATURATED_CAPACITY: f64 = 1.1e5;
/// A link is critical while the age of its progress is within this of `failure_timeout`. The verdict has come by then.
const VERDICT_MARGIN: Duration = Duration::from_secs(3);
/// While a congested peer accepts only probes, one that has arrived suffices for this long.
const DEFERRED_PROBE_INTERVAL: Duration = Duration::from_millis(900);

#[derive(Default)]
pub(super) struct Overload {
    /// Since when bulk bytes have passed while heartbeats have not, or when the rate was last reduced for that.
    overflow_since: Option<Time>,
    /// How often the rate has been reduced in this overflow.
    reduction_count: u32,
    reduction_time: Option<Time>,
    collapse_time: Time,
    /// Since when the link has been congested at a very low capacity.
    saturation_start: Option<Time>,
    /// Whether the least rates of every relay's heartbeats and probes together may exceed the capacity.
    pub is_saturated: bool,
    /// When heartbeats last showed a queue, and when a connected peer was last silent, while the link delivered little.
    queue_time: Option<Time>,
    silence_time: Option<Time>,
    /// When a peer last became silent after the link had carried its load. An outage explains that silence.
    outage_time: Time,
    /// When a frame last left the bulk queue, or that queue was last empty.
    pub dispatch_time: Time,
    /// When this relay last discarded or delayed frames because the link is slow.
    pub time: Option<Time>,
}

impl Overload {
    pub fn has_recent_queue(&self, now: Time) -> bool {
        self.queue_time.is_some_and(|time| now - time < CONGESTION_LIFETIME)
    }

    /// Returns whether the queue of an overflow may still be draining.
    pub fn has_recent_overflow(&self, now: Time) -> bool {
        self.reduction_time.is_some_and(|time| now - time < OVERFLOW_LIFETIME)
    }

    fn is_congested(&self, now: Time) -> bool {
        self.queue_time.max(self.silence_time).is_some_and(|time| now - time < CONGESTION_LIFETIME)
    }
}

impl SiteLink {
    /// An outage ends the saturation, because the recovery from it must be quick and the link may then be fast again.
    fn update_saturation(&mut self, now: Time, is_connected: bool) {
        let capacity = self.controller.get_capacity();
        let is_very_slow = is_connected && capacity > 0.0 && capacity < MAX_SATURATED_CAPACITY;
        let is_congested = self.has_congestion(now);
        let Overload { saturation_start, is_saturated, .. } = &mut self.overload;
        *saturation_start = (is_very_slow && is_congested).then(|| saturation_start.unwrap_or(now));
        *is_saturated =
            is_very_slow && (*is_saturated || saturation_start.is_some_and(|start| now - start > SATURATION_DELAY));
    }

    fn has_congestion(&self, now: Time) -> bool {
        self.overload.is_congested(now) || self.has_control_backlog()
    }

    /// Returns whether the warm-up may send padding. A link that is saturated and still congested has no capacity to find.
    pub(super) fn allows_padding(&self, now: Time) -> bool {
        self.throttle.allows_padding(now) && !(self.overload.is_saturated && self.has_congestion(now))
    }

    fn is_progress_overdue(&self, now: Time) -> bool {
        self.progress_time.is_some_and(|time| now - time > MAX_BACKLOG + self.round_trip_time)
    }
}

impl RelayEngine {
    /// Returns whether payload and padding must wait in both directions: for this link's evidence, or because it is
    /// congested while another link is about to get a verdict. Their common gateway may be the bottleneck.
    pub(super) fn carries_only_probes(&self, now: Time, site: usize) -> bool {
        let timeout = self.job.failure_timeout;
        let critical_ages = timeout.saturating_sub(VERDICT_MARGIN)..timeout + VERDICT_MARGIN;
        let is_critical = |link: &SiteLink| {
            link.needs_evidence(now) && link.progress_time.is_some_and(|time| critical_ages.contains(&(now - time)))
        };
        let link = &self.links[site];
        link.needs_evidence(now) || (link.overload.is_congested(now) && self.links.iter().any(is_critical))
    }

    /// While a congested link carries only probes, drops what TCP would go on retransmitting at the earlier rate. If it
    /// waits for another link, its heartbeats and probes make room too.
    pub(super) fn relieve_congested_link(&mut self, now: Time, site: usize) {
        let link = &self.links[site];
        let is_restricted = link.overload.is_congested(now) && self.carries_only_probes(now, site);
        let echo_delay = self.compute_site_echo_delay(now, site);
        let is_connected = self.get_site_peers(site).iter().any(|peer| !peer.controls.is_empty());
        let link = &mut self.links[site];
        link.is_yielding = is_restricted && !link.needs_evidence(now);
        link.throttle.update_stall(now, is_restricted && link.progress_time.is_some());
        link.echo_delay = echo_delay;
        link.update_saturation(now, is_connected);
        if !is_restricted {
            return;
        }
        self.job.sites[site].relays.clone().for_each(|relay| self.discard_control_backlog(now, relay));
        if self.get_site_peers(site).iter().any(Peer::is_live)
            && self.sum_unconfirmed_bytes(site) > MIN_WINDOW + 2 * PROBE_LENGTH
        {
            self.replace_busy_streams(now, site, PROBE_LENGTH + PROBE_OVERHEAD);
        }
    }

    /// Returns the delay that all peers have now, or the longest that a last heartbeat has shown. It is zero on a fast link
    /// that makes progress, where one slow gateway must not cost the other paths their feedback.
    fn compute_site_echo_delay(&self, now: Time, site: usize) -> Duration {
        let (link, peers) = (&self.links[site], self.get_site_peers(site).iter());
        if !(link.is_slow() || link.throttle.is_active() || link.is_progress_overdue(now)) {
            return Duration::ZERO;
        }
        let common_delay = peers.clone().filter_map(|peer| peer.compute_echo_delay(now)).min();
        let reported_delay = peers.filter_map(|peer| peer.compute_echo_delay(peer.session.heartbeat_time)).max();
        common_delay.max(reported_delay).unwrap_or_default()
    }

    /// Replaces one of two control connections if heartbeats and reports wait behind a backlog on both. Only the relay with
    /// the lower index does so, because the loss of both would end the streams.
    fn discard_control_backlog(&mut self, now: Time, relay: usize) {
        let peer = &self.peers[relay];
        let max_delay = MAX_BACKLOG + self.links[peer.site].get_heartbeat_interval(now);
        if self.relay < relay
            && peer.is_live()
            && peer.controls.len() > 1
            && peer.compute_echo_delay(now) > Some(max_delay)
        {
            self.statistics.replaced_connections += 1;
            self.close_peer_connection(now, peer.controls[0].id, ConnectError::Timeout);
        }
    }

    /// Returns whether the link is slow or congested, and has recent evidence. At the usual pace, the probes of such links alone can
    /// fill a gateway, and displace those of a link that is about to get a verdict.
    pub(super) fn can_defer_probe(&self, now: Time, site: usize) -> bool {
        let (link, peers) = (&self.links[site], self.get_site_peers(site));
        let accepts_only_probes = |peer: &Peer| {
            peer.is_live() && peer.session.heartbeat.as_ref().is_some_and(|heartbeat| heartbeat.window == 0)
        };
        let Some(time) = peers.iter().filter_map(Peer::find_delivery_time).max() else { return false };
        let is_congested = link.overload.is_congested(now);
        let is_limited = (is_congested && link.throttle.is_active())
            || (link.is_slow() && !peers.iter().any(|peer| peer.is_live() && peer.needs_probe));
        (is_limited && now - time < link.get_probe_interval() + link.round_trip_time)
            || (is_congested && now - time < DEFERRED_PROBE_INTERVAL && peers.iter().any(accepts_only_probes))
    }

    /// Reduces the rate in each round in which bulk bytes pass while one side misses the other's heartbeats.
    pub(super) fn detect_overflow(&mut self, now: Time, site: usize) {
        let own_index = self.relay - self.job.sites[self.site].relays.start;
        let round_duration = self.links[site].get_round_duration();
        let is_recent = |time: Time| now - time < round_duration;
        let is_overflowing = self.get_site_peers(site).iter().any(|peer| {
            let own_report = peer.session.heartbeat.as_ref().and_then(|heartbeat| heartbeat.sources.get(own_index));
            let is_suspected = own_report.is_some_and(|report| !report.is_serving) && !self.drain.is_requested();
            peer.unconfirmed_bytes > 2 * PROBE_LENGTH
                && match peer.is_live() {
                    true => is_suspected && is_recent(peer.confirmation_time),
                    false => is_recent(peer.bulk_input_time),
                }
        });
        let is_overflowing = is_overflowing || self.has_outdated_capacity(now, site);
        let has_silence = self.get_site_peers(site).iter().any(|peer| !peer.is_live() && !peer.controls.is_empty());
        let link = &mut self.links[site];
        // Behind a long queue, the last heartbeats still report the earlier delivery rate.
        let has_low_rate = link.delivery_rate < MAX_CONGESTED_RATE || link.is_progress_overdue(now);
        let overload = &mut link.overload;
        if has_low_rate {
            overload.queue_time = overload.queue_time.max((link.queue_delay > MIN_CONGESTION_DELAY).then_some(now));
            overload.silence_time = overload.silence_time.max(has_silence.then_some(now));
        }
        overload.overflow_since = is_overflowing.then(|| overload.overflow_since.unwrap_or(now));
        overload.reduction_count *= u32::from(is_overflowing);
        // The wait exceeds `is_recent`, so the last bytes before a cut or a pause are not taken for an overflow.
        if overload.overflow_since.is_some_and(|since| now - since > round_duration) {
            (overload.overflow_since, overload.reduction_time) = (Some(now), Some(now));
            overload.reduction_count += 1;
            link.end_warm_up();
            link.controller.handle_overflow();
            if link.overload.reduction_count > 1 {
                self.discard_stream_backlog(now, site);
            }
        }
    }

    /// Returns whether only probes flow, which measure nothing, while another relay of this site has measured far less
    /// or the heartbeats are late. Heartbeats and probes at the pace of the old estimate could fill the link for good.
    fn has_outdated_capacity(&self, now: Time, site: usize) -> bool {
        let (link, peers) = (&self.links[site], self.get_site_peers(site).iter().filter(|peer| peer.is_live()));
        let sources = peers.filter_map(|peer| peer.session.heartbeat.as_ref()).flat_map(|heartbeat| &heartbeat.sources);
        let mut capacities = sources.map(|source| source.capacity as f64).filter(|capacity| *capacity > 0.0);
        // A link that slows down during its startup never gets a measured capacity.
        let is_unmeasured = link.controller.get_capacity() == 0.0 && link.progress_time.is_some();
        let capacity = if is_unmeasured { link.controller.estimate_capacity() } else { link.controller.get_capacity() };
        let is_overloaded = link.queue_delay > MAX_PROBING_DELAY
            && 2.0 * link.delivery_rate < capacity
            && capacity > MIN_OUTDATED_CAPACITY;
        let has_backlog = link.throttle.is_active()
            && link.has_control_backlog()
            && capacity > 2.0 * MIN_OUTDATED_CAPACITY
            && self.get_site_peers(site).iter().any(Peer::is_live);
        has_backlog || (link.needs_evidence(now) && (is_overloaded || capacities.any(|other| 2.0 * other < capacity)))
    }

    /// Handles the silence of a peer that had been heard since `live_since`.
    pub(super) fn detect_outage(&mut self, now: Time, relay: usize, live_since: Time) {
        let peer = &self.peers[relay];
        // Any peer's confirmation counts: a draining one, or one of many, gets little that it could confirm.
        let confirmations = self.get_site_peers(peer.site).iter().map(|peer| peer.confirmation_time);
        let confirmation_time = confirmations.max().unwrap_or_default();
        if peer.session.heartbeat_time - live_since > CONFIRMED_DURATION
            && confirmation_time > live_since
            && peer.session.heartbeat_time - confirmation_time < 2 * CONFIRMED_DURATION
        {
            self.links[peer.site].overload.outage_time = now;
        }
    }

    /// Handles the timeout of a control connection that was authenticated at `start_time`.
    pub(super) fn detect_collapse(&mut self, now: Time, site: usize, start_time: Time) {
        let link = &self.links[site];
        let stable_duration = STABLE_DURATION + STABLE_PERIOD_COUNT * link.get_heartbeat_period();
        let is_stable = |since: Time| now - since > stable_duration;
        // A connection from before the last collapse or outage says nothing about the rate that was chosen then.
        if is_stable(start_time)
            || start_time < link.overload.collapse_time.max(link.overload.outage_time)
            || self.get_site_peers(site).iter().any(|peer| peer.live_since.is_some_and(is_stable))
        {
            return;
        }
        let link = &mut self.links[site];
        (link.overload.collapse_time, link.overload.time) = (now, Some(now));
        link.controller.handle_collapse();
        // No heartbeat updates this sample, and it would keep the connection attempts at the pace of the fast link.
        link.delivery_rate = 0.0;
        link.start_warm_up(now);
        link.suspend_warm_up();
        link.stream_count = 0;
        self.discard_stream_backlog(now, site);
    }

    /// Replaces the busy streams. TCP would keep the queue full with what was written to them at the earlier rate.
    fn discard_stream_backlog(&mut self, now: Time, site: usize) {
        if self.sum_unconfirmed_bytes(site) > self.links[site].convert_to_bytes(MAX_BACKLOG).max(MIN_WINDOW) {
            self.replace_busy_streams(now, site, 0);
        }
    }

    /// Replaces the streams that have more than `max_bytes` unconfirmed.
    fn replace_busy_streams(&mut self, now: Time, site: usize, max_bytes: u64) {
        let streams = self.get_site_peers(site).iter().flat_map(|peer| &peer.streams);
        let busy: Vec<_> =
            streams.filter(|(_, stream)| stream.unconfirmed.get_bytes() > max_bytes).map(|(id, _)| *id).collect();
        for connection in busy {
            self.links[site].overload.time = Some(now);
            self.statistics.replaced_connections += 1;
            self.close_peer_connection(now, connection, ConnectError::Timeout);
        }
    }

    /// Handles a bulk frame from a rank. If its pair keeps timing out although this relay still holds an earlier frame of
    /// it, the link is slow and the peer is not at fault.
    pub(super) fn detect_early_resend(&mut self, now: Time, site: usize, route: Route) {
        // Frames also wait during an outage and its recovery, which the verdicts allow for already.
        let is_settled = |peer: &Peer| peer.live_since.is_some_and(|since| now - since > MAX_BACKLOG);
        if route.failure_count < PROBING_FAILURE_COUNT
            || self.links[site].needs_evidence(now)
            || !self.get_site_peers(site).iter().any(is_settled)
        {
            return;
        }
        let streams = self.get_site_peers(site).iter().flat_map(|peer| peer.streams.values());
        let queued = self.links[site].queue.iter().map(|(route, _)| *route);
        let is_same_pair = |held: Route| (held.source, held.destination) == (route.source, route.destination);
        if queued.chain(streams.flat_map(|stream| stream.unconfirmed.iter_routes())).any(is_same_pair) {
            self.links[site].overload.time = Some(now);
        }
    }

    /// Reports an overload while queued frames do not leave although a peer is heard. Their senders would blame the peer.
    pub(super) fn detect_blocked_queue(&mut self, now: Time, site: usize) {
        let is_settled =
            |peer: &Peer| peer.is_live() && peer.controls.iter().any(|control| now - control.start_time > MAX_BACKLOG);
        let has_peer = self.get_site_peers(site).iter().any(is_settled);
        let SiteLink { queue, overload, .. } = &mut self.links[site];
        if queue.is_empty() {
            overload.dispatch_time = now;
        } else if has_peer && now - overload.dispatch_time > MAX_BACKLOG {
            overload.time = Some(now);
        }
    }

    /// Drops the frames that were granted at a far higher rate. Their senders resend them in shorter chunks.
    pub(super) fn discard_queue_backlog(&mut self, now: Time, site: usize) {
        while let link = &mut self.links[site]
            && link.queued_bytes > link.convert_to_bytes(MAX_BACKLOG).max(4 * link.get_grant_target())
            && let Some((route, frame)) = link.queue.pop_front()
        {
            link.queued_bytes -= frame.get_length() as u64;
            link.overload.time = Some(now);
            self.drop_frame(now, route, false);
        }
    }
}
