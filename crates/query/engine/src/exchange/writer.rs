//! Collects the rows of a fragment into large chunks, optionally partitioned by keys.

use std::rc::Rc;
use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Bounds, Column};
use lakeshared_expression::batch::{Batch, split_into_batches};
use lakeshared_expression::error::create_invalid_plan_error;
use lakeshared_expression::kernels::{collect_indexes, fill_masked, map_values};
use lakeshared_expression::scalar::{ExpressionCompiler, Scalar};
use lakeshared_expression::value::get_storage_class;
use lakeshared_expression::vector::{Rows, Vector};
use lakeshared_plan::{DataType, Expression};
use lakeshared_scheduler::Reservation;
use lakeshared_scheduler::{OutputWorker, OverflowSink, run_output_workers};
use lakeshared_types::Datum;
use serde::{Deserialize, Serialize};

use super::Part;
use crate::Result;
use crate::chunk::{Chunk, ChunkBuilder, MAX_CHUNK_BYTES};
use crate::keys::hash_keys;
use crate::pipeline::MorselList;

/// It differs from the seed of merges, whose keys would otherwise collide within a partition.
const PARTITION_SEED: u64 = 0xe703_7ed1_a0b4_28db;

/// The builders of all threads and partitions get this share of the available memory.
const BUILDER_MEMORY_DIVISOR: usize = 4;
const MIN_CHUNK_ROW_COUNT: usize = 256;
/// A writer hands over its chunks before this many writers like it would exhaust the memory.
const MAX_WRITER_COUNT: usize = 256;
const MIN_STAGED_PARTITION_COUNT: usize = if cfg!(test) { 3 } else { 32 };
const MAX_HELD_PART_BYTES: usize = 8 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partitioning {
    /// Rows with equal values get the same partition on every node, whatever their encoding.
    pub keys: Vec<Expression>,
    pub partition_count: usize,
    /// If set, these ranges of the first key replace the hash.
    pub ranges: Option<KeyRanges>,
}

impl Partitioning {
    pub fn from_hash(keys: Vec<Expression>, partition_count: usize) -> Partitioning {
        Partitioning {
            keys,
            partition_count,
            ranges: None,
        }
    }
}

/// Consecutive ranges of `2^shift` integers, from `min` on. The first also has NULL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRanges {
    min: i64,
    shift: u32,
}

impl KeyRanges {
    /// Returns ranges that cover `bounds`, and their number, which is at most `max_count` or 2.
    pub fn split_bounds(bounds: Bounds, max_count: usize) -> (KeyRanges, usize) {
        let (min, span) = (bounds.min, bounds.get_span());
        let shift = u64::BITS - (span / max_count.max(2) as u64).leading_zeros();
        (KeyRanges { min, shift }, (span >> shift) as usize + 1)
    }

    pub fn get_first_key(self, range_index: usize) -> i64 {
        (self.min).wrapping_add_unsigned((range_index as u64) << self.shift)
    }

    /// `key` lies within the ranges.
    pub fn find_range(self, key: i64) -> usize {
        key.abs_diff(self.min).wrapping_shr(self.shift) as usize
    }

    /// Returns the index of the range of each of `keys`, which lie within the ranges.
    pub fn assign_stored_keys(self, keys: &Column) -> Vec<u16> {
        let mut indexes = vec![0; keys.get_row_count()];
        let offset = keys.get_bounds().min.abs_diff(self.min);
        (keys.get_codes()).convert_into(0, &mut indexes, move |code| {
            (code + offset).wrapping_shr(self.shift) as u16
        });
        if let Some(validity) = keys.get_validity() {
            fill_masked(&mut indexes, validity, false, 0);
        }
        indexes
    }

