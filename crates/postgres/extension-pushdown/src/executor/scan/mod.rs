//! The state machine of one ColumnarScan.

pub mod current_row;
mod fallback;
mod request;

use std::cell::{Cell, OnceCell};
use std::collections::{HashMap, HashSet};
use std::ptr;

use lakeshared_plan::ScanStatistics;
use lakeshared_types::{Lsn, RelationId};
use pgrx::pg_sys::{CustomScanState, NodeTag, PlanState, TupleTableSlot};
use pgrx::prelude::*;
use pgrx::{PgMemoryContexts, PgTupleDesc};

use self::request::{Attempts, Prerequisite};
use super::activity::count_table_reads;
use super::catalog::{check_catalog_facts, get_catalog_version};
use super::constants::RuntimeConstant;
use super::hidden_rows::has_row_security;
use super::join_guards::JoinGuards;
use super::local_input::{LocalInputs, OversizedInputs};
use super::partial_reads::ReadExtent;
use super::row_order::EXEC_FLAG_CALLER_SNAPSHOT;
use super::row_stream::RowStream;
use super::rows::OutputLayout;
use super::snapshot::get_scan_lsn;
use super::{fetch_next_row, raise_required_error, raise_scan_error};
use crate::client::ScanEvent;
use crate::error_text::ThrowErrorData;
use crate::fragment::Fragment;
use crate::nodes::{Pointer, has_security_barrier, read_list};
use crate::settings::{ColumnarMode, MODE, record_scan_times};
use crate::unguarded::{self, run_guarded};

enum Phase {
    NotStarted,
    Streaming(Box<RowStream>),
    Finished,
    /// Rescans stay on the row path, unless the scan has a choice and their parameters differ.
    RowPath {
        reason: String,
    },
}

