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

/// The rows of a batch as datums. Decoding a column at a time keeps the loops short.
#[derive(Default)]
pub struct DecodedBatch {
    /// Pass-by-reference datums point into this or into `aligned_copies`.
    batch: ResultBatch,
    aligned_copies: Vec<Vec<u64>>,
    /// In row-major order, like `null_flags`.
    values: Vec<Datum>,
    null_flags: Vec<bool>,
}

impl DecodedBatch {
    /// Replaces the rows, which invalidates their datums.
    pub fn decode(
        &mut self,
        batch: ResultBatch,
        layouts: &[OutputLayout],
    ) -> Result<(), MalformedBatch> {
        let row_count = batch.row_count;
        self.batch = ResultBatch::default();
        let has_rows = |(column, layout): (&DatumColumn, &OutputLayout)| match layout.is_by_value {
            true => column.data.len() / size_of::<i64>() == row_count,
            false => column.end_offsets.len() == row_count,
        };
        if batch.columns.len() < layouts.len() || !batch.columns.iter().zip(layouts).all(has_rows) {
            return Err(MalformedBatch);
        }
        self.values.resize(row_count * layouts.len(), Datum::null());
        self.null_flags.clear();
        self.null_flags.resize(row_count * layouts.len(), false);
        self.aligned_copies.resize(layouts.len(), Vec::new());
        for (index, (column, layout)) in batch.columns.iter().zip(layouts).enumerate() {
            let null_flags = self
                .null_flags
                .iter_mut()
                .skip(index)
                .step_by(layouts.len());
            (null_flags.zip(&column.null_flags)).for_each(|(target, &flag)| *target = flag == 1);
            let values = self.values.iter_mut().skip(index).step_by(layouts.len());
            if layout.is_by_value {
                (values.zip(column.data.as_chunks().0))
                    .for_each(|(target, &word)| *target = i64::from_le_bytes(word).into());
            } else {
                decode_references(
                    column,
                    layout.length,
                    values,
                    &mut self.aligned_copies[index],
                )?;
            }
        }
        self.batch = batch;
        Ok(())
    }

    pub fn get_row_count(&self) -> usize {
        self.batch.row_count
    }

    /// Returns the values and the null flags of a row with `column_count` columns.
    pub fn get_row(&self, row_index: usize, column_count: usize) -> (&[Datum], &[bool]) {
        let range = row_index * column_count..(row_index + 1) * column_count;
        (&self.values[range.clone()], &self.null_flags[range])
    }
}

/// Points each of `values` to its bytes in `column`, or to a copy if PostgreSQL needs a stricter
/// alignment.
fn decode_references<'a>(
    column: &DatumColumn,
    type_length: i16,
    values: impl Iterator<Item = &'a mut Datum>,
    copies: &mut Vec<u64>,
) -> Result<(), MalformedBatch> {
    // Each copy is padded by less than one word.
    copies.resize(
        column.data.len() / size_of::<u64>() + column.end_offsets.len(),
        0,
    );
    let (mut free_words, mut start_offset) = (&mut copies[..], 0);
    for (index, (value, &end_offset)) in values.zip(&column.end_offsets).enumerate() {
        let bytes = (column.data.get(start_offset..end_offset as usize)).ok_or(MalformedBatch)?;
        start_offset = end_offset as usize;
        if column.null_flags.get(index) == Some(&1) {
            *value = Datum::null();
        } else if !has_length(bytes, type_length) {
            return Err(MalformedBatch);
        } else if is_aligned(bytes, type_length) {
            *value = bytes.as_ptr().into();
        } else {
            let words = free_words.split_off_mut(..bytes.len().div_ceil(size_of::<u64>()));
            let copy = words.ok_or(MalformedBatch)?.as_mut_ptr().cast::<u8>();
            // SAFETY: The words are at least as long as `bytes`.
            unsafe { copy.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
            *value = copy.into();
        }
    }
    Ok(())
}

/// Returns whether PostgreSQL reads only `bytes` for a datum of a type with `type_length`.
fn has_length(bytes: &[u8], type_length: i16) -> bool {
    const EXTERNAL_HEADER: u8 = 1;
    const ON_DISK_TAG: u8 = pg_sys::vartag_external::VARTAG_ONDISK as u8;
    match (type_length, bytes) {
        (-1, [EXTERNAL_HEADER, tag, pointer @ ..]) => {
            // Scan nodes append the value's location.
            *tag == ON_DISK_TAG && pointer.len() >= size_of::<pg_sys::varatt_external>()
        }
        (-1, [header, ..]) if header & 1 == 1 => usize::from(header >> 1) == bytes.len(),
        (-1, _) => (bytes.first_chunk())
            .is_some_and(|&header| (u32::from_le_bytes(header) >> 2) as usize == bytes.len()),
        (-2, _) => bytes.last() == Some(&0),
        _ => bytes.len() == type_length as usize,
    }
}

/// PostgreSQL finds the elements of an array or a range by aligning their addresses.
fn is_aligned(bytes: &[u8], type_length: i16) -> bool {
    (type_length == -1 && bytes[0] & 1 == 1)
        || bytes.as_ptr().addr().is_multiple_of(align_of::<u64>())
}
