//! Window functions.

use std::mem::replace;
use std::num::NonZeroU32;

use lakeshared_plan::AggregateFunction::{Count, Max, Min, Sum};
use lakeshared_plan::ArithmeticOperator::{Divide, Subtract};
use lakeshared_plan::DataType::{Bool, Float8, Int8};
use lakeshared_plan::{
    Expression, Frame, FrameBound, Plan, PositionFunction, RankKind, ScalarFunction, WindowFunction,
};
use pgrx::pg_sys::{self, NodeTag, Oid, WindowFunc};

use super::aggregate::AggregateScope;
use super::aggregate::normalize_key;
use super::expression::{build_boolean, get_expression_type};
use super::function::build_function_error;
use super::source::build_filter;
use super::{Translator, Unsupported};
use crate::node_builders::build_aggregate;
use crate::nodes::{Expr, insert_unique, read_expressions};
use crate::window::{Bound, Window, WindowCall};

/// The columns below a window operator, and its functions.
#[derive(Default)]
struct WindowColumns {
    inputs: Vec<Expression>,
    functions: Vec<WindowFunction>,
}

impl WindowColumns {
    fn add_input(&mut self, input: Expression) -> usize {
        insert_unique(&mut self.inputs, input)
    }

    /// The result is valid only if no input is added later.
    fn add_function(&mut self, function: WindowFunction) -> Expression {
        Expression::Column(self.get_result_index(function))
    }

    fn get_result_index(&mut self, function: WindowFunction) -> usize {
        self.inputs.len() + insert_unique(&mut self.functions, function)
    }

    fn count_rows(&mut self, end: FrameBound) -> Expression {
        self.add_function(WindowFunction::Aggregate {
            function: Count,
            column: None,
            frame: Frame::end_at(end),
        })
    }
}

pub fn get_rank_kind(function_oid: Oid) -> Option<RankKind> {
    match function_oid.to_u32() {
        pg_sys::F_ROW_NUMBER => Some(RankKind::RowNumber),
        pg_sys::F_RANK_ => Some(RankKind::Rank),
        pg_sys::F_DENSE_RANK_ => Some(RankKind::DenseRank),
        _ => None,
    }
}

fn divide_counts(dividend: Expression, divisor: Expression) -> Expression {
    dividend
        .cast_to(Float8)
        .apply_arithmetic(Divide, divisor.cast_to(Float8), Float8)
}

impl Translator {
    /// Sets `group_outputs` to the values from which `outputs` can be computed.
    pub(super) fn translate_windows(
        &mut self,
        mut plan: Plan,
        windows: &[Window],
        outputs: &[Expr],
    ) -> Result<Plan, Unsupported> {
        for (index, window) in windows.iter().enumerate() {
            let mut later_nodes = [outputs, &window.conditions].concat();
            later_nodes.extend(
                windows[index + 1..]
                    .iter()
                    .flat_map(Window::list_expressions),
            );
            let mut columns = WindowColumns::default();
            // The first pass finds the inputs, which determine the indexes of the results.
            self.translate_window(window, &later_nodes, &mut columns)?;
            let (operator, results) = self.translate_window(window, &later_nodes, &mut columns)?;
            plan = plan.add_projection(columns.inputs);
            self.input_columns.clear();
            self.group_outputs = results;
            plan = build_filter(
                plan.add_window(operator),
                self.translate_expressions(&window.conditions)?,
            );
        }
        Ok(plan)
    }

    pub(super) fn is_input_value(&self, node: Expr) -> bool {
        node.get_tag() == NodeTag::T_Var
            || self.group_outputs.iter().any(|(other, _)| *other == node)
    }

