//! The rows that a scan node sends for one request.

use std::collections::VecDeque;

use lakeshared_plan::{ResultBatch, ScanError};
use pgrx::pg_sys::{self, TupleTableSlot};

use super::rows::{DecodedBatch, MalformedBatch, OutputLayout};
use crate::client::{RemoteScan, ScanEvent, ScanResult};

/// [`RowStream::prefetch_rows`] stops at this size.
const MAX_PREFETCHED_BYTE_COUNT: usize = 4 << 20;

pub struct RowStream {
    remote_scan: RemoteScan,
    prefetched_events: VecDeque<ScanEvent>,
    batch: DecodedBatch,
    next_row_index: usize,
}

impl RowStream {
    /// Waits for `min_row_count` rows, or for the end of the scan.
    pub fn prefetch_rows(
        (mut remote_scan, first_event): (RemoteScan, ScanEvent),
        min_row_count: usize,
    ) -> Result<RowStream, ScanError> {
        let (mut events, mut row_count, mut byte_count) = (VecDeque::from([first_event]), 0, 0);
        while let Some(ScanEvent::Batch(batch)) = events.back() {
            row_count += batch.row_count;
            byte_count += batch
                .columns
                .iter()
                .map(|column| column.data.len())
                .sum::<usize>();
            if row_count >= min_row_count || byte_count >= MAX_PREFETCHED_BYTE_COUNT {
                break;
            }
            events.push_back(remote_scan.receive_event()?);
        }
        Ok(RowStream {
            remote_scan,
            prefetched_events: events,
            batch: DecodedBatch::default(),
            next_row_index: 0,
        })
    }

    pub fn has_prefetched_rows(&self) -> bool {
        (self.prefetched_events.iter())
            .any(|event| matches!(event, ScanEvent::Batch(batch) if batch.row_count > 0))
    }

    pub fn receive_event(&mut self) -> ScanResult {
        (self.prefetched_events.pop_front()).map_or_else(|| self.remote_scan.receive_event(), Ok)
    }

    pub fn start_batch(
        &mut self,
        batch: ResultBatch,
        layouts: &[OutputLayout],
    ) -> Result<(), ScanError> {
        self.next_row_index = 0;
        if batch.row_count == 0 {
            self.batch = DecodedBatch::default();
            return Ok(());
        }
        (self.batch.decode(batch, layouts))
            .map_err(|MalformedBatch| ScanError::Internal("a result batch is malformed".to_owned()))
    }

    /// Stores the next row of the current batch, without the `sigsetjmp` of a call into PostgreSQL.
    /// Returns whether there is one.
    ///
    /// # Safety
    /// `slot` must be virtual, and have `column_count` columns.
    pub unsafe fn store_row(&mut self, slot: *mut TupleTableSlot, column_count: usize) -> bool {
        if self.next_row_index >= self.batch.get_row_count() {
            return false;
        }
        let (values, null_flags) = self.batch.get_row(self.next_row_index, column_count);
        self.next_row_index += 1;
        // SAFETY: The caller guarantees the slot.
        unsafe {
            // Without a projection, the parent node gets this slot and can materialize it.
            if u32::from((*slot).tts_flags) & pg_sys::TTS_FLAG_SHOULDFREE != 0 {
                pg_sys::ExecClearTuple(slot);
            }
            (*slot).tts_values.copy_from(values.as_ptr(), column_count);
            (*slot)
                .tts_isnull
                .copy_from(null_flags.as_ptr(), column_count);
            (*slot).tts_flags &= !(pg_sys::TTS_FLAG_EMPTY as u16);
            (*slot).tts_nvalid = column_count as pg_sys::AttrNumber;
        }
        true
    }
}
