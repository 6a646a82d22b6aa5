//! What the local path and the wide-area path of a rank share: the options of the join, requests, wildcard receives,
//! the wake-up of waiting threads, the tracking of calls, and the start of progress threads.

pub mod calls;
mod notifier;
mod options;
mod request;
mod send_failures;
#[allow(unsafe_code)]
mod signals;
mod wildcard;

/// The primitives that `tests/loom.rs` of `farlink-local` replaces.
mod sync {
    pub(crate) use std::sync::atomic::{AtomicU64, Ordering, fence};
    pub(crate) use std::sync::{Condvar, Mutex};
}

pub use notifier::Notifier;
pub use options::{JoinOptions, StartError};
pub use request::{Completion, Path, Request};
pub use send_failures::SendFailures;
pub use signals::{deferral, run_with_blocked_signals, spawn_progress_thread};
pub use wildcard::{Branch, Target, split_receive};
