//! Ranks that wait in their site's own `MPI_Init`. They have no connection yet, so their supervisors report them.

use std::collections::BTreeMap;
use std::time::Duration;

use farlink_config::Job;

use super::RelayEngine;
use crate::{RankSet, Time};

const MIN_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Each report is a handshake, so the ranks of a large site report less often.
const TIME_PER_REPORT: Duration = Duration::from_millis(2);
/// A supervisor may first wait this long for relays that do not answer.
const REPORT_DELAY: Duration = Duration::from_secs(5);

/// Returns the interval between two [`OperatorRequest::ReportInitialization`](crate::OperatorRequest) for a rank of `site`.
pub fn compute_initialization_report_interval(job: &Job, site: usize) -> Duration {
    MIN_REPORT_INTERVAL.max(TIME_PER_REPORT * job.sites[site].ranks.len() as u32)
}

/// The time of the last report for each rank.
pub(super) type InitializationReports = BTreeMap<u32, Time>;

impl RelayEngine {
    pub(super) fn report_initialization(&mut self, now: Time, rank: u32) {
        if self.job.sites[self.site].ranks.contains(&rank) {
            self.membership.initialization_reports.insert(rank, now);
        }
    }

    /// Removes the reports that have expired or that precede the activity of a run, and returns the remaining ranks.
    pub(super) fn collect_initializing_ranks(&mut self, now: Time) -> RankSet {
        let lifetime = 2 * compute_initialization_report_interval(&self.job, self.site) + REPORT_DELAY;
        let active_time = self.membership.runs.values().map(|run| run.active_time).max();
        let reports = &mut self.membership.initialization_reports;
        reports.retain(|_, time| now - *time < lifetime && Some(*time) > active_time);
        reports.keys().copied().collect()
    }
}
