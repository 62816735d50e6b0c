//! The thread that loads tables.
//!
//! A load builds tables at a manifest's covered LSN in a catalog of its own, replays the log from
//! there with a second subscription, and moves the tables into the shard when both are at the same
//! LSN. Ingest and scans of other tables continue meanwhile.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use lakeshared_lake::{ShardReader, TableEntry, map_concurrently, read_manifest};
use lakeshared_types::{Fork, Lsn, RelationId, StripeId};
use parking_lot::MutexGuard;

use super::catalog::{Catalog, FAILURE_RETRY_DELAY, LoadState, Relation};
use super::table_load::load_table;
use super::wal_cursor::WalCursor;
use super::{Shard, ShardState};

const MANIFEST_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The last step of a replay blocks ingest and scans for at most about this long.
const LOCKED_RECEIVE_TIMEOUT: Duration = Duration::from_millis(5);
const UNLOCKED_RECEIVE_TIMEOUT: Duration = Duration::from_secs(1);
/// A replay that is at most this far behind the shard tries to finish.
const MAX_LOCKED_REPLAY_BYTES: u64 = 1 << 20;
const CONCURRENT_TABLE_COUNT: usize = 16;

pub fn run_loader(shard: &Shard) {
    let mut manifest_time = Instant::now();
    while !shard.is_stopped() {
        // A waiting scan repeats its signal.
        (shard.load_requested).wait_for(&mut shard.state.lock(), MANIFEST_POLL_INTERVAL);
        let includes_blocked = manifest_time.elapsed() >= MANIFEST_POLL_INTERVAL;
        if list_requests(shard, includes_blocked.then_some(Lsn::MAX)).is_empty() {
            continue;
        }
        if let Err(error) = load_tables(shard) {
            tracing::warn!(shard = %shard.id, "cannot load tables: {error:#}");
            shard.sleep_unless_stopped(FAILURE_RETRY_DELAY);
        }
        manifest_time = Instant::now();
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
        is_requested.then_some(LoadRequest {
            relation: id,
            history_lsn,
        })
    });
    requests.collect()
}

fn load_tables(shard: &Shard) -> anyhow::Result<()> {
    let resources = &shard.resources;
    let start_time = Instant::now();
    let manifest = read_manifest(&resources.bucket, shard.id)?;
    let history_floor = manifest.gc.history_floor;
    for demand in shard.state.lock().history_demands.values_mut() {
        if let Some(lsn) = demand.requested_lsn.filter(|&lsn| lsn < history_floor) {
            demand.finish_request(lsn, history_floor);
        }
    }
    let requests = list_requests(shard, Some(manifest.covered_lsn));
    if requests.is_empty() {
        return Ok(());
    }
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
    if table_count == 0 {
        install_relations(shard, &mut catalog, shard.state.lock(), &requests);
        return Ok(());
    }
    replay_and_install(shard, catalog, manifest.covered_lsn, &requests)?;
    tracing::info!(shard = %shard.id, table_count, time = ?start_time.elapsed(), "loaded tables");
    Ok(())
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
    start_lsn: Lsn,
    requests: &[LoadRequest],
) -> anyhow::Result<()> {
    let mut cursor = WalCursor::new(&shard.resources.config, shard.id, start_lsn);
    while !shard.is_stopped() {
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
