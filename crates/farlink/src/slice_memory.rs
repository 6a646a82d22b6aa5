//! Lets a collective read and write the caller's slices in place.
//!
//! The endpoint's threads reach a slice through a raw pointer. That is sound because a collective call ends every such access
//! when it finishes or is dropped, and [`run_in_place`] neither returns nor unwinds before that.

use std::ptr::NonNull;
use std::sync::Arc;

use farlink_collective::{Data, MIN_BORROWED_LENGTH, Memory, Reducer, Schedule};
use parking_lot::Mutex;

use crate::assembler::Assembler;
use crate::element::{pack_elements, pack_range, store_elements};
use crate::tracking::COLLECTIVE;
use crate::unwind::abort_on_panic;
use crate::{Communicator, Element, Error, Result, Source, Tag};

/// Runs the schedule that `plan` builds from the packed `input`, and stores each of its outputs in one of `outputs`.
/// `plan` must keep no other reference to its argument.
pub(crate) fn run_in_place<T: Element>(
    communicator: &Communicator,
    input: &[T],
    mut outputs: Vec<&mut [T]>,
    reducer: Option<&mut Reducer<'_>>,
    plan: impl FnOnce(Data) -> Schedule,
) -> Result<()> {
    let is_long = |elements: &[T]| elements.len() * T::PACKED_SIZE >= MIN_BORROWED_LENGTH;
    let schedule = plan(match is_long(input) {
        true => Data::borrow_memory(Arc::new(SliceMemory { elements: input.into(), assembler: None })),
        false => pack_elements(input).into(),
    });
    let mut call = communicator.0.channel.start_call(schedule);
    for (index, output) in outputs.iter_mut().enumerate().filter(|(_, output)| is_long(output)) {
        let assembler = Some(Assembler::new(output.len() * T::PACKED_SIZE).into());
        call.set_destination(index, Arc::new(SliceMemory { elements: NonNull::from(&mut **output), assembler }));
    }
    let wait_outputs = || call.wait_outputs(communicator.get_endpoint(), reducer);
    let returned =
        communicator.track_wait(&COLLECTIVE, Source::Any, Tag::Any, wait_outputs).map_err(Error::from_collective)?;
    for (output, pieces) in outputs.into_iter().zip(returned) {
        let mut index = 0;
        for piece in pieces {
            store_elements(&mut output[index..], &piece);
            index += piece.len() / T::PACKED_SIZE;
        }
    }
    Ok(())
}

struct SliceMemory<T> {
    elements: NonNull<[T]>,
    /// Only an output has one. Its lock makes each write exclusive.
    assembler: Option<Mutex<Assembler>>,
}

// SAFETY: it stands for `&[T]` or `Mutex<&mut [T]>`, and an `Element` is `Send` and `Sync`.
unsafe impl<T: Element> Send for SliceMemory<T> {}
// SAFETY: as for `Send`.
unsafe impl<T: Element> Sync for SliceMemory<T> {}

impl<T: Element> Memory for SliceMemory<T> {
    fn get_length(&self) -> usize {
        self.elements.len() * T::PACKED_SIZE
    }

    fn read_range(&self, offset: usize, destination: &mut [u8]) {
        assert!(self.assembler.is_none(), "an output is not plain, so a call does not read it");
        // SAFETY: `run_in_place` holds a shared borrow of the input.
        abort_on_panic(|| pack_range(unsafe { self.elements.as_ref() }, offset, destination));
    }

    fn write_range(&self, offset: usize, source: &[u8]) {
        let mut assembler = self.assembler.as_ref().expect("a call writes only its outputs").lock();
        // SAFETY: `run_in_place` holds the exclusive borrow of the output without using it, and the lock excludes other writes.
        abort_on_panic(|| assembler.unpack_range(unsafe { &mut *self.elements.as_ptr() }, offset, source));
    }

    fn is_plain(&self) -> bool {
        false
    }
}
