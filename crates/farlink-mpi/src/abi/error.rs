//! The errors of handlers.

use super::constants::ErrorClass;

pub type Result<T> = std::result::Result<T, Error>;

/// The failure of a call or of an operation.
#[derive(Clone, Debug)]
pub enum Error {
    /// An error code for which the error handler has already been invoked.
    Reported(i32),
    /// An invalid or unsupported call.
    Invalid { class: ErrorClass, cause: Box<str> },
    /// A declared failure: a rank died, or the link was down for longer than the timeout.
    Failed(Box<str>),
}

impl Error {
    #[cold]
    pub fn new(class: ErrorClass, cause: impl Into<Box<str>>) -> Self {
        Self::Invalid { class, cause: cause.into() }
    }
}

impl From<farlink_proto::Error> for Error {
    fn from(error: farlink_proto::Error) -> Self {
        match error {
            farlink_proto::Error::Failed(cause) => Self::Failed(cause.to_string().into()),
            error => Self::new(ErrorClass::Other, error.to_string()),
        }
    }
}

/// Converts the return value of a native function.
#[inline]
pub fn check_code(code: i32) -> Result<()> {
    if code == 0 { Ok(()) } else { Err(Error::Reported(code)) }
}

/// Returns `value` if it is not negative. `name` is the parameter's name.
#[inline]
pub fn check_count(name: &str, value: impl Into<i64>) -> Result<usize> {
    let value = value.into();
    usize::try_from(value).map_err(|_| Error::new(ErrorClass::Count, format!("{name} is negative: {value}")))
}
