//! What the ranks of this site have got through to each other site. It tells a pair that waits from one that is stalled.

use std::time::Duration;

use crate::wire::hop::{AcknowledgmentAge, LinkReport, RANK_HEARTBEAT_INTERVAL};
use crate::{Lane, Time};

/// An acknowledgment is reported in heartbeats, and an overflow explains timeouts, for this long.
const RECENT_DURATION: Duration = RANK_HEARTBEAT_INTERVAL.saturating_mul(4);

#[derive(Clone, Copy, Default)]
pub(crate) struct SiteProgress {
    /// By lane, when any rank of this site last got an acknowledgment from that site.
    acknowledgment_times: [Option<Time>; 2],
    /// When a relay of either site last had no room for a control frame between them, which may have been an acknowledgment.
    overflow_time: Option<Time>,
}

impl SiteProgress {
    pub fn get_acknowledgment_time(&self, lane: Lane) -> Option<Time> {
        self.acknowledgment_times[lane as usize]
    }

    pub fn is_overflowing(&self, now: Time) -> bool {
        self.overflow_time.is_some_and(|time| now - time < RECENT_DURATION)
    }

    pub fn record_acknowledgment(&mut self, now: Time, lane: Lane) {
        self.acknowledgment_times[lane as usize] = Some(now);
    }

    /// Handles a relay's `report` of `send_time`.
    pub fn record_report(&mut self, send_time: Time, report: &LinkReport) {
        let times = self.acknowledgment_times.iter_mut().chain([&mut self.overflow_time]);
        for (time, age) in times.zip(report.acknowledgment_ages.into_iter().chain([report.overflow_age])) {
            *time = (*time).max(age.map(|age| send_time - age));
        }
    }
}

/// Returns the recent acknowledgments of `sites`, for a heartbeat.
pub(crate) fn list_acknowledgment_ages(now: Time, sites: &[SiteProgress]) -> Vec<AcknowledgmentAge> {
    let ages = sites.iter().enumerate().flat_map(|(site, progress)| {
        [Lane::Control, Lane::Bulk]
            .map(|lane| Some(AcknowledgmentAge { site, lane, age: now - progress.get_acknowledgment_time(lane)? }))
    });
    ages.flatten().filter(|acknowledgment| acknowledgment.age < RECENT_DURATION).collect()
}
