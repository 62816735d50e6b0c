//! Decides which aggregations are exactly invertible, and defines their cached columns.
//!
//! Subtraction cannot lower the display scale of a sum, cancel an infinity, or choose another
//! representative of equal keys. So a numeric must have one scale and be finite in all rows of a
//! block. The cache checks that for stored columns, and this module for expressions over them.

use lakeshared_columnar::{Bitmap, Value};
use lakeshared_expression::batch::split_into_batches;
use lakeshared_expression::scalar::{
    ExpressionCompiler, Predicate, Scalar, apply_predicates, evaluate_scalars, list_types,
};
use lakeshared_expression::value::{is_float, is_integer};
use lakeshared_plan::{
    Aggregate, AggregateFunction, ArithmeticOperator, ComparisonOperator, DataType, Expression,
    Plan,
};
use lakeshared_types::Datum;

use crate::Result;
use crate::aggregate::specification::{AggregationPlan, Grouping};
use crate::chunk::{Chunk, ChunkBuilder};
use crate::plan_compiler::CompiledPlan;

/// The state has the plan's keys and aggregates, a row count, and a count of each sum's inputs.
pub struct StatePlan {
    pub partial_grouping: Grouping,
    pub merge_grouping: Grouping,
    /// The number of keys and aggregates of the plan.
    result_column_count: usize,
    negation: Vec<Scalar>,
    has_rows: Predicate,
    /// The state with NULL for each sum that has no input.
    normalization: Vec<Scalar>,
}

impl StatePlan {
    /// Returns `None` unless `plan` is an exactly invertible aggregation without joins.
    pub fn compile(plan: &Plan, input_types: &[DataType]) -> Result<Option<StatePlan>> {
        let Plan::Aggregate {
            input,
            keys,
            aggregates,
        } = plan
        else {
            return Ok(None);
        };
        let is_eligible = is_eligible_input(input)
            && keys.iter().all(|key| is_eligible_key(key, input_types))
            && (aggregates.iter()).all(|aggregate| is_eligible_aggregate(aggregate, input_types));
        if !is_eligible {
            return Ok(None);
        }
        let result_column_count = keys.len() + aggregates.len();
        let mut state_aggregates = aggregates.clone();
        let mut add_count = |argument: Option<Expression>, filter: Option<Expression>| {
            let count = Aggregate {
                function: AggregateFunction::Count,
                argument,
                is_distinct: false,
                filter,
            };
            state_aggregates.push(count);
            is_positive(keys.len() + state_aggregates.len() - 1)
        };
        let has_rows = add_count(None, None);
        let sums = (keys.len()..)
            .zip(aggregates)
            .filter(|(_, aggregate)| aggregate.function == AggregateFunction::Sum);
        let sum_conditions: Vec<(usize, Expression)> = sums
            .map(|(index, sum)| (index, add_count(sum.argument.clone(), sum.filter.clone())))
            .collect();
        let mut aggregation = AggregationPlan::compile(input_types, keys, &state_aggregates)?;
        let types = aggregation.final_grouping.list_output_types();
        let mut normalization: Vec<Expression> = (0..types.len()).map(Expression::Column).collect();
        let mut negation = normalization.clone();
        for result in &mut negation[keys.len()..] {
            *result = Expression::Negate(result.clone().into());
        }
        for (index, has_inputs) in sum_conditions {
            let null = Expression::Constant {
                data_type: types[index],
                value: Datum::Null,
            };
            normalization[index] = Expression::Case {
                branches: vec![(has_inputs, Expression::Column(index))],
                otherwise: null.into(),
            };
        }
        let compiler = ExpressionCompiler::new(&types);
        Ok(Some(StatePlan {
            partial_grouping: aggregation.partial_groupings.swap_remove(0),
            merge_grouping: aggregation.final_grouping,
            result_column_count,
            negation: compiler.compile_scalars(&negation)?,
            has_rows: compiler.compile_predicate(&has_rows)?,
            normalization: compiler.compile_scalars(&normalization)?,
        }))
    }

    pub fn negate_state(&self, state: &[Chunk]) -> Result<Vec<Chunk>> {
        project_chunks(state, &[], &self.negation)
    }

    /// Removes the groups without rows, and the sums without inputs.
    pub fn remove_empty_results(&self, state: &[Chunk]) -> Result<Vec<Chunk>> {
        project_chunks(
            state,
            std::slice::from_ref(&self.has_rows),
            &self.normalization,
        )
    }

