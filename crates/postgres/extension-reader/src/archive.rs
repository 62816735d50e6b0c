//! Requests about the history from before the reader's floor.
//!
//! Such a view uses none of the reader's transaction status. Storage nodes rebuild that of its LSN from
//! the object store, and write each tuple's visibility into the pages that they return.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use lakeshared_extension_pages::storage::{raise_read_error, try_call_shard, use_client};
use lakeshared_storage_client::{
    ClientError, HISTORY_SHARD, HistoryPoint, HistoryRequest, HistoryResponse, Request, Response,
    StorageError,
};
use lakeshared_types::{Lsn, Oid};
use pgrx::pg_sys;

use crate::view::report_expired_lsn;

const SNAPSHOT_LIST_LIFETIME: Duration = Duration::from_secs(1);

thread_local! {
    static PREFETCHED_LSN: Cell<Lsn> = const { Cell::new(Lsn::INVALID) };
    /// The highest start of retention that a refusal has stated.
    static KNOWN_HORIZON: Cell<Lsn> = const { Cell::new(Lsn::INVALID) };
    /// The result of the last [`list_snapshots`], and its time.
    static SNAPSHOT_LSNS: RefCell<Option<(Vec<Lsn>, Instant)>> = const { RefCell::new(None) };
}

pub(crate) fn get_known_horizon() -> Lsn {
    KNOWN_HORIZON.get()
}

/// It can miss a snapshot of the last second, unless the session has looked up its name.
pub(crate) fn is_snapshot_lsn(lsn: Lsn) -> bool {
    let cached_result = SNAPSHOT_LSNS.with_borrow(|cached| {
        let (lsns, time) = cached.as_ref()?;
        (time.elapsed() < SNAPSHOT_LIST_LIFETIME).then(|| lsns.contains(&lsn))
    });
    cached_result.unwrap_or_else(|| list_snapshots().iter().any(|point| point.lsn == lsn))
}

/// Returns the oldest retained LSN as an error if the request is outside retention.
fn send_request<T>(
    request: HistoryRequest,
    extract: impl FnOnce(HistoryResponse) -> Option<T>,
) -> Result<T, Lsn> {
    let result = match try_call_shard(HISTORY_SHARD, Request::History(request)) {
        Err(ClientError::Storage(StorageError::BelowHorizon { horizon, .. })) => {
            KNOWN_HORIZON.set(KNOWN_HORIZON.get().max(horizon));
            return Err(horizon);
        }
        Err(error) => Err(error),
        Ok(Response::History(response)) => extract(response).ok_or(ClientError::UnexpectedResponse),
        Ok(_) => Err(ClientError::UnexpectedResponse),
    };
    result.map_err(|error| raise_read_error("the history", &error))
}

/// Prepares reads at `lsn`, or raises an error. Returns whether only a named snapshot keeps it.
pub(crate) fn open_lsn(lsn: Lsn) -> bool {
    if PREFETCHED_LSN.replace(lsn) != lsn {
        // SAFETY: PostgreSQL sets this once, on the only thread of a backend.
        let database = unsafe { pg_sys::MyDatabaseId }.to_u32();
        use_client(|client| {
            for shard in client.get_shard_layout().list_shards() {
                let ticket =
                    client.send_request(shard, Request::PrefetchCatalogs { lsn, database });
                client.cancel_request(ticket);
            }
        });
    }
    let result = send_request(HistoryRequest::OpenLsn { lsn }, |response| match response {
        HistoryResponse::OpenedLsn { is_snapshot } => Some(is_snapshot),
        _ => None,
    });
    result.unwrap_or_else(|oldest_lsn| report_expired_lsn(lsn, oldest_lsn))
}

pub(crate) fn fetch_relation_map(database: Oid, lsn: Lsn) -> Vec<u8> {
    let result =
        send_request(
            HistoryRequest::RelationMap { lsn, database },
            |response| match response {
                HistoryResponse::RelationMap(content) => Some(content),
                _ => None,
            },
        );
    result.unwrap_or_else(|oldest_lsn| report_expired_lsn(lsn, oldest_lsn))
}

/// Returns the start of the first commit that is later than `timestamp`, if one ends at or below `lsn`.
/// It fails if that commit is outside retention.
pub(crate) fn find_commit_after(timestamp: i64, lsn: Lsn) -> Result<Option<Lsn>, Lsn> {
    send_request(
        HistoryRequest::CommitAfter { timestamp, lsn },
        |response| match response {
            HistoryResponse::CommitStart(lsn) => Some(lsn),
            _ => None,
        },
    )
}

pub(crate) fn list_points(request: HistoryRequest) -> Vec<HistoryPoint> {
    let result = send_request(request, |response| match response {
        HistoryResponse::Points(points) => Some(points),
        _ => None,
    });
    result.unwrap_or_else(|oldest_lsn| report_expired_lsn(request.get_lsn(), oldest_lsn))
}

pub(crate) fn list_snapshots() -> Vec<HistoryPoint> {
    let snapshots = list_points(HistoryRequest::Snapshots);
    SNAPSHOT_LSNS.set(Some((
        snapshots.iter().map(|point| point.lsn).collect(),
        Instant::now(),
    )));
    snapshots
}
