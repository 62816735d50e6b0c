//! The state machine that plans how a cluster restores its redundancy.
//!
//! It has no I/O and no clock. A wrong plan costs time, but no data: each change is conditional on the
//! record that it replaces, and new nodes catch up before they count. `docs/repair.md` has the rules.

mod detector;
mod log_plan;
mod shard_plan;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lakeshared_config::{Member, Placement, Role};

pub use crate::detector::DEGRADED_DELAY_FACTOR;
use crate::detector::Detector;
pub use crate::shard_plan::{MoveReason, ShardPlan};

/// An absent node that has no work is removed from the record after this long.
const UNUSED_MEMBER_LIFETIME: Duration = Duration::from_mins(10);
/// The same for a node that would get shards if it returned.
const CANDIDATE_LIFETIME: Duration = Duration::from_hours(7 * 24);

pub struct Observation<'a> {
    pub members: &'a [Member],
    pub placement: &'a Placement,
    pub log_members: &'a [String],
    /// Set while the log's membership changes.
    pub next_log_members: Option<&'a [String]>,
    /// For each log node that answers, the nodes whose heartbeats it receives.
    pub heartbeats: &'a BTreeMap<String, BTreeSet<String>>,
    /// The nodes that last reported a problem, such as a full disk.
    pub degraded_names: &'a BTreeSet<String>,
}

impl Observation<'_> {
    fn find_member(&self, name: &str) -> Option<&Member> {
        self.members.iter().find(|member| member.node.name == name)
    }

    fn find_role(&self, name: &str) -> Option<Role> {
        self.find_member(name).map(|member| member.node.role)
    }

    /// Returns the nodes that follow shards or hold the log, some of them repeatedly.
    fn list_assigned_names(&self) -> impl Iterator<Item = &String> {
        let followers = self.placement.list_all_nodes().into_iter();
        (followers.map(|node| &node.name))
            .chain(self.log_members)
            .chain(self.next_log_members.unwrap_or_default())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// The members that the log should change to.
    pub log_members: Option<Vec<String>>,
    pub shards: ShardPlan,
    pub lost_names: Vec<String>,
    /// The members to remove from the cluster's record.
    pub expired_names: Vec<String>,
}

pub struct Reconciler {
    detector: Detector,
}

impl Reconciler {
    /// A node is lost once it has been absent for `repair_delay`.
    pub fn new(repair_delay: Duration) -> Reconciler {
        Reconciler {
            detector: Detector::new(repair_delay),
        }
    }

    /// Call it at least once a second.
    pub fn run_step(&mut self, observation: &Observation<'_>, now: Duration) -> Plan {
        self.detector.observe_heartbeats(observation, now);
        let (detector, members) = (&self.detector, observation.members);
        // Writers stop first when the whole cluster stops.
        let has_writer = (members.iter())
            .any(|member| member.node.role == Role::Writer && detector.is_live(&member.node.name));
        if !has_writer {
            return Plan::default();
        }
        let is_expired = |member: &&Member| {
            let lifetime = match member.wants_shards {
                true => CANDIDATE_LIFETIME,
                false => UNUSED_MEMBER_LIFETIME,
            };
            detector.get_state(&member.node.name).absent_time >= lifetime
                && observation
                    .list_assigned_names()
                    .all(|name| *name != member.node.name)
        };
        let expired_members = members.iter().filter(is_expired);
        Plan {
            log_members: log_plan::plan_log_members(observation, detector),
            shards: shard_plan::plan_shards(observation, detector),
            lost_names: observation
                .list_assigned_names()
                .filter(|name| detector.is_lost(name))
                .cloned()
                .collect(),
            expired_names: expired_members
                .map(|member| member.node.name.clone())
                .collect(),
        }
    }

    /// Returns whether a majority of the log's members answered in the last step.
    pub fn has_log_majority(&self) -> bool {
        self.detector.has_log_majority()
    }

    /// Returns whether the absence of `name` would count as a failure, and not as a late start.
    pub fn has_seen_node(&self, name: &str) -> bool {
        self.detector.get_state(name).has_been_present
    }

    /// Makes later plans prefer other nodes to `name`, which could not take work.
    pub fn report_failure(&mut self, name: &str) {
        self.detector.reset_present_time(name);
    }
}
