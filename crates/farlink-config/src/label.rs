//! The label of a run: text that the user gives to the submissions of all sites that belong together.

use std::ffi::OsStr;
use std::str::FromStr;
use std::{env, fmt};

use serde::{Deserialize, Serialize};

use crate::ConfigError;

/// The variable that has the label of a rank.
pub const LABEL_VARIABLE: &str = "FARLINK_LABEL";

/// Text of 1 to [`MAX_LENGTH`](Self::MAX_LENGTH) bytes without control characters. Ranks join only if their labels are
/// equal, byte for byte. `Display` quotes the text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct RunLabel(String);

impl RunLabel {
    /// The most bytes of a label.
    pub const MAX_LENGTH: usize = 128;

    /// Parses an argument or the value of an environment variable.
    pub fn parse_argument(text: &OsStr) -> Result<Self, ConfigError> {
        text.to_str().ok_or_else(|| ConfigError::new("the label is not UTF-8".to_owned()))?.parse()
    }

    /// Parses `FARLINK_LABEL`, if that variable is set.
    pub fn read_variable() -> Result<Option<Self>, ConfigError> {
        let label = env::var_os(LABEL_VARIABLE).map(|text| Self::parse_argument(&text)).transpose();
        label.map_err(|error| ConfigError::new(format!("{LABEL_VARIABLE}: {error}")))
    }

    /// Returns the text without quotes.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

/// Returns `label "TEXT"`, or `no label`.
pub fn describe_label(label: Option<&RunLabel>) -> String {
    label.map_or_else(|| "no label".to_owned(), |label| format!("label {label}"))
}

impl TryFrom<String> for RunLabel {
    type Error = ConfigError;

    fn try_from(text: String) -> Result<Self, ConfigError> {
        Err(ConfigError::new(match text.len() {
            // An unset shell variable expands to this. Taking it for "no label" would let any two submissions join.
            0 => "the label is empty; check the variable that it comes from, or give no label".to_owned(),
            length if length > Self::MAX_LENGTH => {
                format!("the label has {length} bytes, and the limit is {}", Self::MAX_LENGTH)
            }
            _ if text.contains(char::is_control) => format!("the label {text:?} contains a control character"),
            _ => return Ok(Self(text)),
        }))
    }
}

impl FromStr for RunLabel {
    type Err = ConfigError;

    fn from_str(text: &str) -> Result<Self, ConfigError> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for RunLabel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}", self.0)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::ffi::OsStrExt;

    use super::*;

    #[test]
    fn label_is_bounded_printable_text() {
        let parse_label = |text: &[u8]| RunLabel::parse_argument(OsStr::from_bytes(text));
        assert_eq!(parse_label(&[b'x'; 128]).unwrap().as_str().len(), 128);
        assert_eq!(parse_label("$(été) \"1\"".as_bytes()).unwrap().to_string(), r#""$(été) \"1\"""#);
        for (text, expected) in
            [(&[b'x'; 129][..], "129 bytes"), (b"", "empty"), (b"1\n", "control character"), (b"\xff", "not UTF-8")]
        {
            let message = parse_label(text).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
