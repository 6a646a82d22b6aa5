//! Floating-point arithmetic whose result has the same bits on every processor.
//!
//! IEEE 754 fixes every bit of a sum or product except those of a NaN. Processors differ in the sign of a new NaN, and
//! in the operand whose payload they keep.

/// A NaN result is the first NaN operand, made quiet, or else the positive quiet NaN without a payload.
pub trait PortableFloat {
    /// Returns `self + right`.
    fn add_portably(self, right: Self) -> Self;
    /// Returns `self - right`.
    fn subtract_portably(self, right: Self) -> Self;
    /// Returns `self * right`.
    fn multiply_portably(self, right: Self) -> Self;
}

macro_rules! implement_for_floats {
    ($($float:ty),*) => {$(
        impl PortableFloat for $float {
            implement_for_floats!(@methods add_portably +, subtract_portably -, multiply_portably *);
        }
    )*};
    (@methods $($name:ident $operator:tt),*) => {$(
        #[inline]
        fn $name(self, right: Self) -> Self {
            let result = self $operator right;
            let origin = if self.is_nan() { self } else if right.is_nan() { right } else { Self::INFINITY };
            let quiet_bit = 1 << (Self::MANTISSA_DIGITS - 2);
            if result.is_nan() { Self::from_bits(origin.to_bits() | quiet_bit) } else { result }
        }
    )*};
}

implement_for_floats!(f32, f64);
