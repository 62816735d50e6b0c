//! Shares the cores, memory and spill space of one node among its queries.
//!
//! An operator has two duties. It calls [`ExecutionContext::check_cancellation`] about every 100 µs,
//! which is also where it is preempted, and it calls [`Reservation::grow`] before it allocates.

mod concurrency;
mod context;
mod grant;
mod job;
mod kernel;
mod load;
mod node;
mod pool;
mod reservation;
mod run_queue;
mod slice;
#[cfg(test)]
mod tests;
mod usage;

pub use context::ExecutionContext;
pub use job::{
    OutputWorker, OverflowSink, Worker, map_items, run_output_workers, run_workers, stream_items,
};
pub use kernel::{ThreadClass, set_thread_class};
pub use load::PoolLoad;
pub use node::{NodeLimits, NodeResources};
pub use pool::WorkerPool;
pub use reservation::{Reservation, is_memory_limit_error};
pub use slice::{
    YieldCounter, charge_current_query, check_current_query, run_blocking, yield_if_due,
};

pub type Result<T> = std::result::Result<T, lakeshared_plan::ScanError>;
