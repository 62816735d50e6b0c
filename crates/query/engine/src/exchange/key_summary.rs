//! Reduces a broadcast build side to the rows that one node's probe rows can match.
//!
//! Keys usually grow with the position in a table, so each node holds only some ranges of them. It
//! sends a bitmap of those ranges with its fetch, and the holder of a chunk drops the other rows.

use std::sync::atomic::{AtomicU64, Ordering};

use lakeshared_columnar::{Bitmap, Bounds, Column, ColumnBuilder, Interpretation};
use lakeshared_expression::batch::BatchColumn;
use lakeshared_expression::error::create_invalid_data_error;
use lakeshared_expression::kernels::build_mask;
use lakeshared_expression::vector::{Rows, Vector};
use lakeshared_scheduler::ExecutionContext;
use lakeshared_scheduler::map_items;
use serde::{Deserialize, Serialize};

use crate::chunk::Chunk;
use crate::expanded_columns::ExpandedColumns;
use crate::fragment::{Input, compile_root, split_top_n};
use crate::plan_compiler::{CompiledPlan, Source};
use crate::{Fragment, Morsel, Result, TableSource};

/// A summary has about one bucket for this many build rows, within these limits.
const BUILD_ROWS_PER_BUCKET: usize = 4;
const MIN_BUCKET_COUNT: usize = 64;
const MAX_BUCKET_COUNT: usize = 1 << 20;

/// The zone map stands for the keys of a morsel if it has at most this many values for each row.
const MAX_ZONE_SPAN_PER_ROW: u64 = 8;

/// Reading more probe keys than this for each build row costs more than the summary can save.
const MAX_READ_KEYS_PER_BUILD_ROW: usize = 32;

/// The probe keys of one node, for some inputs of a fragment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KeySummaries(Vec<KeySummary>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct KeySummary {
    input_index: usize,
    /// The position of the key among the build columns.
    column_index: usize,
    /// The bucket of a key is `(key - min_key) >> shift`.
    min_key: i64,
    shift: u32,
    /// One bit for each bucket that has a probe key.
    words: Vec<u64>,
}

impl KeySummaries {
    /// Summarizes the probe keys of the joins whose build side has at least `min_row_count` rows.
    pub fn build(
        fragment: &Fragment,
        source: &dyn TableSource,
        min_row_count: usize,
        context: &ExecutionContext,
    ) -> Result<KeySummaries> {
        let (plan, _) = compile_root(split_top_n(&fragment.plan).0, &ExpandedColumns::All)?;
        let mut summaries = Vec::new();
        for (table_index, build_side) in plan.build_sides.iter().enumerate() {
            // A check can lack its inputs. Row IDs are positions in the complete chunks.
            if let Ok(input) = fragment.find_input(build_side.input_index)
                && count_rows(input) >= min_row_count
                && input.parts.iter().all(|part| part.first_row_id.is_none())
                && let [key] = build_side.keys.as_slice()
                && let Some(column_index) = key.as_column()
                && let Some(morsels) = list_probe_keys(&plan, table_index, source)?
            {
                summaries.extend(KeySummary::build(input, column_index, &morsels, context)?);
            }
        }
        Ok(KeySummaries(summaries))
    }

    /// Returns at least those rows of a `chunk` of the input `input_index` that can have a match.
    pub fn filter_chunk(&self, input_index: usize, chunk: Chunk) -> Result<Chunk> {
        match self
            .0
            .iter()
            .find(|summary| summary.input_index == input_index)
        {
            Some(summary) => summary.filter_chunk(chunk),
            None => Ok(chunk),
        }
    }
}

fn count_rows(input: &Input) -> usize {
    input.parts.iter().map(|part| part.row_count).sum()
}

fn get_all_rows(column: &Column) -> Rows {
    Rows::Range {
        start: 0,
        len: column.get_row_count(),
    }
}

