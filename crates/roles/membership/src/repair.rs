//! A storage node's changes of the placement. It executes the reconciler's plans, and ends the changes of
//! interrupted commands.

use anyhow::Context;
use lakeshared_bucket::Bucket;
use lakeshared_config::{ChangePhase, ClusterConfig, NodeConfig, Placement};
use lakeshared_reconciler::ShardPlan;

use crate::ChangeTimeouts;
use crate::change::Change;
use crate::change_lease::PLACEMENT_LEASE;
use crate::observer::PlanCell;
use crate::watch::POLL_INTERVAL;

/// After a failure, other nodes get this many polls to take the lease.
const FAILURE_POLL_COUNT: u32 = 2;

pub(crate) fn repeat_task(task: impl Fn() -> anyhow::Result<()>) -> ! {
    loop {
        std::thread::sleep(POLL_INTERVAL);
        if let Err(error) = task() {
            tracing::warn!("cannot finish a change of the placement: {error:#}");
            std::thread::sleep(POLL_INTERVAL * FAILURE_POLL_COUNT);
        }
    }
}

pub(crate) fn run_due_change(
    config: &ClusterConfig,
    bucket: &Bucket,
    plan_cell: &PlanCell,
) -> anyhow::Result<()> {
    let placement = config.get_placement();
    let has_plan = matches!(
        plan_cell.get_plan(placement.get_generation()).shards,
        ShardPlan::Move { .. }
    );
    if !has_plan && placement.get_change_phase().is_none() || plan_cell.is_isolated() {
        return Ok(());
    }
    // A command that fails releases the lease, and leaves its change for its repetition.
    let timeouts = ChangeTimeouts::default();
    let Some(lease) =
        PLACEMENT_LEASE.acquire_unused(bucket, has_plan.then_some(timeouts.drain_timeout))?
    else {
        return Ok(());
    };
    PLACEMENT_LEASE.hold_unless_blocked(
        bucket,
        lease,
        || plan_cell.is_isolated(),
        || {
            let mut change = Change::open(config)?;
            change.plan_cell = Some(plan_cell);
            if let Some(phase) = change.get_phase() {
                tracing::info!(?phase, "resuming an interrupted change of the placement");
            }
            match (change.get_phase(), change.get_plan().shards) {
                (Some(ChangePhase::Draining), _) => {}
                (_, ref plan @ ShardPlan::Move { ref nodes, reason }) => {
                    let names = Vec::from_iter(nodes.iter().map(|node| &node.name));
                    tracing::warn!(?names, ?reason, "moving the shards");
                    load_planned_nodes(config, &mut change, plan.clone(), nodes)?;
                }
                (Some(ChangePhase::Loading), _) => change.apply_step(Placement::finish_change)?,
                (None, _) => {}
            }
            change.drain_followers(lease.drain_timeout)
        },
    )
}

/// Switches to `nodes` once they have loaded their shards. After a failure, it cancels the change.
pub(crate) fn load_planned_nodes(
    config: &ClusterConfig,
    change: &mut Change<'_>,
    plan: ShardPlan,
    nodes: &[NodeConfig],
) -> anyhow::Result<()> {
    change.executed_plan = Some(plan);
    change.apply_step(|placement| placement.begin_change(nodes, config))?;
    let result = change.switch_after_loads(ChangeTimeouts::default().load_timeout);
    if let Err(error) = &result {
        change
            .apply_step(Placement::finish_change)
            .with_context(|| format!("{error:#}"))?;
    }
    result
}
