//! The predefined operations on the common predefined datatypes (MPI 4.0, sections 6.9.2 and 6.9.4).
//!
//! They do not call the native library, so the background thread can run them, and every site computes the same bits
//! whichever MPI it has.

use std::ops::{Add, BitAnd, BitOr, BitXor, Mul};
use std::sync::LazyLock;

use farlink_collective::PortableFloat;
use rustc_hash::FxHashMap;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::abi::{Combiner, Datatype, NAMED_TYPES, Op, Predefined, Primitive, get_abi, native};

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

const FUNCTIONS: [(Predefined, Function); 12] = [
    (Predefined(c"ompi_mpi_op_max", 0x58000001, 0x23), Function::Max),
    (Predefined(c"ompi_mpi_op_min", 0x58000002, 0x22), Function::Min),
    (Predefined(c"ompi_mpi_op_sum", 0x58000003, 0x21), Function::Sum),
    (Predefined(c"ompi_mpi_op_prod", 0x58000004, 0x24), Function::Product),
    (Predefined(c"ompi_mpi_op_land", 0x58000005, 0x30), Function::LogicalAnd),
    (Predefined(c"ompi_mpi_op_band", 0x58000006, 0x28), Function::BitwiseAnd),
    (Predefined(c"ompi_mpi_op_lor", 0x58000007, 0x31), Function::LogicalOr),
    (Predefined(c"ompi_mpi_op_bor", 0x58000008, 0x29), Function::BitwiseOr),
    (Predefined(c"ompi_mpi_op_lxor", 0x58000009, 0x32), Function::LogicalXor),
    (Predefined(c"ompi_mpi_op_bxor", 0x5800000a, 0x2a), Function::BitwiseXor),
    (Predefined(c"ompi_mpi_op_minloc", 0x5800000b, 0x38), Function::MinLocation),
    (Predefined(c"ompi_mpi_op_maxloc", 0x5800000c, 0x39), Function::MaxLocation),
];

static FUNCTION_TABLE: LazyLock<FxHashMap<usize, Function>> = LazyLock::new(|| {
    FUNCTIONS.iter().filter_map(|(op, function)| Some((op.find_handle(get_abi().family)?, *function))).collect()
});

