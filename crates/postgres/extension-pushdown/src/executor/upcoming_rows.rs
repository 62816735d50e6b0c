//! Predicts the index lookups of a function that runs for each row of a scan.
//!
//! If a lookup's key equals a column of the scan's current row, the next calls probably look up that
//! column of the next rows. A wrong prediction only wastes page reads.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use lakeshared_extension_pages::read::LookupKey;
use pgrx::FromDatum;
use pgrx::pg_sys::{self, Datum, Oid};

use super::rows::DecodedBatch;

const MIN_WINDOW_ROW_COUNT: usize = 2;
const MAX_WINDOW_ROW_COUNT: usize = 256;

/// The predictions for one index.
#[derive(Default)]
struct Window {
    end_row_index: usize,
    row_count: usize,
    lookup_count: usize,
}

/// A scan's position in its current batch.
#[derive(Default)]
pub struct UpcomingRows {
    pub batch: DecodedBatch,
    pub next_row_index: usize,
    type_oids: Vec<Oid>,
    windows: BTreeMap<u32, Window>,
}

thread_local! {
    static OPEN_SCANS: RefCell<Vec<Weak<RefCell<UpcomingRows>>>> = const { RefCell::new(Vec::new()) };
}

/// Returns the keys that later lookups in the same index will probably have, without those that were
/// returned before. They are valid until the scan returns another row.
pub fn predict_lookup_keys(key: LookupKey) -> Vec<Datum> {
    let scans = OPEN_SCANS
        .with_borrow(|scans| Vec::from_iter(scans.iter().rev().filter_map(Weak::upgrade)));
    (scans
        .iter()
        .find_map(|rows| rows.try_borrow_mut().ok()?.predict_keys(key)))
    .unwrap_or_default()
}

/// Returns whether each datum of `column_type` is also one of `key_type`.
fn is_key_type(column_type: Oid, key_type: Oid) -> bool {
    use pg_sys::{DATEOID, INT2OID, INT4OID, INT8OID, TEXTOID, UUIDOID, VARCHAROID};
    matches!(
        (column_type, key_type),
        (INT2OID | INT4OID, INT4OID)
            | (INT2OID | INT4OID | INT8OID, INT8OID)
            | (DATEOID, DATEOID)
            | (UUIDOID, UUIDOID)
            | (TEXTOID | VARCHAROID, TEXTOID)
    )
}

impl UpcomingRows {
    /// `type_oids` are the base types of the scan's columns.
    pub fn register_scan(type_oids: Vec<Oid>) -> Rc<RefCell<UpcomingRows>> {
        let rows = Rc::new(RefCell::new(UpcomingRows {
            type_oids,
            ..UpcomingRows::default()
        }));
        OPEN_SCANS.with_borrow_mut(|scans| {
            scans.retain(|scan| scan.strong_count() > 0);
            scans.push(Rc::downgrade(&rows));
        });
        rows
    }

    pub fn start_at_row(&mut self, row_index: usize) {
        self.next_row_index = row_index;
        self.windows
            .values_mut()
            .for_each(|window| window.end_row_index = 0);
    }

    /// Returns `None` for NULL, and for a value in a TOAST table.
    fn get_inline_value(&self, row_index: usize, column_index: usize) -> Option<Datum> {
        let (values, null_flags) = self.batch.get_row(row_index, self.type_oids.len());
        let is_text = is_key_type(self.type_oids[column_index], pg_sys::TEXTOID);
        // SAFETY: A text datum that is not NULL points to a varlena.
        (!null_flags[column_index])
            .then_some(values[column_index])
            .filter(|value| !is_text || unsafe { !pgrx::varatt_is_1b_e(value.cast_mut_ptr()) })
    }

    /// The window doubles while at least half of its rows have a lookup.
    fn predict_keys(&mut self, key: LookupKey) -> Option<Vec<Datum>> {
        let row_index = self
            .next_row_index
            .checked_sub(1)
            .filter(|&index| index < self.batch.get_row_count())?;
        let has_key = |value: Datum| match key.type_oid {
            // SAFETY: Both datums have the key's type.
            pg_sys::UUIDOID => unsafe {
                *value.cast_mut_ptr::<[u8; 16]>() == *key.value.cast_mut_ptr::<[u8; 16]>()
            },
            // SAFETY: Both datums are varlenas.
            pg_sys::TEXTOID => unsafe {
                <&[u8]>::from_datum(value, false) == <&[u8]>::from_datum(key.value, false)
            },
            _ => value == key.value,
        };
        let column_index = (0..self.type_oids.len()).find(|&index| {
            is_key_type(self.type_oids[index], key.type_oid)
                && self.get_inline_value(row_index, index).is_some_and(has_key)
        })?;
        let window = self.windows.entry(key.index_oid.to_u32()).or_default();
        window.lookup_count += 1;
        if self.next_row_index < window.end_row_index {
            return Some(Vec::new());
        }
        let row_count = if 2 * window.lookup_count >= window.row_count {
            2 * window.row_count
        } else {
            0
        };
        let row_count = row_count.clamp(MIN_WINDOW_ROW_COUNT, MAX_WINDOW_ROW_COUNT);
        let end_row_index = self
            .batch
            .get_row_count()
            .min(self.next_row_index + row_count);
        // The rows beyond the batch count as looked up.
        let lookup_count = self.next_row_index + row_count - end_row_index;
        *window = Window {
            end_row_index,
            row_count,
            lookup_count,
        };
        Some(
            (row_index..end_row_index)
                .filter_map(|index| self.get_inline_value(index, column_index))
                .collect(),
        )
    }
}
