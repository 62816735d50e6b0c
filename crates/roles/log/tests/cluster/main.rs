//! Tests of log nodes as processes, with real sockets and files.

mod disks;
mod membership;
mod subscriptions;
mod support;
mod writers;

use lakeshared_types::Lsn;

use crate::support::{Cluster, Writer};

/// Waits until `node` is verified and serves the log through `lsn`.
fn wait_for_catch_up(cluster: &Cluster, writer: &mut Writer, node: usize, lsn: Lsn) {
    writer.run_until("the node catches up", |_| {
        let status = cluster.fetch_status(node);
        status.is_some_and(|status| status.is_verified && status.commit_lsn >= lsn)
    });
}
