//! The operators that decide the order of a sorted result.

use lakeshared_types::RelationId;

use crate::{JoinKind, Plan};

/// Two plans for the same rows that have equal `RowOrder`s return them in the same total order below a
/// `Sort`, also if either has the masks of [`crate::MaskScope::StreamingOperators`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowOrder(Vec<OrderSource>);

/// An operator that adds to the identity of its rows, or chooses among them.
#[derive(Clone, Debug, PartialEq, Eq)]
enum OrderSource {
    Table(RelationId),
    Values { row_count: usize },
    Append { input_count: usize },
    Join(JoinKind),
    Groups { key_count: usize },
    Unnest,
    Sort,
}

impl Plan {
    pub fn describe_row_order(&self) -> RowOrder {
        use JoinKind::{Anti, Mark, NullAwareMark, Semi};
        let (mut sources, mut unvisited_plans) = (Vec::new(), vec![self]);
        while let Some(plan) = unvisited_plans.pop() {
            sources.extend(match plan {
                Plan::HashJoin {
                    kind: Semi | Anti | Mark | NullAwareMark,
                    probe,
                    ..
                } => {
                    unvisited_plans.push(probe);
                    continue;
                }
                Plan::HashJoin { kind, .. } => Some(OrderSource::Join(*kind)),
                Plan::Scan(scan) => Some(OrderSource::Table(scan.relation)),
                Plan::Values { rows, .. } => Some(OrderSource::Values {
                    row_count: rows.len(),
                }),
                Plan::Append(inputs) => Some(OrderSource::Append {
                    input_count: inputs.len(),
                }),
                Plan::Aggregate { keys, .. } => Some(OrderSource::Groups {
                    key_count: keys.len(),
                }),
                Plan::Unnest { .. } => Some(OrderSource::Unnest),
                Plan::TopN { .. } | Plan::Sort { .. } | Plan::Window { .. } => {
                    Some(OrderSource::Sort)
                }
                Plan::Filter { .. }
                | Plan::Project { .. }
                | Plan::Shared(_)
                | Plan::RankFilter { .. }
                | Plan::Intermediate { .. } => None,
            });
            unvisited_plans.extend(plan.list_inputs());
        }
        RowOrder(sources)
    }
}
