//! The predefined operations on the common predefined datatypes (MPI 4.0, sections 6.9.2 and 6.9.4).
//!
//! They do not call the native library, so the background thread can run them, and every site computes the same bits
//! whichever MPI it has.

use std::ffi::CStr;
use std::sync::LazyLock;

use rustc_hash::FxHashMap;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::abi::{Datatype, Op, find_predefined_handle};
use crate::native;

/// Computes `right = left ⊕ right` on packed elements.
pub type Kernel = fn(&[u8], &mut [u8]);

#[derive(Clone, Copy)]
enum Function {
    Max,
    Min,
    Sum,
    Product,
    LogicalAnd,
    BitwiseAnd,
    LogicalOr,
    BitwiseOr,
    LogicalXor,
    BitwiseXor,
    MinLocation,
    MaxLocation,
}

/// The kind of a datatype. Its width is the size that the native library reports.
#[derive(Clone, Copy)]
enum Kind {
    Signed,
    Unsigned,
    Logical,
    Byte,
    Float,
    Complex,
    /// An integer and an `int`.
    IndexedSigned,
    /// A floating-point number and an `int`.
    IndexedFloat,
    /// Two floating-point numbers, of which the second is an index.
    FloatPair,
}

/// Open MPI's object and MPICH's handle of each operation.
const FUNCTIONS: [(&CStr, u32, Function); 12] = [
    (c"ompi_mpi_op_max", 0x58000001, Function::Max),
    (c"ompi_mpi_op_min", 0x58000002, Function::Min),
    (c"ompi_mpi_op_sum", 0x58000003, Function::Sum),
    (c"ompi_mpi_op_prod", 0x58000004, Function::Product),
    (c"ompi_mpi_op_land", 0x58000005, Function::LogicalAnd),
    (c"ompi_mpi_op_band", 0x58000006, Function::BitwiseAnd),
    (c"ompi_mpi_op_lor", 0x58000007, Function::LogicalOr),
    (c"ompi_mpi_op_bor", 0x58000008, Function::BitwiseOr),
    (c"ompi_mpi_op_lxor", 0x58000009, Function::LogicalXor),
    (c"ompi_mpi_op_bxor", 0x5800000a, Function::BitwiseXor),
    (c"ompi_mpi_op_minloc", 0x5800000b, Function::MinLocation),
    (c"ompi_mpi_op_maxloc", 0x5800000c, Function::MaxLocation),
];

