//! The state machine of one ColumnarScan.

use std::cell::Cell;
use std::ptr;

use lakeshared_plan::{MISSING_VALUE_SQLSTATE, Plan, Query, ScanError, ScanStatistics};
use lakeshared_types::Lsn;
use pgrx::pg_sys::{CustomScanState, NodeTag, PlanState, TupleTableSlot};
use pgrx::prelude::*;
use pgrx::{PgMemoryContexts, PgTupleDesc};

use super::activity::count_table_reads;
use super::catalog::{check_catalog_facts, get_catalog_version};
use super::constants::RuntimeConstant;
use super::hidden_rows::{has_row_security, may_test_toasted_value};
use super::join_guards::JoinGuards;
use super::local_input::LocalInputs;
use super::replay::ReplayBuffer;
use super::rescans::RescanStrategy;
use super::row_stream::RowStream;
use super::rows::OutputLayout;
use super::snapshot::get_scan_lsn;
use super::{
    fetch_next_row, get_scan, is_columnar_scan, list_plan_inputs, raise_required_error,
    raise_scan_error,
};
use crate::client::{RemoteScan, ScanEvent};
use crate::fragment::Fragment;
use crate::nodes::{Pointer, has_security_barrier, read_list};
use crate::planner::{OrderDependence, classify_fragment};
use crate::settings::{AGGREGATE_CACHE, ColumnarMode, MODE, record_freshness_wait};
use crate::source::{Input, Source};
use crate::translate::{
    ConstantValue, Translation, Unsupported, build_row_count, translate_fragment,
};
use crate::unguarded::{self, run_guarded};

/// After this many starts, a false condition without columns selects the row path, which tests it
/// without a request. That choice is final, so a few outer rows do not justify it.
const MAX_UNGATED_START_COUNT: u64 = 16;
const MAX_PREFETCH_ROW_COUNT: usize = 10_000;

thread_local! {
    /// The start time of the last statement that found the scan nodes unavailable. Its other scans,
    /// including those inside row paths, do not wait for the same timeout again.
    static UNAVAILABLE_STATEMENT_TIME: Cell<pg_sys::TimestampTz> = const { Cell::new(0) };
}

enum Phase {
    NotStarted,
    Streaming(Box<RowStream>),
    Finished,
    /// Rescans stay on the row path, because it shares subplans with the node's own expressions.
    RowPath {
        reason: String,
    },
}

/// What PostgreSQL must compute before the next attempt to send the query.
#[derive(Clone, Copy)]
enum Prerequisite {
    Constant { index: usize },
    LocalInputs,
}

pub struct ColumnarScan {
    node: Pointer<CustomScanState>,
    pub fragment: Fragment,
    pub row_plan: Pointer<PlanState>,
    runtime_constants: Vec<RuntimeConstant>,
    local_inputs: LocalInputs,
    join_guards: JoinGuards,
    pub rescan_strategy: RescanStrategy,
    replay_buffer: Option<ReplayBuffer>,
    /// The number of starts that have returned. Each but the first is a rescan.
    pub start_count: u64,
    /// One for each output of the fragment.
    output_layouts: Vec<OutputLayout>,
    /// It is decided at executor start, since later writes are invisible to the snapshot.
    lsn: Result<Lsn, String>,
    /// The catalog version in which the facts of `fragment` were last checked.
    checked_catalog_version: Option<u64>,
    phase: Phase,
    /// The totals of the scans that completed, one for each rescan.
    pub statistics: Option<ScanStatistics>,
}

