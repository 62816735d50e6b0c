//! Shared by the mutation tests and the fuzz target.

use lakeshared_columnar::Column;
use lakeshared_parquet_image::{ImageError, ImagePart, ImageReader, ImageSummary, SummarizedImage};
use lakeshared_types::ColumnDescriptor;

/// Returns one column for each row group.
pub fn decode_column(
    image: &SummarizedImage,
    index: usize,
    descriptor: &ColumnDescriptor,
) -> Result<Vec<Column>, ImageError> {
    let column = image.summary.open_column(index, descriptor)?;
    let contents = column.list_parts().map(|part| image.read_part(&part));
    let contents: Vec<_> = contents.collect::<Result<_, _>>()?;
    (0..image.summary.get_row_groups().len())
        .map(|row_group| column.decode_row_group(row_group, &contents))
        .collect()
}

/// Returns whether all rows and columns could be read.
pub fn read_all_columns(reader: &ImageReader) -> bool {
    let mut columns = reader.get_metadata().descriptor.columns.iter().enumerate();
    reader.summarize_image().is_ok_and(|image| {
        image.read_rows().is_ok()
            && columns.all(|(index, column)| decode_column(&image, index, column).is_ok())
    })
}

/// Decodes the first row group from parts of `content` whose checksums are not verified.
pub fn decode_unverified_parts(
    columns: &[ColumnDescriptor],
    summary: Vec<u8>,
    content: &[u8],
) -> Result<(), ImageError> {
    let summary = ImageSummary::parse(summary.into())?;
    let get_part = |part: ImagePart| {
        let range = part.get_range();
        let content = content.get(range.start as usize..range.end as usize);
        content.unwrap_or_default().to_vec()
    };
    if summary.get_row_groups().is_empty() {
        return Ok(());
    }
    for (index, descriptor) in columns.iter().enumerate() {
        let column = summary.open_column(index, descriptor)?;
        column.get_statistics(Some(0));
        let contents = column.list_parts().map(|part| get_part(part).into());
        column.decode_row_group(0, &Vec::from_iter(contents))?;
    }
    (summary.decode_rows(0, &get_part(summary.get_row_index_part()))).map(drop)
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
