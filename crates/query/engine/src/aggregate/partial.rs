//! Reduces the rows of one thread to partial results, in bounded memory.
//!
//! A batch goes to the dense aggregator if it fits, and otherwise to a hash table that is output
//! whenever it outgrows the cache. If that table finds few duplicates, or its first rows predict
//! that it will, later rows bypass it.

use std::rc::Rc;

use lakeshared_columnar::{Bitmap, Column, DatumList, Interpretation, StorageClass};
use lakeshared_expression::batch::{BATCH_ROW_COUNT, Batch};
use lakeshared_expression::kernels::{collect_indexes, fill_masked};
use lakeshared_expression::scalar::{Scalar, evaluate_scalars};
use lakeshared_expression::value::is_integer;
use lakeshared_expression::vector::Vector;
use lakeshared_plan::DataType;
use lakeshared_scheduler::ExecutionContext;
use lakeshared_types::Datum;

use super::aggregator::Aggregator;
use super::dense::DenseAggregator;
use super::runs::{RunDetector, sum_runs};
use super::specification::{Argument, Function, Grouping};
use crate::Result;
use crate::chunk::{Chunk, ChunkBuilder};
use crate::pipeline::FilteredMorsel;

const MAX_TABLE_GROUP_COUNT: usize = 1 << 17;
/// The same with a `uuid` key, whose rows cost a merge more than a table outside the cache.
const MAX_UUID_TABLE_GROUP_COUNT: usize = 1 << 18;

/// The hash tables of all threads get this fraction of the available memory. A table can double
/// with one batch.
const TABLE_MEMORY_DIVISOR: usize = 8;

/// A table that removed fewer than half of its rows is bypassed by this many times as many.
const BYPASS_FACTOR: usize = 16;
/// A smaller table counts as this many rows, so that a bypass covers whole morsels.
const MIN_BYPASS_SAMPLE_COUNT: usize = 1 << 15;

/// A thread is expected to get this many rows, which pay for its first dense table.
const EXPECTED_ROW_COUNT: usize = 2 * BATCH_ROW_COUNT;

/// A table should be bypassed if all rows of its thread leave fewer than this many in each group.
const MIN_ROWS_PER_GROUP: usize = 8;
/// The same for `uuid` and wide decimal keys, which a merge must copy and encode again.
const MIN_ROWS_PER_WIDE_GROUP: usize = 2;

/// Rows whose keys expand to more than this on average never bypass the table, because each step of a
/// merge would expand them again.
const MAX_BYPASSED_KEY_BYTES: usize = 8192;

/// The output can have several rows for one group.
pub struct PartialAggregator<'a> {
    grouping: &'a Grouping,
    context: &'a ExecutionContext,
    dense: Option<DenseAggregator<'a>>,
    runs: Option<RunDetector>,
    /// Whether the previous batch was output as runs.
    has_runs: bool,
    table: Aggregator<'a>,
    table_row_count: usize,
    added_row_count: usize,
    /// The estimate of the final `added_row_count`.
    expected_row_count: usize,
    /// The number of further rows that bypass the table.
    bypass_row_count: usize,
    /// Whether a large dense table would find few duplicates too.
    is_bypass_predicted: bool,
    /// Whether the previous batch bypassed all tables.
    has_bypassed: bool,
    bypassed_rows: ChunkBuilder,
    output: Vec<Chunk>,
}

