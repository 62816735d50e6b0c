//! Gives all references to a CTE within one fragment equal plans, which scan nodes run once.

use std::collections::{BTreeMap, BTreeSet};

use pgrx::pg_sys::AttrNumber;

use super::{ColumnId, list_columns};
use crate::fragment::Fragment;
use crate::source::{Input, SubquerySource};

#[derive(Default)]
struct CteUsage {
    reference_count: usize,
    /// The columns that any reference can read.
    attribute_numbers: BTreeSet<AttrNumber>,
}

/// The CTEs of a fragment and of its subqueries, by their plan ID.
#[derive(Default)]
pub struct SharedCtes(BTreeMap<i32, CteUsage>);

impl SharedCtes {
    pub fn from_fragment(fragment: &Fragment) -> SharedCtes {
        let mut ctes = SharedCtes::default();
        ctes.add_references(fragment);
        ctes
    }

    fn add_references(&mut self, fragment: &Fragment) {
        fragment.source.walk(&mut |source| {
            let Input::Subquery(subquery) = &source.input else {
                return;
            };
            if let Some(plan_id) = subquery.get_cte_plan_id() {
                let mut expressions = fragment.list_row_expressions(&fragment.outputs);
                let conditions = fragment.source.list_own_conditions().into_iter();
                expressions.extend(conditions.map(|condition| condition.clause));
                let mut columns = list_columns(&expressions);
                columns.retain(|column| column.range_index == subquery.range_index);
                let usage = self.0.entry(plan_id).or_default();
                (usage.attribute_numbers).extend(columns.iter().map(|id| id.attribute_number));
                usage.reference_count += 1;
                if usage.reference_count > 1 {
                    return;
                }
            }
            (subquery.branches.iter()).for_each(|branch| self.add_references(branch));
        });
    }

    /// If other references read the CTE of `subquery`, returns `columns` and those that they need.
    pub fn extend_columns(
        &self,
        subquery: &SubquerySource,
        columns: &[ColumnId],
    ) -> Option<Vec<ColumnId>> {
        let usage = self.0.get(&subquery.get_cte_plan_id()?)?;
        let mut numbers = usage.attribute_numbers.clone();
        numbers.extend(columns.iter().map(|column| column.attribute_number));
        let output_count = subquery.branches[0].outputs.len() as AttrNumber;
        numbers.retain(|number| (1..=output_count).contains(number));
        let columns = numbers.into_iter().map(|attribute_number| ColumnId {
            range_index: subquery.range_index,
            attribute_number,
        });
        (usage.reference_count > 1).then(|| columns.collect())
    }
}
