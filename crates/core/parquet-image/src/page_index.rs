//! The index with which single heap pages are decoded from a few small parts of an image.
//!
//! It has the same purpose as Parquet's offset index. It also has a checksum for each Parquet page,
//! the rows of each heap page and the descriptor, so a read needs neither the footer nor page headers.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use crc_fast::crc32_iscsi as compute_crc32c;
use lakeshared_types::{BlockNumber, Datum, PAGE_SIZE, Page, TableDescriptor};
use parquet::basic::{Compression, Encoding, PageType};
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};
use parquet::file::serialized_reader::SerializedPageReader;
use serde::{Deserialize, Serialize};

use crate::column_pages::{PageDecoder, PageKind, is_large_page, with_decoder};
use crate::decoder::{PageRows, decode_flags};
use crate::encodings::take_prefix;
use crate::error::{Result, report_invalid};
use crate::file::FORMAT_VERSION;
use crate::overflow::parse_overflow;
use crate::plain::PlainColumn;
use crate::schema::{FileColumn, Hidden, list_file_columns};

/// The index holds a copy of each distinct page of up to this size, which saves a read for every
/// column that is nearly constant.
const MAX_INLINE_BYTES: usize = 64;
/// A read decodes about this many values at once. Each takes 9 bytes or more, even if it is NULL.
const MAX_DECODED_VALUE_COUNT: usize = 1 << 18;
/// A whole image is decoded in reads of this many pages, so that each holds `LARGE_PAGE_DECODER` briefly.
const IMAGE_READ_PAGE_COUNT: usize = 64;
/// The columns that only scans read.
const SCAN_COLUMNS: [Hidden; 4] = [
    Hidden::Visible,
    Hidden::Block,
    Hidden::PendingInserter,
    Hidden::PendingDeleter,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ImagePart {
    pub offset: u64,
    pub byte_count: u32,
    /// The CRC-32C of the bytes.
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
}

impl ImagePart {
    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.byte_count.into())
    }

    pub fn matches_content(&self, content: &[u8]) -> bool {
        content.len() == self.byte_count as usize && compute_crc32c(content) == self.checksum
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Location {
    /// An index into `StoredIndex::inline_pages`.
    Inline(u32),
    File(ImagePart),
}

/// One Parquet page, without its header.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct ColumnPage {
    kind: PageKind,
    value_count: u16,
    location: Location,
    /// The number of the column's rows through this page.
    #[serde(skip)]
    end_row: u32,
    /// The index of the last dictionary among the pages through this one.
    #[serde(skip)]
    dictionary_index: u32,
}

struct SelectedPage<'a> {
    column_index: usize,
    page: &'a ColumnPage,
    content: &'a [u8],
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HeapPage {
    row_count: u16,
    #[serde(with = "postcard::fixint::le")]
    checksum: u32,
    /// The number of rows through this page.
    #[serde(skip)]
    end_row: u32,
}

impl HeapPage {
    pub(crate) fn new(page: &Page, row_count: usize) -> HeapPage {
        HeapPage {
            row_count: row_count as u16,
            checksum: compute_crc32c(page),
            end_row: 0,
        }
    }
}

#[derive(Serialize, Deserialize)]
struct StoredIndex {
    format_version: u32,
    descriptor: TableDescriptor,
    first_block: BlockNumber,
    heap_pages: Vec<HeapPage>,
    /// Each column's pages in file order, over all row groups.
    columns: Vec<Vec<ColumnPage>>,
    inline_pages: Vec<Bytes>,
}

/// `content` is a file with `row_groups`.
pub(crate) fn encode_page_index(
    content: &Bytes,
    row_groups: &[RowGroupMetaData],
    descriptor: &TableDescriptor,
    first_block: BlockNumber,
    heap_pages: Vec<HeapPage>,
) -> Result<Vec<u8>> {
    let mut index = StoredIndex {
        format_version: FORMAT_VERSION,
        descriptor: descriptor.clone(),
        first_block,
        heap_pages,
        columns: vec![Vec::new(); list_file_columns(descriptor, FORMAT_VERSION).len()],
        inline_pages: Vec::new(),
    };
    let mut inline_indexes = HashMap::new();
    for row_group in row_groups {
        for (chunk, pages) in row_group.columns().iter().zip(&mut index.columns) {
            for (kind, value_count, range) in list_chunk_pages(content, chunk)? {
                let payload = content.slice(range.clone());
                let location = if payload.len() <= MAX_INLINE_BYTES {
                    Location::Inline(*inline_indexes.entry(payload.clone()).or_insert_with(|| {
                        index.inline_pages.push(payload);
                        index.inline_pages.len() as u32 - 1
                    }))
                } else {
                    Location::File(ImagePart {
                        offset: range.start as u64,
                        byte_count: payload.len() as u32,
                        checksum: compute_crc32c(&payload),
                    })
                };
                pages.push(ColumnPage {
                    kind,
                    value_count: value_count.try_into().map_err(report_invalid)?,
                    location,
                    end_row: 0,
                    dictionary_index: 0,
                });
            }
        }
    }
    postcard::to_stdvec(&index).map_err(report_invalid)
}

