//! Readings from the kernel's hwmon sysfs interface, as `Documentation/hwmon/sysfs-interface.rst` specifies it.

use std::fs;
use std::path::{Path, PathBuf};

use farlink_config::Sensor;

use super::ReadError;
use super::plausibility::Quantity;
use super::source::read_file;

/// A warning for a low temperature above this would drain a gateway in a normal room.
const MAX_COLD_WARNING_CELSIUS: f64 = 30.0;
/// In rpm.
const MAX_FAN_SPEED: f64 = 50_000.0;

/// Returns the worst reading of all chips with the name, such as one for each processor socket. Chips are found
/// anew each time, because their numbers change when a driver is reloaded.
///
/// A chip that fails may be the one that raised the alarm, so the others can then raise an alarm but not clear one.
pub(super) fn read_chips(root: &Path, name: &str, sensor: &Sensor) -> Result<f64, ReadError> {
    let (chip, attribute) = name.split_once('/').ok_or("expected CHIP/ATTRIBUTE".to_owned())?;
    let entries = fs::read_dir(root).map_err(|error| format!("{}: {error}", root.display()))?;
    // A driver has its attributes either in the class directory or in that of the physical device.
    let find_chip = |entry: fs::DirEntry| {
        let read_name = |directory: PathBuf| Some((fs::read_to_string(directory.join("name")).ok()?, directory));
        let (name, directory) = [entry.path(), entry.path().join("device")].into_iter().find_map(read_name)?;
        (name.trim() == chip && directory.join(attribute).exists()).then_some(directory)
    };
    let directories = entries.flatten().filter_map(find_chip);
    let results: Vec<_> = directories.map(|directory| read_attribute(&directory, attribute, sensor)).collect();
    let compute_severity = |reading: &f64| sensor.thresholds.compute_severity(*reading);
    let worst = results.iter().flatten().copied().max_by(|a, b| compute_severity(a).total_cmp(&compute_severity(b)));
    match (worst, results.into_iter().filter_map(Result::err).min_by_key(|error| error.suspect_reading.is_none())) {
        (Some(reading), None) => Ok(reading),
        (Some(reading), Some(_)) if sensor.thresholds.is_alarming(reading) => Ok(reading),
        (_, Some(error)) => Err(error),
        (None, None) => Err(format!("no chip in {} is named {chip:?} and has {attribute}", root.display()).into()),
    }
}

/// Refuses the measurements of a channel whose `fault` attribute is 1, as it is for an open diode. A fan's fault is the
/// failure that its sensor detects, so a reading that agrees with the fault passes.
fn read_attribute(directory: &Path, attribute: &str, sensor: &Sensor) -> Result<f64, ReadError> {
    let (channel, item) = attribute.split_once('_').ok_or("expected an attribute such as temp1_input".to_owned())?;
    let (kind, thresholds) =
        (channel.trim_end_matches(|character: char| character.is_ascii_digit()), sensor.thresholds);
    let is_measurement = ["input", "average", "lowest", "highest"].iter().any(|suffix| item.ends_with(suffix));
    let is_low_bad = thresholds.clear > thresholds.warning;
    if kind == "temp" && is_measurement && is_low_bad && thresholds.warning > MAX_COLD_WARNING_CELSIUS {
        let (clear, warning) = (thresholds.clear, thresholds.warning);
        return Err(
            format!("clear = {clear} is above warning = {warning}, so a cool gateway would drain; swap them").into()
        );
    }
    let value = read_file(&directory.join(attribute))?;
    let mut result = describe_quantity(kind, item).convert_value(value, sensor);
    // A tachometer without pulses overflows, and its driver then reports a number such as -1 or 1,350,000.
    if let Err(error) = &mut result
        && kind == "fan"
        && is_measurement
        && is_low_bad
        && sensor.range.is_none_or(|[_, max]| value < 0.0 || value > max.max(MAX_FAN_SPEED))
    {
        error.suspect_reading = Some(value);
    }
    let reading = result?;
    let fault_path = directory.join(format!("{channel}_fault"));
    let is_failed_fan = kind == "fan" && (thresholds.is_alarming(reading) || (is_measurement && reading == 0.0));
    if item != "fault" && !is_failed_fan && read_file(&fault_path) == Ok(1.0) {
        return Err(format!("{} is 1, so {attribute} is invalid", fault_path.display()).into());
    }
    Ok(reading)
}

/// Converts to °C, rpm, V, A, W, J and percent. The ranges are those that a running computer can have.
fn describe_quantity(kind: &str, item: &str) -> Quantity {
    let (divisor, range) = match (kind, item.rsplit('_').next()) {
        (_, Some("alarm" | "fault")) => (1.0, [0.0, 1.0]),
        ("temp", _) => (1e3, [-40.0, 150.0]),
        ("fan", _) => (1.0, [0.0, MAX_FAN_SPEED]),
        ("in" | "curr", _) => (1e3, [-2000.0, 2000.0]),
        ("humidity", _) => (1e3, [0.0, 100.0]),
        ("power", _) => (1e6, [0.0, 100_000.0]),
        ("energy", _) => (1e6, [0.0, f64::INFINITY]),
        _ => (1.0, [f64::NEG_INFINITY, f64::INFINITY]),
    };
    Quantity { divisor, range }
}

#[cfg(test)]
mod tests {
    use farlink_config::{SensorSource, Thresholds};

