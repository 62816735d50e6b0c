//! Finds the rows whose keys occur once. They are already groups, so a merge need not move them.
//!
//! Each key sets some bits in one word of a Bloom filter. If it finds all of them set, it also sets
//! them in a second filter, which then holds all repeated keys and about 1% of the others.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use lakeshared_columnar::{Bitmap, Column};
use lakeshared_expression::kernels::{
    build_mask, build_zipped_mask, collect_indexes, gather_scattered, gather_values, map_values,
    prefetch, subtract_rows,
};
use lakeshared_expression::scalar::Scalar;
use lakeshared_plan::DataType;
use lakeshared_scheduler::{ExecutionContext, Reservation, map_items};

use super::partition::hash_chunk;
use crate::Result;
use crate::chunk::{Chunk, ChunkBuilder, count_rows};
use crate::join::create_default_values;

const ROWS_PER_WORD: usize = 2;
const BYTES_PER_ROW: usize = size_of::<u64>() + size_of::<u64>() / ROWS_PER_WORD;
const SAMPLE_ROW_COUNT: usize = 1024;
const PREFETCH_DISTANCE: usize = 32;

pub struct RepeatedKeys {
    /// The hash of each row of each chunk.
    hashes: Vec<Vec<u64>>,
    /// The lower half of a word belongs to the first filter, and the upper half to the second.
    words: Vec<u64>,
    _reservation: Reservation,
}

#[inline(always)]
fn get_word_index(hash: u64, word_count: usize) -> u32 {
    (((hash >> 32) * word_count as u64) >> 32) as u32
}

#[inline(always)]
fn get_key_bits(hash: u64) -> u64 {
    1 << (hash >> 17 & 31) | 1 << (hash >> 22 & 31) | 1 << (hash >> 27 & 31)
}

impl RepeatedKeys {
    /// Returns `None` if memory is short, or if over a third of the rows in a sample have repeated keys.
    pub fn find(
        keys: &[Scalar],
        chunks: &[Chunk],
        context: &ExecutionContext,
    ) -> Result<Option<RepeatedKeys>> {
        let (row_count, mut reservation) = (count_rows(chunks), context.create_reservation());
        // The rows with repeated keys are copied.
        let copied_bytes = chunks.iter().map(Chunk::get_byte_size).sum::<usize>() / 2;
        let byte_count = row_count * BYTES_PER_ROW + copied_bytes;
        if byte_count > context.get_available_bytes() / 2 || row_count > u32::MAX as usize {
            return Ok(None);
        }
        reservation.grow(byte_count)?;
        let max_sampled_hash = u64::MAX / (row_count / SAMPLE_ROW_COUNT + 1) as u64;
        let results = map_items(context, chunks.len(), row_count, |index| {
            let hashes = hash_chunk(keys, &chunks[index], std::convert::identity)?;
            let rows = collect_indexes(&build_mask(&hashes, move |hash| hash <= max_sampled_hash));
            Ok((gather_values(&hashes, &rows), hashes))
        })?;
        let (samples, hashes): (Vec<_>, Vec<_>) = results.into_iter().unzip();
        if !has_mostly_unique_values(samples.concat(), row_count.min(SAMPLE_ROW_COUNT)) {
            return Ok(None);
        }
        let word_count = row_count.div_ceil(ROWS_PER_WORD);
        let words = create_default_values(context, word_count)?;
        let words = Vec::from_iter(words.into_iter().map(AtomicU64::new));
        map_items(context, chunks.len(), row_count, |index| {
            insert_hashes(&words, &hashes[index]);
            Ok(())
        })?;
        Ok(Some(RepeatedKeys {
            hashes,
            words: words.into_iter().map(AtomicU64::into_inner).collect(),
            _reservation: reservation,
        }))
    }

    /// `chunk` is the one at `index`. Returns its rows whose keys are certainly unique, and the others.
    pub fn split_chunk(
        &self,
        index: usize,
        chunk: Chunk,
        types: &[DataType],
    ) -> [Option<Chunk>; 2] {
        let (hashes, word_count) = (&self.hashes[index], self.words.len());
        let indexes = map_values(hashes, move |hash| get_word_index(hash, word_count));
        let words = gather_scattered(&self.words, &indexes, |word| word >> 32);
        let repeated_rows =
            build_zipped_mask(hashes, &words, |hash, word| get_key_bits(hash) & !word == 0);
        if !repeated_rows.has_zeros() {
            return [None, Some(chunk)];
        } else if !repeated_rows.has_ones() {
            return [Some(chunk), None];
        }
        let (mut builder, rows) = (ChunkBuilder::new(types), collect_indexes(&repeated_rows));
        builder.row_count = rows.len();
        for (builder, column) in builder.columns.iter_mut().zip(&chunk.columns) {
            builder.append_rows(column, rows.iter().map(|&row| row as usize));
        }
        let rows = collect_indexes(&subtract_rows(
            &Bitmap::new(chunk.row_count, true),
            &repeated_rows,
        ));
        let select_rows = |column: &Arc<Column>| Arc::new(column.select_rows(&rows));
        let unique_rows = Chunk {
            row_count: rows.len(),
            columns: chunk.columns.iter().map(select_rows).collect(),
        };
        [Some(unique_rows), Some(builder.take_chunk())]
    }
}

/// A sample of unique keys has about `expected_len` values. A frequent key makes it far shorter or longer.
fn has_mostly_unique_values(mut sample: Vec<u64>, expected_len: usize) -> bool {
    if sample.len() > 2 * expected_len {
        return false;
    }
    sample.sort_unstable();
    let unique_count = sample
        .chunk_by(u64::eq)
        .filter(|run| run.len() == 1)
        .count();
    unique_count * 3 >= expected_len * 2
}

fn insert_hashes(words: &[AtomicU64], hashes: &[u64]) {
    let get_word = |hash| &words[get_word_index(hash, words.len()) as usize];
    for (row, &hash) in hashes.iter().enumerate() {
        if let Some(&later_hash) = hashes.get(row + PREFETCH_DISTANCE) {
            prefetch(get_word(later_hash));
        }
        let bits = get_key_bits(hash);
        let insert_key = |word: u64| {
            let new_word = word | bits << (32 * u32::from(word & bits == bits));
            (new_word != word).then_some(new_word)
        };
        _ = get_word(hash).fetch_update(Relaxed, Relaxed, insert_key);
    }
}
