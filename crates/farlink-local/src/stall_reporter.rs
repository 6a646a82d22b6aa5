//! Tells operators, through the relays, of a rank of this site with which nothing passes, or only small segments. It
//! decides nothing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use farlink_proto::{RankEngine, RankSet};

/// A working network answers a probe, and replaces a socket, within this time.
const MIN_REPORTED_DURATION: Duration = Duration::from_secs(3);
const REPORT_INTERVAL: Duration = Duration::from_millis(400);

/// Runs a report on the engine that passes it to the relays. It takes the wide area's lock.
pub type StallHandler = Arc<dyn Fn(&dyn Fn(&mut RankEngine)) + Send + Sync>;

#[derive(Default)]
pub(crate) struct StallReporter {
    pub handler: Option<StallHandler>,
    due_stall: Option<(Duration, u32)>,
    report_time: Option<Instant>,
    small_segment_peers: RankSet,
    /// Whether `small_segment_peers` has changed since the last report.
    has_new_peers: bool,
}

impl StallReporter {
    /// Records the duration and the peer of the longest current stall.
    pub(crate) fn record_stall(&mut self, now: Instant, stall: Option<(Duration, u32)>) {
        let is_due = self.report_time.is_none_or(|time| now >= time + REPORT_INTERVAL);
        if is_due && stall.is_some_and(|(duration, _)| duration >= MIN_REPORTED_DURATION) {
            (self.due_stall, self.report_time) = (stall, Some(now));
        }
    }

    pub(crate) fn record_small_segment_peers(&mut self, peers: RankSet) {
        self.has_new_peers |= peers != self.small_segment_peers;
        self.small_segment_peers = peers;
    }

    #[cfg(test)]
    pub(crate) fn get_small_segment_peers(&self) -> &RankSet {
        &self.small_segment_peers
    }

    /// Returns the call that makes a report, if one is due. Make it after releasing the lock.
    pub(crate) fn take_report(&mut self) -> Option<impl FnOnce() + use<>> {
        let handler = self.handler.as_ref().filter(|_| self.due_stall.is_some() || self.has_new_peers)?.clone();
        let (stall, peers) = (self.due_stall.take(), self.small_segment_peers.clone());
        self.has_new_peers = false;
        Some(move || {
            handler(&|engine| {
                engine.set_small_segment_peers(peers.clone());
                stall.into_iter().for_each(|(duration, peer)| engine.report_local_stall(peer, duration));
            })
        })
    }
}
