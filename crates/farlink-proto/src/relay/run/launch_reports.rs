//! Passes the starts and early exits that supervisors and ranks report to the relay's records of them.

use crate::Time;
use crate::relay::RelayEngine;
use crate::relay::run::launches::LaunchRecord;
use crate::relay::run::runs::RunState;
use crate::wire::handshake::RankIdentity;
use crate::wire::launch::{Launch, StartFailure};

impl RelayEngine {
    pub(crate) fn get_first_rank(&self) -> u32 {
        self.context.job.sites[self.context.site].ranks.start
    }

    /// Marks the ended runs that have the label of `launch`, and began before it. Without a `launch`, whose label is
    /// then unknown, it marks every ended run that has a label.
    pub(super) fn supersede_runs(&mut self, now: Time, launch: Option<&LaunchRecord>) {
        let (context, runs) = (&self.context, &self.slot.membership.runs);
        let is_superseded = |(run_id, run): &(u64, &RunState)| {
            let is_later_launch = |launch: &LaunchRecord| {
                let run_age = runs.find_run_time(context, Some(*run_id), now).unwrap_or(now - run.active_time);
                launch.label == run.label && now - launch.start_time < run_age
            };
            run.label.is_some() && run.has_ended(now, &context.job) && launch.is_none_or(is_later_launch)
        };
        for run_id in Vec::from_iter(runs.iter_runs().filter(is_superseded).map(|(run_id, _)| run_id)) {
            self.slot.membership.runs.mark_superseded(run_id);
        }
    }

    pub(crate) fn report_launch(&mut self, now: Time, launch: Launch) {
        let launch = LaunchRecord::new(now, launch);
        if self.slot.membership.launches.is_resubmission(&launch) {
            self.slot.membership.startup.discard_early_exit();
        }
        let launch = self.slot.membership.launches.record_presence(now, &launch).clone();
        self.supersede_runs(now, Some(&launch));
    }

    /// Records the `launch` of the process `identity`, which has just been attached.
    pub(crate) fn record_attached_launch(&mut self, now: Time, identity: RankIdentity, launch: Launch) {
        let launch = LaunchRecord::new(now, launch);
        if identity.run_id.is_none() && identity.rank == self.get_first_rank() {
            self.slot.membership.launches.record_admission(now, identity.rank, &launch);
            self.supersede_runs(now, Some(&launch));
        }
        self.slot.attachments.set_launch(identity.rank, launch);
    }

    /// Records the exit of a process of `rank` that this relay has never attached.
    pub(crate) fn report_early_exit(&mut self, now: Time, rank: u32, status: String, launch: &LaunchRecord) {
        let (cause, is_duplicate) =
            (StartFailure { rank, status: status.clone() }, self.slot.attachments.has_complete_submission());
        self.slot.membership.launches.record_exit(now, launch, cause, is_duplicate);
        self.supersede_runs(now, Some(launch));
        self.slot.membership.startup.report_early_exit(now, rank, status);
        self.context.invalidate_routes();
    }

    /// Records the exit of a process of `rank` that was refused, or has ended while it dialed.
    pub(crate) fn report_unattached_exit(&mut self, now: Time, rank: u32, supervisor: u64, status: String) {
        if let Some(launch) = self.slot.membership.launches.find_record(supervisor).cloned() {
            self.report_early_exit(now, rank, status, &launch);
        }
    }

    /// Records the exit of the attached process of `rank`, which this relay has not heard in a run.
    pub(crate) fn report_unjoined_exit(&mut self, now: Time, rank: u32, status: String) {
        let attachment = self.slot.attachments.get_attachment(rank).expect("the rank has an attachment");
        // After the activity of a run, the process may have joined that run through other relays.
        if self.slot.membership.startup.is_waiting(rank)
            || Some(attachment.start_time) > self.slot.membership.runs.find_active_time()
        {
            let (exit_time, cause) =
                (attachment.close_time.unwrap_or(now), StartFailure { rank, status: status.clone() });
            self.slot.membership.launches.record_exit(exit_time, &attachment.launch, cause, false);
            self.slot.membership.startup.report_early_exit(now, rank, status);
            self.context.invalidate_routes();
        }
    }

    pub(crate) fn report_script_failure(&mut self, now: Time, rank: u32, status: String, launch: Launch) {
        if let Some(run_time) = self.slot.membership.startup.get_unclosed_run_time() {
            let cause = StartFailure { rank, status: status.clone() };
            self.slot.membership.launches.record_script_failure(now, &LaunchRecord::new(now, launch), cause, run_time);
        }
        self.slot.membership.startup.report_script_failure(now, rank, status);
    }

    /// Refreshes the reports if a launch has begun or ended, so that no request gets the state before that.
    pub(crate) fn publish_launch_change(&mut self, now: Time) {
        if self.slot.membership.launches.take_change() {
            self.slot.membership.request_report(&mut self.context);
            self.refresh_membership(now);
        }
    }
}
