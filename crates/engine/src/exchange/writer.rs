//! Collects the rows of a fragment into large chunks, optionally partitioned by a hash of keys.

use std::rc::Rc;
use std::sync::Arc;

use lakeshared_columnar::Column;
use lakeshared_plan::{DataType, Expression};
use lakeshared_types::Datum;
use serde::{Deserialize, Serialize};

use super::Part;
use crate::Result;
use crate::batch::Batch;
use crate::chunk::{Chunk, ChunkBuilder};
use crate::context::Reservation;
use crate::error::create_invalid_plan_error;
use crate::expression::{ExpressionCompiler, Scalar};
use crate::kernels::{collect_indexes, map_values};
use crate::keys::hash_keys;
use crate::pipeline::MorselList;
use crate::scheduler::{Worker, run_workers};
use crate::value::get_storage_class;

/// It differs from the seed of merges, whose keys would otherwise collide within a partition.
const PARTITION_SEED: u64 = 0xe703_7ed1_a0b4_28db;

/// The builders of all threads and partitions get this share of the available memory.
const BUILDER_MEMORY_DIVISOR: usize = 4;
const MIN_CHUNK_ROW_COUNT: usize = 256;
/// A writer hands over its chunks before this many writers like it would exhaust the memory.
const MAX_WRITER_COUNT: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partitioning {
    /// Rows with equal values get the same partition on every node, whatever their encoding.
    pub keys: Vec<Expression>,
    pub partition_count: usize,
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
    max_chunk_row_count: usize,
    /// One for each partition, with only the used columns.
    builders: Vec<ChunkBuilder>,
    parts: Vec<Part>,
    /// Covers `parts`.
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
    let create_writer = || RowWriter {
        morsels,
        types,
        used_columns: &layout.used_columns,
        keys,
        max_chunk_row_count: (builder_bytes / row_bytes).max(MIN_CHUNK_ROW_COUNT),
        builders: (0..partition_count)
            .map(|_| ChunkBuilder::new(&used_types))
            .collect(),
        parts: Vec::new(),
        reservation: context.create_reservation(),
    };
    let (morsel_count, row_count) = (morsels.items.len(), morsels.count_rows());
    run_workers(context, morsel_count, row_count, create_writer, |writer| {
        writer.reservation = context.create_reservation();
        writer.parts.drain(..).try_for_each(&mut *sink)
    })
}

fn select_used<'a, T>(items: &'a [T], used_columns: &[bool]) -> impl Iterator<Item = &'a T> {
    (items.iter().zip(used_columns)).filter_map(|(item, &is_used)| is_used.then_some(item))
}

impl RowWriter<'_> {
    fn write_batch(&mut self, mut batch: Batch<'_>) -> Result<()> {
        if self.builders.len() == 1 {
            batch.columns = select_used(&batch.columns, self.used_columns)
                .cloned()
                .collect();
            self.builders[0].append_batch(&batch);
            return self.finish_full_chunk(0);
        }
        if batch.selection.has_zeros() {
            batch = batch.gather(&Rc::new(collect_indexes(&batch.selection)));
        }
        let (rows, ends) = self.partition_rows(&batch)?;
        let vectors: Vec<_> = select_used(&batch.columns, self.used_columns)
            .map(|column| column.get_vector().gather(&rows))
            .collect();
        let mut start = 0;
        for (partition_index, end) in ends.into_iter().enumerate() {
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
        let hashes = hash_keys(self.keys, batch, PARTITION_SEED)?;
        let partition_count = self.builders.len();
        let partitions = map_values(&hashes, move |hash| {
            ((hash >> 32) as usize * partition_count) >> 32
        });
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
        let Chunk { row_count, columns } = self.builders[partition_index].take_chunk();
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
        self.reservation.grow(part.byte_count)?;
        self.parts.push(part);
        Ok(())
    }
}

impl Worker for RowWriter<'_> {
    fn process_item(&mut self, index: usize) -> Result<()> {
        (self.morsels).run_morsel(index, &mut |batch| self.write_batch(batch))
    }

    fn should_yield(&self, is_output_due: bool) -> bool {
        let has_little_memory = || {
            let held_bytes: usize = self.parts.iter().map(|part| part.byte_count).sum();
            held_bytes * MAX_WRITER_COUNT > self.morsels.context.get_available_bytes()
        };
        !self.parts.is_empty() && (is_output_due || has_little_memory())
    }

    fn finish(&mut self) -> Result<()> {
        for partition_index in 0..self.builders.len() {
            if self.builders[partition_index].row_count > 0 {
                self.finish_chunk(partition_index)?;
            }
        }
        Ok(())
    }
}
