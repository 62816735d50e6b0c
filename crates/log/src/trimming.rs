//! Deletes WAL that every manifest has covered for the retention period.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use lakeshared_lake::CoverageWatcher;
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
    loop {
        std::thread::sleep(poll_interval);
        if let Err(error) = trim_log(node, &mut watcher, &mut samples) {
            tracing::warn!("cannot trim the log: {error:#}");
        }
        if let Err(error) = node.reload_registry() {
            tracing::warn!(%error, "cannot read the log's registry");
        }
    }
}

fn trim_log(
    node: &Node,
    watcher: &mut CoverageWatcher,
    samples: &mut CoverageSamples,
) -> anyhow::Result<()> {
    let covered_lsn = watcher.poll_min_covered_lsn()?;
    *node.covered_lsn.lock() = covered_lsn;
    let Some(lsn) = samples.add_sample(Instant::now(), covered_lsn, node.config.retention) else {
        return Ok(());
    };
    let mut acceptor = node.acceptor.lock();
    let lsn = lsn.min(acceptor.get_commit_lsn());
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
