//! The aggregate states of one filter set.

use std::cmp::Ordering;
use std::ops::Range;
use std::rc::Rc;

use lakeshared_columnar::{Bitmap, Column, Value};
use lakeshared_expression::batch::Batch;
use lakeshared_expression::decimal::{Decimals, WideDecimals};
use lakeshared_expression::float_sums::FloatSums;
use lakeshared_expression::kernels::{build_mask, intersect_validity, subtract_rows};
use lakeshared_expression::vector::{Vector, build_column, list_values};
use lakeshared_plan::DataType;

use super::any_value::AnyValues;
use super::extremum::Extremum;
use super::fold::FoldStates;
use super::grouper::GroupIds;
use super::specification::{Argument, FilterSet, Function, Output};
use super::sum::{ExactSum, Lanes};
use crate::Result;

pub struct Accumulators<'a> {
    lanes: Lanes,
    arguments: Vec<ArgumentState<'a>>,
}

/// The states of all functions of one argument.
struct ArgumentState<'a> {
    argument: &'a Argument,
    /// NULLs are counted rather than values, so an argument without NULLs costs nothing. The
    /// vector can be shorter than the group count.
    null_counts: Vec<i64>,
    exact_sum: Option<ExactSum>,
    float_sums: Option<FloatSums>,
    any_values: Option<AnyValues>,
    folds: Vec<(Function, FoldStates)>,
    min: Option<Extremum>,
    max: Option<Extremum>,
}

impl<'a> Accumulators<'a> {
    pub fn new(set: &'a FilterSet) -> Accumulators<'a> {
        let mut sum_count = 0;
        let create_state = |argument: &'a Argument| {
            let has = |function| argument.functions.contains(&function);
            let data_type = argument.scalar.data_type;
            let has_exact_sum = argument
                .functions
                .iter()
                .any(|function| function.is_exact_sum());
            sum_count += usize::from(has_exact_sum);
            ArgumentState {
                argument,
                null_counts: Vec::new(),
                exact_sum: has_exact_sum.then(|| ExactSum::new(sum_count)),
                float_sums: (has(Function::SumFloat) || has(Function::Moments))
                    .then(|| FloatSums::new(has(Function::Moments))),
                any_values: has(Function::AnyValue).then(|| AnyValues::new(data_type)),
                folds: (argument.functions.iter())
                    .filter_map(|&function| match function {
                        Function::Fold(fold) => Some((function, FoldStates::new(fold))),
                        _ => None,
                    })
                    .collect(),
                min: has(Function::Min).then(|| Extremum::new(data_type, Ordering::Less)),
                max: has(Function::Max).then(|| Extremum::new(data_type, Ordering::Greater)),
            }
        };
        let arguments = set.arguments.iter().map(create_state).collect();
        Accumulators {
            lanes: Lanes::new(sum_count),
            arguments,
        }
    }

    pub fn resize(&mut self, group_count: usize) {
        self.lanes.resize(group_count);
    }

    pub fn get_byte_size(&self) -> usize {
        self.lanes.get_byte_size()
            + self
                .arguments
                .iter()
                .map(ArgumentState::get_byte_size)
                .sum::<usize>()
    }

    /// Adds the `rows` of `batch`. In `PerRow`, all other rows belong to the discard group.
    pub fn add_rows(&mut self, batch: &Batch<'_>, groups: &GroupIds, rows: &Bitmap) -> Result<()> {
        let mut addends = Vec::with_capacity(self.arguments.len());
        let mut previous_values = None;
        for state in &mut self.arguments {
            let addend =
                state.add_batch(&mut self.lanes, batch, groups, rows, &mut previous_values)?;
            if state.exact_sum.is_some() {
                addends.push(
                    addend
                        .unwrap_or_else(|| Rc::new(Vector::from_words(vec![0; rows.len()], None))),
                );
            }
        }
        self.lanes.add_rows(groups, rows, &list_values(&addends));
        Ok(())
    }

    /// Returns the results of `groups` for one aggregate.
    pub fn build_result_column(&self, output: &Output, groups: Range<usize>) -> Result<Column> {
        let row_counts = self.lanes.copy_lane(Lanes::ROW_COUNT_LANE, groups.clone());
        match output.argument_index {
            Some(index) => self.arguments[index].build_result_column(
                output.function,
                &self.lanes,
                groups,
                row_counts,
            ),
            None => Ok(Column::from_integers(&row_counts, None, None)),
        }
    }
}

