//! What a relay knows of one process of a peer: its clock, its last heartbeat, its ranks, and the path's measurements.

use std::time::Duration;

use super::copies::ReceivedCopies;
use super::measure::{DelayFilter, DeliveryFilter, StableDelayFilter, Weight};
use crate::relay::clock::Clock;
use crate::time::{PeerClock, Timestamp};
use crate::wire::hop::{PeerHeartbeat, SlotReport, SlotReports};
use crate::wire::routed::{Route, RunKey};
use crate::{RankSet, Time};

/// Heartbeats that arrive closer together than this were held up on the way.
const HEARTBEAT_BURST_GAP: Duration = Duration::from_millis(1);

/// The ranks with one key to which a peer can deliver.
#[derive(PartialEq)]
struct SlotAttachments {
    key: RunKey,
    by_run: Vec<(Option<u64>, RankSet)>,
    /// The union of `by_run`.
    ranks: RankSet,
}

#[derive(Default)]
pub(crate) struct Session {
    incarnation: u64,
    clock: PeerClock,
    delay: DelayFilter,
    delivery: DeliveryFilter,
    weight: Weight,
    pub(super) copies: ReceivedCopies,
    /// The least sample since `stable_round_trip` last gave a result.
    min_round_trip_time: Option<Duration>,
    stable_round_trip: StableDelayFilter,
    /// The last heartbeat, and when it arrived.
    heartbeat: Option<(PeerHeartbeat, Time)>,
    echo_time: Option<Time>,
    /// When bulk bytes of this process last arrived.
    bulk_input_time: Option<Time>,
    slots: Vec<SlotAttachments>,
}

impl Session {
    pub fn new(incarnation: u64) -> Self {
        Self { incarnation, ..Self::default() }
    }

    pub fn get_incarnation(&self) -> u64 {
        self.incarnation
    }

    pub fn get_heartbeat(&self) -> Option<&PeerHeartbeat> {
        self.heartbeat.as_ref().map(|(heartbeat, _)| heartbeat)
    }

    pub fn get_heartbeat_time(&self) -> Option<Time> {
        self.heartbeat.as_ref().map(|(_, time)| *time)
    }

    /// Returns the `sender_time` of the last heartbeat that did not wait through a pause of this relay.
    pub fn get_echo(&self) -> Option<Time> {
        self.echo_time
    }

    pub fn set_echo(&mut self, sender_time: Time) {
        self.echo_time = Some(sender_time);
    }

    pub fn observe_timestamp(&mut self, own_clock: &Clock, timestamp: &Timestamp) {
        own_clock.observe_timestamp(&mut self.clock, timestamp);
    }

    pub fn create_timestamp(&self, own_clock: &Clock) -> Timestamp {
        own_clock.create_timestamp(&self.clock)
    }

    pub fn get_min_round_trip_time(&self) -> Option<Duration> {
        self.min_round_trip_time
    }

    /// Returns whether the peer has echoed a heartbeat that is at most `allowance` older than a round trip.
    pub fn has_recent_echo(&self, now: Time, allowance: Duration) -> bool {
        let echo_time = self.get_heartbeat().and_then(|heartbeat| heartbeat.echo_time);
        echo_time.zip(self.min_round_trip_time).is_some_and(|(time, least)| now - time < least + allowance)
    }

    pub fn get_queue_delay(&self) -> Duration {
        self.delay.get_queue_delay()
    }

    /// Returns the delivery rate of the relay with `source_index` in this relay's site.
    pub fn get_delivery_rate(&self, source_index: usize) -> f64 {
        self.delivery.get_rate(source_index)
    }

    pub fn get_weight(&self) -> f64 {
        self.weight.get_value()
    }

    /// Compares the queue toward this peer with `least_delay`, that of its site's shortest one.
    pub fn update_weight(&mut self, now: Time, least_delay: Duration, round_duration: Duration) {
        let delay = self.get_heartbeat().map_or(Duration::ZERO, |heartbeat| heartbeat.queue_delay);
        self.weight.update_weight(now, delay.saturating_sub(least_delay), round_duration);
    }

    pub fn record_bulk_input(&mut self, now: Time) {
        self.bulk_input_time = Some(now);
    }

