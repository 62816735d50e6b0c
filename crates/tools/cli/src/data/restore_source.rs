//! Ensures that the bucket of a restore's source has every acknowledged commit up to the target.

use std::net::{TcpStream, ToSocketAddrs};
use std::path::Path;
use std::time::Duration;

use lakeshared_config::{ClusterConfig, NodeConfig, Role};
use lakeshared_log_client::fetch_log_end_lsn;
use lakeshared_sql_client::query_writer;
use lakeshared_storage::{RestoreTarget, find_published_position};
use lakeshared_storage_client::StorageClient;
use lakeshared_types::Lsn;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Without a writer, the end of the log can stay uncommitted, and is then never published.
const LOG_PUBLICATION_TIMEOUT: Duration = Duration::from_secs(30);

/// Fails unless `target` is known to be published, or the source is stopped. The kind of a request's
/// error decides nothing, because a running source can cause any of them.
pub(super) fn publish_target(
    source: &ClusterConfig,
    target: RestoreTarget,
    work_directory: &Path,
) -> anyhow::Result<()> {
    let mut client = StorageClient::new(source);
    let (end_lsn, error) = match fetch_writer_lsn(source) {
        Ok(lsn) => match client.flush_shards(lsn, false) {
            Ok(()) => return Ok(()),
            Err(error) => {
                let error = anyhow::Error::from(error);
                (Some(lsn), error.context("its storage nodes do not publish"))
            }
        },
        Err(error) => (None, error.context("its writer does not report an LSN")),
    };
    let (published_lsn, is_target_published) =
        find_published_position(source, target, work_directory)?;
    if is_target_published || end_lsn.is_some_and(|lsn| lsn <= published_lsn) {
        return Ok(());
    }
    client.set_timeout(LOG_PUBLICATION_TIMEOUT.min(source.storage.request_timeout));
    let log_end_lsn = end_lsn
        .is_none()
        .then(|| fetch_log_end_lsn(source))
        .flatten();
    if let Some(lsn) = log_end_lsn
        && (lsn <= published_lsn || client.flush_shards(lsn, false).is_ok())
    {
        return Ok(());
    }
    // The restore itself refuses an LSN that is not published, and states the restorable range.
    if matches!(target, RestoreTarget::Lsn(_)) {
        return Ok(());
    }
    if let Some(nodes) = describe_running_nodes(source, log_end_lsn.is_some()) {
        return Err(error.context(format!(
            "the source can have commits that are not published, and {nodes}; start its writer and storage nodes, or pass --to-lsn {published_lsn} to restore only the published commits; if it runs another release of Lakeshared, pass the result of that release's `lakeshared flush` as --to-lsn; if another cluster uses its addresses, change them in the source's configuration",
        )));
    }
    eprintln!("warning: commits that the source has not published are not restored: {error:#}");
    Ok(())
}

fn fetch_writer_lsn(source: &ClusterConfig) -> anyhow::Result<Lsn> {
    let row = query_writer(source, "SELECT lakeshared.snapshot_lsn()::text")?;
    Ok(row.get::<_, &str>(0).parse()?)
}

/// Returns `None` unless a writer or a majority of the log nodes accepts connections.
/// `has_log_answered` also counts, because the configuration can list nodes that are not members.
fn describe_running_nodes(source: &ClusterConfig, has_log_answered: bool) -> Option<&'static str> {
    if (source.list_nodes(Role::Writer).into_iter()).any(accepts_connections) {
        return Some("its writer runs");
    }
    let log_nodes = source.list_nodes(Role::Log);
    let running_nodes = log_nodes.iter().filter(|node| accepts_connections(node));
    (has_log_answered || running_nodes.count() * 2 > log_nodes.len())
        .then_some("a majority of its log nodes runs")
}

/// It is also true of a paused or blocked process, and of another release.
fn accepts_connections(node: &NodeConfig) -> bool {
    let mut addresses = node.address.to_socket_addrs().into_iter().flatten();
    addresses.any(|address| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT).is_ok())
}