/// Returns whether `op` is a predefined reduction, which runs no function of the program.
pub fn is_predefined(op: Op) -> bool {
    FUNCTION_TABLE.contains_key(&op.0)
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

/// Like `combine_elements` with `combine_portably`, which differs from `combine` only in the bits of a NaN. Testing a block
/// of results at once is three times as fast as selecting each.
fn combine_floats<T: FromBytes + IntoBytes + Immutable + Copy + PartialOrd>(
    left: &[u8],
    right: &mut [u8],
    combine: impl Fn(T, T) -> T,
    combine_portably: impl Fn(T, T) -> T + Copy,
) {
    const BLOCK_LENGTH: usize = 16;
    let read_block = |bytes: &[u8]| <[T; BLOCK_LENGTH]>::read_from_bytes(bytes).expect("a chunk is one block");
    let block_size = BLOCK_LENGTH * size_of::<T>();
    let (mut left_blocks, mut right_blocks) = (left.chunks_exact(block_size), right.chunks_exact_mut(block_size));
    for (left, right) in left_blocks.by_ref().zip(&mut right_blocks) {
        let (left_block, right_block) = (read_block(left), read_block(right));
        let results: [T; BLOCK_LENGTH] = std::array::from_fn(|index| combine(left_block[index], right_block[index]));
        if results.iter().fold(false, |has_nan, result| has_nan | result.partial_cmp(result).is_none()) {
            combine_elements(left, right, combine_portably);
        } else {
            right.copy_from_slice(results.as_bytes());
        }
    }
    combine_elements(left_blocks.remainder(), right_blocks.into_remainder(), combine_portably);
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

/// Applies `operation` to two `LOGICAL` values. A compiler whose `.true.` is -1 negates bitwise, so -2 is false. A true result
/// is -1 if an operand is, because a rank whose `.true.` is unknown stores the result without a conversion.
fn combine_logicals<T: Copy + PartialEq + From<i8>>(left: T, right: T, operation: impl Fn(bool, bool) -> bool) -> T {
    let is_true = |value: T| value != 0.into() && value != (-2).into();
    let true_value = if [left, right].contains(&(-1).into()) { -1 } else { 1 };
    T::from(if operation(is_true(left), is_true(right)) { true_value } else { 0 })
}

macro_rules! select_logical_kernel {
    ($function:expr, $type:ty) => {
        select_kernel!($function, $type,
            Function::LogicalAnd => |left, right| combine_logicals(left, right, BitAnd::bitand),
            Function::LogicalOr => |left, right| combine_logicals(left, right, BitOr::bitor),
            Function::LogicalXor => |left, right| combine_logicals(left, right, BitXor::bitxor),
        )
    };
}

/// A NaN operand of `MPI_MAX` or `MPI_MIN` gives NaN, whichever rank it comes from.
macro_rules! select_float_kernel {
    ($function:expr, $type:ty) => {
        match $function {
            Function::Sum => Some(|left, right| combine_floats::<$type>(left, right, Add::add, PortableFloat::add_portably)),
            Function::Product => {
                Some(|left, right| combine_floats::<$type>(left, right, Mul::mul, PortableFloat::multiply_portably))
            }
            function => select_kernel!(function, $type,
                Function::Max => |left, right| if right > left || right.is_nan() { right } else { left },
                Function::Min => |left, right| if right < left || right.is_nan() { right } else { left },
            ),
        }
    };
}

macro_rules! select_complex_kernel {
    ($function:expr, $type:ty) => {
        select_kernel!($function, [$type; 2],
            Function::Sum => |left, right| [left[0].add_portably(right[0]), left[1].add_portably(right[1])],
            Function::Product => |left, right| {
                let multiply = |left_index: usize, right_index: usize| left[left_index].multiply_portably(right[right_index]);
                [multiply(0, 0).subtract_portably(multiply(1, 1)), multiply(0, 1).add_portably(multiply(1, 0))]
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

/// The types of `MPI_Type_create_f90_real` and its siblings are predefined too, but have no names.
fn find_primitive(datatype: Datatype) -> Option<Primitive> {
    let named = get_abi().type_indexes.get(&datatype).map(|index| NAMED_TYPES[*index].2);
    named.or_else(|| match native::get_envelope(datatype).ok()?.1 {
        Combiner::FortranInteger => Some(Primitive::Signed),
        Combiner::FortranReal => Some(Primitive::Float),
        Combiner::FortranComplex => Some(Primitive::Complex),
        _ => None,
    })
}

/// Returns `None` if the native library must apply `op`, or reject it.
pub fn find_kernel(op: Op, datatype: Datatype) -> Option<Kernel> {
    use Primitive::*;
    let (function, kind) = (*FUNCTION_TABLE.get(&op.0)?, find_primitive(datatype)?);
    let is_logical = matches!(function, Function::LogicalAnd | Function::LogicalOr | Function::LogicalXor);
    let is_bitwise = matches!(function, Function::BitwiseAnd | Function::BitwiseOr | Function::BitwiseXor);
    match (kind, native::get_type_size(datatype).ok()?) {
        (Boolean | Logical, _) if !is_logical => None,
        (Byte, _) if !is_bitwise => None,
        (Logical, 1) => select_logical_kernel!(function, i8),
        (Logical, 2) => select_logical_kernel!(function, i16),
        (Logical, 4) => select_logical_kernel!(function, i32),
        (Logical, 8) => select_logical_kernel!(function, i64),
        (Signed, 1) => select_integer_kernel!(function, i8),
        (Signed, 2) => select_integer_kernel!(function, i16),
        (Signed, 4) => select_integer_kernel!(function, i32),
        (Signed, 8) => select_integer_kernel!(function, i64),
        (Unsigned | Boolean | Byte, 1) => select_integer_kernel!(function, u8),
        (Unsigned, 2) => select_integer_kernel!(function, u16),
        (Unsigned | Boolean, 4) => select_integer_kernel!(function, u32),
        (Unsigned | Boolean, 8) => select_integer_kernel!(function, u64),
        (Float, 4) => select_float_kernel!(function, f32),
        (Float, 8) => select_float_kernel!(function, f64),
        (Complex, 8) => select_complex_kernel!(function, f32),
        (Complex, 16) => select_complex_kernel!(function, f64),
        (IndexedSigned, 6) => select_location_kernel!(function, i16, i32),
        (SignedPair, 16) => select_location_kernel!(function, i64, i64),
        (SignedPair, 8) => select_location_kernel!(function, i32, i32),
        (IndexedSigned, 12) => select_location_kernel!(function, i64, i32),
        (IndexedFloat, 8) => select_location_kernel!(function, f32, i32),
        (IndexedFloat, 12) => select_location_kernel!(function, f64, i32),
        (FloatPair, 8) => select_location_kernel!(function, f32, f32),
        (FloatPair, 16) => select_location_kernel!(function, f64, f64),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sum_by_blocks_has_the_portable_bits_with_a_nan_at_any_index() {
        const LENGTH: usize = 37;
        for index in 0..LENGTH {
            let mut left: [f64; LENGTH] = std::array::from_fn(|index| index as f64 / 3.0);
            let (mut right, mut expected) = (left, left.map(|value| 2.0 * value));
            (left[index], right[index]) = (f64::INFINITY, f64::NEG_INFINITY);
            expected[index] = f64::from_bits(0x7ff8 << 48);
            combine_floats::<f64>(left.as_bytes(), right.as_mut_bytes(), Add::add, PortableFloat::add_portably);
            assert_eq!(right.map(f64::to_bits), expected.map(f64::to_bits), "index {index}");
        }
    }
}
