//! Applies an `MPI_Op` to packed elements.

pub mod kernel;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use farlink_proto::SendBuffer;
use memmap2::{MmapMut, MmapOptions};

use self::kernel::{Kernel, find_kernel, is_predefined};
use super::datatype::{Buffer, TypeMap, get_type_map};
use crate::abi::error::{Error, Result};
use crate::abi::native::{self, Variable, declare_functions};
use crate::abi::{Address, Comm, Datatype, ErrorClass, Op};
use crate::state::handle_table::HandleTable;
use crate::state::session::get_session;

declare_functions! {
    fn reduce_local = Reduce_local(left: Address, right: Address, count: i32, datatype: Datatype, op: Op);
    fn reduce_to_all = Allreduce(input: Address, output: Address, count: i32, datatype: Datatype, op: Op, comm: Comm);
    fn test_commutative = Op_commutative(op: Op) -> (flag: i32);
    fn free_op = Op_free(op: &mut Variable<Op>);
    fn get_true_extent = Type_get_true_extent_x(datatype: Datatype) -> (lower_bound: i64, extent: i64);
    fn create_contiguous_type = Type_contiguous(count: i32, datatype: Datatype) -> (created: Datatype);
}

/// The most elements of one `MPI_Reduce_local` call, whose count is an `int`.
const MAX_BATCH_COUNT: usize = 1 << 30;

/// An operation on one datatype.
pub enum Operator {
    /// A predefined operation on a common type, which any thread can compute.
    Kernel(Kernel),
    /// Any other. It runs in the native library, on a thread of the program.
    Native(NativeOperator),
    /// A predefined operation that this site's library rejects with this error, and that another site's may accept. The
    /// call must still run, or its messages at that site would match the next call of this one.
    Rejected(Error),
}

pub struct NativeOperator {
    op: Arc<RetainedOp>,
    is_commutative: bool,
    datatype: Datatype,
    /// A type derived from `datatype`. It keeps that handle valid if the program frees it before the call completes.
    derived_type: Datatype,
    map: Arc<TypeMap>,
    /// See `compute_accessible_range`.
    accessible_range: Range<i64>,
}

/// An operation that collectives use. If the program frees it meanwhile, the last of them frees it natively.
struct RetainedOp {
    handle: Op,
    is_freed: AtomicBool,
}

static RETAINED_OPS: HandleTable<Op, Weak<RetainedOp>> = HandleTable::new();

/// Returns whether a pending reduction retains `op`. The end of the last one then frees it.
pub fn defer_operation_free(op: Op) -> bool {
    let retained = RETAINED_OPS.find_value(op).and_then(|retained| retained.upgrade());
    retained.inspect(|retained| retained.is_freed.store(true, Ordering::Relaxed)).is_some()
}

impl Operator {
    pub fn new(op: Op, datatype: Datatype) -> Result<Self> {
        if let Some(kernel) = find_kernel(op, datatype) {
            return Ok(Self::Kernel(kernel));
        }
        match validate_operation(op, datatype) {
            Err(error) if is_predefined(op) && get_session().get_agreement().libraries_differ => {
                return Ok(Self::Rejected(error));
            }
            result => result?,
        }
        Ok(Self::Native(NativeOperator {
            is_commutative: test_commutative(op)? != 0,
            map: get_type_map(datatype)?,
            accessible_range: compute_accessible_range(datatype)?,
            derived_type: create_contiguous_type(1, datatype)?,
            op: retain_op(op),
            datatype,
        }))
    }

    pub fn get_kernel(&self) -> Option<Kernel> {
        if let Self::Kernel(kernel) = self { Some(*kernel) } else { None }
    }

    pub fn is_commutative(&self) -> bool {
        !matches!(self, Self::Native(NativeOperator { is_commutative: false, .. }))
    }

    /// Computes `right = left ⊕ right`.
    pub fn combine_elements(&self, left: &[u8], right: &mut [u8]) {
        match self {
            Self::Kernel(kernel) => kernel(left, right),
            Self::Rejected(_) => unreachable!("a rejected call has no operands"),
            Self::Native(operator) => {
                let batch_length = (operator.map.shape.get_size() as usize).saturating_mul(MAX_BATCH_COUNT);
                for (left, right) in left.chunks(batch_length).zip(right.chunks_mut(batch_length)) {
                    operator.combine_batch(left, right);
                }
            }
        }
    }
}

