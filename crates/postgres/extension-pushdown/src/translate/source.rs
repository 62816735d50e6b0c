//! Scans, subqueries, filters and joins.

use std::mem::take;

use lakeshared_plan::{DataType, ErrorFunction, Expression, JoinKind, Plan, pass_on_error};
use pgrx::pg_sys::{self, AttrNumber};

use super::comparison::{Operand, unify_operand_types};
use super::expression::{build_word, get_expression_type};
use super::padded_text::{build_length_error, get_padded_length};
use super::partial_aggregation::PARTIAL_RANGE_INDEX;
use super::postgres_function::is_varlena_type;
use super::semi_join::join_first_matches;
use super::system_columns::{ADDRESS_ATTRIBUTE, LEAF_INDEX_ATTRIBUTE, TABLE_OID_ATTRIBUTE};
use super::table::describe_table_scan;
use super::{
    ColumnId, ConstantValue, Translator, Unsupported, check_equality_operator, has_toast_blocks,
    list_columns,
};
use crate::fragment::Fragment;
use crate::nodes::{Expr, insert_unique};
use crate::source::{
    Condition, Input, JoinSource, LocalSource, Source, SubquerySource, TableSource,
};

/// Each partition gets a copy of the predicates, which lets it skip segments, up to this total size.
/// Beyond it the partitions share one filter, because no memory budget covers a plan.
const MAX_COPIED_PREDICATE_BYTES: usize = 1 << 20;

/// Checks that a hash join can use `clause`, and returns its operands.
pub fn check_join_key(clause: Expr) -> Result<[Expr; 2], Unsupported> {
    let (Some(operation), Some(operands)) =
        (clause.downcast::<pg_sys::OpExpr>(), clause.get_operands())
    else {
        return Err(Unsupported::new("a join without an equality condition"));
    };
    for operand in operands {
        check_equality_operator(operation.opno, operand, operation.inputcollid)?;
    }
    if get_padded_length(operands[0])? != get_padded_length(operands[1])? {
        return Err(build_length_error());
    }
    Ok(operands)
}

fn list_clauses<'a>(conditions: impl IntoIterator<Item = &'a Condition>) -> Vec<Expr> {
    (conditions.into_iter())
        .map(|condition| condition.clause)
        .collect()
}

impl Translator {
    /// Returns a plan that outputs at least those `required_columns` that belong to `source`, and
    /// sets `input_columns` to its output.
    pub(super) fn translate_source(
        &mut self,
        source: &Source,
        required_columns: &[ColumnId],
    ) -> Result<Plan, Unsupported> {
        let was_unreached = self.is_unreached;
        self.is_unreached |= self.unreached_inputs.contains(&std::ptr::from_ref(source));
        let plan = match source.partial_group_key {
            Some(key) => self.translate_partial_aggregation(source, key)?,
            None => self.translate_filtered_input(source, required_columns)?,
        };
        self.is_unreached = was_unreached;
        Ok(plan)
    }

    pub(super) fn translate_filtered_input(
        &mut self,
        source: &Source,
        required_columns: &[ColumnId],
    ) -> Result<Plan, Unsupported> {
        if let Some(plan) = self.translate_system_columns(source, required_columns)? {
            return Ok(plan);
        }
        let predicates = list_clauses(&source.predicates);
        let required_columns = add_columns(required_columns, &predicates);
        let plan = match &source.input {
            Input::Table(table) => {
                let mut conditions = source.predicates.clone();
                conditions.retain(|condition| {
                    !condition.is_prefilter || self.is_safe_prefilter(table, condition.clause)
                });
                return self.translate_table(table, &conditions, required_columns);
            }
            Input::Subquery(subquery) => self.translate_subquery(subquery, required_columns)?,
            Input::Local(input) => self.translate_local_input(input, &required_columns),
            Input::Join(join) => match self.translate_unnest(join, &required_columns)? {
                Some(plan) => plan,
                None => self.translate_join(join, &required_columns)?,
            },
            Input::Elements(_) => return Err(Unsupported::new("this join with unnest")),
        };
        // A column of a join or a subquery can have the error of the expression that computes it.
        Ok(build_filter(
            plan,
            self.translate_predicates(&source.predicates, |_| true)?,
        ))
    }

