//! The constants of `mpi.h` in the three ABIs.
#![allow(unsafe_code)]

use std::ffi::CStr;
use std::sync::LazyLock;

use rustc_hash::FxHashMap;

use super::native::find_world_attribute;
use super::predefined::{Predefined, list_type_indexes};
use super::value::{Address, Comm, Datatype, ErrorHandler, GroupHandle, Info, Message, Op, Request};
use crate::loader::{Family, LIBRARY, find_symbol};

/// The constants that Farlink uses. The field names follow `mpi.h`.
pub struct Abi {
    pub family: Family,
    /// Whether the implementation is Open MPI, under any ABI.
    pub is_open_mpi: bool,
    pub comm_world: Comm,
    pub comm_self: Comm,
    pub comm_null: Comm,
    pub group_null: GroupHandle,
    pub request_null: Request,
    pub message_null: Message,
    pub datatype_null: Datatype,
    pub byte: Datatype,
    pub packed: Datatype,
    pub integer: Datatype,
    pub op_null: Op,
    pub info_env: Info,
    pub errors_are_fatal: ErrorHandler,
    errors_return: ErrorHandler,
    pub any_source: i32,
    pub any_tag: i32,
    pub proc_null: i32,
    pub root: i32,
    pub undefined: i32,
    pub in_place: Address,
    pub status_ignore: usize,
    pub thread_multiple: i32,
    pub order_c: i32,
    pub distribute_block: i32,
    pub distribute_cyclic: i32,
    pub distribute_default_argument: i32,
    /// `MPI_IDENT`, which `MPI_CONGRUENT`, `MPI_SIMILAR` and `MPI_UNEQUAL` follow.
    pub identical: i32,
    /// `MPI_CART`, `MPI_GRAPH` and `MPI_DIST_GRAPH`.
    pub topology_kinds: [i32; 3],
    /// The later `MPI_COMM_TYPE_` constants select by file system, network or process set.
    pub last_hardware_split_type: i32,
    attribute_keys: [i32; 4],
    /// The index in `NAMED_TYPES` of each predefined datatype.
    pub type_indexes: FxHashMap<Datatype, usize>,
}

impl Abi {
    pub(super) fn new(family: Family, is_open_mpi: bool) -> Self {
        let get_handle = |object: &'static CStr, mpich: u32, standard: u32| {
            let handle = Predefined(object, mpich, standard).find_handle(family);
            handle.unwrap_or_else(|| panic!("Open MPI does not export {object:?}"))
        };
        Self {
            family,
            is_open_mpi,
            comm_world: Comm(get_handle(c"ompi_mpi_comm_world", 0x44000000, 0x101)),
            comm_self: Comm(get_handle(c"ompi_mpi_comm_self", 0x44000001, 0x102)),
            comm_null: Comm(get_handle(c"ompi_mpi_comm_null", 0x04000000, 0x100)),
            group_null: GroupHandle(get_handle(c"ompi_mpi_group_null", 0x08000000, 0x108)),
            request_null: Request(get_handle(c"ompi_request_null", 0x2c000000, 0x180)),
            message_null: Message(get_handle(c"ompi_message_null", 0x2c000000, 0x128)),
            datatype_null: Datatype(get_handle(c"ompi_mpi_datatype_null", 0x0c000000, 0x200)),
            byte: Datatype(get_handle(c"ompi_mpi_byte", 0x4c00010d, 0x247)),
            packed: Datatype(get_handle(c"ompi_mpi_packed", 0x4c00010f, 0x207)),
            integer: Datatype(get_handle(c"ompi_mpi_integer", 0x4c00041b, 0x219)),
            op_null: Op(get_handle(c"ompi_mpi_op_null", 0x18000000, 0x20)),
            info_env: Info(get_handle(c"ompi_mpi_info_env", 0x5c000001, 0x131)),
            errors_are_fatal: ErrorHandler(get_handle(c"ompi_mpi_errors_are_fatal", 0x54000000, 0x141)),
            errors_return: ErrorHandler(get_handle(c"ompi_mpi_errors_return", 0x54000001, 0x143)),
            any_source: family.select_value(-1, -2, -1),
            any_tag: family.select_value(-1, -1, -2),
            proc_null: family.select_value(-2, -1, -3),
            root: family.select_value(-4, -3, -4),
            undefined: -32766,
            in_place: Address::NULL.add_offset(family.select_value(1, -1, 1)),
            status_ignore: family.select_value(0, 1, 0),
            thread_multiple: family.select_value(3, 3, 4096),
            order_c: family.select_value(0, 56, 12),
            distribute_block: family.select_value(0, 121, 17),
            distribute_cyclic: family.select_value(1, 122, 18),
            distribute_default_argument: family.select_value(-1, -49767, 19),
            identical: family.select_value(0, 0, 201),
            topology_kinds: family.select_value([1, 2, 3], [2, 1, 3], [211, 212, 213]),
            last_hardware_split_type: family.select_value(i32::MAX, 3, 223),
            attribute_keys: family.select_value(
                [0, 3, 4, 6],
                [0x64400001, 0x64400007, 0x6440000d, 0x64400009],
                [501, 504, 505, 507],
            ),
            type_indexes: list_type_indexes(family),
        }
    }

    /// Returns `MPI_ERRORS_RETURN`. MPI must be initialized.
    pub fn get_errors_return(&self) -> ErrorHandler {
        if self.has_draft_constants() { ErrorHandler(0x142) } else { self.errors_return }
    }

    /// Returns the keys of `MPI_TAG_UB`, `MPI_WTIME_IS_GLOBAL`, `MPI_APPNUM` and `MPI_UNIVERSE_SIZE`. MPI must be
    /// initialized.
    pub fn get_attribute_keys(&self) -> [i32; 4] {
        if self.has_draft_constants() { [501, 504, 506, 505] } else { self.attribute_keys }
    }

    /// Intel MPI 2021.18 reports version 1.0 of the standard ABI, but numbers error handlers and attributes otherwise.
    /// There the key of `MPI_LASTUSEDCODE`, whose value is at least `MPI_ERR_LASTCODE`, is that of `MPI_APPNUM`.
    fn has_draft_constants(&self) -> bool {
        const LAST_USED_CODE_KEY: i32 = 506;
        const LAST_ERROR_CODE: i32 = 0x3fff;
        static IS_DRAFT: LazyLock<bool> =
            LazyLock::new(|| !matches!(find_world_attribute(LAST_USED_CODE_KEY), Ok(Some(LAST_ERROR_CODE..))));
        self.family == Family::Standard && *IS_DRAFT
    }

    /// Returns whether a handle is a pointer, and not an `int`.
    #[inline(always)]
    pub fn has_pointer_handles(&self) -> bool {
        self.family != Family::Mpich
    }
}

