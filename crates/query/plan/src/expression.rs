//! Scalar expressions.

use lakeshared_types::Datum;
use serde::{Deserialize, Serialize};

use crate::ScalarFunction;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DataType {
    Bool,
    Int2,
    Int4,
    Int8,
    Float4,
    Float8,
    Numeric,
    Date,
    Timestamp,
    TimestampTz,
    /// `text` or `varchar`, compared as bytes. The planner pushes equality and grouping only under
    /// a deterministic collation, and orders an `OrderKey` unless the collation is C.
    Text,
    /// 16 bytes without a header, compared as bytes.
    Uuid,
    /// Any other pass-by-value type. It can be returned, counted and tested for NULL.
    OpaqueWord,
    /// Any other pass-by-reference type. It can be returned, counted and tested for NULL.
    OpaqueBytes,
    /// A varlena from `OrderFunction::Encode`. It can be compared, but is no group or join key.
    OrderKey,
}

impl DataType {
    pub fn is_by_value(self) -> bool {
        !matches!(
            self,
            DataType::Numeric
                | DataType::Text
                | DataType::Uuid
                | DataType::OpaqueBytes
                | DataType::OrderKey
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ComparisonOperator {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ArithmeticOperator {
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulo,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DateUnit {
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
}

/// The session's time zone, read from PostgreSQL's own zone data. Times are seconds since
/// 2000-01-01 00:00 UTC, and offsets are seconds east of UTC.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimeZone {
    pub initial_offset: i32,
    /// Ascending pairs of a time and the offset that applies from that time on.
    pub transitions: Vec<(i64, i32)>,
    /// `transitions` is complete before this time. Later offsets repeat those of the 400 years
    /// that end two days before it. It is `i64::MAX` if the last offset applies forever.
    pub valid_until: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Expression {
    /// An output column of the operator's input, by index.
    Column(usize),
    Constant {
        data_type: DataType,
        value: Datum,
    },
    /// The operands have the same type, or both have integer types.
    Compare {
        operator: ComparisonOperator,
        left: Box<Expression>,
        right: Box<Expression>,
    },
    /// The operands have `result_type`, or all three types are integer types.
    Arithmetic {
        operator: ArithmeticOperator,
        result_type: DataType,
        left: Box<Expression>,
        right: Box<Expression>,
    },
    Negate(Box<Expression>),
    /// Evaluated left to right. An operand raises no error for a row that any other one decides.
    And(Vec<Expression>),
    /// Evaluated like `And`.
    Or(Vec<Expression>),
    Not(Box<Expression>),
    IsNull(Box<Expression>),
    /// `operand = ANY (values)`. The values have the operand's type and can be NULL.
    InList {
        operand: Box<Expression>,
        values: Vec<Datum>,
    },
    /// A branch raises no error for a row that does not reach it.
    Case {
        branches: Vec<(Expression, Expression)>,
        otherwise: Box<Expression>,
    },
    Coalesce(Vec<Expression>),
    /// Between integer types, between an integer type and `Numeric`, from an integer type or
    /// `Float4` to `Float8`, from `Bool` to `Int4`, and between `Date` and `Timestamp`. Directly
    /// above `ConvertTimeZone`, it is the cast from `TimestampTz` to `Date`, which cannot overflow.
    Cast {
        operand: Box<Expression>,
        target_type: DataType,
    },
    /// `round(numeric, scale)`.
    Round {
        operand: Box<Expression>,
        scale: i32,
    },
    /// Case-sensitive `LIKE` on UTF-8 text, with backslash as the escape character.
    Like {
        operand: Box<Expression>,
        pattern: Vec<u8>,
    },
    /// `date_trunc` of a `Timestamp` (without `time_zone`) or a `TimestampTz` (with it).
    DateTrunc {
        unit: DateUnit,
        operand: Box<Expression>,
        time_zone: Option<TimeZone>,
    },
    /// `extract` of a unit other than `Second` and `Week`, as `Numeric`, from a `Date`, a
    /// `Timestamp`, or a `TimestampTz` (with `time_zone`).
    Extract {
        unit: DateUnit,
        operand: Box<Expression>,
        time_zone: Option<TimeZone>,
    },
    /// The cast from `TimestampTz` to `Timestamp` or the reverse, chosen by the operand's type.
    ConvertTimeZone {
        operand: Box<Expression>,
        time_zone: TimeZone,
    },
    Call {
        function: ScalarFunction,
        arguments: Vec<Expression>,
    },
}
