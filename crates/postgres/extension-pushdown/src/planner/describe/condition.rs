//! Conditions and their statistics.

use std::ptr::null_mut;

use pgrx::pg_sys::{self, JoinType, List, NodeTag, RestrictInfo};

use super::prefilter::add_prefilters;
use super::subplan::{SubplanScope, is_synthetic_range_index, lower_subplans};
use super::{Description, ResidualCondition};
use crate::nodes::{Expr, Pointer, has_security_barrier, read_expressions, read_list};
use crate::planner::path::estimate_expression_cost;
use crate::planner::volatility::{is_volatile, reject_volatile_functions};
use crate::planner::{Rel, Root};
use crate::source::{Condition, Input, KeyOperand, Source};
use crate::translate::{Unsupported, check_join_key, check_predicate};

/// Keeps a product of selectivities positive.
const MIN_SELECTIVITY: f64 = 1e-15;
/// The selectivity of all equalities on expressions without statistics together. PostgreSQL assumes
/// 1/200 for each, but a remainder, a date part or a JSON field usually has few values.
const EXPRESSION_SELECTIVITY: f64 = 0.1;

/// Sorts conditions as the executor does: by security level and then by cost. A cheap, leakproof
/// condition has the lowest level, but if it reads a column it follows the policies: scan nodes can
/// refuse it for the value of a hidden row. With a volatile condition, the order is exactly the executor's.
///
/// # Safety
/// `list` must hold `RestrictInfo` nodes of `root`.
pub unsafe fn list_sorted_conditions(root: Root, list: *mut List) -> Vec<Pointer<RestrictInfo>> {
    // SAFETY: The caller guarantees the element type.
    let mut conditions = unsafe { read_list::<RestrictInfo>(list) };
    let keeps_order = has_volatile_condition(root, &conditions);
    conditions.sort_by_cached_key(|condition| {
        let mut cost = pg_sys::QualCost::default();
        // SAFETY: The arguments are planner structures.
        let cheap_cost = unsafe {
            pg_sys::cost_qual_eval_node(&mut cost, condition.as_ptr().cast(), root.as_ptr());
            10.0 * pg_sys::cpu_operator_cost
        };
        let is_harmless = condition.read().leakproof && cost.per_tuple < cheap_cost;
        let security_level = if is_harmless {
            0
        } else {
            condition.read().security_level
        };
        // The bits of a non-negative float sort like its value.
        (
            !condition.read().pseudoconstant,
            !keeps_order
                && !is_policy(root, *condition)
                && !condition.read().clause_relids.is_null(),
            security_level,
            cost.per_tuple.to_bits(),
        )
    });
    conditions
}

fn has_volatile_condition(root: Root, conditions: &[Pointer<RestrictInfo>]) -> bool {
    (conditions.iter()).any(|&condition| is_volatile(root, get_clause(condition)))
}

/// Returns the conditions of `HAVING` in the executor's order, which is by cost.
pub fn list_having_conditions(root: Root) -> Vec<Expr> {
    // SAFETY: `parse` is the query, and a preprocessed HAVING clause is a list of conditions.
    let mut conditions = unsafe { read_expressions((*root.read().parse).havingQual.cast()) };
    conditions.sort_by_cached_key(|&node| estimate_expression_cost(&[node]).per_tuple.to_bits());
    conditions
}

pub fn is_policy(root: Root, condition: Pointer<RestrictInfo>) -> bool {
    condition.read().security_level < root.read().qual_security_level
}

/// Returns whether `root` can be part of a security barrier view. The planner links a subquery to
/// its range table entry only after planning it, so any barrier in an enclosing level counts.
pub fn is_below_security_barrier(root: Root) -> bool {
    // SAFETY: `parent_root` is null or a query level, whose `parse` is its query.
    unsafe {
        Pointer::from_nullable(root.read().parent_root).is_some_and(|parent| {
            has_security_barrier((*parent.read().parse).rtable) || is_below_security_barrier(parent)
        })
    }
}

pub fn get_clause(condition: Pointer<RestrictInfo>) -> Expr {
    // SAFETY: The clause is an expression.
    unsafe { Expr::new(condition.read().clause) }
}

/// Returns whether a comparison with `other` converts `operand` in the session's time zone. A skipped
/// local time becomes a later one, so that conversion is neither injective nor monotonic.
pub fn is_converted_by_time_zone(operand: Expr, other: Expr) -> bool {
    other.get_base_type() == pg_sys::TIMESTAMPTZOID
        && operand.get_base_type() != pg_sys::TIMESTAMPTZOID
}

