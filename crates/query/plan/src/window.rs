//! Window functions, and the first rows of each group. A `usize` named `column` is an input column.

use std::hash::{Hash, Hasher};
use std::num::NonZeroU32;

use lakeshared_types::{ColumnLayout, Datum, Oid};
use serde::{Deserialize, Serialize};

use crate::{AggregateFunction, SortKey};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RankKind {
    RowNumber,
    Rank,
    DenseRank,
}

/// Keeps the rows of each partition whose rank is at most `max_rank`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RankLimit {
    pub kind: RankKind,
    pub max_rank: usize,
}

/// The first or the last row of a frame. A negative offset precedes the current row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FrameBound {
    Unbounded,
    Rows(i64),
    /// Counts groups of peers, so 0 is `CURRENT ROW` of a `RANGE` frame.
    Groups(i64),
    /// The limit for the first sort key is the current row's value in this column.
    Value(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Frame {
    pub start: FrameBound,
    pub end: FrameBound,
}

impl Frame {
    pub const PARTITION: Frame = Frame::end_at(FrameBound::Unbounded);

    /// Returns the frame from the partition's first row to `end`.
    pub const fn end_at(end: FrameBound) -> Frame {
        let start = FrameBound::Unbounded;
        Frame { start, end }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PercentileMethod {
    Discrete,
    Continuous,
    /// The two values between which `Continuous` interpolates.
    Lower,
    Upper,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WindowFunction {
    /// Returns `Int8`.
    Rank(RankKind),
    /// The value in the frame's row at `row_index`, or NULL. The last row has index -1.
    Value {
        column: usize,
        row_index: i64,
        frame: Frame,
    },
    /// `Count`, `Sum`, `Min` or `Max`.
    Aggregate {
        function: AggregateFunction,
        column: Option<usize>,
        frame: Frame,
    },
    /// A percentile of the partition in its sort order, or the reverse. Each row counts once, or
    /// as often as its positive `Int8` in `weight_column` says.
    Percentile {
        column: usize,
        weight_column: Option<usize>,
        fraction_bits: u64,
        method: PercentileMethod,
        is_reversed: bool,
    },
    /// The `Int8` size of the union of the partition's sets, in the engine's encoding.
    UnionSize { column: usize },
}

#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize)]
pub struct Window {
    pub partition_columns: Vec<usize>,
    /// The input columns, from the last to the first, order peers.
    pub sort_keys: Vec<SortKey>,
    /// They also see the rows beyond `limit`.
    pub functions: Vec<WindowFunction>,
    pub limit: Option<RankLimit>,
    /// The estimates select the distribution of the work, and do not affect the result.
    pub estimated_row_count: usize,
    pub estimated_partition_count: usize,
}

impl Window {
    /// Omits the estimates. They change as a table grows, which would hide a repetition from the
    /// aggregate cache.
    fn get_definition(&self) -> impl Eq + Hash {
        let Window {
            partition_columns,
            sort_keys,
            functions,
            limit,
            estimated_row_count: _,
            estimated_partition_count: _,
        } = self;
        (partition_columns, sort_keys, functions, limit)
    }
}

impl PartialEq for Window {
    fn eq(&self, other: &Window) -> bool {
        self.get_definition() == other.get_definition()
    }
}

impl Hash for Window {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.get_definition().hash(hasher);
    }
}

/// Functions that never decrease when their first argument increases. They return `Int4`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PositionFunction {
    /// The index of a number or a time among `count` equal parts of the range between two `f64`
    /// limits. A value outside the range gets the nearest part.
    Bucket {
        low_bits: u64,
        high_bits: u64,
        count: u16,
    },
    /// How many of the ascending thresholds the value reaches. It must exceed a flagged one.
    Threshold(Vec<(Datum, bool)>),
    /// `ntile`, from the `Int8` row number and row count.
    Tile(NonZeroU32),
}

/// An array type and its dimensions.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ArrayShape {
    pub element_type_oid: Oid,
    pub element_layout: ColumnLayout,
    /// The length and the lower bound of each dimension.
    pub dimensions: Vec<(i32, i32)>,
}
