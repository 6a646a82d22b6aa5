//! One reading from any source.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use farlink_config::{Sensor, SensorSource, Thresholds};

use super::{READ_TIMEOUT, command};

/// The most bytes that a file or a command may yield.
pub(super) const MAX_OUTPUT_SIZE: usize = 4096;

/// Takes one reading. It blocks, and an error describes the cause.
pub fn read_sensor(sensor: &Sensor) -> Result<f64, String> {
    match &sensor.source {
        SensorSource::Hwmon(name) => read_hwmon(Path::new("/sys/class/hwmon"), name, &sensor.thresholds),
        SensorSource::Command(arguments) => parse_reading(&command::capture_output(arguments, READ_TIMEOUT)?),
        SensorSource::File(path) => read_file(path),
    }
}

fn read_file(path: &Path) -> Result<f64, String> {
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

/// Returns the worst reading of all chips with the name, such as one for each processor socket. Chips are found
/// anew each time, because their numbers change when a driver is reloaded.
fn read_hwmon(root: &Path, name: &str, thresholds: &Thresholds) -> Result<f64, String> {
    let (chip, attribute) = name.split_once('/').ok_or("expected CHIP/ATTRIBUTE")?;
    let entries = fs::read_dir(root).map_err(|error| format!("{}: {error}", root.display()))?;
    // A driver has its attributes either in the class directory or in that of the physical device.
    let find_chip = |entry: fs::DirEntry| {
        let read_name = |directory: PathBuf| Some((fs::read_to_string(directory.join("name")).ok()?, directory));
        let (name, directory) = [entry.path(), entry.path().join("device")].into_iter().find_map(read_name)?;
        (name.trim() == chip).then_some(directory)
    };
    let directories = entries.flatten().filter_map(find_chip);
    let results: Vec<_> = directories.map(|directory| read_attribute(&directory, attribute)).collect();
    let readings = results.iter().flatten().map(|reading| reading / get_hwmon_divisor(attribute));
    let worst = readings.max_by(|a, b| thresholds.compute_severity(*a).total_cmp(&thresholds.compute_severity(*b)));
    let first_error = results.into_iter().find_map(Result::err);
    worst.ok_or_else(|| first_error.unwrap_or_else(|| format!("no chip in {} is named {chip:?}", root.display())))
}

/// Refuses the measurement of a channel whose `fault` attribute is 1, as it is for an open diode: the kernel's hwmon
/// sysfs interface declares it untrustworthy. A fan is exempt, because its fault is the failure that its sensor detects.
fn read_attribute(directory: &Path, attribute: &str) -> Result<f64, String> {
    if let Some(channel) = attribute.strip_suffix("_input").filter(|channel| !channel.starts_with("fan")) {
        let fault_path = directory.join(format!("{channel}_fault"));
        if read_file(&fault_path) == Ok(1.0) {
            return Err(format!("{} is 1, so {attribute} is invalid", fault_path.display()));
        }
    }
    read_file(&directory.join(attribute))
}

/// Converts the units of the kernel's hwmon sysfs interface to °C, V, A, W, J and percent.
fn get_hwmon_divisor(attribute: &str) -> f64 {
    let kind = attribute.split(|character: char| !character.is_ascii_alphabetic()).next();
    match (kind, attribute.rsplit('_').next()) {
        (_, Some("alarm" | "fault")) => 1.0,
        (Some("temp" | "in" | "curr" | "humidity"), _) => 1e3,
        (Some("power" | "energy"), _) => 1e6,
        _ => 1.0,
    }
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
        assert!(read_sensor(&create_sensor(SensorSource::File("/dev/zero".into()))).unwrap_err().contains("4097"));
    }

    #[test]
    fn hwmon_gives_the_worst_readable_chip_in_base_units() {
        let root = tempfile::tempdir().unwrap();
        for (index, name, value) in [(0, "cpu", "61500"), (1, "cpu", "72250"), (2, "cpu", "?"), (3, "disk", "99000")] {
            let directory = root.path().join(format!("hwmon{index}"));
            fs::create_dir(&directory).unwrap();
            for (file, text) in
                [("name", name), ("temp1_input", value), ("fan1_input", value), ("temp1_crit_alarm", "1")]
            {
                fs::write(directory.join(file), format!("{text}\n")).unwrap();
            }
        }
        let ascending = Thresholds { clear: 1.0, warning: 2.0, critical: 3.0 };
        let descending = Thresholds { clear: 3.0, warning: 2.0, critical: 1.0 };
        assert_eq!(read_hwmon(root.path(), "cpu/temp1_input", &ascending), Ok(72.25));
        assert_eq!(read_hwmon(root.path(), "cpu/fan1_input", &descending), Ok(61500.0));
        assert_eq!(read_hwmon(root.path(), "cpu/temp1_crit_alarm", &ascending), Ok(1.0));
        assert!(read_hwmon(root.path(), "gpu/temp1_input", &ascending).unwrap_err().contains("named \"gpu\""));
        assert!(read_hwmon(root.path(), "cpu/temp9_input", &ascending).unwrap_err().contains("temp9_input"));
    }

    #[test]
    fn hwmon_finds_attributes_of_the_physical_device_and_refuses_a_faulty_channel() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("hwmon0/device");
        fs::create_dir_all(&directory).unwrap();
        let write_attribute = |file: &str, text: &str| fs::write(directory.join(file), text).unwrap();
        let thresholds = Thresholds { clear: 1.0, warning: 2.0, critical: 3.0 };
        let read_value = |attribute| read_hwmon(root.path(), &format!("board/{attribute}"), &thresholds);
        for (file, text) in [("name", "board"), ("temp1_input", "127000"), ("temp1_fault", "0"), ("fan1_input", "0")] {
            write_attribute(file, text);
        }
        assert_eq!(read_value("temp1_input"), Ok(127.0));

        write_attribute("temp1_fault", "1");
        write_attribute("fan1_fault", "1");
        assert!(read_value("temp1_input").unwrap_err().contains("temp1_fault is 1"));
        assert_eq!(read_value("temp1_fault"), Ok(1.0));
        assert_eq!(read_value("fan1_input"), Ok(0.0));
    }
}
