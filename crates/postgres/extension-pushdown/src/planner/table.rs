//! Columnar paths for tables.

use pgrx::pg_sys::{List, NodeTag, Path, PlannerInfo, RelOptInfo};
use pgrx::prelude::*;

use super::describe::{
    describe_relation, describe_table, find_queried_table, get_range_entry, is_user_table,
};
use super::path::{
    add_columnar_path, allocate_custom_path, build_custom_path, filter_paths, get_cheapest_path,
    is_worthwhile, specify_description, specify_relation,
};
use super::path_tree::copy_path;
use super::table_cost::adjust_page_paths;
use super::{Rel, Root, is_columnar_preferred, is_columnar_required, is_updatable_cursor};
use crate::executor::raise_required_error;
use crate::explain::{COST_REASON, SEQUENTIAL_SCAN_REASON, record_note, record_table};
use crate::fragment::Fragment;
use crate::nodes::{Expr, Pointer, SyncWrapper, get_relation_name};
use crate::settings::{MIN_TABLE_BLOCK_COUNT, PAGE_MISS_COST_FACTOR, STARTUP_COST};
use crate::source::Input;

pub static REJECTED_PATH_METHODS: SyncWrapper<pg_sys::CustomPathMethods> =
    SyncWrapper(pg_sys::CustomPathMethods {
        CustomName: c"RejectedSeqScan".as_ptr(),
        PlanCustomPath: Some(reject_sequential_scan),
        ReparameterizeCustomPathByChild: None,
    });

pub fn add_table_path(root: Root, rel: Rel) {
    if !is_user_table(root, rel) {
        return;
    }
    let has_children = get_range_entry(root, rel).read().inh;
    // With lateral references, every path is parameterized.
    let build_lateral_path =
        || (is_columnar_required() && !has_children).then(|| build_sequential_path(root, rel));
    let row_path = get_cheapest_path(rel).or_else(build_lateral_path);
    let Some(row_path) = row_path.filter(is_worthwhile) else {
        return;
    };
    let replaces_sequential_scan = is_columnar_preferred() && !has_children;
    match specify_relation(root, rel) {
        Ok(_) if is_updatable_cursor(root) => {}
        Ok(specification) if replaces_sequential_scan => {
            remove_sequential_paths(rel);
            add_columnar_path(rel, build_sequential_path(root, rel), specification);
        }
        Ok(specification)
            if matches_on_first_pages(root, rel, row_path, &specification.fragment) => {}
        Ok(specification) => {
            if !super::is_reader() {
                adjust_page_paths(root, rel, PAGE_MISS_COST_FACTOR.get());
            }
            let has_subplans = matches!(specification.fragment.source.input, Input::Join(_));
            // `add_path` frees the row path if the first columnar path dominates it.
            let row_path = copy_path(row_path).map_or(row_path, |(copy, _)| copy);
            if has_subplans {
                add_path_without_subplans(root, rel, row_path);
            }
            add_columnar_path(rel, row_path, specification);
        }
        Err(_) if replaces_sequential_scan && is_columnar_required() => {
            remove_sequential_paths(rel);
            add_rejected_path(root, rel, build_sequential_path(root, rel));
        }
        Err(_) => {}
    }
}

/// Returns whether a correlated `EXISTS` is expected to find its row in less time than a request takes.
/// PostgreSQL's own estimate for equalities of expressions is too low to show that.
fn matches_on_first_pages(
    root: Root,
    rel: Rel,
    row_path: Pointer<Path>,
    fragment: &Fragment,
) -> bool {
    let match_count = fragment.source.row_count;
    root.read().tuple_fraction == 1.0
        && fragment.outputs.is_empty()
        && (fragment.runtime_constants.iter())
            .any(|node| node.contains(Expr::is_executor_parameter))
        && match_count > rel.read().rows
        && row_path.read().total_cost / match_count < STARTUP_COST.get()
}

