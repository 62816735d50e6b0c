//! The cost model of scan nodes. Costs are CPU time in nanoseconds.

use lakeshared_plan::JoinKind;

use crate::fragment::{Fragment, SharedCte};

/// Materializing a row, sending it to every node and indexing it.
pub const BUILD_ROW_COST: f64 = 20.0;
/// Materializing and sending one value of a row.
const BUILD_COLUMN_COST: f64 = 6.0;
/// Materializing a key and setting its bit, for a join that only tests for the presence of keys.
const KEY_SET_ROW_COST: f64 = 10.0;
/// Testing a probe row for the presence of its key.
const PROBE_COST: f64 = 1.5;
/// Finding the rows of one key column that is present, in a table that exceeds the CPU cache.
const UNCACHED_LOOKUP_COST: f64 = 3.5;
const MAX_CACHED_ROW_COUNT: f64 = 100_000.0;
/// Producing a joined row, and fetching one value of its build side.
const OUTPUT_ROW_COST: f64 = 2.0;
const OUTPUT_COLUMN_COST: f64 = 0.5;
/// Creating a group, sending it and merging it.
const GROUP_COST: f64 = 50.0;
/// A join that keeps build rows merges their match flags and outputs them afterwards.
const PRESERVED_ROW_COST: f64 = 10.0;
/// Without keys, only a small build side is indexed by its ranges, and only the probe side is parallel.
const UNINDEXED_PAIR_FACTOR: f64 = 4.0;

#[derive(Clone, Copy)]
pub struct Estimate {
    pub row_count: f64,
    /// The number of columns that later operators read.
    pub width: f64,
    pub cost: f64,
}

/// What the conditions of a join mean for its size and cost.
#[derive(Clone, Copy)]
pub struct Matching {
    pub key_count: usize,
    /// The fraction of pairs of rows whose keys are equal.
    pub key_selectivity: f64,
    /// The fraction of those pairs that satisfy the other conditions.
    pub selectivity: f64,
    /// The fraction of the left rows whose keys occur on the right.
    pub coverage: f64,
}

impl Matching {
    pub const ALL_PAIRS: Matching = Matching {
        key_count: 0,
        key_selectivity: 1.0,
        selectivity: 1.0,
        coverage: 1.0,
    };

    /// The counts are the distinct values of each side before filters. Joins usually follow foreign
    /// keys, so the side with fewer values is assumed to have a subset of the other's.
    pub fn add_key(&mut self, left_count: f64, right_count: f64, right_row_count: f64) {
        self.key_count += 1;
        self.key_selectivity /= left_count.max(right_count).max(1.0);
        let present_count = right_count.min(right_row_count);
        self.coverage = self.coverage.min(present_count / left_count.max(1.0));
    }
}

/// Returns the kind that gives the same rows when probe side and build side change roles.
pub fn get_mirror_kind(kind: JoinKind) -> Option<JoinKind> {
    match kind {
        JoinKind::Inner | JoinKind::Full => Some(kind),
        JoinKind::Left => Some(JoinKind::Right),
        JoinKind::Semi => Some(JoinKind::RightSemi),
        JoinKind::Anti => Some(JoinKind::RightAnti),
        _ => None,
    }
}

fn estimate_row_count(
    kind: JoinKind,
    left: &Estimate,
    right: &Estimate,
    matching: &Matching,
) -> f64 {
    /// An anti join is rarely written if it is expected to return nothing.
    const MIN_UNMATCHED_FRACTION: f64 = 0.1;
    let match_count = right.row_count * matching.key_selectivity * matching.selectivity;
    let matched_fraction = matching.coverage.min(match_count).min(1.0);
    let pair_count = left.row_count * match_count;
    match kind {
        JoinKind::Inner => pair_count,
        JoinKind::Left => pair_count.max(left.row_count),
        JoinKind::Full => pair_count.max(left.row_count).max(right.row_count),
        JoinKind::Semi => left.row_count * matched_fraction,
        JoinKind::Anti => left.row_count * (1.0 - matched_fraction).max(MIN_UNMATCHED_FRACTION),
        _ => left.row_count,
    }
}

