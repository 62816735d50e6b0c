//! Measures the commit latency of three log nodes at fixed offered rates.

#[allow(dead_code, unused_imports, reason = "the tests use the rest")]
#[path = "../tests/cluster/support/mod.rs"]
mod support;

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use lakeshared_config::ClusterConfig;
use lakeshared_log_client::{Proposer, Subscription, SubscriptionOptions};
use lakeshared_types::Lsn;

use crate::support::{Cluster, Writer};

const RUN_TIME: Duration = Duration::from_secs(3);

#[derive(Debug)]
struct Workload {
    commits_per_second: u32,
    commit_bytes: usize,
    subscription_count: usize,
    min_interval: Duration,
}

fn main() {
    let cluster = Cluster::start_with(|_| {});
    let mut writer = Writer::elect(&cluster.config, 0);
    writer.commit(1);
    for (commits_per_second, commit_bytes, subscription_count, min_interval_ms) in [
        (1_000, 400, 0, 0),
        (40_000, 400, 0, 0),
        (40_000, 400, 16, 0),
        (40_000, 400, 16, 2),
        (200_000, 400, 16, 2),
        (2_000, 64 << 10, 0, 0),
    ] {
        let workload = Workload {
            commits_per_second,
            commit_bytes,
            subscription_count,
            min_interval: Duration::from_millis(min_interval_ms),
        };
        let mut latencies = run_workload(&cluster.config, &mut writer.proposer, &workload);
        latencies.sort_unstable();
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0]
            .map(|fraction| latencies[((latencies.len() - 1) as f64 * fraction) as usize]);
        println!("{workload:?}\n    p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}, max {max:.2?}");
    }
}

fn run_workload(config: &ClusterConfig, proposer: &mut Proposer, load: &Workload) -> Vec<Duration> {
    let (start_lsn, end_lsn) = (proposer.get_end_lsn(), AtomicU64::new(u64::MAX));
    std::thread::scope(|scope| {
        for _ in 0..load.subscription_count {
            scope.spawn(|| {
                let min_interval = load.min_interval;
                let options = SubscriptionOptions { min_interval };
                let mut subscription = Subscription::new(config, start_lsn, options);
                while subscription.get_next_lsn().0 < end_lsn.load(Ordering::Relaxed) {
                    subscription
                        .receive_batch(Duration::from_millis(100))
                        .unwrap();
                }
            });
        }
        let latencies = offer_commits(proposer, load);
        end_lsn.store(proposer.get_end_lsn().0, Ordering::Relaxed);
        proposer.poll(None, Duration::ZERO).unwrap();
        latencies
    })
}

/// Open loop: a latency runs from the time at which the commit was due.
fn offer_commits(proposer: &mut Proposer, load: &Workload) -> Vec<Duration> {
    let interval = Duration::from_secs(1) / load.commits_per_second;
    let start_time = Instant::now();
    let (mut due_time, stop_time) = (start_time, start_time + RUN_TIME);
    let mut pending: VecDeque<(Lsn, Instant)> = VecDeque::new();
    let mut latencies = Vec::new();
    while due_time < stop_time || !pending.is_empty() {
        let (now, mut byte_count) = (Instant::now(), 0);
        while due_time <= now && due_time < stop_time && byte_count < 1 << 20 {
            byte_count += load.commit_bytes;
            pending.push_back((proposer.get_end_lsn() + byte_count as u64, due_time));
            due_time += interval;
        }
        proposer.append(vec![1; byte_count].into());
        let timeout = due_time.saturating_duration_since(now);
        proposer.poll(None, timeout).unwrap();
        let (now, flushed_lsn) = (Instant::now(), proposer.get_flushed_lsn());
        proposer.announce(flushed_lsn, flushed_lsn);
        while let Some((_, due_time)) = pending.pop_front_if(|(lsn, _)| *lsn <= flushed_lsn) {
            latencies.push(now - due_time);
        }
    }
    latencies
}