    /// A hidden row must not reach a constant that has failed, or a TOAST value that can be refused.
    fn is_safe_prefilter(&self, table: &TableSource, clause: Expr) -> bool {
        let Some(values) = &self.runtime_values else {
            return true;
        };
        let has_unknown_constant =
            (self.runtime_constants.iter().zip(values)).any(|(&constant, value)| {
                !matches!(value, ConstantValue::Known(_))
                    && clause.contains(|node| node == constant)
            });
        let may_read_toast = (clause.list_vars().iter())
            .any(|var| is_varlena_type(var.get_base_type()))
            && table.leaf_oids.iter().copied().any(has_toast_blocks);
        !(has_unknown_constant || may_read_toast)
    }

    /// No other condition may test a row for which a policy fails, since that row can be hidden.
    fn translate_predicates(
        &mut self,
        conditions: &[Condition],
        can_fail: impl Fn(&Expression) -> bool,
    ) -> Result<Vec<Expression>, Unsupported> {
        let mut predicates = self.translate_expressions(&list_clauses(conditions))?;
        for (predicate, condition) in predicates.iter_mut().zip(conditions) {
            if condition.is_policy && can_fail(predicate) {
                *predicate = ErrorFunction::Require.build_call(vec![predicate.clone()]);
            } else if condition.passes_on_error {
                *predicate = pass_on_error(predicate);
            }
        }
        Ok(predicates)
    }

    fn translate_table(
        &mut self,
        table: &TableSource,
        conditions: &[Condition],
        mut columns: Vec<ColumnId>,
    ) -> Result<Plan, Unsupported> {
        columns.retain(|column| column.range_index == table.range_index);
        let is_leaf_column = |column: &mut ColumnId| {
            [TABLE_OID_ATTRIBUTE, LEAF_INDEX_ATTRIBUTE].contains(&column.attribute_number)
        };
        let leaf_columns: Vec<_> = columns.extract_if(.., is_leaf_column).collect();
        columns.retain(|column| matches!(column.attribute_number, 1.. | ADDRESS_ATTRIBUTE));
        // Scan nodes share equal subplans, so the order must not depend on the rest of the query.
        columns.sort_by_key(|column| column.attribute_number);
        let attribute_numbers: Vec<_> = (columns.iter())
            .map(|column| column.attribute_number)
            .collect();
        self.input_columns = columns;
        let predicates = self.translate_predicates(conditions, Expression::can_fail)?;
        // The planner discards the plan, so it does not open the tables.
        let leaf_oids = match self.is_planning() {
            true => Vec::new(),
            false => self.prune_partitions(table, &list_clauses(conditions)),
        };
        let encode_predicates =
            || postcard::to_stdvec(&predicates).expect("a plan is serializable");
        let shares_filter = leaf_oids.len() > 1
            && encode_predicates().len() * leaf_oids.len() > MAX_COPIED_PREDICATE_BYTES;
        let (leaf_predicates, shared_predicates) =
            predicates.split_at(if shares_filter { 0 } else { predicates.len() });
        let mut inputs = Vec::new();
        for (&leaf_oid, leaf_index) in leaf_oids.iter().zip(0..) {
            let scan = describe_table_scan(table, leaf_oid, &attribute_numbers);
            let input = (self.own_writes).plan_scan(leaf_oid, scan, leaf_predicates)?;
            let constants = leaf_columns
                .iter()
                .map(|column| match column.attribute_number {
                    TABLE_OID_ATTRIBUTE => {
                        build_word(DataType::OpaqueWord, leaf_oid.to_u32().into())
                    }
                    _ => build_word(DataType::Int8, leaf_index),
                });
            inputs.push(match leaf_columns.is_empty() {
                true => input,
                false => input.add_projection(
                    (0..attribute_numbers.len())
                        .map(Expression::Column)
                        .chain(constants),
                ),
            });
        }
        self.input_columns.extend(leaf_columns);
        Ok(build_filter(
            build_append(inputs),
            shared_predicates.to_vec(),
        ))
    }

    fn translate_local_input(
        &mut self,
        input: &LocalSource,
        required_columns: &[ColumnId],
    ) -> Plan {
        let is_required = |&index: &usize| {
            let node = input.columns[index];
            node.get_tag() == pg_sys::NodeTag::T_Var
                && list_columns([&node])
                    .iter()
                    .any(|column| required_columns.contains(column))
        };
        let mut indexes: Vec<_> = (0..input.columns.len()).filter(is_required).collect();
        self.input_columns.clear();
        indexes.retain(|&index| {
            let column_count = self.input_columns.len();
            insert_unique(
                &mut self.input_columns,
                list_columns([&input.columns[index]])[0],
            ) == column_count
        });
        let rows = self
            .local_rows
            .get(&input.plan_id.get())
            .into_iter()
            .flatten();
        Plan::Values {
            types: indexes
                .iter()
                .map(|&index| get_expression_type(input.columns[index]))
                .collect(),
            rows: rows
                .map(|row| indexes.iter().map(|&index| row[index].clone()).collect())
                .collect(),
        }
    }