/// Returns each page's kind, value count and the position of its compressed payload.
pub(crate) fn list_chunk_pages(
    content: &Bytes,
    chunk: &ColumnChunkMetaData,
) -> Result<Vec<(PageKind, u32, Range<usize>)>> {
    // The library does not tell where a payload is. It returns the stored bytes if the chunk claims
    // to be uncompressed, and their first occurrence after the previous payload is as good as any.
    let raw_chunk = chunk
        .clone()
        .into_builder()
        .set_compression(Compression::UNCOMPRESSED)
        .build()?;
    let row_count = chunk.num_values() as usize;
    let mut position = chunk.byte_range().0 as usize;
    let mut pages = Vec::new();
    for page in SerializedPageReader::new(Arc::new(content.clone()), &raw_chunk, row_count, None)? {
        let page = page?;
        let payload = page.buffer().clone();
        let header_length =
            (position..content.len()).position(|start| content[start..].starts_with(&payload));
        position += header_length.ok_or_else(|| report_invalid("a page is not in its file"))?;
        let kind = match (page.page_type(), page.encoding()) {
            (PageType::DICTIONARY_PAGE, _) => PageKind::Dictionary,
            (PageType::DATA_PAGE, Encoding::PLAIN) => PageKind::Plain,
            (PageType::DATA_PAGE, Encoding::DELTA_BINARY_PACKED) => PageKind::Delta,
            (PageType::DATA_PAGE, Encoding::RLE_DICTIONARY) => PageKind::DictionaryIndexes,
            other => return Err(report_invalid(format!("a page is a {other:?}"))),
        };
        pages.push((kind, page.num_values(), position..position + payload.len()));
        position += payload.len();
    }
    Ok(pages)
}

/// Returns all pages of the verified image `content`, whose index is at `index_range`.
///
/// Unlike [`crate::ImageReader::decode_pages`], it never holds a whole row group, in which missing
/// values and decompressed values can take hundreds of times the size of the pages.
pub fn decode_indexed_image(content: &Bytes, index_range: Range<u64>) -> Result<Vec<Page>> {
    let slice_content = |range: Range<u64>| {
        let bytes = content.get(range.start as usize..range.end as usize);
        let bytes = bytes.ok_or_else(|| report_invalid(format!("it lacks bytes {range:?}")))?;
        Result::Ok(content.slice_ref(bytes))
    };
    let read_part = |part: &ImagePart| slice_content(part.get_range());
    let index = PageIndex::parse(&slice_content(index_range)?)?;
    let mut pages = vec![[0; PAGE_SIZE]; index.stored.heap_pages.len()];
    for (read_index, pages) in pages.chunks_mut(IMAGE_READ_PAGE_COUNT).enumerate() {
        index.read_pages(read_index * IMAGE_READ_PAGE_COUNT, pages, |parts| {
            parts.iter().map(read_part).collect::<Result<_>>()
        })?;
    }
    Ok(pages)
}

/// A parsed index. Threads can use it concurrently.
pub struct PageIndex {
    stored: StoredIndex,
    columns: Vec<FileColumn>,
}

impl PageIndex {
    /// `content` is the bytes in [`crate::EncodedImage::index_range`], which the caller has verified.
    pub fn parse(content: &[u8]) -> Result<PageIndex> {
        let mut stored: StoredIndex = postcard::from_bytes(content).map_err(report_invalid)?;
        let version = stored.format_version;
        if version != FORMAT_VERSION {
            return Err(report_invalid(format!(
                "its index has format version {version}, but this release reads {FORMAT_VERSION}"
            )));
        }
        let columns = list_file_columns(&stored.descriptor, version);
        let mut row_count = 0_u32;
        for page in &mut stored.heap_pages {
            row_count = row_count.saturating_add(page.row_count.into());
            page.end_row = row_count;
        }
        let mut is_valid = columns.len() == stored.columns.len()
            && row_count < u32::MAX
            && stored.heap_pages.iter().all(|page| page.row_count > 0);
        for pages in &mut stored.columns {
            let (mut end_row, mut dictionary_index) = (0_u32, 0);
            for (page, index) in pages.iter_mut().zip(0..) {
                if page.kind == PageKind::Dictionary {
                    dictionary_index = index;
                }
                page.dictionary_index = dictionary_index;
                end_row = end_row.saturating_add(page.get_row_count());
                page.end_row = end_row;
            }
            is_valid &= end_row == row_count;
        }
        if !is_valid {
            return Err(report_invalid(
                "its index has inconsistent row or column counts",
            ));
        }
        Ok(PageIndex { stored, columns })
    }

