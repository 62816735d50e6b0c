//! The rows that a scan node sends for one request.

use std::cell::RefCell;
use std::rc::Rc;

use lakeshared_pgformat::varlena::Varlena;
use lakeshared_plan::{DatumColumn, Plan, ResultBatch, ScanError};
use pgrx::pg_sys::{self, TupleTableSlot};

use super::packed_values::{is_packed_column, pack_headers};
use super::replay::Recording;
use super::rows::{DecodedBatch, MalformedBatch, OutputLayout};
use super::spool::Spool;
use super::target_pages::TargetPrefetcher;
use super::upcoming_rows::UpcomingRows;
use crate::client::{RemoteScan, ScanEvent, ScanResult};
use crate::fragment::Fragment;

enum EventSource {
    Remote {
        remote_scan: Box<RemoteScan>,
        first_event: Option<ScanEvent>,
    },
    Spool(Spool),
}

pub struct RowStream {
    events: EventSource,
    recording: Option<Recording>,
    target_prefetcher: Option<TargetPrefetcher>,
    rows: Rc<RefCell<UpcomingRows>>,
    packed_columns: Vec<usize>,
    /// The index of the column with the error of each row.
    error_column: Option<usize>,
    errors: DatumColumn,
    /// How many further rows an earlier request has returned.
    skipped_row_count: u64,
}

impl RowStream {
    pub fn new(
        remote_scan: RemoteScan,
        first_event: ScanEvent,
        fragment: &Fragment,
        is_spooled: bool,
        error_column: Option<usize>,
        skipped_row_count: u64,
    ) -> Result<RowStream, ScanError> {
        let events = match is_spooled {
            true => EventSource::Spool(Spool::receive_rows(remote_scan, first_event)?),
            false => EventSource::Remote {
                remote_scan: Box::new(remote_scan),
                first_event: Some(first_event),
            },
        };
        Ok(RowStream {
            events,
            recording: None,
            target_prefetcher: TargetPrefetcher::new(fragment),
            rows: UpcomingRows::register_scan(
                fragment
                    .outputs
                    .iter()
                    .map(|node| node.get_base_type())
                    .collect(),
            ),
            packed_columns: (0..fragment.outputs.len())
                .filter(|&index| is_packed_column(fragment, fragment.outputs[index]))
                .collect(),
            error_column,
            errors: DatumColumn::default(),
            skipped_row_count,
        })
    }

    /// Precedes the first event.
    pub fn start_recording(&mut self, recording: Option<Recording>) {
        self.recording = recording;
    }

    pub fn is_recorded(&self) -> bool {
        self.recording.is_some()
    }

    /// Returns to the first row, if the stream has recorded the rows of `plan`.
    pub fn rewind_for(&mut self, plan: &Plan) -> bool {
        (self.recording.as_mut()).is_some_and(|recording| recording.rewind_for(plan))
            && self.start_batch(ResultBatch::default(), &[]).is_ok()
    }

    pub fn receive_event(&mut self) -> ScanResult {
        if let Some(event) = self.recording.as_mut().and_then(Recording::replay_event) {
            return Ok(event);
        }
        let event = match &mut self.events {
            EventSource::Remote {
                remote_scan,
                first_event,
            } => first_event
                .take()
                .map_or_else(|| remote_scan.receive_event(), Ok),
            EventSource::Spool(spool) => Ok(spool.read_event()),
        };
        self.recording = (self.recording.take()).and_then(|recording| recording.add_event(&event));
        event
    }

    pub fn close_spool(self) {
        if let EventSource::Spool(mut spool) = self.events {
            spool.close_file();
        }
    }

    /// Returns the error of the row that was stored last.
    pub fn get_row_error(&self) -> Option<ScanError> {
        let (&end, earlier_ends) = (self
            .errors
            .end_offsets
            .get(..self.rows.borrow().next_row_index)?)
        .split_last()?;
        let start = earlier_ends.last().map_or(0, |&end| end as usize);
        let text = self.errors.data.get(start..end as usize)?;
        let payload = Varlena::parse(text).ok()?.get_payload().ok()??;
        Some(ScanError::from_row_error(&payload))
    }

    /// Returns the `column_count` values of the row that was stored last.
    pub fn list_current_values(&self, column_count: usize) -> Option<Vec<pg_sys::Datum>> {
        let rows = self.rows.borrow();
        let row_index = rows.next_row_index.checked_sub(1)?;
        Some(rows.batch.get_row(row_index, column_count).0.to_vec())
    }

    pub fn start_batch(
        &mut self,
        mut batch: ResultBatch,
        layouts: &[OutputLayout],
    ) -> Result<(), ScanError> {
        let rows = &mut *self.rows.borrow_mut();
        rows.start_at_row(batch.row_count.min(self.skipped_row_count as usize));
        self.skipped_row_count -= rows.next_row_index as u64;
        let errors = (self.error_column).and_then(|index| batch.columns.get_mut(index));
        self.errors = errors.map(std::mem::take).unwrap_or_default();
        if batch.row_count == 0 {
            rows.batch = DecodedBatch::default();
            return Ok(());
        }
        for &index in &self.packed_columns {
            batch.columns.get_mut(index).and_then(pack_headers);
        }
        (rows.batch.decode(batch, layouts))
            .map_err(|MalformedBatch| ScanError::Internal("a result batch is malformed".to_owned()))
    }

    /// Stores the next row of the current batch, without the `sigsetjmp` of a call into PostgreSQL.
    /// Returns whether there is one.
    ///
    /// # Safety
    /// `slot` must be virtual, and have at most the `column_count` columns of a row.
    pub unsafe fn store_row(&mut self, slot: *mut TupleTableSlot, column_count: usize) -> bool {
        let rows = &mut *self.rows.borrow_mut();
        if rows.next_row_index >= rows.batch.get_row_count() {
            return false;
        }
        if let Some(prefetcher) = &mut self.target_prefetcher {
            prefetcher.prefetch_pages(&rows.batch, rows.next_row_index);
        }
        let (values, null_flags) = rows.batch.get_row(rows.next_row_index, column_count);
        rows.next_row_index += 1;
        // SAFETY: The caller guarantees the slot.
        unsafe {
            // Without a projection, the parent node gets this slot and can materialize it.
            if u32::from((*slot).tts_flags) & pg_sys::TTS_FLAG_SHOULDFREE != 0 {
                pg_sys::ExecClearTuple(slot);
            }
            let column_count = (*(*slot).tts_tupleDescriptor).natts as usize;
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
