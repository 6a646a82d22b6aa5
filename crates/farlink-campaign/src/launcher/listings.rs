//! Keeps the record of a site's checkpoints current between two agreements: beside the command, and when the launch ends.
//!
//! A later listing that lacks a recorded checkpoint is then known to be short, and one that has more after the launch
//! shows what the user has supplied.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use farlink_proto::Time;

use super::agreement::{MAX_LISTING_TIMEOUT, MIN_REPETITION_TIME};
use super::{Action, Launcher, Listing, Phase};
use crate::history::Origin;
use crate::{History, Observations, Outcome, OutcomeKind};

/// The interval between two interim listings is the attempt's age divided by this, within the next two limits.
const AGE_DIVISOR: u32 = 16;
/// The least interval between two listings, and the delay of an attempt's first one.
pub(super) const MIN_LISTING_INTERVAL: Duration = Duration::from_secs(1);
const MAX_LISTING_INTERVAL: Duration = Duration::from_mins(1);
/// A longer time without a checkpoint changes no decision, and so needs no new record.
const MAX_QUIET_DURATION: Duration = MAX_LISTING_TIMEOUT.saturating_mul(2);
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
    /// The first listing of the run or with its newest checkpoint, and the last listing since then.
    quiet_period: Option<(Time, Time)>,
    /// The newest checkpoint of the other sites when the pending listing began.
    peer_checkpoint: u64,
    /// By this site's newest checkpoint, the newest one of another site at that time, until this site lists that.
    lags: BTreeMap<u64, u64>,
}

impl PaceMonitor {
    /// Adds the `listing` of a healthy run to the observations of `history`, which does not have its checkpoints yet.
    fn record_listing(&mut self, now: Time, listing: &BTreeSet<u64>, history: &mut History) {
        let previous = history.iter_new_checkpoints().next_back();
        let known = previous.unwrap_or(history.get_start_checkpoint());
        let newest = listing.last().map_or(known, |last| known.max(*last));
        let observations = &mut history.observations;
        let (mut start_time, end_time) = self.quiet_period.unwrap_or((now, now));
        if newest > known {
            let interval = previous.map(|_| (end_time - start_time).min(MAX_QUIET_DURATION));
            observations.min_interval = observations.min_interval.into_iter().chain(interval).min();
            start_time = now;
        }
        self.quiet_period = Some((start_time, now));
        observations.evidence.quiet_duration =
            observations.evidence.quiet_duration.max(now - start_time).min(MAX_QUIET_DURATION);
        if self.peer_checkpoint > newest {
            self.lags.insert(newest, self.peer_checkpoint);
        }
        for (first, last) in self.lags.extract_if(.., |_, last| *last <= newest) {
            observations.max_lag_count = observations.max_lag_count.max(listing.range(first + 1..=last).count());
        }
    }
}

/// Returns how soon after the next start a first checkpoint may be a leftover of the last attempt, which a cache has hidden
/// from the agreement and from the discard command. The next attempt needs about one interval for its own.
pub(super) fn compute_leftover_window(Observations { evidence, min_interval, .. }: &Observations) -> Duration {
    let window = (evidence.quiet_duration * 3 / 4).min(min_interval.unwrap_or(Duration::MAX) / 2);
    // The listings are too far apart to measure a shorter time.
    if evidence.has_succeeded || window < MIN_REPETITION_TIME {
        Duration::ZERO
    } else {
        window.min(MAX_LISTING_TIMEOUT)
    }
}

impl Launcher {
    /// Handles the result of [`Action::ListInterimCheckpoints`]. `is_locked` is whether one of its attempts had a process
    /// before the listing. An error has no effect.
    pub fn handle_interim_listing(&mut self, now: Time, listing: Listing, is_locked: bool) {
        let mut history = self.history.clone();
        let Some(attempt) = history.get_last_attempt() else { return };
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
                let first_checkpoint = listing
                    .iter()
                    .copied()
                    .find(|checkpoint| *checkpoint > attempt.checkpoint && !history.has_checkpoint(*checkpoint));
                if state.is_healthy_run() && !state.is_ending() {
                    state.pace.record_listing(now, &listing, &mut history);
                }
                // The last checkpoint of a run may come at any time.
                if now < self.leftover_end_time && !state.is_ending() && first_checkpoint.is_some() {
                    history.record_listing(&first_checkpoint.into_iter().collect(), Origin::Ambiguous);
                    (self.leftover_end_time, state.possible_leftover) = (now, first_checkpoint);
                }
                history.record_listing(&listing, attempt.into());
                self.status.newest_checkpoint = listing.last().copied().unwrap_or(0);
            }
            Phase::Lingering { .. } => {
                let Some(LastListings { seal_time, pending_time: Some(start_time), .. }) = self.last_listings else {
                    return;
                };
                let is_last = seal_time.is_none_or(|time| start_time >= time);
                self.last_listings = (!is_last).then_some(LastListings {
                    seal_time,
                    pending_time: None,
                    next_time: seal_time.unwrap_or(now),
                });
                let Ok(listing) = listing else { return };
                history.record_listing(&listing, attempt.into());
                history.observations.is_sealed |= is_last && seal_time.is_some() && !is_locked;
            }
            _ => {}
        }
        self.update_history(|current| *current = history);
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
