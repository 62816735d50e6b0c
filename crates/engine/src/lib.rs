//! Vectorized execution of pushdown plans with PostgreSQL's semantics. Its only I/O is spilling.
//!
//! The coordinating node calls [`execute_query`], which splits the plan into [`Fragment`]s and runs
//! them one after another through a [`FragmentRunner`]. Each node that holds shards calls
//! [`execute_fragment`] with a [`TableSource`] for them.
//!
//! Both functions block, and must be called from a thread outside the context's pool. They call
//! sinks, the source and the runner only on the calling thread, so those may block for any time.

mod aggregate;
mod batch;
mod chunk;
mod context;
mod coordinator;
mod error;
mod exchange;
mod expression;
mod fragment;
mod function;
mod join;
mod kernels;
mod keys;
mod numeric;
mod pipeline;
mod plan_compiler;
mod result_batch;
mod row_output;
mod scheduler;
mod source;
mod spill;
mod top_n;
mod value;
mod vector;
mod worker;

pub use chunk::Chunk;
pub use context::{ExecutionContext, NodeLimits, NodeResources};
pub use coordinator::{FragmentRunner, StageLimits, Task, TaskNode, execute_query};
pub use exchange::{
    ChunkAddress, ChunkExchange, DuplicateFilter, KeySummaries, OutputStore, StreamLog,
};
pub use fragment::{Fragment, FragmentOutput};
pub use scheduler::WorkerPool;
pub use source::{DeferredColumns, Morsel, TableSource};
pub use worker::execute_fragment;

pub type Result<T> = std::result::Result<T, lakeshared_plan::ScanError>;

// The test support files name this crate as the `ledger` example does.
#[cfg(test)]
extern crate self as lakeshared_engine;
#[cfg(test)]
mod tests;
