//! Which process gets a rank's number at this relay.
//!
//! - A member of a run takes its number from any process that is not one, and keeps it while it is silent.
//! - All attached processes that wait to join belong to one submission. A leader gets requests only through a relay to
//!   which both ranks are attached, so its table has one submission too.
//! - The processes of a launch without a submission id are told apart by the rank numbers that occur twice.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Attachment, Attachments, DETACHMENT_TIMEOUT};
use crate::relay::context::Context;
use crate::relay::runs::Runs;
use crate::wire::handshake::RankIdentity;
use crate::{Lane, Refusal, Time};

/// The ranks of a submission that have been refused dial again within this time. Until then its free numbers do not
/// show that it is incomplete.
const ARRIVAL_DURATION: Duration = Duration::from_secs(2);
/// After two submissions without an id have met, the processes that arrive in this time are taken for theirs.
const AMBIGUITY_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Admission {
    /// The submission whose processes may wait here, and since when.
    submission: Option<u64>,
    start_time: Time,
    /// The id of the submission that it has replaced.
    replaced_submission: Option<u64>,
    /// The incarnations of the processes without a submission id that were last replaced.
    replaced_processes: BTreeSet<u64>,
    /// When each rank was reported to have ended before it connected.
    early_exits: BTreeMap<u32, Time>,
    ambiguity_end: Time,
}

/// Returns whether `rank` has neither finalized nor failed in the run. A relay that has just started knows no run.
fn is_in_run(runs: &Runs, run_id: u64, rank: u32) -> bool {
    runs.get_run(run_id).is_none_or(|run| {
        !run.ledger.confirmed.contains(rank)
            && !run.ledger.verdicts.iter().any(|verdict| verdict.separates_ranks(rank, rank))
    })
}

/// Returns whether the run has a verdict, and no relay has recently heard any of its ranks.
fn is_run_failed(now: Time, runs: &Runs, run_id: u64) -> bool {
    runs.get_run(run_id)
        .is_some_and(|run| !run.ledger.verdicts.is_empty() && now - run.active_time > DETACHMENT_TIMEOUT)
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
            return Some(Refusal::RankInUse { rank });
        }
        // A process that has closed its connections has ended, or dials again at once. After a verdict, the next
        // submission must not wait for the ranks whose exits were never reported.
        let is_reserved = self.is_silent
            && now - self.input_time <= context.job.failure_timeout + DETACHMENT_TIMEOUT
            && runs.get_run(run_id).is_some_and(|run| run.ledger.verdicts.is_empty());
        is_reserved.then_some(Refusal::RankReserved { rank })
    }

    /// Returns whether this process is disconnected, and its run was last heard before the run `run_id` began.
    fn is_superseded(&self, now: Time, context: &Context, runs: &Runs, run_id: Option<u64>) -> bool {
        let own_run = self.run_id.or(self.identity.run_id).and_then(|run_id| runs.get_run(run_id));
        let times = own_run.zip(runs.find_run_time(context, run_id, now));
        !self.is_connected() && times.is_some_and(|(own_run, run_time)| run_time < now - own_run.active_time)
    }
}

impl Attachments {
    /// Records that the process of `rank` has ended before it connected.
    pub fn record_early_exit(&mut self, now: Time, context: &Context, rank: u32) {
        if context.job.sites[context.site].ranks.contains(&rank) {
            self.admission.early_exits.insert(rank, now);
        }
    }

    /// Decides whether the process `identity` gets its number, and detaches the processes that cannot stay beside it.
    pub fn admit_rank(
        &mut self,
        now: Time,
        context: &mut Context,
        runs: &Runs,
        identity: RankIdentity,
    ) -> Result<(), Refusal> {
        let rank = identity.rank;
        let holder = self.table.get(&rank).filter(|holder| holder.identity.incarnation != identity.incarnation);
        let holder = holder.filter(|holder| !holder.is_superseded(now, context, runs, identity.run_id));
        holder.and_then(|holder| holder.find_member_refusal(now, context, runs)).map_or(Ok(()), Err)?;
        // The ranks of a failed run may return from a pause while the site's next submission waits.
        let is_competitor = |attachment: &Attachment| {
            attachment.is_connected()
                && attachment.identity.incarnation != identity.incarnation
                && (attachment.identity.rank == rank || attachment.identity.submission != identity.submission)
        };
        if identity.run_id.is_some_and(|run_id| is_run_failed(now, runs, run_id))
            && self.iter_waiting().any(is_competitor)
        {
            return Err(Refusal::RankInUse { rank });
        }
        if identity.run_id.is_some_and(|run_id| is_in_run(runs, run_id, rank)) {
            self.select_submission(now, context, identity.submission);
            return Ok(());
        }
        let holder = holder.filter(|holder| holder.is_connected());
        if holder.is_some_and(|holder| identity.run_id.is_some() || !holder.is_waiting()) {
            return Err(Refusal::RankInUse { rank });
        }
        let is_number_free = holder.is_none();
        match identity.submission {
            _ if identity.run_id.is_some() => Ok(()),
            _ if self.admission.replaced_processes.contains(&identity.incarnation) => Err(Refusal::SubmissionReplaced),
            submission if submission != self.admission.submission => {
                self.admit_other_submission(now, context, runs, submission, is_number_free)
            }
            Some(_) => is_number_free.then_some(()).ok_or(Refusal::RankInUse { rank }),
            None => self.admit_unidentified_rank(now, context, runs, identity, is_number_free),
        }
    }

    fn find_any_member_refusal(&self, now: Time, context: &Context, runs: &Runs) -> Option<Refusal> {
        self.table.iter().find_map(|(_, attachment)| attachment.find_member_refusal(now, context, runs))
    }

