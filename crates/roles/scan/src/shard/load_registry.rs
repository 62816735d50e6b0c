//! The running loads of one shard: their tables, the manifests that they pin, and their health.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use lakeshared_types::{Lsn, RelationId};

/// A large table's load delays other tables only once this many loads are running.
const MAX_RUNNING_LOAD_COUNT: usize = 4;

struct Load {
    relations: BTreeSet<RelationId>,
    covered_lsn: Lsn,
    start_time: Instant,
}

pub struct LoadRegistry {
    running_loads: BTreeMap<u64, Load>,
    next_load_id: u64,
    /// The covered LSNs of finished loads, with the times at which their pins expire.
    finished_pins: Vec<(Lsn, Instant)>,
    progress_count: u64,
    progress_time: Instant,
    last_error: Option<String>,
}

impl Default for LoadRegistry {
    fn default() -> LoadRegistry {
        LoadRegistry {
            running_loads: BTreeMap::new(),
            next_load_id: 0,
            finished_pins: Vec::new(),
            progress_count: 0,
            progress_time: Instant::now(),
            last_error: None,
        }
    }
}

impl LoadRegistry {
    pub fn is_full(&self) -> bool {
        self.running_loads.len() >= MAX_RUNNING_LOAD_COUNT
    }

    pub fn has_running_load(&self) -> bool {
        !self.running_loads.is_empty()
    }

    pub fn is_loading(&self, relation: RelationId) -> bool {
        (self.running_loads.values()).any(|load| load.relations.contains(&relation))
    }

    /// Returns the ID of the new load.
    pub fn start_load(&mut self, relations: BTreeSet<RelationId>, covered_lsn: Lsn) -> u64 {
        self.next_load_id += 1;
        let load = Load {
            relations,
            covered_lsn,
            start_time: Instant::now(),
        };
        self.running_loads.insert(self.next_load_id, load);
        self.next_load_id
    }

    /// The pin outlasts the load by its duration, up to `retention`. In that time the node copies
    /// the images that were dropped from the manifest during the load.
    pub fn finish_load(&mut self, load_id: u64, retention: Duration) {
        if let Some(load) = self.running_loads.remove(&load_id) {
            let expiry_time = Instant::now() + load.start_time.elapsed().min(retention);
            self.finished_pins.push((load.covered_lsn, expiry_time));
        }
    }

    /// Returns the highest LSN whose pin keeps the files of every load's manifest.
    pub fn get_pinned_lsn(&mut self) -> Option<Lsn> {
        let now = Instant::now();
        self.finished_pins
            .retain(|&(_, expiry_time)| now < expiry_time);
        let running_lsns = self.running_loads.values().map(|load| load.covered_lsn);
        let finished_lsns = self.finished_pins.iter().map(|&(lsn, _)| lsn);
        let covered_lsn = running_lsns.chain(finished_lsns).min()?;
        Some(Lsn(covered_lsn.0.saturating_sub(1)))
    }

    pub fn get_progress_count(&self) -> u64 {
        self.progress_count
    }

    pub fn record_progress(&mut self) {
        self.progress_count += 1;
        self.progress_time = Instant::now();
    }

    /// Records that no table waits for a load to start.
    pub fn record_no_requests(&mut self) {
        if self.running_loads.is_empty() {
            (self.progress_time, self.last_error) = (Instant::now(), None);
        }
    }

    pub fn record_error(&mut self, message: String) {
        self.last_error = Some(message);
    }

    /// Returns why tables do not load, if a load has failed or has stalled for `stall_timeout`.
    pub fn find_problem(&self, stall_timeout: Duration) -> Option<String> {
        let stall_time = self.progress_time.elapsed();
        let describe_stall = || format!("no load has made progress for {stall_time:.0?}");
        (self.last_error.clone()).or_else(|| (stall_time > stall_timeout).then(describe_stall))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    /// A pin at the covered LSN itself keeps no file that a later manifest with that LSN replaces.
    #[test]
    fn pin_is_below_the_covered_lsn_of_each_running_load() {
        let mut registry = LoadRegistry::default();
        assert_eq!(registry.get_pinned_lsn(), None);
        let [newer_id, older_id] = [200, 100].map(|lsn| registry.start_load([].into(), Lsn(lsn)));
        assert_eq!(registry.get_pinned_lsn(), Some(Lsn(99)));
        registry.finish_load(older_id, Duration::ZERO);
        assert_eq!(registry.get_pinned_lsn(), Some(Lsn(199)));
        registry.finish_load(newer_id, Duration::ZERO);
        assert_eq!(registry.get_pinned_lsn(), None);
    }

    #[test]
    fn pin_outlasts_a_long_load_by_at_most_the_retention() {
        for (retention, expected_lsn) in [(HOUR, Some(Lsn(99))), (Duration::ZERO, None)] {
            let mut registry = LoadRegistry::default();
            let load_id = registry.start_load([].into(), Lsn(100));
            registry.running_loads.get_mut(&load_id).unwrap().start_time -= HOUR;
            registry.finish_load(load_id, retention);
            assert_eq!(registry.get_pinned_lsn(), expected_lsn);
        }
    }
}
