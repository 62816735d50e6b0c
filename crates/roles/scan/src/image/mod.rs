//! Segments whose columns are decoded from a Parquet image on demand.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use lakeshared_bucket::BucketError;
use lakeshared_columnar::{Bounds, Column, ColumnBuilder, StorageClass};
use lakeshared_lake::{Extent, FileCache, FileRef, ImageEntry, LakeError, map_concurrently};
use lakeshared_parquet_image::{
    ChunkSource, ColumnData, ColumnValues, ImageError, ImageReader, RowGroup, RowGroupColumns,
    RowVersion,
};
use lakeshared_plan::ScanColumn;
use lakeshared_types::TableDescriptor;

use crate::store::{ColumnGroup, ColumnSource, ColumnStore, ColumnSummary, LoadError};
use crate::table::{HiddenColumn, SealedRows};

const CONCURRENT_IMAGE_COUNT: usize = 32;
/// Codes are byte-aligned, so they take more than the bit-packed values in the image.
const ESTIMATED_EXTRA_BYTES_PER_ROW: usize = 2;
/// A small dictionary in the image can expand to a row group's 32 MiB, which no reservation covers.
const DATUM_BATCH_COUNT: usize = 32;

#[derive(Clone)]
pub struct ImageResources {
    pub store: Arc<ColumnStore>,
    pub cache: FileCache,
}

pub struct Image {
    store: Arc<ColumnStore>,
    descriptor: Arc<TableDescriptor>,
    file: Arc<ImageFile>,
    segments: OnceLock<Vec<Arc<SealedRows>>>,
}

pub type ImageRowsResult = Result<Vec<Vec<RowVersion>>, LoadError>;

/// Passes the index of each of `images` to `consume`, with the rows of each of its segments.
pub fn read_rows(images: &[Arc<Image>], consume: &(dyn Fn(usize, ImageRowsResult) + Sync)) {
    let indexes = Vec::from_iter(0..images.len());
    let Ok(_) = map_concurrently(&indexes, CONCURRENT_IMAGE_COUNT, |&index| {
        consume(index, images[index].read_rows());
        Ok::<_, std::convert::Infallible>(())
    });
}

struct ImageFile {
    file: FileRef,
    cache: FileCache,
}

impl ChunkSource for ImageFile {
    fn read_chunk(&self, range: Range<u64>, checksum: u32) -> Result<Bytes, ImageError> {
        let extent = Extent {
            offset: range.start,
            byte_count: range.end - range.start,
            checksum,
        };
        (self.cache.fetch_extent(&self.file, extent)).map_err(|error| match error.into() {
            LoadError::Lost(message) => ImageError::Invalid(message),
            LoadError::Unavailable(message) => ImageError::Unavailable(message),
        })
    }

    fn is_remote(&self) -> bool {
        let empty_extent = Extent {
            offset: 0,
            byte_count: 0,
            checksum: crc32c::crc32c(&[]),
        };
        (self.cache.read_local_extent(&self.file, empty_extent)).is_none()
    }
}

impl From<LakeError> for LoadError {
    fn from(error: LakeError) -> LoadError {
        match error {
            LakeError::Bucket(BucketError::NotFound { .. }) | LakeError::Corrupt { .. } => {
                LoadError::Lost(error.to_string())
            }
            _ => LoadError::Unavailable(error.to_string()),
        }
    }
}

impl Image {
    pub fn new(
        resources: &ImageResources,
        entry: &ImageEntry,
        descriptor: Arc<TableDescriptor>,
    ) -> Arc<Image> {
        let (file, cache) = (entry.file.clone(), resources.cache.clone());
        Arc::new(Image {
            store: resources.store.clone(),
            descriptor,
            file: Arc::new(ImageFile { file, cache }),
            segments: OnceLock::new(),
        })
    }

    /// Returns `None` until [`read_rows`] has succeeded.
    pub fn get_segments(&self) -> Option<&[Arc<SealedRows>]> {
        self.segments.get().map(Vec::as_slice)
    }

    fn read_rows(&self) -> ImageRowsResult {
        let content = self.file.cache.read_file(&self.file.file)?;
        let file_name: Arc<str> = self.file.file.name.as_str().into();
        let (mut segments, mut versions) = (Vec::new(), Vec::new());
        let result = self.store.run_decoding(|| {
            let reader = ImageReader::open(content)?.with_chunk_source(self.file.clone())?;
            for index in 0..reader.get_row_group_count() {
                let RowGroup { rows, columns } = reader.read_row_group(index)?;
                if !rows.is_empty() {
                    let source = ImageColumns {
                        descriptor: self.descriptor.clone(),
                        columns,
                        file_name: file_name.clone(),
                    };
                    segments.push(Arc::new(self.describe_image_rows(&rows, source)));
                    versions.push(rows);
                }
            }
            Ok(())
        });
        result.map_err(|error| LoadError::Lost(format!("cannot read {file_name}: {error:#}")))?;
        self.segments.get_or_init(|| segments);
        Ok(versions)
    }

