//! Loads tables, on threads that exist only while a shard has load requests.
//!
//! A load builds tables at a manifest's covered LSN in a catalog of its own, replays the log from
//! there with a second subscription, and moves the tables into the shard when both are at the same
//! LSN. Ingest, scans and other loads continue meanwhile. A load can take any time, because it pins
//! its manifest and buffers the log from its start.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::Scope;
use std::time::{Duration, Instant};

use lakeshared_lake::{Manifest, ShardReader, TableEntry, map_concurrently, read_manifest};
use lakeshared_types::{Fork, Lsn, RelationId, StripeId};
use parking_lot::MutexGuard;

use super::catalog::{Catalog, FAILURE_RETRY_DELAY, LoadState, Relation};
use super::table_load::load_table;
use super::wal_cursor::WalCursor;
use super::{Shard, ShardState};

pub const MANIFEST_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The last step of a replay blocks ingest and scans for at most about this long.
const LOCKED_RECEIVE_TIMEOUT: Duration = Duration::from_millis(5);
const UNLOCKED_RECEIVE_TIMEOUT: Duration = Duration::from_secs(1);
/// A replay that is at most this far behind the shard tries to finish.
const MAX_LOCKED_REPLAY_BYTES: u64 = 1 << 20;
const CONCURRENT_TABLE_COUNT: usize = 32;
const READ_AHEAD_DURATION: Duration = Duration::from_millis(10);
/// The replay of a backlog reads ahead this often.
const READ_AHEAD_INTERVAL: Duration = Duration::from_millis(50);

/// Notices the requests that no scan signals, such as scheduled loads and retries.
pub fn poll_load_requests(shard: &Arc<Shard>) {
    match has_requests(shard) {
        true => wake_loader(shard),
        false => shard.loads.lock().record_no_requests(),
    }
}

/// Signals the shard's loader thread, or starts it. The caller can hold the lock of `shard.state`.
pub fn wake_loader(shard: &Arc<Shard>) {
    if shard.is_stopped() || shard.has_loader_thread.swap(true, Ordering::AcqRel) {
        shard.load_requested.notify_one();
        return;
    }
    let loading_shard = shard.clone();
    let builder = std::thread::Builder::new().name(format!("scan-loader-{}", shard.id));
    let result = builder.spawn(move || {
        run_loader(&loading_shard);
        (loading_shard.has_loader_thread).store(false, Ordering::Release);
        poll_load_requests(&loading_shard);
    });
    if let Err(error) = result {
        tracing::warn!(shard = %shard.id, %error, "cannot start the thread that loads tables");
        shard.has_loader_thread.store(false, Ordering::Release);
    }
}

fn has_requests(shard: &Shard) -> bool {
    !list_requests(shard, Some(Lsn::MAX)).is_empty()
}

/// Returns once no load is running or requested.
fn run_loader(shard: &Shard) {
    let mut manifest_time = Instant::now();
    std::thread::scope(|scope| {
        let has_running_load = || shard.loads.lock().has_running_load();
        while !shard.is_stopped() && (has_running_load() || has_requests(shard)) {
            let includes_blocked = manifest_time.elapsed() >= MANIFEST_POLL_INTERVAL;
            if list_requests(shard, includes_blocked.then_some(Lsn::MAX)).is_empty() {
                shard.loads.lock().record_no_requests();
            } else if !shard.loads.lock().is_full() {
                report_error(shard, start_load(shard, scope));
                manifest_time = Instant::now();
            }
            // A waiting scan repeats its signal.
            (shard.load_requested).wait_for(&mut shard.state.lock(), MANIFEST_POLL_INTERVAL);
        }
    });
}

fn report_error(shard: &Shard, result: anyhow::Result<()>) {
    if let Err(error) = result {
        tracing::warn!(shard = %shard.id, "cannot load tables: {error:#}");
        shard.loads.lock().record_error(format!("{error:#}"));
        shard.sleep_unless_stopped(FAILURE_RETRY_DELAY);
    }
}

struct LoadRequest {
    relation: RelationId,
    /// A snapshot that is older than the floor of the loaded table.
    history_lsn: Option<Lsn>,
}

