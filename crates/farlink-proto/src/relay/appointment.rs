//! Auditors that a relay appoints beside the fixed ones. See [`crate::summary`].
//!
//! One that falls silent is replaced. Its successor gets the time at which this relay last heard of each rank, so
//! it makes the verdict when its predecessor would have.

use super::RelayEngine;
use super::attachment::Attachment;
use crate::Time;
use crate::summary::{HeardTimes, is_fragmented};
use crate::wire::hop::RunReport;

const MIN_APPOINTED_COUNT: usize = 16;
/// Auditors that were replaced can return. Their number is bounded, because an overloaded relay would otherwise appoint
/// more and more of them.
const MAX_APPOINTED_COUNT: usize = 64;

impl RelayEngine {
    /// Records the ranks that a relay heard at `time`.
    pub(super) fn record_heard_ranks(&mut self, now: Time, time: Option<Time>, reports: &[RunReport]) {
        for report in reports {
            let Some(run) = report.run_id.and_then(|run_id| self.membership.runs.get_mut(&run_id)) else { continue };
            let times = run.heard_times.get_or_insert_with(|| HeardTimes::new(now, &self.job));
            time.into_iter().for_each(|time| times.record_ranks(&self.job, &report.heard, time));
        }
    }

    pub(super) fn appoint_auditors(&mut self, now: Time) {
        for (run_id, run) in &self.membership.runs {
            if !run.heard_times.as_ref().is_some_and(HeardTimes::has_summary) && !is_fragmented(&run.ledger.confirmed) {
                continue;
            }
            let is_heard =
                |attachment: &&mut Attachment| attachment.run_id == Some(*run_id) && attachment.is_heard(now);
            let (appointed, mut others): (Vec<_>, Vec<_>) = self
                .attachments
                .values_mut()
                .filter(is_heard)
                .partition(|attachment| attachment.is_appointed == Some(true));
            // Evenly spaced ranks are on different nodes.
            let missing_count = MIN_APPOINTED_COUNT.saturating_sub(appointed.len());
            let stride = (others.len() / missing_count.max(1)).max(1);
            others
                .iter_mut()
                .rev()
                .step_by(stride)
                .take(missing_count)
                .for_each(|other| other.is_appointed = Some(true));
            appointed.into_iter().skip(MAX_APPOINTED_COUNT).for_each(|auditor| auditor.is_appointed = Some(false));
        }
    }
}
