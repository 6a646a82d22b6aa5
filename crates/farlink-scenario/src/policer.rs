//! The token bucket of [`LinkEffect::PoliceFlows`](crate::LinkEffect::PoliceFlows), for the simulator and the testbed.

use std::time::Duration;

/// A flow may send this much transmission time at once.
const BURST_DURATION: Duration = Duration::from_millis(50);

/// The state of one flow.
#[derive(Clone, Copy, Debug, Default)]
pub struct Policer {
    /// The time at which the bucket is full again.
    full_time: Duration,
}

impl Policer {
    /// Returns whether `length` bytes at `now` conform to `bits_per_second`, and charges them if so.
    pub fn admit_bytes(&mut self, now: Duration, length: usize, bits_per_second: u64) -> bool {
        let is_admitted = self.full_time <= now + BURST_DURATION;
        if is_admitted {
            self.full_time =
                self.full_time.max(now) + Duration::from_nanos(length as u64 * 8_000_000_000 / bits_per_second);
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flow_gets_its_rate_and_one_burst() {
        let mut policer = Policer::default();
        let times = (0..10_000).map(|index| Duration::from_micros(100 * index));
        assert_eq!(times.filter(|now| policer.admit_bytes(*now, 1000, 8_000_000)).count(), 1050);
    }
}
