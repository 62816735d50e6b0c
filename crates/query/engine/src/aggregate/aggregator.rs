//! Computes one grouping in a hash table.

use std::rc::Rc;
use std::sync::Arc;

use lakeshared_columnar::Bitmap;
use lakeshared_expression::batch::{Batch, is_sparse, split_into_batches};
use lakeshared_expression::kernels::{collect_indexes, fill_masked, gather_values};
use lakeshared_scheduler::{ExecutionContext, Reservation, yield_if_due};

use super::accumulators::Accumulators;
use super::grouper::{DISCARD_GROUP, GroupIds, Grouper};
use super::specification::Grouping;
use crate::chunk::Chunk;

use crate::Result;

pub struct Aggregator<'a> {
    grouping: &'a Grouping,
    grouper: Grouper,
    /// One for each filter set.
    accumulators: Vec<Accumulators<'a>>,
    reservation: Reservation,
}

impl<'a> Aggregator<'a> {
    pub fn new(grouping: &'a Grouping, context: &ExecutionContext) -> Aggregator<'a> {
        Aggregator {
            grouping,
            grouper: Grouper::from_scalars(&grouping.keys),
            accumulators: grouping.filter_sets.iter().map(Accumulators::new).collect(),
            reservation: context.create_reservation(),
        }
    }

    /// Avoids growing the hash table up to `group_count` groups.
    pub fn reserve(&mut self, group_count: usize) {
        self.grouper.reserve(group_count);
    }

    pub fn get_group_count(&self) -> usize {
        self.grouper.get_slot_count() - 1
    }

    pub fn count_key_content_bytes(&self) -> usize {
        self.grouper.count_key_content_bytes()
    }

    pub fn get_byte_size(&self) -> usize {
        let state_bytes = self.accumulators.iter().map(Accumulators::get_byte_size);
        self.grouper.get_byte_size() + state_bytes.sum::<usize>()
    }

    pub fn add_chunk(&mut self, chunk: &Chunk) -> Result<()> {
        let all_rows = Bitmap::new(chunk.row_count, true);
        split_into_batches(&chunk.columns, &all_rows, |batch| self.add_batch(&batch))
    }

    /// Returns one row for each group.
    pub fn finish(mut self) -> Result<Vec<Chunk>> {
        self.resize_accumulators();
        let mut chunks = self.grouper.into_key_chunks()?;
        let mut first_group = DISCARD_GROUP as usize + 1;
        for chunk in &mut chunks {
            for output in &self.grouping.outputs {
                yield_if_due();
                let groups = first_group..first_group + chunk.row_count;
                let column =
                    self.accumulators[output.set_index].build_result_column(output, groups)?;
                chunk.columns.push(Arc::new(column));
            }
            first_group += chunk.row_count;
        }
        Ok(chunks)
    }

    /// `batch` has at least one selected row, and all of them have passed the grouping's filter.
    pub fn add_batch(&mut self, batch: &Batch<'_>) -> Result<()> {
        let keys = (self.grouping.keys.iter())
            .map(|key| key.evaluate_column(batch))
            .collect::<Result<Vec<_>>>()?;
        let groups = self.grouper.assign_column_groups(&keys, &batch.selection)?;
        self.resize_accumulators();
        for (accumulators, set) in self.accumulators.iter_mut().zip(&self.grouping.filter_sets) {
            match &set.filter {
                None => accumulators.add_rows(batch, &groups, &batch.selection)?,
                Some(filter) => {
                    let rows = filter.evaluate(batch, &batch.selection)?.true_rows;
                    add_filtered_rows(accumulators, batch, &groups, &rows)?;
                }
            }
        }
        self.reservation.grow_to(self.get_byte_size())
    }

    fn resize_accumulators(&mut self) {
        let group_count = self.grouper.get_slot_count();
        self.accumulators
            .iter_mut()
            .for_each(|accumulators| accumulators.resize(group_count));
    }
}

fn add_filtered_rows(
    accumulators: &mut Accumulators<'_>,
    batch: &Batch<'_>,
    groups: &GroupIds,
    rows: &Bitmap,
) -> Result<()> {
    match groups {
        _ if !rows.has_ones() => Ok(()),
        GroupIds::Single(_) => accumulators.add_rows(batch, groups, rows),
        GroupIds::PerRow(groups) if is_sparse(rows) => {
            let positions = Rc::new(collect_indexes(rows));
            let batch = batch.gather(&positions);
            accumulators.add_rows(
                &batch,
                &GroupIds::PerRow(gather_values(groups, &positions)),
                &batch.selection,
            )
        }
        GroupIds::PerRow(groups) => {
            let mut groups = groups.clone();
            fill_masked(&mut groups, rows, false, DISCARD_GROUP);
            accumulators.add_rows(batch, &GroupIds::PerRow(groups), rows)
        }
    }
}
