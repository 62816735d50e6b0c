//! Tests with real threads. A scheduling fault shows as a hang, not as a slow run.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Barrier};
use std::time::{Duration, Instant};

use lakeshared_plan::{QueryTicket, ScanError};

use crate::*;

const MIB: usize = 1 << 20;
/// Leaves 48 MiB for large grants, and 8 MiB for those of up to 2 MiB.
const NODE_MEMORY_BYTES: usize = 64 * MIB;
const LARGE_ROW_COUNT: usize = 1 << 20;

struct TestNode {
    pool: Arc<WorkerPool>,
    resources: Arc<NodeResources>,
    /// Cancels every query.
    is_cancelled: Arc<AtomicBool>,
}

impl TestNode {
    fn start(core_count: usize) -> TestNode {
        TestNode {
            pool: Arc::new(WorkerPool::start(core_count).unwrap()),
            resources: Arc::new(NodeResources::new(NodeLimits {
                memory_limit_bytes: NODE_MEMORY_BYTES,
                ..NodeLimits::default()
            })),
            is_cancelled: Arc::default(),
        }
    }

    fn create_context(&self, role: u32) -> ExecutionContext {
        let mut ticket = QueryTicket::default();
        ticket.origin.role = role;
        ExecutionContext::new(self.pool.clone(), self.is_cancelled.clone(), usize::MAX)
            .with_node_resources(self.resources.clone())
            .with_ticket(ticket)
    }

    /// Holds `byte_count` until the query is cancelled.
    fn hold_memory(&self, role: u32, byte_count: usize) -> Result<()> {
        let context = self.create_context(role);
        context.add_remote_cpu_time(Duration::from_secs(1));
        context.run_with_grant(0, |context| {
            let mut reservation = context.create_reservation();
            reservation.grow(byte_count)?;
            loop {
                context.check_cancellation()?;
                std::thread::sleep(Duration::from_millis(1));
            }
        })
    }

    fn reserve_once(&self, role: u32, byte_count: usize) -> Result<()> {
        (self.create_context(role))
            .run_with_grant(0, |context| context.create_reservation().grow(byte_count))
    }

    fn wait_for_waiters(&self, expected_count: usize) {
        wait_until(|| {
            let fragments = self.resources.list_fragments().into_iter();
            fragments
                .filter(|fragment| fragment.is_waiting_for_memory)
                .count()
                >= expected_count
        });
    }
}

