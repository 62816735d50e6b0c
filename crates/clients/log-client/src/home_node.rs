//! The log node that a subscription prefers. Without one, failures would gather all subscriptions
//! on one node for good.

use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use lakeshared_config::ClusterConfig;
use lakeshared_types::Lsn;

use crate::{LogNode, fetch_node_status, spawn_without_signals};

const PROBE_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct HomeNode {
    /// An index into the subscription's nodes, modulo their count.
    pub(crate) index: usize,
    /// A thread probes, because a node that does not answer must not delay the subscription.
    probe: Option<JoinHandle<bool>>,
    probe_time: Instant,
}

impl HomeNode {
    pub(crate) fn new(index: usize) -> HomeNode {
        HomeNode {
            index,
            probe: None,
            probe_time: Instant::now(),
        }
    }

    /// Returns whether a recent probe found that `node` can serve the subscription, which has
    /// received the WAL through `lsn`. It does not block.
    pub(crate) fn poll_health(&mut self, config: &ClusterConfig, node: &LogNode, lsn: Lsn) -> bool {
        let is_due = self.probe_time.elapsed() >= PROBE_INTERVAL;
        if let Some(probe) = self.probe.take_if(|probe| probe.is_finished()) {
            return probe.join().is_ok_and(|is_healthy| is_healthy && !is_due);
        }
        if is_due && self.probe.is_none() {
            let (config, node) = (config.clone(), node.clone());
            let probe = spawn_without_signals("log-probe", move || {
                fetch_node_status(&config, &node).is_ok_and(|status| {
                    status.is_verified && (status.start_lsn..=status.commit_lsn).contains(&lsn)
                })
            });
            (self.probe, self.probe_time) = (probe.ok(), Instant::now());
        }
        false
    }
}
