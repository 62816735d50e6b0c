//! Conversion of heap pages to Parquet.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

use bytes::Bytes;
use lakeshared_pgformat::page::{LinePointerState, PageHeader, list_line_pointers};
use lakeshared_pgformat::tuple::{TUPLE_HEADER_SIZE, TupleBody, TupleHeader, TupleId};
use lakeshared_pgformat::varlena::Varlena;
use lakeshared_types::{
    BlockNumber, ColumnDescriptor, ColumnLayout, Datum, Lsn, PAGE_SIZE, Page, TableDescriptor, Xid,
};

use crate::codec::Codec;
use crate::decoder::visit_pages;
use crate::error::{Result, report_invalid};
use crate::file::{FORMAT_VERSION, FileReader, FileWriter, WideImageLock};
use crate::layout::{TupleSlot, encode_ctid, encode_page_layout, predict_position};
use crate::overflow::append_overflow;
use crate::page_index::HeapPage;
use crate::plain::PlainColumn;
use crate::schema::{FileColumn, Hidden, list_file_columns};
use crate::visibility::{Visibility, resolve_visibility};
use crate::{ImageError, ImageMetadata, TransactionResolver};

/// A row group ends with the page that reaches one of these limits. With that page, it still fits in
/// one of a scan node's segments of 65,536 rows.
const ROW_GROUP_ROW_COUNT: usize = 63_488;
const ROW_GROUP_BYTE_COUNT: usize = 32 << 20;
const EMPTY_VARLENA: &[u8] = &[0x03];
/// Bounds rows times columns. A value takes about 9 bytes until it is encoded, even if it is NULL.
const ROW_GROUP_VALUE_COUNT: usize = 1 << 23;
/// A Parquet page holds the rows of about this many heap pages. A read of one heap page decompresses
/// that much, and fewer make the file larger. See journal/storage-cache.md.
const HEAP_PAGES_PER_PARQUET_PAGE: usize = 16;

static ENCODING_LOCK: WideImageLock = WideImageLock::new();

/// Consecutive heap pages exactly at `lsn`. Pages can be all zero, and there can be none.
pub struct ImageSource<'a> {
    pub descriptor: &'a TableDescriptor,
    pub lsn: Lsn,
    pub first_block: BlockNumber,
    pub pages: &'a [Page],
}

pub struct EncodedImage {
    pub content: Bytes,
    /// The bytes of `content` that [`crate::PageIndex::parse`] takes.
    pub index_range: Range<usize>,
    /// For the manifest. [`crate::ImageSummary::parse`] takes it.
    pub summary: Bytes,
    /// The transactions in progress that inserted or deleted a row, without duplicates.
    pub pending_xids: Vec<Xid>,
}

/// Encodes the pages and verifies that they decode to the same bytes.
pub fn encode_image(
    source: &ImageSource<'_>,
    resolver: &dyn TransactionResolver,
) -> std::result::Result<EncodedImage, ImageError> {
    let _guard = ENCODING_LOCK.lock_if_wide(source.descriptor);
    // The first pass assumes that tuples are formed as PostgreSQL forms them. The second stores
    // the whole tuples of each page where that was false.
    let mut raw_blocks = HashSet::new();
    for _ in 0..2 {
        let image = Encoder::new(source, resolver, &raw_blocks).encode_pages()?;
        raw_blocks = find_differing_blocks(source, &image.content)?;
        if raw_blocks.is_empty() {
            return Ok(image);
        }
    }
    Err(report_invalid(format!(
        "blocks {raw_blocks:?} do not round-trip"
    )))
}

fn find_differing_blocks(
    source: &ImageSource<'_>,
    content: &Bytes,
) -> Result<HashSet<BlockNumber>> {
    let mut blocks = HashSet::new();
    visit_pages(&FileReader::open(content.clone())?, |block, page| {
        lakeshared_types::yield_expired_slice();
        if page.ok() != Some(&source.pages[(block - source.first_block) as usize]) {
            blocks.insert(block);
        }
        Ok(())
    })?;
    Ok(blocks)
}

struct Encoder<'a> {
    source: &'a ImageSource<'a>,
    resolver: &'a dyn TransactionResolver,
    raw_blocks: &'a HashSet<BlockNumber>,
    file_columns: Vec<FileColumn>,
    layouts: Vec<ColumnLayout>,
    missing_values: Vec<Option<Vec<u8>>>,
    /// The current row group, in the order of `file_columns`.
    columns: Vec<PlainColumn>,
    overflow: Vec<u8>,
    pending_xids: BTreeSet<u32>,
    malformed_block: Option<BlockNumber>,
}

