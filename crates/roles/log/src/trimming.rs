//! Deletes WAL that every manifest has covered for a short time, in which lagging subscribers read it.

use std::collections::VecDeque;
use std::time::{Duration, Instant, SystemTime};

use lakeshared_consensus::LogStorage;
use lakeshared_lake::{CoverageWatcher, LakeError, ManifestRoot, read_live_roots};
use lakeshared_types::Lsn;

use crate::disk::DiskLog;
use crate::node::Node;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Published WAL takes at most this fraction of a node's space, whatever its age.
const PUBLISHED_SPACE_DIVISOR: u64 = 4;
/// While the log exceeds that fraction, the node polls this often.
const LOW_SPACE_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The covered LSNs that were observed within the manifest window, oldest first.
#[derive(Default)]
struct CoverageSamples(VecDeque<(Instant, Lsn)>);

impl CoverageSamples {
    /// Records `covered_lsn`, and returns the LSN that was covered `window` before `now`.
    fn add_sample(&mut self, now: Instant, covered_lsn: Lsn, window: Duration) -> Option<Lsn> {
        self.0.push_back((now, covered_lsn));
        let expired_count = self.0.partition_point(|(time, _)| now - *time >= window);
        self.0
            .drain(..expired_count)
            .next_back()
            .map(|(_, lsn)| lsn)
    }
}

/// Also keeps the node's copy of the registry current.
pub(crate) fn run_trimming(node: &Node) -> ! {
    let poll_interval =
        (node.config.get_manifest_window() / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
    let mut samples = CoverageSamples::default();
    let shards = node.config.shard_map.list_initial_shards();
    let mut watcher = CoverageWatcher::new(node.bucket.clone(), shards);
    let mut expired_lsn = None;
    // The first steps come early, because the node may not run for a whole poll interval.
    let mut delay = MIN_POLL_INTERVAL;
    loop {
        let deadline = Instant::now() + delay;
        while let Some(remaining_time) = deadline.checked_duration_since(Instant::now()) {
            std::thread::sleep(remaining_time.min(LOW_SPACE_POLL_INTERVAL));
            let acceptor = node.acceptor.lock();
            if acceptor.get_storage().get_start_lsn() + node.config.log.segment_bytes
                < compute_space_limit(acceptor.get_storage())
            {
                break;
            }
        }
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

/// Returns the LSN below which `log` has no space for published WAL.
fn compute_space_limit(log: &DiskLog) -> Lsn {
    let end_lsn = log.get_flush_lsn();
    let capacity = end_lsn.bytes_since(log.get_start_lsn()) + log.get_free_bytes();
    Lsn(end_lsn.0.saturating_sub(capacity / PUBLISHED_SPACE_DIVISOR))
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

fn read_all_manifests(node: &Node) -> Result<Vec<ManifestRoot>, LakeError> {
    let shards: Vec<_> = node.config.shard_map.list_initial_shards().collect();
    read_live_roots(&node.bucket, &shards)
}

/// Returns the LSN that every shard covered `window` ago, according to the manifests. The
/// node's own samples reach back only to its start.
fn read_expired_lsn(node: &Node) -> Result<Lsn, LakeError> {
    let (window, now) = (node.config.get_manifest_window(), SystemTime::now());
    let manifests = read_all_manifests(node)?;
    let lsns = (manifests.iter()).map(|manifest| manifest.gc.compute_due_horizon(window, now));
    Ok(lsns.min().unwrap_or_default())
}

/// `expired_lsn` is the highest LSN that is known to have been covered for the manifest window.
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
    let sampled_lsn = samples.add_sample(
        Instant::now(),
        covered_lsn,
        node.config.get_manifest_window(),
    );
    let lsn = *expired_lsn.insert(known_lsn.max(sampled_lsn.unwrap_or_default()));
    let mut acceptor = node.acceptor.lock();
    let lsn = lsn.max(compute_space_limit(acceptor.get_storage()));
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
    fn covered_lsn_becomes_trimmable_after_window() {
        let (start_time, window) = (Instant::now(), Duration::from_secs(10));
        let mut samples = CoverageSamples::default();
        let mut add_sample = |seconds, lsn| {
            samples.add_sample(start_time + Duration::from_secs(seconds), Lsn(lsn), window)
        };
        assert_eq!(add_sample(0, 100), None);
        assert_eq!(add_sample(5, 200), None);
        assert_eq!(add_sample(9, 300), None);
        assert_eq!(add_sample(16, 400), Some(Lsn(200)));
        assert_eq!(add_sample(19, 500), Some(Lsn(300)));
    }
}
