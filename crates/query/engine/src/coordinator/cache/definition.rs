//! The normal form of an aggregation, in which similar queries differ only in lists of expressions.

use lakeshared_plan::Expression::Column;
use lakeshared_plan::{Aggregate, Expression, JoinKind, Plan, TableScan};

/// An aggregation of the rows of `source` that pass `predicates`.
#[derive(Clone, PartialEq, Eq)]
pub struct Definition {
    /// Unless it hides rows, it has no filter or choice of columns that could also be applied above it.
    pub source: Plan,
    pub predicates: Vec<Expression>,
    pub keys: Vec<Expression>,
    pub aggregates: Vec<Aggregate>,
}

/// A plan as a choice of `columns` from the rows of `source` that pass `predicates`.
struct FlatPlan {
    source: Plan,
    source_width: usize,
    predicates: Vec<Expression>,
    columns: Vec<usize>,
}

/// Tells for the probe and the build side whether each output row of the join comes from exactly one
/// of its rows, whatever the others are. A filter of that side then commutes with the join.
pub fn list_linear_sides(kind: JoinKind) -> [bool; 2] {
    use JoinKind::*;
    match kind {
        Inner => [true, true],
        Left | Semi | Anti | Mark | NullAwareMark => [true, false],
        Right | RightSemi | RightAnti => [false, true],
        Full | InnerFirstMark => [false, false],
    }
}

/// Returns how many columns of the probe and the build side, which have `widths`, a join outputs.
pub fn count_side_outputs(kind: JoinKind, widths: [usize; 2]) -> [usize; 2] {
    use JoinKind::*;
    match kind {
        Semi | Anti | Mark | NullAwareMark => [widths[0], 0],
        RightSemi | RightAnti => [0, widths[1]],
        Inner | Left | Right | Full | InnerFirstMark => widths,
    }
}

fn count_marks(kind: JoinKind) -> usize {
    use JoinKind::*;
    matches!(kind, Mark | NullAwareMark | InnerFirstMark).into()
}

/// Returns the scans, each with the index of a column, that supply all values other than NULL of the
/// column of `plan` at `index`.
pub fn find_column_origins(plan: &Plan, index: usize) -> Option<Vec<(&TableScan, usize)>> {
    match plan {
        Plan::Scan(scan) => Some(vec![(scan, index)]),
        Plan::Filter { input, .. } | Plan::Shared(input) => find_column_origins(input, index),
        Plan::Project { input, expressions } => match expressions[index] {
            Column(index) => find_column_origins(input, index),
            _ => None,
        },
        Plan::Append(inputs) => {
            let origins = inputs.iter().map(|input| find_column_origins(input, index));
            Some(origins.collect::<Option<Vec<_>>>()?.concat())
        }
        Plan::HashJoin {
            kind, probe, build, ..
        } => {
            let widths = [probe.count_columns(), build.count_columns()];
            let [probe_width, build_width] = count_side_outputs(*kind, widths);
            match index.checked_sub(probe_width) {
                None => find_column_origins(probe, index),
                Some(index) if index < build_width => find_column_origins(build, index),
                Some(_) => None,
            }
        }
        _ => None,
    }
}

/// Returns the type modifier of the column of `plan` at `index`, if all of its origins declare the same.
pub fn find_type_modifier(plan: &Plan, index: usize) -> Option<i32> {
    let origins = find_column_origins(plan, index)?.into_iter();
    let mut modifiers = origins.map(|(scan, index)| scan.columns[index].descriptor.type_modifier);
    (modifiers.next()).filter(|&first| first >= 0 && modifiers.all(|other| other == first))
}

fn map_expressions(expressions: &[Expression], columns: &[usize]) -> Vec<Expression> {
    let map_expression = |expression: &Expression| expression.map_columns(|index| columns[index]);
    expressions.iter().map(map_expression).collect()
}

/// `columns` holds the new index of each column.
pub fn map_aggregate(aggregate: &Aggregate, columns: &[usize]) -> Aggregate {
    let map_expression = |expression: &Expression| expression.map_columns(|index| columns[index]);
    Aggregate {
        argument: aggregate.argument.as_ref().map(map_expression),
        filter: aggregate.filter.as_ref().map(map_expression),
        ..*aggregate
    }
}