/// Open MPI's object and MPICH's handle of each datatype.
const KINDS: &[(&CStr, u32, Kind)] = &[
    (c"ompi_mpi_signed_char", 0x4c000118, Kind::Signed),
    (c"ompi_mpi_short", 0x4c000203, Kind::Signed),
    (c"ompi_mpi_int", 0x4c000405, Kind::Signed),
    (c"ompi_mpi_long", 0x4c000807, Kind::Signed),
    (c"ompi_mpi_long_long_int", 0x4c000809, Kind::Signed),
    (c"ompi_mpi_int8_t", 0x4c000137, Kind::Signed),
    (c"ompi_mpi_int16_t", 0x4c000238, Kind::Signed),
    (c"ompi_mpi_int32_t", 0x4c000439, Kind::Signed),
    (c"ompi_mpi_int64_t", 0x4c00083a, Kind::Signed),
    (c"ompi_mpi_aint", 0x4c000843, Kind::Signed),
    (c"ompi_mpi_offset", 0x4c000844, Kind::Signed),
    (c"ompi_mpi_count", 0x4c000845, Kind::Signed),
    (c"ompi_mpi_integer", 0x4c00041b, Kind::Signed),
    (c"ompi_mpi_integer1", 0x4c00012d, Kind::Signed),
    (c"ompi_mpi_integer2", 0x4c00022f, Kind::Signed),
    (c"ompi_mpi_integer4", 0x4c000430, Kind::Signed),
    (c"ompi_mpi_integer8", 0x4c000831, Kind::Signed),
    (c"ompi_mpi_unsigned_char", 0x4c000102, Kind::Unsigned),
    (c"ompi_mpi_unsigned_short", 0x4c000204, Kind::Unsigned),
    (c"ompi_mpi_unsigned", 0x4c000406, Kind::Unsigned),
    (c"ompi_mpi_unsigned_long", 0x4c000808, Kind::Unsigned),
    (c"ompi_mpi_unsigned_long_long", 0x4c000819, Kind::Unsigned),
    (c"ompi_mpi_uint8_t", 0x4c00013b, Kind::Unsigned),
    (c"ompi_mpi_uint16_t", 0x4c00023c, Kind::Unsigned),
    (c"ompi_mpi_uint32_t", 0x4c00043d, Kind::Unsigned),
    (c"ompi_mpi_uint64_t", 0x4c00083e, Kind::Unsigned),
    (c"ompi_mpi_c_bool", 0x4c00013f, Kind::Logical),
    (c"ompi_mpi_cxx_bool", 0x4c000133, Kind::Logical),
    (c"ompi_mpi_logical", 0x4c00041d, Kind::Logical),
    (c"ompi_mpi_byte", 0x4c00010d, Kind::Byte),
    (c"ompi_mpi_float", 0x4c00040a, Kind::Float),
    (c"ompi_mpi_double", 0x4c00080b, Kind::Float),
    (c"ompi_mpi_real", 0x4c00041c, Kind::Float),
    (c"ompi_mpi_real4", 0x4c000427, Kind::Float),
    (c"ompi_mpi_real8", 0x4c000829, Kind::Float),
    (c"ompi_mpi_dblprec", 0x4c00081f, Kind::Float),
    (c"ompi_mpi_c_float_complex", 0x4c000840, Kind::Complex),
    (c"ompi_mpi_c_double_complex", 0x4c001041, Kind::Complex),
    (c"ompi_mpi_cxx_cplex", 0x4c000834, Kind::Complex),
    (c"ompi_mpi_cxx_dblcplex", 0x4c001035, Kind::Complex),
    (c"ompi_mpi_cplex", 0x4c00081e, Kind::Complex),
    (c"ompi_mpi_dblcplex", 0x4c001022, Kind::Complex),
    (c"ompi_mpi_complex8", 0x4c000828, Kind::Complex),
    (c"ompi_mpi_complex16", 0x4c00102a, Kind::Complex),
    (c"ompi_mpi_short_int", 0x8c000003, Kind::IndexedSigned),
    (c"ompi_mpi_2int", 0x4c000816, Kind::IndexedSigned),
    (c"ompi_mpi_long_int", 0x8c000002, Kind::IndexedSigned),
    (c"ompi_mpi_2integer", 0x4c000820, Kind::IndexedSigned),
    (c"ompi_mpi_float_int", 0x8c000000, Kind::IndexedFloat),
    (c"ompi_mpi_double_int", 0x8c000001, Kind::IndexedFloat),
    (c"ompi_mpi_2real", 0x4c000821, Kind::FloatPair),
    (c"ompi_mpi_2dblprec", 0x4c001023, Kind::FloatPair),
];

static FUNCTION_TABLE: LazyLock<FxHashMap<usize, Function>> = LazyLock::new(|| resolve_handles(&FUNCTIONS).collect());
static KIND_TABLE: LazyLock<FxHashMap<usize, Kind>> = LazyLock::new(|| resolve_handles(KINDS).collect());

fn resolve_handles<T: Copy>(rows: &[(&CStr, u32, T)]) -> impl Iterator<Item = (usize, T)> {
    rows.iter().filter_map(|(object, handle, value)| Some((find_predefined_handle(object, *handle)?, *value)))
}

/// A value and its index, packed.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
struct Indexed<V, I>(V, I);

fn combine_elements<T: FromBytes + IntoBytes + Immutable>(left: &[u8], right: &mut [u8], combine: impl Fn(T, T) -> T) {
    let read_element = |bytes: &[u8]| T::read_from_bytes(bytes).expect("a chunk is one element");
    for (left, right) in left.chunks_exact(size_of::<T>()).zip(right.chunks_exact_mut(size_of::<T>())) {
        right.copy_from_slice(combine(read_element(left), read_element(right)).as_bytes());
    }
}

/// Returns the kernel of the arm that matches `$function`, on elements of `$type`.
macro_rules! select_kernel {
    ($function:expr, $type:ty, $($pattern:pat => $combine:expr,)*) => {
        match $function {
            $($pattern => Some(|left, right| combine_elements::<$type>(left, right, $combine)),)*
            _ => None,
        }
    };
}

