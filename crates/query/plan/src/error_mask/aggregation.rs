//! Operators that combine rows. The error of an input passes to each result that depends on it.

use super::rows::{MaskedRows, catch_error, coalesce_errors, ignore_error};
use super::{Exclusion, MaskScope, build_absent_error, mask_projection};
use crate::AggregateFunction::Min;
use crate::Expression::{self, Column};
use crate::{Aggregate, DataType, Frame, FrameBound, Plan, SortKey, Window, WindowFunction};

impl MaskScope {
    /// The rows for which a key fails form a group that stands for any number of groups.
    pub(super) fn mask_aggregation(
        self,
        input: &Plan,
        keys: &[Expression],
        aggregates: &[Aggregate],
        exclusion: Exclusion,
    ) -> Option<MaskedRows> {
        let rows = self.mask_plan(input, choose_input_exclusion(exclusion))?;
        let (key_count, mut keys, mut calls) =
            (keys.len(), rows.read_all(keys), aggregates.to_vec());
        let (mut error_calls, mut value_errors) = (Vec::new(), vec![None; key_count]);
        for index in (0..key_count).filter(|_| exclusion == Exclusion::Join) {
            if let Some(error) = catch_error(&keys[index]) {
                value_errors[index] = Some(Column(keys.len()));
                keys[index] = ignore_error(&keys[index]);
                keys.push(error);
            }
        }
        let column_count = keys.len() + calls.len();
        let mut add_minimum = |argument| {
            let call = Aggregate::new(Min, Some(argument));
            let index = error_calls.iter().position(|other| *other == call);
            error_calls.extend(index.is_none().then_some(call));
            Column(column_count + index.unwrap_or(error_calls.len() - 1))
        };
        for call in &mut calls {
            list_operands(call).for_each(|operand| *operand = rows.read(operand));
            let mut error = None;
            if exclusion == Exclusion::Join {
                error = coalesce_errors([rows.row_error.clone(), catch_call_error(call)]);
                skip_failing_rows(call);
            }
            value_errors.push(error.map(&mut add_minimum));
        }
        // A group exists if any of its rows does.
        let row_error = (rows.row_error.filter(|_| !keys.is_empty())).map(|error| {
            let has_only_errors = add_minimum(error.clone().test_not_null());
            add_minimum(error).guard_with(has_only_errors, build_absent_error())
        });
        let key_errors = value_errors[..key_count].iter().cloned();
        let mut groups = MaskedRows {
            values: ((0..key_count).chain(keys.len()..column_count))
                .map(Column)
                .collect(),
            plan: (rows.plan).add_aggregation(keys, [calls, error_calls].concat()),
            row_error: coalesce_errors(key_errors.chain([row_error])),
            value_errors,
        };
        if !aggregates.is_empty() {
            let error = spread_key_errors(&mut groups, &Vec::from_iter(0..key_count));
            for value_error in &mut groups.value_errors[key_count..] {
                *value_error = coalesce_errors([error.clone(), value_error.take()]);
            }
        }
        Some(groups)
    }

