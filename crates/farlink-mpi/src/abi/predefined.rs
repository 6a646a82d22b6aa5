//! The predefined handles of the three ABIs.

use std::ffi::CStr;

use rustc_hash::FxHashMap;

use self::Primitive::*;
use super::value::Datatype;
use crate::loader::{Family, find_object};

/// A predefined handle: the name of its object in Open MPI, and its values in MPICH and in the standard ABI. The
/// value 0 marks a handle that the standard ABI lacks.
#[derive(Clone, Copy)]
pub struct Predefined(pub &'static CStr, pub u32, pub u32);

impl Predefined {
    /// Returns `None` if the ABI lacks the handle, or Open MPI was built without the object.
    pub fn find_handle(self, family: Family) -> Option<usize> {
        match family {
            Family::OpenMpi => find_object(self.0),
            Family::Mpich => Some(self.1 as usize),
            Family::Standard => (self.2 != 0).then_some(self.2 as usize),
        }
    }
}

/// The structure of a predefined datatype. Its width is the size that the native library reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Primitive {
    Signed,
    Unsigned,
    /// `bool` of C or C++.
    Boolean,
    /// `LOGICAL` of Fortran, whose value of `.true.` depends on the compiler.
    Logical,
    Byte,
    /// One number, which only the native library reduces.
    Opaque,
    Float,
    Complex,
    /// Two numbers of the same type, of which the second is an index.
    SignedPair,
    FloatPair,
    ComplexPair,
    /// A number and an `int`, with the padding of a C struct.
    IndexedSigned,
    IndexedFloat,
    /// The types with `long double`, whose format depends on the processor.
    LongFloat,
    LongComplex,
    IndexedLongFloat,
}

