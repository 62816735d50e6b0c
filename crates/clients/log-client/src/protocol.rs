//! What log nodes and their clients send to each other.

use std::time::Duration;

use bytes::Bytes;
use lakeshared_config::ClusterConfig;
use lakeshared_consensus::TermHistory;
use lakeshared_net::{Connection, NetError, Service};
use lakeshared_types::{
    BlockNumber, ForkId, Generation, Lsn, PageId, ShardId, ShardLayout, ShardMap, Term, Xid,
};
use serde::{Deserialize, Serialize};

use crate::LogNode;

pub const LOG_SERVICE: Service = Service {
    name: "log",
    min_version: 3,
    version: 4,
};

/// A log node sends a subscriber something at least this often, or once in its `min_interval`.
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(40);

/// The first message on a connection.
#[derive(Debug, Serialize, Deserialize)]
pub struct Hello {
    /// The node that the client means to reach, so that a wrong address cannot count a node twice.
    pub node_name: String,
    pub purpose: Purpose,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Purpose {
    /// Consensus requests and replies follow.
    Propose,
    /// The node sends [`Delivery`] messages. The client can send an LSN, which makes the node
    /// deliver the WAL through it without waiting for `min_interval`.
    Subscribe {
        start_lsn: Lsn,
        min_interval: Duration,
        filter: Option<WalFilter>,
    },
    /// The node answers each LSN with a `LogExcerpt` that starts there or, if that part is trimmed,
    /// at the start of its log.
    Fetch,
    /// The node sends one [`NodeStatus`].
    Status,
    /// The node rereads the registry from the object store, and sends one [`NodeStatus`].
    ReloadRegistry,
    /// The node answers each `Ballot` and lease duration with whether it has extended the lease.
    RenewLease,
    /// These two start a session with a [`crate::Relay`].
    ExchangeStatuses,
    ExchangeHeartbeats,
    /// A writer sends `true` periodically during its clean stop.
    DelayStop,
    /// The node sends one [`crate::stop_order::StopStatus`].
    StopStatus,
}

/// Selects the records that change pages of some shards, and all records that register no page. A
/// subscriber can also receive others.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WalFilter {
    /// The union of [`get_page_bit`] over the pages of the shards.
    pub shard_bits: u64,
    pub scope: FilterScope,
}

/// Returns the finest layout with at most 64 shards, or else the initial one. So the bit of a page
/// stays the same when the shard count doubles.
fn get_bit_layout(shard_map: ShardMap) -> ShardLayout {
    shard_map.get_layout((64 / shard_map.shard_count).max(1).ilog2() as u8)
}

/// Shards whose indexes differ by a multiple of 64 receive each other's records.
pub fn get_page_bit(shard_map: ShardMap, page: PageId) -> u64 {
    1 << (get_bit_layout(shard_map).get_page_shard(page).get_index() % 64)
}

impl WalFilter {
    pub fn new(
        shard_map: ShardMap,
        shards: impl IntoIterator<Item = ShardId>,
        scope: FilterScope,
    ) -> WalFilter {
        let index_count = get_bit_layout(shard_map).get_shard_count();
        let indexes = shards.into_iter().flat_map(|shard| {
            let step = index_count.min(shard_map.get_layout_of(shard).get_shard_count());
            (shard.get_index() % step..index_count).step_by(step.into())
        });
        let shard_bits = indexes.fold(0, |bits, index| bits | 1 << (index % 64));
        WalFilter { shard_bits, scope }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum FilterScope {
    /// All of the shard's pages, and the sizes of all forks.
    Pages,
    /// Only main forks, without the records of the built-in index types.
    Tables,
}

/// Consecutive records that a filter removed. Distances are smaller on the wire than LSNs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SkippedRun {
    /// The position in the batch's bytes from which the run was removed.
    pub offset: u64,
    pub byte_count: u64,
    /// From the start of the record before the run to the start of the run.
    pub previous_record_distance: u64,
    /// From the start of the run's last record to the end of the run.
    pub last_record_distance: u64,
    pub newest_xid: Xid,
    /// The size to which the last record extends a fork.
    pub extension: Option<(ForkId, BlockNumber)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Delivery {
    Members(Vec<LogNode>),
    Batch {
        start_lsn: Lsn,
        /// The raw WAL from `start_lsn`, without `skipped_runs`.
        bytes: Bytes,
        skipped_runs: Vec<SkippedRun>,
        oldest_snapshot_lsn: Lsn,
    },
    /// There is nothing new.
    Keepalive,
    /// The node is behind the writer, or does not hear from one. Another node may have more.
    Lagging,
    Trimmed {
        log_start_lsn: Lsn,
    },
    /// Part of a large batch, which ends with the next `Batch` that is not empty.
    Fragment {
        start_lsn: Lsn,
        bytes: Bytes,
    },
    /// The terms of the WAL in later messages.
    History {
        history: TermHistory,
        commit_lsn: Lsn,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub term: Term,
    pub generation: Generation,
    pub start_lsn: Lsn,
    pub flush_lsn: Lsn,
    /// The LSN through which subscribers are served.
    pub commit_lsn: Lsn,
    /// Storage has the WAL through this LSN, so no election can end the log below it.
    pub required_lsn: Lsn,
    pub is_verified: bool,
    /// The node is not a member, and is not being added.
    pub is_spare: bool,
    /// A writer that holds the lease has reached the node within `log.lease`.
    pub has_writer: bool,
    /// Segments that failed their checksums and are not repaired yet.
    pub corrupt_segment_count: usize,
    /// The node has at most `writer.min_log_reserve_mib` of space for WAL.
    pub is_disk_full: bool,
    /// The space for WAL beyond that reserve.
    pub available_bytes: u64,
}

/// Connects to `node` and sends [`Hello`]. `timeout` bounds each step.
pub fn open_session(
    config: &ClusterConfig,
    node: &LogNode,
    purpose: Purpose,
    timeout: Duration,
) -> Result<Connection, NetError> {
    let (address, credentials) = (node.resolve_address(config), &config.get_credentials());
    let mut connection = Connection::connect(address, LOG_SERVICE, credentials, timeout)?;
    let node_name = node.name.clone();
    connection.sender.send(&Hello { node_name, purpose })?;
    Ok(connection)
}

#[cfg(test)]
mod tests {
    use lakeshared_types::{Fork, RelationId};

    use super::*;

    #[test]
    fn filter_selects_the_pages_of_a_shard_of_any_layout() {
        let relation = RelationId {
            tablespace: 1,
            database: 5,
            relfilenumber: 16_384,
        };
        for shard_count in [1, 3, 16, 50, 100] {
            let shard_map = ShardMap {
                shard_count,
                blocks_per_stripe: 1,
            };
            for layout in (0..4).map(|count| shard_map.get_layout(count)) {
                for shard in layout.list_shards() {
                    let filter = WalFilter::new(shard_map, [shard], FilterScope::Pages);
                    for page in
                        (0..800).map(|block| relation.with_fork(Fork::Main).with_block(block))
                    {
                        let is_selected = filter.shard_bits & get_page_bit(shard_map, page) != 0;
                        let is_needed = shard_map.contains_page(shard, page);
                        assert!(
                            is_selected == is_needed
                                || (is_selected && layout.get_shard_count() > 64)
                        );
                    }
                }
            }
        }
    }
}
