//! Decides which node works on each shard or task of a stage, and whose result counts.
//!
//! A *unit* is a shard or a task. A *call* runs some units on one node, and its result cannot be
//! split. A call *claims* its units before its first output is used, which ends every other call
//! that shares one. So exactly one complete result is used for each unit.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lakeshared_plan::ScanError;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Attempt {
    pub node: usize,
    pub max_wait: Duration,
    pub is_speculative: bool,
}

#[derive(Clone, Debug)]
pub struct Call {
    pub id: usize,
    pub attempt: Attempt,
    pub units: Vec<usize>,
}

struct Unit {
    remaining_attempts: VecDeque<Attempt>,
    /// The number of running calls that include the unit.
    call_count: usize,
    is_complete: bool,
    error: Option<ScanError>,
}

pub struct Schedule {
    units: Vec<Unit>,
    running_calls: BTreeMap<usize, Call>,
    next_call_id: usize,
    /// Whether a node runs all of its units in one call, or else one unit at a time.
    groups_units: bool,
}

impl Schedule {
    /// `attempts` holds each unit's attempts, in the order of preference.
    pub fn new(attempts: Vec<Vec<Attempt>>, groups_units: bool, next_call_id: usize) -> Schedule {
        let create_unit = |attempts: Vec<Attempt>| Unit {
            remaining_attempts: attempts.into(),
            call_count: 0,
            is_complete: false,
            error: None,
        };
        Schedule {
            units: attempts.into_iter().map(create_unit).collect(),
            running_calls: BTreeMap::new(),
            next_call_id,
            groups_units,
        }
    }

    pub fn get_next_call_id(&self) -> usize {
        self.next_call_id
    }

    pub fn list_running_calls(&self) -> impl Iterator<Item = usize> {
        self.running_calls.keys().copied()
    }

    pub fn is_complete(&self) -> bool {
        self.units.iter().all(|unit| unit.is_complete)
    }

    /// Returns the calls to start for the units that have none. Fails if one has no attempt left.
    pub fn plan_calls(&mut self) -> Result<Vec<Call>, ScanError> {
        let mut groups = BTreeMap::<Attempt, Vec<usize>>::new();
        for (index, unit) in self.units.iter_mut().enumerate() {
            if unit.is_complete || unit.call_count > 0 {
                continue;
            }
            let Some(&attempt) = unit.remaining_attempts.front() else {
                let no_node = || ScanError::Unavailable("no scan node can run a fragment".into());
                return Err(unit.error.take().unwrap_or_else(no_node));
            };
            let running_attempts = self.running_calls.values().map(|call| &call.attempt);
            let mut attempts = running_attempts.chain(groups.keys());
            if self.groups_units || attempts.all(|other| other.node != attempt.node) {
                unit.remaining_attempts.pop_front();
                groups.entry(attempt).or_default().push(index);
            }
        }
        Ok(self.add_calls(groups))
    }

    /// Returns calls that repeat the running call `call_id` on other nodes, or none if one of its
    /// units is already repeated or has no other node.
    pub fn plan_hedges(&mut self, call_id: usize) -> Vec<Call> {
        let call = &self.running_calls[&call_id];
        let mut groups = BTreeMap::<Attempt, Vec<usize>>::new();
        for &index in &call.units {
            let unit = &self.units[index];
            let mut attempts = unit.remaining_attempts.iter();
            match attempts.find(|attempt| attempt.node != call.attempt.node) {
                Some(&attempt) if unit.call_count == 1 => {
                    groups.entry(attempt).or_default().push(index)
                }
                _ => return Vec::new(),
            }
        }
        self.add_calls(groups)
    }

    fn add_calls(&mut self, groups: BTreeMap<Attempt, Vec<usize>>) -> Vec<Call> {
        let mut calls = Vec::new();
        for (attempt, units) in groups {
            let id = self.next_call_id;
            self.next_call_id += 1;
            units
                .iter()
                .for_each(|&index| self.units[index].call_count += 1);
            calls.push(Call { id, attempt, units });
        }
        (self.running_calls).extend(calls.iter().map(|call| (call.id, call.clone())));
        calls
    }

