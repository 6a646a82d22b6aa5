//! What ranks report about the paths that a relay cannot test: the local path, and acknowledgments from other sites.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::relay::api::{Stall, StallSubject};
use crate::relay::context::Context;
use crate::{Time, WireError};

/// A rank repeats a report more often than this while its stall lasts.
const REPORT_LIFETIME: Duration = Duration::from_millis(1500);

struct Report {
    arrival_time: Time,
    peer: u32,
    duration: Duration,
}

/// The last report of each attached rank, by the site of its peer and the rank.
#[derive(Default)]
pub(crate) struct RankReports(BTreeMap<(usize, u32), Report>);

impl RankReports {
    /// Records that the messages between the attached `rank` and `peer` have waited for `duration`.
    pub fn record_stall(
        &mut self,
        now: Time,
        context: &Context,
        [rank, peer]: [u32; 2],
        duration: Duration,
    ) -> Result<(), WireError> {
        if peer >= context.job.get_world_size() {
            return Err(WireError("a stall names an unknown rank"));
        }
        self.0.insert((context.job.find_site_of_rank(peer), rank), Report { arrival_time: now, peer, duration });
        Ok(())
    }

    fn iter_reports(&self, now: Time, site: usize) -> impl Iterator<Item = (u32, &Report)> {
        let reports = self.0.range((site, 0)..(site + 1, 0)).map(|((_, rank), report)| (*rank, report));
        reports.filter(move |(_, report)| now - report.arrival_time < REPORT_LIFETIME)
    }

    /// Returns the longest time for which the payload of an attached rank has had no acknowledgment from `site`.
    pub fn find_payload_wait(&self, now: Time, site: usize) -> Option<Duration> {
        self.iter_reports(now, site).map(|(_, report)| report.duration.saturating_add(now - report.arrival_time)).max()
    }

    /// Returns the longest stall between an attached rank and another rank of this site.
    pub fn find_local_stall(&self, now: Time, context: &Context) -> Option<Stall> {
        let (source, report) = self.iter_reports(now, context.site).max_by_key(|(_, report)| report.duration)?;
        let subject = StallSubject::Pair { source, destination: report.peer };
        Some(Stall { observer: context.relay, subject, duration: report.duration })
    }
}
