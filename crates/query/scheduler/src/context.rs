//! One query's access to the resources of a node.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use lakeshared_plan::{QueryTicket, ScanError};

use crate::grant::{Grant, GrantRequest};
use crate::reservation::{Account, Resource};
use crate::slice::{run_scheduled, yield_if_due};
use crate::usage::QueryUsage;
use crate::{NodeLimits, NodeResources, Reservation, Result, WorkerPool};

/// The priority, cancel flag and memory limit of one query. Clones share all three.
#[derive(Clone, Debug)]
pub struct ExecutionContext {
    pool: Arc<WorkerPool>,
    /// That of `pool` at the query's start. Operators rely on it staying the same.
    thread_count: usize,
    memory: Arc<Account>,
    /// What the query plans to stay within. It fails only beyond the limit of `memory`.
    target_memory_bytes: usize,
    uses_aggregate_cache: bool,
}

impl ExecutionContext {
    /// The query fails with `Cancelled` soon after `is_cancelled` is set, and with `Overloaded` if the
    /// hash tables and intermediate results that it cannot spill exceed `memory_limit_bytes`.
    pub fn new(
        pool: Arc<WorkerPool>,
        is_cancelled: Arc<AtomicBool>,
        memory_limit_bytes: usize,
    ) -> ExecutionContext {
        ExecutionContext {
            thread_count: pool.get_thread_count(),
            pool,
            memory: Arc::new(Account {
                resource: Resource::Retained,
                node: Arc::new(NodeResources::new(NodeLimits::default())),
                usage: QueryUsage::new(QueryTicket::default(), is_cancelled),
                memory_limit_bytes,
            }),
            target_memory_bytes: usize::MAX,
            uses_aggregate_cache: false,
        }
    }

    fn create_account(&self, resource: Resource) -> Account {
        Account {
            resource,
            node: self.memory.node.clone(),
            usage: self.memory.usage.clone(),
            memory_limit_bytes: self.memory.memory_limit_bytes,
        }
    }

    fn with_account(self, account: Account) -> ExecutionContext {
        ExecutionContext {
            memory: Arc::new(account),
            ..self
        }
    }

    /// Makes the query share `node` with the other queries of its pool.
    pub fn with_node_resources(mut self, node: Arc<NodeResources>) -> ExecutionContext {
        let mut account = self.create_account(Resource::Retained);
        account.memory_limit_bytes = account.memory_limit_bytes.min(node.memory.max_grant_bytes);
        self.target_memory_bytes = node.memory.estimate_obtainable_bytes();
        account.node = node;
        self.with_account(account)
    }

    /// Gives the query the role, limits, age and attained service of `ticket`.
    pub fn with_ticket(self, ticket: QueryTicket) -> ExecutionContext {
        let mut account = self.create_account(Resource::Retained);
        if let Some(limit_bytes) = ticket.origin.limits.max_memory_bytes {
            account.memory_limit_bytes = account.memory_limit_bytes.min(limit_bytes as usize);
        }
        account.usage = QueryUsage::new(ticket, account.usage.is_cancelled.clone());
        self.with_account(account)
    }

    /// Sets whether the query's coordinator reads and updates its aggregate cache.
    pub fn with_aggregate_cache(self, uses_aggregate_cache: bool) -> ExecutionContext {
        ExecutionContext {
            uses_aggregate_cache,
            ..self
        }
    }

    /// Returns the ticket for a fragment of this query on another node.
    pub fn get_ticket(&self) -> QueryTicket {
        let usage = self.get_usage();
        let mut origin = usage.origin.clone();
        origin.limits.max_cpu_time = usage.get_max_cpu_time();
        QueryTicket {
            origin,
            age: usage.arrival_time.elapsed(),
            cpu_time: usage.get_cpu_time(),
            expected_cpu_time: usage.get_expected_time(),
        }
    }

    /// Calls `run` for optional work, which fails with `Overloaded` once it has used `budget` on all
    /// nodes. The time of failed work does not count against the role's limit.
    pub fn run_with_cpu_budget<T>(
        &self,
        budget: Duration,
        run: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        self.get_usage().run_with_cpu_budget(budget, run)
    }

    /// Makes this the context of a query's coordinator. `expected_cpu_time` is what similar queries
    /// have used on all nodes.
    pub fn start_coordination(&self, expected_cpu_time: Duration) {
        self.get_usage()
            .is_coordinator
            .store(true, Ordering::Relaxed);
        self.get_usage().set_expected_time(expected_cpu_time);
    }

    /// Returns the CPU time that was used through this context and its clones.
    pub fn get_local_cpu_time(&self) -> Duration {
        self.get_usage().get_local_time()
    }

    /// Adds the CPU time of a fragment that ran under another context.
    pub fn add_remote_cpu_time(&self, cpu_time: Duration) {
        self.get_usage().add_remote_time(cpu_time);
    }

    pub fn get_pool(&self) -> &WorkerPool {
        &self.pool
    }

    pub fn get_thread_count(&self) -> usize {
        self.thread_count
    }

    pub fn uses_aggregate_cache(&self) -> bool {
        self.uses_aggregate_cache
    }

    pub fn get_node_resources(&self) -> &NodeResources {
        &self.memory.node
    }

