//! Decoding of an attribute's live rows into a [`Column`], from the parts that the summary names.

use std::sync::Arc;

use bytes::Bytes;
use lakeshared_columnar::{Bitmap, Column, ColumnBuilder, DatumList, StorageClass};
use lakeshared_pgformat::{ByteReader, varlena};
use lakeshared_types::{ColumnDescriptor, Datum, Xid};
use serde::{Deserialize, Serialize};

use crate::codec::Codec;
use crate::column_pages::{PageDecoder, PageKind, is_large_page, with_decoder};
use crate::encoder::get_missing_attribute;
use crate::error::{Result, report_invalid};
use crate::overflow::{OverflowValue, visit_overflow};
use crate::plain::PlainColumn;
use crate::row_index::LiveRows;
use crate::schema::FileColumn;
use crate::sections::read_section;
use crate::summary::StoredColumn;
use crate::values::ColumnData;
use crate::{ImagePart, ImageSummary, RowGroupSummary, RowVersion};

/// Locates the payload of a Parquet page, so that a scan parses no page header.
#[derive(Serialize, Deserialize)]
pub(crate) struct ChunkPage {
    pub(crate) kind: PageKind,
    pub(crate) value_count: u32,
    /// From the end of the chunk's previous payload, or from the start of the part.
    pub(crate) gap_bytes: u32,
    pub(crate) byte_count: u32,
}

struct LocatedPage<'a> {
    kind: PageKind,
    /// For a dictionary page, its entries.
    row_count: usize,
    payload: &'a [u8],
}

/// An attribute of an image, as the reader's descriptor defines it.
pub struct ImageColumn<'a> {
    pub(crate) summary: &'a ImageSummary,
    pub(crate) index: usize,
    pub(crate) descriptor: &'a ColumnDescriptor,
    pub(crate) stored: Option<StoredColumn>,
}

