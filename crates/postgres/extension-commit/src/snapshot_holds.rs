//! Announces the snapshots of a writer or a reader to the scan nodes.
//!
//! A hold only saves time: without it, a scan node loads the older row versions from files.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use lakeshared_config::{ClusterConfig, NodeConfig, Role};
use lakeshared_net::{Connection, NetError};
use lakeshared_plan::{SCAN_SERVICE, ScanRequest};
use lakeshared_types::Lsn;
use parking_lot::Mutex;

const HOLD_INTERVAL: Duration = Duration::from_millis(200);
pub(crate) const SCAN_NODE_TIMEOUT: Duration = Duration::from_secs(2);

/// Sends further requests after each hold, on the connection to the named node.
type PollFunction = fn(&str, &mut Connection) -> Result<(), NetError>;

/// Runs a thread for each scan node of the placement, so that a slow node delays no other's hold.
/// Returns only if it cannot start a thread.
pub fn renew_holds(
    config: &'static ClusterConfig,
    holder: &'static str,
    list_lsns: impl FnMut() -> Vec<Lsn>,
) -> std::io::Error {
    renew_holds_and_poll(config, holder, list_lsns, |_, _| Ok(()))
}

pub(crate) fn renew_holds_and_poll(
    config: &'static ClusterConfig,
    holder: &'static str,
    mut list_lsns: impl FnMut() -> Vec<Lsn>,
    poll_node: PollFunction,
) -> std::io::Error {
    let mut threads: Vec<(NodeConfig, JoinHandle<()>)> = Vec::new();
    let lsns = Arc::new(Mutex::default());
    loop {
        *lsns.lock() = list_lsns();
        threads.retain(|(_, thread)| !thread.is_finished());
        for node in config.get_placement().list_all_nodes() {
            if node.role == Role::Scan && threads.iter().all(|(known, _)| known != node) {
                let (scan_node, lsns) = (node.clone(), lsns.clone());
                let renew_hold = move || {
                    if let Err(error) = send_holds(config, holder, &scan_node, &lsns, poll_node) {
                        tracing::debug!(scan_node.name, %error, "cannot hold snapshots");
                    }
                };
                let builder = std::thread::Builder::new().name("hold".to_owned());
                match builder.spawn(renew_hold) {
                    Ok(thread) => threads.push((node.clone(), thread)),
                    Err(error) => return error,
                }
            }
        }
        std::thread::sleep(HOLD_INTERVAL);
    }
}

/// Returns when `scan_node` has left the placement.
fn send_holds(
    config: &ClusterConfig,
    holder: &str,
    scan_node: &NodeConfig,
    lsns: &Mutex<Vec<Lsn>>,
    poll_node: PollFunction,
) -> Result<(), NetError> {
    let (address, credentials) = (&scan_node.address, &config.get_credentials());
    let mut connection =
        Connection::connect(address, SCAN_SERVICE, credentials, SCAN_NODE_TIMEOUT)?;
    connection.sender.set_write_timeout(SCAN_NODE_TIMEOUT)?;
    while config.get_placement().list_all_nodes().contains(&scan_node) {
        let (holder, lsns) = (holder.to_owned(), lsns.lock().clone());
        (connection.sender).send(&ScanRequest::HoldSnapshots { holder, lsns })?;
        poll_node(&scan_node.name, &mut connection)?;
        std::thread::sleep(HOLD_INTERVAL);
    }
    Ok(())
}
