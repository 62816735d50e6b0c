//! The resources that all queries on one node share.

use std::any::{Any, TypeId};
use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use lakeshared_plan::ScanFragmentStatus;
use parking_lot::Mutex;

use crate::grant::MemoryManager;

/// The limits that all queries on a node share.
#[derive(Clone, Debug)]
pub struct NodeLimits {
    /// For the hash tables and intermediate results of all running queries together.
    pub memory_limit_bytes: usize,
    /// For one query.
    pub query_memory_limit_bytes: usize,
    /// An existing directory for unnamed temporary files. Without one, nothing spills.
    pub spill_directory: Option<PathBuf>,
    /// For the spill files of all running queries together.
    pub spill_limit_bytes: usize,
}

impl Default for NodeLimits {
    fn default() -> NodeLimits {
        NodeLimits {
            memory_limit_bytes: usize::MAX,
            query_memory_limit_bytes: usize::MAX,
            spill_directory: None,
            spill_limit_bytes: usize::MAX,
        }
    }
}

/// The state that all queries on a node share.
#[derive(Debug)]
pub struct NodeResources {
    pub(crate) memory: Arc<MemoryManager>,
    pub(crate) limits: NodeLimits,
    pub(crate) spilled_bytes: AtomicUsize,
    pub(crate) restart_count: AtomicU64,
    operator_states: Mutex<HashMap<TypeId, Arc<dyn Any + Send + Sync>>>,
}

impl NodeResources {
    pub fn new(limits: NodeLimits) -> NodeResources {
        NodeResources {
            memory: MemoryManager::new(limits.memory_limit_bytes, limits.query_memory_limit_bytes),
            operator_states: Mutex::default(),
            restart_count: AtomicU64::new(0),
            spilled_bytes: AtomicUsize::new(0),
            limits,
        }
    }

    /// Returns the memory that running queries have reserved.
    pub fn get_reserved_bytes(&self) -> usize {
        self.memory.get_used_bytes()
    }

    /// Tells whether rows that outlive their fragments fill more than half of the memory for them.
    pub fn is_retained_memory_scarce(&self) -> bool {
        self.memory.retained_bytes.load(Ordering::Relaxed) > self.memory.max_retained_bytes / 2
    }

    /// Tells whether spill files fill more than half of the spill space.
    pub fn is_spill_space_scarce(&self) -> bool {
        self.get_spilled_bytes() > self.limits.spill_limit_bytes / 2
    }

    /// Returns the part of their limit that cursor buffers take. The caller enforces the limit.
    pub fn get_cursor_memory_fraction(&self) -> f64 {
        self.memory.get_cursor_memory_fraction()
    }

    /// Returns the fragments that are running or that wait for memory.
    pub fn list_fragments(&self) -> Vec<ScanFragmentStatus> {
        self.memory.list_fragments()
    }

    /// Returns how often a fragment has started again because its memory grant was revoked.
    pub fn get_restart_count(&self) -> u64 {
        self.restart_count.load(Ordering::Relaxed)
    }

    /// Returns the node's only instance of `T`, which an operator keeps between queries.
    pub fn get_operator_state<T: Any + Send + Sync>(
        &self,
        create_state: impl FnOnce(&NodeLimits) -> T,
    ) -> Arc<T> {
        let mut states = self.operator_states.lock();
        let state = states
            .entry(TypeId::of::<T>())
            .or_insert_with(|| Arc::new(create_state(&self.limits)));
        state
            .clone()
            .downcast()
            .expect("the key is the type of the value")
    }

    /// Returns the size of the spill files of running queries.
    pub fn get_spilled_bytes(&self) -> usize {
        self.spilled_bytes.load(Ordering::Relaxed)
    }
}
