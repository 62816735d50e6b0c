//! The failure detector. A node is *present* while a majority of the log's members receives its
//! heartbeats, and *absent* while a majority does not. So two observers never disagree for long.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Observation;

/// A longer time between two steps is a pause of the observer, and no timeout counts the excess.
const MAX_STEP_DURATION: Duration = Duration::from_secs(1);
/// A node must be present for this long before it gets work.
pub(crate) const MIN_PRESENT_TIME: Duration = Duration::from_secs(3);
/// Absences add up until a node is present for this long, so that one that keeps crashing is lost.
const RECOVERY_TIME: Duration = Duration::from_secs(10);
/// A degraded node still does a part of its work, so it gets this many times `repair_delay` to recover.
pub const DEGRADED_DELAY_FACTOR: u32 = 4;

#[derive(Clone, Copy, Default)]
pub(crate) struct NodeState {
    /// These two are without interruption.
    pub(crate) present_time: Duration,
    pub(crate) absent_time: Duration,
    total_absent_time: Duration,
    /// Without interruption, and while the other working nodes of its role were healthy.
    degraded_time: Duration,
    /// Since the observer last lacked a log majority.
    pub(crate) has_been_present: bool,
}

pub(crate) struct Detector {
    pub(crate) repair_delay: Duration,
    step_time: Duration,
    /// Empty while no log majority answers.
    nodes: BTreeMap<String, NodeState>,
}

impl Detector {
    pub(crate) fn new(repair_delay: Duration) -> Detector {
        Detector {
            repair_delay,
            step_time: Duration::ZERO,
            nodes: BTreeMap::new(),
        }
    }

    pub(crate) fn observe_heartbeats(&mut self, observation: &Observation<'_>, now: Duration) {
        let previous_time = std::mem::replace(&mut self.step_time, now);
        let step_duration = now.saturating_sub(previous_time).min(MAX_STEP_DURATION);
        let reports =
            (observation.log_members.iter()).filter_map(|name| observation.heartbeats.get(name));
        let is_majority = |count: usize| count * 2 > observation.log_members.len();
        let previous_nodes = std::mem::take(&mut self.nodes);
        let report_count = reports.clone().count();
        if !is_majority(report_count) {
            return;
        }
        let member_names = observation.members.iter().map(|member| &member.node.name);
        for name in member_names.chain(observation.list_assigned_names()) {
            let mut state = previous_nodes.get(name).copied().unwrap_or_default();
            let receiver_count = reports.clone().filter(|names| names.contains(name)).count();
            let is_present = is_majority(receiver_count);
            let is_absent = is_majority(report_count - receiver_count);
            state.present_time = (state.present_time + step_duration) * is_present.into();
            state.absent_time = (state.absent_time + step_duration) * is_absent.into();
            state.total_absent_time += step_duration * is_absent.into();
            if state.present_time >= RECOVERY_TIME {
                state.total_absent_time = Duration::ZERO;
            }
            state.has_been_present |= is_present;
            state.degraded_time = (state.degraded_time + step_duration)
                * observation.degraded_names.contains(name).into();
            self.nodes.insert(name.clone(), state);
        }
        self.ignore_shared_problems(observation);
    }

    /// A move cannot solve a problem that several nodes have, and a degraded node is better than none.
    fn ignore_shared_problems(&mut self, observation: &Observation<'_>) {
        for name in observation.degraded_names {
            let is_impaired_peer = |other: &String| {
                other != name
                    && observation.find_role(other) == observation.find_role(name)
                    && (observation.degraded_names.contains(other)
                        || !self.get_state(other).absent_time.is_zero())
            };
            if observation.list_assigned_names().any(is_impaired_peer)
                && let Some(state) = self.nodes.get_mut(name)
            {
                state.degraded_time = Duration::ZERO;
            }
        }
    }

    pub(crate) fn has_log_majority(&self) -> bool {
        !self.nodes.is_empty()
    }

    pub(crate) fn get_state(&self, name: &str) -> NodeState {
        self.nodes.get(name).copied().unwrap_or_default()
    }

    pub(crate) fn is_lost(&self, name: &str) -> bool {
        let state = self.get_state(name);
        state
            .total_absent_time
            .max(state.degraded_time / DEGRADED_DELAY_FACTOR)
            >= self.repair_delay
    }

    /// Returns whether the node is observed, and neither absent nor lost.
    pub(crate) fn is_live(&self, name: &str) -> bool {
        self.nodes
            .get(name)
            .is_some_and(|state| state.absent_time.is_zero())
            && !self.is_lost(name)
    }

    pub(crate) fn reset_present_time(&mut self, name: &str) {
        if let Some(state) = self.nodes.get_mut(name) {
            state.present_time = Duration::ZERO;
        }
    }
}
