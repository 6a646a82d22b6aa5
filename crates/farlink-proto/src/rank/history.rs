//! A sender's copies of earlier messages to one peer, and the choice of those that predict a new message.
//!
//! Each entry names the earlier one that resembled it most. Following these links gives the previous steps of the same
//! field, whatever the tags and the order of the messages. The receiver keeps a copy until the sender releases it, and
//! the sender refers only to copies that the receiver has confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use farlink_codec::compression::{ChunkFormat, MAX_REFERENCE_COUNT, estimate_size_fraction};
use farlink_codec::{ByteOrder, Layout};

use super::api::SendRequest;
use super::history_pool::{HistoryPool, select_range};
use crate::Time;

const MIN_MESSAGE_LENGTH: u64 = 4 << 10;
const SAMPLE_LENGTH: u64 = 2 << 10;
const MAX_SAMPLE_COUNT: u64 = 8;
/// A message gets one sample, and one candidate from each source of candidates, for each of this many bytes.
const BYTES_PER_SAMPLE: u64 = 16 << 10;
const MAX_CANDIDATE_COUNT: u64 = 16;
/// Data that its neighboring values do not predict to this fraction of its size is noise, and is not retained.
const MAX_SPATIAL_FRACTION: f32 = 0.97;
/// An earlier message is a predecessor only if it improves on the prediction from neighboring values by this factor.
const MAX_PREDECESSOR_RATIO: f32 = 0.98;
/// An unused entry is released after this many coupling periods, or after `MIN_LIFETIME` if that is longer.
const LIFETIME_IN_PERIODS: u32 = 8;
const MIN_LIFETIME: Duration = Duration::from_mins(10);
/// The coupling period that is assumed until a message has found a predecessor.
const DEFAULT_PERIOD: Duration = Duration::from_mins(1);

struct Entry {
    data: Vec<u8>,
    channel: (u64, u32),
    layout: Layout,
    predecessor: Option<u64>,
    is_confirmed: bool,
    /// The number of outstanding messages that refer to it.
    user_count: u32,
    /// Whether it is released as soon as no message refers to it.
    is_obsolete: bool,
    use_time: Time,
}

#[derive(Default)]
pub(super) struct History {
    entries: BTreeMap<u64, Entry>,
    /// The confirmed entries, as `(channel, sequence)`.
    channel_index: BTreeSet<((u64, u32), u64)>,
    last_predecessor: u64,
    /// The longest time after which an entry was used again.
    period: Option<Duration>,
    /// Entries that the receiver must be told to release.
    pub releases: Vec<u64>,
}

/// How a message takes part in compression.
pub(super) struct Plan {
    /// Whether both sides keep a copy of it.
    pub is_retained: bool,
    /// The sequence numbers of the messages that predict it, newest first.
    pub references: Vec<u64>,
}

impl History {
    /// Returns `None` if the message is not worth compressing. Pass a plan to `finish_message` in the end.
    pub fn plan_message(
        &mut self,
        now: Time,
        (pool, byte_order): (&mut HistoryPool, ByteOrder),
        sequence: u64,
        request: &SendRequest,
    ) -> Option<Plan> {
        let (layout, length) = (request.layout.get_period(), request.buffer.get_length());
        if length < MIN_MESSAGE_LENGTH {
            return None;
        }
        let sample_count = (length / BYTES_PER_SAMPLE).clamp(1, MAX_SAMPLE_COUNT);
        let read_sample = |index: u64| {
            let offset = layout.align_down((length - SAMPLE_LENGTH) / (2 * sample_count) * (2 * index + 1) / 8 * 8);
            let mut data = vec![0; (layout.align_down(offset + SAMPLE_LENGTH) - offset) as usize];
            request.buffer.read_range(offset, &mut data);
            (ChunkFormat { layout, offset, byte_order }, data)
        };
        let samples: Vec<_> = (0..sample_count).map(read_sample).collect();
        let estimate_fraction = |earlier: &[u8]| {
            let estimate = |(format, data): &(ChunkFormat, Vec<u8>)| {
                estimate_size_fraction(*format, data, &[select_range(earlier, format.offset, data.len())])
            };
            samples.iter().map(estimate).sum::<f32>() / sample_count as f32
        };
        let spatial_fraction = estimate_fraction(&[]);
        if spatial_fraction > MAX_SPATIAL_FRACTION {
            return None;
        }

        let channel = (request.context, request.tag);
        let candidates =
            self.list_candidates(channel, (1 + length / BYTES_PER_SAMPLE).min(MAX_CANDIDATE_COUNT) as usize);
        let candidates = candidates.into_iter().rev().map(|sequence| (sequence, &self.entries[&sequence]));
        let scored = candidates
            .filter(|(_, entry)| entry.layout == *layout)
            .map(|(sequence, entry)| (estimate_fraction(&entry.data), sequence));
        let best = scored.min_by(|first, second| first.0.total_cmp(&second.0));
        let predecessor = best
            .filter(|(fraction, _)| *fraction <= spatial_fraction * MAX_PREDECESSOR_RATIO)
            .map(|(_, sequence)| sequence);
        if let Some(predecessor) = predecessor {
            self.last_predecessor = predecessor;
            self.period = self.period.max(Some(now - self.entries[&predecessor].use_time));
        }

        let mut references: Vec<_> = self.iter_ancestors(predecessor).take(MAX_REFERENCE_COUNT).collect();
        references.iter().for_each(|reference| self.update_entry(pool, *reference, |entry| entry.use_time = now));
        if !pool.has_room(length) {
            self.release_unused_entries(now, pool, 2 * self.period.unwrap_or(DEFAULT_PERIOD));
        }
        // A short history of recent steps predicts better than a long one that can no longer advance.
        while !pool.has_room(length)
            && references.len() > 1
            && let Some(oldest) = references.pop()
        {
            self.update_entry(pool, oldest, |entry| entry.is_obsolete = true);
        }
        references.iter().for_each(|reference| self.update_entry(pool, *reference, |entry| entry.user_count += 1));
        let data = pool.allocate_buffer(length);
        let is_retained = data.is_some();
        self.entries.extend(data.map(|data| {
            let layout = layout.clone();
            (
                sequence,
                Entry {
                    data,
                    channel,
                    layout,
                    predecessor,
                    is_confirmed: false,
                    user_count: 0,
                    is_obsolete: false,
                    use_time: now,
                },
            )
        }));
        Some(Plan { is_retained, references })
    }

