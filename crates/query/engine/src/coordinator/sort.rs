//! A sorted result: tasks sort ranges of the first key, and the coordinator sends them in order.

use std::rc::Rc;

use lakeshared_columnar::Value;
use lakeshared_expression::function::has_buckets;
use lakeshared_plan::ArithmeticOperator::{Add, Subtract};
use lakeshared_plan::DataType::{self, Int4};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{Plan, PositionFunction, ScalarFunction, ScanError, SortKey, Window};
use lakeshared_scheduler::is_memory_limit_error;

use super::address_order::has_address_order;
use super::lowering::{Coordinator, list_plan_types};
use super::stage::Relation;
use crate::Result;
use crate::chunk::{Chunk, ChunkBuilder};
use crate::fragment::Mode;
use crate::top_n::TopN;
use crate::window::evaluate_window;

const RANGE_ROW_COUNT: usize = 8192;
const MAX_RANGE_COUNT: usize = 16_384;
/// A key without buckets is split at up to this many sampled values, which are part of the plan.
const MAX_SAMPLED_RANGE_COUNT: u16 = 1024;
const MAX_LIMIT_BYTES: usize = 256;
const SAMPLED_PART_COUNT: usize = 32;
/// The coordinator reads parts of about this total size at once.
const DELIVERY_BYTES: usize = 1 << 20;

/// The coordinator sorts at most this many rows itself, in at most this fraction of the free memory.
pub const MAX_LOCAL_ROW_COUNT: usize = 1 << 19;
const LOCAL_MEMORY_DIVISOR: usize = 8;

pub struct SortedOutput<'a> {
    pub types: &'a [DataType],
    pub keys: &'a [SortKey],
    pub sink: &'a mut dyn FnMut(&Chunk) -> Result<()>,
}

/// The size of the largest input of [`Coordinator::send_sorted_chunk`].
pub struct SortLimits {
    pub byte_count: usize,
}

impl SortLimits {
    /// Returns the fraction of the limits that an input uses.
    pub fn get_fill_ratio(&self, row_count: usize, byte_count: usize) -> f64 {
        (row_count as f64 / MAX_LOCAL_ROW_COUNT as f64)
            .max(byte_count as f64 / self.byte_count as f64)
    }
}

