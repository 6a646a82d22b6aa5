//! A signal handler that interrupts a call. This has its own executable, because it replaces a function of the C library.
#![allow(unsafe_code)]

#[allow(dead_code, reason = "the runtime's own tests use the rest")]
#[path = "../../farlink-runtime/tests/common/mod.rs"]
mod deployment;

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::{Duration, Instant};

use deployment::{Deployment, map_in_parallel};
use farlink::{Error, Session};

const FAILURE_TIMEOUT: Duration = Duration::from_secs(5);

static HAS_RECEIVE_FAILED: AtomicBool = AtomicBool::new(false);

thread_local! {
    static INTERRUPTS_WRITE: Cell<bool> = const { Cell::new(false) };
}

/// A sending thread writes on its connection to a relay with this function.
#[unsafe(no_mangle)]
unsafe extern "C" fn send(socket: c_int, data: *const c_void, length: usize, flags: c_int) -> isize {
    if INTERRUPTS_WRITE.replace(false) {
        // SAFETY: the call has no preconditions.
        unsafe { libc::raise(libc::SIGUSR1) };
    }
    // SAFETY: the arguments are the caller's.
    unsafe { libc::sendto(socket, data, length, flags, std::ptr::null(), 0) }
}

extern "C" fn wait_for_failure(_: c_int) {
    let deadline = Instant::now() + 6 * FAILURE_TIMEOUT;
    while !HAS_RECEIVE_FAILED.load(SeqCst) && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(10));
    }
}

/// The rank should keep sending heartbeats, as it does while it computes.
#[test]
fn known_issue_long_signal_handler_in_a_call_of_a_rust_program_silences_its_rank() {
    // SAFETY: the handler only uses an atomic, the clock and `nanosleep`.
    unsafe { libc::signal(libc::SIGUSR1, wait_for_failure as *const () as libc::sighandler_t) };
    let deployment = Deployment::start_relays(&[1, 1], |job| job.failure_timeout = FAILURE_TIMEOUT);
    let options = [0, 1].map(|rank| deployment.create_options(rank));
    map_in_parallel(&options, |options| {
        let session = Session::join_with_options(options.clone()).unwrap();
        let world = session.get_world();
        if world.get_rank() == 0 {
            INTERRUPTS_WRITE.set(true);
            // A progress thread may write a message instead.
            while INTERRUPTS_WRITE.get() && world.send_message(1, 0, &[0u8]).is_ok() {
                thread::sleep(Duration::from_millis(10));
            }
            assert!(!INTERRUPTS_WRITE.get() && HAS_RECEIVE_FAILED.load(SeqCst));
        } else {
            assert!(matches!(world.receive_vector::<u8>(0, 1), Err(Error::Failed(_))));
            HAS_RECEIVE_FAILED.store(true, SeqCst);
        }
    });
}