impl ColumnarScan {
    pub fn new(node: Pointer<CustomScanState>, row_plan: Pointer<PlanState>) -> ColumnarScan {
        // SAFETY: The node is initialized up to its begin callback, and `create_scan_plan` made its plan.
        unsafe {
            let (plan, executor) = (
                &*node.read().ss.ps.plan.cast::<pg_sys::CustomScan>(),
                node.read().ss.ps.state,
            );
            let fragment = Fragment::decode(plan.custom_private);
            super::explain::name_set_operation_columns(plan, &fragment);
            (*node.as_ptr()).custom_ps = pg_sys::lappend(ptr::null_mut(), row_plan.as_ptr().cast());
            let constants = pg_sys::ExecInitExprList(plan.custom_exprs, node.as_ptr().cast());
            let columns = PgTupleDesc::from_pg_unchecked(
                (*node.read().ss.ss_ScanTupleSlot).tts_tupleDescriptor,
            );
            let output_layouts = (columns.iter())
                .map(|column| OutputLayout {
                    is_by_value: column.attbyval,
                    length: column.attlen,
                })
                .collect();
            let lsn = match Pointer::from_nullable((*executor).es_snapshot) {
                Some(snapshot) => {
                    let tables = fragment.source.list_tables().into_iter();
                    get_scan_lsn(tables.flat_map(|table| &table.leaf_oids).copied(), snapshot)
                }
                None => Err("the query has no snapshot".to_owned()),
            };
            let context = Pointer::new(node.read().ss.ps.ps_ExprContext);
            let runtime_constants = (read_list(constants).into_iter())
                .map(|state| RuntimeConstant::new(state, context))
                .collect();
            ColumnarScan {
                node,
                rescan_strategy: RescanStrategy::NewRequest,
                replay_buffer: None,
                fragment,
                row_plan,
                runtime_constants,
                local_inputs: LocalInputs::default(),
                join_guards: JoinGuards::default(),
                start_count: 0,
                output_layouts,
                lsn,
                checked_catalog_version: None,
                phase: Phase::NotStarted,
                statistics: None,
            }
        }
    }

    /// Keeps the stricter one of `strategy` and the current strategy. The node must not have started.
    pub fn require_rescan_strategy(&mut self, strategy: RescanStrategy) {
        self.rescan_strategy = self.rescan_strategy.max(strategy);
    }

    /// Returns the LSN if the node has sent its query to a scan node.
    pub fn get_used_lsn(&self) -> Option<Lsn> {
        let is_used = self.statistics.is_some() || matches!(self.phase, Phase::Streaming(_));
        self.lsn.clone().ok().filter(|_| is_used)
    }

    pub fn get_row_path_reason(&self) -> Option<&str> {
        match &self.phase {
            Phase::RowPath { reason } => Some(reason),
            _ => None,
        }
    }

    pub fn is_started(&self) -> bool {
        !matches!(self.phase, Phase::NotStarted)
    }

    /// Sends the query, or selects the row path.
    ///
    /// # Safety
    /// The caller must follow the rules of [`crate::unguarded`].
    pub unsafe fn start(&mut self) {
        if self.rescan_strategy == RescanStrategy::RowPath {
            let reason =
                "a query that may be repeated chooses among rows without a unique order".to_owned();
            self.phase = Phase::RowPath { reason };
            return;
        }
        // SAFETY: The caller guarantees the absence of destructors. A node runs in its executor's memory.
        unsafe {
            run_guarded(|| {
                if self.rescan_strategy == RescanStrategy::Replay && self.replay_buffer.is_none() {
                    self.replay_buffer = Some(ReplayBuffer::new(self.node.read().ss));
                }
                self.check_catalog();
                self.join_guards = JoinGuards::default();
                let executor = Pointer::new(self.node.read().ss.ps.state);
                self.local_inputs = LocalInputs::new(&self.fragment.source, executor);
            });
            if self.lsn.is_ok() {
                (self.runtime_constants.iter_mut())
                    .for_each(|constant| constant.evaluate_speculatively());
            }
            while !self.is_started() {
                match run_guarded(|| self.attempt_scan()) {
                    Some(Prerequisite::Constant { index }) => {
                        match self.runtime_constants[index].error_message.take() {
                            Some(reason) => self.phase = Phase::RowPath { reason },
                            None => self.runtime_constants[index].evaluate(),
                        }
                        // A call that lacked this value can have other constants that no probe covered.
                        (self.runtime_constants.iter_mut())
                            .for_each(RuntimeConstant::discard_probe_result);
                    }
                    Some(Prerequisite::LocalInputs) if !self.local_inputs.run_subplans() => {
                        let reason = "an input from PostgreSQL exceeds lakeshared.max_local_input_rows or 128 MiB";
                        self.phase = Phase::RowPath {
                            reason: reason.to_owned(),
                        };
                    }
                    _ => {}
                }
            }
        }
        self.local_inputs = LocalInputs::default();
        self.start_count += 1;
    }

