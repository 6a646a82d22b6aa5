//! The buffers of a collective's messages, which may refer to the caller's memory.

use std::sync::Arc;

use bytes::Bytes;
use farlink_collective::{Data, Trailer};
use farlink_proto::{Envelope, PooledBuffer, ReceiveBuffer, SendBuffer};
use parking_lot::Mutex;

/// The caller's memory while the endpoint uses it. A call that fails returns before its operations end, so dropping
/// the loan replaces the memory: a send continues from a copy, and a receive discards its bytes.
pub(super) struct Loan {
    data: Arc<Mutex<Data>>,
    needs_copy: bool,
}

impl Loan {
    /// Ends the loan of a completed send.
    pub fn release_memory(mut self) {
        self.needs_copy = false;
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        let mut data = self.data.lock();
        let borrowed = std::mem::take(&mut *data);
        if self.needs_copy {
            *data = Data::Owned(borrowed.into_bytes());
        }
    }
}

/// Splits `length` bytes from `offset` of a message with `data_length` bytes before its trailer. Returns the number of
/// them that are data, and the offset of the others in the trailer.
fn split_range(data_length: usize, offset: usize, length: usize) -> (usize, usize) {
    (data_length.saturating_sub(offset).min(length), offset.saturating_sub(data_length))
}

enum Content {
    Owned(Data),
    Lent(Arc<Mutex<Data>>),
}

pub(super) struct OutgoingMessage {
    content: Content,
    data_length: usize,
    trailer: Trailer,
}

impl OutgoingMessage {
    pub fn new(data: Data, trailer: Trailer) -> (Self, Option<Loan>) {
        let data_length = data.get_length();
        if let Data::Owned(_) = data {
            return (Self { content: Content::Owned(data), data_length, trailer }, None);
        }
        let data = Arc::new(Mutex::new(data));
        (Self { content: Content::Lent(data.clone()), data_length, trailer }, Some(Loan { data, needs_copy: true }))
    }
}

impl SendBuffer for OutgoingMessage {
    fn get_length(&self) -> u64 {
        (self.data_length + self.trailer.len()) as u64
    }

    fn read_range(&self, offset: u64, destination: &mut [u8]) {
        let (length, trailer_offset) = split_range(self.data_length, offset as usize, destination.len());
        let (start, end) = destination.split_at_mut(length);
        let offset = (offset as usize).min(self.data_length);
        match &self.content {
            Content::Owned(data) => data.read_range(offset, start),
            Content::Lent(data) => data.lock().read_range(offset, start),
        }
        end.copy_from_slice(&self.trailer[trailer_offset..][..end.len()]);
    }
}

/// A complete message.
pub(super) enum Message {
    /// Its data is in the caller's memory.
    Stored(Trailer),
    Buffered(Bytes),
}

pub(super) struct IncomingMessage {
    expected_length: usize,
    /// Absent once a message of another length has matched.
    destination: Option<Arc<Mutex<Data>>>,
    trailer: Trailer,
    buffer: PooledBuffer,
}

impl IncomingMessage {
    pub fn new(expected_length: usize, destination: Option<Data>) -> (Self, Option<Loan>) {
        let destination = destination.map(|data| Arc::new(Mutex::new(data)));
        let loan = destination.clone().map(|data| Loan { data, needs_copy: false });
        (Self { expected_length, destination, trailer: Trailer::default(), buffer: PooledBuffer::default() }, loan)
    }

    pub fn into_message(self) -> Message {
        if self.destination.is_some() {
            Message::Stored(self.trailer)
        } else {
            Message::Buffered(self.buffer.into_bytes())
        }
    }
}

impl ReceiveBuffer for IncomingMessage {
    fn get_capacity(&self) -> u64 {
        isize::MAX as u64
    }

    fn begin_message(&mut self, envelope: &Envelope) {
        self.destination.take_if(|_| envelope.length != self.expected_length as u64);
        if self.destination.is_none() {
            self.buffer = PooledBuffer::allocate(envelope.length as usize);
        }
    }

    fn write_range(&mut self, offset: u64, source: &[u8]) {
        let Some(destination) = &self.destination else {
            return self.buffer.as_mut()[offset as usize..][..source.len()].copy_from_slice(source);
        };
        let data_length = self.expected_length - self.trailer.len();
        let (length, trailer_offset) = split_range(data_length, offset as usize, source.len());
        let (start, end) = source.split_at(length);
        destination.lock().write_range((offset as usize).min(data_length), start);
        self.trailer[trailer_offset..][..end.len()].copy_from_slice(end);
    }
}

#[cfg(test)]
mod tests {
    use farlink_collective::Memory;

    use super::*;

    struct TestMemory(Mutex<Vec<u8>>);

    impl Memory for TestMemory {
        fn get_length(&self) -> usize {
            self.0.lock().len()
        }

        fn read_range(&self, offset: usize, destination: &mut [u8]) {
            destination.copy_from_slice(&self.0.lock()[offset..][..destination.len()]);
        }

        fn write_range(&self, offset: usize, source: &[u8]) {
            self.0.lock()[offset..][..source.len()].copy_from_slice(source);
        }

        fn is_plain(&self) -> bool {
            true
        }
    }

    #[test]
    fn abandoned_send_continues_with_the_original_bytes() {
        let memory = Arc::new(TestMemory(Mutex::new(vec![1, 2, 3])));
        let (message, loan) = OutgoingMessage::new(Data::borrow_memory(memory.clone()), [4, 5, 6, 7, 8, 9, 10, 11]);
        drop(loan);
        assert_eq!(Arc::strong_count(&memory), 1);
        memory.0.lock().fill(0);
        for cut in 0..=11 {
            let mut bytes = [0; 11];
            message.read_range(cut as u64, &mut bytes[cut..]);
            message.read_range(0, &mut bytes[..cut]);
            assert_eq!(bytes, [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11]);
        }
    }

    #[test]
    fn abandoned_receive_leaves_the_memory_alone() {
        let memory = Arc::new(TestMemory(Mutex::new(vec![0; 3])));
        let (mut message, loan) = IncomingMessage::new(11, Some(Data::borrow_memory(memory.clone())));
        message.write_range(2, &[3, 4, 5]);
        message.write_range(5, &[6, 7, 8, 9, 10, 11]);
        drop(loan);
        message.write_range(0, &[1, 2]);
        assert_eq!(*memory.0.lock(), [0, 0, 3]);
        assert_eq!(message.trailer, [4, 5, 6, 7, 8, 9, 10, 11]);
    }
}
