//! Partition pruning with the values of run-time constants.

use pgrx::pg_sys::{self, Oid};

use super::table::get_leaf_attribute_number;
use super::{Translator, open_locked_relation};
use crate::node_builders::{build_expression_list, build_var};
use crate::nodes::Expr;
use crate::source::TableSource;

/// The range table index of the columns in a partition constraint.
const CONSTRAINT_RANGE_INDEX: i32 = 1;

unsafe extern "C-unwind" {
    fn get_partition_qual_relid(relation_oid: Oid) -> *mut pg_sys::Expr;
}

impl Translator {
    /// Returns the leaves of `table` that can have rows that satisfy `clauses`. It keeps at least
    /// one, from which the plan gets its column types.
    pub(super) fn prune_partitions(&self, table: &TableSource, clauses: &[Expr]) -> Vec<Oid> {
        let mut leaf_oids = table.leaf_oids.clone();
        if leaf_oids.len() < 2 {
            return leaf_oids;
        }
        let constants = self.list_known_constants();
        // The planner has already pruned with the other clauses.
        let bound_clauses: Vec<_> = (clauses.iter())
            .map(|&clause| (clause, clause.substitute(&constants)))
            .filter(|(clause, bound_clause)| clause != bound_clause)
            .map(|(_, bound_clause)| bound_clause)
            .collect();
        if !bound_clauses.is_empty() {
            leaf_oids.retain(|&oid| !is_partition_excluded(table, oid, &bound_clauses));
        }
        match leaf_oids.is_empty() {
            true => table.leaf_oids[..1].to_vec(),
            false => leaf_oids,
        }
    }
}

/// Returns false if the planner can exclude `leaf_oid` by a hash bound or a `CHECK` constraint.
pub fn has_only_prunable_constraints(leaf_oid: Oid) -> bool {
    let relation = open_locked_relation(leaf_oid);
    let is_hash_bound = |node: Expr| {
        (node.downcast::<pg_sys::FuncExpr>())
            .is_some_and(|call| call.funcid.to_u32() == pg_sys::F_SATISFIES_HASH_PARTITION)
    };
    // SAFETY: The relation is open, and its partition constraint is null or an expression.
    unsafe {
        let constraint = pg_sys::ffi::pg_guard_ffi_boundary(|| get_partition_qual_relid(leaf_oid));
        (*relation.rd_rel).relchecks == 0
            && (constraint.is_null() || Expr::new(constraint).find_all(is_hash_bound).is_empty())
    }
}

fn is_partition_excluded(table: &TableSource, leaf_oid: Oid, clauses: &[Expr]) -> bool {
    // SAFETY: The relation is locked. The result is null or a Boolean expression.
    let constraint =
        unsafe { pg_sys::ffi::pg_guard_ffi_boundary(|| get_partition_qual_relid(leaf_oid)) };
    if constraint.is_null() {
        return false;
    }
    let renumber_column = |node: Expr| {
        let number = node.downcast::<pg_sys::Var>()?.varattno;
        let number = get_leaf_attribute_number(table.relation_oid, leaf_oid, number);
        Some((
            node,
            build_var(CONSTRAINT_RANGE_INDEX, number as usize - 1, node),
        ))
    };
    let renumber_columns = |clause: &Expr| {
        let pairs: Vec<_> = (clause.list_vars().into_iter())
            .filter_map(renumber_column)
            .collect();
        clause.substitute(&pairs)
    };
    let clauses: Vec<_> = clauses.iter().map(renumber_columns).collect();
    // SAFETY: Both lists hold Boolean expressions over the columns of the partition.
    unsafe {
        let constraints = pg_sys::make_ands_implicit(constraint);
        pg_sys::predicate_refuted_by(constraints, build_expression_list(&clauses), false)
    }
}
