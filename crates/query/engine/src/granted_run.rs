//! Runs a fragment under a memory grant, so that it never blocks on its sink while it holds memory
//! that another query waits for.

use std::time::Duration;

use lakeshared_plan::{Plan, ScanError};
use lakeshared_scheduler::{ExecutionContext, run_blocking};
use lakeshared_types::catch_panic;
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::chunk_queue::ChunkQueue;
use crate::exchange::Part;
use crate::fragment::Mode;
use crate::{Fragment, FragmentOutput};

const RECALL_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A fragment runs this far ahead of its client, unless its grant is recalled.
const READ_AHEAD_BYTES: usize = 1 << 20;

type Sink<'a> = dyn FnMut(FragmentOutput) -> crate::Result<()> + 'a;

/// Calls `run`, which fetches the stored inputs of `fragment` and executes it with the context and
/// the sink that it receives. It waits while other queries hold the memory. `run` is called again if
/// its grant is revoked, and `sink` gets only the outputs of the last call.
pub fn run_with_grant<T: Send, E: From<ScanError> + Send>(
    fragment: &Fragment,
    context: &ExecutionContext,
    sink: &mut Sink<'_>,
    run: impl Fn(&ExecutionContext, &mut Sink<'_>) -> Result<T, E> + Sync,
) -> Result<T, E> {
    let input_bytes = fragment.count_input_bytes();
    let is_unbounded = fragment.max_inline_bytes == usize::MAX
        && (fragment.streams_rows() || fragment.mode == Mode::Copy);
    if !is_unbounded {
        let (value, outputs, _reservation) = context.run_with_grant(input_bytes, |context| {
            let (mut outputs, mut reservation) = (Vec::new(), context.create_reservation());
            let value = run(context, &mut |output| {
                reservation.grow(output.get_byte_size())?;
                outputs.push(output);
                Ok(())
            })?;
            Ok::<_, E>((value, outputs, reservation))
        })?;
        outputs.into_iter().try_for_each(sink)?;
        return Ok(value);
    }
    let stream_outputs =
        |send_output: &mut dyn FnMut(&ExecutionContext, _) -> crate::Result<()>| {
            context.run_with_grant(input_bytes, |context| {
                let mut is_pinned = false;
                run(context, &mut |output| {
                    if !is_pinned {
                        context.pin_grant(has_bounded_output(&fragment.plan))?;
                        is_pinned = true;
                    }
                    run_blocking(|| send_output(context, output))
                })
            })
        };
    if fragment.inputs.is_empty() {
        // A stream without join tables holds no granted memory while it calls its sink.
        return stream_outputs(&mut |_, output| sink(output));
    }
    let spool = &Spool::new(context);
    std::thread::scope(|scope| {
        let produce = || {
            let result = catch_panic(|| {
                stream_outputs(&mut |context, output| spool.push_output(context, output))
            });
            spool.close();
            result.map_err(ScanError::from)?
        };
        let builder = std::thread::Builder::new().name("scan-stream".to_owned());
        let producer = (builder.spawn_scoped(scope, produce))
            .map_err(|error| ScanError::Overloaded(format!("cannot start a thread: {error}")))?;
        let delivery = catch_panic(|| spool.deliver_outputs(sink));
        spool.close();
        let result = producer.join().expect("the producer catches panics");
        delivery.map_err(ScanError::from)??;
        result
    })
}

/// Tells whether `plan` returns at most the rows of its intermediate inputs.
fn has_bounded_output(plan: &Plan) -> bool {
    !matches!(
        plan,
        Plan::Scan(_) | Plan::HashJoin { .. } | Plan::Unnest { .. }
    ) && plan.list_inputs().into_iter().all(has_bounded_output)
}

/// Passes rows from the thread that holds a grant to the thread that can block on the client.
struct Spool<'a> {
    state: Mutex<SpoolState<'a>>,
    changed: Condvar,
}

struct SpoolState<'a> {
    queue: ChunkQueue<'a>,
    /// Set when either thread has ended.
    is_closed: bool,
}

impl<'a> Spool<'a> {
    fn new(context: &'a ExecutionContext) -> Spool<'a> {
        Spool {
            state: Mutex::new(SpoolState {
                queue: ChunkQueue::new(context),
                is_closed: false,
            }),
            changed: Condvar::new(),
        }
    }

    fn close(&self) {
        self.state.lock().is_closed = true;
        self.changed.notify_all();
    }

    fn push_output(&self, context: &ExecutionContext, output: FragmentOutput) -> crate::Result<()> {
        let mut state = self.state.lock();
        if state.queue.get_byte_count() >= READ_AHEAD_BYTES {
            // An empty queue frees its spill file.
            while state.queue.get_byte_count() > 0
                && !state.is_closed
                && !context.is_grant_recalled()
            {
                self.changed.wait_for(&mut state, RECALL_CHECK_INTERVAL);
            }
        }
        if state.is_closed {
            return Err(ScanError::Cancelled);
        }
        let has_spill_failed = state.queue.push_chunk(output.part.get_chunk()?).is_err();
        self.changed.notify_all();
        let is_spill_full =
            || context.is_grant_recalled() && context.get_node_resources().is_spill_space_scarce();
        if has_spill_failed || (state.queue.get_byte_count() >= READ_AHEAD_BYTES && is_spill_full())
        {
            context.block_with_grant(|| {
                let has_rows = |state: &mut SpoolState<'_>| {
                    state.queue.get_byte_count() > 0 && !state.is_closed
                };
                self.changed.wait_while(&mut state, has_rows);
            });
        }
        Ok(())
    }

    fn deliver_outputs(&self, sink: &mut Sink<'_>) -> crate::Result<()> {
        let mut state = self.state.lock();
        loop {
            let Some(chunk) = state.queue.pop_chunk()? else {
                if state.is_closed {
                    return Ok(());
                }
                self.changed.notify_all();
                self.changed.wait(&mut state);
                continue;
            };
            let output = FragmentOutput {
                grouping_index: 0,
                part: Part::from_chunk(chunk, 0),
            };
            MutexGuard::unlocked(&mut state, || sink(output))?;
        }
    }
}
