//! The thread that loads tables.
//!
//! A load builds tables at a manifest's covered LSN in a catalog of its own, replays the log from
//! there with a second subscription, and moves the tables into the shard when both are at the same
//! LSN. Ingest and scans of other tables continue meanwhile.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use lakeshared_lake::{LakeError, ShardReader, TableEntry, read_manifest};
use lakeshared_plan::ScanError;
use lakeshared_types::{Fork, Lsn, RelationId, StripeId};
use rayon::prelude::*;

use super::catalog::{Catalog, LoadState, Relation};
use super::stripe::load_stripe;
use super::wal_cursor::WalCursor;
use super::{Shard, ShardState};
use crate::table::Table;

const REQUEST_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MANIFEST_POLL_INTERVAL: Duration = Duration::from_millis(250);
const FAILURE_RETRY_DELAY: Duration = Duration::from_secs(2);
/// The last step of a replay blocks ingest and scans for at most about this long.
const LOCKED_RECEIVE_TIMEOUT: Duration = Duration::from_millis(5);
const UNLOCKED_RECEIVE_TIMEOUT: Duration = Duration::from_secs(1);
/// A replay that is at most this far behind the shard tries to finish.
const MAX_LOCKED_REPLAY_BYTES: u64 = 1 << 20;

pub fn run_loader(shard: &Shard) -> ! {
    let mut manifest_time = Instant::now();
    loop {
        std::thread::sleep(REQUEST_POLL_INTERVAL);
        let includes_blocked = manifest_time.elapsed() >= MANIFEST_POLL_INTERVAL;
        if list_loadable_relations(shard, includes_blocked.then_some(Lsn::MAX)).is_empty() {
            continue;
        }
        if let Err(error) = load_tables(shard) {
            tracing::warn!(shard = %shard.id, "cannot load tables: {error:#}");
            std::thread::sleep(FAILURE_RETRY_DELAY);
        }
        manifest_time = Instant::now();
    }
}

/// Returns the requested tables, and the blocked ones for which `covered_lsn` suffices.
fn list_loadable_relations(shard: &Shard, covered_lsn: Option<Lsn>) -> Vec<RelationId> {
    let now = Instant::now();
    let mut state = shard.state.lock();
    let relations = state
        .catalog
        .list_relations()
        .filter(|(_, relation)| match relation {
            Relation::Unloaded(LoadState::Requested) => true,
            Relation::Unloaded(LoadState::Blocked {
                min_covered_lsn,
                retry_time,
                ..
            }) => covered_lsn >= Some(*min_covered_lsn) && now >= *retry_time,
            _ => false,
        });
    relations.map(|(id, _)| id).collect()
}

fn load_tables(shard: &Shard) -> anyhow::Result<()> {
    let resources = &shard.resources;
    let start_time = Instant::now();
    let manifest = read_manifest(&resources.bucket, shard.id)?;
    let relations = list_loadable_relations(shard, Some(manifest.covered_lsn));
    if relations.is_empty() {
        return Ok(());
    }
    let reader = ShardReader::open(&resources.cache, manifest.clone());
    let oldest_lsn = wait_for_oldest_snapshot(shard).max(manifest.gc.history_floor);
    let load = Load {
        shard,
        oldest_lsn,
        loaded_bytes: AtomicUsize::new(0),
    };
    // A table that the manifest lacks is newer, and the replay builds it from its creation.
    let load_relation = |&id: &RelationId| {
        let entry = manifest.tables.get(&id)?;
        let reader = reader.as_ref().map_err(|error| block_after_failure(error));
        Some((
            id,
            reader.and_then(|reader| load.load_table(reader, id, entry)),
        ))
    };
    let results: Vec<_> = resources
        .load_pool
        .install(|| relations.par_iter().filter_map(load_relation).collect());

    let mut catalog = Catalog::new(resources.config.shard_map, shard.id);
    let mut table_count = relations.len();
    for (id, result) in results {
        table_count -= usize::from(result.is_err());
        let relation = match result {
            Ok(table) => Relation::Loaded {
                table: Box::new(table),
                last_use: Instant::now(),
            },
            Err(load_state) => Relation::Unloaded(load_state),
        };
        catalog.insert_relation(id, relation);
    }
    if table_count == 0 {
        move_relations(
            shard,
            &mut catalog,
            &mut shard.state.lock().catalog,
            &relations,
        );
        return Ok(());
    }
    replay_and_install(shard, catalog, manifest.covered_lsn, &relations)?;
    let byte_count = load.loaded_bytes.into_inner();
    tracing::info!(shard = %shard.id, table_count, byte_count, time = ?start_time.elapsed(), "loaded tables");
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

fn block_after_failure(error: &dyn std::fmt::Display) -> LoadState {
    let message = format!("cannot load the table: {error:#}");
    tracing::warn!("{message}");
    LoadState::block(
        ScanError::Unavailable(message),
        Lsn::INVALID,
        FAILURE_RETRY_DELAY,
    )
}

struct Load<'a> {
    shard: &'a Shard,
    /// The lowest LSN at which the tables should be readable.
    oldest_lsn: Lsn,
    loaded_bytes: AtomicUsize,
}

