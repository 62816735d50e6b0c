//! Indexes an integer key without a sort, if neighboring rows mostly have neighboring keys.
//!
//! A table's primary key is usually like that. Its rows can go straight to their slots, because the
//! writes then hit the cache as they would after partitioning. See journal/join-builds.md.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use lakeshared_columnar::{Bitmap, Column};
use lakeshared_expression::batch::BATCH_ROW_COUNT;
use lakeshared_expression::kernels::{collect_indexes, gather_values};
use lakeshared_expression::vector::{Rows, Vector};
use lakeshared_scheduler::ExecutionContext;

use super::blocks::{Block, RANKED_BLOCK_SHIFT};
use super::index::KeyIndex;
use super::parallel::{compute_offsets, concatenate_slices, map_runs, split_length};
use super::sort::{MAX_RANKED_SPAN, SortedRows, measure_columns};
use crate::Result;

const SAMPLE_ROW_COUNT: usize = 256;
/// The blocks of keys that are this close share a cache line or adjoin.
const MAX_NEIGHBOR_DISTANCE: u64 = 256;
/// Sparser keys need too many atomic operations.
const MAX_SPAN_PER_ROW: u64 = 4;

/// Returns `None` if the keys are scattered, sparse, NULL or repeated.
pub fn index_clustered_keys(
    chunks: &[&Column],
    context: &ExecutionContext,
) -> Result<Option<(KeyIndex, SortedRows)>> {
    let first_rows = compute_offsets(chunks.iter().map(|chunk| chunk.get_row_count()));
    let (bounds, row_count) = measure_columns(chunks);
    let is_eligible = |chunk: &&Column| chunk.get_row_count() > 0 && chunk.get_validity().is_none();
    if bounds.get_span() >= MAX_RANKED_SPAN.min(row_count as u64 * MAX_SPAN_PER_ROW)
        || bounds.get_span() + 1 < row_count as u64
        || !chunks.iter().all(is_eligible)
        || estimate_scattered_rows(chunks) * 3 >= row_count
    {
        return Ok(None);
    }
    let mut reservation = context.create_reservation();
    let block_count = KeyIndex::count_ranked_blocks(bounds) + 1;
    reservation.grow(block_count * size_of::<Block>() + row_count * size_of::<u32>())?;

    let blocks: Vec<AtomicU64> = vec![0; block_count]
        .into_iter()
        .map(AtomicU64::new)
        .collect();
    map_runs(context, chunks.len(), row_count, |index| {
        visit_batches(chunks[index], context, |_, keys| {
            set_key_bits(&blocks, keys, bounds.min)
        })
    })?;
    let blocks = blocks.into_iter().map(AtomicU64::into_inner).collect();
    let index = KeyIndex::from_presence_bits(bounds, blocks, context)?;
    if index.key_count < row_count {
        return Ok(None);
    }

    let rows = concatenate_slices(context, split_length(row_count), 0, |_, _| ())?;
    let rows: Vec<AtomicU32> = rows.into_iter().map(AtomicU32::new).collect();
    map_runs(context, chunks.len(), row_count, |chunk_index| {
        visit_batches(chunks[chunk_index], context, |start, keys| {
            let slots = index.find_slots(keys, &mut Bitmap::new(keys.len(), true));
            for (slot, row) in slots.into_iter().zip(first_rows[chunk_index] + start..) {
                rows[slot as usize].store(row, Relaxed);
            }
        })
    })?;
    let sorted_rows = SortedRows {
        rows: rows.into_iter().map(AtomicU32::into_inner).collect(),
        slot_starts: None,
    };
    Ok(Some((index, sorted_rows)))
}

fn estimate_scattered_rows(chunks: &[&Column]) -> usize {
    let estimate_chunk = |chunk: &&Column| {
        let len = chunk.get_row_count().min(SAMPLE_ROW_COUNT);
        let keys = Vector::from_column(chunk, &Rows::Range { start: 0, len }).values;
        let is_jump = |pair: &&[i64]| pair[0].abs_diff(pair[1]) > MAX_NEIGHBOR_DISTANCE;
        keys.windows(2).filter(is_jump).count() * chunk.get_row_count() / len
    };
    chunks.iter().map(estimate_chunk).sum()
}

/// Passes the index of each batch's first row, and its keys that are not NULL, to `visit_batch`.
pub fn visit_batches(
    chunk: &Column,
    context: &ExecutionContext,
    mut visit_batch: impl FnMut(u32, &[i64]),
) -> Result<()> {
    for start in (0..chunk.get_row_count()).step_by(BATCH_ROW_COUNT) {
        context.check_cancellation()?;
        let len = BATCH_ROW_COUNT.min(chunk.get_row_count() - start);
        let Vector {
            values, validity, ..
        } = Vector::from_column(chunk, &Rows::Range { start, len });
        let keys = match validity {
            Some(validity) => gather_values(&values, &collect_indexes(&validity)),
            None => values,
        };
        visit_batch(start as u32, &keys);
    }
    Ok(())
}

/// A run of keys in one block costs one atomic operation.
fn set_key_bits(blocks: &[AtomicU64], keys: &[i64], min_key: i64) {
    let (mut run_index, mut run_bits) = (0, 0);
    for key in keys {
        let offset = key.wrapping_sub(min_key) as u64;
        let block_index = (offset >> RANKED_BLOCK_SHIFT) as usize;
        if block_index != run_index {
            blocks[run_index].fetch_or(run_bits, Relaxed);
            (run_index, run_bits) = (block_index, 0);
        }
        run_bits |= 1 << (offset & 31);
    }
    blocks[run_index].fetch_or(run_bits, Relaxed);
}