pub struct ColumnarScan {
    node: Pointer<CustomScanState>,
    pub fragment: Fragment,
    pub row_plan: Pointer<PlanState>,
    runtime_constants: Vec<RuntimeConstant>,
    constant_memory: pg_sys::MemoryContext,
    local_inputs: LocalInputs,
    join_guards: JoinGuards,
    attempts: Attempts,
    /// Whether the order of the rows can affect the values that the statement computes.
    pub is_order_visible: bool,
    /// A scan of an EvalPlanQual recheck keeps the initial `Partial`.
    pub read_extent: ReadExtent,
    /// The number of starts that have returned. Each but the first is a rescan.
    pub start_count: u64,
    oversized_inputs: OversizedInputs,
    /// The parameters that any rescan has changed, in the query's memory context.
    varying_parameters: *mut pg_sys::Bitmapset,
    /// Whether the row path must decide about an error that one of this scan's joins can repeat.
    has_restricted_row_path: bool,
    /// Whether this scan is in such a row path of a larger one.
    follows_unread_error: bool,
    /// The reason of the last row path that a rescan has left.
    earlier_row_path_reason: Option<String>,
    /// By the OID of each leaf table of `fragment`.
    leaf_relations: OnceCell<HashMap<pg_sys::Oid, RelationId>>,
    /// Whether run-time constants can exclude a leaf only if the planner knows their values.
    has_unprunable_leaf: OnceCell<bool>,
    /// Whether a transient failure has moved any start to the row path.
    has_transient_failure: Cell<bool>,
    /// The tables that this scan reads in the row path of a larger one, after a transient failure.
    replaced_table_oids: HashSet<pg_sys::Oid>,
    /// One for each output of the fragment.
    output_layouts: Vec<OutputLayout>,
    /// It is decided at executor start, since later writes are invisible to the snapshot.
    lsn: Result<Lsn, String>,
    /// The catalog version in which the facts of `fragment` were last checked.
    checked_catalog_version: Option<u64>,
    phase: Phase,
    /// The previous stream, which can be incomplete, if a rescan can replay it.
    recorded_stream: Option<Box<RowStream>>,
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
            super::explain::name_row_identities(plan);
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
                    get_scan_lsn(
                        tables.flat_map(|table| &table.leaf_oids).copied(),
                        snapshot,
                        (*executor).es_top_eflags & EXEC_FLAG_CALLER_SNAPSHOT != 0,
                        (*row_plan.read().plan).total_cost,
                    )
                }
                None => Err("the query has no snapshot".to_owned()),
            };
            // Each row resets the node's own context, and a later request needs the values again.
            let context = Pointer::new(pg_sys::CreateExprContext(executor));
            let runtime_constants = (read_list(constants).into_iter())
                .map(|state| RuntimeConstant::new(state, context, &fragment.harmless_parameter_ids))
                .collect();
            // Only PostgreSQL's own scan nodes return the rows that EvalPlanQual supplies.
            let phase = match fragment.is_modification_input && !(*executor).es_epq_active.is_null()
            {
                true => Phase::RowPath {
                    reason: "a concurrently changed row is rechecked".to_owned(),
                },
                false => Phase::NotStarted,
            };
            ColumnarScan {
                node,
                attempts: Attempts::default(),
                is_order_visible: true,
                read_extent: ReadExtent::Partial,
                fragment,
                row_plan,
                runtime_constants,
                constant_memory: context.read().ecxt_per_tuple_memory,
                local_inputs: LocalInputs::default(),
                join_guards: JoinGuards::default(),
                start_count: 0,
                oversized_inputs: OversizedInputs::default(),
                varying_parameters: ptr::null_mut(),
                has_restricted_row_path: false,
                follows_unread_error: false,
                earlier_row_path_reason: None,
                leaf_relations: OnceCell::new(),
                has_unprunable_leaf: OnceCell::new(),
                has_transient_failure: Cell::new(false),
                replaced_table_oids: HashSet::new(),
                output_layouts,
                lsn,
                checked_catalog_version: None,
                phase,
                recorded_stream: None,
                statistics: None,
            }
        }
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

    /// Like `get_row_path_reason`, but for any start.
    pub fn get_last_row_path_reason(&self) -> Option<&str> {
        (self.get_row_path_reason()).or(self.earlier_row_path_reason.as_deref())
    }

    pub fn is_started(&self) -> bool {
        !matches!(self.phase, Phase::NotStarted)
    }

    /// Sends the query, or selects the row path.
    ///
    /// # Safety
    /// The caller must follow the rules of [`crate::unguarded`].
    pub unsafe fn start(&mut self) {
        // SAFETY: The caller guarantees the absence of destructors. A node runs in its executor's memory.
        unsafe {
            run_guarded(|| {
                self.attempts = Attempts::default();
                pg_sys::MemoryContextReset(self.constant_memory);
                self.check_catalog();
                self.join_guards = JoinGuards::default();
                let executor = Pointer::new(self.node.read().ss.ps.state);
                self.local_inputs = LocalInputs::new(&self.fragment.source, executor);
            });
            if self.lsn.is_ok() {
                (self.runtime_constants.iter_mut())
                    .for_each(|constant| constant.evaluate_speculatively());
            }
            self.repeat_attempts();
        }
        self.start_count += 1;
    }

    /// Raises the error of the last row, if there is one. Returns true if another request can avoid
    /// it, and continues at that row.
    ///
    /// # Safety
    /// The caller must follow the rules of [`crate::unguarded`].
    pub unsafe fn resume_after_error(&mut self) -> bool {
        if self.attempts.late_error.is_none() {
            return false;
        }
        // SAFETY: The caller guarantees the absence of destructors.
        unsafe {
            run_guarded(|| self.leave_stream(Phase::NotStarted));
            self.repeat_attempts();
        }
        true
    }

    /// # Safety
    /// The caller must follow the rules of [`crate::unguarded`].
    unsafe fn repeat_attempts(&mut self) {
        // SAFETY: The caller guarantees the absence of destructors.
        unsafe {
            while !self.is_started() {
                match run_guarded(|| self.attempt_scan()) {
                    Err(error) => ThrowErrorData(error.as_ptr()),
                    Ok(Some(Prerequisite::Constant { index })) => {
                        self.runtime_constants[index].evaluate()
                    }
                    Ok(Some(Prerequisite::LocalInputs))
                        if !self.local_inputs.run_subplans(&mut self.oversized_inputs) =>
                    {
                        let reason = "an input from PostgreSQL exceeds lakeshared.max_local_input_rows or 128 MiB";
                        self.phase = Phase::RowPath {
                            reason: reason.to_owned(),
                        };
                    }
                    _ => {}
                }
            }
        }
        if self.attempts.missing_index.is_none() {
            self.local_inputs = LocalInputs::default();
        }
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
        // Any earlier error is that of a row which the node's filter has rejected.
        (self.attempts.late_error, self.attempts.is_error_in_row) = (None, false);
        while let Phase::Streaming(stream) = &mut self.phase {
            // SAFETY: The scan slot is virtual, and each of its columns has a layout.
            if unsafe { stream.store_row(slot, self.output_layouts.len()) } {
                self.attempts.late_error = stream.get_row_error();
                if self.attempts.late_error.is_some() && self.attempts.missing_index.is_some() {
                    break;
                }
                self.attempts.returned_row_count += 1;
                self.attempts.is_error_in_row = self.attempts.late_error.is_some();
                return true;
            }
            match stream.receive_event() {
                Ok(ScanEvent::Batch(batch)) => (stream.start_batch(batch, &self.output_layouts))
                    .unwrap_or_else(|error| raise_scan_error(error)),
                Ok(ScanEvent::Done(statistics)) => self.finish_scan(statistics),
                Err(error) => {
                    self.attempts.late_error = Some(error);
                    break;
                }
            }
        }
        // SAFETY: The slot belongs to the node.
        unsafe { pg_sys::ExecClearTuple(self.node.read().ss.ss_ScanTupleSlot) };
        false
    }

    fn finish_scan(&mut self, statistics: ScanStatistics) {
        record_scan_times(&statistics);
        if !self.has_hidden_rows() {
            let row_count = statistics.image_row_count + statistics.tail_row_count;
            count_table_reads(&self.fragment.source, 0, row_count);
        }
        let totals = self.statistics.get_or_insert_default();
        let wait_micros = totals.freshness_wait_micros + statistics.freshness_wait_micros;
        totals.add_fragment(&statistics);
        totals.freshness_wait_micros = wait_micros;
        // Those of all rescans would take unbounded memory.
        totals.cache_outcomes = statistics.cache_outcomes;
        self.leave_stream(Phase::Finished);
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
            fetch_next_row(self.row_plan).map_or(ptr::null_mut(), |slot| {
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
                pg_sys::UpdateChangedParamSet(self.row_plan.as_ptr(), changed_parameters);
                self.oversized_inputs
                    .apply_changed_parameters(changed_parameters);
                let query_memory = (*self.node.read().ss.ps.state).es_query_cxt;
                self.varying_parameters = PgMemoryContexts::For(query_memory).switch_to(|_| {
                    pg_sys::bms_add_members(self.varying_parameters, changed_parameters)
                });
            });
            if self.get_row_path_reason().is_none() {
                return run_guarded(|| self.leave_stream(Phase::NotStarted));
            }
            if self.row_plan.read().chgParam.is_null() {
                unguarded::ExecReScan(self.row_plan.as_ptr());
            }
            if !changed_parameters.is_null() && run_guarded(|| self.can_path_depend_on_parameters())
            {
                run_guarded(|| self.leave_row_path());
            }
        }
    }

    fn leave_stream(&mut self, next_phase: Phase) {
        if let Phase::Streaming(stream) = std::mem::replace(&mut self.phase, next_phase) {
            match stream.is_recorded() {
                true => self.recorded_stream = Some(stream),
                false => stream.close_spool(),
            }
        }
    }

    pub fn end(&mut self) {
        self.leave_stream(Phase::Finished);
        if let Some(stream) = self.recorded_stream.take() {
            stream.close_spool();
        }
        // SAFETY: The row plan is initialized, and this is its last use.
        unsafe { pg_sys::ExecEndNode(self.row_plan.as_ptr()) };
    }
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
