//! Indexes dense integer keys in any order, for a join that only tests for their presence.
//!
//! Each thread sets bits in its own bitmap, so neither time nor memory is spent on duplicates.

use lakeshared_columnar::{Bounds, Column};
use lakeshared_expression::kernels::{collect_indexes, gather_values};
use lakeshared_scheduler::{ExecutionContext, map_items};

use super::blocks::{Block, RANKED_BLOCK_SHIFT};
use super::clustered::visit_offsets;
use super::index::KeyIndex;
use super::parallel::{SLICE_LEN, concatenate_slices, split_length};
use super::sort::{MAX_RANKED_SPAN, measure_columns};
use crate::Result;

const MAX_BITMAP_COUNT: usize = 8;
/// With a wider range, merging the bitmaps costs more than sorting the keys.
const MAX_SPAN_PER_ROW: u64 = 8;

/// Returns the peak memory of the index, or `None` if the keys are too sparse for it.
pub fn estimate_key_set_bytes(bounds: Bounds, row_count: usize) -> Option<usize> {
    let block_bytes = MAX_BITMAP_COUNT * size_of::<u32>() + size_of::<Block>();
    (bounds.get_span() < MAX_RANKED_SPAN.min(row_count as u64 * MAX_SPAN_PER_ROW))
        .then(|| KeyIndex::count_ranked_blocks(bounds) * block_bytes)
}

pub fn index_key_set(chunks: &[&Column], context: &ExecutionContext) -> Result<Option<KeyIndex>> {
    let (bounds, row_count) = measure_columns(chunks);
    let Some(byte_count) = estimate_key_set_bytes(bounds, row_count) else {
        return Ok(None);
    };
    let mut reservation = context.create_reservation();
    reservation.grow(byte_count)?;
    let block_count = KeyIndex::count_ranked_blocks(bounds);
    let bitmap_count = (context.get_thread_count().min(chunks.len())).min(MAX_BITMAP_COUNT);
    let bitmaps = map_items(context, bitmap_count, row_count, |index| {
        let mut bitmap = vec![0u32; block_count];
        for chunk in chunks.iter().skip(index).step_by(bitmap_count) {
            visit_offsets(chunk, bounds.min, context, |start, offsets| {
                let valid_offsets = chunk.get_validity().map(|validity| {
                    let rows = collect_indexes(&validity.copy_range(start..start + offsets.len()));
                    gather_values(offsets, &rows)
                });
                let bitmap = bitmap.as_mut_slice();
                for offset in valid_offsets.as_deref().unwrap_or(offsets) {
                    bitmap[(offset >> RANKED_BLOCK_SHIFT) as usize] |= 1 << (offset & 31);
                }
            })?;
        }
        Ok(bitmap)
    })?;
    let merge_bitmaps = |index: usize, blocks: &mut [Block]| {
        for bitmap in &bitmaps {
            let pairs = blocks.iter_mut().zip(&bitmap[index * SLICE_LEN..]);
            pairs.for_each(|(block, &bits)| *block |= Block::from(bits));
        }
    };
    let blocks = concatenate_slices(context, split_length(block_count), 1, merge_bitmaps)?;
    KeyIndex::from_presence_bits(bounds, blocks, context).map(Some)
}
