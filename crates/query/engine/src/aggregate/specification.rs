//! Compiles an `Aggregate` plan into groupings.

use lakeshared_expression::error::create_invalid_plan_error;
use lakeshared_expression::scalar::{ExpressionCompiler, Predicate, Scalar, list_types};
use lakeshared_expression::value::{is_comparable, is_integer};
use lakeshared_plan::{
    Aggregate, AggregateFunction, ArithmeticOperator, DataType, Expression, FoldFunction,
    ScalarFunction,
};

use crate::Result;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Function {
    Count,
    /// A sum of integers as `Int8`. Like PostgreSQL's, it does not check for overflow.
    SumInteger,
    /// Like `SumInteger`, but zero instead of NULL without input.
    SumCounts,
    SumNumeric,
    /// This and the next take `Float8` values, or their own results.
    SumFloat,
    Moments,
    Min,
    Max,
    AnyValue,
    Fold(FoldFunction),
}

/// One grouped aggregation. Its output columns are the keys and then the results.
#[derive(Debug)]
pub struct Grouping {
    /// Rows that fail this create no group.
    pub filter: Option<Predicate>,
    pub keys: Vec<Scalar>,
    pub filter_sets: Vec<FilterSet>,
    pub outputs: Vec<Output>,
}

/// The aggregates that have the same `FILTER` clause. They share their passes over the rows.
#[derive(Debug)]
pub struct FilterSet {
    pub filter: Option<Predicate>,
    /// The distinct argument expressions.
    pub arguments: Vec<Argument>,
}

#[derive(Debug)]
pub struct Argument {
    pub scalar: Scalar,
    pub functions: Vec<Function>,
    /// Equal expressions have the same index in all filter sets. It rises in the order of outputs.
    pub shared_index: usize,
    /// Whether it is the square of the previous argument of its set, as in a variance.
    pub is_square_of_previous: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Output {
    pub function: Function,
    pub data_type: DataType,
    pub set_index: usize,
    /// `None` for `count(*)`.
    pub argument_index: Option<usize>,
}

/// An aggregate call that has no `DISTINCT`.
struct Call<'e> {
    function: Function,
    argument: Option<&'e Expression>,
    filter: Option<&'e Expression>,
}

/// The steps that compute an `Aggregate` plan.
pub struct AggregationPlan {
    /// The groupings that run on the input rows. The first computes the plain aggregates. Each of
    /// the others finds the distinct pairs of the keys and one argument of `DISTINCT`.
    pub partial_groupings: Vec<Grouping>,
    /// For each of `partial_groupings`, the grouping that merges its output.
    pub merge_groupings: Vec<Grouping>,
    /// For each distinct grouping, the step that aggregates its merged pairs.
    pub distinct_groupings: Vec<Grouping>,
    /// For each aggregate of the plan, its index in `partial_groupings`. The aggregates of one
    /// grouping are in plan order.
    pub grouping_indexes: Vec<usize>,
    /// Merges rows that have the plan's output columns.
    pub final_grouping: Grouping,
}

impl AggregationPlan {
    pub fn compile(
        input_types: &[DataType],
        keys: &[Expression],
        aggregates: &[Aggregate],
    ) -> Result<AggregationPlan> {
        let mut plain_calls = Vec::new();
        let mut pair_inputs = Vec::new();
        let mut pair_aggregates: Vec<Vec<Function>> = Vec::new();
        let mut grouping_indexes = Vec::new();
        let mut results = Vec::new();
        for aggregate in aggregates {
            let (function, data_type) = resolve_function(input_types, aggregate)?;
            results.push((function, data_type));
            let (argument, filter) = (aggregate.argument.as_ref(), aggregate.filter.as_ref());
            let needs_pairs = aggregate.is_distinct
                && !matches!(function, Function::Min | Function::Max | Function::AnyValue);
            match argument.filter(|_| needs_pairs) {
                None => {
                    plain_calls.push(Call {
                        function,
                        argument,
                        filter,
                    });
                    grouping_indexes.push(0);
                }
                Some(argument) => {
                    let index = find_or_append(&mut pair_inputs, (argument, filter));
                    pair_aggregates.resize_with(pair_inputs.len(), Vec::new);
                    pair_aggregates[index].push(function);
                    grouping_indexes.push(index + 1);
                }
            }
        }

        let mut partial_groupings = vec![Grouping::compile(input_types, None, keys, &plain_calls)?];
        let mut distinct_groupings = Vec::new();
        for (&(argument, filter), aggregates) in pair_inputs.iter().zip(&pair_aggregates) {
            let (operand, argument) = split_distinct_argument(argument, keys.len());
            let pair_keys = [keys, &[operand]].concat();
            let grouping = Grouping::compile(input_types, filter, &pair_keys, &[])?;
            distinct_groupings.push(Grouping::compile_distinct(
                &grouping, &argument, aggregates,
            )?);
            partial_groupings.push(grouping);
        }
        Ok(AggregationPlan {
            merge_groupings: partial_groupings
                .iter()
                .map(Grouping::compile_own_merge)
                .collect::<Result<_>>()?,
            final_grouping: Grouping::compile_merge(&partial_groupings[0].keys, &results)?,
            partial_groupings,
            distinct_groupings,
            grouping_indexes,
        })
    }
}

