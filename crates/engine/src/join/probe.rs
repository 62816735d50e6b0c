//! Joins batches with a build side.

use std::rc::Rc;

use lakeshared_columnar::Bitmap;
use lakeshared_plan::JoinKind;

use super::JoinTable;
use super::table::NO_ROW;
use crate::batch::{BATCH_ROW_COUNT, Batch, BatchColumn, is_sparse};
use crate::expression::{Predicate, Scalar, apply_predicates, evaluate_scalars};
use crate::kernels::{collect_indexes, fill_masked, gather_values, subtract_rows};
use crate::vector::Rows;
use crate::{ExecutionContext, Result};

#[derive(Debug)]
pub struct JoinProbe {
    pub kind: JoinKind,
    pub keys: Vec<Scalar>,
    /// Over the probe columns and then the build columns.
    pub conditions: Vec<Predicate>,
    /// The position of this join's table among those of the fragment.
    pub table_index: usize,
}

type Consumer<'c, 'a> = &'c mut dyn FnMut(Batch<'a>) -> Result<()>;

impl JoinProbe {
    /// Passes the join's output for `batch` to `consume`, in any number of batches.
    pub fn join_batch<'a>(
        &self,
        table: &'a JoinTable,
        mut batch: Batch<'a>,
        context: &ExecutionContext,
        consume: Consumer<'_, 'a>,
    ) -> Result<()> {
        let keys = evaluate_scalars(&self.keys, &batch)?;
        let (candidates, build_rows) = table.find_first_matches(&keys, &batch.selection)?;
        let matched_rows = match &table.next_rows {
            _ if !candidates.has_ones() => candidates,
            _ if !self.outputs_pairs() && self.conditions.is_empty() => candidates,
            None if self.kind == JoinKind::Left && self.conditions.is_empty() => {
                return consume(attach_build_rows(
                    batch,
                    table,
                    build_rows,
                    &candidates,
                    table.null_row,
                ));
            }
            None if !is_sparse(&candidates) => {
                let mut pairs = attach_build_rows(batch.clone(), table, build_rows, &candidates, 0);
                pairs.selection = candidates;
                self.process_pairs(pairs, consume)?
            }
            _ => self.process_chains(table, &batch, candidates, build_rows, context, consume)?,
        };
        batch.selection = match self.kind {
            JoinKind::Inner => return Ok(()),
            JoinKind::Semi => matched_rows,
            _ => subtract_rows(&batch.selection, &matched_rows),
        };
        if self.kind == JoinKind::Left {
            let null_rows = vec![table.null_row; batch.selection.len()];
            append_build_columns(&mut batch, table, null_rows);
        }
        consume(batch)
    }

    fn outputs_pairs(&self) -> bool {
        matches!(self.kind, JoinKind::Inner | JoinKind::Left)
    }

    /// Applies the conditions, outputs the pairs if the join does, and returns the passing ones.
    fn process_pairs<'a>(&self, mut pairs: Batch<'a>, consume: Consumer<'_, 'a>) -> Result<Bitmap> {
        apply_predicates(&self.conditions, &mut pairs)?;
        let selection = pairs.selection.clone();
        if self.outputs_pairs() {
            consume(pairs)?;
        }
        Ok(selection)
    }

    /// Pairs each of `candidates` with its whole chain of build rows, one batch of pairs at a time.
    /// Returns the probe rows that have a passing pair.
    fn process_chains<'a>(
        &self,
        table: &'a JoinTable,
        batch: &Batch<'a>,
        candidates: Bitmap,
        first_rows: Vec<u32>,
        context: &ExecutionContext,
        consume: Consumer<'_, 'a>,
    ) -> Result<Bitmap> {
        let mut matched_rows = Bitmap::new(candidates.len(), false);
        let mut probe_rows = collect_indexes(&candidates);
        let mut build_rows = gather_values(&first_rows, &probe_rows);
        while !probe_rows.is_empty() {
            context.check_cancellation()?;
            let (pair_probe_rows, pair_build_rows) =
                self.take_pairs(table, &mut probe_rows, &mut build_rows, &matched_rows);
            let pair_probe_rows = Rc::new(pair_probe_rows);
            let mut pairs = batch.gather(&pair_probe_rows);
            append_build_columns(&mut pairs, table, pair_build_rows);
            let passing_pairs = self.process_pairs(pairs, consume)?;
            if self.kind != JoinKind::Inner {
                passing_pairs
                    .iter_ones()
                    .for_each(|pair| matched_rows.set(pair_probe_rows[pair] as usize, true));
            }
        }
        Ok(matched_rows)
    }

    /// `probe_rows` and `build_rows` hold the next pair of each unfinished chain. Takes about one
    /// batch of pairs, advancing all chains together so that their cache misses overlap.
    fn take_pairs(
        &self,
        table: &JoinTable,
        probe_rows: &mut Vec<u32>,
        build_rows: &mut Vec<u32>,
        matched_rows: &Bitmap,
    ) -> (Vec<u32>, Vec<u32>) {
        let Some(next_rows) = &table.next_rows else {
            return (std::mem::take(probe_rows), std::mem::take(build_rows));
        };
        let mut pairs = (Vec::new(), Vec::new());
        while !probe_rows.is_empty() && pairs.0.len() < BATCH_ROW_COUNT / 2 {
            pairs.0.extend_from_slice(probe_rows);
            pairs.1.extend_from_slice(build_rows);
            let mut chain_count = 0;
            for chain in 0..probe_rows.len() {
                let (probe_row, next_row) =
                    (probe_rows[chain], next_rows[build_rows[chain] as usize]);
                (probe_rows[chain_count], build_rows[chain_count]) = (probe_row, next_row);
                let is_decided = !self.outputs_pairs() && matched_rows.get(probe_row as usize);
                chain_count += usize::from(next_row != NO_ROW && !is_decided);
            }
            probe_rows.truncate(chain_count);
            build_rows.truncate(chain_count);
        }
        pairs
    }
}

/// Appends the build columns, using `default_row` for the rows outside `matched_rows`.
fn attach_build_rows<'a>(
    mut batch: Batch<'a>,
    table: &'a JoinTable,
    mut build_rows: Vec<u32>,
    matched_rows: &Bitmap,
    default_row: u32,
) -> Batch<'a> {
    fill_masked(&mut build_rows, matched_rows, false, default_row);
    append_build_columns(&mut batch, table, build_rows);
    batch
}

fn append_build_columns<'a>(batch: &mut Batch<'a>, table: &'a JoinTable, build_rows: Vec<u32>) {
    let rows = Rows::Indexes(Rc::new(build_rows));
    batch.columns.extend(
        table
            .columns
            .iter()
            .map(|column| BatchColumn::from_rows(column, rows.clone())),
    );
}