    pub(super) fn mask_window(
        self,
        input: &Plan,
        window: &Window,
        exclusion: Exclusion,
    ) -> Option<MaskedRows> {
        let rows = self.mask_plan(input, choose_input_exclusion(exclusion))?;
        let mut window = window.clone();
        if exclusion != Exclusion::Join || !rows.has_errors() {
            return Some(MaskedRows::new(
                rows.raise_value_errors().add_window(window),
            ));
        }
        let (mut rows, partition_columns) =
            (rows.project_columns(), window.partition_columns.clone());
        let partition_error = spread_key_errors(&mut rows, &partition_columns);
        let get_error_column = |&index: &usize| rows.value_errors[index].as_ref()?.as_column();
        (window.partition_columns).extend(partition_columns.iter().filter_map(get_error_column));
        let has_only_ranks =
            (window.functions.iter()).all(|function| matches!(function, WindowFunction::Rank(_)));
        let key_columns = window.sort_keys.iter().map(|key| key.column_index);
        let columns = key_columns.chain(window.functions.iter().flat_map(list_function_columns));
        let errors = columns.map(|index| rows.value_errors[index].clone());
        let input_error = coalesce_errors(
            [rows.row_error.clone(), partition_error]
                .into_iter()
                .chain(errors),
        );
        let mut frame = Frame::PARTITION;
        if has_only_ranks {
            sort_errors_first(&mut rows, &mut window.sort_keys);
            frame = Frame::end_at(FrameBound::Rows(0));
        }
        let (has_limit, result_count) = (window.limit.is_some(), window.functions.len());
        let (mut rows, error) = add_window(rows, window, input_error, frame);
        let end = rows.plan.count_columns() - usize::from(error.is_some());
        rows.values.extend((end - result_count..end).map(Column));
        rows.value_errors.resize(rows.values.len(), error.clone());
        if has_limit {
            rows.add_row_error(error);
            spread_row_error(&mut rows, &partition_columns);
        }
        Some(rows)
    }

    /// A row that may not exist matters only if it is among the first rows.
    pub(super) fn mask_top_n(
        self,
        input: &Plan,
        keys: &[SortKey],
        row_count: usize,
        exclusion: Exclusion,
    ) -> Option<MaskedRows> {
        let rows = match input {
            Plan::Project { input, expressions } if exclusion != Exclusion::Join => {
                let rows = self.mask_plan(input, Exclusion::FilterOrLimit)?;
                let key_values = keys.iter().map(|key| &expressions[key.column_index]);
                mask_projection(raise_key_errors(rows, key_values), expressions)
            }
            _ => self.mask_plan(input, exclusion.max(Exclusion::FilterOrLimit))?,
        };
        let add_top_n = |input, keys| Plan::TopN {
            input: Box::new(input),
            keys,
            row_count,
        };
        if !rows.has_errors() {
            return Some(MaskedRows::new(add_top_n(
                rows.raise_value_errors(),
                keys.to_vec(),
            )));
        }
        let (mut rows, mut keys) = (rows.project_columns(), keys.to_vec());
        let key_error = sort_errors_first(&mut rows, &mut keys);
        rows.add_row_error(key_error);
        spread_row_error(&mut rows, &[]);
        Some(rows.add_operator(|input| add_top_n(input, keys)))
    }
}

/// A row that exists and has an unknown sort key fails a top-N, which need not read the other rows.
fn raise_key_errors<'e>(
    mut rows: MaskedRows,
    keys: impl Iterator<Item = &'e Expression>,
) -> MaskedRows {
    for key in rows.read_all(keys).into_iter().filter(Expression::can_fail) {
        let is_uncertain = rows.row_error.clone().map(Expression::test_not_null);
        let is_evaluated = key.test_not_null().test_not_null();
        let test = Expression::Or(is_uncertain.into_iter().chain([is_evaluated]).collect());
        rows.plan = rows.plan.add_filter(vec![test]);
    }
    rows
}

/// A row with unknown keys can belong to any group that has its other keys. Returns the error of such
/// a row for the rows of all those groups. The values of `rows` are the columns `key_columns`.
fn spread_key_errors(rows: &mut MaskedRows, key_columns: &[usize]) -> Option<Expression> {
    let get_error = |&index: &usize| Some((index, rows.value_errors[index].clone()?));
    let (columns, errors): (Vec<_>, Vec<_>) = key_columns.iter().filter_map(get_error).unzip();
    // A row with several unknown keys is treated as if all keys that can fail were unknown.
    let repeated_error = coalesce_errors(errors.iter().enumerate().map(|(index, error)| {
        let earlier_error = coalesce_errors(errors[..index].iter().cloned().map(Some))?;
        Some((error.clone()).guard_with(earlier_error.test_not_null(), build_absent_error()))
    }));
    let single_errors = columns.chunks(1).zip(errors);
    let cases = single_errors.chain(repeated_error.map(|error| (&columns[..], error)));
    coalesce_errors(cases.map(|(unknown_columns, error)| {
        let mut window = Window::default();
        (window.partition_columns).extend(
            key_columns
                .iter()
                .filter(|index| !unknown_columns.contains(index)),
        );
        let group_error;
        (*rows, group_error) = add_window(rows.clone(), window, Some(error), Frame::PARTITION);
        group_error
    }))
}