    fn iter_waiting(&self) -> impl Iterator<Item = &Attachment> {
        self.table.iter().map(|(_, attachment)| attachment).filter(|attachment| attachment.is_waiting())
    }

    /// Returns whether a process of the current submission has closed its connections, or has exited before it connected.
    fn has_ended_rank(&self, runs: &Runs) -> bool {
        let is_current = |attachment: &&Attachment| {
            attachment.is_waiting() && attachment.identity.submission == self.admission.submission
        };
        let closed = self.iter_waiting().filter(is_current).filter(|attachment| {
            !attachment.is_connected() && !attachment.is_silent && attachment.input_time >= self.admission.start_time
        });
        let early_exits =
            self.admission.early_exits.iter().filter(|(rank, _)| self.table.get(rank).filter(is_current).is_none());
        let mut end_times = closed.map(|attachment| attachment.input_time).chain(early_exits.map(|(_, time)| *time));
        end_times.any(|time| Some(time) > runs.find_active_time())
    }

    /// A submission gives way only to a process whose number it lacks, or if one of its ranks has ended: a complete one
    /// may be about to commit.
    fn admit_other_submission(
        &mut self,
        now: Time,
        context: &mut Context,
        runs: &Runs,
        submission: Option<u64>,
        is_number_free: bool,
    ) -> Result<(), Refusal> {
        let Admission { submission: current, start_time, replaced_submission, .. } = self.admission;
        if submission.is_some()
            && submission == replaced_submission
            && self.table.iter().any(|(_, attachment)| attachment.is_connected())
        {
            return Err(Refusal::SubmissionReplaced);
        }
        let is_arriving = now - start_time < ARRIVAL_DURATION;
        if !is_number_free && (is_arriving || !self.has_ended_rank(runs)) {
            return Err(if submission < current { Refusal::SubmissionContested } else { Refusal::SubmissionWaiting });
        }
        self.find_any_member_refusal(now, context, runs).map_or(Ok(()), Err)?;
        let is_contested = self.iter_waiting().any(Attachment::is_connected);
        // Of two that arrive together, every relay prefers the same one.
        if is_contested && is_arriving && current < submission {
            return Err(Refusal::SubmissionWaiting);
        }
        let is_replacement = is_contested && !is_arriving;
        if is_replacement && current.is_none() {
            self.replace_processes(context, now);
        }
        if is_replacement {
            self.admission.early_exits.clear();
        }
        self.select_submission(now, context, submission);
        self.admission.replaced_submission = current.filter(|_| is_replacement);
        Ok(())
    }

    fn select_submission(&mut self, now: Time, context: &mut Context, submission: Option<u64>) {
        if submission != self.admission.submission {
            (self.admission.submission, self.admission.start_time) = (submission, now);
            let ranks: Vec<_> = self.iter_waiting().map(|attachment| attachment.identity.rank).collect();
            ranks.into_iter().for_each(|rank| self.close_connections(context, rank));
        }
    }

    /// A second process for a number shows a second submission. If a rank of the first has ended, the second replaces
    /// it. Otherwise nothing shows to which of them the other processes belong, and both are refused.
    fn admit_unidentified_rank(
        &mut self,
        now: Time,
        context: &mut Context,
        runs: &Runs,
        identity: RankIdentity,
        is_number_free: bool,
    ) -> Result<(), Refusal> {
        if now < self.admission.ambiguity_end {
            return Err(Refusal::SubmissionsAmbiguous);
        }
        let (rank, admission) = (identity.rank, &self.admission);
        let is_candidate = |attachment: &&Attachment| {
            attachment.is_waiting()
                && attachment.identity.submission.is_none()
                && attachment.identity.incarnation != identity.incarnation
                && !attachment.is_replaced
        };
        let holder = self.table.get(&rank);
        let is_reconnection = holder.is_some_and(|holder| holder.identity.incarnation == identity.incarnation);
        if is_reconnection || (holder.filter(is_candidate).is_none() && !admission.early_exits.contains_key(&rank)) {
            return Ok(());
        }
        if self.find_any_member_refusal(now, context, runs).is_some() {
            return is_number_free.then_some(()).ok_or(Refusal::RankInUse { rank });
        }
        // A process that was last heard before the end of a run may have taken part in it through other relays.
        let ended = self.iter_waiting().filter(is_candidate).filter(|attachment| !attachment.is_connected());
        let end_times = ended.map(|attachment| attachment.input_time).chain(admission.early_exits.values().copied());
        if let Some(end_time) = end_times.max().filter(|time| Some(*time) > runs.find_active_time()) {
            // The first submission's ranks may connect after that end, and the second's before this process.
            self.replace_processes(context, end_time + (now - end_time) / 2);
        }
        if self.table.get(&rank).is_some_and(Attachment::is_connected) {
            self.replace_processes(context, now);
            self.admission.ambiguity_end = now + AMBIGUITY_DURATION;
            self.admission.replaced_processes.clear();
            return Err(Refusal::SubmissionsAmbiguous);
        }
        Ok(())
    }

    /// Detaches for good the waiting processes that have ended, or that first connected by `time`.
    fn replace_processes(&mut self, context: &mut Context, time: Time) {
        let is_selected = |attachment: &&Attachment| {
            !attachment.is_replaced && (attachment.start_time <= time || !attachment.is_connected())
        };
        let replaced: Vec<_> = self.iter_waiting().filter(is_selected).map(|attachment| attachment.identity).collect();
        self.admission.replaced_processes = replaced.iter().map(|identity| identity.incarnation).collect();
        self.admission.early_exits.clear();
        for RankIdentity { rank, .. } in replaced {
            self.close_connections(context, rank);
            self.table.get_mut(&rank).expect("the rank has an attachment").is_replaced = true;
        }
    }
}

#[cfg(test)]
mod tests;
