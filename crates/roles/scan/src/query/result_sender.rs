//! Limits the results that can wait for their clients, as those of open cursors do.

use lakeshared_engine::ExecutionContext;
use lakeshared_plan::{MEMORY_LIMIT_REASON, QueryId, ResultBatch, ScanError};

use super::QueryServer;

/// The measured size of the thread stacks, current chunk, batch and frame of a result with several batches.
pub const CURSOR_BUFFER_BYTES: usize = 1 << 20;
/// The cursor memory beyond this part of its limit is kept for the backends
const SHARED_CURSOR_FRACTION: f64 = 0.875;
/// that have at most this many queries on the node.
const MAX_RESERVE_QUERY_COUNT: usize = 4;

type Result<T> = std::result::Result<T, ScanError>;

impl QueryServer {
    /// Calls `execute`, and passes its batches to `send_batch`. Without free cursor memory, a result
    /// of several batches fails before its first batch, so that it can take the row path. The error is no
    /// refusal, because the same query can succeed earlier or later in its statement.
    pub(super) fn send_result<T>(
        &self,
        id: &QueryId,
        context: &ExecutionContext,
        mut send_batch: impl FnMut(ResultBatch) -> Result<()>,
        execute: impl FnOnce(&mut dyn FnMut(ResultBatch) -> Result<()>) -> Result<T>,
    ) -> Result<T> {
        let mut buffers = context.create_cursor_reservation();
        let (mut is_admitted, mut is_rejected, mut withheld_batch) = (false, false, None);
        let result = execute(&mut |batch| {
            if withheld_batch.is_some() {
                // After the error of a memory limit, the engine could try another plan.
                is_rejected = true;
                return Err(ScanError::Cancelled);
            }
            if !is_admitted {
                buffers.grow(CURSOR_BUFFER_BYTES)?;
                if self.is_cursor_limit_exceeded(id) {
                    buffers.shrink(CURSOR_BUFFER_BYTES);
                    withheld_batch = Some(batch);
                    return Ok(());
                }
                is_admitted = true;
            }
            send_batch(batch)
        });
        if is_rejected {
            return Err(ScanError::Overloaded(format!(
                "{MEMORY_LIMIT_REASON}, because open cursors use their part of \
                 scan.total_query_memory_mib on a scan node"
            )));
        }
        // The rows before an error of the query are part of its result.
        if let (Some(batch), Ok(_) | Err(ScanError::Sql { .. })) = (withheld_batch, &result) {
            send_batch(batch)?;
        }
        result
    }

    fn is_cursor_limit_exceeded(&self, id: &QueryId) -> bool {
        let fraction = self.query_resources.get_cursor_memory_fraction();
        fraction > 1.0
            || (fraction > SHARED_CURSOR_FRACTION
                && self.admission.count_backend_queries(id) > MAX_RESERVE_QUERY_COUNT)
    }
}