/// A selected row that does not exist stands for the unknown row that replaces it.
fn spread_row_error(rows: &mut MaskedRows, known_columns: &[usize]) {
    for (index, error) in rows.value_errors.iter_mut().enumerate() {
        if !known_columns.contains(&index) {
            *error = coalesce_errors([rows.row_error.clone(), error.take()]);
        }
    }
}

fn choose_input_exclusion(exclusion: Exclusion) -> Exclusion {
    match exclusion {
        Exclusion::Join => Exclusion::Join,
        _ => Exclusion::None,
    }
}

fn list_operands(call: &mut Aggregate) -> impl Iterator<Item = &mut Expression> {
    call.filter.iter_mut().chain(&mut call.argument)
}

/// The engine takes a `DISTINCT` argument apart, so that must keep its form.
fn skip_failing_rows(call: &mut Aggregate) {
    match catch_call_error(call).filter(|_| call.is_distinct) {
        Some(error) => {
            let filter = call
                .filter
                .as_ref()
                .map_or(Expression::from_boolean(true), ignore_error);
            call.filter = Some(Expression::And(vec![
                filter,
                Expression::IsNull(Box::new(error)),
            ]));
        }
        None => list_operands(call).for_each(|operand| *operand = ignore_error(operand)),
    }
}

fn catch_call_error(call: &Aggregate) -> Option<Expression> {
    match (call.argument.clone(), call.filter.clone()) {
        (Some(argument), Some(filter)) => {
            let null = Expression::from_null(DataType::Bool);
            catch_error(&argument.test_not_null().guard_with(filter, null))
        }
        (argument, filter) => catch_error(&argument.or(filter)?),
    }
}

fn list_function_columns(function: &WindowFunction) -> Vec<usize> {
    let (column, frame) = match *function {
        WindowFunction::Value { column, frame, .. } => (Some(column), frame),
        WindowFunction::Aggregate { column, frame, .. } => (column, frame),
        // Only the engine creates the other functions that have columns.
        _ => return Vec::new(),
    };
    let limit_columns = [frame.start, frame.end].map(|bound| match bound {
        FrameBound::Value(column) => Some(column),
        _ => None,
    });
    limit_columns.into_iter().flatten().chain(column).collect()
}

/// A row with an unknown key can precede any other. Returns the error of the keys.
fn sort_errors_first(rows: &mut MaskedRows, keys: &mut Vec<SortKey>) -> Option<Expression> {
    let error =
        coalesce_errors((keys.iter()).map(|key| rows.value_errors[key.column_index].clone()))?;
    keys.insert(0, SortKey::new(rows.plan.count_columns(), true));
    rows.append_column(error.clone().test_not_null());
    Some(error)
}

/// Also returns the last column, which has one `input_error` of each row's `frame`.
fn add_window(
    mut rows: MaskedRows,
    mut window: Window,
    input_error: Option<Expression>,
    frame: Frame,
) -> (MaskedRows, Option<Expression>) {
    let column = input_error.and_then(|error| rows.append_column(error).as_column());
    window
        .functions
        .extend(column.map(|_| WindowFunction::Aggregate {
            function: Min,
            column,
            frame,
        }));
    let rows = rows.add_operator(|input| input.add_window(window));
    let error = column.map(|_| Column(rows.plan.count_columns() - 1));
    (rows, error)
}
