//! A single-producer, single-consumer ring of variable-length records.
//!
//! Each record starts on a cache line with a header word, which holds the record's position once it is complete. So
//! the consumer polls the line that carries the data, and a small message moves one line between the caches. Either
//! side can request a wake-up before it sleeps; this module decides when one is due, and the caller delivers it.
//!
//! `tests/loom.rs` compiles this file against loom's atomics, so it depends on `crate::sync` only.

use std::io;

use crate::sync::{AtomicU64, Ordering, fence};

/// Records start at multiples of this many bytes.
pub(crate) const LINE_SIZE: usize = 64;
/// Bytes between the start of a record and its content.
const HEADER_SIZE: usize = 8;
/// The length in the header of a record that only fills the rest of the ring.
const PADDING_LENGTH: u32 = u32::MAX;

/// Offset of the consumer's published position. The control words are two lines apart because of adjacent-line prefetch.
const CONSUMED_OFFSET: usize = 0;
/// Offset of the word that is nonzero while the consumer requests a wake-up for a new record.
const CONSUMER_WAITING_OFFSET: usize = 2 * LINE_SIZE;
/// Offset of the word that is nonzero while the producer requests a wake-up for free space.
const PRODUCER_WAITING_OFFSET: usize = 4 * LINE_SIZE;
/// Bytes of control words before the records.
pub(crate) const CONTROL_SIZE: usize = 6 * LINE_SIZE;

/// Initially zeroed memory of `CONTROL_SIZE` bytes plus a power of two, shared by one producer and one consumer.
///
/// Words are stored in little-endian order, because an emulated process may have the other byte order.
pub(crate) trait Memory {
    /// Returns the size in bytes.
    fn get_size(&self) -> usize;
    /// Returns the word at `offset`, a multiple of `LINE_SIZE`.
    fn get_word(&self, offset: usize) -> &AtomicU64;
    /// Gives `write` access to bytes that the consumer has released.
    fn write_bytes(&mut self, offset: usize, length: usize, write: impl FnOnce(&mut [u8]));
    /// Gives `read` access to bytes that the producer has published.
    fn read_bytes<R>(&self, offset: usize, length: usize, read: impl FnOnce(&[u8]) -> R) -> R;
}

/// Returns the largest record length that a ring of `capacity` bytes accepts.
#[inline]
pub(crate) fn get_max_record_length(capacity: usize) -> usize {
    capacity / 4 - HEADER_SIZE
}

#[inline]
fn compute_record_size(length: usize) -> usize {
    (HEADER_SIZE + length).next_multiple_of(LINE_SIZE)
}

/// Returns the header word of a record. Positions are even, so zeroed memory is no header.
#[inline]
fn encode_header(position: u32, length: u32) -> u64 {
    (u64::from(position | 1) << 32 | u64::from(length)).to_le()
}

/// Returns the record's length, if `word` is the header of a record at `position`.
#[inline]
fn decode_header(position: u32, word: u64) -> Option<u32> {
    let length = u64::from_le(word) as u32;
    (word == encode_header(position, length)).then_some(length)
}

/// Clears the wake-up request in `word`, and returns whether there was one.
#[inline]
fn take_wakeup_request(word: &AtomicU64) -> bool {
    // Pairs with the fence in `set_wakeup_request`: either this side sees the request, or the other sees the update.
    fence(Ordering::SeqCst);
    word.load(Ordering::Relaxed) != 0 && word.swap(0, Ordering::Relaxed) != 0
}

fn set_wakeup_request(word: &AtomicU64) {
    if word.load(Ordering::Relaxed) == 0 {
        word.swap(1, Ordering::Relaxed);
    }
    fence(Ordering::SeqCst);
}

/// The writing side of a ring.
pub(crate) struct Producer<M> {
    memory: M,
    capacity: usize,
    /// Bytes written, modulo 2^32.
    position: u32,
    /// The last value read of the consumer's position.
    consumed_position: u32,
    has_new_records: bool,
}

impl<M: Memory> Producer<M> {
    pub(crate) fn new(memory: M) -> Self {
        let capacity = memory.get_size() - CONTROL_SIZE;
        Self { memory, capacity, position: 0, consumed_position: 0, has_new_records: false }
    }

    /// Appends a record of `length` bytes that `fill` writes. Returns false, without calling `fill`, if the ring is full.
    #[inline]
    pub(crate) fn write_record(&mut self, length: usize, fill: impl FnOnce(&mut [u8])) -> bool {
        assert!(length <= get_max_record_length(self.capacity), "record length {length} exceeds the ring's limit");
        let size = compute_record_size(length);
        let contiguous_size = self.capacity - (self.position as usize & (self.capacity - 1));
        let padding_size = if size > contiguous_size { contiguous_size } else { 0 };
        // The extra line holds the next record's header.
        if !self.has_space(padding_size + size + LINE_SIZE) {
            return false;
        }
        if padding_size > 0 {
            self.publish_record(PADDING_LENGTH, padding_size);
        }
        self.memory.write_bytes(self.get_offset() + HEADER_SIZE, length, fill);
        self.publish_record(length as u32, size);
        true
    }

