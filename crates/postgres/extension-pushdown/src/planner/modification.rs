//! Scans that return the rows that `UPDATE`, `DELETE` or `MERGE` changes.

use pgrx::pg_sys::{self, CmdType, Cost};

use super::Root;
use super::describe::INT8_LESS_OPERATOR;
use super::table_cost::estimate_page_cost_factor;
use crate::fragment::{Fragment, SortClause};
use crate::nodes::{Expr, read_list};
use crate::settings::PAGE_MISS_COST_FACTOR;
use crate::source::{Input, Source, TableSource};
use crate::translate::{ADDRESS_ATTRIBUTE, LEAF_INDEX_ATTRIBUTE};

/// Returns whether PostgreSQL runs the plan of `root` again for a row that another transaction changes.
pub fn is_modification(root: Root) -> bool {
    // SAFETY: `parse` is the query.
    let command = unsafe { (*root.read().parse).commandType };
    matches!(
        command,
        CmdType::CMD_UPDATE | CmdType::CMD_DELETE | CmdType::CMD_MERGE
    )
}

/// Above a target with children, the planner has its own variables for `ctid` and `tableoid`. Returns
/// the target's column for such a `column`, and otherwise `column`.
pub fn resolve_row_identity(root: Root, column: Expr) -> Expr {
    let Some(var) = column
        .downcast::<pg_sys::Var>()
        .filter(|var| var.varno == pg_sys::ROWID_VAR)
    else {
        return column;
    };
    // SAFETY: The attribute number of such a variable counts the entries of the list, which hold variables.
    unsafe {
        let identities = read_list::<pg_sys::RowIdentityVarInfo>(root.read().row_identity_vars);
        let column = Expr::new(identities[var.varattno as usize - 1].read().rowidvar).copy_tree();
        (*column.as_ptr::<pg_sys::Var>()).varno = (*root.read().parse).resultRelation;
        column
    }
}

fn find_target(root: Root, source: &Source) -> Option<&TableSource> {
    let mut target = None;
    source.walk(&mut |source| {
        if let Input::Table(table) = &source.input
            // SAFETY: The field is a set of range indexes.
            && unsafe { pg_sys::bms_is_member(table.range_index, root.read().all_result_relids) }
        {
            target = Some(&**table);
        }
    });
    target
}

/// If `fragment` reads the target of `root`, orders its `row_count` rows as a sequential scan does.
/// Concurrent statements then lock rows in one order, and each page is read once. Returns the cost of
/// those pages.
pub fn order_target_rows(root: Root, fragment: &mut Fragment, row_count: f64) -> Cost {
    let Some(target) = find_target(root, &fragment.source) else {
        return 0.0;
    };
    let build_clause = |number| SortClause {
        // SAFETY: The function allocates a variable.
        key: unsafe {
            Expr::new(pg_sys::makeVar(
                target.range_index,
                number,
                pg_sys::INT8OID,
                -1,
                pg_sys::InvalidOid,
                0,
            ))
        },
        operator_oid: INT8_LESS_OPERATOR,
        has_nulls_first: false,
    };
    let leaf_key = (target.leaf_oids.len() > 1).then_some(LEAF_INDEX_ATTRIBUTE);
    fragment.sort_clauses = leaf_key
        .into_iter()
        .chain([ADDRESS_ATTRIBUTE])
        .map(build_clause)
        .collect();
    fragment.sorted_row_count = row_count;
    fragment.target = Some((target.range_index, target.relation_oid));
    let block_count = target.block_count.max(1) as f64;
    let page_count = block_count * -(-row_count / block_count).exp_m1();
    // SAFETY: Only this thread sets the variable.
    page_count
        * unsafe { pg_sys::seq_page_cost }
        * estimate_page_cost_factor(root, PAGE_MISS_COST_FACTOR.get())
}
