//! Parquet files with the types that the Iceberg specification prescribes.

use std::sync::Arc;

use bytes::Bytes;
use lakeshared_parquet_image::select_decimal_type;
use parquet::basic::{
    Compression, LogicalType, Repetition, TimeUnit, Type as PhysicalType, ZstdLevel,
};
use parquet::column::writer::ColumnWriter;
use parquet::data_type::{ByteArray, FixedLenByteArray};
use parquet::errors::Result;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{ColumnDescriptor, ColumnPath, Type};

use crate::column::{Column, ColumnType, Value};

/// The reserved field IDs of position delete files.
pub(crate) const DELETED_PATH_FIELD_ID: i32 = 2_147_483_546;
const DELETED_POSITION_FIELD_ID: i32 = 2_147_483_545;
const ROW_GROUP_MEMORY_BYTES: usize = 32 << 20;

/// Only the list of the column's physical type is used.
#[derive(Default)]
struct ColumnBuffer {
    definition_levels: Vec<i16>,
    integers: Vec<i128>,
    floats: Vec<f32>,
    doubles: Vec<f64>,
    byte_arrays: Vec<ByteArray>,
}

/// Builds one file in memory.
pub(crate) struct DataFileWriter {
    writer: SerializedFileWriter<Vec<u8>>,
    buffers: Vec<ColumnBuffer>,
    buffered_bytes: usize,
    row_count: u64,
}

impl DataFileWriter {
    pub(crate) fn new(columns: &[Column], repetition: Repetition) -> Result<DataFileWriter> {
        let fields = (columns.iter()).map(|column| build_field(column, repetition).map(Arc::new));
        let schema = Type::group_type_builder("table").with_fields(fields.collect::<Result<_>>()?);
        let compression = Compression::ZSTD(ZstdLevel::default());
        let mut properties = WriterProperties::builder().set_compression(compression);
        // Parquet's bounds exclude NaN, so readers that prune by them would skip it.
        for column in columns {
            if matches!(column.column_type, ColumnType::Float | ColumnType::Double) {
                let path = ColumnPath::new(vec![column.name.clone()]);
                properties =
                    properties.set_column_statistics_enabled(path, EnabledStatistics::None);
            }
        }
        let (schema, properties) = (Arc::new(schema.build()?), Arc::new(properties.build()));
        Ok(DataFileWriter {
            writer: SerializedFileWriter::new(Vec::new(), schema, properties)?,
            buffers: columns.iter().map(|_| ColumnBuffer::default()).collect(),
            buffered_bytes: 0,
            row_count: 0,
        })
    }

