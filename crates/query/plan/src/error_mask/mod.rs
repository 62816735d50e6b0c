//! Rewrites a plan so that an error is raised only for a row that reaches the result.
//!
//! An error becomes a `Text` value (see [`crate::ErrorFunction`]) in a further column. A *row error* means
//! that a condition failed, so the row may not exist. A *value error* means that the value of one
//! column is unknown, and fails only an expression that reads it. Each disappears with its row.

mod aggregation;
mod join;
mod rows;
mod unread_errors;

pub use self::rows::pass_on_error;
use self::rows::{MaskedRows, catch_error, coalesce_errors, ignore_error};
pub use self::unread_errors::may_raise_unread_error;
use crate::Expression::{self, Column};
use crate::{DataType, JoinKind, Plan, Unnest};

/// The operators that [`mask_errors`] rewrites.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MaskScope {
    /// Those that still run after the first result row. After an error of any other operator, the
    /// client can send the query again with `AllOperators`.
    StreamingOperators,
    AllOperators,
}

/// What can still exclude an output row of an operator.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Exclusion {
    None,
    /// An aggregation or a window raises the errors of its input in spite of such a consumer, as in
    /// PostgreSQL. A query that fails for most rows then ends at the first one.
    FilterOrLimit,
    Join,
}

pub struct MaskedPlan {
    pub plan: Plan,
    /// Whether the plan has one more column, with the error of each row.
    pub has_error_column: bool,
}

/// What the client does with the rows of a plan.
#[derive(Clone, Copy, Debug, Default)]
pub struct RowConsumer {
    pub has_filter: bool,
    pub can_stop_early: bool,
}

/// If `consumer` can exclude a row, it gets the row's error and must raise it. Returns `None` if the
/// result would be too large.
pub fn mask_errors(plan: &Plan, scope: MaskScope, consumer: RowConsumer) -> Option<MaskedPlan> {
    let returns_errors = consumer.has_filter || consumer.can_stop_early;
    let exclusion = match returns_errors {
        true => Exclusion::FilterOrLimit,
        false => Exclusion::None,
    };
    let mut rows = match plan {
        // Raising these errors directly saves a second evaluation.
        Plan::Project { input, expressions } if !returns_errors => {
            let rows = scope.mask_plan(input, exclusion)?;
            let expressions = rows.read_all(expressions);
            MaskedRows::new(rows.plan.add_projection(expressions))
        }
        _ => scope.mask_plan(plan, exclusion)?,
    };
    // A filter of the client must not read an unknown value.
    if returns_errors && !consumer.has_filter {
        let value_errors = rows.value_errors.iter_mut().map(Option::take);
        rows.row_error = coalesce_errors([rows.row_error].into_iter().chain(value_errors));
    }
    Some(MaskedPlan {
        has_error_column: rows.row_error.is_some(),
        plan: rows.raise_value_errors(),
    })
}

impl MaskScope {
    /// With `Exclusion::None`, the result has no row error.
    fn mask_plan(self, plan: &Plan, exclusion: Exclusion) -> Option<MaskedRows> {
        let rows = match plan {
            _ if self == MaskScope::StreamingOperators && !plan.is_streaming() => {
                MaskedRows::new(plan.clone())
            }
            Plan::Filter { input, predicates } => self.mask_filter(input, predicates, exclusion)?,
            Plan::Project { input, expressions } => {
                mask_projection(self.mask_plan(input, exclusion)?, expressions)
            }
            Plan::Append(inputs) => MaskedRows::concatenate(Option::from_iter(
                inputs.iter().map(|input| self.mask_plan(input, exclusion)),
            )?),
            Plan::HashJoin {
                kind: JoinKind::Full,
                ..
            } if self == MaskScope::StreamingOperators && exclusion != Exclusion::None => {
                self.mask_unmatched_probe_rows(plan)?
            }
            // It has evaluated all pairs of rows once before its first row.
            Plan::HashJoin { kind, .. }
                if self == MaskScope::StreamingOperators && !kind.is_streaming() =>
            {
                MaskedRows::new(plan.clone())
            }
            Plan::HashJoin { .. } => self.mask_join(plan, exclusion).filter(|rows| {
                self == MaskScope::StreamingOperators || is_within_size_limit(&rows.plan, plan)
            })?,
            Plan::Unnest { input, unnest } => {
                let exclusion = exclusion.max(Exclusion::FilterOrLimit);
                mask_unnest(self.mask_plan(input, exclusion)?, unnest)
            }
            // All occurrences must get the same plan.
            Plan::Shared(input) => (self.mask_plan(input, Exclusion::Join)?)
                .add_operator(|input| Plan::Shared(Box::new(input))),
            Plan::Aggregate {
                input,
                keys,
                aggregates,
            } => self.mask_aggregation(input, keys, aggregates, exclusion)?,
            Plan::Window { input, window } => self.mask_window(input, window, exclusion)?,
            Plan::TopN {
                input,
                keys,
                row_count,
            } => self.mask_top_n(input, keys, *row_count, exclusion)?,
            Plan::Sort {
                input,
                keys,
                estimated_row_count,
            } => MaskedRows::new(Plan::Sort {
                input: Box::new(self.mask_plan(input, Exclusion::None)?.raise_value_errors()),
                keys: keys.clone(),
                estimated_row_count: *estimated_row_count,
            }),
            Plan::Scan(_)
            | Plan::Values { .. }
            | Plan::Intermediate { .. }
            | Plan::RankFilter { .. } => MaskedRows::new(plan.clone()),
        };
        Some(match exclusion {
            Exclusion::None => rows.raise_row_error(),
            _ => rows,
        })
    }

