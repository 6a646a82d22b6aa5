//! Keeps the record of a site's checkpoints current between two agreements: beside the command, and when the launch ends.
//!
//! A later listing that lacks a recorded checkpoint is then known to be short, and one that has more after the launch
//! shows what the user has supplied.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use farlink_proto::Time;

use super::agreement::{MAX_LISTING_TIMEOUT, MIN_REPETITION_TIME};
use super::{Action, Launcher, Listing, Phase, Settings};
use crate::history::EndEvidence;
use crate::{History, Observations, Outcome, OutcomeKind};

/// The interval between two interim listings is the attempt's age divided by this, within the next two limits.
const AGE_DIVISOR: u32 = 16;
/// The least interval between two listings, and the delay of an attempt's first one.
pub(super) const MIN_LISTING_INTERVAL: Duration = Duration::from_secs(1);
const MAX_LISTING_INTERVAL: Duration = Duration::from_mins(1);
/// A longer checkpoint interval changes no decision, and so needs no new record.
const MAX_CHECKPOINT_INTERVAL: Duration = MAX_LISTING_TIMEOUT.saturating_mul(2);
/// The listings are too far apart to measure half an interval below this.
const MIN_VISIBILITY_DELAY: Duration = MIN_LISTING_INTERVAL.saturating_mul(3);
/// The longest wait for the listings at the end of a launch. Slurm kills a cancelled job after 30 s.
pub(super) const LAST_LISTINGS_TIMEOUT: Duration = Duration::from_secs(20);

/// The listings at the end of a launch.
#[derive(Clone, Copy)]
pub(super) struct LastListings {
    /// A listing that begins at this time seals the record. Absent if a successor follows without the user, whom the
    /// seal would have to ask about a checkpoint that is listed late.
    seal_time: Option<Time>,
    next_time: Time,
    /// When the pending listing began.
    pending_time: Option<Time>,
}

/// What the listings beside one command have shown about the site's pace.
#[derive(Default)]
pub(super) struct PaceMonitor {
    /// `Observations::checkpoint_interval` before the attempt.
    earlier_interval: Option<Duration>,
    /// The age of the attempt and the number of its checkpoints, at the first listing with one, and the last with a new one.
    progress: Option<[(Duration, u32); 2]>,
    /// The newest checkpoint of the other sites when the pending listing began.
    peer_checkpoint: u64,
    /// By this site's newest checkpoint, the newest one of another site at that time, until this site lists that.
    lags: BTreeMap<u64, u64>,
}

impl PaceMonitor {
    /// Updates the checkpoint interval of `history`, which has the listing of a healthy run. `age` is that of the attempt.
    fn estimate_interval(&mut self, age: Duration, history: &mut History) {
        let earlier_interval = *self.earlier_interval.get_or_insert(history.observations.checkpoint_interval);
        let count = history.count_written_checkpoints() as u32;
        if count > self.progress.map_or(0, |[_, (_, count)]| count) {
            self.progress.get_or_insert([(age, count); 2])[1] = (age, count);
        }
        let interval = match self.progress {
            None => earlier_interval.max(age),
            Some([_, (last_age, _)]) if age - last_age >= MAX_CHECKPOINT_INTERVAL => MAX_CHECKPOINT_INTERVAL,
            // The first checkpoint may come early, as after a start from that of a signal.
            Some([(first_age, first_count), (last_age, _)]) => (last_age - first_age)
                .checked_div(count - first_count)
                .unwrap_or(earlier_interval)
                .max(last_age / count),
        };
        history.observations.checkpoint_interval = interval.min(MAX_CHECKPOINT_INTERVAL);
    }

    /// Adds the `listing` of a healthy run to the observations of `history`.
    fn record_listing(&mut self, listing: &BTreeSet<u64>, history: &mut History) {
        let newest = history.iter_new_checkpoints().next_back().unwrap_or(history.get_start_checkpoint());
        let observations = &mut history.observations;
        if self.peer_checkpoint > newest {
            self.lags.insert(newest, self.peer_checkpoint);
        }
        for (first, last) in self.lags.extract_if(.., |_, last| *last <= newest) {
            observations.max_lag_count = observations.max_lag_count.max(listing.range(first + 1..=last).count());
        }
    }
}

/// Returns for how long after the end of the last attempt the listing and the discard command may miss its files: half
/// the checkpoint interval, and at most a minute. See `journal/bug-files-that-are-seen-late.md`.
pub(super) fn compute_visibility_delay(settings: &Settings, history: &History) -> Duration {
    let Observations { checkpoint_interval, end_evidence, .. } = history.observations;
    let delay = checkpoint_interval / 2;
    let has_delay = settings.has_checkpoints && end_evidence != EndEvidence::NoJoin && delay >= MIN_VISIBILITY_DELAY;
    if has_delay { delay } else { Duration::ZERO }
}

