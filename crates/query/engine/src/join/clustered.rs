//! Indexes a unique integer key without a sort, if neighboring rows mostly have neighboring keys.
//!
//! A table's primary key is usually like that. Its values can go straight to their slots, because the
//! writes then hit the cache as they would after partitioning. See journal/join-builds.md.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicPtr};

use lakeshared_columnar::{Bitmap, Column};
use lakeshared_expression::batch::BATCH_ROW_COUNT;
use lakeshared_expression::kernels::build_mask;
use lakeshared_expression::vector::{Rows, Vector};
use lakeshared_scheduler::ExecutionContext;

use super::blocks::{Block, RANKED_BLOCK_SHIFT};
use super::index::{KeyIndex, Layout};
use super::parallel::{
    SLICE_LEN, compute_offsets, create_default_values, fill_slices, map_runs, split_length,
};
use super::sort::{MAX_RANKED_SPAN, measure_columns};
use crate::Result;

const SAMPLE_ROW_COUNT: usize = 256;
/// The blocks of keys that are this close share a cache line or adjoin.
const MAX_NEIGHBOR_DISTANCE: u64 = 256;
/// The build needs one byte for each value in the range of the keys.
const MAX_SPAN_PER_ROW: u64 = 16;

/// Keys of which each has its own slot in `index`.
pub struct ClusteredKeys<'a> {
    chunks: Vec<&'a Column>,
    index: Arc<KeyIndex>,
}

impl<'a> ClusteredKeys<'a> {
    /// Returns `None` if the keys are scattered, sparse, NULL or repeated.
    pub fn build(
        chunks: &[&'a Column],
        context: &ExecutionContext,
    ) -> Result<Option<ClusteredKeys<'a>>> {
        let (bounds, row_count) = measure_columns(chunks);
        let is_eligible =
            |chunk: &&Column| chunk.get_row_count() > 0 && chunk.get_validity().is_none();
        if bounds.get_span() >= MAX_RANKED_SPAN.min(row_count as u64 * MAX_SPAN_PER_ROW)
            || bounds.get_span() + 1 < row_count as u64
            || !chunks.iter().all(is_eligible)
            || estimate_scattered_rows(chunks) * 3 >= row_count
        {
            return Ok(None);
        }
        let mut reservation = context.create_reservation();
        let block_count = KeyIndex::count_ranked_blocks(bounds);
        let flag_count = block_count << RANKED_BLOCK_SHIFT;
        reservation.grow(block_count * size_of::<Block>() + flag_count)?;

        // Unlike a bit, a byte can be set without a locked instruction.
        let flags = create_default_values(context, flag_count)?;
        let flags = Vec::from_iter(flags.into_iter().map(AtomicBool::new));
        map_runs(context, chunks.len(), row_count, |index| {
            let flags = flags.as_slice();
            visit_offsets(chunks[index], bounds.min, context, |_, offsets| {
                (offsets.iter())
                    .for_each(move |&offset| flags[offset as usize].store(true, Relaxed));
            })
        })?;
        let flags = Vec::from_iter(flags.into_iter().map(AtomicBool::into_inner));
        let lengths = split_length(flag_count).map(|len| len >> RANKED_BLOCK_SHIFT);
        let (blocks, _) = fill_slices(context, (lengths, 1), row_count, |index, blocks| {
            let flags = &flags[index * SLICE_LEN..][..blocks.len() << RANKED_BLOCK_SHIFT];
            let bits = build_mask(flags, |flag| flag);
            let half_words: &[u32] = bytemuck::cast_slice(bits.as_words());
            (blocks.iter_mut().zip(half_words))
                .for_each(|(block, &bits)| *block = Block::from(bits));
        })?;
        let index = KeyIndex::from_presence_bits(bounds, blocks, context)?;
        Ok((index.key_count == row_count).then(|| ClusteredKeys {
            chunks: chunks.to_vec(),
            index: index.into(),
        }))
    }

    pub fn get_index(&self) -> &Arc<KeyIndex> {
        &self.index
    }

    /// Returns the number of rows before each chunk.
    pub fn list_first_rows(&self) -> Vec<u32> {
        compute_offsets(self.chunks.iter().map(|chunk| chunk.get_row_count()))
    }

    /// Returns a value for each slot, and then `padding_len` default values. `read_values` gets the
    /// index of a chunk and a first row, and writes the values of the rows from there on.
    pub fn scatter_values<T: Copy + Default + Send>(
        &self,
        padding_len: usize,
        context: &ExecutionContext,
        read_values: impl Fn(usize, usize, &mut [T]) + Sync,
    ) -> Result<Vec<T>> {
        let (index, row_count) = (&self.index, self.index.key_count);
        let mut output = Vec::<T>::with_capacity(row_count + padding_len);
        let (pointer, min) = (AtomicPtr::new(output.as_mut_ptr()), index.bounds.min);
        map_runs(context, self.chunks.len(), row_count, |chunk_index| {
            let mut values = vec![T::default(); BATCH_ROW_COUNT];
            visit_offsets(
                self.chunks[chunk_index],
                min,
                context,
                |first_row, offsets| {
                    let ranks = (index.layout != Layout::Consecutive).then(|| {
                        let keys = (offsets, move |offset| min + i64::from(offset));
                        index.find_matches(keys, true, &mut Bitmap::new(offsets.len(), true))
                    });
                    read_values(chunk_index, first_row, &mut values[..offsets.len()]);
                    let pointer = pointer.load(Relaxed);
                    for (&slot, &value) in ranks.as_deref().unwrap_or(offsets).iter().zip(&values) {
                        assert!((slot as usize) < row_count);
                        // SAFETY: The slot is within the capacity, and no other row has it.
                        unsafe { pointer.add(slot as usize).write(value) };
                    }
                },
            )
        })?;
        // SAFETY: `row_count` rows have written different slots below `row_count`.
        unsafe { output.set_len(row_count) };
        output.resize(row_count + padding_len, T::default());
        Ok(output)
    }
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

/// Passes the index of each batch's first row, and the difference between each of its integers and
/// `min`, to `visit_batch`. The differences have at most 32 bits.
pub fn visit_offsets(
    chunk: &Column,
    min: i64,
    context: &ExecutionContext,
    mut visit_batch: impl FnMut(usize, &[u32]),
) -> Result<()> {
    let (mut offsets, base) = (Vec::new(), chunk.get_bounds().min.abs_diff(min) as u32);
    for start in (0..chunk.get_row_count()).step_by(BATCH_ROW_COUNT) {
        context.check_cancellation()?;
        offsets.resize(BATCH_ROW_COUNT.min(chunk.get_row_count() - start), 0);
        (chunk.get_codes()).convert_into(start, &mut offsets, move |code| base + code as u32);
        visit_batch(start, &offsets);
    }
    Ok(())
}
