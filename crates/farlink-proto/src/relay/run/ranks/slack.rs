//! Measures how long ranks may spend on compression without making a transfer later than it would be raw.

use std::time::Duration;

use crate::Time;

/// With less, the link is not the bottleneck.
const MIN_SLACK: Duration = Duration::from_millis(2);
/// Covers the encoding of a first frame, and a small part of the time for which grants are issued ahead.
const GRACE_SLACK: Duration = Duration::from_millis(10);
/// Well within the lifetime of a grant.
const MAX_SLACK: Duration = Duration::from_millis(40);
/// A transfer starts without a lead. If the previous one had a lead, it gets this long to build its own.
const GRACE_PERIOD: Duration = Duration::from_millis(20);
/// Savings that are older than this do not justify a slow encoder now.
const MAX_LEAD: Duration = Duration::from_secs(1);

/// The link is full while it delivers this part of its peak rate.
const FULL_UTILIZATION: f64 = 0.9;
/// The peak rate decays with this time constant, during transfers only.
const PEAK_DECAY_TIME: Duration = Duration::from_secs(30);
/// A transfer ends with this long a time without a grant.
const TRANSFER_GAP: Duration = Duration::from_millis(100);
/// A shorter transfer ends before its delivery rate is known.
const MIN_MEASURED_DURATION: Duration = Duration::from_millis(300);

/// In a long transfer, one in this many rounds of grants lets blocks grow. Each further step touches as much new memory as the
/// transfer has bytes and gains a few percent, so its page faults are spread over many exchanges.
const GROWTH_INTERVAL: u64 = 8;

/// Above this capacity, in bytes per second, processors limit a transfer as often as the link does.
const MIN_FAST_CAPACITY: f64 = 1.5e9;
/// A queue at a fast link counts once that link has been full for this long, which is several times what it takes to
/// notice that encoding has emptied it.
const MIN_FULL_DURATION: Duration = Duration::from_millis(300);

/// What a fast link could carry. Its estimate falls when hosts are short of processors, and frames then queue as if the
/// link were the limit. Encoding would lower the estimate further, and so justify itself.
#[derive(Clone, Copy)]
struct FastLink {
    /// The highest recent capacity, which decays like the peak rate.
    peak_capacity: f64,
    capacity: f64,
    update_time: Time,
    /// When the link last delivered less than `FULL_UTILIZATION` of `peak_capacity`.
    underuse_time: Time,
}

/// Follows a hypothetical link that carries the same frames uncompressed.
///
/// A short queue does not show that compression costs time: it is also the result of compression that works. But while
/// the hypothetical link is behind, the ranks deliver data faster than any raw transfer could.
#[derive(Default)]
pub(super) struct SlackMeter {
    raw_finish_time: Time,
    /// Whether there was slack within the last `GRACE_PERIOD` of traffic.
    had_slack: bool,
    /// When the first frame arrived that left no slack, if no later one has.
    no_slack_since: Option<Time>,
    /// The highest recent delivery rate, and when it was updated.
    peak_rate: Option<(f64, Time)>,
    transfer_start: Time,
    previous_transfer_duration: Duration,
    check_count: u64,
    fast_link: Option<FastLink>,
}

impl SlackMeter {
    /// Records the `delivery_rate` and the estimated `capacity` of the whole link.
    pub fn record_link(&mut self, now: Time, delivery_rate: f64, capacity: f64) {
        let initial = FastLink { peak_capacity: capacity, capacity, update_time: now, underuse_time: now };
        let FastLink { peak_capacity, update_time, underuse_time, .. } = self.fast_link.unwrap_or(initial);
        let is_transferring = now - self.raw_finish_time < TRANSFER_GAP;
        let duration = if is_transferring { (now - update_time).min(TRANSFER_GAP) } else { Duration::ZERO };
        let peak_capacity = capacity.max(peak_capacity * (1.0 - duration.div_duration_f64(PEAK_DECAY_TIME)));
        let is_full = is_transferring && delivery_rate >= FULL_UTILIZATION * peak_capacity;
        let underuse_time = if is_full { underuse_time } else { now };
        self.fast_link = (capacity >= MIN_FAST_CAPACITY).then_some(FastLink {
            peak_capacity,
            capacity,
            update_time: now,
            underuse_time,
        });
    }

    /// Records a frame of `raw_length` bytes before compression, for a link of `rate` bytes per second.
    pub fn record_frame(&mut self, now: Time, raw_length: u64, rate: f64) {
        let rate = rate * self.fast_link.map_or(1.0, |link| link.peak_capacity / link.capacity);
        let duration = Duration::from_secs_f64((raw_length as f64 / rate).min(MAX_LEAD.as_secs_f64()));
        self.raw_finish_time = (self.raw_finish_time.max(now) + duration).min(now + MAX_LEAD);
        self.no_slack_since = (self.raw_finish_time - now < 2 * MIN_SLACK).then(|| self.no_slack_since.unwrap_or(now));
        self.had_slack = self.no_slack_since.is_none_or(|since| self.had_slack && now - since < GRACE_PERIOD);
    }

