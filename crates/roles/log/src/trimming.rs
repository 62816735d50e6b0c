//! Deletes WAL that every manifest has covered for the retention period.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use lakeshared_lake::{CoverageWatcher, LakeError, Manifest, read_manifests};
use lakeshared_types::Lsn;

use crate::node::Node;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);

/// The covered LSNs that were observed within the retention period, oldest first.
#[derive(Default)]
struct CoverageSamples(VecDeque<(Instant, Lsn)>);

impl CoverageSamples {
    /// Records `covered_lsn`, and returns the LSN that was covered `retention` before `now`.
    fn add_sample(&mut self, now: Instant, covered_lsn: Lsn, retention: Duration) -> Option<Lsn> {
        self.0.push_back((now, covered_lsn));
        let expired_count = self.0.partition_point(|(time, _)| now - *time >= retention);
        self.0
            .drain(..expired_count)
            .next_back()
            .map(|(_, lsn)| lsn)
    }
}

/// Also keeps the node's copy of the registry current.
pub(crate) fn run_trimming(node: &Node) -> ! {
    let poll_interval = (node.config.retention / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
    let mut samples = CoverageSamples::default();
    let shards = node.config.shard_map.list_shards();
    let mut watcher = CoverageWatcher::new(node.bucket.clone(), shards);
    let mut expired_lsn = None;
    // The first steps come early, because the node may not run for a whole poll interval.
    let mut delay = MIN_POLL_INTERVAL;
    loop {
        std::thread::sleep(delay);
        delay = poll_interval.min(2 * delay);
        if let Err(error) = trim_log(node, &mut watcher, &mut samples, &mut expired_lsn) {
            tracing::warn!("cannot trim the log: {error:#}");
        }
        if let Err(error) = node.reload_registry() {
            tracing::warn!(%error, "cannot read the log's registry");
        }
        if let Err(error) = update_required_lsn(node) {
            tracing::warn!(%error, "cannot read the manifests");
        }
    }
}

/// Storage nodes keep publishing after this node's start, also while there is no writer.
fn update_required_lsn(node: &Node) -> Result<(), LakeError> {
    if node.acceptor.lock().is_verified() {
        return Ok(());
    }
    for manifest in read_all_manifests(node)? {
        node.raise_required_lsn(manifest.covered_lsn);
    }
    Ok(())
}

fn read_all_manifests(node: &Node) -> Result<Vec<Arc<Manifest>>, LakeError> {
    let shards: Vec<_> = node.config.shard_map.list_shards().collect();
    read_manifests(&node.bucket, &shards)
}

/// Returns the LSN that every shard covered `retention` ago, according to the manifests. The
/// node's own samples reach back only to its start.
fn read_expired_lsn(node: &Node) -> Result<Lsn, LakeError> {
    let (retention, now) = (node.config.retention, SystemTime::now());
    let manifests = read_all_manifests(node)?;
    let lsns = (manifests.iter()).map(|manifest| manifest.gc.compute_due_horizon(retention, now));
    Ok(lsns.min().unwrap_or_default())
}

/// `expired_lsn` is the highest LSN that is known to have been covered for the retention period.
fn trim_log(
    node: &Node,
    watcher: &mut CoverageWatcher,
    samples: &mut CoverageSamples,
    expired_lsn: &mut Option<Lsn>,
) -> anyhow::Result<()> {
    let known_lsn = expired_lsn.map_or_else(|| read_expired_lsn(node), Ok)?;
    let covered_lsn = watcher.poll_min_covered_lsn()?;
    *node.covered_lsn.lock() = covered_lsn;
    *node.needed_lsn.lock() = Some(watcher.get_unneeded_lsn());
    let sampled_lsn = samples.add_sample(Instant::now(), covered_lsn, node.config.retention);
    let lsn = *expired_lsn.insert(known_lsn.max(sampled_lsn.unwrap_or_default()));
    let mut acceptor = node.acceptor.lock();
    let lsn = lsn.min(acceptor.get_commit_lsn());
    let lsn = lsn.min(watcher.get_unneeded_lsn());
    let segments = acceptor.get_storage_mut().trim(lsn);
    let recycler = acceptor.get_storage().get_recycler();
    drop(acceptor);
    recycler.remove_unused_files()?;
    for segment in segments {
        recycler.recycle_file(&segment.path)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn covered_lsn_becomes_trimmable_after_retention() {
        let (start_time, retention) = (Instant::now(), Duration::from_secs(10));
        let mut samples = CoverageSamples::default();
        let mut add_sample = |seconds, lsn| {
            samples.add_sample(
                start_time + Duration::from_secs(seconds),
                Lsn(lsn),
                retention,
            )
        };
        assert_eq!(add_sample(0, 100), None);
        assert_eq!(add_sample(5, 200), None);
        assert_eq!(add_sample(9, 300), None);
        assert_eq!(add_sample(16, 400), Some(Lsn(200)));
        assert_eq!(add_sample(19, 500), Some(Lsn(300)));
    }
}
