//! Handling of client requests.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lakeshared_bucket::{BucketError, RetryPolicy};
use lakeshared_disk::{is_disk_full, write_probe_file};
use lakeshared_lake::{ImageKind, LakeError, ReadMode};
use lakeshared_pgstate::SystemState;
use lakeshared_storage_client::{
    CacheStatus, MAX_PAGES_PER_REQUEST, ReadPosition, Request, Response, ShardProgress,
    ShardStatus, StorageError,
};
use lakeshared_types::{Lsn, Oid, PAGE_SIZE, PageId};

use crate::context::Prefetch;
use crate::history::answer_history_request;
use crate::maintenance::is_imaged_through;
use crate::read::PageRead;
use crate::shard::Shard;

/// A request that waits longer for its LSN is answered with `NotReady`, so that the requests behind
/// it on the connection make progress.
const LSN_TIMEOUT: Duration = Duration::from_millis(250);
/// How long a read that finds a file missing waits for a manifest that no longer names it.
const STALE_MANIFEST_TIMEOUT: Duration = Duration::from_secs(2);
const STALE_MANIFEST_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A shard that cannot publish stops the writer at this percentage of its memory limit. The rest
/// takes the WAL in flight, so that every page stays readable.
const WRITER_STOP_PERCENT: u64 = 75;
const UPLOAD_PROBE_TIMEOUT: Duration = Duration::from_secs(10);

/// Answers `request` on the calling thread.
pub(crate) fn handle_request(shard: &Shard, request: &Request) -> Result<Response, StorageError> {
    let result = match *request {
        Request::Pages {
            first_page,
            page_count,
            position,
        } => {
            let read = begin_page_read(shard, first_page, page_count, position)?;
            return finish_page_read(shard, &read, shard.context.get_download_mode());
        }
        Request::ForkSize { fork, position } => {
            check_shard(shard, fork.with_block(0))?;
            let max_lsn = wait_for_position(shard, position)?;
            let result = match position.resolves_visibility {
                true => shard.read_archived_fork_size(fork, max_lsn),
                false => shard.read_fork_size(fork, max_lsn),
            };
            result.map(Response::ForkSize)
        }
        Request::Usage {
            tablespace,
            database,
            position,
        } => {
            wait_for_position(shard, position)?;
            Ok(compute_usage(shard, tablespace, database))
        }
        Request::Descriptor { relation, position } => {
            wait_for_position(shard, position)?;
            let descriptor = shard.read_state(|state| state.get_descriptor(relation).cloned());
            Ok(Response::Descriptor(descriptor.map(Arc::unwrap_or_clone)))
        }
        Request::BaseBackup { position, cursor } => {
            let (backups, cluster_id) = (&shard.context.base_backups, &shard.context.cluster_id);
            return backups.read_part(cluster_id, position, cursor, || copy_state(shard, position));
        }
        Request::PrefetchStripe { page } => {
            check_shard(shard, page)?;
            let stripe = shard.context.shard_map.get_stripe(page);
            shard
                .context
                .request_prefetch(Prefetch::Stripe(stripe, Lsn::MAX));
            Ok(Response::PrefetchAccepted)
        }
        Request::PrefetchCatalogs { lsn, database } => {
            shard.context.request_prefetch(Prefetch::Catalogs {
                shard: shard.id,
                lsn,
                database,
            });
            Ok(Response::PrefetchAccepted)
        }
        Request::Progress => Ok(Response::Progress(vec![get_progress(shard)])),
        Request::Status => Ok(Response::Status(get_status(shard))),
        Request::ProbeWrites => return probe_writes(shard),
        Request::History(request) => {
            request_flush(shard, request.get_lsn(), false)?;
            answer_history_request(shard, request).map(Response::History)
        }
        Request::Flush {
            lsn,
            image_all_stripes,
        } => return request_flush(shard, lsn, image_all_stripes),
    };
    let lsn = match *request {
        Request::ForkSize { position, .. } => position.max_lsn,
        Request::History(request) => request.get_lsn(),
        _ => Lsn::MAX,
    };
    result.map_err(|error| classify_error(shard, lsn, error))
}

fn probe_writes(shard: &Shard) -> Result<Response, StorageError> {
    write_probe_file(&shard.context.directory.join("disk-probe"))
        .map_err(|error| StorageError::Failed(format!("cannot write to the data disk: {error}")))?;
    let bucket = shard.context.caches.bucket.with_retry_policy(RetryPolicy {
        total_timeout: UPLOAD_PROBE_TIMEOUT,
        ..RetryPolicy::default()
    });
    // The store rejects the conditional PUTs, so only the upload shows that it accepts an object.
    let probe_name = lakeshared_lake::get_write_probe_name(shard.id);
    (bucket.check_conditional_put())
        .and_then(|()| bucket.put_object(&probe_name, Bytes::from_static(b"write probe\n")))
        .map_err(|error| {
            StorageError::Failed(format!("cannot write to the object store: {error}"))
        })?;
    if let Err(error) = bucket.delete_object(&probe_name) {
        tracing::warn!("cannot delete {probe_name}: {error}");
    }
    Ok(Response::Writable)
}

