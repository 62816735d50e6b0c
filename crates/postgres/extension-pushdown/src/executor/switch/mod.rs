//! Replaces a running row plan that has taken longer than a columnar plan would.
//!
//! The first run of a statement with an attached query is a *trial*. Its rows are held back, and its
//! page scans and inner loops pass [`checkpoints`]. Once it has used more time than the second plan's
//! estimate, a checkpoint jumps out of the executor, and the same `QueryDesc` starts over with that
//! plan, the same snapshot and the same parameters. A statement then takes about twice the time of the
//! better plan at most. One whose [`history`] has only abandoned trials switches at its first review.
//!
//! Everything here follows the rules of [`crate::unguarded`].

mod checkpoints;
mod history;
mod invalidation;
mod row_buffer;

use std::cell::Cell;
use std::ffi::{CStr, c_int};
use std::ptr;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use cee_scape::{SigJmpBuf, call_with_sigsetjmp, siglongjmp};
use pgrx::PgMemoryContexts;
use pgrx::pg_sys::{
    self, EState, MemoryContext, PlannedStmt, QueryDesc, RangeTblEntry, ScanDirection,
};

use self::history::TrialRecord;
pub use self::invalidation::{
    get_invalidation_count, hash_parser_settings, record_planning_invalidations,
};
use self::row_buffer::RowBuffer;
use super::choices;
use super::partial_reads::assign_read_extents;
use super::row_order::{SCAN_COUNT, has_caller_snapshot, relax_row_order};
use super::scan::current_row::{install_cursor_hook, may_position_cursor, request_row_identities};
use super::snapshot::get_scan_lsn;
use crate::nodes::{Pointer, read_list};
use crate::planner::{find_attached_query, plan_on_scan_nodes};
use crate::settings::PLAN_SWITCH_DELAY_MILLIS;
use crate::unguarded::{self, run_guarded};

/// A plan that reads fewer rows is slow only because storage is, so it is never replaced.
const MIN_STEP_COUNT: u32 = 512;
/// The number of steps between two readings of the clock.
const CLOCK_STEP_COUNT: u32 = 64;
/// The number of steps that a repeated columnar scan counts as.
const RESCAN_STEP_COUNT: u32 = 256;
/// The time that `cpu_operator_cost` stands for.
const OPERATOR_SECONDS: f64 = 25e-9;
const SWITCH_MEMORY_NAME: &CStr = c"plan switch";

static PREVIOUS_HOOKS: OnceLock<(
    pg_sys::ExecutorStart_hook_type,
    pg_sys::ExecutorRun_hook_type,
)> = OnceLock::new();

#[derive(Clone, Copy)]
struct Trial {
    execution: Pointer<QueryDesc>,
    executor: *mut EState,
    /// It outlives `executor`.
    outer_memory: MemoryContext,
    /// See [`create_switch_memory`].
    switch_memory: MemoryContext,
    jump_target: SigJmpBuf,
    /// The error handlers at `jump_target`. A jump must not leave the scope of another one.
    handlers: (usize, usize),
    remaining_step_count: u32,
    start_time: Instant,
    time_limit: Duration,
    /// What columnar scans have added to `time_limit`.
    extension: Duration,
    second_plan: Option<Pointer<PlannedStmt>>,
    /// Set from the first review on.
    record: Option<TrialRecord>,
}

thread_local! {
    /// A value that an error leaves behind is harmless: its executor never runs again, and any later
    /// executor with checkpoints replaces it first. A nested trial also ends the enclosing one.
    static TRIAL: Cell<Option<Trial>> = const { Cell::new(None) };
}

pub fn install_executor_hooks() {
    invalidation::register_invalidation_callbacks();
    history::allocate_counters();
    install_cursor_hook();
    choices::install_shared_memory_hook();
    // SAFETY: The postmaster has one thread.
    PREVIOUS_HOOKS.get_or_init(|| unsafe {
        (
            (&raw mut pg_sys::ExecutorStart_hook).replace(Some(start_executor)),
            (&raw mut pg_sys::ExecutorRun_hook).replace(Some(run_executor)),
        )
    });
}

fn get_error_handlers() -> (usize, usize) {
    // SAFETY: Only this thread sets the variables.
    unsafe {
        (
            pg_sys::PG_exception_stack.addr(),
            pg_sys::error_context_stack.addr(),
        )
    }
}