    use super::*;

    const HOT: [f64; 2] = [75.0, 85.0];
    const SLOW: [f64; 2] = [2000.0, 1000.0];
    const FLAG: [f64; 2] = [0.0, 1.0];

    /// Reads `name` from chips that are each given as a directory and words of the form `FILE=TEXT`.
    fn read_value(chips: &[(&str, &str)], name: &str, [clear, warning]: [f64; 2]) -> Result<f64, ReadError> {
        let root = tempfile::tempdir().unwrap();
        for (directory, files) in chips {
            let directory = root.path().join(directory);
            fs::create_dir_all(&directory).unwrap();
            for (file, text) in files.split(' ').map(|word| word.split_once('=').unwrap()) {
                fs::write(directory.join(file), format!("{text}\n")).unwrap();
            }
        }
        let thresholds = Thresholds { clear, warning, critical: warning };
        read_chips(root.path(), name, &Sensor::new("test".into(), SensorSource::Hwmon(name.into()), thresholds))
    }

    fn read_one_chip(files: &str, attribute: &str, thresholds: [f64; 2]) -> Result<f64, ReadError> {
        read_value(&[("hwmon0/device", &format!("name=board {files}"))], &format!("board/{attribute}"), thresholds)
    }

    #[test]
    fn worst_chip_gives_the_reading_in_base_units() {
        let chips = [
            ("hwmon0", "name=cpu temp1_input=61500 fan1_input=6150 temp1_crit_alarm=1"),
            ("hwmon1", "name=cpu temp1_input=72250 fan1_input=7225 temp1_crit_alarm=0"),
            ("hwmon2", "name=cpu"),
            ("hwmon3", "name=disk temp1_input=99000"),
        ];
        assert_eq!(read_value(&chips, "cpu/temp1_input", HOT), Ok(72.25));
        assert_eq!(read_value(&chips, "cpu/fan1_input", SLOW), Ok(6150.0));
        assert_eq!(read_value(&chips, "cpu/temp1_crit_alarm", FLAG), Ok(1.0));
        assert!(read_value(&chips, "gpu/temp1_input", HOT).unwrap_err().message.contains("named \"gpu\""));
        assert!(read_value(&chips, "cpu/temp9_input", HOT).unwrap_err().message.contains("temp9_input"));
    }

    #[test]
    fn chip_beside_a_failing_one_can_raise_an_alarm_but_not_clear_it() {
        for failure in ["temp1_input=?", "temp1_input=-273000", "temp1_input=99000 temp1_fault=1"] {
            let read_beside = |text| {
                read_value(&[("hwmon0", text), ("hwmon1", &format!("name=cpu {failure}"))], "cpu/temp1_input", HOT).ok()
            };
            assert_eq!(
                ["name=cpu temp1_input=40000", "name=cpu temp1_input=90000"].map(read_beside),
                [None, Some(90.0)]
            );
        }
    }

    #[test]
    fn fault_flag_voids_every_reading_of_its_channel_except_a_failed_fan() {
        assert_eq!(read_one_chip("temp1_input=127000 temp1_fault=0", "temp1_input", HOT), Ok(127.0));
        let files = "temp1_input=127000 temp1_highest=127000 temp1_crit_alarm=1 temp1_fault=1";
        for (attribute, thresholds) in [("temp1_input", HOT), ("temp1_highest", HOT), ("temp1_crit_alarm", FLAG)] {
            assert!(read_one_chip(files, attribute, thresholds).unwrap_err().message.contains("temp1_fault is 1"));
        }
        assert_eq!(read_one_chip(files, "temp1_fault", FLAG), Ok(1.0));
        let read_fan = |speed| read_one_chip(&format!("fan1_input={speed} fan1_fault=1"), "fan1_input", SLOW).ok();
        assert_eq!([0, 300, 5000].map(read_fan), [Some(0.0), Some(300.0), None]);
        assert_eq!(read_one_chip("fan1_alarm=1 fan1_fault=1", "fan1_alarm", FLAG), Ok(1.0));
    }

    #[test]
    fn impossible_values_are_errors() {
        for (attribute, thresholds, values) in [
            ("temp1_input", HOT, &[-273_150, -128_000, -62_000, 65_535, 255_000][..]),
            ("fan1_input", SLOW, &[-1, 65_535, 1_350_000]),
            ("in0_input", [11.6, 11.4], &[-1, 65_535]),
            ("temp1_alarm", FLAG, &[-1, 2]),
        ] {
            for value in values {
                let error = read_one_chip(&format!("{attribute}={value}"), attribute, thresholds).unwrap_err();
                assert!(error.message.contains("set the sensor's range"), "{attribute} {value}: {error:?}");
                assert_eq!(error.suspect_reading.is_some(), attribute == "fan1_input" || *value == 2, "{error:?}");
            }
        }
    }

    #[test]
    fn thresholds_in_another_unit_or_in_reverse_order_are_errors() {
        let read_with = |thresholds| read_one_chip("temp1_input=50000", "temp1_input", thresholds);
        assert!(read_with([75_000.0, 85_000.0]).unwrap_err().message.contains("must lie between -40 and 150"));
        assert!(read_with([85.0, 75.0]).unwrap_err().message.contains("swap them"));
        assert_eq!(read_with([10.0, 5.0]), Ok(50.0));
    }
}
