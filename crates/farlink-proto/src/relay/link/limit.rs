//! Finds what holds a link below its capacity. The result informs operators, and decides nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::sizing::compute_window;
use super::{Peer, SiteLink};
use crate::Time;
use crate::relay::api::RelayEvent;
use crate::relay::context::Context;
use crate::wire::hop::DeliveryState;

/// A limit is reported if it has applied for more than half of a period, which counts only the time of transfers.
const PERIOD: Duration = Duration::from_secs(1);
/// A window is full from this fraction, because each heartbeat frees a part of it.
const FULL_WINDOW_FRACTION: f64 = 0.8;
/// The rate has reached `max_rate` from this fraction.
const FULL_RATE_FRACTION: f64 = 0.97;
/// With a longer queue at the bottleneck, the link itself is the limit.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(3);
/// Timers are this late on average only if the relay lacks processors.
const BUSY_SCHEDULING_DELAY: Duration = Duration::from_micros(1500);

/// What holds a relay's rate toward another site below its share of the link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RateLimit {
    /// The job's `max_rate`.
    MaxRate,
    /// The window that this relay's memory allows.
    RelayMemory,
    /// The windows that the memory of the other site's relays allows.
    PeerMemory,
    /// The other site's ranks, which read more slowly than their relays receive.
    Receivers,
    /// This site's ranks, which use their grants more slowly than the link could carry the frames.
    Senders,
    /// The bulk streams, none of which accepts a frame.
    Streams,
    /// The gateway's processors.
    Processors,
}

#[derive(Default)]
pub(super) struct LimitMeter {
    sample_time: Time,
    /// The time of transfers in the current period, and its part under each limit.
    duration: Duration,
    limit_durations: BTreeMap<RateLimit, Duration>,
    /// The result of the last period.
    limit: Option<RateLimit>,
}

impl LimitMeter {
    pub fn get_limit(&self) -> Option<RateLimit> {
        self.limit
    }

    /// Adds `duration` of a transfer under `limit`. Returns whether the result has changed.
    fn add_sample(&mut self, duration: Duration, limit: Option<RateLimit>) -> bool {
        self.duration += duration;
        limit.into_iter().for_each(|limit| *self.limit_durations.entry(limit).or_default() += duration);
        let Some(period) = (self.duration >= PERIOD).then(|| std::mem::take(&mut self.duration)) else { return false };
        let durations = std::mem::take(&mut self.limit_durations);
        let is_limited = 2 * durations.values().sum::<Duration>() > period;
        let limit = durations.into_iter().max_by_key(|(_, duration)| *duration).map(|(limit, _)| limit);
        std::mem::replace(&mut self.limit, limit.filter(|_| is_limited)) != self.limit
    }
}

impl SiteLink {
    /// Samples the limit. With `has_demand`, ranks have more to send than their grants cover.
    pub(crate) fn update_limit(&mut self, now: Time, context: &mut Context, has_demand: bool) {
        let interval = now - std::mem::replace(&mut self.limit_meter.sample_time, now);
        if !self.estimate.is_transferring(now) {
            // The last samples of the warm-up would dilute the first period of the payload.
            if !self.bulk.padding.has_carried_payload() {
                self.limit_meter =
                    LimitMeter { sample_time: now, limit: self.limit_meter.limit, ..LimitMeter::default() };
            }
            return;
        }
        let duration = interval.min(self.estimate.get_heartbeat_interval(now));
        if self.limit_meter.add_sample(duration, self.find_limit(now, context, has_demand)) {
            context.push_event(RelayEvent::RateLimitChanged { site: self.site, limit: self.limit_meter.limit });
        }
    }

    fn find_limit(&self, now: Time, context: &Context, has_demand: bool) -> Option<RateLimit> {
        let (estimate, peers) = (&self.estimate, || self.peers.iter().filter(|peer| peer.is_live()));
        if estimate.is_slow() || estimate.get_measurement().queue_delay > MAX_QUEUE_DELAY || peers().count() == 0 {
            return None;
        }
        let heartbeats = || peers().filter_map(|peer| peer.get_session().get_heartbeat());
        let is_full = |window: u64| self.sum_unconfirmed_bytes() as f64 >= FULL_WINDOW_FRACTION * window as f64;
        let is_peer_window_full = is_full(heartbeats().fold(0, |sum, heartbeat| heartbeat.window.saturating_add(sum)));
        let is_queue_empty = self.bulk.get_queued_bytes() == 0;
        // The senders to a slow receiver pause and resume, so the queue is empty for only a part of the time.
        let is_queue_short = self.bulk.get_queued_bytes() < estimate.get_grant_target() / 2;
        let has_idle_stream = |peer: &Peer| {
            let streams = peer.get_streams().iter_usable_streams(estimate.get_chunk_length());
            let mut connections = streams.map(|(id, _)| context.table.get_connection(id));
            connections.any(|connection| connection.is_some_and(|connection| connection.is_idle))
        };
        let is_busy = context.get_scheduling_delay() > BUSY_SCHEDULING_DELAY;
        let limits = [
            (RateLimit::RelayMemory, is_full(compute_window(context, estimate))),
            (
                RateLimit::Receivers,
                heartbeats().any(|heartbeat| heartbeat.delivery_state != DeliveryState::Prompt)
                    && (is_peer_window_full || is_queue_short),
            ),
            (RateLimit::PeerMemory, is_peer_window_full),
            (
                if is_busy { RateLimit::Processors } else { RateLimit::Streams },
                self.transport.get_status(now).is_short_of_streams || !peers().any(has_idle_stream),
            ),
            (if is_busy { RateLimit::Processors } else { RateLimit::Senders }, has_demand && is_queue_empty),
            (
                RateLimit::MaxRate,
                estimate.get_rate_cap().is_some_and(|cap| estimate.get_rate() >= FULL_RATE_FRACTION * cap),
            ),
        ];
        limits.into_iter().find_map(|(limit, applies)| applies.then_some(limit))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn most_frequent_limit_is_reported_if_limits_apply_for_most_of_a_period() {
        let mut meter = LimitMeter::default();
        let mut run_period = |limits: [Option<RateLimit>; 5]| {
            let changes = limits.map(|limit| meter.add_sample(PERIOD / 5, limit));
            (meter.get_limit(), changes.contains(&true))
        };
        let (streams, senders) = (Some(RateLimit::Streams), Some(RateLimit::Senders));
        assert_eq!(run_period([streams, streams, None, None, None]), (None, false));
        assert_eq!(run_period([streams, senders, streams, None, None]), (streams, true));
        assert_eq!(run_period([streams; 5]), (streams, false));
        assert_eq!(run_period([None; 5]), (None, true));
    }
}
