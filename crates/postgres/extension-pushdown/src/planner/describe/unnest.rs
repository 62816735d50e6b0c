//! Set-returning functions of outer columns in `FROM`, as `unnest` of the array of their rows.
//!
//! It is a left join whose only "condition" is the array, so the join search keeps it after the
//! relations that the array reads.

use std::rc::Rc;

use lakeshared_plan::JoinKind;
use pgrx::pg_sys::{self, RTEKind, RangeTblFunction};

use super::condition::{is_policy, list_sorted_conditions};
use super::join::is_where_condition;
use super::local::list_column_names;
use super::subplan::SubplanScope;
use super::table::get_alias;
use super::{Description, JoinInputs, build_condition, get_range_entry};
use crate::node_builders::build_array_call;
use crate::nodes::{Expr, read_expressions, read_list};
use crate::planner::{Rel, Root};
use crate::source::{ElementSource, Input, RelationNames, Source, is_subset};
use crate::translate::Unsupported;

/// Returns the array, if `rel` is a lateral call that returns a set of scalars.
pub fn find_unnested_array(root: Root, rel: Rel) -> Option<Expr> {
    if rel.read().rtekind != RTEKind::RTE_FUNCTION || rel.read().lateral_relids.is_null() {
        return None;
    }
    // SAFETY: The entry lists functions, each with an expression whose arguments are expressions.
    unsafe {
        let [function] =
            read_list::<RangeTblFunction>(get_range_entry(root, rel).read().functions)[..]
        else {
            return None;
        };
        let call = Expr::new(function.read().funcexpr).downcast::<pg_sys::FuncExpr>()?;
        match call.funcid.to_u32() {
            _ if pg_sys::type_is_rowtype(call.funcresulttype)
                || pg_sys::get_typlen(call.funcresulttype) < -1 =>
            {
                None
            }
            pg_sys::F_UNNEST_ANYARRAY => Some(read_expressions(call.args)[0]),
            _ => build_array_call(call),
        }
    }
}

pub fn describe_unnest(
    root: Root,
    rel: Rel,
    inputs: &JoinInputs,
    probe: Source,
    array: Expr,
) -> Result<Description, Unsupported> {
    let inner_rel = inputs.inner_rel;
    let elements = ElementSource {
        names: RelationNames {
            range_index: inner_rel.read().relid as i32,
            alias: get_alias(root, inner_rel),
            column_names: list_column_names(get_range_entry(root, inner_rel)),
        },
        keeps_empty_rows: inputs.kind == JoinKind::Left,
    };
    // SAFETY: Both lists hold `RestrictInfo` nodes.
    let [own_filters, join_filters] = [inner_rel.read().baserestrictinfo, inputs.restrict_list]
        .map(|list| unsafe { list_sorted_conditions(root, list) });
    let has_only_filters = match inputs.kind {
        JoinKind::Left => {
            own_filters.is_empty()
                && join_filters
                    .iter()
                    .all(|&filter| is_where_condition(rel, filter))
        }
        kind => kind == JoinKind::Inner,
    };
    let (filters, array) = (
        [own_filters, join_filters].concat(),
        build_condition(array, 1.0, |_| 1.0)?,
    );
    if !has_only_filters
        || filters.iter().any(|&filter| is_policy(root, filter))
        || !is_subset(&array.range_indexes, &probe.list_range_indexes())
    {
        return Err(Unsupported::new("this join with unnest"));
    }
    let build = Source {
        input: Input::Elements(Rc::new(elements)),
        predicates: Vec::new(),
        partial_group_key: None,
        row_count: inner_rel.read().tuples.max(1.0),
        cost: 0.0,
    };
    let mut description = Description::new(Source::join(JoinKind::Left, probe, build, vec![array]));
    for filter in filters {
        description.add_filter(root, filter, SubplanScope::Subplans);
    }
    Ok(description)
}