/// The sites compare these datatypes by their indexes. A predefined datatype that is missing here is `Opaque`.
pub const NAMED_TYPES: &[(&str, Predefined, Primitive)] = &[
    ("MPI_SIGNED_CHAR", Predefined(c"ompi_mpi_signed_char", 0x4c000118, 0x244), Signed),
    ("MPI_SHORT", Predefined(c"ompi_mpi_short", 0x4c000203, 0x208), Signed),
    ("MPI_INT", Predefined(c"ompi_mpi_int", 0x4c000405, 0x209), Signed),
    ("MPI_LONG", Predefined(c"ompi_mpi_long", 0x4c000807, 0x20a), Signed),
    ("MPI_LONG_LONG_INT", Predefined(c"ompi_mpi_long_long_int", 0x4c000809, 0x20b), Signed),
    ("MPI_INT8_T", Predefined(c"ompi_mpi_int8_t", 0x4c000137, 0x240), Signed),
    ("MPI_INT16_T", Predefined(c"ompi_mpi_int16_t", 0x4c000238, 0x248), Signed),
    ("MPI_INT32_T", Predefined(c"ompi_mpi_int32_t", 0x4c000439, 0x250), Signed),
    ("MPI_INT64_T", Predefined(c"ompi_mpi_int64_t", 0x4c00083a, 0x258), Signed),
    ("MPI_AINT", Predefined(c"ompi_mpi_aint", 0x4c000843, 0x201), Signed),
    ("MPI_OFFSET", Predefined(c"ompi_mpi_offset", 0x4c000844, 0x203), Signed),
    ("MPI_COUNT", Predefined(c"ompi_mpi_count", 0x4c000845, 0x202), Signed),
    ("MPI_INTEGER", Predefined(c"ompi_mpi_integer", 0x4c00041b, 0x219), Signed),
    ("MPI_INTEGER1", Predefined(c"ompi_mpi_integer1", 0x4c00012d, 0x2c1), Signed),
    ("MPI_INTEGER2", Predefined(c"ompi_mpi_integer2", 0x4c00022f, 0x2c9), Signed),
    ("MPI_INTEGER4", Predefined(c"ompi_mpi_integer4", 0x4c000430, 0x2d1), Signed),
    ("MPI_INTEGER8", Predefined(c"ompi_mpi_integer8", 0x4c000831, 0x2d9), Signed),
    ("MPI_UNSIGNED_CHAR", Predefined(c"ompi_mpi_unsigned_char", 0x4c000102, 0x245), Unsigned),
    ("MPI_UNSIGNED_SHORT", Predefined(c"ompi_mpi_unsigned_short", 0x4c000204, 0x20c), Unsigned),
    ("MPI_UNSIGNED", Predefined(c"ompi_mpi_unsigned", 0x4c000406, 0x20d), Unsigned),
    ("MPI_UNSIGNED_LONG", Predefined(c"ompi_mpi_unsigned_long", 0x4c000808, 0x20e), Unsigned),
    ("MPI_UNSIGNED_LONG_LONG", Predefined(c"ompi_mpi_unsigned_long_long", 0x4c000819, 0x20f), Unsigned),
    ("MPI_UINT8_T", Predefined(c"ompi_mpi_uint8_t", 0x4c00013b, 0x241), Unsigned),
    ("MPI_UINT16_T", Predefined(c"ompi_mpi_uint16_t", 0x4c00023c, 0x249), Unsigned),
    ("MPI_UINT32_T", Predefined(c"ompi_mpi_uint32_t", 0x4c00043d, 0x251), Unsigned),
    ("MPI_UINT64_T", Predefined(c"ompi_mpi_uint64_t", 0x4c00083e, 0x259), Unsigned),
    ("MPI_C_BOOL", Predefined(c"ompi_mpi_c_bool", 0x4c00013f, 0x238), Boolean),
    ("MPI_CXX_BOOL", Predefined(c"ompi_mpi_cxx_bool", 0x4c000133, 0x239), Boolean),
    ("MPI_LOGICAL", Predefined(c"ompi_mpi_logical", 0x4c00041d, 0x218), Logical),
    ("MPI_LOGICAL1", Predefined(c"ompi_mpi_logical1", 0x4c000147, 0x2c0), Logical),
    ("MPI_LOGICAL2", Predefined(c"ompi_mpi_logical2", 0x4c000248, 0x2c8), Logical),
    ("MPI_LOGICAL4", Predefined(c"ompi_mpi_logical4", 0x4c000449, 0x2d0), Logical),
    ("MPI_LOGICAL8", Predefined(c"ompi_mpi_logical8", 0x4c00084a, 0x2d8), Logical),
    ("MPI_BYTE", Predefined(c"ompi_mpi_byte", 0x4c00010d, 0x247), Byte),
    ("MPI_FLOAT", Predefined(c"ompi_mpi_float", 0x4c00040a, 0x210), Float),
    ("MPI_DOUBLE", Predefined(c"ompi_mpi_double", 0x4c00080b, 0x214), Float),
    ("MPI_REAL", Predefined(c"ompi_mpi_real", 0x4c00041c, 0x21a), Float),
    ("MPI_REAL4", Predefined(c"ompi_mpi_real4", 0x4c000427, 0x2d2), Float),
    ("MPI_REAL8", Predefined(c"ompi_mpi_real8", 0x4c000829, 0x2da), Float),
    ("MPI_DOUBLE_PRECISION", Predefined(c"ompi_mpi_dblprec", 0x4c00081f, 0x21c), Float),
    ("MPI_C_FLOAT_COMPLEX", Predefined(c"ompi_mpi_c_float_complex", 0x4c000840, 0x212), Complex),
    ("MPI_C_DOUBLE_COMPLEX", Predefined(c"ompi_mpi_c_double_complex", 0x4c001041, 0x216), Complex),
    ("MPI_CXX_FLOAT_COMPLEX", Predefined(c"ompi_mpi_cxx_cplex", 0x4c000834, 0x213), Complex),
    ("MPI_CXX_DOUBLE_COMPLEX", Predefined(c"ompi_mpi_cxx_dblcplex", 0x4c001035, 0x217), Complex),
    ("MPI_COMPLEX", Predefined(c"ompi_mpi_cplex", 0x4c00081e, 0x21b), Complex),
    ("MPI_DOUBLE_COMPLEX", Predefined(c"ompi_mpi_dblcplex", 0x4c001022, 0x21d), Complex),
    ("MPI_COMPLEX8", Predefined(c"ompi_mpi_complex8", 0x4c000828, 0x2db), Complex),
    ("MPI_COMPLEX16", Predefined(c"ompi_mpi_complex16", 0x4c00102a, 0x2e3), Complex),
    ("MPI_SHORT_INT", Predefined(c"ompi_mpi_short_int", 0x8c000003, 0x22c), IndexedSigned),
    ("MPI_2INT", Predefined(c"ompi_mpi_2int", 0x4c000816, 0x22b), SignedPair),
    ("MPI_LONG_INT", Predefined(c"ompi_mpi_long_int", 0x8c000002, 0x22a), IndexedSigned),
    ("MPI_2INTEGER", Predefined(c"ompi_mpi_2integer", 0x4c000820, 0x232), SignedPair),
    ("MPI_FLOAT_INT", Predefined(c"ompi_mpi_float_int", 0x8c000000, 0x228), IndexedFloat),
    ("MPI_DOUBLE_INT", Predefined(c"ompi_mpi_double_int", 0x8c000001, 0x229), IndexedFloat),
    ("MPI_2REAL", Predefined(c"ompi_mpi_2real", 0x4c000821, 0x230), FloatPair),
    ("MPI_2DOUBLE_PRECISION", Predefined(c"ompi_mpi_2dblprec", 0x4c001023, 0x231), FloatPair),
    ("MPI_COMPLEX32", Predefined(c"ompi_mpi_complex32", 0x4c00202c, 0x2eb), Complex),
    ("MPI_C_COMPLEX", Predefined(c"ompi_mpi_c_complex", 0x4c000840, 0x212), Complex),
    ("MPI_LONG_DOUBLE", Predefined(c"ompi_mpi_long_double", 0x4c00100c, 0x220), LongFloat),
    ("MPI_C_LONG_DOUBLE_COMPLEX", Predefined(c"ompi_mpi_c_long_double_complex", 0x4c002042, 0x224), LongComplex),
    ("MPI_CXX_LONG_DOUBLE_COMPLEX", Predefined(c"ompi_mpi_cxx_ldblcplex", 0x4c002036, 0x225), LongComplex),
    ("MPI::LONG_DOUBLE_COMPLEX", Predefined(c"ompi_mpi_ldblcplex", 0x4c002036, 0x225), LongComplex),
    ("MPI_LONG_DOUBLE_INT", Predefined(c"ompi_mpi_longdbl_int", 0x8c000004, 0x22d), IndexedLongFloat),
    ("MPI_INTEGER16", Predefined(c"ompi_mpi_integer16", 0x4c001032, 0x2e1), Signed),
    ("MPI_LOGICAL16", Predefined(c"ompi_mpi_logical16", 0x4c00104b, 0x2e0), Logical),
    ("MPI_REAL2", Predefined(c"ompi_mpi_real2", 0x4c000226, 0x2ca), Float),
    ("MPI_REAL16", Predefined(c"ompi_mpi_real16", 0x4c00102b, 0x2e2), Float),
    ("MPI_COMPLEX4", Predefined(c"ompi_mpi_complex4", 0x4c00042e, 0x2d3), Complex),
    ("MPI_2COMPLEX", Predefined(c"ompi_mpi_2cplex", 0x4c001024, 0), ComplexPair),
    ("MPI_2DOUBLE_COMPLEX", Predefined(c"ompi_mpi_2dblcplex", 0x4c002025, 0), ComplexPair),
    ("MPIX_C_FLOAT16", Predefined(c"ompi_mpi_short_float", 0x4c000246, 0), Float),
    ("MPIX_BFLOAT16", Predefined(c"ompi_mpi_bfloat16", 0x4c00024c, 0), Float),
    ("MPI_CHAR", Predefined(c"ompi_mpi_char", 0x4c000101, 0x243), Opaque),
    ("MPI_WCHAR", Predefined(c"ompi_mpi_wchar", 0x4c00040e, 0x23c), Opaque),
    ("MPI_CHARACTER", Predefined(c"ompi_mpi_character", 0x4c00011a, 0x21e), Opaque),
    ("MPI_PACKED", Predefined(c"ompi_mpi_packed", 0x4c00010f, 0x207), Opaque),
];

/// Returns the index in `NAMED_TYPES` of each handle. Of two rows with one handle, the first counts.
pub(super) fn list_type_indexes(family: Family) -> FxHashMap<Datatype, usize> {
    let rows = NAMED_TYPES.iter().enumerate().rev();
    rows.filter_map(|(index, row)| Some((Datatype(row.1.find_handle(family)?), index))).collect()
}
