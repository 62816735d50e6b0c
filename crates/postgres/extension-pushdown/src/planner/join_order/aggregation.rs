//! Less work for the aggregation above a join: fewer keys, and partial aggregation below the join.

use std::rc::Rc;

use lakeshared_plan::JoinKind;
use pgrx::pg_sys;

use crate::fragment::Grouping;
use crate::nodes::{Expr, insert_unique, read_list};
use crate::source::{Input, JoinSource, Source, is_subset};
use crate::translate::is_combinable;

/// A partial aggregation must divide the number of rows by at least this.
const MIN_REDUCTION_FACTOR: f64 = 8.0;
/// With more groups, it costs more for each row than the lookup that it saves.
const MAX_PARTIAL_GROUP_COUNT: f64 = 2e6;
/// A join that discards more of its rows should come first.
const MIN_JOINED_FRACTION: f64 = 0.5;

/// Returns the range index and attribute number of a column whose equal values are identical.
fn get_exact_column(node: Expr) -> Option<(i32, i16)> {
    let exact_types = [
        pg_sys::INT2OID,
        pg_sys::INT4OID,
        pg_sys::INT8OID,
        pg_sys::UUIDOID,
        pg_sys::DATEOID,
    ];
    let var = node.downcast::<pg_sys::Var>()?;
    (exact_types.contains(&var.vartype)).then_some((var.varno, var.varattno))
}

/// Returns the keys that have one value in each group of the other keys, because those include a
/// primary key, or a column that an inner join equates with one.
pub fn list_dependent_keys(source: &Source, keys: &[Expr]) -> Vec<Expr> {
    let mut dependent_keys = Vec::new();
    // An integer column is the cheapest key, so it is the last to be removed.
    let (exact_keys, other_keys): (Vec<Expr>, Vec<Expr>) = keys
        .iter()
        .partition(|&&key| get_exact_column(key).is_some());
    if exact_keys.is_empty() || keys.len() < 2 {
        return dependent_keys;
    }
    for &key in other_keys.iter().chain(&exact_keys) {
        let columns = (exact_keys.iter())
            .filter(|&&other| other != key && !dependent_keys.contains(&other))
            .filter_map(|&other| get_exact_column(other));
        if is_subset(
            &key.list_range_indexes(),
            &list_determined_tables(source, columns.collect()),
        ) {
            dependent_keys.push(key);
        }
    }
    dependent_keys
}

/// Returns the tables of which the values of `columns` select one row.
fn list_determined_tables(source: &Source, mut columns: Vec<(i32, i16)>) -> Vec<i32> {
    let (mut tables, mut equalities, mut range_indexes) = (Vec::new(), Vec::new(), Vec::new());
    source.walk(&mut |source| match &source.input {
        Input::Table(table) => tables.push(table),
        Input::Join(join) if join.kind == JoinKind::Inner => {
            let keys = join
                .conditions
                .iter()
                .filter(|condition| condition.key_operands.is_some());
            for operands in keys.filter_map(|key| key.clause.get_operands()) {
                if let [Some(left), Some(right)] = operands.map(get_exact_column) {
                    equalities.extend([(left, right), (right, left)]);
                }
            }
        }
        _ => {}
    });
    loop {
        let known_count = columns.len() + range_indexes.len();
        for &(from, to) in &equalities {
            if columns.contains(&from) || range_indexes.contains(&from.0) {
                insert_unique(&mut columns, to);
            }
        }
        for table in &tables {
            let is_primary_key = |&(range_index, number): &(i32, i16)| {
                range_index == table.range_index
                    && table
                        .find_unique_index(number)
                        .is_some_and(|index| index.not_null_attribute_numbers == [number])
            };
            if columns.iter().any(is_primary_key) {
                insert_unique(&mut range_indexes, table.range_index);
            }
        }
        if columns.len() + range_indexes.len() == known_count {
            return range_indexes;
        }
    }
}

/// Marks the input of `source` that should be aggregated by its join key first, if there is one.
pub fn add_partial_aggregation(source: &mut Source, grouping: &Grouping) {
    if !grouping.aggregates.is_empty() {
        let output_row_count = source.row_count;
        mark_input(source, grouping, grouping.keys.clone(), output_row_count);
    }
}

