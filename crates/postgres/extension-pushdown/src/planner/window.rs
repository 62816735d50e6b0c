//! Columnar paths for window functions, `DISTINCT` above them, `DISTINCT ON` and set operations.

use pgrx::pg_sys::{self, NodeTag, Path};

use super::describe::{check_input_order, describe_query_source, describe_windows};
use super::path::{
    ScanSpecification, build_columnar_path, get_cheapest_path, is_worthwhile, offer_path,
};
use super::state::add_note;
use super::{Rel, Root};
use crate::fragment::Fragment;
use crate::node_builders::build_constant;
use crate::nodes::{Expr, Pointer, insert_unique, read_expressions};
use crate::translate::Unsupported;
use crate::window::Window;

fn list_targets(path: Pointer<Path>) -> Vec<Expr> {
    // SAFETY: Every path has a target, which lists expressions.
    unsafe { read_expressions((*path.read().pathtarget).exprs) }
}

/// `rel` has the rows after the window functions, or with `is_distinct` after the `DISTINCT` clause.
pub fn add_window_path(root: Root, input_rel: Rel, rel: Rel, is_distinct: bool) {
    let Some(row_path) = get_cheapest_path(rel).filter(is_worthwhile) else {
        return;
    };
    let specification = match specify_windows(root, row_path, is_distinct) {
        Ok(specification) => specification,
        Err(reason) => {
            return add_note(
                input_rel,
                if is_distinct {
                    "DISTINCT"
                } else {
                    "window functions"
                },
                &reason,
            );
        }
    };
    let row_count = specification.transferred_row_count;
    let Some(mut path) = build_columnar_path(rel, row_path, row_count, specification) else {
        return;
    };
    // SAFETY: The arguments are planner structures, and the path has the target of `row_path`.
    unsafe {
        let (query, keys) = (&*root.read().parse, row_path.read().pathkeys);
        let is_last_order = if is_distinct {
            query.hasDistinctOn
        } else {
            query.distinctClause.is_null()
        };
        // Without `ORDER BY`, clients often rely on the order of the last window.
        if is_last_order && query.sortClause.is_null() {
            let keys = if is_distinct {
                root.read().distinct_pathkeys
            } else {
                keys
            };
            let Some(keys) = truncate_to_target(keys, row_path) else {
                return offer_path(rel, path, row_path);
            };
            path = Pointer::new(
                pg_sys::create_sort_path(root.as_ptr(), rel.as_ptr(), path.as_ptr(), keys, -1.0)
                    .cast(),
            );
        }
    }
    offer_path(rel, path, row_path);
}

/// Returns the leading path keys that the target of `path` has, if there are any.
///
/// # Safety
/// `keys` must be a list of path keys.
unsafe fn truncate_to_target(
    keys: *mut pg_sys::List,
    path: Pointer<Path>,
) -> Option<*mut pg_sys::List> {
    // SAFETY: The caller guarantees the list.
    unsafe {
        let is_in_target = |key: &Pointer<pg_sys::PathKey>| {
            (list_targets(path).iter()).any(|target| {
                !pg_sys::find_ec_member_matching_expr(
                    key.read().pk_eclass,
                    target.as_ptr(),
                    std::ptr::null_mut(),
                )
                .is_null()
            })
        };
        let keys = crate::nodes::read_list(keys)
            .into_iter()
            .take_while(is_in_target);
        Some(crate::nodes::build_list(keys.map(Pointer::as_ptr))).filter(|keys| !keys.is_null())
    }
}

fn specify_windows(
    root: Root,
    row_path: Pointer<Path>,
    is_distinct: bool,
) -> Result<ScanSpecification, Unsupported> {
    let mut fragment = Fragment::new(describe_query_source(root)?, Vec::new());
    describe_windows(root, &mut fragment, is_distinct)?;
    if fragment.grouping.is_none() && fragment.windows.iter().all(Window::has_no_keys) {
        check_input_order(root, &fragment.source)?;
    }
    let group_outputs =
        (fragment.grouping.as_ref()).map_or(Vec::new(), |grouping| grouping.list_outputs());
    let is_output = |node: Expr| {
        group_outputs.contains(&node)
            || matches!(
                node.get_tag(),
                NodeTag::T_Var | NodeTag::T_PlaceHolderVar | NodeTag::T_WindowFunc
            )
    };
    for output in list_targets(row_path)
        .iter()
        .flat_map(|target| target.find_all(is_output))
    {
        insert_unique(&mut fragment.outputs, output);
    }
    let row_counts = fragment
        .windows
        .iter()
        .filter(|window| window.limit.is_some())
        .map(|window| window.estimate_output_count());
    let (row_count, columns) = (
        row_counts.fold(row_path.read().rows, f64::min),
        fragment.outputs.clone(),
    );
    ScanSpecification::new(root, fragment, columns, row_count)
}

/// Adds a path to `rel` if it has the result of all set operations of `root`.
pub fn add_set_operation_path(root: Root, rel: Rel) {
    let Some(row_path) = get_cheapest_path(rel).filter(is_worthwhile) else {
        return;
    };
    // SAFETY: `parse` is the query, and its tree has operations and references to subqueries.
    let (operation, [first_index, last_index]) = unsafe {
        let tree = (*root.read().parse)
            .setOperations
            .cast::<pg_sys::SetOperationStmt>();
        let find_leaf = |is_last: bool| {
            let mut node = tree;
            while (*node.cast::<pg_sys::Node>()).type_ == NodeTag::T_SetOperationStmt {
                node = if is_last { (*node).rarg } else { (*node).larg }.cast();
            }
            (*node.cast::<pg_sys::RangeTblRef>()).rtindex
        };
        (*tree, [false, true].map(find_leaf))
    };
    // SAFETY: `relids` is a set of range indexes.
    let is_top = [first_index, last_index]
        .iter()
        .all(|&index| unsafe { pg_sys::bms_is_member(index, rel.read().relids) });
    if !is_top || (operation.all && operation.op == pg_sys::SetOperation::SETOP_UNION) {
        return;
    }
    let columns = list_targets(row_path);
    // SAFETY: The list has a type for each result column. A further column is an unused integer.
    let outputs = unsafe {
        let column_count = crate::nodes::read_cells(operation.colTypes).len();
        let flags = columns[column_count..]
            .iter()
            .map(|&flag| build_constant(flag, Some(0.into())));
        columns[..column_count]
            .iter()
            .copied()
            .chain(flags)
            .collect()
    };
    let name_column = |column: Expr| {
        let column = column.copy_tree();
        // SAFETY: The target of a set operation lists variables. See `name_set_operation_columns`.
        unsafe { (*column.as_ptr::<pg_sys::Var>()).varnosyn = first_index as pg_sys::Index };
        column
    };
    let (columns, row_count) = (
        columns.into_iter().map(name_column).collect(),
        row_path.read().rows,
    );
    let specification = describe_query_source(root).and_then(|source| {
        ScanSpecification::new(root, Fragment::new(source, outputs), columns, row_count)
    });
    match specification
        .map(|specification| build_columnar_path(rel, row_path, row_count, specification))
    {
        Ok(Some(path)) => offer_path(rel, path, row_path),
        Ok(None) => {}
        // SAFETY: Each operand is a base relation.
        Err(reason) => add_note(
            unsafe { Pointer::new(pg_sys::find_base_rel(root.as_ptr(), first_index)) },
            "set operation",
            &reason,
        ),
    }
}