/// Returns morsels with only the probe key of the join at `table_index`, if that is a scanned
/// integer or time column and is in memory.
fn list_probe_keys(
    plan: &CompiledPlan<'_>,
    table_index: usize,
    source: &dyn TableSource,
) -> Result<Option<Vec<Morsel>>> {
    let mut morsels = Vec::new();
    for pipeline in &plan.pipelines {
        let mut filters = pipeline.pipeline.key_filters.iter();
        let filter = filters.find(|filter| filter.table_index == table_index);
        let (&Source::Scan(scan, predicates), Some(index)) = (
            &pipeline.source,
            filter.and_then(|filter| *filter.column_indexes.first()?),
        ) else {
            return Ok(None);
        };
        for morsel in source.get_morsels(scan, predicates)? {
            let Some(column) = morsel.columns.get(index) else {
                return Ok(None);
            };
            let columns = vec![column.clone()];
            morsels.push(Morsel { columns, ..morsel });
        }
    }
    Ok(Some(morsels))
}

impl KeySummary {
    /// Returns `None` if the summary would cost too much.
    fn build(
        input: &Input,
        column_index: usize,
        morsels: &[Morsel],
        context: &ExecutionContext,
    ) -> Result<Option<KeySummary>> {
        let columns: Vec<&Column> = morsels.iter().map(|morsel| &*morsel.columns[0]).collect();
        let is_narrow = |column: &Column| {
            column.get_bounds().get_span() <= column.get_row_count() as u64 * MAX_ZONE_SPAN_PER_ROW
        };
        let wide_columns = columns.iter().filter(|column| !is_narrow(column));
        let read_count: usize = wide_columns.map(|column| column.get_row_count()).sum();
        if read_count > count_rows(input) * MAX_READ_KEYS_PER_BUILD_ROW {
            return Ok(None);
        }
        let all_bounds = columns.iter().map(|column| column.get_bounds());
        let bounds = all_bounds.reduce(Bounds::union).unwrap_or_default();
        let max_bucket_count =
            (count_rows(input) / BUILD_ROWS_PER_BUCKET).clamp(MIN_BUCKET_COUNT, MAX_BUCKET_COUNT);
        let shift = (bounds.get_span() / max_bucket_count as u64)
            .checked_ilog2()
            .map_or(0, |log| log + 1);
        let get_bucket = |key: i64| (key.abs_diff(bounds.min) >> shift) as usize;
        let words: Vec<AtomicU64> = (0..=get_bucket(bounds.max) / 64)
            .map(|_| 0.into())
            .collect();
        let add_bucket = |bucket: usize| {
            let (word, bit) = (&words[bucket / 64], 1 << (bucket % 64));
            if word.load(Ordering::Relaxed) & bit == 0 {
                word.fetch_or(bit, Ordering::Relaxed);
            }
        };
        map_items(context, columns.len(), read_count, |index| {
            let column = columns[index];
            if is_narrow(column) {
                let Bounds { min, max } = column.get_bounds();
                (get_bucket(min)..=get_bucket(max)).for_each(add_bucket);
            } else {
                let keys = Vector::from_column(column, &get_all_rows(column)).values;
                keys.into_iter().map(get_bucket).for_each(add_bucket);
            }
            Ok(())
        })?;
        Ok(Some(KeySummary {
            input_index: input.index,
            column_index,
            min_key: bounds.min,
            shift,
            words: words.into_iter().map(AtomicU64::into_inner).collect(),
        }))
    }

    fn filter_chunk(&self, chunk: Chunk) -> Result<Chunk> {
        let column = (chunk.columns.get(self.column_index))
            .filter(|column| {
                *column.get_interpretation() == Interpretation::Word && self.shift < u64::BITS
            })
            .ok_or_else(|| create_invalid_data_error("a key summary does not fit its chunk"))?;
        let keys = Vector::from_column(column, &get_all_rows(column)).values;
        let rows: Bitmap = build_mask(&keys, |key| {
            let bucket = (key.wrapping_sub(self.min_key) as u64 >> self.shift) as usize;
            (self.words.get(bucket / 64)).is_some_and(|word| word >> (bucket % 64) & 1 != 0)
        });
        if rows.count_ones() * 4 > rows.len() * 3 {
            return Ok(chunk);
        }
        let select_rows = |column: &Column| {
            let mut builder = ColumnBuilder::new_temporary(column.get_class());
            BatchColumn::from_rows(column, get_all_rows(column)).append_to(&mut builder, &rows);
            builder.finish().into()
        };
        Ok(Chunk {
            row_count: rows.count_ones(),
            columns: chunk
                .columns
                .iter()
                .map(|column| select_rows(column))
                .collect(),
        })
    }
}
