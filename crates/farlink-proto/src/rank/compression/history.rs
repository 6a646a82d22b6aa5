//! A sender's blocks for one peer. The sender alone decides when both ends release one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use farlink_codec::Layout;
use farlink_codec::compression::{ChunkFormat, MAX_REFERENCE_COUNT, estimate_size_fraction};

use super::block::{BlockStore, StepParts};
use super::job::EncodingJob;
use super::pipeline::{EncodedChunk, Pipeline, Unconfirmed};
use crate::Time;
use crate::rank::api::SendRequest;
use crate::rank::resources::{PairResources, SMALL_MESSAGE_LENGTH};
use crate::rank::send::outbound::{SegmentRange, Source};
use crate::wire::routed::{Chunk, Position, Reference};

const MIN_MESSAGE_LENGTH: u64 = 4 << 10;
const SAMPLE_LENGTH: u64 = 2 << 10;
const MAX_SAMPLE_COUNT: u64 = 8;
const BYTES_PER_SAMPLE: u64 = 64 << 10;
/// After this many consecutive messages of noise, only one in this many is sampled fully. The interval then grows with
/// their number. Of the others, a small one has no sample, and a long one only a central one unless that is no noise.
const NOISE_SAMPLING_INTERVAL: u64 = 16;
const MAX_NOISE_SAMPLING_INTERVAL: u64 = 128;
/// Data that its neighboring values do not predict to this fraction of its size is noise.
const MAX_SPATIAL_FRACTION: f32 = 0.97;
/// A chunk that reaches this ratio without history, such as a constant region, is not retained.
const SUFFICIENT_RATIO: usize = 32;
/// An unused block is released after this many coupling periods, or after `MIN_LIFETIME` if that is longer.
const LIFETIME_IN_PERIODS: u32 = 8;
const MIN_LIFETIME: Duration = Duration::from_mins(10);
/// A message that nothing predicts replaces one of its shape that is this many steps old. Without that, fields that
/// change too much between steps would fill the budget. With less, alternating fields would replace each other.
const UNUSED_STEP_LIMIT: u64 = 3;
const MAX_REPLACEMENT_CANDIDATE_COUNT: usize = 16;
/// The coupling period that is assumed until a block has been used.
const DEFAULT_PERIOD: Duration = Duration::from_mins(1);
/// Messages that are closer in time than the lower limit are always of one step, and beyond the upper limit never.
const STEP_DURATION_RANGE: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(2));

/// A compressible message that is outstanding or has blocks.
pub(super) struct Entry {
    pub channel: (u64, u32),
    pub layout: Layout,
    pub length: u64,
    /// The number of earlier compressible messages.
    pub index: u64,
    /// The messages before this sequence number belong to earlier steps.
    pub step_start: u64,
    post_time: Time,
    /// The number of pauses before it.
    step_index: u64,
    is_outstanding: bool,
}

#[derive(Default)]
pub(crate) struct History {
    /// The blocks that the receiver has confirmed.
    pub(super) store: BlockStore,
    pub(super) entries: BTreeMap<u64, Entry>,
    /// The entries, as `(channel, sequence)`.
    pub(super) channel_index: BTreeSet<((u64, u32), u64)>,
    /// The sequence number of each entry, by its `index`.
    pub(super) sequences: BTreeMap<u64, u64>,
    message_count: u64,
    /// The expected difference between the `index` of a message and that of its previous step.
    pub(super) lag: u64,
    /// The `index` of the last message that followed a pause.
    first_index_of_step: u64,
    step_index: u64,
    /// The message that last predicted a chunk.
    pub(super) last_source: u64,
    /// The longest time after which a block was used.
    period: Option<Duration>,
    step_start: u64,
    last_post_time: Option<Time>,
    /// Half of the longest recent interval between two messages, and when that interval ended.
    step_duration: (Duration, Time),
    consecutive_noise_count: u64,
    /// Blocks that the receiver must be told to release.
    pub releases: Vec<Position>,
}

