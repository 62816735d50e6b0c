//! Decodes the columns that other scan nodes have scanned, so that any node can take any query.
//!
//! A node that starts is *cold* until it has done so once. It then gets work only as a last resort.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use lakeshared_types::failover::MAX_SILENCE;
use lakeshared_types::{RelationId, ShardId};
use parking_lot::Mutex;

use super::QueryServer;
use super::calls::{PeerMessage, PeerResponse};
use super::peer::Peer;
use super::residency::{ALL_COPIES, CopyCounts, rank_followers};
use crate::store::{ColumnGroup, ColumnState};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A column counts as scanned for this long.
const COLUMN_LIFETIME: Duration = Duration::from_mins(30);
/// A node that serves queries decodes with at most this part of its cores.
const BACKGROUND_THREAD_DIVISOR: usize = 4;
const COLD_BATCH_COLUMN_COUNT: usize = 256;

/// A table and an attribute index.
pub type ColumnId = (RelationId, usize);

#[derive(Default)]
pub struct ScanHistory {
    /// Of the queries that this node has coordinated.
    scan_times: Mutex<BTreeMap<ColumnId, Instant>>,
    /// The latest report of each peer, by its name.
    peer_reports: Mutex<BTreeMap<String, CopyCounts>>,
    /// What this node's memory allows.
    copy_counts: Mutex<CopyCounts>,
    is_warm: AtomicBool,
}

impl ScanHistory {
    pub fn record_scan(&self, columns: &[ColumnId]) {
        let now = Instant::now();
        (self.scan_times.lock()).extend(columns.iter().map(|&column| (column, now)));
    }

    /// Returns the columns of this node's queries, with the copies that its memory allows.
    pub fn build_report(&self) -> CopyCounts {
        let (mut scan_times, copy_counts) = (self.scan_times.lock(), self.copy_counts.lock());
        scan_times.retain(|_, time| time.elapsed() < COLUMN_LIFETIME);
        let get_count = |column| copy_counts.get(column).copied().unwrap_or(ALL_COPIES);
        (scan_times.keys().map(|column| (*column, get_count(column)))).collect()
    }

    pub fn list_cluster_columns(&self) -> BTreeSet<ColumnId> {
        let mut columns = BTreeSet::from_iter(self.build_report().into_keys());
        columns.extend(self.peer_reports.lock().values().flat_map(CopyCounts::keys));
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
        let (copy_counts, reports) = (self.copy_counts.lock(), self.peer_reports.lock());
        columns.iter().try_fold(ALL_COPIES, |min_count, column| {
            let peer_counts = reports
                .values()
                .filter_map(|report| report.get(column).copied());
            Some(peer_counts.fold(min_count.min(*copy_counts.get(column)?), usize::min))
        })
    }

    pub fn is_warm(&self) -> bool {
        self.is_warm.load(Ordering::Relaxed)
    }
}

impl QueryServer {
    /// Asks one peer after another. Columns go only into free memory, and only once.
    pub(super) fn run_warming(&self) {
        let history = &self.scan_history;
        let mut warmed_columns = BTreeMap::<(ShardId, ColumnId), Instant>::new();
        for round in 0.. {
            let placement = self.node.config.get_placement();
            let mut peers = self.peers.list_idle_peers(&placement);
            (history.peer_reports.lock())
                .retain(|name, _| peers.iter().any(|peer| peer.node.name == *name));
            if history.is_warm() && !peers.is_empty() {
                peers = vec![peers.swap_remove(round % peers.len())];
            }
            for peer in peers {
                let report = self.fetch_report(&peer);
                (history.peer_reports.lock()).insert(peer.node.name.clone(), report);
            }
            self.update_copy_counts();
            let columns = history.list_cluster_columns();
            warmed_columns.retain(|_, time| time.elapsed() < COLUMN_LIFETIME);
            let mut is_complete = true;
            for shard in self.shards.list_shards() {
                let followers = rank_followers(&placement, shard.id);
                let rank = (followers
                    .iter()
                    .take_while(|node| node.name != self.node.name))
                .count();
                for &column @ (relation, index) in &columns {
                    if history.count_copies(&[column]) <= Some(rank) {
                        warmed_columns.remove(&(shard.id, column));
                        continue;
                    } else if warmed_columns.contains_key(&(shard.id, column)) {
                        continue;
                    }
                    let Some(groups) = shard.list_column_groups(relation) else {
                        is_complete = false;
                        continue;
                    };
                    self.load_column(&groups, index);
                    warmed_columns.insert((shard.id, column), Instant::now());
                }
            }
            if is_complete && !history.is_warm.swap(true, Ordering::Relaxed) {
                tracing::info!("decoded the columns that other nodes have scanned");
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Returns no column if `peer` does not answer.
    fn fetch_report(&self, peer: &Peer) -> CopyCounts {
        let fetch = async {
            let mut call = peer.start_call(&PeerMessage::ListScannedColumns).await?;
            peer.receive_response(&mut call).await
        };
        let runtime = self.peers.get_runtime();
        match runtime.block_on(async { tokio::time::timeout(MAX_SILENCE, fetch).await }) {
            Ok(Ok(PeerResponse::Columns(columns))) => columns,
            _ => CopyCounts::new(),
        }
    }

    fn load_column(&self, groups: &[Arc<ColumnGroup>], index: usize) {
        let resources = &self.shards.resources;
        let batch_size = match self.scan_history.is_warm() {
            true => (self.pool.get_thread_count()).div_ceil(BACKGROUND_THREAD_DIVISOR),
            false => COLD_BATCH_COLUMN_COUNT,
        };
        let groups = Vec::from_iter(groups.iter().filter(|group| index < group.count_columns()));
        let mut load_count = 0;
        for batch in groups.chunks(batch_size) {
            batch.iter().for_each(|group| group.request_column(index));
            for group in batch {
                while let ColumnState::Loading = group.use_column(index, Instant::now()) {
                    load_count = resources.store.wait_for_load(load_count, POLL_INTERVAL);
                }
            }
        }
    }
}