    fn translate_window(
        &mut self,
        window: &Window,
        later_nodes: &[Expr],
        columns: &mut WindowColumns,
    ) -> Result<(lakeshared_plan::Window, Vec<(Expr, Expression)>), Unsupported> {
        let mut partition_columns = Vec::new();
        for &key in &window.partition_keys {
            let operand = self.translate_operand(key)?;
            partition_columns.push(
                columns.add_input(normalize_key(key, &operand)?.unwrap_or(operand.expression)),
            );
        }
        let sort_keys = self.translate_sort_clauses(&window.clauses, &mut columns.inputs)?;
        let find_call = |node| window.calls.iter().find(|call| call.node == node);
        // With a limit, an error makes all other columns of a partition unknown, so a join above needs these.
        let is_limited_key = |node: Expr| {
            window.limit.is_some()
                && window.partition_keys.contains(&node)
                && !node.is_runtime_constant()
                && !node.list_vars().is_empty()
        };
        let is_result =
            |node| self.is_input_value(node) || find_call(node).is_some() || is_limited_key(node);
        let nodes: Vec<_> = later_nodes
            .iter()
            .flat_map(|node| node.find_all(is_result))
            .collect();
        let mut results = Vec::new();
        for node in nodes {
            results.push((
                node,
                match find_call(node) {
                    Some(call) => self.translate_window_call(call, columns)?,
                    None => Expression::Column(columns.add_input(self.translate_expression(node)?)),
                },
            ));
        }
        if columns.inputs.is_empty() {
            columns.add_input(build_boolean(true));
        }
        let operator = lakeshared_plan::Window {
            partition_columns,
            sort_keys,
            functions: columns.functions.clone(),
            limit: window.limit,
            estimated_row_count: window.row_count as usize,
            estimated_partition_count: window.partition_count as usize,
        };
        Ok((operator, results))
    }

    fn translate_window_call(
        &mut self,
        call: &WindowCall,
        columns: &mut WindowColumns,
    ) -> Result<Expression, Unsupported> {
        use pg_sys::*;
        let function = call
            .node
            .downcast::<WindowFunc>()
            .expect("a call has this type");
        // SAFETY: The arguments are expressions.
        let arguments = unsafe { read_expressions(function.args) };
        let [start, end] = call.frame.map(|bound| match bound {
            Bound::Fixed(bound) => Ok(bound),
            Bound::Value(limit) => (self.translate_expression(limit))
                .map(|limit| FrameBound::Value(columns.add_input(limit))),
        });
        let frame = Frame {
            start: start?,
            end: end?,
        };
        if function.winagg {
            return self.translate_window_aggregate(&function, &arguments, frame, columns);
        } else if let Some(kind) = get_rank_kind(function.winfnoid) {
            return Ok(columns.add_function(WindowFunction::Rank(kind)));
        }
        let one = Expression::from_word(Int8, 1);
        let get_positive = |count: i64| {
            (u32::try_from(count).ok().and_then(NonZeroU32::new))
                .ok_or_else(|| Unsupported::new("a window function with a count below 1"))
        };
        let select_row = |offset| {
            (
                Frame {
                    start: FrameBound::Rows(offset),
                    end: FrameBound::Rows(offset),
                },
                0,
            )
        };
        let (frame, row_index) = match function.winfnoid.to_u32() {
            F_PERCENT_RANK_ => {
                let counts = [
                    columns.add_function(WindowFunction::Rank(RankKind::Rank)),
                    columns.count_rows(FrameBound::Unbounded),
                ];
                let [rank, total] =
                    counts.map(|count| count.apply_arithmetic(Subtract, one.clone(), Int8));
                return Ok(divide_counts(
                    rank,
                    Expression::from_call(ScalarFunction::Greatest, vec![total, one]),
                ));
            }
            F_CUME_DIST_ => {
                return Ok(divide_counts(
                    columns.count_rows(FrameBound::Groups(0)),
                    columns.count_rows(FrameBound::Unbounded),
                ));
            }
            F_NTILE => {
                let function = PositionFunction::Tile(get_positive(
                    self.get_count_argument(arguments.first())?,
                )?);
                let counts = vec![
                    columns.add_function(WindowFunction::Rank(RankKind::RowNumber)),
                    columns.count_rows(FrameBound::Unbounded),
                ];
                return Ok(Expression::from_call(
                    ScalarFunction::Position(function),
                    counts,
                ));
            }
            F_LAG_ANYELEMENT | F_LAG_ANYELEMENT_INT4 | F_LAG_ANYCOMPATIBLE_INT4_ANYCOMPATIBLE => {
                select_row(-self.get_count_argument(arguments.get(1))?)
            }
            F_LEAD_ANYELEMENT
            | F_LEAD_ANYELEMENT_INT4
            | F_LEAD_ANYCOMPATIBLE_INT4_ANYCOMPATIBLE => {
                select_row(self.get_count_argument(arguments.get(1))?)
            }
            F_FIRST_VALUE => (frame, 0),
            F_LAST_VALUE => (frame, -1),
            F_NTH_VALUE => (
                frame,
                i64::from(get_positive(self.get_count_argument(arguments.get(1))?)?.get()) - 1,
            ),
            _ => return Err(build_function_error(function.winfnoid)),
        };
        // As in PostgreSQL, the argument is evaluated only for the rows that are selected.
        let mut fetch_value = |value| {
            let column = columns.add_input(value);
            columns.add_function(WindowFunction::Value {
                column,
                row_index,
                frame,
            })
        };
        let value = self.translate_above_window(arguments[0], &mut fetch_value)?;
        if self.is_input_value(arguments[0]) && arguments.len() < 3 {
            return Ok(value);
        }
        let has_row = fetch_value(build_boolean(true));
        Ok(value.guard_with(
            has_row,
            match arguments.get(2) {
                Some(&default) => self.translate_above_window(default, &mut |value| {
                    Expression::Column(columns.add_input(value))
                })?,
                None => Expression::from_null(get_expression_type(call.node)),
            },
        ))
    }

