//! Expresses the joins that need facts from all nodes through those that one node can decide.
//!
//! Each node reports the IDs of the build rows that it matched, and an aggregation tells whether
//! `NOT IN` meets a NULL. Both are ordinary stages, which can be partitioned, hedged and repeated.

use std::rc::Rc;

use lakeshared_plan::Expression::Column;
use lakeshared_plan::{
    Aggregate, AggregateFunction, ComparisonOperator, DataType, Expression, JoinKind, Plan,
};
use lakeshared_types::Datum;

use super::joins::Join;
use super::lowering::{Coordinator, list_plan_types};
use super::stage::{Branch, Relation};
use crate::Result;

impl Coordinator<'_> {
    /// Returns `None` if nodes can run `join` as it is. `build_rows` holds its build input.
    pub fn rewrite_join(
        &mut self,
        join: Join<'_>,
        build_rows: &Rc<Relation>,
    ) -> Result<Option<Plan>> {
        use JoinKind::*;
        if matches!(
            join.kind,
            Inner | InnerFirstMark | Left | Semi | Anti | Mark
        ) {
            let Some(indexed) = self.index_ranges(join, build_rows)? else {
                return Ok(None);
            };
            let columns = 0..list_plan_types(&join.to_plan())?.len();
            return Ok(Some(
                indexed
                    .as_join(join.kind)
                    .to_plan()
                    .add_projection(columns.map(Column)),
            ));
        }
        let build = &self.read_relation(build_rows.clone()).plan;
        let join = Join { build, ..join };
        let probe_types = list_plan_types(join.probe)?;
        let pair_kind = match join.kind {
            NullAwareMark => return Ok(Some(rewrite_null_aware_mark(join, probe_types.len()))),
            RightSemi => return self.select_build_rows(join, Semi, build_rows).map(Some),
            RightAnti => return self.select_build_rows(join, Anti, build_rows).map(Some),
            Right => Inner,
            _ => Left,
        };
        let nulls = (probe_types.iter()).map(|&data_type| create_constant(data_type, Datum::Null));
        let unmatched_rows = Plan::Project {
            input: Box::new(self.select_build_rows(join, Anti, build_rows)?),
            expressions: nulls
                .chain((0..build_rows.types.len()).map(Column))
                .collect(),
        };
        let pairs = Join {
            kind: pair_kind,
            ..join
        };
        Ok(Some(Plan::Append(vec![pairs.to_plan(), unmatched_rows])))
    }

    /// Returns the build rows of `join` that have a match (`kind` is `Semi`) or none (`Anti`).
    fn select_build_rows(
        &mut self,
        join: Join<'_>,
        kind: JoinKind,
        build_rows: &Relation,
    ) -> Result<Plan> {
        let build_width = build_rows.types.len();
        let numbered_relation = Rc::new(add_row_ids(build_rows));
        let numbered_rows = &self.read_relation(numbered_relation.clone()).plan;
        let matching = Join {
            kind: JoinKind::RightSemi,
            build: numbered_rows,
            ..join
        };
        let indexed = self.index_ranges(matching, &numbered_relation)?;
        let matching = indexed
            .as_ref()
            .map_or(matching, |indexed| indexed.as_join(matching.kind));
        let id_column: Vec<bool> = (0..list_plan_types(matching.build)?.len())
            .map(|index| index == build_width)
            .collect();
        let keep_id = |branch: Branch| {
            branch.add_operator(|input| Plan::Project {
                input,
                expressions: vec![Column(build_width)],
            })
        };
        let branches = self
            .lower_local_join(matching, &id_column)?
            .into_iter()
            .map(keep_id);
        let matched_ids =
            self.materialize_branches(branches.collect(), &[DataType::Int8], &[true])?;
        let selected_rows = Plan::HashJoin {
            kind,
            probe: Box::new(numbered_rows.clone()),
            build: Box::new(self.read_relation(matched_ids).plan),
            keys: vec![(Column(build_width), Column(0))],
            conditions: Vec::new(),
        };
        Ok(Plan::Project {
            input: Box::new(selected_rows),
            expressions: (0..build_width).map(Column).collect(),
        })
    }
}

/// Without a match, the result is NULL if a build key is NULL, or if the probe key is NULL and
/// there is a build row.
fn rewrite_null_aware_mark(join: Join<'_>, probe_width: usize) -> Plan {
    let (probe_key, build_key) = join.keys[0].clone();
    let marked_rows = Join {
        kind: JoinKind::Mark,
        ..join
    };
    let counts = Plan::Aggregate {
        input: Box::new(join.build.clone()),
        keys: Vec::new(),
        aggregates: vec![create_count(None), create_count(Some(build_key))],
    };
    let exceeds = |left, right| Expression::Compare {
        operator: ComparisonOperator::Greater,
        left: Box::new(left),
        right: Box::new(right),
    };
    let zero = create_constant(DataType::Int8, Datum::Word(0));
    let facts = Plan::Project {
        input: Box::new(counts),
        expressions: vec![exceeds(Column(0), zero), exceeds(Column(0), Column(1))],
    };
    let [mark, has_rows, has_null] = [0, 1, 2].map(|index| Column(probe_width + index));
    let is_null_probe = Expression::And(vec![has_rows, Expression::IsNull(Box::new(probe_key))]);
    let is_unknown = Expression::Or(vec![has_null, is_null_probe]);
    let null = create_constant(DataType::Bool, Datum::Null);
    let result = Expression::Or(vec![mark, Expression::And(vec![is_unknown, null])]);
    Plan::Project {
        input: Box::new(Plan::HashJoin {
            kind: JoinKind::Inner,
            probe: Box::new(marked_rows.to_plan()),
            build: Box::new(facts),
            keys: Vec::new(),
            conditions: Vec::new(),
        }),
        expressions: (0..probe_width).map(Column).chain([result]).collect(),
    }
}

fn add_row_ids(relation: &Relation) -> Relation {
    let mut relation = relation.clone();
    relation.types.push(DataType::Int8);
    let mut row_count = 0;
    for part in &mut relation.parts {
        part.first_row_id = Some(row_count);
        row_count += part.row_count as i64;
    }
    relation
}

pub fn create_count(argument: Option<Expression>) -> Aggregate {
    Aggregate {
        function: AggregateFunction::Count,
        argument,
        is_distinct: false,
        filter: None,
    }
}

fn create_constant(data_type: DataType, value: Datum) -> Expression {
    Expression::Constant { data_type, value }
}
