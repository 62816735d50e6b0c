//! Pushes morsels through filters, projections and joins.

use std::borrow::Cow;
use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Column, Interpretation, MAX_ROWS_PER_MOVED_ENTRY};
use lakeshared_expression::batch::{Batch, split_into_batches};
use lakeshared_expression::function::is_result_size_error;
use lakeshared_expression::kernels::collect_indexes;
use lakeshared_expression::scalar::{Predicate, Scalar, apply_predicates};
use lakeshared_expression::vector::Rows;
use lakeshared_plan::ScanError;
use lakeshared_scheduler::ExecutionContext;

use crate::chunk::Chunk;
use crate::expanded_columns::ExpandedColumns;
use crate::join::{ColumnFilter, JoinProbe, JoinTable};
use crate::unnest::unnest_batch;
use crate::window::RankFilter;
use crate::{Morsel, Result};

/// A key filter runs on a morsel if it is estimated to keep at most this fraction of the rows.
const MAX_FILTER_SELECTIVITY: f64 = 0.4;

/// The limits for a morsel that becomes one chunk.
const MIN_COPIED_ROW_COUNT: usize = if cfg!(test) { 40 } else { 4096 };
const MAX_COPIED_BYTES: usize = 6 << 20;
const MAX_DICTIONARY_BYTES_PER_ROW: usize = 80;
/// A partitioning reads a larger dictionary at random, unless it moves the entries.
const MAX_CACHED_ENTRY_COUNT: usize = 512;
const COPY_MEMORY_DIVISOR: usize = 256;

/// The operators between one source and the output.
#[derive(Default)]
pub struct Pipeline {
    /// Leading predicates that run on a whole morsel before it is split into batches.
    pub morsel_predicates: Vec<Predicate>,
    pub key_filters: Vec<KeyFilter>,
    pub operators: Vec<Arc<Operator>>,
    /// Whether a batch whose function results are too large is split instead of refused.
    pub splits_batches: bool,
}

pub enum Operator {
    Filter(Vec<Predicate>),
    Project(Vec<Scalar>),
    Join(JoinProbe, ExpandedColumns),
    RankFilter(RankFilter),
    /// The scalar is the array.
    Unnest(Box<lakeshared_plan::Unnest>, Scalar, ExpandedColumns),
}

/// A join that drops the source rows without a match, so they can be dropped before any operator.
pub struct KeyFilter {
    pub table_index: usize,
    /// For each key that is a source column of integers or times, the index of that column.
    pub column_indexes: Vec<Option<usize>>,
}

/// Morsels, each with the pipeline that it enters.
pub struct MorselList<'a> {
    pub items: Vec<(&'a Pipeline, Morsel)>,
    pub join_tables: &'a [JoinTable],
    pub context: &'a ExecutionContext,
}

/// The rows of a morsel that enter its first operator.
pub struct FilteredMorsel<'a> {
    pipeline: &'a Pipeline,
    morsel: Cow<'a, Morsel>,
    selection: Bitmap,
}