    fn describe_image_rows(&self, rows: &[RowVersion], source: ImageColumns) -> SealedRows {
        let (mut summaries, mut zone_maps) = (Vec::new(), Vec::new());
        for (index, column) in self.descriptor.columns.iter().enumerate() {
            summaries.push(ColumnSummary {
                byte_count: source.columns.get_uncompressed_size(index)
                    + rows.len() * ESTIMATED_EXTRA_BYTES_PER_ROW,
                may_have_external_datums: column.layout.length == -1
                    && !source.columns.is_typed_column_complete(index, column),
            });
            let range = source.columns.get_word_range(index, column);
            zone_maps.push(range.map(|range| Bounds::new(*range.start(), *range.end())));
        }
        for _ in HiddenColumn::IN_IMAGE {
            summaries.push(ColumnSummary {
                byte_count: rows.len() * ESTIMATED_EXTRA_BYTES_PER_ROW,
                may_have_external_datums: false,
            });
            zone_maps.push(None);
        }
        let [first_address, last_address] = [&rows[0], &rows[rows.len() - 1]].map(get_address);
        zone_maps[HiddenColumn::Address.get_index(summaries.len())] =
            Some(Bounds::new(first_address, last_address));
        let counts = || rows.iter().map(|row| row.attribute_count);
        SealedRows {
            descriptor: self.descriptor.clone(),
            row_count: rows.len(),
            columns: ColumnGroup::new(&self.store, Some(Box::new(source)), summaries.into_iter()),
            zone_maps: zone_maps.into(),
            attribute_counts: counts().min().unwrap_or(0)..=counts().max().unwrap_or(0),
        }
    }
}

fn get_address(row: &RowVersion) -> i64 {
    ScanColumn::encode_address(row.block, row.offset)
}

struct ImageColumns {
    descriptor: Arc<TableDescriptor>,
    columns: RowGroupColumns,
    file_name: Arc<str>,
}

impl ImageColumns {
    fn decode_column(&self, index: usize, chunk: Option<Bytes>) -> Result<Column, ImageError> {
        let attributes = &self.descriptor.columns;
        if let Some(column) = attributes.get(index) {
            let class = StorageClass::from_descriptor(column);
            if !ColumnData::has_datums(column) {
                let data = self.columns.read_column(index, column, chunk)?;
                return Ok(encode_column(class, &data));
            }
            let mut builder = ColumnBuilder::new(class);
            for data in
                (self.columns).read_column_batches(index, column, chunk, DATUM_BATCH_COUNT)?
            {
                append_values(&mut builder, &data?);
            }
            return Ok(builder.finish());
        }
        let get_word = |row: &RowVersion| match HiddenColumn::IN_IMAGE[index - attributes.len()] {
            HiddenColumn::Address => get_address(row),
            _ => i64::from(row.attribute_count),
        };
        let words: Vec<i64> = self.columns.read_rows()?.iter().map(get_word).collect();
        Ok(Column::from_integers(&words, None, None))
    }

    fn convert_error(&self, error: ImageError) -> LoadError {
        let message = format!("cannot read {}: {error}", self.file_name);
        match error {
            ImageError::Unavailable(_) => LoadError::Unavailable(message),
            _ => LoadError::Lost(message),
        }
    }
}

impl ColumnSource for ImageColumns {
    fn is_remote(&self) -> bool {
        self.columns.is_remote()
    }

    fn get_fetch_size(&self, index: usize) -> usize {
        self.columns.get_compressed_size(index)
    }

    fn fetch_column(&self, index: usize) -> Result<Option<Bytes>, LoadError> {
        (self.columns.fetch_column(index)).map_err(|error| self.convert_error(error))
    }

    fn read_column(&self, index: usize, fetched: Option<Bytes>) -> Result<Column, LoadError> {
        (self.decode_column(index, fetched)).map_err(|error| self.convert_error(error))
    }
}

fn encode_column(class: StorageClass, data: &ColumnData) -> Column {
    match &data.values {
        _ if data.is_null.contains(&true) => {}
        ColumnValues::Words(words) => return Column::from_integers(words, None, None),
        ColumnValues::Decimals {
            scale,
            values,
            exceptions,
        } if exceptions.is_empty() => {
            return Column::from_integers(values, Some((*scale).into()), None);
        }
        _ => {}
    }
    let mut builder = ColumnBuilder::with_capacity(class, data.is_null.len());
    append_values(&mut builder, data);
    builder.finish()
}

fn append_values(builder: &mut ColumnBuilder, data: &ColumnData) {
    let mut next_exception_index = 0;
    for (row, &is_null) in data.is_null.iter().enumerate() {
        match &data.values {
            _ if is_null => builder.push_null(),
            ColumnValues::Words(words) => builder.push_word(words[row]),
            ColumnValues::Decimals {
                scale,
                values,
                exceptions,
            } => match exceptions.get(next_exception_index) {
                Some((exception_row, datum)) if *exception_row as usize == row => {
                    builder.push_datum_bytes(datum);
                    next_exception_index += 1;
                }
                _ => builder.push_scaled_numeric(values[row], u16::from(*scale)),
            },
            ColumnValues::Datums { offsets, bytes } => {
                builder.push_datum_bytes(&bytes[offsets[row] as usize..offsets[row + 1] as usize]);
            }
        }
    }
}
