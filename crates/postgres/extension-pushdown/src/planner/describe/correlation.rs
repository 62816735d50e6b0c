//! Moves the conditions of a subquery that refer to the outer row into a join.

use std::rc::Rc;

use lakeshared_plan::JoinKind;
use pgrx::pg_sys::{self, SubPlan};

use super::condition::is_converted_by_time_zone;
use super::extremes::{Extremes, estimate_collision_rate, reduce_to_extremes};
use super::outer_rows::describe_outer_rows;
use super::query::{describe_query_source, finish_query, list_init_plan_parameters};
use super::subplan::{Lowered, allocate_range_index};
use super::window::{add_limit_window, partition_windows};
use super::{build_condition, build_subquery_source, estimate_distinct_count};
use crate::fragment::Fragment;
use crate::node_builders::{build_comparison, build_null_boolean, build_var};
use crate::nodes::{Expr, insert_unique, read_expressions, read_integers};
use crate::planner::Root;
use crate::source::{Condition, Input, Source, SubquerySource, build_column_names};
use crate::translate::Unsupported;

/// Describes the `FROM` and `WHERE` clauses of `subroot`, which runs as `plan` for each row of `outer`.
/// Returns them without their correlated conditions, and those.
pub fn describe_inner_rows(
    subroot: Root,
    plan: &mut SubPlan,
    outer: &Source,
) -> Result<(Source, Vec<Condition>), Unsupported> {
    match describe_query_source(subroot) {
        Ok(mut source) => {
            // SAFETY: The list holds parameter IDs.
            let parameter_ids = unsafe { read_integers(plan.parParam) };
            let conditions = remove_correlated_conditions(&mut source, &parameter_ids);
            Ok((source, conditions))
        }
        Err(reason) => describe_outer_rows(subroot, plan, outer).ok_or(reason),
    }
}

/// Removes and returns the conditions that contain one of `parameter_ids`, except those whose rows
/// do not reach the output of `source` directly. A policy stays, since other expressions follow it.
fn remove_correlated_conditions(source: &mut Source, parameter_ids: &[i32]) -> Vec<Condition> {
    let is_correlated = |condition: &mut Condition| {
        !condition.is_policy && condition.clause.contains_parameter(parameter_ids)
    };
    let mut conditions = Vec::new();
    if let Input::Join(join) = &mut source.input {
        let join = Rc::make_mut(join);
        if join.kind != JoinKind::Full {
            conditions.extend(remove_correlated_conditions(&mut join.probe, parameter_ids));
        }
        if join.kind == JoinKind::Inner {
            conditions.extend(remove_correlated_conditions(&mut join.build, parameter_ids));
            conditions.extend(join.conditions.extract_if(.., is_correlated));
        } else if matches!(join.kind, JoinKind::Semi | JoinKind::Anti | JoinKind::Left)
            && !conditions.is_empty()
        {
            let mut build = join.build.clone();
            let keys: Option<Vec<_>> = (remove_correlated_conditions(&mut build, parameter_ids)
                .iter())
            .map(|inner| {
                conditions
                    .iter()
                    .find_map(|outer| derive_join_key([outer, inner]))
            })
            .collect();
            if let Some(keys) = keys {
                join.build = build;
                join.conditions.extend(keys);
            }
        }
    }
    let predicate_count = source.predicates.len();
    conditions.extend(source.predicates.extract_if(.., is_correlated));
    if let (Input::Table(table), true) = (&source.input, source.predicates.len() < predicate_count)
    {
        let selectivities = source
            .predicates
            .iter()
            .map(|predicate| predicate.selectivity);
        source.row_count = (table.tuple_count * selectivities.product::<f64>()).max(1.0);
    }
    conditions
}

/// From `a.x = $1` and `b.x = $1`, returns the join condition `a.x = b.x`, which PostgreSQL has dropped.
fn derive_join_key(conditions: [&Condition; 2]) -> Option<Condition> {
    let split_equality = |condition: &Condition| {
        let operation = condition.clause.downcast::<pg_sys::OpExpr>()?;
        let mut operands = condition.clause.get_operands()?;
        operands.sort_by_key(|operand| operand.list_vars().is_empty());
        let [column, value] = operands;
        (column.get_base_type() == value.get_base_type())
            .then_some((column, (operation.opno, operation.inputcollid, value)))
    };
    let [(left, comparison), (right, other)] = [
        split_equality(conditions[0])?,
        split_equality(conditions[1])?,
    ];
    let clause = build_comparison(comparison.0, [left, right], comparison.1);
    let count_distinct = |operand| 1.0 / conditions[usize::from(operand == right)].selectivity;
    (comparison == other)
        .then(|| build_condition(clause, 1.0, count_distinct).ok())?
        .filter(|condition| condition.key_operands.is_some() && !condition.can_raise_error)
}