impl Grouping {
    /// Compiles `functions` of `argument`, grouped by all keys of `pairs` but the last.
    fn compile_distinct(
        pairs: &Grouping,
        argument: &Expression,
        functions: &[Function],
    ) -> Result<Grouping> {
        let keys = &list_columns(0..pairs.keys.len() - 1);
        let create_call = |&function| Call {
            function,
            argument: Some(argument),
            filter: None,
        };
        let calls: Vec<_> = functions.iter().map(create_call).collect();
        Grouping::compile(&pairs.list_output_types(), None, keys, &calls)
    }

    /// Returns `None` for `count(*)`.
    pub fn get_argument(&self, output: &Output) -> Option<&Argument> {
        Some(&self.filter_sets[output.set_index].arguments[output.argument_index?])
    }

    pub fn list_output_types(&self) -> Vec<DataType> {
        let mut types = list_types(&self.keys);
        types.extend(self.outputs.iter().map(|output| output.data_type));
        types
    }

    fn compile(
        input_types: &[DataType],
        filter: Option<&Expression>,
        keys: &[Expression],
        calls: &[Call<'_>],
    ) -> Result<Grouping> {
        let compiler = ExpressionCompiler::new(input_types);
        let compile_filter = |filter: Option<&Expression>| {
            filter
                .map(|filter| compiler.compile_predicate(filter))
                .transpose()
        };
        let mut grouping = Grouping {
            filter: compile_filter(filter)?,
            keys: keys
                .iter()
                .map(|key| compiler.compile_comparable(key))
                .collect::<Result<_>>()?,
            filter_sets: Vec::new(),
            outputs: Vec::new(),
        };
        let (mut filters, mut shared_arguments) = (Vec::new(), Vec::new());
        let mut set_arguments: Vec<Vec<&Expression>> = Vec::new();
        for &Call {
            function,
            argument,
            filter,
        } in calls
        {
            let set_index = find_or_append(&mut filters, filter);
            if set_index == grouping.filter_sets.len() {
                grouping.filter_sets.push(FilterSet {
                    filter: compile_filter(filter)?,
                    arguments: Vec::new(),
                });
                set_arguments.push(Vec::new());
            }
            let mut output = Output {
                function,
                data_type: DataType::Int8,
                set_index,
                argument_index: None,
            };
            if let Some(expression) = argument {
                let arguments = &mut grouping.filter_sets[set_index].arguments;
                let index = find_or_append(&mut set_arguments[set_index], expression);
                if index == arguments.len() {
                    arguments.push(Argument {
                        scalar: compiler.compile_scalar(expression)?,
                        functions: Vec::new(),
                        is_square_of_previous: set_arguments[set_index][..index]
                            .last()
                            .is_some_and(|previous| is_square(expression, previous)),
                        shared_index: find_or_append(&mut shared_arguments, expression),
                    });
                }
                find_or_append(&mut arguments[index].functions, function);
                output.data_type = function.get_result_type(arguments[index].scalar.data_type);
                output.argument_index = Some(index);
            }
            grouping.outputs.push(output);
        }
        Ok(grouping)
    }

    fn compile_own_merge(&self) -> Result<Grouping> {
        let results: Vec<_> = self
            .outputs
            .iter()
            .map(|output| (output.function, output.data_type))
            .collect();
        Grouping::compile_merge(&self.keys, &results)
    }

    /// Compiles the merge of rows that hold values of `keys` and then partial `results`.
    fn compile_merge(keys: &[Scalar], results: &[(Function, DataType)]) -> Result<Grouping> {
        let mut types = list_types(keys);
        types.extend(results.iter().map(|&(_, data_type)| data_type));
        let columns = list_columns(0..types.len());
        let (key_columns, result_columns) = columns.split_at(keys.len());
        let calls = results
            .iter()
            .zip(result_columns)
            .map(|(&(function, _), column)| Call {
                function: if function == Function::Count {
                    Function::SumCounts
                } else {
                    function
                },
                argument: Some(column),
                filter: None,
            });
        Grouping::compile(&types, None, key_columns, &calls.collect::<Vec<_>>())
    }
}

impl Function {
    fn get_result_type(self, argument_type: DataType) -> DataType {
        match self {
            Function::Count | Function::SumInteger | Function::SumCounts => DataType::Int8,
            Function::SumNumeric => DataType::Numeric,
            Function::SumFloat | Function::Moments => DataType::OpaqueBytes,
            Function::Min | Function::Max | Function::AnyValue | Function::Fold(_) => argument_type,
        }
    }