impl ImageColumn<'_> {
    /// Returns what `decode_row_group` needs, in file order.
    pub fn list_parts(&self) -> impl Iterator<Item = ImagePart> + use<> {
        self.select_parts().into_iter().flatten()
    }

    /// Returns the one of [`Self::list_parts`] that no other column needs.
    pub fn get_value_part(&self) -> Option<ImagePart> {
        self.select_parts()[1]
    }

    /// Returns the row index, the values and the overflow values, each if it is needed.
    fn select_parts(&self) -> [Option<ImagePart>; 3] {
        let (header, Some(stored)) = (&self.summary.header, &self.stored) else {
            return [None; 3];
        };
        let has_layout = stored.layout == self.descriptor.layout;
        let needs_rows = header.row_groups.iter().any(|rows| self.needs_rows(rows));
        [
            needs_rows.then_some(header.row_index_part),
            has_layout.then_some(stored.part),
            (has_layout && stored.has_overflow).then_some(header.overflow_part),
        ]
    }

    fn needs_rows(&self, rows: &RowGroupSummary) -> bool {
        rows.row_count < rows.stored_row_count || self.needs_conversion(rows)
    }

    fn needs_conversion(&self, rows: &RowGroupSummary) -> bool {
        let format = (self.descriptor.layout, Codec::select(self.descriptor));
        (self.stored.as_ref()).is_none_or(|stored| (stored.layout, stored.codec) != format)
            || usize::from(*rows.attribute_counts.start()) <= self.index
    }

    /// `contents` has the verified bytes of each of [`Self::list_parts`].
    pub fn decode_row_group(&self, row_group: usize, contents: &[Bytes]) -> Result<Column> {
        let rows = &self.summary.get_row_groups()[row_group];
        let class = StorageClass::from_descriptor(self.descriptor);
        if usize::from(*rows.attribute_counts.end()) <= self.index || self.stored.is_none() {
            let value = &self.descriptor.missing_value;
            return Ok(Column::from_constant(class, value, rows.row_count));
        }
        let mut contents = contents.iter();
        let [row_index, values, overflow] = (self.select_parts())
            .map(|part| part.map(|_| contents.next().expect("a part is missing")));
        let live_rows = (row_index.filter(|_| self.needs_rows(rows)))
            .map(|content| self.summary.decode_live_rows(row_group, content))
            .transpose()?;
        let [pages, overflow_pages] = [values, overflow]
            .map(|part| part.map_or(Ok(Vec::new()), |part| locate_pages(part, row_group, rows)));
        let (pages, overflow_pages) = (pages?, overflow_pages?);
        let has_large_page = pages.iter().any(|page| is_large_page(page.payload));
        with_decoder(has_large_page, |decoder| {
            let overflow = self.decode_overflow(decoder, &overflow_pages)?;
            let codec = Codec::select(self.descriptor);
            let has_dictionary = pages
                .first()
                .is_some_and(|page| page.kind == PageKind::Dictionary);
            let has_words = match codec {
                Codec::Text | Codec::Payload | Codec::Raw => {
                    has_dictionary
                        && pages[1..]
                            .iter()
                            .all(|page| page.kind == PageKind::DictionaryIndexes)
                        && matches!(class, StorageClass::Varlena | StorageClass::FixedBytes)
                }
                Codec::WideDecimal { .. } | Codec::Uuid => false,
                _ => !has_dictionary,
            };
            match has_words && overflow.is_empty() && !self.needs_conversion(rows) {
                true => self.decode_words(decoder, &pages, rows, live_rows.as_deref()),
                false => self.decode_values(decoder, &pages, rows, live_rows.as_deref(), overflow),
            }
        })
    }

    /// Returns the `selected_rows` of `decode_row_group`, which are ascending. It decompresses only
    /// their pages, unless the column needs a conversion or has overflow values.
    pub fn decode_selected_rows(
        &self,
        row_group: usize,
        contents: &[Bytes],
        selected_rows: &[u32],
    ) -> Result<Column> {
        let rows = &self.summary.get_row_groups()[row_group];
        let class = StorageClass::from_descriptor(self.descriptor);
        let mut builder = ColumnBuilder::with_capacity(class, selected_rows.len());
        let is_plain =
            |stored: &&StoredColumn| !stored.has_overflow && !self.needs_conversion(rows);
        let Some(stored) = self.stored.as_ref().filter(is_plain) else {
            let column = self.decode_row_group(row_group, contents)?;
            builder.append_rows(&column, selected_rows.iter().map(|&row| row as usize));
            return Ok(builder.finish());
        };
        let mut stored_rows = selected_rows.to_vec();
        if self.needs_rows(rows) {
            let live_rows = self.summary.decode_live_rows(row_group, &contents[0])?;
            (stored_rows.iter_mut()).for_each(|row| *row = live_rows.get_indexes()[*row as usize]);
        }
        let pages = locate_pages(contents.last().expect("a part is missing"), row_group, rows)?;
        let column = self.describe_file_column(stored.codec)?;
        let has_large_page = pages.iter().any(|page| is_large_page(page.payload));
        with_decoder(has_large_page, |decoder| {
            let (mut remaining_rows, mut end_row) = (&stored_rows[..], 0);
            for page in &pages {
                if page.kind == PageKind::Dictionary {
                    decode_whole_page(decoder, &column, page, Vec::new())?;
                    continue;
                }
                let (first_row, page_rows);
                (first_row, end_row) = (end_row, end_row + page.row_count as u32);
                let count = remaining_rows.partition_point(|&row| row < end_row);
                (page_rows, remaining_rows) = remaining_rows.split_at(count);
                let Some((&min_row, &max_row)) = page_rows.first().zip(page_rows.last()) else {
                    continue;
                };
                let range = (min_row - first_row) as usize..(max_row - first_row) as usize + 1;
                let mut values = PlainColumn::new(column.codec.get_physical_type());
                decoder.decode_page(&column, page.kind, page.payload, range, &mut values)?;
                let indexes = Vec::from_iter(page_rows.iter().map(|row| row - min_row));
                let data = stored.codec.restore_column(values, &[]);
                data.select_rows(&indexes).append_to(&mut builder);
            }
            Ok(builder.finish())
        })
    }

    fn describe_file_column(&self, codec: Codec) -> Result<FileColumn> {
        let version = self.summary.header.format_version;
        match codec.is_valid() {
            true => Ok(FileColumn::new(String::new(), 0, codec, true, version)),
            false => Err(report_invalid(format!(
                "its summary has the codec {codec:?}"
            ))),
        }
    }

    fn decode_overflow(
        &self,
        decoder: &mut PageDecoder,
        pages: &[LocatedPage<'_>],
    ) -> Result<Vec<OverflowValue>> {
        let (column, mut overflow, mut first_row) =
            (self.describe_file_column(Codec::Raw)?, Vec::new(), 0);
        for page in pages {
            let values = decode_whole_page(decoder, &column, page, Vec::new())?;
            visit_overflow(&values, usize::MAX, |row, index, attribute| {
                overflow
                    .extend((index == self.index).then(|| (first_row + row, attribute.to_vec())));
            })?;
            first_row += values.is_null.len() as u32;
        }
        Ok(overflow)
    }

    /// The fast path, for pages that hold only integers, float bits or dictionary indexes.
    fn decode_words(
        &self,
        decoder: &mut PageDecoder,
        mut pages: &[LocatedPage<'_>],
        rows: &RowGroupSummary,
        live_rows: Option<&LiveRows>,
    ) -> Result<Column> {
        let codec = Codec::select(self.descriptor);
        let mut dictionary = None;
        if let [page, data_pages @ ..] = pages
            && page.kind == PageKind::Dictionary
        {
            dictionary = Some(decode_dictionary(decoder, codec, page)?);
            pages = data_pages;
        }
        let column = self.describe_file_column(codec)?;
        let mut words = std::mem::take(&mut decoder.row_group_words);
        words.clear();
        let (mut validity, mut first_row) = (Bitmap::new(rows.stored_row_count, true), 0);
        for page in pages {
            let page_rows = first_row..first_row + page.row_count;
            first_row = page_rows.end;
            decoder.decode_words(
                &column,
                page.kind,
                page.payload,
                page_rows,
                &mut validity,
                &mut words,
            )?;
        }
        if let offset @ 1.. = codec.get_epoch_offset() {
            (words.iter_mut()).for_each(|word| *word = word.wrapping_sub(offset));
        }
        let mut validity = (words.len() < validity.len()).then_some(validity);
        if let Some(validity) = &validity {
            insert_null_placeholders(&mut words, validity);
        }
        if let Some(live_rows) = live_rows {
            remove_dead_rows(&mut words, &mut validity, live_rows);
        }
        let result = match (dictionary, codec) {
            (Some(dictionary), _) => {
                let class = StorageClass::from_descriptor(self.descriptor);
                Column::from_dictionary(class, Arc::new(dictionary), &words, validity)
                    .ok_or_else(|| report_invalid("an index exceeds its dictionary"))
            }
            (None, Codec::Decimal { scale, .. }) => {
                Ok(Column::from_integers(&words, Some(scale.into()), validity))
            }
            (None, _) => Ok(Column::from_integers(&words, None, validity)),
        };
        decoder.row_group_words = words;
        result
    }

    /// Decodes one page at a time, because a small dictionary can expand to a row group's 32 MiB.
    fn decode_values(
        &self,
        decoder: &mut PageDecoder,
        pages: &[LocatedPage<'_>],
        rows: &RowGroupSummary,
        live_rows: Option<&LiveRows>,
        overflow: Vec<OverflowValue>,
    ) -> Result<Column> {
        let class = StorageClass::from_descriptor(self.descriptor);
        let mut builder = ColumnBuilder::with_capacity(class, rows.row_count);
        let mut versions = live_rows
            .into_iter()
            .flat_map(LiveRows::list_rows)
            .peekable();
        let has_layout = |stored: &&StoredColumn| stored.layout == self.descriptor.layout;
        let Some(stored) = self.stored.as_ref().filter(has_layout) else {
            self.convert_rows(None, &Vec::from_iter(versions), &mut builder)?;
            return Ok(builder.finish());
        };
        let column = self.describe_file_column(stored.codec)?;
        let (mut overflow, mut end_row) = (overflow.into_iter().peekable(), 0);
        for page in pages {
            let first_row = end_row;
            if page.kind != PageKind::Dictionary {
                end_row += page.row_count;
            }
            let page_versions = std::iter::from_fn(|| versions.next_if(|(row, _)| *row < end_row))
                .map(|(row, version)| (row - first_row, version));
            let page_versions = Vec::from_iter(page_versions);
            let omitted_rows = match self.descriptor.missing_value {
                Datum::Bytes(_) if self.needs_conversion(rows) => {
                    self.list_unneeded_rows(&page_versions, end_row - first_row)
                }
                _ => Vec::new(),
            };
            let values = decode_whole_page(decoder, &column, page, omitted_rows)?;
            let page_overflow =
                std::iter::from_fn(|| overflow.next_if(|value| value.0 < end_row as u32))
                    .map(|(row, datum)| (row - first_row as u32, datum));
            let data = (stored.codec).restore_column(values, &Vec::from_iter(page_overflow));
            if self.needs_conversion(rows) {
                self.convert_rows(Some(data), &page_versions, &mut builder)?;
            } else if live_rows.is_some() {
                let indexes = Vec::from_iter(page_versions.iter().map(|(row, _)| *row as u32));
                data.select_rows(&indexes).append_to(&mut builder);
            } else {
                data.append_to(&mut builder);
            }
        }
        Ok(builder.finish())
    }

    /// Returns the rows that are dead or lack the attribute. The file has the missing value for the latter.
    fn list_unneeded_rows(&self, live_rows: &[(usize, RowVersion)], row_count: usize) -> Vec<u32> {
        let mut needed_rows = (live_rows.iter())
            .filter(|(_, version)| self.index < version.attribute_count.into())
            .peekable();
        (0..row_count as u32)
            .filter(|&row| {
                needed_rows
                    .next_if(|needed| needed.0 == row as usize)
                    .is_none()
            })
            .collect()
    }

    /// Appends the values of `rows` as the reader defines them. Each row has its index in
    /// `stored_data`, which is `None` if the file has no column of that layout.
    fn convert_rows(
        &self,
        stored_data: Option<ColumnData>,
        rows: &[(usize, RowVersion)],
        builder: &mut ColumnBuilder,
    ) -> Result<()> {
        /// Bounds the copies of the missing value that exist before `builder` deduplicates them.
        const BATCH_BYTES: usize = 64 << 10;
        let column = self.descriptor;
        let attributes = stored_data.map(|data| data.into_attributes(column.layout.length));
        let missing_value = get_missing_attribute(column);
        let value_bytes = missing_value.as_ref().map_or(0, Vec::len);
        for batch in rows.chunks(BATCH_BYTES.div_ceil(value_bytes.max(1))) {
            let mut data = ColumnData::new(column, batch.len());
            for (index, row) in batch {
                data.push_attribute(match &attributes {
                    _ if self.index >= row.attribute_count.into() => missing_value.as_deref(),
                    Some(attributes) => attributes.get_attribute(*index),
                    // The layouts differ only after the inserter's `ADD COLUMN` has aborted.
                    None if row.pending_inserter != Xid::INVALID => None,
                    None => {
                        let name = &column.name;
                        return Err(report_invalid(format!(
                            "column {name:?} has another layout"
                        )));
                    }
                });
            }
            data.append_to(builder);
        }
        Ok(())
    }
}

fn locate_pages<'a>(
    part: &'a [u8],
    row_group: usize,
    rows: &RowGroupSummary,
) -> Result<Vec<LocatedPage<'a>>> {
    let (mut reader, mut row_count) = (ByteReader::new(part), 0);
    let locate_page = |(index, page): (usize, ChunkPage)| {
        match page.kind {
            PageKind::Dictionary if index > 0 => {
                return Err(report_invalid("a dictionary follows a page"));
            }
            PageKind::Dictionary => {}
            _ => row_count += page.value_count as usize,
        }
        reader.read_bytes(page.gap_bytes as usize)?;
        Ok(LocatedPage {
            kind: page.kind,
            row_count: page.value_count as usize,
            payload: reader.read_bytes(page.byte_count as usize)?,
        })
    };
    let pages = read_section::<Vec<ChunkPage>>(part, row_group)?.into_iter();
    let pages = pages.enumerate().map(locate_page).collect::<Result<_>>()?;
    match row_count == rows.stored_row_count {
        true => Ok(pages),
        false => Err(report_invalid(format!(
            "a chunk of row group {row_group} has {row_count} rows"
        ))),
    }
}

