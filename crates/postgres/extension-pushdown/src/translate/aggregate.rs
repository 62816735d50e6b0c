//! Grouping and aggregate functions.

use lakeshared_plan::{
    Aggregate, AggregateFunction, ArithmeticOperator, ComparisonOperator, DataType, Expression,
    IntervalTotalFunction, JsonbFunction, NumberFunction, Plan, RowFunction, ScalarFunction,
};
use pgrx::pg_sys::{self, Oid};

use super::allowlist::{
    AggregateKind, check_equality_collation, get_aggregate_kind, get_comparison_operator, is_opaque,
};
use super::call::build_call;
use super::comparison::{Operand, build_operator_error, to_sort_key};
use super::expression::{build_type_error, get_expression_type};
use super::ordering::ValueOrder;
use super::padded_text::{get_padded_length, trim_padding};
use super::percentile::{build_percentile_array, check_fraction};
use super::postgres_aggregate::{AggregateParts, list_sort_clauses};
use super::system_columns::find_presence_column;
use super::top_n::check_sort_operator;
use super::{Translator, Unsupported};
use crate::nodes::{Expr, insert_unique, read_expressions, read_list};

const JSONB_EQUAL_OPERATOR: Oid = Oid::from_u32(3240);

/// Checks that scan nodes compare values of `operand` as `operator_oid` does in `collation`.
pub fn check_equality_operator(
    operator_oid: Oid,
    operand: Expr,
    collation: Oid,
) -> Result<(), Unsupported> {
    check_grouping_operator(operator_oid, operand, collation)?;
    get_padded_length(operand)?;
    if let type_oid @ (pg_sys::INTERVALOID | pg_sys::JSONBOID) = operand.get_base_type() {
        return Err(build_type_error("this comparison of", type_oid));
    }
    Ok(())
}

/// Like `check_equality_operator`, but also accepts the values that `normalize_key` converts.
pub fn check_grouping_operator(
    operator_oid: Oid,
    operand: Expr,
    collation: Oid,
) -> Result<(), Unsupported> {
    if get_comparison_operator(operator_oid) != Some(ComparisonOperator::Equal)
        && operator_oid != JSONB_EQUAL_OPERATOR
    {
        return Err(build_operator_error(operator_oid));
    }
    check_groupable(operand, collation)
}

fn check_groupable(operand: Expr, collation: Oid) -> Result<(), Unsupported> {
    let (data_type, type_oid) = (get_expression_type(operand), operand.get_base_type());
    if is_opaque(data_type) && !matches!(type_oid, pg_sys::INTERVALOID | pg_sys::JSONBOID) {
        return Err(build_type_error("comparing values of", type_oid));
    }
    check_equality_collation(data_type, collation)
}

/// Returns a key that is the same for all equal values, if `operand` is not one itself.
pub(super) fn normalize_key(
    node: Expr,
    operand: &Operand,
) -> Result<Option<Expression>, Unsupported> {
    if node.get_base_type() == pg_sys::INTERVALOID {
        return Ok(Some(to_sort_key(node, operand.clone()).expression));
    } else if node.get_base_type() == pg_sys::JSONBOID {
        let function = ScalarFunction::Jsonb(JsonbFunction::EncodeKey);
        return Ok(Some(build_call(function, vec![operand.expression.clone()])));
    }
    let has_unknown_length = get_padded_length(node).is_err();
    has_unknown_length
        .then(|| trim_padding(operand.expression.clone()))
        .transpose()
}

fn is_aggregate_descending(call: pg_sys::Aggref) -> Result<bool, Unsupported> {
    // SAFETY: A percentile and a mode have one sort clause.
    check_sort_operator(
        unsafe { read_list::<pg_sys::SortGroupClause>(call.aggorder) }[0]
            .read()
            .sortop,
    )
}

/// Returns whether `call` collects the distinct values of one expression that can be a group key.
fn can_remove_duplicates(call: pg_sys::Aggref) -> bool {
    // SAFETY: The arguments of an aggregate are target entries, which hold expressions.
    let get_argument = |index: usize| unsafe {
        Expr::new(
            read_list::<pg_sys::TargetEntry>(call.args)[index]
                .read()
                .expr,
        )
    };
    let is_supported = |(index, clause): (usize, pg_sys::SortGroupClause)| match get_argument(index)
    {
        node if index == 0 => {
            check_equality_operator(clause.eqop, node, node.get_collation()).is_ok()
        }
        node => node.get_tag() == pg_sys::NodeTag::T_Const,
    };
    !call.aggdistinct.is_null() && list_sort_clauses(call).into_iter().all(is_supported)
}

