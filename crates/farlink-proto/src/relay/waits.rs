//! Connects each run's `RunWaits` to the ranks, the links and the other relays.

use super::RelayEngine;
use super::link::SiteLink;
use super::run::waits::LinkSample;
use crate::waits::{ActivityReport, SiteWaits};
use crate::wire::hop::RouteMessage;
use crate::{Cause, LinkStatus, RankSet, Time, WireError};

impl RelayEngine {
    pub(super) fn record_activity(&mut self, now: Time, rank: u32, report: ActivityReport) {
        if let Some(waits) = self.slot.membership.runs.get_waits_mut(report.run_id) {
            waits.record_report(now, rank, report);
        }
    }

    pub(super) fn record_wait_view(
        &mut self,
        now: Time,
        relay: usize,
        run_id: u64,
        view: SiteWaits,
    ) -> Result<(), WireError> {
        if view.site != self.context.job.relays[relay].site {
            return Err(WireError("a view of waits names another site than that of its relay"));
        }
        if let Some(waits) = self.slot.membership.runs.get_waits_mut(run_id) {
            waits.record_view(now, relay, view);
        }
        Ok(())
    }

    /// Sends the views that have changed, because an operator is about to read them at some relay.
    pub(super) fn send_new_wait_views(&mut self, now: Time) {
        let runs = self.slot.membership.runs.iter_runs().filter(|(_, run)| run.waits.has_new_report());
        Vec::from_iter(runs.map(|(run_id, _)| run_id)).into_iter().for_each(|run_id| self.send_wait_view(now, run_id));
    }

    fn send_wait_view(&mut self, now: Time, run_id: u64) {
        let waits = self.slot.membership.runs.get_waits_mut(run_id);
        let Some(view) = waits.and_then(|waits| waits.publish_view(now, &self.context.job, self.context.relay)) else {
            return;
        };
        for relay in self.list_neighbors(now) {
            self.send_route_message(
                relay,
                RouteMessage::Waits { key: self.slot.key, run_id, view: Box::new(view.clone()) },
            );
        }
    }

    /// Samples the links, sends the views that are due, and fails a run whose deadlock has lasted for `deadlock_timeout`.
    pub(super) fn check_waits(&mut self, now: Time) {
        let sample_link = |link: &SiteLink| {
            let LinkStatus { site, capacity, limit, .. } = link.describe_link(now, 0, None);
            let (is_up, has_backlog) = (self.prober.is_up(now, site), self.slot.attachments.grants.has_demand(site));
            LinkSample { site, is_up, capacity, has_backlog, limit }
        };
        let (links, job) = (Vec::from_iter(self.links.iter().map(sample_link)), self.context.job.clone());
        let world = RankSet::from(0..job.get_world_size());
        let runs = self.slot.membership.runs.iter_runs();
        let runs = runs.map(|(run_id, run)| (run_id, run.run_log.settled.contains_all(&world)));
        for (run_id, has_ended) in Vec::from_iter(runs) {
            let Some(waits) = self.slot.membership.runs.get_waits_mut(run_id) else { continue };
            let check = waits.run_checks(now, (&job, self.context.relay), &links, has_ended);
            if check.is_view_due {
                self.send_wait_view(now, run_id);
            }
            if let Some(deadlock) = check.deadlock {
                let rank = deadlock.example.as_ref().map_or(0, |wait| wait.rank);
                let cause = Cause::Deadlock { rank, description: deadlock.to_string() };
                self.slot.membership.runs.add_failure(now, &mut self.context, run_id, world.clone(), cause);
            }
        }
    }
}
