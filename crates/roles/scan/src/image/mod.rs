//! Segments whose columns are read from a Parquet image on demand.

mod disk_cache;
mod packed_column;
mod parts;

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use lakeshared_columnar::{Bounds, Column};
use lakeshared_lake::{ImageEntry, map_concurrently};
use lakeshared_parquet_image::{
    ImageError, ImagePart, ImageSummary, KeyKind, RowGroupSummary, RowVersion,
};
use lakeshared_types::TableDescriptor;
use rayon::prelude::*;

pub use self::disk_cache::ImageKey;
use self::packed_column::{PackedColumn, unpack_row_group};
use self::parts::ImageFile;
pub use self::parts::PartReader;
use crate::store::{
    ColumnGroup, ColumnSource, ColumnStore, ColumnSummary, Encoding, LoadError, PartRead,
    gather_rows,
};
use crate::table::{Address, HiddenColumn, SealedRows};

const CONVERSION_THREAD_COUNT: usize = 8;
/// Codes are byte-aligned, so they take more than the bit-packed values in the image.
const ESTIMATED_EXTRA_BYTES_PER_ROW: usize = 2;

#[derive(Clone)]
pub struct ImageResources {
    pub store: Arc<ColumnStore>,
    pub parts: Arc<PartReader>,
}

pub struct Image {
    resources: ImageResources,
    descriptor: Arc<TableDescriptor>,
    file: Arc<ImageFile>,
    contents: OnceLock<Result<ImageContents, LoadError>>,
}

struct ImageContents {
    summary: Arc<ImageSummary>,
    /// One for each row group that has live rows.
    segments: Vec<Arc<SealedRows>>,
}

pub type ImageRowsResult = Result<Vec<Vec<(RowVersion, u16)>>, LoadError>;

/// Passes the index of each of `images` to `consume`, with the runs of rows of each of its segments.
pub fn read_rows(images: &[Arc<Image>], consume: &(dyn Fn(usize, ImageRowsResult) + Sync)) {
    let old_images = Vec::from_iter(images.iter().filter(|image| image.contents.get().is_none()));
    let Ok(_) = map_concurrently(&old_images, CONVERSION_THREAD_COUNT, |image| {
        Ok::<_, Infallible>(image.get_contents().is_ok())
    });
    let request_row_index = |image: &Arc<Image>| {
        let part = image.get_contents()?.summary.get_row_index_part();
        Ok(image
            .resources
            .parts
            .request_parts(&image.file, &[part])
            .remove(0))
    };
    let reads: Vec<Result<_, LoadError>> = images.iter().map(request_row_index).collect();
    let row_indexes = Vec::from_iter(reads.into_iter().map(|read| read?.wait_for_result()));
    let decode_rows = |(index, row_index): (usize, Result<Bytes, LoadError>)| {
        consume(
            index,
            row_index.and_then(|content| images[index].decode_rows(&content)),
        );
    };
    if let Some(image) = images.first() {
        let pool = image.resources.store.get_decode_pool();
        pool.install(|| {
            row_indexes
                .into_par_iter()
                .enumerate()
                .for_each(decode_rows)
        });
    }
}

pub fn get_address_bounds(rows: &RowGroupSummary) -> Bounds {
    let get_word = |&block, offset| Address { block, offset }.to_word();
    Bounds::new(
        get_word(rows.blocks.start(), 0),
        get_word(rows.blocks.end(), u16::MAX),
    )
}

fn list_live_row_groups(summary: &ImageSummary) -> impl Iterator<Item = usize> {
    let row_groups = summary.get_row_groups();
    (0..row_groups.len()).filter(|&index| row_groups[index].row_count > 0)
}

