//! Resources of one node, and of one query on it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use lakeshared_plan::ScanError;

use crate::Result;
use crate::aggregate::AggregateCache;
use crate::scheduler::{QueryUsage, WorkerPool};

/// The limits that all queries on a node share.
#[derive(Clone, Debug)]
pub struct NodeLimits {
    /// For the hash tables and intermediate results of all running queries together.
    pub memory_limit_bytes: usize,
    /// An existing directory for unnamed temporary files. Without one, nothing spills.
    pub spill_directory: Option<PathBuf>,
    /// For the spill files of all running queries together.
    pub spill_limit_bytes: usize,
    pub aggregate_cache_bytes: usize,
}

impl Default for NodeLimits {
    fn default() -> NodeLimits {
        NodeLimits {
            memory_limit_bytes: usize::MAX,
            spill_directory: None,
            spill_limit_bytes: usize::MAX,
            aggregate_cache_bytes: 0,
        }
    }
}

/// The state that all queries on a node share.
#[derive(Debug)]
pub struct NodeResources {
    memory: Arc<Budget>,
    spill_directory: Option<PathBuf>,
    spill_space: Arc<Budget>,
    cached_row_count: AtomicU64,
    aggregate_cache: AggregateCache,
}

impl NodeResources {
    pub fn new(limits: NodeLimits) -> NodeResources {
        NodeResources {
            memory: Budget::new(Resource::NodeMemory, limits.memory_limit_bytes, None),
            aggregate_cache: AggregateCache::new(limits.aggregate_cache_bytes),
            cached_row_count: AtomicU64::new(0),
            spill_directory: limits.spill_directory,
            spill_space: Budget::new(Resource::SpillSpace, limits.spill_limit_bytes, None),
        }
    }

    /// Returns the memory that running queries have reserved.
    pub fn get_reserved_bytes(&self) -> usize {
        self.memory.get_reserved_bytes()
    }

    pub fn get_aggregate_cache_bytes(&self) -> usize {
        self.aggregate_cache.get_byte_size()
    }

    /// Returns the number of rows that queries have not scanned because of the aggregate cache.
    pub fn get_cached_row_count(&self) -> u64 {
        self.cached_row_count.load(Ordering::Relaxed)
    }

    /// Returns the size of the spill files of running queries.
    pub fn get_spilled_bytes(&self) -> usize {
        self.spill_space.get_reserved_bytes()
    }
}

/// The thread pool, cancel flag and memory budget of one query. Clones share all three.
#[derive(Clone, Debug)]
pub struct ExecutionContext {
    pool: Arc<WorkerPool>,
    node: Arc<NodeResources>,
    is_cancelled: Arc<AtomicBool>,
    memory: Arc<Budget>,
    usage: Arc<QueryUsage>,
    uses_aggregate_cache: bool,
    cached_row_count: Arc<AtomicU64>,
}

impl ExecutionContext {
    /// The query fails with `Cancelled` soon after `is_cancelled` is set, and with `Refused` if the
    /// hash tables and intermediate results that it cannot spill exceed `memory_limit_bytes`.
    pub fn new(
        pool: Arc<WorkerPool>,
        is_cancelled: Arc<AtomicBool>,
        memory_limit_bytes: usize,
    ) -> ExecutionContext {
        ExecutionContext {
            pool,
            node: Arc::new(NodeResources::new(NodeLimits::default())),
            is_cancelled,
            memory: Budget::new(Resource::QueryMemory, memory_limit_bytes, None),
            usage: Arc::new(QueryUsage::new()),
            uses_aggregate_cache: false,
            cached_row_count: Arc::default(),
        }
    }

    /// Makes the query share `node` with the other queries of its pool.
    pub fn with_node_resources(self, node: Arc<NodeResources>) -> ExecutionContext {
        let (limit_bytes, parent) = (self.memory.limit_bytes, Some(node.memory.clone()));
        ExecutionContext {
            memory: Budget::new(Resource::QueryMemory, limit_bytes, parent),
            node,
            ..self
        }
    }

    /// Sets whether `execute_fragment` reads and updates the node's aggregate cache.
    pub fn with_aggregate_cache(self, uses_aggregate_cache: bool) -> ExecutionContext {
        ExecutionContext {
            uses_aggregate_cache,
            ..self
        }
    }

    /// Returns the memory that the query has reserved.
    pub fn get_reserved_bytes(&self) -> usize {
        self.memory.get_reserved_bytes()
    }

    /// Returns the rows that the aggregate cache has answered for the query since the last call.
    pub fn take_cached_row_count(&self) -> u64 {
        self.cached_row_count.swap(0, Ordering::Relaxed)
    }

    pub(crate) fn add_cached_rows(&self, row_count: usize) {
        for total in [&*self.cached_row_count, &self.node.cached_row_count] {
            total.fetch_add(row_count as u64, Ordering::Relaxed);
        }
    }

