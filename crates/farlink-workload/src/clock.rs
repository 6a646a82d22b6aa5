//! A time base that all processes of one machine share.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// Converts between [`Instant`], which cannot leave its process, and the time since the launch of a run.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    launch: Instant,
}

/// Returns the `Instant` at which `CLOCK_MONOTONIC` was zero. `Instant` reads the same clock on Linux.
fn find_monotonic_origin() -> Instant {
    // The process may be preempted between two readings, so the pair with the shortest gap is used.
    let read_clocks = |_| {
        let before = Instant::now();
        let reading = clock_gettime(ClockId::Monotonic);
        (before.elapsed(), before - Duration::new(reading.tv_sec as u64, reading.tv_nsec as u32))
    };
    (0..16).map(read_clocks).min().expect("the range is not empty").1
}

impl Clock {
    pub(crate) fn new(launch: Instant) -> Self {
        Self { launch }
    }

    /// Creates the clock of another process from its [`Self::get_monotonic_launch`].
    pub(crate) fn from_monotonic_launch(launch: Duration) -> Self {
        Self { launch: find_monotonic_origin() + launch }
    }

    /// Returns the launch as a reading of `CLOCK_MONOTONIC`.
    pub(crate) fn get_monotonic_launch(self) -> Duration {
        self.launch - find_monotonic_origin()
    }

    pub(crate) fn read_time(self) -> Duration {
        self.launch.elapsed()
    }

    pub(crate) fn to_time(self, instant: Instant) -> Duration {
        instant - self.launch
    }

    pub(crate) fn to_instant(self, time: Duration) -> Instant {
        self.launch + time
    }

    pub(crate) fn sleep_until(self, time: Duration) {
        std::thread::sleep(time.saturating_sub(self.read_time()));
    }
}
