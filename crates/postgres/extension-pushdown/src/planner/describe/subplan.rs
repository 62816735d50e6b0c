//! Subqueries in expressions, as joins.
//!
//! The conditions of a subquery that refer to the outer row become join conditions. A scalar
//! aggregate is grouped by the inner sides of those conditions. The join neither adds nor removes
//! an outer row, so the expression keeps its position, with columns in place of the subquery.

use std::cell::Cell;

use lakeshared_plan::JoinKind;
use pgrx::pg_sys::{self, BoolExprType, NodeTag, SubLinkType, SubPlan};

use super::correlation::{Subquery, SubqueryJoin, describe_inner_rows};
use super::local::{describe_local_query, list_local_origins};
use super::outer_values::{decorrelate_subquery, ignores_representation};
use super::query::{describe_query_clauses, find_top_relation};
use super::subquery::has_one_result;
use crate::fragment::Fragment;
use crate::node_builders::{
    build_count_or_zero, build_logical_operator, build_null_boolean, build_null_test,
};
use crate::nodes::{Expr, Pointer, read_expressions, read_integers, read_list};
use crate::order_sensitivity::is_extreme;
use crate::planner::Root;
use crate::planner::replan::is_single_row;
use crate::source::Source;
use crate::translate::{Unsupported, has_impure_call};

/// The range indexes of subqueries that are in no range table start here.
const FIRST_SYNTHETIC_RANGE_INDEX: i32 = 1 << 30;

thread_local! {
    static LAST_SYNTHETIC_RANGE_INDEX: Cell<i32> = const { Cell::new(0) };
}

/// Which subqueries of an expression become joins.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SubplanScope {
    None,
    /// Those that PostgreSQL evaluates for each row. The others are run-time constants.
    Subplans,
    /// Also the uncorrelated scalar subqueries, where possible.
    InitPlans,
}

pub struct Lowered {
    pub source: Source,
    /// The expression, over the columns of `source`.
    pub expression: Expr,
    /// Whether a join can raise an error because of an outer row.
    pub can_raise_error: bool,
}

pub fn allocate_range_index() -> i32 {
    let index =
        LAST_SYNTHETIC_RANGE_INDEX.get().wrapping_add(1) & i32::MAX | FIRST_SYNTHETIC_RANGE_INDEX;
    LAST_SYNTHETIC_RANGE_INDEX.set(index);
    index
}

pub fn is_synthetic_range_index(range_index: i32) -> bool {
    range_index >= FIRST_SYNTHETIC_RANGE_INDEX
        || range_index == crate::source::SET_OPERATION_RANGE_INDEX
}

pub fn is_subplan(node: Expr) -> bool {
    matches!(
        node.get_tag(),
        NodeTag::T_SubPlan | NodeTag::T_AlternativeSubPlan
    )
}

pub fn get_subplan_root(root: Root, plan_id: i32) -> Root {
    // SAFETY: The list has the planner state of each subplan.
    unsafe { Pointer::new(pg_sys::list_nth((*root.read().glob).subroots, plan_id - 1).cast()) }
}

/// Returns the subplan that `node` is, or whose result it is.
fn find_subplan(root: Root, node: Expr, scope: SubplanScope) -> Option<SubPlan> {
    // SAFETY: The lists hold subplans and their parameter IDs.
    unsafe {
        if let Some(alternatives) = node.downcast::<pg_sys::AlternativeSubPlan>() {
            return Some(read_list(alternatives.subplans)[0].read());
        }
        match node.get_executor_parameter_id() {
            Some(id) if scope == SubplanScope::InitPlans => {
                (read_list::<SubPlan>(root.read().init_plans).into_iter())
                    .map(Pointer::read)
                    .find(|plan| {
                        plan.subLinkType == SubLinkType::EXPR_SUBLINK
                            && read_integers(plan.setParam) == [id]
                    })
            }
            _ => node.downcast(),
        }
    }
}

/// Lowers the subplans of an expression that is evaluated for each row of `source`.
pub fn lower_expression(
    root: Root,
    source: Source,
    expression: Expr,
) -> Result<Lowered, Unsupported> {
    lower_subplans(root, source, expression, SubplanScope::Subplans)
}

