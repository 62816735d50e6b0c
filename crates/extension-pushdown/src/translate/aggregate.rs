//! Grouping and aggregate functions.

use lakeshared_plan::{
    Aggregate, AggregateFunction, ArithmeticOperator, ComparisonOperator, DataType, Expression,
    NumberFunction, Plan, ScalarFunction,
};
use pgrx::pg_sys::{self, Oid};

use super::allowlist::{
    AggregateKind, check_collation, get_aggregate_kind, get_comparison_operator, is_opaque,
};
use super::call::build_call;
use super::comparison::{Operand, build_operator_error};
use super::expression::{build_type_error, get_expression_type};
use super::function::build_function_error;
use super::padded_text::get_padded_length;
use super::top_n::check_sort_operator;
use super::{Translator, Unsupported};
use crate::nodes::{Expr, Pointer, insert_unique, read_expressions, read_list};

/// Checks that scan nodes compare values of `operand` as `operator_oid` does in `collation`.
pub fn check_equality_operator(
    operator_oid: Oid,
    operand: Expr,
    collation: Oid,
) -> Result<(), Unsupported> {
    if get_comparison_operator(operator_oid) != Some(ComparisonOperator::Equal) {
        return Err(build_operator_error(operator_oid));
    }
    check_comparable(operand, ComparisonOperator::Equal, collation)
}

fn check_comparable(
    operand: Expr,
    operator: ComparisonOperator,
    collation: Oid,
) -> Result<(), Unsupported> {
    let data_type = get_expression_type(operand);
    if is_opaque(data_type) {
        return Err(build_type_error(
            "comparing values of",
            operand.get_base_type(),
        ));
    }
    get_padded_length(operand)?;
    check_collation(data_type, operator, collation)
}

/// Checks that scan nodes order values of `operand` as its default operator class does.
pub(super) fn check_ordering(operand: Expr, collation: Oid) -> Result<(), Unsupported> {
    let type_oid = operand.get_base_type();
    // SAFETY: The function looks the type up in the system cache.
    if type_oid == pg_sys::BPCHAROID || unsafe { pg_sys::type_is_enum(type_oid) } {
        return Err(build_type_error("ordering values of", type_oid));
    }
    check_comparable(operand, ComparisonOperator::Less, collation)
}

/// Adds a function of an argument to the aggregation, and returns its result column.
type AggregateSink<'a> = dyn FnMut(AggregateFunction, Option<Expression>) -> Expression + 'a;

fn build_average(argument: Operand, add_call: &mut AggregateSink<'_>) -> Expression {
    let call_function =
        |function, arguments| build_call(ScalarFunction::Number(function), arguments);
    let data_type = argument.data_type;
    let argument = match data_type {
        DataType::Float4 => argument.cast_to(DataType::Float8),
        DataType::Float8 => {
            call_function(NumberFunction::CheckAverageInput, vec![argument.expression])
        }
        _ => argument.expression,
    };
    let sum = add_call(AggregateFunction::Sum, Some(argument.clone()));
    let count = add_call(AggregateFunction::Count, Some(argument));
    if matches!(data_type, DataType::Float4 | DataType::Float8) {
        return call_function(NumberFunction::FloatAverage, vec![sum, count]);
    }
    let [left, right] = [sum, count].map(|operand| {
        Box::new(Expression::Cast {
            operand: Box::new(operand),
            target_type: DataType::Numeric,
        })
    });
    Expression::Arithmetic {
        operator: ArithmeticOperator::Divide,
        result_type: DataType::Numeric,
        left,
        right,
    }
}

fn build_variance(
    function: NumberFunction,
    argument: Operand,
    add_call: &mut AggregateSink<'_>,
) -> Expression {
    let argument = argument.cast_to(DataType::Numeric);
    let square = Expression::Arithmetic {
        operator: ArithmeticOperator::Multiply,
        result_type: DataType::Numeric,
        left: Box::new(argument.clone()),
        right: Box::new(argument.clone()),
    };
    let totals = vec![
        add_call(AggregateFunction::Count, Some(argument.clone())),
        add_call(AggregateFunction::Sum, Some(argument)),
        add_call(AggregateFunction::Sum, Some(square)),
    ];
    build_call(ScalarFunction::Number(function), totals)
}

