//! Keeps the data of the reader's oldest view in the object store and on scan nodes.

use std::thread::JoinHandle;
use std::time::Duration;

use lakeshared_bucket::Bucket;
use lakeshared_config::{NodeConfig, Role};
use lakeshared_lake::renew_pin_forever;
use lakeshared_net::{Connection, NetError, Service};
use lakeshared_plan::{SCAN_PROTOCOL_NAME, SCAN_PROTOCOL_VERSION, ScanRequest};

use crate::shared::Shared;

const SCAN_SERVICE: Service = Service {
    name: SCAN_PROTOCOL_NAME,
    version: SCAN_PROTOCOL_VERSION,
};
const HOLD_INTERVAL: Duration = Duration::from_millis(200);
const SCAN_NODE_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns only after a failure.
pub(crate) fn renew_pin(shared: &Shared) -> anyhow::Error {
    let (name, config) = (&shared.node.name, &shared.node.config);
    let shards = config.shard_map.list_shards().collect();
    let get_oldest_lsn = || Some(shared.find_oldest_lsn());
    match Bucket::connect(&config.object_store) {
        Ok(bucket) => renew_pin_forever(bucket, name, shards, config.retention, get_oldest_lsn),
        Err(error) => error.into(),
    }
}

/// Runs a thread for each scan node of the placement, so that a slow node delays no other's hold.
/// Returns only after a failure.
pub(crate) fn renew_holds(shared: &'static Shared) -> anyhow::Error {
    let mut threads: Vec<(NodeConfig, JoinHandle<()>)> = Vec::new();
    loop {
        threads.retain(|(_, thread)| !thread.is_finished());
        for node in shared.node.config.get_placement().list_all_nodes() {
            if node.role == Role::Scan && threads.iter().all(|(known, _)| known != node) {
                let scan_node = node.clone();
                let builder = std::thread::Builder::new().name("hold".to_owned());
                match builder.spawn(move || renew_hold(shared, &scan_node)) {
                    Ok(thread) => threads.push((node.clone(), thread)),
                    Err(error) => return error.into(),
                }
            }
        }
        std::thread::sleep(HOLD_INTERVAL);
    }
}

/// A hold only saves time: without it, a scan node loads the older version from files.
fn renew_hold(shared: &Shared, scan_node: &NodeConfig) {
    if let Err(error) = send_holds(shared, scan_node) {
        tracing::debug!(scan_node.name, %error, "cannot hold snapshots");
    }
}

/// Returns when `scan_node` has left the placement.
fn send_holds(shared: &Shared, scan_node: &NodeConfig) -> Result<(), NetError> {
    let (address, secret) = (&scan_node.address, &shared.node.config.cluster_secret.0);
    let mut connection = Connection::connect(address, SCAN_SERVICE, secret, SCAN_NODE_TIMEOUT)?;
    connection.sender.set_write_timeout(SCAN_NODE_TIMEOUT)?;
    let config = &shared.node.config;
    while config.get_placement().list_all_nodes().contains(&scan_node) {
        connection.sender.send(&ScanRequest::HoldSnapshots {
            holder: shared.node.name.clone(),
            oldest_lsn: shared.find_oldest_lsn(),
        })?;
        std::thread::sleep(HOLD_INTERVAL);
    }
    Ok(())
}