fn estimate_hash_join_cost(probe: &Estimate, build: &Estimate, matching: &Matching) -> f64 {
    let key_count = matching.key_count as f64;
    let mut pair_count = probe.row_count * build.row_count * matching.key_selectivity;
    let lookup_cost = match build.row_count <= MAX_CACHED_ROW_COUNT {
        true => PROBE_COST * (key_count - 1.0).max(0.0),
        false => UNCACHED_LOOKUP_COST * key_count,
    };
    if matching.key_count == 0 && build.row_count > probe.row_count {
        pair_count *= UNINDEXED_PAIR_FACTOR;
    }
    build.row_count * (BUILD_ROW_COST + BUILD_COLUMN_COST * (build.width + key_count))
        + probe.row_count * PROBE_COST * key_count.min(1.0)
        + probe.row_count.min(pair_count) * lookup_cost
        + pair_count * (OUTPUT_ROW_COST + OUTPUT_COLUMN_COST * build.width)
}

/// Returns the estimate for a join of `left` and `right`, and whether `left` is its build side.
pub fn estimate_join(
    kind: JoinKind,
    left: &Estimate,
    right: &Estimate,
    matching: &Matching,
) -> (Estimate, bool) {
    let cost = match kind {
        JoinKind::Semi | JoinKind::Anti
            if matching.key_count == 1 && matching.selectivity == 1.0 =>
        {
            right.row_count * KEY_SET_ROW_COST + left.row_count * PROBE_COST
        }
        _ => estimate_hash_join_cost(left, right, matching),
    };
    let mirror_cost = match get_mirror_kind(kind) {
        None => f64::INFINITY,
        Some(mirror_kind) if mirror_kind == kind => estimate_hash_join_cost(right, left, matching),
        // A right join is an inner join and a right anti join, each of which reads the probe side.
        Some(JoinKind::Right) => {
            2.0 * estimate_hash_join_cost(right, left, matching)
                + right.cost
                + left.row_count * PRESERVED_ROW_COST
        }
        Some(_) => {
            estimate_hash_join_cost(right, left, matching) + left.row_count * PRESERVED_ROW_COST
        }
    };
    let estimate = Estimate {
        row_count: estimate_row_count(kind, left, right, matching).max(1.0),
        width: left.width + right.width,
        cost: left.cost + right.cost + cost.min(mirror_cost),
    };
    (estimate, mirror_cost < cost)
}

/// `group_count` is ignored if the fragment has no grouping. Its joins must be optimized.
pub fn estimate_fragment_cost(fragment: &Fragment, group_count: f64) -> f64 {
    let source = &fragment.source;
    let (row_count, grouping_cost) = match &fragment.grouping {
        Some(grouping) => {
            let output_count = (grouping.keys.len() + grouping.aggregates.len()) as f64;
            (
                group_count,
                source.row_count * output_count + group_count * GROUP_COST,
            )
        }
        None => (source.row_count, 0.0),
    };
    let window_cost: f64 = fragment
        .windows
        .iter()
        .map(|window| window.estimate_cost())
        .sum();
    source.cost + window_cost + grouping_cost + fragment.top_n.as_ref().map_or(0.0, |_| row_count)
}

/// Like [`estimate_fragment_cost`] for the fragment of a whole scan, which evaluates a shared CTE
/// once. PostgreSQL charges each plan for one more evaluation, which only a reference outside of
/// `fragment` makes it perform.
pub fn estimate_scan_cost(fragment: &Fragment, group_count: f64) -> f64 {
    let mut ctes = fragment.source.list_shared_ctes();
    ctes.sort_by_key(|cte| cte.plan_id);
    let estimate_saving = |references: &[SharedCte]| {
        let has_other_reference = references.len() < references[0].reference_count;
        references[0].cost * (references.len() - usize::from(has_other_reference)) as f64
    };
    let references = ctes.chunk_by(|left, right| left.plan_id == right.plan_id);
    let saved_cost: f64 = references.map(estimate_saving).sum();
    (estimate_fragment_cost(fragment, group_count) - saved_cost).max(0.0)
}
