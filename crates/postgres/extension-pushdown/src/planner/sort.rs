//! A columnar path for a large `ORDER BY`, whose scan returns the rows in order.

use super::describe::describe_sort_clauses;
use super::path::{
    ScanSpecification, build_columnar_path, get_cheapest_path, is_worthwhile, offer_path,
};
use super::state::add_note;
use super::top_n::specify_input;
use super::volatility::is_volatile;
use super::{Rel, Root};
use crate::fragment::Fragment;
use crate::translate::check_fragment;
use crate::window::SORTED_ROW_COST;

/// PostgreSQL sorts fewer rows in less time than the further stages take.
const MIN_SORTED_ROW_COUNT: f64 = 50_000.0;

pub fn add_sort_path(root: Root, input_rel: Rel, rel: Rel) -> Option<()> {
    // SAFETY: `parse` is the query.
    let query = unsafe { &*root.read().parse };
    let reads_many_rows = query.limitCount.is_null()
        || root.read().limit_tuples > crate::translate::MAX_TOP_ROW_COUNT as f64;
    let sorted_path = get_cheapest_path(rel).filter(|path| {
        !query.hasTargetSRFs
            && reads_many_rows
            && path.read().rows >= MIN_SORTED_ROW_COUNT
            && is_worthwhile(path)
    })?;
    let input = specify_input(root, input_rel).filter(|input| {
        input.transferred_row_count >= MIN_SORTED_ROW_COUNT
            && input.scan_columns == input.fragment.outputs
            && !(input.residual_conditions.iter()).any(|&node| is_volatile(root, node))
    })?;
    let fragment = Fragment {
        // SAFETY: The list holds clauses of this query.
        sort_clauses: unsafe { describe_sort_clauses(root, query.sortClause) },
        sorted_row_count: input.transferred_row_count,
        ..input.fragment.clone()
    };
    let specification = ScanSpecification {
        fragment: check_fragment(fragment)
            .inspect_err(|reason| add_note(input_rel, "sort", reason))
            .ok()?,
        remote_cost: input.remote_cost + input.transferred_row_count * SORTED_ROW_COST,
        ..input
    };
    let path = build_columnar_path(rel, sorted_path, sorted_path.read().rows, specification)?;
    // SAFETY: The path is new.
    unsafe { (*path.as_ptr()).pathkeys = root.read().sort_pathkeys };
    offer_path(rel, path, sorted_path);
    Some(())
}