    fn translate_subquery(
        &mut self,
        subquery: &SubquerySource,
        mut columns: Vec<ColumnId>,
    ) -> Result<Plan, Unsupported> {
        let output_count = subquery.branches[0].outputs.len();
        columns.retain(|column| {
            column.range_index == subquery.range_index
                && column.attribute_number as usize <= output_count
        });
        let shared_columns = self.shared_ctes.extend_columns(subquery, &columns);
        let is_shared = shared_columns.is_some();
        let columns = shared_columns.unwrap_or(columns);
        let level_state = (
            take(&mut self.null_range_indexes),
            take(&mut self.partial_aggregation),
        );
        let inputs = (subquery.branches.iter())
            .map(|branch| self.translate_branch_query(branch, &columns))
            .collect::<Result<_, _>>()?;
        (self.null_range_indexes, self.partial_aggregation) = level_state;
        self.input_columns = columns;
        let plan = build_append(inputs);
        Ok(match is_shared {
            true => Plan::Shared(Box::new(plan)),
            false => plan,
        })
    }

    fn translate_branch_query(
        &mut self,
        branch: &Fragment,
        columns: &[ColumnId],
    ) -> Result<Plan, Unsupported> {
        let outputs: Vec<_> = (columns.iter())
            .map(|column| branch.outputs[column.attribute_number as usize - 1])
            .collect();
        let plan = self.translate_fragment(branch, &outputs)?;
        self.group_outputs.clear();
        self.null_range_indexes.clear();
        Ok(match (&branch.top_n, &plan) {
            (None, _) => plan,
            (_, Plan::TopN { .. }) => Plan::Project {
                input: Box::new(plan),
                expressions: (0..outputs.len()).map(Expression::Column).collect(),
            },
            _ => return Err(Unsupported::new("this limit in a subquery")),
        })
    }

    fn translate_join(
        &mut self,
        join: &JoinSource,
        required_columns: &[ColumnId],
    ) -> Result<Plan, Unsupported> {
        let (probe_indexes, build_indexes) = (
            join.probe.list_range_indexes(),
            join.build.list_range_indexes(),
        );
        let (mut key_nodes, mut other_clauses) = (Vec::new(), Vec::new());
        for condition in &join.conditions {
            let probe_index = condition.find_probe_operand(&probe_indexes, &build_indexes);
            match probe_index.zip(condition.clause.get_operands()) {
                Some((index, operands)) => key_nodes.push([operands[index], operands[1 - index]]),
                None => other_clauses.push(condition.clause),
            }
        }
        let output_columns = required_columns;
        let required_columns = add_columns(required_columns, &list_clauses(&join.conditions));

        // Above an anti join, the columns of its inner side are NULL, such as `ctid` for an `UPDATE`.
        let condition_columns = list_columns(&list_clauses(&join.conditions));
        let [probe_inputs, build_inputs] =
            [JoinKind::RightAnti, JoinKind::Anti].map(|kind| match join.kind == kind {
                true => &condition_columns,
                false => &required_columns,
            });
        let probe = self.translate_source(&join.probe, probe_inputs)?;
        let probe_keys = self.translate_key_operands(&key_nodes, 0)?;
        let probe_columns = take(&mut self.input_columns);

        let build = self.translate_source(&join.build, build_inputs)?;
        let build = self.retain_columns(build, build_inputs);
        let build_keys = self.translate_key_operands(&key_nodes, 1)?;
        let keys = (probe_keys.into_iter().zip(build_keys))
            .map(|(probe_key, build_key)| unify_operand_types(probe_key, build_key))
            .collect::<Result<_, _>>()?;

        let probe_column_count = probe_columns.len();
        self.input_columns.splice(0..0, probe_columns);
        let conditions = self.translate_expressions(&other_clauses)?;
        let (probe_columns, build_columns) = self.input_columns.split_at(probe_column_count);
        let inner_columns = match join.kind {
            JoinKind::Semi => build_columns,
            JoinKind::RightSemi => probe_columns,
            _ => &[],
        };
        if conditions.is_empty()
            && inner_columns
                .iter()
                .any(|column| column.attribute_number <= 0 && output_columns.contains(column))
        {
            let row_count = join.probe.row_count.min(join.build.row_count) as usize;
            let column_counts = [probe_columns.len(), build_columns.len()];
            return Ok(join_first_matches(
                join.kind,
                [probe, build],
                column_counts,
                keys,
                row_count,
            ));
        }
        self.select_join_outputs(join, probe_column_count);
        let plan = Plan::HashJoin {
            kind: join.kind,
            probe: Box::new(probe),
            build: Box::new(build),
            keys,
            conditions,
        };
        self.apply_default_outputs(plan, join)
    }

