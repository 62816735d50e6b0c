//! What a manifest stores about an image, so that a scan can skip it, or fetch its columns in one
//! round trip without the footer.
//!
//! The [sections](crate::sections) are a [`Header`] and then one [`StoredColumn`] for each attribute.

use std::ops::RangeInclusive;
use std::rc::Rc;

use bytes::Bytes;
use lakeshared_columnar::MAX_SEGMENT_ROW_COUNT;
use lakeshared_pgformat::varlena::is_external;
use lakeshared_types::{BlockNumber, ColumnDescriptor, ColumnLayout, Datum, RelationId};
use serde::{Deserialize, Serialize};

use crate::codec::Codec;
use crate::error::{Result, report_invalid};
use crate::row_index::LiveRows;
use crate::sections::{find_section, read_section};
use crate::statistics::StoredStatistics;
use crate::{ColumnStatistics, ImageColumn, ImagePart, KeyKind, KeyRange, RowVersion};

pub(crate) const SUMMARY_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
pub(crate) struct Header {
    pub(crate) summary_version: u32,
    /// That of the file.
    pub(crate) format_version: u32,
    /// See [`crate::ImageMetadata::malformed_block`].
    pub(crate) malformed_block: Option<(RelationId, BlockNumber)>,
    pub(crate) row_groups: Vec<RowGroupSummary>,
    /// It has one section for each row group.
    pub(crate) row_index_part: ImagePart,
    pub(crate) overflow_part: ImagePart,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowGroupSummary {
    /// The live rows: those that are visible, or whose insertion is in progress.
    pub row_count: usize,
    /// Includes the dead rows.
    pub(crate) stored_row_count: usize,
    /// Of the live rows.
    pub attribute_counts: RangeInclusive<u16>,
    pub blocks: RangeInclusive<BlockNumber>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredColumn {
    pub(crate) layout: ColumnLayout,
    pub(crate) codec: Codec,
    /// The column's chunks, with one section of [`crate::columns::ChunkPage`]s for each.
    pub(crate) part: ImagePart,
    pub(crate) uncompressed_bytes: u32,
    /// Whether `_ls_overflow` has values of the attribute.
    pub(crate) has_overflow: bool,
    pub(crate) statistics: StoredStatistics,
}

pub struct ImageSummary {
    pub(crate) header: Header,
    content: Bytes,
}

impl ImageSummary {
    /// `content` is [`crate::EncodedImage::summary`]. It fails for an image that yields no rows.
    pub fn parse(content: Bytes) -> Result<ImageSummary> {
        let version: u32 = read_section(&content, 0)?;
        if version != SUMMARY_VERSION {
            return Err(report_invalid(format!(
                "its summary has version {version}, but this release reads {SUMMARY_VERSION}"
            )));
        }
        let header: Header = read_section(&content, 0)?;
        if let Some((relation, block)) = header.malformed_block {
            return Err(report_invalid(format!(
                "block {block} of {relation} is corrupt or does not match the table's descriptor"
            )));
        }
        let is_valid = |rows: &RowGroupSummary| {
            (rows.row_count..=MAX_SEGMENT_ROW_COUNT).contains(&rows.stored_row_count)
        };
        match header.row_groups.iter().all(is_valid) {
            true => Ok(ImageSummary { header, content }),
            false => Err(report_invalid("its summary has an invalid row count")),
        }
    }

    /// Row groups are in block order.
    pub fn get_row_groups(&self) -> &[RowGroupSummary] {
        &self.header.row_groups
    }

    pub fn count_rows(&self) -> usize {
        self.get_row_groups()
            .iter()
            .map(|rows| rows.row_count)
            .sum()
    }

    pub fn get_row_index_part(&self) -> ImagePart {
        self.header.row_index_part
    }

    /// Returns the live rows in address order. `row_index` is the verified content of
    /// [`Self::get_row_index_part`].
    pub fn decode_rows(&self, row_group: usize, row_index: &[u8]) -> Result<Vec<RowVersion>> {
        let mut rows = Vec::with_capacity(self.header.row_groups[row_group].row_count);
        let live_rows = self.decode_live_rows(row_group, row_index)?;
        live_rows.list_rows().for_each(|(_, row)| rows.push(row));
        Ok(rows)
    }

    /// Like `decode_rows`, but returns only the first of the rows that differ in nothing but their
    /// consecutive offsets, with their number.
    pub fn decode_runs(
        &self,
        row_group: usize,
        row_index: &[u8],
    ) -> Result<Vec<(RowVersion, u16)>> {
        Ok(Vec::from_iter(
            self.decode_live_rows(row_group, row_index)?.list_runs(),
        ))
    }

    pub(crate) fn decode_live_rows(
        &self,
        row_group: usize,
        row_index: &[u8],
    ) -> Result<Rc<LiveRows>> {
        let content = read_section(row_index, row_group)?;
        LiveRows::decode_cached(content, &self.header.row_groups[row_group])
    }

    /// Returns the attribute at `index` (`attnum - 1`). `descriptor` can differ from the image's, and
    /// rows without the attribute get its `missing_value`.
    pub fn open_column<'a>(
        &'a self,
        index: usize,
        descriptor: &'a ColumnDescriptor,
    ) -> Result<ImageColumn<'a>> {
        Ok(ImageColumn {
            summary: self,
            index,
            descriptor,
            stored: find_section(&self.content, index + 1)?,
        })
    }

    /// Returns every part that a scan can need, in file order.
    pub fn list_parts(&self) -> Result<Vec<ImagePart>> {
        let mut parts = vec![self.header.row_index_part];
        while let Some(column) = find_section::<StoredColumn>(&self.content, parts.len())? {
            parts.push(column.part);
        }
        parts.push(self.header.overflow_part);
        Ok(parts)
    }
}

impl ImageColumn<'_> {
    /// With `row_group`, the keys are narrowed to it, but `null_count` is still the image's.
    pub fn get_statistics(&self, row_group: Option<usize>) -> ColumnStatistics {
        let kind = KeyKind::select(self.descriptor);
        let (mut null_count, missing_count, mut keys) = match &self.stored {
            None => (0, self.summary.count_rows(), KeyRange::EMPTY),
            Some(StoredColumn {
                layout, statistics, ..
            }) => {
                if (*layout, statistics.kind) != (self.descriptor.layout, kind) {
                    let (null_count, keys) = (self.summary.count_rows(), KeyRange::FULL);
                    return ColumnStatistics { null_count, keys };
                }
                let keys = statistics.get_keys(row_group);
                (statistics.null_count, statistics.missing_count, keys)
            }
        };
        match &self.descriptor.missing_value {
            _ if missing_count == 0 => {}
            Datum::Null => null_count = null_count.saturating_add(missing_count),
            value => {
                keys.extend_range(kind.map_or(KeyRange::FULL, |kind| kind.locate_datum(value)))
            }
        }
        ColumnStatistics { null_count, keys }
    }

    pub fn may_have_external_datums(&self) -> bool {
        let has_pointers = |stored: &StoredColumn| stored.statistics.has_external_datums;
        let has_external_default =
            matches!(&self.descriptor.missing_value, Datum::Bytes(value) if is_external(value));
        self.descriptor.layout.length == -1
            && (has_external_default || self.stored.as_ref().is_some_and(has_pointers))
    }

    /// Returns the size of all of the column's chunks before compression.
    pub fn get_uncompressed_size(&self) -> usize {
        (self.stored.as_ref()).map_or(0, |stored| stored.uncompressed_bytes as usize)
    }
}
