//! Limits the results that can wait for their clients, as those of open cursors do.

use std::sync::atomic::Ordering::Relaxed;

use lakeshared_engine::{ExecutionContext, Fragment, FragmentOutput};
use lakeshared_plan::{MEMORY_LIMIT_REASON, QueryId, ResultBatch, ScanError};

use lakeshared_scheduler::Reservation;

use super::QueryServer;
use super::calls::MAX_STREAM_EVENT_BYTES;
use super::local::OutputSink;

/// The measured size of the thread stacks, current chunk, batch and frame of a result with several batches.
pub const CURSOR_BUFFER_BYTES: usize = 1 << 20;
/// The cursor memory beyond this part of its limit is kept for the backends
const SHARED_CURSOR_FRACTION: f64 = 0.875;
/// that have at most this many queries on the node.
const MAX_RESERVE_QUERY_COUNT: usize = 4;

/// Another node's use is known only from polls, so one backend's cursors can take it beyond its
/// limit. The reserve of the other backends ends here instead.
const MAX_PEER_CURSOR_FRACTION: f64 = 1.5;
/// A node with fewer streams limits no other coordinator, however many cursors it has itself.
const MIN_REPORTED_STREAM_COUNT: usize = 16;

type Result<T> = std::result::Result<T, ScanError>;

/// The cursor memory of one end of a call. A row stream needs it once it is long enough to stall.
pub struct StreamBuffers {
    reservation: Reservation,
    /// It is `None` after the reservation, and if the call is no row stream.
    byte_count: Option<usize>,
}

impl StreamBuffers {
    pub fn new(fragment: Option<&Fragment>, context: &ExecutionContext) -> StreamBuffers {
        StreamBuffers {
            reservation: context.create_cursor_reservation(),
            byte_count: fragment.is_some_and(Fragment::streams_rows).then_some(0),
        }
    }

    /// Returns whether this call has reserved the memory. It can exceed the limit, since rows may have been sent.
    pub fn count_output(&mut self, output: &FragmentOutput) -> bool {
        self.byte_count = (self.byte_count).map(|count| count + output.get_byte_size());
        let is_long = |count: &mut usize| *count >= MAX_STREAM_EVENT_BYTES;
        self.byte_count.take_if(is_long).is_some()
            && self.reservation.grow(CURSOR_BUFFER_BYTES).is_ok()
    }
}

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

    /// Calls `execute`, and passes the outputs of `fragment` to `sink`, which sends them to a coordinator.
    pub(super) fn send_outputs<T>(
        &self,
        fragment: &Fragment,
        context: &ExecutionContext,
        sink: &mut OutputSink<'_>,
        execute: impl FnOnce(&mut OutputSink<'_>) -> T,
    ) -> T {
        let (mut buffers, mut registration) = (StreamBuffers::new(Some(fragment), context), None);
        execute(&mut |output| {
            if buffers.count_output(&output) {
                self.stream_count.fetch_add(1, Relaxed);
                registration = Some(scopeguard::guard(&self.stream_count, |count| {
                    count.fetch_sub(1, Relaxed);
                }));
            }
            sink(output)
        })
    }

    /// Returns the part of this node's cursor memory that other coordinators must consider used.
    pub(super) fn get_reported_cursor_fraction(&self) -> f64 {
        match self.stream_count.load(Relaxed) < MIN_REPORTED_STREAM_COUNT {
            true => 0.0,
            false => self.query_resources.get_cursor_memory_fraction(),
        }
    }

    /// Any other node can get a stream of the result, also after its first batch.
    pub(super) fn is_cursor_limit_exceeded(&self, id: &QueryId) -> bool {
        exceeds_cursor_limit(
            self.query_resources.get_cursor_memory_fraction(),
            self.peers.get_max_cursor_fraction(),
            || self.admission.count_backend_queries(id),
        )
    }
}

fn exceeds_cursor_limit(
    own_fraction: f64,
    peer_fraction: f64,
    count_backend_queries: impl FnOnce() -> usize,
) -> bool {
    own_fraction > 1.0
        || peer_fraction > MAX_PEER_CURSOR_FRACTION
        || (own_fraction.max(peer_fraction) > SHARED_CURSOR_FRACTION
            && count_backend_queries() > MAX_RESERVE_QUERY_COUNT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overshoot_on_a_peer_leaves_the_reserve_to_other_backends() {
        assert!(exceeds_cursor_limit(0.5, 1.3, || 100));
        assert!(!exceeds_cursor_limit(0.5, 1.3, || 1));
        assert!(exceeds_cursor_limit(0.5, 1.6, || 1));
        assert!(exceeds_cursor_limit(1.1, 0.0, || 1));
    }
}
