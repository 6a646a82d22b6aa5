//! The polling of sensors. A source that fails, hangs or cannot be right is reported, and never ends an alarm.

mod command;
mod hwmon;
mod plausibility;
mod source;

use std::time::{Duration, Instant};

use farlink_config::{Alarm, AlarmLevel, Sensor};

pub use command::stop_sensor_commands;
pub use source::{read_sensor, read_sensor_with_timeout};

/// The time that one reading may take.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

/// The reason why a poll has no valid reading.
#[derive(Clone, Debug, PartialEq)]
pub struct ReadError {
    /// The description for operators.
    pub message: String,
    /// The reading, if the fault that the sensor detects may be its cause, as of an extreme temperature or a stopped fan.
    pub suspect_reading: Option<f64>,
}

impl From<String> for ReadError {
    fn from(message: String) -> Self {
        Self { message, suspect_reading: None }
    }
}

/// What a relay knows about one sensor.
pub(crate) struct SensorState {
    pub sensor: Sensor,
    pub level: AlarmLevel,
    alarm: Alarm,
    /// The last valid reading at the time when the alarm level last changed.
    alarm_reading: f64,
    /// Without one, a suspect reading means a wrong unit or an unused input.
    has_had_valid_reading: bool,
    last_result: Option<Result<f64, String>>,
    update_time: Instant,
}

impl SensorState {
    pub fn new(sensor: Sensor, now: Instant) -> Self {
        let alarm = Alarm::new(sensor.thresholds);
        Self {
            sensor,
            level: AlarmLevel::Normal,
            alarm,
            alarm_reading: 0.0,
            has_had_valid_reading: false,
            last_result: None,
            update_time: now,
        }
    }

    /// Records the result of one poll, and logs a change of the level or of the source's health.
    pub fn record_result(&mut self, result: Result<f64, ReadError>, now: Instant) {
        let (sensor, was_failing) = (&self.sensor.name, matches!(self.last_result, Some(Err(_))));
        let change = match &result {
            Err(ReadError { message: error, suspect_reading }) => {
                if !was_failing {
                    tracing::warn!(sensor, error, "cannot read sensor");
                }
                let reading = suspect_reading.filter(|_| self.has_had_valid_reading);
                if reading.is_none() {
                    self.alarm.handle_missing_reading();
                }
                reading.map(|reading| (reading, self.alarm.handle_suspect_reading()))
            }
            &Ok(reading) => {
                if was_failing {
                    tracing::info!(sensor, reading, "sensor is readable again");
                }
                self.has_had_valid_reading = true;
                Some((reading, self.alarm.handle_reading(reading)))
            }
        };
        if let Some((reading, level)) = change.filter(|(_, level)| *level != self.level) {
            (self.level, self.alarm_reading) = (level, reading);
            tracing::warn!(sensor, reading, alarm = ?level, "sensor alarm level changed");
        }
        (self.last_result, self.update_time) = (Some(result.map_err(|error| error.message)), now);
    }

    /// Returns the current reading, or the reason why there is none. `None` precedes the first result.
    pub fn get_result(&self, now: Instant) -> Option<Result<f64, String>> {
        let age = now.saturating_duration_since(self.update_time);
        // A read from a file or a driver cannot be interrupted, so its thread may never report.
        if age > self.sensor.interval + 2 * READ_TIMEOUT {
            return Some(Err(format!("the read has been blocked for {} s", age.as_secs())));
        }
        self.last_result.clone()
    }

    pub fn get_drain_reason(&self) -> Option<String> {
        let Self { sensor, level, alarm_reading, .. } = self;
        (*level != AlarmLevel::Normal).then(|| format!("sensor {} reached {alarm_reading} ({level:?})", sensor.name))
    }

    pub fn format_annotation(&self, now: Instant) -> String {
        match self.get_result(now) {
            None => format!("sensor {}: no reading yet", self.sensor.name),
            Some(Ok(reading)) => format!("sensor {}: {reading} ({:?})", self.sensor.name, self.level),
            Some(Err(error)) => format!("sensor {}: unreadable: {error} ({:?})", self.sensor.name, self.level),
        }
    }
}

#[cfg(test)]
mod tests {
    use farlink_config::{SensorSource, Thresholds};

    use super::*;

    pub fn create_sensor(source: SensorSource) -> Sensor {
        let thresholds = Thresholds { clear: 75.0, warning: 85.0, critical: 95.0 };
        Sensor::new("cpu".into(), source, thresholds)
    }

    #[test]
    fn failures_neither_raise_nor_clear_an_alarm() {
        let now = Instant::now();
        let mut state = SensorState::new(create_sensor(SensorSource::File("unused".into())), now);
        for (reading, expected) in [(20.0, None), (99.0, Some("sensor cpu reached 99 (Critical)"))] {
            state.record_result(Ok(reading), now);
            (0..10).for_each(|_| state.record_result(Err("broken".to_owned().into()), now));
            assert_eq!(state.get_drain_reason().as_deref(), expected);
            assert!(state.format_annotation(now).contains("unreadable: broken"));
        }
    }

    #[test]
    fn suspect_readings_start_a_warning_only_in_a_row_and_after_a_valid_one() {
        let now = Instant::now();
        let mut state = SensorState::new(create_sensor(SensorSource::File("unused".into())), now);
        let suspect = Err(ReadError { message: "out of range".into(), suspect_reading: Some(400.0) });
        for suspect_count in [10, 2, 2, 3] {
            (0..suspect_count).for_each(|_| state.record_result(suspect.clone(), now));
            assert_eq!(state.level, if suspect_count == 3 { AlarmLevel::Warning } else { AlarmLevel::Normal });
            state.record_result(Ok(20.0), now);
        }
    }

    #[test]
    fn failed_read_resets_the_count_of_consecutive_readings() {
        let now = Instant::now();
        let mut state = SensorState::new(create_sensor(SensorSource::File("unused".into())), now);
        for (reading, expected) in [(90.0, AlarmLevel::Warning), (20.0, AlarmLevel::Normal)] {
            let previous_level = state.level;
            for result in [Ok(reading), Ok(reading), Err("broken".to_owned().into()), Ok(reading), Ok(reading)] {
                state.record_result(result, now);
                assert_eq!(state.level, previous_level);
            }
            state.record_result(Ok(reading), now);
            assert_eq!(state.level, expected);
        }
    }

    #[test]
    fn blocked_read_does_not_show_the_old_reading() {
        let now = Instant::now();
        let mut state = SensorState::new(create_sensor(SensorSource::File("unused".into())), now);
        state.record_result(Ok(20.0), now);
        assert_eq!(state.format_annotation(now + Duration::from_secs(21)), "sensor cpu: 20 (Normal)");
        assert!(state.format_annotation(now + Duration::from_secs(22)).contains("blocked for 22 s"));
    }
}
