//! The receiving half of a QUIC connection's frames and sections. It performs no I/O.

use std::collections::VecDeque;
use std::ops::Range;

use farlink_proto::{Frame, FrameDecoder, MAX_PAYLOAD_LENGTH, PooledBuffer};
use zerocopy::TryFromBytes;

use super::FLOW_CONTROL_WINDOW;
use super::outbound::Outbound;
use super::record::{DatagramHeader, RecordHeader, RecordKind};
use crate::ConnectionError;
use crate::sealed::{MIN_SEALED_LENGTH, attach_ciphertext, read_sealed_length};
use crate::stream::Input;

/// A datagram for a section beyond this many incomplete ones is dropped, as is one beyond `FLOW_CONTROL_WINDOW` bytes.
const MAX_SECTION_COUNT: usize = FLOW_CONTROL_WINDOW as usize / MIN_SEALED_LENGTH;
/// A datagram that would split a section into more missing ranges is dropped too.
const MAX_RANGE_COUNT: usize = 256;

struct Section {
    buffer: PooledBuffer,
    length: usize,
    /// Ascending and disjoint.
    missing_ranges: Vec<Range<usize>>,
}

impl Section {
    fn allocate(length: usize) -> Option<Self> {
        let missing_ranges = std::iter::once(0..length).collect();
        (1..=MAX_PAYLOAD_LENGTH).contains(&length).then(|| Self {
            buffer: PooledBuffer::allocate(length),
            length,
            missing_ranges,
        })
    }

    /// Stores `bytes` at `offset` if all of them are missing, and returns whether they were.
    fn fill_range(&mut self, offset: usize, bytes: &[u8]) -> bool {
        let end = offset + bytes.len();
        let Some(index) = self.missing_ranges.iter().rposition(|range| range.start <= offset && end <= range.end)
        else {
            return false;
        };
        self.buffer.as_mut()[offset..end].copy_from_slice(bytes);
        let range = &mut self.missing_ranges[index];
        let gap = std::mem::replace(&mut range.start, end)..offset;
        if end == range.end {
            self.missing_ranges.remove(index);
        }
        if !gap.is_empty() {
            self.missing_ranges.insert(index, gap);
        }
        true
    }
}

/// Restores the order of the frames: the engine confirms them by the count of the bytes that were read.
#[derive(Default)]
pub(super) struct Inbound {
    /// Whether frames keep their ciphertext, as in a relay. Otherwise they are opened.
    pub keeps_ciphertext: bool,
    /// The incomplete header of the next record.
    header: Vec<u8>,
    /// The record whose body is arriving, with the range that it still lacks.
    record: Option<RecordHeader>,
    decoder: FrameDecoder,
    /// The sections from `first_section_id` on, and their total length.
    sections: VecDeque<Option<Section>>,
    first_section_id: u32,
    section_bytes: usize,
    /// The frames from the first incomplete sealed one on. The sealed ones have the first `announced_count` sections.
    waiting_frames: VecDeque<Frame>,
    announced_count: usize,
    /// The bytes of an incomplete frame that were counted while no frame waited.
    counted_length: usize,
    /// The bytes of `waiting_frames` that have arrived, and the last value that was reported.
    held_length: usize,
    reported_held_length: usize,
}

fn create_error(message: &str) -> ConnectionError {
    ConnectionError::Protocol(message.into())
}

impl Inbound {
    /// Returns the section at `index`, which is allocated anew unless it has `length` bytes.
    fn provide_section(&mut self, index: usize, length: usize) -> Option<&mut Section> {
        self.sections.resize_with(self.sections.len().max(index + 1), || None);
        let entry = &mut self.sections[index];
        if entry.as_ref().is_none_or(|section| section.length != length) {
            let old_section = entry.replace(Section::allocate(length)?);
            self.section_bytes = self.section_bytes + length - old_section.map_or(0, |section| section.length);
        }
        entry.as_mut()
    }

    /// Nothing authenticates a datagram, so an invalid one is dropped. So is one whose range has been requested.
    pub fn handle_datagram(&mut self, header: &DatagramHeader, bytes: &[u8]) {
        let index = header.section_id.get().wrapping_sub(self.first_section_id) as usize;
        if (self.announced_count..MAX_SECTION_COUNT).contains(&index)
            && self.section_bytes < FLOW_CONTROL_WINDOW as usize
            && !bytes.is_empty()
            && let Some(section) = self.provide_section(index, header.section_length.get() as usize)
            && section.missing_ranges.len() < MAX_RANGE_COUNT
        {
            section.fill_range(header.offset.get() as usize, bytes);
        }
    }