impl FilteredMorsel<'_> {
    /// Returns the output columns at `indexes`, if the operators only choose columns, and the rows
    /// make a chunk without being decoded.
    pub fn copy_columns(
        &self,
        indexes: impl Iterator<Item = usize>,
        context: &ExecutionContext,
    ) -> Option<Chunk> {
        let mut columns = Vec::from_iter(&self.morsel.columns);
        for operator in &self.pipeline.operators {
            match &**operator {
                Operator::Project(scalars) => {
                    let find_column = |scalar: &Scalar| Some(columns[scalar.as_column()?]);
                    columns = scalars.iter().map(find_column).collect::<Option<_>>()?;
                }
                Operator::RankFilter(filter) if filter.is_disabled() => {}
                _ => return None,
            }
        }
        let columns = Vec::from_iter(indexes.map(|index| columns[index]));
        let row_count = self.selection.count_ones();
        let byte_count: usize = columns.iter().map(|column| column.get_byte_size()).sum();
        // The chunk keeps whole dictionaries.
        let is_compact = |column: &&Arc<Column>| match column.get_interpretation() {
            Interpretation::Datums(datums) => {
                !column.may_have_toasted_datums()
                    && (datums.len() <= MAX_CACHED_ENTRY_COUNT
                        || datums.len() * MAX_ROWS_PER_MOVED_ENTRY >= row_count)
                    && datums.len() <= 2 * row_count
                    && datums.get_byte_size() <= row_count * MAX_DICTIONARY_BYTES_PER_ROW
            }
            _ => true,
        };
        if row_count < MIN_COPIED_ROW_COUNT
            || byte_count
                > (context.get_available_bytes() / COPY_MEMORY_DIVISOR).min(MAX_COPIED_BYTES)
            || !columns.iter().all(is_compact)
        {
            return None;
        }
        let rows = (self.selection.has_zeros()).then(|| collect_indexes(&self.selection));
        let copy_column = |column: &Arc<Column>| match &rows {
            Some(rows) => Arc::new(column.select_rows(rows)),
            None => column.clone(),
        };
        let columns = columns.into_iter().map(copy_column).collect();
        Some(Chunk { row_count, columns })
    }
}

