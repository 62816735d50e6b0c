//! The Parquet container: encodings, metadata and the checksum.
//!
//! The four bytes before the Parquet footer, which other readers skip, are the CRC-32C of all
//! other bytes of the file. The [page index](crate::page_index) precedes them.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use arrow_schema::{Field, Schema, SchemaRef};
use bytes::Bytes;
use lakeshared_types::{BlockNumber, Lsn, TableDescriptor, Xid};
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::arrow::arrow_writer::{
    ArrowRowGroupWriterFactory, ArrowWriterOptions, compute_leaves,
};
use parquet::arrow::{ArrowWriter, ProjectionMask};
use parquet::basic::{Compression, Encoding, Type as PhysicalType, ZstdLevel};
use parquet::file::metadata::{
    KeyValue, ParquetMetaDataReader, ParquetMetaDataWriter, RowGroupMetaData,
};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{ColumnPath, Type, TypePtr};
use serde::{Deserialize, Serialize};

use crate::EncodedImage;
use crate::assembly::ImageAssembler;
use crate::decimal::resize_integers;
use crate::error::{Result, report_invalid};
use crate::page_index::{HeapPage, encode_page_index};
use crate::plain::{PlainColumn, get_arrow_type};
use crate::schema::{FileColumn, build_schema, list_file_columns};

pub const FORMAT_VERSION: u32 = 2;
const VERSION_KEY: &str = "lakeshared.format_version";
const LSN_KEY: &str = "lakeshared.lsn";
const METADATA_KEY: &str = "lakeshared.image";

/// A column with more distinct data than this falls back to plain encoding.
const MAX_DICTIONARY_BYTES: usize = 64 << 10;
/// Ends a page early where rows are much wider than the stripe's average.
const MAX_DATA_PAGE_BYTES: usize = 256 << 10;
/// Pages end at multiples of this, which is the block size of the delta encoding.
const WRITE_BATCH_ROW_COUNT: usize = 128;
/// A background thread can yield after this many values.
const ROWS_PER_WRITE: usize = 32 * WRITE_BATCH_ROW_COUNT;
/// The encoder stays below this, so a larger count is corrupt and must not size an allocation.
const MAX_ROW_GROUP_ROW_COUNT: usize = 65_536;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageMetadata {
    pub descriptor: TableDescriptor,
    pub lsn: Lsn,
    pub first_block: BlockNumber,
    pub block_count: u32,
    /// The first page whose rows are incomplete, because it is corrupt or a visible tuple does not
    /// match the descriptor. The image then yields pages, but no rows.
    pub malformed_block: Option<BlockNumber>,
}

/// Admits one image of a wide table at a time, because its row groups and its metadata can take many
/// times the size of its pages.
pub struct WideImageLock(Mutex<()>);

impl WideImageLock {
    const MAX_NARROW_COLUMN_COUNT: usize = 200;

    pub const fn new() -> WideImageLock {
        WideImageLock(Mutex::new(()))
    }

