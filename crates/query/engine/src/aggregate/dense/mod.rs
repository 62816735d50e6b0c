//! Counts and exact sums for keys with few possible values, without a hash table.
//!
//! A row's *slot* is computed from the stored codes of its keys and from the `FILTER` clauses that
//! it passes. Its count and addends are packed into as few words as their bounds allow, so most
//! queries update one word for each row. A batch that does not fit is left to the caller.

mod arguments;
mod kernel;
mod keys;
mod totals;
mod wide;

use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Column};
use lakeshared_expression::batch::Batch;
use lakeshared_expression::scalar::{Operand, Scalar};
use lakeshared_scheduler::ExecutionContext;
use lakeshared_scheduler::Reservation;

use super::specification::{Function, Grouping, Output};
use crate::Result;
use crate::chunk::Chunk;
use arguments::{SharedArgument, evaluate_addends};
use keys::{KeyInput, KeySpace, KeyTranslator};
use totals::{Addend, Totals};

/// Each filter doubles the number of slots.
const MAX_FILTER_COUNT: usize = 6;
const MAX_SLOT_COUNT: usize = 1 << 21;

/// Each row pays for creating and later reading this many slots.
const SLOTS_PER_ROW: usize = 8;
/// With many arguments, it pays for this many totals instead.
const TOTALS_PER_ROW: usize = 24;

/// After repeated misses, at most this many batches are declined without a look at them.
const MAX_SKIPPED_BATCH_COUNT: usize = 31;

const OUTPUT_CHUNK_ROW_COUNT: usize = 32_768;

pub struct DenseAggregator<'a> {
    grouping: &'a Grouping,
    context: &'a ExecutionContext,
    arguments: Vec<SharedArgument<'a>>,
    /// For each filter set, its bit in a slot, or 0 if it has no filter.
    filter_bits: Vec<usize>,
    translators: Vec<KeyTranslator>,
    table: Option<DenseTable>,
    /// The rows since the last change of `table`. They pay for the next change.
    credit_row_count: usize,
    miss_streak: usize,
    skipped_batch_count: usize,
    output: Vec<Chunk>,
    closed_table_count: usize,
}

struct DenseTable {
    keys: KeySpace,
    totals: Totals,
    _reservation: Reservation,
}

/// The evaluated expressions of one batch.
struct BatchInput<'a> {
    keys: Vec<KeyInput<'a>>,
    /// The rows that pass each filter, in the order of their bits.
    filters: Vec<Bitmap>,
    addends: Vec<Addend<'a>>,
}

