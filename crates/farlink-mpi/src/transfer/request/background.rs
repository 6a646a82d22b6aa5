//! The requests that advance only when they are polled, and that every wait and test therefore polls.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use super::OwnRequest;

/// A request stays here while a thread polls it, so that other threads can wait for that poll.
static REQUESTS: Mutex<Vec<Entry>> = Mutex::new(Vec::new());
/// Whether `REQUESTS` has an entry. It changes only under that lock.
static HAS_REQUESTS: AtomicBool = AtomicBool::new(false);

#[derive(Clone)]
struct Entry {
    request: Arc<OwnRequest>,
    /// See `Operation::has_deferred_store`.
    has_deferred_store: bool,
}

/// Adds `request`, which the program may have freed. No other rank depends on its polls.
pub fn add_request(request: Arc<OwnRequest>, has_deferred_store: bool) {
    let mut entries = REQUESTS.lock();
    entries.push(Entry { request, has_deferred_store });
    HAS_REQUESTS.store(true, Ordering::Release);
}

/// Applies `poll_is_pending` to each entry, and removes those that have completed.
fn poll_entries(poll_is_pending: impl Fn(&Entry) -> bool) {
    // Polling or dropping a request may call back into the program, so the list is not locked meanwhile.
    let snapshot = REQUESTS.lock().clone();
    if snapshot.iter().filter(|entry| !poll_is_pending(entry)).count() > 0 {
        let mut entries = REQUESTS.lock();
        let _removed: Vec<_> = entries.extract_if(.., |entry| !entry.request.may_be_active()).collect();
        HAS_REQUESTS.store(!entries.is_empty(), Ordering::Release);
        drop(entries);
    }
}

/// Polls the requests that no other thread is polling.
#[inline]
pub fn poll_requests() {
    if HAS_REQUESTS.load(Ordering::Relaxed) {
        poll_entries(|entry| entry.request.poll_is_pending());
    }
}

/// Call this after observing a completion, and before reporting it. A freed receive on the same channel has completed
/// earlier, possibly since the last poll, and only a poll copies a staged or converted message to the program's buffer.
/// If another thread is making that copy, this waits for it.
#[inline]
pub fn poll_preceding_requests() {
    if HAS_REQUESTS.load(Ordering::Acquire) {
        poll_entries(|Entry { request, has_deferred_store }| {
            if *has_deferred_store {
                request.poll_locked_state(request.state.lock())
            } else {
                request.poll_is_pending()
            }
        });
    }
}
