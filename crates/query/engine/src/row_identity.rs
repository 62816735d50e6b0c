//! Makes the choice among tied rows independent of which columns a query reads.
//!
//! The *identity* of a row is its tuple address, its group key, or the identities of the rows that a
//! join has combined. It becomes the last columns of the input of each sort, where it breaks ties.

use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{ArithmeticOperator, DataType, JoinKind, Plan, ScanColumn, SortKey};
use lakeshared_types::{Datum, RelationId};

use crate::Result;
use crate::plan_compiler::CompiledPlan;
use crate::window::depends_on_peer_order;

/// An `Append` puts the number of a row's table above this many bits of its address.
pub const ADDRESS_BITS: u32 = u32::BITS + ScanColumn::ADDRESS_OFFSET_BITS;

/// A plan whose first columns are those of the original one.
struct IdentifiedRows {
    plan: Plan,
    /// Columns, from the most significant.
    identity: Vec<usize>,
    /// If it is not 0, the identity starts with an address in one of this many tables.
    table_count: i64,
}

/// How the identity of a join orders those of its inputs.
#[derive(Clone, Copy, PartialEq, Eq)]
enum JoinOrder {
    /// The same for both choices of the build side.
    ByRelation,
    /// Lets the first rows be computed from the first probe rows.
    ProbeFirst,
}

/// Returns a plan with the columns of `plan`, and possibly further ones. A `Sort` without keys
/// becomes one by the identity.
pub fn break_ties_by_identity(mut plan: Plan) -> Result<Plan> {
    if !has_sort(&plan) {
        return Ok(plan);
    }
    CompiledPlan::compile(&plan)?;
    let (Plan::Sort { input, keys, .. } | Plan::TopN { input, keys, .. }) = &mut plan else {
        return rewrite_sorts(plan);
    };
    let join_order = match keys.is_empty() {
        true => JoinOrder::ProbeFirst,
        false => JoinOrder::ByRelation,
    };
    let rows = prepare_sort_input(take_plan(input), keys, &[], join_order)?;
    if keys.is_empty() {
        keys.extend(
            rows.identity
                .first()
                .map(|&index| SortKey::new(index, false)),
        );
    }
    **input = rows.plan;
    Ok(plan)
}

fn has_sort(plan: &Plan) -> bool {
    matches!(
        plan,
        Plan::Sort { .. } | Plan::TopN { .. } | Plan::Window { .. }
    ) || plan.list_inputs().into_iter().any(has_sort)
}

fn take_plan(plan: &mut Plan) -> Plan {
    std::mem::replace(plan, Plan::Append(Vec::new()))
}

fn list_types(plan: &Plan) -> Result<Vec<DataType>> {
    Ok(CompiledPlan::compile(plan)?.output_types)
}

/// Keeps the columns of `plan`.
fn rewrite_sorts(mut plan: Plan) -> Result<Plan> {
    let breaks_ties = match &plan {
        Plan::Window { input, window } => depends_on_peer_order(window, &list_types(input)?),
        _ => matches!(plan, Plan::TopN { .. }),
    };
    if breaks_ties {
        let columns = (0..plan.count_columns()).map(Column);
        return Ok((identify_rows(plan, JoinOrder::ByRelation)?.plan).add_projection(columns));
    }
    for input in plan.list_inputs_mut() {
        *input = rewrite_sorts(take_plan(input))?;
    }
    Ok(plan)
}

/// Appends those columns of the identity that are no keys, the most significant one last.
fn prepare_sort_input(
    input: Plan,
    keys: &[SortKey],
    partition_columns: &[usize],
    join_order: JoinOrder,
) -> Result<IdentifiedRows> {
    let mut columns = Vec::from_iter(0..input.count_columns());
    let mut rows = identify_rows(input, join_order)?;
    for index in rows.identity.iter_mut().rev() {
        if !partition_columns.contains(index) && keys.iter().all(|key| key.column_index != *index) {
            let new_index = columns.len();
            columns.push(std::mem::replace(index, new_index));
        }
    }
    rows.plan = rows.plan.add_projection(columns.into_iter().map(Column));
    Ok(rows)
}