/// Returns PostgreSQL's estimate, which it has cached for a join condition.
pub fn get_selectivity(root: Root, condition: Pointer<RestrictInfo>) -> f64 {
    let cached_selectivity = [condition.read().norm_selec, condition.read().outer_selec]
        .into_iter()
        .find(|&selectivity| selectivity >= 0.0);
    // SAFETY: Without join information, the function estimates any clause as a restriction.
    let estimate = || unsafe {
        let clause = condition.as_ptr().cast();
        pg_sys::clause_selectivity(root.as_ptr(), clause, 0, JoinType::JOIN_INNER, null_mut())
    };
    (cached_selectivity.unwrap_or_else(estimate)).clamp(MIN_SELECTIVITY, 1.0)
}

/// Returns whether PostgreSQL has estimated an equality on an expression without statistics.
fn has_default_selectivity(root: Root, condition: Pointer<RestrictInfo>) -> bool {
    let is_expression = |operand: Expr| {
        !matches!(operand.get_tag(), NodeTag::T_Var | NodeTag::T_RelabelType)
            && !operand.list_vars().is_empty()
    };
    get_selectivity(root, condition) == pg_sys::DEFAULT_EQ_SEL
        && (get_clause(condition).get_operands())
            .is_some_and(|operands| operands.into_iter().any(is_expression))
}

/// Calls `read` with the statistics of `node`, unless that reads a relation outside the range table.
pub fn examine_variable<T>(
    root: Root,
    node: Expr,
    read: impl FnOnce(&mut pg_sys::VariableStatData) -> T,
) -> Option<T> {
    if (node.list_range_indexes().into_iter()).any(is_synthetic_range_index) {
        return None;
    }
    let mut statistics = pg_sys::VariableStatData::default();
    // SAFETY: `node` is an expression of `root`. This ends with `ReleaseVariableStats`.
    unsafe {
        pg_sys::examine_variable(root.as_ptr(), node.as_ptr(), 0, &mut statistics);
        let result = read(&mut statistics);
        if let (false, Some(release)) = (statistics.statsTuple.is_null(), statistics.freefunc) {
            pg_sys::ffi::pg_guard_ffi_boundary(|| release(statistics.statsTuple));
        }
        Some(result)
    }
}

/// Returns the number of distinct values before any filter. Without statistics, it assumes a key.
pub fn estimate_distinct_count(root: Root, node: Expr) -> f64 {
    // SAFETY: The statistics are valid during the call, and their relation is null or one of `root`.
    let count = examine_variable(root, node, |statistics| unsafe {
        let mut is_default = false;
        let count = pg_sys::get_variable_numdistinct(statistics, &mut is_default);
        match statistics.rel.as_ref() {
            Some(rel) if is_default => rel.tuples.max(rel.rows).max(1.0),
            _ => count,
        }
    });
    count.unwrap_or(pg_sys::DEFAULT_NUM_DISTINCT.into())
}

/// `count_distinct` estimates the number of values of an operand of `clause`.
pub fn build_condition(
    clause: Expr,
    selectivity: f64,
    count_distinct: impl Fn(Expr) -> f64,
) -> Result<Condition, Unsupported> {
    let can_raise_error = check_predicate(clause)?;
    let range_indexes = clause.list_range_indexes();
    let describe_operand = |operand: Expr| KeyOperand {
        range_indexes: operand.list_range_indexes(),
        distinct_count: count_distinct(operand),
    };
    let key_operands = (range_indexes.len() > 1)
        .then(|| check_join_key(clause).ok())
        .flatten()
        .map(|operands| operands.map(describe_operand))
        .filter(|operands| {
            operands
                .iter()
                .all(|operand| !operand.range_indexes.is_empty())
        });
    Ok(Condition {
        clause,
        range_indexes,
        can_raise_error,
        is_policy: false,
        is_prefilter: false,
        passes_on_error: false,
        selectivity,
        key_operands,
    })
}

/// Returns `source` with `clause` as its last predicate, above a join for each of the subqueries in
/// `scope`, and whether that can raise an error for a row of `source`.
pub fn add_predicate(
    root: Root,
    source: &Source,
    clause: Expr,
    selectivity: f64,
    is_policy: bool,
    scope: SubplanScope,
) -> Result<(Source, bool), Unsupported> {
    reject_volatile_functions(root, [clause])?;
    let lowered = lower_subplans(root, source.clone(), clause, scope)?;
    let count_distinct = |operand| estimate_distinct_count(root, operand);
    let condition = build_condition(lowered.expression, selectivity, count_distinct)?;
    let can_raise_error = lowered.can_raise_error || condition.can_raise_error;
    let mut source = lowered.source;
    source.predicates.push(Condition {
        is_policy,
        ..condition
    });
    Ok((source, can_raise_error))
}