pub fn lower_subplans(
    root: Root,
    source: Source,
    expression: Expr,
    scope: SubplanScope,
) -> Result<Lowered, Unsupported> {
    let expression = super::replace_placeholders(root, &[&source], expression)?;
    let mut lowered = Lowered {
        source,
        expression,
        can_raise_error: false,
    };
    let (mut replacements, mut has_fallible_input) = (Vec::new(), false);
    // An uncorrelated subquery that reads a CTE of `source` would compute it again in its own scan.
    let ctes = lowered.source.list_shared_ctes();
    let count_references = |source: &Source| {
        let references = source.list_shared_ctes().into_iter();
        references
            .filter(|cte| ctes.iter().any(|other| other.plan_id == cte.plan_id))
            .count()
    };
    let search_scope = match scope {
        SubplanScope::Subplans if !ctes.is_empty() => SubplanScope::InitPlans,
        _ => scope,
    };
    for node in expression.find_all(|node| find_subplan(root, node, search_scope).is_some()) {
        let is_optional = find_subplan(root, node, scope).is_none();
        let plan = find_subplan(root, node, search_scope).filter(|_| scope != SubplanScope::None);
        let plan =
            plan.ok_or_else(|| Unsupported::new("a subquery that runs for only a few rows"))?;
        let is_compared = ignores_representation(expression, node);
        match lower_subplan(root, plan, lowered.source.clone(), is_compared) {
            Ok(step)
                if is_optional
                    && count_references(&step.source) == count_references(&lowered.source) => {}
            // The join needs such a value even if no row selects the subquery's operand.
            Ok(step)
                if is_conditional_operand(expression, node)
                    && count_impure_constants(&step.source)
                        > count_impure_constants(&lowered.source) =>
            {
                if is_subplan(node) {
                    return Err(Unsupported::new(
                        "a conditional subquery with a function that PostgreSQL evaluates",
                    ));
                }
            }
            Ok(step) => {
                has_fallible_input |=
                    count_fallible_inputs(&step.source) > count_fallible_inputs(&lowered.source);
                lowered.source = step.source;
                lowered.can_raise_error |= step.can_raise_error || has_fallible_input;
                replacements.push((node, step.expression));
            }
            Err(reason) if is_subplan(node) => return Err(reason),
            Err(_) => {}
        }
    }
    if replacements.is_empty() {
        return Ok(lowered);
    }
    // PostgreSQL computes a local input even if no row reaches its subquery.
    if has_fallible_input && expression.contains(skips_operands) {
        return Err(Unsupported::new(
            "a conditional subquery with an input from PostgreSQL that can raise an error",
        ));
    }
    lowered.expression = expression.substitute(&replacements);
    Ok(lowered)
}

/// PostgreSQL computes a local input before the scan, so scan nodes cannot mask its error.
fn count_fallible_inputs(source: &Source) -> usize {
    list_local_origins(source)
        .filter(|origin| origin.can_raise_error)
        .count()
}

fn count_impure_constants(source: &Source) -> usize {
    let branches = source.list_branches().into_iter();
    (source.list_own_conditions().into_iter())
        .flat_map(|condition| condition.clause.find_all(Expr::is_runtime_constant))
        .chain(branches.flat_map(|branch| branch.runtime_constants.clone()))
        .filter(|&constant| has_impure_call(constant))
        .count()
}

/// Returns whether an evaluation of `expression` can skip `operand`. None skips its first operand.
fn is_conditional_operand(expression: Expr, operand: Expr) -> bool {
    let contains_operand = |node: Expr| node.contains(|other| other == operand);
    expression.contains(|node| match node.downcast::<pg_sys::Aggref>() {
        Some(call) => !call.aggfilter.is_null() && contains_operand(node),
        None if skips_operands(node) => {
            let operands = match node.list_children()[..] {
                [list] if list.get_tag() == NodeTag::T_List => list.list_children(),
                ref children => children.to_vec(),
            };
            operands.into_iter().skip(1).any(contains_operand)
        }
        None => false,
    })
}

fn skips_operands(node: Expr) -> bool {
    match node.downcast::<pg_sys::BoolExpr>() {
        Some(operation) => operation.boolop != BoolExprType::NOT_EXPR,
        None => matches!(
            node.get_tag(),
            NodeTag::T_CaseExpr | NodeTag::T_CoalesceExpr | NodeTag::T_Aggref
        ),
    }
}

