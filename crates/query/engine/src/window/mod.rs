//! Window functions over the whole partitions that one task receives.
//!
//! The rows are split by a hash of the partition columns into *buckets* that fit a core's cache.
//! Each bucket is a morsel: the thread that loads it sorts it, computes the functions, and pushes
//! the rows through the operators above the window.

mod aggregates;
mod frames;
mod functions;
mod ranges;
mod rank_filter;
mod slices;
mod sort;

use std::fmt;
use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Column};
use lakeshared_expression::error::create_invalid_plan_error;
use lakeshared_expression::scalar::{ExpressionCompiler, Scalar};
use lakeshared_plan::{DataType, Expression, Plan, ScanError, Window};
use lakeshared_scheduler::{ExecutionContext, map_items};

pub use self::frames::depends_on_peer_order;
pub use self::functions::{evaluate_window, list_window_types};
pub use self::ranges::split_ranges;
pub use self::rank_filter::RankFilter;
use self::slices::split_into_slices;
use crate::aggregate::{Partitioner, concatenate_partition};
use crate::chunk::{Chunk, ChunkBuilder, count_rows};
use crate::exchange::Part;
use crate::pipeline::MorselList;
use crate::plan_compiler::{CompiledPlan, Source};
use crate::{DeferredColumns, Fragment, Morsel, Result};

const BUCKET_ROW_COUNT: usize = 8192;
const BUCKET_BYTES: usize = 1 << 20;
/// The memory for one row during the evaluation: its sort entries and frames, and then each column.
const WORK_BYTES_PER_ROW: usize = 32;
const WORK_BYTES_PER_VALUE: usize = 16;
/// A bucket is large if it has this many times the rows that it should have.
const LARGE_BUCKET_FACTOR: usize = 8;

struct Bucket {
    window: Arc<Window>,
    types: Vec<DataType>,
    context: ExecutionContext,
    rows: BucketRows,
}

struct BucketRows {
    /// An upper limit.
    row_count: usize,
    /// The positions to output, or `None` for all.
    visibility: Option<Arc<Bitmap>>,
    load_rows: Box<RowSource>,
}

type RowSource = dyn Fn(&[DataType]) -> Result<Chunk> + Send + Sync;

impl fmt::Debug for Bucket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} rows for {:?}",
            self.rows.row_count, self.window
        )
    }
}

impl DeferredColumns for Bucket {
    fn load_columns(&self) -> Result<Vec<Arc<Column>>> {
        let column_count = self.types.len() + self.window.functions.len();
        let work_bytes =
            self.rows.row_count * (WORK_BYTES_PER_ROW + column_count * WORK_BYTES_PER_VALUE);
        // PostgreSQL can sort a partition of any size on its disk.
        if work_bytes > self.context.get_available_bytes() {
            return Err(create_partition_size_error(self.rows.row_count));
        }
        let mut reservation = self.context.create_reservation();
        reservation.grow(work_bytes)?;
        let chunk = (self.rows.load_rows)(&self.types)?;
        reservation.grow_to(chunk.get_byte_size())?;
        evaluate_window(&self.window, &self.types, &chunk, &self.context)
    }

    fn may_have_external_datums(&self) -> bool {
        true
    }
}

pub fn create_partition_size_error(row_count: usize) -> ScanError {
    ScanError::Refused(format!(
        "a window partition of about {row_count} rows exceeds the query's memory on a scan node"
    ))
}

fn compile_keys(types: &[DataType], columns: &[usize]) -> Result<Vec<Scalar>> {
    let compiler = ExpressionCompiler::new(types);
    (columns
        .iter()
        .map(|&index| compiler.compile_comparable(&Expression::Column(index))))
    .collect()
}

/// Returns the rows of `window` above `input`, which is an input of `fragment`, or filters and
/// projections of another window whose partitions contain those of `window`.
pub fn list_window_morsels(
    fragment: &Fragment,
    input: &Plan,
    window: &Window,
    context: &ExecutionContext,
) -> Result<Vec<Morsel>> {
    list_buckets(fragment, input, window, true, context)
}

