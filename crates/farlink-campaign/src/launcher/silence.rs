//! Applies `rank_timeout` to a site whose ranks are all silent, so that no rank is left to apply it.
//!
//! Only time in which every relay of the site answers the launcher counts. Otherwise the ranks may only have lost their
//! relays, which they survive for `failure_timeout`.

use std::collections::BTreeMap;
use std::time::Duration;

use farlink_config::{Job, format_duration};
use farlink_proto::{CampaignView, RankSet, RunLog, Time};

use super::{Action, LINK_THRESHOLD, Launcher, OUTAGE_SLACK, Phase};
use crate::{Attempt, Outcome, OutcomeKind};

/// What a silence may last beyond `rank_timeout`: the intervals of heartbeats and reports, and a rank's new connection.
const SILENCE_SLACK: Duration = Duration::from_secs(3);
/// The interval between two tests for the processes of a silent site.
const LOCK_TEST_INTERVAL: Duration = Duration::from_millis(500);

/// How long the relays of a site have heard none of its ranks in one attempt.
#[derive(Default)]
pub(super) struct SilenceMonitor {
    /// By relay, the start of the silence within its uninterrupted answers, the time of the last answer, and whether the
    /// relay has heard of the ranks. A restarted one has not, and may not know that they have finalized.
    intervals: BTreeMap<usize, (Time, Time, bool)>,
    /// Present after a timeout, while the ranks may exist: the end of the wait for them, and the time of the next test.
    survivor_wait: Option<(Time, Time)>,
}

impl SilenceMonitor {
    /// `run_log` is that of `view`, if it is from the attempt. `site_ranks` has the ranks of the relay's site.
    pub fn record_view(&mut self, now: Time, view: &CampaignView, run_log: Option<&RunLog>, site_ranks: &RankSet) {
        // Settled ranks may exit, while their command continues.
        let has_settled = run_log.is_some_and(|run_log| run_log.settled.overlaps(site_ranks));
        let previous = self.intervals.remove(&view.relay).filter(|(_, time, _)| now - *time < LINK_THRESHOLD);
        let silence = run_log.and(view.site_silence);
        if !has_settled {
            let start_time =
                previous.map_or(now, |(start_time, ..)| now - silence.unwrap_or(Duration::MAX).min(now - start_time));
            self.intervals.insert(view.relay, (start_time, now, silence.is_some()));
        }
    }

    /// Returns the time for which every relay of `site` has shown the silence, up to its answer just before `now`.
    fn compute_silence(&self, now: Time, job: &Job, site: usize) -> Duration {
        let find_silence = |relay| {
            let interval = self.intervals.get(&relay).filter(|(_, time, _)| now - *time < LINK_THRESHOLD);
            interval.map_or(Duration::ZERO, |(start_time, time, _)| *time - *start_time)
        };
        let knows_ranks = self.intervals.values().any(|(.., knows_ranks)| *knows_ranks);
        job.sites[site].relays.clone().map(find_silence).min().filter(|_| knows_ranks).unwrap_or_default()
    }

    /// `attempts` has those that may still have a process, and at most the monitored one.
    pub fn handle_running_attempts(&mut self, attempts: &[Attempt]) {
        self.survivor_wait.take_if(|_| attempts.is_empty());
    }
}

impl Launcher {
    /// Fails the running attempt once all ranks of this site have been silent for `rank_timeout`.
    pub(super) fn check_site_silence(&mut self, now: Time) {
        let (job, site) = (&self.settings.job, self.settings.site);
        let Phase::Attempting(state) = &mut self.phase else { return };
        let Some(timeout) = job.rank_timeout.filter(|timeout| *timeout < job.failure_timeout) else { return };
        let silence = state.silence.compute_silence(now, job, site);
        if state.run_failure.is_none() && silence > timeout + SILENCE_SLACK {
            let (name, timeout) = (&job.sites[site].name, format_duration(timeout));
            let message = format!("no relay heard any rank of site {name:?} for longer than rank_timeout ({timeout})");
            state.run_failure = Some(Outcome::new(OutcomeKind::SiteFailed { site }, message));
            state.silence.survivor_wait =
                Some((now + (job.failure_timeout + OUTAGE_SLACK).saturating_sub(silence), now));
            self.silent_ranks.insert_all(&job.sites[site].ranks.clone().into());
        }
    }

    /// Returns whether the report on the ended command must wait, because the ranks of this silent site still hold their
    /// lock. Behind a cut, they hear each other, and may write more than the one checkpoint of a late writer. They fail by
    /// themselves after `failure_timeout`.
    pub(super) fn await_silent_ranks(&mut self, now: Time) -> bool {
        let is_final = self.find_shared_stop().is_some() || self.is_deadline_near(now);
        let Phase::Attempting(state) = &mut self.phase else { return false };
        state.silence.survivor_wait.take_if(|(end_time, _)| is_final || now >= *end_time);
        let Some((_, test_time)) = &mut state.silence.survivor_wait else { return false };
        if now >= *test_time {
            *test_time = now + LOCK_TEST_INTERVAL;
            self.actions.push_back(Action::FindRunningAttempts(vec![state.attempt]));
        }
        // Ranks that return learn of their failure from the relays.
        self.ended_attempt = Some(state.attempt);
        true
    }
}
