//! Exact percentiles.
//!
//! Small groups are exchanged and sorted. For large groups, a histogram finds the buckets that hold
//! the percentiles, and only the values in those buckets leave their nodes.

use lakeshared_columnar::Value;
use lakeshared_expression::function::has_buckets;
use lakeshared_expression::scalar::ExpressionCompiler;
use lakeshared_plan::AggregateFunction::{self, Count, Sum};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{
    Aggregate, DataType, NumberFunction, PercentileMethod, Plan, ScalarFunction, SortKey, Window,
    WindowFunction,
};
use lakeshared_types::Datum;

use super::holistic::build_group_window;
use super::inspection::{Buckets, get_expression_type};
use super::lowering::Coordinator;
use crate::Result;

/// The counters of all groups together fit a core's cache.
const MAX_CELL_COUNT: usize = 1 << 16;
/// Each thread outputs all counters, and two windows sort them.
const MIN_ROWS_PER_CELL: usize = 512;
const MIN_BUCKET_COUNT: usize = 256;
const MAX_BUCKET_COUNT: usize = 4096;
const MAX_HISTOGRAM_GROUP_COUNT: usize = 8192;
/// Outliers can put most values into one bucket. A further histogram then covers that bucket.
const MAX_HISTOGRAM_COUNT: usize = 3;
const MIN_ZOOM_FACTOR: i64 = 8;

/// Returns window functions for `percentiles`. `continuous_methods` replace the method `Continuous`.
fn list_functions(
    percentiles: &[AggregateFunction],
    column: usize,
    weight_column: Option<usize>,
    continuous_methods: &[PercentileMethod],
) -> Vec<WindowFunction> {
    let mut functions = Vec::new();
    for percentile in percentiles {
        if let &AggregateFunction::Percentile {
            fraction_bits,
            is_continuous,
            is_descending,
        } = percentile
        {
            let methods = if is_continuous {
                continuous_methods
            } else {
                &[PercentileMethod::Discrete]
            };
            functions.extend(methods.iter().map(|&method| WindowFunction::Percentile {
                column,
                weight_column,
                fraction_bits,
                method,
                is_reversed: is_descending,
            }));
        }
    }
    functions
}

/// `rows` has `width` columns. Outputs the partition columns of `window`, and its results.
fn select_results(rows: Plan, width: usize, window: Window) -> Plan {
    let outputs = (0..window.partition_columns.len()).chain(width..width + window.functions.len());
    rows.add_window(window).add_projection(outputs.map(Column))
}

fn count_groups(rows: &Plan, keys: &[Expression], more_keys: &[Expression]) -> Plan {
    rows.clone().add_aggregation(
        [keys, more_keys].concat(),
        vec![Aggregate::new(Count, None)],
    )
}

/// Returns the operand of a cast to `Float8` that keeps the order, which is cheaper to read.
fn remove_float_cast<'e>(input: &Plan, value: &'e Expression) -> Result<&'e Expression> {
    let operand = match value {
        Expression::Cast {
            operand,
            target_type: DataType::Float8,
        } => operand,
        Expression::Call {
            function: ScalarFunction::Number(NumberFunction::Convert(DataType::Float8)),
            arguments,
        } => &arguments[0],
        _ => value,
    };
    let scalar = ExpressionCompiler::new(&super::lowering::list_plan_types(input)?)
        .compile_scalar(operand)?;
    Ok(
        if has_buckets(scalar.data_type) && !scalar.is_likely_wide() {
            operand
        } else {
            value
        },
    )
}