/// Tells EXPLAIN why the base relation `rel` would be read from pages.
pub fn report_table(root: Root, rel: Rel) {
    match rel.read().rtekind {
        pg_sys::RTEKind::RTE_RELATION => report_conditions(root, rel, "filter of a table"),
        pg_sys::RTEKind::RTE_SUBQUERY => {
            return report_conditions(root, rel, "filter of a subquery");
        }
        pg_sys::RTEKind::RTE_CTE => return report_conditions(root, rel, "CTE"),
        _ => return,
    }
    let is_large = is_large_table(root, rel);
    // A point query would spend most of its planning time here.
    let is_costly = get_cheapest_path(rel).as_ref().is_none_or(is_worthwhile);
    let reason = match is_costly.then(|| specify_relation(root, rel)).transpose() {
        Err(reason) => reason.to_string(),
        // SAFETY: Only this thread sets the variable.
        Ok(_) if unsafe { !pg_sys::enable_seqscan } => SEQUENTIAL_SCAN_REASON.to_owned(),
        Ok(_) if is_updatable_cursor(root) => "WHERE CURRENT OF can name the cursor".to_owned(),
        Ok(_) if is_large || is_columnar_preferred() => COST_REASON.to_owned(),
        Ok(_) => "the table is below lakeshared.min_columnar_table_size".to_owned(),
    };
    let get_oid = |rel| get_range_entry(root, rel).read().relid;
    let name = get_relation_name(get_oid(find_queried_table(rel)));
    record_table(get_oid(rel), is_large, format!("scan of {name}: {reason}"));
}

/// Tells EXPLAIN why scan nodes cannot evaluate the base relation `rel` or one of its conditions.
fn report_conditions(root: Root, rel: Rel, operation: &str) {
    if get_cheapest_path(rel).as_ref().is_none_or(is_worthwhile) {
        match describe_relation(root, rel) {
            Ok(description) => (description.residual_conditions.iter())
                .for_each(|residual| record_note(operation, &residual.reason)),
            Err(reason) => record_note(operation, &reason),
        }
    }
}

/// A partition counts with all tables of its query level.
pub fn is_large_table(root: Root, rel: Rel) -> bool {
    let block_count = match find_queried_table(rel).as_ptr() == rel.as_ptr() {
        true => rel.read().pages.into(),
        false => root.read().total_table_pages,
    };
    block_count >= MIN_TABLE_BLOCK_COUNT.get().into() && is_user_table(root, rel)
}

/// For few rows, running a subquery for each of them through an index is cheaper than a join.
fn add_path_without_subplans(root: Root, rel: Rel, row_path: Pointer<Path>) {
    let description = describe_table(root, rel, false);
    if let Ok(specification) = description.and_then(|table| specify_description(root, rel, &table))
    {
        add_columnar_path(rel, row_path, specification);
    }
}

fn build_sequential_path(root: Root, rel: Rel) -> Pointer<Path> {
    // SAFETY: The arguments are planner structures.
    unsafe {
        Pointer::new(pg_sys::create_seqscan_path(
            root.as_ptr(),
            rel.as_ptr(),
            rel.read().lateral_relids,
            0,
        ))
    }
}

fn remove_sequential_paths(rel: Rel) {
    let is_kept = |path: &Pointer<Path>| path.read().pathtype != NodeTag::T_SeqScan;
    // SAFETY: `rel` is a planner structure.
    unsafe {
        (*rel.as_ptr()).pathlist = filter_paths(rel.read().pathlist, is_kept);
        (*rel.as_ptr()).partial_pathlist = filter_paths(rel.read().partial_pathlist, is_kept);
    }
}

/// Replaces the sequential scan with a path that the planner chooses only if no index applies, and
/// that then raises the error of `require` mode.
fn add_rejected_path(root: Root, rel: Rel, sequential_path: Pointer<Path>) {
    let mut custom_path = build_custom_path(sequential_path, &REJECTED_PATH_METHODS.0);
    // SAFETY: The arguments are planner structures.
    unsafe {
        custom_path.path.startup_cost += pg_sys::disable_cost;
        custom_path.path.total_cost += pg_sys::disable_cost;
        // The planner has discarded the paths that the sequential scan dominated.
        pg_sys::create_index_paths(root.as_ptr(), rel.as_ptr());
        pg_sys::create_tidscan_paths(root.as_ptr(), rel.as_ptr());
        pg_sys::add_path(rel.as_ptr(), allocate_custom_path(custom_path).as_ptr());
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn reject_sequential_scan(
    root: *mut PlannerInfo,
    rel: *mut RelOptInfo,
    _path: *mut pg_sys::CustomPath,
    _target_list: *mut List,
    _clauses: *mut List,
    _plans: *mut List,
) -> *mut pg_sys::Plan {
    // SAFETY: The arguments are planner structures.
    let (root, rel) = unsafe { (Pointer::new(root), Pointer::new(rel)) };
    let reason = specify_relation(root, rel).err();
    let reason = reason.expect("a rejected path has a reason");
    raise_required_error(get_range_entry(root, rel).read().relid, &reason)
}
