//! The constants of `mpi.h` in the Open MPI and MPICH ABIs.

use std::ffi::CStr;

use rustc_hash::FxHashMap;

use super::{Address, Comm, Datatype, ErrorHandler, GroupHandle, Message, Op, Request, get_abi};

/// The constants that Farlink uses. The field names follow `mpi.h`.
pub struct Abi {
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
    pub op_null: Op,
    pub errors_are_fatal: ErrorHandler,
    pub errors_return: ErrorHandler,
    pub any_source: i32,
    pub any_tag: i32,
    pub proc_null: i32,
    pub root: i32,
    pub undefined: i32,
    pub in_place: Address,
    pub status_ignore: usize,
    pub order_c: i32,
    pub distribute_block: i32,
    pub distribute_cyclic: i32,
    /// The keys of `MPI_TAG_UB`, `MPI_WTIME_IS_GLOBAL`, `MPI_APPNUM` and `MPI_UNIVERSE_SIZE`.
    pub attribute_keys: [i32; 4],
    /// The predefined datatypes that are not one integer or IEEE number of their size.
    pub primitives: FxHashMap<Datatype, Primitive>,
}

/// The structure of a predefined datatype.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Primitive {
    /// One number.
    Scalar,
    /// Two numbers of the same type.
    Pair,
    /// A number and an `int`, with the padding of a C struct.
    Indexed,
    /// The same three with `long double`, whose format depends on the processor.
    LongScalar,
    LongPair,
    LongIndexed,
}

/// Open MPI's object and MPICH's handle of each datatype in `Abi::primitives`.
const PRIMITIVES: [(&CStr, u32, Primitive); 23] = [
    (c"ompi_mpi_2int", 0x4c000816, Primitive::Pair),
    (c"ompi_mpi_2integer", 0x4c000820, Primitive::Pair),
    (c"ompi_mpi_2real", 0x4c000821, Primitive::Pair),
    (c"ompi_mpi_2dblprec", 0x4c001023, Primitive::Pair),
    (c"ompi_mpi_cplex", 0x4c00081e, Primitive::Pair),
    (c"ompi_mpi_dblcplex", 0x4c001022, Primitive::Pair),
    (c"ompi_mpi_complex8", 0x4c000828, Primitive::Pair),
    (c"ompi_mpi_complex16", 0x4c00102a, Primitive::Pair),
    (c"ompi_mpi_complex32", 0x4c00202c, Primitive::Pair),
    (c"ompi_mpi_c_complex", 0x4c000840, Primitive::Pair),
    (c"ompi_mpi_c_float_complex", 0x4c000840, Primitive::Pair),
    (c"ompi_mpi_c_double_complex", 0x4c001041, Primitive::Pair),
    (c"ompi_mpi_cxx_cplex", 0x4c000834, Primitive::Pair),
    (c"ompi_mpi_cxx_dblcplex", 0x4c001035, Primitive::Pair),
    (c"ompi_mpi_float_int", 0x8c000000, Primitive::Indexed),
    (c"ompi_mpi_double_int", 0x8c000001, Primitive::Indexed),
    (c"ompi_mpi_long_int", 0x8c000002, Primitive::Indexed),
    (c"ompi_mpi_short_int", 0x8c000003, Primitive::Indexed),
    (c"ompi_mpi_long_double", 0x4c00100c, Primitive::LongScalar),
    (c"ompi_mpi_c_long_double_complex", 0x4c002042, Primitive::LongPair),
    (c"ompi_mpi_cxx_ldblcplex", 0x4c002036, Primitive::LongPair),
    (c"ompi_mpi_ldblcplex", 0x4c002036, Primitive::LongPair),
    (c"ompi_mpi_longdbl_int", 0x8c000004, Primitive::LongIndexed),
];