    /// Returns the index of the range of each of `keys`, but at most `last_index`.
    pub fn assign_ranges(self, keys: &Vector, last_index: u16) -> Vec<u16> {
        let mut indexes = map_values(&keys.values, move |key| {
            let index = (key.wrapping_sub(self.min) as u64).wrapping_shr(self.shift);
            index.min(last_index.into()) as u16
        });
        if let Some(validity) = &keys.validity {
            fill_masked(&mut indexes, validity, false, 0);
        }
        indexes
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputLayout {
    /// The other columns become NULL.
    pub used_columns: Vec<bool>,
    pub partitioning: Option<Partitioning>,
}

struct RowWriter<'a> {
    morsels: &'a MorselList<'a>,
    types: &'a [DataType],
    used_columns: &'a [bool],
    keys: &'a [Scalar],
    ranges: Option<KeyRanges>,
    max_chunk_row_count: usize,
    /// One for each partition, with only the used columns.
    builders: Vec<ChunkBuilder>,
    /// Collects small batches, so that each partition gets many rows at once. It has all columns.
    staged_rows: Option<ChunkBuilder>,
    parts: Vec<Part>,
    part_bytes: usize,
    /// Covers the largest size that `builders` and `parts` have had after a morsel.
    reservation: Reservation,
}

/// Passes the output of `morsels` to `sink`.
pub fn materialize_rows(
    morsels: &MorselList<'_>,
    types: &[DataType],
    layout: &OutputLayout,
    sink: &mut dyn FnMut(Part) -> Result<()>,
) -> Result<()> {
    let (keys, partition_count) = match &layout.partitioning {
        Some(partitioning) => (partitioning.keys.as_slice(), partitioning.partition_count),
        None => ([].as_slice(), 1),
    };
    if partition_count == 0 || layout.used_columns.len() != types.len() {
        return Err(create_invalid_plan_error(format!(
            "{layout:?} for {types:?}"
        )));
    }
    let compiler = ExpressionCompiler::new(types);
    let keys = keys.iter().map(|key| compiler.compile_comparable(key));
    let keys = &keys.collect::<Result<Vec<_>>>()?;
    let used_types: Vec<DataType> = select_used(types, &layout.used_columns).copied().collect();
    let context = morsels.context;
    let builder_count = partition_count * context.get_thread_count();
    let builder_bytes = context.get_available_bytes() / BUILDER_MEMORY_DIVISOR / builder_count;
    let row_bytes = 2 * size_of::<i64>() * used_types.len().max(1);
    let stages_rows = partition_count >= MIN_STAGED_PARTITION_COUNT
        && used_types.len() == types.len()
        && keys.iter().all(|key| key.as_column().is_some())
        && builder_bytes * partition_count >= 4 * MAX_CHUNK_BYTES;
    let create_writer = || RowWriter {
        morsels,
        types,
        used_columns: &layout.used_columns,
        keys,
        ranges: (layout.partitioning.as_ref()).and_then(|partitioning| partitioning.ranges),
        max_chunk_row_count: (builder_bytes / row_bytes).max(MIN_CHUNK_ROW_COUNT),
        builders: (0..partition_count)
            .map(|_| ChunkBuilder::new(&used_types))
            .collect(),
        staged_rows: stages_rows.then(|| ChunkBuilder::new(types)),
        parts: Vec::new(),
        part_bytes: 0,
        reservation: context.create_reservation(),
    };
    let (morsel_count, row_count) = (morsels.items.len(), morsels.count_rows());
    run_output_workers(context, morsel_count, row_count, create_writer, |parts| {
        parts.into_iter().try_for_each(&mut *sink)
    })
}

fn select_used<'a, T>(items: &'a [T], used_columns: &[bool]) -> impl Iterator<Item = &'a T> {
    (items.iter().zip(used_columns)).filter_map(|(item, &is_used)| is_used.then_some(item))
}