impl Coordinator<'_> {
    /// Outputs `keys` and `percentiles` for each group of `input` that has a `value`. The last column
    /// of `groups` is at least the row count of each group.
    pub fn plan_percentiles(
        &mut self,
        input: Plan,
        keys: &[Expression],
        value: &Expression,
        percentiles: &[AggregateFunction],
        groups: &Plan,
    ) -> Result<Plan> {
        let (key_count, operand) = (keys.len(), remove_float_cast(&input, value)?);
        let value_type = get_expression_type(&input, value)?;
        let rows = input.add_filter(vec![operand.clone().test_not_null()]);
        let group_count = self.materialize_all_columns(groups)?.count_rows().max(1);
        let row_count = self.sum_last_column(groups)?;
        let build_window = |value_column: usize, weight_column| {
            let functions = list_functions(
                percentiles,
                value_column,
                weight_column,
                &[PercentileMethod::Continuous],
            );
            let sort_keys = (key_count..=value_column).map(|column| SortKey::new(column, false));
            build_group_window(key_count, sort_keys.collect(), functions)
        };
        if row_count / group_count < self.limits.get_parallel_row_count() / 2
            || group_count > MAX_HISTOGRAM_GROUP_COUNT
        {
            let window = Window {
                estimated_row_count: row_count,
                ..build_window(key_count, None)
            };
            return Ok(select_results(
                rows.add_projection(keys.iter().chain([value]).cloned()),
                key_count + 1,
                window,
            ));
        } else if !has_buckets(value_type) {
            let pairs = count_groups(&rows, keys, std::slice::from_ref(value));
            return Ok(select_results(
                pairs,
                key_count + 2,
                build_window(key_count, Some(key_count + 1)),
            ));
        }

        let cell_count = MAX_CELL_COUNT.min(row_count / MIN_ROWS_PER_CELL);
        let bucket_count = (cell_count / group_count).clamp(MIN_BUCKET_COUNT, MAX_BUCKET_COUNT);
        let mut buckets = self.measure_buckets(&rows, operand, bucket_count as u16)?;
        let mut histogram_count = 0;
        let (histogram, targets) = loop {
            let histogram = count_groups(&rows, keys, &[buckets.build_index(operand)]);
            let targets = self.find_target_buckets(&histogram, key_count, percentiles)?;
            histogram_count += 1;
            let target_cells = histogram
                .clone()
                .add_filter(vec![build_target_test(Column(key_count), &targets)]);
            match zoom_buckets(buckets, &targets).filter(|_| histogram_count < MAX_HISTOGRAM_COUNT)
            {
                Some(zoomed) if self.sum_last_column(&target_cells)? > row_count / 4 => {
                    buckets = zoomed
                }
                _ => break (histogram, targets),
            }
        };
        // Each other bucket becomes one row without a value, which only counts.
        let is_other = Expression::Not(Box::new(build_target_test(Column(key_count), &targets)));
        let other_columns = [Expression::from_null(value_type), Column(key_count + 1)];
        let other_rows = histogram
            .add_filter(vec![is_other])
            .add_projection((0..=key_count).map(Column).chain(other_columns));
        let bucket = buckets.build_index(operand);
        let target_rows = rows.add_filter(vec![build_target_test(bucket.clone(), &targets)]);
        let weighted_rows = Plan::Append(vec![
            count_groups(&target_rows, keys, &[bucket, value.clone()]),
            other_rows,
        ]);
        Ok(select_results(
            weighted_rows,
            key_count + 3,
            build_window(key_count + 1, Some(key_count + 2)),
        ))
    }

    fn sum_last_column(&mut self, plan: &Plan) -> Result<usize> {
        let last_column = Column(super::lowering::list_plan_types(plan)?.len() - 1);
        let sum = plan
            .clone()
            .add_aggregation(Vec::new(), vec![Aggregate::new(Sum, Some(last_column))]);
        let sum = self.fetch_rows(&sum)?.columns[0].get_value(0).to_scaled();
        Ok(sum.map_or(0, |(mantissa, _)| mantissa as usize))
    }

    /// Returns the ascending buckets in which any group has a value that `percentiles` need.
    fn find_target_buckets(
        &mut self,
        histogram: &Plan,
        key_count: usize,
        percentiles: &[AggregateFunction],
    ) -> Result<Vec<i64>> {
        let methods = [PercentileMethod::Lower, PercentileMethod::Upper];
        let functions = list_functions(percentiles, key_count, Some(key_count + 1), &methods);
        let window = build_group_window(key_count, vec![SortKey::new(key_count, false)], functions);
        let rows = self.fetch_rows(&select_results(histogram.clone(), key_count + 2, window))?;
        let mut targets = std::collections::BTreeSet::new();
        for column in &rows.columns[key_count..] {
            targets.extend(
                (0..rows.row_count).filter_map(|row| match column.get_value(row) {
                    Value::Word(bucket) => Some(bucket),
                    _ => None,
                }),
            );
        }
        Ok(targets.into_iter().collect())
    }
}

fn build_target_test(bucket: Expression, targets: &[i64]) -> Expression {
    Expression::InList {
        operand: Box::new(bucket),
        values: targets.iter().copied().map(Datum::Word).collect(),
    }
}

/// Returns buckets that cover only `targets`, if that makes them much narrower.
fn zoom_buckets(buckets: Buckets, targets: &[i64]) -> Option<Buckets> {
    let (start, end) = (*targets.first()?, targets.last()? + 1);
    let width = (buckets.high - buckets.low) / f64::from(buckets.count);
    let [low, high] = [start, end].map(|index| buckets.low + index as f64 * width);
    let is_narrower = width.is_normal() && (end - start) * MIN_ZOOM_FACTOR <= buckets.count.into();
    is_narrower.then_some(Buckets {
        low,
        high,
        ..buckets
    })
}
