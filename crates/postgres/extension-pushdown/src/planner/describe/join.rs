//! Joins, from the pairs of inputs that PostgreSQL's join search has tried.

use lakeshared_plan::JoinKind;
use pgrx::IntoDatum;
use pgrx::pg_sys::{self, JoinType, List, RestrictInfo};

use super::condition::{get_clause, get_selectivity, is_policy, list_sorted_conditions};
use super::extremes::{estimate_collision_rate, reduce_to_extremes};
use super::lateral::{describe_lateral_join, is_lateral_subquery};
use super::local::{describe_join_input, list_local_origins};
use super::subplan::{SubplanScope, is_subplan, lower_expression};
use super::unnest::{describe_unnest, find_expansion};
use super::{Description, build_condition, describe_input, estimate_distinct_count};
use crate::node_builders::{build_coalesce, build_comparison, build_constant};
use crate::nodes::{Expr, Pointer, read_expressions, read_list};
use crate::planner::local_plan::estimate_local_cost;
use crate::planner::state::{add_join_note, read_state};
use crate::planner::volatility::reject_volatile_functions;
use crate::planner::{LocalOrigin, Rel, Root};
use crate::source::{Condition, Input, Source, is_subset};
use crate::translate::{Unsupported, check_join_key, read_enum_ranks};

/// With more, a join needs every equality that PostgreSQL would hash.
const MAX_TESTED_PAIRS_PER_ROW: f64 = 10.0;

/// One way to build a join relation.
#[derive(Clone, Copy)]
pub struct JoinInputs {
    pub outer_rel: Rel,
    pub inner_rel: Rel,
    pub kind: JoinKind,
    pub restrict_list: *mut List,
}

impl JoinInputs {
    /// PostgreSQL also tries each of the other join types as one of these.
    pub fn convert_join_type(join_type: JoinType::Type) -> Option<JoinKind> {
        match join_type {
            JoinType::JOIN_INNER => Some(JoinKind::Inner),
            JoinType::JOIN_LEFT => Some(JoinKind::Left),
            JoinType::JOIN_FULL => Some(JoinKind::Full),
            JoinType::JOIN_SEMI => Some(JoinKind::Semi),
            JoinType::JOIN_ANTI => Some(JoinKind::Anti),
            _ => None,
        }
    }
}

/// Describes `rel` by the first pair of inputs that scan nodes can join. If each leaves a smaller join
/// to PostgreSQL, it chooses the pair that leaves the least work.
pub fn describe_join(root: Root, rel: Rel) -> Result<Description, Unsupported> {
    let pairs = read_state(rel, |state| state.join_inputs.clone()).unwrap_or_default();
    let (mut first_reason, mut candidates) = (None, Vec::new());
    for inputs in &pairs {
        match describe_pair(root, rel, inputs) {
            Ok(join) if list_local_origins(&join.source).any(LocalOrigin::is_join) => {
                candidates.push(join)
            }
            Ok(description) => return Ok(description),
            Err(reason) => _ = first_reason.get_or_insert(reason),
        }
    }
    let get_cost = |join: &Description| estimate_local_cost(&join.source).to_bits();
    if let Some(description) = candidates.into_iter().min_by_key(get_cost) {
        return Ok(description);
    }
    let reason = first_reason.unwrap_or(Unsupported::new("this kind of join"));
    add_join_note(rel, &reason);
    Err(reason)
}

