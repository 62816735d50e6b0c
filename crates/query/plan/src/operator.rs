//! Relational operators. Their output rows are unordered.
//!
//! Operators nest freely. Equal `Aggregate`, `TopN`, `Window`, `Shared` and build subplans of one
//! query are evaluated once.

use lakeshared_types::{ColumnDescriptor, ColumnLayout, Datum, RelationId};
use serde::{Deserialize, Serialize};

use crate::{ChangeSelection, DataType, Expression, TableEstimates, Window};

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
    /// Whether the column is unique and also has a `NOT NULL` constraint.
    pub is_not_null: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ToastRelations {
    pub table: RelationId,
    pub index: RelationId,
}

/// The rows of one relation that are visible at the query's LSN.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableScan {
    pub relation: RelationId,
    pub columns: Vec<ScanColumn>,
    /// Without it, an expression that needs the value of a TOAST pointer refuses the query.
    pub toast: Option<ToastRelations>,
    /// Only the engine sets this.
    pub changes: Option<ChangeSelection>,
    pub estimates: TableEstimates,
    /// Identifies all columns of the table, so that no cached state has a column of another definition.
    /// [`crate::CacheUse`] carries it to the coordinator.
    #[serde(skip)]
    pub definition_hash: u64,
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

/// An aggregate that also accepts its own results, and so merges them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FoldFunction {
    /// This and the next two take and return an integer type.
    BitAnd,
    BitOr,
    BitXor,
    /// Of results of `ScalarFunction::EncodeRow`, in any order. `is_distinct` applies to the first
    /// argument of that call. Each other one must be a constant, or a call with only the first.
    Concatenate,
}

/// A projection above the aggregation computes `avg` and variances from sums and counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AggregateFunction {
    /// `count(*)` without an argument. Returns `Int8`.
    Count,
    /// Returns `Int8` for `Int2` and `Int4`, and `Numeric` for `Int8` and `Numeric`. Only in a
    /// window does it also accept floats, and return their type.
    Sum,
    /// The exact sum of `Float8` values or of its own `OpaqueBytes` results, which
    /// `NumberFunction::FloatTotal` rounds.
    FloatSum,
    /// Like `FloatSum`, with the squares and products that `NumberFunction::Variance` and
    /// `RegressionArray` need. The values have passed `NumberFunction::CheckAverageInput`.
    FloatMoments,
    /// Any input that is not NULL, of any type. Its content is not read, so it can be a TOAST pointer.
    AnyValue,
    Fold(FoldFunction),
    /// On `Bool`, this is `bool_and`.
    Min,
    /// On `Bool`, this is `bool_or`.
    Max,
    /// `percentile_cont` of `Float8` values or of the `OrderKey` values of intervals, or
    /// `percentile_disc` of any comparable type.
    Percentile {
        /// The bits of an `f64` from 0 to 1.
        fraction_bits: u64,
        is_continuous: bool,
        is_descending: bool,
    },
    /// The most frequent value. Of several, it is the least, or the greatest.
    Mode {
        is_descending: bool,
    },
    /// `count(DISTINCT)` of integers or dates that are expected to be dense, in few groups.
    DenseDistinctCount,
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
pub struct Unnest {
    pub array: Expression,
    pub element_type: DataType,
    pub element_layout: ColumnLayout,
    /// Whether an empty or NULL array gives one row, with NULL for the element and its number.
    pub keeps_empty_rows: bool,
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
    /// A predicate raises no error for a row that any other predicate rejects.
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
    /// The first `row_count` rows in the order of `keys`. At the root, they arrive in that order.
    TopN {
        input: Box<Plan>,
        keys: Vec<SortKey>,
        row_count: usize,
    },
    /// Outputs the input columns and then the results of the functions.
    Window {
        input: Box<Plan>,
        window: Box<Window>,
    },
    /// Outputs the input columns, an element of the array, and its `Int8` number from 1.
    Unnest {
        input: Box<Plan>,
        unnest: Box<Unnest>,
    },
    /// At the root, it makes the result arrive in the order of `keys`. Without keys, it asks for any
    /// deterministic order, of which the client expects to read `estimated_row_count` rows.
    Sort {
        input: Box<Plan>,
        keys: Vec<SortKey>,
        estimated_row_count: usize,
    },
    /// At least the input rows that are within the limit of `window`. Only the engine creates it.
    RankFilter {
        input: Box<Plan>,
        window: Box<Window>,
    },
    /// The rows of a subplan that occurs several times. They are stored and read again, unless the
    /// subplan only scans and filters tables.
    Shared(Box<Plan>),
}

/// Works for shared and for mutable references.
macro_rules! list_inputs {
    ($plan:expr) => {
        match $plan {
            Plan::Scan(_) | Plan::Values { .. } | Plan::Intermediate { .. } => Vec::new(),
            Plan::Append(inputs) => Vec::from_iter(inputs),
            Plan::HashJoin { probe, build, .. } => vec![probe, build],
            Plan::Filter { input, .. }
            | Plan::Project { input, .. }
            | Plan::Aggregate { input, .. }
            | Plan::Unnest { input, .. }
            | Plan::Sort { input, .. }
            | Plan::Window { input, .. }
            | Plan::Shared(input)
            | Plan::RankFilter { input, .. }
            | Plan::TopN { input, .. } => vec![input],
        }
    };
}

impl Plan {
    pub fn list_inputs(&self) -> Vec<&Plan> {
        list_inputs!(self)
    }

    pub fn list_inputs_mut(&mut self) -> Vec<&mut Plan> {
        list_inputs!(self)
    }
}