impl Launcher {
    /// Handles the result of [`Action::ListInterimCheckpoints`]. `is_locked` is whether one of its attempts had a process
    /// before the listing. An error has no effect.
    pub fn handle_interim_listing(&mut self, now: Time, listing: Listing, is_locked: bool) {
        let mut history = self.history.clone();
        match &mut self.phase {
            Phase::Attempting(state) => {
                let interval = (now - state.start_time) / AGE_DIVISOR;
                state.next_listing_time = Some(now + interval.clamp(MIN_LISTING_INTERVAL, MAX_LISTING_INTERVAL));
                let Ok(listing) = listing else { return };
                // The first listing after the end of the locks may not show a late writer's checkpoint yet.
                if !is_locked && std::mem::replace(&mut state.is_unlocked, true) && !state.is_ending() {
                    state.unlocked_checkpoint = state.unlocked_checkpoint.or(listing.last().copied());
                }
                if self.status.is_running {
                    history.observations.evidence.duration = (now - state.start_time).min(MAX_LISTING_TIMEOUT);
                }
                history.record_listing(&listing);
                if state.is_healthy_run() && !state.is_ending() {
                    state.pace.estimate_interval(now - state.start_time, &mut history);
                    state.pace.record_listing(&listing, &mut history);
                }
                self.status.newest_checkpoint = listing.last().copied().unwrap_or(0);
            }
            Phase::Lingering { .. } => {
                let Some(LastListings { seal_time, pending_time: Some(start_time), .. }) = self.last_listings else {
                    return;
                };
                // The next listing may not show the checkpoint of a process that ends just before it.
                let seal_time = seal_time.filter(|_| !is_locked);
                let is_last = seal_time.is_none_or(|time| start_time >= time);
                self.last_listings = (!is_last).then_some(LastListings {
                    seal_time,
                    pending_time: None,
                    next_time: seal_time.unwrap_or(now),
                });
                let Ok(listing) = listing else { return };
                history.record_listing(&listing);
                history.observations.is_sealed |= is_last && seal_time.is_some();
            }
            _ => {}
        }
        self.update_history(|current| *current = history);
    }

    /// Returns the time until the listings have every file of the last attempt, before which no attempt starts.
    pub fn compute_visibility_wait(&self, now: Time) -> Duration {
        self.visibility_time - now
    }

    pub(super) fn request_interim_listing(&mut self, now: Time) {
        let peers = self.iter_members().filter(|peer| peer.status.proposal_id == self.status.proposal_id);
        let peer_checkpoint = peers.map(|peer| peer.status.newest_checkpoint).max().unwrap_or(0);
        if let Phase::Attempting(state) = &mut self.phase
            && self.settings.has_checkpoints
            && state.next_listing_time.take_if(|time| now >= *time).is_some()
        {
            state.pace.peer_checkpoint = peer_checkpoint;
            let earlier_attempts = self.history.iter_recent_attempts().filter(|attempt| *attempt != state.attempt);
            self.actions.push_back(Action::ListInterimCheckpoints(earlier_attempts.collect()));
        }
    }

    /// Schedules the listings of a launch that has started an attempt, and ends with `outcome`.
    pub(super) fn schedule_last_listings(&mut self, now: Time, outcome: &Outcome) {
        let seal_delay = if outcome.kind == OutcomeKind::Finished { Duration::ZERO } else { MIN_REPETITION_TIME };
        let seal_time = (!outcome.requests_successor()).then_some(now + seal_delay);
        let is_needed = self.settings.has_checkpoints && self.started_count > 0;
        self.last_listings = is_needed.then_some(LastListings { seal_time, next_time: now, pending_time: None });
    }

    pub(super) fn request_last_listing(&mut self, now: Time) {
        if let Some(LastListings { next_time, pending_time: pending_time @ None, .. }) = &mut self.last_listings
            && now >= *next_time
        {
            *pending_time = Some(now);
            self.actions.push_back(Action::ListInterimCheckpoints(self.history.iter_recent_attempts().collect()));
        }
    }

    /// Applies `update`, and saves the history if it has changed.
    pub(super) fn update_history(&mut self, update: impl FnOnce(&mut History)) {
        let previous = self.history.clone();
        update(&mut self.history);
        if self.history != previous {
            self.actions.push_back(Action::SaveHistory(self.history.clone()));
        }
    }
}
