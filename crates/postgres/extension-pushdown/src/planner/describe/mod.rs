//! Descriptions of PostgreSQL's relations as [`Source`] trees.
//!
//! A relation is described on demand, also after its query level has been planned. The joins of a
//! description are in any valid order; [`super::join_order`] chooses the one to run.

mod condition;
mod correlation;
mod extremes;
mod function_source;
mod grouping;
mod join;
mod lateral;
mod local;
mod outer_rows;
mod outer_values;
mod placeholder;
mod prefilter;
mod query;
mod representation;
mod set_operation;
mod subplan;
mod subquery;
mod table;
mod unnest;
mod window;
mod window_frame;

use std::rc::Rc;

use pgrx::pg_sys::{self, RTEKind, RangeTblEntry, RelOptKind};

pub use self::condition::{
    build_condition, estimate_distinct_count, examine_variable, get_clause, list_having_conditions,
};
pub use self::grouping::{describe_grouping, lower_grouping};
pub use self::join::JoinInputs;
pub use self::local::list_local_origins;
pub use self::placeholder::{is_placeholder, replace_placeholders};
pub use self::query::{
    check_input_order, describe_query_source, describe_sort_clauses, describe_top_n,
    describe_windows, list_init_plan_parameters,
};
pub use self::representation::check_numeric_headers;
pub use self::subplan::get_subplan_root;
pub use self::subplan::{allocate_range_index, is_subplan, lower_expression};
pub use self::subquery::build_subquery_source;
pub use self::table::{describe_table, find_queried_table, is_user_table};
pub use self::window::INT8_LESS_OPERATOR;
use super::state::{read_state, update_state};
use super::{Rel, Root};
use crate::nodes::{Expr, Pointer, read_list};
use crate::source::Source;
use crate::translate::{Unsupported, check_relation_count};

/// A condition that PostgreSQL evaluates on the rows that scan nodes return.
#[derive(Clone)]
pub struct ResidualCondition {
    pub clause: Expr,
    pub is_policy: bool,
    pub reason: Unsupported,
}

pub struct Description {
    pub source: Source,
    pub residual_conditions: Vec<ResidualCondition>,
}

pub fn get_range_entry(root: Root, rel: Rel) -> Pointer<RangeTblEntry> {
    // SAFETY: `rel` is a base relation, and each of those has an entry in the array.
    unsafe { Pointer::new(*root.read().simple_rte_array.add(rel.read().relid as usize)) }
}

/// Describes the base relation or the join `rel`.
pub fn describe_relation(root: Root, rel: Rel) -> Result<Rc<Description>, Unsupported> {
    if let Some(description) = read_state(rel, |state| state.description.clone()).flatten() {
        return description;
    }
    pgrx::check_for_interrupts!();
    let description = build_description(root, rel).and_then(|description| {
        check_relation_count(description.source.count_relations())?;
        Ok(Rc::new(description))
    });
    update_state(rel, |state| state.description = Some(description.clone()));
    description
}

/// Describes `rel` as the input of a larger fragment, which needs all conditions pushed down.
pub fn describe_input(root: Root, rel: Rel) -> Result<Source, Unsupported> {
    let description = describe_relation(root, rel)?;
    match description.residual_conditions.is_empty() {
        true => Ok(description.source.clone()),
        false => Err(Unsupported::new("an input that PostgreSQL filters")),
    }
}

fn build_description(root: Root, rel: Rel) -> Result<Description, Unsupported> {
    // SAFETY: The fields are planner structures.
    let (locks_rows, conditions, is_empty) = unsafe {
        pg_sys::check_stack_depth();
        (
            !(*root.read().parse).rowMarks.is_null(),
            read_list(rel.read().baserestrictinfo),
            pg_sys::is_dummy_rel(rel.as_ptr()),
        )
    };
    let names_cursor =
        |condition| get_clause(condition).get_tag() == pg_sys::NodeTag::T_CurrentOfExpr;
    let construct = if conditions.into_iter().any(names_cursor) {
        "WHERE CURRENT OF"
    } else if locks_rows {
        "the tables of a locking SELECT"
    } else if !rel.read().lateral_relids.is_null() {
        "lateral references"
    } else if is_empty {
        "an input that is known to be empty"
    } else if rel.read().reloptkind == RelOptKind::RELOPT_JOINREL {
        return join::describe_join(root, rel);
    } else if is_user_table(root, rel) {
        return describe_table(root, rel, true);
    } else {
        match rel.read().rtekind {
            RTEKind::RTE_SUBQUERY | RTEKind::RTE_CTE => {
                return subquery::describe_subquery(root, rel);
            }
            RTEKind::RTE_RELATION => "catalogs, foreign tables and TABLESAMPLE",
            _ => "functions and VALUES in FROM",
        }
    };
    Err(Unsupported::new(construct))
}