impl History {
    /// Returns `None` if the message is not worth compressing. Pass a pipeline to `finish_message` in the end.
    pub fn add_message(
        &mut self,
        now: Time,
        resources: &PairResources,
        sequence: u64,
        request: &SendRequest,
    ) -> Option<Box<Pipeline>> {
        let (layout, length) = (request.layout.get_period(), request.buffer.get_length());
        if length < MIN_MESSAGE_LENGTH {
            return None;
        }
        let noise_count = self.consecutive_noise_count;
        self.consecutive_noise_count += 1;
        let interval = (noise_count / NOISE_SAMPLING_INTERVAL).next_power_of_two();
        let is_fully_sampled = noise_count < NOISE_SAMPLING_INTERVAL
            || noise_count.is_multiple_of(interval.clamp(NOISE_SAMPLING_INTERVAL, MAX_NOISE_SAMPLING_INTERVAL));
        let sample_count = (length / BYTES_PER_SAMPLE).clamp(1, MAX_SAMPLE_COUNT);
        let estimate_sample = |index: u64| {
            let offset = layout.align_down((length - SAMPLE_LENGTH) / (2 * sample_count) * (2 * index + 1) / 8 * 8);
            let mut buffer = [0; 2 * SAMPLE_LENGTH as usize];
            let sample = &mut buffer[..(layout.align_down(offset + SAMPLE_LENGTH) - offset) as usize];
            request.buffer.read_sample(offset, sample);
            estimate_size_fraction(ChunkFormat { layout, offset, byte_order: resources.byte_order }, sample, &[])
        };
        let is_center_noise =
            || length <= SMALL_MESSAGE_LENGTH || estimate_sample(sample_count / 2) > MAX_SPATIAL_FRACTION;
        if (!is_fully_sampled && is_center_noise())
            || (0..sample_count).map(estimate_sample).sum::<f32>() > MAX_SPATIAL_FRACTION * sample_count as f32
        {
            return None;
        }
        self.consecutive_noise_count = 0;
        let index = self.message_count;
        self.message_count += 1;
        self.advance_step(now, index);
        let (channel, layout, step_start) = ((request.context, request.tag), layout.clone(), self.step_start);
        self.entries.insert(
            sequence,
            Entry {
                channel,
                layout,
                length,
                index,
                step_start,
                post_time: now,
                step_index: self.step_index,
                is_outstanding: true,
            },
        );
        self.channel_index.insert((channel, sequence));
        self.sequences.insert(index, sequence);
        Some(Box::default())
    }

    /// Finds the messages of earlier steps. A similar field of the same step, such as the next vertical level, would
    /// predict a message too, but would consume the blocks that predict its own next step far better.
    fn advance_step(&mut self, now: Time, index: u64) {
        let interval = self.last_post_time.replace(now).map_or(Duration::ZERO, |time| now - time);
        let duration = (interval / 2).clamp(STEP_DURATION_RANGE.0, STEP_DURATION_RANGE.1);
        if duration >= self.step_duration.0 || now - self.step_duration.1 > 2 * self.step_duration.0 {
            self.step_duration = (duration, now);
        }
        if interval >= self.step_duration.0 {
            self.lag = index - std::mem::replace(&mut self.first_index_of_step, index);
            self.step_index += 1;
        }
        let entries = self.entries.range(self.step_start..);
        let earlier = entries.take_while(|(_, entry)| now - entry.post_time >= self.step_duration.0);
        self.step_start = earlier.last().map_or(self.step_start, |(sequence, _)| sequence + 1);
    }

    /// Returns a job for the next `length` bytes of a message.
    pub fn create_job(
        &self,
        resources: &mut PairResources,
        pipeline: &Pipeline,
        (peer, sequence): (u32, u64),
        (source, length): (Source, usize),
        may_add_step: bool,
    ) -> EncodingJob {
        EncodingJob {
            peer,
            position: Position { sequence, offset: pipeline.encoded_end },
            length,
            layout: self.entries[&sequence].layout.clone(),
            byte_order: resources.byte_order,
            pool: resources.step_pool.clone(),
            source: Some(source),
            values: Bytes::new(),
            crc: 0,
            spatial_fraction: 1.0,
            reference: None,
            reference_parts: StepParts::default(),
            may_add_step,
            earlier_steps: None,
            output: resources.encoder.take_output_buffer(),
        }
    }