    /// Returns the value of an `int4` argument, whose default is 1.
    fn get_count_argument(&mut self, argument: Option<&Expr>) -> Result<i64, Unsupported> {
        match argument
            .map(|&node| self.get_constant_value(node))
            .transpose()?
        {
            Some(Some(datum)) => Ok((datum.value() as i32).into()),
            Some(None)
                if !self.is_planning()
                    || argument.is_some_and(|node| node.get_tag() == NodeTag::T_Const) =>
            {
                Err(Unsupported::new("a window function with a NULL count"))
            }
            _ => Ok(1),
        }
    }

    /// `pass_value` returns the column above the window for a value below it.
    fn translate_above_window(
        &mut self,
        node: Expr,
        pass_value: &mut dyn FnMut(Expression) -> Expression,
    ) -> Result<Expression, Unsupported> {
        let mut values = Vec::new();
        for value in node.find_all(|node| self.is_input_value(node)) {
            values.push((value, pass_value(self.translate_expression(value)?)));
        }
        let input_values = replace(&mut self.group_outputs, values);
        let result = self.translate_expression(node);
        self.group_outputs = input_values;
        result
    }

    fn translate_window_aggregate(
        &mut self,
        function: &WindowFunc,
        arguments: &[Expr],
        frame: Frame,
        columns: &mut WindowColumns,
    ) -> Result<Expression, Unsupported> {
        let (argument, mut is_supported) = (arguments.first().copied(), true);
        if arguments.len() > 1 {
            return Err(build_function_error(function.winfnoid));
        }
        let call = pg_sys::Aggref {
            aggtype: function.wintype,
            inputcollid: function.inputcollid,
            ..build_aggregate(function.winfnoid, argument)
                .downcast()
                .expect("the node is an aggregate")
        };
        // The supported aggregates ignore NULL, so a filter replaces the argument with that.
        let (input_values, mut filtered_argument) = (self.group_outputs.clone(), None);
        if !function.aggfilter.is_null() {
            // SAFETY: The filter is an expression.
            let filter = self.translate_expression(unsafe { Expr::new(function.aggfilter) })?;
            let value = argument.map_or(Ok(build_boolean(true)), |node| {
                self.translate_expression(node)
            })?;
            let value = value.guard_with(
                filter,
                Expression::from_null(argument.map_or(Bool, get_expression_type)),
            );
            self.group_outputs
                .splice(0..0, argument.map(|node| (node, value.clone())));
            filtered_argument = Some(value);
        }
        let result = self.translate_aggregate(call, AggregateScope::WindowFrame, |aggregate| {
            is_supported &=
                matches!(aggregate.function, Count | Sum | Min | Max) && aggregate.filter.is_none();
            let column = aggregate
                .argument
                .or(filtered_argument.clone())
                .map(|value| columns.add_input(value));
            columns.get_result_index(WindowFunction::Aggregate {
                function: aggregate.function,
                column,
                frame,
            })
        });
        self.group_outputs = input_values;
        if is_supported {
            result
        } else {
            Err(build_function_error(function.winfnoid))
        }
    }
}
