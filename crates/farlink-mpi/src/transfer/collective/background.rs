//! The thread that advances non-blocking collectives while the program computes or blocks in the native library.
//!
//! Other members depend on this rank to forward and reduce data. The thread touches only the endpoint and the
//! call's buffers: never the native library or the program's callbacks.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once, Weak};

use farlink_collective::Reducer;
use farlink_runtime::CollectiveCall;
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::objects::operator::kernel::Kernel;
use crate::state::session::get_session;

static NEW_CALLS: Mutex<Vec<Weak<SharedCall>>> = Mutex::new(Vec::new());
static HAS_NEW_CALLS: Condvar = Condvar::new();
static HAS_CALLS: AtomicBool = AtomicBool::new(false);

/// Returns whether the thread waits for messages.
pub fn has_background_calls() -> bool {
    HAS_CALLS.load(Ordering::Relaxed)
}

/// A call that both the program's threads and the background thread advance.
pub struct SharedCall {
    call: Mutex<CollectiveCall>,
    kernel: Option<Kernel>,
}

impl SharedCall {
    /// Posts the first operations of `call`. The background thread advances it until it finishes or is dropped.
    pub fn start_call(call: CollectiveCall, kernel: Option<Kernel>) -> Arc<Self> {
        static THREAD: Once = Once::new();
        let shared = Arc::new(Self { call: Mutex::new(call), kernel });
        if !shared.poll_completion() {
            THREAD.call_once(|| {
                crate::failure::abort::require_thread("farlink-coll", advance_calls);
            });
            NEW_CALLS.lock().push(Arc::downgrade(&shared));
            if !HAS_NEW_CALLS.notify_one() {
                get_session().endpoint.notify_waiters();
            }
        }
        shared
    }

    pub fn lock_call(&self) -> MutexGuard<'_, CollectiveCall> {
        self.call.lock()
    }

    fn poll_completion(&self) -> bool {
        let mut kernel = self.kernel;
        self.lock_call().poll_completion(&get_session().endpoint, kernel.as_mut().map(|kernel| kernel as &mut Reducer))
    }
}

fn advance_calls() {
    let mut calls = Vec::new();
    loop {
        HAS_NEW_CALLS.wait_while(&mut NEW_CALLS.lock(), |new_calls| new_calls.is_empty());
        get_session().endpoint.wait_until(None, || {
            calls.append(&mut NEW_CALLS.lock());
            calls.retain(|call| call.upgrade().is_some_and(|call| !call.poll_completion()));
            HAS_CALLS.store(!calls.is_empty(), Ordering::Relaxed);
            calls.is_empty()
        });
    }
}
