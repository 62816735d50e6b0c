//! Chooses the scan node for a query, from what all backends of this server have observed.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use lakeshared_config::{ClusterConfig, NodeConfig, Role, ScanPlacement};
use lakeshared_extension_ffi::shared_memory::share_value;
use lakeshared_plan::{CacheOutcome, Plan, Query};
use lakeshared_types::failover::NodeHealth;
use pgrx::prelude::*;

/// Further nodes and backends share slots, which only makes the choice less accurate.
const NODE_SLOT_COUNT: usize = 256;
const BACKEND_SLOT_COUNT: usize = 2048;
/// A wait that is not renewed stops counting, because a backend can exit without unwinding.
const WAIT_LIFETIME: Duration = Duration::from_secs(1);
/// The node that similar queries prefer can have a quarter and this many more queries than the least
/// busy one.
const AFFINITY_WAIT_MARGIN: usize = 2;
/// The same for the node that has the query's own state. Such a query is short, so it overtakes others.
const STATE_WAIT_MARGIN: usize = 16;
const STATE_SLOT_COUNT: usize = 1 << 14;

struct RoutingTable {
    creation_time: Instant,
    /// By the node's index among the serving scan nodes.
    health: [NodeHealth; NODE_SLOT_COUNT],
    /// By process number: the expiry time in milliseconds times `NODE_SLOT_COUNT`, plus the slot of
    /// the node that the backend waits for.
    waits: [AtomicU64; BACKEND_SLOT_COUNT],
    /// By `Affinity::plan_hash`: its high bits, plus the slot of the last node that had the plan's state.
    state_holders: [AtomicU64; STATE_SLOT_COUNT],
    /// Rotates the choice among equal nodes.
    query_count: AtomicU64,
}

static TABLE: OnceLock<&RoutingTable> = OnceLock::new();

/// The postmaster calls it before it forks.
pub fn create_table() {
    let table = share_value(RoutingTable {
        creation_time: Instant::now(),
        health: std::array::from_fn(|_| NodeHealth::default()),
        waits: [const { AtomicU64::new(0) }; _],
        state_holders: [const { AtomicU64::new(0) }; _],
        query_count: AtomicU64::new(0),
    });
    let table = table.unwrap_or_else(|error| error!("could not map the routing table: {error}"));
    TABLE.get_or_init(|| table);
}

fn get_table() -> &'static RoutingTable {
    TABLE.get().expect("the postmaster has created the table")
}

fn encode_time(delay: Duration) -> u64 {
    (get_table().creation_time.elapsed() + delay).as_millis() as u64 * NODE_SLOT_COUNT as u64
}

#[derive(Clone)]
pub struct ScanNode {
    pub config: NodeConfig,
    slot: usize,
}

/// Counts as one query on a node until it is dropped, or for `WAIT_LIFETIME`.
pub struct WaitRegistration(&'static AtomicU64);

impl Drop for WaitRegistration {
    fn drop(&mut self) {
        self.0.store(0, Relaxed);
    }
}

impl ScanNode {
    pub fn get_health(&self) -> &'static NodeHealth {
        &get_table().health[self.slot]
    }

    pub fn register_wait(&self) -> WaitRegistration {
        // SAFETY: PostgreSQL sets this once, on the only thread of a backend.
        let wait =
            &get_table().waits[unsafe { pg_sys::MyProcNumber } as usize % BACKEND_SLOT_COUNT];
        wait.store(encode_time(WAIT_LIFETIME) + self.slot as u64, Relaxed);
        WaitRegistration(wait)
    }
}

