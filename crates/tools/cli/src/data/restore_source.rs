//! Ensures that the bucket of a restore's source has every acknowledged commit up to the target.

use std::io::ErrorKind;
use std::net::{TcpStream, ToSocketAddrs};
use std::path::Path;
use std::time::Duration;

use lakeshared_bucket::Bucket;
use lakeshared_config::{ClusterConfig, Role};
use lakeshared_log_client::{LogRecord, fetch_log_end_lsn};
use lakeshared_sql_client::{SELECT_SNAPSHOT_LSN, query_writer};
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
    if let Some(nodes) = describe_running_nodes(source)? {
        return Err(error.context(format!(
            "the source can have commits that are not published, and {nodes}; start its writer and storage nodes, or pass --to-lsn {published_lsn} to restore only the published commits; if it runs another release of Lakeshared, pass the result of that release's `lakeshared flush` as --to-lsn; if another cluster uses its addresses, change them in the source's configuration",
        )));
    }
    eprintln!("warning: commits that the source has not published are not restored: {error:#}");
    Ok(())
}

fn fetch_writer_lsn(source: &ClusterConfig) -> anyhow::Result<Lsn> {
    let row = query_writer(source, SELECT_SNAPSHOT_LSN)?;
    Ok(row.get::<_, &str>(0).parse()?)
}

/// Returns `None` if every writer is stopped, and no majority of the log's members can be running.
/// A joint membership has two lists of members, and a majority of either counts.
fn describe_running_nodes(source: &ClusterConfig) -> anyhow::Result<Option<String>> {
    for node in source.list_nodes(Role::Writer) {
        if let Some(text) = probe_address(&node.address).describe_node() {
            return Ok(Some(format!("its writer {text}")));
        }
    }
    let record = LogRecord::read(&Bucket::connect(&source.object_store)?)?;
    let membership = &record.registry.membership;
    let mut member_lists = std::iter::once(&membership.members).chain(&membership.next_members);
    Ok(member_lists.find_map(|member_ids| {
        let mut results: Vec<ProbeResult> = (member_ids.iter())
            .map(|id| probe_address(record.nodes[id.0 as usize].resolve_address(source)))
            .collect();
        results.sort_unstable();
        let text = results.get(results.len() / 2)?.describe_node()?;
        Some(format!("a majority of its log nodes {text}"))
    }))
}

/// Ordered from the strongest evidence of a running process to the weakest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ProbeResult {
    /// A paused or blocked process, and another release, also accept connections.
    Accepted,
    /// A firewall, a paused host and a full listen queue are indistinguishable from a lost host.
    Unreachable,
    Refused,
}

impl ProbeResult {
    /// Returns `None` for a stopped node.
    fn describe_node(self) -> Option<&'static str> {
        match self {
            ProbeResult::Accepted => Some("runs"),
            ProbeResult::Unreachable => Some("is unreachable but can be running"),
            ProbeResult::Refused => None,
        }
    }
}

/// Opens a TCP connection to each IP address of `address`. A refusal on one of them outweighs a
/// missing route to another, because this host can lack IPv6.
fn probe_address(address: &str) -> ProbeResult {
    let mut error_kinds = Vec::new();
    for socket_address in address.to_socket_addrs().into_iter().flatten() {
        match TcpStream::connect_timeout(&socket_address, CONNECT_TIMEOUT) {
            Ok(_) => return ProbeResult::Accepted,
            Err(error) => error_kinds.push(error.kind()),
        }
    }
    match error_kinds.contains(&ErrorKind::ConnectionRefused)
        && !error_kinds.contains(&ErrorKind::TimedOut)
    {
        true => ProbeResult::Refused,
        false => ProbeResult::Unreachable,
    }
}