impl Coordinator<'_> {
    pub fn get_sort_limits(&self) -> SortLimits {
        SortLimits {
            byte_count: self.context.get_available_bytes() / LOCAL_MEMORY_DIVISOR + 1,
        }
    }

    pub fn send_sorted_rows(
        &mut self,
        input: &Plan,
        estimated_row_count: usize,
        output: &mut SortedOutput<'_>,
    ) -> Result<()> {
        let all_columns = vec![true; output.types.len()];
        let branches = self.lower_plan(input, &all_columns)?;
        let first_type = (output.keys.first()).and_then(|key| output.types.get(key.column_index));
        if has_address_order(&branches, output.keys) {
            self.send_rows_by_address(branches, estimated_row_count, output)
        } else if input.is_cheap_to_repeat() && first_type.is_some_and(|&key| has_buckets(key)) {
            self.sort_on_nodes(input, estimated_row_count, output)
        } else {
            let rows = self.materialize_branches(branches, output.types, &all_columns)?;
            self.send_sorted_relation(rows, output)
        }
    }

    /// Sends the rows of `top_n` through a sort, which can spill.
    pub fn send_first_sorted_rows(
        &mut self,
        input: &Plan,
        top_n: TopN<'_>,
        sink: &mut dyn FnMut(&Chunk) -> Result<()>,
    ) -> Result<()> {
        let (types, mut remaining_count) = (&list_plan_types(input)?, top_n.row_count);
        let sink = &mut |chunk: &Chunk| {
            let mut rows = ChunkBuilder::new(types);
            rows.row_count = chunk.row_count.min(remaining_count);
            for (builder, column) in rows.columns.iter_mut().zip(&chunk.columns) {
                builder.append_range(column, 0..rows.row_count);
            }
            sink(&rows.take_chunk())?;
            remaining_count = remaining_count.saturating_sub(chunk.row_count);
            (remaining_count > 0)
                .then_some(())
                .ok_or(ScanError::Cancelled)
        };
        let output = &mut SortedOutput {
            types,
            keys: top_n.keys,
            sink,
        };
        let result = (self.materialize_all_columns(input))
            .and_then(|rows| self.send_sorted_relation(rows, output));
        match result {
            Err(ScanError::Cancelled) if remaining_count == 0 => Ok(()),
            Err(error) if is_memory_limit_error(&error) && remaining_count == top_n.row_count => {
                Err(top_n.create_memory_refusal())
            }
            result => result,
        }
    }

    pub fn send_sorted_relation(
        &mut self,
        rows: Rc<Relation>,
        output: &mut SortedOutput<'_>,
    ) -> Result<()> {
        let (row_count, byte_count) = (rows.count_rows(), rows.count_bytes());
        let plan = self.read_relation(rows).plan;
        if row_count > self.limits.get_parallel_row_count()
            || self.get_sort_limits().get_fill_ratio(row_count, byte_count) > 1.0
        {
            return self.sort_on_nodes(&plan, row_count, output);
        }
        let chunk = self.fetch_rows(&plan)?;
        self.send_sorted_chunk(&chunk, output)
    }

    pub fn send_sorted_chunk(&self, chunk: &Chunk, output: &mut SortedOutput<'_>) -> Result<()> {
        if chunk.row_count <= 1 {
            return (output.sink)(chunk);
        }
        let window = Window {
            sort_keys: output.keys.to_vec(),
            ..Window::default()
        };
        let mut reservation = self.context.create_reservation();
        reservation.grow(2 * chunk.get_byte_size())?;
        (output.sink)(&Chunk {
            row_count: chunk.row_count,
            columns: evaluate_window(&window, output.types, chunk, self.context)?,
        })
    }

    /// Sends the rows after all of them are sorted.
    fn sort_on_nodes(
        &mut self,
        input: &Plan,
        estimated_row_count: usize,
        SortedOutput { keys, sink, .. }: &mut SortedOutput<'_>,
    ) -> Result<()> {
        let types = list_plan_types(input)?;
        let ranged_rows = self.add_range_column(input, keys, estimated_row_count)?;
        let plan = ranged_rows.add_window(Window {
            partition_columns: vec![types.len()],
            sort_keys: keys.to_vec(),
            estimated_row_count,
            estimated_partition_count: usize::MAX,
            ..Window::default()
        });
        let branches = self.lower_plan(&plan, &vec![true; types.len() + 1])?;
        let rows = self.collect_relation(&types, |coordinator, sink| {
            (branches.iter())
                .try_for_each(|branch| coordinator.run_branch(branch, Mode::SplitRanges, 0, sink))
        })?;
        let mut parts = self.copy_to_coordinator(&rows)?.parts.clone();
        parts.sort_by_key(|part| part.partition_index);
        let max_part_bytes = parts.iter().map(|part| part.byte_count).max().unwrap_or(0);
        for parts in parts.chunks(DELIVERY_BYTES.div_ceil(max_part_bytes + 1)) {
            let (rows, mut outputs) = (
                Relation {
                    parts: parts.to_vec(),
                    ..Relation::new(&types)
                },
                Vec::new(),
            );
            self.copy_parts(&rows, usize::MAX, &mut |output| {
                outputs.push(output.part);
                Ok(())
            })?;
            outputs.sort_by_key(|part| part.partition_index);
            for part in outputs {
                let chunk = part.get_chunk()?;
                chunk.check_types(&types)?;
                sink(&chunk)?;
            }
        }
        Ok(())
    }

    /// Returns an integer below `count` that never decreases with the column. Its limits come from a few
    /// parts, so it is constant unless `input` is a stored relation.
    fn sample_ranges(&mut self, input: &Plan, column: usize, count: u16) -> Result<Expression> {
        let &Plan::Intermediate { index, .. } = input else {
            return Ok(Expression::from_word(Int4, 0));
        };
        let mut sample = Relation::clone(&self.relations[index]);
        let part_step = sample.parts.len().div_ceil(SAMPLED_PART_COUNT).max(1);
        sample.parts = sample.parts.into_iter().step_by(part_step).collect();
        let row_step = sample.count_rows() / usize::from(count.min(MAX_SAMPLED_RANGE_COUNT)) + 1;
        let types = [sample.types[column]];
        let mut limits = ChunkBuilder::new(&types);
        self.copy_parts(&sample, usize::MAX, &mut |output| {
            let chunk = output.part.get_chunk()?;
            chunk.check_types(&sample.types)?;
            let values =
                Some(&chunk.columns[column]).filter(|values| !values.may_have_toasted_datums());
            for row in (0..chunk.row_count).step_by(row_step) {
                if let Some(value @ Value::Bytes(datum)) =
                    values.map(|values| values.get_value(row))
                    && datum.len() <= MAX_LIMIT_BYTES
                    && limits.row_count + 1 < count.into()
                {
                    limits.columns[0].push_value(value);
                    limits.row_count += 1;
                }
            }
            Ok(())
        })?;
        let (keys, mut thresholds) = (&[SortKey::new(0, false)], Vec::new());
        let sink = &mut |chunk: &Chunk| {
            thresholds.extend(
                (0..chunk.row_count).map(|row| (chunk.columns[0].get_value(row).to_datum(), false)),
            );
            Ok(())
        };
        self.send_sorted_chunk(
            &limits.take_chunk(),
            &mut SortedOutput {
                types: &types,
                keys,
                sink,
            },
        )?;
        let function = ScalarFunction::Position(PositionFunction::Threshold(thresholds));
        Ok(Expression::from_call(function, vec![Column(column)]))
    }

    /// Adds a non-negative integer that never decreases in the order of `keys`.
    fn add_range_column(
        &mut self,
        input: &Plan,
        keys: &[SortKey],
        row_count: usize,
    ) -> Result<Plan> {
        let types = list_plan_types(input)?;
        let (columns, build_integer) = ((0..types.len()).map(Column), |value: u16| {
            Expression::from_word(Int4, value.into())
        });
        let Some(key) = keys.first().filter(|key| key.column_index < types.len()) else {
            return Ok(input
                .clone()
                .add_projection(columns.chain([build_integer(0)])));
        };
        let (input, value) = (
            self.share_input(input, &vec![true; types.len()])?,
            Column(key.column_index),
        );
        let count = (row_count / RANGE_ROW_COUNT).clamp(1, MAX_RANGE_COUNT) as u16;
        let bucket = match has_buckets(types[key.column_index]) {
            true => self
                .measure_buckets(&input, &value, count)?
                .build_index(&value),
            false => self.sample_ranges(&input, key.column_index, count)?,
        };
        let range = match key.is_descending {
            true => build_integer(count).apply_arithmetic(Subtract, bucket, Int4),
            false => build_integer(1).apply_arithmetic(Add, bucket, Int4),
        };
        let null_range = build_integer(if key.has_nulls_first { 0 } else { count + 1 });
        Ok(input.add_projection(columns.chain([Expression::Coalesce(vec![range, null_range])])))
    }
}
