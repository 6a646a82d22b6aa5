//! The backlog as the encoder sees it, and the choice between an encoded chunk and raw data.

use std::ops::Range;

use super::{CHUNK_ALIGNMENT, Message, Outbound, SegmentRange};
use crate::Time;
use crate::rank::compression::{EncodedChunk, EncodingJob, FramePolicy};
use crate::rank::resources::PairResources;

impl Message {
    /// Removes the next chunk for a frame with `room` free bytes. Returns `None`, unless the chunk `is_first` in the
    /// frame, if the next frame can carry the data in less space.
    pub(super) fn take_chunk(
        &mut self,
        room: u64,
        is_first: bool,
        policy: FramePolicy,
    ) -> Option<(Range<u64>, Option<EncodedChunk>)> {
        let mut range = self.unsent.get_ranges().first().expect("a queued message has unsent data").clone();
        let (block_length, mut alignment, mut min_end) = (policy.get_block_length(), CHUNK_ALIGNMENT, 0);
        if let Some(pipeline) = &mut self.pipeline {
            if let Some(chunk) = pipeline.peek_chunk().filter(|chunk| chunk.header.offset == range.start) {
                if chunk.bytes.len() as u64 <= if is_first { room.max(block_length) } else { room } {
                    let range = chunk.header.get_range();
                    self.unsent.remove_range(&range);
                    return Some((range, pipeline.pop_chunk()));
                }
                if !is_first {
                    return None;
                }
                // The link has slowed down since the chunk was encoded.
                pipeline.discard_chunks();
            }
            let chunk_end = pipeline.find_chunk_end(&self.class.layout, block_length);
            if range.start < pipeline.get_raw_end() {
                range.end = range.end.min(pipeline.get_raw_end());
            } else if !is_first && policy.is_encoding {
                return None;
            } else if chunk_end < range.start + room {
                // Raw data ends on the grid, so that the encoder can continue with a whole block. `min_end` applies if
                // `room` ends inside the primitive that spans the next block boundary.
                (alignment, min_end) = (block_length, chunk_end);
            } else if !is_first && range.end - range.start > room {
                return None;
            }
        }
        if range.end - range.start > room {
            range.end = self.class.layout.align_down((range.start + room) / alignment * alignment).max(min_end);
        }
        self.pipeline.iter_mut().for_each(|pipeline| pipeline.skip_data(range.end));
        self.unsent.remove_range(&range);
        Some((range, None))
    }
}

impl Outbound {
    /// Returns the first message in the backlog that needs the encoder, if less than `length` bytes of frames precede
    /// its unencoded data. Otherwise returns how much of `length` can be transmitted now.
    pub fn find_unencoded_message(&self, length: u64) -> Result<u64, u64> {
        if self.compressible_count == 0 {
            return Err(length.min(self.backlog));
        }
        let mut ready_length = 0;
        for sequence in self.bulk_queue.iter_messages() {
            let message = &self.messages[&sequence];
            let (backlog, pipeline) = (message.get_backlog(), message.pipeline.as_ref());
            ready_length += pipeline.map_or(backlog, |pipeline| pipeline.get_ready_length(backlog, message.length));
            if ready_length >= length {
                return Err(length);
            }
            if pipeline.is_some_and(|pipeline| pipeline.get_encoded_end() < message.length) {
                return Ok(sequence);
            }
        }
        Err(ready_length)
    }

    /// Returns whether waiting for the encoder would add little to a frame of `frame_length` bytes.
    pub fn can_fill_frame(&self, frame_length: u64) -> bool {
        self.find_unencoded_message(frame_length * 3 / 4).is_err()
    }

    /// Returns a job for the next chunk of a message from `find_unencoded_message`.
    pub fn create_encoding_job(
        &self,
        resources: &mut PairResources,
        sequence: u64,
        policy: FramePolicy,
    ) -> EncodingJob {
        let message = &self.messages[&sequence];
        let pipeline = message.pipeline.as_ref().expect("the message is compressible");
        let end = pipeline.find_chunk_end(&message.class.layout, policy.get_block_length()).min(message.length);
        let data = (message.source.clone(), (end - pipeline.get_encoded_end()) as usize);
        self.history.create_job(resources, pipeline, message.id, data, policy.may_add_step)
    }

    pub fn select_reference(&mut self, job: &mut EncodingJob) {
        if let Some(pipeline) = self.messages.get_mut(&job.get_sequence()).and_then(|message| message.pipeline.as_mut())
        {
            self.history.select_reference(pipeline, job);
        }
    }

    pub fn finish_encoding_job(&mut self, now: Time, resources: &mut PairResources, job: EncodingJob) {
        let pipeline = self.messages.get_mut(&job.get_sequence()).and_then(|message| message.pipeline.as_deref_mut());
        self.history.finish_job(now, resources, pipeline, job);
    }

    /// Call it before `acknowledge_segment`, which may end the message.
    pub fn confirm_block(&mut self, segment_range: &SegmentRange, step_count: u8) {
        if let Some(pipeline) =
            self.messages.get_mut(&segment_range.0).and_then(|message| message.pipeline.as_deref_mut())
        {
            self.history.confirm_block(pipeline, segment_range, step_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use farlink_codec::Layout;

    use super::super::{ByteRanges, MIN_CHUNK_LENGTH, MessageClass, Pipeline, SendMode, Source};
    use super::*;

    /// Returns a compressible message of `length` bytes whose data below `start` was transmitted raw.
    fn create_message(layout: Layout, start: u64, length: u64) -> Message {
        let (mut pipeline, mut unsent) = (Pipeline::default(), ByteRanges::default());
        pipeline.skip_data(start);
        unsent.insert_range(start..length);
        Message {
            id: (0, 0),
            class: MessageClass { context: 0, layout, is_synchronous: false, is_buffered: false, overtaking: None },
            tag: 0,
            length,
            mode: SendMode::Standard,
            source: Source::Pieces([].into()),
            charge: None,
            pipeline: Some(Box::new(pipeline)),
            priority: None,
            is_inline: false,
            inline_backlog: 0,
            is_envelope_acknowledged: false,
            is_deferred: false,
            is_matched: false,
            unsent,
            unacknowledged: ByteRanges::from_length(length),
            transmitted_end: start,
        }
    }

    #[test]
    fn raw_chunk_has_data_if_its_room_ends_near_a_block_boundary() {
        let policy = FramePolicy::default();
        let block_length = policy.get_block_length();
        for widths in [&[8][..], &[8, 1], &[8, 8, 8, 4], &[16, 1]] {
            let layout = Layout::sequence(widths.iter().copied().map(Layout::primitive)).unwrap();
            let length = 20 * block_length * layout.get_size();
            for boundary in (1..20).map(|index| index * block_length) {
                for distance in [block_length, 2 * MIN_CHUNK_LENGTH] {
                    let start = layout.align_down(boundary - distance);
                    for limit in boundary - 20..boundary + 20 {
                        let mut message = create_message(layout.clone(), start, length);
                        let (range, _) = message.take_chunk(limit - start, true, policy).unwrap();
                        let is_full = range.start == start && (limit - 40..=limit).contains(&range.end);
                        assert!(is_full, "widths {widths:?}: the chunk in {start}..{limit} is {range:?}");
                        assert_eq!(range.end, layout.align_down(range.end));
                        assert_eq!(message.unsent.get_ranges(), std::slice::from_ref(&(range.end..length)));
                    }
                }
            }
        }
    }
}
