//! Errors that name a file, a line and a cause.

use std::fmt;
use std::fs::{File, Metadata};
use std::io::Read;
use std::ops::Range;
use std::path::{Path, PathBuf};

/// An invalid or unreadable file or environment variable. Commands exit with status 2 on it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct ConfigError {
    /// The file, if there is one.
    pub path: Option<PathBuf>,
    /// The line number, from 1.
    pub line: Option<usize>,
    /// The cause.
    pub message: String,
}

impl ConfigError {
    /// Creates an error with no location.
    pub fn new(message: impl fmt::Display) -> Self {
        Self { path: None, line: None, message: message.to_string() }
    }

    /// Creates an error for the byte range `span` of `text`, as given by `toml::Spanned::span`.
    pub fn from_span(text: &str, span: Range<usize>, message: impl fmt::Display) -> Self {
        let line = 1 + text.bytes().take(span.start).filter(|byte| *byte == b'\n').count();
        Self { line: Some(line), ..Self::new(message) }
    }

    /// Names the file that the error is in.
    #[must_use]
    pub fn with_path(self, path: impl AsRef<Path>) -> Self {
        Self { path: Some(path.as_ref().to_owned()), ..self }
    }
}

impl fmt::Display for ConfigError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(path) = &self.path {
            write!(formatter, "{}: ", path.display())?;
        }
        if let Some(line) = self.line {
            write!(formatter, "line {line}: ")?;
        }
        formatter.write_str(&self.message)
    }
}

/// Reads a UTF-8 text file.
pub fn read_text(path: impl AsRef<Path>) -> Result<String, ConfigError> {
    read_text_with_metadata(path).map(|(text, _)| text)
}

/// Like [`read_text`], with the metadata of the file that was read, even if another replaces it meanwhile.
pub(crate) fn read_text_with_metadata(path: impl AsRef<Path>) -> Result<(String, Metadata), ConfigError> {
    let mut bytes = Vec::new();
    let result = File::open(&path).and_then(|mut file| file.read_to_end(&mut bytes).and_then(|_| file.metadata()));
    let metadata = result.map_err(|error| ConfigError::new(error).with_path(&path))?;
    String::from_utf8(bytes).map(|text| (text, metadata)).map_err(|error| {
        let valid_text = String::from_utf8_lossy(&error.as_bytes()[..error.utf8_error().valid_up_to()]);
        let span = valid_text.len()..valid_text.len();
        ConfigError::from_span(&valid_text, span, "invalid UTF-8; save the file with the UTF-8 encoding")
            .with_path(path)
    })
}

/// Deserializes TOML. An error names its line but never quotes it, because the text might be a secret file.
pub fn parse_toml<T: serde::de::DeserializeOwned>(text: &str) -> Result<T, ConfigError> {
    toml::from_str(text).map_err(|error| match error.span() {
        Some(span) => {
            let mut error =
                ConfigError::from_span(text, span, error.message().replace("expected i64", "expected an integer"));
            let line = error.line.and_then(|number| text.lines().nth(number - 1)).unwrap_or_default();
            // Text that is pasted from a web page or a word processor has these, and they look correct.
            let is_confusable = |character: &char| {
                (character.is_whitespace() && !character.is_ascii()) || ('\u{2018}'..='\u{201e}').contains(character)
            };
            if let Some(character) = line.chars().find(is_confusable) {
                error.message += &format!("; replace U+{:04X} with an ASCII space or quote", u32::from(character));
            }
            error
        }
        None => ConfigError::new(error.message()),
    })
}
