//! The error that all parsers return.

/// The input does not have the layout that PostgreSQL writes. Retrying on the same bytes fails again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct FormatError(Box<str>);

impl FormatError {
    #[cold]
    #[inline(never)]
    pub(crate) fn new(message: std::fmt::Arguments<'_>) -> FormatError {
        FormatError(message.to_string().into())
    }
}

pub(crate) type Result<T, E = FormatError> = std::result::Result<T, E>;

macro_rules! format_error {
    ($($message:tt)+) => {
        $crate::FormatError::new(format_args!($($message)+))
    };
}

macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::error::format_error!($($message)+));
        }
    };
}

pub(crate) use {ensure, format_error};
