//! Decodes the stripes and columns that other scan nodes have scanned, so that any node can take any
//! query. While memory is ample, each scanned stripe also gets the columns that scans have used in
//! other stripes of its table or of its sibling partitions, for selective queries with new
//! parameters.
//!
//! A node that starts is *cold* until it has done so once, or for a few seconds. It then gets work
//! only as a last resort. Meanwhile its own list from before the restart counts as a peer's.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use lakeshared_columnar::Bitmap;
use lakeshared_lake::{ImageEntry, map_concurrently};
use lakeshared_types::failover::MAX_SILENCE;
use lakeshared_types::{Fork, RelationId, StripeId, TableDescriptor};
use parking_lot::Mutex;

use super::QueryServer;
use super::calls::{PeerMessage, PeerResponse};
use super::peer::Peer;
use super::report_file::{ReportFile, ScannedStripes};
use super::residency::{ALL_COPIES, CopyCounts, rank_followers};
use super::scanned_tables::{ScannedTable, list_missing_columns};
use crate::shard::{SnapshotRequest, USE_LIFETIME, WaitLimit};
use crate::table::{RowFilter, SealedRows};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const COLD_POLL_INTERVAL: Duration = Duration::from_millis(50);
const ROUNDS_PER_SAVE: usize = 8;
const MAX_COLD_TIME: Duration = Duration::from_secs(4);
/// A node that serves queries decodes with at most this part of its cores.
const BACKGROUND_THREAD_DIVISOR: usize = 4;
const COLD_BATCH_COUNT: usize = 16;
const BATCH_COLUMN_COUNT: usize = 128;
const BATCH_STRIPE_COUNT: usize = 32;
/// Warming opens no stripe while indexes and bitmaps take this part of the table memory.
const OVERHEAD_MEMORY_DIVISOR: usize = 4;

/// A table and an attribute index.
pub type ColumnId = (RelationId, usize);

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub struct ScanReport {
    /// The columns of the node's queries, with the copies that its memory allows.
    copy_counts: CopyCounts,
    stripes: ScannedStripes,
}

impl ScanReport {
    fn from_stripes(stripes: ScannedStripes) -> ScanReport {
        ScanReport {
            copy_counts: stripes.keys().map(|&column| (column, ALL_COPIES)).collect(),
            stripes,
        }
    }
}

/// Selects the bases of some stripes, and no rows.
struct StripeFilter<'a>(&'a [u32]);

impl RowFilter for StripeFilter<'_> {
    fn may_match_stripe(&self, index: u32) -> bool {
        self.0.contains(&index)
    }

    fn may_match_image(&self, _: &ImageEntry, _: &TableDescriptor) -> bool {
        true
    }

    fn may_match_segment(&self, _: &SealedRows) -> bool {
        false
    }
}

#[derive(Default)]
pub struct ScanHistory {
    /// Of the queries that this node has coordinated.
    scan_times: Mutex<BTreeMap<ColumnId, Instant>>,
    /// The latest report of each peer and of this node, by its name.
    reports: Mutex<BTreeMap<String, ScanReport>>,
    /// What this node's memory allows.
    copy_counts: Mutex<CopyCounts>,
    is_warm: AtomicBool,
    start_time: OnceLock<Instant>,
}

impl ScanHistory {
    pub fn record_scan(&self, columns: &[ColumnId]) {
        let now = Instant::now();
        (self.scan_times.lock()).extend(columns.iter().map(|&column| (column, now)));
    }

    fn list_own_columns(&self) -> CopyCounts {
        let (mut scan_times, copy_counts) = (self.scan_times.lock(), self.copy_counts.lock());
        scan_times.retain(|_, time| time.elapsed() < USE_LIFETIME);
        let get_count = |column| copy_counts.get(column).copied().unwrap_or(ALL_COPIES);
        (scan_times.keys().map(|column| (*column, get_count(column)))).collect()
    }

    pub fn list_cluster_columns(&self) -> BTreeSet<ColumnId> {
        let mut columns = BTreeSet::from_iter(self.list_own_columns().into_keys());
        columns.extend(
            self.reports
                .lock()
                .values()
                .flat_map(|report| report.copy_counts.keys()),
        );
        columns
    }

    pub fn set_copy_counts(&self, copy_counts: CopyCounts) {
        let count_reduced = |counts: &CopyCounts| {
            counts
                .values()
                .filter(|&&count| count != ALL_COPIES)
                .count()
        };
        let column_count = count_reduced(&copy_counts);
        let previous_counts = std::mem::replace(&mut *self.copy_counts.lock(), copy_counts);
        if column_count != count_reduced(&previous_counts) {
            tracing::info!(
                column_count,
                "table_memory_mib limits the copies of some columns"
            );
        }
    }