fn is_extreme(kind: AggregateKind) -> bool {
    matches!(
        kind,
        AggregateKind::Direct(AggregateFunction::Min | AggregateFunction::Max)
    )
}

/// Adds a function of an argument to the aggregation, and returns its result column.
type AggregateSink<'a> = dyn FnMut(AggregateFunction, Option<Expression>) -> Expression + 'a;

/// Converts a float to `Float8`, and makes scan nodes refuse one whose square could overflow.
pub(super) fn guard_float(argument: Operand) -> Expression {
    let function = ScalarFunction::Number(NumberFunction::CheckAverageInput);
    match argument.data_type {
        DataType::Float4 => argument.cast_to(DataType::Float8),
        DataType::Float8 => build_call(function, vec![argument.expression]),
        _ => argument.expression,
    }
}

/// Where an aggregate is evaluated.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum AggregateScope {
    Group,
    WindowFrame,
}

fn build_sum(
    argument: Operand,
    scope: AggregateScope,
    add_call: &mut AggregateSink<'_>,
) -> Expression {
    let data_type = argument.data_type;
    if scope == AggregateScope::WindowFrame
        || !matches!(data_type, DataType::Float4 | DataType::Float8)
    {
        return add_call(AggregateFunction::Sum, Some(argument.expression));
    }
    let state = add_call(
        AggregateFunction::FloatSum,
        Some(argument.cast_to(DataType::Float8)),
    );
    build_call(
        ScalarFunction::Number(NumberFunction::FloatTotal(data_type)),
        vec![state],
    )
}