fn identify_rows(mut plan: Plan, join_order: JoinOrder) -> Result<IdentifiedRows> {
    let column_count = plan.count_columns();
    let (identity, table_count) = match &mut plan {
        Plan::Scan(scan) => {
            scan.columns.push(ScanColumn::describe_address());
            (vec![column_count], 1)
        }
        Plan::Values { types, rows } => {
            types.push(DataType::Int8);
            (rows.iter_mut().zip(0..)).for_each(|(row, index)| row.push(Datum::Word(index)));
            (vec![column_count], 1)
        }
        Plan::Intermediate { .. } => (Vec::new(), 0),
        Plan::Aggregate { input, keys, .. } => {
            **input = rewrite_sorts(take_plan(input))?;
            ((0..keys.len()).collect(), 0)
        }
        Plan::Project { input, expressions } => {
            let rows = identify_rows(take_plan(input), join_order)?;
            **input = rows.plan;
            let project_column = |index| {
                let position = expressions.iter().position(|other| *other == Column(index));
                expressions.extend(position.is_none().then_some(Column(index)));
                position.unwrap_or(expressions.len() - 1)
            };
            let identity = rows.identity.into_iter().map(project_column).collect();
            (identity, rows.table_count)
        }
        Plan::Append(inputs) => return identify_appended_rows(std::mem::take(inputs), join_order),
        Plan::HashJoin { .. } => return identify_joined_rows(plan, join_order),
        _ => return identify_extended_rows(plan, join_order),
    };
    Ok(IdentifiedRows {
        plan,
        identity,
        table_count,
    })
}

/// `plan` outputs the columns of its only input, and possibly further ones.
fn identify_extended_rows(mut plan: Plan, join_order: JoinOrder) -> Result<IdentifiedRows> {
    let input = take_plan(plan.list_inputs_mut()[0]);
    let input_width = input.count_columns();
    let mut rows = match &plan {
        Plan::TopN { keys, .. } => prepare_sort_input(input, keys, &[], JoinOrder::ByRelation)?,
        Plan::Window { window, .. } => {
            let (keys, columns) = (&window.sort_keys, &window.partition_columns);
            prepare_sort_input(input, keys, columns, JoinOrder::ByRelation)?
        }
        _ => identify_rows(input, join_order)?,
    };
    let added_columns = input_width..rows.plan.count_columns();
    *plan.list_inputs_mut()[0] = rows.plan;
    if let Plan::Unnest { .. } = plan {
        rows.identity.push(plan.count_columns() - 1);
    }
    Ok(IdentifiedRows { plan, ..rows }.move_to_end(added_columns))
}

