//! Enters a finalizing rank into the run log's sets as it qualifies, and decides when it may exit.

use std::time::Duration;

use crate::rank::api::Error;
use crate::rank::identity::Identity;
use crate::rank::membership::failure_detector::RANK_SLACK;
use crate::rank::membership::liveness::Liveness;
use crate::rank::membership::run_state::RunState;
use crate::{Failure, RankSet, RunLog, Time};

/// The longest wait for a relay to echo the run log. It fits between a declared failure and its deadline.
const PUBLICATION_TIMEOUT: Duration = Duration::from_millis(200);
/// A rank lingers for at most this much longer than `failure_timeout`, which covers the recovery from an outage.
const LINGER_SLACK: Duration = Duration::from_millis(1500);
const FAILED_LINGER_TIMEOUT: Duration = Duration::from_secs(2);
/// The time in which the observer of a site-local failure, or `farlink exec` with an exit status, publishes its declared failure.
const SITE_FAILURE_DELAY: Duration = Duration::from_millis(1500);
/// Any declared failure of a silence is made within this time after that has lasted for `failure_timeout`.
const MAX_FAILURE_DELAY: Duration = Duration::from_secs(3);

/// The outcome of finalize on the local path. A rank settles only after a success or a declared failure, so that no site's finalize
/// succeeds while that of another can still fail.
pub(crate) enum SiteOutcome {
    Pending,
    Success,
    /// This rank publishes `failure` at `publication_time`, unless it knows any other by then.
    Failure {
        failure: Failure,
        publication_time: Time,
    },
}

/// How far a rank's sends have come.
pub(crate) struct SendProgress {
    pub are_envelopes_acknowledged: bool,
    pub are_messages_acknowledged: bool,
    /// The first failure of a send that had already completed.
    pub late_error: Option<Error>,
}

enum Stage {
    /// Until this rank knows that it and all its peers are settled.
    Settling,
    /// Confirmed. It repeats what it knows to relays that restart, until no other rank can need it.
    Lingering {
        start_time: Time,
        error: Option<Error>,
    },
    Finished,
}

pub(crate) struct Finalizer {
    identity: Identity,
    stage: Stage,
    site_outcome: SiteOutcome,
    /// Until this time, another rank may declare a failure on a silence that preceded the settlement of this rank or the silent one.
    failure_deadline: Option<Time>,
}

impl Finalizer {
    pub fn new(identity: Identity, site_outcome: SiteOutcome) -> Self {
        Self { identity, stage: Stage::Settling, site_outcome, failure_deadline: None }
    }

    /// Returns whether a monitored rank may have declared a failure that this rank's relays lack, because they have restarted
    /// or it is still crossing the link. The wait ends: that rank is either heard with its declared failures, or becomes silent.
    pub fn poll_missing_failure(&mut self, now: Time, run_state: &RunState, liveness: &Liveness) -> bool {
        let run_log = run_state.get_run_log();
        // A rank that has confirmed without a declared failure has succeeded, and this one must then do so too.
        if !run_log.failures.is_empty() || !run_log.confirmed.is_empty() {
            return false;
        }
        // No rank settles without a declared failure before this one is prepared, so an earlier silence cannot split the outcome.
        if !run_log.prepared.contains(self.identity.rank) {
            return false;
        }
        let (silent, deadline) = if run_log.settled.contains(self.identity.rank) {
            // The others may have succeeded and exited during a silence, unless a status shows the silent rank as unsettled.
            let status_time = liveness.get_status_time();
            let mut silent = liveness.find_long_silent_ranks(status_time);
            silent.remove_all(&run_log.settled);
            (silent, status_time + RANK_SLACK)
        } else {
            (liveness.find_long_silent_ranks(now), now + MAX_FAILURE_DELAY)
        };
        if !silent.is_empty() {
            self.failure_deadline = self.failure_deadline.max(Some(deadline));
        }
        self.failure_deadline.is_some_and(|time| !liveness.are_heard_after(&run_state.list_monitored_ranks(), time))
    }

    pub fn record_site_outcome(&mut self, now: Time, failure: Option<Failure>) {
        let publication_time = now + SITE_FAILURE_DELAY;
        self.site_outcome =
            failure.map_or(SiteOutcome::Success, |failure| SiteOutcome::Failure { failure, publication_time });
    }

    /// Returns the declared failure of a site-local failure and when to publish it, if `run_log` has no declared failure.
    pub fn find_site_failure(&self, run_log: &RunLog) -> Option<(Failure, Time)> {
        let SiteOutcome::Failure { failure, publication_time } = &self.site_outcome else { return None };
        run_log.failures.is_empty().then(|| (failure.clone(), *publication_time))
    }

    /// Returns whether this rank has its outcome, and needs nothing more from any other. The run log does not show
    /// that, because its neighbors also enter a rank that is paused for too long.
    pub fn has_outcome(&self) -> bool {
        !matches!(self.stage, Stage::Settling)
    }