impl Description {
    pub fn new(source: Source) -> Description {
        Description {
            source,
            residual_conditions: Vec::new(),
        }
    }

    /// A condition moves ahead of a residual one only if that has no visible effect: it raises no
    /// error for a row that the residual condition hides, and changes no volatile function's call
    /// count. None precedes a policy, since `EXPLAIN` would count the hidden rows that satisfy it.
    fn check_reordering(&self, root: Root, can_raise_error: bool) -> Result<(), Unsupported> {
        let blocks_reordering = |earlier: &ResidualCondition| {
            can_raise_error || earlier.is_policy || is_volatile(root, earlier.clause)
        };
        match self.residual_conditions.iter().any(blocks_reordering) {
            true => Err(Unsupported::new(
                "a condition that must follow one in PostgreSQL",
            )),
            false => Ok(()),
        }
    }

    /// Adds `condition` to the source if possible, and otherwise to the residual conditions.
    pub fn add_filter(
        &mut self,
        root: Root,
        condition: Pointer<RestrictInfo>,
        scope: SubplanScope,
    ) {
        let (clause, selectivity) = (get_clause(condition), get_selectivity(root, condition));
        let is_policy = is_policy(root, condition);
        let result = add_predicate(root, &self.source, clause, selectivity, is_policy, scope)
            .and_then(|(source, can_raise_error)| {
                self.check_reordering(root, can_raise_error)
                    .map(|()| source)
            });
        match result {
            Ok(source) => self.source = source,
            Err(reason) => self.residual_conditions.push(ResidualCondition {
                clause,
                is_policy,
                reason,
            }),
        }
    }
}

/// Applies the conditions of the base relation `rel` to `source`, which has all of its rows.
pub fn apply_restrictions(
    root: Root,
    rel: Rel,
    source: Source,
    scope: SubplanScope,
) -> Description {
    // SAFETY: The list holds `RestrictInfo` nodes.
    let conditions = unsafe { list_sorted_conditions(root, rel.read().baserestrictinfo) };
    let (input_row_count, input_cost) = (source.row_count, source.cost);
    let mut description = Description::new(source.clone());
    let (mut other_selectivity, mut correction) = (1.0, 1.0);
    for &condition in &conditions {
        let predicate_count = description.source.predicates.len();
        description.add_filter(root, condition, scope);
        let source = &description.source;
        if matches!(source.input, Input::Join(_)) || source.predicates.len() == predicate_count {
            other_selectivity *= get_selectivity(root, condition);
        } else if has_default_selectivity(root, condition) {
            let selectivity = if correction == 1.0 {
                EXPRESSION_SELECTIVITY
            } else {
                1.0
            };
            description.source.predicates[predicate_count].selectivity = selectivity;
            correction *= selectivity / pg_sys::DEFAULT_EQ_SEL;
        }
    }
    // With a volatile condition, a policy is not sorted before the leakproof conditions.
    let may_precede_policy = conditions.iter().any(|&other| is_policy(root, other))
        && has_volatile_condition(root, &conditions);
    // The view's conditions cannot be told from those that the planner has moved into the view.
    if let Some(residual) = description.residual_conditions.first()
        && (may_precede_policy || is_below_security_barrier(root))
    {
        let build_residual = |&condition| ResidualCondition {
            clause: get_clause(condition),
            is_policy: true,
            reason: residual.reason.clone(),
        };
        return Description {
            source,
            residual_conditions: conditions.iter().map(build_residual).collect(),
        };
    }
    if !description
        .residual_conditions
        .iter()
        .any(|residual| residual.is_policy)
        && !is_below_security_barrier(root)
    {
        other_selectivity /= add_prefilters(&mut description.source);
    }
    // PostgreSQL's estimate accounts for ranges and partitions, but includes the conditions that
    // are residual or above a join.
    let input = description.source.get_first_input_mut();
    input.row_count = (rel.read().rows / other_selectivity * correction)
        .min(input_row_count)
        .max(1.0);
    input.cost = input_cost + input_row_count.min(input_cost) * input.predicates.len() as f64;
    description
}
