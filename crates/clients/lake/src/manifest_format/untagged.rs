//! The manifest of formats 1 and 2: one record in postcard encoding.

use std::collections::{BTreeMap, VecDeque};
use std::time::SystemTime;

use bytes::Bytes;
use lakeshared_bucket::decode_postcard;
use lakeshared_types::{Generation, Lsn, RelationId, ShardId, StripeId, TableDescriptor, Xid};
use serde::Deserialize;

use crate::manifest::DroppedFile;
use crate::{
    Activity, Extent, FileRef, GcState, ImageEntry, ImageKind, LogFileEntry, LogSummary, Manifest,
    TableEntry,
};

#[derive(Deserialize)]
struct UntaggedManifest {
    shard: ShardId,
    owner: String,
    generation: Generation,
    covered_lsn: Lsn,
    tables: BTreeMap<RelationId, (TableDescriptor, Lsn, u32, BTreeMap<u32, Lsn>)>,
    images: BTreeMap<StripeId, Vec<UntaggedImage>>,
    log_files: Vec<(Lsn, Lsn, FileRef, Extent)>,
    state_chunks: BTreeMap<String, FileRef>,
    /// A version byte, the summary of each log file, and the rest of [`Manifest::storage_state`].
    storage_state: Vec<u8>,
    horizon: Lsn,
    history_floor: Lsn,
    dropped_files: BTreeMap<String, (Lsn, Option<SystemTime>)>,
    lsn_samples: VecDeque<(SystemTime, Lsn)>,
    slot_lsn: Option<Lsn>,
}

type UntaggedImage = (Lsn, u32, FileRef, UntaggedKind);

#[derive(Deserialize)]
enum UntaggedKind {
    Parquet(Vec<Xid>),
    Pages(Extent),
    IndexedParquet(Vec<Xid>, Extent),
    IndexedPages(Extent, Extent),
}

pub(super) fn decode_manifest(version: u32, encoding: &[u8]) -> Option<Manifest> {
    let old: UntaggedManifest = match version {
        // Version 1 ends before `slot_lsn`, and postcard encodes `None` as 0.
        1 => decode_postcard(&[encoding, &[0]])?,
        2 => decode_postcard(&[encoding])?,
        _ => return None,
    };
    let (state_version, state) = old.storage_state.split_at_checked(1)?;
    let (summaries, state): (Vec<BTreeMap<StripeId, Activity>>, _) =
        postcard::take_from_bytes(state).ok()?;
    if summaries.len() != old.log_files.len() {
        return None;
    }
    let tables = old.tables.into_iter().map(|(relation, fields)| {
        let (descriptor, creation_lsn, block_count, required_image_lsns) = fields;
        (
            relation,
            TableEntry {
                descriptor,
                creation_lsn,
                block_count,
                required_image_lsns,
            },
        )
    });
    let images = (old.images.into_iter())
        .map(|(stripe, images)| (stripe, images.into_iter().map(convert_image).collect()));
    let log_files = std::iter::zip(old.log_files, summaries).map(|(fields, activities)| {
        let ((start_lsn, end_lsn, file, index), summary) = (fields, LogSummary::new(activities));
        LogFileEntry {
            start_lsn,
            end_lsn,
            file,
            index,
            summary,
            file_end_lsn: None,
        }
    });
    let dropped_files = old.dropped_files.into_iter().map(|(name, fields)| {
        let (last_covered_lsn, drop_time) = fields;
        (
            name,
            DroppedFile {
                last_covered_lsn,
                drop_time,
                archive_number: None,
            },
        )
    });
    Some(Manifest {
        shard: old.shard,
        owner: old.owner,
        generation: old.generation,
        covered_lsn: old.covered_lsn,
        tables: tables.collect(),
        images: images.collect(),
        log_files: log_files.collect(),
        state_chunks: old.state_chunks,
        storage_state: [state_version, state].concat(),
        gc: GcState {
            history_floor: old.history_floor,
            dropped_files: dropped_files.collect(),
            lsn_samples: old.lsn_samples,
            ..GcState::new(old.horizon)
        },
        slot_lsn: old.slot_lsn,
    })
}

fn convert_image((lsn, block_count, file, kind): UntaggedImage) -> ImageEntry {
    use ImageKind::{Pages, Parquet};
    let (kind, page_index) = match kind {
        UntaggedKind::Parquet(pending_xids) => (Parquet { pending_xids }, None),
        UntaggedKind::Pages(extent) => (Pages { extent }, None),
        UntaggedKind::IndexedParquet(pending_xids, index) => {
            (Parquet { pending_xids }, Some(index))
        }
        UntaggedKind::IndexedPages(extent, index) => (Pages { extent }, Some(index)),
    };
    ImageEntry {
        lsn,
        block_count,
        file,
        kind,
        page_index,
        summary: Bytes::new(),
    }
}