    /// Chooses the reference for the chunk of `job`, unless its data has been transmitted raw.
    pub fn select_reference(&mut self, pipeline: &mut Pipeline, job: &mut EncodingJob) {
        if pipeline.encoded_end != job.position.offset || job.reference.is_some() {
            return;
        }
        job.read_chunk();
        let (entry, target) =
            (&self.entries[&job.position.sequence], (job.get_format(), &job.values[..], job.spatial_fraction));
        let Some(start) = self.find_source(entry, &mut pipeline.search, target) else { return };
        let earlier = &self.entries[&start.sequence];
        (self.last_source, self.lag) = (start.sequence, entry.index - earlier.index);
        self.period = self.period.max(Some(entry.post_time - earlier.post_time));
        let (reference, parts) = self.take_steps(pipeline, start, job.length);
        (job.reference, job.reference_parts) = (Some(reference), parts);
    }

    /// Consumes the block at `start` if it has the chunk's length and no other chunk needs it. Otherwise copies.
    fn take_steps(&mut self, pipeline: &mut Pipeline, start: Position, length: usize) -> (Reference, StepParts) {
        let block = self.store.blocks.get(&start);
        if block.is_some_and(|block| block.get_length() == length as u64 && block.reader_count == 0) {
            let block = self.store.blocks.remove(&start).expect("the block exists");
            self.remove_unused_entry(start.sequence);
            return (Reference::Block(start), StepParts::Whole(block.into_steps()));
        }
        let (mut copied_length, mut step_count, first_index) = (0, MAX_REFERENCE_COUNT, pipeline.pinned.len());
        for (position, block, part) in self.store.iter_parts(start, length as u64) {
            copied_length += part.len() as u32;
            step_count = step_count.min(block.get_steps().len());
            pipeline.pinned.push(position);
        }
        for position in &pipeline.pinned[first_index..] {
            self.store.blocks.entry(*position).and_modify(|block| block.reader_count += 1);
        }
        let steps = self.store.collect_parts(start, copied_length, step_count as u8);
        let reference = Reference::Range { start, length: copied_length, step_count: step_count as u8 };
        (reference, steps.expect("a source starts in a block"))
    }

    /// Queues the chunk of a job in `pipeline`, unless its message has ended or its data has been transmitted raw.
    pub fn finish_job(
        &mut self,
        now: Time,
        resources: &mut PairResources,
        pipeline: Option<&mut Pipeline>,
        job: EncodingJob,
    ) {
        let EncodingJob { position: Position { offset, .. }, values, crc, reference, output, .. } = job;
        let source = if let Some(Reference::Block(start)) = reference { Some(start) } else { None };
        let Some((pipeline, earlier)) =
            pipeline.filter(|pipeline| pipeline.encoded_end == offset).zip(job.earlier_steps)
        else {
            return self.releases.extend(source);
        };
        let is_noise = reference.is_none() && job.spatial_fraction > MAX_SPATIAL_FRACTION;
        let length = values.len();
        let is_retained = !is_noise && (reference.is_some() || length < SUFFICIENT_RATIO * output.len());
        let max_step_count =
            if is_retained { (earlier.len() + usize::from(job.may_add_step)).clamp(1, MAX_REFERENCE_COUNT) } else { 0 };
        if resources.sent_history.get_free_bytes() < (max_step_count * length) as u64 {
            self.evict_blocks(now, resources, 2 * self.period.unwrap_or(DEFAULT_PERIOD));
        }
        let block = resources.sent_history.create_block(values, earlier, max_step_count);
        let header = Chunk {
            offset,
            length: length as u32,
            crc,
            encoded_length: (output.len() < length).then_some(output.len() as u32),
            reference,
            retained_step_count: block.as_ref().map_or(0, |block| block.get_steps().len() as u8),
        };
        pipeline.unconfirmed.insert(offset, Unconfirmed { block, source });
        pipeline.push_chunk(EncodedChunk { header, bytes: output });
    }