    pub(crate) fn get_usage(&self) -> &Arc<QueryUsage> {
        &self.memory.usage
    }

    /// Calls `compute` on this thread, which meanwhile counts as one of the query's workers.
    pub fn run_scheduled<T>(&self, compute: impl FnOnce() -> T) -> T {
        run_scheduled(&self.pool.0, self.get_usage(), compute)
    }

    /// The preemption point: sleeps while other queries have priority, so the caller should hold no
    /// lock. Fails if the query is cancelled, is past its CPU limit, or has lost its memory grant.
    pub fn check_cancellation(&self) -> Result<()> {
        yield_if_due();
        self.get_usage().check_interrupts()?;
        self.memory
            .get_grant()
            .map_or(Ok(()), Grant::check_revocation)
    }

    /// Calls `run` with a context whose reservations belong to one memory grant of at least
    /// `min_bytes`. If `run` fails because the grant was revoked, it is called again.
    pub fn run_with_grant<T, E: From<ScanError>>(
        &self,
        min_bytes: usize,
        mut run: impl FnMut(&ExecutionContext) -> std::result::Result<T, E>,
    ) -> std::result::Result<T, E> {
        let mut request = GrantRequest {
            min_bytes: min_bytes.min(self.get_memory_limit_bytes()),
            can_use_reserve: true,
            core_count: self.get_thread_count(),
        };
        loop {
            let grant = Grant::open(
                &self.memory.node.memory,
                &self.pool,
                self.get_usage(),
                request,
            );
            let context =
                (self.clone()).with_account(self.create_account(Resource::Granted(grant)));
            let grant = context.memory.get_grant().expect("it was set above");
            let _guard = scopeguard::guard_on_unwind((), |()| _ = grant.close());
            let result = grant
                .reserve(0, true)
                .map_err(E::from)
                .and_then(|_| run(&context));
            match grant.close() {
                Some(next_request) if result.is_err() => request = next_request,
                _ => return result,
            }
            self.get_usage().shortage.lock().restart_count += 1;
            self.memory
                .node
                .restart_count
                .fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Prevents revocation of the context's grant. A fragment calls this before an effect that it
    /// cannot repeat. From then on it must not block while [`Self::is_grant_recalled`] is true,
    /// except in [`Self::block_with_grant`].
    /// With `has_bounded_output`, cursor buffers can recall it too.
    pub fn pin_grant(&self, has_bounded_output: bool) -> Result<()> {
        (self.memory.get_grant()).map_or(Ok(()), |grant| grant.pin(has_bounded_output))
    }

    /// Tells whether another query waits for the memory of the context's pinned grant.
    pub fn is_grant_recalled(&self) -> bool {
        self.memory.get_grant().is_some_and(Grant::is_recalled)
    }

    /// Calls `wait_for_client` for a pinned fragment that cannot spill its rows. Meanwhile, a query
    /// that needs the memory of its grant fails with a memory limit error instead of waiting.
    pub fn block_with_grant(&self, wait_for_client: impl FnOnce()) {
        let set_blocked = |is_blocked| {
            self.memory
                .get_grant()
                .map(|grant| grant.set_blocked(is_blocked))
        };
        set_blocked(true);
        wait_for_client();
        set_blocked(false);
    }

    /// Returns an empty part of the query's memory, for use until the fragment ends.
    pub fn create_reservation(&self) -> Reservation {
        Reservation::new(self.memory.clone())
    }

    /// Returns an empty part of the query's memory, for rows that outlive their fragment.
    pub fn create_retained_reservation(&self) -> Reservation {
        Reservation::new(Arc::new(self.create_account(Resource::Retained)))
    }

    /// Returns an empty reservation for memory that a client can hold for any time, and that cannot
    /// spill. Later queries plan with that much less.
    pub fn create_cursor_reservation(&self) -> Reservation {
        Reservation::new(Arc::new(self.create_account(Resource::CursorBuffers)))
    }

    /// Returns the memory on each node beyond which the query should partition or spill.
    pub fn get_memory_limit_bytes(&self) -> usize {
        self.memory.memory_limit_bytes.min(self.target_memory_bytes)
    }

    /// Returns the memory that the query has reserved.
    pub fn get_reserved_bytes(&self) -> usize {
        self.get_usage().memory_bytes.load(Ordering::Relaxed)
    }

    /// Returns the memory that the query can still reserve within that limit.
    pub fn get_available_bytes(&self) -> usize {
        let reserved_bytes = self.get_reserved_bytes();
        let granted_bytes =
            reserved_bytes.saturating_sub(self.get_usage().retained_bytes.load(Ordering::Relaxed));
        (self
            .memory
            .memory_limit_bytes
            .saturating_sub(reserved_bytes))
        .min(self.target_memory_bytes.saturating_sub(granted_bytes))
    }

    /// Returns the directory for spill files, and an empty part of the node's spill space.
    pub fn get_spill_space(&self) -> Option<(&Path, Reservation)> {
        let directory = self.memory.node.limits.spill_directory.as_deref()?;
        let account = Arc::new(self.create_account(Resource::SpillSpace));
        Some((directory, Reservation::new(account)))
    }
}
