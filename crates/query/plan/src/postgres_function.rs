//! Expressions that PostgreSQL processes beside a scan node evaluate for it.

use std::ffi::CString;

use serde::{Deserialize, Serialize};

use crate::{DataType, DatumColumn, ResultBatch};

/// An expression without a fast path is called for NULL arguments too.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PostgresFunction {
    pub program: Program,
    pub locale: DatabaseLocale,
    /// For each argument, whether it is a varlena, and so can be a TOAST pointer.
    pub varlena_flags: Vec<bool>,
    pub result_type: DataType,
    /// Whether short arguments can give a long result, for which scan nodes refuse the query.
    pub has_unbounded_result: bool,
    pub fast_path: Option<FastPath>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Program {
    pub body: ProgramBody,
    /// The type of each argument.
    pub type_oids: Vec<u32>,
    /// The names and values of the session's settings that built-in functions read.
    pub settings: Vec<(CString, CString)>,
    /// The value of `now()`, if the result can depend on it.
    pub transaction_time: Option<i64>,
}

/// It names only built-in objects, whose OIDs are the same in every cluster.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ProgramBody {
    /// The `nodeToString` form of an expression whose `PARAM_EXEC` parameters are the arguments.
    Expression(CString),
    /// The only argument holds the rows of a group, as concatenated results of
    /// `ScalarFunction::EncodeRow`. `query` gets an array of group numbers and an array for each of
    /// `column_type_oids`, and returns one value for each group, in their order.
    Aggregate {
        query: CString,
        column_type_oids: Vec<u32>,
    },
}

/// The properties of `pg_database` that define the encoding and the default collation.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DatabaseLocale {
    pub encoding: i32,
    pub provider: u8,
    pub libc_collate: String,
    pub libc_ctype: String,
    pub locale_name: String,
    pub icu_rules: String,
    /// The version of the provider's library in PostgreSQL's process.
    pub version: Option<String>,
}

/// A strict function whose ordinary cases a scan node computes itself, because its arguments rarely
/// repeat. PostgreSQL still handles the special values and raises the errors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FastPath {
    BitAnd,
    BitOr,
    Power,
    Exponential,
    NaturalLogarithm,
    DecimalLogarithm,
    DateBin,
    WidthBucket,
    IntervalField,
    SquareRoot,
    TruncatedQuotient,
    Sign,
    /// Of a base and a value.
    Logarithm,
    /// The cast from text to an integer type or `numeric`, for plain decimal numbers.
    ParseNumber,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FunctionRequest<P = Program> {
    pub program: P,
    pub row_count: usize,
    /// Each has one column, with at least `row_count` rows, or with one row for a constant.
    pub arguments: Vec<ResultBatch>,
    /// Whether the result of an expression is each row's data exception, as in `ErrorFunction::Catch`.
    pub returns_errors: bool,
}

/// The results of the first rows of a request, at least one, or the reason for a refusal.
pub type FunctionResponse = Result<(usize, DatumColumn), String>;
