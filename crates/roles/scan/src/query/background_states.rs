//! Computes the states of the aggregate cache for which no query should wait.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use lakeshared_engine::{ExecutionContext, StateRequest, coordinate_query};
use lakeshared_plan::{
    CacheUse, Query, QueryId, QueryOrigin, QueryTicket, RoleLimits, ScanQueryState, ScanQueryStatus,
};
use lakeshared_types::{Lsn, Oid, RelationId, catch_panic};
use parking_lot::Mutex;

use super::QueryServer;
use super::admission::list_relations;
use super::cluster::QueryCluster;
use super::local::QueryControl;

const MAX_COMPUTATION_COUNT: usize = 2;
/// The weight of all computations on busy cores, where a role has 100 by default.
const COMPUTATION_SHARE: u32 = 20;
/// Well below the lifetime of a snapshot hold. It also bounds how long a run outlasts its table.
const HOLD_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

struct BackgroundRun {
    query: Query,
    /// That of the query that started the run. The run does not use its share.
    role: Oid,
    relations: Vec<RelationId>,
    context: ExecutionContext,
    is_cancelled: Arc<AtomicBool>,
}

#[derive(Default)]
pub struct BackgroundRuns {
    /// By `scan_number`.
    runs: Mutex<BTreeMap<u64, Arc<BackgroundRun>>>,
    next_number: AtomicU64,
}

impl BackgroundRuns {
    pub fn list_runs(&self) -> Vec<ScanQueryStatus> {
        let describe_run = |run: &Arc<BackgroundRun>| {
            let ticket = run.context.get_ticket();
            ScanQueryStatus {
                state: ScanQueryState::Running,
                age: ticket.age,
                lsn: run.query.lsn,
                relations: run.relations.clone(),
                origin: QueryOrigin {
                    role: run.role,
                    ..ticket.origin
                },
                text: run.query.text.clone(),
                cpu_time: ticket.cpu_time,
                memory_bytes: run.context.get_reserved_bytes() as u64,
            }
        };
        self.runs.lock().values().map(describe_run).collect()
    }

    /// Returns the number of runs.
    pub fn cancel_runs(&self) -> u64 {
        let runs = self.runs.lock();
        for run in runs.values() {
            run.is_cancelled.store(true, Ordering::Relaxed);
        }
        runs.len() as u64
    }
}

impl QueryServer {
    /// Starts to compute the state at `lsn`, the snapshot of a running query whose statement is
    /// `text`. Returns false if `MAX_COMPUTATION_COUNT` computations are in progress.
    pub(super) fn start_state_computation(
        self: &Arc<Self>,
        origin: &QueryOrigin,
        text: &str,
        lsn: Lsn,
        request: StateRequest,
    ) -> bool {
        let mut runs = self.background_runs.runs.lock();
        if runs.len() == MAX_COMPUTATION_COUNT {
            return false;
        }
        let scan_number = (self.background_runs.next_number).fetch_add(1, Ordering::Relaxed);
        let role = origin.role;
        let origin = QueryOrigin {
            id: QueryId {
                server: format!("{} (aggregate cache)", self.node.name),
                backend_pid: 0,
                scan_number,
            },
            limits: RoleLimits {
                share: COMPUTATION_SHARE,
                max_cpu_time: Some(request.max_cpu_time),
                ..origin.limits
            },
            ..QueryOrigin::default()
        };
        let ticket = QueryTicket {
            origin: origin.clone(),
            ..QueryTicket::default()
        };
        let is_cancelled = Arc::new(AtomicBool::new(false));
        let run = Arc::new(BackgroundRun {
            query: Query {
                origin,
                plan: request.plan.clone(),
                text: text.to_owned(),
                lsn,
                cache_use: CacheUse::from_plan(&request.plan, request.has_hidden_rows),
            },
            role,
            relations: list_relations(&request.plan),
            context: (self.create_context(ticket, is_cancelled.clone())).with_aggregate_cache(true),
            is_cancelled,
        });
        runs.insert(scan_number, run.clone());
        drop(runs);
        // The snapshot can end with the query.
        self.hold_lsns(&run, vec![lsn]);
        (self.session_runtime).spawn(self.clone().supervise_run(run, request));
        true
    }

    fn hold_lsns(&self, run: &BackgroundRun, lsns: Vec<Lsn>) {
        let holder = format!("{:?}", run.query.origin.id);
        self.shards.resources.holds.renew_hold(holder, lsns);
    }

    async fn supervise_run(self: Arc<Self>, run: Arc<BackgroundRun>, request: StateRequest) {
        let (server, computed_run) = (self.clone(), run.clone());
        let mut computation = tokio::task::spawn_blocking(move || {
            server.compute_state(&computed_run, Arc::new(request))
        });
        while (tokio::time::timeout(HOLD_RENEWAL_INTERVAL, &mut computation).await).is_err() {
            self.hold_lsns(&run, vec![run.query.lsn]);
            let (server, run) = (self.clone(), run.clone());
            // It waits for the lock of a shard.
            tokio::task::spawn_blocking(move || server.cancel_run_of_dropped_table(&run));
        }
        self.hold_lsns(&run, Vec::new());
        (self.background_runs.runs.lock()).remove(&run.query.origin.id.scan_number);
    }

    /// Unlike a query, a run holds no lock that `DROP TABLE`, `TRUNCATE` or a rewrite waits for.
    fn cancel_run_of_dropped_table(&self, run: &BackgroundRun) {
        let shards = self.shards.list_shards();
        let is_dropped = |&id: &RelationId| {
            let mut results = shards
                .iter()
                .map(|shard| shard.is_table_dropped(id, run.query.lsn));
            !shards.is_empty() && results.all(|is_dropped| is_dropped)
        };
        if run.relations.iter().any(is_dropped) {
            run.is_cancelled.store(true, Ordering::Relaxed);
        }
    }

    fn compute_state(self: &Arc<Self>, run: &BackgroundRun, request: Arc<StateRequest>) {
        let (query, context) = (&run.query, &run.context);
        context.start_coordination(request.expected_cpu_time);
        let control = QueryControl {
            context,
            is_cancelled: &run.is_cancelled,
        };
        let mut cluster = QueryCluster::new(self, query, &query.plan, control);
        cluster.state_request = Some(request);
        let result =
            catch_panic(|| coordinate_query(&query.plan, &mut cluster, context, &mut |_| Ok(())));
        // The message of an error can contain a value of the table.
        let (has_succeeded, cpu_time) =
            (matches!(result, Ok(Ok(_))), context.get_ticket().cpu_time);
        tracing::debug!(
            has_succeeded,
            ?cpu_time,
            "ended the computation of a cached state"
        );
    }
}
