//! Builds the rows of one stripe from its Parquet image and its log files.

use std::sync::Arc;

use anyhow::Context;
use lakeshared_columnar::{ColumnBuilder, MAX_SEGMENT_ROW_COUNT, StorageClass};
use lakeshared_lake::{FileCache, Outcome, StripeEvent, StripeHistory};
use lakeshared_parquet_image::{ColumnData, ColumnValues, ImageReader};
use lakeshared_pgformat::BlockChange;
use lakeshared_types::{BlockNumber, Lsn, StripeId, TableDescriptor};

use crate::table::{Origin, RowHeader, SealedRows, Table};

/// Returns a table that holds only `stripe`, at the covered LSN of the manifest behind `history`.
pub fn load_stripe(
    cache: &FileCache,
    descriptor: &Arc<TableDescriptor>,
    stripe: StripeId,
    history: StripeHistory,
) -> anyhow::Result<Table> {
    let mut table = Table::new(descriptor.clone(), history.start_lsn);
    if let Some(image) = &history.image {
        let content = cache.read_file(&image.file)?;
        let result = add_image(&mut table, descriptor, content);
        result.with_context(|| format!("cannot read {}", image.file.name))?;
    }
    // The subtransactions of one commit are separate events at one LSN, and must apply together.
    for events in history.events.chunk_by(|left, right| left.0 == right.0) {
        let lsn = events[0].0;
        let mut committed_xids = Vec::new();
        for (_, event) in events {
            match event {
                StripeEvent::Outcome(Outcome::Commit(xid)) => committed_xids.push(*xid),
                _ => apply_event(&mut table, stripe, lsn, event)
                    .with_context(|| format!("{stripe} at {lsn}"))?,
            }
        }
        table.commit(committed_xids.into_iter(), lsn);
    }
    Ok(table)
}

fn apply_event(
    table: &mut Table,
    stripe: StripeId,
    lsn: Lsn,
    event: &StripeEvent,
) -> anyhow::Result<()> {
    match event {
        StripeEvent::Change(change) => {
            let page = stripe.fork.with_block(change.block);
            table.apply_change(&BlockChange::decode(page, lsn, &change.payload)?)?;
        }
        StripeEvent::Truncation { block_count } => {
            table.truncate(*block_count..BlockNumber::MAX, lsn)
        }
        StripeEvent::Outcome(Outcome::Commit(_)) => {}
        StripeEvent::Outcome(Outcome::Abort(xid)) => table.abort(*xid),
        StripeEvent::Outcome(Outcome::AbortUnprepared { prepared_xids }) => {
            let xids: Vec<_> = table
                .list_pending_xids()
                .filter(|xid| !prepared_xids.contains(xid))
                .collect();
            xids.into_iter().for_each(|xid| table.abort(xid));
        }
    }
    Ok(())
}

fn add_image(
    table: &mut Table,
    descriptor: &Arc<TableDescriptor>,
    content: bytes::Bytes,
) -> anyhow::Result<()> {
    let reader = ImageReader::open(content)?;
    for index in 0..reader.get_row_group_count() {
        let row_group = reader.read_row_group(index)?;
        let rows = &row_group.rows;
        anyhow::ensure!(
            rows.len() <= MAX_SEGMENT_ROW_COUNT,
            "a row group has {} rows",
            rows.len()
        );
        if rows.is_empty() {
            continue;
        }
        let mut builders = Vec::new();
        for (column_index, column) in descriptor.columns.iter().enumerate() {
            let mut builder =
                ColumnBuilder::with_capacity(StorageClass::from_descriptor(column), rows.len());
            append_values(&mut builder, &row_group.read_column(column_index, column)?);
            builders.push(builder);
        }
        let headers = rows.iter().map(|row| RowHeader {
            block: row.block,
            offset: row.offset,
            attribute_count: row.attribute_count,
        });
        let sealed_rows = SealedRows::new(
            Origin::Image,
            descriptor.clone(),
            headers.collect(),
            builders,
        );
        table.add_image_rows(sealed_rows, |row| {
            (rows[row].pending_inserter, rows[row].pending_deleter)
        });
    }
    Ok(())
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
