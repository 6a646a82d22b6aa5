//! Enters a finalizing rank into the ledger's sets as it qualifies, and decides when it may exit.

use std::time::Duration;

use super::api::Error;
use super::failure_detector::RANK_SLACK;
use super::identity::Identity;
use super::liveness::Liveness;
use super::run_state::RunState;
use crate::{Ledger, RankSet, Time, Verdict};

/// The longest wait for a relay to echo the ledger. It fits between a verdict and its deadline.
const PUBLICATION_TIMEOUT: Duration = Duration::from_millis(200);
/// A rank lingers for at most this much longer than `failure_timeout`, which covers the recovery from an outage.
const LINGER_SLACK: Duration = Duration::from_millis(1500);
const FAILED_LINGER_TIMEOUT: Duration = Duration::from_secs(2);
/// The time in which the observer of a site-local failure, or `farlink exec` with an exit status, publishes its verdict.
const SITE_VERDICT_DELAY: Duration = Duration::from_millis(1500);
/// Any verdict on a silence is made within this time after that has lasted for `failure_timeout`.
const MAX_VERDICT_DELAY: Duration = Duration::from_secs(3);

/// The outcome of finalize on the local path. A rank settles only after a success or a verdict, so that no site's finalize
/// succeeds while that of another can still fail.
pub(super) enum SiteOutcome {
    Pending,
    Success,
    /// This rank publishes `verdict` at `publication_time`, unless it knows any other by then.
    Failure {
        verdict: Verdict,
        publication_time: Time,
    },
}

/// How far a rank's sends have come.
pub(super) struct SendProgress {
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

pub(super) struct Finalizer {
    identity: Identity,
    stage: Stage,
    site_outcome: SiteOutcome,
    /// Until this time, another rank may make a verdict on a silence that preceded the settlement of this rank or the silent one.
    verdict_deadline: Option<Time>,
}

impl Finalizer {
    pub fn new(identity: Identity, site_outcome: SiteOutcome) -> Self {
        Self { identity, stage: Stage::Settling, site_outcome, verdict_deadline: None }
    }

    /// Returns whether a monitored rank may have made a verdict that this rank's relays lack, because they have restarted
    /// or it is still crossing the link. The wait ends: that rank is either heard with its verdicts, or becomes silent.
    pub fn poll_missing_verdict(&mut self, now: Time, run_state: &RunState, liveness: &Liveness) -> bool {
        let ledger = run_state.get_ledger();
        // A rank that has confirmed without a verdict has succeeded, and this one must then do so too.
        if !ledger.verdicts.is_empty() || !ledger.confirmed.is_empty() {
            return false;
        }
        // No rank settles without a verdict before this one is prepared, so an earlier silence cannot split the outcome.
        if !ledger.prepared.contains(self.identity.rank) {
            return false;
        }
        let (silent, deadline) = if ledger.settled.contains(self.identity.rank) {
            // The others may have succeeded and exited during a silence, unless a status shows the silent rank as unsettled.
            let status_time = liveness.get_status_time();
            let mut silent = liveness.find_long_silent_ranks(status_time);
            silent.remove_all(&ledger.settled);
            (silent, status_time + RANK_SLACK)
        } else {
            (liveness.find_long_silent_ranks(now), now + MAX_VERDICT_DELAY)
        };
        if !silent.is_empty() {
            self.verdict_deadline = self.verdict_deadline.max(Some(deadline));
        }
        self.verdict_deadline.is_some_and(|time| !liveness.are_heard_after(&run_state.list_monitored_ranks(), time))
    }

    pub fn record_site_outcome(&mut self, now: Time, verdict: Option<Verdict>) {
        let publication_time = now + SITE_VERDICT_DELAY;
        self.site_outcome =
            verdict.map_or(SiteOutcome::Success, |verdict| SiteOutcome::Failure { verdict, publication_time });
    }

    /// Returns the verdict on a site-local failure and when to publish it, if `ledger` has no verdict.
    pub fn find_site_verdict(&self, ledger: &Ledger) -> Option<(Verdict, Time)> {
        let SiteOutcome::Failure { verdict, publication_time } = &self.site_outcome else { return None };
        ledger.verdicts.is_empty().then(|| (verdict.clone(), *publication_time))
    }