/// A dictionary page yields no rows.
fn decode_whole_page(
    decoder: &mut PageDecoder,
    column: &FileColumn,
    page: &LocatedPage<'_>,
    omitted_rows: Vec<u32>,
) -> Result<PlainColumn> {
    let mut values = PlainColumn::new(column.codec.get_physical_type());
    values.omit_byte_arrays(omitted_rows);
    decoder.decode_page(
        column,
        page.kind,
        page.payload,
        0..page.row_count,
        &mut values,
    )?;
    Ok(values)
}

fn decode_dictionary(
    decoder: &mut PageDecoder,
    codec: Codec,
    page: &LocatedPage<'_>,
) -> Result<DatumList> {
    let mut reader = ByteReader::new(decoder.decompress_frame(page.payload)?);
    let mut datums = DatumList::default();
    for _ in 0..page.row_count {
        let length = reader.read_u32()?;
        let value = reader.read_bytes(length as usize)?;
        match codec {
            Codec::Raw => datums.push(value),
            _ => datums.push_with(|bytes| varlena::append_packed(bytes, value)),
        };
    }
    // The integer of a NULL row must refer to an entry.
    if datums.is_empty() {
        datums.push(&[]);
    }
    Ok(datums)
}

/// Spreads `words`, which has one for each valid row, over all rows. A NULL row gets the word of a
/// valid one, so that it does not widen the column's bounds.
fn insert_null_placeholders(words: &mut Vec<i64>, validity: &Bitmap) {
    let (mut value_count, placeholder) = (words.len(), words.first().copied().unwrap_or(0));
    words.resize(validity.len(), placeholder);
    for (index, &bits) in validity.as_words().iter().enumerate().rev() {
        let rows = index * 64..validity.len().min(index * 64 + 64);
        match bits {
            0 => words[rows].fill(placeholder),
            u64::MAX => {
                words.copy_within(value_count - 64..value_count, rows.start);
                value_count -= 64;
            }
            _ => rows.rev().for_each(|row| {
                words[row] = words[value_count.saturating_sub(1)];
                value_count -= (bits >> (row % 64) & 1) as usize;
            }),
        }
    }
}

fn remove_dead_rows(words: &mut Vec<i64>, validity: &mut Option<Bitmap>, live_rows: &LiveRows) {
    let (indexes, values) = (live_rows.get_indexes(), words.as_mut_slice());
    for (row, &index) in indexes.iter().enumerate() {
        values[row] = values[index as usize];
    }
    words.truncate(indexes.len());
    if let Some(validity) = validity {
        *validity = validity.gather(indexes);
    }
}