    pub fn get_bulk_input_time(&self) -> Option<Time> {
        self.bulk_input_time
    }

    /// Stores `heartbeat`, whose byte counts are averaged over `window`, and which a stall of this relay may have
    /// delayed by `stall_duration`. Returns a sample of the round trip.
    pub fn record_heartbeat(
        &mut self,
        now: Time,
        heartbeat: PeerHeartbeat,
        stall_duration: Duration,
        window: Duration,
    ) -> Option<Duration> {
        let timestamp = heartbeat.timestamp;
        let counts = heartbeat.sources.iter().map(|source| source.read_bytes).collect();
        self.delivery.add_sample(timestamp.sender_time, counts, window);
        // No queue is longer than the round trip through it. A longer delay is a step of one of the two clocks.
        self.delay.add_sample(now, timestamp.sender_time, stall_duration);
        if heartbeat.echo_time.is_some_and(|time| self.delay.get_queue_delay() > now - time) {
            self.delay = DelayFilter::default();
        }
        // The heartbeats that an outage or a pause delayed arrive together, and count once.
        let previous = self.heartbeat.replace((heartbeat, now));
        let is_separate = previous.is_none_or(|(_, time)| now - time > HEARTBEAT_BURST_GAP);
        let sample = now - timestamp.receiver_time.filter(|time| is_separate && *time < now)?;
        let minimum = self.stable_round_trip.add_sample(now, sample).or(self.min_round_trip_time);
        self.min_round_trip_time = Some(minimum.map_or(sample, |minimum| minimum.min(sample)));
        Some(sample)
    }

    /// Takes the attached ranks from `reports`, and returns whether they have changed.
    pub fn record_attachments(&mut self, reports: &SlotReports) -> bool {
        let collect_ranks = |key, report: &SlotReport| {
            let mut ranks = RankSet::default();
            report.runs.iter().for_each(|run| ranks.insert_all(&run.attached));
            let by_run = report.runs.iter().map(|run| (run.run_id, run.attached.clone())).collect();
            SlotAttachments { key, by_run, ranks }
        };
        let named = reports.named.iter().map(|(name, report)| collect_ranks(RunKey::new(Some(&name.run)), report));
        let mut slots = Vec::from_iter(named.chain([collect_ranks(RunKey::UNNAMED, &reports.unnamed)]));
        slots.sort_by_key(|slot| slot.key);
        std::mem::replace(&mut self.slots, slots) != self.slots
    }

    /// Iterates over the attached ranks of every run, whatever its key.
    pub fn iter_attachments(&self) -> impl Iterator<Item = (Option<u64>, &RankSet)> {
        self.slots.iter().flat_map(|slot| &slot.by_run).map(|(run_id, ranks)| (*run_id, ranks))
    }

    pub fn iter_slot_attachments(&self, key: RunKey) -> impl Iterator<Item = (Option<u64>, &RankSet)> {
        self.find_slot(key).into_iter().flat_map(|slot| &slot.by_run).map(|(run_id, ranks)| (*run_id, ranks))
    }

    fn find_slot(&self, key: RunKey) -> Option<&SlotAttachments> {
        self.slots.iter().find(|slot| slot.key == key)
    }

    pub fn can_deliver(&self, route: &Route) -> bool {
        self.find_slot(route.run_key).is_some_and(|slot| slot.ranks.contains(route.destination))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stopped_clock_of_the_peer_is_no_queue() {
        let (mut session, millisecond) = (Session::default(), Duration::from_millis(1));
        for step in 1..100 {
            let now = Time(0) + 1000 * millisecond + 20 * step * millisecond;
            let sender_time = now - if step < 50 { 20 * millisecond } else { 520 * millisecond };
            let (timestamp, echo_time) = (Timestamp { sender_time, receiver_time: None }, Some(now - 45 * millisecond));
            session.record_heartbeat(
                now,
                PeerHeartbeat { timestamp, echo_time, ..Default::default() },
                Duration::ZERO,
                millisecond,
            );
            assert_eq!(session.get_queue_delay(), Duration::ZERO, "step {step}");
        }
    }
}
