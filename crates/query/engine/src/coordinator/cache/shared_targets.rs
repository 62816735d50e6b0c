//! Finds the definitions that would answer a query together with others, and credits them with its miss.

use super::definition::Definition;
use super::history::ScanSummary;
use super::layout::Layout;
use super::lifting::{LiftedDefinition, estimate_scanned_rows};
use super::lookup::{Lookup, Target};
use super::matching::Signature;
use super::variations::Miss;

/// A state with lifted parameters has at least this many input rows for each possible group.
const MIN_ROWS_PER_LIFTED_GROUP: u64 = 8;
/// The same for one that merges several queries, which has more aggregates.
const MIN_ROWS_PER_MERGED_GROUP: u64 = 32;
/// A query that is over this many times faster than a state's scan is selective, and is not merged.
const MAX_VARIATION_SPEEDUP: u32 = 8;
/// Bounds the memory of the recent misses.
const MAX_VARIATION_PLAN_BYTES: usize = 16 << 10;

impl Lookup<'_> {
    /// Returns `None` if the query's tables have no statistics.
    pub fn lift_parameters(&self) -> Option<LiftedDefinition> {
        let max_group_count = self.get_max_group_count(MIN_ROWS_PER_LIFTED_GROUP)?;
        Some(self.query.definition.lift_parameters(max_group_count))
    }

    fn get_max_group_count(&self, rows_per_group: u64) -> Option<u64> {
        let row_count = estimate_scanned_rows(&self.query.definition.source)?;
        Some((row_count / rows_per_group).min(self.access.cache.policy.max_state_row_count as u64))
    }

    pub fn find_lifted_target(&self, lifted: &LiftedDefinition) -> Option<Target> {
        (lifted.definition != self.query.definition).then(|| {
            Target::new(
                self.access,
                lifted.definition.clone(),
                Some(lifted.estimate_group_count()),
            )
        })
    }

    /// Returns `None` if the tables are too small for a merged state to save much, or if they have
    /// hidden rows, which a merged state would give to the query's expressions.
    pub fn describe_variation(&self, lifted: &LiftedDefinition) -> Option<Miss> {
        let row_count = estimate_scanned_rows(&lifted.definition.source)?;
        (row_count > self.access.cache.policy.small_row_count
            && !self.access.has_hidden_rows
            && self.plan_bytes <= MAX_VARIATION_PLAN_BYTES)
            .then(|| Miss::new(lifted, self.query.definition.keys.len()))?
    }

    /// Remembers `miss` if it read much of its tables, and a state for `lifted` needs only totals.
    pub fn record_variation(&self, mut miss: Miss, lifted: &Definition, scan: ScanSummary) {
        let cache = &self.access.cache;
        let row_count = estimate_scanned_rows(&lifted.source).unwrap_or(0);
        if scan.cpu_time * MAX_VARIATION_SPEEDUP
            >= cache.policy.lifting_time_per_row.mul_f64(row_count as f64)
            && Layout::new(lifted).is_ok_and(|layout| layout.has_only_totals())
        {
            miss.correct_estimate(self.query.definition.keys.len(), scan.group_count as u64);
            cache.recent_misses.lock().add_miss(miss, scan.cpu_time);
        }
    }

    /// All merged definitions of the same tables share a history, so that their failures back off.
    pub fn find_merged_target(&self, miss: &Miss) -> Option<Target> {
        let (cache, query) = (&self.access.cache, &self.query.definition);
        let max_group_count = self.get_max_group_count(MIN_ROWS_PER_MERGED_GROUP)?;
        let merged = (cache.recent_misses.lock()).merge_misses(
            miss,
            max_group_count,
            cache.policy.lifting_time_per_group,
        )?;
        merged.definition.find_view(query)?;
        let history = cache.get_history(Signature::new(query).relation_hash);
        let mut record = history.record.lock();
        (record.miss_count, record.miss_cpu_time) = (merged.miss_count, merged.miss_cpu_time);
        record.last_scan = Some((merged.miss_cpu_time / merged.miss_count, 0));
        record.has_oversized_state = false;
        drop(record);
        Some(Target {
            fingerprint: merged.definition.compute_fingerprint(),
            definition: merged.definition,
            history,
            lifted_group_count: Some(merged.group_count),
        })
    }
}
