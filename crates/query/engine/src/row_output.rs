//! Streams the rows of a fragment without aggregation.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use lakeshared_plan::{DataType, ScanError};
use lakeshared_scheduler::Reservation;
use lakeshared_scheduler::{Worker, map_items, run_workers};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::chunk::{Chunk, ChunkBuilder};
use crate::chunk_queue::ChunkQueue;
use crate::integer_set::OVERFLOW_GROUPING_INDEX;
use crate::pipeline::MorselList;

/// An idle cursor keeps one chunk in memory, of this size plus one batch.
const STREAM_CHUNK_BYTES: usize = 128 << 10;

/// A worker takes no further morsel while it holds this much output.
const OUTPUT_BUFFER_BYTES: usize = 1 << 20;

/// A pool thread cannot wait for the sink, so it gives up a morsel whose output exceeds this, as
/// that of a join can. The calling thread then runs that morsel itself.
const MAX_MORSEL_OUTPUT_BYTES: usize = 16 << 20;

/// Morsels run in rounds that are expected to output about this much, so a query with a slow client
/// holds little memory however many threads there are, and a selective one still uses them all.
const ROUND_OUTPUT_BYTES: usize = 8 << 20;
const MIN_ROUND_MORSEL_COUNT: usize = 2;
const MAX_ROUND_GROWTH_FACTOR: usize = 16;

/// The sizes at which [`collect_rows`] stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowLimits {
    pub row_count: usize,
    pub byte_count: usize,
    /// The batches that the operators process for one morsel, which a join can multiply.
    pub batch_count: usize,
}

/// Passes grouping index 0 and the output of `morsels` to `sink`. If it exceeds one of `limits`, rows
/// can be missing, and a chunk with `OVERFLOW_GROUPING_INDEX` follows.
pub fn collect_rows(
    morsels: &MorselList<'_>,
    types: &[DataType],
    limits: RowLimits,
    sink: &mut dyn FnMut(usize, Chunk) -> Result<()>,
) -> Result<()> {
    let (row_count, byte_count) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let has_overflowed = AtomicBool::new(false);
    let collect_morsel = |index| {
        let (mut builder, mut chunks) = (ChunkBuilder::new(types), Vec::new());
        if has_overflowed.load(Relaxed) {
            return Ok(chunks);
        }
        let mut remaining_count = limits.batch_count;
        let result = morsels.run_bounded_morsel(index, &mut remaining_count, &mut |batch| {
            let (added_rows, previous_bytes) =
                (batch.selection.count_ones(), builder.get_byte_size());
            builder.append_batch(&batch);
            let added_bytes = builder.get_byte_size().saturating_sub(previous_bytes);
            chunks.extend(builder.is_full().then(|| builder.take_chunk()));
            let is_full = row_count.fetch_add(added_rows, Relaxed) + added_rows > limits.row_count
                || byte_count.fetch_add(added_bytes, Relaxed) + added_bytes > limits.byte_count;
            match has_overflowed.fetch_or(is_full, Relaxed) || is_full {
                true => Err(ScanError::Cancelled),
                false => Ok(()),
            }
        });
        let is_exhausted = result.is_err() && remaining_count == 0;
        if !has_overflowed.fetch_or(is_exhausted, Relaxed) && !is_exhausted {
            result?;
        }
        chunks.extend((builder.row_count > 0).then(|| builder.take_chunk()));
        Ok(chunks)
    };
    let (context, morsel_count) = (morsels.context, morsels.items.len());
    let chunks = map_items(context, morsel_count, morsels.count_rows(), collect_morsel)?;
    (chunks.into_iter().flatten()).try_for_each(|chunk| sink(0, chunk))?;
    match has_overflowed.into_inner() {
        true => sink(
            OVERFLOW_GROUPING_INDEX,
            ChunkBuilder::new(types).take_chunk(),
        ),
        false => Ok(()),
    }
}