fn wait_until(is_true: impl Fn() -> bool) {
    let start_time = Instant::now();
    while !is_true() {
        assert!(start_time.elapsed() < Duration::from_secs(60), "timeout");
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn spin_until_stopped(context: &ExecutionContext) -> Result<()> {
    loop {
        context.check_cancellation()?;
    }
}

#[test]
fn items_that_never_end_are_preempted_and_cancelled() {
    let (node, started_count) = (TestNode::start(2), AtomicUsize::new(0));
    std::thread::scope(|scope| {
        let run_forever = || {
            let context = node.create_context(1);
            map_items(&context, 2, LARGE_ROW_COUNT, |_| {
                started_count.fetch_add(1, Relaxed);
                spin_until_stopped(&context)
            })
        };
        let runaways: Vec<_> = (0..10).map(|_| scope.spawn(run_forever)).collect();
        wait_until(|| started_count.load(Relaxed) >= 10);
        let result = map_items(&node.create_context(1), 3, LARGE_ROW_COUNT, Ok);
        node.is_cancelled.store(true, Relaxed);
        assert_eq!(result, Ok(vec![0, 1, 2]));
        for runaway in runaways {
            assert_eq!(runaway.join().unwrap(), Err(ScanError::Cancelled));
        }
    });
}

#[test]
fn blocked_workers_lose_their_slots() {
    let (node, barrier) = (TestNode::start(1), Barrier::new(4));
    std::thread::scope(|scope| {
        for _ in 0..4 {
            let wait = |_| Ok(barrier.wait());
            let context = node.create_context(1);
            scope.spawn(move || map_items(&context, 1, LARGE_ROW_COUNT, wait).unwrap());
        }
    });
}

#[test]
fn panic_in_a_worker_fails_only_its_query_and_frees_its_memory() {
    let node = TestNode::start(1);
    let result = node.create_context(1).run_with_grant(MIB, |context| {
        map_items(context, 4, LARGE_ROW_COUNT, |index| Ok([0][index]))
    });
    assert!(
        matches!(result, Err(ScanError::Internal(message)) if message.contains("out of bounds"))
    );
    assert_eq!(node.resources.get_reserved_bytes(), 0);
    assert_eq!(
        map_items(&node.create_context(1), 1, LARGE_ROW_COUNT, Ok),
        Ok(vec![0])
    );
}

#[test]
fn cpu_limit_counts_serial_work_and_other_nodes() {
    let mut ticket = QueryTicket::default();
    ticket.origin.limits.max_cpu_time = Some(Duration::from_secs(3600));
    ticket.cpu_time = Duration::from_secs(3600) - Duration::from_millis(20);
    let context = TestNode::start(1).create_context(1).with_ticket(ticket);
    let result = context.run_scheduled(|| spin_until_stopped(&context));
    assert!(matches!(result, Err(ScanError::Overloaded(_))));
    assert!(context.get_local_cpu_time() >= Duration::from_millis(20));
}

#[test]
fn growing_grants_all_finish_within_the_limit() {
    let (node, held_bytes) = (&TestNode::start(4), &AtomicUsize::new(0));
    let grow_in_steps = |context: &ExecutionContext, step_count: usize| {
        let mut reservation = context.create_reservation();
        let mut steps = Vec::new();
        for _ in 0..step_count {
            reservation.grow(MIB / 2)?;
            assert!(held_bytes.fetch_add(MIB / 2, Relaxed) < 56 * MIB);
            steps.push(scopeguard::guard((), |()| {
                _ = held_bytes.fetch_sub(MIB / 2, Relaxed)
            }));
            std::thread::yield_now();
        }
        Ok((steps, reservation))
    };
    std::thread::scope(|scope| {
        for index in 0..60 {
            let (context, step_count) =
                (node.create_context(index % 3), 1 + index as usize * 7 % 24);
            scope.spawn(move || {
                let run = |context: &_| {
                    map_items(context, 4, LARGE_ROW_COUNT, |_| {
                        grow_in_steps(context, step_count)
                    })
                    .map(drop)
                };
                (0..3).for_each(|_| context.run_with_grant(0, run).unwrap());
            });
        }
    });
    assert_eq!(node.resources.get_reserved_bytes(), 0);
}

#[test]
fn small_grants_and_other_roles_do_not_wait_for_a_role_that_fills_the_memory() {
    for (holder_bytes, waiter_count) in [(16 * MIB, 37), (2 * MIB, 1)] {
        let node = TestNode::start(1);
        std::thread::scope(|scope| {
            (0..40).for_each(|_| drop(scope.spawn(|| node.hold_memory(1, holder_bytes))));
            node.wait_for_waiters(waiter_count);
            let results = [node.reserve_once(1, MIB), node.reserve_once(2, 24 * MIB)];
            node.is_cancelled.store(true, Relaxed);
            assert_eq!(results, [Ok(()), Ok(())]);
        });
        assert_eq!(node.resources.get_reserved_bytes(), 0);
    }
}

#[test]
fn pinned_grant_is_recalled_by_a_younger_query_and_does_not_restart() {
    let node = TestNode::start(1);
    std::thread::scope(|scope| {
        let result = node.create_context(1).run_with_grant(40 * MIB, |context| {
            context.pin_grant(false)?;
            scope.spawn(|| node.reserve_once(1, 40 * MIB).unwrap());
            wait_until(|| context.is_grant_recalled());
            context.check_cancellation()
        });
        assert_eq!(result, Ok(()));
    });
    assert_eq!(node.resources.get_restart_count(), 0);
}

#[test]
fn pinned_grant_is_recalled_once_it_does_not_fit_beside_cursor_buffers() {
    let context = TestNode::start(1).create_context(1);
    let mut buffers = context.create_cursor_reservation();
    let result = context.run_with_grant(40 * MIB, |context| {
        context.pin_grant(true)?;
        buffers.grow(8 * MIB)?;
        assert!(!context.is_grant_recalled());
        buffers.grow(MIB).map(|()| context.is_grant_recalled())
    });
    assert_eq!(result, Ok(true));
    let is_recalled_when_pinned = |byte_count, has_bounded_output| {
        context.run_with_grant(byte_count, |context| {
            (context.pin_grant(has_bounded_output)).map(|()| context.is_grant_recalled())
        })
    };
    assert_eq!(is_recalled_when_pinned(40 * MIB, true), Ok(true));
    assert_eq!(is_recalled_when_pinned(39 * MIB, true), Ok(false));
    assert_eq!(is_recalled_when_pinned(40 * MIB, false), Ok(false));
}

/// Each item outputs its index forever.
struct EndlessWorker;

impl OutputWorker for EndlessWorker {
    type Output = usize;

    fn process_item(&mut self, index: usize, overflow: &mut OverflowSink<'_, usize>) -> Result<()> {
        loop {
            overflow(index)?;
        }
    }

    fn should_yield(&self, _is_output_due: bool) -> bool {
        false
    }

    fn finish(&mut self) -> Result<()> {
        Ok(())
    }

    fn take_output(&mut self) -> usize {
        usize::MAX
    }
}

#[test]
fn output_leaves_unfinished_items_until_the_sink_fails() {
    let (context, mut output_counts) = (TestNode::start(2).create_context(1), [0; 2]);
    let expected = Err(ScanError::Unavailable("closed".into()));
    let result = run_output_workers(
        &context,
        2,
        LARGE_ROW_COUNT,
        || EndlessWorker,
        |index| {
            output_counts[index] += 1;
            match output_counts.iter().all(|&count| count > 100) {
                true => expected.clone(),
                false => Ok(()),
            }
        },
    );
    assert_eq!(result, expected);
}

#[test]
fn retained_rows_borrow_only_what_no_grant_can_need() {
    let node = TestNode {
        resources: Arc::new(NodeResources::new(NodeLimits {
            memory_limit_bytes: NODE_MEMORY_BYTES,
            query_memory_limit_bytes: 40 * MIB,
            ..NodeLimits::default()
        })),
        ..TestNode::start(1)
    };
    let mut reservations = [(); 3].map(|()| node.create_context(1).create_retained_reservation());
    let sizes_mib = (reservations.each_mut())
        .map(|reservation| (0..64).take_while(|_| reservation.try_grow(MIB)).count());
    assert_eq!(sizes_mib, [10, 6, 0]);
    assert_eq!(node.reserve_once(1, 40 * MIB), Ok(()));
}

#[test]
fn cursor_buffers_shrink_later_plans_and_block_no_grant() {
    let node = TestNode::start(1);
    let mut reservation = node.create_context(1).create_cursor_reservation();
    reservation.grow(30 * MIB).unwrap();
    assert_eq!(node.resources.get_reserved_bytes(), 30 * MIB);
    assert_eq!(node.create_context(2).get_available_bytes(), 18 * MIB);
    assert_eq!(node.reserve_once(2, 48 * MIB), Ok(()));
    drop(reservation);
    assert_eq!(node.create_context(2).get_available_bytes(), 48 * MIB);
}

#[test]
fn query_behind_three_similar_ones_waits_only_while_the_cores_are_saturated() {
    let node = TestNode::start(1);
    let start_holder = || node.hold_memory(1, 3 * MIB);
    std::thread::scope(|scope| {
        for holder_count in 1..=4 {
            scope.spawn(start_holder);
            wait_until(|| node.resources.get_reserved_bytes() == holder_count * 3 * MIB);
        }
        for _ in 0..16 {
            let context = node.create_context(2);
            scope.spawn(move || context.run_scheduled(|| spin_until_stopped(&context)));
        }
        wait_until(|| node.pool.is_saturated());
        scope.spawn(start_holder);
        node.wait_for_waiters(1);
        let cheap_result = node.reserve_once(1, 3 * MIB);
        node.is_cancelled.store(true, Relaxed);
        assert_eq!(cheap_result, Ok(()));
    });
}
