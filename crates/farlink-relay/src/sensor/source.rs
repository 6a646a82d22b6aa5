//! One reading from any source.

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use farlink_config::{Sensor, SensorSource};

use super::plausibility::Quantity;
use super::{READ_TIMEOUT, ReadError, command, hwmon};

/// The most bytes that a file or a command may yield.
pub(super) const MAX_OUTPUT_SIZE: usize = 4096;
/// Added to `READ_TIMEOUT`, so that a command is killed, and reports its own timeout, first.
const TIMEOUT_MARGIN: Duration = Duration::from_secs(1);

/// Takes one reading. It blocks. An error describes why there is none, or why it cannot be true.
pub fn read_sensor(sensor: &Sensor) -> Result<f64, ReadError> {
    let value = match &sensor.source {
        SensorSource::Hwmon(name) => return hwmon::read_chips(Path::new("/sys/class/hwmon"), name, sensor),
        SensorSource::Command(arguments) => parse_reading(&command::capture_output(arguments, READ_TIMEOUT)?)?,
        SensorSource::File(path) => read_file(path)?,
    };
    Quantity::from_thresholds(&sensor.thresholds).convert_value(value, sensor)
}

/// Like [`read_sensor`], but also fails if a file or a driver blocks. The blocked thread then remains.
pub fn read_sensor_with_timeout(sensor: &Sensor) -> Result<f64, String> {
    let ((sender, receiver), sensor) = (mpsc::channel(), sensor.clone());
    std::thread::spawn(move || sender.send(read_sensor(&sensor).map_err(|error| error.message)).is_ok());
    receiver.recv_timeout(READ_TIMEOUT + TIMEOUT_MARGIN).map_err(|_| format!("no reading within {READ_TIMEOUT:?}"))?
}

pub(super) fn read_file(path: &Path) -> Result<f64, String> {
    let mut bytes = Vec::new();
    let result = File::open(path).and_then(|file| file.take(MAX_OUTPUT_SIZE as u64 + 1).read_to_end(&mut bytes));
    result.map_err(|error| format!("{}: {error}", path.display()))?;
    parse_reading(&bytes)
}

fn parse_reading(bytes: &[u8]) -> Result<f64, String> {
    let text = String::from_utf8_lossy(bytes);
    let reading = text.trim_start_matches('\u{feff}').trim().parse().ok();
    // The text is not quoted: the file or the command might yield a secret by mistake.
    reading
        .filter(|reading: &f64| reading.is_finite() && bytes.len() <= MAX_OUTPUT_SIZE)
        .ok_or_else(|| format!("expected one finite number without a unit, got {} other bytes", bytes.len()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sensor::tests::create_sensor;

    #[test]
    fn only_one_finite_number_is_a_reading() {
        for text in ["42.5", " 42.5\r\n", "\u{feff}42.5\n", "+4.25e1"] {
            assert_eq!(parse_reading(text.as_bytes()), Ok(42.5), "{text:?}");
        }
        for text in ["", "na", "NaN", "inf", "42 C", "42,5", "42\n43", "1e999"] {
            assert!(parse_reading(text.as_bytes()).is_err(), "{text:?}");
        }
    }

    #[test]
    fn endless_file_is_an_error() {
        assert!(
            read_sensor(&create_sensor(SensorSource::File("/dev/zero".into()))).unwrap_err().message.contains("4097")
        );
    }
}
