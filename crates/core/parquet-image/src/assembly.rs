//! Arranges the chunks of a Parquet file by column, and builds its [summary](crate::summary).
//!
//! Parquet leaves the order of chunks free. With those of a column together, a scan sends one request
//! for it instead of one for each row group. See `journal/image-ranges.md`.

use std::borrow::Borrow;

use bytes::Bytes;
use lakeshared_types::TableDescriptor;
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};

use crate::codec::Codec;
use crate::columns::ChunkPage;
use crate::error::{Result, report_invalid};
use crate::overflow::parse_overflow;
use crate::page_index::list_chunk_pages;
use crate::plain::PlainColumn;
use crate::row_index::LiveRows;
use crate::schema::Hidden;
use crate::sections::SectionWriter;
use crate::statistics::StatisticsBuilder;
use crate::summary::{Header, SUMMARY_VERSION, StoredColumn};
use crate::{ImageMetadata, ImagePart, RowGroupSummary};

pub(crate) struct ImageAssembler {
    row_groups: Vec<RowGroupSummary>,
    row_index: SectionWriter,
    /// For each attribute, also whether it has overflow values.
    attributes: Vec<(StatisticsBuilder, bool)>,
}

pub(crate) struct AssembledImage {
    /// The file up to the end of its last column.
    pub(crate) content: Vec<u8>,
    /// With the positions in `content`.
    pub(crate) row_groups: Vec<RowGroupMetaData>,
    pub(crate) summary: Bytes,
}

impl ImageAssembler {
    pub(crate) fn new(descriptor: &TableDescriptor) -> ImageAssembler {
        let columns = descriptor.columns.iter().enumerate();
        ImageAssembler {
            row_groups: Vec::new(),
            row_index: SectionWriter::default(),
            attributes: Vec::from_iter(
                columns.map(|(index, column)| (StatisticsBuilder::new(index, column), false)),
            ),
        }
    }

    /// `read_column` returns the row group's values of a column of the file.
    pub(crate) fn add_row_group<T: Borrow<PlainColumn>>(
        &mut self,
        read_column: impl Fn(usize) -> Result<T>,
    ) -> Result<()> {
        let attribute_count = self.attributes.len();
        let read_hidden = |column: Hidden| read_column(attribute_count + column as usize);
        let columns = LiveRows::COLUMNS.into_iter().map(read_hidden);
        let columns: Vec<T> = columns.collect::<Result<_>>()?;
        let live_rows = LiveRows::from_columns(std::array::from_fn(|index| {
            columns[index].borrow().words.as_slice()
        }));
        let overflow = parse_overflow(read_hidden(Hidden::Overflow)?.borrow(), attribute_count)?;
        for (index, (statistics, has_overflow)) in self.attributes.iter_mut().enumerate() {
            lakeshared_types::yield_expired_slice();
            statistics.add_row_group(read_column(index)?.borrow(), &overflow[index], &live_rows);
            *has_overflow |= !overflow[index].is_empty();
        }
        let blocks = &columns[1].borrow().words;
        let list_counts = || live_rows.list_ranges().map(|(_, count)| count);
        self.row_groups.push(RowGroupSummary {
            row_count: live_rows.list_ranges().map(|(rows, _)| rows.len()).sum(),
            stored_row_count: blocks.len(),
            blocks: blocks[0] as u32..=blocks[blocks.len() - 1] as u32,
            attribute_counts: list_counts().min().unwrap_or(0)..=list_counts().max().unwrap_or(0),
        });
        self.row_index.add_section(&live_rows.encode_runs());
        Ok(())
    }

    /// `source` is a file of `format_version` with the added row groups, in any order of chunks.
    pub(crate) fn assemble_image(
        self,
        source: &Bytes,
        mut row_groups: Vec<RowGroupMetaData>,
        metadata: &ImageMetadata,
        format_version: u32,
    ) -> Result<AssembledImage> {
        let mut content = Vec::with_capacity(source.len() + source.len() / 8);
        content.extend(b"PAR1");
        let row_index_part = append_part(&mut content, self.row_index)?;
        let attribute_count = self.attributes.len();
        let mut parts = Vec::new();
        for index in 0..=attribute_count + Hidden::Page as usize {
            let mut part = SectionWriter::default();
            for row_group in &mut row_groups {
                let chunk = &mut row_group.columns_mut()[index];
                *chunk = move_chunk(source, chunk, content.len(), &mut part)?;
            }
            parts.push(append_part(&mut content, part)?);
        }
        let mut summary = SectionWriter::default();
        let descriptor = &metadata.descriptor;
        summary.add_section(&Header {
            summary_version: SUMMARY_VERSION,
            format_version,
            malformed_block: (metadata.malformed_block).map(|block| (descriptor.relation, block)),
            row_groups: self.row_groups,
            row_index_part,
            overflow_part: parts[attribute_count + Hidden::Overflow as usize],
        });
        for (index, (statistics, has_overflow)) in self.attributes.into_iter().enumerate() {
            let sizes = (row_groups.iter()).map(|rows| rows.column(index).uncompressed_size());
            summary.add_section(&StoredColumn {
                layout: descriptor.columns[index].layout,
                codec: Codec::select(&descriptor.columns[index]),
                part: parts[index],
                uncompressed_bytes: (sizes.fold(0, i64::saturating_add).try_into())
                    .unwrap_or(u32::MAX),
                has_overflow,
                statistics: statistics.finish_statistics(),
            });
        }
        let set_offset = |row_group: RowGroupMetaData| {
            let offset = row_group.column(0).byte_range().0 as i64;
            Ok(row_group.into_builder().set_file_offset(offset).build()?)
        };
        Ok(AssembledImage {
            content,
            row_groups: row_groups
                .into_iter()
                .map(set_offset)
                .collect::<Result<_>>()?,
            summary: summary.finish_content().into(),
        })
    }
}

/// Appends the chunk and a section that lists its pages to `part`, which will start at `part_offset`.
fn move_chunk(
    source: &Bytes,
    chunk: &ColumnChunkMetaData,
    part_offset: usize,
    part: &mut SectionWriter,
) -> Result<ColumnChunkMetaData> {
    let (start, byte_count) = chunk.byte_range();
    let content = source.get(start as usize..(start + byte_count) as usize);
    let content = content.ok_or_else(|| report_invalid("a column chunk lies outside the file"))?;
    let (chunk_offset, mut previous_end) = (part.content.len(), 0);
    let mut pages = Vec::new();
    for (kind, value_count, payload) in list_chunk_pages(source, chunk)? {
        let payload_offset = payload.start - start as usize + chunk_offset;
        pages.push(ChunkPage {
            kind,
            value_count,
            gap_bytes: (payload_offset - previous_end) as u32,
            byte_count: payload.len() as u32,
        });
        previous_end = payload_offset + payload.len();
    }
    part.content.extend_from_slice(content);
    part.add_section(&pages);
    let move_offset = |offset: i64| offset - start as i64 + (part_offset + chunk_offset) as i64;
    let builder = (chunk.clone().into_builder())
        .set_data_page_offset(move_offset(chunk.data_page_offset()))
        .set_dictionary_page_offset(chunk.dictionary_page_offset().map(move_offset));
    Ok(builder.build()?)
}

fn append_part(file: &mut Vec<u8>, part: SectionWriter) -> Result<ImagePart> {
    let (offset, content) = (file.len() as u64, part.finish_content());
    file.extend_from_slice(&content);
    Ok(ImagePart {
        offset,
        byte_count: content.len().try_into().map_err(report_invalid)?,
        checksum: crc_fast::crc32_iscsi(&content),
    })
}
