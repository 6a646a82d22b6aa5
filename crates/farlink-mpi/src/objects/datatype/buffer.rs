//! Reads and writes the program's memory through a datatype.
#![allow(unsafe_code)]

use std::ops::Range;

use farlink_codec::{ByteOrder, Layout, copy_to_cold_memory};
use farlink_proto::{Envelope, ReceiveBuffer, SendBuffer};

use super::copy::{Side, copy_runs};
use super::decode::TypeMap;
use super::shape::{Runs, Shape};
use super::{access, get_type_map};
use crate::abi::error::{Error, Result, check_count};
use crate::abi::{Address, Datatype, ErrorClass, get_abi};
use crate::objects::communicator::Communicator;
use crate::state::formats::TypeSet;
use crate::state::session::get_session;

/// `count` elements of a datatype in the program's memory.
///
/// The MPI standard obliges the program to keep the memory valid, and to leave it alone, until the operation completes.
#[derive(Clone)]
pub struct Buffer {
    address: Address,
    shape: Shape,
    layout: Layout,
    types: TypeSet,
    /// Whether a stored `LOGICAL` gets this rank's `.true.`. That of a site-local message keeps its bits.
    converts_logicals: bool,
    /// Whether the native library may access the memory for a direct transfer.
    pub is_lendable: bool,
}

impl Buffer {
    /// # Safety
    ///
    /// The arguments must describe memory that stays valid for every access through the result or a clone of it. The
    /// buffer arguments of an MPI call do, until its operation completes.
    pub unsafe fn new(address: Address, count: i64, datatype: Datatype) -> Result<Self> {
        // MPICH accepts an empty message without a datatype.
        if count == 0 && datatype == get_abi().datatype_null {
            return Ok(Self::create_empty());
        }
        // SAFETY: guaranteed by the caller.
        let buffer = unsafe { Self::from_type_map(address, check_count("count", count)?, &*get_type_map(datatype)?) };
        buffer.check_access().map(|()| buffer)
    }

    pub fn create_empty() -> Self {
        Self {
            address: Address::NULL,
            shape: Shape::create_contiguous(0),
            layout: Layout::BYTES,
            types: TypeSet::default(),
            converts_logicals: true,
            is_lendable: false,
        }
    }

    /// Checks only the first byte: programs post receives whose count exceeds their memory.
    fn check_access(&self) -> Result<()> {
        let mut first = None;
        self.shape
            .visit_runs(0, self.get_size().min(1), &mut |runs| first = Some(self.locate_run(runs.start) as usize));
        match first {
            Some(0) => Err(Error::new(ErrorClass::Buffer, "the buffer address is null")),
            Some(address) if !access::is_readable(address, self.get_size()) => {
                let cause = format!(
                    "the buffer at {address:#x} is not accessible to the processor; GPU memory is not supported across \
                     sites, so copy the data to host memory"
                );
                Err(Error::new(ErrorClass::UnsupportedBuffer, cause))
            }
            _ => Ok(()),
        }
    }

    /// # Safety
    ///
    /// As for [`new`](Self::new).
    pub unsafe fn from_type_map(address: Address, count: usize, map: &TypeMap) -> Self {
        let shape = map.shape.repeat(count as u64, map.stride);
        // A type without a layout is refused in jobs that need one.
        let layout = map.layout.as_ref().ok().filter(|layout| layout.get_size() > 0);
        let layout = layout.map_or(Layout::BYTES, |layout| layout.get_period().clone());
        Self {
            address,
            shape,
            layout,
            types: map.types.repeat(count as u64),
            converts_logicals: true,
            is_lendable: false,
        }
    }

    /// Declares that the stored values come from the world rank `source`.
    pub fn set_source(&mut self, source: u32) {
        self.converts_logicals = !get_session().endpoint.is_local(source);
    }

    /// Refuses values whose format differs at the world rank `peer`.
    #[inline]
    pub fn check_peer(&self, peer: u32) -> Result<()> {
        get_session().get_agreement().formats.check_peer(self.types, peer)
    }

    /// Refuses values whose format differs at a member of `communicator`.
    pub fn check_members(&self, communicator: &Communicator) -> Result<()> {
        get_session().get_agreement().formats.check_members(self.types, &communicator.member_set)
    }

    /// Returns the packed size in bytes.
    pub fn get_size(&self) -> u64 {
        self.shape.get_size()
    }

    /// Returns the address of the first byte, if the buffer is one run that is not empty.
    pub fn find_contiguous_address(&self) -> Option<usize> {
        self.shape.find_contiguous_start().filter(|_| self.get_size() > 0).map(|start| self.locate_run(start) as usize)
    }

    /// Returns the smallest range of addresses that contains the buffer, which is not empty.
    pub fn find_address_range(&self) -> Range<usize> {
        let (mut start, mut end) = (usize::MAX, 0);
        self.shape.visit_runs(0, self.get_size(), &mut |runs| {
            for displacement in [runs.start, runs.start.wrapping_add(runs.stride * (runs.count as i64 - 1))] {
                let address = self.locate_run(displacement) as usize;
                (start, end) = (start.min(address), end.max(address + runs.length));
            }
        });
        start..end
    }

    pub fn get_layout(&self) -> &Layout {
        &self.layout
    }