    fn mask_filter(
        self,
        input: &Plan,
        predicates: &[Expression],
        exclusion: Exclusion,
    ) -> Option<MaskedRows> {
        let rows = self.mask_plan(input, exclusion.max(Exclusion::FilterOrLimit))?;
        let predicates = rows.read_all(predicates);
        if exclusion == Exclusion::None {
            return Some(rows.add_operator(|input| input.add_filter(predicates)));
        }
        let tests = predicates.iter().map(pass_on_error).collect();
        let mut rows = rows.add_operator(|input| input.add_filter(tests));
        let error = coalesce_errors(predicates.iter().map(catch_error));
        let error = error.map(|error| rows.append_column(error));
        rows.add_row_error(error);
        Some(rows)
    }
}

/// A masked join can repeat its inputs, so nested ones make a plan exponential.
fn is_within_size_limit(masked_plan: &Plan, plan: &Plan) -> bool {
    const MAX_GROWTH_FACTOR: usize = 8;
    const GROWTH_LIMIT_BYTES: [usize; 2] = [256 << 10, 8 << 20];
    let [masked_size, size] = [masked_plan, plan]
        .map(|plan| postcard::experimental::serialized_size(plan).expect("a plan is serializable"));
    let [min_limit, max_limit] = GROWTH_LIMIT_BYTES;
    masked_size <= size + (size * MAX_GROWTH_FACTOR).clamp(min_limit, max_limit)
}

fn mask_projection(mut rows: MaskedRows, expressions: &[Expression]) -> MaskedRows {
    let mask_expression = |expression: &Expression| match expression {
        &Column(index) => (rows.values[index].clone(), rows.value_errors[index].clone()),
        _ => {
            let expression = rows.read(expression);
            (ignore_error(&expression), catch_error(&expression))
        }
    };
    (rows.values, rows.value_errors) = expressions.iter().map(mask_expression).unzip();
    rows.project_columns()
}

/// An array that fails gives one row with that error.
fn mask_unnest(mut rows: MaskedRows, unnest: &Unnest) -> MaskedRows {
    let array = rows.read(&unnest.array);
    let error = catch_error(&array).map(|error| rows.append_column(error));
    let [element, number] = [0, 1].map(|offset| Column(rows.plan.count_columns() + offset));
    rows.plan = Plan::Unnest {
        input: Box::new(rows.plan),
        unnest: Box::new(Unnest {
            array: ignore_error(&array),
            keeps_empty_rows: unnest.keeps_empty_rows || error.is_some(),
            ..unnest.clone()
        }),
    };
    if let (Some(error), false) = (&error, unnest.keeps_empty_rows) {
        let tests = [&number, error].map(|column| column.clone().test_not_null());
        rows.plan = rows.plan.add_filter(vec![Expression::Or(tests.into())]);
    }
    rows.values.extend([element, number]);
    rows.value_errors.extend([error.clone(), error.clone()]);
    rows.add_row_error(error);
    rows
}

fn build_absent_error() -> Expression {
    Expression::from_null(DataType::Text)
}