    /// Returns whether the run log has changed. `is_echoed` says whether a relay's status shows this rank as settled, and
    /// can lack no declared failure.
    pub fn record_progress(
        &mut self,
        now: Time,
        run_state: &mut RunState,
        progress: SendProgress,
        is_echoed: bool,
    ) -> bool {
        assert!(!self.has_outcome(), "the outcome of finalize is permanent");
        let rank = self.identity.rank;
        let create_set = |is_member: bool| if is_member { rank.into() } else { RankSet::default() };
        let closed = create_set(progress.are_envelopes_acknowledged);
        let mut has_changed = run_state.merge_run_log(&RunLog { closed, ..RunLog::default() });
        let is_prepared = progress.are_messages_acknowledged
            && matches!(self.site_outcome, SiteOutcome::Success)
            && run_state.get_run_log().closed.contains_all(run_state.get_peers());
        has_changed |= run_state.merge_run_log(&RunLog { prepared: create_set(is_prepared), ..RunLog::default() });
        // Each rank's preparation follows the job's last call of finalize. So no rank settles, and none succeeds, across a
        // cut in either direction or a pause that began before that call.
        let run_log = run_state.get_run_log();
        let is_settled = progress.are_messages_acknowledged
            && (run_log.prepared.contains_all(run_state.get_peers()) || !run_log.failures.is_empty());
        has_changed |= run_state.merge_run_log(&RunLog { settled: create_set(is_settled), ..RunLog::default() });
        // Statuses that waited during a pause of this rank lack the declared failure of it. An echo is newer than the pause. Without
        // one, the silence of the monitored ranks gives a declared failure.
        let is_run_log_current =
            || is_echoed || !run_state.get_run_log().failures.is_empty() || run_state.list_monitored_ranks().is_empty();
        if !(is_settled && is_run_log_current() && run_state.get_run_log().settled.contains_all(run_state.get_peers()))
        {
            return has_changed;
        }
        run_state.merge_run_log(&RunLog { confirmed: rank.into(), ..RunLog::default() });
        let failure = run_state.check_failures(|failure| failure.first.contains(rank) || failure.second.contains(rank));
        // Finalize is a collective of the whole job, so a declared failure between any two ranks fails it.
        let failure = failure.and_then(|()| run_state.check_failures(|_| true));
        self.stage = Stage::Lingering { start_time: now, error: failure.err().or(progress.late_error) };
        true
    }

    /// Returns when this rank may exit, if it lingers. `is_published` says whether a relay has echoed its run log.
    pub fn find_exit_time(&self, run_state: &RunState, liveness: &Liveness, is_published: bool) -> Option<Time> {
        let Stage::Lingering { start_time, .. } = self.stage else { return None };
        let mut unconfirmed = run_state.list_monitored_ranks();
        // A rank that has been silent for the length of a declared failure is dead, or has given up on this one.
        let compute_end =
            |time: Time| (time + RANK_SLACK).min(start_time + LINGER_SLACK) + self.identity.job.failure_timeout;
        let mut end = liveness.find_last_heard_time(&unconfirmed).map_or(start_time, compute_end);
        // If declared failures fail the finalize of all these ranks, lingering changes no outcome and only delays this rank's
        // error. Launchers then also kill ranks before they can confirm.
        for failure in &run_state.get_run_log().failures {
            unconfirmed.remove_all(&failure.first);
            unconfirmed.remove_all(&failure.second);
        }
        if unconfirmed.is_empty() {
            end = end.min(start_time + FAILED_LINGER_TIMEOUT);
        }
        // Without the confirmation, a relay would take the exit of this process for a failure.
        Some(if is_published { end } else { end.max(start_time + PUBLICATION_TIMEOUT) })
    }

    /// Ends the lingering, and returns the error of finalize.
    pub fn finish_lingering(&mut self) -> Option<Error> {
        match std::mem::replace(&mut self.stage, Stage::Finished) {
            Stage::Lingering { error, .. } => error,
            Stage::Settling | Stage::Finished => panic!("the rank does not linger"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rank_confirms_once_all_are_settled_and_lingers_until_all_have_confirmed() {
        let (identity, now) = (Identity::for_test(0), Time(1 << 30));
        let (mut state, liveness) = (RunState::new(identity.clone()), Liveness::new(now, identity.clone()));
        let mut finalizer = Finalizer::new(identity.clone(), SiteOutcome::Success);
        let late_error = Some(Error::PeerFinalized { rank: 2 });
        let create_progress = |are_messages_acknowledged| SendProgress {
            are_envelopes_acknowledged: true,
            are_messages_acknowledged,
            late_error: late_error.clone(),
        };
        let [closed, prepared, settled] = [(); 3].map(|()| (1..4).into());
        state.merge_run_log(&RunLog { closed, prepared, settled, ..RunLog::default() });
        assert!(finalizer.record_progress(now, &mut state, create_progress(false), false));
        assert!(!finalizer.record_progress(now, &mut state, create_progress(false), false));
        assert!(finalizer.record_progress(now, &mut state, create_progress(true), false));
        assert_eq!(finalizer.find_exit_time(&state, &liveness, true), None);

        assert!(finalizer.record_progress(now, &mut state, create_progress(true), true));
        let expected = now + identity.job.failure_timeout + LINGER_SLACK;
        assert_eq!(finalizer.find_exit_time(&state, &liveness, true), Some(expected));
        state.merge_run_log(&RunLog { confirmed: (1..4).into(), ..RunLog::default() });
        let exit_times = [false, true].map(|is_published| finalizer.find_exit_time(&state, &liveness, is_published));
        assert_eq!(exit_times, [Some(now + PUBLICATION_TIMEOUT), Some(now)]);
        assert_eq!(finalizer.finish_lingering(), late_error);
    }
}
