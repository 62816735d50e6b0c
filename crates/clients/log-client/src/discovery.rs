//! Finds the log's current members when the nodes that a subscription knows no longer serve it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use lakeshared_config::ClusterConfig;
use parking_lot::Mutex;

use crate::{LogNode, list_members, spawn_without_signals};

const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Discovery {
    members: Option<Vec<LogNode>>,
    is_refreshing: bool,
    refresh_time: Option<Instant>,
}

/// By cluster ID. All subscriptions of a process share one read of the registry.
static DISCOVERIES: Mutex<BTreeMap<String, Discovery>> = Mutex::new(BTreeMap::new());

/// Returns the members that this process last read from the registry.
pub(crate) fn get_discovered_members(config: &ClusterConfig) -> Option<Vec<LogNode>> {
    DISCOVERIES.lock().get(&config.cluster_id)?.members.clone()
}

/// Starts a read of the registry, unless one is running or recent. It does not block, because the
/// log must stay readable while the object store is not.
pub(crate) fn refresh_members(config: &ClusterConfig) {
    let mut discoveries = DISCOVERIES.lock();
    let discovery = discoveries.entry(config.cluster_id.clone()).or_default();
    let is_recent =
        (discovery.refresh_time).is_some_and(|time| time.elapsed() < MIN_REFRESH_INTERVAL);
    if !discovery.is_refreshing && !is_recent {
        let config = config.clone();
        let thread = spawn_without_signals("log-discovery", move || read_members(&config));
        discovery.is_refreshing = thread.is_ok();
    }
}

fn read_members(config: &ClusterConfig) {
    let result = list_members(config);
    let mut discoveries = DISCOVERIES.lock();
    let discovery = discoveries.entry(config.cluster_id.clone()).or_default();
    (discovery.is_refreshing, discovery.refresh_time) = (false, Some(Instant::now()));
    match result {
        Ok(members) => discovery.members = Some(members).filter(|members| !members.is_empty()),
        Err(error) => tracing::warn!(%error, "cannot read the log's registry"),
    }
}
