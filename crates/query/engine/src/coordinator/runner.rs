//! The coordinator's view of the cluster.

use std::rc::Rc;
use std::sync::Arc;

use crate::{Fragment, FragmentOutput, QueryCache, Result};

/// Runs fragments at the query's snapshot.
///
/// A node first fetches the fragment's stored inputs. It may pass its outputs through an
/// [`OutputStore`](crate::OutputStore), which must then live as long as the runner. The runner
/// passes all outputs to `sink`, in any order. An error from `sink` stops the work.
pub trait FragmentRunner {
    fn get_limits(&self) -> StageLimits;

    /// Returns true only if `node_name` is the node that runs `TaskNode::Coordinator`.
    fn is_coordinator(&self, _node_name: &str) -> bool {
        false
    }

    /// Returns `None` if the query must not use the aggregate cache.
    fn get_cache(&self) -> Option<Rc<QueryCache>> {
        None
    }

    /// Returns the number of rows that the query's scans of changes have read so far.
    fn count_changes(&self) -> u64 {
        0
    }

    /// Calls `execute_fragment` on sources that together cover each shard exactly once. One query
    /// can run several fragments, and can scan a table more than once.
    fn run_fragment(
        &mut self,
        fragment: &Fragment,
        sink: &mut dyn FnMut(FragmentOutput) -> Result<()>,
    ) -> Result<()>;

    /// Calls `execute_fragment` exactly once for each task. To stay within the query's memory, a
    /// node should run one task at a time.
    fn run_tasks(
        &mut self,
        tasks: &[Task],
        sink: &mut dyn FnMut(FragmentOutput) -> Result<()>,
    ) -> Result<()>;
}

/// A fragment that scans no table.
pub struct Task {
    pub fragment: Fragment,
    pub node: TaskNode,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TaskNode {
    Coordinator,
    /// The node with this name holds most of the input.
    Holder(Arc<str>),
    Any,
}

/// The sizes at which the coordinator changes its strategy.
#[derive(Clone, Copy, Debug)]
pub struct StageLimits {
    pub node_count: usize,
    /// The query's memory on each node.
    pub memory_bytes: usize,
    /// A result of this size travels through the coordinator, which saves the round trip of a fetch.
    pub inline_bytes: usize,
    /// A join or a merge of fewer rows is partitioned only if it does not fit in memory.
    pub min_partitioned_row_count: usize,
}

impl StageLimits {
    pub fn new(node_count: usize, memory_bytes: usize) -> StageLimits {
        StageLimits {
            node_count: node_count.max(1),
            memory_bytes,
            inline_bytes: (1 << 20).min(memory_bytes / 256),
            min_partitioned_row_count: 1 << 20,
        }
    }

    /// For the join tables of one fragment, or for one merge.
    pub(super) fn get_table_bytes(&self) -> usize {
        self.memory_bytes / 2
    }

    /// For the rows that one task pushes through its operators.
    pub(super) fn get_source_bytes(&self) -> usize {
        self.memory_bytes / 8
    }

    /// A window of fewer rows runs in one task, and a partition of fewer rows on one core.
    pub(super) fn get_parallel_row_count(&self) -> usize {
        self.min_partitioned_row_count / 32
    }

    /// Partitioning costs about as much as indexing or merging, so it pays only on more nodes.
    pub(super) fn can_gain_by_partitioning(&self, row_count: usize) -> bool {
        self.node_count > 2 && row_count >= self.min_partitioned_row_count
    }

    /// Returns a multiple of the node count for which a partition of tables that need `byte_count`
    /// in total has room for twice its share.
    pub(super) fn count_partitions(&self, byte_count: usize) -> usize {
        const MAX_PARTITION_COUNT: usize = 1024;
        let partition_count = byte_count.div_ceil((self.get_table_bytes() / 2).max(1));
        (partition_count.clamp(1, MAX_PARTITION_COUNT)).next_multiple_of(self.node_count)
    }
}