    /// Returns whether the consumer must be woken for the records written since the last call.
    #[inline]
    pub(crate) fn take_consumer_wakeup(&mut self) -> bool {
        std::mem::take(&mut self.has_new_records) && take_wakeup_request(self.memory.get_word(CONSUMER_WAITING_OFFSET))
    }

    /// Requests a wake-up when space is released. The caller must try its write again before it sleeps.
    pub(crate) fn request_wakeup(&mut self) {
        set_wakeup_request(self.memory.get_word(PRODUCER_WAITING_OFFSET));
    }

    fn get_offset(&self) -> usize {
        CONTROL_SIZE + (self.position as usize & (self.capacity - 1))
    }

    fn has_space(&mut self, size: usize) -> bool {
        let fits = |consumed: u32| self.position.wrapping_sub(consumed) as usize + size <= self.capacity;
        if !fits(self.consumed_position) {
            self.consumed_position = u64::from_le(self.memory.get_word(CONSUMED_OFFSET).load(Ordering::Acquire)) as u32;
        }
        fits(self.consumed_position)
    }

    #[inline]
    fn publish_record(&mut self, length: u32, size: usize) {
        let (offset, header) = (self.get_offset(), encode_header(self.position, length));
        self.position = self.position.wrapping_add(size as u32);
        // Content from an earlier pass over the ring may equal the next header. Clearing it unconditionally would
        // take a second line from the consumer's cache.
        let next_word = self.memory.get_word(self.get_offset());
        if decode_header(self.position, next_word.load(Ordering::Relaxed)).is_some() {
            next_word.store(0, Ordering::Relaxed);
        }
        self.memory.get_word(offset).store(header, Ordering::Release);
        self.has_new_records = true;
    }
}

/// The reading side of a ring.
pub(crate) struct Consumer<M> {
    memory: M,
    capacity: usize,
    /// Bytes read, modulo 2^32.
    position: u32,
    published_position: u32,
    has_released_space: bool,
}

impl<M: Memory> Consumer<M> {
    pub(crate) fn new(memory: M) -> Self {
        let capacity = memory.get_size() - CONTROL_SIZE;
        Self { memory, capacity, position: 0, published_position: 0, has_released_space: false }
    }

    /// Returns false if `read_record` would find nothing.
    #[inline]
    pub(crate) fn has_record(&self) -> bool {
        self.load_length().is_some()
    }

    /// Passes the next record, if there is one, to `read` and removes it.
    #[inline]
    pub(crate) fn read_record<R>(&mut self, read: impl FnOnce(&[u8]) -> R) -> io::Result<Option<R>> {
        let mut length = self.load_length();
        if length == Some(PADDING_LENGTH) {
            self.release_space(self.memory.get_size() - self.get_offset());
            length = self.load_length();
        }
        let Some(length) = length.map(|length| length as usize) else { return Ok(None) };
        let offset = self.get_offset() + HEADER_SIZE;
        if length > self.memory.get_size() - offset {
            return Err(io::Error::other(format!("record length {length} exceeds the ring")));
        }
        let result = self.memory.read_bytes(offset, length, read);
        self.release_space(compute_record_size(length));
        Ok(Some(result))
    }

    /// Returns whether the producer must be woken for the space released since the last call.
    #[inline]
    pub(crate) fn take_producer_wakeup(&mut self) -> bool {
        std::mem::take(&mut self.has_released_space)
            && take_wakeup_request(self.memory.get_word(PRODUCER_WAITING_OFFSET))
    }

    /// Requests a wake-up for the next record. The caller must try to read again before it sleeps.
    pub(crate) fn request_wakeup(&mut self) {
        set_wakeup_request(self.memory.get_word(CONSUMER_WAITING_OFFSET));
    }

    fn get_offset(&self) -> usize {
        CONTROL_SIZE + (self.position as usize & (self.capacity - 1))
    }

    #[inline]
    fn load_length(&self) -> Option<u32> {
        decode_header(self.position, self.memory.get_word(self.get_offset()).load(Ordering::Acquire))
    }

    /// Publishes the position once per eighth of the ring. A record and its padding take at most half of the ring, so
    /// the unpublished part never blocks the producer.
    fn release_space(&mut self, size: usize) {
        self.position = self.position.wrapping_add(size as u32);
        if self.position.wrapping_sub(self.published_position) as usize >= self.capacity / 8 {
            self.published_position = self.position;
            self.memory.get_word(CONSUMED_OFFSET).store(u64::from(self.position).to_le(), Ordering::Release);
            self.has_released_space = true;
        }
    }
}