/// The expressions and outputs of a join whose inputs have moved to other columns of wider inputs.
pub struct MappedJoin {
    pub keys: Vec<(Expression, Expression)>,
    pub conditions: Vec<Expression>,
    pub columns: Vec<usize>,
}

impl MappedJoin {
    pub fn new(
        kind: JoinKind,
        keys: &[(Expression, Expression)],
        conditions: &[Expression],
        [probe_columns, build_columns]: [&[usize]; 2],
        new_inputs: [&Plan; 2],
    ) -> MappedJoin {
        let widths = [new_inputs[0].count_columns(), new_inputs[1].count_columns()];
        let map_keys = |(probe_key, build_key): &(Expression, Expression)| {
            (
                probe_key.map_columns(|index| probe_columns[index]),
                build_key.map_columns(|index| build_columns[index]),
            )
        };
        let mut pair_columns = probe_columns.to_vec();
        pair_columns.extend(build_columns.iter().map(|index| widths[0] + index));
        let [probe_width, build_width] = count_side_outputs(kind, widths);
        let [probe_count, build_count] =
            count_side_outputs(kind, [probe_columns.len(), build_columns.len()]);
        let mut columns = probe_columns[..probe_count].to_vec();
        columns.extend((build_columns[..build_count].iter()).map(|index| probe_width + index));
        columns.extend((probe_width + build_width..).take(count_marks(kind)));
        MappedJoin {
            keys: keys.iter().map(map_keys).collect(),
            conditions: map_expressions(conditions, &pair_columns),
            columns,
        }
    }
}

impl FlatPlan {
    fn from_source(source: &Plan) -> FlatPlan {
        let source_width = source.count_columns();
        FlatPlan {
            source: source.clone(),
            source_width,
            predicates: Vec::new(),
            columns: (0..source_width).collect(),
        }
    }

    /// In one filter, a false predicate masks the errors of the others. A later operator must not gain
    /// that effect, because the error of a row policy would then reveal a hidden row.
    fn from_filtered_input(plan: &Plan) -> FlatPlan {
        let flat = FlatPlan::from_plan(plan);
        match flat.predicates.iter().any(Expression::can_fail) {
            true => FlatPlan::from_source(plan),
            false => flat,
        }
    }

    fn from_plan(plan: &Plan) -> FlatPlan {
        match plan {
            Plan::Filter { input, predicates } => {
                let mut flat = FlatPlan::from_filtered_input(input);
                (flat.predicates).extend(map_expressions(predicates, &flat.columns));
                flat
            }
            Plan::Project { input, expressions }
                if (expressions.iter()).all(|expression| matches!(expression, Column(_))) =>
            {
                let (flat, mut columns) = (FlatPlan::from_plan(input), Vec::new());
                for expression in expressions {
                    expression.visit_columns(&mut |index| columns.push(flat.columns[index]));
                }
                FlatPlan { columns, ..flat }
            }
            Plan::Append(inputs) => {
                FlatPlan::from_partitions(inputs).unwrap_or_else(|| FlatPlan::from_source(plan))
            }
            Plan::HashJoin {
                kind,
                probe,
                build,
                keys,
                conditions,
            } => FlatPlan::from_join(*kind, [probe, build], keys, conditions),
            _ => FlatPlan::from_source(plan),
        }
    }

    /// Returns `None` unless `inputs` are scans with the same types, filters and choice of columns.
    fn from_partitions(inputs: &[Plan]) -> Option<FlatPlan> {
        let (mut first, mut scans) = (None::<FlatPlan>, Vec::new());
        for input in inputs {
            let flat = FlatPlan::from_plan(input);
            let other = first.as_ref().unwrap_or(&flat);
            let (Plan::Scan(scan), Plan::Scan(other_scan)) = (&flat.source, &other.source) else {
                return None;
            };
            let [types, other_types] =
                [scan, other_scan].map(|scan| scan.columns.iter().map(|column| column.data_type));
            if !types.eq(other_types)
                || (&flat.predicates, &flat.columns) != (&other.predicates, &other.columns)
            {
                return None;
            }
            scans.push(flat.source.clone());
            first.get_or_insert(flat);
        }
        let source = match <[Plan; 1]>::try_from(scans) {
            Ok([scan]) => scan,
            Err(scans) => Plan::Append(scans),
        };
        first.map(|first| FlatPlan { source, ..first })
    }