/// Returns whether all evaluations of the scalar subquery `fragment` return one value. With
/// `is_compared`, an extreme can have any of its representations, such as 1.0 and 1.00.
fn has_one_value(fragment: &Fragment, is_compared: bool) -> bool {
    let mut fragment = fragment.clone();
    if let (Some(grouping), true) = (&mut fragment.grouping, is_compared)
        && grouping.conditions.is_empty()
        && is_extreme(fragment.outputs[0])
    {
        grouping.aggregates.clear();
    }
    has_one_result(&fragment)
}

/// `is_compared` tells whether equal results of `plan` have the same effect.
fn lower_subplan(
    root: Root,
    mut plan: SubPlan,
    source: Source,
    is_compared: bool,
) -> Result<Lowered, Unsupported> {
    let subroot = get_subplan_root(root, plan.plan_id);
    // SAFETY: The list holds parameter IDs.
    let parameter_ids = unsafe { read_integers(plan.parParam) };
    let inner_rows = describe_inner_rows(subroot, &mut plan, &source);
    let description = inner_rows.and_then(|(inner_source, conditions)| {
        Ok((
            describe_query_clauses(subroot, inner_source, !conditions.is_empty())?,
            conditions,
        ))
    });
    let (fragment, conditions) = description.or_else(|reason| {
        let is_list = parameter_ids.is_empty() && plan.subLinkType != SubLinkType::EXPR_SUBLINK;
        let fragment = is_list.then(|| describe_local_query(subroot)).flatten();
        Ok((fragment.ok_or(reason)?, Vec::new()))
    })?;
    // Another use of an InitPlan's result can read PostgreSQL's own evaluation.
    if !plan.setParam.is_null() && !has_one_value(&fragment, is_compared) {
        return Err(Unsupported::new(
            "a subquery whose result can differ between evaluations",
        ));
    }
    // An aggregation without keys, or with an empty grouping set, has a row even without input.
    let has_default_row = (fragment.grouping.as_ref())
        .is_some_and(|grouping| grouping.keys.is_empty() || !grouping.sets.is_empty());
    let subquery = Subquery {
        root,
        subroot,
        plan,
        fragment,
        conditions,
    };
    match plan.subLinkType {
        SubLinkType::EXPR_SUBLINK if has_default_row => lower_aggregate(subquery, source),
        SubLinkType::EXPR_SUBLINK => lower_lookup(subquery, source),
        _ if has_default_row && !parameter_ids.is_empty() => Err(Unsupported::new(
            "a correlated EXISTS or IN with aggregation and no GROUP BY",
        )),
        SubLinkType::EXISTS_SUBLINK => add_mark(&subquery, source, &[]),
        SubLinkType::ANY_SUBLINK | SubLinkType::ALL_SUBLINK => lower_quantifier(subquery, source),
        _ => Err(Unsupported::new(
            "a subquery that returns an array or a row",
        )),
    }
}

/// The expression tells whether a row of `subquery` satisfies `tests`.
fn add_mark(subquery: &Subquery, source: Source, tests: &[Expr]) -> Result<Lowered, Unsupported> {
    let join = subquery
        .build_join(JoinKind::Mark, tests)?
        .reduce_build_side(subquery, &source);
    let mark = join.get_mark();
    Ok(join.attach(source, mark))
}

fn build_left_join(subquery: &mut Subquery, outer: &Source) -> Result<SubqueryJoin, Unsupported> {
    decorrelate_subquery(subquery, outer, |subquery| {
        subquery.build_join(JoinKind::Left, &[])
    })
}

