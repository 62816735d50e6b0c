//! Answers to the questions that PostgreSQL servers ask about the history.

use std::time::SystemTime;

use lakeshared_lake::{LakeError, find_snapshot_at, read_roots, read_snapshots};
use lakeshared_storage_client::{HistoryPoint, HistoryRequest, HistoryResponse};
use lakeshared_types::Lsn;

use super::position::{find_commit_after, find_last_commit_time};
use super::{load_state_at, poll_history_shard};
use crate::context::Context;
use crate::creation::encode_timestamp;
use crate::server::request_flush;
use crate::shard::Shard;

/// The history shard must have published the request's LSN.
pub(crate) fn answer_history_request(
    shard: &Shard,
    request: HistoryRequest,
) -> anyhow::Result<HistoryResponse> {
    let (context, bucket) = (&*shard.context, &shard.context.caches.bucket);
    Ok(match request {
        HistoryRequest::OpenLsn { lsn } => {
            let is_expired = lsn < shard.get_version().get_manifest().gc.retention_horizon;
            let is_snapshot = is_expired && find_snapshot_at(bucket, lsn)?.is_some();
            load_state_at(context, shard.id, lsn, context.get_download_mode())?;
            HistoryResponse::OpenedLsn { is_snapshot }
        }
        HistoryRequest::RelationMap { lsn, database } => {
            let state = load_state_at(context, shard.id, lsn, context.get_download_mode())?;
            HistoryResponse::RelationMap(
                state
                    .get_relation_map(database)
                    .unwrap_or_default()
                    .to_vec(),
            )
        }
        HistoryRequest::CommitAfter { timestamp, .. } => HistoryResponse::CommitStart(
            find_commit_after(context, &poll_history_shard(context, shard.id)?, timestamp)?,
        ),
        HistoryRequest::OldestPoint => HistoryResponse::Points(vec![find_oldest_point(shard)?]),
        HistoryRequest::Snapshots => HistoryResponse::Points(list_snapshots(context)?),
    })
}

fn find_oldest_point(shard: &Shard) -> anyhow::Result<HistoryPoint> {
    let context = &*shard.context;
    let min_lsn = shard.read_state(|state| state.get_min_client_lsn().min(state.get_lsn()));
    request_flush(shard, min_lsn, false)?;
    let current = poll_history_shard(context, shard.id)?;
    let shards: Vec<_> = context
        .shard_map
        .get_layout_of(shard.id)
        .list_shards()
        .collect();
    let roots = read_roots(&context.caches.bucket, &shards)?;
    let lsn = roots
        .iter()
        .map(|root| root.gc.retention_horizon)
        .fold(min_lsn, Lsn::max);
    let manifest = context.history.archives.read_manifest_at(&current, lsn)?;
    Ok(HistoryPoint {
        name: None,
        lsn,
        last_commit_time: find_last_commit_time(context, &manifest, lsn)?,
        expiry_time: None,
    })
}

fn list_snapshots(context: &Context) -> Result<Vec<HistoryPoint>, LakeError> {
    let mut snapshots = read_snapshots(&context.caches.bucket)?;
    snapshots.retain(|_, snapshot| snapshot.is_readable(SystemTime::now()));
    let points = snapshots.into_iter().map(|(name, snapshot)| HistoryPoint {
        name: Some(name),
        lsn: snapshot.lsn,
        last_commit_time: encode_timestamp(snapshot.last_commit_time),
        expiry_time: snapshot.expiry_time.map(encode_timestamp),
    });
    Ok(points.collect())
}
