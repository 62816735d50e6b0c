//! Relational operators. Their output rows are unordered.

use lakeshared_types::{ColumnDescriptor, RelationId};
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
}

/// A projection above the aggregation computes `avg` and variances from sums and counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AggregateFunction {
    /// `count(*)` without an argument. Returns `Int8`.
    Count,
    /// Returns `Int8` for `Int2` and `Int4`, `Numeric` for `Int8` and `Numeric`, and the argument's
    /// type for floats.
    Sum,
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
pub enum Plan {
    Scan(TableScan),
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
    /// An equijoin that outputs the probe columns and then the build columns. The whole build input
    /// is sent to every node, so it should be the smaller one.
    HashJoin {
        kind: JoinKind,
        probe: Box<Plan>,
        build: Box<Plan>,
        /// Pairs of a probe expression and a build expression, typed like a comparison's operands.
        keys: Vec<(Expression, Expression)>,
        /// Further conditions for a match, over the probe columns and then the build columns.
        conditions: Vec<Expression>,
    },
    /// Outputs the keys and then the final aggregates. Without keys, it outputs exactly one row.
    /// Only `Filter`, `Project` and `TopN` can be above it.
    Aggregate {
        input: Box<Plan>,
        keys: Vec<Expression>,
        aggregates: Vec<Aggregate>,
    },
    /// The first `row_count` rows in the order of `keys`, with an arbitrary choice among ties. The
    /// output is still unordered. It can only be the root of a plan.
    TopN {
        input: Box<Plan>,
        keys: Vec<SortKey>,
        row_count: usize,
    },
}
