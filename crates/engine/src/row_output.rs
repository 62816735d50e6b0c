//! Streams the rows of a fragment without aggregation.

use std::ops::Range;

use lakeshared_plan::{DataType, ScanError};

use crate::Result;
use crate::chunk::{Chunk, ChunkBuilder};
use crate::context::Reservation;
use crate::pipeline::MorselList;
use crate::scheduler::{Worker, run_workers};

/// A worker takes no further morsel while it holds this much output.
const OUTPUT_BUFFER_BYTES: usize = 1 << 20;

/// A pool thread cannot wait for the sink, so it gives up a morsel whose output exceeds this, as
/// that of a join can. The calling thread then runs that morsel itself.
const MAX_MORSEL_OUTPUT_BYTES: usize = 16 << 20;

/// Morsels run in rounds that are expected to output about this much, so a query with a slow client
/// holds little memory however many threads there are, and a selective one still uses them all.
const ROUND_OUTPUT_BYTES: usize = 8 << 20;
const MIN_ROUND_MORSEL_COUNT: usize = 4;
const MAX_ROUND_GROWTH_FACTOR: usize = 16;

/// Passes the output of `morsels` to `sink`. The buffered output is bounded for each worker.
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
    run_workers(
        morsels.context,
        round.len(),
        row_count,
        create_worker,
        |worker| {
            worker.byte_count = 0;
            worker.chunks.drain(..).try_for_each(&mut *sink)?;
            match worker.oversized_morsel.take() {
                Some(index) => stream_morsel(morsels, index, types, sink),
                None => Ok(()),
            }
        },
    )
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
        if builder.is_full() {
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
    /// Makes the node's admission control count the buffers of open cursors.
    reservation: Reservation,
    oversized_morsel: Option<usize>,
}

impl Worker for RowWorker<'_> {
    fn process_item(&mut self, index: usize) -> Result<()> {
        let index = self.first_morsel + index;
        let first_chunk = self.chunks.len();
        let byte_limit = self.byte_count + MAX_MORSEL_OUTPUT_BYTES;
        let result = stream_morsel(self.morsels, index, self.types, &mut |chunk| {
            self.byte_count += size_of::<Chunk>() + chunk.get_byte_size();
            self.chunks.push(chunk);
            if self.byte_count > byte_limit {
                Err(ScanError::Cancelled)
            } else {
                // The buffers are bounded, and a refusal must not follow the first row.
                self.reservation.grow_to(self.byte_count).or(Ok(()))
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