fn list_buckets(
    fragment: &Fragment,
    input: &Plan,
    window: &Window,
    can_split_partitions: bool,
    context: &ExecutionContext,
) -> Result<Vec<Morsel>> {
    let CompiledPlan {
        mut pipelines,
        output_types: types,
        build_sides,
        ..
    } = CompiledPlan::compile(input)?;
    let source = pipelines
        .pop()
        .filter(|_| pipelines.is_empty() && build_sides.is_empty());
    let sources = match (input, source.map(|source| (source.source, source.pipeline))) {
        (&Plan::Intermediate { index, .. }, _) => {
            let parts = &fragment.find_input(Some(index))?.parts;
            let chunks: Vec<Chunk> = parts.iter().map(Part::get_chunk).collect::<Result<_>>()?;
            chunks
                .iter()
                .try_for_each(|chunk| chunk.check_types(&types))?;
            split_rows(window, &types, &chunks, can_split_partitions, context)?
        }
        (_, Some((Source::Window(input, lower_window), pipeline))) => {
            let pipeline = Arc::new(pipeline);
            let read_morsel = |morsel: Morsel| -> BucketRows {
                let (pipeline, context, row_count) =
                    (pipeline.clone(), context.clone(), morsel.row_count);
                let load_rows = move |types: &[DataType]| {
                    let mut builder = ChunkBuilder::new(types);
                    let morsels = MorselList {
                        items: vec![(&pipeline, morsel.clone())],
                        join_tables: &[],
                        context: &context,
                    };
                    morsels.run_morsel(0, &mut |batch| {
                        builder.append_batch(&batch);
                        Ok(())
                    })?;
                    Ok(builder.take_chunk())
                };
                BucketRows {
                    row_count,
                    visibility: None,
                    load_rows: Box::new(load_rows),
                }
            };
            let morsels = list_buckets(fragment, input, lower_window, false, context)?;
            morsels.into_iter().map(read_morsel).collect()
        }
        _ => {
            return Err(create_invalid_plan_error(
                "a window's input is not partitioned",
            ));
        }
    };
    let window = Arc::new(window.clone());
    let create_morsel = |rows: BucketRows| Morsel {
        row_count: rows.row_count,
        columns: Vec::new(),
        visibility: rows.visibility.clone(),
        deferred: Some(Arc::new(Bucket {
            window: window.clone(),
            types: types.clone(),
            context: context.clone(),
            rows,
        })),
    };
    Ok(sources.into_iter().map(create_morsel).collect())
}

/// Returns hash buckets, or slices if one bucket would keep the other cores waiting.
fn split_rows(
    window: &Window,
    types: &[DataType],
    chunks: &[Chunk],
    can_split_partitions: bool,
    context: &ExecutionContext,
) -> Result<Vec<BucketRows>> {
    let (row_count, thread_count) = (count_rows(chunks), context.get_thread_count());
    let bucket_bytes = BUCKET_BYTES.min(context.get_available_bytes() / thread_count / 64 + 1);
    let bucket_count = (row_count / BUCKET_ROW_COUNT).max(count_bytes(chunks) / bucket_bytes);
    let keys = compile_keys(types, &window.partition_columns)?;
    let buckets = split_into_buckets(chunks, &keys, bucket_count, context)?;
    let expected_row_count = row_count.div_ceil(bucket_count.max(1));
    let max_row_count = (expected_row_count * LARGE_BUCKET_FACTOR).max(row_count / thread_count);
    if can_split_partitions && buckets.iter().any(|rows| rows.row_count > max_row_count) {
        let slices = split_into_slices(window, types, chunks, expected_row_count, context)?;
        return Ok(slices.unwrap_or(buckets));
    }
    Ok(buckets)
}

fn count_bytes(chunks: &[Chunk]) -> usize {
    chunks.iter().map(Chunk::get_byte_size).sum()
}

/// Returns up to `bucket_count` buckets, the largest first.
fn split_into_buckets(
    chunks: &[Chunk],
    keys: &[Scalar],
    bucket_count: usize,
    context: &ExecutionContext,
) -> Result<Vec<BucketRows>> {
    let (row_count, byte_count) = (count_rows(chunks), count_bytes(chunks));
    let partitioner =
        Partitioner::prefer_ranges(keys, chunks, if keys.is_empty() { 1 } else { bucket_count });
    let mut reservation = context.create_reservation();
    reservation.grow(byte_count)?;
    let sorted_chunks = map_items(context, chunks.len(), row_count, |index| {
        partitioner.sort_chunk(keys, chunks[index].clone())
    })?;
    let shared_rows = Arc::new((sorted_chunks, reservation));
    let create_bucket = |bucket| -> BucketRows {
        let shared_rows = shared_rows.clone();
        let row_count = shared_rows
            .0
            .iter()
            .map(|sorted| sorted.get_rows(bucket).len())
            .sum();
        let load_rows =
            move |types: &[DataType]| Ok(concatenate_partition(&shared_rows.0, types, bucket));
        BucketRows {
            row_count,
            visibility: None,
            load_rows: Box::new(load_rows),
        }
    };
    let mut buckets: Vec<_> = (0..partitioner.partition_count)
        .map(create_bucket)
        .collect();
    buckets.retain(|rows| rows.row_count > 0);
    buckets.sort_by_key(|rows| std::cmp::Reverse(rows.row_count / (4 * BUCKET_ROW_COUNT)));
    Ok(buckets)
}