    /// `values` has one element for each column.
    pub(crate) fn add_row(&mut self, values: &[Option<Value<'_>>]) -> Result<()> {
        for (buffer, value) in self.buffers.iter_mut().zip(values) {
            buffer.definition_levels.push(value.is_some().into());
            self.buffered_bytes += size_of::<Value>();
            match *value {
                None => {}
                Some(Value::Integer(value)) => buffer.integers.push(value),
                Some(Value::Float(value)) => buffer.floats.push(value),
                Some(Value::Double(value)) => buffer.doubles.push(value),
                Some(Value::Bytes(value)) => {
                    self.buffered_bytes += size_of::<ByteArray>() + value.len();
                    buffer.byte_arrays.push(value.into());
                }
            }
        }
        self.row_count += 1;
        if self.buffered_bytes >= ROW_GROUP_MEMORY_BYTES {
            self.write_row_group()?;
        }
        Ok(())
    }

    pub(crate) fn get_row_count(&self) -> u64 {
        self.row_count
    }

    /// It excludes the row group in progress.
    pub(crate) fn get_byte_count(&self) -> usize {
        self.writer.bytes_written()
    }

    pub(crate) fn finish_file(mut self) -> Result<Bytes> {
        if self.buffered_bytes > 0 {
            self.write_row_group()?;
        }
        Ok(self.writer.into_inner()?.into())
    }

    fn write_row_group(&mut self) -> Result<()> {
        let mut row_group = self.writer.next_row_group()?;
        for buffer in &mut self.buffers {
            let mut column = row_group.next_column()?.expect("each buffer has a column");
            write_column(column.untyped(), std::mem::take(buffer))?;
            column.close()?;
        }
        self.buffered_bytes = 0;
        row_group.close().map(drop)
    }
}

/// Returns a position delete file. `positions` are ascending.
pub(crate) fn encode_position_deletes(data_file_url: &str, positions: &[u64]) -> Result<Bytes> {
    let columns = [
        (DELETED_PATH_FIELD_ID, "file_path", ColumnType::String),
        (DELETED_POSITION_FIELD_ID, "pos", ColumnType::Long),
    ];
    let columns = columns.map(|(id, name, column_type)| Column {
        id,
        name: name.to_owned(),
        column_type,
    });
    let mut writer = DataFileWriter::new(&columns, Repetition::REQUIRED)?;
    for &position in positions {
        let path = Value::Bytes(data_file_url.as_bytes());
        writer.add_row(&[Some(path), Some(Value::Integer(position.into()))])?;
    }
    writer.finish_file()
}

fn write_column(writer: &mut ColumnWriter<'_>, buffer: ColumnBuffer) -> Result<usize> {
    let (levels, integers) = (Some(&buffer.definition_levels[..]), buffer.integers.iter());
    match writer {
        ColumnWriter::BoolColumnWriter(writer) => {
            let values: Vec<bool> = integers.map(|&value| value != 0).collect();
            writer.write_batch(&values, levels, None)
        }
        ColumnWriter::Int32ColumnWriter(writer) => {
            let values: Vec<i32> = integers.map(|&value| value as i32).collect();
            writer.write_batch(&values, levels, None)
        }
        ColumnWriter::Int64ColumnWriter(writer) => {
            let values: Vec<i64> = integers.map(|&value| value as i64).collect();
            writer.write_batch(&values, levels, None)
        }
        ColumnWriter::FloatColumnWriter(writer) => writer.write_batch(&buffer.floats, levels, None),
        ColumnWriter::DoubleColumnWriter(writer) => {
            writer.write_batch(&buffer.doubles, levels, None)
        }
        ColumnWriter::ByteArrayColumnWriter(writer) => {
            writer.write_batch(&buffer.byte_arrays, levels, None)
        }
        ColumnWriter::FixedLenByteArrayColumnWriter(writer) => {
            let start = size_of::<i128>() - writer.get_descriptor().type_length() as usize;
            let decimals = integers.map(|value| ByteArray::from(&value.to_be_bytes()[start..]));
            let values = decimals
                .chain(buffer.byte_arrays)
                .map(FixedLenByteArray::from);
            writer.write_batch(&values.collect::<Vec<_>>(), levels, None)
        }
        ColumnWriter::Int96ColumnWriter(_) => unreachable!("no column type is stored as INT96"),
    }
}

/// Tells whether `field` of an image has the physical type that Iceberg prescribes for `column`.
pub(crate) fn has_prescribed_type(field: &ColumnDescriptor, column: &Column) -> bool {
    let Ok(Type::PrimitiveType {
        physical_type,
        type_length,
        ..
    }) = build_field(column, Repetition::OPTIONAL)
    else {
        return false;
    };
    field.physical_type() == physical_type && field.type_length().max(0) == type_length.max(0)
}

fn build_field(column: &Column, repetition: Repetition) -> Result<Type> {
    use PhysicalType::*;
    let start_field = |physical_type, logical_type| {
        Type::primitive_type_builder(&column.name, physical_type)
            .with_id(Some(column.id))
            .with_repetition(repetition)
            .with_logical_type(logical_type)
    };
    let builder = match column.column_type {
        ColumnType::Boolean => start_field(BOOLEAN, None),
        ColumnType::Int => start_field(INT32, None),
        ColumnType::Long => start_field(INT64, None),
        ColumnType::Float => start_field(FLOAT, None),
        ColumnType::Double => start_field(DOUBLE, None),
        ColumnType::Decimal { precision, scale } => {
            let logical_type = Some(LogicalType::decimal(scale.into(), precision.into()));
            let (physical_type, length) = select_decimal_type(precision);
            let mut builder = start_field(physical_type, logical_type);
            if physical_type == FIXED_LEN_BYTE_ARRAY {
                builder = builder.with_length(length);
            }
            (builder.with_precision(precision.into())).with_scale(scale.into())
        }
        ColumnType::Date => start_field(INT32, Some(LogicalType::Date)),
        ColumnType::Time => start_field(INT64, Some(LogicalType::time(false, TimeUnit::MICROS))),
        ColumnType::Timestamp { is_utc } => start_field(
            INT64,
            Some(LogicalType::timestamp(is_utc, TimeUnit::MICROS)),
        ),
        ColumnType::Uuid => {
            start_field(FIXED_LEN_BYTE_ARRAY, Some(LogicalType::Uuid)).with_length(16)
        }
        ColumnType::String | ColumnType::Text => start_field(BYTE_ARRAY, Some(LogicalType::String)),
        ColumnType::Binary => start_field(BYTE_ARRAY, None),
    };
    builder.build()
}
