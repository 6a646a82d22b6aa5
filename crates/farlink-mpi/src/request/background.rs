//! The requests that advance only when they are polled, and that every wait and test therefore polls.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use super::OwnRequest;

static REQUESTS: Mutex<Vec<Arc<OwnRequest>>> = Mutex::new(Vec::new());
/// Set after each addition to `REQUESTS`.
static HAS_REQUESTS: AtomicBool = AtomicBool::new(false);

/// Adds `request`, which the program may have freed. No other rank depends on its polls.
pub(super) fn add_request(request: Arc<OwnRequest>) {
    REQUESTS.lock().push(request);
    HAS_REQUESTS.store(true, Ordering::Release);
}

#[inline]
pub fn poll_requests() {
    if HAS_REQUESTS.load(Ordering::Relaxed) && HAS_REQUESTS.swap(false, Ordering::Acquire) {
        // The operations may call back into the program, so the list is not locked meanwhile.
        let mut requests = std::mem::take(&mut *REQUESTS.lock());
        requests.retain(|request| request.poll_is_pending());
        if !requests.is_empty() {
            REQUESTS.lock().append(&mut requests);
            HAS_REQUESTS.store(true, Ordering::Release);
        }
    }
}

/// Call this after observing a completion, and before reporting it. A freed receive on the same channel has completed
/// earlier, possibly since the last poll, and only a poll copies a staged or converted message to the program's buffer.
#[inline]
pub fn poll_preceding_requests() {
    poll_requests();
}
