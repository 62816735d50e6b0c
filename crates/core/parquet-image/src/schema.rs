//! The Parquet schema of a table: its attributes in order, and then the hidden columns.

use std::collections::HashSet;
use std::sync::Arc;

use arrow_schema::DataType;
use lakeshared_types::TableDescriptor;
use parquet::basic::{LogicalType, Repetition, Type as PhysicalType};
use parquet::schema::types::{SchemaDescriptor, Type};

use crate::codec::Codec;
use crate::decimal::select_decimal_type;
use crate::error::Result;
use crate::plain::{FIXED_LENGTH, get_arrow_type};

const HIDDEN_PREFIX: &str = "_ls_";
/// An attribute's field ID is its `attnum`, which is at most 1600.
const FIRST_HIDDEN_FIELD_ID: i32 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hidden {
    /// Whether the row belongs to the table at the image's LSN.
    Visible,
    Block,
    /// The line pointer number. 0 marks the one row of a page without tuples.
    Offset,
    PendingInserter,
    PendingDeleter,
    Xmin,
    Xmax,
    CommandId,
    /// `t_ctid`; see [`crate::layout::encode_ctid`].
    Ctid,
    /// `t_infomask2` in the high half and `t_infomask` in the low half.
    Flags,
    /// The tuple's byte position, or 0 if it directly precedes the previous row's tuple.
    Position,
    /// See [`crate::overflow`].
    Overflow,
    /// The whole tuple, if the other columns do not reproduce it.
    Tuple,
    /// On the first row of each page; see [`crate::layout`].
    Page,
}

const HIDDEN_COLUMNS: [(&str, Codec); 14] = [
    ("visible", Codec::Boolean),
    ("block", Codec::Oid),
    ("offset", Codec::Oid),
    ("pending_inserter", Codec::Oid),
    ("pending_deleter", Codec::Oid),
    ("xmin", Codec::Oid),
    ("xmax", Codec::Oid),
    ("command_id", Codec::Oid),
    ("ctid", Codec::Integer { bit_width: 64 }),
    ("flags", Codec::Oid),
    ("position", Codec::Oid),
    ("overflow", Codec::Raw),
    ("tuple", Codec::Raw),
    ("page", Codec::Raw),
];

#[derive(Clone)]
pub struct FileColumn {
    pub name: String,
    pub field_id: i32,
    pub codec: Codec,
    pub is_nullable: bool,
    pub physical_type: PhysicalType,
    /// The size of a `FIXED_LEN_BYTE_ARRAY` value.
    pub fixed_length: i32,
}

impl FileColumn {
    pub fn new(
        name: String,
        field_id: i32,
        codec: Codec,
        is_nullable: bool,
        format_version: u32,
    ) -> FileColumn {
        let (physical_type, fixed_length) = match codec {
            Codec::Decimal { precision, .. } | Codec::WideDecimal { precision, .. }
                if format_version > 1 =>
            {
                select_decimal_type(precision)
            }
            _ => (codec.get_physical_type(), FIXED_LENGTH as i32),
        };
        FileColumn {
            name,
            field_id,
            codec,
            is_nullable,
            physical_type,
            fixed_length,
        }
    }

    pub fn get_arrow_type(&self) -> DataType {
        match self.physical_type {
            PhysicalType::FIXED_LEN_BYTE_ARRAY => DataType::FixedSizeBinary(self.fixed_length),
            physical_type => get_arrow_type(physical_type),
        }
    }
}

pub fn list_file_columns(descriptor: &TableDescriptor, format_version: u32) -> Vec<FileColumn> {
    let build_column = |name, field_id, codec, is_nullable| {
        FileColumn::new(name, field_id, codec, is_nullable, format_version)
    };
    let mut names = HashSet::new();
    let attributes = descriptor.columns.iter().zip(1..).map(|(column, number)| {
        let name = &column.name;
        let name = if column.is_dropped() {
            format!("{HIDDEN_PREFIX}dropped_{number}")
        } else if name.starts_with(HIDDEN_PREFIX) || !names.insert(name) {
            format!("{HIDDEN_PREFIX}renamed_{number}_{name}")
        } else {
            name.clone()
        };
        build_column(name, number, Codec::select(column), true)
    });
    let hidden_columns = HIDDEN_COLUMNS.into_iter().zip(FIRST_HIDDEN_FIELD_ID..);
    let hidden_columns = hidden_columns.map(|((name, codec), field_id)| {
        build_column(
            format!("{HIDDEN_PREFIX}{name}"),
            field_id,
            codec,
            codec == Codec::Raw,
        )
    });
    attributes.chain(hidden_columns).collect()
}

/// Files are written with logical types, and read without them to avoid conversions.
pub fn build_schema(columns: &[FileColumn], has_logical_types: bool) -> Result<SchemaDescriptor> {
    let build_field = |column: &FileColumn| {
        let physical_type = column.physical_type;
        let logical_type = column
            .codec
            .get_logical_type()
            .filter(|_| has_logical_types);
        let mut builder = Type::primitive_type_builder(&column.name, physical_type)
            .with_id(Some(column.field_id));
        if !column.is_nullable {
            builder = builder.with_repetition(Repetition::REQUIRED);
        }
        if physical_type == PhysicalType::FIXED_LEN_BYTE_ARRAY {
            builder = builder.with_length(column.fixed_length);
        }
        if let Some(LogicalType::Decimal(decimal)) = &logical_type {
            builder = builder
                .with_precision(decimal.precision)
                .with_scale(decimal.scale);
        }
        Ok(Arc::new(builder.with_logical_type(logical_type).build()?))
    };
    let fields = columns.iter().map(build_field).collect::<Result<_>>()?;
    let root = Type::group_type_builder("row").with_fields(fields);
    Ok(SchemaDescriptor::new(Arc::new(root.build()?)))
}
