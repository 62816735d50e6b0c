//! A sorted result: tasks sort ranges of the first key, and the coordinator sends them in order.

use lakeshared_expression::function::has_buckets;
use lakeshared_plan::ArithmeticOperator::{Add, Subtract};
use lakeshared_plan::DataType::Int4;
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{Plan, SortKey, Window};

use super::lowering::{Coordinator, list_plan_types};
use super::stage::Relation;
use crate::Result;
use crate::chunk::Chunk;
use crate::fragment::Mode;

const RANGE_ROW_COUNT: usize = 8192;
const MAX_RANGE_COUNT: usize = 16_384;
/// The coordinator reads parts of about this total size at once.
const DELIVERY_BYTES: usize = 1 << 20;

impl Coordinator<'_> {
    /// Passes the rows of `input` to `sink` in the order of `keys`, after all of them are sorted.
    pub fn send_sorted_rows(
        &mut self,
        input: &Plan,
        keys: &[SortKey],
        estimated_row_count: usize,
        sink: &mut dyn FnMut(&Chunk) -> Result<()>,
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
        let Some(key) = keys.first().filter(|key| {
            types
                .get(key.column_index)
                .is_some_and(|&data_type| has_buckets(data_type))
        }) else {
            return Ok(input
                .clone()
                .add_projection(columns.chain([build_integer(0)])));
        };
        let (input, value) = (
            self.share_input(input, &vec![true; types.len()])?,
            Column(key.column_index),
        );
        let count = (row_count / RANGE_ROW_COUNT).clamp(1, MAX_RANGE_COUNT) as u16;
        let bucket = self
            .measure_buckets(&input, &value, count)?
            .build_index(&value);
        let range = match key.is_descending {
            true => build_integer(count).apply_arithmetic(Subtract, bucket, Int4),
            false => build_integer(1).apply_arithmetic(Add, bucket, Int4),
        };
        let null_range = build_integer(if key.has_nulls_first { 0 } else { count + 1 });
        Ok(input.add_projection(columns.chain([Expression::Coalesce(vec![range, null_range])])))
    }
}
