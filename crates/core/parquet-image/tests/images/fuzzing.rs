//! Shared by the mutation tests and the fuzz target.

use lakeshared_parquet_image::ImageReader;

/// Returns whether all columns could be read.
pub fn read_all_columns(reader: &ImageReader) -> bool {
    (0..reader.get_row_group_count()).all(|index| {
        let mut columns = reader.get_metadata().descriptor.columns.iter().enumerate();
        reader.read_row_group(index).is_ok_and(|row_group| {
            columns.all(|(index, column)| row_group.read_column(index, column).is_ok())
        })
    })
}

/// Returns `file` up to the end of its footer, and the footer's length.
pub fn split_footer_length(file: &[u8]) -> Option<(&[u8], u32)> {
    let (content, footer_length) = file.strip_suffix(b"PAR1")?.split_last_chunk()?;
    Some((content, u32::from_le_bytes(*footer_length)))
}

/// Reverses [`split_footer_length`], and recomputes the checksum.
pub fn finish_file(content: &[u8], footer_length: u32) -> Option<Vec<u8>> {
    let checksum_offset = content.len().checked_sub(footer_length as usize + 4)?;
    let mut file = [content, &footer_length.to_le_bytes(), b"PAR1"].concat();
    let (data, remainder) = file.split_at_mut(checksum_offset);
    let (checksum, footer) = remainder.split_at_mut(4);
    checksum.copy_from_slice(&crc32c::crc32c_append(crc32c::crc32c(data), footer).to_le_bytes());
    Some(file)
}
