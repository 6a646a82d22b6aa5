//! The buffer of a matched receive, which the engine shares with the tasks that write to it.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::Envelope;
use crate::defect::Defect;
use crate::rank::api::ReceiveBuffer;
use crate::rank::receive::byte_ranges::{ByteRanges, locate_part};

/// Verified data of a message, with its offset.
pub(crate) type Piece = (u64, Bytes);

struct State {
    /// Absent once the receive has completed.
    buffer: Option<Box<dyn ReceiveBuffer>>,
    /// Present until the buffer has been told of it.
    envelope: Option<Envelope>,
    unwritten: ByteRanges,
}

impl State {
    /// Announcing the message may resize the buffer, so that too is left to a task.
    fn begin_message(&mut self) {
        if let Some((buffer, envelope)) = self.buffer.as_mut().zip(self.envelope.take()) {
            buffer.begin_message(&envelope);
        }
    }
}

/// Writes each byte of a message at most once, and none after [`take_buffer`](Self::take_buffer).
#[derive(Clone)]
pub(crate) struct Sink(Arc<Mutex<State>>);

impl Sink {
    pub fn new(buffer: Box<dyn ReceiveBuffer>, envelope: Envelope) -> Self {
        let unwritten = ByteRanges::from_length(envelope.length);
        Self(Arc::new(Mutex::new(State { buffer: Some(buffer), envelope: Some(envelope), unwritten })))
    }

    /// Stores the part of the verified `data` from `offset` that is not written yet.
    pub fn write_range(&self, offset: u64, data: &[u8]) {
        let (mut guard, range) = (self.0.lock(), offset..offset + data.len() as u64);
        guard.begin_message();
        let State { buffer: Some(buffer), unwritten, .. } = &mut *guard else { return };
        if Defect::SkipDeduplication.is_active() {
            unwritten.insert_range(range.clone());
        }
        for part in unwritten.iter_overlaps(&range) {
            buffer.write_range(part.start, &data[locate_part(offset, &part)]);
        }
        unwritten.remove_range(&range);
    }

    /// Ends all writes. It waits for a running one, which happens only if the receive fails.
    pub fn take_buffer(self) -> Box<dyn ReceiveBuffer> {
        let mut state = self.0.lock();
        state.begin_message();
        state.buffer.take().expect("a receive completes once")
    }
}

/// Pieces of a message that were verified before it had a receive.
pub(crate) struct StoreTask {
    pub peer: u32,
    pub sequence: u64,
    pub sink: Sink,
    pub pieces: Vec<Piece>,
}

impl StoreTask {
    pub fn write_pieces(&mut self) {
        self.pieces.drain(..).for_each(|(offset, bytes)| self.sink.write_range(offset, &bytes));
    }
}