/// `lsn` is the position of the read that failed.
fn classify_error(shard: &Shard, lsn: Lsn, error: anyhow::Error) -> StorageError {
    let is_transient = match error.downcast_ref() {
        Some(&LakeError::OutsideRetention {
            lsn,
            oldest_lsn: horizon,
            ..
        }) => return StorageError::BelowHorizon { lsn, horizon },
        Some(LakeError::NotCached) => return StorageError::NotCached,
        Some(LakeError::Bucket(BucketError::Unavailable { .. }) | LakeError::RetiredShard(_)) => {
            true
        }
        Some(LakeError::Bucket(BucketError::NotFound { name })) => {
            let is_dropped = wait_until_dropped(shard, name);
            let version = shard.get_version();
            let (floor, horizon) = (
                version.get_manifest().gc.history_floor,
                version.get_manifest().gc.retention_horizon,
            );
            if is_dropped && lsn < horizon {
                return StorageError::BelowHorizon { lsn, horizon };
            }
            is_dropped && floor <= lsn
        }
        _ => false,
    };
    let message = format!("{error:#}");
    if is_transient {
        return StorageError::NotReady(message);
    }
    error.downcast().unwrap_or_else(|_| {
        tracing::error!(shard = %shard.id, "a read failed: {message}");
        StorageError::Failed(message)
    })
}

/// A node that was paused or cut off can have a manifest whose files were deleted meanwhile.
fn wait_until_dropped(shard: &Shard, file_name: &str) -> bool {
    let poll_count = STALE_MANIFEST_TIMEOUT.as_millis() / STALE_MANIFEST_POLL_INTERVAL.as_millis();
    (0..poll_count).any(|_| {
        std::thread::sleep(STALE_MANIFEST_POLL_INTERVAL);
        let version = shard.get_version();
        !version
            .get_manifest()
            .list_files()
            .any(|file| file.name == file_name)
    })
}

fn check_shard(shard: &Shard, page: PageId) -> Result<(), StorageError> {
    if !shard.context.shard_map.contains_page(shard.id, page) {
        let message = format!("{page} is not in shard {}", shard.id);
        return Err(StorageError::InvalidRequest(message));
    }
    Ok(())
}

/// Returns the highest LSN at which the request can be answered.
fn wait_for_position(shard: &Shard, position: ReadPosition) -> Result<Lsn, StorageError> {
    if !shard.wait_for_lsn(position.min_lsn, LSN_TIMEOUT) {
        if shard.is_backlogged(100) {
            return Err(StorageError::Backlogged(shard.id));
        }
        return Err(StorageError::NotReady(format!(
            "shard {} has applied the log through {}, not yet through {}",
            shard.id,
            shard.get_applied_lsn(),
            position.min_lsn
        )));
    }
    Ok(position.max_lsn.max(position.min_lsn))
}

/// Validates the request and waits for its LSN.
pub(crate) fn begin_page_read(
    shard: &Shard,
    first_page: PageId,
    page_count: u32,
    position: ReadPosition,
) -> Result<PageRead, StorageError> {
    check_shard(shard, first_page)?;
    let shard_map = shard.context.shard_map;
    let (stripe, fork) = (shard_map.get_stripe(first_page), first_page.fork);
    let max_page_count =
        (shard_map.get_block_range(stripe).end - first_page.block).min(MAX_PAGES_PER_REQUEST);
    if !(1..=max_page_count).contains(&page_count) {
        let message = format!(
            "page_count is {page_count}, but at {first_page} it must be between 1 and {max_page_count}"
        );
        return Err(StorageError::InvalidRequest(message));
    }
    let max_lsn = wait_for_position(shard, position)?;
    let blocks = first_page.block..first_page.block + page_count;
    let mut read = shard.begin_read(stripe, blocks.clone(), max_lsn)?;
    read.resolves_visibility = position.resolves_visibility;
    let lsn = read.lsn;
    let error = match read.fork_size {
        Some(None) => StorageError::MissingFork { fork, lsn },
        Some(Some(block_count)) if block_count < blocks.end => StorageError::BeyondEnd {
            page: fork.with_block(block_count.max(blocks.start)),
            block_count,
            lsn,
        },
        _ => return Ok(read),
    };
    if lsn < max_lsn && max_lsn != Lsn::MAX {
        // The blocks can have been added between `min_lsn` and `max_lsn`.
        return begin_page_read(
            shard,
            first_page,
            page_count,
            ReadPosition::exactly_at(max_lsn),
        );
    }
    Err(error)
}