macro_rules! select_integer_kernel {
    ($function:expr, $type:ty) => {
        select_kernel!($function, $type,
            Function::Max => Ord::max,
            Function::Min => Ord::min,
            Function::Sum => <$type>::wrapping_add,
            Function::Product => <$type>::wrapping_mul,
            Function::LogicalAnd => |left, right| (left != 0 && right != 0).into(),
            Function::LogicalOr => |left, right| (left != 0 || right != 0).into(),
            Function::LogicalXor => |left, right| ((left != 0) != (right != 0)).into(),
            Function::BitwiseAnd => |left, right| left & right,
            Function::BitwiseOr => |left, right| left | right,
            Function::BitwiseXor => |left, right| left ^ right,
        )
    };
}

/// A NaN operand of `MPI_MAX` or `MPI_MIN` gives NaN, whichever rank it comes from.
macro_rules! select_float_kernel {
    ($function:expr, $type:ty) => {
        select_kernel!($function, $type,
            Function::Max => |left, right| if right > left || right.is_nan() { right } else { left },
            Function::Min => |left, right| if right < left || right.is_nan() { right } else { left },
            Function::Sum => |left, right| left + right,
            Function::Product => |left, right| left * right,
        )
    };
}

macro_rules! select_complex_kernel {
    ($function:expr, $type:ty) => {
        select_kernel!($function, [$type; 2],
            Function::Sum => |left, right| [left[0] + right[0], left[1] + right[1]],
            Function::Product => |left, right| {
                [left[0] * right[0] - left[1] * right[1], left[0] * right[1] + left[1] * right[0]]
            },
        )
    };
}

/// Of equal values, the lower index is selected.
macro_rules! select_location_kernel {
    ($function:expr, $value:ty, $index:ty) => {
        select_kernel!($function, Indexed<$value, $index>,
            Function::MinLocation => |left, right| if (right.0, right.1) < (left.0, left.1) { right } else { left },
            Function::MaxLocation => |left, right| if (left.0, right.1) < (right.0, left.1) { right } else { left },
        )
    };
}

/// Returns `None` if the native library must apply `op`, or reject it.
pub fn find_kernel(op: Op, datatype: Datatype) -> Option<Kernel> {
    let (function, kind) = (*FUNCTION_TABLE.get(&op.0)?, *KIND_TABLE.get(&datatype.0)?);
    let is_logical = matches!(function, Function::LogicalAnd | Function::LogicalOr | Function::LogicalXor);
    let is_bitwise = matches!(function, Function::BitwiseAnd | Function::BitwiseOr | Function::BitwiseXor);
    match (kind, native::get_type_size(datatype).ok()?) {
        (Kind::Logical, _) if !is_logical => None,
        (Kind::Byte, _) if !is_bitwise => None,
        (Kind::Signed, 1) => select_integer_kernel!(function, i8),
        (Kind::Signed, 2) => select_integer_kernel!(function, i16),
        (Kind::Signed, 4) => select_integer_kernel!(function, i32),
        (Kind::Signed, 8) => select_integer_kernel!(function, i64),
        (Kind::Unsigned | Kind::Logical | Kind::Byte, 1) => select_integer_kernel!(function, u8),
        (Kind::Unsigned, 2) => select_integer_kernel!(function, u16),
        (Kind::Unsigned | Kind::Logical, 4) => select_integer_kernel!(function, u32),
        (Kind::Unsigned | Kind::Logical, 8) => select_integer_kernel!(function, u64),
        (Kind::Float, 4) => select_float_kernel!(function, f32),
        (Kind::Float, 8) => select_float_kernel!(function, f64),
        (Kind::Complex, 8) => select_complex_kernel!(function, f32),
        (Kind::Complex, 16) => select_complex_kernel!(function, f64),
        (Kind::IndexedSigned, 6) => select_location_kernel!(function, i16, i32),
        (Kind::IndexedSigned, 8) => select_location_kernel!(function, i32, i32),
        (Kind::IndexedSigned, 12) => select_location_kernel!(function, i64, i32),
        (Kind::IndexedFloat, 8) => select_location_kernel!(function, f32, i32),
        (Kind::IndexedFloat, 12) => select_location_kernel!(function, f64, i32),
        (Kind::FloatPair, 8) => select_location_kernel!(function, f32, f32),
        (Kind::FloatPair, 16) => select_location_kernel!(function, f64, f64),
        _ => None,
    }
}