impl Translator {
    /// `nodes` are the group keys, followed by `Aggref` nodes. They become `group_outputs`.
    pub(super) fn translate_aggregation(
        &mut self,
        input: Plan,
        nodes: &[Expr],
    ) -> Result<Plan, Unsupported> {
        let (mut keys, mut aggregates, mut outputs) = (Vec::new(), Vec::new(), Vec::new());
        for &node in nodes {
            if let Some(call) = node.downcast() {
                let add_aggregate =
                    |aggregate| keys.len() + insert_unique(&mut aggregates, aggregate);
                outputs.push((node, self.translate_aggregate(call, add_aggregate)?));
            } else {
                check_comparable(node, ComparisonOperator::Equal, node.get_collation())?;
                outputs.push((node, Expression::Column(keys.len())));
                keys.push(self.translate_expression(node)?);
            }
        }
        self.input_columns.clear();
        self.group_outputs = outputs;
        Ok(Plan::Aggregate {
            input: Box::new(input),
            keys,
            aggregates,
        })
    }

    /// `add_aggregate` adds an aggregate to the plan and returns the index of its result column.
    fn translate_aggregate(
        &mut self,
        call: Pointer<pg_sys::Aggref>,
        mut add_aggregate: impl FnMut(Aggregate) -> usize,
    ) -> Result<Expression, Unsupported> {
        let kind = get_aggregate_kind(call.aggfnoid);
        let kind = kind.ok_or_else(|| build_function_error(call.aggfnoid))?;
        let argument = self.translate_aggregate_argument(call, kind)?;
        // SAFETY: The filter is null or an expression.
        let filter = (!call.aggfilter.is_null()).then(|| unsafe { Expr::new(call.aggfilter) });
        let filter = filter
            .map(|node| self.translate_expression(node))
            .transpose()?;
        let is_distinct = !call.aggdistinct.is_null();
        let mut add_call = |function, argument| {
            let filter = filter.clone();
            Expression::Column(add_aggregate(Aggregate {
                function,
                argument,
                is_distinct,
                filter,
            }))
        };
        let Some(argument) = argument else {
            return Ok(add_call(AggregateFunction::Count, None));
        };
        Ok(match kind {
            AggregateKind::Direct(function) => add_call(function, Some(argument.expression)),
            AggregateKind::Average => build_average(argument, &mut add_call),
            AggregateKind::Variance { .. } if is_distinct => {
                return Err(Unsupported::new("a variance of DISTINCT values"));
            }
            AggregateKind::Variance {
                is_sample,
                takes_root,
            } => build_variance(
                NumberFunction::Variance {
                    is_sample,
                    takes_root,
                },
                argument,
                &mut add_call,
            ),
            AggregateKind::Percentile { is_continuous } => add_call(
                self.translate_percentile(call, is_continuous)?,
                Some(argument.expression),
            ),
        })
    }

    fn translate_percentile(
        &mut self,
        call: Pointer<pg_sys::Aggref>,
        is_continuous: bool,
    ) -> Result<AggregateFunction, Unsupported> {
        // SAFETY: A percentile has one direct argument, and one sort clause for its other argument.
        let (fraction, clause, key) = unsafe {
            let clause = read_list::<pg_sys::SortGroupClause>(call.aggorder)[0];
            let key = Expr::new(pg_sys::get_sortgroupclause_expr(clause.as_ptr(), call.args));
            (read_expressions(call.aggdirectargs)[0], clause, key)
        };
        let fraction_bits = match self
            .get_constant_value(fraction)?
            .map(|bits| bits.value() as u64)
        {
            Some(bits) if (0.0..=1.0).contains(&f64::from_bits(bits)) => bits,
            None if self.is_planning() => 0,
            _ => return Err(Unsupported::new("a percentile that is not from 0 to 1")),
        };
        let is_descending = check_sort_operator(clause.sortop, key)?;
        Ok(AggregateFunction::Percentile {
            fraction_bits,
            is_continuous,
            is_descending,
        })
    }

    fn translate_aggregate_argument(
        &mut self,
        call: Pointer<pg_sys::Aggref>,
        kind: AggregateKind,
    ) -> Result<Option<Operand>, Unsupported> {
        if !call.aggorder.is_null() && !matches!(kind, AggregateKind::Percentile { .. }) {
            return Err(Unsupported::new("ORDER BY in an aggregate"));
        }
        // SAFETY: The arguments of an aggregate are target entries, which hold expressions.
        let argument = unsafe {
            let entries = read_list::<pg_sys::TargetEntry>(call.args);
            entries.first().map(|entry| Expr::new(entry.expr))
        };
        let Some(argument) = argument else {
            return Ok(None);
        };
        // SAFETY: `aggdistinct` lists sort clauses.
        for clause in unsafe { read_list::<pg_sys::SortGroupClause>(call.aggdistinct) } {
            check_equality_operator(clause.eqop, argument, argument.get_collation())?;
        }
        if let AggregateKind::Direct(AggregateFunction::Min | AggregateFunction::Max) = kind {
            check_ordering(argument, call.inputcollid)?;
        }
        self.translate_operand(argument).map(Some)
    }
}
