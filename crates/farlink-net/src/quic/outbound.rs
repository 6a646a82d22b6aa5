//! The sending half of a QUIC connection's frames and sections. It performs no I/O.

use std::collections::VecDeque;

use bytes::Bytes;
use farlink_proto::Frame;
use zerocopy::IntoBytes;

use super::record::{DatagramHeader, DatagramToken, RecordHeader, RecordKind};
use crate::ConnectionError;
use crate::sealed::take_ciphertext;

/// A connection counts as lossy for this many sections after a lost datagram.
const LOSSY_SECTION_COUNT: u32 = 64;
/// A longer batch of packets repairs the overflow of a queue, which a copy would prolong.
const MAX_COPY_LENGTH: usize = 10_000;

/// What must leave in order.
enum Output {
    /// The datagrams of a section, from an offset on.
    Datagrams {
        section_id: u32,
        section: Bytes,
        offset: usize,
    },
    Stream(Bytes),
}

#[derive(Default)]
pub(super) struct Outbound {
    queue: VecDeque<Output>,
    /// Bytes for the stream, which follow no unsent datagram.
    pub stream_chunks: Vec<Bytes>,
    /// The sections that the peer has not released, from `first_section_id` on, each with the `frame_bytes` after its frame.
    sections: VecDeque<(Bytes, u64)>,
    first_section_id: u32,
    /// The total length of all frames.
    frame_bytes: u64,
    /// The ciphertext in a full datagram, once one has been sent.
    segment_length: usize,
    /// The remainder of `LOSSY_SECTION_COUNT`.
    lossy_section_count: u32,
    /// Whether the next packets have a record whose loss would delay a section by another round trip.
    needs_copy: bool,
    pub sent_datagram_count: u64,
    pub lost_datagram_count: u64,
}

impl Outbound {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.stream_chunks.is_empty()
    }

    pub fn queue_frame(&mut self, mut frame: Frame) {
        self.frame_bytes += frame.get_length() as u64;
        if let Some(section) = take_ciphertext(&mut frame) {
            let section_id = self.first_section_id.wrapping_add(self.sections.len() as u32);
            self.sections.push_back((section.clone(), self.frame_bytes));
            self.queue.push_back(Output::Datagrams { section_id, section, offset: 0 });
        }
        let record = RecordHeader::new(RecordKind::Frame, 0, 0, frame.get_length());
        let head = [record.as_bytes(), &frame.encode_header(), &frame.metadata].concat();
        self.queue
            .extend([head.into(), frame.payload].into_iter().filter(|bytes| !bytes.is_empty()).map(Output::Stream));
    }

    /// Queues a record without a body, ahead of the frames that wait for their datagrams.
    pub fn queue_record(&mut self, record: RecordHeader) {
        self.needs_copy |= matches!(record.kind, RecordKind::Request | RecordKind::Repair);
        self.stream_chunks.push(Bytes::copy_from_slice(record.as_bytes()));
    }

    /// Appends at most `max_count` datagrams of `size` bytes to `batch`, of which the last may be shorter. Frames whose
    /// datagrams were in earlier batches move to `stream_chunks`.
    pub fn poll_datagrams(&mut self, token: DatagramToken, size: usize, max_count: usize, batch: &mut Vec<u8>) {
        while let Some(Output::Stream(bytes)) = self.queue.pop_front_if(|output| matches!(output, Output::Stream(_))) {
            self.stream_chunks.push(bytes);
        }
        let Some(Output::Datagrams { section_id, section, offset }) = self.queue.front_mut() else { return };
        self.segment_length = size - size_of::<DatagramHeader>();
        for part in section[*offset..].chunks(self.segment_length).take(max_count) {
            let (section_id, section_length) = ((*section_id).into(), (section.len() as u32).into());
            let header = DatagramHeader { token, section_id, section_length, offset: (*offset as u32).into() };
            batch.extend_from_slice(header.as_bytes());
            batch.extend_from_slice(part);
            *offset += part.len();
            self.sent_datagram_count += 1;
        }
        if *offset == section.len() {
            self.queue.pop_front();
            self.needs_copy |= self.lossy_section_count > 0;
            self.lossy_section_count = self.lossy_section_count.saturating_sub(1);
        }
    }

    /// Returns whether the next batch of QUIC packets, of `length` bytes, should leave twice. The receiver discards a copy.
    ///
    /// The last sections of a transfer then need one round trip for their repair, and rarely two or three.
    pub fn poll_copy(&mut self, length: usize) -> bool {
        std::mem::take(&mut self.needs_copy) && length <= MAX_COPY_LENGTH
    }

    /// Handles a `RecordKind::Request`.
    pub fn repair_range(&mut self, request: RecordHeader) -> Result<(), ConnectionError> {
        let (offset, length) = (request.offset.get() as usize, request.length.get() as usize);
        let section = self.sections.get(request.section_id.get().wrapping_sub(self.first_section_id) as usize);
        let range = section.map(|entry| &entry.0).filter(|section| length > 0 && offset + length <= section.len());
        let range = range.ok_or_else(|| ConnectionError::Protocol("a request names no range of a section".into()))?;
        let bytes = range.slice(offset..offset + length);
        self.queue_record(RecordHeader { kind: RecordKind::Repair, ..request });
        self.stream_chunks.push(bytes);
        self.lossy_section_count = LOSSY_SECTION_COUNT;
        self.lost_datagram_count += length.div_ceil(self.segment_length.max(1)) as u64;
        Ok(())
    }

    /// Handles a `RecordKind::Release`.
    pub fn release_sections(&mut self, end_id: u32) -> Result<(), ConnectionError> {
        // `release_frames` may have been earlier.
        let count = end_id.wrapping_sub(self.first_section_id).cast_signed().max(0) as usize;
        if count > self.sections.len() {
            return Err(ConnectionError::Protocol(format!("section {end_id} is released before it was sent")));
        }
        self.remove_sections(count);
        Ok(())
    }

    /// Frees the sections of the first frames, of `length` bytes in total. The engine then reuses their part of its window, while
    /// the peer's `RecordKind::Release` may be lost, or wait behind the peer's own payload.
    pub fn release_frames(&mut self, length: u64) {
        self.remove_sections(self.sections.partition_point(|entry| entry.1 <= length));
    }

    fn remove_sections(&mut self, count: usize) {
        self.sections.drain(..count);
        self.first_section_id = self.first_section_id.wrapping_add(count as u32);
    }
}
