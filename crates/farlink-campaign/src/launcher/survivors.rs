//! Decides whether the end of an attempt's locks proves the end of its ranks. See `journal/late-writers.md`.
//!
//! It does only if the launcher has seen the lock of every rank, and no node can have been evicted from the file system.
//! The record says that nothing proves it until then, so a launcher may be killed at any time.

use std::time::Duration;

use farlink_proto::{CampaignView, Time};

use super::{Action, LINK_THRESHOLD, Launcher, Phase};
use crate::history::EndEvidence;

/// A file system keeps the locks of a silent node for at least this long. It is the shortest lease of Linux's NFS server.
const MIN_LOCK_LEASE: Duration = Duration::from_secs(10);

/// What one attempt has shown about ranks that may outlive its command.
#[derive(Default)]
pub(super) struct SurvivorMonitor {
    has_visible_locks: bool,
    /// Whether a rank has been silent for the lease since the last [`Action::ProbeLocks`]. It may run on without its lock.
    has_expired_lease: bool,
    has_remaining_lock: bool,
    /// Whether relays have answered from the command's start until after its exit, and none has known a run of the attempt.
    pub has_never_joined: bool,
    /// The time of the last answer, and whether two were so far apart that a run may have begun, and been forgotten.
    answer_time: Option<Time>,
    pub has_answer_gap: bool,
    /// The time since which the relays have heard every rank of the site, and that of their last answer during the run.
    silence_period: Option<(Time, Time)>,
}

impl SurvivorMonitor {
    pub fn record_answer(&mut self, now: Time, start_time: Time) {
        self.has_answer_gap |= now - self.answer_time.replace(now).unwrap_or(start_time) > LINK_THRESHOLD;
    }

    /// `view` has the attempt's run, whose end no earlier view has shown.
    pub fn record_view(&mut self, now: Time, view: &CampaignView) {
        let start_time = self.silence_period.map_or(now, |(start_time, _)| start_time);
        let heard_time = view.max_rank_silence.map_or(start_time, |silence| start_time.max(now - silence));
        self.silence_period = Some((heard_time, now));
        self.has_expired_lease |= self.has_long_silence();
    }

    fn has_long_silence(&self) -> bool {
        self.silence_period.is_some_and(|(start, end)| end - start >= MIN_LOCK_LEASE)
    }

    fn may_have_lost_lock(&self) -> bool {
        self.has_remaining_lock || self.has_expired_lease
    }
}

impl Launcher {
    /// Records that the owner has seen a lock of every rank of this site in the current attempt.
    pub fn handle_visible_locks(&mut self) {
        if let Phase::Attempting(state) = &mut self.phase {
            state.survivors.has_visible_locks = true;
        }
    }

    /// Records that a lock of the current attempt has outlasted its failed command.
    pub fn handle_remaining_lock(&mut self) {
        if let Phase::Attempting(state) = &mut self.phase {
            state.survivors.has_remaining_lock = true;
        }
    }

    /// After the end of a long silence, only another probe shows that the file system has kept every lock.
    pub(super) fn request_lock_probe(&mut self) {
        if let Phase::Attempting(state) = &mut self.phase
            && state.lacks_run_outcome()
            && !state.survivors.has_long_silence()
            && std::mem::take(&mut state.survivors.has_expired_lease)
        {
            state.survivors.has_visible_locks = false;
            self.actions.push_back(Action::ProbeLocks(state.attempt));
        }
    }

    pub(super) fn record_end_evidence(&mut self) {
        let Phase::Attempting(state) = &self.phase else { return };
        let (survivors, observations) = (&state.survivors, &self.history.observations);
        let are_locks_reliable =
            observations.evidence.has_succeeded || (survivors.has_visible_locks && !survivors.may_have_lost_lock());
        let evidence = if survivors.has_never_joined {
            EndEvidence::NoJoin
        } else if !are_locks_reliable || self.has_silent_rank() {
            EndEvidence::Absent
        } else if self.silent_ranks.is_empty() {
            EndEvidence::Locks
        } else {
            EndEvidence::LocksOfThisSite
        };
        if evidence != observations.end_evidence {
            self.update_history(|history| history.observations.end_evidence = evidence);
        }
    }
}