/// A subplan of `root`, without its correlated conditions.
pub struct Subquery {
    pub root: Root,
    pub subroot: Root,
    pub plan: SubPlan,
    pub fragment: Fragment,
    /// The correlated conditions, in the columns and parameters of `subroot`.
    pub conditions: Vec<Condition>,
}

pub struct SubqueryJoin {
    kind: JoinKind,
    pub build: Source,
    pub conditions: Vec<Condition>,
    range_index: i32,
    /// The outputs of the subquery, followed by the values that `conditions` need.
    pub columns: Vec<Expr>,
}

impl Subquery {
    fn list_parameter_ids(&self) -> Vec<i32> {
        // SAFETY: The list holds parameter IDs.
        unsafe { read_integers(self.plan.parParam) }
    }

    /// If `clause` compares an expression of the inner row with one of the outer row, returns them.
    /// Distinct values of the former must stay distinct in the comparison, since it becomes a group key.
    fn split_comparison(&self, clause: Expr) -> Option<[Expr; 2]> {
        let [left, right] = clause.get_operands()?;
        let parameter_ids = self.list_parameter_ids();
        [[left, right], [right, left]]
            .into_iter()
            .find(|[inner, outer]| {
                !inner.contains_parameter(&parameter_ids)
                    && !inner.list_vars().is_empty()
                    && outer.list_vars().is_empty()
                    && !is_converted_by_time_zone(*inner, *outer)
            })
    }

    /// Rewrites an expression of the subquery for the outer level. `replacements` must cover all
    /// columns and aggregates.
    pub fn move_outside(
        &self,
        node: Expr,
        mut replacements: Vec<(Expr, Expr)>,
    ) -> Result<Expr, Unsupported> {
        if node.contains_parameter(&list_init_plan_parameters(self.subroot)) {
            return Err(Unsupported::new(
                "this position of a subquery in another subquery",
            ));
        }
        // SAFETY: The subplan has an expression for each parameter.
        let arguments = unsafe { read_expressions(self.plan.args) };
        replacements.extend(bind_parameters(
            node,
            &self.list_parameter_ids(),
            &arguments,
        ));
        Ok(node.substitute(&replacements))
    }

    /// PostgreSQL derives `b.x = $1` from `a.x = $1 AND a.x = b.x`, and drops the join condition.
    fn restore_join_conditions(&self, source: &mut Source) {
        let comparisons: Vec<_> = (self.conditions.iter())
            .filter_map(|condition| {
                let operation = condition.clause.downcast::<pg_sys::OpExpr>()?;
                Some((operation, self.split_comparison(condition.clause)?))
            })
            .collect();
        let count_distinct = |operand| estimate_distinct_count(self.subroot, operand);
        for (index, (operation, [inner, outer])) in comparisons.iter().enumerate() {
            let join_condition = (comparisons[..index].iter())
                .find(|(other, [other_inner, other_outer])| {
                    (other.opno, other.inputcollid) == (operation.opno, operation.inputcollid)
                        && other_outer == outer
                        && other_inner.get_base_type() == inner.get_base_type()
                })
                .map(|(_, [other_inner, _])| {
                    build_comparison(
                        operation.opno,
                        [*other_inner, *inner],
                        operation.inputcollid,
                    )
                })
                .and_then(|clause| build_condition(clause, 1.0, count_distinct).ok())
                .filter(|condition| condition.key_operands.is_some() && !condition.can_raise_error);
            source.predicates.extend(join_condition);
        }
    }

    /// Returns the inner expressions that the join needs to evaluate `clause`.
    fn list_inner_values(&self, clause: Expr) -> Vec<Expr> {
        match self.split_comparison(clause) {
            // Without grouping, a join evaluates an expression for fewer rows than the subquery.
            Some([inner, _]) if self.combines_rows() => vec![inner],
            _ => clause.list_vars(),
        }
    }

    /// `tests` are further conditions, in the outer level's columns and the subplan's results.
    pub fn build_join(&self, kind: JoinKind, tests: &[Expr]) -> Result<SubqueryJoin, Unsupported> {
        self.build_join_at(kind, tests, allocate_range_index())
    }

    /// Returns whether a result depends on all inner rows that match the outer row.
    pub fn combines_rows(&self) -> bool {
        let fragment = &self.fragment;
        fragment.grouping.is_some() || fragment.top_n.is_some() || !fragment.windows.is_empty()
    }

