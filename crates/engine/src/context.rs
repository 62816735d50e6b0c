//! Resources of one query on one node.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use lakeshared_plan::ScanError;
use rayon::ThreadPool;

use crate::Result;

/// The thread pool, cancel flag and memory budget of one query. Clones share all three.
#[derive(Clone, Debug)]
pub struct ExecutionContext {
    pool: Arc<ThreadPool>,
    is_cancelled: Arc<AtomicBool>,
    budget: Arc<MemoryBudget>,
}

#[derive(Debug)]
struct MemoryBudget {
    limit_bytes: usize,
    reserved_bytes: AtomicUsize,
}

impl ExecutionContext {
    /// The query fails with `Cancelled` soon after `is_cancelled` is set, and with `Refused` if its
    /// hash tables and intermediate results need more than `memory_limit_bytes`.
    pub fn new(
        pool: Arc<ThreadPool>,
        is_cancelled: Arc<AtomicBool>,
        memory_limit_bytes: usize,
    ) -> ExecutionContext {
        let budget = MemoryBudget {
            limit_bytes: memory_limit_bytes,
            reserved_bytes: AtomicUsize::new(0),
        };
        ExecutionContext {
            pool,
            is_cancelled,
            budget: Arc::new(budget),
        }
    }

    pub(crate) fn get_pool(&self) -> &ThreadPool {
        &self.pool
    }

    pub(crate) fn check_cancellation(&self) -> Result<()> {
        if self.is_cancelled.load(Ordering::Relaxed) {
            return Err(ScanError::Cancelled);
        }
        Ok(())
    }

    pub(crate) fn create_reservation(&self) -> Reservation {
        Reservation {
            budget: self.budget.clone(),
            byte_count: 0,
        }
    }
}

/// A part of the memory budget. Dropping it returns the part.
#[derive(Debug)]
pub(crate) struct Reservation {
    budget: Arc<MemoryBudget>,
    byte_count: usize,
}

impl Reservation {
    pub fn grow(&mut self, added_bytes: usize) -> Result<()> {
        self.byte_count += added_bytes;
        let MemoryBudget {
            limit_bytes,
            reserved_bytes,
        } = &*self.budget;
        if reserved_bytes.fetch_add(added_bytes, Ordering::Relaxed) + added_bytes > *limit_bytes {
            return Err(ScanError::Refused(format!(
                "the query needs more than its memory limit of {limit_bytes} bytes on a scan node"
            )));
        }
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
        self.budget
            .reserved_bytes
            .fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}
