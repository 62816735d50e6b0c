//! The part of a query that one ColumnarScan evaluates, in PostgreSQL's own expressions.
//!
//! A fragment holds nothing that can differ between executions of a cached plan. Its `Var` nodes
//! keep the range table indexes of the query level that they come from.

use pgrx::pg_sys::{self, List, Oid};
use pgrx::{FromDatum, IntoDatum};
use serde::{Deserialize, Serialize};

use crate::nodes::{Expr, build_list, read_list};
use crate::source::{Input, Source};
use crate::window::Window;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SortClause {
    pub key: Expr,
    pub operator_oid: Oid,
    pub has_nulls_first: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct TopN {
    pub clauses: Vec<SortClause>,
    pub limit: Expr,
    pub offset: Option<Expr>,
}

/// A call of `GROUPING`.
#[derive(Clone, Serialize, Deserialize)]
pub struct GroupingCall {
    pub call: Expr,
    /// For each argument, its index in [`Grouping::keys`].
    pub key_indexes: Vec<usize>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Grouping {
    pub keys: Vec<Expr>,
    /// Those of `keys` that have one value in each group of the others.
    pub dependent_keys: Vec<Expr>,
    /// `Aggref` nodes.
    pub aggregates: Vec<Expr>,
    /// The indexes of the keys in each grouping set. It is empty for a plain `GROUP BY`.
    pub sets: Vec<Vec<usize>>,
    pub calls: Vec<GroupingCall>,
    /// The conditions of `HAVING`.
    pub conditions: Vec<Expr>,
    /// Whether distinct integers are expected to be many, in few groups.
    pub counts_by_bitmaps: bool,
}

impl Grouping {
    pub fn list_outputs(&self) -> Vec<Expr> {
        let calls = self.calls.iter().map(|call| &call.call);
        let outputs = self.keys.iter().chain(&self.aggregates).chain(calls);
        outputs.copied().collect()
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SharedCte {
    pub plan_id: i32,
    /// In the whole statement.
    pub reference_count: usize,
    /// Of one evaluation on scan nodes, in nanoseconds.
    pub cost: f64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Fragment {
    pub source: Source,
    pub grouping: Option<Grouping>,
    /// In evaluation order.
    pub windows: Vec<Window>,
    /// Expressions over the columns of `source` or the outputs of `grouping`, and window functions.
    pub outputs: Vec<Expr>,
    /// If it is not empty, an outer join gives these constants to rows without a match, not NULL.
    pub default_outputs: Vec<Expr>,
    /// Whether PostgreSQL would return the rows of this subquery in an order that the query names.
    pub is_ordered: bool,
    /// Set if this is the query of a CTE that has several references.
    pub shared_cte: Option<SharedCte>,
    pub top_n: Option<TopN>,
    /// If there are any, the scan returns about `sorted_row_count` rows in this order.
    pub sort_clauses: Vec<SortClause>,
    pub sorted_row_count: f64,
    /// Whether it belongs to the query level of an `UPDATE`, a `DELETE` or a `MERGE`.
    pub is_modification_input: bool,
    /// The range index and the OID of that statement's target, if `source` has it.
    pub target: Option<(i32, Oid)>,
    /// The subexpressions that the executor evaluates before each scan. The plan node's
    /// `custom_exprs` lists their executable forms in the same order.
    pub runtime_constants: Vec<Expr>,
    /// The parameters in those whose subqueries can run before any row needs them.
    pub harmless_parameter_ids: Vec<i32>,
    /// The rows that the query is expected to read: 0 for all, a fraction below 1, or else a count.
    pub tuple_fraction: f64,
    /// Whether the statement is planned for a cursor.
    pub is_in_cursor: bool,
    /// What was not pushed down, and why.
    pub notes: Vec<String>,
}

impl Fragment {
    pub fn new(source: Source, outputs: Vec<Expr>) -> Fragment {
        let mut is_ordered = (source.list_branches().iter()).any(|branch| branch.is_ordered);
        source.walk(&mut |source| {
            is_ordered |= matches!(&source.input, Input::Local(input) if input.is_ordered());
        });
        Fragment {
            is_ordered,
            source,
            grouping: None,
            outputs,
            shared_cte: None,
            top_n: None,
            sort_clauses: Vec::new(),
            sorted_row_count: 0.0,
            is_modification_input: false,
            target: None,
            windows: Vec::new(),
            default_outputs: Vec::new(),
            runtime_constants: Vec::new(),
            harmless_parameter_ids: Vec::new(),
            tuple_fraction: 0.0,
            is_in_cursor: false,
            notes: Vec::new(),
        }
    }

    pub fn list_sort_keys(&self) -> impl Iterator<Item = Expr> {
        let clauses = self.top_n.iter().flat_map(|top_n| &top_n.clauses);
        clauses.chain(&self.sort_clauses).map(|clause| clause.key)
    }

    /// Returns the expressions that are evaluated on the rows of `source` to compute `outputs`.
    pub fn list_row_expressions(&self, outputs: &[Expr]) -> Vec<Expr> {
        match &self.grouping {
            Some(grouping) => grouping.list_outputs(),
            None => (outputs.iter().copied())
                .chain(self.list_sort_keys())
                .chain(self.windows.iter().flat_map(Window::list_expressions))
                .collect(),
        }
    }

    /// Returns how many tables and subqueries the plan contains. Grouping sets repeat their input,
    /// which adds to the size of the plan but not to its depth, so several copies count as one.
    pub fn count_relations(&self) -> usize {
        const SETS_PER_COUNTED_COPY: usize = 4;
        let set_count = (self.grouping.as_ref()).map_or(0, |grouping| grouping.sets.len());
        self.source.count_relations() * set_count.max(1).div_ceil(SETS_PER_COUNTED_COPY)
    }

    /// Returns a `custom_private` list, which PostgreSQL can copy and serialize.
    pub fn encode(&self) -> *mut List {
        let bytes = postcard::to_stdvec(self).expect("a fragment is serializable");
        let datum = bytes.into_datum().expect("a byte vector is not NULL");
        // SAFETY: The arguments describe a `bytea` datum.
        build_list([unsafe {
            pg_sys::makeConst(pg_sys::BYTEAOID, -1, Oid::INVALID, -1, datum, false, false)
        }])
    }

    /// # Safety
    /// `custom_private` must be a result of [`Fragment::encode`], or a copy of one.
    pub unsafe fn decode(custom_private: *mut List) -> Fragment {
        // SAFETY: The list holds one `bytea` constant.
        let bytes = unsafe {
            let constant = read_list::<pg_sys::Const>(custom_private)[0];
            <&[u8]>::from_datum(constant.read().constvalue, false)
                .expect("the constant is not NULL")
        };
        postcard::from_bytes(bytes).expect("this library encoded the fragment")
    }
}