    /// Handles the receiver's statement that it holds `step_count` steps of a chunk, at least one.
    pub fn confirm_block(&mut self, pipeline: &mut Pipeline, (sequence, range): &SegmentRange, step_count: u8) {
        let Some(chunk) = pipeline.unconfirmed.get_mut(&range.start) else { return };
        if let Some(mut block) = chunk.block.take_if(|block| block.get_length() == range.end - range.start) {
            block.split_off_steps(step_count.into());
            self.store.blocks.insert(Position { sequence: *sequence, offset: range.start }, block);
            pipeline.unconfirmed.remove(&range.start);
        }
    }

    /// Releases what the message has replaced, and what the receiver may hold without the sender's knowledge.
    pub fn finish_message(&mut self, sequence: u64, pipeline: Pipeline) {
        for (offset, Unconfirmed { block, source }) in pipeline.unconfirmed {
            self.releases.extend(block.map(|_| Position { sequence, offset }).into_iter().chain(source));
        }
        for position in pipeline.pinned {
            self.store.blocks.entry(position).and_modify(|block| block.reader_count -= 1);
            self.release_block(position);
        }
        if let Some(replaced) = self.find_replaced_message(sequence, pipeline.search.get_source()) {
            self.release_message(replaced);
        }
        self.entries.entry(sequence).and_modify(|entry| entry.is_outstanding = false);
        self.remove_unused_entry(sequence);
    }

    /// Returns an earlier message of the same channel and length whose remaining blocks are of no further use.
    fn find_replaced_message(&self, sequence: u64, source: Option<u64>) -> Option<u64> {
        let Entry { channel, length, step_index, .. } = self.entries[&sequence];
        let has_same_shape = |other: &u64| {
            self.entries.get(other).is_some_and(|other| (other.channel, other.length) == (channel, length))
        };
        let on_channel = self.channel_index.range((channel, 0)..(channel, sequence)).map(|(_, other)| *other);
        let mut unused = on_channel
            .take(MAX_REPLACEMENT_CANDIDATE_COUNT)
            .take_while(|other| self.entries[other].step_index + UNUSED_STEP_LIMIT <= step_index);
        source.or_else(|| unused.find(has_same_shape)).filter(has_same_shape)
    }

    /// Releases the block unless a chunk needs it, and returns whether it did.
    fn release_block(&mut self, position: Position) -> bool {
        let is_released = self.store.blocks.get(&position).is_some_and(|block| block.reader_count == 0);
        if is_released {
            self.store.blocks.remove(&position);
            self.releases.push(position);
            self.remove_unused_entry(position.sequence);
        }
        is_released
    }

    /// Returns the number of released blocks.
    fn release_message(&mut self, sequence: u64) -> usize {
        let positions: Vec<_> = self.store.iter_message_blocks(sequence).map(|(position, _)| *position).collect();
        positions.into_iter().filter(|position| self.release_block(*position)).count()
    }

    fn remove_unused_entry(&mut self, sequence: u64) {
        if let Some(entry) = self.entries.get(&sequence).filter(|entry| !entry.is_outstanding)
            && self.store.iter_message_blocks(sequence).next().is_none()
        {
            self.channel_index.remove(&(entry.channel, sequence));
            self.sequences.remove(&entry.index);
            self.entries.remove(&sequence);
        }
    }

    pub fn evict_stale_blocks(&mut self, now: Time, resources: &mut PairResources) {
        self.evict_blocks(now, resources, MIN_LIFETIME.max(LIFETIME_IN_PERIODS * self.period.unwrap_or_default()));
    }

    fn evict_blocks(&mut self, now: Time, resources: &mut PairResources, lifetime: Duration) {
        let stale = self.entries.iter().take_while(|(_, entry)| now - entry.post_time > lifetime);
        for sequence in stale.map(|(sequence, _)| *sequence).collect::<Vec<_>>() {
            resources.statistics.evicted_blocks += self.release_message(sequence) as u64;
        }
    }
}