    fn check_catalog(&mut self) {
        let version = get_catalog_version();
        if self.lsn.is_ok() && self.checked_catalog_version.replace(version) != Some(version) {
            // SAFETY: A node with an LSN has an executor state with a snapshot.
            let snapshot = unsafe { Pointer::new((*self.node.read().ss.ps.state).es_snapshot) };
            if let Err(reason) = check_catalog_facts(&self.fragment, snapshot) {
                self.lsn = Err(reason);
            }
        }
    }

    /// Stores the next row from the scan nodes in the scan slot, and returns whether there is one.
    pub fn store_next_row(&mut self) -> bool {
        let slot = self.node.read().ss.ss_ScanTupleSlot;
        if let Some(row) = self.replay_buffer.as_mut().and_then(ReplayBuffer::read_row) {
            // SAFETY: The buffer has the columns of the scan slot.
            unsafe { copy_values(row, slot) };
            return true;
        }
        while let Phase::Streaming(stream) = &mut self.phase {
            // SAFETY: The scan slot is virtual, and has a column for each layout.
            if unsafe { stream.store_row(slot, self.output_layouts.len()) } {
                if let Some(buffer) = &mut self.replay_buffer {
                    // SAFETY: The scan slot now holds a row.
                    unsafe { buffer.append_row(slot) };
                }
                return true;
            }
            match stream.receive_event() {
                Ok(ScanEvent::Batch(batch)) => (stream.start_batch(batch, &self.output_layouts))
                    .unwrap_or_else(|error| raise_scan_error(error)),
                Ok(ScanEvent::Done(statistics)) => self.finish_scan(statistics),
                Err(error) => raise_scan_error(error),
            }
        }
        // SAFETY: The slot belongs to the node.
        unsafe { pg_sys::ExecClearTuple(self.node.read().ss.ss_ScanTupleSlot) };
        false
    }

    /// Sends the query or a probe, or selects the row path.
    fn attempt_scan(&mut self) -> Option<Prerequisite> {
        // SAFETY: The function reads a global variable.
        let statement_time = unsafe { pg_sys::GetCurrentStatementStartTimestamp() };
        let is_required = MODE.get() == ColumnarMode::Require;
        if !is_required && UNAVAILABLE_STATEMENT_TIME.get() == statement_time {
            self.use_row_path("the scan nodes are unavailable".to_owned());
            return None;
        }
        if self.lsn.is_ok()
            && self.has_barrier_view()
            && may_test_toasted_value(&self.fragment.source)
        {
            let reason = "a condition may read a hidden value in a TOAST table".to_owned();
            self.phase = Phase::RowPath { reason };
            return None;
        }
        match self.send_guarded_plan() {
            Ok(prerequisite) => return prerequisite,
            // The message, and in `require` mode the failure itself, can depend on a hidden row.
            Err(ScanError::Refused(_) | ScanError::Sql { .. })
                if self.lsn.is_ok() && self.has_hidden_rows() =>
            {
                let reason = "scan nodes refused or failed, possibly for a hidden row".to_owned();
                self.phase = Phase::RowPath { reason };
            }
            Err(ScanError::Refused(reason)) => self.use_row_path(reason),
            // Scan nodes may evaluate an expression for rows that PostgreSQL never reaches, so the
            // row path decides whether the query fails.
            Err(ScanError::Sql { message, .. }) if !is_required || !self.is_plain_table_scan() => {
                let reason = format!("a scan node raised an error: {message}");
                self.phase = Phase::RowPath { reason };
            }
            Err(ScanError::Unavailable(reason)) if !is_required => {
                UNAVAILABLE_STATEMENT_TIME.set(statement_time);
                self.use_row_path(reason);
            }
            Err(error) => raise_scan_error(error),
        }
        None
    }

