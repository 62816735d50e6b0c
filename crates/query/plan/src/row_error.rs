//! SQL errors as values. An error is a `Text` of its SQLSTATE and its message, and NULL is no error.

use serde::{Deserialize, Serialize};

use crate::{Expression, ScalarFunction, ScanError};

/// The message of such an error is another error as a value.
pub const UNMASKABLE_SQLSTATE: &str = "LS002";
const SQLSTATE_LENGTH: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ErrorFunction {
    /// Returns its argument, or NULL if that fails.
    Try,
    /// Returns the error of its argument.
    Catch,
    /// Raises its second argument, or returns the first one if that is NULL.
    Raise,
    /// Returns its argument. An error gets [`UNMASKABLE_SQLSTATE`], and always ends the query.
    Require,
}

impl ErrorFunction {
    pub fn build_call(self, arguments: Vec<Expression>) -> Expression {
        Expression::from_call(ScalarFunction::Error(self), arguments)
    }
}

impl ScanError {
    /// Separates the primary text, the detail and the hint in the `message` of an `Sql` error. No
    /// text of PostgreSQL contains it.
    pub const FIELD_SEPARATOR: &str = "\0";

    /// Returns the error as a value, if it concerns only the row that raised it.
    pub fn to_row_error(&self) -> Option<String> {
        match self {
            ScanError::Sql { sqlstate, message } if sqlstate != UNMASKABLE_SQLSTATE => {
                Some(format!("{sqlstate}{message}"))
            }
            _ => None,
        }
    }

    pub fn from_row_error(text: &[u8]) -> ScanError {
        let parts = text.split_at(SQLSTATE_LENGTH.min(text.len()));
        let [sqlstate, message] =
            [parts.0, parts.1].map(|bytes| String::from_utf8_lossy(bytes).into_owned());
        ScanError::Sql { sqlstate, message }
    }
}