    /// Returns a packed copy in native byte order.
    pub fn pack_bytes(&self) -> Vec<u8> {
        let mut bytes = farlink_collective::request_huge_pages(vec![0; self.get_size() as usize]);
        self.read_range(0, &mut bytes);
        bytes
    }

    /// Stores packed bytes in native byte order. Bytes beyond the buffer's size are ignored.
    pub fn unpack_bytes(&self, bytes: &[u8]) {
        self.store_range(0, bytes);
    }

    /// Like `unpack_bytes`, for the concatenation of `pieces`.
    pub fn unpack_pieces(&self, pieces: &[bytes::Bytes]) {
        let mut offset = 0;
        for piece in pieces {
            self.store_range(offset, piece);
            offset += piece.len() as u64;
        }
    }

    /// Returns a packed little-endian copy.
    pub fn pack_portable(&self) -> Vec<u8> {
        self.convert_portable(self.pack_bytes())
    }

    /// Stores packed little-endian bytes.
    pub fn unpack_portable(&self, bytes: Vec<u8>) {
        self.unpack_bytes(&self.convert_portable(bytes));
    }

    fn convert_portable(&self, mut bytes: Vec<u8>) -> Vec<u8> {
        if ByteOrder::NATIVE == ByteOrder::Big {
            self.layout.swap_bytes(0, &mut bytes);
        }
        bytes
    }

    fn locate_run(&self, displacement: i64) -> *mut u8 {
        self.address.to_word().wrapping_add_signed(displacement as isize) as *mut u8
    }

    fn locate_runs(&self, runs: Runs) -> Side {
        (self.locate_run(runs.start), runs.stride as isize)
    }

    /// Like `store_range`, for a part of a long message, which would only displace other data from the cache.
    fn stream_range(&self, offset: u64, source: &[u8]) {
        match self.find_contiguous_address().filter(|_| offset + source.len() as u64 <= self.get_size()) {
            Some(address) => {
                let start = (address + offset as usize) as *mut u8;
                // SAFETY: the range is part of the program's buffer, which nothing else accesses during the store.
                copy_to_cold_memory(unsafe { std::slice::from_raw_parts_mut(start, source.len()) }, source);
            }
            None => self.store_range(offset, source),
        }
    }

    fn store_range(&self, offset: u64, source: &[u8]) {
        let offset = offset.min(self.get_size());
        let length = (source.len() as u64).min(self.get_size() - offset);
        self.shape.visit_stores(offset, &source[..length as usize], self.converts_logicals, &mut |runs, packed| {
            let source = (packed.as_ptr().cast_mut(), runs.length as isize);
            // SAFETY: the runs are part of the program's buffer, and `packed` has their size.
            unsafe { copy_runs(source, self.locate_runs(runs), runs.length, runs.count) };
        });
    }
}

impl SendBuffer for Buffer {
    fn get_length(&self) -> u64 {
        self.get_size()
    }

    fn read_range(&self, offset: u64, destination: &mut [u8]) {
        let mut position = 0;
        self.shape.visit_runs(offset, destination.len() as u64, &mut |runs| {
            let packed = (destination[position..][..runs.get_size()].as_mut_ptr(), runs.length as isize);
            // SAFETY: the runs are part of the program's buffer, and `packed` has their size.
            unsafe { copy_runs(self.locate_runs(runs), packed, runs.length, runs.count) };
            position += runs.get_size();
        });
    }

    fn visit_range(&self, range: std::ops::Range<u64>, visit: &mut dyn FnMut(&[u8])) -> bool {
        let Some(address) = self.find_contiguous_address().filter(|_| range.end <= self.get_size()) else {
            return false;
        };
        let (start, length) = ((address + range.start as usize) as *const u8, (range.end - range.start) as usize);
        // SAFETY: `range` is part of the program's buffer, which nothing writes during the send.
        visit(unsafe { std::slice::from_raw_parts(start, length) });
        true
    }

    fn can_lend_memory(&self) -> bool {
        self.lend_memory().is_some()
    }

    fn lend_memory(&self) -> Option<usize> {
        self.is_lendable.then(|| self.find_contiguous_address())?
    }
}

impl farlink_collective::Memory for Buffer {
    fn get_length(&self) -> usize {
        self.get_size() as usize
    }

    fn read_range(&self, offset: usize, destination: &mut [u8]) {
        SendBuffer::read_range(self, offset as u64, destination);
    }

    fn write_range(&self, offset: usize, source: &[u8]) {
        self.stream_range(offset as u64, source);
    }

    fn is_plain(&self) -> bool {
        self.find_contiguous_address().is_some()
    }
}

/// In MPI, a receive consumes a message that is too long, and reports the truncation. So any length is accepted here.
impl ReceiveBuffer for Buffer {
    fn get_capacity(&self) -> u64 {
        u64::MAX
    }

    fn begin_message(&mut self, envelope: &Envelope) {
        self.set_source(envelope.source);
    }

    fn write_range(&mut self, offset: u64, source: &[u8]) {
        self.stream_range(offset, source);
    }

    fn find_memory(&self, length: u64) -> Option<usize> {
        self.lend_memory().filter(|_| length <= self.get_size())
    }

    fn share_buffer(&self) -> Option<Box<dyn ReceiveBuffer>> {
        self.find_contiguous_address().map(|_| Box::new(self.clone()) as _)
    }
}