/// Passes the output of `morsels` to `sink`. While `sink` runs, no worker exists, and the
/// rest of the round is in a queue that can spill.
pub fn stream_rows(
    morsels: &MorselList<'_>,
    types: &[DataType],
    sink: &mut dyn FnMut(Chunk) -> Result<()>,
) -> Result<()> {
    let (mut start, mut morsel_count) = (0, MIN_ROUND_MORSEL_COUNT);
    while start < morsels.items.len() {
        let round = start..morsels.items.len().min(start + morsel_count);
        start = round.end;
        let mut byte_count = 1;
        stream_round(morsels, round, types, &mut |chunk| {
            byte_count += chunk.get_byte_size();
            sink(chunk)
        })?;
        morsel_count = (morsel_count * ROUND_OUTPUT_BYTES / byte_count).clamp(
            MIN_ROUND_MORSEL_COUNT,
            morsel_count * MAX_ROUND_GROWTH_FACTOR,
        );
    }
    Ok(())
}

fn stream_round(
    morsels: &MorselList<'_>,
    round: Range<usize>,
    types: &[DataType],
    sink: &mut dyn FnMut(Chunk) -> Result<()>,
) -> Result<()> {
    let create_worker = || RowWorker {
        morsels,
        first_morsel: round.start,
        types,
        chunks: Vec::new(),
        byte_count: 0,
        reservation: morsels.context.create_reservation(),
        oversized_morsel: None,
    };
    let row_count = morsels.items[round.clone()]
        .iter()
        .map(|(_, morsel)| morsel.row_count)
        .sum();
    let (mut queue, mut oversized_indexes) = (ChunkQueue::new(morsels.context), Vec::new());
    run_workers(
        morsels.context,
        round.len(),
        row_count,
        create_worker,
        |worker| {
            worker
                .reservation
                .shrink(std::mem::take(&mut worker.byte_count));
            oversized_indexes.extend(worker.oversized_morsel.take());
            (worker.chunks.drain(..)).try_for_each(|chunk| queue.push_chunk(chunk))
        },
    )?;
    while let Some(chunk) = queue.pop_chunk()? {
        sink(chunk)?;
    }
    (oversized_indexes.into_iter()).try_for_each(|index| stream_morsel(morsels, index, types, sink))
}

fn stream_morsel(
    morsels: &MorselList<'_>,
    index: usize,
    types: &[DataType],
    sink: &mut dyn FnMut(Chunk) -> Result<()>,
) -> Result<()> {
    let mut builder = ChunkBuilder::new(types);
    morsels.run_morsel(index, &mut |batch| {
        builder.append_batch(&batch);
        if builder.is_full() || builder.get_byte_size() >= STREAM_CHUNK_BYTES {
            sink(builder.take_chunk())
        } else {
            Ok(())
        }
    })?;
    if builder.row_count > 0 {
        sink(builder.take_chunk())
    } else {
        Ok(())
    }
}

struct RowWorker<'a> {
    morsels: &'a MorselList<'a>,
    first_morsel: usize,
    types: &'a [DataType],
    chunks: Vec<Chunk>,
    byte_count: usize,
    reservation: Reservation,
    oversized_morsel: Option<usize>,
}

impl Worker for RowWorker<'_> {
    fn process_item(&mut self, index: usize) -> Result<()> {
        let index = self.first_morsel + index;
        let first_chunk = self.chunks.len();
        let byte_limit = self.byte_count + MAX_MORSEL_OUTPUT_BYTES;
        let result = stream_morsel(self.morsels, index, self.types, &mut |chunk| {
            let chunk_bytes = size_of::<Chunk>() + chunk.get_byte_size();
            self.byte_count += chunk_bytes;
            self.chunks.push(chunk);
            if self.byte_count > byte_limit {
                Err(ScanError::Cancelled)
            } else {
                // The buffers are bounded, so they do not have to fit in the query's limit.
                self.reservation.try_grow(chunk_bytes);
                Ok(())
            }
        });
        if self.byte_count <= byte_limit {
            return result;
        }
        self.chunks.truncate(first_chunk);
        self.oversized_morsel = Some(index);
        Ok(())
    }

    fn should_yield(&self, is_slice_over: bool) -> bool {
        self.byte_count >= OUTPUT_BUFFER_BYTES || (is_slice_over && self.byte_count > 0)
    }
}
