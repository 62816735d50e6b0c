//! Reduces the rows of one thread to partial results, in bounded memory.
//!
//! A batch goes to the dense aggregator if it fits, and otherwise to a hash table that is output
//! whenever it outgrows the cache. If that table finds few duplicates, later rows bypass it.

use std::rc::Rc;

use lakeshared_columnar::{Bitmap, Interpretation};

use super::aggregator::Aggregator;
use super::dense::DenseAggregator;
use super::specification::{Function, Grouping};
use crate::batch::{BATCH_ROW_COUNT, Batch};
use crate::chunk::{Chunk, ChunkBuilder};
use crate::expression::evaluate_scalars;
use crate::kernels::fill_masked;
use crate::vector::Vector;
use crate::{ExecutionContext, Result};

const MAX_TABLE_GROUP_COUNT: usize = 1 << 17;

/// The hash tables of all threads get this fraction of the available memory. A table can double
/// with one batch.
const TABLE_MEMORY_DIVISOR: usize = 8;

/// A table that removed fewer than half of its rows is bypassed by this many times as many.
const BYPASS_FACTOR: usize = 16;

/// A thread is expected to get this many rows, which pay for its first dense table.
const EXPECTED_ROW_COUNT: usize = 2 * BATCH_ROW_COUNT;

/// The output can have several rows for one group.
pub struct PartialAggregator<'a> {
    grouping: &'a Grouping,
    context: &'a ExecutionContext,
    dense: Option<DenseAggregator<'a>>,
    table: Aggregator<'a>,
    table_row_count: usize,
    /// The number of further rows that bypass the table.
    bypass_row_count: usize,
    bypassed_rows: ChunkBuilder,
    output: Vec<Chunk>,
}

impl<'a> PartialAggregator<'a> {
    pub fn new(grouping: &'a Grouping, context: &'a ExecutionContext) -> PartialAggregator<'a> {
        PartialAggregator {
            grouping,
            context,
            dense: DenseAggregator::new(grouping, context, EXPECTED_ROW_COUNT),
            table: Aggregator::new(grouping, context),
            table_row_count: 0,
            bypass_row_count: 0,
            bypassed_rows: ChunkBuilder::new(&grouping.list_output_types()),
            output: Vec::new(),
        }
    }

    /// `batch` has at least one selected row.
    pub fn add_batch(&mut self, batch: &Batch<'_>) -> Result<()> {
        let Some(filter) = &self.grouping.filter else {
            return self.add_selected_rows(batch);
        };
        let mut filtered = batch.clone();
        filtered.selection = filter.evaluate(batch, &batch.selection)?.true_rows;
        if !filtered.selection.has_ones() {
            return Ok(());
        }
        self.add_selected_rows(&filtered.compact())
    }

    /// Returns the results that have left the tables since the last call.
    pub fn take_output(&mut self) -> Vec<Chunk> {
        (self.output).extend(self.dense.iter_mut().flat_map(DenseAggregator::take_output));
        std::mem::take(&mut self.output)
    }

    /// Returns all remaining results.
    pub fn finish(mut self) -> Result<Vec<Chunk>> {
        self.dense.iter_mut().for_each(DenseAggregator::close_table);
        if self.bypassed_rows.row_count > 0 {
            self.output.push(self.bypassed_rows.take_chunk());
        }
        let mut output = self.take_output();
        if self.table_row_count > 0 {
            output.extend(self.table.finish()?);
        }
        Ok(output)
    }

    fn add_selected_rows(&mut self, batch: &Batch<'_>) -> Result<()> {
        if let Some(dense) = &mut self.dense
            && dense.try_add_batch(batch)?
        {
            return Ok(());
        }
        let row_count = batch.selection.count_ones();
        if self.bypass_row_count > 0 {
            self.bypass_row_count = self.bypass_row_count.saturating_sub(row_count);
            return self.bypass_table(batch);
        }
        self.table.add_batch(batch)?;
        self.table_row_count += row_count;
        let thread_bytes = self.context.get_available_bytes() / self.context.get_thread_count();
        let group_count = self.table.get_group_count();
        if group_count < MAX_TABLE_GROUP_COUNT
            && self.table.get_byte_size() < thread_bytes / TABLE_MEMORY_DIVISOR
        {
            return Ok(());
        }
        let table = std::mem::replace(
            &mut self.table,
            Aggregator::new(self.grouping, self.context),
        );
        self.output.extend(table.finish()?);
        let table_row_count = std::mem::take(&mut self.table_row_count);
        // A variance state has another type than the values.
        let has_moments =
            (self.grouping.outputs.iter()).any(|output| output.function == Function::Moments);
        if group_count * 2 > table_row_count && !has_moments {
            self.bypass_row_count = table_row_count * BYPASS_FACTOR;
        }
        Ok(())
    }

    /// Outputs each selected row as a group of its own.
    fn bypass_table(&mut self, batch: &Batch<'_>) -> Result<()> {
        let selection = &batch.selection;
        let mut vectors = evaluate_scalars(&self.grouping.keys, batch)?;
        let set_rows = (self.grouping.filter_sets.iter())
            .map(|set| match &set.filter {
                Some(filter) => Ok(filter.evaluate(batch, selection)?.true_rows),
                None => Ok(selection.clone()),
            })
            .collect::<Result<Vec<Bitmap>>>()?;
        for output in &self.grouping.outputs {
            let rows = &set_rows[output.set_index];
            let argument = (self.grouping.get_argument(output))
                .map(|argument| argument.scalar.evaluate(batch, rows))
                .transpose()?;
            vectors.push(convert_to_results(
                output.function,
                argument,
                rows,
                selection,
            ));
        }
        for (vector, builder) in vectors.iter().zip(&mut self.bypassed_rows.columns) {
            vector.append_selection_to(builder, selection);
        }
        self.bypassed_rows.row_count += selection.count_ones();
        if self.bypassed_rows.is_full() {
            self.output.push(self.bypassed_rows.take_chunk());
        }
        Ok(())
    }
}

/// Returns the result of `function` for each row of `selection` alone. Only `rows` pass its filter.
fn convert_to_results(
    function: Function,
    argument: Option<Rc<Vector>>,
    rows: &Bitmap,
    selection: &Bitmap,
) -> Rc<Vector> {
    let valid_rows =
        (argument.as_ref()).map_or_else(|| rows.clone(), |vector| vector.get_valid_rows(rows));
    let Some(mut results) = argument.filter(|_| function != Function::Count) else {
        let mut counts = vec![0; rows.len()];
        fill_masked(&mut counts, &valid_rows, true, 1);
        return Rc::new(Vector::from_words(counts, None));
    };
    if valid_rows != *selection {
        Rc::make_mut(&mut results).validity = Some(valid_rows);
    }
    if function == Function::SumNumeric && results.interpretation == Interpretation::Word {
        Rc::make_mut(&mut results).interpretation = Interpretation::Scaled { scale: 0 };
    }
    results
}
