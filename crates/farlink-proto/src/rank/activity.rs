//! Turns the front end's samples into reports for the relays. See `crate::waits`.

use std::time::Duration;

use super::RankEngine;
use crate::Time;
use crate::waits::{ActivityReport, ActivitySample, MessageQueues, PassiveInterval};
use crate::wire::hop::{RankMessage, encode_hop_message};

/// A rank is not passive across a longer gap in its samples or its statuses, nor while a link is unheard for this long.
/// The news that another rank has finalized may be on its way then.
const MAX_SILENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct ActivityTracker {
    /// The front end's progress count, the engine's operations and its cross-site messages, at the last sample.
    counts: [u64; 3],
    time: u64,
    message_time: Option<u64>,
    passive_start_time: Option<u64>,
    /// The last report, and by relay index, whether that relay has yet to get it.
    unsent_report: Option<(crate::Frame, Vec<bool>)>,
}

impl ActivityTracker {
    /// Ends the passive interval, because something may be in flight.
    pub fn record_stall(&mut self) {
        self.passive_start_time = None;
    }
}

impl RankEngine {
    /// Adds the first unmatched receives and messages of the wide-area path to `queues`.
    pub fn inspect_queues(&self, queues: &mut MessageQueues) {
        self.receiver.get_matching().inspect_queues(queues);
    }

    /// Tells the relays, with the next heartbeats, what the rank does. Call it about once a second.
    pub fn record_activity(&mut self, now: Time, sample: ActivitySample) {
        let Some((run_id, run_time)) = self.connections.get_run_id().zip(self.connections.get_run_time(now)) else {
            return;
        };
        let (time, statistics) = (run_time.as_millis() as u64, &self.pairs.resources.statistics);
        let message_count = statistics.sent_messages
            + statistics.received_messages
            + self.receiver.get_matching().count_unexpected_messages();
        let counts = [sample.progress_count, self.meter.incomplete_operation_count, message_count];
        let is_passive = sample.is_passive
            && counts == self.activity.counts
            && time.saturating_sub(self.activity.time) <= MAX_SILENCE.as_millis() as u64
            && self.is_wide_area_idle(now);
        let tracker = &mut self.activity;
        if message_count != tracker.counts[2] {
            tracker.message_time = Some(time);
        }
        (tracker.counts, tracker.time) = (counts, time);
        tracker.passive_start_time = is_passive.then(|| tracker.passive_start_time.unwrap_or(time));
        let ActivitySample { collective, wait, blocked_milliseconds, sample_interval_milliseconds, calls, .. } = sample;
        let is_finalizing = self.finalizer.is_some();
        let mut report = ActivityReport {
            run_id,
            time,
            message_time: tracker.message_time,
            passive_interval: (tracker.passive_start_time).map(|start_time| PassiveInterval {
                start_time,
                is_finalizing,
                collective,
            }),
            wait: wait.map(Box::new),
            blocked_milliseconds,
            sample_interval_milliseconds,
            calls,
        };
        report.limit_size();
        let frame = encode_hop_message(&RankMessage::Activity(Box::new(report)));
        tracker.unsent_report = Some((frame, vec![true; self.connections.get_relay_count()]));
    }

    /// Returns whether nothing is in flight to or from other sites, and the rank would hear of any change there.
    fn is_wide_area_idle(&self, now: Time) -> bool {
        self.run_state.get_run_log().failures.is_empty()
            && self.connections.hears_all_sites(now, MAX_SILENCE)
            && self.pairs.iter_pairs().all(|(_, pair)| !pair.is_active() && !pair.inbound.has_matched_message())
    }

    /// Sends the last report unless the relay has it. It follows a heartbeat, so that both share one write.
    pub(super) fn send_activity_report(&mut self, relay_index: usize) {
        if let Some((frame, is_unsent)) = &mut self.activity.unsent_report
            && std::mem::take(&mut is_unsent[relay_index])
        {
            self.connections.send_report(relay_index, frame.clone());
        }
    }
}