    /// PostgreSQL tests a condition without columns before it reads the inputs of its join. Returns
    /// the index of the first one that is not known to be true, if it can guard a subquery or user
    /// code, or if it saves a request for each outer row.
    fn find_unpassed_gate(&self) -> Option<usize> {
        if self.start_count < MAX_UNGATED_START_COUNT
            && !(self.runtime_constants.iter()).any(RuntimeConstant::is_deferred)
            && !self.local_inputs.has_pending_subplans()
        {
            return None;
        }
        let constants = &self.fragment.runtime_constants;
        (self
            .join_guards
            .list_reached_parts(&self.fragment.source, Source::list_conditions)
            .iter())
        .filter_map(|condition| constants.iter().position(|&node| node == condition.clause))
        .find(|&index| {
            let value = self.runtime_constants[index].value;
            !matches!(value, ConstantValue::Known(Some(datum)) if datum.value() != 0)
        })
    }

    /// Like [`ColumnarScan::send_next_plan`], but omits what only unreached join inputs need.
    fn send_guarded_plan(&mut self) -> Result<Option<Prerequisite>, ScanError> {
        let prerequisite = match self.send_next_plan() {
            Err(ScanError::Sql { sqlstate, message }) if sqlstate == MISSING_VALUE_SQLSTATE => {
                let index = message.parse().expect("the message is a constant's index");
                Prerequisite::Constant { index }
            }
            Ok(Some(prerequisite)) => prerequisite,
            result => return result,
        };
        let is_fallible = |input: &Source| match prerequisite {
            Prerequisite::Constant { index } => {
                input.has_constant(self.fragment.runtime_constants[index])
            }
            Prerequisite::LocalInputs => {
                (input.list_local_inputs().iter()).any(|input| input.needs_guard)
            }
        };
        let (source, mut guards) = (&self.fragment.source, std::mem::take(&mut self.join_guards));
        let has_empty_guard =
            guards.find_empty_guard(source, is_fallible, |guard| self.is_known_empty(guard))?;
        (self.local_inputs)
            .retain_subplans(&guards.list_reached_parts(source, Source::list_local_inputs));
        self.join_guards = guards;
        Ok((!has_empty_guard).then_some(prerequisite))
    }

    /// Asks the scan nodes for a row of `source`, unless that has a prerequisite itself.
    fn is_known_empty(&self, source: Source) -> Result<bool, ScanError> {
        if self.local_inputs.has_pending_subplans() && !source.list_local_inputs().is_empty() {
            return Ok(false);
        }
        let fragment = Fragment {
            runtime_constants: self.fragment.runtime_constants.clone(),
            ..Fragment::new(source, Vec::new())
        };
        // The query's own request must get the same answer, which must not reveal a hidden row.
        if classify_fragment(&fragment) != OrderDependence::None || self.has_hidden_rows() {
            return Ok(false);
        }
        let (Ok(Translation::Complete(plan)), &Ok(lsn)) =
            (self.translate_fragment(&fragment), &self.lsn)
        else {
            return Ok(false);
        };
        match start_remote_scan(lsn, plan).and_then(|scan| RowStream::prefetch_rows(scan, 1)) {
            Ok(stream) => Ok(!stream.has_prefetched_rows()),
            // The join can skip the rows that cause these.
            Err(ScanError::Sql { .. } | ScanError::Refused(_) | ScanError::Overloaded(_)) => {
                Ok(false)
            }
            Err(error) => Err(error),
        }
    }

