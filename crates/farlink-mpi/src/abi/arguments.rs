//! Arguments whose C type depends on the variant of a function, or that may be ignored.
#![allow(unsafe_code)]

use super::constants::get_abi;
use super::error::Result;
use super::status::Status;
use super::value::Slot;

/// An `int` count, or an `MPI_Count` in the large-count variant.
#[derive(Clone, Copy)]
pub struct Count(pub i64);

/// A pointer to counts or displacements: `int`s, or 64-bit values in the large-count variant.
#[derive(Clone, Copy)]
pub enum Counts<'a> {
    Small(Slot<'a, i32>),
    Large(Slot<'a, i64>),
}

impl Counts<'_> {
    pub fn read_at(self, index: usize) -> Result<i64> {
        match self {
            Self::Small(slot) => slot.read_at(index).map(i64::from),
            Self::Large(slot) => slot.read_at(index),
        }
    }
}

/// A pointer to statuses, or `MPI_STATUS_IGNORE`.
#[derive(Clone, Copy)]
pub struct Statuses<'a>(Option<Slot<'a, Status>>);

impl Statuses<'_> {
    /// # Safety
    ///
    /// `word` must be a valid status argument for the lifetime of the result.
    #[inline(always)]
    pub unsafe fn from_word(word: usize) -> Self {
        // SAFETY: guaranteed by the caller.
        Self((word != get_abi().status_ignore).then(|| unsafe { Slot::new(word) }))
    }

    /// Stores the status of a single operation. Such calls leave the error field unchanged (MPI 4.0, section 3.2.5).
    pub fn write(self, status: Status) -> Result<()> {
        self.0.map_or(Ok(()), |slot| slot.write(status.with_error(slot.read()?.get_error())))
    }

    pub fn write_at(self, index: usize, status: Status) -> Result<()> {
        self.0.map_or(Ok(()), |slot| slot.write_at(index, status))
    }
}
