//! Errors, with PostgreSQL's SQLSTATE codes and message texts.

use lakeshared_plan::{DataType, ScanError};

/// Compilation and execution are recursive, and must fit in a thread's default stack.
const MAX_NESTING_DEPTH: usize = 200;

/// Refuses a plan or an expression that is nested too deeply.
pub fn check_depth(depth: usize) -> crate::Result<()> {
    if depth < MAX_NESTING_DEPTH {
        return Ok(());
    }
    Err(ScanError::Refused(format!(
        "the query or a value is nested more than {MAX_NESTING_DEPTH} levels deep"
    )))
}

#[cold]
pub fn create_sql_error(sqlstate: &str, message: impl Into<String>) -> ScanError {
    ScanError::Sql {
        sqlstate: sqlstate.to_owned(),
        message: message.into(),
    }
}

#[cold]
pub fn create_division_by_zero_error() -> ScanError {
    create_sql_error("22012", "division by zero")
}

#[cold]
pub fn create_out_of_range_error(message: &str) -> ScanError {
    create_sql_error("22003", message)
}

#[cold]
pub fn create_integer_overflow_error(data_type: DataType) -> ScanError {
    create_sql_error(
        "22003",
        format!("{} out of range", get_integer_type_name(data_type)),
    )
}

/// `value_name` is "NaN" or "infinity".
#[cold]
pub fn create_integer_conversion_error(value_name: &str, data_type: DataType) -> ScanError {
    let type_name = get_integer_type_name(data_type);
    create_sql_error(
        "0A000",
        format!("cannot convert {value_name} to {type_name}"),
    )
}

#[cold]
pub fn create_datetime_overflow_error(message: &str) -> ScanError {
    create_sql_error("22008", message)
}

#[cold]
pub fn create_invalid_plan_error(reason: impl std::fmt::Display) -> ScanError {
    ScanError::Internal(format!("invalid plan: {reason}"))
}

#[cold]
pub fn create_invalid_data_error(reason: impl std::fmt::Display) -> ScanError {
    ScanError::Internal(format!("invalid column data: {reason}"))
}

fn get_integer_type_name(data_type: DataType) -> &'static str {
    match data_type {
        DataType::Int2 => "smallint",
        DataType::Int4 => "integer",
        _ => "bigint",
    }
}
