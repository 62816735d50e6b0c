//! What a node reports of itself, and when it leaves queries to other nodes.

use std::time::Instant;

use lakeshared_config::Role;
use lakeshared_engine::PoolLoad;
use lakeshared_plan::ScanError;

use super::QueryServer;
use super::peer::Peer;

/// A node declines queries while its cores are this many times slower than those of most others.
pub(super) const MAX_RELATIVE_SLOWDOWN: f32 = 2.0;
/// A cold node reports this slowdown, because it would have to decode what it scans.
const COLD_SLOWDOWN: f32 = 100.0;

impl QueryServer {
    pub(super) fn get_load(&self) -> PoolLoad {
        let mut load = self.pool.get_load();
        load.slowdown = load.slowdown.max(self.stall_meter.get_slowdown());
        if !self.scan_history.is_warm() {
            load.slowdown = COLD_SLOWDOWN;
        }
        load
    }

    /// Probes the disk again, because a query can meet its failure first.
    pub(super) fn is_disk_error(&self, error: &ScanError) -> bool {
        if let ScanError::Refused(_) | ScanError::Sql { .. } | ScanError::Cancelled = error {
            return false;
        }
        self.disk_probe.run_probe();
        self.disk_probe.has_last_probe_failed()
    }

    pub(super) fn should_decline_query(&self) -> bool {
        let mut peers = self.peers.list_peers(&self.node.config.get_placement());
        let (peer_count, slowdown) = (peers.len(), self.get_load().slowdown);
        peers.retain(|peer| peer.get_load().slowdown * MAX_RELATIVE_SLOWDOWN < slowdown);
        self.health.is_avoided()
            || peers.len() * 2 > peer_count
            || self.find_connectivity_problem().is_some()
    }

    /// Returns none if most peers are silent, because the fault is then more likely this node's.
    pub(super) fn list_silent_peers(&self) -> Vec<String> {
        let peers = self.peers.list_peers(&self.node.config.get_placement());
        let silent_peers = peers.iter().filter(|peer| peer.is_silent());
        let names: Vec<String> = silent_peers.map(|peer| peer.node.name.clone()).collect();
        match names.len() * 2 <= peers.len() {
            true => names,
            false => Vec::new(),
        }
    }

    /// Tells whether a fragment failed with `error` because this node is cut off from storage.
    pub(super) fn is_storage_error(&self, error: &ScanError) -> bool {
        error.is_storage_outage()
            || matches!(error, ScanError::Unavailable(_))
                && self.storage_probe.find_problem(None).is_some()
    }

    /// Tells whether the query that began at `start_time` failed with `error` while this node was cut
    /// off from others. A link can return before the query has unwound.
    pub(super) fn is_connectivity_error(&self, error: &ScanError, start_time: Instant) -> bool {
        let is_unreachable = |peer: &Peer| peer.is_silent() || peer.has_failed_since(start_time);
        self.is_storage_error(error)
            || matches!(error, ScanError::Unavailable(_))
                && self.find_peer_problem(is_unreachable).is_some()
    }

    pub(super) fn find_connectivity_problem(&self) -> Option<String> {
        (self.storage_probe.find_problem(None)).or_else(|| self.find_peer_problem(Peer::is_silent))
    }

    fn find_peer_problem(&self, is_unreachable: impl Fn(&Peer) -> bool) -> Option<String> {
        let placement = self.node.config.get_placement();
        let mut silent_peers = self.peers.list_idle_peers(&placement);
        silent_peers.retain(|peer| is_unreachable(peer));
        if silent_peers.is_empty() {
            return None;
        }
        let shard = placement.list_shards().find(|&shard| {
            (placement
                .list_shard_followers(Role::Scan, shard)
                .into_iter())
            .all(|node| silent_peers.iter().any(|peer| peer.node == *node))
        })?;
        Some(format!(
            "the scan node reaches no scan node that follows shard {shard}"
        ))
    }
}