    /// Returns the approximate memory use.
    pub fn get_byte_count(&self) -> usize {
        const BYTES_PER_COLUMN: usize = 512;
        let stored = &self.stored;
        let get_column_bytes = |pages: &Vec<ColumnPage>| size_of_val(&**pages) + BYTES_PER_COLUMN;
        stored.columns.iter().map(get_column_bytes).sum::<usize>()
            + size_of_val(&*stored.heap_pages)
            + stored.inline_pages.len() * (size_of::<Bytes>() + MAX_INLINE_BYTES)
    }

    /// Fills `pages` from page `first_index` of the image on. `read_parts` is called once, and must
    /// return the verified bytes of each part.
    pub fn read_pages<E: From<crate::ImageError>>(
        &self,
        first_index: usize,
        pages: &mut [Page],
        read_parts: impl FnOnce(&[ImagePart]) -> std::result::Result<Vec<Bytes>, E>,
    ) -> std::result::Result<(), E> {
        let indexes = first_index..first_index.saturating_add(pages.len());
        let heap_pages = self.stored.heap_pages.get(indexes.clone());
        let heap_pages =
            heap_pages.ok_or_else(|| report_invalid(format!("it lacks pages {indexes:?}")))?;
        if heap_pages.is_empty() {
            return Ok(());
        }
        let rows = get_row_range(heap_pages);
        let attribute_count = self.stored.descriptor.columns.len();
        let scan_columns = SCAN_COLUMNS.map(|column| attribute_count + column as usize);
        let mut selection = Vec::with_capacity(2 * self.columns.len());
        for (index, pages) in self.stored.columns.iter().enumerate() {
            if !scan_columns.contains(&index) {
                selection.extend(select_pages(pages, &rows).map(|page| (index, page)));
            }
        }
        let mut parts = Vec::with_capacity(selection.len());
        parts.extend(
            selection
                .iter()
                .filter_map(|(_, page)| match page.location {
                    Location::File(part) => Some(part),
                    Location::Inline(_) => None,
                }),
        );
        let contents = read_parts(&parts)?;
        let selection = self.attach_contents(selection, &contents)?;
        let has_large_page = selection.iter().any(|page| is_large_page(page.content));
        let value_count = rows.len() * self.columns.len();
        let page_count_per_step = (pages.len() * MAX_DECODED_VALUE_COUNT).div_ceil(value_count);
        let mut block = self.stored.first_block.wrapping_add(first_index as u32);
        for (heap_pages, pages) in heap_pages
            .chunks(page_count_per_step)
            .zip(pages.chunks_mut(page_count_per_step))
        {
            let rows = get_row_range(heap_pages);
            let decode_rows =
                |decoder: &mut PageDecoder| self.decode_columns(decoder, &selection, &rows);
            let page_rows = with_decoder(has_large_page, decode_rows)?;
            for (heap_page, page) in heap_pages.iter().zip(pages) {
                let end_row = (heap_page.end_row - rows.start) as usize;
                page.fill(0);
                page_rows.rebuild_page(
                    block,
                    end_row - usize::from(heap_page.row_count)..end_row,
                    page,
                )?;
                if compute_crc32c(page) != heap_page.checksum {
                    return Err(report_invalid(format!("block {block} fails its checksum")).into());
                }
                block = block.wrapping_add(1);
            }
        }
        Ok(())
    }

    /// Returns about how many values `read_pages` decodes for the pages at `indexes`.
    pub fn estimate_value_count(&self, indexes: Range<usize>) -> usize {
        let heap_pages = self.stored.heap_pages.get(indexes).unwrap_or_default();
        let row_counts = heap_pages.iter().map(|page| usize::from(page.row_count));
        row_counts.sum::<usize>() * self.columns.len()
    }

