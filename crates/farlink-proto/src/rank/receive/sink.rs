//! The buffer of a matched receive, which the engine shares with the tasks that write to it.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;

use crate::Envelope;
use crate::defect::Defect;
use crate::rank::api::ReceiveBuffer;
use crate::rank::receive::byte_ranges::{ByteRanges, locate_part};
use crate::rank::send::inline_budget::ALWAYS_INLINE_LENGTH;
use crate::rank::task::MIN_TASK_LENGTH;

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
pub(crate) struct Sink(Arc<SharedState>);

struct SharedState {
    state: Mutex<State>,
    /// Each write through [`ReceiveBuffer::share_buffer`] holds this lock for reading, instead of `state`.
    shared_writes: RwLock<()>,
}

impl Sink {
    pub fn new(buffer: Box<dyn ReceiveBuffer>, envelope: Envelope) -> Self {
        let unwritten = ByteRanges::from_length(envelope.length);
        let state = Mutex::new(State { buffer: Some(buffer), envelope: Some(envelope), unwritten });
        Self(Arc::new(SharedState { state, shared_writes: RwLock::new(()) }))
    }

    /// Stores the part of the verified `data` from `offset` that is not written yet.
    pub fn write_range(&self, offset: u64, data: &[u8]) {
        let (mut guard, range) = (self.0.state.lock(), offset..offset + data.len() as u64);
        guard.begin_message();
        let State { buffer: Some(buffer), unwritten, .. } = &mut *guard else { return };
        if Defect::SkipDeduplication.is_active() {
            unwritten.insert_range(range.clone());
        }
        if data.len() as u64 >= MIN_TASK_LENGTH
            && unwritten.iter_overlaps(&range).next() == Some(range.clone())
            && let Some(mut shared_buffer) = buffer.share_buffer()
        {
            unwritten.remove_range(&range);
            let _write_guard = self.0.shared_writes.read();
            drop(guard);
            shared_buffer.write_range(offset, data);
            return drop(shared_buffer);
        }
        for part in unwritten.iter_overlaps(&range) {
            buffer.write_range(part.start, &data[locate_part(offset, &part)]);
        }
        unwritten.remove_range(&range);
    }

    /// Ends all writes. It waits for a running one, which happens only if the receive fails or a duplicate has passed it.
    pub fn take_buffer(self) -> Box<dyn ReceiveBuffer> {
        let mut state = self.0.state.lock();
        drop(self.0.shared_writes.write());
        state.begin_message();
        state.buffer.take().expect("a receive completes once")
    }
}

/// Most messages have one piece.
pub(crate) type Pieces = SmallVec<[Piece; 1]>;

/// The buffer of a matched receive.
pub(crate) enum MatchedBuffer {
    /// The engine itself writes all of the message, which is short.
    Exclusive(Box<dyn ReceiveBuffer>),
    Shared(Sink),
}

impl MatchedBuffer {
    /// `has_all_data` is whether the message needs no further frame.
    pub fn new(mut buffer: Box<dyn ReceiveBuffer>, envelope: Envelope, has_all_data: bool) -> Self {
        // A full frame of messages of `ALWAYS_INLINE_LENGTH` is below `MIN_TASK_LENGTH`.
        if envelope.length > ALWAYS_INLINE_LENGTH && !(has_all_data && envelope.length < MIN_TASK_LENGTH) {
            return Self::Shared(Sink::new(buffer, envelope));
        }
        buffer.begin_message(&envelope);
        Self::Exclusive(buffer)
    }

    pub fn take_buffer(self) -> Box<dyn ReceiveBuffer> {
        match self {
            Self::Exclusive(buffer) => buffer,
            Self::Shared(sink) => sink.take_buffer(),
        }
    }
}

/// Pieces of a message that were verified before it had a receive.
pub(crate) struct StoreTask {
    pub peer: u32,
    pub sequence: u64,
    pub sink: Sink,
    pub pieces: Pieces,
}

impl StoreTask {
    /// Writes the last of `pieces`, and returns whether none remains.
    pub fn write_next_piece(&mut self) -> bool {
        self.pieces.pop().inspect(|(offset, bytes)| self.sink.write_range(*offset, bytes));
        self.pieces.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{self, Receiver, Sender};
    use std::time::Duration;

    use super::*;

    const CHUNK_LENGTH: u64 = 2 * MIN_TASK_LENGTH;

    /// Reports the offset of each write, which then waits for a permit.
    #[derive(Clone)]
    struct GatedBuffer(Sender<u64>, Arc<Mutex<Receiver<()>>>);

    impl ReceiveBuffer for GatedBuffer {
        fn get_capacity(&self) -> u64 {
            u64::MAX
        }

        fn write_range(&mut self, offset: u64, _source: &[u8]) {
            self.0.send(offset).unwrap();
            self.1.lock().recv().unwrap();
        }

        fn share_buffer(&self) -> Option<Box<dyn ReceiveBuffer>> {
            Some(Box::new(self.clone()))
        }
    }

    #[test]
    fn long_writes_run_concurrently_once_each_and_end_before_the_receive() {
        let ((offset_sender, offsets), (permits, permit_receiver)) = (mpsc::channel(), mpsc::channel());
        let buffer = Box::new(GatedBuffer(offset_sender, Arc::new(Mutex::new(permit_receiver))));
        let sink = Sink::new(buffer, Envelope { source: 0, context: 0, tag: 0, length: 2 * CHUNK_LENGTH });
        for offset in [0, CHUNK_LENGTH] {
            let sink = sink.clone();
            std::thread::spawn(move || sink.write_range(offset, &vec![0; CHUNK_LENGTH as usize]));
            assert_eq!(offsets.recv_timeout(Duration::from_secs(60)), Ok(offset));
        }
        sink.write_range(0, &vec![0; CHUNK_LENGTH as usize]);
        let completion = std::thread::spawn(move || drop(sink.take_buffer()));
        for _ in 0..2 {
            std::thread::sleep(Duration::from_millis(20));
            assert!(!completion.is_finished());
            permits.send(()).unwrap();
        }
        completion.join().unwrap();
        assert_eq!(offsets.iter().next(), None);
    }
}
