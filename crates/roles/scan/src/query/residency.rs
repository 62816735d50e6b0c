//! How many followers of a shard keep each scanned column in memory.
//!
//! All do while the columns fit. Otherwise the largest columns get two copies, and then one, and
//! their queries go to the followers that have them. Any follower can still scan any column, so
//! nodes that disagree are only slower.

use std::collections::BTreeMap;

use lakeshared_config::{NodeConfig, Placement, Role};
use lakeshared_plan::Plan;
use lakeshared_types::ShardId;

use super::QueryServer;
use super::warming::ColumnId;

pub const ALL_COPIES: usize = usize::MAX;
/// The rest of the table memory is for new rows, compaction and failover.
const COLUMN_MEMORY_PERCENT: usize = 85;
/// The smallest columns keep all copies while they fill at most this part of that memory.
const SMALL_COLUMN_DIVISOR: usize = 10;

/// The resident copies of each scanned column.
pub type CopyCounts = BTreeMap<ColumnId, usize>;

/// `column_bytes` are the sizes of the columns on all shards of a node, in ascending order.
fn choose_copy_counts(
    column_bytes: &[usize],
    follower_count: usize,
    memory_bytes: usize,
) -> Vec<usize> {
    let (mut total_bytes, mut small_count) = (0, 0);
    for byte_count in column_bytes {
        total_bytes += byte_count;
        small_count += usize::from(total_bytes <= memory_bytes / SMALL_COLUMN_DIVISOR);
    }
    let mut copy_counts = vec![ALL_COPIES; column_bytes.len()];
    for copy_count in [2, 1].into_iter().filter(|&count| count < follower_count) {
        for index in (small_count..column_bytes.len()).rev() {
            if total_bytes <= memory_bytes {
                return copy_counts;
            }
            let dropped_count = copy_counts[index].min(follower_count) - copy_count;
            total_bytes -= column_bytes[index] / follower_count * dropped_count;
            copy_counts[index] = copy_count;
        }
    }
    copy_counts
}

/// Returns the followers of `shard` in the order in which they hold copies. The preferred follower
/// is first, and its successors follow, so that each number of copies is spread evenly.
pub fn rank_followers(placement: &Placement, shard: ShardId) -> Vec<&NodeConfig> {
    let mut followers = placement.list_shard_followers(Role::Scan, shard);
    if let Some(&first) = followers.first() {
        followers.sort_by_key(|&node| (node.name < first.name, &node.name));
    }
    followers
}

fn list_plan_columns(plan: &Plan) -> Vec<ColumnId> {
    match plan {
        Plan::Scan(scan) => (scan.columns.iter())
            .map(|column| (scan.relation, column.attribute_index))
            .collect(),
        _ => (plan.list_inputs().into_iter())
            .flat_map(list_plan_columns)
            .collect(),
    }
}

impl QueryServer {
    /// Records the columns of `plan`, and returns the fewest copies that one of them has.
    pub(super) fn count_plan_copies(&self, plan: &Plan) -> usize {
        let (history, columns) = (&self.scan_history, list_plan_columns(plan));
        history.record_scan(&columns);
        let count_again = || {
            self.update_copy_counts();
            history.count_copies(&columns)
        };
        (history.count_copies(&columns).or_else(count_again)).unwrap_or(ALL_COPIES)
    }

    pub(super) fn update_copy_counts(&self) {
        let columns = Vec::from_iter(self.scan_history.list_cluster_columns());
        let (shards, mut sizes) = (self.shards.list_shards(), Vec::new());
        for table_columns in columns.chunk_by(|left, right| left.0 == right.0) {
            let groups =
                (shards.iter()).flat_map(|shard| shard.list_column_groups(table_columns[0].0));
            let groups = Vec::from_iter(groups);
            for &column @ (_, index) in table_columns {
                let groups = (groups.iter())
                    .filter(|group| group.get_stored_index(index) < group.count_columns());
                let byte_count: usize = groups
                    .map(|group| group.get_summary(group.get_stored_index(index)).byte_count)
                    .sum();
                sizes.push((byte_count, column));
            }
        }
        sizes.sort_unstable();
        let (column_bytes, columns): (Vec<_>, Vec<_>) = sizes.into_iter().unzip();
        let (store, placement) = (
            &self.shards.resources.store,
            self.node.config.get_placement(),
        );
        let memory_bytes = store.get_limits().memory_bytes / 100 * COLUMN_MEMORY_PERCENT;
        let copy_counts = choose_copy_counts(
            &column_bytes,
            placement.list_shard_followers(Role::Scan, ShardId(0)).len(),
            memory_bytes.saturating_sub(store.get_overhead_bytes()),
        );
        (self.scan_history).set_copy_counts(columns.into_iter().zip(copy_counts).collect());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_columns_lose_copies_until_all_fit() {
        const ALL: usize = ALL_COPIES;
        let column_bytes = [8, 800, 1600];
        for (follower_count, memory_bytes, expected) in [
            (8, 2408, [ALL, ALL, ALL]),
            (8, 2407, [ALL, ALL, 2]),
            (8, 1207, [ALL, 2, 2]),
            (8, 607, [ALL, 2, 1]),
            (8, 100, [ALL, 1, 1]),
            (2, 2407, [ALL, ALL, 1]),
            (1, 0, [ALL, ALL, ALL]),
        ] {
            let actual = choose_copy_counts(&column_bytes, follower_count, memory_bytes);
            assert_eq!(actual, expected, "memory_bytes is {memory_bytes}");
        }
    }
}