    pub(crate) fn get_pool(&self) -> &WorkerPool {
        &self.pool
    }

    pub(crate) fn get_thread_count(&self) -> usize {
        self.pool.get_thread_count()
    }

    /// Returns `None` if the query does not use the cache.
    pub(crate) fn get_aggregate_cache(&self) -> Option<&AggregateCache> {
        (self.uses_aggregate_cache).then_some(&self.node.aggregate_cache)
    }

    pub(crate) fn get_usage(&self) -> &Arc<QueryUsage> {
        &self.usage
    }

    pub(crate) fn check_cancellation(&self) -> Result<()> {
        if self.is_cancelled.load(Ordering::Relaxed) {
            return Err(ScanError::Cancelled);
        }
        Ok(())
    }

    /// Returns an empty part of the query's memory.
    pub(crate) fn create_reservation(&self) -> Reservation {
        Reservation::new(&self.memory)
    }

    /// Returns the memory that the query can still reserve, within its own and the node's limit.
    pub(crate) fn get_available_bytes(&self) -> usize {
        (self.memory.get_available_bytes()).min(self.node.memory.get_available_bytes())
    }

    /// Returns the directory for spill files, and an empty part of the node's spill space.
    pub(crate) fn get_spill_space(&self) -> Option<(&Path, Reservation)> {
        let directory = self.node.spill_directory.as_deref()?;
        Some((directory, Reservation::new(&self.node.spill_space)))
    }
}

#[derive(Clone, Copy, Debug)]
enum Resource {
    QueryMemory,
    NodeMemory,
    SpillSpace,
}

impl Resource {
    fn create_limit_error(self, limit_bytes: usize) -> ScanError {
        match self {
            Resource::QueryMemory => ScanError::Refused(format!(
                "the query needs more than its memory limit of {limit_bytes} bytes on a scan node"
            )),
            Resource::NodeMemory => ScanError::Overloaded(format!(
                "the queries on a scan node need more than {limit_bytes} bytes of memory together"
            )),
            Resource::SpillSpace => ScanError::Refused(format!(
                "the spill files on a scan node would exceed their limit of {limit_bytes} bytes"
            )),
        }
    }
}

#[derive(Debug)]
struct Budget {
    resource: Resource,
    limit_bytes: usize,
    reserved_bytes: AtomicUsize,
    /// Every reservation also counts against this budget.
    parent: Option<Arc<Budget>>,
}

impl Budget {
    fn new(resource: Resource, limit_bytes: usize, parent: Option<Arc<Budget>>) -> Arc<Budget> {
        Arc::new(Budget {
            resource,
            limit_bytes,
            reserved_bytes: AtomicUsize::new(0),
            parent,
        })
    }

    fn get_reserved_bytes(&self) -> usize {
        self.reserved_bytes.load(Ordering::Relaxed)
    }

    fn get_available_bytes(&self) -> usize {
        self.limit_bytes.saturating_sub(self.get_reserved_bytes())
    }

    fn reserve(&self, byte_count: usize) -> Result<()> {
        let add_bytes = |reserved_bytes: usize| {
            (reserved_bytes.checked_add(byte_count)).filter(|&total| total <= self.limit_bytes)
        };
        self.reserved_bytes
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_bytes)
            .map_err(|_| self.resource.create_limit_error(self.limit_bytes))?;
        let Some(parent) = &self.parent else {
            return Ok(());
        };
        parent.reserve(byte_count).inspect_err(|_| {
            self.reserved_bytes.fetch_sub(byte_count, Ordering::Relaxed);
        })
    }

    fn release(&self, byte_count: usize) {
        self.reserved_bytes.fetch_sub(byte_count, Ordering::Relaxed);
        if let Some(parent) = &self.parent {
            parent.release(byte_count);
        }
    }
}

/// A part of a budget. Dropping it returns the part. A failed call leaves it unchanged, so the
/// caller can spill instead of passing on the refusal.
#[derive(Debug)]
pub(crate) struct Reservation {
    budget: Arc<Budget>,
    byte_count: usize,
}

impl Reservation {
    fn new(budget: &Arc<Budget>) -> Reservation {
        Reservation {
            budget: budget.clone(),
            byte_count: 0,
        }
    }

    pub fn grow(&mut self, added_bytes: usize) -> Result<()> {
        self.budget.reserve(added_bytes)?;
        self.byte_count += added_bytes;
        Ok(())
    }

    /// Raises the reservation to `byte_count` if it is smaller.
    pub fn grow_to(&mut self, byte_count: usize) -> Result<()> {
        if byte_count <= self.byte_count {
            return Ok(());
        }
        self.grow(byte_count - self.byte_count)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.release(self.byte_count);
    }
}
