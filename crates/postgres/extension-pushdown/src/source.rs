//! The tables, subqueries and joins that a fragment reads.

use std::cell::Cell;
use std::ffi::CString;
use std::rc::Rc;

use lakeshared_plan::JoinKind;
use pgrx::pg_sys::{AttrNumber, Oid};
use serde::{Deserialize, Serialize};

use crate::fragment::{Fragment, SharedCte};
use crate::nodes::Expr;
use crate::planner::LocalOrigin;
use crate::translate::open_locked_relation;

/// PostgreSQL gives this range index to the result columns of a set operation.
pub const SET_OPERATION_RANGE_INDEX: i32 = 0;

/// One side of an equality that a hash join can use.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeyOperand {
    pub range_indexes: Vec<i32>,
    /// The estimated number of distinct values before any filter.
    pub distinct_count: f64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Condition {
    pub clause: Expr,
    /// The tables and subqueries that `clause` reads.
    pub range_indexes: Vec<i32>,
    pub can_raise_error: bool,
    /// Whether it is a row security policy, or an equality that PostgreSQL derived from one.
    pub is_policy: bool,
    /// Whether it is an optional copy, below the joins of a policy, of a condition that follows them.
    pub is_prefilter: bool,
    /// Whether a row for which this predicate fails passes it, since more rows do not change the result.
    pub passes_on_error: bool,
    pub selectivity: f64,
    /// It is set if `clause` is an equality operator that a hash join can use.
    pub key_operands: Option<[KeyOperand; 2]>,
}

impl Condition {
    /// If the condition is a key for a join of sources with these range indexes, returns the index
    /// of its operand on the probe side.
    pub fn find_probe_operand(&self, probe: &[i32], build: &[i32]) -> Option<usize> {
        let operands = self.key_operands.as_ref()?;
        (0..2).find(|&index| {
            is_subset(&operands[index].range_indexes, probe)
                && is_subset(&operands[1 - index].range_indexes, build)
        })
    }
}

pub fn is_subset(left: &[i32], right: &[i32]) -> bool {
    left.iter().all(|index| right.contains(index))
}

