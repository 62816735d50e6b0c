//! One column of an image in the encoding of [`Column::to_packed_bytes`], which replaces its Parquet
//! bytes on the local disk.

use std::sync::Arc;

use bytes::Bytes;
use lakeshared_columnar::Column;
use lakeshared_parquet_image::{ImageError, ImagePart, ImageSummary};
use lakeshared_types::TableDescriptor;

use super::disk_cache::PartKey;

/// Reading four bytes from a disk takes about as long as decoding one value from Parquet.
const MAX_GROWTH_BYTES_PER_ROW: usize = 4;

pub struct PackedColumn {
    pub key: PartKey,
    /// The inputs of `pack_parts`.
    pub source_parts: Vec<ImagePart>,
    /// The one of `source_parts` that no other column needs.
    pub value_part: ImagePart,
    summary: Arc<ImageSummary>,
    descriptor: Arc<TableDescriptor>,
    index: usize,
}

impl PackedColumn {
    /// Returns `None` for a hidden column, and for one that only zstd makes small, such as long text.
    pub fn describe_column(
        object_name: &str,
        summary: &Arc<ImageSummary>,
        descriptor: &Arc<TableDescriptor>,
        index: usize,
    ) -> Option<PackedColumn> {
        let attribute = descriptor.columns.get(index)?;
        let column = summary.open_column(index, attribute).ok()?;
        let value_part = column.get_value_part()?;
        let max_bytes = value_part.byte_count as usize * 3 / 2
            + summary.count_rows() * MAX_GROWTH_BYTES_PER_ROW;
        // The decoded values depend on the attribute's type and missing value.
        let variant = postcard::to_stdvec(&(Column::PACKING_VERSION, attribute)).ok()?;
        (column.get_uncompressed_size() <= max_bytes).then(|| PackedColumn {
            key: PartKey::for_variant(object_name, &value_part, &variant),
            source_parts: column.list_parts().collect(),
            value_part,
            summary: summary.clone(),
            descriptor: descriptor.clone(),
            index,
        })
    }

    /// Returns a list with each row group's bytes, followed by a checksum.
    pub fn pack_parts(&self, contents: &[Bytes]) -> Result<Bytes, ImageError> {
        let column =
            (self.summary).open_column(self.index, &self.descriptor.columns[self.index])?;
        let mut row_groups = vec![Bytes::new(); self.summary.get_row_groups().len()];
        for index in super::list_live_row_groups(&self.summary) {
            row_groups[index] = column
                .decode_row_group(index, contents)?
                .to_packed_bytes()
                .into();
        }
        let mut content = postcard::to_stdvec(&row_groups).expect("bytes are serializable");
        content.extend(self.compute_checksum(&content));
        content.shrink_to_fit();
        Ok(content.into())
    }

    /// Tells whether `content` is an undamaged result of `pack_parts`.
    pub fn matches_content(&self, content: &[u8]) -> bool {
        (content.split_last_chunk())
            .is_some_and(|(content, &checksum)| self.compute_checksum(content) == checksum)
    }

    /// It covers the key, so another column's content does not match.
    fn compute_checksum(&self, content: &[u8]) -> [u8; 4] {
        crc32c::crc32c_append(crc_fast::crc32_iscsi(content), &self.key.to_bytes()).to_le_bytes()
    }
}

/// `content` is a result of [`PackedColumn::pack_parts`].
pub fn unpack_row_group(content: &[u8], row_group: usize) -> Option<Column> {
    let row_groups: Vec<&[u8]> = postcard::from_bytes(content).ok()?;
    Column::from_packed_bytes(row_groups.get(row_group)?)
}
