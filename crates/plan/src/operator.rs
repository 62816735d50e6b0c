//! Relational operators. Their output rows are unordered.
//!
//! Operators nest freely. Equal `Aggregate`, `TopN` and build subplans of one query are evaluated
//! once.

use lakeshared_types::{ColumnDescriptor, Datum, RelationId};
use serde::{Deserialize, Serialize};

use crate::{DataType, Expression};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ScanColumn {
    /// `attnum - 1`.
    pub attribute_index: usize,
    pub data_type: DataType,
    /// The column as the query's catalog snapshot defines it. The logged descriptor can be older,
    /// so the missing value comes from here.
    pub descriptor: ColumnDescriptor,
    /// Whether a unique index guarantees that no two visible rows have equal, non-NULL values.
    pub is_unique: bool,
}

/// The rows of one relation that are visible at the query's LSN.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableScan {
    pub relation: RelationId,
    pub columns: Vec<ScanColumn>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum JoinKind {
    Inner,
    /// Keeps probe rows without a match, with NULL build columns.
    Left,
    /// Outputs only probe columns.
    Semi,
    /// Outputs only probe columns.
    Anti,
    /// Keeps build rows without a match, with NULL probe columns.
    Right,
    /// Keeps the rows without a match of both inputs.
    Full,
    /// Outputs only the build rows that have a match.
    RightSemi,
    /// Outputs only the build rows that have no match.
    RightAnti,
    /// Outputs each probe row and a `Bool` that tells whether it has a match, like `EXISTS`.
    Mark,
    /// Outputs each probe row and the three-valued result of `probe key IN (build keys)`. It has
    /// exactly one pair of keys and no conditions.
    NullAwareMark,
    /// Like `Inner`, followed by a `Bool` that is true in exactly one pair of each probe row. It has
    /// no conditions.
    InnerFirstMark,
}

/// A projection above the aggregation computes `avg` and variances from sums and counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AggregateFunction {
    /// `count(*)` without an argument. Returns `Int8`.
    Count,
    /// Returns `Int8` for `Int2` and `Int4`, `Numeric` for `Int8` and `Numeric`, and the argument's
    /// type for floats.
    Sum,
    /// The `OpaqueBytes` argument of `NumberFunction::Variance`, from `Float8` values that have
    /// passed `NumberFunction::CheckAverageInput`.
    FloatMoments,
    /// Any input that is not NULL, of any type. Its content is not read, so it can be a TOAST pointer.
    AnyValue,
    /// On `Bool`, this is `bool_and`.
    Min,
    /// On `Bool`, this is `bool_or`.
    Max,
    /// `percentile_cont` of `Float8` values, or `percentile_disc` of any comparable type.
    Percentile {
        /// The bits of an `f64` from 0 to 1.
        fraction_bits: u64,
        is_continuous: bool,
        is_descending: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Aggregate {
    pub function: AggregateFunction,
    pub argument: Option<Expression>,
    pub is_distinct: bool,
    /// `argument` raises no error for a row that fails this.
    pub filter: Option<Expression>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SortKey {
    pub column_index: usize,
    pub is_descending: bool,
    pub has_nulls_first: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Plan {
    Scan(TableScan),
    /// Constant rows.
    Values {
        types: Vec<DataType>,
        rows: Vec<Vec<Datum>>,
    },
    /// Rows that an earlier step of the query produced. Only the engine creates this operator.
    Intermediate {
        index: usize,
        types: Vec<DataType>,
    },
    /// The rows of all inputs, which have the same column types.
    Append(Vec<Plan>),
    /// A predicate raises no error for a row that an earlier predicate rejected.
    Filter {
        input: Box<Plan>,
        predicates: Vec<Expression>,
    },
    Project {
        input: Box<Plan>,
        expressions: Vec<Expression>,
    },
    /// Outputs the probe columns and then the build columns, unless `kind` says otherwise. The build
    /// input is materialized and indexed, so it should be the smaller one.
    HashJoin {
        kind: JoinKind,
        probe: Box<Plan>,
        build: Box<Plan>,
        /// Pairs of a probe expression and a build expression, typed like a comparison's operands.
        /// Without keys, all pairs of rows are tested against `conditions`.
        keys: Vec<(Expression, Expression)>,
        /// Further conditions for a match, over the probe columns and then the build columns.
        conditions: Vec<Expression>,
    },
    /// Outputs the keys and then the final aggregates. Without keys, it outputs exactly one row.
    Aggregate {
        input: Box<Plan>,
        keys: Vec<Expression>,
        aggregates: Vec<Aggregate>,
    },
    /// The first `row_count` rows in the order of `keys`, with an arbitrary choice among ties. The
    /// output is still unordered.
    TopN {
        input: Box<Plan>,
        keys: Vec<SortKey>,
        row_count: usize,
    },
}