impl Image {
    /// Does no I/O.
    pub fn new(
        resources: &ImageResources,
        entry: &ImageEntry,
        descriptor: Arc<TableDescriptor>,
    ) -> Arc<Image> {
        let (file, has_summary) = (entry.file.clone(), !entry.summary.is_empty());
        let image = Image {
            resources: resources.clone(),
            descriptor,
            file: Arc::new(ImageFile { file, has_summary }),
            contents: OnceLock::new(),
        };
        if has_summary {
            let summary = ImageSummary::parse(entry.summary.clone());
            let summary = summary.map_err(|error| image.file.report_damage(error));
            image
                .contents
                .get_or_init(|| image.describe_contents(summary?));
        }
        Arc::new(image)
    }

    /// Returns `None` for an unreadable image, and for one without a summary until [`read_rows`].
    pub fn get_segments(&self) -> Option<&[Arc<SealedRows>]> {
        Some(&self.contents.get()?.as_ref().ok()?.segments)
    }

    /// Converts an image without a summary.
    fn get_contents(&self) -> Result<&ImageContents, LoadError> {
        let convert =
            || self.describe_contents(self.resources.parts.convert_image(&self.file)?.summary);
        self.contents
            .get_or_init(convert)
            .as_ref()
            .map_err(LoadError::clone)
    }

    fn decode_rows(&self, row_index: &[u8]) -> ImageRowsResult {
        let summary = &self.get_contents()?.summary;
        let rows = list_live_row_groups(summary).map(|index| summary.decode_runs(index, row_index));
        (rows.collect::<Result<_, _>>()).map_err(|error| self.file.report_damage(error))
    }

    fn describe_contents(&self, summary: ImageSummary) -> Result<ImageContents, LoadError> {
        let summary = Arc::new(summary);
        let segments = self.describe_segments(&summary);
        let segments = segments.map_err(|error| self.file.report_damage(error))?;
        Ok(ImageContents { summary, segments })
    }

    fn describe_segments(
        &self,
        summary: &Arc<ImageSummary>,
    ) -> Result<Vec<Arc<SealedRows>>, ImageError> {
        let (descriptors, image_row_count) = (&self.descriptor.columns, summary.count_rows());
        let columns = (descriptors.iter().enumerate())
            .map(|(index, column)| summary.open_column(index, column));
        let columns: Vec<_> = columns.collect::<Result<_, _>>()?;
        let describe_segment = |row_group: usize| {
            let rows = &summary.get_row_groups()[row_group];
            let extra_bytes = rows.row_count * ESTIMATED_EXTRA_BYTES_PER_ROW;
            let (mut summaries, mut zone_maps) = (Vec::new(), Vec::new());
            for (column, descriptor) in columns.iter().zip(descriptors) {
                summaries.push(ColumnSummary {
                    byte_count: column.get_uncompressed_size() * rows.row_count / image_row_count
                        + extra_bytes,
                    may_have_external_datums: column.may_have_external_datums(),
                });
                let words = (column.get_statistics(Some(row_group)).keys.to_words())
                    .filter(|_| KeyKind::select(descriptor) == Some(KeyKind::Word));
                zone_maps.push(words.map(|words| Bounds::new(*words.start(), *words.end())));
            }
            for column in HiddenColumn::IN_IMAGE {
                summaries.push(ColumnSummary {
                    byte_count: extra_bytes,
                    may_have_external_datums: false,
                });
                zone_maps.push(
                    matches!(column, HiddenColumn::Address).then(|| get_address_bounds(rows)),
                );
            }
            let source = Box::new(RowGroupColumns {
                parts: self.resources.parts.clone(),
                descriptor: self.descriptor.clone(),
                file: self.file.clone(),
                summary: summary.clone(),
                row_group,
            });
            Arc::new(SealedRows {
                descriptor: self.descriptor.clone(),
                row_count: rows.row_count,
                columns: ColumnGroup::new(
                    &self.resources.store,
                    Some(source),
                    summaries.into_iter(),
                ),
                zone_maps: zone_maps.into(),
                image: Some((summary.clone(), row_group)),
                attribute_counts: rows.attribute_counts.clone(),
            })
        };
        Ok(list_live_row_groups(summary)
            .map(describe_segment)
            .collect())
    }
}

