//! The state machine of one ColumnarScan.

use std::cell::Cell;
use std::ptr;

use lakeshared_plan::{Query, ResultBatch, ScanError, ScanStatistics};
use lakeshared_types::Lsn;
use pgrx::pg_sys::{CustomScanState, ExprState, PlanState, TupleTableSlot};
use pgrx::prelude::*;
use pgrx::{PgMemoryContexts, PgTupleDesc};

use super::rows::{MalformedBatch, OutputLayout, Row};
use super::snapshot::get_scan_lsn;
use super::{raise_required_error, raise_scan_error};
use crate::client::{RemoteScan, ScanEvent};
use crate::fragment::{Fragment, Source};
use crate::nodes::{Pointer, read_list};
use crate::settings::{ColumnarMode, MODE, record_freshness_wait};
use crate::translate::{Output, translate_fragment};

thread_local! {
    /// The start time of the last statement that found the scan nodes unavailable. Its other scans,
    /// including those inside row paths, do not wait for the same timeout again.
    static UNAVAILABLE_STATEMENT_TIME: Cell<pg_sys::TimestampTz> = const { Cell::new(0) };
}

struct RowStream {
    remote_scan: RemoteScan,
    outputs: Vec<Output>,
    batch: ResultBatch,
    next_row_index: usize,
}

enum Phase {
    NotStarted,
    Streaming(RowStream),
    Finished,
    /// Rescans stay on the row path, because it shares subplans with the node's own expressions.
    RowPath {
        reason: String,
    },
}

pub struct ColumnarScan {
    node: Pointer<CustomScanState>,
    pub fragment: Fragment,
    row_plan: Pointer<PlanState>,
    runtime_constants: Vec<Pointer<ExprState>>,
    output_layouts: Vec<OutputLayout>,
    /// It is decided at executor start, since later writes are invisible to the snapshot.
    lsn: Result<Lsn, String>,
    phase: Phase,
    /// The totals of the scans that completed, one for each rescan.
    pub statistics: Option<ScanStatistics>,
}