    /// Returns whether this rank has its outcome, and needs nothing more from any other. The ledger does not show
    /// that, because its neighbors also enter a rank that is paused for too long.
    pub fn has_outcome(&self) -> bool {
        !matches!(self.stage, Stage::Settling)
    }

    /// Returns whether the ledger has changed. `is_echoed` says whether a relay's status shows this rank as settled, and
    /// can lack no verdict.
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
        let mut has_changed = run_state.merge_ledger(&Ledger { closed, ..Ledger::default() });
        let is_prepared = progress.are_messages_acknowledged
            && matches!(self.site_outcome, SiteOutcome::Success)
            && run_state.get_ledger().closed.contains_all(run_state.get_peers());
        has_changed |= run_state.merge_ledger(&Ledger { prepared: create_set(is_prepared), ..Ledger::default() });
        // Each rank's preparation follows the job's last call of finalize. So no rank settles, and none succeeds, across a
        // cut in either direction or a pause that began before that call.
        let ledger = run_state.get_ledger();
        let is_settled = progress.are_messages_acknowledged
            && (ledger.prepared.contains_all(run_state.get_peers()) || !ledger.verdicts.is_empty());
        has_changed |= run_state.merge_ledger(&Ledger { settled: create_set(is_settled), ..Ledger::default() });
        // Statuses that waited during a pause of this rank lack the verdict on it. An echo is newer than the pause. Without
        // one, the silence of the monitored ranks gives a verdict.
        let is_ledger_current =
            || is_echoed || !run_state.get_ledger().verdicts.is_empty() || run_state.list_monitored_ranks().is_empty();
        if !(is_settled && is_ledger_current() && run_state.get_ledger().settled.contains_all(run_state.get_peers())) {
            return has_changed;
        }
        run_state.merge_ledger(&Ledger { confirmed: rank.into(), ..Ledger::default() });
        let verdict = run_state.check_verdicts(|verdict| verdict.first.contains(rank) || verdict.second.contains(rank));
        // Finalize is a collective of the whole job, so a verdict between any two ranks fails it.
        let verdict = verdict.and_then(|()| run_state.check_verdicts(|_| true));
        self.stage = Stage::Lingering { start_time: now, error: verdict.err().or(progress.late_error) };
        true
    }

    /// Returns when this rank may exit, if it lingers. `is_published` says whether a relay has echoed its ledger.
    pub fn find_exit_time(&self, run_state: &RunState, liveness: &Liveness, is_published: bool) -> Option<Time> {
        let Stage::Lingering { start_time, .. } = self.stage else { return None };
        let mut unconfirmed = run_state.list_monitored_ranks();
        // A rank that has been silent for the length of a verdict is dead, or has given up on this one.
        let compute_end =
            |time: Time| (time + RANK_SLACK).min(start_time + LINGER_SLACK) + self.identity.job.failure_timeout;
        let mut end = liveness.find_last_heard_time(&unconfirmed).map_or(start_time, compute_end);
        // If verdicts fail the finalize of all these ranks, lingering changes no outcome and only delays this rank's
        // error. Launchers then also kill ranks before they can confirm.
        for verdict in &run_state.get_ledger().verdicts {
            unconfirmed.remove_all(&verdict.first);
            unconfirmed.remove_all(&verdict.second);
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
        state.merge_ledger(&Ledger { closed, prepared, settled, ..Ledger::default() });
        assert!(finalizer.record_progress(now, &mut state, create_progress(false), false));
        assert!(!finalizer.record_progress(now, &mut state, create_progress(false), false));
        assert!(finalizer.record_progress(now, &mut state, create_progress(true), false));
        assert_eq!(finalizer.find_exit_time(&state, &liveness, true), None);

        assert!(finalizer.record_progress(now, &mut state, create_progress(true), true));
        let expected = now + identity.job.failure_timeout + LINGER_SLACK;
        assert_eq!(finalizer.find_exit_time(&state, &liveness, true), Some(expected));
        state.merge_ledger(&Ledger { confirmed: (1..4).into(), ..Ledger::default() });
        let exit_times = [false, true].map(|is_published| finalizer.find_exit_time(&state, &liveness, is_published));
        assert_eq!(exit_times, [Some(now + PUBLICATION_TIMEOUT), Some(now)]);
        assert_eq!(finalizer.finish_lingering(), late_error);
    }
}