impl MorselList<'_> {
    pub fn count_rows(&self) -> usize {
        self.items.iter().map(|(_, morsel)| morsel.row_count).sum()
    }

    /// Passes the output of the morsel at `index` to `consume`, in batches that have selected rows.
    pub fn run_morsel(
        &self,
        index: usize,
        consume: &mut dyn FnMut(Batch<'_>) -> Result<()>,
    ) -> Result<()> {
        self.run_bounded_morsel(index, &mut { usize::MAX }, consume)
    }

    /// Like `run_morsel`, but fails with `Cancelled` when `remaining_count` reaches 0. Each batch that
    /// enters an operator or the output decrements it.
    pub fn run_bounded_morsel(
        &self,
        index: usize,
        remaining_count: &mut usize,
        consume: &mut dyn FnMut(Batch<'_>) -> Result<()>,
    ) -> Result<()> {
        match self.filter_morsel(index)? {
            Some(rows) => self.push_rows(&rows, remaining_count, consume),
            None => Ok(()),
        }
    }

    /// Loads the morsel at `index`, and applies the predicates and key filters that precede its
    /// operators. Returns `None` if it leaves no row.
    pub fn filter_morsel(&self, index: usize) -> Result<Option<FilteredMorsel<'_>>> {
        let (pipeline, morsel) = &self.items[index];
        let has_empty_table = |filter: &KeyFilter| self.join_tables[filter.table_index].is_empty();
        if pipeline.key_filters.iter().any(has_empty_table) {
            return Ok(None);
        }
        let morsel = morsel.load()?;
        let key_filters = self.rank_key_filters(pipeline, &morsel);
        if key_filters
            .first()
            .is_some_and(|&(selectivity, ..)| selectivity == 0.0)
        {
            return Ok(None);
        }
        let visible_rows = match &morsel.visibility {
            Some(visibility) => Bitmap::clone(visibility),
            None => Bitmap::new(morsel.row_count, true),
        };
        let all_rows = Rows::Range {
            start: 0,
            len: morsel.row_count,
        };
        let mut whole_morsel = Batch::from_columns(&morsel.columns, &all_rows, visible_rows);
        apply_predicates(&pipeline.morsel_predicates, &mut whole_morsel)?;
        let mut selection = whole_morsel.selection;
        drop(whole_morsel.columns);
        for (_, filter, column) in key_filters {
            filter.filter_column(column, &mut selection);
        }
        Ok(selection.has_ones().then_some(FilteredMorsel {
            pipeline,
            morsel,
            selection,
        }))
    }

    /// Completes `run_bounded_morsel` for a result of `filter_morsel`.
    pub fn push_rows(
        &self,
        rows: &FilteredMorsel<'_>,
        remaining_count: &mut usize,
        consume: &mut dyn FnMut(Batch<'_>) -> Result<()>,
    ) -> Result<()> {
        let run = (rows.pipeline, Cell::from_mut(remaining_count));
        split_into_batches(&rows.morsel.columns, &rows.selection, |batch| {
            self.push_batch(run, 0, batch, &mut |batch| consume(batch))
        })
    }

    /// Returns the key filters that are worth their cost on `morsel`, by ascending selectivity.
    fn rank_key_filters<'m>(
        &'m self,
        pipeline: &Pipeline,
        morsel: &'m Morsel,
    ) -> Vec<(f64, &'m ColumnFilter, &'m Column)> {
        let rank_filter = |(filter, column_index): (&'m Option<ColumnFilter>, &Option<usize>)| {
            let (filter, column) = (filter.as_ref()?, &*morsel.columns[(*column_index)?]);
            let selectivity = filter.estimate_selectivity(column);
            (selectivity <= MAX_FILTER_SELECTIVITY).then_some((selectivity, filter, column))
        };
        let mut filters = Vec::new();
        for join in &pipeline.key_filters {
            let keys = self.join_tables[join.table_index].filters.iter();
            filters.extend(keys.zip(&join.column_indexes).filter_map(rank_filter));
        }
        filters.sort_by(|left, right| left.0.total_cmp(&right.0));
        filters
    }

    fn push_batch<'s>(
        &'s self,
        run @ (pipeline, remaining_count): (&Pipeline, &Cell<usize>),
        operator_index: usize,
        batch: Batch<'s>,
        consume: &mut dyn FnMut(Batch<'s>) -> Result<()>,
    ) -> Result<()> {
        remaining_count.set((remaining_count.get().checked_sub(1)).ok_or(ScanError::Cancelled)?);
        if !batch.selection.has_ones() {
            return Ok(());
        }
        self.context.check_cancellation()?;
        let mut batch = batch.compact();
        let Some(operator) = pipeline.operators.get(operator_index) else {
            return consume(batch);
        };
        let mut push_output = |batch| self.push_batch(run, operator_index + 1, batch, consume);
        let mut has_output = false;
        // A join or an `unnest` repeats values, so its output can exceed the size limit of a batch.
        let mut push_expanded_output = |batch: Batch<'s>, columns: &ExpandedColumns| {
            has_output = true;
            batch.split_by_toast_size(|index| columns.contains_column(index), &mut push_output)
        };
        let result = match &**operator {
            Operator::Filter(predicates) => apply_predicates(predicates, &mut batch),
            Operator::RankFilter(filter) => filter.filter_batch(&mut batch, self.context),
            Operator::Unnest(unnest, array, columns) => {
                unnest_batch(unnest, array, &batch, &mut |batch| {
                    push_expanded_output(batch, columns)
                })
            }
            Operator::Project(scalars) => {
                let project = |scalar: &Scalar| match scalar.as_column() {
                    Some(index) => Ok(batch.columns[index].clone()),
                    None => scalar.evaluate_column(&batch),
                };
                let columns: Result<_> = scalars.iter().map(project).collect();
                columns.map(|columns| batch.columns = columns)
            }
            Operator::Join(probe, columns) => {
                let table = &self.join_tables[probe.table_index];
                probe.join_batch(table, &batch, self.context, &mut |batch| {
                    push_expanded_output(batch, columns)
                })
            }
        };
        match result {
            Ok(()) if matches!(**operator, Operator::Join(..) | Operator::Unnest(..)) => Ok(()),
            Ok(()) => push_output(batch),
            Err(error)
                if pipeline.splits_batches
                    && !has_output
                    && is_result_size_error(&error)
                    && batch.selection.count_ones() > 1 =>
            {
                let rows = collect_indexes(&batch.selection);
                rows.chunks(rows.len().div_ceil(2)).try_for_each(|half| {
                    let half = batch.gather(&Rc::new(half.to_vec()));
                    self.push_batch(run, operator_index, half, consume)
                })
            }
            Err(error) => Err(error),
        }
    }
}
