//! Hardware sensors whose alarms drain a relay, and the hysteresis that turns readings into alarms.

use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// One number that a relay polls.
#[derive(Clone, Debug, PartialEq)]
pub struct Sensor {
    /// The name in logs, status and metrics.
    pub name: String,
    /// The names of the relays that poll it. Empty means every relay.
    pub relays: Vec<String>,
    /// Where the readings come from.
    pub source: SensorSource,
    /// The readings at which the alarm level changes.
    pub thresholds: Thresholds,
    /// The least and the greatest reading that can be true, neither NaN. By default the relay derives them.
    pub range: Option<[f64; 2]>,
    /// The time between the end of one reading and the start of the next.
    pub interval: Duration,
}

impl Eq for Sensor {}

impl Sensor {
    /// Creates a sensor that every relay polls once a second.
    pub fn new(name: String, source: SensorSource, thresholds: Thresholds) -> Self {
        Self { name, relays: Vec::new(), source, thresholds, range: None, interval: Duration::from_secs(1) }
    }

    /// Returns whether the relay called `relay_name` polls this sensor.
    pub fn applies_to_relay(&self, relay_name: &str) -> bool {
        self.relays.is_empty() || self.relays.iter().any(|name| name == relay_name)
    }
}

/// The origin of a sensor's readings.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SensorSource {
    /// A Linux hwmon chip name and attribute, as in `coretemp/temp1_input`.
    Hwmon(String),
    /// A program and its arguments. It prints one number, and runs without a shell.
    Command(Vec<String>),
    /// A file that holds one number. Scenarios emulate sensors with it.
    File(PathBuf),
}

/// Finite readings in the order `clear`, `warning`, `critical`: ascending if high is bad, descending if low is bad.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Thresholds {
    /// An alarm ends at this reading or a better one.
    pub clear: f64,
    /// A warning starts at this reading or a worse one.
    pub warning: f64,
    /// A critical alarm starts at this reading or a worse one. It may equal `warning`.
    pub critical: f64,
}

impl Eq for Thresholds {}

impl Thresholds {
    /// Maps a reading to a scale on which higher is worse.
    pub fn compute_severity(&self, reading: f64) -> f64 {
        if self.clear < self.warning { reading } else { -reading }
    }

    /// Returns whether `reading` has reached `warning`.
    pub fn is_alarming(&self, reading: f64) -> bool {
        self.compute_severity(reading) >= self.compute_severity(self.warning)
    }

    /// Returns whether readings within `range` can both raise and clear an alarm.
    pub fn is_reachable(&self, [min, max]: [f64; 2]) -> bool {
        [self.clear, self.warning].iter().all(|threshold| (min..=max).contains(threshold))
    }

    pub(crate) fn is_ordered(&self) -> bool {
        let values = [self.clear, self.warning, self.critical].map(|value| self.compute_severity(value));
        values.iter().all(|value| value.is_finite()) && values[0] < values[1] && values[1] <= values[2]
    }
}

/// The state of a sensor. Any level but `Normal` drains the relay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum AlarmLevel {
    /// No alarm.
    #[default]
    Normal,
    /// Consecutive readings reached `warning`.
    Warning,
    /// One reading reached `critical`.
    Critical,
}

/// Turns the readings of one sensor into an alarm level.
#[derive(Clone, Debug)]
pub struct Alarm {
    thresholds: Thresholds,
    level: AlarmLevel,
    /// The number of consecutive readings that support a change to or from `Normal`.
    confirmation_count: u32,
}

impl Alarm {
    /// The number of consecutive readings that start a warning or end an alarm.
    pub const CONFIRMATION_COUNT: u32 = 3;

    /// Creates an alarm at `AlarmLevel::Normal`.
    pub fn new(thresholds: Thresholds) -> Self {
        Self { thresholds, level: AlarmLevel::Normal, confirmation_count: 0 }
    }

    /// Takes the next reading, and returns the level after it. The level falls only to `Normal`.
    pub fn handle_reading(&mut self, reading: f64) -> AlarmLevel {
        self.update_level(reading, self.thresholds)
    }

    /// Like [`handle_reading`](Self::handle_reading) for an alarming reading that may be false, and so is never critical.
    pub fn handle_suspect_reading(&mut self) -> AlarmLevel {
        let critical = self.thresholds.compute_severity(f64::INFINITY);
        self.update_level(self.thresholds.warning, Thresholds { critical, ..self.thresholds })
    }

    /// Takes a poll without a reading, which interrupts a series of consecutive readings.
    pub fn handle_missing_reading(&mut self) {
        self.confirmation_count = 0;
    }

    fn update_level(&mut self, reading: f64, Thresholds { clear, warning, critical }: Thresholds) -> AlarmLevel {
        let [reading, clear, warning, critical] =
            [reading, clear, warning, critical].map(|value| self.thresholds.compute_severity(value));
        let (is_confirming, next_level) = match self.level {
            AlarmLevel::Normal => (reading >= warning, AlarmLevel::Warning),
            _ => (reading <= clear, AlarmLevel::Normal),
        };
        self.confirmation_count = if is_confirming { self.confirmation_count + 1 } else { 0 };
        if reading >= critical {
            (self.level, self.confirmation_count) = (AlarmLevel::Critical, 0);
        } else if self.confirmation_count == Self::CONFIRMATION_COUNT {
            (self.level, self.confirmation_count) = (next_level, 0);
        }
        self.level
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the initial of the level after each reading, and checks that a descending sensor agrees.
    fn trace_levels(readings: &[f64]) -> String {
        let [ascending, descending] = [1.0, -1.0].map(|sign: f64| {
            let mut alarm = Alarm::new(Thresholds { clear: 75.0 * sign, warning: 85.0 * sign, critical: 95.0 * sign });
            readings.iter().map(|reading| format!("{:?}", alarm.handle_reading(reading * sign)).remove(0)).collect()
        });
        assert_eq!(ascending, descending);
        ascending
    }

    #[test]
    fn warning_needs_consecutive_readings_and_critical_needs_one() {
        assert_eq!(trace_levels(&[85.0, 85.0, 84.9, 85.0, 85.0, 85.0, 95.0]), "NNNNNWC");
        assert_eq!(trace_levels(&[94.9, 20.0, 95.0]), "NNC");
    }

    #[test]
    fn alarm_ends_only_after_consecutive_clear_readings() {
        assert_eq!(trace_levels(&[95.0, 80.0, 80.0, 80.0, 75.0, 75.0, 75.1, 75.0, 75.0, 75.0, 85.0]), "CCCCCCCCCNN");
    }
}