    /// Handles the next `bytes` of the stream. Frames go to `input`, and answers to `outbound`.
    pub fn handle_stream_bytes(
        &mut self,
        mut bytes: &[u8],
        outbound: &mut Outbound,
        input: &mut Input,
    ) -> Result<(), ConnectionError> {
        while !bytes.is_empty() {
            let missing_length = match self.record {
                Some(record) => record.length.get() as usize,
                None => size_of::<RecordHeader>() - self.header.len(),
            };
            let part;
            (part, bytes) = bytes.split_at(missing_length.min(bytes.len()));
            match self.record {
                Some(record) => self.handle_body(record, part, outbound, input)?,
                None => self.handle_header(part, outbound)?,
            }
            self.deliver_frames(outbound, input);
        }
        if std::mem::replace(&mut self.reported_held_length, self.held_length) != self.held_length {
            input.held_length = Some(self.held_length);
        }
        Ok(())
    }

    fn handle_header(&mut self, part: &[u8], outbound: &mut Outbound) -> Result<(), ConnectionError> {
        self.header.extend_from_slice(part);
        if self.header.len() == size_of::<RecordHeader>() {
            let record = RecordHeader::try_read_from_bytes(&self.header).ok();
            let record = record.ok_or_else(|| create_error("a record has an unknown kind"))?;
            self.header.clear();
            match record.kind {
                RecordKind::Request => outbound.repair_range(record)?,
                RecordKind::Release => outbound.release_sections(record.section_id.get())?,
                RecordKind::Frame | RecordKind::Repair => self.record = (record.length > 0).then_some(record),
            }
        }
        Ok(())
    }

    fn handle_body(
        &mut self,
        record: RecordHeader,
        part: &[u8],
        outbound: &mut Outbound,
        input: &mut Input,
    ) -> Result<(), ConnectionError> {
        let (section_id, offset) = (record.section_id.get(), record.offset.get() as usize);
        let missing_length = record.length.get() as usize - part.len();
        self.record = (missing_length > 0)
            .then(|| RecordHeader::new(record.kind, section_id, offset + part.len(), missing_length));
        if record.kind == RecordKind::Repair {
            let index = section_id.wrapping_sub(self.first_section_id) as usize;
            let section = self.sections.get_mut(index).filter(|_| index < self.announced_count);
            let is_filled = section.and_then(Option::as_mut).is_some_and(|section| section.fill_range(offset, part));
            self.held_length += part.len();
            return is_filled.then_some(()).ok_or_else(|| create_error("a repair has no missing range"));
        }
        let mut frames = Vec::new();
        self.decoder.decode_frames(part, &mut frames).map_err(|error| create_error(&error.to_string()))?;
        // On a slow link, a part of a frame is the evidence of progress.
        if frames.is_empty() && self.waiting_frames.is_empty() {
            (self.counted_length, input.byte_count) = (self.counted_length + part.len(), input.byte_count + part.len());
        }
        frames.into_iter().try_for_each(|frame| self.accept_frame(frame, outbound))
    }

    fn accept_frame(&mut self, frame: Frame, outbound: &mut Outbound) -> Result<(), ConnectionError> {
        if frame.is_sealed {
            let (index, section_id) =
                (self.announced_count, self.first_section_id.wrapping_add(self.announced_count as u32));
            let section = read_sealed_length(&frame).and_then(|length| self.provide_section(index, length));
            let section = section.ok_or_else(|| create_error("a seal has an invalid length"))?;
            for range in &section.missing_ranges {
                outbound.queue_record(RecordHeader::new(RecordKind::Request, section_id, range.start, range.len()));
            }
            self.held_length += section.length - section.missing_ranges.iter().map(Range::len).sum::<usize>();
            self.announced_count += 1;
        } else {
            self.held_length += frame.get_length();
        }
        self.waiting_frames.push_back(frame);
        Ok(())
    }

    fn deliver_frames(&mut self, outbound: &mut Outbound, input: &mut Input) {
        let old_first_id = self.first_section_id;
        while let Some(frame) = self.waiting_frames.front_mut() {
            if frame.is_sealed {
                let is_complete = |entry: &mut Option<Section>| {
                    entry.as_ref().is_some_and(|section| section.missing_ranges.is_empty())
                };
                let Some(Some(Section { buffer, length, .. })) = self.sections.pop_front_if(is_complete) else { break };
                attach_ciphertext(frame, length, buffer);
                self.first_section_id = self.first_section_id.wrapping_add(1);
                (self.announced_count, self.section_bytes) = (self.announced_count - 1, self.section_bytes - length);
                self.held_length -= length;
            } else {
                self.held_length -= frame.get_length();
            }
            input.byte_count += frame.get_length().saturating_sub(std::mem::take(&mut self.counted_length));
            if !self.keeps_ciphertext {
                frame.open_payload();
            }
            input.frames.extend(self.waiting_frames.pop_front());
        }
        if self.first_section_id != old_first_id {
            outbound.queue_record(RecordHeader::new(RecordKind::Release, self.first_section_id, 0, 0));
        }
    }
}
