//! Accounts for the memory and spill space of an operator.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use lakeshared_plan::{MEMORY_LIMIT_REASON, ScanError};

use crate::grant::Grant;
use crate::usage::QueryUsage;
use crate::{NodeResources, Result};

/// The last of this many parts of the spill space is kept for queries that have spilled less than
/// one such part, so that one query cannot make the others fail.
const SPILL_RESERVE_DIVISOR: usize = 8;

/// A query spills the rows between its stages beyond this part of its memory limit.
const RETAINED_MEMORY_DIVISOR: usize = 4;

/// Returns whether `error` reports that a query has reached its own memory limit.
pub fn is_memory_limit_error(error: &ScanError) -> bool {
    matches!(error, ScanError::Overloaded(reason) if reason.starts_with(MEMORY_LIMIT_REASON))
}

#[derive(Debug)]
pub enum Resource {
    Granted(Grant),
    Retained,
    /// Never refused. It counts for the node, but not for the query's own limit.
    CursorBuffers,
    SpillSpace,
}

/// One query's access to one resource.
#[derive(Debug)]
pub struct Account {
    pub resource: Resource,
    pub node: Arc<NodeResources>,
    pub usage: Arc<QueryUsage>,
    pub memory_limit_bytes: usize,
}

pub fn add_within_limit(total: &AtomicUsize, byte_count: usize, limit_bytes: usize) -> bool {
    let add_bytes = |total: usize| {
        total
            .checked_add(byte_count)
            .filter(|&sum| sum <= limit_bytes)
    };
    total.fetch_update(Relaxed, Relaxed, add_bytes).is_ok()
}

impl Account {
    pub fn get_grant(&self) -> Option<&Grant> {
        match &self.resource {
            Resource::Granted(grant) => Some(grant),
            _ => None,
        }
    }

    fn get_query_total(&self) -> &AtomicUsize {
        match self.resource {
            Resource::Granted(_) | Resource::Retained => &self.usage.memory_bytes,
            Resource::CursorBuffers => &self.usage.cursor_bytes,
            Resource::SpillSpace => &self.usage.spilled_bytes,
        }
    }

    /// Returns false only if `is_required` is false. An exceeded limit is not a refusal, because the
    /// row path would evade the limit of a role.
    fn reserve(&self, byte_count: usize, is_required: bool) -> Result<bool> {
        let query_limit_bytes = match self.resource {
            Resource::CursorBuffers | Resource::SpillSpace => usize::MAX,
            _ => self.memory_limit_bytes,
        };
        if !add_within_limit(self.get_query_total(), byte_count, query_limit_bytes) {
            return Err(ScanError::Overloaded(format!(
                "{MEMORY_LIMIT_REASON} of {query_limit_bytes} bytes on a scan node"
            )));
        }
        let result = match &self.resource {
            Resource::Granted(grant) => grant.reserve(byte_count, is_required),
            Resource::Retained => Ok(self.retain_memory(byte_count, is_required)),
            Resource::CursorBuffers => {
                self.node.memory.add_cursor_bytes(byte_count as isize);
                Ok(true)
            }
            Resource::SpillSpace => self.reserve_spill_space(byte_count).map(|()| true),
        };
        if result != Ok(true) {
            self.get_query_total().fetch_sub(byte_count, Relaxed);
        }
        result
    }

    fn retain_memory(&self, byte_count: usize, is_required: bool) -> bool {
        let (memory, query_total) = (&self.node.memory, &self.usage.retained_bytes);
        if is_required {
            memory.retained_bytes.fetch_add(byte_count, Relaxed);
        } else if query_total.load(Relaxed) + byte_count
            > self.memory_limit_bytes / RETAINED_MEMORY_DIVISOR
            || !memory.try_retain(byte_count)
        {
            return false;
        }
        query_total.fetch_add(byte_count, Relaxed);
        true
    }

    fn reserve_spill_space(&self, byte_count: usize) -> Result<()> {
        let mut limit_bytes = self.node.limits.spill_limit_bytes;
        let reserve_bytes = limit_bytes / SPILL_RESERVE_DIVISOR;
        if self.usage.spilled_bytes.load(Relaxed) > reserve_bytes {
            limit_bytes -= reserve_bytes;
        }
        match add_within_limit(&self.node.spilled_bytes, byte_count, limit_bytes) {
            true => {
                self.usage.shortage.lock().spilled_bytes += byte_count;
                Ok(())
            }
            false => Err(ScanError::Overloaded(format!(
                "the spill files on a scan node would exceed {limit_bytes} bytes; see scan.spill_mib"
            ))),
        }
    }

    fn release(&self, byte_count: usize) {
        self.get_query_total().fetch_sub(byte_count, Relaxed);
        match &self.resource {
            Resource::Granted(grant) => grant.release(byte_count),
            Resource::Retained => {
                self.usage.retained_bytes.fetch_sub(byte_count, Relaxed);
                self.node
                    .memory
                    .retained_bytes
                    .fetch_sub(byte_count, Relaxed);
            }
            Resource::CursorBuffers => self.node.memory.add_cursor_bytes(-(byte_count as isize)),
            Resource::SpillSpace => drop(self.node.spilled_bytes.fetch_sub(byte_count, Relaxed)),
        }
    }
}

/// Some of a query's memory or spill space. Dropping it returns that. A failed call leaves it
/// unchanged.
#[derive(Debug)]
pub struct Reservation {
    account: Arc<Account>,
    byte_count: usize,
}

impl Reservation {
    pub(crate) fn new(account: Arc<Account>) -> Reservation {
        Reservation {
            account,
            byte_count: 0,
        }
    }

    /// Waits while other queries hold the memory, so the caller must hold no lock. It fails beyond
    /// the query's own limit, and if the fragment has to stop.
    pub fn grow(&mut self, added_bytes: usize) -> Result<()> {
        if added_bytes > 0 {
            self.account.reserve(added_bytes, true)?;
            self.byte_count += added_bytes;
        }
        Ok(())
    }

    /// Never waits. For a caller that can spill, or can do without the memory.
    pub fn try_grow(&mut self, added_bytes: usize) -> bool {
        let is_reserved = self.account.reserve(added_bytes, false) == Ok(true);
        if is_reserved {
            self.byte_count += added_bytes;
        }
        is_reserved
    }

    /// Raises the reservation to `byte_count` if it is smaller.
    pub fn grow_to(&mut self, byte_count: usize) -> Result<()> {
        self.grow(byte_count.saturating_sub(self.byte_count))
    }

    pub fn shrink(&mut self, removed_bytes: usize) {
        let removed_bytes = removed_bytes.min(self.byte_count);
        if removed_bytes > 0 {
            self.account.release(removed_bytes);
            self.byte_count -= removed_bytes;
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink(self.byte_count);
    }
}
