//! Selects the storage and scan nodes that should follow shards.

use std::time::Duration;

use lakeshared_config::{
    ChangePhase, FOLLOWERS_PER_SHARD, Member, NodeConfig, Role, SHARDED_ROLES,
};

use crate::Observation;
use crate::detector::{Detector, MIN_PRESENT_TIME};

/// A shard moves once all of its followers have been absent for this long.
const UNSERVED_SHARD_DELAY: Duration = Duration::from_secs(3);
const MAX_DOUBLING_COUNT: u32 = 6;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum ShardPlan {
    /// Too little is known. No change starts, and one in progress continues.
    #[default]
    Wait,
    /// The serving nodes are the right ones.
    Keep,
    /// The shards should move to `nodes`, of which only one role differs from the serving ones.
    Move {
        nodes: Vec<NodeConfig>,
        reason: MoveReason,
    },
}

impl ShardPlan {
    /// Returns whether this plan ends the unfinished change of `executed_plan`. The return of a lost node
    /// does not, or else a flapping one would start a change in each cycle.
    pub fn cancels_change(&self, executed_plan: &ShardPlan) -> bool {
        match (self, executed_plan) {
            (ShardPlan::Wait, _)
            | (
                ShardPlan::Keep,
                ShardPlan::Move {
                    reason: MoveReason::LostNode,
                    ..
                },
            ) => false,
            _ => self != executed_plan,
        }
    }
}

/// In descending order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MoveReason {
    /// A shard has no follower, so the new ones serve before their caches are warm.
    UnservedShard,
    LostNode,
    NewNode,
}

pub(crate) fn plan_shards(observation: &Observation<'_>, detector: &Detector) -> ShardPlan {
    let plans = SHARDED_ROLES.map(|role| plan_role(observation, detector, role));
    let get_rank = |plan: &ShardPlan| match plan {
        // A load needs the followers of both roles, so it would delay the repair of an absent one.
        ShardPlan::Move {
            reason: MoveReason::NewNode,
            ..
        } => (2, None),
        ShardPlan::Move { reason, .. } => (0, Some(*reason)),
        ShardPlan::Wait => (1, None),
        ShardPlan::Keep => (3, None),
    };
    plans.into_iter().min_by_key(get_rank).unwrap_or_default()
}

fn plan_role(observation: &Observation<'_>, detector: &Detector, role: Role) -> ShardPlan {
    let placement = observation.placement;
    let serving_nodes = placement.list_serving_nodes(role);
    let (mut nodes, failed_nodes): (Vec<&NodeConfig>, Vec<_>) = serving_nodes
        .iter()
        .partition(|node| detector.is_live(&node.name));
    let has_redundancy = nodes.len() >= FOLLOWERS_PER_SHARD;
    // Each attempt doubles the wait, so that a flapping node causes few moves.
    let is_candidate = |member: &&Member| {
        let name = &member.node.name;
        // The attempt in progress has doubled the wait already.
        let is_loading = placement
            .list_all_nodes()
            .iter()
            .any(|node| node.name == *name)
            && placement.get_change_phase() == Some(ChangePhase::Loading);
        let min_present_time = match member.backoff_count.checked_sub(1) {
            Some(count) if has_redundancy && !is_loading => detector
                .repair_delay
                .saturating_mul(1 << count.min(MAX_DOUBLING_COUNT)),
            _ => MIN_PRESENT_TIME,
        };
        member.wants_shards
            && member.node.role == role
            && serving_nodes.iter().all(|node| node.name != *name)
            && detector.is_live(name)
            && detector.get_state(name).present_time >= min_present_time
    };
    // A repair depends on a candidate, which may be unable to load shards, only if it must.
    if failed_nodes.is_empty() || !has_redundancy {
        nodes.extend(
            observation
                .members
                .iter()
                .filter(is_candidate)
                .map(|member| &member.node),
        );
    }
    // At the start of a cluster, a node that has not been present yet is merely late.
    let has_stopped_serving = |node: &&NodeConfig| {
        let state = detector.get_state(&node.name);
        state.absent_time >= UNSERVED_SHARD_DELAY
            && (state.has_been_present || detector.is_lost(&node.name))
    };
    let has_unserved_shard = (placement.list_shards()).any(|shard| {
        placement
            .list_shard_followers(role, shard)
            .iter()
            .all(has_stopped_serving)
    });
    let reason = if has_unserved_shard && !nodes.is_empty() {
        MoveReason::UnservedShard
    } else if !failed_nodes.iter().all(|node| detector.is_lost(&node.name)) {
        return ShardPlan::Wait;
    } else if nodes.len() < FOLLOWERS_PER_SHARD || nodes == serving_nodes {
        return ShardPlan::Keep;
    } else if failed_nodes.is_empty() {
        MoveReason::NewNode
    } else {
        MoveReason::LostNode
    };
    for other_role in SHARDED_ROLES.into_iter().filter(|other| *other != role) {
        nodes.extend(placement.list_serving_nodes(other_role));
    }
    let nodes = nodes.into_iter().cloned().collect();
    ShardPlan::Move { nodes, reason }
}
