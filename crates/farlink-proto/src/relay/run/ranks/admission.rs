//! Which process gets a rank's number at this relay.
//!
//! - A member of a run takes its number from any process that is not one, and keeps it while it is silent.
//! - All attached processes that wait to join belong to one submission. A leader gets requests only through a relay to
//!   which both ranks are attached, so its table has one submission too.

use super::{Attachment, Attachments, DETACHMENT_TIMEOUT, HEARD_DURATION};
use crate::relay::context::Context;
use crate::relay::run::launches::LaunchRecord;
use crate::relay::run::runs::Runs;
use crate::wire::handshake::RankIdentity;
use crate::wire::hop::RANK_HEARTBEAT_INTERVAL;
use crate::{Lane, RankSet, Refusal, Time};

/// Returns whether `rank` has neither finalized nor failed in the run. A relay that has just started knows no run.
fn is_in_run(runs: &Runs, run_id: u64, rank: u32) -> bool {
    runs.get_run(run_id).is_none_or(|run| {
        !run.run_log.confirmed.contains(rank)
            && !run.run_log.failures.iter().any(|failure| failure.separates_ranks(rank, rank))
    })
}

impl Attachment {
    fn is_connected(&self) -> bool {
        self.get_connection(Lane::Control).is_some()
    }

    fn is_waiting(&self) -> bool {
        self.run_id.or(self.identity.run_id).is_none()
    }

    /// Returns the refusal of other processes, if this one is a member of a run that still needs its number.
    fn find_member_refusal(&self, now: Time, context: &Context, runs: &Runs) -> Option<Refusal> {
        let rank = self.identity.rank;
        let run_id = self.run_id.or(self.identity.run_id).filter(|run_id| is_in_run(runs, *run_id, rank))?;
        if self.is_connected() {
            return Some(self.create_refusal(runs));
        }
        // A process that has closed its connections has ended, or dials again at once. After a declared failure or the end of a
        // site, the next submission must not wait for the ranks whose exits were never reported.
        let run = runs.get_run(run_id)?;
        let is_killed = now - run.active_time > DETACHMENT_TIMEOUT && run.has_ended_site(&context.job);
        let is_reserved = self.is_silent
            && now - self.input_time <= context.job.failure_timeout + DETACHMENT_TIMEOUT
            && run.run_log.failures.is_empty()
            && !is_killed;
        // A relay that was cut off cannot know whether the run has finished without it.
        let is_confirmed = run.present_time > run.active_time + HEARD_DURATION;
        is_reserved.then_some(if is_confirmed { Refusal::RunPaused { rank } } else { Refusal::RankReserved { rank } })
    }

    /// Returns the refusal of other processes while this one is connected.
    fn create_refusal(&self, runs: &Runs) -> Refusal {
        let (rank, run) = (self.identity.rank, self.run_id.or(self.identity.run_id).and_then(|id| runs.get_run(id)));
        let has_failure = run.is_some_and(|run| !run.run_log.failures.is_empty());
        if has_failure { Refusal::RunEnding { rank } } else { Refusal::RankInUse { rank } }
    }

    /// Returns whether this process is disconnected, and its run was last heard before the run `run_id` began.
    fn is_superseded(&self, now: Time, context: &Context, runs: &Runs, run_id: Option<u64>) -> bool {
        let own_run = self.run_id.or(self.identity.run_id).and_then(|run_id| runs.get_run(run_id));
        let times = own_run.zip(runs.find_run_time(context, run_id, now));
        !self.is_connected() && times.is_some_and(|(own_run, run_time)| run_time < now - own_run.active_time)
    }
}

impl Attachments {
    /// Decides whether the process `identity` gets its number, and detaches the processes that cannot stay beside it.
    pub fn admit_rank(
        &mut self,
        now: Time,
        context: &mut Context,
        runs: &Runs,
        identity: RankIdentity,
    ) -> Result<(), Refusal> {
        let RankIdentity { rank, submission, run_id, .. } = identity;
        match self.find_refusal(now, context, runs, identity) {
            // Only a submission that was waiting when the ranks of a failed run returned waits for their end.
            Some(Refusal::RunEnding { rank }) if run_id.is_some() || !self.submissions.contains_id(submission) => {
                Err(Refusal::RankInUse { rank })
            }
            Some(refusal @ (Refusal::RankInUse { .. } | Refusal::RankReserved { .. } | Refusal::RunPaused { .. })) => {
                Err(refusal)
            }
            Some(refusal) => {
                if run_id.is_none() && self.submissions.record_dial(now, submission, rank) {
                    context.invalidate_routes();
                }
                Err(refusal)
            }
            None => {
                if run_id.is_none_or(|run_id| is_in_run(runs, run_id, rank)) {
                    self.select_submission(now, context, submission);
                }
                if run_id.is_none() {
                    self.submissions.record_attachment(submission, rank);
                }
                Ok(())
            }
        }
    }