    /// `fragment` must have the run-time constants of the scan's own fragment.
    fn translate_fragment(&self, fragment: &Fragment) -> Result<Translation, Unsupported> {
        let values = self.runtime_constants.iter().map(|constant| constant.value);
        let (rows, unreached_inputs) =
            (&self.local_inputs.rows, &self.join_guards.unreached_inputs);
        // SAFETY: These are the values of the fragment's constants, and the context is the node's.
        unsafe {
            let context = self.node.read().ss.ps.ps_ExprContext;
            let mut row_memory = PgMemoryContexts::For((*context).ecxt_per_tuple_memory);
            row_memory.switch_to(|_| {
                translate_fragment(
                    fragment,
                    values.collect(),
                    rows.clone(),
                    unreached_inputs.clone(),
                )
            })
        }
    }

    /// The result is that of [`ColumnarScan::attempt_scan`].
    fn send_next_plan(&mut self) -> Result<Option<Prerequisite>, ScanError> {
        let lsn = self.lsn.clone().map_err(ScanError::Refused)?;
        if let Some(index) = self.find_unpassed_gate() {
            if let ConstantValue::Missing = self.runtime_constants[index].value {
                return Ok(Some(Prerequisite::Constant { index }));
            }
            let reason = "a condition without columns is not true".to_owned();
            self.phase = Phase::RowPath { reason };
            return Ok(None);
        }
        if self.local_inputs.has_pending_subplans() {
            return Ok(Some(Prerequisite::LocalInputs));
        }
        let translation = self.translate_fragment(&self.fragment);
        match translation.map_err(|reason| ScanError::Refused(reason.to_string()))? {
            Translation::ValueRequired { index } => {
                return Ok(Some(Prerequisite::Constant { index }));
            }
            Translation::Probe { plans, indexes } => {
                for plan in plans {
                    if self.is_unbounded_probe(&plan) {
                        let reason = "a join below a limit may need a subquery or a function";
                        self.phase = Phase::RowPath {
                            reason: reason.to_owned(),
                        };
                        return Ok(None);
                    }
                    run_probe(lsn, plan)?;
                }
                for index in indexes {
                    self.runtime_constants[index].value = ConstantValue::Unreached;
                }
            }
            Translation::Complete(plan) => {
                if self.needs_error_probe() {
                    run_probe(lsn, build_row_count(plan.clone()))?;
                }
                self.send_query(lsn, plan)?;
                count_table_reads(&self.fragment.source, 1, 0);
            }
        }
        Ok(None)
    }

    fn is_streaming(&self) -> bool {
        let fragment = &self.fragment;
        fragment.grouping.is_none()
            && fragment.windows.is_empty()
            && fragment.list_sort_keys().next().is_none()
    }

    /// Returns whether `probe` can run all of a many-to-many join whose first rows suffice.
    fn is_unbounded_probe(&self, probe: &Plan) -> bool {
        fn has_join(plan: &Plan) -> bool {
            matches!(plan, Plan::HashJoin { .. }) || plan.list_inputs().into_iter().any(has_join)
        }
        self.fragment.tuple_fraction > 0.0
            && self.is_streaming()
            && self.fragment.source.has_many_to_many_join()
            && has_join(probe)
    }

