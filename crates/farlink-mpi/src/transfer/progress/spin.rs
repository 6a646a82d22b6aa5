//! Decides whether a waiting thread spins, and tells whether a polling one does. See `journal/mpi-waiting.md`.

use std::cell::Cell;
use std::time::Duration;

use farlink_proto::Time;

/// A spinning wait yields the processor at this interval, for the sake of Farlink's own threads.
const YIELD_INTERVAL: Duration = Duration::from_micros(20);
/// A yield that takes this long shows that another thread needs the processor. Waits then sleep instead of spinning,
/// for `BACKOFF_FACTOR` times as long, up to `MAX_BACKOFF`.
const CONTENDED_YIELD_TIME: Duration = Duration::from_micros(500);
const BACKOFF_FACTOR: u32 = 16;
const MAX_BACKOFF: Duration = Duration::from_millis(100);
/// Even then, a wait that the native library may end only yields until that has been idle for this long, because nothing
/// would wake it.
const NATIVE_SPIN_TIME: Duration = Duration::from_millis(2);
/// Polls that are closer than this form a burst. A sleep is longer, because of the kernel's default timer slack.
const BURST_GAP: Duration = Duration::from_micros(50);
/// A burst that lasts this long is a loop that spins, and no single pass over the program's requests.
const SPIN_THRESHOLD: Duration = Duration::from_micros(100);

thread_local! {
    static BACKOFF_END: Cell<Time> = const { Cell::new(Time(0)) };
    /// The times of the first and the last poll.
    static BURST: Cell<(Time, Time)> = const { Cell::new((Time(0), Time(0))) };
}

/// Records a Test or a probe, and returns whether this thread repeats them without a pause.
#[inline]
pub fn record_poll(now: Time) -> bool {
    let (start, last) = BURST.get();
    let start = if now < last + BURST_GAP { start } else { now };
    BURST.set((start, now));
    now >= start + SPIN_THRESHOLD
}

/// What a waiting thread does between two polls.
#[derive(Debug, PartialEq, Eq)]
pub enum Pause {
    Spin,
    /// Yield the processor, and then call `record_yield`.
    Yield,
    Sleep,
}

/// The state of one wait. Ranks of this site depend on its native calls, so it spins, as a native wait does, while it
/// has a processor to itself.
pub struct SpinPolicy {
    yield_time: Time,
    has_native_part: bool,
    ranks_per_processor: u32,
}

impl SpinPolicy {
    pub fn new(start: Time, has_native_part: bool, ranks_per_processor: u32) -> Self {
        Self { yield_time: start + YIELD_INTERVAL, has_native_part, ranks_per_processor }
    }

    pub fn select_pause(&self, now: Time, native_idle_time: Duration) -> Pause {
        let may_spin = self.owns_processor(now)
            || (self.has_native_part && native_idle_time < NATIVE_SPIN_TIME / self.ranks_per_processor);
        match may_spin {
            true if now < self.yield_time => Pause::Spin,
            true => Pause::Yield,
            false => Pause::Sleep,
        }
    }

    pub fn record_yield(&mut self, start: Time, end: Time) {
        if end - start >= CONTENDED_YIELD_TIME {
            BACKOFF_END.set(end + ((end - start) * BACKOFF_FACTOR).min(MAX_BACKOFF));
        }
        self.yield_time = if self.owns_processor(end) { end + YIELD_INTERVAL } else { end };
    }

    fn owns_processor(&self, now: Time) -> bool {
        self.ranks_per_processor == 1 && now >= BACKOFF_END.get()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);
    const START: Time = Time(1 << 30);

    #[test]
    fn wait_spins_until_another_thread_needs_the_processor_and_resumes_later() {
        let (mut policy, now) = (SpinPolicy::new(START, false, 1), START + 5000 * MILLISECOND);
        assert_eq!(policy.select_pause(now, Duration::MAX), Pause::Yield);
        policy.record_yield(now, now);
        assert_eq!(policy.select_pause(now, Duration::MAX), Pause::Spin);

        policy.record_yield(now - 2 * MILLISECOND, now);
        assert_eq!(policy.select_pause(now, Duration::ZERO), Pause::Sleep);
        assert_eq!(SpinPolicy::new(now, false, 1).select_pause(now, Duration::ZERO), Pause::Sleep);
        assert_eq!(policy.select_pause(now + 32 * MILLISECOND, Duration::MAX), Pause::Yield);
    }

    #[test]
    fn wait_sleeps_on_an_oversubscribed_host() {
        assert_eq!(SpinPolicy::new(START, false, 2).select_pause(START, Duration::ZERO), Pause::Sleep);
        let (policy, now) = (SpinPolicy::new(START, true, 2), START + MILLISECOND / 2);
        assert_eq!(policy.select_pause(now, MILLISECOND / 2), Pause::Yield);
        assert_eq!(policy.select_pause(now, MILLISECOND), Pause::Sleep);
    }

    #[test]
    fn polls_spin_until_they_pause() {
        let is_spinning = [0, 49, 98, 100, 149, 199].map(|time| record_poll(START + Duration::from_micros(time)));
        assert_eq!(is_spinning, [false, false, false, true, true, false]);
    }
}