impl ColumnarScan {
    pub fn new(mut node: Pointer<CustomScanState>, flags: i32) -> ColumnarScan {
        // SAFETY: The node is initialized up to its begin callback, and `create_scan_plan` made its
        // plan, which has one child.
        unsafe {
            let (plan, executor) = (
                &*node.ss.ps.plan.cast::<pg_sys::CustomScan>(),
                node.ss.ps.state,
            );
            let fragment = Fragment::decode(plan.custom_private);
            let row_plan = read_list::<pg_sys::Plan>(plan.custom_plans)[0];
            let row_plan = pg_sys::ExecInitNode(row_plan.as_ptr(), executor, flags);
            node.custom_ps = pg_sys::lappend(ptr::null_mut(), row_plan.cast());
            let constants = pg_sys::ExecInitExprList(plan.custom_exprs, node.as_ptr().cast());
            let columns =
                PgTupleDesc::from_pg_unchecked((*node.ss.ss_ScanTupleSlot).tts_tupleDescriptor);
            let output_layouts = (columns.iter())
                .map(|column| OutputLayout {
                    is_by_value: column.attbyval,
                    length: column.attlen,
                })
                .collect();
            let lsn = match Pointer::from_nullable((*executor).es_snapshot) {
                Some(snapshot) => get_scan_lsn(&fragment.source, snapshot),
                None => Err("the query has no snapshot".to_owned()),
            };
            ColumnarScan {
                node,
                fragment,
                row_plan: Pointer::new(row_plan),
                runtime_constants: read_list(constants),
                output_layouts,
                lsn,
                phase: Phase::NotStarted,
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

    /// Returns null after the last row.
    pub fn fetch_row(&mut self) -> *mut TupleTableSlot {
        loop {
            match &mut self.phase {
                Phase::NotStarted => self.start_scan(),
                Phase::Finished => return ptr::null_mut(),
                Phase::RowPath { .. } => return self.fetch_from_row_path(),
                Phase::Streaming(stream) if stream.next_row_index == stream.batch.row_count => {
                    match stream.remote_scan.receive_event() {
                        Ok(ScanEvent::Batch(batch)) => {
                            (stream.batch, stream.next_row_index) = (batch, 0)
                        }
                        Ok(ScanEvent::Done(statistics)) => self.finish_scan(statistics),
                        Err(error) => raise_scan_error(error),
                    }
                }
                Phase::Streaming(stream) => {
                    if store_next_row(self.node, stream, &self.output_layouts).is_err() {
                        raise_scan_error(ScanError::Internal(
                            "a result batch is malformed".to_owned(),
                        ));
                    }
                    if let Some(slot) = self.filter_and_project() {
                        return slot;
                    }
                }
            }
        }
    }

    fn start_scan(&mut self) {
        // SAFETY: The function reads a global variable.
        let statement_time = unsafe { pg_sys::GetCurrentStatementStartTimestamp() };
        let is_required = MODE.get() == ColumnarMode::Require;
        if !is_required && UNAVAILABLE_STATEMENT_TIME.get() == statement_time {
            return self.use_row_path("the scan nodes are unavailable".to_owned());
        }
        match self.send_query() {
            Ok(()) => {}
            Err(ScanError::Refused(reason)) => self.use_row_path(reason),
            // Scan nodes may evaluate an expression for rows that PostgreSQL never reaches, so the
            // row path decides whether the query fails.
            Err(ScanError::Sql { message, .. })
                if !is_required || !self.is_row_path_sequential() =>
            {
                self.use_row_path(format!("a scan node raised an error: {message}"));
            }
            Err(ScanError::Unavailable(reason)) if !is_required => {
                UNAVAILABLE_STATEMENT_TIME.set(statement_time);
                self.use_row_path(reason);
            }
            Err(error) => raise_scan_error(error),
        }
    }

    fn send_query(&mut self) -> Result<(), ScanError> {
        let lsn = self.lsn.clone().map_err(ScanError::Refused)?;
        // SAFETY: The expression states belong to this node, and compute the fragment's constants.
        let translation = unsafe {
            let context = self.node.ss.ps.ps_ExprContext;
            PgMemoryContexts::For((*context).ecxt_per_tuple_memory).switch_to(|memory| {
                memory.reset();
                let evaluate = |constant: &Pointer<ExprState>| {
                    let mut is_null = false;
                    let value = pg_sys::ExecEvalExpr(constant.as_ptr(), context, &mut is_null);
                    (!is_null).then_some(value)
                };
                translate_fragment(
                    &self.fragment,
                    self.runtime_constants.iter().map(evaluate).collect(),
                )
            })
        };
        let translation = translation.map_err(|reason| ScanError::Refused(reason.to_string()))?;
        let (mut remote_scan, mut event) = RemoteScan::start(Query {
            lsn,
            plan: translation.plan,
        })?;
        loop {
            match event {
                ScanEvent::Batch(batch) if batch.row_count == 0 => {
                    event = remote_scan.receive_event()?
                }
                ScanEvent::Batch(batch) => {
                    let outputs = translation.outputs;
                    self.phase = Phase::Streaming(RowStream {
                        remote_scan,
                        outputs,
                        batch,
                        next_row_index: 0,
                    });
                    return Ok(());
                }
                ScanEvent::Done(statistics) => {
                    self.finish_scan(statistics);
                    return Ok(());
                }
            }
        }
    }

    fn finish_scan(&mut self, statistics: ScanStatistics) {
        record_freshness_wait(statistics.freshness_wait_micros);
        let totals = self.statistics.get_or_insert_default();
        totals.freshness_wait_micros += statistics.freshness_wait_micros;
        totals.image_row_count += statistics.image_row_count;
        totals.tail_row_count += statistics.tail_row_count;
        self.phase = Phase::Finished;
    }

    /// In `require` mode, any other row path reads tables through indexes or further ColumnarScans.
    fn is_row_path_sequential(&self) -> bool {
        let is_single_table = |source: &Source| matches!(source, Source::Table(table) if table.leaf_oids == [table.relation_oid]);
        !self.fragment.is_grouped && is_single_table(&self.fragment.source)
    }

    fn use_row_path(&mut self, reason: String) {
        if MODE.get() == ColumnarMode::Require && self.is_row_path_sequential() {
            raise_required_error(self.fragment.source.list_tables()[0].relation_oid, &reason);
        }
        self.phase = Phase::RowPath { reason };
    }

    /// The parent node expects a virtual slot, so this does not return the row plan's own slot.
    fn fetch_from_row_path(&mut self) -> *mut TupleTableSlot {
        // SAFETY: The row plan has the node's target list, so both slots have the same columns.
        unsafe {
            let source = pg_sys::ExecProcNode(self.row_plan.as_ptr());
            if source.is_null() || u32::from((*source).tts_flags) & pg_sys::TTS_FLAG_EMPTY != 0 {
                return ptr::null_mut();
            }
            let slot = pg_sys::ExecClearTuple(self.node.ss.ps.ps_ResultTupleSlot);
            let column_count = (*(*slot).tts_tupleDescriptor).natts;
            pg_sys::slot_getsomeattrs(source, column_count);
            (*slot)
                .tts_values
                .copy_from((*source).tts_values, column_count as usize);
            (*slot)
                .tts_isnull
                .copy_from((*source).tts_isnull, column_count as usize);
            pg_sys::ExecStoreVirtualTuple(slot)
        }
    }

    /// This replaces `ExecScan`, which in an EvalPlanQual recheck would not run the scan.
    fn filter_and_project(&mut self) -> Option<*mut TupleTableSlot> {
        let state = &self.node.ss.ps;
        // SAFETY: The scan slot holds a row. The node always has a projection, because the scan
        // tuple has a column that the target list lacks.
        unsafe {
            (*state.ps_ExprContext).ecxt_scantuple = self.node.ss.ss_ScanTupleSlot;
            if state.qual.is_null() || pg_sys::ExecQual(state.qual, state.ps_ExprContext) {
                return Some(pg_sys::ExecProject(state.ps_ProjInfo));
            }
            if let Some(instrumentation) = state.instrument.as_mut() {
                instrumentation.nfiltered1 += 1.0;
            }
        }
        check_for_interrupts!();
        None
    }

    pub fn restart(&mut self) {
        let changed_parameters = self.node.ss.ps.chgParam;
        // SAFETY: The row plan is initialized. With changed parameters, its next fetch rescans it.
        unsafe {
            if !changed_parameters.is_null() {
                pg_sys::UpdateChangedParamSet(self.row_plan.as_ptr(), changed_parameters);
            }
            if !matches!(self.phase, Phase::RowPath { .. }) {
                self.phase = Phase::NotStarted;
            } else if self.row_plan.chgParam.is_null() {
                pg_sys::ExecReScan(self.row_plan.as_ptr());
            }
        }
    }

    pub fn end(&mut self) {
        self.phase = Phase::Finished;
        // SAFETY: The row plan is initialized, and this is its last use.
        unsafe { pg_sys::ExecEndNode(self.row_plan.as_ptr()) };
    }
}

/// Stores the next row of `stream` in the scan slot, and frees the previous row.
fn store_next_row(
    node: Pointer<CustomScanState>,
    stream: &mut RowStream,
    layouts: &[OutputLayout],
) -> Result<(), MalformedBatch> {
    let row = Row {
        batch: &stream.batch,
        index: stream.next_row_index,
    };
    stream.next_row_index += 1;
    // SAFETY: The slot is virtual, and has a column for each layout. An error restores the memory
    // context during abort.
    unsafe {
        let slot = pg_sys::ExecClearTuple(node.ss.ss_ScanTupleSlot);
        let row_memory = (*node.ss.ps.ps_ExprContext).ecxt_per_tuple_memory;
        pg_sys::MemoryContextReset(row_memory);
        let outer_memory = pg_sys::MemoryContextSwitchTo(row_memory);
        for (index, &layout) in layouts.iter().enumerate() {
            let output = stream.outputs.get(index);
            let value = output.map_or(Ok(None), |&output| row.read_output(output, layout))?;
            *(*slot).tts_values.add(index) = value.unwrap_or(pg_sys::Datum::null());
            *(*slot).tts_isnull.add(index) = value.is_none();
        }
        pg_sys::MemoryContextSwitchTo(outer_memory);
        pg_sys::ExecStoreVirtualTuple(slot);
    }
    Ok(())
}
