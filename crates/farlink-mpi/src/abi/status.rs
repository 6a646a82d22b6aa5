//! `MPI_Status`.
#![allow(unsafe_code)]

use super::constants::get_abi;
use super::error::Result;
use super::native::{Variable, declare_functions};
use super::value::{Datatype, Value};
use crate::loader::Family;

declare_functions! {
    fn set_element_count = Status_set_elements_x(status: &mut Variable<Status>, datatype: Datatype, count: i64);
    fn set_cancelled = Status_set_cancelled(status: &mut Variable<Status>, flag: i32);
}

/// The fields of a native status.
///
/// Open MPI: source, tag, error, cancelled, and a 64-bit byte count. MPICH: the low half of the byte count, its high
/// half shifted left by the cancelled bit, source, tag and error. The standard ABI: source, tag, error, and five
/// fields that only the library's functions can interpret.
#[derive(Clone, Copy, Debug)]
#[repr(C, align(8))]
pub struct Status([i32; 8]);

impl Status {
    pub fn new(source: i32, tag: i32, byte_count: u64) -> Self {
        match get_abi().family {
            Family::OpenMpi => {
                let [first, second]: [i32; 2] = zerocopy::transmute!(byte_count);
                Self([source, tag, 0, 0, first, second, 0, 0])
            }
            Family::Mpich => Self([byte_count as i32, (byte_count >> 32 << 1) as i32, source, tag, 0, 0, 0, 0]),
            Family::Standard => Self([source, tag, 0, 0, 0, 0, 0, 0])
                .update_natively(|status| set_element_count(status, get_abi().byte, byte_count as i64))
                .with_cancelled(false),
        }
    }

    /// Returns the status of a null or inactive request.
    pub fn create_empty() -> Self {
        Self::new(get_abi().any_source, get_abi().any_tag, 0)
    }

    pub fn create_cancelled() -> Self {
        Self::create_empty().with_cancelled(true)
    }

    fn with_cancelled(mut self, is_cancelled: bool) -> Self {
        let Some(index) = Self::find_cancelled_index() else {
            return self.update_natively(|status| set_cancelled(status, is_cancelled.into()));
        };
        self.0[index] = self.0[index] & !1 | i32::from(is_cancelled);
        self
    }

    fn update_natively(self, update: impl FnOnce(&mut Variable<Self>) -> Result<()>) -> Self {
        let mut status = Variable::new(self);
        update(&mut status).expect("the status is valid");
        status.get()
    }

    pub fn get_fields(&self) -> [i32; 8] {
        self.0
    }

    pub fn get_error(&self) -> i32 {
        self.0[Self::get_source_index() + 2]
    }

    pub fn with_error(mut self, code: i32) -> Self {
        self.0[Self::get_source_index() + 2] = code;
        self
    }

    #[inline(always)]
    fn get_source_index() -> usize {
        get_abi().family.select_value(0, 2, 0)
    }

    #[inline(always)]
    fn find_cancelled_index() -> Option<usize> {
        get_abi().family.select_value(Some(3), Some(1), None)
    }
}

impl Value for Status {
    #[inline]
    fn get_size() -> usize {
        get_abi().family.select_value(24, 20, 32)
    }

    unsafe fn load(pointer: *const u8) -> Self {
        let mut status = Self([0; 8]);
        // SAFETY: guaranteed by the caller; `status` has the largest size.
        unsafe { pointer.copy_to_nonoverlapping(status.0.as_mut_ptr().cast(), Self::get_size()) };
        status
    }

    unsafe fn store(self, pointer: *mut u8) {
        // SAFETY: guaranteed by the caller; `self` has the largest size.
        unsafe { pointer.copy_from_nonoverlapping(self.0.as_ptr().cast(), Self::get_size()) }
    }
}