fn describe_pair(root: Root, rel: Rel, inputs: &JoinInputs) -> Result<Description, Unsupported> {
    for list in [
        inputs.restrict_list,
        inputs.inner_rel.read().baserestrictinfo,
    ] {
        // SAFETY: Both lists hold `RestrictInfo` nodes.
        reject_volatile_functions(root, unsafe { read_list(list) }.into_iter().map(get_clause))?;
    }
    let mut probe = describe_join_input(root, inputs.outer_rel)?;
    if is_lateral_subquery(inputs.inner_rel) {
        // SAFETY: Every relation has a target, which lists expressions.
        let columns = unsafe { read_expressions((*inputs.inner_rel.read().reltarget).exprs) };
        // As a join, the subquery has further columns, and can lack its only row.
        if columns
            .iter()
            .filter_map(|node| node.downcast::<pg_sys::Var>())
            .any(|var| var.varattno == 0)
        {
            return Err(Unsupported::new("the whole row of a lateral subquery"));
        }
        return describe_lateral_join(root, rel, inputs, probe);
    } else if let Some(expansion) = find_expansion(root, inputs.inner_rel) {
        return describe_unnest(root, rel, inputs, probe, expansion);
    }
    let mut build = describe_join_input(root, inputs.inner_rel)?;
    if let (Input::Local(_), Input::Local(_)) = (&probe.input, &build.input) {
        // PostgreSQL also computes their join.
        describe_input(root, inputs.outer_rel)?;
    }
    // SAFETY: The list holds `RestrictInfo` nodes.
    let restrictions = unsafe { list_sorted_conditions(root, inputs.restrict_list) };
    let mut clauses = Vec::from_iter(restrictions.iter().copied().map(get_clause));
    for (clause, &restriction) in clauses.iter_mut().zip(&restrictions) {
        let decides_match = match inputs.kind {
            JoinKind::Inner | JoinKind::Full => false,
            kind => kind == JoinKind::Semi || !is_where_condition(rel, restriction),
        };
        if decides_match && clause.contains(is_subplan) {
            *clause = lower_match_subplans(root, [&mut probe, &mut build], *clause)?;
        }
    }
    let (probe_indexes, build_indexes) = (probe.list_range_indexes(), build.list_range_indexes());
    let range_indexes = [&probe_indexes[..], &build_indexes].concat();
    let is_key = |condition: &Condition| {
        (condition.find_probe_operand(&probe_indexes, &build_indexes)).is_some()
    };
    let (mut conditions, mut filters) = (Vec::new(), Vec::new());
    // Only in a filter can an uncorrelated subquery become a join, and share a CTE with the inputs.
    let may_read_shared_cte = |condition: &Condition| {
        condition
            .clause
            .contains_parameter(&super::list_init_plan_parameters(root))
            && [&probe, &build]
                .iter()
                .any(|input| !input.list_shared_ctes().is_empty())
    };
    for (&restriction, clause) in restrictions.iter().zip(clauses) {
        if !is_subset(&clause.list_range_indexes(), &range_indexes) {
            return Err(Unsupported::new(
                "a column of a semi join's inner side above the join",
            ));
        }
        // The policy `a = f()` and the condition `a = 1` become `a = 1` for the table and `f() = 1`
        // for the join. The second must be tested before the table is read.
        if restriction.read().pseudoconstant && is_policy(root, restriction) {
            return Err(Unsupported::new(
                "a row security policy that precedes a join",
            ));
        }
        let condition =
            super::replace_placeholders(root, &[&probe, &build], clause).and_then(|clause| {
                let count_distinct = |operand| estimate_distinct_count(root, operand);
                build_condition(clause, get_selectivity(root, restriction), count_distinct)
            });
        match inputs.kind {
            // Like PostgreSQL's hash join, this tests the keys first.
            JoinKind::Inner => match condition {
                Ok(condition)
                    if is_key(&condition)
                        || (filters.is_empty() && !may_read_shared_cte(&condition)) =>
                {
                    conditions.push(condition)
                }
                _ => filters.push(restriction),
            },
            JoinKind::Semi => conditions.push(condition?),
            _ if is_where_condition(rel, restriction) => filters.push(restriction),
            _ => conditions.push(condition?),
        }
    }
    // Constant folding has then removed the keys, so scan nodes would test all pairs of rows.
    let is_never_true = |condition: &Condition| {
        (condition.clause.downcast::<pg_sys::Const>())
            .is_some_and(|constant| constant.constisnull || constant.constvalue.value() == 0)
    };
    if conditions.iter().any(is_never_true) {
        return Err(Unsupported::new("a join condition that is never true"));
    }
    for index in 0..conditions.len() {
        if let Some(key) = derive_null_safe_key(root, &conditions[index]).filter(is_key) {
            conditions[index].selectivity = 1.0;
            conditions.push(key);
        }
    }
    let has_key = conditions.iter().any(is_key);
    let key_selectivity: f64 = (conditions.iter().filter(|condition| is_key(condition)))
        .map(|condition| condition.selectivity)
        .product();
    let has_selective_key =
        has_key && key_selectivity * inputs.inner_rel.read().rows <= MAX_TESTED_PAIRS_PER_ROW;
    let can_raise_error = conditions.iter().any(|condition| condition.can_raise_error);
    // An anti join that was a left join can still output the build side's columns, as NULL.
    // SAFETY: Every relation has a target, which lists expressions.
    let outputs = unsafe { read_expressions((*rel.read().reltarget).exprs) };
    if matches!(inputs.kind, JoinKind::Semi | JoinKind::Anti)
        && filters.is_empty()
        && (outputs.iter()).all(|node| is_subset(&node.list_range_indexes(), &probe_indexes))
        && let Some(extremes) = reduce_to_extremes(&probe, &build, &conditions, |key| {
            estimate_collision_rate(root, key)
        })
    {
        (build, conditions) = (extremes.build, extremes.conditions);
    }
    let mut description = Description::new(Source::join(inputs.kind, probe, build, conditions));
    for filter in filters {
        description.add_filter(root, filter, SubplanScope::Subplans);
    }
    // A condition that PostgreSQL evaluates may hide a row from one that raises an error.
    if let Some(residual) = description.residual_conditions.first()
        && (!has_key || can_raise_error || inputs.kind != JoinKind::Inner)
    {
        return Err(residual.reason.clone());
    }
    if !has_selective_key {
        // Testing all pairs with equal keys would be far slower than PostgreSQL's hash join.
        (restrictions.iter())
            .filter(|restriction| {
                restriction.read().can_join
                    && restriction.read().hashjoinoperator != pg_sys::InvalidOid
            })
            .try_for_each(|&restriction| check_join_key(get_clause(restriction)).map(drop))?;
    }
    Ok(description)
}

