//! Raises the signals that `farlink signal` and `farlink launch` request through the run log.

use farlink_proto::RankEngine;
use rustix::process::{Signal, getpid, kill_process};

/// Sends each new signal of `engine` to this process, as a launcher would.
pub(crate) fn raise_signals(engine: &mut RankEngine) {
    while let Some(number) = engine.poll_signal() {
        if let Some(signal) = Signal::from_named_raw(number) {
            kill_process(getpid(), signal).expect("a process may signal itself");
        }
    }
}
