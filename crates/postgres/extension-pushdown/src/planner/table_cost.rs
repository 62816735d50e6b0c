//! What reading a table costs, from pages and on scan nodes.

use std::ptr::null_mut;

use lakeshared_plan::ComparisonOperator;
use pgrx::pg_sys::{self, RestrictInfo};

use super::describe::{get_clause, get_range_entry};
use super::path::{filter_paths, list_paths};
use super::table::is_large_table;
use super::{Rel, Root};
use crate::nodes::{Expr, Pointer, build_list, read_list};

use crate::translate::get_comparison_operator;

const OVERLAP_FACTOR: f64 = 10.0;
/// Testing the bounds of all blocks, and reading recently changed rows, which are in no order.
const MIN_READ_FRACTION: f64 = 0.005;

/// Prepares the row paths of a table for the comparison with scan nodes.
///
/// PostgreSQL prices a page as a local read, but a buffer miss is a round trip to a storage node.
/// One factor for all paths keeps their order.
pub fn adjust_page_paths(root: Root, rel: Rel, miss_cost_factor: f64) {
    // The paths of a parent are made from those of its children.
    if !is_large_table(root, rel) || get_range_entry(root, rel).read().inh {
        return;
    }
    // A parallel plan cannot be switched, and an ordered one is chosen in the hope of an early LIMIT.
    let unordered_paths = filter_paths(rel.read().partial_pathlist, |path| {
        path.read().pathkeys.is_null()
    });
    // SAFETY: `rel` and its paths are planner structures, and `NBuffers` is fixed.
    unsafe {
        (*rel.as_ptr()).partial_pathlist = unordered_paths;
        let factor = estimate_page_cost_factor(root, miss_cost_factor);
        for path in [rel.read().pathlist, unordered_paths]
            .into_iter()
            .flat_map(list_paths)
        {
            (*path.as_ptr()).startup_cost *= factor;
            (*path.as_ptr()).total_cost *= factor;
        }
    }
}

/// Returns the mean cost of a page of `root`, if one that is not in buffers costs `miss_cost_factor`.
pub fn estimate_page_cost_factor(root: Root, miss_cost_factor: f64) -> f64 {
    // SAFETY: The variable is constant after start-up.
    let hit_fraction =
        (f64::from(unsafe { pg_sys::NBuffers }) / root.read().total_table_pages).min(1.0);
    hit_fraction + (1.0 - hit_fraction) * miss_cost_factor
}

/// Estimates the fraction of the table `rel` that scan nodes read. They skip blocks of rows by the
/// bounds of each column, which works as far as the column follows the physical order.
pub fn estimate_read_fraction(root: Root, rel: Rel) -> f64 {
    // SAFETY: The list holds `RestrictInfo` nodes.
    let conditions = unsafe { read_list::<RestrictInfo>(rel.read().baserestrictinfo) };
    let bounds: Vec<_> = (conditions.into_iter())
        .filter_map(|condition| Some((find_bounded_column(get_clause(condition))?, condition)))
        .collect();
    let estimate_fraction = |&(column, _): &(Expr, Pointer<RestrictInfo>)| {
        let unordered_fraction = 1.0 - get_correlation(root, column).powi(2);
        // A few rows that are out of order widen the bounds of most blocks.
        let overlapping_fraction = unordered_fraction * OVERLAP_FACTOR;
        if overlapping_fraction >= 1.0 {
            return 1.0;
        }
        let conditions = bounds.iter().filter(|(other, _)| *other == column);
        let conditions = build_list(conditions.map(|(_, condition)| condition.as_ptr()));
        // SAFETY: The list holds restrictions of `root`.
        let selectivity = unsafe {
            pg_sys::clauselist_selectivity(
                root.as_ptr(),
                conditions,
                0,
                pg_sys::JoinType::JOIN_INNER,
                null_mut(),
            )
        };
        selectivity + overlapping_fraction + MIN_READ_FRACTION
    };
    bounds.iter().map(estimate_fraction).fold(1.0, f64::min)
}

fn find_bounded_column(clause: Expr) -> Option<Expr> {
    let operator = get_comparison_operator(clause.downcast::<pg_sys::OpExpr>()?.opno)?;
    let [left, right] = clause
        .get_operands()
        .filter(|_| operator != ComparisonOperator::NotEqual)?;
    [(left, right), (right, left)]
        .into_iter()
        .find(|(column, bound)| {
            column.get_tag() == pg_sys::NodeTag::T_Var && bound.is_runtime_constant()
        })
        .map(|(column, _)| column)
        // SAFETY: The function looks the type up in the system cache.
        .filter(|column| unsafe { pg_sys::get_typbyval(column.get_base_type()) })
}

/// Returns the correlation of `column` with the physical order, or 0 without statistics.
fn get_correlation(root: Root, column: Expr) -> f64 {
    let numbers = read_statistics(root, column, pg_sys::STATISTIC_KIND_CORRELATION);
    numbers.first().copied().unwrap_or(0.0)
}

/// Returns the numbers in the `pg_statistic` slot of `kind` for `node`, if there is one.
pub fn read_statistics(root: Root, node: Expr, kind: u32) -> Vec<f64> {
    super::describe::examine_variable(root, node, |statistics| {
        let (tuple, mut slot) = (statistics.statsTuple, pg_sys::AttStatsSlot::default());
        let flags = pg_sys::ATTSTATSSLOT_NUMBERS as i32;
        // SAFETY: A slot that was found has `nnumbers` numbers.
        unsafe {
            if tuple.is_null()
                || !pg_sys::get_attstatsslot(
                    &mut slot,
                    tuple,
                    kind as i32,
                    pg_sys::InvalidOid,
                    flags,
                )
            {
                return Vec::new();
            }
            (0..slot.nnumbers as usize)
                .map(|index| f64::from(*slot.numbers.add(index)))
                .collect()
        }
    })
    .unwrap_or_default()
}