impl Abi {
    /// Open MPI's predefined handles are the addresses of objects, which `find_object` returns.
    pub(super) fn describe_open_mpi(find_object: fn(&CStr) -> Option<usize>) -> Self {
        let get_object = |name: &CStr| find_object(name).unwrap_or_else(|| panic!("Open MPI does not export {name:?}"));
        Self {
            is_open_mpi: true,
            comm_world: Comm(get_object(c"ompi_mpi_comm_world")),
            comm_self: Comm(get_object(c"ompi_mpi_comm_self")),
            comm_null: Comm(get_object(c"ompi_mpi_comm_null")),
            group_null: GroupHandle(get_object(c"ompi_mpi_group_null")),
            request_null: Request(get_object(c"ompi_request_null")),
            message_null: Message(get_object(c"ompi_message_null")),
            datatype_null: Datatype(get_object(c"ompi_mpi_datatype_null")),
            byte: Datatype(get_object(c"ompi_mpi_byte")),
            packed: Datatype(get_object(c"ompi_mpi_packed")),
            op_null: Op(get_object(c"ompi_mpi_op_null")),
            errors_are_fatal: ErrorHandler(get_object(c"ompi_mpi_errors_are_fatal")),
            errors_return: ErrorHandler(get_object(c"ompi_mpi_errors_return")),
            any_source: -1,
            any_tag: -1,
            proc_null: -2,
            root: -4,
            undefined: -32766,
            in_place: Address(1),
            status_ignore: 0,
            order_c: 0,
            distribute_block: 0,
            distribute_cyclic: 1,
            attribute_keys: [0, 3, 4, 6],
            primitives: PRIMITIVES.iter().filter_map(|row| Some((Datatype(find_object(row.0)?), row.2))).collect(),
        }
    }

    pub(super) fn describe_mpich() -> Self {
        Self {
            is_open_mpi: false,
            comm_world: Comm(0x44000000),
            comm_self: Comm(0x44000001),
            comm_null: Comm(0x04000000),
            group_null: GroupHandle(0x08000000),
            request_null: Request(0x2c000000),
            message_null: Message(0x2c000000),
            datatype_null: Datatype(0x0c000000),
            byte: Datatype(0x4c00010d),
            packed: Datatype(0x4c00010f),
            op_null: Op(0x18000000),
            errors_are_fatal: ErrorHandler(0x54000000),
            errors_return: ErrorHandler(0x54000001),
            any_source: -2,
            any_tag: -1,
            proc_null: -1,
            root: -3,
            undefined: -32766,
            in_place: Address(usize::MAX),
            status_ignore: 1,
            order_c: 56,
            distribute_block: 121,
            distribute_cyclic: 122,
            attribute_keys: [0x64400001, 0x64400007, 0x6440000d, 0x64400009],
            primitives: PRIMITIVES.iter().map(|row| (Datatype(row.1 as usize), row.2)).collect(),
        }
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
}

impl ErrorClass {
    pub fn get_code(self) -> i32 {
        let (open_mpi, mpich) = match self {
            Self::Buffer => (1, 1),
            Self::Count => (2, 2),
            Self::Type => (3, 3),
            Self::Tag => (4, 4),
            Self::Comm => (5, 5),
            Self::Rank => (6, 6),
            Self::Request => (7, 19),
            Self::Root => (8, 7),
            Self::Group => (9, 8),
            Self::Operation => (10, 9),
            Self::Topology => (11, 10),
            Self::Dimensions => (12, 11),
            Self::Argument => (13, 12),
            Self::Truncate => (15, 14),
            Self::Other => (16, 15),
            Self::InStatus => (18, 17),
            Self::Pending => (19, 18),
            Self::Unsupported => (52, 44),
        };
        if get_abi().is_open_mpi { open_mpi } else { mpich }
    }
}

/// The `MPI_COMBINER_*` constants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
        // The order is the same in both ABIs. A repeated entry stands for the removed `_INTEGER` variant.
        #[rustfmt::skip]
        const ORDER: [Combiner; 19] = [
            Named, Duplicate, Contiguous, Vector, ByteVector, ByteVector, Indexed, ByteIndexed, ByteIndexed,
            IndexedBlock, Struct, Struct, Subarray, DistributedArray, FortranReal, FortranComplex, FortranInteger,
            Resized, ByteIndexedBlock,
        ];
        ORDER.get(usize::try_from(code - i32::from(!get_abi().is_open_mpi)).ok()?).copied()
    }
}