    fn from_join(
        kind: JoinKind,
        inputs: [&Plan; 2],
        keys: &[(Expression, Expression)],
        conditions: &[Expression],
    ) -> FlatPlan {
        let flatten_side = |side: usize| match list_linear_sides(kind)[side] {
            true => FlatPlan::from_filtered_input(inputs[side]),
            false => FlatPlan::from_source(inputs[side]),
        };
        let (probe, build) = (flatten_side(0), flatten_side(1));
        let side_columns = [&probe.columns[..], &build.columns];
        let sources = [&probe.source, &build.source];
        let join = MappedJoin::new(kind, keys, conditions, side_columns, sources);
        let [probe_width, build_width] =
            count_side_outputs(kind, [probe.source_width, build.source_width]);
        let mut predicates = probe.predicates;
        predicates.extend(
            (build.predicates.iter())
                .map(|predicate| predicate.map_columns(|index| probe_width + index)),
        );
        FlatPlan {
            source: Plan::HashJoin {
                kind,
                probe: Box::new(probe.source),
                build: Box::new(build.source),
                keys: join.keys,
                conditions: join.conditions,
            },
            source_width: probe_width + build_width + count_marks(kind),
            predicates,
            columns: join.columns,
        }
    }
}

impl Definition {
    pub fn new(input: &Plan, keys: &[Expression], aggregates: &[Aggregate]) -> Definition {
        let flat = FlatPlan::from_plan(input);
        Definition {
            source: flat.source,
            predicates: flat.predicates,
            keys: map_expressions(keys, &flat.columns),
            aggregates: (aggregates.iter())
                .map(|aggregate| map_aggregate(aggregate, &flat.columns))
                .collect(),
        }
    }

    /// Leaves all filters in the source, where no other definition can remove or reorder them.
    pub fn with_fixed_input(
        input: &Plan,
        keys: &[Expression],
        aggregates: &[Aggregate],
    ) -> Definition {
        Definition {
            source: input.clone(),
            predicates: Vec::new(),
            keys: keys.to_vec(),
            aggregates: aggregates.to_vec(),
        }
    }

    /// Returns the plan of the aggregated rows.
    pub fn build_input(&self) -> Plan {
        push_down_predicates(&self.source, self.predicates.clone())
    }
}

/// Returns the rows of `source` that pass `predicates`, each of which is applied as early as possible.
pub fn push_down_predicates(source: &Plan, mut predicates: Vec<Expression>) -> Plan {
    let plan = match source {
        _ if predicates.is_empty() => source.clone(),
        Plan::Append(inputs) => {
            let filter_input = |input| push_down_predicates(input, predicates.clone());
            return Plan::Append(inputs.iter().map(filter_input).collect());
        }
        Plan::HashJoin {
            kind,
            probe,
            build,
            keys,
            conditions,
        } => {
            let widths = count_side_outputs(*kind, [probe.count_columns(), build.count_columns()]);
            let mut filter_side = |side: usize, input: &Plan| {
                let start = widths[0] * side;
                let is_movable = |predicate: &mut Expression| {
                    let mut is_movable = list_linear_sides(*kind)[side];
                    let columns = start..start + widths[side];
                    predicate.visit_columns(&mut |index| is_movable &= columns.contains(&index));
                    is_movable
                };
                let side_predicates = (predicates.extract_if(.., is_movable))
                    .map(|predicate| predicate.map_columns(|index| index - start));
                Box::new(push_down_predicates(input, side_predicates.collect()))
            };
            Plan::HashJoin {
                kind: *kind,
                probe: filter_side(0, probe),
                build: filter_side(1, build),
                keys: keys.clone(),
                conditions: conditions.clone(),
            }
        }
        _ => source.clone(),
    };
    match predicates.is_empty() {
        true => plan,
        false => plan.add_filter(predicates),
    }
}