impl RowWriter<'_> {
    fn get_max_part_bytes(&self) -> usize {
        (self.morsels.context.get_available_bytes() / MAX_WRITER_COUNT).min(MAX_HELD_PART_BYTES)
    }

    fn write_batch(&mut self, mut batch: Batch<'_>) -> Result<()> {
        if self.builders.len() == 1 {
            batch.columns = select_used(&batch.columns, self.used_columns)
                .cloned()
                .collect();
            self.builders[0].append_batch(&batch);
            return self.finish_full_chunk(0);
        }
        let Some(staged_rows) = &mut self.staged_rows else {
            return self.distribute_batch(batch);
        };
        staged_rows.append_batch(&batch);
        match staged_rows.is_full() {
            true => self.distribute_staged_rows(),
            false => Ok(()),
        }
    }

    fn distribute_staged_rows(&mut self) -> Result<()> {
        let chunk = self.staged_rows.as_mut().map(ChunkBuilder::take_chunk);
        let Some(chunk) = chunk.filter(|chunk| chunk.row_count > 0) else {
            return Ok(());
        };
        let (len, all_rows) = (chunk.row_count, Bitmap::new(chunk.row_count, true));
        if chunk.may_have_toasted_datums() {
            return split_into_batches(&chunk.columns, &all_rows, |batch| {
                self.distribute_batch(batch)
            });
        }
        self.distribute_batch(Batch::from_columns(
            &chunk.columns,
            &Rows::Range { start: 0, len },
            all_rows,
        ))
    }

    fn distribute_batch(&mut self, mut batch: Batch<'_>) -> Result<()> {
        if batch.selection.has_zeros() {
            batch = batch.gather(&Rc::new(collect_indexes(&batch.selection)));
        }
        let (rows, ends) = self.partition_rows(&batch)?;
        let vectors: Vec<_> = select_used(&batch.columns, self.used_columns)
            .map(|column| column.get_vector().gather(&rows))
            .collect();
        let mut start = 0;
        for (partition_index, end) in ends.into_iter().enumerate() {
            if start == end {
                continue;
            }
            let builder = &mut self.builders[partition_index];
            builder.row_count += end - start;
            for (column, vector) in builder.columns.iter_mut().zip(&vectors) {
                if vector.validity.is_none() && vector.display_scales.is_none() {
                    column.append_slice(&vector.interpretation, &vector.values[start..end], None);
                } else {
                    vector.append_rows_to(column, start..end);
                }
            }
            start = end;
            self.finish_full_chunk(partition_index)?;
        }
        Ok(())
    }

    /// Returns the rows of `batch` in the order of partitions, and the end of each partition.
    fn partition_rows(&self, batch: &Batch<'_>) -> Result<(Vec<u32>, Vec<usize>)> {
        let partition_count = self.builders.len();
        let partitions = if let Some((ranges, key)) = self.ranges.zip(self.keys.first()) {
            let keys = key.evaluate(batch, &batch.selection)?;
            let last_index = (partition_count - 1) as u16;
            map_values(&ranges.assign_ranges(&keys, last_index), usize::from)
        } else {
            let hashes = hash_keys(self.keys, batch, PARTITION_SEED)?;
            map_values(&hashes, move |hash| {
                ((hash >> 32) as usize * partition_count) >> 32
            })
        };
        let mut cursors = vec![0; partition_count];
        partitions
            .iter()
            .for_each(|&partition| cursors[partition] += 1);
        let mut start = 0;
        for cursor in &mut cursors {
            start += std::mem::replace(cursor, start);
        }
        let mut rows = vec![0; partitions.len()];
        for (row, partition) in partitions.into_iter().enumerate() {
            rows[cursors[partition]] = row as u32;
            cursors[partition] += 1;
        }
        Ok((rows, cursors))
    }

    fn finish_full_chunk(&mut self, partition_index: usize) -> Result<()> {
        let builder = &self.builders[partition_index];
        if builder.row_count >= self.max_chunk_row_count || builder.is_full() {
            self.finish_chunk(partition_index)?;
        }
        Ok(())
    }

    fn finish_chunk(&mut self, partition_index: usize) -> Result<()> {
        let chunk = self.builders[partition_index].take_chunk();
        self.add_part(chunk, partition_index);
        Ok(())
    }

    /// The chunk has only the used columns.
    fn add_part(&mut self, Chunk { row_count, columns }: Chunk, partition_index: usize) {
        let mut used_columns = columns.into_iter();
        let get_column = |(&data_type, &is_used): (&DataType, &bool)| {
            let class = get_storage_class(data_type);
            (is_used.then(|| used_columns.next()).flatten())
                .unwrap_or_else(|| Arc::new(Column::from_constant(class, &Datum::Null, row_count)))
        };
        let columns = self
            .types
            .iter()
            .zip(self.used_columns)
            .map(get_column)
            .collect();
        let part = Part::from_chunk(Chunk { row_count, columns }, partition_index);
        self.part_bytes += part.byte_count;
        self.parts.push(part);
    }
}

impl OutputWorker for RowWriter<'_> {
    type Output = Vec<Part>;

    fn process_item(
        &mut self,
        index: usize,
        overflow: &mut OverflowSink<'_, Vec<Part>>,
    ) -> Result<()> {
        let morsels = self.morsels;
        let Some(rows) = morsels.filter_morsel(index)? else {
            return Ok(());
        };
        let indexes = (0..self.types.len()).filter(|&index| self.used_columns[index]);
        let chunk = (self.builders.len() == 1).then(|| rows.copy_columns(indexes, morsels.context));
        match chunk.flatten() {
            Some(chunk) => self.add_part(chunk, 0),
            None => morsels.push_rows(&rows, &mut { usize::MAX }, &mut |batch| {
                self.write_batch(batch)?;
                if self.part_bytes > 2 * self.get_max_part_bytes() {
                    overflow(self.take_output())?;
                }
                Ok(())
            })?,
        }
        let builder_bytes: usize = self
            .builders
            .iter()
            .chain(&self.staged_rows)
            .map(ChunkBuilder::get_byte_size)
            .sum();
        // Builders have a minimum size, so they must not fail a query with a low limit.
        let context = self.morsels.context;
        let max_bytes =
            context.get_available_bytes() / BUILDER_MEMORY_DIVISOR / context.get_thread_count();
        self.reservation
            .grow_to((builder_bytes + self.part_bytes).min(max_bytes))
    }

    fn should_yield(&self, is_output_due: bool) -> bool {
        !self.parts.is_empty() && (is_output_due || self.part_bytes > self.get_max_part_bytes())
    }

    fn take_output(&mut self) -> Vec<Part> {
        self.part_bytes = 0;
        std::mem::take(&mut self.parts)
    }

    fn finish(&mut self) -> Result<()> {
        self.distribute_staged_rows()?;
        for partition_index in 0..self.builders.len() {
            if self.builders[partition_index].row_count > 0 {
                self.finish_chunk(partition_index)?;
            }
        }
        Ok(())
    }
}