    /// Replaces the NULL values that `join` gives to a subquery with default outputs.
    fn apply_default_outputs(
        &mut self,
        plan: Plan,
        join: &JoinSource,
    ) -> Result<Plan, Unsupported> {
        let nullable_side = if join.kind == JoinKind::Right {
            &join.probe
        } else {
            &join.build
        };
        let subquery = match &nullable_side.input {
            Input::Subquery(subquery) if nullable_side.has_default_outputs() => subquery,
            _ => return Ok(plan),
        };
        let (branch, columns) = (&subquery.branches[0], self.input_columns.clone());
        let find_column = |number: usize| {
            let id = ColumnId {
                range_index: subquery.range_index,
                attribute_number: number as AttrNumber,
            };
            columns.iter().position(|&column| column == id)
        };
        // The last output is a join key, so it is NULL only without a match.
        let key_index = find_column(branch.outputs.len())
            .filter(|_| nullable_side.partial_group_key.is_none())
            .ok_or_else(|| Unsupported::new("this lateral join"))?;
        let is_matched = Expression::Column(key_index).test_not_null();
        let mut outputs: Vec<_> = (0..columns.len()).map(Expression::Column).collect();
        for (&default, number) in branch.default_outputs.iter().zip(1..) {
            if let Some(index) = find_column(number) {
                outputs[index] = Expression::Column(index)
                    .guard_with(is_matched.clone(), self.translate_expression(default)?);
            }
        }
        Ok(plan.add_projection(outputs))
    }

    /// Reduces `input_columns`, which has the columns of both sides, to the output of `join`.
    fn select_join_outputs(&mut self, join: &JoinSource, probe_column_count: usize) {
        match join.kind {
            JoinKind::Inner | JoinKind::Left | JoinKind::Right | JoinKind::Full => {}
            JoinKind::RightSemi | JoinKind::RightAnti => {
                self.input_columns.drain(..probe_column_count);
            }
            _ => self.input_columns.truncate(probe_column_count),
        }
        match (join.kind, &join.build.input) {
            (JoinKind::Anti, _) => {
                (self.null_range_indexes).extend(join.build.list_range_indexes())
            }
            (JoinKind::RightAnti, _) => {
                (self.null_range_indexes).extend(join.probe.list_range_indexes());
            }
            (JoinKind::Mark | JoinKind::NullAwareMark, Input::Subquery(subquery)) => {
                self.input_columns.push(ColumnId {
                    range_index: subquery.range_index,
                    attribute_number: subquery.column_names.len() as AttrNumber,
                });
            }
            _ => {}
        }
    }

    fn translate_key_operands(
        &mut self,
        key_nodes: &[[Expr; 2]],
        side_index: usize,
    ) -> Result<Vec<Operand>, Unsupported> {
        (key_nodes.iter())
            .map(|operands| self.translate_operand(operands[side_index]))
            .collect()
    }

    /// Removes the columns that only `input` itself needs, so that they are not broadcast.
    fn retain_columns(&mut self, input: Plan, required_columns: &[ColumnId]) -> Plan {
        let input_column_count = self.input_columns.len();
        let (expressions, columns): (Vec<_>, _) = (self.input_columns.iter().enumerate())
            .filter(|(_, column)| {
                column.range_index == PARTIAL_RANGE_INDEX || required_columns.contains(column)
            })
            .map(|(index, &column)| (Expression::Column(index), column))
            .unzip();
        self.input_columns = columns;
        if expressions.len() == input_column_count {
            return input;
        }
        Plan::Project {
            input: Box::new(input),
            expressions,
        }
    }
}

pub(super) fn add_columns(columns: &[ColumnId], expressions: &[Expr]) -> Vec<ColumnId> {
    let mut columns = columns.to_vec();
    for column in list_columns(expressions) {
        insert_unique(&mut columns, column);
    }
    columns
}

pub(super) fn build_append(mut inputs: Vec<Plan>) -> Plan {
    match inputs.len() {
        1 => inputs.remove(0),
        _ => Plan::Append(inputs),
    }
}

pub fn build_filter(input: Plan, predicates: Vec<Expression>) -> Plan {
    if predicates.is_empty() {
        return input;
    }
    Plan::Filter {
        input: Box::new(input),
        predicates,
    }
}
