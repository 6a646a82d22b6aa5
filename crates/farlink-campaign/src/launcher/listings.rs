//! Keeps the record of a site's checkpoints current between two agreements: beside the command, and when the launch ends.
//!
//! A later listing that lacks a recorded checkpoint is then known to be short, and one that has more after the launch
//! shows what the user has supplied.

use std::time::Duration;

use farlink_proto::Time;

use super::agreement::{MAX_LISTING_TIMEOUT, MIN_REPETITION_TIME};
use super::{Action, Launcher, Listing, Phase};
use crate::history::Origin;
use crate::{History, Outcome, OutcomeKind};

/// The interval between two interim listings is the attempt's age divided by this, within the next two limits.
const AGE_DIVISOR: u32 = 16;
/// The least interval between two listings, and the delay of an attempt's first one.
pub(super) const MIN_LISTING_INTERVAL: Duration = Duration::from_secs(1);
const MAX_LISTING_INTERVAL: Duration = Duration::from_mins(1);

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

/// Measures a site's checkpoint interval from its listings. A checkpoint that appears much sooner after a restart is a
/// leftover of the failed attempt, which a cache has hidden from the agreement and from the discard command.
#[derive(Default)]
pub(super) struct IntervalMonitor {
    /// A lower bound of the shortest time to a checkpoint in this launch.
    min_interval: Option<Duration>,
    /// The first listing of the run or with the newest checkpoint, and the last listing since then.
    quiet_period: Option<(Time, Time)>,
    /// A checkpoint that is listed before this time may be a leftover.
    leftover_end_time: Time,
}

impl IntervalMonitor {
    /// `failed_duration` is that of this launch's previous attempt, if there is one.
    pub fn begin_attempt(&mut self, now: Time, failed_duration: Option<Duration>) {
        let window =
            failed_duration.map(|duration| self.min_interval.map_or(duration / AGE_DIVISOR, |interval| interval / 2));
        (self.quiet_period, self.leftover_end_time) = (None, now + window.unwrap_or_default().min(MAX_LISTING_TIMEOUT));
    }

    /// Records a listing after the join.
    fn record_listing(&mut self, now: Time, has_new_checkpoint: bool) {
        let (start_time, end_time) = self.quiet_period.unwrap_or((now, now));
        if has_new_checkpoint {
            self.min_interval = self.min_interval.into_iter().chain([end_time - start_time]).min();
        }
        self.quiet_period = Some((if has_new_checkpoint { now } else { start_time }, now));
    }
}

impl Launcher {
    /// Handles the result of [`Action::ListInterimCheckpoints`]. `is_locked` is whether one of its attempts had a process
    /// before the listing. An error has no effect.
    pub fn handle_interim_listing(&mut self, now: Time, listing: Listing, is_locked: bool) {
        let is_silent = self.has_silent_rank();
        match (&mut self.phase, listing) {
            (Phase::Attempting(state), listing) => {
                let interval = (now - state.start_time) / AGE_DIVISOR;
                state.next_listing_time = Some(now + interval.clamp(MIN_LISTING_INTERVAL, MAX_LISTING_INTERVAL));
                let Ok(listing) = listing else { return };
                if !is_locked {
                    state.unlocked_checkpoint = state.unlocked_checkpoint.or(listing.last().copied());
                }
                let origin = Origin::from(state.attempt);
                let newest_checkpoint =
                    self.history.iter_checkpoints().rfind(|checkpoint| self.history.find_origin(*checkpoint) == origin);
                // The last checkpoint of a run may come at any time.
                if now < self.intervals.leftover_end_time && !state.is_ending() {
                    return self.update_history(|history| history.record_listing(&listing, Origin::Ambiguous));
                } else if self.has_joined() {
                    let is_new = |checkpoint: &u64| {
                        Some(*checkpoint) > newest_checkpoint && self.history.find_origin(*checkpoint) == origin
                    };
                    self.intervals.record_listing(now, listing.iter().any(is_new));
                }
                self.update_history(|history| history.record_listing(&listing, origin));
            }
            (Phase::Lingering { .. }, listing) => {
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
                self.update_history(|history| {
                    history
                        .get_last_attempt()
                        .into_iter()
                        .for_each(|attempt| history.record_listing(&listing, attempt.into()));
                    let has_writer = is_locked || is_silent || history.count_late_attempts() > 0;
                    history.is_sealed |= is_last && seal_time.is_some() && !has_writer;
                });
            }
            _ => {}
        }
    }

    pub(super) fn request_interim_listing(&mut self, now: Time) {
        if let Phase::Attempting(state) = &mut self.phase
            && self.settings.has_checkpoints
            && state.next_listing_time.take_if(|time| now >= *time).is_some()
        {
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