    /// Returns the plan's partial results.
    pub fn select_results(&self, state: &Chunk) -> Chunk {
        Chunk {
            row_count: state.row_count,
            columns: state.columns[..self.result_column_count].to_vec(),
        }
    }
}

fn is_positive(count_index: usize) -> Expression {
    let zero = Expression::Constant {
        data_type: DataType::Int8,
        value: Datum::Word(0),
    };
    Expression::Compare {
        operator: ComparisonOperator::Greater,
        left: Expression::Column(count_index).into(),
        right: zero.into(),
    }
}

fn project_chunks(
    chunks: &[Chunk],
    predicates: &[Predicate],
    scalars: &[Scalar],
) -> Result<Vec<Chunk>> {
    let mut output = Vec::new();
    for chunk in chunks {
        let mut builder = ChunkBuilder::new(&list_types(scalars));
        split_into_batches(
            &chunk.columns,
            &Bitmap::new(chunk.row_count, true),
            |mut batch| {
                apply_predicates(predicates, &mut batch)?;
                builder.row_count += batch.selection.count_ones();
                for (vector, column) in evaluate_scalars(scalars, &batch)?
                    .iter()
                    .zip(&mut builder.columns)
                {
                    vector.append_selection_to(column, &batch.selection);
                }
                Result::Ok(())
            },
        )?;
        output.extend((builder.row_count > 0).then(|| builder.take_chunk()));
    }
    Ok(output)
}

/// Tells whether `plan` only scans, filters, and projects values that are eligible for a sum.
fn is_eligible_input(plan: &Plan) -> bool {
    match plan {
        Plan::Scan(_) => true,
        Plan::Append(inputs) => inputs.iter().all(is_eligible_input),
        Plan::Filter { input, .. } => is_eligible_input(input),
        Plan::Project { input, expressions } => {
            let are_eligible = |compiled: CompiledPlan<'_>| {
                (expressions.iter())
                    .all(|expression| has_fixed_scale(expression, &compiled.output_types))
            };
            is_eligible_input(input) && CompiledPlan::compile(input).is_ok_and(are_eligible)
        }
        _ => false,
    }
}

/// Equal values of the key must be indistinguishable.
fn is_eligible_key(key: &Expression, input_types: &[DataType]) -> bool {
    match find_type(key, input_types) {
        Some(DataType::Numeric) => {
            matches!(key, Expression::Extract { .. }) || has_fixed_scale(key, input_types)
        }
        data_type => data_type
            .is_some_and(|data_type| !is_float(data_type) && data_type != DataType::OrderKey),
    }
}

fn is_eligible_aggregate(aggregate: &Aggregate, input_types: &[DataType]) -> bool {
    match (aggregate.function, &aggregate.argument) {
        _ if aggregate.is_distinct => false,
        (AggregateFunction::Count, _) => true,
        (AggregateFunction::Sum, Some(argument)) => {
            !find_type(argument, input_types).is_some_and(is_float)
                && has_fixed_scale(argument, input_types)
        }
        _ => false,
    }
}

/// Tells whether `expression` is no numeric, or is finite and has one display scale whenever that
/// holds for the input columns.
fn has_fixed_scale(expression: &Expression, input_types: &[DataType]) -> bool {
    let check_operand = |operand| has_fixed_scale(operand, input_types);
    match expression {
        _ if find_type(expression, input_types) != Some(DataType::Numeric) => true,
        Expression::Column(_) => true,
        Expression::Constant { value, .. } => {
            *value == Datum::Null || Value::from(value).to_scaled().is_some()
        }
        Expression::Arithmetic {
            operator,
            left,
            right,
            ..
        } => *operator != ArithmeticOperator::Divide && check_operand(left) && check_operand(right),
        Expression::Negate(operand) | Expression::Round { operand, .. } => check_operand(operand),
        Expression::Cast { operand, .. } => find_type(operand, input_types).is_some_and(is_integer),
        _ => false,
    }
}

fn find_type(expression: &Expression, input_types: &[DataType]) -> Option<DataType> {
    let scalar = ExpressionCompiler::new(input_types).compile_scalar(expression);
    scalar.ok().map(|scalar| scalar.data_type)
}