    fn find_refusal(&self, now: Time, context: &Context, runs: &Runs, identity: RankIdentity) -> Option<Refusal> {
        let RankIdentity { rank, submission, .. } = identity;
        let holder = self.table.get(&rank).filter(|holder| holder.identity.incarnation != identity.incarnation);
        let holder = holder.filter(|holder| !holder.is_superseded(now, context, runs, identity.run_id));
        let member_refusal = holder.and_then(|holder| holder.find_member_refusal(now, context, runs));
        let holder = holder.filter(|holder| holder.is_connected());
        let is_competitor = |other: &Attachment| other.is_connected() && other.identity.submission != submission;
        let Some(run_id) = identity.run_id else {
            let blocker = holder.filter(|holder| !holder.is_waiting() || !is_competitor(holder));
            let find_submission_refusal = || {
                let is_contested = || self.submissions.is_holder_dialing() || self.iter_waiting().any(is_competitor);
                self.submissions.get_holder().filter(|id| *id != submission)?;
                self.find_any_member_refusal(now, context, runs)
                    .or_else(|| is_contested().then(|| self.submissions.create_refusal(submission)))
            };
            return (self.submissions.find_replacement_refusal(now, submission))
                .or(member_refusal)
                .or_else(|| blocker.map(|holder| holder.create_refusal(runs)))
                .or_else(find_submission_refusal);
        };
        if is_in_run(runs, run_id, rank) {
            return member_refusal;
        }
        // A rank that has failed may return from a pause after the site has been submitted again.
        let failures = runs.get_run(run_id).into_iter().flat_map(|run| &run.run_log.failures);
        let failures: Vec<_> = failures.filter(|failure| failure.separates_ranks(rank, rank)).cloned().collect();
        let refusal = member_refusal.or(holder.map(|_| Refusal::RankInUse { rank }));
        if !failures.is_empty() && (refusal.is_some() || self.iter_waiting().any(is_competitor)) {
            return Some(Refusal::RankFailed { failures });
        }
        refusal
    }

    /// Lets a complete submission replace an incomplete one. Returns the waiting ranks of each submission at this relay.
    /// `elsewhere` has those at the site's other relays.
    pub fn update_submissions(
        &mut self,
        now: Time,
        context: &mut Context,
        runs: &Runs,
        elsewhere: &[&(u64, RankSet)],
    ) -> Vec<(u64, RankSet)> {
        if self.submissions.is_empty() {
            return Vec::new();
        }
        let attached = self.iter_waiting().filter(|attachment| attachment.is_connected());
        let attached = attached.map(|attachment| attachment.identity.rank).collect();
        let site_ranks = context.job.sites[context.site].ranks.clone().into();
        let presence = self.submissions.update_presence(now, &site_ranks, &attached, elsewhere);
        if let Some(successor) = self.submissions.find_successor()
            && self.find_any_member_refusal(now, context, runs).is_none()
        {
            self.select_submission(now, context, successor);
        }
        presence
    }

    /// Returns whether every rank of some submission waits to join.
    pub fn has_complete_submission(&self) -> bool {
        self.submissions.is_holder_complete()
    }

    /// Returns the launch of `rank` and when it was last known to be alive, if that process is connected and waits to join.
    pub fn find_waiting_launch(&self, now: Time, rank: u32) -> Option<(Time, &LaunchRecord)> {
        let attachment =
            self.table.get(&rank).filter(|attachment| attachment.is_connected() && attachment.is_waiting())?;
        Some((now.min(attachment.heartbeat_time? + RANK_HEARTBEAT_INTERVAL), &attachment.launch))
    }

    fn find_any_member_refusal(&self, now: Time, context: &Context, runs: &Runs) -> Option<Refusal> {
        self.table.iter().find_map(|(_, attachment)| attachment.find_member_refusal(now, context, runs))
    }

    fn iter_waiting(&self) -> impl Iterator<Item = &Attachment> {
        self.table.iter().map(|(_, attachment)| attachment).filter(|attachment| attachment.is_waiting())
    }

    /// Makes `submission` the holder, and detaches the waiting processes of the previous one.
    fn select_submission(&mut self, now: Time, context: &mut Context, submission: u64) {
        if let Some(previous) = self.submissions.replace_holder(submission).filter(|previous| *previous != submission) {
            let connected = self.iter_waiting().filter(|attachment| attachment.is_connected());
            for rank in connected.map(|attachment| attachment.identity.rank).collect::<Vec<_>>() {
                self.close_connections(context, rank);
                self.submissions.record_dial(now, previous, rank);
            }
        }
    }
}

#[cfg(test)]
mod tests;
