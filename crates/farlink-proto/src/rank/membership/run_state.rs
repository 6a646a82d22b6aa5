//! A rank's copy of the run's permanent facts, and what they mean for its operations.

use std::sync::Arc;

use crate::rank::api::{Error, ReceiveRequest};
use crate::rank::identity::Identity;
use crate::{Failure, Pattern, RankEngine, RankSet, RunLog};

pub(crate) struct RunState {
    identity: Identity,
    run_log: RunLog,
    /// The ranks, this one included, that none of the first `applied_failure_count` declared failures separates from this one.
    peers: RankSet,
    applied_failure_count: usize,
    /// The number of the run log's signals that `poll_signal` has passed.
    polled_signal_count: usize,
}

impl RunState {
    pub fn new(identity: Identity) -> Self {
        Self {
            peers: identity.get_world(),
            identity,
            run_log: RunLog::default(),
            applied_failure_count: 0,
            polled_signal_count: 0,
        }
    }

    pub fn get_run_log(&self) -> &RunLog {
        &self.run_log
    }

    /// Returns the ranks that no declared failure separates from this one.
    pub fn get_peers(&self) -> &RankSet {
        &self.peers
    }

    /// Returns the other peers that may not exit yet, so that their silence is a failure.
    pub fn list_monitored_ranks(&self) -> RankSet {
        let mut monitored = self.peers.clone();
        monitored.remove_all(&self.run_log.confirmed);
        monitored.remove_all(&self.identity.rank.into());
        monitored
    }

    /// Returns whether any fact is new. Then call [`apply_failures`](Self::apply_failures).
    pub fn merge_run_log(&mut self, other: &RunLog) -> bool {
        self.run_log.merge_run_log(other)
    }

    /// Removes the ranks that new declared failures separate from the peers, and returns those declared failures.
    pub fn apply_failures(&mut self) -> Vec<Failure> {
        let failures = self.run_log.failures[self.applied_failure_count..].to_vec();
        self.applied_failure_count = self.run_log.failures.len();
        failures.iter().for_each(|failure| self.peers.remove_all(&failure.find_separated_ranks(self.identity.rank)));
        failures
    }

    /// Fails with the first declared failure that `is_relevant`.
    pub fn check_failures(&self, is_relevant: impl Fn(&Failure) -> bool) -> Result<(), Error> {
        let failure = self.run_log.failures.iter().find(|failure| is_relevant(failure));
        failure.map_or(Ok(()), |failure| Err(Error::Failed(Arc::new(failure.cause.clone()))))
    }

    pub fn check_group(&self, group: &RankSet) -> Result<(), Error> {
        self.check_failures(|failure| failure.divides_group(group))
    }

    pub fn check_peer(&self, peer: u32) -> Result<(), Error> {
        if peer >= self.identity.job.get_world_size() || self.identity.get_own_site().ranks.contains(&peer) {
            return Err(Error::InvalidRank { rank: peer });
        }
        self.check_failures(|failure| failure.separates_ranks(self.identity.rank, peer))
    }

    /// A wildcard without a group depends on the whole job.
    pub fn check_sources(&self, pattern: &Pattern, group: Option<&RankSet>) -> Result<(), Error> {
        pattern.source.map_or(Ok(()), |source| self.check_peer(source))?;
        match group {
            Some(group) => self.check_group(group),
            None => self.check_failures(|_| pattern.source.is_none()),
        }
    }

    /// Returns a source of a receive if every possible one has finalized.
    pub fn find_closed_source(&self, request: &ReceiveRequest) -> Option<u32> {
        let closed = &self.run_log.closed;
        if let Some(source) = request.pattern.source {
            return closed.contains(source).then_some(source);
        }
        let mut remote = RankSet::clone(request.group.as_ref().filter(|_| !closed.is_empty())?);
        remote.remove_all(&self.identity.get_own_ranks());
        remote.iter_ranks().next().filter(|_| closed.contains_all(&remote))
    }
}

impl RankEngine {
    /// Returns the number of the next signal that this process must raise.
    pub fn poll_signal(&mut self) -> Option<i32> {
        let RunState { run_log, polled_signal_count, identity, .. } = &mut self.run_state;
        let mut new_signals = run_log.signals[*polled_signal_count..].iter().inspect(|_| *polled_signal_count += 1);
        new_signals.find(|signal| signal.site == identity.site).map(|signal| signal.number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Cause;

    #[test]
    fn failure_is_applied_once_and_fails_only_what_depends_on_its_ranks() {
        let mut state = RunState::new(Identity::for_test(0));
        let cause = Cause::Exited { rank: 3, site: "atmosphere".to_owned(), status: "signal: 9".to_owned() };
        let failures = vec![Failure { first: 3.into(), second: (0..4).into(), cause }];
        let run_log = RunLog { failures: failures.clone(), ..RunLog::default() };
        assert!(state.merge_run_log(&run_log) && !state.merge_run_log(&run_log));
        assert_eq!([state.apply_failures(), state.apply_failures()], [failures, Vec::new()]);
        assert_eq!(state.list_monitored_ranks(), (1..3).into());
        assert_eq!((state.check_peer(2), state.check_group(&(0..3).into())), (Ok(()), Ok(())));
        let expected = "rank 3 of site \"atmosphere\" ended without finalizing (signal: 9)";
        assert_eq!(state.check_peer(3).unwrap_err().to_string(), expected);
    }
}
