//! The part of a stripe's Parquet image that is valid at a snapshot's LSN.

use std::collections::BTreeSet;

use anyhow::Context;
use arrow_array::cast::AsArray;
use arrow_array::types::{Float32Type, Float64Type, UInt32Type};
use arrow_array::{Array, RecordBatch};
use bytes::Bytes;
use lakeshared_bucket::Bucket;
use lakeshared_lake::{FileRef, LakeError, ShardReader, StripeEvent};
use lakeshared_parquet_image::ImageReader;
use lakeshared_pgformat::tuple::TupleHeader;
use lakeshared_pgformat::{BlockChange, RowChange};
use lakeshared_types::{BlockNumber, Datum, Lsn, Oid, StripeId, TableDescriptor, type_oids};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use crate::column::{Column, ColumnType};
use crate::data_file::has_prescribed_type;

const HIDDEN_COLUMN_NAMES: [&str; 7] = [
    "_ls_visible",
    "_ls_block",
    "_ls_offset",
    "_ls_pending_deleter",
    "_ls_overflow",
    "_ls_tuple",
    "_ls_flags",
];

/// A block and a line pointer number.
pub(crate) type Address = (BlockNumber, u16);

pub(crate) struct ReusedImage {
    pub(crate) file: FileRef,
    pub(crate) row_count: u64,
    /// Whether it stores a tuple that is rolled back, uncommitted or dead at its own LSN.
    has_invisible_tuple: bool,
    /// Ascending positions in the file.
    pub(crate) deleted_positions: Vec<u64>,
    /// The stripe's rows are the image's undeleted ones, and those visible at these addresses.
    pub(crate) tail_addresses: BTreeSet<Address>,
}