/// The `MPI_ERR_*` classes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ErrorClass {
    Buffer,
    Count,
    Type,
    Tag,
    Comm,
    Rank,
    Request,
    Root,
    Group,
    Operation,
    Topology,
    Dimensions,
    Argument,
    Truncate,
    Other,
    InStatus,
    Pending,
    Unsupported,
    /// `MPI_ERR_BUFFER` as a refusal.
    UnsupportedBuffer,
    /// `MPI_ERR_TYPE` as a refusal.
    UnsupportedType,
}

impl ErrorClass {
    pub fn get_code(self) -> i32 {
        let (open_mpi, mpich, standard) = match self {
            Self::Buffer | Self::UnsupportedBuffer => (1, 1, 1),
            Self::Count => (2, 2, 2),
            Self::Type | Self::UnsupportedType => (3, 3, 3),
            Self::Tag => (4, 4, 4),
            Self::Comm => (5, 5, 5),
            Self::Rank => (6, 6, 6),
            Self::Request => (7, 19, 7),
            Self::Root => (8, 7, 8),
            Self::Group => (9, 8, 9),
            Self::Operation => (10, 9, 10),
            Self::Topology => (11, 10, 11),
            Self::Dimensions => (12, 11, 12),
            Self::Argument => (13, 12, 13),
            Self::Truncate => (15, 14, 15),
            Self::Other => (16, 15, 16),
            Self::InStatus => (18, 17, 19),
            Self::Pending => (19, 18, 18),
            Self::Unsupported => (52, 44, 55),
        };
        get_abi().family.select_value(open_mpi, mpich, standard)
    }

    /// Returns whether the call is valid natively, and only Farlink cannot serve it.
    pub fn is_refusal(self) -> bool {
        matches!(self, Self::Unsupported | Self::UnsupportedBuffer | Self::UnsupportedType)
    }
}

/// The `MPI_COMBINER_*` constants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Combiner {
    Named,
    Duplicate,
    Contiguous,
    Vector,
    ByteVector,
    Indexed,
    ByteIndexed,
    IndexedBlock,
    Struct,
    Subarray,
    DistributedArray,
    FortranReal,
    FortranComplex,
    FortranInteger,
    Resized,
    ByteIndexedBlock,
}

impl Combiner {
    pub fn from_code(code: i32) -> Option<Self> {
        use Combiner::*;
        // The order of Open MPI and MPICH. A repeated entry stands for the removed `_INTEGER` variant.
        #[rustfmt::skip]
        const ORDER: [Combiner; 19] = [
            Named, Duplicate, Contiguous, Vector, ByteVector, ByteVector, Indexed, ByteIndexed, ByteIndexed,
            IndexedBlock, Struct, Struct, Subarray, DistributedArray, FortranReal, FortranComplex, FortranInteger,
            Resized, ByteIndexedBlock,
        ];
        #[rustfmt::skip]
        const STANDARD_ORDER: [Combiner; 16] = [
            Named, Duplicate, Contiguous, Vector, ByteVector, Indexed, ByteIndexed, IndexedBlock, ByteIndexedBlock,
            Struct, Subarray, DistributedArray, FortranReal, FortranComplex, FortranInteger, Resized,
        ];
        let (first_code, order) = get_abi().family.select_value((0, &ORDER[..]), (1, &ORDER), (101, &STANDARD_ORDER));
        order.get(usize::try_from(code - first_code).ok()?).copied()
    }
}

static ABI: LazyLock<Abi> =
    LazyLock::new(|| Abi::new(LIBRARY.family, find_symbol(c"opal_progress_register").is_some()));

/// Returns the constants of the native library.
#[inline]
pub fn get_abi() -> &'static Abi {
    &ABI
}

/// Returns `MPI_UNWEIGHTED`, which is a variable in the MPICH ABI and a constant in the others.
pub fn get_unweighted_address() -> usize {
    get_abi().family.select_value(Some(2), None, Some(10)).unwrap_or_else(|| {
        let variable = find_symbol(c"MPI_UNWEIGHTED").expect("MPICH exports MPI_UNWEIGHTED");
        // SAFETY: the variable is an `int *const`.
        unsafe { *(variable as *const usize) }
    })
}