/// The hidden values of one row.
#[derive(Default)]
struct HiddenValues<'a> {
    address: TupleId,
    header: TupleHeader,
    visibility: Visibility,
    position: usize,
    raw_tuple: &'a [u8],
    page_layout: &'a [u8],
}

impl<'a> Encoder<'a> {
    fn new(
        source: &'a ImageSource<'a>,
        resolver: &'a dyn TransactionResolver,
        raw_blocks: &'a HashSet<BlockNumber>,
    ) -> Encoder<'a> {
        let attributes = &source.descriptor.columns;
        let file_columns = list_file_columns(source.descriptor, FORMAT_VERSION);
        Encoder {
            source,
            resolver,
            raw_blocks,
            columns: create_columns(&file_columns),
            file_columns,
            layouts: attributes.iter().map(|column| column.layout).collect(),
            missing_values: attributes.iter().map(get_fill_value).collect(),
            overflow: Vec::new(),
            pending_xids: BTreeSet::new(),
            malformed_block: None,
        }
    }

    fn encode_pages(mut self) -> Result<EncodedImage> {
        let source = self.source;
        let line_pointers = source.pages.iter().flat_map(list_line_pointers);
        let tuples =
            line_pointers.filter(|(_, pointer)| pointer.get_state() == LinePointerState::Normal);
        let page_row_count =
            tuples.count() * HEAP_PAGES_PER_PARQUET_PAGE / source.pages.len().max(1);
        let mut writer = FileWriter::new(&self.file_columns, source.descriptor, page_row_count)?;
        let mut heap_pages = Vec::with_capacity(source.pages.len());
        for (index, page) in source.pages.iter().enumerate() {
            lakeshared_types::yield_expired_slice();
            let first_row = self.columns[0].is_null.len();
            self.add_page(source.first_block + index as u32, page)?;
            heap_pages.push(HeapPage::new(
                page,
                self.columns[0].is_null.len() - first_row,
            ));
            let byte_count: usize = self.columns.iter().map(PlainColumn::get_byte_count).sum();
            if self.columns[0].is_null.len() >= ROW_GROUP_ROW_COUNT
                || self.columns[0].is_null.len() * self.columns.len() >= ROW_GROUP_VALUE_COUNT
                || byte_count >= ROW_GROUP_BYTE_COUNT
                || index + 1 == source.pages.len()
            {
                let empty_columns = create_columns(&self.file_columns);
                writer.write_row_group(std::mem::replace(&mut self.columns, empty_columns))?;
            }
        }
        let metadata = ImageMetadata {
            descriptor: source.descriptor.clone(),
            lsn: source.lsn,
            first_block: source.first_block,
            block_count: source.pages.len() as u32,
            malformed_block: self.malformed_block,
        };
        let pending_xids = self.pending_xids.into_iter().map(Xid).collect();
        writer.finish_file(&metadata, heap_pages, pending_xids)
    }

    fn add_page(&mut self, block: BlockNumber, page: &Page) -> Result<()> {
        let tuples = self.list_tuples(block, page);
        let page_layout = encode_page_layout(page, &tuples);
        let mut page_layout = page_layout.as_slice();
        if tuples.is_empty() {
            let attribute_columns = &mut self.columns[..self.layouts.len()];
            attribute_columns
                .iter_mut()
                .for_each(PlainColumn::push_null);
            self.add_hidden_values(&HiddenValues {
                address: TupleId { block, offset: 0 },
                page_layout,
                ..HiddenValues::default()
            });
        }
        let is_raw_block = self.raw_blocks.contains(&block);
        let mut previous_position = PAGE_SIZE;
        for (offset, range) in tuples {
            let (position, tuple) = (range.start, &page[range]);
            let header = TupleHeader::read(tuple)?;
            let visibility = resolve_visibility(&header, self.resolver)?;
            let matches_descriptor = self.add_attributes(tuple);
            if !matches_descriptor && visibility.is_visible {
                self.malformed_block.get_or_insert(block);
            }
            let is_predicted = position == predict_position(previous_position, tuple.len());
            let is_raw = is_raw_block || !matches_descriptor;
            self.add_hidden_values(&HiddenValues {
                address: TupleId { block, offset },
                header,
                visibility,
                position: if is_predicted { 0 } else { position },
                raw_tuple: if is_raw { tuple } else { &[] },
                page_layout: std::mem::take(&mut page_layout),
            });
            previous_position = position;
        }
        Ok(())
    }

    /// What this leaves out stays in the page's residue.
    fn list_tuples(&mut self, block: BlockNumber, page: &Page) -> Vec<TupleSlot> {
        let header = PageHeader::read(page);
        if header.validate().is_err() {
            if !header.is_new() {
                self.malformed_block.get_or_insert(block);
            }
            return Vec::new();
        }
        let line_pointers = list_line_pointers(page);
        let mut tuples = Vec::with_capacity(line_pointers.len());
        for (offset, line_pointer) in line_pointers {
            if line_pointer.get_state() != LinePointerState::Normal {
                continue;
            }
            match line_pointer.get_range() {
                Ok(range) if range.len() >= TUPLE_HEADER_SIZE => tuples.push((offset, range)),
                _ => _ = self.malformed_block.get_or_insert(block),
            }
        }
        tuples
    }

    /// Appends one value to each attribute column. Returns whether `tuple` matches the descriptor.
    fn add_attributes(&mut self, tuple: &[u8]) -> bool {
        let (columns, file_columns) = (&mut self.columns, &self.file_columns);
        let mut visited_count = 0;
        let matches_descriptor = TupleBody::parse(tuple).is_ok_and(|body| {
            let data_length = body.visit_attributes(&self.layouts, |index, attribute| {
                visited_count += 1;
                let Some(attribute) = attribute else {
                    return columns[index].push_null();
                };
                let codec = file_columns[index].codec;
                if !codec.append_value(attribute, &mut columns[index]) {
                    append_overflow(&mut self.overflow, index, attribute);
                }
            });
            data_length == Ok(body.data.len()) && body.attribute_count == visited_count
        });
        for index in visited_count..self.layouts.len() {
            let codec = file_columns[index].codec;
            match &self.missing_values[index] {
                Some(value) if matches_descriptor => {
                    codec.append_value(value, &mut columns[index]);
                    if columns[index].is_null.last() == Some(&true) {
                        // The entry only marks the row, because the descriptor has the value.
                        let is_long = matches!(codec, Codec::Text | Codec::Payload);
                        let marker = if is_long { EMPTY_VARLENA } else { value };
                        append_overflow(&mut self.overflow, index, marker);
                    }
                }
                _ => columns[index].push_null(),
            }
        }
        matches_descriptor
    }

    fn add_hidden_values(&mut self, row: &HiddenValues<'_>) {
        let (header, visibility) = (&row.header, row.visibility);
        let flags = u32::from(header.infomask2) << 16 | u32::from(header.infomask);
        let columns = &mut self.columns[self.layouts.len()..];
        let mut push_word = |column: Hidden, word: i64| columns[column as usize].push_word(word);
        push_word(Hidden::Visible, visibility.is_visible.into());
        push_word(Hidden::Block, row.address.block.into());
        push_word(Hidden::Offset, row.address.offset.into());
        push_word(
            Hidden::PendingInserter,
            visibility.pending_inserter.0.into(),
        );
        push_word(Hidden::PendingDeleter, visibility.pending_deleter.0.into());
        push_word(Hidden::Xmin, header.xmin.0.into());
        push_word(Hidden::Xmax, header.xmax.0.into());
        push_word(Hidden::CommandId, header.command_id.into());
        push_word(Hidden::Ctid, encode_ctid(header.ctid, row.address));
        push_word(Hidden::Flags, flags.into());
        push_word(Hidden::Position, row.position as i64);
        columns[Hidden::Overflow as usize].push_unless_empty(&self.overflow);
        columns[Hidden::Tuple as usize].push_unless_empty(row.raw_tuple);
        columns[Hidden::Page as usize].push_unless_empty(row.page_layout);
        self.overflow.clear();
        for xid in [visibility.pending_inserter, visibility.pending_deleter] {
            if xid != Xid::INVALID {
                self.pending_xids.insert(xid.0);
            }
        }
    }
}

fn create_columns(file_columns: &[FileColumn]) -> Vec<PlainColumn> {
    let create_column = |column: &FileColumn| PlainColumn::new(column.codec.get_physical_type());
    file_columns.iter().map(create_column).collect()
}

/// Returns the missing value in the form that a tuple stores.
pub fn get_missing_attribute(column: &ColumnDescriptor) -> Option<Vec<u8>> {
    match &column.missing_value {
        Datum::Null => None,
        Datum::Word(word) => Some(word.to_le_bytes().to_vec()),
        Datum::Bytes(bytes) => Some(bytes.clone()),
    }
}

/// Returns what other Parquet readers see in rows that lack the attribute.
fn get_fill_value(column: &ColumnDescriptor) -> Option<Vec<u8>> {
    let layout = column.layout;
    get_missing_attribute(column).filter(|value| match layout.length {
        _ if layout.is_by_value => true,
        -1 => Varlena::parse(value).is_ok(),
        length => length < 0 || value.len() == length as usize,
    })
}
