//! Decides when new output waits for more, so that a burst shares frames, writes and wake-ups on every hop.
//!
//! Each kind of output has a token bucket. Output that finds a token leaves at once. Otherwise it belongs to a **flood**,
//! and waits for a fraction of the time that the flood has lasted, so a short burst is delayed by little.

use std::time::Duration;

use crate::{Lane, Time};

/// The capacity of a bucket. A burst of this length never depends on a timer, whose thread may wake late.
const TOKEN_COUNT: u32 = 16;
/// Output waits for one part in this many of its flood's duration.
const DELAY_DIVISOR: u32 = 4;
/// The frames of a flood are redundant up to this many envelopes or notices, which covers the neighbors of a halo exchange.
const MAX_REDUNDANT_OUTPUT_COUNT: u64 = 64;

/// What a pair has for its connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Output {
    /// Envelopes or notices.
    Control,
    Acknowledgments,
    /// A backlog for grants.
    Demand,
}

impl Output {
    pub const ALL: [Self; 3] = [Self::Control, Self::Acknowledgments, Self::Demand];

    pub fn get_lane(self) -> Lane {
        if self == Self::Demand { Lane::Bulk } else { Lane::Control }
    }

    /// Returns the interval of the bucket's tokens, and the longest wait. No receive waits for an acknowledgment.
    fn get_limits(self) -> (Duration, Duration) {
        match self {
            Self::Control | Self::Demand => (Duration::from_micros(200), Duration::from_micros(500)),
            Self::Acknowledgments => (Duration::from_millis(1), Duration::from_millis(2)),
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Bucket {
    /// The time at which the bucket will be full.
    full_time: Time,
    flood_start: Time,
    /// The outputs since one last found a token.
    flood_count: u64,
    /// Present while output waits.
    deadline: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Batcher([Bucket; Output::ALL.len()]);

impl Batcher {
    /// Counts new `output`. Returns the deadline until which it waits, or `None` if it leaves at once.
    pub fn add_output(&mut self, now: Time, output: Output) -> Option<Time> {
        let (bucket, (token_interval, max_delay)) = (&mut self.0[output as usize], output.get_limits());
        let (full_time, limit) = (bucket.full_time.max(now) + token_interval, now + TOKEN_COUNT * token_interval);
        bucket.full_time = full_time.min(limit + token_interval / 2);
        if full_time <= limit {
            (bucket.flood_start, bucket.flood_count, bucket.deadline) = (now, 0, None);
            return None;
        }
        bucket.flood_count += 1;
        let compute_deadline = || now + ((now - bucket.flood_start) / DELAY_DIVISOR).min(max_delay);
        bucket.deadline = Some(bucket.deadline.unwrap_or_else(compute_deadline));
        bucket.deadline
    }

    /// Fills the bucket of [`Output::Control`]. A rank whose sends are all acknowledged has no flood, whatever its rate is.
    pub fn end_control_flood(&mut self) {
        self.0[Output::Control as usize].full_time = Time(0);
    }

    /// Ends the wait of `output` if its deadline has passed, and returns whether it has.
    pub fn take_expired(&mut self, now: Time, output: Output) -> bool {
        self.0[output as usize].deadline.take_if(|deadline| *deadline <= now).is_some()
    }

    pub fn get_next_deadline(&self) -> Option<Time> {
        self.0.iter().filter_map(|bucket| bucket.deadline).min()
    }

    /// Returns whether control frames carry a flood that is too long for redundant copies.
    pub fn has_long_flood(&self, now: Time) -> bool {
        let bucket = &self.0[Output::Control as usize];
        bucket.flood_count > MAX_REDUNDANT_OUTPUT_COUNT && now < bucket.full_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = Time(1 << 40);

    /// Adds control output at `interval`, and returns the delay of each that starts a batch or leaves at once.
    fn list_delays(batcher: &mut Batcher, interval: Duration, count: u32) -> Vec<Duration> {
        let add_output = |now| {
            batcher.take_expired(now, Output::Control);
            let is_waiting = batcher.get_next_deadline().is_some();
            let deadline = batcher.add_output(now, Output::Control);
            (!is_waiting).then(|| deadline.unwrap_or(now) - now)
        };
        (0..count).map(|index| START + index * interval).filter_map(add_output).collect()
    }

    #[test]
    fn output_at_the_rate_of_the_tokens_never_waits() {
        let delays = list_delays(&mut Batcher::default(), Output::Control.get_limits().0, 1000);
        assert_eq!(delays, [Duration::ZERO; 1000]);
    }

    #[test]
    fn delay_grows_with_the_duration_of_a_flood_up_to_its_limit() {
        let delays = list_delays(&mut Batcher::default(), Duration::from_micros(1), 20_000);
        assert_eq!(delays[..16], [Duration::ZERO; 16]);
        assert_eq!(delays.last(), Some(&Output::Control.get_limits().1));
        assert!(delays.is_sorted() && delays.len() < 100, "{delays:?}");
    }

    #[test]
    fn output_after_a_pause_leaves_at_once_with_copies() {
        let (mut batcher, now) = (Batcher::default(), START + Duration::from_micros(1300));
        list_delays(&mut batcher, Duration::from_micros(1), 1000);
        assert!(batcher.has_long_flood(now));
        assert_eq!(batcher.add_output(now, Output::Control), None);
        assert!(!batcher.has_long_flood(now));
    }
}