impl<'a> DenseAggregator<'a> {
    /// Returns `None` if `grouping` needs more than counts and exact sums. The caller expects at
    /// least `expected_row_count` rows.
    pub fn new(
        grouping: &'a Grouping,
        context: &'a ExecutionContext,
        expected_row_count: usize,
    ) -> Option<DenseAggregator<'a>> {
        if grouping.keys.iter().any(Scalar::is_likely_wide) {
            return None;
        }
        let mut arguments: Vec<SharedArgument<'a>> = Vec::new();
        let (mut filter_bits, mut filter_count) = (Vec::new(), 0);
        for set in &grouping.filter_sets {
            filter_bits.push(usize::from(set.filter.is_some()) << filter_count);
            filter_count += usize::from(set.filter.is_some());
            if filter_count > MAX_FILTER_COUNT {
                return None;
            }
        }
        for output in &grouping.outputs {
            if output.function != Function::Count && !output.function.is_exact_sum() {
                return None;
            }
            let Some(argument) = grouping.get_argument(output) else {
                continue;
            };
            if argument.shared_index == arguments.len() {
                let mut shared = SharedArgument::new(&argument.scalar, arguments.last());
                let set_arguments = &grouping.filter_sets[output.set_index].arguments;
                shared.is_square_of_previous = argument.is_square_of_previous
                    && set_arguments[output.argument_index? - 1].shared_index + 1
                        == arguments.len();
                arguments.push(shared);
            }
            let shared = &mut arguments[argument.shared_index];
            shared.is_summed |= output.function.is_exact_sum();
            shared.filter_bits.push(filter_bits[output.set_index]);
        }
        Some(DenseAggregator {
            grouping,
            context,
            arguments,
            filter_bits,
            translators: (grouping.keys.iter())
                .map(|key| KeyTranslator::new(key.data_type))
                .collect(),
            table: None,
            credit_row_count: expected_row_count,
            miss_streak: 0,
            skipped_batch_count: 0,
            output: Vec::new(),
            closed_table_count: 0,
        })
    }

    /// Keeps the rows so far from paying for a larger table.
    pub fn clear_credit(&mut self) {
        self.credit_row_count = 0;
    }

    /// Returns false if it added no row of `batch`, which has at least one selected row.
    pub fn try_add_batch(&mut self, batch: &Batch<'_>) -> Result<bool> {
        self.credit_row_count += batch.selection.len();
        if self.skipped_batch_count > 0 {
            self.skipped_batch_count -= 1;
            return Ok(false);
        }
        let input = self.evaluate_batch(batch)?;
        let Some(input) = input.filter(|input| self.prepare_table(input, batch.selection.len()))
        else {
            self.skipped_batch_count = self.miss_streak;
            self.miss_streak = MAX_SKIPPED_BATCH_COUNT.min(self.miss_streak * 2 + 1);
            return Ok(false);
        };
        self.miss_streak = 0;
        let table = self.table.as_mut().expect("the table is prepared");
        kernel::add_batch(&table.keys, &mut table.totals, &input, batch);
        Ok(true)
    }

    /// Returns the partial results of the tables that have been closed since the last call.
    pub fn take_output(&mut self) -> Vec<Chunk> {
        std::mem::take(&mut self.output)
    }

    /// Each table has one row for each combination of key datums.
    pub fn get_closed_table_count(&self) -> usize {
        self.closed_table_count
    }

    /// Moves the groups of the current table to the output.
    pub fn close_table(&mut self) {
        let Some(mut table) = self.table.take() else {
            return;
        };
        self.closed_table_count += 1;
        table.totals.unpack_words();
        for groups in table.totals.list_groups().chunks(OUTPUT_CHUNK_ROW_COUNT) {
            let keys = table.keys.build_columns(groups, &self.translators);
            let results = (self.grouping.outputs.iter())
                .map(|output| self.build_result_column(&table.totals, output, groups));
            let columns = keys.into_iter().chain(results).map(Arc::new).collect();
            self.output.push(Chunk {
                row_count: groups.len(),
                columns,
            });
        }
    }

    fn get_max_slot_count(&self) -> usize {
        let slots_per_row = (TOTALS_PER_ROW / (self.arguments.len() + 1)).clamp(1, SLOTS_PER_ROW);
        MAX_SLOT_COUNT.min(self.credit_row_count * slots_per_row)
    }

    fn get_filter_count(&self) -> usize {
        self.filter_bits.iter().filter(|&&bit| bit != 0).count()
    }

    fn evaluate_batch<'b>(&mut self, batch: &Batch<'b>) -> Result<Option<BatchInput<'b>>> {
        let selection = &batch.selection;
        let mut keys = Vec::with_capacity(self.translators.len());
        for (key, translator) in self.grouping.keys.iter().zip(&mut self.translators) {
            let input = match key.evaluate_to_dictionary(batch, selection)? {
                Some((indexes, words)) => translator.translate_words(indexes, &words, selection),
                None => translator.translate(Operand::new(key, batch, selection)?, selection),
            };
            match input {
                Some(key) if key.count_values() <= MAX_SLOT_COUNT => keys.push(key),
                _ => return Ok(None),
            }
        }
        let filters = (self.grouping.filter_sets.iter())
            .filter_map(|set| set.filter.as_ref())
            .map(|filter| Ok(filter.evaluate(batch, selection)?.true_rows))
            .collect::<Result<Vec<Bitmap>>>()?;
        let addends = evaluate_addends(&mut self.arguments, batch, &filters)?;
        Ok(addends.map(|addends| BatchInput {
            keys,
            filters,
            addends,
        }))
    }

    /// Makes `table` ready for `input`, and returns false if that is impossible or too expensive.
    fn prepare_table(&mut self, input: &BatchInput<'_>, row_count: usize) -> bool {
        if !Totals::can_pack(&input.addends, row_count) {
            return false;
        }
        if let Some(table) = &mut self.table
            && table.keys.covers(&input.keys)
            && table.totals.try_reserve(&input.addends, row_count)
        {
            return true;
        }
        let (filter_count, argument_count) = (self.get_filter_count(), input.addends.len());
        let max_group_count = self.get_max_slot_count() >> filter_count;
        let previous_keys = self.table.as_ref().map(|table| &table.keys);
        let Some(keys) = KeySpace::choose(previous_keys, &input.keys, max_group_count) else {
            return false;
        };
        let byte_count =
            Totals::estimate_bytes(keys.count_groups() << filter_count, argument_count);
        let thread_bytes = self.context.get_available_bytes() / self.context.get_thread_count();
        let mut reservation = self.context.create_reservation();
        if byte_count > thread_bytes / 2 || reservation.grow(byte_count).is_err() {
            return false;
        }
        self.close_table();
        self.credit_row_count = 0;
        let mut totals = Totals::new(keys.count_groups(), filter_count, argument_count);
        assert!(totals.try_reserve(&input.addends, row_count));
        self.table = Some(DenseTable {
            keys,
            totals,
            _reservation: reservation,
        });
        true
    }

    fn build_result_column(&self, totals: &Totals, output: &Output, groups: &[u32]) -> Column {
        let filter_bit = self.filter_bits[output.set_index];
        match self.grouping.get_argument(output) {
            Some(argument) => self.arguments[argument.shared_index].build_result_column(
                output.function,
                totals,
                groups,
                filter_bit,
            ),
            None => Column::from_integers(&totals.count_rows(groups, filter_bit), None, None),
        }
    }
}
