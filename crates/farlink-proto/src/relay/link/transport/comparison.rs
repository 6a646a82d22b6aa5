//! What TCP and UDP have each delivered. A policer or a gateway's processor may limit UDP more than loss limits TCP.

use std::time::Duration;

use crate::Time;

/// A rate is the median of this many samples.
const SAMPLE_COUNT: usize = 20;
/// An older rate is forgotten, so that the slower protocol gets another trial.
const RATE_LIFETIME: Duration = Duration::from_secs(60);
/// UDP is slower if it delivers less than this fraction of TCP's rate.
const MIN_UDP_FRACTION: f64 = 0.8;

#[derive(Default)]
pub(super) struct Comparison {
    /// The last rate of TCP and of UDP, each with its time.
    rates: [Option<(f64, Time)>; 2],
    samples: Vec<f64>,
    are_udp_samples: bool,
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
            self.rates[usize::from(uses_udp)] = Some((self.samples[SAMPLE_COUNT / 2], now));
            self.samples.clear();
        }
    }

    pub fn is_udp_slower(&self, now: Time) -> bool {
        let [tcp, udp] = self.rates.map(|rate| rate.filter(|(_, time)| now - *time < RATE_LIFETIME));
        tcp.zip(udp).is_some_and(|((tcp_rate, _), (udp_rate, _))| udp_rate < MIN_UDP_FRACTION * tcp_rate)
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
}