    /// `selection` has pages with their column indexes, and `contents` the parts of those in the file.
    fn attach_contents<'a>(
        &'a self,
        selection: Vec<(usize, &'a ColumnPage)>,
        contents: &'a [Bytes],
    ) -> Result<Vec<SelectedPage<'a>>> {
        let mut contents = contents.iter();
        let attach_content = |(column_index, page): (usize, &'a ColumnPage)| {
            let content = match page.location {
                Location::File(_) => contents.next(),
                Location::Inline(index) => self.stored.inline_pages.get(index as usize),
            };
            let content = content.ok_or_else(|| report_invalid("a page is missing"))?;
            Ok(SelectedPage {
                column_index,
                page,
                content,
            })
        };
        selection.into_iter().map(attach_content).collect()
    }

    /// `selection` is in column order.
    fn decode_columns(
        &self,
        decoder: &mut PageDecoder,
        selection: &[SelectedPage<'_>],
        rows: &Range<u32>,
    ) -> Result<PageRows> {
        let mut decode_column = |index: usize, omitted_rows: Vec<u32>| -> Result<PlainColumn> {
            let column = &self.columns[index];
            let mut output = PlainColumn::new(column.codec.get_physical_type());
            output.omit_byte_arrays(omitted_rows);
            let pages = &selection[selection.partition_point(|page| page.column_index < index)..];
            for SelectedPage { page, content, .. } in
                pages.iter().take_while(|page| page.column_index == index)
            {
                let is_outside =
                    page.end_row <= rows.start || page.end_row - page.get_row_count() >= rows.end;
                if is_outside && page.kind != PageKind::Dictionary {
                    continue;
                }
                let mut rows = rows.start as usize..rows.end as usize;
                take_prefix(&mut rows, (page.end_row - page.get_row_count()) as usize);
                let rows = take_prefix(&mut rows, page.get_row_count() as usize);
                decoder.decode_page(column, page.kind, content, rows, &mut output)?;
            }
            Ok(output)
        };
        // An overflow value replaces the typed one, which is decompressed and up to 256 times as long.
        let attribute_count = self.stored.descriptor.columns.len();
        let overflow_index = attribute_count + Hidden::Overflow as usize;
        let overflow_column = decode_column(overflow_index, Vec::new())?;
        let overflow = parse_overflow(&overflow_column, attribute_count)?;
        let flags_index = attribute_count + Hidden::Flags as usize;
        let mut overflow_column = Some(overflow_column);
        PageRows::read(&self.stored.descriptor, &self.columns, |index| {
            if let Some(column) = overflow_column.take_if(|_| index == overflow_index) {
                return Ok(column);
            }
            let values = overflow.get(index).into_iter().flatten();
            let mut omitted_rows: Vec<u32> = values.map(|(row, _)| *row).collect();
            // A tuple that lacks the attribute needs no copy of the missing value, which can take 8 KiB.
            let attribute = self.stored.descriptor.columns.get(index);
            if attribute.is_some_and(|column| matches!(column.missing_value, Datum::Bytes(_))) {
                let flags = decode_column(flags_index, Vec::new())?.words;
                let lacks_attribute =
                    |&row: &u32| decode_flags(flags[row as usize]).get_attribute_count() <= index;
                omitted_rows.extend((0..flags.len() as u32).filter(lacks_attribute));
                omitted_rows.sort_unstable();
            }
            decode_column(index, omitted_rows)
        })
    }
}

impl ColumnPage {
    fn get_row_count(&self) -> u32 {
        match self.kind {
            PageKind::Dictionary => 0,
            _ => self.value_count.into(),
        }
    }
}

/// `heap_pages` must not be empty.
fn get_row_range(heap_pages: &[HeapPage]) -> Range<u32> {
    let (first, last) = (&heap_pages[0], &heap_pages[heap_pages.len() - 1]);
    first.end_row - u32::from(first.row_count)..last.end_row
}

/// Returns the pages that hold `rows`, which must exist, with the dictionaries that they use.
fn select_pages<'a>(
    pages: &'a [ColumnPage],
    rows: &Range<u32>,
) -> impl Iterator<Item = &'a ColumnPage> {
    // Pages have nearly equal row counts, so interpolation touches fewer cache lines than bisection.
    let row_count = pages[pages.len() - 1].end_row as usize;
    let estimate = rows.start as usize * pages.len() / row_count;
    let find_page = |row: u32| {
        let later_count = pages[..estimate]
            .iter()
            .rev()
            .take_while(|page| row < page.end_row)
            .count();
        estimate - later_count
            + pages[estimate..]
                .iter()
                .take_while(|page| page.end_row <= row)
                .count()
    };
    let (first_index, last_index) = (find_page(rows.start), find_page(rows.end - 1));
    let first_page = &pages[first_index];
    let dictionary = (first_page.kind == PageKind::DictionaryIndexes)
        .then(|| &pages[first_page.dictionary_index as usize]);
    dictionary
        .into_iter()
        .chain(&pages[first_index..=last_index])
}
