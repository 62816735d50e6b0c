//! Removes `DISTINCT` from counts of parents in a join of a parent table with its children.
//!
//! If a column is unique among the probe rows, and the groups depend only on probe columns, then
//! its distinct values in a group are its values in one pair of each probe row.

use lakeshared_plan::{Aggregate, AggregateFunction, Expression, JoinKind, Plan};

use super::lowering::list_plan_types;
use super::uniqueness::{Nulls, is_unique_column};
use crate::Result;

/// An inner join without conditions, below any number of projections.
struct ProjectedJoin<'p> {
    /// From the top down.
    projections: Vec<&'p [Expression]>,
    probe: &'p Plan,
    probe_width: usize,
    build: &'p Plan,
    keys: &'p [(Expression, Expression)],
}

/// Returns an equivalent input and aggregates with fewer distinct counts, if there are any.
pub fn simplify_distinct_counts(
    input: &Plan,
    keys: &[Expression],
    aggregates: &[Aggregate],
) -> Result<Option<(Plan, Vec<Aggregate>)>> {
    if !aggregates.iter().any(|aggregate| aggregate.is_distinct) {
        return Ok(None);
    }
    let join = ProjectedJoin::find(input)?;
    let Some(join) = join.filter(|join| keys.iter().all(|key| join.reads_only_probe(key, 0)))
    else {
        return Ok(None);
    };
    let mark = Expression::Column(list_plan_types(input)?.len());
    let simplify = |aggregate: &Aggregate| {
        join.simplify_count(aggregate, &mark)
            .unwrap_or_else(|| aggregate.clone())
    };
    let simplified: Vec<Aggregate> = aggregates.iter().map(simplify).collect();
    if simplified == aggregates {
        return Ok(None);
    }
    Ok(Some((join.add_first_mark()?, simplified)))
}

impl<'p> ProjectedJoin<'p> {
    fn find(mut plan: &'p Plan) -> Result<Option<ProjectedJoin<'p>>> {
        let mut projections = Vec::new();
        while let Plan::Project { input, expressions } = plan {
            projections.push(expressions.as_slice());
            plan = input;
        }
        Ok(match plan {
            Plan::HashJoin {
                kind: JoinKind::Inner,
                probe,
                build,
                keys,
                conditions,
            } if conditions.is_empty() => Some(ProjectedJoin {
                projections,
                probe,
                probe_width: list_plan_types(probe)?.len(),
                build,
                keys,
            }),
            _ => None,
        })
    }

    /// `expression` is over the output of `projections[level]`, or of the join below them all.
    fn reads_only_probe(&self, expression: &Expression, level: usize) -> bool {
        let mut reads_only_probe = true;
        expression.visit_columns(&mut |index| {
            reads_only_probe &= match self.projections.get(level) {
                Some(expressions) => self.reads_only_probe(&expressions[index], level + 1),
                None => index < self.probe_width,
            }
        });
        reads_only_probe
    }

    fn simplify_count(&self, aggregate: &Aggregate, mark: &Expression) -> Option<Aggregate> {
        let has_probe_filter = aggregate
            .filter
            .iter()
            .all(|filter| self.reads_only_probe(filter, 0));
        if !matches!(
            aggregate.function,
            AggregateFunction::Count | AggregateFunction::DenseDistinctCount
        ) || !aggregate.is_distinct
            || !has_probe_filter
        {
            return None;
        }
        let mut index = get_column_index(aggregate.argument.as_ref()?)?;
        for expressions in &self.projections {
            index = get_column_index(&expressions[index])?;
        }
        let is_argument =
            |key, offset| get_column_index(key).is_some_and(|key| key + offset == index);
        let mut keys = self.keys.iter();
        let key = keys
            .find(|(probe, build)| is_argument(probe, 0) || is_argument(build, self.probe_width));
        // A key equals its probe key, and is never NULL in a pair.
        let (probe_index, argument) = match key {
            Some((probe_key, _)) => (get_column_index(probe_key)?, None),
            None => (index, aggregate.argument.clone()),
        };
        let is_simple = probe_index < self.probe_width
            && is_unique_column(self.probe, probe_index, Nulls::Distinct);
        is_simple.then(|| Aggregate {
            function: AggregateFunction::Count,
            argument,
            is_distinct: false,
            filter: Some(match &aggregate.filter {
                Some(filter) => Expression::And(vec![mark.clone(), filter.clone()]),
                None => mark.clone(),
            }),
        })
    }

    /// Returns the plan with the join's mark as an additional last column.
    fn add_first_mark(&self) -> Result<Plan> {
        let mut mark_index = self.probe_width + list_plan_types(self.build)?.len();
        let mut plan = Plan::HashJoin {
            kind: JoinKind::InnerFirstMark,
            probe: Box::new(self.probe.clone()),
            build: Box::new(self.build.clone()),
            keys: self.keys.to_vec(),
            conditions: Vec::new(),
        };
        for &expressions in self.projections.iter().rev() {
            plan = Plan::Project {
                input: Box::new(plan),
                expressions: [expressions, &[Expression::Column(mark_index)]].concat(),
            };
            mark_index = expressions.len();
        }
        Ok(plan)
    }
}

fn get_column_index(expression: &Expression) -> Option<usize> {
    match expression {
        &Expression::Column(index) => Some(index),
        _ => None,
    }
}