    /// Returns the calls that must be cancelled because the outputs of `call_id` are used. The
    /// caller must not hedge `call_id` afterwards.
    pub fn claim_units(&mut self, call_id: usize) -> Vec<usize> {
        let claimed_units = &self.running_calls[&call_id].units;
        let is_rival = |call: &&Call| {
            call.id != call_id && call.units.iter().any(|unit| claimed_units.contains(unit))
        };
        let rivals = self.running_calls.values().filter(is_rival);
        let rival_ids: Vec<usize> = rivals.map(|call| call.id).collect();
        for &rival_id in &rival_ids {
            self.end_call(rival_id, |unit, attempt| {
                unit.remaining_attempts.push_back(attempt)
            });
        }
        rival_ids
    }

    /// The call must have claimed its units.
    pub fn complete_call(&mut self, call_id: usize) {
        self.end_call(call_id, |unit, _| unit.is_complete = true);
    }

    pub fn fail_call(&mut self, call_id: usize, error: &ScanError) {
        self.end_call(call_id, |unit, _| {
            // A refusal says more than a connection failure of another follower.
            if !matches!(unit.error, Some(ScanError::Refused(_))) {
                unit.error = Some(error.clone());
            }
        });
    }

    fn end_call(&mut self, call_id: usize, update_unit: impl Fn(&mut Unit, Attempt)) {
        let call = self
            .running_calls
            .remove(&call_id)
            .expect("the call is running");
        for index in call.units {
            self.units[index].call_count -= 1;
            update_unit(&mut self.units[index], call.attempt);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const NODE_COUNT: usize = 4;

    fn create_attempt(node_index: usize) -> Attempt {
        Attempt {
            node: node_index % NODE_COUNT,
            is_speculative: false,
            max_wait: Duration::ZERO,
        }
    }

    /// Hedges and finishes calls in random order, and returns how often each unit's result counted.
    fn simulate_stage(seed: u64, failed_nodes: &[usize]) -> Result<Vec<usize>, ScanError> {
        let mut random = SmallRng::seed_from_u64(seed);
        let list_attempts = |unit: usize| [unit, unit + 1 + unit / 4].map(create_attempt).into();
        let groups_units = random.random();
        let mut schedule = Schedule::new((0..12).map(list_attempts).collect(), groups_units, 0);
        let (mut calls, mut result_counts) = (Vec::new(), vec![0; 12]);
        while !schedule.is_complete() {
            calls.extend(schedule.plan_calls()?);
            let index = random.random_range(0..calls.len());
            if groups_units && random.random_bool(0.3) {
                calls.extend(schedule.plan_hedges(calls[index].id));
                continue;
            }
            let call = calls.swap_remove(index);
            if failed_nodes.contains(&call.attempt.node) {
                schedule.fail_call(call.id, &ScanError::Unavailable("failed".into()));
                continue;
            }
            let rival_ids = schedule.claim_units(call.id);
            calls.retain(|call| !rival_ids.contains(&call.id));
            schedule.complete_call(call.id);
            call.units.iter().for_each(|&unit| result_counts[unit] += 1);
        }
        assert!(calls.is_empty());
        Ok(result_counts)
    }

    #[test]
    fn each_unit_counts_once_despite_hedges_and_a_failed_node() {
        for seed in 0..500 {
            assert_eq!(simulate_stage(seed, &[1]), Ok(vec![1; 12]), "seed {seed}");
        }
    }

    #[test]
    fn stage_fails_when_all_nodes_of_a_unit_fail() {
        for seed in 0..100 {
            let expected = Err(ScanError::Unavailable("failed".into()));
            assert_eq!(simulate_stage(seed, &[0, 1]), expected, "seed {seed}");
        }
    }
}
