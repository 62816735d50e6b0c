//! Vectorized execution of pushdown plans with PostgreSQL's semantics. Its only I/O is spilling.
//!
//! The coordinating node calls [`coordinate_query`], which splits the plan into [`Fragment`]s and
//! runs them one after another on a [`Cluster`]. Each node that holds shards calls
//! [`execute_fragment`] with a [`TableSource`] for them.
//!
//! Both functions block, and must be called from a thread outside the context's pool. They call
//! sinks, the source and the runner only on the calling thread, so those may block for any time.

mod aggregate;
mod chunk;
mod chunk_queue;
mod coordinator;
mod exchange;
mod expanded_columns;
mod fragment;
mod granted_run;
mod integer_set;
mod join;
mod keys;
mod pipeline;
mod plan_compiler;
mod result_batch;
mod row_difference;
mod row_identity;
mod row_output;
mod source;
mod spill;
mod ties;
mod top_n;
mod unnest;
mod window;
mod worker;

pub use chunk::Chunk;
pub use coordinator::cache::{
    AggregateCache, CachePolicy, CachePurpose, QueryCache, StateRequest, create_sign_column,
};
pub use coordinator::dispatch::{
    CallError, CallEvent, CallResult, Cluster, Strategy, Topology, Work, coordinate_query,
};
pub use coordinator::{FragmentRunner, StageLimits, Task, TaskNode, execute_query};
pub use exchange::{
    ChunkAddress, ChunkExchange, DuplicateFilter, KeySummaries, OutputStore, StreamLog,
};
pub use fragment::{Fragment, FragmentOutput};
pub use granted_run::run_with_grant;
pub use lakeshared_expression::function::visit_array_elements;
pub use lakeshared_scheduler::{ExecutionContext, NodeLimits, NodeResources, PoolLoad, WorkerPool};
pub use row_difference::{concatenate_chunks, remove_common_rows};
pub use row_identity::break_ties_by_identity;
pub use source::{DeferredColumns, Morsel, TableSource};
pub use worker::execute_fragment;

pub type Result<T> = std::result::Result<T, lakeshared_plan::ScanError>;

// The test support files name this crate as the `ledger` example does.
#[cfg(test)]
extern crate self as lakeshared_engine;
#[cfg(test)]
mod tests;