/// `expressions` are evaluated above `source`, apart from the aggregates.
fn mark_input(
    source: &mut Source,
    grouping: &Grouping,
    mut expressions: Vec<Expr>,
    output_row_count: f64,
) {
    // The aggregates' arguments must not see a row that a predicate, or row security, rejects.
    let (Input::Join(join), []) = (&mut source.input, &source.predicates[..]) else {
        return;
    };
    let Some((is_probe, is_nullable)) = choose_input(join, grouping) else {
        return;
    };
    expressions.extend(join.conditions.iter().map(|condition| condition.clause));
    let join = Rc::make_mut(join);
    let input = if is_probe {
        &mut join.probe
    } else {
        &mut join.build
    };
    let range_indexes = input.list_range_indexes();
    let mut columns = Vec::new();
    for var in expressions.iter().flat_map(|node| node.list_vars()) {
        if is_subset(&var.list_range_indexes(), &range_indexes) {
            insert_unique(&mut columns, var);
        }
    }
    // `ANALYZE` underestimates the values of a skewed foreign key, but not those of the key it references.
    let count_groups = |key: Expr| {
        (join.conditions.iter()).find_map(|condition| {
            let [left, right] = condition.key_operands.as_ref()?;
            let has_key = condition.clause.get_operands()?.contains(&key);
            has_key.then(|| left.distinct_count.max(right.distinct_count))
        })
    };
    let reduces_rows = |group_count: f64| {
        group_count <= MAX_PARTIAL_GROUP_COUNT
            && group_count * MIN_REDUCTION_FACTOR <= input.row_count
    };
    // Each group then has one joined row, so scan nodes need not copy the dependent keys.
    let completes_groups = |key: Expr| {
        let mut keys = (grouping.keys.iter()).filter(|key| !grouping.dependent_keys.contains(key));
        let (Some(group_key), None) = (keys.next(), keys.next()) else {
            return false;
        };
        let equalities =
            (join.conditions.iter()).filter(|condition| condition.key_operands.is_some());
        let mut operands = equalities.filter_map(|condition| condition.clause.get_operands());
        !is_probe
            && !grouping.dependent_keys.is_empty()
            && operands.any(|operands| operands.contains(&key) && operands.contains(group_key))
    };
    match columns[..] {
        [key]
            if get_exact_column(key).is_some()
                && (count_groups(key).is_some_and(reduces_rows) || completes_groups(key))
                && output_row_count >= input.row_count * MIN_JOINED_FRACTION
                && is_combinable(grouping) =>
        {
            input.partial_group_key = Some(key);
            // The groups are now the smaller input.
            if join.kind == JoinKind::Right && is_probe {
                join.kind = JoinKind::Left;
                std::mem::swap(&mut join.probe, &mut join.build);
            }
        }
        _ if !is_nullable => mark_input(input, grouping, expressions, output_row_count),
        _ => {}
    }
}

/// Returns whether the probe side has all columns of the aggregates, or else the build side, and
/// whether the join can replace that side with NULLs.
fn choose_input(join: &JoinSource, grouping: &Grouping) -> Option<(bool, bool)> {
    let range_indexes: Vec<_> = (grouping.aggregates.iter())
        .flat_map(|call| call.list_range_indexes())
        .collect();
    let is_probe = [true, false].into_iter().find(|&is_probe| {
        let input = if is_probe { &join.probe } else { &join.build };
        is_subset(&range_indexes, &input.list_range_indexes())
    })?;
    let is_nullable = match join.kind {
        JoinKind::Inner => false,
        JoinKind::Left => !is_probe,
        JoinKind::Right => is_probe,
        _ => return None,
    };
    (!is_nullable
        || grouping
            .aggregates
            .iter()
            .all(|&call| ignores_null_rows(call)))
    .then_some((is_probe, is_nullable))
}

/// Returns whether `call` aggregates a plain column, so that a row of NULLs does not change it.
fn ignores_null_rows(call: Expr) -> bool {
    call.downcast::<pg_sys::Aggref>().is_some_and(|call| {
        // SAFETY: The arguments of an aggregate are target entries, which hold expressions.
        let arguments = unsafe { read_list::<pg_sys::TargetEntry>(call.args).into_iter().map(|entry| Expr::new(entry.read().expr)) };
        matches!(arguments.collect::<Vec<_>>()[..], [argument] if argument.downcast::<pg_sys::Var>().is_some())
    })
}
