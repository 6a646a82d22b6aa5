//! A native request as an operation.

use super::{Completion, Operation};
use crate::abi::Request;
use crate::abi::native::{self, Variable};
use crate::transfer::progress::run_without_yield;

/// A native request that the program does not see.
pub struct NativeOperation {
    request: Variable<Request>,
}

impl NativeOperation {
    pub fn new(request: Request) -> Self {
        Self { request: Variable::new(request) }
    }
}

impl Operation for NativeOperation {
    fn poll_completion(&mut self) -> Option<Completion> {
        let (mut flag, mut status) = (Variable::new(0), Variable::create_zeroed());
        let result = run_without_yield(|| native::test_request(&mut self.request, &mut flag, &mut status));
        (flag.get() != 0 || result.is_err()).then(|| Completion { status: status.get(), result })
    }

    fn request_cancellation(&mut self) {
        // The native library has reported a failure to the error handler, and the operation continues.
        let _ = native::cancel_request(&mut self.request);
    }

    fn has_native_part(&self) -> bool {
        true
    }
}
