//! Streams the rows of a fragment without aggregation.

use lakeshared_plan::{DataType, ScanError};

use crate::Result;
use crate::chunk::{Chunk, ChunkBuilder};
use crate::pipeline::MorselList;
use crate::scheduler::{Worker, run_workers};

/// A worker takes no further morsel while it holds this much output.
const OUTPUT_BUFFER_BYTES: usize = 1 << 20;

/// A pool thread cannot wait for the sink, so it gives up a morsel whose output exceeds this, as
/// that of a join can. The calling thread then runs that morsel itself.
const MAX_MORSEL_OUTPUT_BYTES: usize = 16 << 20;

/// Passes the output of `morsels` to `sink`. The buffered output is bounded for each worker.
pub fn stream_rows(
    morsels: &MorselList<'_>,
    types: &[DataType],
    sink: &mut dyn FnMut(Chunk) -> Result<()>,
) -> Result<()> {
    let create_worker = || RowWorker {
        morsels,
        types,
        chunks: Vec::new(),
        byte_count: 0,
        oversized_morsel: None,
    };
    run_workers(
        morsels.context,
        morsels.items.len(),
        morsels.count_rows(),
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
    types: &'a [DataType],
    chunks: Vec<Chunk>,
    byte_count: usize,
    oversized_morsel: Option<usize>,
}

impl Worker for RowWorker<'_> {
    fn process_item(&mut self, index: usize) -> Result<()> {
        let first_chunk = self.chunks.len();
        let byte_limit = self.byte_count + MAX_MORSEL_OUTPUT_BYTES;
        let result = stream_morsel(self.morsels, index, self.types, &mut |chunk| {
            self.byte_count += size_of::<Chunk>() + chunk.get_byte_size();
            self.chunks.push(chunk);
            if self.byte_count > byte_limit {
                Err(ScanError::Cancelled)
            } else {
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