    /// Returns whether blocks may grow: sometimes if `delivery_rate` is near its peak, which starts at `capacity`, and always
    /// if it cannot be known. The pacing rate cannot show this, because it falls when hosts are short of processors.
    pub fn check_growth(&mut self, now: Time, delivery_rate: f64, capacity: f64) -> bool {
        let (peak_rate, update_time) = self.peak_rate.unwrap_or((capacity, self.transfer_start));
        if now - update_time > TRANSFER_GAP {
            self.previous_transfer_duration = update_time - std::mem::replace(&mut self.transfer_start, now);
        }
        let decay = 1.0 - (now - update_time).min(TRANSFER_GAP).div_duration_f64(PEAK_DECAY_TIME);
        let peak_rate = delivery_rate.max(peak_rate * decay);
        self.peak_rate = Some((peak_rate, now));
        self.check_count += 1;
        (delivery_rate >= FULL_UTILIZATION * peak_rate && self.check_count.is_multiple_of(GROWTH_INTERVAL))
            || self.previous_transfer_duration.max(now - self.transfer_start) < MIN_MEASURED_DURATION
    }

    /// Returns half of the time for which either link stays busy. The other half covers the frame's way to the relay.
    pub fn compute_slack(&self, now: Time, queue_duration: Duration) -> Duration {
        let is_underused = self.fast_link.is_some_and(|link| now - link.underuse_time < MIN_FULL_DURATION);
        let queue_duration = if is_underused { Duration::ZERO } else { queue_duration };
        let slack = queue_duration.max(self.raw_finish_time - now) / 2;
        let slack = if self.had_slack { slack.max(GRACE_SLACK) } else { slack };
        if slack < MIN_SLACK { Duration::ZERO } else { slack.min(MAX_SLACK) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the slack after a second in which ranks deliver `raw_rate` bytes per second to a link of 1e9.
    fn run_transfer(meter: &mut SlackMeter, mut now: Time, raw_rate: u64) -> Duration {
        for _ in 0..1000 {
            now = now + Duration::from_millis(1);
            meter.record_frame(now, raw_rate / 1000, 1e9);
        }
        meter.compute_slack(now, Duration::ZERO)
    }

    /// Returns the slack beside a queue of 20 ms, after a second in which a link that has been measured at `peak_capacity`
    /// is estimated at, and delivers, `capacity`. Ranks supply `ratio` times as many raw bytes.
    fn run_queued_transfer(peak_capacity: f64, capacity: f64, ratio: f64) -> Duration {
        let (mut meter, mut now) = (SlackMeter::default(), Time(0) + Duration::from_secs(1));
        meter.record_link(now, 0.0, peak_capacity);
        for _ in 0..1000 {
            now = now + Duration::from_millis(1);
            meter.record_link(now, capacity, capacity);
            meter.record_frame(now, (ratio * capacity / 1000.0) as u64, capacity);
        }
        meter.compute_slack(now, Duration::from_millis(20))
    }

    #[test]
    fn fast_link_has_slack_only_while_ranks_keep_up_with_its_peak() {
        assert_eq!(run_queued_transfer(12e9, 4e9, 1.0), Duration::ZERO);
        assert_eq!(run_queued_transfer(12e9, 4e9, 1.7), Duration::ZERO);
        assert_eq!(run_queued_transfer(12e9, 12e9, 1.0), Duration::from_millis(10));
        assert_eq!(run_queued_transfer(12e9, 9e9, 1.7), MAX_SLACK);
        assert_eq!(run_queued_transfer(12e9, 1e9, 1.0), Duration::from_millis(10));
    }

    #[test]
    fn link_that_has_slowed_down_counts_as_full_again() {
        let mut meter = SlackMeter::default();
        let mut check_growth = |step| meter.check_growth(Time(0) + step * TRANSFER_GAP, 5e8, 1e9);
        let first_full_step = (0..1000).find(|step| check_growth(*step) && *step > 3);
        assert!(first_full_step.is_some_and(|step| (150..200).contains(&step)), "{first_full_step:?}");
    }

    #[test]
    fn empty_queue_has_slack_only_if_ranks_exceed_the_raw_link_rate() {
        let (mut meter, get_time) = (SlackMeter::default(), |seconds| Time(0) + Duration::from_secs(seconds));
        assert_eq!(run_transfer(&mut meter, get_time(0), 1_100_000_000), MAX_SLACK);
        assert_eq!(meter.compute_slack(get_time(20), Duration::ZERO), GRACE_SLACK);
        assert_eq!(run_transfer(&mut meter, get_time(20), 990_000_000), Duration::ZERO);
        assert_eq!(meter.compute_slack(get_time(40), Duration::ZERO), Duration::ZERO);
    }
}
