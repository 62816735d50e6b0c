//! Columnar paths for `DISTINCT ON`.
//!
//! Scan nodes return the rows of each group that have its best value of the first further sort key,
//! and those with a NULL in a key. PostgreSQL still sorts them and keeps the first of each group.

use lakeshared_plan::JoinKind;
use pgrx::pg_sys::{self, BoolExprType};

use super::describe::{
    allocate_range_index, build_condition, build_subquery_source, describe_input,
    estimate_distinct_count, get_sort_expression, is_repeatable, list_keys, list_sort_clauses,
};
use super::join_order::optimize_fragment;
use super::path::{
    ScanSpecification, build_columnar_path, get_cheapest_path, is_worthwhile, list_scan_columns,
    offer_path,
};
use super::state::add_note;
use super::{Rel, Root};
use crate::fragment::{Fragment, Grouping};
use crate::node_builders::{
    build_comparison, build_extreme, build_logical_operator, build_null_test, build_var,
};
use crate::nodes::{Expr, Pointer, read_cells, read_expressions, read_list};
use crate::source::{Source, SubquerySource};
use crate::translate::{Unsupported, check_join_key, check_sort_operator};

pub fn add_distinct_on_path(root: Root, input_rel: Rel, rel: Rel) {
    let unique_path = get_cheapest_path(rel).filter(|path| is_worthwhile(path));
    let (Some(row_path), Some(unique_path)) = (get_cheapest_path(input_rel), unique_path) else {
        return;
    };
    // SAFETY: Both are lists of path keys.
    let (key_count, sort_key_count) = unsafe {
        (
            read_cells(root.distinct_pathkeys).len(),
            read_cells(root.sort_pathkeys).len(),
        )
    };
    let specification = match key_count > 0 && sort_key_count > key_count {
        true => specify_best_rows(root, input_rel, unique_path.rows),
        false => Err(Unsupported::new("DISTINCT ON without a further sort key")),
    };
    let path = match specification {
        Ok(specification) => build_columnar_path(rel, row_path, unique_path.rows, specification),
        Err(reason) => return add_note(input_rel, "DISTINCT ON", &reason),
    };
    let Some(path) = path else {
        return;
    };
    // SAFETY: The arguments are planner structures. This repeats `create_final_distinct_paths`.
    let path = unsafe {
        let (root_pointer, rel_pointer) = (root.as_ptr(), rel.as_ptr());
        let sorted = pg_sys::create_sort_path(
            root_pointer,
            rel_pointer,
            path.as_ptr(),
            root.sort_pathkeys,
            -1.0,
        );
        let unique = pg_sys::create_upper_unique_path(
            root_pointer,
            rel_pointer,
            sorted.cast(),
            key_count as i32,
            unique_path.rows,
        );
        Pointer::new(unique.cast())
    };
    offer_path(rel, path, unique_path);
}

fn specify_best_rows(
    root: Root,
    input_rel: Rel,
    group_count: f64,
) -> Result<ScanSpecification, Unsupported> {
    let source = describe_input(root, input_rel)?;
    // SAFETY: `parse` is the query, and every relation has a target, which lists expressions.
    let (keys, key_clauses, local_expressions) = unsafe {
        let clauses = (*root.parse).distinctClause;
        (
            list_keys(root, clauses)?.0,
            read_list::<pg_sys::SortGroupClause>(clauses),
            read_expressions((*input_rel.reltarget).exprs),
        )
    };
    if local_expressions.iter().any(|node| node.is_volatile()) {
        return Err(Unsupported::new("volatile functions"));
    }
    let sort_clause = list_sort_clauses(root).into_iter().find(|&clause| {
        let key = get_sort_expression(root, clause);
        !key.is_runtime_constant() && !keys.contains(&key)
    });
    let sort_clause =
        sort_clause.ok_or_else(|| Unsupported::new("DISTINCT ON without a further sort key"))?;
    let sort_key = get_sort_expression(root, sort_clause);
    let extreme = build_extreme(sort_key, check_sort_operator(sort_clause.sortop)?)
        .ok_or_else(|| Unsupported::new("DISTINCT ON with a sort key that has no max()"))?;
    let range_index = allocate_range_index();
    let extremes = build_extremes(source.clone(), &keys, extreme, range_index, group_count)?;

    let mut conditions = Vec::new();
    for clause in key_clauses {
        let key = get_sort_expression(root, clause);
        if let Some(index) = keys.iter().position(|&other| other == key) {
            let equality = build_comparison(
                clause.eqop,
                [key, build_var(range_index, index, key)],
                key.get_collation(),
            );
            check_join_key(equality)?;
            conditions.push(build_condition(equality, 1.0, |_| {
                estimate_distinct_count(root, key)
            })?);
        }
    }
    let best_value = build_var(range_index, keys.len(), extreme);
    let is_best = build_comparison(
        sort_clause.eqop,
        [sort_key, best_value],
        sort_key.get_collation(),
    );
    let may_be_first = build_logical_operator(
        BoolExprType::OR_EXPR,
        &[
            is_best,
            build_null_test(sort_key),
            build_null_test(best_value),
        ],
    );
    let mut source = Source::join(JoinKind::Left, source, extremes, conditions);
    source.predicates.push(build_condition(
        may_be_first,
        (group_count / input_rel.rows).min(1.0),
        |_| 1.0,
    )?);
    let columns = list_scan_columns(input_rel, &local_expressions)?;
    ScanSpecification::new(Fragment::new(source, columns.clone()), columns, group_count)
}

/// Returns the subquery `SELECT keys, extreme FROM source GROUP BY keys`.
fn build_extremes(
    source: Source,
    keys: &[Expr],
    extreme: Expr,
    range_index: i32,
    group_count: f64,
) -> Result<Source, Unsupported> {
    let mut fragment = Fragment::new(source, [keys, &[extreme]].concat());
    if !is_repeatable(&fragment) {
        return Err(Unsupported::new(
            "DISTINCT ON above LIMIT or floating-point aggregates",
        ));
    }
    fragment.grouping = Some(Grouping {
        keys: keys.to_vec(),
        aggregates: vec![extreme],
        ..Grouping::default()
    });
    let key_names = (1..=keys.len()).map(|number| format!("key{number}"));
    let subquery = SubquerySource {
        range_index,
        alias: "groups".to_owned(),
        column_names: key_names.chain(["best".to_owned()]).collect(),
        branches: vec![optimize_fragment(fragment)],
    };
    Ok(build_subquery_source(subquery, group_count))
}
