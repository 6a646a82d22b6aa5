//! Collects the [`Progress`] of an attempt from the initial state. Without it, a listing that wrongly has only that state
//! looks like a site that was killed during its first checkpoint.

use std::time::Duration;

use farlink_proto::Time;

use super::{Action, Launcher, Listing, Phase};
use crate::history::{Origin, Progress};

/// The interval between two interim listings is the attempt's age divided by this: 92 listings in 30 minutes.
const AGE_DIVISOR: u32 = 16;
/// The least such interval, and the delay of the first listing.
pub(super) const MIN_LISTING_INTERVAL: Duration = Duration::from_secs(1);

impl Launcher {
    /// Handles the result of [`Action::ListInterimCheckpoints`]. An error has no effect on the attempt.
    pub fn handle_interim_listing(&mut self, now: Time, listing: Listing) {
        let Phase::Attempting(state) = &mut self.phase else { return };
        state.next_listing_time = Some(now + MIN_LISTING_INTERVAL.max((now - state.start_time) / AGE_DIVISOR));
        let origin = Origin::Attempt { number: state.attempt.number, id: state.attempt.id };
        if listing.iter().flatten().any(|checkpoint| self.history.find_origin(*checkpoint) == origin) {
            self.record_progress(Progress::ListedCheckpoint);
        }
    }

    /// Requests a listing at growing intervals, until one has had a checkpoint of the running attempt.
    pub(super) fn request_interim_listing(&mut self, now: Time) {
        if self.needs_progress(Progress::ListedCheckpoint)
            && let Phase::Attempting(state) = &mut self.phase
            && state.next_listing_time.take_if(|time| now >= *time).is_some()
        {
            self.actions.push_back(Action::ListInterimCheckpoints);
        }
    }

    pub(super) fn record_progress(&mut self, progress: Progress) {
        if self.needs_progress(progress) {
            self.history.progress.insert(progress);
            self.actions.push_back(Action::SaveHistory(self.history.clone()));
        }
    }

    /// Precedes a discard. The launch may end between that and the attempt, and the next listing would then seem wrong.
    pub(super) fn clear_progress(&mut self) {
        if self.history.progress.remove(&Progress::Success) | self.history.progress.remove(&Progress::ListedCheckpoint)
        {
            self.actions.push_back(Action::SaveHistory(self.history.clone()));
        }
    }

    fn needs_progress(&self, progress: Progress) -> bool {
        self.settings.has_checkpoints
            && self.history.get_last_attempt().is_some_and(|attempt| attempt.checkpoint == 0)
            && !self.history.progress.contains(&progress)
    }
}
