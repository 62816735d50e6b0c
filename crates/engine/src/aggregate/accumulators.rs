//! The aggregate states of one filter set.

use std::cmp::Ordering;
use std::rc::Rc;

use lakeshared_columnar::{Bitmap, ColumnBuilder};
use lakeshared_plan::{ArithmeticOperator, DataType};

use super::extremum::Extremum;
use super::grouper::GroupIds;
use super::specification::{Argument, FilterSet, Function, Output};
use super::sum::{ExactSum, Lanes};
use crate::Result;
use crate::batch::Batch;
use crate::expression::apply_to_floats;
use crate::kernels::subtract_rows;
use crate::value::{decode_float, encode_float};
use crate::vector::{Vector, list_values};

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
    float_sums: Option<Vec<f64>>,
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
                float_sums: has(Function::SumFloat).then(Vec::new),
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
        for state in &mut self.arguments {
            let vector = state.argument.scalar.evaluate(batch, rows)?;
            let addend = state.add_rows(&mut self.lanes, groups, rows, &vector)?;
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

    pub fn append_result(
        &self,
        output: &Output,
        group: usize,
        builder: &mut ColumnBuilder,
    ) -> Result<()> {
        match output.argument_index {
            Some(index) => {
                return self.arguments[index].append_result(
                    output.function,
                    &self.lanes,
                    group,
                    builder,
                );
            }
            None => builder.push_word(self.lanes.get(Lanes::ROW_COUNT_LANE, group)),
        }
        Ok(())
    }
}

impl ArgumentState<'_> {
    fn get_byte_size(&self) -> usize {
        let extrema = self.min.iter().chain(&self.max);
        (self.null_counts.capacity() + self.float_sums.as_ref().map_or(0, Vec::capacity)) * 8
            + self.exact_sum.as_ref().map_or(0, ExactSum::get_byte_size)
            + extrema.map(Extremum::get_byte_size).sum::<usize>()
    }

    /// Returns the values to add to the lane of the exact sum, if any.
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
            let count_inputs = |lanes: &Lanes, group| count_values(lanes, &self.null_counts, group);
            let is_numeric = data_type == DataType::Numeric;
            addend =
                sum.prepare_addend(lanes, groups, &valid_rows, vector, is_numeric, count_inputs)?;
        }
        if let Some(sums) = &mut self.float_sums {
            // Negative zero is the identity of floating-point addition.
            sums.resize(group_count, -0.0);
            for row in valid_rows.iter_ones() {
                let (sum, value) = (
                    &mut sums[groups.get(row)],
                    decode_float(data_type, vector.values[row]),
                );
                *sum = apply_to_floats(ArithmeticOperator::Add, data_type, *sum, value)?;
            }
        }
        for extremum in self.min.iter_mut().chain(&mut self.max) {
            extremum.add_rows(group_count, groups, &valid_rows, vector)?;
        }
        if let Some(validity) = &vector.validity {
            self.null_counts.resize(group_count, 0);
            subtract_rows(rows, validity)
                .iter_ones()
                .for_each(|row| self.null_counts[groups.get(row)] += 1);
        }
        Ok(addend)
    }

    fn append_result(
        &self,
        function: Function,
        lanes: &Lanes,
        group: usize,
        builder: &mut ColumnBuilder,
    ) -> Result<()> {
        const MISSING_STATE: &str = "each function of the argument has a state";
        let value_count = count_values(lanes, &self.null_counts, group);
        let get_exact_sum = || self.exact_sum.as_ref().expect(MISSING_STATE);
        match function {
            Function::Count => builder.push_word(value_count),
            _ if value_count == 0 && function != Function::SumCounts => builder.push_null(),
            Function::SumInteger | Function::SumCounts => {
                builder.push_word(get_exact_sum().get_integer_sum(lanes, group) as i64)
            }
            Function::SumNumeric => get_exact_sum().append_numeric_sum(lanes, group, builder)?,
            Function::SumFloat => {
                let sum = self.float_sums.as_ref().expect(MISSING_STATE)[group];
                builder.push_word(encode_float(self.argument.scalar.data_type, sum));
            }
            Function::Min => self
                .min
                .as_ref()
                .expect(MISSING_STATE)
                .append_result(group, builder)?,
            Function::Max => self
                .max
                .as_ref()
                .expect(MISSING_STATE)
                .append_result(group, builder)?,
        }
        Ok(())
    }
}

#[inline]
fn count_values(lanes: &Lanes, null_counts: &[i64], group: usize) -> i64 {
    lanes.get(Lanes::ROW_COUNT_LANE, group) - null_counts.get(group).unwrap_or(&0)
}