    /// Returns the entries that follow the last predecessor, since steps repeat their order, and the newest ones of the
    /// channel and of the pair.
    fn list_candidates(&self, channel: (u64, u32), count: usize) -> BTreeSet<u64> {
        let on_channel = self.channel_index.range((channel, 0)..=(channel, u64::MAX)).map(|(_, sequence)| *sequence);
        let following = self.entries.range(self.last_predecessor + 1..).map(|(sequence, _)| *sequence);
        let (oldest, newest) = (on_channel.clone().take(1), self.entries.keys().rev().take(count).copied());
        let candidates = following.take(count).chain(on_channel.rev().take(count)).chain(oldest).chain(newest);
        candidates.filter(|sequence| self.is_usable(*sequence)).collect()
    }

    fn is_usable(&self, sequence: u64) -> bool {
        self.entries.get(&sequence).is_some_and(|entry| entry.is_confirmed && !entry.is_obsolete)
    }

    fn iter_ancestors(&self, first: Option<u64>) -> impl Iterator<Item = u64> + '_ {
        let ancestors = std::iter::successors(first, |sequence| self.entries.get(sequence)?.predecessor);
        ancestors.take_while(|sequence| self.is_usable(*sequence))
    }

    fn update_entry(&mut self, pool: &mut HistoryPool, sequence: u64, update: impl FnOnce(&mut Entry)) {
        let Some(entry) = self.entries.get_mut(&sequence) else { return };
        update(entry);
        if entry.is_obsolete
            && entry.user_count == 0
            && let Some(entry) = self.entries.remove(&sequence)
        {
            self.channel_index.remove(&(entry.channel, sequence));
            self.releases.extend(entry.is_confirmed.then_some(sequence));
            pool.release_buffer(entry.data);
        }
    }

    /// Copies a transmitted chunk into the message's entry, if it has one.
    pub fn store_chunk(&mut self, sequence: u64, offset: u64, data: &[u8]) {
        if let Some(entry) = self.entries.get_mut(&sequence) {
            entry.data[offset as usize..][..data.len()].copy_from_slice(data);
        }
    }

    pub fn select_references(&self, plan: &Plan, offset: u64, length: usize) -> Vec<&[u8]> {
        plan.references.iter().map(|sequence| select_range(&self.entries[sequence].data, offset, length)).collect()
    }

    pub fn finish_message(&mut self, pool: &mut HistoryPool, plan: &Plan) {
        plan.references.iter().for_each(|reference| self.update_entry(pool, *reference, |entry| entry.user_count -= 1));
    }

    /// Handles the receiver's answer to a request to retain a message.
    pub fn handle_answer(&mut self, pool: &mut HistoryPool, sequence: u64, is_retained: bool) {
        let Some(entry) = self.entries.get_mut(&sequence).filter(|entry| !entry.is_confirmed) else { return };
        let predecessor = entry.predecessor;
        let obsolete: Vec<_> = if is_retained {
            entry.is_confirmed = true;
            self.channel_index.insert((entry.channel, sequence));
            self.iter_ancestors(Some(sequence)).skip(MAX_REFERENCE_COUNT).collect()
        } else {
            // Releasing the oldest step gives the receiver room for the next one.
            self.iter_ancestors(predecessor).skip(1).last().into_iter().chain([sequence]).collect()
        };
        obsolete.into_iter().for_each(|sequence| self.update_entry(pool, sequence, |entry| entry.is_obsolete = true));
    }

    pub fn release_stale_entries(&mut self, now: Time, pool: &mut HistoryPool) {
        self.release_unused_entries(now, pool, MIN_LIFETIME.max(LIFETIME_IN_PERIODS * self.period.unwrap_or_default()));
    }

    /// An entry that is in use gets a newer successor, so the search can stop at the oldest one that is in use.
    fn release_unused_entries(&mut self, now: Time, pool: &mut HistoryPool, lifetime: Duration) {
        let confirmed = self.entries.iter().filter(|(_, entry)| entry.is_confirmed);
        let unused: Vec<_> =
            confirmed.take_while(|(_, entry)| now - entry.use_time > lifetime).map(|(sequence, _)| *sequence).collect();
        unused.into_iter().for_each(|sequence| self.update_entry(pool, sequence, |entry| entry.is_obsolete = true));
    }

    pub fn release_all_entries(&mut self, pool: &mut HistoryPool) {
        std::mem::take(self).entries.into_values().for_each(|entry| pool.release_buffer(entry.data));
    }
}
