//! Replaces members of the log by spare log nodes.

use std::cmp::Reverse;

use lakeshared_config::Role;

use crate::Observation;
use crate::detector::{Detector, MIN_PRESENT_TIME};

/// Returns members that differ from the current target in one node, or that end an impossible change.
pub(crate) fn plan_log_members(
    observation: &Observation<'_>,
    detector: &Detector,
) -> Option<Vec<String>> {
    let target = observation
        .next_log_members
        .unwrap_or(observation.log_members);
    let find_zone = |name: &str| observation.find_member(name)?.node.zone.as_ref();
    // The members in the zone of `name` that are not lost.
    let count_zone_members = |name: &str| {
        let zone = find_zone(name)?;
        let is_counted =
            |other: &&String| find_zone(other) == Some(zone) && !detector.is_lost(other);
        Some(target.iter().filter(is_counted).count())
    };
    let get_present_time = |name: &str| detector.get_state(name).present_time;
    let spare = (observation.members.iter())
        .filter(|member| member.node.role == Role::Log)
        .map(|member| &member.node.name)
        .filter(|name| !target.contains(name) && detector.is_live(name))
        .filter(|name| !observation.degraded_names.contains(*name))
        .filter(|name| get_present_time(name) >= MIN_PRESENT_TIME)
        .min_by_key(|name| (count_zone_members(name), Reverse(get_present_time(name))));
    let mut lost_names = target.iter().filter(|name| detector.is_lost(name));
    let Some(spare) = spare else {
        let is_added_node_lost = lost_names.any(|name| !observation.log_members.contains(name));
        return is_added_node_lost.then(|| observation.log_members.to_vec());
    };
    // After a zone has returned, one of its nodes replaces a member that shares a zone.
    let find_misplaced_member = || {
        let name = target.iter().max_by_key(|name| count_zone_members(name))?;
        let is_improvement = count_zone_members(name)? > count_zone_members(spare)? + 1
            && observation.next_log_members.is_none()
            && get_present_time(spare) >= detector.repair_delay
            && target.iter().all(|name| detector.is_live(name));
        is_improvement.then_some(name)
    };
    let removed_name = lost_names.next().or_else(find_misplaced_member)?;
    let kept_names = target.iter().filter(|name| *name != removed_name);
    Some(kept_names.chain([spare]).cloned().collect())
}
