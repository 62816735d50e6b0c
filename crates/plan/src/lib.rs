//! The pushdown plan and the scan protocol.
//!
//! Every operator and function has exactly PostgreSQL's semantics, including result scale, NULL
//! handling and errors. A scan node that meets a value for which it cannot guarantee that refuses
//! the query, and the extension uses the row path.

mod column_references;
mod expression;
mod function;
mod nesting;
mod operator;
mod protocol;
mod status;
mod time_format;

pub use expression::{
    ArithmeticOperator, ComparisonOperator, DataType, DateUnit, Expression, TimeZone,
};
pub use function::{
    IntervalTotalFunction, JsonbFunction, LetterCase, Locale, LocaleProvider, NumberFunction,
    OrderFunction, ScalarFunction, SortOrder, TextFunction, TimeFunction,
};
pub use operator::{Aggregate, AggregateFunction, JoinKind, Plan, ScanColumn, SortKey, TableScan};
pub use protocol::{
    DatumColumn, Query, ResultBatch, SCAN_PROTOCOL_NAME, SCAN_PROTOCOL_VERSION, ScanError,
    ScanRequest, ScanResponse, ScanStatistics,
};
pub use status::{
    ScanCounters, ScanNodeStatus, ScanQueryState, ScanQueryStatus, ScanShardStatus, ScanTableState,
    ScanTableStatus,
};
pub use time_format::{FormatItem, TimeField, split_format_item};