    /// Returns the fewest copies that any node allows for one of `columns`, or `None` if one is new.
    pub fn count_copies(&self, columns: &[ColumnId]) -> Option<usize> {
        let (copy_counts, reports) = (self.copy_counts.lock(), self.reports.lock());
        columns.iter().try_fold(ALL_COPIES, |min_count, column| {
            let peer_counts = reports
                .values()
                .filter_map(|report| report.copy_counts.get(column).copied());
            Some(peer_counts.fold(min_count.min(*copy_counts.get(column)?), usize::min))
        })
    }

    pub fn is_warm(&self) -> bool {
        self.is_warm.load(Ordering::Relaxed)
            || (self.start_time.get()).is_some_and(|time| time.elapsed() >= MAX_COLD_TIME)
    }

    /// Returns the stripes that any node has scanned.
    fn merge_reports(&self) -> ScannedStripes {
        let mut merged = ScannedStripes::new();
        for (&column, stripes) in (self.reports.lock().values()).flat_map(|report| &report.stripes)
        {
            let indexes = merged.entry(column).or_default();
            while indexes.len() < stripes.len() {
                indexes.push(false);
            }
            stripes
                .iter_ones()
                .for_each(|index| indexes.set(index, true));
        }
        merged
    }

    /// Returns the attribute indexes that nodes have scanned in each stripe.
    fn list_scanned_stripes(&self) -> BTreeMap<(RelationId, u32), Vec<usize>> {
        let mut stripes = BTreeMap::<_, Vec<_>>::new();
        for ((relation, attribute_index), indexes) in self.merge_reports() {
            for index in indexes.iter_ones() {
                stripes
                    .entry((relation, index as u32))
                    .or_default()
                    .push(attribute_index);
            }
        }
        stripes
    }
}

impl QueryServer {
    /// Asks one peer after another. Columns go only into free memory.
    pub(super) fn run_warming(&self) {
        let history = &self.scan_history;
        history.start_time.get_or_init(Instant::now);
        let mut file = ReportFile::new(&self.node.data_directory);
        let saved_report = ScanReport::from_stripes(file.read_stripes().unwrap_or_default());
        (history.reports.lock()).insert(self.node.name.clone(), saved_report);
        for round in 0.. {
            if history.is_warm.load(Ordering::Relaxed) {
                let stripes = self.build_scan_report().stripes;
                let report = ScanReport {
                    stripes,
                    ..ScanReport::default()
                };
                (history.reports.lock()).insert(self.node.name.clone(), report);
                if round % ROUNDS_PER_SAVE == 0 {
                    file.write_stripes(&history.merge_reports());
                }
            }
            let placement = self.node.config.get_placement();
            let mut peers = self.peers.list_idle_peers(&placement);
            history.reports.lock().retain(|name, _| {
                *name == self.node.name || peers.iter().any(|peer| peer.node.name == *name)
            });
            if history.is_warm() && !peers.is_empty() {
                peers = vec![peers.swap_remove(round % peers.len())];
            }
            for peer in peers {
                let report = self.fetch_report(&peer);
                (history.reports.lock()).insert(peer.node.name.clone(), report);
            }
            self.update_copy_counts();
            let shards = self.shards.list_shards();
            let is_complete = shards.iter().all(|shard| shard.get_applied_lsn().is_some());
            self.warm_stripes();
            if is_complete && !history.is_warm.swap(true, Ordering::Relaxed) {
                tracing::info!("decoded the columns that other nodes have scanned");
            }
            std::thread::sleep(match history.is_warm() {
                true => POLL_INTERVAL,
                false => COLD_POLL_INTERVAL,
            });
        }
    }

    /// Returns no column if `peer` does not answer.
    fn fetch_report(&self, peer: &Peer) -> ScanReport {
        let fetch = async {
            let mut call = peer.start_call(&PeerMessage::ListScannedColumns).await?;
            peer.receive_response(&mut call).await
        };
        let runtime = self.peers.get_runtime();
        match runtime.block_on(async { tokio::time::timeout(MAX_SILENCE, fetch).await }) {
            Ok(Ok(PeerResponse::Columns(report))) => report,
            _ => ScanReport::default(),
        }
    }

