//! The aggregate cache: a repeated aggregation costs only the changes since its last run.
//!
//! A *state* holds the groups of a *definition* at one LSN. A query advances it to its own LSN by
//! aggregating the added and the removed rows, and then computes its result from it. Both steps are
//! ordinary plans. A state refers to no segment or node, so it survives compaction, eviction and
//! changes of placement. Whenever a step fails, the query scans as it would without the cache.

mod admission;
mod computation;
mod definition;
mod delta;
mod extremes;
mod history;
mod key_selection;
mod layout;
mod lifting;
mod lookup;
mod matching;
mod numeric_bounds;
mod partition_states;
mod reading;
mod shared_targets;
mod signs;
mod state;
mod store;
mod time_bounds;
mod variations;

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use lakeshared_plan::{CacheOutcome, ScanError};
use lakeshared_types::Lsn;

pub use self::admission::StateRequest;
pub use self::signs::create_sign_column;
pub use self::store::{AggregateCache, CachePolicy};

/// One query's access to its coordinator's cache.
pub struct QueryCache {
    cache: Arc<AggregateCache>,
    lsn: Lsn,
    outcomes: RefCell<Vec<CacheOutcome>>,
    has_run_plans: Cell<bool>,
    purpose: CachePurpose,
    has_hidden_rows: bool,
}

pub enum CachePurpose {
    /// Answers a client. The function starts a run for the request in the background, or returns false.
    Query(Box<dyn Fn(StateRequest) -> bool>),
    /// Computes the state. The run's plan is that of the request.
    Computation(Arc<StateRequest>),
}

impl QueryCache {
    /// The query must see exactly the transactions that committed at or below `lsn`.
    pub fn new(cache: Arc<AggregateCache>, lsn: Lsn, purpose: CachePurpose) -> QueryCache {
        let outcomes = RefCell::default();
        QueryCache {
            cache,
            lsn,
            outcomes,
            has_run_plans: Cell::new(false),
            purpose,
            has_hidden_rows: false,
        }
    }

    /// Sets whether some of the plan's filters and joins hide rows from the role. No expression above
    /// them may then see a row that they reject, so a state keeps all operators in their order.
    #[must_use]
    pub fn with_hidden_rows(self, has_hidden_rows: bool) -> QueryCache {
        QueryCache {
            has_hidden_rows,
            ..self
        }
    }

    /// Tells whether the query has used memory for the cache, which it holds until its run ends.
    pub fn has_run_plans(&self) -> bool {
        self.has_run_plans.get()
    }

    /// Returns what happened to each aggregation of tables.
    pub fn into_outcomes(self) -> Vec<CacheOutcome> {
        self.outcomes.into_inner()
    }
}

fn create_refusal(reason: &str) -> ScanError {
    ScanError::Refused(reason.to_owned())
}
