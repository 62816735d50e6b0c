//! Computes the states of the aggregate cache for which no query should wait.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use lakeshared_engine::{StateRequest, coordinate_query};
use lakeshared_plan::{CacheUse, Query, QueryId, QueryOrigin, QueryTicket, RoleLimits};
use lakeshared_types::{Lsn, catch_panic};

use super::QueryServer;
use super::cluster::QueryCluster;
use super::local::QueryControl;

pub const MAX_COMPUTATION_COUNT: usize = 2;
/// The weight of all computations on busy cores, where a role has 100 by default.
const COMPUTATION_SHARE: u32 = 20;
/// Well below the lifetime of a snapshot hold.
const HOLD_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

impl QueryServer {
    /// Starts to compute the state at `lsn`, the snapshot of a running query. Returns false if
    /// `MAX_COMPUTATION_COUNT` computations are in progress.
    pub(super) fn start_state_computation(
        self: &Arc<Self>,
        origin: &QueryOrigin,
        lsn: Lsn,
        request: StateRequest,
    ) -> bool {
        let Ok(permit) = self.computation_permits.clone().try_acquire_owned() else {
            return false;
        };
        let QueryOrigin { id, limits, .. } = origin;
        let origin = QueryOrigin {
            id: QueryId {
                server: format!("{} (aggregate cache)", id.server),
                ..id.clone()
            },
            limits: RoleLimits {
                share: COMPUTATION_SHARE,
                max_cpu_time: Some(request.max_cpu_time),
                ..*limits
            },
            ..QueryOrigin::default()
        };
        let (server, holder) = (self.clone(), format!("{:?}", origin.id));
        // The snapshot can end with the query.
        let hold_lsns = move |lsns| {
            server
                .shards
                .resources
                .holds
                .renew_hold(holder.clone(), lsns)
        };
        hold_lsns(vec![lsn]);
        let query = Query {
            origin,
            plan: request.plan.clone(),
            text: String::new(),
            lsn,
            cache_use: CacheUse::from_plan(&request.plan, request.has_hidden_rows),
        };
        let server = self.clone();
        let mut computation = (self.session_runtime)
            .spawn_blocking(move || server.compute_state(&query, Arc::new(request)));
        self.session_runtime.spawn(async move {
            while tokio::time::timeout(HOLD_RENEWAL_INTERVAL, &mut computation)
                .await
                .is_err()
            {
                hold_lsns(vec![lsn]);
            }
            hold_lsns(Vec::new());
            drop(permit);
        });
        true
    }

    fn compute_state(self: &Arc<Self>, query: &Query, request: Arc<StateRequest>) {
        let ticket = QueryTicket {
            origin: query.origin.clone(),
            ..QueryTicket::default()
        };
        let is_cancelled = &Arc::new(AtomicBool::new(false));
        let context =
            &(self.create_context(ticket, is_cancelled.clone())).with_aggregate_cache(true);
        context.start_coordination(request.expected_cpu_time);
        let control = QueryControl {
            context,
            is_cancelled,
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