impl Load<'_> {
    fn load_table(
        &self,
        reader: &ShardReader,
        id: RelationId,
        entry: &TableEntry,
    ) -> Result<Table, LoadState> {
        let resources = &self.shard.resources;
        let shard_map = resources.config.shard_map;
        let descriptor = Arc::new(entry.descriptor.clone());
        let stripe_count = entry.block_count.div_ceil(shard_map.blocks_per_stripe);
        let stripes = (0..stripe_count).into_par_iter().map(|index| StripeId {
            fork: id.with_fork(Fork::Main),
            index,
        });
        let table_bytes = AtomicUsize::new(0);
        let load_one_stripe = |stripe| {
            let history =
                reader
                    .read_stripe(stripe, self.oldest_lsn)
                    .map_err(|error| match error {
                        LakeError::AwaitingImage(_) => LoadState::await_image(Lsn::INVALID),
                        _ => block_after_failure(&error),
                    })?;
            let table = load_stripe(&resources.cache, &descriptor, stripe, history);
            let table = table.map_err(|error| block_after_failure(&error))?;
            self.reserve_memory(&table_bytes, table.get_byte_size())?;
            Ok(table)
        };
        let result = stripes
            .filter(|&stripe| shard_map.get_shard(stripe) == self.shard.id)
            .map(load_one_stripe);
        let parts = result
            .collect::<Result<Vec<Table>, LoadState>>()
            .inspect_err(|_| {
                self.loaded_bytes
                    .fetch_sub(table_bytes.load(Ordering::Relaxed), Ordering::Relaxed);
            })?;
        let mut table = Table::new(descriptor, entry.creation_lsn);
        parts.into_iter().for_each(|part| table.absorb(part));
        Ok(table)
    }

    /// A table that fits only without the others of this load waits for a scan to request it.
    fn reserve_memory(
        &self,
        table_bytes: &AtomicUsize,
        added_bytes: usize,
    ) -> Result<(), LoadState> {
        let limit_bytes = self.shard.resources.memory_limit_bytes;
        let total_bytes = self.loaded_bytes.fetch_add(added_bytes, Ordering::Relaxed) + added_bytes;
        if table_bytes.fetch_add(added_bytes, Ordering::Relaxed) + added_bytes > limit_bytes {
            Err(LoadState::Oversize {
                since: Instant::now(),
            })
        } else if total_bytes > limit_bytes {
            Err(LoadState::Evicted)
        } else {
            Ok(())
        }
    }
}

fn replay_and_install(
    shard: &Shard,
    mut catalog: Catalog,
    start_lsn: Lsn,
    relations: &[RelationId],
) -> anyhow::Result<()> {
    let mut cursor = WalCursor::new(&shard.resources.config, start_lsn);
    loop {
        let mut state = shard.state.lock();
        let target_lsn = state.applied_lsn;
        let is_connected = cursor.get_lsn() > start_lsn;
        let lag_bytes = target_lsn.bytes_since(cursor.get_lsn());
        if is_connected && (1..=MAX_LOCKED_REPLAY_BYTES).contains(&lag_bytes) {
            cursor.receive_wal(LOCKED_RECEIVE_TIMEOUT)?;
            cursor.apply_records(&mut catalog, target_lsn);
        }
        if cursor.get_lsn() == target_lsn {
            move_relations(shard, &mut catalog, &mut state.catalog, relations);
            return Ok(());
        }
        if cursor.get_lsn() > target_lsn {
            shard
                .state_changed
                .wait_for(&mut state, UNLOCKED_RECEIVE_TIMEOUT);
            continue;
        }
        drop(state);
        cursor.receive_wal(UNLOCKED_RECEIVE_TIMEOUT)?;
        cursor.apply_records(&mut catalog, target_lsn);
    }
}

/// A relation that was dropped during the load is missing from both catalogs, or its ID names a
/// newer relation that both have followed from its creation.
fn move_relations(
    shard: &Shard,
    source: &mut Catalog,
    target: &mut Catalog,
    relations: &[RelationId],
) {
    for &id in relations {
        if let Some(Relation::Unloaded(_)) = target.get_relation(id)
            && let Some(mut relation) = source.remove_relation(id)
        {
            if let Relation::Loaded { last_use, .. } = &mut relation {
                *last_use = Instant::now();
            }
            target.insert_relation(id, relation);
        }
    }
    shard.state_changed.notify_all();
}
