//! Finds the columns whose compressed and TOAST values later operators can expand.

use std::collections::BTreeSet;

use lakeshared_plan::{AggregateFunction, Expression, JoinKind, Plan};

use crate::fragment::Mode;

/// A superset of the output columns of one operator whose contents are read later. The other columns
/// are only copied in their stored form or tested for NULL. It affects only the sizes of batches.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ExpandedColumns {
    All,
    /// An index beyond the operator's columns has no effect.
    Indexes(BTreeSet<usize>),
}

impl ExpandedColumns {
    const NONE: ExpandedColumns = ExpandedColumns::Indexes(BTreeSet::new());

    /// Returns the set for the rows that a fragment's pipelines output: the input of `plan` if that
    /// is an aggregation or a top-N, and otherwise its output.
    pub fn from_root(plan: &Plan, mode: &Mode) -> ExpandedColumns {
        let mut columns = ExpandedColumns::NONE;
        match (plan, mode) {
            (
                Plan::Aggregate {
                    keys, aggregates, ..
                },
                _,
            ) => {
                columns.add_expressions(keys);
                for aggregate in aggregates {
                    use AggregateFunction::{AnyValue, Count};
                    let is_expanded =
                        aggregate.is_distinct || !matches!(aggregate.function, Count | AnyValue);
                    if let Some(argument) = &aggregate.argument {
                        columns.add_expression(argument, is_expanded);
                    }
                    columns.add_expressions(&aggregate.filter);
                }
            }
            (Plan::TopN { keys, .. }, _) => {
                keys.iter()
                    .for_each(|key| columns.add_column(key.column_index));
            }
            (_, Mode::Materialize(layout)) => {
                if let Some(partitioning) = &layout.partitioning {
                    columns.add_expressions(&partitioning.keys);
                }
            }
            (_, Mode::CollectSets { keys, arguments }) => {
                columns.add_expressions(keys.iter().chain(arguments));
            }
            // A check must get the same batches as the run whose refusals it reports.
            (_, Mode::Execute | Mode::CollectRows(_) | Mode::Check(_)) => {}
            (_, Mode::Merge | Mode::SplitRanges | Mode::Copy) => return ExpandedColumns::All,
        }
        columns
    }

    /// Converts the set for the output of `plan` to that for its input or probe side.
    pub fn map_to_input(&self, plan: &Plan) -> ExpandedColumns {
        if *self == ExpandedColumns::All {
            return ExpandedColumns::All;
        }
        let mut columns = self.clone();
        match plan {
            Plan::Append(_) => {}
            Plan::Filter { predicates, .. } => columns.add_expressions(predicates),
            Plan::Project { expressions, .. } => {
                columns = ExpandedColumns::NONE;
                for (index, expression) in expressions.iter().enumerate() {
                    columns.add_expression(expression, self.contains_column(index));
                }
            }
            Plan::HashJoin {
                kind,
                keys,
                conditions,
                ..
            } => {
                if matches!(kind, JoinKind::RightSemi | JoinKind::RightAnti) {
                    columns = ExpandedColumns::NONE;
                }
                columns.add_expressions(keys.iter().map(|(key, _)| key).chain(conditions));
            }
            Plan::RankFilter { window, .. } => {
                let sort_columns = window.sort_keys.iter().map(|key| &key.column_index);
                for &index in window.partition_columns.iter().chain(sort_columns) {
                    columns.add_column(index);
                }
            }
            Plan::Unnest { unnest, .. } => columns.add_expression(&unnest.array, true),
            _ => return ExpandedColumns::All,
        }
        columns
    }

    pub fn contains_column(&self, index: usize) -> bool {
        match self {
            ExpandedColumns::All => true,
            ExpandedColumns::Indexes(indexes) => indexes.contains(&index),
        }
    }

    fn add_column(&mut self, index: usize) {
        if let ExpandedColumns::Indexes(indexes) = self {
            indexes.insert(index);
        }
    }

    /// Adds the columns for `expressions` whose results are expanded.
    fn add_expressions<'e>(&mut self, expressions: impl IntoIterator<Item = &'e Expression>) {
        for expression in expressions {
            self.add_expression(expression, true);
        }
    }

    /// Adds the columns that `expression` expands, and with `is_result_expanded` those that it returns.
    fn add_expression(&mut self, expression: &Expression, is_result_expanded: bool) {
        match expression {
            Expression::Column(_) if !is_result_expanded => {}
            Expression::IsNull(operand) => self.add_expression(operand, false),
            Expression::Not(operand) => self.add_expression(operand, true),
            Expression::And(operands) | Expression::Or(operands) => self.add_expressions(operands),
            Expression::Coalesce(operands) => {
                for operand in operands {
                    self.add_expression(operand, is_result_expanded);
                }
            }
            Expression::Case {
                branches,
                otherwise,
            } => {
                for (condition, result) in branches {
                    self.add_expression(condition, true);
                    self.add_expression(result, is_result_expanded);
                }
                self.add_expression(otherwise, is_result_expanded);
            }
            _ => expression.visit_columns(&mut |index| self.add_column(index)),
        }
    }
}
