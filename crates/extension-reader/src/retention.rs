//! Keeps the data of the reader's oldest view in the object store and on scan nodes.

use std::convert::Infallible;
use std::time::Duration;

use lakeshared_bucket::Bucket;
use lakeshared_config::NodeConfig;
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

/// A hold only saves time: without it, a scan node loads the older version from files.
pub(crate) fn renew_hold(shared: &Shared, scan_node: &NodeConfig) -> ! {
    loop {
        let Err(error) = send_holds(shared, scan_node);
        tracing::debug!(scan_node.name, %error, "cannot hold snapshots");
        std::thread::sleep(HOLD_INTERVAL);
    }
}

fn send_holds(shared: &Shared, scan_node: &NodeConfig) -> Result<Infallible, NetError> {
    let (address, secret) = (&scan_node.address, &shared.node.config.cluster_secret.0);
    let mut connection = Connection::connect(address, SCAN_SERVICE, secret, SCAN_NODE_TIMEOUT)?;
    connection.sender.set_write_timeout(SCAN_NODE_TIMEOUT)?;
    loop {
        connection.sender.send(&ScanRequest::HoldSnapshots {
            holder: shared.node.name.clone(),
            oldest_lsn: shared.find_oldest_lsn(),
        })?;
        std::thread::sleep(HOLD_INTERVAL);
    }
}
