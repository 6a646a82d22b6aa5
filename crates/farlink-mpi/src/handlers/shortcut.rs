//! Forwards the common calls on site-local communicators before their arguments are decoded. See
//! `journal/mpi-interposition.md`.
//!
//! Each function takes the native function and the call's arguments, which must be valid for it. It returns the error
//! code, or does nothing and returns `None`; the function's handler then serves the call.
#![allow(unsafe_code, clippy::missing_safety_doc)]

use crate::abi::Comm;
use crate::loader::Symbol;
use crate::objects::communicator::may_span_sites;
use crate::transfer::{progress, request};

#[inline(always)]
unsafe fn forward_if_local(native: &Symbol, words: &[usize], comm_index: usize) -> Option<i32> {
    if may_span_sites(Comm::from_word(words[comm_index])) {
        return None;
    }
    progress::record_native_use();
    // SAFETY: guaranteed by the caller.
    unsafe { native.call_function(words) }
}

/// Serves the blocking and non-blocking sends and receives.
#[inline(always)]
pub unsafe fn forward_transfer<const N: usize>(native: &Symbol, words: [usize; N]) -> Option<i32> {
    // SAFETY: guaranteed by the caller.
    unsafe { forward_if_local(native, &words, 5) }
}

#[inline(always)]
pub unsafe fn forward_exchange(native: &Symbol, words: [usize; 12]) -> Option<i32> {
    // SAFETY: guaranteed by the caller.
    unsafe { forward_if_local(native, &words, 10) }
}

/// Serves the Wait and Test functions while every request is purely native.
#[inline(always)]
pub unsafe fn forward_completion<const N: usize>(native: &Symbol, words: [usize; N]) -> Option<i32> {
    progress::record_native_result();
    // SAFETY: guaranteed by the caller.
    if request::has_registered_requests() { None } else { unsafe { native.call_function(&words) } }
}
