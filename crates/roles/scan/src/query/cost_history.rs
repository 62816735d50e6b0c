//! Predicts the CPU time of a query from earlier queries with the same operators and columns.
//!
//! The scheduler can project only a query's running stage. Under overload, the cheap first stages of
//! new queries would otherwise overtake the later stages of older ones, and few would finish.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use lakeshared_plan::Plan;
use lakeshared_types::Oid;
use quick_cache::sync::Cache;

const MAX_SHAPE_COUNT: usize = 10_000;

/// A hash of a role and a plan, without the plan's expressions and choice of partitions.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct QueryShape(u64);

impl QueryShape {
    pub fn new(role: Oid, plan: &Plan) -> QueryShape {
        let (mut hasher, mut unvisited_plans) = (DefaultHasher::new(), vec![plan]);
        role.hash(&mut hasher);
        while let Some(plan) = unvisited_plans.pop() {
            let mut inputs = plan.list_inputs();
            (std::mem::discriminant(plan), inputs.len().checked_ilog2()).hash(&mut hasher);
            match plan {
                Plan::Append(_) => inputs.truncate(1),
                Plan::Scan(scan) => (scan.columns.iter())
                    .for_each(|column| column.descriptor.name.hash(&mut hasher)),
                Plan::Aggregate {
                    keys, aggregates, ..
                } => {
                    keys.iter()
                        .for_each(|key| key.visit_columns(&mut |index| index.hash(&mut hasher)));
                    aggregates
                        .iter()
                        .for_each(|call| call.is_distinct.hash(&mut hasher));
                }
                _ => {}
            }
            unvisited_plans.extend(inputs);
        }
        QueryShape(hasher.finish())
    }
}

pub struct CostHistory(Cache<QueryShape, Duration>);

impl Default for CostHistory {
    fn default() -> CostHistory {
        CostHistory(Cache::new(MAX_SHAPE_COUNT))
    }
}

impl CostHistory {
    /// Returns zero for an unknown shape.
    pub fn predict_cpu_time(&self, shape: QueryShape) -> Duration {
        self.0.get(&shape).unwrap_or_default()
    }

    /// The `cpu_time` of a query that did not finish is only a lower bound.
    pub fn record_query(&self, shape: QueryShape, cpu_time: Duration, has_finished: bool) {
        let prediction = match self.0.get(&shape) {
            Some(previous) if has_finished => (previous + cpu_time) / 2,
            previous => cpu_time.max(previous.unwrap_or_default()),
        };
        self.0.insert(shape, prediction);
    }
}
