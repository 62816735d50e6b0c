//! The `_ls_overflow` column: the stored bytes of values that their typed column does not reproduce.
//!
//! A row's value is a sequence of column index (`u16`), length (`u16`) and bytes, by column index.

use lakeshared_pgformat::ByteReader;

use crate::error::{Result, report_invalid};
use crate::plain::PlainColumn;

/// A row index and the attribute's stored bytes.
pub type OverflowValue = (u32, Vec<u8>);

pub fn append_overflow(output: &mut Vec<u8>, column_index: usize, attribute: &[u8]) {
    output.extend((column_index as u16).to_le_bytes());
    output.extend((attribute.len() as u16).to_le_bytes());
    output.extend_from_slice(attribute);
}

/// Returns each of `column_count` columns' values in row order.
pub fn parse_overflow(
    overflow: &PlainColumn,
    column_count: usize,
) -> Result<Vec<Vec<OverflowValue>>> {
    let mut columns = vec![Vec::new(); column_count];
    visit_overflow(overflow, column_count, |row, index, attribute| {
        columns[index].push((row, attribute.to_vec()));
    })?;
    Ok(columns)
}

/// Calls `visit` with each value's row, column index and bytes, in row order.
pub fn visit_overflow(
    overflow: &PlainColumn,
    column_count: usize,
    mut visit: impl FnMut(u32, usize, &[u8]),
) -> Result<()> {
    if overflow.get_byte_count() == 0 {
        return Ok(());
    }
    for row in 0..overflow.is_null.len() {
        let mut reader = ByteReader::new(overflow.get_bytes(row));
        let mut min_index = 0;
        while !reader.is_empty() {
            let index = usize::from(reader.read_u16()?);
            let length = usize::from(reader.read_u16()?);
            if !(min_index..column_count).contains(&index) {
                return Err(report_invalid(format!(
                    "row {row} overflows column {index}"
                )));
            }
            visit(row as u32, index, reader.read_bytes(length)?);
            min_index = index + 1;
        }
    }
    Ok(())
}