/// Includes the blocked tables for which `covered_lsn` suffices.
fn list_requests(shard: &Shard, covered_lsn: Option<Lsn>) -> Vec<LoadRequest> {
    let now = Instant::now();
    let state = &mut *shard.state.lock();
    let loads = shard.loads.lock();
    let requests = state.catalog.list_relations().filter_map(|(id, relation)| {
        let history_lsn = state
            .history_demands
            .get(&id)
            .and_then(|demand| demand.requested_lsn);
        let is_requested = match relation {
            Relation::Unloaded(LoadState::Requested) => true,
            Relation::Unloaded(LoadState::Scheduled { start_time }) => now >= *start_time,
            Relation::Unloaded(LoadState::Blocked {
                min_covered_lsn,
                retry_time,
                ..
            }) => covered_lsn >= Some(*min_covered_lsn) && now >= *retry_time,
            Relation::Loaded { table, .. } => {
                history_lsn.is_some_and(|lsn| lsn < table.get_floor())
            }
            _ => false,
        };
        (is_requested && !loads.is_loading(id)).then_some(LoadRequest {
            relation: id,
            history_lsn,
        })
    });
    requests.collect()
}

/// Starts a thread that loads the requested tables from the newest manifest.
fn start_load<'s>(shard: &'s Shard, scope: &'s Scope<'s, '_>) -> anyhow::Result<()> {
    let resources = &shard.resources;
    let manifest = read_manifest(&resources.bucket, shard.id)?;
    let history_floor = manifest.gc.history_floor;
    for demand in shard.state.lock().history_demands.values_mut() {
        if let Some(lsn) = demand.requested_lsn.filter(|&lsn| lsn < history_floor) {
            demand.finish_request(lsn, history_floor);
        }
    }
    let requests = list_requests(shard, Some(manifest.covered_lsn));
    if requests.is_empty() {
        shard.loads.lock().record_no_requests();
        return Ok(());
    }
    let relations = requests.iter().map(|request| request.relation).collect();
    let load_id = shard
        .loads
        .lock()
        .start_load(relations, manifest.covered_lsn);
    let finish_load = move || {
        shard
            .loads
            .lock()
            .finish_load(load_id, resources.config.retention);
        shard.load_requested.notify_one();
    };
    let builder = std::thread::Builder::new().name(format!("scan-load-{}", shard.id));
    let thread = builder.spawn_scoped(scope, move || {
        report_error(shard, load_tables(shard, &manifest, &requests));
        finish_load();
    });
    thread.inspect_err(|_| finish_load())?;
    Ok(())
}

fn load_tables(
    shard: &Shard,
    manifest: &Arc<Manifest>,
    requests: &[LoadRequest],
) -> anyhow::Result<()> {
    let (resources, start_time) = (&shard.resources, Instant::now());
    let mut cursor = WalCursor::new(&resources.config, shard.id, manifest.covered_lsn);
    let (mut catalog, table_count) = std::thread::scope(|scope| {
        let builder = std::thread::Builder::new().name(format!("scan-files-{}", shard.id));
        let thread = builder.spawn_scoped(scope, || read_tables(shard, manifest, requests))?;
        while !thread.is_finished() {
            cursor.read_ahead(READ_AHEAD_DURATION, &resources.store)?;
        }
        anyhow::Ok(thread.join().expect("a panic aborts the process"))
    })?;
    if table_count == 0 {
        install_relations(shard, &mut catalog, shard.state.lock(), requests);
        return Ok(());
    }
    replay_and_install(shard, catalog, cursor, requests)?;
    shard.loads.lock().record_progress();
    tracing::info!(shard = %shard.id, table_count, time = ?start_time.elapsed(), "loaded tables");
    Ok(())
}

/// Returns the requested tables at the covered LSN of `manifest`, and how many have not failed.
fn read_tables(
    shard: &Shard,
    manifest: &Arc<Manifest>,
    requests: &[LoadRequest],
) -> (Catalog, usize) {
    let (resources, history_floor) = (&shard.resources, manifest.gc.history_floor);
    let snapshot_lsn = wait_for_oldest_snapshot(shard).min(resources.holds.get_oldest_lsn());
    // A table that the manifest lacks is newer, and the replay builds it from its creation.
    let plan_load = |request: &LoadRequest| {
        let oldest_lsn =
            (request.history_lsn.unwrap_or(Lsn::MAX).min(snapshot_lsn)).max(history_floor);
        Some((
            request.relation,
            (manifest.tables.get(&request.relation)?, oldest_lsn),
        ))
    };
    let loads: BTreeMap<_, _> = requests.iter().filter_map(plan_load).collect();
    let is_change_needed = |stripe: StripeId, lsn| {
        let load = loads
            .get(&stripe.fork.relation)
            .filter(|_| stripe.fork.fork == Fork::Main);
        load.is_some_and(|&(entry, oldest_lsn)| {
            let image = manifest.find_image(stripe, entry.creation_lsn, oldest_lsn);
            image.is_none_or(|image| image.lsn < lsn)
        })
    };
    let reader =
        ShardReader::open_selectively(&resources.cache, manifest.clone(), is_change_needed);
    let load_relation = |&(&id, &(entry, oldest_lsn)): &(&RelationId, &(&TableEntry, Lsn))| {
        let reader = reader
            .as_ref()
            .map_err(|error| LoadState::report_failure(error));
        let result = reader.and_then(|reader| load_table(shard, reader, entry, oldest_lsn));
        Ok::<_, Infallible>((id, result))
    };
    let Ok(results) = map_concurrently(
        &Vec::from_iter(&loads),
        CONCURRENT_TABLE_COUNT,
        load_relation,
    );

    let mut catalog = Catalog::new(resources, shard.id);
    let mut table_count = requests.len();
    for (id, result) in results {
        table_count -= usize::from(result.is_err());
        catalog.insert_relation(
            id,
            result.map_or_else(Relation::Unloaded, Relation::from_table),
        );
    }
    (catalog, table_count)
}

