//! Samples the program's use of the native library for the timeouts of the [channel](super::native_channel).
//!
//! It has a thread, because the description of a wait takes locks that must not follow the local path's.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use farlink_local::NativeLoad;
use farlink_runtime::calls::CallArguments;

use super::native_channel::sample_channel_use;
use super::native_library::is_open_mpi_layer;
use crate::abi::ErrorClass;
use crate::abi::error::{Error, Result};
use crate::failure::abort::print_line;
use crate::failure::call_activity::describe_wait;
use crate::failure::transfer_time::get_max_byte_count;
use crate::state::session::get_session;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Added to the timeout of one use of the channel.
const TIMEOUT_MARGIN: Duration = Duration::from_secs(3);

static IS_STOPPED: AtomicBool = AtomicBool::new(false);

pub(super) fn start_monitor() -> Result<()> {
    // Other layers can wait for a peer that computes, within a non-blocking call.
    let has_bounded_calls = is_open_mpi_layer(c"ob1");
    farlink_runtime::spawn_progress_thread("farlink-channel", move || run_monitor(has_bounded_calls))
        .map(drop)
        .map_err(|error| Error::new(ErrorClass::Other, error.to_string()))
}

pub(super) fn stop_monitor() {
    IS_STOPPED.store(true, Ordering::Relaxed);
}

fn run_monitor(has_bounded_calls: bool) {
    let endpoint = &get_session().endpoint;
    // `blocked_time` counts samples, so that a pause of the process adds nothing.
    let (mut last_entry_count, mut last_load, mut blocked_time) = (0, NativeLoad::default(), Duration::ZERO);
    loop {
        thread::sleep(SAMPLE_INTERVAL);
        if IS_STOPPED.load(Ordering::Relaxed) {
            return;
        }
        let (entry_count, is_in_use) = sample_channel_use();
        let is_unchanged = std::mem::replace(&mut last_entry_count, entry_count) == entry_count;
        let load = NativeLoad { is_waiting: is_unchanged && is_waiting_for_ranks(), byte_count: get_max_byte_count() };
        if std::mem::replace(&mut last_load, load) != load {
            endpoint.get_local().set_native_load(load);
        }
        let is_blocked = has_bounded_calls && is_unchanged && is_in_use;
        blocked_time = if is_blocked { blocked_time + SAMPLE_INTERVAL } else { Duration::ZERO };
        if is_blocked && compute_call_timeout().is_some_and(|timeout| blocked_time > timeout) {
            let rank = get_session().rank;
            print_line(&format!(
                "rank {rank}: a non-blocking call of the native library has not returned for {blocked_time:?}"
            ));
            return endpoint.get_local().report_blocked_front_end();
        }
    }
}

fn is_waiting_for_ranks() -> bool {
    let tracker = get_session().endpoint.get_call_tracker();
    tracker.has_blocking_call() && tracker.sample_activity().waits.iter().any(|wait| !wait.target.may_work)
}

/// Returns `None` if any call may run a function of the program, or access a file.
fn compute_call_timeout() -> Option<Duration> {
    let (target, timeout) = (describe_wait(CallArguments::default()), get_session().endpoint.get_job().failure_timeout);
    // The library's retransmission timer can double a cut.
    (!target.may_work).then(|| timeout.saturating_mul(2).saturating_add(TIMEOUT_MARGIN + target.max_transfer_time))
}
