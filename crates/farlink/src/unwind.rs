//! Keeps a panic from unwinding through the endpoint.

use std::panic::{AssertUnwindSafe, catch_unwind};

/// Runs `body`, whose panic aborts the process.
///
/// The endpoint calls an [`Element`](crate::Element) or a buffer in the middle of a state change, on any thread, and
/// for any thread's operation. Unwinding from there would lose a message, or free a buffer that is still in use.
#[inline]
pub(crate) fn abort_on_panic<R>(body: impl FnOnce() -> R) -> R {
    catch_unwind(AssertUnwindSafe(body)).unwrap_or_else(|_payload| {
        farlink_config::print_diagnostic(
            "an Element or a buffer panicked inside a send or receive, so the rank aborts",
        );
        std::process::abort()
    })
}