pub(crate) fn finish_page_read(
    shard: &Shard,
    read: &PageRead,
    mode: ReadMode,
) -> Result<Response, StorageError> {
    let pages = read
        .build_pages(&shard.context, mode)
        .map_err(|error| classify_error(shard, read.lsn, error))?;
    Ok(Response::Pages {
        lsn: read.lsn,
        data: Bytes::from(pages.into_flattened()),
    })
}

fn compute_usage(shard: &Shard, tablespace: Option<Oid>, database: Option<Oid>) -> Response {
    let (mut fork_count, mut byte_count) = (0, 0);
    for (fork, state) in shard.read_state(SystemState::clone).list_forks() {
        if tablespace.is_none_or(|oid| oid == fork.relation.tablespace)
            && database.is_none_or(|oid| oid == fork.relation.database)
        {
            fork_count += 1;
            byte_count += u64::from(state.block_count) * PAGE_SIZE as u64;
        }
    }
    Response::Usage {
        fork_count,
        byte_count,
    }
}

fn copy_state(shard: &Shard, position: ReadPosition) -> Result<SystemState, StorageError> {
    let max_lsn = wait_for_position(shard, position)?;
    let state = shard.read_state(SystemState::clone);
    if !(position.min_lsn..=max_lsn).contains(&state.get_lsn()) {
        let message = format!(
            "LSN {} is not the end of the log, which has reached {}",
            position.min_lsn,
            state.get_lsn()
        );
        return Err(StorageError::InvalidRequest(message));
    }
    Ok(state)
}

pub(crate) fn request_flush(
    shard: &Shard,
    mut lsn: Lsn,
    image_all_stripes: bool,
) -> Result<Response, StorageError> {
    if image_all_stripes {
        let message = "the writer has not logged all table descriptors since the upgrade; see its \
                       server log, and end any transaction that holds an ACCESS EXCLUSIVE lock";
        let verification_lsn = shard.read_state(SystemState::get_descriptor_verification_lsn);
        lsn = lsn.max(verification_lsn.ok_or_else(|| StorageError::NotReady(message.to_owned()))?);
    }
    let catalog = &shard.get_version().catalog;
    let covered_lsn = catalog.manifest.covered_lsn;
    if lsn <= covered_lsn && (!image_all_stripes || is_imaged_through(catalog, lsn)) {
        return Ok(Response::Flushed);
    }
    // Only an LSN that the log has reached becomes a target, so that no target stays unmet.
    wait_for_position(shard, ReadPosition::at_or_after(lsn))?;
    let mut targets = shard.flush_targets.lock();
    targets.covered_lsn = targets.covered_lsn.max(lsn);
    if image_all_stripes {
        targets.imaged_lsn = targets.imaged_lsn.max(lsn);
    }
    let message = format!("the flush is in progress, and the manifest covers {covered_lsn}");
    Err(StorageError::NotReady(message))
}

pub(crate) fn get_progress(shard: &Shard) -> ShardProgress {
    ShardProgress {
        shard: shard.id,
        applied_lsn: shard.get_applied_lsn(),
        covered_lsn: shard.get_version().get_manifest().covered_lsn,
        manifest_sequence: shard.manifest_sequence.load(Ordering::Relaxed),
        is_backlogged: shard.is_backlogged(WRITER_STOP_PERCENT),
        has_failed_job: shard.job_failures.lock().get_max_count() > 0,
    }
}

fn get_status(shard: &Shard) -> ShardStatus {
    let view = shard.view.read();
    let (version, unpublished_bytes) = (view.version.clone(), view.get_memory_bytes());
    drop(view);
    let manifest = version.get_manifest();
    let images = manifest.images.values().flatten();
    let page_images = images
        .clone()
        .filter(|image| matches!(image.kind, ImageKind::Pages { .. }));
    let page_image_count = page_images.count() as u64;
    let job_failure_count = shard.job_failures.lock().get_max_count();
    ShardStatus {
        shard: shard.id,
        node: shard.context.node_name.clone(),
        owner: manifest.owner.clone(),
        generation: manifest.generation,
        applied_lsn: shard.get_applied_lsn(),
        covered_lsn: manifest.covered_lsn,
        gc_horizon: manifest.gc.history_floor,
        log_file_count: manifest.log_files.len() as u64,
        page_image_count,
        parquet_image_count: images.count() as u64 - page_image_count,
        unpublished_bytes,
        is_publication_stalled: shard.is_publication_stalled(Instant::now()),
        is_ingest_stalled: shard.is_ingest_stalled(Instant::now()),
        job_failure_count,
        is_warm: shard.is_warm(),
        cache: CacheStatus {
            byte_count: shard.context.caches.files.get_byte_count(),
            downloaded_bytes: shard.context.caches.files.get_downloaded_bytes(),
            remote_read_count: shard.context.remote_read_count.load(Ordering::Relaxed),
        },
        is_disk_full: is_disk_full(&shard.context.directory),
    }
}
