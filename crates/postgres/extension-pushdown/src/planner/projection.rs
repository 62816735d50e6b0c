//! Columnar paths for the select list of a query without aggregation.

use pgrx::pg_sys::{self, Path, PathTarget};

use super::describe::{check_input_order, describe_input, is_subplan, lower_expression};
use super::path::{
    ScanSpecification, get_cheapest_path, is_worthwhile, list_scan_columns, list_scan_outputs,
    specify_relation,
};
use super::path_tree::copy_path;
use super::state::add_note;
use super::volatility::is_volatile;
use super::{Rel, Root, is_scan_or_join};
use crate::fragment::Fragment;
use crate::nodes::{Expr, Pointer, insert_unique, read_expressions};
use crate::translate::Unsupported;

/// If the select list is evaluated directly on the rows of `input_rel`, and the paths of that
/// relation do not already cover it, returns a row path for it and the equivalent scan. That is so
/// for a list with subqueries, and for a partitioned table, whose own paths PostgreSQL discards.
pub fn specify_select_list(
    root: Root,
    input_rel: Rel,
) -> Option<(Pointer<Path>, ScanSpecification)> {
    // SAFETY: `parse` is the query, and `glob` its global state.
    let (query, has_subplans) =
        unsafe { (&*root.read().parse, !(*root.read().glob).subplans.is_null()) };
    let is_partitioned = input_rel.read().relid != 0 && !input_rel.read().part_rels.is_null();
    if !(has_subplans || is_partitioned)
        || query.hasTargetSRFs
        || query.commandType != pg_sys::CmdType::CMD_SELECT
        || !is_scan_or_join(input_rel)
    {
        return None;
    }
    let target: *mut PathTarget =
        root.read().upper_targets[pg_sys::UpperRelationKind::UPPERREL_FINAL as usize];
    // SAFETY: The final target lists expressions.
    let expressions = unsafe { read_expressions((*target).exprs) };
    let has_subplans = has_subplans && expressions.iter().any(|node| node.contains(is_subplan));
    if !(has_subplans || is_partitioned) || expressions.iter().any(|&node| is_volatile(root, node))
    {
        return None;
    }
    let input_path = copy_path(get_cheapest_path(input_rel)?)?.0.as_ptr();
    // SAFETY: The arguments are planner structures.
    let row_path: Pointer<Path> = unsafe {
        Pointer::new(
            pg_sys::create_projection_path(root.as_ptr(), input_rel.as_ptr(), input_path, target)
                .cast(),
        )
    };
    if !is_worthwhile(&row_path) {
        return None;
    }
    let specification = match has_subplans {
        true => specify_subplans(root, input_rel, &expressions)
            .inspect_err(|reason| add_note(input_rel, "select list", reason)),
        false => specify_relation(root, input_rel),
    };
    Some((row_path, specification.ok()?))
}

fn specify_subplans(
    root: Root,
    input_rel: Rel,
    expressions: &[Expr],
) -> Result<ScanSpecification, Unsupported> {
    let mut source = describe_input(root, input_rel)?;
    check_input_order(root, &source)?;
    let mut scan_columns = list_scan_columns(input_rel, expressions);
    let mut outputs = list_scan_outputs(root, &source, &scan_columns)?;
    for &expression in expressions.iter().filter(|node| node.contains(is_subplan)) {
        // Scan nodes compute all of an expression, so that a subquery's errors stay conditional.
        if insert_unique(&mut scan_columns, expression) == outputs.len() {
            let lowered = lower_expression(root, source, expression)?;
            source = lowered.source;
            outputs.push(lowered.expression);
        }
    }
    ScanSpecification::new(
        root,
        Fragment::new(source, outputs),
        scan_columns,
        input_rel.read().rows,
    )
}
