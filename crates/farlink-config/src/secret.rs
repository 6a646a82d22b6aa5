//! The job's shared secret.

use std::fmt;
use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use crate::{ConfigError, read_text};

/// The 256-bit key from which every process of a job derives its TLS identity. `Debug` does not print it.
#[derive(Clone)]
pub struct Secret([u8; 32]);

impl Secret {
    /// Draws a secret from a cryptographic generator that the operating system seeds.
    pub fn generate() -> Self {
        Self(rand::random())
    }

    /// Wraps existing key material.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// Returns the key material.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Reads 64 hexadecimal digits from a file to which only its owner has access.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let reject_value = |cause: String| ConfigError::new(cause).with_path(&path);
        let metadata =
            path.as_ref().metadata().map_err(|error| reject_value(format!("cannot read the secret file: {error}")))?;
        let mode = metadata.permissions().mode() & 0o777;
        if mode & 0o077 != 0 {
            return Err(reject_value(format!(
                "other users can access the secret file (mode {mode:04o}); run chmod 600 on it"
            )));
        }
        let mut bytes = [0; 32];
        hex::decode_to_slice(read_text(&path)?.trim_start_matches('\u{feff}').trim(), &mut bytes)
            .map_err(|_| reject_value("the secret file must contain exactly 64 hexadecimal digits".to_owned()))?;
        Ok(Self(bytes))
    }

    /// Writes the secret to a new file with mode 0600. An existing file is an error.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), ConfigError> {
        (OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path))
            .and_then(|mut file| writeln!(file, "{}", hex::encode(self.0)))
            .map_err(|error| ConfigError::new(format!("cannot create the secret file: {error}")).with_path(path))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}
