//! Stops the endpoint of a rank that has left the job, but whose native library has not finalized.
#![allow(unsafe_code)]

use std::sync::OnceLock;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use farlink_runtime::Endpoint;

use crate::failure::abort::{NATIVE_TIMEOUT, require_thread};

const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The thread that finalizes, and the id of its process. A forked child has no such thread.
static FINALIZER: OnceLock<(JoinHandle<()>, u32)> = OnceLock::new();

/// An exit before the site has finished is a failure for its other ranks, which ends their wait in the native finalize.
pub extern "C" fn wait_for_finalizer() {
    let Some((finalizer, _)) = FINALIZER.get().filter(|(_, pid)| *pid == std::process::id()) else { return };
    let deadline = Instant::now() + NATIVE_TIMEOUT;
    while !finalizer.is_finished() && Instant::now() < deadline {
        thread::sleep(POLL_INTERVAL);
    }
}

/// Runs `Endpoint::finalize` on a thread, for which the exit of the process waits up to `NATIVE_TIMEOUT`.
pub fn finalize_in_background(endpoint: &'static Endpoint) {
    FINALIZER.get_or_init(|| {
        // SAFETY: the handler is a function of this library, which is never unloaded.
        unsafe { libc::atexit(wait_for_finalizer) };
        (require_thread("farlink-finalize", || drop(endpoint.finalize())), std::process::id())
    });
}
