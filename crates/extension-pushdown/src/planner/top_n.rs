//! Columnar paths for `ORDER BY ... LIMIT`.
//!
//! Scan nodes select the rows that the limit and the offset cover. PostgreSQL still sorts and limits
//! them, so a row path, or an execution that does not push the limit down, needs nothing else.

use pgrx::pg_sys;

use super::candidate::{add_note, read_state};
use super::path::{
    ScanSpecification, build_columnar_path, estimate_vectorized_cost, get_cheapest_path, offer_path,
};
use super::{Rel, Root};
use crate::fragment::{Fragment, SortClause, TopN};
use crate::nodes::{Expr, Pointer, read_list};
use crate::translate::{MAX_TOP_ROW_COUNT, Unsupported, check_fragment};

pub fn add_top_n_path(root: Root, input_rel: Rel, rel: Rel) {
    // SAFETY: `parse` is the query.
    let query = unsafe { &*root.parse };
    let input = read_state(input_rel, |state| state.specification.clone()).flatten();
    let (Some(input), Some(row_path), Some(sorted_path)) =
        (input, get_cheapest_path(input_rel), get_cheapest_path(rel))
    else {
        return;
    };
    if query.limitCount.is_null() || root.sort_pathkeys.is_null() {
        return;
    }
    let fragment = match describe_top_n(root, &input) {
        Ok(fragment) => fragment,
        Err(reason) => return add_note(input_rel, "LIMIT", &reason),
    };
    let row_count = match root.limit_tuples {
        ..0.0 => row_path.rows.min(MAX_TOP_ROW_COUNT as f64),
        limit => row_path.rows.min(limit),
    };
    let specification = ScanSpecification {
        fragment,
        residual_conditions: Vec::new(),
        remote_cost: input.remote_cost + estimate_vectorized_cost(row_path.rows, 1),
        transferred_row_count: row_count,
    };
    let Some(path) = build_columnar_path(rel, row_path, row_count, specification) else {
        return;
    };
    let (root_pointer, rel_pointer) = (root.as_ptr(), rel.as_ptr());
    // SAFETY: The arguments are planner structures. The path has the target of the input relation,
    // which includes the sort keys, so this repeats what `create_ordered_paths` does.
    let path = unsafe {
        let keys = root.sort_pathkeys;
        let mut path = pg_sys::create_sort_path(
            root_pointer,
            rel_pointer,
            path.as_ptr(),
            keys,
            root.limit_tuples,
        )
        .cast::<pg_sys::Path>();
        if (*path).pathtarget != sorted_path.pathtarget {
            path = pg_sys::create_projection_path(
                root_pointer,
                rel_pointer,
                path,
                sorted_path.pathtarget,
            )
            .cast();
        }
        Pointer::new(path)
    };
    offer_path(rel, path, sorted_path);
}

fn describe_top_n(root: Root, input: &ScanSpecification) -> Result<Fragment, Unsupported> {
    // SAFETY: `parse` is the query.
    let query = unsafe { &*root.parse };
    if !input.residual_conditions.is_empty() {
        return Err(Unsupported::new("an input that PostgreSQL filters"));
    } else if query.limitOption == pg_sys::LimitOption::LIMIT_OPTION_WITH_TIES {
        return Err(Unsupported::new("WITH TIES"));
    } else if query.hasTargetSRFs {
        return Err(Unsupported::new("set-returning functions"));
    }
    // SAFETY: The list holds sort clauses, which refer to expressions of the target list, and the
    // limit and the offset are expressions.
    let top_n = unsafe {
        let describe_key = |clause: Pointer<pg_sys::SortGroupClause>| SortClause {
            key: Expr::new(pg_sys::get_sortgroupclause_expr(
                clause.as_ptr(),
                root.processed_tlist,
            )),
            operator_oid: clause.sortop,
            has_nulls_first: clause.nulls_first,
        };
        TopN {
            clauses: read_list(query.sortClause)
                .into_iter()
                .map(describe_key)
                .collect(),
            limit: Expr::new(query.limitCount),
            offset: (!query.limitOffset.is_null()).then(|| Expr::new(query.limitOffset)),
        }
    };
    check_fragment(Fragment {
        top_n: Some(top_n),
        ..input.fragment.clone()
    })
}