fn has_attached_query(execution: Pointer<QueryDesc>) -> bool {
    // SAFETY: The field is the statement.
    let statement = unsafe { Pointer::from_nullable(execution.read().plannedstmt) };
    statement.and_then(find_attached_query).is_some()
}

unsafe extern "C-unwind" fn start_executor(execution: *mut QueryDesc, flags: c_int) {
    let hook = PREVIOUS_HOOKS.get().and_then(|hooks| hooks.0);
    // SAFETY: The arguments are those of the hook.
    unsafe {
        // The executor locks indexes, and so accepts invalidations.
        if has_attached_query(Pointer::new(execution)) {
            run_guarded(|| invalidation::track_plan(Pointer::new(execution)));
        }
        let earlier_scan_count = SCAN_COUNT.get();
        hook.unwrap_or(unguarded::standard_ExecutorStart)(execution, flags);
        choices::register_started_portal(Pointer::new(execution));
        if SCAN_COUNT.get() != earlier_scan_count {
            run_guarded(|| relax_row_order(Pointer::new(execution)));
            run_guarded(|| assign_read_extents(Pointer::new(execution)));
        }
        if has_attached_query(Pointer::new(execution)) {
            run_guarded(|| create_switch_memory(Pointer::new(execution)));
        }
    }
}

/// Creates the memory for the result's descriptor, which a portal keeps, and for the second plan. It
/// is a child of the current executor state, and moves to the next one at a switch.
fn create_switch_memory(execution: Pointer<QueryDesc>) {
    // SAFETY: The executor has started, and the name is static.
    unsafe {
        let memory = pg_sys::AllocSetContextCreateInternal(
            (*execution.read().estate).es_query_cxt,
            SWITCH_MEMORY_NAME.as_ptr(),
            pg_sys::ALLOCSET_SMALL_MINSIZE as usize,
            pg_sys::ALLOCSET_SMALL_INITSIZE as usize,
            pg_sys::ALLOCSET_DEFAULT_MAXSIZE as usize,
        );
        (*execution.as_ptr()).tupDesc = PgMemoryContexts::For(memory)
            .switch_to(|_| pg_sys::CreateTupleDescCopy(execution.read().tupDesc));
    }
}

/// Returns `None` if `execution` has no second plan, or another library has replaced its descriptor.
fn find_switch_memory(execution: Pointer<QueryDesc>) -> Option<MemoryContext> {
    // SAFETY: The descriptor of a started query is one chunk, and a context has a name.
    unsafe {
        has_attached_query(execution)
            .then(|| run_guarded(|| pg_sys::GetMemoryChunkContext(execution.read().tupDesc.cast())))
            .filter(|&memory| CStr::from_ptr((*memory).name) == SWITCH_MEMORY_NAME)
    }
}

unsafe extern "C-unwind" fn run_executor(
    execution: *mut QueryDesc,
    direction: ScanDirection::Type,
    row_count: u64,
    is_single_run: bool,
) {
    // SAFETY: The arguments are those of the hook, and no value has a destructor.
    unsafe {
        choices::register_resumable_portal(Pointer::new(execution), row_count != 0);
        let parallel_run = choices::publish_log(Pointer::new(execution), row_count != 0);
        run_with_trial(execution, direction, row_count, is_single_run);
        if let Some(parallel_run) = parallel_run {
            run_guarded(|| choices::retrieve_log(parallel_run));
        }
    }
}