/// Returns `Lsn::MAX`, which selects the newest images, if no writer has reported a snapshot.
fn wait_for_oldest_snapshot(shard: &Shard) -> Lsn {
    let is_unknown = |state: &mut ShardState| state.oldest_snapshot_lsn == Lsn::INVALID;
    shard.state_changed.wait_while_for(
        &mut shard.state.lock(),
        is_unknown,
        UNLOCKED_RECEIVE_TIMEOUT,
    );
    shard.get_oldest_snapshot_lsn().unwrap_or(Lsn::MAX)
}

fn replay_and_install(
    shard: &Shard,
    mut catalog: Catalog,
    mut cursor: WalCursor,
    requests: &[LoadRequest],
) -> anyhow::Result<()> {
    let (start_lsn, mut read_ahead_time) = (cursor.get_lsn(), Instant::now());
    let mut progress_lsn = start_lsn;
    while !shard.is_stopped() {
        if cursor.has_backlog() && read_ahead_time.elapsed() >= READ_AHEAD_INTERVAL {
            cursor.read_ahead(READ_AHEAD_DURATION, &shard.resources.store)?;
            read_ahead_time = Instant::now();
            if std::mem::replace(&mut progress_lsn, cursor.get_lsn()) < cursor.get_lsn() {
                shard.loads.lock().record_progress();
            }
        }
        let mut state = shard.state.lock();
        let target_lsn = state.applied_lsn;
        cursor.get_requester().request_lsn(target_lsn);
        let is_connected = cursor.get_lsn() > start_lsn;
        let lag_bytes = target_lsn.bytes_since(cursor.get_lsn());
        if is_connected && (1..=MAX_LOCKED_REPLAY_BYTES).contains(&lag_bytes) {
            cursor.receive_wal(LOCKED_RECEIVE_TIMEOUT)?;
            cursor.apply_records(&mut catalog, target_lsn);
        }
        // Records that the cursor has passed beyond `target_lsn` belong to other shards.
        if (start_lsn..=cursor.get_lsn()).contains(&target_lsn) {
            install_relations(shard, &mut catalog, state, requests);
            return Ok(());
        }
        if start_lsn > target_lsn {
            shard
                .state_changed
                .wait_for(&mut state, UNLOCKED_RECEIVE_TIMEOUT);
            continue;
        }
        drop(state);
        cursor.receive_wal(UNLOCKED_RECEIVE_TIMEOUT)?;
        cursor.apply_records(&mut catalog, target_lsn);
        shard.resources.store.apply_backpressure();
    }
    Ok(())
}

/// A relation that was dropped during the load is missing from both catalogs, or its ID names a
/// newer relation that both have followed from its creation.
fn install_relations(
    shard: &Shard,
    source: &mut Catalog,
    mut state: MutexGuard<'_, ShardState>,
    requests: &[LoadRequest],
) {
    let mut replaced_relations = Vec::new();
    for &LoadRequest {
        relation: id,
        history_lsn,
    } in requests
    {
        let get_floor =
            |catalog: &mut Catalog| catalog.get_table(id).map(|table| table.get_floor());
        let is_improvement = match (state.catalog.get_relation(id), get_floor(source)) {
            (Some(Relation::Unloaded(_)), _) => true,
            (Some(Relation::Loaded { table, .. }), Some(floor)) => floor < table.get_floor(),
            _ => false,
        };
        if is_improvement && let Some(mut relation) = source.remove_relation(id) {
            if let Relation::Loaded { last_use, .. } = &mut relation {
                *last_use = Instant::now();
            }
            replaced_relations.push(state.catalog.insert_relation(id, relation));
        }
        let floor = get_floor(&mut state.catalog).unwrap_or(Lsn::INVALID);
        if let Some((lsn, demand)) = history_lsn.zip(state.history_demands.get_mut(&id)) {
            demand.finish_request(lsn, floor);
        }
    }
    drop(state);
    shard.state_changed.notify_all();
}
