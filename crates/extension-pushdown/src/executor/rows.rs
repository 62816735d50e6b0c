//! Conversion of result batches to PostgreSQL datums.

use lakeshared_plan::{DatumColumn, ResultBatch};
use pgrx::pg_sys::{self, Datum};

/// The batch does not have the columns of the plan.
pub struct MalformedBatch;

/// The storage of a column of the scan tuple.
#[derive(Clone, Copy)]
pub struct OutputLayout {
    pub is_by_value: bool,
    pub length: i16,
}

/// One row of a batch.
pub struct Row<'a> {
    pub batch: &'a ResultBatch,
    pub index: usize,
}

impl Row<'_> {
    /// Returns `None` for NULL. A pass-by-reference result is in the batch or the current memory context.
    pub fn read_column(
        &self,
        index: usize,
        layout: OutputLayout,
    ) -> Result<Option<Datum>, MalformedBatch> {
        let column = self.batch.columns.get(index).ok_or(MalformedBatch)?;
        if column.null_flags.get(self.index) == Some(&1) {
            return Ok(None);
        }
        let datum = if layout.is_by_value {
            let word = column.data.as_chunks().0.get(self.index);
            word.map(|&word| Datum::from(i64::from_le_bytes(word)))
        } else {
            let bytes = get_bytes(column, self.index);
            bytes
                .filter(|bytes| has_length(bytes, layout.length))
                .map(|bytes| align_datum(bytes, layout.length))
        };
        datum.map(Some).ok_or(MalformedBatch)
    }
}

fn get_bytes(column: &DatumColumn, index: usize) -> Option<&[u8]> {
    let end_offset = *column.end_offsets.get(index)?;
    let start_offset = index
        .checked_sub(1)
        .map_or(0, |previous| column.end_offsets[previous]);
    column.data.get(start_offset as usize..end_offset as usize)
}

/// Returns whether PostgreSQL reads exactly `bytes` as a datum of a type with `type_length`.
fn has_length(bytes: &[u8], type_length: i16) -> bool {
    const EXTERNAL_HEADER: u8 = 1;
    const ON_DISK_TAG: u8 = pg_sys::vartag_external::VARTAG_ONDISK as u8;
    match (type_length, bytes) {
        (-1, [EXTERNAL_HEADER, tag, pointer @ ..]) => {
            *tag == ON_DISK_TAG && pointer.len() == size_of::<pg_sys::varatt_external>()
        }
        (-1, [header, ..]) if header & 1 == 1 => usize::from(header >> 1) == bytes.len(),
        (-1, _) => (bytes.first_chunk())
            .is_some_and(|&header| (u32::from_le_bytes(header) >> 2) as usize == bytes.len()),
        (-2, _) => bytes.last() == Some(&0),
        _ => bytes.len() == type_length as usize,
    }
}

/// Returns a pointer to `bytes`, or to a copy if PostgreSQL needs a stricter alignment.
fn align_datum(bytes: &[u8], type_length: i16) -> Datum {
    let alignment = match type_length {
        -1 if bytes[0] & 1 == 1 => 1,
        -1 => align_of::<u32>(),
        _ => align_of::<u64>(),
    };
    if bytes.as_ptr().addr().is_multiple_of(alignment) {
        return bytes.as_ptr().into();
    }
    // SAFETY: The allocation has the length of `bytes`.
    unsafe {
        let copy = pg_sys::palloc(bytes.len()).cast::<u8>();
        copy.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len());
        copy.into()
    }
}
