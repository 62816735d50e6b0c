//! Pushes morsels through filters, projections and joins.

use std::rc::Rc;
use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Column};
use lakeshared_expression::batch::{Batch, split_into_batches};
use lakeshared_expression::function::is_result_size_error;
use lakeshared_expression::kernels::collect_indexes;
use lakeshared_expression::scalar::{Predicate, Scalar, apply_predicates};
use lakeshared_expression::vector::Rows;
use lakeshared_scheduler::ExecutionContext;

use crate::expanded_columns::ExpandedColumns;
use crate::join::{ColumnFilter, JoinProbe, JoinTable};
use crate::unnest::unnest_batch;
use crate::window::RankFilter;
use crate::{Morsel, Result};

/// A key filter runs on a morsel if it is estimated to keep at most this fraction of the rows.
const MAX_FILTER_SELECTIVITY: f64 = 0.4;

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
        let (pipeline, morsel) = &self.items[index];
        let has_empty_table = |filter: &KeyFilter| self.join_tables[filter.table_index].is_empty();
        if pipeline.key_filters.iter().any(has_empty_table) {
            return Ok(());
        }
        let morsel = morsel.load()?;
        let key_filters = self.rank_key_filters(pipeline, &morsel);
        if key_filters
            .first()
            .is_some_and(|&(selectivity, ..)| selectivity == 0.0)
        {
            return Ok(());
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
        for (_, filter, column) in key_filters {
            filter.filter_column(column, &mut whole_morsel.selection);
        }
        split_into_batches(&morsel.columns, &whole_morsel.selection, |batch| {
            self.push_batch(pipeline, 0, batch, &mut |batch| consume(batch))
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
        pipeline: &Pipeline,
        operator_index: usize,
        batch: Batch<'s>,
        consume: &mut dyn FnMut(Batch<'s>) -> Result<()>,
    ) -> Result<()> {
        if !batch.selection.has_ones() {
            return Ok(());
        }
        self.context.check_cancellation()?;
        let mut batch = batch.compact();
        let Some(operator) = pipeline.operators.get(operator_index) else {
            return consume(batch);
        };
        let mut push_output = |batch| self.push_batch(pipeline, operator_index + 1, batch, consume);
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
                    self.push_batch(pipeline, operator_index, half, consume)
                })
            }
            Err(error) => Err(error),
        }
    }
}
