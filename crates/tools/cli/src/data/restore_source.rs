//! Ensures that the bucket of a restore's source has every acknowledged commit up to the target.

use std::path::Path;
use std::time::Duration;

use lakeshared_bucket::Bucket;
use lakeshared_compute::read_stop_lsn;
use lakeshared_config::ClusterConfig;
use lakeshared_log_client::fetch_log_end_lsn;
use lakeshared_sql_client::{SELECT_SNAPSHOT_LSN, query_writer};
use lakeshared_storage::{RestoreTarget, find_published_position};
use lakeshared_storage_client::StorageClient;
use lakeshared_types::Lsn;

/// Without a writer, the end of the log can stay uncommitted, and is then never published.
const LOG_PUBLICATION_TIMEOUT: Duration = Duration::from_secs(30);

/// Fails unless `target` is proven to be published. A failed request proves nothing, because a
/// running source or a firewall can cause every kind of error.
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
    let stop_lsn = read_stop_lsn(&Bucket::connect(&source.object_store)?)?;
    if stop_lsn.is_some_and(|lsn| lsn <= published_lsn) {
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
    let error = match (end_lsn, log_end_lsn) {
        (Some(_), _) => error,
        (None, Some(lsn)) => {
            error.context(format!("a majority of its log nodes has WAL up to {lsn}"))
        }
        (None, None) => error.context("no majority of its log nodes answers"),
    };
    Err(error.context(format!(
        "the source can have commits that are not published; start its log nodes, storage nodes and writer, or pass --to-lsn {published_lsn} to restore only the published commits; if it runs behind a firewall or runs another release of Lakeshared, pass the result of its own `lakeshared flush` as --to-lsn",
    )))
}

fn fetch_writer_lsn(source: &ClusterConfig) -> anyhow::Result<Lsn> {
    let row = query_writer(source, SELECT_SNAPSHOT_LSN)?;
    Ok(row.get::<_, &str>(0).parse()?)
}