    /// Returns whether scan nodes can fail after their first rows, for a row that an index of the row
    /// path skips. The rows below a small limit are all prefetched, unless PostgreSQL filters them.
    ///
    /// The probe delays the first row. Its time is linear in the size of the inputs, except for a
    /// many-to-many join, which therefore gets no probe.
    fn needs_error_probe(&self) -> bool {
        use NodeTag::{T_BitmapHeapScanState, T_IndexOnlyScanState, T_IndexScanState};
        let fragment = &self.fragment;
        let is_prefetched = (1.0..=MAX_PREFETCH_ROW_COUNT as f64)
            .contains(&fragment.tuple_fraction)
            && self.node.read().ss.ps.qual.is_null();
        if !(fragment.can_raise_error && self.is_streaming() && !is_prefetched)
            || fragment.source.has_many_to_many_join()
        {
            return false;
        }
        let mut stack = vec![self.row_plan];
        while let Some(node) = stack.pop() {
            match node.read().type_ {
                T_IndexScanState | T_IndexOnlyScanState | T_BitmapHeapScanState => return true,
                _ if is_columnar_scan(node) => {
                    // SAFETY: The node is an initialized ColumnarScan, and is not running.
                    stack.push(unsafe { get_scan(node.as_ptr().cast()) }.row_plan)
                }
                _ => stack.extend(list_plan_inputs(node)),
            }
        }
        false
    }

    /// Returns how many rows are held back. The row path can still decide about an error among them.
    fn get_prefetch_row_count(&self) -> usize {
        const DEFAULT_ROW_COUNT: usize = 100;
        match self.fragment.tuple_fraction {
            _ if !self.fragment.can_raise_error => 1,
            row_count @ 1.0.. => MAX_PREFETCH_ROW_COUNT.min(row_count as usize),
            _ => DEFAULT_ROW_COUNT,
        }
    }

    fn send_query(&mut self, lsn: Lsn, plan: Plan) -> Result<(), ScanError> {
        let stream =
            RowStream::prefetch_rows(start_remote_scan(lsn, plan)?, self.get_prefetch_row_count())?;
        self.phase = Phase::Streaming(Box::new(stream));
        Ok(())
    }

    fn finish_scan(&mut self, statistics: ScanStatistics) {
        record_freshness_wait(statistics.freshness_wait_micros);
        if !self.has_hidden_rows() {
            let row_count = statistics.image_row_count + statistics.tail_row_count;
            count_table_reads(&self.fragment.source, 0, row_count);
        }
        let totals = self.statistics.get_or_insert_default();
        let wait_micros = totals.freshness_wait_micros + statistics.freshness_wait_micros;
        totals.add_fragment(&statistics);
        totals.freshness_wait_micros = wait_micros;
        self.phase = Phase::Finished;
    }

    /// Returns whether the scan can read rows that the user must not see. Its row counts are then
    /// secret too: scan nodes skip rows by the bounds of all values, hidden ones included.
    pub fn has_hidden_rows(&self) -> bool {
        self.has_barrier_view() || has_row_security(&self.fragment.source)
    }

    /// Returns whether any part of the statement reads a security barrier view.
    fn has_barrier_view(&self) -> bool {
        // SAFETY: The node has an executor state, with the statement's range table.
        unsafe { has_security_barrier((*self.node.read().ss.ps.state).es_range_table) }
    }

    /// In `require` mode, any other row path reads tables through indexes or further ColumnarScans.
    fn is_row_path_sequential(&self) -> bool {
        // A condition without columns is tested by a `Result` node above the scan.
        // SAFETY: The pointer is null or an initialized plan.
        let input = unsafe { Pointer::from_nullable(self.row_plan.read().lefttree) };
        let scan = input.filter(|_| self.row_plan.read().type_ == NodeTag::T_ResultState);
        scan.unwrap_or(self.row_plan).read().type_ == NodeTag::T_SeqScanState
    }

    /// Returns whether scan nodes evaluate exactly the expressions that the row path does.
    fn is_plain_table_scan(&self) -> bool {
        self.fragment.tuple_fraction <= 0.0
            && self.is_row_path_sequential()
            && matches!(self.fragment.source.input, Input::Table(_))
    }

    pub fn use_row_path(&mut self, reason: String) {
        if MODE.get() == ColumnarMode::Require && self.is_row_path_sequential() {
            raise_required_error(self.fragment.source.list_tables()[0].relation_oid, &reason);
        }
        self.phase = Phase::RowPath { reason };
    }