fn build_average(
    argument: Operand,
    scope: AggregateScope,
    add_call: &mut AggregateSink<'_>,
) -> Expression {
    let data_type = match argument.data_type {
        DataType::Float4 => DataType::Float8,
        data_type => data_type,
    };
    let argument = Operand {
        expression: guard_float(argument),
        data_type,
    };
    let sum = build_sum(argument.clone(), scope, add_call);
    let count = add_call(AggregateFunction::Count, Some(argument.expression));
    if data_type == DataType::Float8 {
        return build_call(
            ScalarFunction::Number(NumberFunction::FloatAverage),
            vec![sum, count],
        );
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

fn build_interval_total(
    is_average: bool,
    argument: Expression,
    add_call: &mut AggregateSink<'_>,
) -> Expression {
    use IntervalTotalFunction::{Days, Finish, Magnitude, Microseconds, Months};

    let mut totals = Vec::from([Months, Days, Microseconds, Magnitude].map(|part| {
        let expression = build_call(ScalarFunction::IntervalTotal(part), vec![argument.clone()]);
        add_call(AggregateFunction::Sum, Some(expression))
    }));
    if is_average {
        totals.push(add_call(AggregateFunction::Count, Some(argument)));
    }
    build_call(ScalarFunction::IntervalTotal(Finish), totals)
}

fn build_variance(
    function: NumberFunction,
    argument: Operand,
    add_call: &mut AggregateSink<'_>,
) -> Expression {
    if matches!(argument.data_type, DataType::Float4 | DataType::Float8) {
        let state = add_call(AggregateFunction::FloatMoments, Some(guard_float(argument)));
        return build_call(ScalarFunction::Number(function), vec![state]);
    }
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
        let key_count = nodes
            .iter()
            .take_while(|node| node.downcast::<pg_sys::Aggref>().is_none())
            .count();
        let mut add_aggregate = |aggregate| key_count + insert_unique(&mut aggregates, aggregate);
        for &node in nodes {
            if let Some(call) = node.downcast() {
                outputs.push((
                    node,
                    self.translate_aggregate(call, AggregateScope::Group, &mut add_aggregate)?,
                ));
                continue;
            }
            check_groupable(node, node.get_collation())?;
            let operand = self.translate_operand(node)?;
            let Some(key) = normalize_key(node, &operand)? else {
                outputs.push((node, Expression::Column(keys.len())));
                keys.push(operand.expression);
                continue;
            };
            // The key has lost the form of the values, so one of them represents the group.
            let (function, order) = match node.get_base_type() {
                pg_sys::JSONBOID => (AggregateFunction::AnyValue, ValueOrder(None)),
                _ => (
                    AggregateFunction::Min,
                    ValueOrder::new(node, pg_sys::C_COLLATION_OID)?,
                ),
            };
            let index = add_aggregate(Aggregate {
                function,
                argument: Some(order.encode_key(operand.expression)),
                is_distinct: false,
                filter: None,
            });
            outputs.push((node, order.decode_key(Expression::Column(index))));
            keys.push(key);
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
    pub(super) fn translate_aggregate(
        &mut self,
        call: pg_sys::Aggref,
        scope: AggregateScope,
        mut add_aggregate: impl FnMut(Aggregate) -> usize,
    ) -> Result<Expression, Unsupported> {
        // SAFETY: The filter is null or an expression.
        let filter = (!call.aggfilter.is_null()).then(|| unsafe { Expr::new(call.aggfilter) });
        let filter = filter
            .map(|node| self.translate_expression(node))
            .transpose()?;
        let Some(kind) = get_aggregate_kind(call.aggfnoid) else {
            let AggregateParts {
                function,
                argument,
                final_functions,
            } = self.translate_postgres_aggregate(call)?;
            let state = Expression::Column(add_aggregate(Aggregate {
                function,
                argument: Some(argument),
                is_distinct: can_remove_duplicates(call),
                filter,
            }));
            return Ok(final_functions
                .into_iter()
                .fold(state, |state, function| build_call(function, vec![state])));
        };
        let argument = self.translate_aggregate_argument(call, kind)?;
        // `DISTINCT` does not change an extreme.
        let is_distinct = !call.aggdistinct.is_null() && !is_extreme(kind);
        let mut add_call = |function, argument| {
            let filter = filter.clone();
            Expression::Column(add_aggregate(Aggregate {
                function,
                argument,
                is_distinct,
                filter,
            }))
        };
        let Some((argument, order)) = argument else {
            return Ok(add_call(AggregateFunction::Count, None));
        };
        let has_integers = matches!(
            argument.data_type,
            DataType::Int2 | DataType::Int4 | DataType::Int8 | DataType::Date
        );
        let result = match kind {
            AggregateKind::Direct(AggregateFunction::Count)
                if is_distinct && has_integers && self.counts_by_bitmaps =>
            {
                add_call(
                    AggregateFunction::DenseDistinctCount,
                    Some(argument.expression),
                )
            }
            AggregateKind::Direct(AggregateFunction::Sum) => {
                build_sum(argument, scope, &mut add_call)
            }
            AggregateKind::Direct(function) => {
                add_call(function, Some(order.encode_key(argument.expression)))
            }
            AggregateKind::IntervalTotal { is_average } => {
                build_interval_total(is_average, argument.expression, &mut add_call)
            }
            AggregateKind::Average => build_average(argument, scope, &mut add_call),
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
            AggregateKind::Percentile { is_continuous } => {
                let is_descending = is_aggregate_descending(call)?;
                return self.translate_fractions(call, |fraction_bits| {
                    let function = AggregateFunction::Percentile {
                        fraction_bits,
                        is_continuous,
                        is_descending,
                    };
                    order.decode_key(add_call(
                        function,
                        Some(order.encode_key(argument.expression.clone())),
                    ))
                });
            }
            AggregateKind::Mode if order.0.is_some() => {
                return Err(Unsupported::new("the mode of values with this sort order"));
            }
            AggregateKind::Mode => {
                let is_descending = is_aggregate_descending(call)?;
                add_call(
                    AggregateFunction::Mode { is_descending },
                    Some(argument.expression),
                )
            }
        };
        Ok(order.decode_key(result))
    }

    /// If `argument` of `count` is a row, returns a value that has the same count and needs no tuple.
    fn translate_counted_row(&mut self, argument: Expr) -> Result<Option<Operand>, Unsupported> {
        // The `FILTER` of a window function replaces the value of the whole argument.
        if argument.get_tag() != pg_sys::NodeTag::T_RowExpr || self.is_input_value(argument) {
            return Ok(None);
        }
        let mut keys = Vec::new();
        // SAFETY: The tag was tested, and a row lists expressions.
        for field in unsafe { read_expressions((*argument.as_ptr::<pg_sys::RowExpr>()).args) } {
            check_groupable(field, field.get_collation())?;
            let operand = self.translate_operand(field)?;
            keys.push(normalize_key(field, &operand)?.unwrap_or(operand.expression));
        }
        Ok(Some(Operand {
            expression: build_call(ScalarFunction::Row(RowFunction::EncodeKey), keys),
            data_type: DataType::Text,
        }))
    }

    /// `add_percentile` returns the result for the bits of one fraction.
    fn translate_fractions(
        &mut self,
        call: pg_sys::Aggref,
        mut add_percentile: impl FnMut(u64) -> Expression,
    ) -> Result<Expression, Unsupported> {
        // SAFETY: A percentile has one direct argument.
        let fractions = unsafe { read_expressions(call.aggdirectargs)[0] };
        match self.get_constant_value(fractions)? {
            Some(bits) if fractions.get_base_type() == pg_sys::FLOAT8OID => {
                check_fraction(f64::from_bits(bits.value() as u64)).map(add_percentile)
            }
            // SAFETY: The other form of a percentile takes a `float8[]`.
            Some(array) => unsafe { build_percentile_array(array, call.aggtype, add_percentile) },
            None if self.is_planning() => Ok(add_percentile(0)),
            None => Err(Unsupported::new("a percentile that is not from 0 to 1")),
        }
    }

    /// Returns the argument, and its order if the aggregate depends on that.
    fn translate_aggregate_argument(
        &mut self,
        call: pg_sys::Aggref,
        kind: AggregateKind,
    ) -> Result<Option<(Operand, ValueOrder)>, Unsupported> {
        if !call.aggorder.is_null()
            && !matches!(kind, AggregateKind::Percentile { .. } | AggregateKind::Mode)
        {
            return Err(Unsupported::new("ORDER BY in an aggregate"));
        }
        // SAFETY: The arguments of an aggregate are target entries, which hold expressions.
        let argument = unsafe {
            let entries = read_list::<pg_sys::TargetEntry>(call.args);
            entries.first().map(|entry| Expr::new(entry.read().expr))
        };
        let Some(argument) = argument else {
            return Ok(None);
        };
        if let Some(Ok(expression)) =
            find_presence_column(call).map(|column| self.translate_column(column, DataType::Bool))
        {
            let data_type = DataType::Bool;
            return Ok(Some((
                Operand {
                    expression,
                    data_type,
                },
                ValueOrder(None),
            )));
        } else if let AggregateKind::Direct(AggregateFunction::Count) = kind
            && let Some(operand) = self.translate_counted_row(argument)?
        {
            return Ok(Some((operand, ValueOrder(None))));
        }
        let mut operand = self.translate_operand(argument)?;
        // SAFETY: `aggdistinct` lists sort clauses.
        for clause in unsafe { read_list::<pg_sys::SortGroupClause>(call.aggdistinct) } {
            check_grouping_operator(clause.read().eqop, argument, argument.get_collation())?;
            match (kind, normalize_key(argument, &operand)?) {
                (AggregateKind::Direct(AggregateFunction::Count), Some(key)) => {
                    operand.expression = key
                }
                (AggregateKind::IntervalTotal { .. }, _) => {
                    return Err(Unsupported::new("a sum of DISTINCT intervals"));
                }
                (AggregateKind::Direct(AggregateFunction::AnyValue), Some(_)) => {
                    return Err(build_type_error(
                        "any_value of DISTINCT",
                        argument.get_base_type(),
                    ));
                }
                _ => {}
            }
        }
        let order = match kind {
            AggregateKind::Percentile { .. } | AggregateKind::Mode => {
                ValueOrder::new(argument, argument.get_collation())?
            }
            _ if is_extreme(kind) => ValueOrder::new(argument, call.inputcollid)?,
            _ => ValueOrder(None),
        };
        Ok(Some((operand, order)))
    }
}
