//! Doubles the shard count.
//!
//! Each step is one conditional PUT of the cluster's record, after which the cluster is fully usable.
//! Storage nodes create and retire the manifests. The steps take no lease on the placement, so repairs continue.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use lakeshared_bucket::Bucket;
use lakeshared_config::{ChangePhase, ClusterConfig, Placement, SHARDED_ROLES};
use lakeshared_monitor::{NodeReport, fetch_cluster_report};
use lakeshared_reconciler::ShardPlan;
use lakeshared_storage_client::StorageClient;
use lakeshared_types::{Lsn, ShardLayout};

use crate::change::{CHECK_INTERVAL, Change, PUBLICATION_TIMEOUT};
use crate::change_lease::{DOUBLING_LEASE, PLACEMENT_LEASE};
use crate::observer::PlanCell;
use crate::readiness::{check_shard, find_max_applied_lsn};
use crate::repair::load_planned_nodes;
use crate::{ChangeTimeouts, ClusterRecord, load_topology, rebalance_shards};

/// Also finishes an interrupted call. Afterwards, it spreads the shards over the nodes.
pub fn set_shard_count(
    config: &ClusterConfig,
    shard_count: u16,
    timeouts: ChangeTimeouts,
) -> anyhow::Result<()> {
    let change = Change::open(config)?;
    let layouts = std::iter::successors(
        Some(get_newest_layout(config, &config.get_placement())),
        |layout| layout.get_next_layout(),
    );
    let counts = Vec::from_iter(layouts.map(ShardLayout::get_shard_count));
    ensure!(
        counts.contains(&shard_count),
        "the shard count can only double, so it must be one of {counts:?}"
    );
    let lease = DOUBLING_LEASE.acquire(&change.bucket, timeouts.drain_timeout)?;
    DOUBLING_LEASE.hold_during(&change.bucket, lease, || {
        double_shards(config, &change, shard_count, timeouts)
    })?;
    rebalance_shards(config, timeouts)
}

/// Finishes a doubling that no command drives. It begins no further one.
pub(crate) fn resume_doubling(
    config: &ClusterConfig,
    bucket: &Bucket,
    plan_cell: &PlanCell,
) -> anyhow::Result<()> {
    if config.get_placement().get_doubling_phase().is_none() {
        return Ok(());
    }
    let mut timeouts = ChangeTimeouts::default();
    let Some(lease) = DOUBLING_LEASE.acquire_unused(bucket, Some(timeouts.drain_timeout))? else {
        return Ok(());
    };
    timeouts.drain_timeout = lease.drain_timeout;
    let open_change = || {
        let mut change = Change::open(config)?;
        change.plan_cell = Some(plan_cell);
        anyhow::Ok(change)
    };
    DOUBLING_LEASE.hold_during(bucket, lease, || {
        tracing::info!("resuming an interrupted doubling");
        double_shards(config, &open_change()?, 0, timeouts)
    })?;
    // This must not take the lease from a repeated command, or delay a repair.
    let mut change = open_change()?;
    let nodes = change.list_serving_nodes();
    if change.get_phase().is_some()
        || change.is_settled_on(&nodes)
        || matches!(change.get_plan().shards, ShardPlan::Move { .. })
    {
        return Ok(());
    }
    let Some(lease) = PLACEMENT_LEASE.acquire_unused(bucket, Some(timeouts.drain_timeout))? else {
        return Ok(());
    };
    PLACEMENT_LEASE.hold_unless_blocked(
        bucket,
        lease,
        || plan_cell.is_isolated(),
        || {
            load_planned_nodes(config, &mut change, ShardPlan::Keep, &nodes)?;
            change.drain_followers(timeouts.drain_timeout)
        },
    )
}

fn get_newest_layout(config: &ClusterConfig, placement: &Placement) -> ShardLayout {
    (config.shard_map).get_layout(*placement.get_doubling_counts().end())
}

/// Takes steps until no doubling is in progress, and there are at least `shard_count` shards.
fn double_shards(
    config: &ClusterConfig,
    change: &Change<'_>,
    shard_count: u16,
    timeouts: ChangeTimeouts,
) -> anyhow::Result<()> {
    loop {
        let placement = config.get_placement();
        let layout = get_newest_layout(config, &placement);
        let count = layout.get_shard_count();
        match placement.get_doubling_phase() {
            None if count >= shard_count => return Ok(()),
            None => {}
            Some(ChangePhase::Loading) => {
                change.report_progress(&format!("Loading {count} new shards"));
                wait_until_ready(config, change, layout, timeouts.load_timeout).context(
                    "the new shards do not serve yet; a storage node continues the doubling",
                )?;
            }
            Some(ChangePhase::Draining) => {
                change.report_progress(&format!(
                    "The {count} new shards serve; waiting for earlier scans to end"
                ));
                change.wait_for_earlier_scans(timeouts.drain_timeout);
            }
        }
        let get_step = |placement: &Placement| {
            (
                placement.get_doubling_counts(),
                placement.get_doubling_phase(),
            )
        };
        ClusterRecord::update(&change.bucket, config, |record| {
            if get_step(&record.placement) == get_step(&placement) {
                record.placement.advance_doubling();
            }
            Ok(())
        })?;
    }
}

fn wait_until_ready(
    config: &ClusterConfig,
    change: &Change<'_>,
    layout: ShardLayout,
    timeout: Duration,
) -> anyhow::Result<()> {
    let check_once = || {
        load_topology(config)?;
        let reports = fetch_cluster_report(config);
        let lsn = change
            .write_marker()
            .unwrap_or_else(|_| find_max_applied_lsn(&reports));
        let mut client = StorageClient::new(config);
        client.set_timeout(PUBLICATION_TIMEOUT);
        // Only an owner splits a shard, and only a shard with work gets a new one.
        client.flush_shards(lsn, false)?;
        client.flush_layout(layout, lsn, false)?;
        check_followers(
            &config.get_placement(),
            layout,
            &fetch_cluster_report(config),
            lsn,
        )
    };
    let start_time = Instant::now();
    loop {
        match check_once() {
            Err(_) if start_time.elapsed() < timeout => std::thread::sleep(CHECK_INTERVAL),
            result => return result,
        }
    }
}

/// Fails unless each shard of `layout` has a storage and a scan node that have applied `lsn`.
fn check_followers(
    placement: &Placement,
    layout: ShardLayout,
    reports: &[NodeReport],
    lsn: Lsn,
) -> anyhow::Result<()> {
    for role in SHARDED_ROLES {
        for shard in layout.list_shards() {
            let followers = placement.list_shard_followers(role, shard);
            let is_ready = |report: &NodeReport| {
                followers.iter().any(|node| node.name == report.name)
                    && check_shard(report, shard, lsn).is_ok_and(|applied_lsn| applied_lsn >= lsn)
            };
            ensure!(
                reports.iter().any(is_ready),
                "shard {shard} has no ready {role} follower"
            );
        }
    }
    Ok(())
}
