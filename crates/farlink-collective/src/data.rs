//! The bytes of a value: a buffer of its own, or a range of the caller's memory.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use farlink_proto::PooledBuffer;

use crate::request_huge_pages;

/// A shorter buffer of the caller is packed at the start of a call and unpacked at its end, which costs less than sharing it.
pub const MIN_BORROWED_LENGTH: usize = 32 << 10;

/// A copy between two borrowed ranges passes through a buffer of this length, which stays in the cache.
const COPY_LENGTH: usize = 64 << 10;

/// A buffer of the caller, addressed by packed offsets. Several threads access it, in any order and at any offset, but
/// never one range for writing and at the same time for anything else.
pub trait Memory: Send + Sync {
    /// Returns the packed length in bytes.
    fn get_length(&self) -> usize;

    /// Fills `destination` with the bytes from `offset`.
    fn read_range(&self, offset: usize, destination: &mut [u8]);

    /// Stores `source` at `offset`.
    fn write_range(&self, offset: usize, source: &[u8]);

    /// Returns whether `read_range` returns exactly what `write_range` has stored, at the cost of a plain copy.
    fn is_plain(&self) -> bool;
}

/// Packed bytes. A clone or a slice shares them.
#[derive(Clone)]
pub enum Data {
    /// Bytes that outlive the call.
    Owned(Bytes),
    /// A range of the caller's memory, which must not be accessed after the call.
    Borrowed(Arc<dyn Memory>, Range<usize>),
}

impl Data {
    /// Refers to all of `memory`.
    pub fn borrow_memory(memory: Arc<dyn Memory>) -> Self {
        let length = memory.get_length();
        Self::Borrowed(memory, 0..length)
    }

    /// Returns the length in bytes.
    pub fn get_length(&self) -> usize {
        match self {
            Self::Owned(bytes) => bytes.len(),
            Self::Borrowed(_, range) => range.len(),
        }
    }

    /// Fills `destination` with the bytes from `offset`.
    pub fn read_range(&self, offset: usize, destination: &mut [u8]) {
        match self {
            Self::Owned(bytes) => destination.copy_from_slice(&bytes[offset..][..destination.len()]),
            Self::Borrowed(memory, range) => memory.read_range(range.start + offset, destination),
        }
    }

    /// Returns the bytes, which are copied only if they are borrowed.
    pub fn into_bytes(self) -> Bytes {
        match self {
            Self::Owned(bytes) => bytes,
            borrowed => borrowed.copy_into_buffer().into_bytes(),
        }
    }

    /// Returns a copy of the bytes. That of a piece is in recycled memory.
    pub(crate) fn copy_into_buffer(&self) -> PooledBuffer {
        let mut buffer = PooledBuffer::allocate(self.get_length());
        self.read_range(0, buffer.as_mut());
        buffer
    }

    /// Stores `source` at `offset` of the borrowed range. Owned bytes stay unchanged.
    pub fn write_range(&self, offset: usize, source: &[u8]) {
        if let Self::Borrowed(memory, range) = self {
            memory.write_range(range.start + offset, source);
        }
    }

    /// Stores these bytes in the borrowed `destination`, which has the same length.
    pub(crate) fn copy_to(&self, destination: &Self) {
        if let Self::Owned(bytes) = self {
            return destination.write_range(0, bytes);
        }
        let mut buffer = vec![0; self.get_length().min(COPY_LENGTH)];
        for offset in (0..self.get_length()).step_by(COPY_LENGTH) {
            let part = &mut buffer[..COPY_LENGTH.min(self.get_length() - offset)];
            self.read_range(offset, part);
            destination.write_range(offset, part);
        }
    }

    /// Returns `length` bytes from `offset`, without a copy.
    pub fn get_slice(&self, offset: usize, length: usize) -> Self {
        match self {
            Self::Owned(bytes) => Self::Owned(bytes.slice(offset..offset + length)),
            Self::Borrowed(memory, range) => {
                Self::Borrowed(memory.clone(), range.start + offset..range.start + offset + length)
            }
        }
    }

    /// Returns the bytes, which are copied only if they are borrowed or shared.
    pub(crate) fn into_vector(self) -> Vec<u8> {
        match self {
            Self::Owned(bytes) if bytes.is_unique() => bytes.into(),
            data => {
                let mut vector = request_huge_pages(Vec::with_capacity(data.get_length()));
                data.append_range(0, data.get_length(), &mut vector);
                vector
            }
        }
    }

    pub(crate) fn append_range(&self, offset: usize, length: usize, vector: &mut Vec<u8>) {
        if let Self::Owned(bytes) = self {
            return vector.extend_from_slice(&bytes[offset..][..length]);
        }
        let start = vector.len();
        vector.resize(start + length, 0);
        self.read_range(offset, &mut vector[start..]);
    }
}

impl From<Vec<u8>> for Data {
    fn from(vector: Vec<u8>) -> Self {
        Self::Owned(vector.into())
    }
}

impl Default for Data {
    fn default() -> Self {
        Self::Owned(Bytes::new())
    }
}

impl fmt::Debug for Data {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Owned(bytes) => write!(formatter, "Owned({} bytes)", bytes.len()),
            Self::Borrowed(_, range) => write!(formatter, "Borrowed({range:?})"),
        }
    }
}