    pub fn is_exact_sum(self) -> bool {
        matches!(
            self,
            Function::SumInteger | Function::SumCounts | Function::SumNumeric
        )
    }
}

/// Returns the function for the argument's type, and its result type.
fn resolve_function(
    input_types: &[DataType],
    aggregate: &Aggregate,
) -> Result<(Function, DataType)> {
    let compiler = ExpressionCompiler::new(input_types);
    let argument = aggregate
        .argument
        .as_ref()
        .map(|argument| compiler.compile_scalar(argument));
    let argument_type = argument.transpose()?.map(|argument| argument.data_type);
    let function = match (aggregate.function, argument_type) {
        (AggregateFunction::Count, _) => Function::Count,
        (AggregateFunction::Sum, Some(DataType::Int8 | DataType::Numeric)) => Function::SumNumeric,
        (AggregateFunction::Sum, Some(data_type)) if is_integer(data_type) => Function::SumInteger,
        (AggregateFunction::FloatSum, Some(DataType::Float8 | DataType::OpaqueBytes)) => {
            Function::SumFloat
        }
        (AggregateFunction::Fold(function), Some(data_type))
            if match function {
                FoldFunction::Concatenate => data_type == DataType::OpaqueBytes,
                _ => is_integer(data_type),
            } =>
        {
            Function::Fold(function)
        }
        (AggregateFunction::AnyValue, Some(_)) => Function::AnyValue,
        (AggregateFunction::FloatMoments, Some(DataType::Float8 | DataType::OpaqueBytes)) => {
            Function::Moments
        }
        (AggregateFunction::Min, Some(data_type)) if is_comparable(data_type) => Function::Min,
        (AggregateFunction::Max, Some(data_type)) if is_comparable(data_type) => Function::Max,
        // The coordinator replaces these three, so only their types matter.
        (AggregateFunction::DenseDistinctCount, Some(_)) => Function::Count,
        (AggregateFunction::Mode { .. }, Some(data_type)) if is_comparable(data_type) => {
            Function::Max
        }
        (AggregateFunction::Percentile { is_continuous, .. }, Some(data_type))
            if is_comparable(data_type)
                && (!is_continuous
                    || matches!(data_type, DataType::Float8 | DataType::OrderKey)) =>
        {
            Function::Max
        }
        (function, _) => {
            return Err(create_invalid_plan_error(format!(
                "{function:?} of {argument_type:?}"
            )));
        }
    };
    Ok((
        function,
        function.get_result_type(argument_type.unwrap_or(DataType::Int8)),
    ))
}

/// Returns the operand whose distinct values count, and `argument` over that operand as `column_index`.
fn split_distinct_argument(argument: &Expression, column_index: usize) -> (Expression, Expression) {
    let Expression::Call {
        function: function @ ScalarFunction::EncodeRow(_),
        arguments,
    } = argument
    else {
        return (argument.clone(), Expression::Column(column_index));
    };
    let replace_operand = |node: &Expression| match node {
        Expression::Constant { .. } => node.clone(),
        Expression::Call { function, .. } if *node != arguments[0] => {
            Expression::from_call(function.clone(), vec![Expression::Column(column_index)])
        }
        _ => Expression::Column(column_index),
    };
    let new_arguments = arguments.iter().map(replace_operand).collect();
    (
        arguments[0].clone(),
        Expression::from_call(function.clone(), new_arguments),
    )
}

fn is_square(expression: &Expression, base: &Expression) -> bool {
    matches!(
        expression,
        Expression::Arithmetic { operator: ArithmeticOperator::Multiply, left, right, .. }
            if **left == *base && **right == *base
    )
}

fn list_columns(indexes: std::ops::Range<usize>) -> Vec<Expression> {
    indexes.map(Expression::Column).collect()
}

fn find_or_append<T: PartialEq>(items: &mut Vec<T>, item: T) -> usize {
    items
        .iter()
        .position(|existing| *existing == item)
        .unwrap_or_else(|| {
            items.push(item);
            items.len() - 1
        })
}