/// Returns the displacements in an element that a user function may access: it may assign whole C structs, of which
/// the datatype omits fields.
fn compute_accessible_range(datatype: Datatype) -> Result<Range<i64>> {
    /// A bound that is further from the data, as with absolute addresses, is not that of a struct.
    const MAX_GAP: i64 = 1 << 26;
    let ((start, length), (lower_bound, extent)) = (get_true_extent(datatype)?, native::get_type_extent(datatype)?);
    // The bounds of an empty datatype are arbitrary.
    let (end, upper_bound) = (start.saturating_add(length), lower_bound.saturating_add(extent));
    Ok(lower_bound.clamp(start.saturating_sub(MAX_GAP), start)..upper_bound.clamp(end, end.saturating_add(MAX_GAP)))
}

/// Zeroed memory for an operand in its datatype's layout.
enum OperandStorage {
    Allocated(Vec<u128>),
    /// It reserves no memory, because absolute addresses can be terabytes apart.
    Mapped(MmapMut),
}

impl OperandStorage {
    fn new(length: usize) -> Self {
        const MIN_MAPPED_LENGTH: usize = 1 << 30;
        match (length >= MIN_MAPPED_LENGTH).then(|| MmapOptions::new().len(length).no_reserve_swap().map_anon()) {
            Some(Ok(mapping)) => Self::Mapped(mapping),
            // The allocator reports a lack of memory.
            _ => Self::Allocated(vec![0; length.div_ceil(size_of::<u128>())]),
        }
    }

    fn get_address(&mut self) -> Address {
        match self {
            Self::Allocated(words) => Address::from_mutable(&mut words[..]),
            Self::Mapped(mapping) => Address::from_mutable(&mut mapping[..]),
        }
    }
}

impl NativeOperator {
    /// The function expects the datatype's own memory layout, so the operands are unpacked to temporary storage.
    #[allow(unsafe_code)]
    fn combine_batch(&self, left: &[u8], right: &mut [u8]) {
        const ALIGNMENT: i64 = align_of::<u128>() as i64;
        let count = left.len() / self.map.shape.get_size() as usize;
        let last_displacement = (count as i64 - 1) * self.map.extent;
        let start = (self.accessible_range.start + last_displacement.min(0)).div_euclid(ALIGNMENT) * ALIGNMENT;
        // The trailing padding of a C struct may exceed the extent.
        let end = self.accessible_range.end + last_displacement.max(0) + ALIGNMENT;
        let mut storage = [(); 2].map(|()| OperandStorage::new((end - start) as usize));
        let addresses = storage.each_mut().map(|storage| storage.get_address().add_offset(-start as isize));
        // SAFETY: `storage` spans the accessible ranges of `count` elements, and outlives the buffers.
        let [left_buffer, right_buffer] =
            addresses.map(|address| unsafe { Buffer::from_type_map(address, count, &self.map) });
        left_buffer.unpack_bytes(left);
        right_buffer.unpack_bytes(right);
        reduce_local(addresses[0], addresses[1], count as i32, self.datatype, self.op.handle)
            .expect("the constructor validated the operation and the datatype");
        right_buffer.read_range(0, right);
    }
}

impl Drop for NativeOperator {
    fn drop(&mut self) {
        // The native library has already passed any error to the error handler.
        let _ = native::release_type(self.derived_type);
    }
}

impl Drop for RetainedOp {
    fn drop(&mut self) {
        RETAINED_OPS.update(|entries| entries.retain(|_, retained| retained.strong_count() > 0));
        if *self.is_freed.get_mut() {
            let _ = free_op(&mut Variable::new(self.handle));
        }
    }
}

/// Asks the native library whether `op` is defined for `datatype`.
///
/// It reduces nothing on a private communicator, because `MPI_Reduce_local` would invoke the wrong error handler.
fn validate_operation(op: Op, datatype: Datatype) -> Result<()> {
    let comm = get_session().validation_comm.lock();
    let operands = [0u8; 2];
    let [input, output] = operands.each_ref().map(Address::from_reference);
    reduce_to_all(input, output, 0, datatype, op, *comm)
        .map_err(|_| Error::new(ErrorClass::Operation, "op is not defined for datatype, or datatype is not committed"))
}

fn retain_op(handle: Op) -> Arc<RetainedOp> {
    RETAINED_OPS.update(|entries| {
        entries.get(&handle).and_then(Weak::upgrade).unwrap_or_else(|| {
            let retained = Arc::new(RetainedOp { handle, is_freed: false.into() });
            entries.insert(handle, Arc::downgrade(&retained));
            retained
        })
    })
}