fn identify_joined_rows(mut plan: Plan, join_order: JoinOrder) -> Result<IdentifiedRows> {
    use JoinKind::*;
    let Plan::HashJoin {
        kind,
        probe,
        build,
        keys,
        conditions,
    } = &mut plan
    else {
        unreachable!("the caller passes a join")
    };
    let is_build_unique = build.is_unique_key(keys.iter().map(|(_, key)| key));
    let is_probe_unique = probe.is_unique_key(keys.iter().map(|(key, _)| key));
    let is_probe_first = match kind {
        Right | RightSemi | RightAnti => false,
        Inner | Full if join_order == JoinOrder::ByRelation => {
            (is_probe_unique, find_least_relation(probe))
                <= (is_build_unique, find_least_relation(build))
        }
        _ => true,
    };
    // A row of the first input needs no second identity if it has at most one match.
    let needs_both = match kind {
        Inner | Left | Right | InnerFirstMark if is_probe_first => !is_build_unique,
        Inner | Left | Right | InnerFirstMark => !is_probe_unique,
        _ => *kind == Full,
    };
    let identify_input = |input: &mut Plan, is_needed: bool| -> Result<_> {
        if !is_needed {
            *input = rewrite_sorts(take_plan(input))?;
            return Ok((Vec::new(), 0));
        }
        let rows = identify_rows(take_plan(input), join_order)?;
        *input = rows.plan;
        Ok((rows.identity, rows.table_count))
    };
    let probe_width = probe.count_columns();
    let probe_identity = identify_input(probe, is_probe_first || needs_both)?;
    let mut build_identity = identify_input(build, !is_probe_first || needs_both)?;
    let added_columns = probe_width..probe.count_columns();
    let shift_column =
        |index| Column(index + added_columns.len() * usize::from(index >= probe_width));
    for condition in conditions {
        *condition = condition.clone().replace_columns(&shift_column);
    }
    if !matches!(kind, RightSemi | RightAnti) {
        (build_identity.0.iter_mut()).for_each(|index| *index += added_columns.end);
    }
    let (first, second) = match is_probe_first {
        true => (probe_identity, build_identity),
        false => (build_identity, probe_identity),
    };
    let rows = IdentifiedRows {
        // The address of a full join can be NULL.
        table_count: if *kind == Full { 0 } else { first.1 },
        identity: [first.0, second.0].concat(),
        plan,
    };
    Ok(rows.move_to_end(added_columns))
}

fn find_least_relation(plan: &Plan) -> Option<RelationId> {
    match plan {
        Plan::Scan(scan) => Some(scan.relation),
        _ => (plan
            .list_inputs()
            .into_iter()
            .filter_map(find_least_relation))
        .min(),
    }
}

/// Inputs whose identities have the same types share columns, which are NULL in the other inputs.
fn identify_appended_rows(inputs: Vec<Plan>, join_order: JoinOrder) -> Result<IdentifiedRows> {
    let column_count = inputs.first().map_or(0, Plan::count_columns);
    let (mut table_count, mut layouts, mut parts) = (0, Vec::new(), Vec::new());
    for input in inputs {
        let mut rows = identify_rows(input, join_order)?;
        let offset = Expression::from_word(DataType::Int8, table_count << ADDRESS_BITS);
        let address = match rows.table_count {
            0 => offset,
            _ => Column(rows.identity.remove(0)).apply_arithmetic(
                ArithmeticOperator::Add,
                offset,
                DataType::Int8,
            ),
        };
        table_count += rows.table_count.max(1);
        let types = list_types(&rows.plan)?;
        let layout = Vec::from_iter(rows.identity.iter().map(|&index| types[index]));
        if !layouts.contains(&layout) {
            layouts.push(layout.clone());
        }
        parts.push((rows, address, layout));
    }
    let align_columns = |(rows, address, own_layout): (IdentifiedRows, _, _)| {
        let mut expressions = Vec::from_iter((0..column_count).map(Column).chain([address]));
        for layout in &layouts {
            match *layout == own_layout {
                true => expressions.extend(rows.identity.iter().copied().map(Column)),
                false => expressions.extend(layout.iter().copied().map(Expression::from_null)),
            }
        }
        rows.plan.add_projection(expressions)
    };
    let plan = Plan::Append(parts.into_iter().map(align_columns).collect());
    Ok(IdentifiedRows {
        identity: (column_count..plan.count_columns()).collect(),
        plan,
        table_count,
    })
}

impl IdentifiedRows {
    fn move_to_end(mut self, columns: std::ops::Range<usize>) -> IdentifiedRows {
        let mut order = Vec::from_iter(0..self.plan.count_columns());
        order[columns.start.min(self.plan.count_columns())..].rotate_left(columns.len());
        if !order.is_sorted() {
            for index in &mut self.identity {
                *index = (order.iter().position(|other| other == index)).expect("a column moves");
            }
            self.plan = self.plan.add_projection(order.into_iter().map(Column));
        }
        self
    }
}