/// # Safety
/// The arguments must be those of `ExecutorRun_hook`.
unsafe fn run_with_trial(
    execution: *mut QueryDesc,
    direction: ScanDirection::Type,
    row_count: u64,
    is_single_run: bool,
) {
    let hook = PREVIOUS_HOOKS.get().and_then(|hooks| hooks.1);
    // SAFETY: The arguments are those of the hook.
    let run = move || unsafe {
        if may_position_cursor(Pointer::new(execution), row_count) {
            run_guarded(|| request_row_identities(Pointer::new(execution)));
        }
        let run = hook.unwrap_or(unguarded::standard_ExecutorRun);
        run(execution, direction, row_count, is_single_run)
    };
    // SAFETY: The arguments are those of the hook. No frame between a checkpoint and this one has a
    // destructor or an error handler.
    unsafe {
        let query = Pointer::new(execution);
        let is_forward = direction == ScanDirection::ForwardScanDirection;
        let Some(switch_memory) =
            find_switch_memory(query).filter(|_| is_forward && prepare_trial(query))
        else {
            return run();
        };
        let QueryDesc {
            dest,
            estate: executor,
            ..
        } = query.read();
        let (memory, outer_memory) = (
            pg_sys::CurrentMemoryContext,
            (*(*executor).es_query_cxt).parent,
        );
        let buffer = run_guarded(|| RowBuffer::create(dest, memory));
        (*execution).dest = buffer.as_ptr().cast();
        let is_abandoned = call_with_sigsetjmp(false, |jump_target| {
            TRIAL.set(Some(Trial {
                execution: query,
                executor,
                outer_memory,
                switch_memory,
                jump_target,
                handlers: get_error_handlers(),
                remaining_step_count: MIN_STEP_COUNT,
                start_time: Instant::now(),
                time_limit: Duration::from_millis(PLAN_SWITCH_DELAY_MILLIS.get() as u64),
                extension: Duration::ZERO,
                second_plan: None,
                record: None,
            }));
            run();
            0
        }) != 0;
        if let (true, Some(trial)) = (is_abandoned, TRIAL.take()) {
            RowBuffer::discard_rows(buffer);
            restart_executor(trial);
            pg_sys::CurrentMemoryContext = memory;
            run();
        }
        (*execution).dest = dest;
        run_guarded(|| pg_sys::pfree(buffer.as_ptr().cast()));
    }
}

/// Adds checkpoints to the plan of `execution`, and returns whether it has any.
///
/// # Safety
/// The executor must have started.
unsafe fn prepare_trial(execution: Pointer<QueryDesc>) -> bool {
    let rewind_flags = (pg_sys::EXEC_FLAG_REWIND | pg_sys::EXEC_FLAG_BACKWARD) as c_int;
    // SAFETY: The caller guarantees the executor state and the plan.
    unsafe {
        !execution.read().already_executed
            && (*execution.read().estate).es_top_eflags & rewind_flags == 0
            && PLAN_SWITCH_DELAY_MILLIS.get() >= 0
            // A call that switches plans could choose other rows than one that does not.
            && !(has_caller_snapshot(execution) && run_guarded(|| relax_row_order(execution)))
            && run_guarded(|| {
                checkpoints::add_checkpoints(Pointer::new(execution.read().planstate))
            })
    }
}

/// Ends the trial, because its rows are about to be sent.
fn keep_first_plan() {
    TRIAL.set(None);
}

/// Runs `start`, which starts a columnar scan. The second plan would repeat a first scan, so that
/// takes none of the trial's time, and extends the trial by its duration.
pub fn observe_scan_start(is_rescan: bool, start: impl FnOnce()) {
    let (earlier_trial, start_time) = (TRIAL.get(), Instant::now());
    start();
    if let (Some(earlier_trial), Some(mut trial)) = (earlier_trial, TRIAL.get()) {
        match is_rescan {
            true => {
                trial.remaining_step_count =
                    trial.remaining_step_count.saturating_sub(RESCAN_STEP_COUNT)
            }
            false => trial.extension = earlier_trial.extension + start_time.elapsed() * 2,
        }
        TRIAL.set(Some(trial));
    }
}

/// Counts one step of `executor`, and does not return if its plan is abandoned.
///
/// # Safety
/// `executor` must be between two rows, where it holds no buffer lock and can be ended.
unsafe fn pass_checkpoint(executor: *mut EState) {
    // SAFETY: No other reference to the value exists during the call.
    let is_due = TRIAL.with(|trial| match unsafe { &mut *trial.as_ptr() } {
        Some(trial) if trial.executor == executor => {
            trial.remaining_step_count = trial.remaining_step_count.saturating_sub(1);
            trial.remaining_step_count == 0
        }
        _ => false,
    });
    if is_due && let Some(trial) = TRIAL.take() {
        // SAFETY: The caller's guarantee.
        TRIAL.set(unsafe { review_trial(trial) });
    }
}