    /// Returns null after the last row.
    ///
    /// # Safety
    /// The caller must follow the rules of [`crate::unguarded`].
    pub unsafe fn fetch_from_row_path(&mut self) -> *mut TupleTableSlot {
        // SAFETY: The row plan has the node's target list.
        unsafe {
            // The parent node was initialized for the node's own, virtual slot.
            let target = self.node.read().ss.ps.ps_ResultTupleSlot;
            // Parallel workers would return the rows in another order each time.
            let parallel_flag = &raw mut (*self.node.read().ss.ps.state).es_use_parallel_mode;
            let is_parallel = *parallel_flag;
            *parallel_flag &= self.rescan_strategy != RescanStrategy::RowPath;
            let row = fetch_next_row(self.row_plan);
            *parallel_flag = is_parallel;
            row.map_or(ptr::null_mut(), |slot| {
                run_guarded(|| copy_values(slot, target))
            })
        }
    }

    /// # Safety
    /// The caller must follow the rules of [`crate::unguarded`].
    pub unsafe fn restart(&mut self) {
        let changed_parameters = self.node.read().ss.ps.chgParam;
        // SAFETY: The row plan is initialized. With changed parameters, its next fetch rescans it.
        unsafe {
            run_guarded(|| {
                pg_sys::UpdateChangedParamSet(self.row_plan.as_ptr(), changed_parameters)
            });
            if self.get_row_path_reason().is_none() {
                run_guarded(|| match &mut self.replay_buffer {
                    Some(buffer) if changed_parameters.is_null() => buffer.rewind_rows(),
                    buffer => {
                        buffer.iter_mut().for_each(ReplayBuffer::discard_rows);
                        self.phase = Phase::NotStarted;
                    }
                });
            } else if self.row_plan.read().chgParam.is_null() {
                unguarded::ExecReScan(self.row_plan.as_ptr());
            }
        }
    }

    pub fn end(&mut self) {
        self.phase = Phase::Finished;
        if let Some(buffer) = self.replay_buffer.take() {
            buffer.close_store();
        }
        // SAFETY: The row plan is initialized, and this is its last use.
        unsafe { pg_sys::ExecEndNode(self.row_plan.as_ptr()) };
    }
}

/// Runs `plan` only for its error.
fn run_probe(lsn: Lsn, plan: Plan) -> Result<(), ScanError> {
    let (mut remote_scan, mut event) = start_remote_scan(lsn, plan)?;
    while let ScanEvent::Batch(_) = event {
        event = remote_scan.receive_event()?;
    }
    Ok(())
}

fn start_remote_scan(lsn: Lsn, plan: Plan) -> Result<(RemoteScan, ScanEvent), ScanError> {
    RemoteScan::start(Query {
        origin: crate::origin::create_origin(),
        text: crate::origin::get_query_text(),
        lsn,
        plan,
        uses_aggregate_cache: AGGREGATE_CACHE.get(),
    })
}

/// Makes the virtual slot `target` refer to the values of `source`, and returns it.
///
/// # Safety
/// `source` must hold a row with the columns of `target`.
unsafe fn copy_values(
    source: Pointer<TupleTableSlot>,
    target: *mut TupleTableSlot,
) -> *mut TupleTableSlot {
    // SAFETY: Both slots have arrays for `column_count` columns.
    unsafe {
        pg_sys::ExecClearTuple(target);
        let column_count = (*(*target).tts_tupleDescriptor).natts;
        pg_sys::slot_getsomeattrs(source.as_ptr(), column_count);
        (*target)
            .tts_values
            .copy_from(source.read().tts_values, column_count as usize);
        (*target)
            .tts_isnull
            .copy_from(source.read().tts_isnull, column_count as usize);
        pg_sys::ExecStoreVirtualTuple(target)
    }
}
