//! Values with units: bit rates, durations and byte sizes.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::de::{self, Deserializer};
use serde::{Deserialize, Serialize, Serializer};

/// Text that is not a valid value. The message quotes the text and gives the expected form.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ValueError(pub(crate) String);

/// A positive data rate, such as `10 Gbps`, `10 Gbit/s` or `1.25 GB/s`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BitRate(u64);

impl BitRate {
    /// Creates a rate from bits per second.
    pub const fn from_bits_per_second(bits_per_second: u64) -> Self {
        Self(bits_per_second)
    }

    /// Returns the rate in bits per second.
    pub const fn get_bits_per_second(self) -> u64 {
        self.0
    }
}

impl FromStr for BitRate {
    type Err = ValueError;

    fn from_str(text: &str) -> Result<Self, ValueError> {
        let reject_value = |cause: &str| ValueError(format!("invalid rate {text:?}: {cause}"));
        let (number, unit) =
            text.split_at(text.rfind(|character: char| character.is_ascii_digit()).map_or(0, |index| index + 1));
        let number: f64 =
            number.trim().parse().map_err(|_| reject_value("expected a number and a unit, as in \"2.5 Gbps\""))?;
        let bits_per_second = number * parse_rate_unit(unit.trim()).map_err(reject_value)?;
        if !(1.0..=1e15).contains(&bits_per_second) {
            return Err(reject_value("out of range 1 bps to 1000 Tbps"));
        }
        Ok(Self(bits_per_second.round() as u64))
    }
}

/// Returns the bits per second of one `unit`.
fn parse_rate_unit(unit: &str) -> Result<f64, &'static str> {
    if unit.is_empty() {
        return Err("it has no unit; write, for example, \"10 Gbps\" or \"1.25 GB/s\"");
    }
    let lowercase = unit.to_ascii_lowercase();
    let (prefix, suffix) = lowercase.split_at(lowercase.find('b').unwrap_or(0));
    let is_uppercase_b = unit[prefix.len()..].starts_with('B');
    let unknown_unit = "unknown unit; expected bps, bit/s or B/s with an optional prefix k, M, G or T";
    let bit_count = match suffix {
        "bit" | "bit/s" | "bits/s" | "bit/sec" | "bits/sec" => 1.0,
        "byte/s" | "bytes/s" => 8.0,
        "bps" if is_uppercase_b => return Err("the unit is ambiguous; write bit/s for bits or B/s for bytes"),
        "b/s" if is_uppercase_b => 8.0,
        "bps" | "b/s" => 1.0,
        _ => return Err(unknown_unit),
    };
    let find_exponent = |prefixes: [&str; 5]| prefixes.iter().position(|known| *known == prefix);
    let decimal = find_exponent(["", "k", "m", "g", "t"]).map(|exponent| 1000_u64.pow(exponent as u32));
    let binary = find_exponent(["", "ki", "mi", "gi", "ti"]).map(|exponent| 1024_u64.pow(exponent as u32));
    Ok(bit_count * decimal.or(binary).ok_or(unknown_unit)? as f64)
}

impl fmt::Display for BitRate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let units = [(1e12, "Tbps"), (1e9, "Gbps"), (1e6, "Mbps"), (1e3, "kbps")];
        let (scale, unit) = units.into_iter().find(|(scale, _)| self.0 as f64 >= *scale).unwrap_or((1.0, "bps"));
        write!(formatter, "{} {unit}", self.0 as f64 / scale)
    }
}

impl Serialize for BitRate {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for BitRate {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserialize_text(deserializer, Self::from_str)
    }
}

/// Parses a duration such as `90s`, `1m 30s` or `22.5ms`.
pub fn parse_duration(text: &str) -> Result<Duration, ValueError> {
    humantime::parse_duration(text).map_err(|error| {
        ValueError(format!("invalid duration {text:?}: {error}; expected a value such as \"90s\" or \"1m 30s\""))
    })
}

/// Formats the time that was `age` ago by this machine's clock, in RFC 3339 and whole seconds.
pub fn format_past_time(age: Duration) -> String {
    let time = SystemTime::now().checked_sub(age).unwrap_or(UNIX_EPOCH).max(UNIX_EPOCH);
    humantime::format_rfc3339_seconds(time).to_string()
}

/// Formats a duration so that [`parse_duration`] returns it exactly.
pub fn format_duration(duration: Duration) -> String {
    humantime::format_duration(duration).to_string()
}

/// Parses a byte count such as `4096`, `64 KiB` or `3 GB`.
pub fn parse_size(text: &str) -> Result<u64, ValueError> {
    let size: Result<bytesize::ByteSize, _> = text.trim().parse();
    size.map(|size| size.as_u64())
        .map_err(|_| ValueError(format!("invalid size {text:?}: expected a value such as \"256 MiB\" or \"3 GB\"")))
}

/// Formats a byte count in the largest unit that divides it, so that [`parse_size`] returns it exactly.
pub fn format_size(size: u64) -> String {
    let units = [(1 << 30, "GiB"), (1_000_000_000, "GB"), (1 << 20, "MiB"), (1_000_000, "MB"), (1 << 10, "KiB")];
    let (scale, unit) =
        units.into_iter().find(|(scale, _)| size >= *scale && size.is_multiple_of(*scale)).unwrap_or((1, "B"));
    format!("{} {unit}", size / scale)
}

/// For `#[serde(with = "farlink_config::duration")]` on a `Duration`.
pub mod duration {
    use super::{Deserializer, Duration, Serializer};

    /// Writes the duration as text.
    pub fn serialize<S: Serializer>(value: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&super::format_duration(*value))
    }

    /// Reads the duration from text.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
        super::deserialize_text(deserializer, super::parse_duration)
    }
}

/// For `#[serde(with = "farlink_config::size")]` on a `u64` byte count.
pub mod size {
    use super::{Deserializer, Serializer};

    /// Writes the size as text.
    pub fn serialize<S: Serializer>(value: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&super::format_size(*value))
    }

    /// Reads the size from text or an integer.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        super::deserialize_text(deserializer, super::parse_size)
    }
}

/// Like [`size`], for a size that may be absent.
pub mod optional_size {
    use serde::Serialize;

    use super::{Deserialize, Deserializer, Serializer};

    #[derive(Serialize, Deserialize)]
    struct Size(#[serde(with = "super::size")] u64);

    /// Writes a present size as text.
    pub fn serialize<S: Serializer>(value: &Option<u64>, serializer: S) -> Result<S::Ok, S::Error> {
        value.map(Size).serialize(serializer)
    }

    /// Reads a present size from text or an integer.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
        Ok(Option::<Size>::deserialize(deserializer)?.map(|size| size.0))
    }
}

/// Passes a string or a bare number to `parse`, so that a number without a unit gets that parser's message.
pub(crate) fn deserialize_text<'de, D: Deserializer<'de>, T>(
    deserializer: D,
    parse: fn(&str) -> Result<T, ValueError>,
) -> Result<T, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a quoted string")]
    enum Scalar {
        Text(String),
        Number(f64),
    }
    let text = match Scalar::deserialize(deserializer)? {
        Scalar::Text(text) => text,
        Scalar::Number(number) => number.to_string(),
    };
    parse(&text).map_err(de::Error::custom)
}