/// Joins the subqueries of the join condition `clause` to the input on which they all depend. Returns
/// the condition with their results.
fn lower_match_subplans(
    root: Root,
    inputs: [&mut Source; 2],
    clause: Expr,
) -> Result<Expr, Unsupported> {
    let clause = super::replace_placeholders(root, &[inputs[0], inputs[1]], clause)?;
    let subplans = clause.find_all(is_subplan).into_iter();
    let range_indexes = Vec::from_iter(subplans.flat_map(|node| node.list_range_indexes()));
    let input = (inputs.into_iter())
        .find(|input| is_subset(&range_indexes, &input.list_range_indexes()))
        .ok_or_else(|| Unsupported::new("a subquery that depends on both inputs of this join"))?;
    let lowered = lower_expression(root, input.clone(), clause)?;
    // PostgreSQL runs the subquery only for the pairs that pass the other conditions.
    let count_local_inputs = |source| list_local_origins(source).count();
    if lowered.can_raise_error && count_local_inputs(&lowered.source) > count_local_inputs(input) {
        return Err(Unsupported::new(
            "a subquery of a join condition with an input from PostgreSQL that can raise an error",
        ));
    }
    *input = lowered.source;
    Ok(lowered.expression)
}

/// For `a IS NOT DISTINCT FROM b`, returns `COALESCE(a, c) = COALESCE(b, c)` with a constant `c`.
/// That follows from `condition`, and a hash join can use it.
fn derive_null_safe_key(root: Root, condition: &Condition) -> Option<Condition> {
    let negation = (condition.clause.downcast::<pg_sys::BoolExpr>())
        .filter(|operation| operation.boolop == pg_sys::BoolExprType::NOT_EXPR)?;
    // SAFETY: The lists hold expressions, and a `DistinctExpr` has the layout of an `OpExpr`.
    let (test, operands) = unsafe {
        let test = Some(read_expressions(negation.args)[0])
            .filter(|node| node.get_tag() == pg_sys::NodeTag::T_DistinctExpr)?;
        let test = test.as_ptr::<pg_sys::OpExpr>().read();
        (test, read_expressions(test.args))
    };
    let type_oid = operands[0].get_base_type();
    let default = match type_oid {
        _ if type_oid != operands[1].get_base_type() => None,
        pg_sys::TEXTOID => "".into_datum(),
        pg_sys::NUMERICOID => pgrx::AnyNumeric::from(0).into_datum(),
        pg_sys::UUIDOID => pgrx::Uuid::from_bytes([0; 16]).into_datum(),
        // SAFETY: The type exists.
        _ => unsafe { pg_sys::get_typbyval(type_oid) }.then(|| 0.into()),
    }?;
    // SAFETY: Each datum has the type of the operands. Zero is no value of an enum.
    let default = unsafe {
        match pg_sys::type_is_enum(type_oid) {
            true => build_constant(
                operands[0],
                Some(read_enum_ranks(type_oid).first()?.0.into()),
            ),
            false => build_constant(operands[0], Some(default)),
        }
    };
    let keys = [0, 1].map(|side| build_coalesce(operands[side], default));
    let count_distinct = |key| estimate_distinct_count(root, operands[usize::from(key == keys[1])]);
    let clause = build_comparison(test.opno, keys, test.inputcollid);
    build_condition(clause, condition.selectivity, count_distinct).ok()
}

pub fn describe_condition(
    root: Root,
    condition: Pointer<RestrictInfo>,
) -> Result<Condition, Unsupported> {
    let count_distinct = |operand| estimate_distinct_count(root, operand);
    build_condition(
        get_clause(condition),
        get_selectivity(root, condition),
        count_distinct,
    )
}

/// `RINFO_IS_PUSHED_DOWN`: whether `condition` filters the output of the outer join `rel`.
pub fn is_where_condition(rel: Rel, condition: Pointer<RestrictInfo>) -> bool {
    // SAFETY: The fields are sets of relations.
    condition.read().is_pushed_down
        || !unsafe { pg_sys::bms_is_subset(condition.read().required_relids, rel.read().relids) }
}
