//! What TCP and UDP have each delivered. A policer or a gateway's processor may limit UDP more than loss limits TCP.

use std::time::Duration;

use crate::Time;

/// A rate is the median of this many samples.
const SAMPLE_COUNT: usize = 20;
/// An older rate is forgotten, so that the slower protocol gets another trial. Each trial that UDP loses doubles this, up to
/// `MAX_DOUBLING_COUNT` times.
const RATE_LIFETIME: Duration = Duration::from_secs(60);
const MAX_DOUBLING_COUNT: u32 = 4;
/// UDP is slower if it delivers less than this fraction of TCP's rate.
pub(super) const MIN_UDP_FRACTION: f64 = 0.8;
/// Without a rate of TCP, that gets a trial when UDP delivers less than this fraction of the link's best rate.
const MIN_PEAK_FRACTION: f64 = 0.65;
/// It also gets one after this many rates of UDP, and then at four times the interval, because UDP may have been limited from
/// the start.
const FIRST_TRIAL_INTERVAL: u32 = 12;
const MAX_TRIAL_INTERVAL: u32 = 768;
/// A trial lasts for this many rates, in which the streams and the pacing rate grow.
const TRIAL_RATE_COUNT: u32 = 3;

#[derive(Default)]
pub(super) struct Comparison {
    /// The last rate of TCP and of UDP, each with its time.
    rates: [Option<(f64, Time)>; 2],
    samples: Vec<f64>,
    are_udp_samples: bool,
    /// The best rate of either protocol since the start of the last trial.
    peak_rate: f64,
    /// The rates of UDP since that start, and their count at which the last periodic trial began.
    udp_rate_count: u32,
    trial_interval: u32,
    /// The start of TCP's trial, and the rates that it has measured.
    trial: Option<(Time, u32)>,
    /// The consecutive comparisons in which UDP was slower.
    slower_count: u32,
}

impl Comparison {
    /// Adds a delivery `rate` of a link that has a backlog.
    pub fn add_sample(&mut self, now: Time, uses_udp: bool, rate: f64) {
        if std::mem::replace(&mut self.are_udp_samples, uses_udp) != uses_udp {
            self.samples.clear();
        }
        self.samples.push(rate);
        if self.samples.len() == SAMPLE_COUNT {
            self.samples.sort_by(f64::total_cmp);
            self.add_rate(now, uses_udp, self.samples[SAMPLE_COUNT / 2]);
        }
    }

    /// Records what one protocol delivers.
    pub fn add_rate(&mut self, now: Time, uses_udp: bool, rate: f64) {
        let (was_udp_slower, has_tcp_rate) = (self.is_udp_slower(now), self.list_rates(now)[0].is_some());
        self.samples.clear();
        self.rates[usize::from(uses_udp)] = Some((rate, now));
        self.peak_rate = self.peak_rate.max(rate);
        self.udp_rate_count = self.udp_rate_count.saturating_add(uses_udp.into());
        if self.is_udp_slower(now) {
            (self.trial, self.slower_count) = (None, self.slower_count + u32::from(!was_udp_slower));
        } else if !uses_udp {
            self.trial = self.trial.map(|(time, count)| (time, count + 1));
        } else if has_tcp_rate {
            self.slower_count = 0;
        } else {
            self.start_trial_if_due(now, rate);
        }
    }

    fn start_trial_if_due(&mut self, now: Time, udp_rate: f64) {
        let interval = (4 * self.trial_interval).clamp(FIRST_TRIAL_INTERVAL, MAX_TRIAL_INTERVAL);
        let is_periodic = self.udp_rate_count >= interval;
        if is_periodic {
            self.trial_interval = interval;
        }
        if is_periodic || udp_rate < MIN_PEAK_FRACTION * self.peak_rate {
            (self.trial, self.peak_rate, self.udp_rate_count) = (Some((now, 0)), udp_rate, 0);
        }
    }

    /// Records that the link's rate has fallen from `old_rate` to `rate` under UDP, too quickly for a median.
    pub fn record_collapse(&mut self, now: Time, old_rate: f64, rate: f64) {
        self.peak_rate = self.peak_rate.max(old_rate);
        self.add_rate(now, true, rate);
    }

    fn list_rates(&self, now: Time) -> [Option<f64>; 2] {
        let lifetime = RATE_LIFETIME * (1 << self.slower_count.saturating_sub(1).min(MAX_DOUBLING_COUNT));
        self.rates.map(|rate| rate.filter(|(_, time)| now - *time < lifetime).map(|(rate, _)| rate))
    }

    pub fn is_udp_slower(&self, now: Time) -> bool {
        let [tcp, udp] = self.list_rates(now);
        tcp.zip(udp).is_some_and(|(tcp_rate, udp_rate)| udp_rate < MIN_UDP_FRACTION * tcp_rate)
    }

    /// Returns whether the link must use TCP, to measure it.
    pub fn has_tcp_trial(&self, now: Time) -> bool {
        self.trial.is_some_and(|(time, count)| count < TRIAL_RATE_COUNT && now - time < RATE_LIFETIME)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn udp_is_slower_until_tcp_delivers_as_little_or_the_rates_expire() {
        let mut comparison = Comparison::default();
        let mut measure_rate = |uses_udp, rate| {
            (0..SAMPLE_COUNT).for_each(|_| comparison.add_sample(Time(0), uses_udp, rate));
            [Time(0), Time(0) + RATE_LIFETIME].map(|now| comparison.is_udp_slower(now))
        };
        assert_eq!(measure_rate(false, 100.0), [false, false]);
        assert_eq!(measure_rate(true, 90.0), [false, false]);
        assert_eq!(measure_rate(true, 50.0), [true, false]);
        assert_eq!(measure_rate(false, 40.0), [false, false]);
    }

    #[test]
    fn drop_of_the_udp_rate_starts_a_trial_of_tcp() {
        for (tcp_rate, is_udp_slower) in [(100.0, true), (40.0, false)] {
            let mut comparison = Comparison::default();
            let trials = [100.0, 70.0, 50.0].map(|rate| {
                comparison.add_rate(Time(0), true, rate);
                comparison.has_tcp_trial(Time(0))
            });
            assert_eq!(trials, [false, false, true]);
            (0..TRIAL_RATE_COUNT).for_each(|_| comparison.add_rate(Time(0), false, tcp_rate));
            assert_eq!((comparison.has_tcp_trial(Time(0)), comparison.is_udp_slower(Time(0))), (false, is_udp_slower));
        }
    }

    /// Returns the seconds at which the protocol changes in an hour, with a rate in each second.
    fn list_changes(tcp_rate: f64, udp_rate: f64) -> Vec<u64> {
        let (mut comparison, mut used_udp) = (Comparison::default(), true);
        let is_change = |second: &u64| {
            let now = Time(0) + Duration::from_secs(*second);
            let uses_udp = !comparison.has_tcp_trial(now) && !comparison.is_udp_slower(now);
            comparison.add_rate(now, uses_udp, if uses_udp { udp_rate } else { tcp_rate });
            std::mem::replace(&mut used_udp, uses_udp) != uses_udp
        };
        (0..3600).filter(is_change).collect()
    }

    #[test]
    fn trials_of_the_slower_protocol_become_rare() {
        assert_eq!(list_changes(100.0, 10.0), [12, 71, 72, 191, 192, 431, 432, 911, 912, 1871, 1872, 2831, 2832]);
        assert_eq!(
            list_changes(10.0, 100.0),
            [12, 15, 75, 78, 270, 273, 1041, 1044, 1812, 1815, 2583, 2586, 3354, 3357]
        );
    }
}