impl ArgumentState<'_> {
    fn get_byte_size(&self) -> usize {
        let extrema = self.min.iter().chain(&self.max);
        self.null_counts.capacity() * 8
            + self.float_sums.as_ref().map_or(0, FloatSums::get_byte_size)
            + self.exact_sum.as_ref().map_or(0, ExactSum::get_byte_size)
            + self.any_values.as_ref().map_or(0, AnyValues::get_byte_size)
            + self
                .folds
                .iter()
                .map(|(_, states)| states.get_byte_size())
                .sum::<usize>()
            + extrema.map(Extremum::get_byte_size).sum::<usize>()
    }

    /// Returns the values to add to the lane of the exact sum, if any. `previous_values` passes wide
    /// decimals from one argument to the next.
    fn add_batch(
        &mut self,
        lanes: &mut Lanes,
        batch: &Batch<'_>,
        groups: &GroupIds,
        rows: &Bitmap,
        previous_values: &mut Option<WideDecimals>,
    ) -> Result<Option<Rc<Vector>>> {
        let scalar = &self.argument.scalar;
        if let Some(bases) = previous_values
            .take()
            .filter(|_| self.argument.is_square_of_previous)
        {
            let squares = bases.compute_squares(rows)?;
            return self
                .add_wide_rows(lanes, groups, rows, &squares)
                .map(|()| None);
        }
        // Counting or keeping a stored numeric does not read its content.
        let reads_values = self.exact_sum.is_some() || self.min.is_some() || self.max.is_some();
        if scalar.data_type != DataType::Numeric || !(reads_values || scalar.is_likely_wide()) {
            return self.add_rows(lanes, groups, rows, &scalar.evaluate(batch, rows)?);
        }
        match scalar.evaluate_decimals(batch, rows)? {
            Decimals::Narrow(vector) => self.add_rows(lanes, groups, rows, &vector),
            Decimals::Wide(values) => self
                .add_wide_rows(lanes, groups, rows, previous_values.insert(values))
                .map(|()| None),
        }
    }

    fn add_wide_rows(
        &mut self,
        lanes: &Lanes,
        groups: &GroupIds,
        rows: &Bitmap,
        values: &WideDecimals,
    ) -> Result<()> {
        let (valid_rows, group_count) = (
            intersect_validity(rows, values.validity.as_ref()),
            lanes.get_group_count(),
        );
        if let Some(sum) = self.exact_sum.as_mut().filter(|_| valid_rows.has_ones()) {
            sum.add_wide_rows(
                lanes,
                groups,
                &valid_rows,
                values,
                create_input_counter(&self.null_counts),
            );
        }
        if let Some(any_values) = &mut self.any_values {
            any_values.add_rows(group_count, groups, &valid_rows, &values.to_vector(rows)?)?;
        }
        for extremum in self.min.iter_mut().chain(&mut self.max) {
            extremum.add_wide_rows(group_count, groups, &valid_rows, values)?;
        }
        self.count_nulls(group_count, groups, rows, values.validity.as_ref());
        Ok(())
    }

    fn count_nulls(
        &mut self,
        group_count: usize,
        groups: &GroupIds,
        rows: &Bitmap,
        validity: Option<&Bitmap>,
    ) {
        if let Some(validity) = validity {
            self.null_counts.resize(group_count, 0);
            groups.visit_rows(&subtract_rows(rows, validity), |_, group| {
                self.null_counts[group] += 1
            });
        }
    }

    fn add_rows(
        &mut self,
        lanes: &mut Lanes,
        groups: &GroupIds,
        rows: &Bitmap,
        vector: &Rc<Vector>,
    ) -> Result<Option<Rc<Vector>>> {
        let (data_type, group_count) = (self.argument.scalar.data_type, lanes.get_group_count());
        let valid_rows = vector.get_valid_rows(rows);
        let mut addend = None;
        if let Some(sum) = self.exact_sum.as_mut().filter(|_| valid_rows.has_ones()) {
            let count_inputs = create_input_counter(&self.null_counts);
            addend = sum.prepare_addend(lanes, groups, &valid_rows, vector, count_inputs);
        }
        if let Some(sums) = &mut self.float_sums {
            sums.set_group_count(group_count);
            add_floats(sums, data_type, groups, &valid_rows, vector)?;
        }
        for (_, states) in &mut self.folds {
            states.add_rows(group_count, groups, &valid_rows, vector)?;
        }
        if let Some(any_values) = &mut self.any_values {
            any_values.add_rows(group_count, groups, &valid_rows, vector)?;
        }
        for extremum in self.min.iter_mut().chain(&mut self.max) {
            extremum.add_rows(group_count, groups, &valid_rows, vector)?;
        }
        self.count_nulls(group_count, groups, rows, vector.validity.as_ref());
        Ok(addend)
    }

    fn build_result_column(
        &self,
        function: Function,
        lanes: &Lanes,
        groups: Range<usize>,
        row_counts: Vec<i64>,
    ) -> Result<Column> {
        const MISSING_STATE: &str = "each function of the argument has a state";
        let mut value_counts = row_counts;
        for (count, null_count) in value_counts
            .iter_mut()
            .zip(self.null_counts.iter().skip(groups.start))
        {
            *count -= null_count;
        }
        let validity = build_mask(&value_counts, |count| count > 0);
        let data_type = self.argument.scalar.data_type;
        let get_exact_sum = || self.exact_sum.as_ref().expect(MISSING_STATE);
        match function {
            Function::Count => Ok(Column::from_integers(&value_counts, None, None)),
            Function::SumInteger | Function::SumCounts => {
                let validity = (function == Function::SumInteger).then_some(validity);
                Ok(Column::from_integers(
                    &get_exact_sum().copy_wrapped_sums(lanes, groups),
                    None,
                    validity,
                ))
            }
            Function::SumNumeric => get_exact_sum().build_numeric_column(lanes, groups, validity),
            Function::SumFloat | Function::Moments => {
                let (sums, mut state) =
                    (self.float_sums.as_ref().expect(MISSING_STATE), Vec::new());
                build_column(DataType::OpaqueBytes, &validity, |row, builder| {
                    state.clear();
                    sums.encode_state(
                        groups.start + row,
                        function == Function::Moments,
                        &mut state,
                    );
                    builder.push_datum_bytes(&state);
                    Ok(())
                })
            }
            Function::AnyValue => Ok(self
                .any_values
                .as_ref()
                .expect(MISSING_STATE)
                .build_column(groups)),
            Function::Fold(_) => {
                let (_, states) = self
                    .folds
                    .iter()
                    .find(|(other, _)| *other == function)
                    .expect(MISSING_STATE);
                build_column(data_type, &validity, |row, builder| {
                    states.append_result(groups.start + row, builder);
                    Ok(())
                })
            }
            Function::Min | Function::Max => {
                let extremum = if function == Function::Min {
                    &self.min
                } else {
                    &self.max
                };
                let extremum = extremum.as_ref().expect(MISSING_STATE);
                build_column(data_type, &validity, |row, builder| {
                    extremum.append_result(groups.start + row, builder)
                })
            }
        }
    }
}

/// Returns a function that counts the earlier inputs of a group that were not NULL.
fn create_input_counter(null_counts: &[i64]) -> impl Fn(&Lanes, usize) -> i64 {
    |lanes, group| lanes.get(Lanes::ROW_COUNT_LANE, group) - null_counts.get(group).unwrap_or(&0)
}

/// `vector` holds `Float8` values or states.
#[inline(never)]
fn add_floats(
    sums: &mut FloatSums,
    data_type: DataType,
    groups: &GroupIds,
    rows: &Bitmap,
    vector: &Vector,
) -> Result<()> {
    let (words, mut result) = (vector.values.as_slice(), Ok(()));
    if data_type == DataType::Float8 {
        groups.visit_rows(
            rows,
            #[inline(always)]
            |row, group| sums.add_float(group, f64::from_bits(words[row] as u64)),
        );
        return result;
    }
    groups.visit_rows(rows, |row, group| {
        if let Value::Bytes(state) = vector.interpretation.get_value(words[row])
            && let Err(error) = sums.add_state(group, state)
        {
            result = Err(error);
        }
    });
    result
}