impl<'a> PartialAggregator<'a> {
    pub fn new(
        grouping: &'a Grouping,
        context: &'a ExecutionContext,
        expected_row_count: usize,
    ) -> PartialAggregator<'a> {
        let has_only_sums = (grouping.outputs.iter())
            .all(|output| output.function == Function::Count || output.function.is_exact_sum());
        let has_integer_key = matches!(&grouping.keys[..], [key] if is_integer(key.data_type));
        PartialAggregator {
            runs: (has_only_sums && has_integer_key).then(RunDetector::default),
            has_runs: false,
            grouping,
            context,
            dense: DenseAggregator::new(grouping, context, EXPECTED_ROW_COUNT),
            table: Aggregator::new(grouping, context),
            table_row_count: 0,
            added_row_count: 0,
            expected_row_count,
            bypass_row_count: 0,
            is_bypass_predicted: false,
            has_bypassed: false,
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

    /// Outputs each of `rows` as a group of its own, if the table is being bypassed and the keys and
    /// results are stored columns. Otherwise returns false.
    pub fn try_bypass_morsel(&mut self, rows: &FilteredMorsel<'_>) -> bool {
        let is_bypassed = self.has_bypassed && self.bypass_row_count > 0;
        let Some(chunk) = is_bypassed
            .then(|| copy_results(self.grouping, rows, self.context))
            .flatten()
        else {
            return false;
        };
        self.added_row_count += chunk.row_count;
        self.bypass_row_count = self.bypass_row_count.saturating_sub(chunk.row_count);
        self.output.push(chunk);
        true
    }

    /// Declares that the rows so far are `fraction` of those that the aggregator will get.
    pub fn set_progress(&mut self, fraction: f64) {
        if self.added_row_count > 0 {
            self.expected_row_count = (self.added_row_count as f64 / fraction) as usize;
        }
    }

    fn has_uuid_key(&self) -> bool {
        (self.grouping.keys.iter()).any(|key| key.data_type == DataType::Uuid)
    }

    /// Tells whether the table has more groups than its rows would if each group were to get
    /// `MIN_ROWS_PER_GROUP` of the expected rows, in random order.
    fn predicts_few_duplicates(&self) -> bool {
        let (row_count, group_count) = (self.table_row_count, self.table.get_group_count());
        let min_row_count =
            match self.has_uuid_key() || self.grouping.keys.iter().any(Scalar::is_likely_wide) {
                true => MIN_ROWS_PER_WIDE_GROUP,
                false => MIN_ROWS_PER_GROUP,
            };
        let max_group_count = (self.expected_row_count / min_row_count + 1) as f64;
        row_count >= BATCH_ROW_COUNT / 2
            && group_count * 2 > row_count
            && group_count as f64
                > -max_group_count * (row_count as f64 / -max_group_count).exp_m1()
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
        let row_count = batch.selection.count_ones();
        self.added_row_count += row_count;
        self.has_bypassed = false;
        if self.has_runs && self.try_add_runs(batch)? {
            return Ok(());
        }
        if let Some(dense) = &mut self.dense {
            if self.bypass_row_count > 0 && self.is_bypass_predicted {
                dense.clear_credit();
            }
            if dense.try_add_batch(batch)? {
                return Ok(());
            }
        }
        if self.try_add_runs(batch)? {
            return Ok(());
        }
        if self.bypass_row_count > 0 {
            self.bypass_row_count = self.bypass_row_count.saturating_sub(row_count);
            self.has_bypassed = true;
            return self.bypass_table(batch);
        }
        self.table.add_batch(batch)?;
        self.table_row_count += row_count;
        let thread_bytes = self.context.get_available_bytes() / self.context.get_thread_count();
        let group_count = self.table.get_group_count();
        let can_bypass =
            self.table.count_key_content_bytes() <= self.table_row_count * MAX_BYPASSED_KEY_BYTES;
        self.is_bypass_predicted = can_bypass && self.predicts_few_duplicates();
        let max_group_count = match self.has_uuid_key() {
            true => MAX_UUID_TABLE_GROUP_COUNT,
            false => MAX_TABLE_GROUP_COUNT,
        };
        if group_count < max_group_count
            && !self.is_bypass_predicted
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
        if group_count * 2 > table_row_count && can_bypass {
            self.bypass_row_count = table_row_count.max(
                self.added_row_count
                    .clamp(MIN_BYPASS_SAMPLE_COUNT, MAX_TABLE_GROUP_COUNT),
            ) * BYPASS_FACTOR;
        }
        Ok(())
    }

    /// Outputs each run of equal keys as a group, unless it returns false.
    fn try_add_runs(&mut self, batch: &Batch<'_>) -> Result<bool> {
        self.has_runs = false;
        let Some(runs) = (self.runs.as_mut()).and_then(|runs| runs.accepts_batch().then_some(runs))
        else {
            return Ok(false);
        };
        let rows =
            (batch.selection.has_zeros()).then(|| Rc::new(collect_indexes(&batch.selection)));
        let compact_batch = rows.map(|rows| batch.gather(&rows));
        let batch = compact_batch.as_ref().unwrap_or(batch);
        let keys = self.grouping.keys[0].evaluate(batch, &batch.selection)?;
        let Some(ends) = (runs.find_run_ends(&keys.values)).filter(|_| keys.validity.is_none())
        else {
            return Ok(false);
        };
        let results = evaluate_results(self.grouping, batch)?;
        let sums = results.iter().map(|addends| sum_runs(addends, &ends));
        let Some(sums) = sums.collect::<Option<Vec<_>>>() else {
            runs.skip_batches();
            return Ok(false);
        };
        let vectors = std::iter::once(keys.gather(&ends)).chain(sums).map(Rc::new);
        self.output_rows(vectors, &Bitmap::new(ends.len(), true));
        self.has_runs = true;
        Ok(true)
    }

    /// Outputs each selected row as a group of its own.
    fn bypass_table(&mut self, batch: &Batch<'_>) -> Result<()> {
        let keys = evaluate_scalars(&self.grouping.keys, batch)?;
        let results = evaluate_results(self.grouping, batch)?;
        self.output_rows(keys.into_iter().chain(results), &batch.selection);
        Ok(())
    }

    fn output_rows(&mut self, vectors: impl Iterator<Item = Rc<Vector>>, selection: &Bitmap) {
        self.bypassed_rows.add_row_count(selection.count_ones());
        for (vector, builder) in vectors.zip(&mut self.bypassed_rows.columns) {
            vector.append_selection_to(builder, selection);
        }
        if self.bypassed_rows.is_full() {
            self.output.push(self.bypassed_rows.take_chunk());
        }
    }
}

/// Returns the keys and the results of each of `rows` alone, if they need no computation.
fn copy_results(
    grouping: &Grouping,
    rows: &FilteredMorsel<'_>,
    context: &ExecutionContext,
) -> Option<Chunk> {
    if grouping.filter.is_some() || (grouping.filter_sets.iter()).any(|set| set.filter.is_some()) {
        return None;
    }
    let mut indexes: Vec<usize> = grouping
        .keys
        .iter()
        .map(Scalar::as_column)
        .collect::<Option<_>>()?;
    for output in &grouping.outputs {
        let Some(Argument { scalar, .. }) = grouping.get_argument(output) else {
            continue;
        };
        let is_own_result = match output.function {
            Function::SumNumeric => scalar.data_type == DataType::Numeric,
            Function::SumInteger | Function::Min | Function::Max | Function::AnyValue => true,
            _ => false,
        };
        indexes.push(scalar.as_column().filter(|_| is_own_result)?);
    }
    let mut chunk = rows.copy_columns(indexes.into_iter(), context)?;
    for (output, index) in grouping.outputs.iter().zip(grouping.keys.len()..) {
        if output.argument_index.is_none() {
            let counts =
                Column::from_constant(StorageClass::Word, &Datum::Word(1), chunk.row_count);
            chunk.columns.insert(index, counts.into());
        }
    }
    Some(chunk)
}

/// Returns the result of each output of `grouping` for each selected row alone.
fn evaluate_results(grouping: &Grouping, batch: &Batch<'_>) -> Result<Vec<Rc<Vector>>> {
    let (selection, mut vectors) = (&batch.selection, Vec::new());
    let set_rows = (grouping.filter_sets.iter())
        .map(|set| match &set.filter {
            Some(filter) => Ok(filter.evaluate(batch, selection)?.true_rows),
            None => Ok(selection.clone()),
        })
        .collect::<Result<Vec<Bitmap>>>()?;
    for output in &grouping.outputs {
        let rows = &set_rows[output.set_index];
        let argument = (grouping.get_argument(output))
            .map(|argument| argument.scalar.evaluate(batch, rows))
            .transpose()?;
        vectors.push(convert_to_results(
            output.function,
            argument,
            rows,
            selection,
        ));
    }
    Ok(vectors)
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
    let is_float_sum = matches!(function, Function::SumFloat | Function::Moments);
    if is_float_sum && results.interpretation == Interpretation::Word {
        // The bytes of a float are also its state.
        let bytes = bytemuck::cast_slice(&results.values).to_vec();
        let states = DatumList::from_fixed_length(bytes, size_of::<f64>());
        return Rc::new(Vector {
            interpretation: Interpretation::Datums(states.into()),
            ..Vector::from_words((0..rows.len() as i64).collect(), results.validity.clone())
        });
    }
    results
}
