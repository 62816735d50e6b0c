//! Whether the followers of a placement's next assignment can serve.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use lakeshared_config::{ClusterConfig, Placement, Role, SHARDED_ROLES};
use lakeshared_monitor::{NodeReport, NodeState};
use lakeshared_plan::ScanTableState;
use lakeshared_storage_client::{ClientError, StorageClient};
use lakeshared_types::{Lsn, ShardId};

/// A follower is current if it is at most this far behind the log of the previous check.
const MAX_LAG_BYTES: u64 = 1 << 20;
const WRITE_PROBE_TIMEOUT: Duration = Duration::from_secs(20);

/// The result of each storage node's write probe, by node name. A follower that owns no shard
/// uploads nothing, so its status does not show whether it could publish.
#[derive(Default)]
struct WriteProbes(BTreeMap<String, Result<(), ClientError>>);

impl WriteProbes {
    /// Probes each storage node at most once. The node of `report` must have loaded `shard`.
    fn can_write(&mut self, config: &ClusterConfig, report: &NodeReport, shard: ShardId) -> bool {
        let run_probe = || {
            let mut client = StorageClient::for_node(config, &report.name);
            client.set_timeout(WRITE_PROBE_TIMEOUT);
            client.probe_writes(shard)
        };
        let entry = self.0.entry(report.name.clone());
        report.role != Role::Storage || entry.or_insert_with(run_probe).is_ok()
    }

    /// Returns a suffix for an error message.
    fn format_errors(&self) -> String {
        (self.0.iter())
            .filter_map(|(name, result)| Some(format!("; {name}: {}", result.as_ref().err()?)))
            .collect()
    }
}

/// Returns the highest LSN that a storage or scan node has applied in all its shards.
pub fn find_max_applied_lsn(reports: &[NodeReport]) -> Lsn {
    let followers = (reports.iter()).filter(|report| SHARDED_ROLES.contains(&report.role));
    followers
        .filter_map(|report| report.applied_lsn)
        .max()
        .unwrap_or_default()
}

/// Fails unless each new follower is ready, and each shard that loses a follower keeps a ready one
/// that has applied `required_lsn`. A small lag alone can be permanent. A storage node must also
/// have read a manifest that covers `required_lsn`. Publication can need a new follower, so for that
/// the newest manifest that any node has is sufficient. It must also pass a write probe.
pub fn check_next_followers(
    config: &ClusterConfig,
    placement: &Placement,
    reports: &[NodeReport],
    committed_lsn: Lsn,
    required_lsn: Lsn,
) -> anyhow::Result<()> {
    for report in reports {
        for shard in placement.list_loading_shards(&report.name, report.role) {
            check_shard(report, shard, committed_lsn)
                .with_context(|| format!("{} is not ready", report.name))?;
        }
    }
    // The probes upload, so they start only after all loads have ended.
    let mut probes = WriteProbes::default();
    for report in reports {
        for shard in placement.list_loading_shards(&report.name, report.role) {
            ensure!(
                probes.can_write(config, report, shard),
                "{} is not ready{}",
                report.name,
                probes.format_errors()
            );
        }
    }
    let mut next_placement = placement.clone();
    next_placement.switch_followers();
    for role in SHARDED_ROLES {
        for shard in placement.list_shards() {
            let followers = next_placement.list_shard_followers(role, shard);
            let previous_followers = placement.list_shard_followers(role, shard);
            let names: Vec<&str> = followers.iter().map(|node| &*node.name).collect();
            let covered_lsns = reports
                .iter()
                .filter_map(|report| find_covered_lsn(report, shard));
            let max_covered_lsn = covered_lsns.max().unwrap_or_default();
            let is_ready = |report: &NodeReport| {
                let is_serving = (previous_followers.iter()).any(|node| node.name == report.name);
                let min_covered_lsn = match is_serving {
                    true => required_lsn,
                    false => required_lsn.min(max_covered_lsn),
                };
                names.contains(&&*report.name)
                    && find_covered_lsn(report, shard).is_none_or(|lsn| lsn >= min_covered_lsn)
                    && check_shard(report, shard, committed_lsn)
                        .is_ok_and(|lsn| lsn >= required_lsn)
                    && probes.can_write(config, report, shard)
            };
            ensure!(
                previous_followers
                    .iter()
                    .all(|node| followers.contains(node))
                    || reports.iter().any(is_ready),
                "shard {shard} would have no ready follower among {}{}",
                names.join(", "),
                probes.format_errors()
            );
        }
    }
    Ok(())
}

/// Fails unless each new follower has applied the log through `min_lsn`. Its cache can be cold.
pub fn check_urgent_followers(
    placement: &Placement,
    reports: &[NodeReport],
    min_lsn: Lsn,
) -> anyhow::Result<()> {
    for report in reports {
        ensure!(
            placement
                .list_loading_shards(&report.name, report.role)
                .is_empty()
                || report.applied_lsn >= Some(min_lsn),
            "{} has not applied the log through {min_lsn}",
            report.name
        );
    }
    Ok(())
}

/// Returns `None` unless `report` is from a storage node that has loaded `shard`.
fn find_covered_lsn(report: &NodeReport, shard: ShardId) -> Option<Lsn> {
    let NodeState::Shards(shards) = &report.state else {
        return None;
    };
    let status = shards.iter().find(|status| status.shard == shard)?;
    Some(status.covered_lsn)
}

/// Returns the applied LSN, or the reason if the node of `report` is not ready to serve `shard`.
pub(crate) fn check_shard(
    report: &NodeReport,
    shard: ShardId,
    committed_lsn: Lsn,
) -> anyhow::Result<Lsn> {
    let applied_lsn = match &report.state {
        NodeState::Shards(shards) => {
            let status = shards.iter().find(|status| status.shard == shard);
            status
                .filter(|status| status.is_warm)
                .map(|status| status.applied_lsn)
        }
        NodeState::Scan(node) if !node.has_disk_failed => (node.shards.iter())
            .find(|status| status.shard == shard && status.applied_lsn != Lsn::INVALID)
            .filter(|status| {
                status.problem.is_none()
                    && (status.tables.iter()).all(|table| table.state != ScanTableState::Loading)
            })
            .map(|status| status.applied_lsn),
        _ => bail!(
            "{}",
            report.problem.as_deref().unwrap_or("it has another role")
        ),
    };
    let applied_lsn = applied_lsn.with_context(|| format!("it has not loaded shard {shard}"))?;
    ensure!(
        committed_lsn.bytes_since(applied_lsn) <= MAX_LAG_BYTES,
        "shard {shard} has applied {applied_lsn}, and the log has reached {committed_lsn}"
    );
    Ok(applied_lsn)
}
