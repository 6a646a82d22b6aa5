//! Measures for how long a rank has done nothing but wait: in one blocking call, or in a loop of polls such as `MPI_Test`.
//!
//! It ignores what such a call may do, and the threads outside MPI. So it serves only `checkpoint_timeout`.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// A rank that polls less often counts as computing.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(60);

/// Each says what any thread has done since the last sample.
static HAS_PROGRESSED: AtomicBool = AtomicBool::new(false);
static HAS_POLLED: AtomicBool = AtomicBool::new(false);

/// Nothing clears a flag before a declared failure, so the threads of a healthy rank only read it.
#[inline(always)]
fn set_flag(flag: &AtomicBool) {
    if !flag.load(Relaxed) {
        flag.store(true, Relaxed);
    }
}

/// Records that a blocking call begins or returns, that a request starts, or that a file or a window is accessed.
#[inline(always)]
pub fn record_progress() {
    set_flag(&HAS_PROGRESSED);
}

#[inline(always)]
pub fn record_poll() {
    set_flag(&HAS_POLLED);
}

pub struct WaitTimer {
    timeout: Duration,
    /// The first and the last sample of the current wait.
    interval: Option<(Instant, Instant)>,
}

impl WaitTimer {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, interval: None }
    }

    /// Takes a sample, and returns whether the rank has waited for `timeout`.
    pub fn sample_expiry(&mut self, is_in_call: bool) -> bool {
        let is_waiting = HAS_POLLED.swap(false, Relaxed) || is_in_call;
        self.add_sample(Instant::now(), is_waiting, HAS_PROGRESSED.swap(false, Relaxed))
    }

    fn add_sample(&mut self, now: Instant, is_waiting: bool, has_progressed: bool) -> bool {
        let max_gap = MAX_POLL_INTERVAL.min(self.timeout / 2);
        self.interval.take_if(|(_, last_time)| has_progressed || now - *last_time > max_gap);
        if is_waiting {
            self.interval.get_or_insert((now, now)).1 = now;
        }
        self.interval.is_some_and(|(first_time, last_time)| last_time - first_time >= self.timeout)
    }
}