pub(crate) enum StripePlan {
    Reuse(ReusedImage),
    /// All rows come from PostgreSQL, for the given reason.
    Copy(&'static str),
}

pub(crate) fn plan_stripe(
    bucket: &Bucket,
    reader: &ShardReader,
    stripe: StripeId,
    columns: &[Column],
    lsn: Lsn,
) -> anyhow::Result<StripePlan> {
    const NO_IMAGE: StripePlan = StripePlan::Copy("a stripe had no Parquet image at the LSN");
    let history = match reader.read_stripe(stripe, lsn) {
        Err(
            LakeError::AwaitingImage(_)
            | LakeError::UnknownTable(_)
            | LakeError::OutsideRetention { .. },
        ) => return Ok(NO_IMAGE),
        result => result?,
    };
    let Some(image) = history.image.filter(|image| image.lsn <= lsn) else {
        return Ok(NO_IMAGE);
    };
    let content = image.file.download_content(bucket)?;
    let image_reader = ImageReader::open(content.clone())?;
    let metadata = image_reader.get_metadata();
    let current = &reader.get_manifest().tables[&stripe.fork.relation].descriptor;
    let has_columns = |column| is_column_current(column, &metadata.descriptor, current);
    // After a rollback of `ADD COLUMN`, a later column gets that field ID, and must be null here.
    let last_number = columns.last().map_or(0, |column| column.id as usize);
    let has_extra_default = (metadata.descriptor.columns.iter().skip(last_number))
        .any(|column| column.missing_value != Datum::Null);
    if metadata.malformed_block.is_some() || has_extra_default || !columns.iter().all(has_columns) {
        return Ok(StripePlan::Copy("a column has changed since an image"));
    }
    let builder = ParquetRecordBatchReaderBuilder::try_new(content)?;
    let fields = &builder.parquet_schema().columns()[..metadata.descriptor.columns.len()];
    let is_conforming = |column: &Column| {
        (fields.get(column.id as usize - 1)).is_none_or(|field| has_prescribed_type(field, column))
    };
    if !columns.iter().all(is_conforming) {
        return Ok(StripePlan::Copy(
            "an image of format version 1 has a decimal in a physical type that Iceberg does not allow",
        ));
    }
    let mut reused_image = ReusedImage {
        file: image.file,
        row_count: 0,
        has_invisible_tuple: false,
        deleted_positions: Vec::new(),
        tail_addresses: BTreeSet::new(),
    };
    let events = history.events.iter();
    let events = events.take_while(|(event_lsn, _)| *event_lsn <= lsn);
    let kept_block_count = reused_image.add_changes(stripe, events.map(|(_, event)| event))?;
    let checked_columns = list_checked_columns(columns, &metadata.descriptor, current);
    for batch in read_hidden_columns(builder, &checked_columns)? {
        (reused_image.add_rows(&batch?, &checked_columns, kept_block_count))
            .with_context(|| format!("{} lacks a hidden column", reused_image.file.name))?;
    }
    // Position deletes hide a row only from queries, and not from whoever opens the file.
    if reused_image.has_invisible_tuple {
        return Ok(StripePlan::Copy(
            "an image has rolled-back, uncommitted or dead rows",
        ));
    }
    if reused_image.deleted_positions.len() as u64 == reused_image.row_count {
        return Ok(StripePlan::Copy(
            "every row of an image has changed, or has a TOAST value, a padded char or a NaN",
        ));
    }
    Ok(StripePlan::Reuse(reused_image))
}

/// Returns whether an Iceberg reader gets the right values of `column` from an image.
///
/// `current` can be newer than the snapshot. A committed column keeps its missing value, so this
/// detects an image with a column whose `ADD COLUMN` was rolled back.
fn is_column_current(column: &Column, image: &TableDescriptor, current: &TableDescriptor) -> bool {
    let index = column.id as usize - 1;
    let Some(current) = current.columns.get(index).filter(|item| !item.is_dropped()) else {
        return false;
    };
    match image.columns.get(index) {
        None => current.missing_value == Datum::Null,
        Some(stored) => {
            ColumnType::select(stored.type_oid, stored.type_modifier) == column.column_type
                && stored.missing_value == current.missing_value
        }
    }
}

/// A published column of an image whose values decide which rows other readers would get wrong.
struct CheckedColumn {
    attribute_index: usize,
    type_oid: Oid,
    has_missing_value: bool,
}

impl CheckedColumn {
    fn is_inexact(&self, values: &dyn Array, row: usize, header: &TupleHeader) -> bool {
        if values.is_null(row) {
            // Images of release 0.1.0 do not mark a missing value that Parquet cannot represent.
            return self.has_missing_value && header.get_attribute_count() <= self.attribute_index;
        }
        match self.type_oid {
            type_oids::BPCHAR => values.as_string::<i32>().value(row).ends_with(' '),
            // Parquet's bounds exclude NaN, so readers that prune by them would skip the row.
            type_oids::FLOAT4 => values.as_primitive::<Float32Type>().value(row).is_nan(),
            type_oids::FLOAT8 => values.as_primitive::<Float64Type>().value(row).is_nan(),
            _ => false,
        }
    }
}

/// `current` must have `columns`. Its type counts, because `text` becomes `bpchar` without a rewrite.
fn list_checked_columns(
    columns: &[Column],
    image: &TableDescriptor,
    current: &TableDescriptor,
) -> Vec<CheckedColumn> {
    use type_oids::{BPCHAR, FLOAT4, FLOAT8};
    let describe_column = |column: &Column| {
        let attribute_index = column.id as usize - 1;
        let stored = image.columns.get(attribute_index)?;
        let is_padded = column.column_type == ColumnType::String
            && current.columns[attribute_index].type_oid == BPCHAR;
        let type_oid = if is_padded { BPCHAR } else { stored.type_oid };
        let has_missing_value = stored.missing_value != Datum::Null;
        let is_checked = has_missing_value || [BPCHAR, FLOAT4, FLOAT8].contains(&type_oid);
        is_checked.then_some(CheckedColumn {
            attribute_index,
            type_oid,
            has_missing_value,
        })
    };
    columns.iter().filter_map(describe_column).collect()
}

/// Each batch starts with `checked_columns`, which are in attribute order.
fn read_hidden_columns(
    builder: ParquetRecordBatchReaderBuilder<Bytes>,
    checked_columns: &[CheckedColumn],
) -> anyhow::Result<parquet::arrow::arrow_reader::ParquetRecordBatchReader> {
    let fields = builder.schema().fields().iter().enumerate();
    let indexes = fields.filter(|(_, field)| HIDDEN_COLUMN_NAMES.contains(&field.name().as_str()));
    let indexes = indexes
        .map(|(index, _)| index)
        .chain(checked_columns.iter().map(|column| column.attribute_index));
    let mask = ProjectionMask::leaves(builder.parquet_schema(), indexes);
    Ok(builder.with_projection(mask).build()?)
}

impl ReusedImage {
    /// Returns the number of the fork's blocks that no truncation has removed.
    fn add_changes<'a>(
        &mut self,
        stripe: StripeId,
        events: impl Iterator<Item = &'a StripeEvent>,
    ) -> anyhow::Result<BlockNumber> {
        let mut kept_block_count = BlockNumber::MAX;
        for event in events {
            match event {
                StripeEvent::Change(stored) => {
                    let page = stripe.fork.with_block(stored.block);
                    let change = BlockChange::decode(page, stored.lsn, &stored.payload)?;
                    for row_change in change.list_row_changes()? {
                        let (RowChange::Insert { offset, .. } | RowChange::Delete { offset, .. }) =
                            row_change
                        else {
                            anyhow::bail!("the history of {stripe} replaces {page}");
                        };
                        self.tail_addresses.insert((stored.block, offset));
                    }
                }
                StripeEvent::Truncation { block_count } => {
                    kept_block_count = kept_block_count.min(*block_count);
                }
                StripeEvent::Outcome(_) => {}
            }
        }
        Ok(kept_block_count)
    }

    /// `batch` starts with `checked_columns`.
    fn add_rows(
        &mut self,
        batch: &RecordBatch,
        checked_columns: &[CheckedColumn],
        kept_block_count: BlockNumber,
    ) -> Option<()> {
        let [visible, block, offset, deleter, overflow, tuple, flags] =
            HIDDEN_COLUMN_NAMES.map(|name| batch.column_by_name(name));
        let (visible, overflow, tuple) = (visible?.as_boolean_opt()?, overflow?, tuple?);
        let [block, offset, deleter, flags] = [block, offset, deleter, flags]
            .map(|column| Some(column?.as_primitive_opt::<UInt32Type>()?.values()));
        let (block, offset, deleter, flags) = (block?, offset?, deleter?, flags?);
        for row in 0..batch.num_rows() {
            let address = (block[row], offset[row] as u16);
            let is_visible = visible.value(row) && address.0 < kept_block_count;
            let header = TupleHeader {
                infomask2: (flags[row] >> 16) as u16,
                ..TupleHeader::default()
            };
            let is_inexact = (checked_columns.iter().zip(batch.columns()))
                .any(|(column, values)| column.is_inexact(values, row, &header))
                || deleter[row] != 0
                || overflow.is_valid(row)
                || tuple.is_valid(row);
            // A page without tuples has a row with offset 0.
            self.has_invisible_tuple |= !visible.value(row) && address.1 != 0;
            if is_visible && is_inexact {
                self.tail_addresses.insert(address);
            }
            if !is_visible || self.tail_addresses.contains(&address) {
                self.deleted_positions.push(self.row_count);
            }
            self.row_count += 1;
        }
        Some(())
    }
}