/// Returns `trial` if it continues, and `None` if its plan must run to the end.
///
/// # Safety
/// As for [`pass_checkpoint`].
#[cold]
unsafe fn review_trial(mut trial: Trial) -> Option<Trial> {
    trial.remaining_step_count = CLOCK_STEP_COUNT;
    // SAFETY: The closure only reads the descriptor of the running executor.
    let start_record = || unsafe { run_guarded(|| TrialRecord::start(trial.execution)) };
    let record = *trial.record.get_or_insert_with(start_record);
    let used_time = trial.start_time.elapsed().saturating_sub(trial.extension);
    if (record.needs_full_trial() && used_time < trial.time_limit)
        || trial.handlers != get_error_handlers()
    {
        return Some(trial);
    }
    // SAFETY: The frame of `jump_target` is live while its executor runs.
    unsafe {
        if trial.second_plan.is_some() {
            // The start of an executor reads catalogs too, such as the constraints of a domain.
            run_guarded(|| invalidation::is_plan_current(trial.execution)).then_some(())?;
            record.record_abandonment();
            TRIAL.set(Some(trial));
            siglongjmp(trial.jump_target, 1);
        }
        // With other settings or catalogs, planning itself can raise an error.
        run_guarded(|| invalidation::is_plan_current(trial.execution)).then_some(())?;
        run_guarded(|| can_use_scan_nodes(trial.execution)).then_some(())?;
        let memory = (&raw mut pg_sys::CurrentMemoryContext).replace(trial.switch_memory);
        trial.second_plan = plan_on_scan_nodes(trial.execution);
        pg_sys::CurrentMemoryContext = memory;
        // Planning takes locks, and so accepts invalidations.
        run_guarded(|| invalidation::is_plan_current(trial.execution)).then_some(())?;
        let [first_cost, second_cost] = [
            trial.execution.read().plannedstmt,
            trial.second_plan?.as_ptr(),
        ]
        .map(|statement| (*(*statement).planTree).total_cost % pg_sys::disable_cost);
        let seconds = second_cost / pg_sys::cpu_operator_cost * OPERATOR_SECONDS;
        trial.time_limit = Duration::try_from_secs_f64(seconds).ok()?;
        // Equal costs mean equal plans.
        ((first_cost - second_cost).abs() > 0.01).then_some(trial)
    }
}

fn can_use_scan_nodes(execution: Pointer<QueryDesc>) -> bool {
    let execution = execution.read();
    // SAFETY: The statement has a range table, whose tables are locked.
    unsafe {
        let table_oids = (read_list::<RangeTblEntry>((*execution.plannedstmt).rtable).into_iter())
            .filter(|entry| entry.read().rtekind == pg_sys::RTEKind::RTE_RELATION)
            .map(|entry| entry.read().relid)
            .filter(|&oid| {
                pg_sys::get_rel_persistence(oid) as u8 == pg_sys::RELPERSISTENCE_PERMANENT
            });
        pg_sys::enable_seqscan
            && !pg_sys::IsInParallelMode()
            && Pointer::from_nullable(execution.snapshot).is_some_and(|snapshot| {
                get_scan_lsn(
                    table_oids,
                    snapshot,
                    false,
                    (*(*execution.plannedstmt).planTree).total_cost,
                )
                .is_ok()
            })
    }
}

/// Ends the executor of `trial`, and starts one for its second plan.
///
/// # Safety
/// The executor must have jumped out of a checkpoint.
unsafe fn restart_executor(trial: Trial) {
    let (execution, first_plan) = (trial.execution.as_ptr(), trial.execution.read().plannedstmt);
    // SAFETY: The caller's guarantee. A library's timer is in the memory of the first executor.
    unsafe {
        pg_sys::CurrentMemoryContext = trial.outer_memory;
        let flags = (*trial.executor).es_top_eflags;
        let timer = (&raw mut (*execution).totaltime)
            .replace(ptr::null_mut())
            .as_ref()
            .copied();
        unguarded::standard_ExecutorFinish(execution);
        run_guarded(|| pg_sys::MemoryContextSetParent(trial.switch_memory, trial.outer_memory));
        unguarded::standard_ExecutorEnd(execution);
        (*execution).plannedstmt = trial
            .second_plan
            .map_or((*execution).plannedstmt, Pointer::as_ptr);
        (*execution).already_executed = false;
        start_executor(execution, flags);
        let query_memory = (*(*execution).estate).es_query_cxt;
        run_guarded(|| pg_sys::MemoryContextSetParent(trial.switch_memory, query_memory));
        if let Some(timer) = timer {
            pg_sys::CurrentMemoryContext = query_memory;
            run_guarded(|| {
                (*execution).totaltime = Pointer::allocate(timer).as_ptr();
                pg_sys::InstrStopNode((*execution).totaltime, 0.0);
            });
        }
    }
    crate::explain::record_plan_switch(trial.execution, first_plan, trial.start_time.elapsed());
}