/// A unique index that covers all rows of a table and its partitions, and is checked immediately.
#[derive(Clone, Serialize, Deserialize)]
pub struct UniqueIndex {
    pub oid: Oid,
    /// Its only key, if that is a column with the default equality.
    pub attribute_number: Option<AttrNumber>,
    /// Those of its key columns that are `NOT NULL`.
    pub not_null_attribute_numbers: Vec<AttrNumber>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct TableSource {
    pub range_index: i32,
    pub alias: String,
    pub relation_oid: Oid,
    /// The tables that hold the rows: the relation itself, or its partitions or inheritance
    /// children after pruning.
    pub leaf_oids: Vec<Oid>,
    pub column_type_oids: Vec<Oid>,
    pub unique_indexes: Vec<UniqueIndex>,
    pub has_row_security: bool,
    pub block_count: u64,
    pub tuple_count: f64,
}

/// A dropped column has an invalid type OID.
pub fn list_column_types(relation_oid: Oid) -> Vec<Oid> {
    let relation = open_locked_relation(relation_oid);
    let columns = relation.tuple_desc();
    columns.iter().map(|column| column.atttypid).collect()
}

impl TableSource {
    pub fn find_unique_index(&self, attribute_number: AttrNumber) -> Option<&UniqueIndex> {
        (self.unique_indexes.iter()).find(|index| index.attribute_number == Some(attribute_number))
    }
}

/// Returns `prefix` with each number from 1 to `count`.
pub fn build_column_names(prefix: &str, count: usize) -> Vec<CString> {
    let build_name =
        |number| CString::new(format!("{prefix}{number}")).expect("the prefix has no NUL");
    (1..=count).map(build_name).collect()
}

/// The alias of the minimum and the maximum that replace the rows of an existence test.
pub const EXTREMES_ALIAS: &str = "extremes";

/// A subquery, a CTE or a `UNION ALL`. Each branch has range indexes of its own.
#[derive(Clone, Serialize, Deserialize)]
pub struct SubquerySource {
    pub range_index: i32,
    pub alias: String,
    /// One name for each output, in the database encoding. On the build side of a mark join, one more names the mark.
    pub column_names: Vec<CString>,
    pub branches: Vec<Fragment>,
}

impl SubquerySource {
    /// Returns `None` unless this is one of several references to a CTE.
    pub fn get_cte_plan_id(&self) -> Option<i32> {
        Some(self.branches.first()?.shared_cte?.plan_id)
    }
}

#[derive(Serialize, Deserialize)]
pub struct RelationNames {
    pub range_index: i32,
    pub alias: String,
    pub column_names: Vec<CString>,
}

/// A *local input*: rows that PostgreSQL computes before the scan, and sends with the plan.
#[derive(Serialize, Deserialize)]
pub struct LocalSource {
    /// There are several if the rows are those of a join.
    pub relations: Vec<RelationNames>,
    /// The first outputs of the subplan.
    pub columns: Vec<Expr>,
    /// The subplan that computes the rows. The planner sets it just before it encodes a fragment.
    pub plan_id: Cell<i32>,
    /// Whether an error is likely enough to test first whether any row is joined to the input.
    pub needs_guard: bool,
    /// It is `None` in the executor.
    #[serde(skip)]
    pub origin: Option<LocalOrigin>,
}

impl LocalSource {
    pub fn is_ordered(&self) -> bool {
        self.origin.as_ref().is_some_and(|origin| origin.is_ordered)
    }
}

/// The result of `unnest`. It is one side of a join whose conditions are the array and then the
/// columns that precede the element and its number.
#[derive(Serialize, Deserialize)]
pub struct ElementSource {
    pub names: RelationNames,
    pub keeps_empty_rows: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct JoinSource {
    pub kind: JoinKind,
    pub probe: Source,
    pub build: Source,
    /// The conditions for a match, in evaluation order, keys included.
    pub conditions: Vec<Condition>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Input {
    Table(Rc<TableSource>),
    Subquery(Rc<SubquerySource>),
    Local(Rc<LocalSource>),
    Join(Rc<JoinSource>),
    Elements(Rc<ElementSource>),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Source {
    pub input: Input,
    /// Conditions on the rows of `input`, in evaluation order.
    pub predicates: Vec<Condition>,
    /// If it is set, the rows are grouped by this column, and the fragment's aggregates are computed
    /// for each group. The fragment's own aggregation then combines those results.
    pub partial_group_key: Option<Expr>,
    /// The estimate after `predicates`. A join has it only after `optimize_joins`.
    pub row_count: f64,
    /// The estimated CPU time on scan nodes, in nanoseconds. It is set like `row_count`.
    pub cost: f64,
}

impl Source {
    pub fn join(
        kind: JoinKind,
        probe: Source,
        build: Source,
        conditions: Vec<Condition>,
    ) -> Source {
        let join = JoinSource {
            kind,
            probe,
            build,
            conditions,
        };
        Source {
            input: Input::Join(Rc::new(join)),
            predicates: Vec::new(),
            partial_group_key: None,
            row_count: 0.0,
            cost: 0.0,
        }
    }

    /// Visits this source and the inputs of its joins, but not the inside of subqueries.
    pub fn walk<'a>(&'a self, visit: &mut impl FnMut(&'a Source)) {
        visit(self);
        if let Input::Join(join) = &self.input {
            join.probe.walk(visit);
            join.build.walk(visit);
        }
    }

    /// Returns whether `input` has rows that row security hides, and that only `predicates` remove.
    pub fn has_policy(&self) -> bool {
        self.predicates.iter().any(|predicate| predicate.is_policy)
    }

    /// Returns whether this is a lateral aggregate, to which its join gives default outputs instead
    /// of NULL values.
    pub fn has_default_outputs(&self) -> bool {
        matches!(&self.input, Input::Subquery(subquery)
            if !subquery.branches[0].default_outputs.is_empty())
    }

    /// Returns whether any query level has a subquery with [`EXTREMES_ALIAS`].
    pub fn has_extremes(&self) -> bool {
        let mut is_found = false;
        self.walk(&mut |source| {
            is_found |= matches!(&source.input, Input::Subquery(subquery) if subquery.alias == EXTREMES_ALIAS);
        });
        is_found || (self.list_branches().iter()).any(|branch| branch.source.has_extremes())
    }

    /// Returns the table or subquery at the bottom of the probe sides.
    pub fn get_first_input_mut(&mut self) -> &mut Source {
        match self.input {
            Input::Join(ref mut join) => Rc::make_mut(join).probe.get_first_input_mut(),
            _ => self,
        }
    }

    /// Returns the branches of the subqueries at this level.
    pub fn list_branches(&self) -> Vec<&Fragment> {
        let mut branches = Vec::new();
        self.walk(&mut |source| {
            if let Input::Subquery(subquery) = &source.input {
                branches.extend(&subquery.branches);
            }
        });
        branches
    }

    /// Returns the predicates and join conditions, outermost first, with those in subqueries.
    pub fn list_conditions(&self) -> Vec<&Condition> {
        let mut conditions = self.list_own_conditions();
        let branches = self.list_branches().into_iter();
        conditions.extend(branches.flat_map(|branch| branch.source.list_conditions()));
        conditions
    }

    /// Returns the predicates and join conditions of this query level, outermost first.
    pub fn list_own_conditions(&self) -> Vec<&Condition> {
        let mut conditions = Vec::new();
        self.walk(&mut |source| {
            conditions.extend(&source.predicates);
            if let Input::Join(join) = &source.input {
                conditions.extend(&join.conditions);
            }
        });
        conditions
    }

    /// Returns whether a condition or a subquery contains the run-time constant `constant`.
    pub fn has_constant(&self, constant: Expr) -> bool {
        (self.list_branches().iter()).any(|branch| branch.runtime_constants.contains(&constant))
            || (self.list_conditions().iter())
                .any(|condition| condition.clause.contains(|node| node == constant))
    }

    /// Returns each reference to a CTE with several references, except those within such a CTE.
    pub fn list_shared_ctes(&self) -> Vec<SharedCte> {
        let list_ctes = |branch: &Fragment| match branch.shared_cte {
            Some(cte) => vec![cte],
            None => branch.source.list_shared_ctes(),
        };
        self.list_branches()
            .into_iter()
            .flat_map(list_ctes)
            .collect()
    }

    /// Includes the tables in subqueries.
    pub fn list_tables(&self) -> Vec<&TableSource> {
        let mut tables = Vec::new();
        self.walk(&mut |source| match &source.input {
            Input::Table(table) => tables.push(table.as_ref()),
            Input::Subquery(subquery) => {
                let branches = subquery.branches.iter();
                tables.extend(branches.flat_map(|branch| branch.source.list_tables()));
            }
            Input::Local(_) | Input::Join(_) | Input::Elements(_) => {}
        });
        tables
    }

    /// It ignores filters, since an underestimate would make a join quadratic.
    pub fn get_largest_row_count(&self) -> f64 {
        let tables = self.list_tables().into_iter();
        let mut row_count = tables.map(|table| table.tuple_count).fold(0.0, f64::max);
        self.walk(&mut |input| row_count = row_count.max(input.row_count));
        row_count
    }

    /// Includes those in subqueries. An input that is read twice appears twice.
    pub fn list_local_inputs(&self) -> Vec<&LocalSource> {
        let mut inputs = Vec::new();
        self.walk(&mut |source| {
            if let Input::Local(input) = &source.input {
                inputs.push(input.as_ref());
            }
        });
        let branches = self.list_branches().into_iter();
        inputs.extend(branches.flat_map(|branch| branch.source.list_local_inputs()));
        inputs
    }

    /// Returns how many tables and subqueries the plan for this source contains.
    pub fn count_relations(&self) -> usize {
        match &self.input {
            Input::Table(_) | Input::Local(_) | Input::Elements(_) => 1,
            Input::Subquery(subquery) => {
                let branches = subquery.branches.iter();
                1 + branches.map(Fragment::count_relations).sum::<usize>()
            }
            Input::Join(join) => join.probe.count_relations() + join.build.count_relations(),
        }
    }

    /// Returns the tables and subqueries that an expression above this source can read.
    pub fn list_range_indexes(&self) -> Vec<i32> {
        match &self.input {
            Input::Table(table) => vec![table.range_index],
            Input::Subquery(subquery) => vec![subquery.range_index],
            Input::Elements(elements) => vec![elements.names.range_index],
            Input::Local(input) => input
                .relations
                .iter()
                .map(|names| names.range_index)
                .collect(),
            Input::Join(join) => match join.kind {
                JoinKind::Semi => join.probe.list_range_indexes(),
                JoinKind::RightSemi => join.build.list_range_indexes(),
                _ => [&join.probe, &join.build]
                    .map(Source::list_range_indexes)
                    .concat(),
            },
        }
    }
}
