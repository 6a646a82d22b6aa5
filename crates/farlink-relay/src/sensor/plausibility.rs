//! Tells readings that can be true from those of a failing sensor.

use farlink_config::{Sensor, Thresholds};

use super::ReadError;

/// What drivers and firmware return in place of a measurement: an error code, absolute zero, or a full register.
const SENTINELS: [f64; 16] = [
    -1.0,
    -127.0,
    -128.0,
    -273.0,
    -273.15,
    -999.0,
    -9999.0,
    u8::MAX as f64,
    i16::MIN as f64,
    i16::MAX as f64,
    u16::MAX as f64,
    i32::MIN as f64,
    i32::MAX as f64,
    u32::MAX as f64,
    i64::MAX as f64,
    u64::MAX as f64,
];
/// Thresholds within this ratio of each other are those of a quantity with an operating point, unlike an error count.
const MAX_THRESHOLD_RATIO: f64 = 4.0;
/// Such a quantity stays below this multiple of its greatest threshold if high is bad, as a temperature does.
const MAX_HIGH_FACTOR: f64 = 4.0;
/// The same if low is bad, where it must leave room for a fan at full speed.
const MAX_LOW_FACTOR: f64 = 20.0;

/// What a source measures.
pub(super) struct Quantity {
    /// The source's values are divided by it, to give the unit of the thresholds.
    pub divisor: f64,
    /// The least and the greatest reading that can be true.
    pub range: [f64; 2],
}

impl Quantity {
    /// Describes the number from a command or a file, whose unit is unknown.
    pub fn from_thresholds(&Thresholds { clear, warning, critical }: &Thresholds) -> Self {
        let (lowest, highest, is_high_bad) = (clear.min(critical), clear.max(critical), clear < warning);
        let has_operating_point = lowest > 0.0 && highest <= MAX_THRESHOLD_RATIO * lowest;
        let range = match (has_operating_point, is_high_bad) {
            (true, true) => [0.0, MAX_HIGH_FACTOR * highest],
            (true, false) => [-highest, MAX_LOW_FACTOR * highest],
            (false, true) if clear >= 0.0 => [0.0, f64::INFINITY],
            (false, _) => [f64::NEG_INFINITY, f64::INFINITY],
        };
        Self { divisor: 1.0, range }
    }

    /// Returns the reading for a source's `value`, unless it cannot be true. A sensor's own `range` decides alone.
    pub fn convert_value(&self, value: f64, sensor: &Sensor) -> Result<f64, ReadError> {
        let (reading, range @ [min, max]) = (value / self.divisor, sensor.range.unwrap_or(self.range));
        let Thresholds { clear, warning, critical } = sensor.thresholds;
        let is_between_thresholds = (clear.min(critical)..=clear.max(critical)).contains(&reading);
        let cause = if !sensor.thresholds.is_reachable(range) {
            format!("clear = {clear} and warning = {warning} must lie between {min} and {max}, like a true reading")
        } else if !(min..=max).contains(&reading) {
            format!("{reading} cannot be true, because it is not between {min} and {max}")
        } else if sensor.range.is_none() && SENTINELS.contains(&value) && !is_between_thresholds {
            format!("{value} is what a failing sensor returns")
        } else {
            return Ok(reading);
        };
        let is_extreme = sensor.thresholds.is_reachable(range)
            && sensor.thresholds.is_alarming(reading)
            && (reading - reading.clamp(min, max)).abs() <= max - min
            && !SENTINELS.contains(&value)
            && !SENTINELS.contains(&reading);
        let message = format!("{cause}; if that is wrong, set the sensor's range");
        Err(ReadError { message, suspect_reading: is_extreme.then_some(reading) })
    }
}

#[cfg(test)]
mod tests {
    use farlink_config::SensorSource;

    use super::*;

    fn is_accepted([clear, warning, critical]: [f64; 3], range: Option<[f64; 2]>, value: f64) -> bool {
        let thresholds = Thresholds { clear, warning, critical };
        let sensor = Sensor { range, ..Sensor::new("test".into(), SensorSource::File("unused".into()), thresholds) };
        Quantity::from_thresholds(&thresholds).convert_value(value, &sensor).is_ok()
    }

    #[test]
    fn true_readings_pass_and_false_ones_do_not() {
        let cases: [([f64; 3], &[f64], &[f64]); 6] = [
            ([75.0, 85.0, 95.0], &[0.0, 20.0, 127.0, 150.0], &[-273.0, -40.0, -1.0, 255.0, 511.0, 65535.0, 1e300]),
            ([2000.0, 1000.0, 1000.0], &[0.0, 300.0, 24_000.0], &[-1.0, 32767.0, 65535.0, 1_350_000.0]),
            ([11.6, 11.4, 10.8], &[0.0, 12.1], &[-128.0, 255.0, 65535.0]),
            ([0.0, 1.0, 1.0], &[0.0, 1.0, 70_000.0], &[-1.0, -5.0, 4_294_967_295.0]),
            ([10.0, 100.0, 1000.0], &[0.0, 255.0, 1e6], &[65535.0]),
            ([-20.0, -25.0, -30.0], &[-40.0, -3.0], &[-128.0, 65535.0]),
        ];
        for (thresholds, true_values, false_values) in cases {
            for value in true_values.iter().chain(false_values) {
                assert_eq!(
                    is_accepted(thresholds, None, *value),
                    true_values.contains(value),
                    "{thresholds:?} {value}"
                );
            }
        }
    }

    #[test]
    fn only_a_reading_just_beyond_the_alarming_end_of_the_range_is_suspect() {
        let thresholds = Thresholds { clear: 75.0, warning: 85.0, critical: 95.0 };
        let sensor = Sensor::new("test".into(), SensorSource::File("unused".into()), thresholds);
        let quantity = Quantity { divisor: 1e3, range: [-40.0, 150.0] };
        let errors = [160e3, -50e3, 255e3, 511e3].map(|value| quantity.convert_value(value, &sensor).unwrap_err());
        assert_eq!(errors.map(|error| error.suspect_reading), [Some(160.0), None, None, None]);
    }

    #[test]
    fn explicit_range_replaces_the_derived_one_and_the_sentinels() {
        let values = [-1.0, 255.0, 500.0, 501.0];
        let results = values.map(|value| is_accepted([75.0, 85.0, 95.0], Some([-1.0, 500.0]), value));
        assert_eq!(results, [true, true, true, false]);
    }
}