    pub fn lock_if_wide(&self, descriptor: &TableDescriptor) -> Option<MutexGuard<'_, ()>> {
        let is_wide = descriptor.columns.len() > Self::MAX_NARROW_COLUMN_COUNT;
        is_wide.then(|| self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

pub struct FileWriter {
    writer: SerializedFileWriter<Vec<u8>>,
    /// One for each column. A factory creates the writers of all its columns at once, and each of
    /// those allocates over 1 MiB.
    factories: Vec<ArrowRowGroupWriterFactory>,
    arrow_schema: SchemaRef,
    assembler: ImageAssembler,
}

impl FileWriter {
    /// Parquet pages get about `page_row_count` rows each.
    pub fn new(
        columns: &[FileColumn],
        descriptor: &TableDescriptor,
        page_row_count: usize,
    ) -> Result<FileWriter> {
        let attribute_count = descriptor.columns.len();
        let build_field = |column: &FileColumn| {
            Field::new(&column.name, column.get_arrow_type(), column.is_nullable)
        };
        let fields: Vec<Field> = columns.iter().map(build_field).collect();
        let arrow_schema = Arc::new(Schema::new(fields));
        let options = ArrowWriterOptions::new()
            .with_properties(build_properties(columns, attribute_count, page_row_count))
            .with_parquet_schema(build_schema(columns, true)?)
            .with_skip_arrow_metadata(true);
        let (writer, _) =
            ArrowWriter::try_new_with_options(Vec::new(), arrow_schema.clone(), options)?
                .into_serialized_writer()?;
        let create_factory = |(index, column): (usize, &TypePtr)| {
            let schema = Type::group_type_builder("column").with_fields(vec![column.clone()]);
            let (schema, properties) = (Arc::new(schema.build()?), writer.properties().clone());
            let column_file = SerializedFileWriter::new(std::io::sink(), schema, properties)?;
            let arrow_schema = Arc::new(arrow_schema.project(&[index])?);
            Ok(ArrowRowGroupWriterFactory::new(&column_file, arrow_schema))
        };
        let parquet_columns = writer.schema_descr().root_schema().get_fields().iter();
        Ok(FileWriter {
            factories: parquet_columns
                .enumerate()
                .map(create_factory)
                .collect::<Result<_>>()?,
            writer,
            arrow_schema,
            assembler: ImageAssembler::new(descriptor),
        })
    }

    pub fn write_row_group(&mut self, columns: Vec<PlainColumn>) -> Result<()> {
        self.assembler.add_row_group(|index| Ok(&columns[index]))?;
        let row_group_index = self.writer.flushed_row_groups().len();
        let mut row_group = self.writer.next_row_group()?;
        for (index, column) in columns.into_iter().enumerate() {
            let field = self.arrow_schema.field(index);
            let array = resize_integers(column.into_array()?, field.data_type())?;
            let writers = self.factories[index].create_column_writers(row_group_index)?;
            for (leaf_index, mut writer) in writers.into_iter().enumerate() {
                for offset in (0..array.len()).step_by(ROWS_PER_WRITE) {
                    lakeshared_types::yield_expired_slice();
                    let part = array.slice(offset, ROWS_PER_WRITE.min(array.len() - offset));
                    writer.write(&compute_leaves(field, &part)?[leaf_index])?;
                }
                writer.close()?.append_to_row_group(&mut row_group)?;
            }
        }
        row_group.close()?;
        Ok(())
    }

    pub fn finish_file(
        mut self,
        metadata: &ImageMetadata,
        heap_pages: Vec<HeapPage>,
        pending_xids: Vec<Xid>,
    ) -> Result<EncodedImage> {
        let json = serde_json::to_string(metadata).map_err(report_invalid)?;
        for (key, value) in [
            (VERSION_KEY, FORMAT_VERSION.to_string()),
            (LSN_KEY, metadata.lsn.to_string()),
            (METADATA_KEY, json),
        ] {
            let entry = KeyValue::new(key.to_owned(), value);
            self.writer.append_key_value_metadata(entry);
        }
        let footer = self.writer.finish()?;
        let source = Bytes::from(std::mem::take(self.writer.inner_mut()));
        let row_groups = footer.row_groups().to_vec();
        let image =
            (self.assembler).assemble_image(&source, row_groups, metadata, FORMAT_VERSION)?;
        drop(source);
        let content = Bytes::from(image.content);
        let index = encode_page_index(
            &content,
            &image.row_groups,
            &metadata.descriptor,
            metadata.first_block,
            heap_pages,
        )?;
        let index_range = content.len()..content.len() + index.len();
        let mut content = Vec::from(content);
        content.extend(index);
        content.extend([0; 4]);
        let footer = footer.into_builder().set_row_groups(image.row_groups);
        let footer = footer.set_column_index(None).set_offset_index(None).build();
        ParquetMetaDataWriter::new(&mut content, &footer).finish()?;
        let (range, checksum) = compute_checksum(&content)?;
        content[range].copy_from_slice(&checksum);
        Ok(EncodedImage {
            content: content.into(),
            index_range,
            summary: image.summary,
            pending_xids,
        })
    }
}

/// `journal/parquet-encoding.md` has the measurements behind these choices.
fn build_properties(
    columns: &[FileColumn],
    attribute_count: usize,
    page_row_count: usize,
) -> WriterProperties {
    // Without Parquet's page indexes, nothing lies between the checksum and the footer.
    let mut builder = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_offset_index_disabled(true)
        .set_data_page_row_count_limit(page_row_count.max(WRITE_BATCH_ROW_COUNT))
        .set_data_page_size_limit(MAX_DATA_PAGE_BYTES)
        .set_write_batch_size(WRITE_BATCH_ROW_COUNT)
        .set_dictionary_enabled(false)
        .set_dictionary_page_size_limit(MAX_DICTIONARY_BYTES);
    for (index, column) in columns.iter().enumerate() {
        let path = ColumnPath::new(vec![column.name.clone()]);
        let is_hidden = index >= attribute_count;
        if is_hidden {
            builder = builder.set_column_statistics_enabled(path.clone(), EnabledStatistics::None);
        }
        builder = match column.codec.get_physical_type() {
            PhysicalType::INT32 | PhysicalType::INT64 => {
                builder.set_column_encoding(path, Encoding::DELTA_BINARY_PACKED)
            }
            PhysicalType::BYTE_ARRAY => builder.set_column_dictionary_enabled(path, !is_hidden),
            // Parquet's bounds exclude NaN, so readers that prune by them would skip it.
            PhysicalType::FLOAT | PhysicalType::DOUBLE => {
                builder.set_column_statistics_enabled(path, EnabledStatistics::None)
            }
            _ => builder,
        };
    }
    builder.build()
}

/// Returns where the checksum belongs, and its value.
fn compute_checksum(content: &[u8]) -> Result<(Range<usize>, [u8; 4])> {
    let locate_checksum = || {
        let (content, footer_length) = content.strip_suffix(b"PAR1")?.split_last_chunk()?;
        let footer_length = u32::from_le_bytes(*footer_length) as usize;
        let end = content.len().checked_sub(footer_length)?;
        Some(end.checked_sub(4)?..end)
    };
    let range = locate_checksum().ok_or_else(|| report_invalid("it has no footer"))?;
    let checksum = crc32c::crc32c(&content[..range.start]);
    let checksum = crc32c::crc32c_append(checksum, &content[range.end..]);
    Ok((range, checksum.to_le_bytes()))
}

pub struct FileReader {
    pub content: Bytes,
    pub version: u32,
    parquet_metadata: ArrowReaderMetadata,
    pub columns: Vec<FileColumn>,
    pub metadata: ImageMetadata,
}

impl FileReader {
    pub fn open(content: Bytes) -> Result<FileReader> {
        let (range, checksum) = compute_checksum(&content)?;
        if content[range] != checksum {
            return Err(report_invalid("its checksum does not match"));
        }
        let (metadata, version) = catch_parser_panic(|| read_image_metadata(&content))?;
        let columns = list_file_columns(&metadata.descriptor, version);
        let schema = Arc::new(build_schema(&columns, false)?);
        let options = ArrowReaderOptions::new().with_parquet_schema(schema);
        let parquet_metadata =
            catch_parser_panic(|| Ok(ArrowReaderMetadata::load(&content, options)?))?;
        Ok(FileReader {
            parquet_metadata,
            content,
            version,
            columns,
            metadata,
        })
    }

    pub fn get_row_groups(&self) -> &[RowGroupMetaData] {
        self.parquet_metadata.metadata().row_groups()
    }

    /// All columns of a row group have the same number of rows.
    pub fn read_column(&self, row_group: usize, column_index: usize) -> Result<PlainColumn> {
        let row_count = self.get_row_groups()[row_group].num_rows() as usize;
        if !(1..=MAX_ROW_GROUP_ROW_COUNT).contains(&row_count) {
            return Err(report_invalid(format!("a row group has {row_count} rows")));
        }
        let (content, metadata) = (self.content.clone(), self.parquet_metadata.clone());
        let projection = ProjectionMask::leaves(metadata.parquet_schema(), [column_index]);
        let batch = catch_parser_panic(|| {
            let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(content, metadata)
                .with_row_groups(vec![row_group])
                .with_projection(projection)
                .with_batch_size(row_count);
            Ok(builder.build()?.next().transpose()?)
        })?;
        let batch = batch.filter(|batch| batch.num_rows() == row_count);
        let batch = batch.ok_or_else(|| report_invalid("a column is too short"))?;
        let physical_type = self.columns[column_index].codec.get_physical_type();
        let array = resize_integers(batch.column(0).clone(), &get_arrow_type(physical_type))?;
        PlainColumn::from_array(physical_type, &array)
    }
}

/// The `parquet` crate panics on some malformed files.
pub fn catch_parser_panic<T>(parse: impl FnOnce() -> Result<T>) -> Result<T> {
    let result = lakeshared_types::catch_panic(parse);
    result.unwrap_or_else(|_| Err(report_invalid("the Parquet decoder panicked")))
}

/// Also returns the format version.
fn read_image_metadata(content: &Bytes) -> Result<(ImageMetadata, u32)> {
    let metadata = ParquetMetaDataReader::new().parse_and_finish(content)?;
    let find_value = |key| {
        let mut entries = metadata.file_metadata().key_value_metadata()?.iter();
        entries.find(|entry| entry.key == key)?.value.as_deref()
    };
    let version = find_value(VERSION_KEY).unwrap_or("absent");
    let Ok(version @ 1..=FORMAT_VERSION) = version.parse() else {
        return Err(report_invalid(format!(
            "its format version is {version}, but this release reads 1 to {FORMAT_VERSION}"
        )));
    };
    let metadata = serde_json::from_str(find_value(METADATA_KEY).unwrap_or_default());
    Ok((metadata.map_err(report_invalid)?, version))
}
