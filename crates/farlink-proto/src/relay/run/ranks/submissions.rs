//! The submissions of a site that wait to join. A relay attaches the waiting processes of only one, the holder.
//!
//! The holder changes only for a complete submission, and only while the holder itself is incomplete: a complete one
//! may be about to commit. The processes of the others are refused, and count as present while they keep dialing.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{RankSet, Refusal, Time};

/// A process that has been refused dials again within this time.
const DIAL_LIFETIME: Duration = Duration::from_secs(2);
/// A submission is replaced if it is still incomplete this long after another has become complete. Two that become
/// complete together may do so in either order at each relay, and must not both end.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Submission {
    /// When each process that is not attached was last refused.
    dial_times: BTreeMap<u32, Time>,
    /// Whether each rank of the site is present at some relay.
    is_complete: bool,
    /// From when it counts as replaced, unless it becomes complete.
    replacement_time: Option<Time>,
}

#[derive(Default)]
pub(super) struct Submissions {
    holder: Option<u64>,
    by_id: BTreeMap<u64, Submission>,
}

impl Submissions {
    pub fn get_holder(&self) -> Option<u64> {
        self.holder
    }

    /// Returns the previous holder.
    pub fn replace_holder(&mut self, id: u64) -> Option<u64> {
        self.holder.replace(id)
    }

    pub fn record_attachment(&mut self, id: u64, rank: u32) {
        self.by_id.entry(id).or_default().dial_times.remove(&rank);
    }

    /// Records that the process of `rank` is refused. Returns whether it was not yet present.
    pub fn record_dial(&mut self, now: Time, id: u64, rank: u32) -> bool {
        self.by_id.entry(id).or_default().dial_times.insert(rank, now).is_none()
    }

    pub fn contains_id(&self, id: u64) -> bool {
        self.by_id.contains_key(&id)
    }

    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    /// Returns whether processes of the holder are about to dial again.
    pub fn is_holder_dialing(&self) -> bool {
        self.holder.and_then(|id| self.by_id.get(&id)).is_some_and(|holder| !holder.dial_times.is_empty())
    }

    pub fn is_holder_complete(&self) -> bool {
        self.holder.and_then(|id| self.by_id.get(&id)).is_some_and(|holder| holder.is_complete)
    }

    /// Returns the refusal of a submission that was incomplete when another became complete, and still is.
    pub fn find_replacement_refusal(&self, now: Time, id: u64) -> Option<Refusal> {
        let time = self.by_id.get(&id)?.replacement_time?;
        Some(if now >= time { Refusal::SubmissionReplaced } else { self.create_refusal(id) })
    }

    /// Returns the refusal of a submission that is not the holder.
    pub fn create_refusal(&self, id: u64) -> Refusal {
        match () {
            () if !self.is_holder_complete() => Refusal::SubmissionsIncomplete,
            () if Some(id) < self.holder => Refusal::SubmissionContested,
            () => Refusal::SubmissionWaiting,
        }
    }

    /// Determines which submissions are complete, and returns the ranks of each that are present at this relay.
    ///
    /// `attached` has the holder's waiting ranks, and `elsewhere` those of each submission at the site's other relays.
    pub fn update_presence(
        &mut self,
        now: Time,
        site_ranks: &RankSet,
        attached: &RankSet,
        elsewhere: &[&(u64, RankSet)],
    ) -> Vec<(u64, RankSet)> {
        let (mut presence, mut has_new_complete) = (Vec::new(), false);
        self.by_id.retain(|id, submission| {
            submission.dial_times.retain(|_, time| now - *time < DIAL_LIFETIME);
            let mut ranks: RankSet = submission.dial_times.keys().copied().collect();
            if Some(*id) == self.holder {
                ranks.insert_all(attached);
            }
            if ranks.is_empty() {
                return false;
            }
            presence.push((*id, ranks.clone()));
            elsewhere.iter().filter(|(other, _)| other == id).for_each(|(_, other)| ranks.insert_all(other));
            let was_complete = std::mem::replace(&mut submission.is_complete, ranks.contains_all(site_ranks));
            has_new_complete |= submission.is_complete && !was_complete;
            true
        });
        for submission in self.by_id.values_mut() {
            let time = submission.replacement_time.or(has_new_complete.then(|| now + REPLACEMENT_DELAY));
            submission.replacement_time = time.filter(|_| !submission.is_complete);
        }
        presence
    }

    /// Returns the submission that should replace the holder.
    pub fn find_successor(&self) -> Option<u64> {
        let complete = self.by_id.iter().find(|(_, submission)| submission.is_complete);
        complete.map(|(id, _)| *id).filter(|_| !self.is_holder_complete())
    }
}
