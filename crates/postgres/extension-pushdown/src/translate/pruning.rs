//! Partition pruning with the values of run-time constants.

use pgrx::pg_sys::{self, NodeTag, Oid};

use super::table::get_leaf_attribute_number;
use super::{Translator, open_locked_relation};
use crate::node_builders::{build_expression_list, build_var};
use crate::nodes::{Expr, read_expressions};
use crate::source::TableSource;

/// The range table index of the columns in a partition constraint.
const CONSTRAINT_RANGE_INDEX: i32 = 1;
/// `MAX_SAOP_ARRAY_SIZE` in `predtest.c`.
const MAX_PROVABLE_ARRAY_LENGTH: i32 = 100;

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

/// Returns false if the planner can exclude `leaf_oid` where `is_partition_excluded` cannot: by a `CHECK`
/// constraint, or by a bound that is neither a range of one key nor a short list.
pub fn has_only_prunable_constraints(leaf_oid: Oid) -> bool {
    let relation = open_locked_relation(leaf_oid);
    // SAFETY: The relation is open, and its partition constraint is null or an expression.
    unsafe {
        let constraint = pg_sys::ffi::pg_guard_ffi_boundary(|| get_partition_qual_relid(leaf_oid));
        (*relation.rd_rel).relchecks == 0
            && (read_expressions(pg_sys::make_ands_implicit(constraint)).into_iter())
                .all(is_prunable_bound)
    }
}

fn is_prunable_bound(clause: Expr) -> bool {
    let Some(list) = clause.downcast::<pg_sys::ScalarArrayOpExpr>() else {
        return matches!(clause.get_tag(), NodeTag::T_OpExpr | NodeTag::T_NullTest);
    };
    // SAFETY: The second argument is an array. That of a bound is flat, and has one dimension.
    unsafe {
        (read_expressions(list.args)[1].downcast::<pg_sys::Const>()).is_some_and(|array| {
            let header = pg_sys::pg_detoast_datum(array.constvalue.cast_mut_ptr());
            *header.cast::<pg_sys::ArrayType>().add(1).cast::<i32>() <= MAX_PROVABLE_ARRAY_LENGTH
        })
    }
}

/// Returns false if `clause` can prune more with literals instead of `runtime_constants`, since only the
/// planner folds constants.
pub fn is_prunable_condition(clause: Expr, runtime_constants: &[Expr]) -> bool {
    let is_constant = |node| runtime_constants.contains(&node);
    let is_operand = |node: Expr| is_constant(node) || node.find_all(is_constant).is_empty();
    clause.find_all(is_constant).is_empty()
        || clause
            .downcast::<pg_sys::OpExpr>()
            .is_some_and(|operation| {
                // SAFETY: The arguments of an operator are expressions.
                let operands = unsafe { read_expressions(operation.args) };
                operands
                    .into_iter()
                    .all(|node| is_operand(node) && node.get_base_type() != pg_sys::BOOLOID)
            })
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