    pub fn build_join_at(
        &self,
        kind: JoinKind,
        tests: &[Expr],
        range_index: i32,
    ) -> Result<SubqueryJoin, Unsupported> {
        let mut fragment = self.fragment.clone();
        if fragment
            .top_n
            .take_if(|_| !self.conditions.is_empty())
            .is_some()
        {
            add_limit_window(self.subroot, &mut fragment, true)?;
        }
        self.restore_join_conditions(&mut fragment.source);
        let mut inner_values = Vec::new();
        for value in
            (self.conditions.iter()).flat_map(|condition| self.list_inner_values(condition.clause))
        {
            insert_unique(&mut inner_values, value);
        }
        let output_count = fragment.outputs.len();
        fragment.outputs.extend(&inner_values);
        if let Some(grouping) = &mut fragment.grouping {
            grouping.keys.extend(&inner_values);
        }
        partition_windows(self.subroot, &mut fragment, &inner_values);
        let fragment = finish_query(self.subroot, fragment, &self.list_parameter_ids())?;
        let columns: Vec<_> = (fragment.outputs.iter().enumerate())
            .map(|(index, &output)| build_var(range_index, index, output))
            .collect();
        let count_distinct = |operand| match columns.iter().position(|&column| column == operand) {
            Some(index) => estimate_distinct_count(self.subroot, fragment.outputs[index]),
            None => estimate_distinct_count(self.root, operand),
        };
        let mut conditions = Vec::new();
        for condition in &self.conditions {
            let replacements = inner_values
                .iter()
                .copied()
                .zip(columns[output_count..].iter().copied());
            let clause = self.move_outside(condition.clause, replacements.collect())?;
            conditions.push(build_condition(
                clause,
                condition.selectivity,
                count_distinct,
            )?);
        }
        // SAFETY: The list has a parameter ID for each result column.
        let result_ids = unsafe { read_integers(self.plan.paramIds) };
        for &test in tests {
            let clause = test.substitute(&bind_parameters(test, &result_ids, &columns));
            conditions.push(build_condition(
                clause,
                pg_sys::DEFAULT_INEQ_SEL,
                count_distinct,
            )?);
        }
        let join = SubqueryJoin {
            kind,
            build: self.build_source(fragment, range_index, kind),
            conditions,
            range_index,
            columns,
        };
        let is_group_key = |condition: &Condition| condition.key_operands.is_some();
        let are_keys = join.conditions[..self.conditions.len()]
            .iter()
            .all(is_group_key)
            && (self.conditions.iter())
                .all(|condition| self.split_comparison(condition.clause).is_some());
        if self.combines_rows() && !are_keys {
            return Err(Unsupported::new(
                "an aggregate subquery that is correlated by more than equalities",
            ));
        }
        Ok(join)
    }

    fn build_source(&self, fragment: Fragment, range_index: i32, kind: JoinKind) -> Source {
        let mut row_count = fragment.source.row_count;
        if let Some(grouping) = &fragment.grouping {
            let counts = grouping
                .keys
                .iter()
                .map(|&key| estimate_distinct_count(self.subroot, key));
            row_count = row_count.min(counts.product());
        }
        let names = build_column_names("column", fragment.outputs.len()).into_iter();
        let mark_name = (kind != JoinKind::Left).then(|| c"mark".to_owned());
        let subquery = SubquerySource {
            range_index,
            alias: format!("subplan_{}", self.plan.plan_id),
            column_names: names.chain(mark_name).collect(),
            branches: vec![fragment],
        };
        build_subquery_source(subquery, row_count)
    }
}

/// Pairs each parameter of `node` that is in `parameter_ids` with the value at the same index.
pub fn bind_parameters(node: Expr, parameter_ids: &[i32], values: &[Expr]) -> Vec<(Expr, Expr)> {
    let find_value = |node: Expr| {
        let id = node.get_executor_parameter_id()?;
        Some((
            node,
            values[parameter_ids.iter().position(|&other| other == id)?],
        ))
    };
    let parameters = node.find_all(|node| find_value(node).is_some());
    parameters.into_iter().filter_map(find_value).collect()
}

impl SubqueryJoin {
    pub fn get_mark(&self) -> Expr {
        build_var(self.range_index, self.columns.len(), build_null_boolean())
    }

    /// Returns an equivalent mark join with fewer build rows, if there is one, and else this one.
    pub fn reduce_build_side(self, subquery: &Subquery, probe: &Source) -> SubqueryJoin {
        let estimate_rate = |key| match self.columns.iter().position(|&column| column == key) {
            Some(index) => estimate_collision_rate(
                subquery.subroot,
                self.build.list_branches()[0].outputs[index],
            ),
            None => estimate_collision_rate(subquery.root, key),
        };
        match reduce_to_extremes(probe, &self.build, &self.conditions, estimate_rate) {
            Some(Extremes {
                build,
                conditions,
                range_index,
                columns,
            }) => SubqueryJoin {
                build,
                conditions,
                range_index,
                columns,
                ..self
            },
            None => self,
        }
    }

    pub fn has_only_keys(&self, probe: &Source) -> bool {
        let probe_indexes = probe.list_range_indexes();
        (self.conditions.iter()).all(|condition| {
            condition
                .find_probe_operand(&probe_indexes, &[self.range_index])
                .is_some()
        })
    }

    /// `expression` stands for the subplan above the join.
    pub fn attach(self, probe: Source, expression: Expr) -> Lowered {
        Lowered {
            can_raise_error: self
                .conditions
                .iter()
                .any(|condition| condition.can_raise_error),
            source: Source::join(self.kind, probe, self.build, self.conditions),
            expression,
        }
    }
}