    pub(super) fn build_scan_report(&self) -> ScanReport {
        let columns = Vec::from_iter(self.scan_history.list_cluster_columns());
        let (shards, mut stripes) = (self.shards.list_shards(), BTreeMap::new());
        for table_columns in columns.chunk_by(|left, right| left.0 == right.0) {
            let bases =
                (shards.iter()).flat_map(|shard| shard.list_open_stripes(table_columns[0].0));
            let bases = Vec::from_iter(bases);
            let stripe_count = bases.iter().map(|(index, _)| *index as usize + 1).max();
            for &column @ (_, attribute_index) in table_columns {
                let was_scanned = |rows: &Arc<SealedRows>| {
                    rows.find_attribute(attribute_index).is_some_and(|index| {
                        rows.columns.is_resident(index)
                            && (rows.columns.get_last_use(index))
                                .is_some_and(|time| time.elapsed() < USE_LIFETIME)
                    })
                };
                let mut indexes = Bitmap::new(stripe_count.unwrap_or(0), false);
                for (index, segments) in &bases {
                    // A stripe that is all tail here can have a base on a node that started later.
                    indexes.set(
                        *index as usize,
                        segments.is_empty() || segments.iter().any(was_scanned),
                    );
                }
                stripes.insert(column, indexes);
            }
        }
        ScanReport {
            copy_counts: self.scan_history.list_own_columns(),
            stripes,
        }
    }

    /// A cold node has many batches in progress, because each waits for the object store.
    fn warm_stripes(&self) {
        let (tables, store) = (self.list_scanned_tables(), &self.shards.resources.store);
        let core_count = self.pool.get_thread_count();
        let (batch_count, thread_count) = match self.scan_history.is_warm.load(Ordering::Relaxed) {
            true => (1, core_count.div_ceil(BACKGROUND_THREAD_DIVISOR)),
            false => (COLD_BATCH_COUNT, core_count),
        };
        let mut batches = Vec::new();
        for table in &tables {
            let indexes = table.list_closed_stripes();
            let chunks = indexes.chunks(BATCH_STRIPE_COUNT);
            batches.extend(chunks.map(|indexes| (table, indexes.to_vec())));
        }
        // The next round repeats what fails.
        let Ok(_) = map_concurrently(&batches, batch_count, |(table, indexes)| {
            Ok::<_, Infallible>(self.open_stripes(table, indexes))
        });
        let columns = list_missing_columns(&tables);
        let scanned_batches =
            (columns.scanned.chunks(BATCH_COLUMN_COUNT)).map(|batch| (batch, true));
        let other_batches = (columns.others.chunks(BATCH_COLUMN_COUNT)).map(|batch| (batch, false));
        let batches = Vec::from_iter(scanned_batches.chain(other_batches));
        let Ok(_) = map_concurrently(&batches, batch_count, |&(batch, was_scanned)| {
            if was_scanned || store.has_ample_memory() {
                store.load_columns(batch, thread_count);
            }
            Ok::<_, Infallible>(())
        });
    }

    /// Leaves out the columns of which this node holds no copy.
    fn list_scanned_tables(&self) -> Vec<ScannedTable> {
        let (config, mut tables) = (&self.node.config, BTreeMap::<_, BTreeMap<_, _>>::new());
        for ((relation, index), attribute_indexes) in self.scan_history.list_scanned_stripes() {
            let fork = relation.with_fork(Fork::Main);
            let shard_id = config
                .get_shard_layout()
                .get_shard(StripeId { fork, index });
            tables
                .entry((shard_id, relation))
                .or_default()
                .insert(index, attribute_indexes);
        }
        let (placement, mut scanned_tables) = (config.get_placement(), Vec::new());
        for ((shard_id, relation), mut stripes) in tables {
            let followers = rank_followers(&placement, shard_id).into_iter();
            let rank = followers
                .take_while(|node| node.name != self.node.name)
                .count();
            let mut kept_indexes = BTreeSet::from_iter(stripes.values().flatten().copied());
            kept_indexes
                .retain(|&index| self.scan_history.count_copies(&[(relation, index)]) > Some(rank));
            stripes.retain(|_, attribute_indexes| {
                attribute_indexes.retain(|index| kept_indexes.contains(index));
                !attribute_indexes.is_empty()
            });
            scanned_tables.extend(self.shards.get_shard(shard_id).map(|shard| ScannedTable {
                shard,
                relation,
                stripes,
            }));
        }
        scanned_tables
    }

    fn open_stripes(&self, table: &ScannedTable, indexes: &[u32]) -> Option<()> {
        let (store, is_cancelled) = (&self.shards.resources.store, AtomicBool::new(false));
        let max_overhead_bytes = store.get_limits().memory_bytes / OVERHEAD_MEMORY_DIVISOR;
        if !store.has_free_memory() || store.get_overhead_bytes() > max_overhead_bytes {
            return None;
        }
        let request = SnapshotRequest {
            relation: table.relation,
            lsn: table.shard.get_applied_lsn()?,
            filter: &StripeFilter(indexes),
        };
        let limit = WaitLimit::new(self.node.config.scan.freshness_timeout, &is_cancelled);
        let pending = table.shard.start_snapshot(request, limit).ok()?;
        (table.shard.finish_snapshot(pending, request, limit).ok()).map(drop)
    }
}
