//! Requests the pages that `UPDATE`, `DELETE` or `MERGE` will change, ahead of their rows.

use std::collections::VecDeque;

use pgrx::pg_sys::{self, BlockNumber, Oid};

use super::rows::DecodedBatch;
use crate::fragment::Fragment;
use crate::translate::{TABLE_OID_ATTRIBUTE, TUPLE_ID_ATTRIBUTE, open_locked_relation};

/// It leaves room in the prefetch queue for sequential read-ahead.
const MAX_PENDING_PAGE_COUNT: usize = 128;

pub struct TargetPrefetcher {
    relation_oid: Oid,
    column_count: usize,
    tuple_id_index: usize,
    table_oid_index: Option<usize>,
    /// The first row of the batch whose page is not requested.
    next_row_index: usize,
    /// The index of the first row of each requested page that the statement has not reached.
    pending_row_indexes: VecDeque<usize>,
    last_page: Option<(Oid, BlockNumber)>,
}

impl TargetPrefetcher {
    /// Returns `None` unless `fragment` returns rows of the statement's target.
    pub fn new(fragment: &Fragment) -> Option<TargetPrefetcher> {
        let (range_index, relation_oid) = fragment.target?;
        let find_output = |number| {
            let mut vars = fragment
                .outputs
                .iter()
                .map(|node| node.downcast::<pg_sys::Var>());
            vars.position(|var| {
                var.is_some_and(|var| (var.varno, var.varattno) == (range_index, number))
            })
        };
        Some(TargetPrefetcher {
            relation_oid,
            column_count: fragment.outputs.len(),
            tuple_id_index: find_output(TUPLE_ID_ATTRIBUTE)?,
            table_oid_index: find_output(TABLE_OID_ATTRIBUTE),
            next_row_index: 0,
            pending_row_indexes: VecDeque::new(),
            last_page: None,
        })
    }

    /// It must be called for each row of `batch`, in order.
    pub fn prefetch_pages(&mut self, batch: &DecodedBatch, row_index: usize) {
        if row_index == 0 {
            self.next_row_index = 0;
            self.pending_row_indexes.clear();
        } else if self
            .pending_row_indexes
            .front()
            .is_some_and(|&index| index < row_index)
        {
            self.pending_row_indexes.pop_front();
        }
        while self.pending_row_indexes.len() < MAX_PENDING_PAGE_COUNT
            && self.next_row_index < batch.get_row_count()
        {
            if let Some(page @ (relation_oid, block)) = self.find_page(batch, self.next_row_index)
                && self.last_page.replace(page) != Some(page)
            {
                let relation = open_locked_relation(relation_oid);
                // SAFETY: The relation is open, and has the block.
                unsafe {
                    pg_sys::PrefetchBuffer(
                        relation.as_ptr(),
                        pg_sys::ForkNumber::MAIN_FORKNUM,
                        block,
                    )
                };
                self.pending_row_indexes.push_back(self.next_row_index);
            }
            self.next_row_index += 1;
        }
    }

    /// Returns `None` for a row of `MERGE` without a match in the target.
    fn find_page(&self, batch: &DecodedBatch, row_index: usize) -> Option<(Oid, BlockNumber)> {
        let (values, null_flags) = batch.get_row(row_index, self.column_count);
        (!null_flags[self.tuple_id_index]).then(|| {
            let read_oid = |index: usize| Oid::from(values[index].value() as u32);
            // SAFETY: The column has the type `tid`.
            let block = unsafe {
                pgrx::itemptr::item_pointer_get_block_number(
                    values[self.tuple_id_index].cast_mut_ptr(),
                )
            };
            (
                self.table_oid_index.map_or(self.relation_oid, read_oid),
                block,
            )
        })
    }
}
