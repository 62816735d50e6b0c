//! Builds the rows of one stripe from its Parquet image and its log files.

use std::sync::Arc;

use anyhow::Context;
use lakeshared_columnar::MAX_SEGMENT_ROW_COUNT;
use lakeshared_lake::{FileRef, Outcome, StripeEvent, StripeHistory};
use lakeshared_parquet_image::ImageReader;
use lakeshared_pgformat::BlockChange;
use lakeshared_types::{BlockNumber, Lsn, StripeId, TableDescriptor};

use super::Shard;
use crate::table::Table;

/// Returns a table that holds only `stripe`, at the covered LSN of the manifest behind `history`.
pub fn load_stripe(
    shard: &Shard,
    descriptor: &Arc<TableDescriptor>,
    stripe: StripeId,
    history: StripeHistory,
) -> anyhow::Result<Table> {
    let resources = &shard.resources;
    let mut table = Table::new(
        resources.store.clone(),
        descriptor.clone(),
        history.start_lsn,
    );
    if let Some(image) = &history.image {
        let content = resources.cache.read_file(&image.file)?;
        let result =
            (resources.store).run_decoding(|| add_image(shard, &mut table, &image.file, content));
        result.with_context(|| format!("cannot read {}", image.file.name))?;
    }
    if !history.events.is_empty() {
        (resources.store).run_decoding(|| apply_events(&mut table, stripe, &history.events))?;
    }
    Ok(table)
}

fn apply_events(
    table: &mut Table,
    stripe: StripeId,
    events: &[(Lsn, StripeEvent)],
) -> anyhow::Result<()> {
    // The subtransactions of one commit are separate events at one LSN, and must apply together.
    for events in events.chunk_by(|left, right| left.0 == right.0) {
        let lsn = events[0].0;
        let mut committed_xids = Vec::new();
        for (_, event) in events {
            match event {
                StripeEvent::Outcome(Outcome::Commit(xid)) => committed_xids.push(*xid),
                _ => apply_event(table, stripe, lsn, event)
                    .with_context(|| format!("{stripe} at {lsn}"))?,
            }
        }
        table.commit(committed_xids.into_iter(), lsn);
    }
    table.seal_open_segment();
    Ok(())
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
    shard: &Shard,
    table: &mut Table,
    file: &FileRef,
    content: bytes::Bytes,
) -> anyhow::Result<()> {
    let reader = ImageReader::open(content)?.with_chunk_source(shard.open_image_file(file))?;
    let file_name: Arc<str> = file.name.as_str().into();
    for index in 0..reader.get_row_group_count() {
        let row_group = reader.read_row_group(index)?;
        let row_count = row_group.rows.len();
        anyhow::ensure!(
            row_count <= MAX_SEGMENT_ROW_COUNT,
            "a row group has {row_count} rows"
        );
        if row_count > 0 {
            table.add_image_rows(row_group, file_name.clone());
        }
    }
    Ok(())
}