struct RowGroupColumns {
    parts: Arc<PartReader>,
    descriptor: Arc<TableDescriptor>,
    file: Arc<ImageFile>,
    summary: Arc<ImageSummary>,
    row_group: usize,
}

impl RowGroupColumns {
    fn list_parts(&self, index: usize) -> Vec<ImagePart> {
        let Some(descriptor) = self.descriptor.columns.get(index) else {
            return vec![self.summary.get_row_index_part()];
        };
        let column = self.summary.open_column(index, descriptor);
        column
            .expect("each column was opened before")
            .list_parts()
            .collect()
    }

    fn decode_hidden_column(
        &self,
        column: HiddenColumn,
        row_index: &[u8],
    ) -> Result<Column, ImageError> {
        let mut words = Vec::with_capacity(self.summary.get_row_groups()[self.row_group].row_count);
        for (row, row_count) in self.summary.decode_runs(self.row_group, row_index)? {
            let RowVersion { block, offset, .. } = row;
            let (first_word, step) = match column {
                HiddenColumn::Address => (Address { block, offset }.to_word(), 1),
                _ => (row.attribute_count.into(), 0),
            };
            words.extend((0..i64::from(row_count)).map(|index| first_word + index * step));
        }
        Ok(Column::from_integers(&words, None, None))
    }
}

impl ColumnSource for RowGroupColumns {
    fn request_columns(&self, indexes: &[usize]) -> Vec<Vec<Arc<PartRead>>> {
        let (mut column_reads, mut parts, mut positions) = (Vec::new(), Vec::new(), Vec::new());
        for (position, &index) in indexes.iter().enumerate() {
            let name = &self.file.file.name;
            let packed_read =
                PackedColumn::describe_column(name, &self.summary, &self.descriptor, index)
                    .and_then(|column| self.parts.request_packed_column(&self.file, column));
            if packed_read.is_none() {
                parts.extend(self.list_parts(index));
                positions.resize(parts.len(), position);
            }
            column_reads.push(Vec::from_iter(packed_read));
        }
        for (position, read) in positions
            .into_iter()
            .zip(self.parts.request_parts(&self.file, &parts))
        {
            column_reads[position].push(read);
        }
        column_reads
    }

    fn decode_column(&self, index: usize, reads: &[Arc<PartRead>]) -> Result<Column, LoadError> {
        if let [read] = reads
            && read.encoding == Encoding::Packed
        {
            return unpack_row_group(&read.wait_for_result()?, self.row_group)
                .ok_or_else(|| self.file.report_damage("a cached column is malformed"));
        }
        let contents = &wait_for_contents(reads)?;
        let attributes = &self.descriptor.columns;
        let result = match attributes.get(index) {
            Some(descriptor) => (self.summary.open_column(index, descriptor))
                .and_then(|column| column.decode_row_group(self.row_group, contents)),
            None => self.decode_hidden_column(
                HiddenColumn::IN_IMAGE[index - attributes.len()],
                &contents[0],
            ),
        };
        result.map_err(|error| self.file.report_damage(error))
    }

    fn decode_rows(
        &self,
        index: usize,
        reads: &[Arc<PartRead>],
        rows: &[u32],
    ) -> Result<Column, LoadError> {
        let is_parquet = reads.iter().all(|read| read.encoding == Encoding::Parquet);
        let Some(descriptor) = self.descriptor.columns.get(index).filter(|_| is_parquet) else {
            return Ok(gather_rows(&self.decode_column(index, reads)?, rows));
        };
        let contents = &wait_for_contents(reads)?;
        (self.summary.open_column(index, descriptor))
            .and_then(|column| column.decode_selected_rows(self.row_group, contents, rows))
            .map_err(|error| self.file.report_damage(error))
    }
}

fn wait_for_contents(reads: &[Arc<PartRead>]) -> Result<Vec<Bytes>, LoadError> {
    reads.iter().map(|read| read.wait_for_result()).collect()
}
