//! The three ways in which MPI describes one block of a buffer for each peer.

use crate::abi::error::{Error, Result};
use crate::abi::{Address, Count, Counts, Datatype, ErrorClass, Slot, get_abi};
use crate::objects::communicator::Communicator;
use crate::objects::datatype::{Buffer, get_type_map};

/// The arguments that describe blocks. They are read only where they are significant.
#[derive(Clone, Copy)]
pub enum Blocks<'a> {
    /// Consecutive blocks with one count.
    Uniform(Address, Count, Datatype),
    /// Counts, and displacements in elements: the `v` functions.
    Varying(Address, Counts<'a>, Counts<'a>, Datatype),
    /// Counts, displacements in bytes, and datatypes: the `w` functions.
    Typed(Address, Counts<'a>, Counts<'a>, Slot<'a, Datatype>),
}

impl Blocks<'_> {
    pub fn is_in_place(self) -> bool {
        let (Self::Uniform(address, ..) | Self::Varying(address, ..) | Self::Typed(address, ..)) = self;
        address == get_abi().in_place
    }

    pub fn list_buffers(self, communicator: &Communicator) -> Result<Vec<Buffer>> {
        (0..communicator.get_peers().get_size()).map(|index| self.create_buffer(communicator, index)).collect()
    }

    #[allow(unsafe_code)]
    pub fn create_buffer(self, communicator: &Communicator, index: usize) -> Result<Buffer> {
        if self.is_in_place() {
            return Err(Error::new(ErrorClass::Buffer, "MPI_IN_PLACE is not valid for this buffer at this process"));
        }
        let count = match self {
            Self::Uniform(_, count, _) => count.0,
            Self::Varying(_, counts, ..) | Self::Typed(_, counts, ..) => counts.read_at(index)?,
        };
        if count == 0 {
            // Programs pass MPI_DATATYPE_NULL for empty blocks.
            return create_empty_buffer();
        }
        let scale =
            |element_index: i64, datatype| Ok::<_, Error>(element_index.wrapping_mul(get_type_map(datatype)?.extent));
        let (address, offset, datatype) = match self {
            Self::Uniform(address, _, datatype) => {
                (address, scale(count.wrapping_mul(index as i64), datatype)?, datatype)
            }
            Self::Varying(address, _, offsets, datatype) => {
                (address, scale(offsets.read_at(index)?, datatype)?, datatype)
            }
            Self::Typed(address, _, offsets, datatypes) => {
                (address, offsets.read_at(index)?, datatypes.read_at(index)?)
            }
        };
        // SAFETY: the block is part of a buffer argument of the call.
        let buffer = unsafe { Buffer::new(address.add_offset(offset as isize), count, datatype) }?;
        buffer.check_members(communicator).map(|()| buffer)
    }
}

pub fn create_empty_buffer() -> Result<Buffer> {
    Ok(Buffer::create_empty())
}

/// Rejects an input that is also the output, as MPICH does. Open MPI accepts most such calls, and programs rely on it.
pub fn check_aliasing(communicator: &Communicator, input: &Buffer, output: &Buffer) -> Result<()> {
    let is_aliased =
        input.find_contiguous_address().is_some_and(|address| Some(address) == output.find_contiguous_address());
    if is_aliased && communicator.remote_group.is_none() && !get_abi().is_open_mpi {
        return Err(Error::new(ErrorClass::Buffer, "sendbuf and recvbuf are the same memory; use MPI_IN_PLACE"));
    }
    Ok(())
}
