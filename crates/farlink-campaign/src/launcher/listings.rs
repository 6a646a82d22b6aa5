//! Keeps the record of a site's checkpoints current between two agreements: beside the command, and when the launch ends.
//!
//! A later listing that lacks a recorded checkpoint is then known to be short, and one that has more after the launch
//! shows what the user has supplied.

use std::collections::BTreeSet;
use std::time::Duration;

use farlink_proto::Time;

use super::agreement::MIN_REPETITION_TIME;
use super::{Action, Launcher, Listing, Phase};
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
                self.record_listing(&listing);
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
                    history.record_listing(&listing);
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

    pub(super) fn record_listing(&mut self, listing: &BTreeSet<u64>) {
        self.update_history(|history| history.record_listing(listing));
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
