//! Whether a receiver, rather than the link, limits a pair. Decoding would then slow it further.

use std::time::Duration;

use crate::Time;

/// A receiver is slow after relays have dropped or long queued this many of a sender's frames, each within `MEMORY` of the
/// last. Fewer are the effect of one scheduling delay.
const DROP_COUNT: u32 = 6;
/// This spans the pause between two coupling steps.
const MEMORY: Duration = Duration::from_secs(45);

#[derive(Default)]
pub(crate) struct ReceiverLoad {
    drop_count: u32,
    drop_time: Time,
}

impl ReceiverLoad {
    pub fn record_overflow(&mut self, now: Time) {
        self.drop_count = if now - self.drop_time < MEMORY { self.drop_count.saturating_add(1) } else { 1 };
        self.drop_time = now;
    }

    pub fn is_slow(&self, now: Time) -> bool {
        self.drop_count >= DROP_COUNT && now - self.drop_time < MEMORY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_repeated_and_recent_drops_mark_a_slow_receiver() {
        let (mut load, get_time) = (ReceiverLoad::default(), |seconds| Time(0) + Duration::from_secs(seconds));
        (1..=10).for_each(|index| load.record_overflow(get_time(60 * index)));
        assert!(!load.is_slow(get_time(600)));
        (601..606).for_each(|seconds| load.record_overflow(get_time(seconds)));
        assert!(load.is_slow(get_time(625)) && !load.is_slow(get_time(650)));
    }
}