/// Returns the scan nodes by the number of queries that this server waits for on them or on their
/// groups, with avoided nodes last. Ties go to nodes for which `is_connected` holds.
///
/// The node with the query's state precedes them unless it is much busier than the others. Otherwise
/// the first such node in the order of `affinity` does.
pub fn rank_nodes(
    config: &ClusterConfig,
    affinity: Option<Affinity>,
    is_connected: impl Fn(&NodeConfig) -> bool,
) -> Vec<ScanNode> {
    let (table, placement) = (get_table(), config.get_placement());
    let (mut wait_counts, now) = ([0_usize; NODE_SLOT_COUNT], encode_time(Duration::ZERO));
    for wait in table.waits.iter().map(|wait| wait.load(Relaxed)) {
        wait_counts[wait as usize % NODE_SLOT_COUNT] += usize::from(wait > now);
    }
    let members = placement.list_serving_nodes(Role::Scan);
    let list_slots = || members.iter().copied().zip((0..NODE_SLOT_COUNT).cycle());
    let count_group_waits = |node: &NodeConfig| {
        let group = placement.list_scan_group(&node.name);
        let slots = list_slots().filter(|(member, _)| group.contains(member));
        slots.map(|(_, slot)| wait_counts[slot]).sum::<usize>()
    };
    let create_node = |(config, slot): (&NodeConfig, _)| ScanNode {
        config: config.clone(),
        slot,
    };
    let mut nodes: Vec<ScanNode> = list_slots().map(create_node).collect();
    nodes.rotate_left(table.query_count.fetch_add(1, Relaxed) as usize % members.len().max(1));
    nodes.sort_by_cached_key(|node| {
        let has_groups = config.scan.placement == ScanPlacement::Groups;
        (
            node.get_health().is_avoided(),
            has_groups.then(|| count_group_waits(&node.config)),
            wait_counts[node.slot],
            !is_connected(&node.config),
        )
    });
    let is_usable = |node: &ScanNode| !node.get_health().is_avoided();
    let wait_counts = Vec::from_iter(
        nodes
            .iter()
            .take_while(|node| is_usable(node))
            .map(|node| wait_counts[node.slot]),
    );
    let min_wait_count = wait_counts.iter().copied().min().unwrap_or(0);
    let list_indexes = |margin: usize| {
        let (wait_counts, max_wait_count) =
            (&wait_counts, min_wait_count + min_wait_count / 4 + margin);
        (0..wait_counts.len()).filter(move |&index| wait_counts[index] <= max_wait_count)
    };
    let preferred_index = affinity.and_then(|affinity| {
        (list_indexes(STATE_WAIT_MARGIN).find(|&index| affinity.has_state_on(&nodes[index])))
            .or_else(|| {
                list_indexes(AFFINITY_WAIT_MARGIN).max_by_key(|&index| {
                    hash_value((affinity.column_hash, &nodes[index].config.name))
                })
            })
    });
    if let Some(index) = preferred_index {
        nodes[..=index].rotate_right(1);
    }
    nodes
}

/// Sends similar aggregations to the same node, whose aggregate cache has their states.
#[derive(Clone, Copy)]
pub struct Affinity {
    /// It depends only on the names of the scanned columns, not on parameters or partitions.
    column_hash: u64,
    plan_hash: u64,
}

impl Affinity {
    pub fn from_query(query: &Query) -> Option<Affinity> {
        let has_aggregation =
            (query.plan.list_operators()).any(|plan| matches!(plan, Plan::Aggregate { .. }));
        (query.cache_use.is_on() && has_aggregation).then(|| {
            let columns = query.plan.list_scans().flat_map(|scan| &scan.columns);
            Affinity {
                column_hash: hash_value(BTreeSet::from_iter(
                    columns.map(|column| &column.descriptor.name),
                )),
                plan_hash: hash_value(&query.plan),
            }
        })
    }

    /// Returns the entry of `state_holders` for the plan, and its value if `node` has the state.
    fn locate_holder(self, node: &ScanNode) -> (&'static AtomicU64, u64) {
        let entry = &get_table().state_holders[self.plan_hash as usize % STATE_SLOT_COUNT];
        (
            entry,
            self.plan_hash - self.plan_hash % NODE_SLOT_COUNT as u64 + node.slot as u64,
        )
    }

    fn has_state_on(self, node: &ScanNode) -> bool {
        let (entry, value) = self.locate_holder(node);
        entry.load(Relaxed) == value
    }

    /// Remembers whether `node` has a state for the query, which it has answered with `outcomes`.
    pub fn record_outcomes(self, node: &ScanNode, outcomes: &[CacheOutcome]) {
        let (entry, value) = self.locate_holder(node);
        match (outcomes.iter()).all(|outcome| matches!(outcome, CacheOutcome::Scanned { .. })) {
            true => _ = entry.compare_exchange(value, 0, Relaxed, Relaxed),
            false => entry.store(value, Relaxed),
        }
    }
}

/// All servers compute the same result.
pub fn hash_value(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}
