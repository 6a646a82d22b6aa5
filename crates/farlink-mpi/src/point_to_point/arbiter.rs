//! Decides tentative wildcard matches, also while every thread of the program is blocked inside the native library.
//!
//! A decision cancels a native receive. Open MPI runs a callback in the progress loop of every blocking call, which
//! makes those calls at any thread level. MPICH has no such callback, so it is initialized with `MPI_THREAD_MULTIPLE`
//! and a thread makes them. See `journal/wildcard-arbitration.md`.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once};
use std::thread;
use std::time::Duration;

use farlink_runtime::spawn_progress_thread;
use parking_lot::{Condvar, Mutex};

use super::wildcard::Gate;
use crate::abi::get_abi;
use crate::native;
use crate::session::get_session;

/// The time that the thread leaves to a waiting thread of the program, which decides without contending for MPICH's lock.
const THREAD_DELAY: Duration = Duration::from_micros(200);

/// The gates for which the wide area holds a tentative match.
static TENTATIVE_GATES: Mutex<Vec<Arc<Gate>>> = Mutex::new(Vec::new());
static GATE_ADDED: Condvar = Condvar::new();
/// Whether `TENTATIVE_GATES` has an entry. It is written under that lock.
static HAS_GATES: AtomicBool = AtomicBool::new(false);
/// Whether native calls are still allowed. It is locked while they are made.
static IS_ENABLED: Mutex<bool> = Mutex::new(true);

/// Returns whether the native library must be initialized with `MPI_THREAD_MULTIPLE`.
pub fn needs_thread() -> bool {
    !get_abi().is_open_mpi
}

/// Call this before a wildcard receive is posted on both paths.
pub fn start_arbiter() {
    extern "C-unwind" fn handle_progress() -> i32 {
        decide_matches();
        0
    }
    static START: Once = Once::new();
    START.call_once(|| {
        if needs_thread() {
            spawn_progress_thread("farlink-match", run_thread).expect("cannot start the wildcard thread");
        } else {
            native::register_progress_callback(handle_progress).expect("Open MPI accepts a progress callback");
        }
    });
}

/// Waits for a decision in progress, and prevents later ones. Call it before the native library is finalized.
pub fn stop_arbiter() {
    *IS_ENABLED.lock() = false;
}

fn run_thread() {
    while *IS_ENABLED.lock() {
        GATE_ADDED.wait_while(&mut TENTATIVE_GATES.lock(), |gates| gates.is_empty());
        thread::sleep(THREAD_DELAY);
        decide_matches();
    }
}

fn add_gates(gates: impl IntoIterator<Item = Arc<Gate>>) {
    let mut tentative = TENTATIVE_GATES.lock();
    tentative.extend(gates);
    HAS_GATES.store(!tentative.is_empty(), Ordering::Relaxed);
    if !tentative.is_empty() {
        GATE_ADDED.notify_one();
    }
}

/// Asks for the decision of `gate`. Any thread may call it.
pub(super) fn request_decision(gate: Arc<Gate>) {
    add_gates([gate]);
    get_session().endpoint.notify_waiters();
}

/// Decides the tentative matches, unless a call of this function is in progress. Without any, it is one load.
#[inline]
pub fn decide_matches() {
    if HAS_GATES.load(Ordering::Relaxed)
        && let Some(is_enabled) = IS_ENABLED.try_lock()
        && *is_enabled
    {
        let mut gates = std::mem::take(&mut *TENTATIVE_GATES.lock());
        gates.retain(|gate| gate.poll_native(true).is_none());
        add_gates(gates);
    }
}