/// An outer row without a group gets the aggregates of no rows: zero for `count`, and else NULL.
fn lower_aggregate(mut subquery: Subquery, source: Source) -> Result<Lowered, Unsupported> {
    let value = subquery.fragment.outputs[0];
    let aggregates = (subquery.fragment.grouping.as_ref())
        .filter(|grouping| {
            grouping.keys.is_empty() && grouping.sets.is_empty() && grouping.conditions.is_empty()
        })
        .filter(|_| subquery.fragment.top_n.is_none() && subquery.fragment.windows.is_empty())
        .ok_or_else(|| Unsupported::new("a scalar subquery with GROUP BY, HAVING or LIMIT"))?
        .aggregates
        .clone();
    subquery.fragment.outputs = aggregates.clone();
    let join = build_left_join(&mut subquery, &source)?;
    let replace_aggregate = |(&aggregate, &column): (&Expr, &Expr)| match is_count(aggregate) {
        true => (aggregate, build_count_or_zero(column)),
        false => (aggregate, column),
    };
    let replacements = aggregates
        .iter()
        .zip(&join.columns)
        .map(replace_aggregate)
        .collect();
    let expression = subquery.move_outside(value, replacements)?;
    Ok(join.attach(source, expression))
}

/// A unique index or `LIMIT 1` must rule out the error for a second row.
fn lower_lookup(mut subquery: Subquery, source: Source) -> Result<Lowered, Unsupported> {
    let subroot = subquery.subroot;
    let is_unique = find_top_relation(subroot).is_some_and(|rel| is_single_row(subroot, rel));
    // SAFETY: `parse` is the query, whose limit is null or an expression.
    let limit = unsafe {
        let query = &*subroot.read().parse;
        let has_limit = !query.limitCount.is_null()
            && query.limitOption == pg_sys::LimitOption::LIMIT_OPTION_COUNT;
        has_limit.then(|| Expr::new(query.limitCount))
    };
    if !is_unique && limit.and_then(super::window::read_integer) != Some(1) {
        return Err(Unsupported::new(
            "a scalar subquery without an aggregate or a unique key",
        ));
    }
    let join = build_left_join(&mut subquery, &source)?;
    let expression = join.columns[0];
    Ok(join.attach(source, expression))
}

/// `ANY` is true if the test is true for a row, else NULL if it is NULL for a row, and else false.
/// `ALL` is the negation of `ANY` of the negated test.
fn lower_quantifier(subquery: Subquery, source: Source) -> Result<Lowered, Unsupported> {
    let is_any = subquery.plan.subLinkType == SubLinkType::ANY_SUBLINK;
    let negate_for_all = |node| match is_any {
        true => node,
        false => build_logical_operator(BoolExprType::NOT_EXPR, &[node]),
    };
    // SAFETY: A quantified subplan has a test, which is a conjunction or one expression.
    let (test, true_tests) = unsafe {
        let test = Expr::new(subquery.plan.testexpr);
        let true_test = if is_any {
            test.as_ptr()
        } else {
            pg_sys::negate_clause(test.as_ptr())
        };
        pg_sys::fix_opfuncids(true_test);
        let tests = pg_sys::make_ands_implicit(true_test.cast());
        (test, read_expressions(tests))
    };
    // Where NULL and false have the same effect, the plain mark also allows a semi-join reduction.
    if is_any && subquery.plan.unknownEqFalse {
        return add_mark(&subquery, source, &true_tests);
    } else if is_any && subquery.conditions.is_empty() && true_tests.len() == 1 {
        let join = subquery.build_join(JoinKind::NullAwareMark, &true_tests)?;
        if join.has_only_keys(&source) {
            let mark = join.get_mark();
            return Ok(join.attach(source, mark));
        }
    }
    let has_true = add_mark(&subquery, source, &true_tests)?;
    let has_null = add_mark(&subquery, has_true.source, &[build_null_test(test)])?;
    let otherwise = build_logical_operator(
        BoolExprType::AND_EXPR,
        &[has_null.expression, build_null_boolean()],
    );
    let result = build_logical_operator(BoolExprType::OR_EXPR, &[has_true.expression, otherwise]);
    Ok(Lowered {
        expression: negate_for_all(result),
        ..has_null
    })
}

/// Tells whether `aggregate` is 0 over no rows. Every other pushed-down aggregate is NULL.
pub(super) fn is_count(aggregate: Expr) -> bool {
    let function_oid = aggregate
        .downcast::<pg_sys::Aggref>()
        .map(|call| call.aggfnoid.to_u32());
    matches!(
        function_oid,
        Some(pg_sys::F_COUNT_ | pg_sys::F_COUNT_ANY | pg_sys::F_REGR_COUNT)
    )
}
