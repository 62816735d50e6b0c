//! The steps of a fragment between its aggregation and its outputs.

use lakeshared_plan::{FrameBound, RankKind, RankLimit};
use pgrx::pg_sys;
use serde::{Deserialize, Serialize};

use crate::fragment::SortClause;
use crate::nodes::Expr;

/// The CPU time for each row, in nanoseconds.
pub const SORTED_ROW_COST: f64 = 40.0;
const FILTERED_ROW_COST: f64 = 4.0;
/// Scan nodes keep about this many rows for each one that is within a limit.
const CANDIDATE_FACTOR: f64 = 100.0;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Bound {
    Fixed(FrameBound),
    /// The sort key plus or minus the offset of a `RANGE` frame.
    Value(Expr),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct WindowCall {
    /// A `WindowFunc` node.
    pub node: Expr,
    pub frame: [Bound; 2],
}

impl WindowCall {
    fn reads_position(&self) -> bool {
        let function = self.node.downcast::<pg_sys::WindowFunc>();
        !function.is_some_and(|function| function.winagg)
            || (self.frame.iter()).any(|bound| matches!(bound, Bound::Fixed(FrameBound::Rows(_))))
    }
}

/// Window functions, `DISTINCT ON`, or the `LIMIT` of a correlated subquery.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Window {
    pub partition_keys: Vec<Expr>,
    pub clauses: Vec<SortClause>,
    pub calls: Vec<WindowCall>,
    pub limit: Option<RankLimit>,
    /// Conditions on the results of this window and of earlier ones.
    pub conditions: Vec<Expr>,
    /// Estimates for the input.
    pub row_count: f64,
    pub partition_count: f64,
}

impl Window {
    pub const FIRST_ROW: RankLimit = RankLimit {
        kind: RankKind::RowNumber,
        max_rank: 1,
    };

    pub fn list_expressions(&self) -> Vec<Expr> {
        let mut expressions = [&self.partition_keys[..], &self.conditions].concat();
        expressions.extend(self.clauses.iter().map(|clause| clause.key));
        expressions.extend(self.calls.iter().map(|call| call.node));
        expressions
    }

    /// Returns whether the window has a limit, or a call that reads the position of a row.
    pub fn distinguishes_peers(&self) -> bool {
        self.limit.is_some() || self.calls.iter().any(WindowCall::reads_position)
    }

    pub fn has_no_keys(&self) -> bool {
        self.clauses.is_empty() && self.partition_keys.is_empty()
    }

    pub fn estimate_output_count(&self) -> f64 {
        let max_count = (self.limit).map_or(f64::INFINITY, |limit| {
            limit.max_rank as f64 * self.partition_count
        });
        self.row_count.min(max_count).max(1.0)
    }

    pub fn estimate_cost(&self) -> f64 {
        let sorted_count = self
            .row_count
            .min(self.estimate_output_count() * CANDIDATE_FACTOR);
        self.row_count * FILTERED_ROW_COST + sorted_count * SORTED_ROW_COST
    }
}
