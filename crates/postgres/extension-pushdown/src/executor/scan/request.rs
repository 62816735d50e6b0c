//! Sends the query of a scan, and again after an error that another plan or a further value can avoid.

use std::cell::Cell;
use std::collections::HashSet;

use lakeshared_plan::{
    CacheUse, LOCAL_INPUT_LIMIT_REASON, MEMORY_LIMIT_REASON, MISSING_VALUE_SQLSTATE, MaskScope,
    Plan, Query, RowConsumer, RowOrder, ScanError, UNMASKABLE_SQLSTATE, is_transient_refusal,
    mask_errors, may_raise_unread_error,
};
use lakeshared_types::{Lsn, RelationId};
use pgrx::PgMemoryContexts;
use pgrx::pg_sys::{self, ErrorData};

use super::{ColumnarScan, Phase};
use crate::client::{RemoteScan, ScanEvent};
use crate::error_text::build_error_data;
use crate::executor::activity::count_table_reads;
use crate::executor::choices::Failure;
use crate::executor::constants::RuntimeConstant;
use crate::executor::hidden_rows::may_test_toasted_value;
use crate::executor::partial_reads::ReadExtent;
use crate::executor::replay::Recording;
use crate::executor::row_stream::RowStream;
use crate::executor::saved_settings::SavedSettings;
use crate::executor::{get_statement_time, parse_sqlstate, raise_scan_error};
use crate::fragment::Fragment;
use crate::function_server::DATA_EXCEPTION_CLASS;
use crate::nodes::Pointer;
use crate::own_writes::{OwnWrites, count_changed_rows};
use crate::settings::{AGGREGATE_CACHE, ColumnarMode, MODE};
use crate::source::Source;
use crate::translate::{ConstantValue, Translation, Unsupported, translate_fragment};

/// After this many starts, a false condition without columns selects the row path, which tests it
/// without a request. That choice is final, so a few outer rows do not justify it.
const MAX_UNGATED_START_COUNT: u64 = 16;
/// The rows that an ordered scan computes first, for a cursor and for a consumer of all rows.
const CURSOR_ROW_COUNT: usize = 1 << 10;
const BULK_ROW_COUNT: usize = 1 << 16;
const OVERFLOW_SQLSTATES: [&str; 2] = ["22003", "22008"];

thread_local! {
    /// The start time of the last statement that found the scan nodes unavailable. Its other scans,
    /// including those inside row paths, do not wait for the same timeout again.
    static UNAVAILABLE_STATEMENT_TIME: Cell<pg_sys::TimestampTz> = const { Cell::new(0) };
}

/// What PostgreSQL must compute before the next attempt to send the query.
#[derive(Clone, Copy)]
pub enum Prerequisite {
    Constant { index: usize },
    LocalInputs,
}

/// What the requests since the start of a scan have shown.
#[derive(Default)]
pub struct Attempts {
    /// The error of the last request, if it came after the first row.
    pub late_error: Option<ScanError>,
    pub returned_row_count: u64,
    /// Whether `late_error` is that of the last counted row, which the parent node does not get.
    pub is_error_in_row: bool,
    /// A constant that the last request lacked.
    pub missing_index: Option<usize>,
    /// The tables that remain in the last request after partition pruning.
    pub scanned_relations: Option<HashSet<RelationId>>,
    masks_all_operators: bool,
    /// Whether the last request can fail for a row of a subquery that PostgreSQL does not read.
    may_raise_unread_error: bool,
    /// The request that returned the first row, if it was sorted so that another one can resume it.
    first_request: Option<SortedRequest>,
}

struct SortedRequest {
    sequence: RowSequence,
    /// A later request prunes partitions only with these, since its tables decide the order.
    constant_values: Vec<ConstantValue>,
    settings: SavedSettings,
}

/// Two sorted requests of one scan return the same rows in the same order if this is equal.
#[derive(PartialEq)]
struct RowSequence {
    order: RowOrder,
    masks_all_operators: bool,
}

impl ColumnarScan {
    /// Sends the query, selects the row path, or prepares another attempt. The caller raises the error.
    pub(super) fn attempt_scan(&mut self) -> Result<Option<Prerequisite>, Pointer<ErrorData>> {
        let result = match self.attempts.late_error.take() {
            Some(error) => {
                let attempts = &mut self.attempts;
                // The row path can still decide about the error of the first row.
                if attempts.may_raise_unread_error
                    && attempts.is_error_in_row
                    && attempts.returned_row_count == 1
                {
                    attempts.returned_row_count = 0;
                }
                Err(error)
            }
            None => self.send_query(),
        };
        let result = (result.or_else(|error| self.prepare_retry(error)))
            .and_then(|next| next.map_or(Ok(None), |next| self.omit_unreached_input(next)));
        let result = result.or_else(|error| self.handle_failure(error).map(|()| None));
        result.map_err(|error| match unwrap_policy_error(error) {
            ScanError::Sql { sqlstate, message } => {
                build_error_data(parse_sqlstate(&sqlstate), &message)
            }
            error => raise_scan_error(error),
        })
    }

    /// Returns `error` if another attempt would also fail.
    fn prepare_retry(&mut self, error: ScanError) -> Result<Option<Prerequisite>, ScanError> {
        let ScanError::Sql { sqlstate, message } = unwrap_policy_error(error.clone()) else {
            return Err(error);
        };
        let reached_index = (sqlstate == MISSING_VALUE_SQLSTATE).then(|| {
            message
                .parse::<usize>()
                .expect("the message is a constant's index")
        });
        let missing_index =
            reached_index.filter(|&index| self.runtime_constants[index].is_missing());
        // With a missing value, the row of any other error may not exist.
        if let Some(index) = missing_index.or(self.attempts.missing_index) {
            return Ok(Some(Prerequisite::Constant { index }));
        }
        let is_final = error.to_row_error().is_none()
            || self.has_barrier_view()
            || self.attempts.returned_row_count > 0
            || std::mem::replace(&mut self.attempts.masks_all_operators, true);
        match reached_index {
            _ if !is_final => Ok(None),
            // Evaluating a failed constant again raises its error.
            Some(index) => Ok(Some(Prerequisite::Constant { index })),
            None => Err(error),
        }
    }

    /// Selects the row path, or returns `error`.
    fn handle_failure(&mut self, error: ScanError) -> Result<(), ScanError> {
        let is_internal = matches!(&error, ScanError::Sql { sqlstate, .. } if self.may_be_internal_error(sqlstate));
        let can_reveal_hidden_row = self.lsn.is_ok()
            && self.has_hidden_rows()
            && (is_internal || self.has_barrier_view() || error.to_row_error().is_none());
        match error {
            error if self.attempts.returned_row_count > 0 => return Err(error),
            ScanError::Refused(reason)
                if is_transient_refusal(&reason)
                    && !self.prepare_row_path(&self.describe_refusal(&reason)) =>
            {
                return Err(match reason.starts_with(LOCAL_INPUT_LIMIT_REASON) {
                    true => ScanError::Overloaded(reason),
                    false => ScanError::Unavailable(reason),
                });
            }
            // The message, and in `require` mode the failure itself, can depend on a hidden row.
            ScanError::Refused(_) | ScanError::Sql { .. } if can_reveal_hidden_row => {
                let reason = "scan nodes refused or failed, possibly for a hidden row".to_owned();
                self.phase = Phase::RowPath { reason };
            }
            ScanError::Sql { message, .. } if is_internal => {
                let message = message.replace(ScanError::FIELD_SEPARATOR, " ");
                let reason = format!("a scan node raised an error: {message}");
                self.restrict_row_path(self.attempts.may_raise_unread_error);
                self.phase = Phase::RowPath { reason };
            }
            ScanError::Refused(reason) => {
                self.record_refusal_reason(&reason);
                self.use_row_path(reason);
            }
            // The load of analysts must not fail the application's writes.
            ScanError::Overloaded(reason)
                if (self.fragment.is_modification_input || self.is_in_modification())
                    && self.prepare_row_path(&Failure::Nodes) =>
            {
                self.use_row_path(reason)
            }
            // No retry can succeed, and the role has no limit that the row path would evade.
            ScanError::Overloaded(reason)
                if reason.starts_with(MEMORY_LIMIT_REASON)
                    && !crate::origin::has_memory_limit()
                    && MODE.get() != ColumnarMode::Require
                    && self.prepare_row_path(&Failure::Nodes) =>
            {
                self.use_row_path(reason)
            }
            ScanError::Unavailable(reason)
                if MODE.get() != ColumnarMode::Require
                    && self.prepare_row_path(&Failure::Nodes) =>
            {
                UNAVAILABLE_STATEMENT_TIME.set(get_statement_time());
                self.use_row_path(reason);
            }
            error => return Err(error),
        }
        Ok(())
    }

    /// Returns whether PostgreSQL can lack this error for the same rows. Aggregates and window frames
    /// have intermediate values that can overflow, and a function process has its own resources.
    fn may_be_internal_error(&self, sqlstate: &str) -> bool {
        fn combines_rows(fragment: &Fragment) -> bool {
            fragment.grouping.is_some()
                || !fragment.windows.is_empty()
                || fragment
                    .source
                    .list_branches()
                    .into_iter()
                    .any(combines_rows)
        }
        !sqlstate.starts_with(DATA_EXCEPTION_CLASS)
            || self.attempts.may_raise_unread_error
            || (OVERFLOW_SQLSTATES.contains(&sqlstate) && combines_rows(&self.fragment))
    }

    /// Returns whether the statement has an `UPDATE`, `DELETE` or `MERGE`, or a CTE that writes.
    fn is_in_modification(&self) -> bool {
        use pg_sys::CmdType::{CMD_DELETE, CMD_MERGE, CMD_UPDATE};
        // SAFETY: The node has an executor state, with the statement's plan.
        let statement = unsafe { &*(*self.node.read().ss.ps.state).es_plannedstmt };
        statement.hasModifyingCTE
            || matches!(statement.commandType, CMD_UPDATE | CMD_DELETE | CMD_MERGE)
    }

    /// PostgreSQL tests a condition without columns before it reads the inputs of its join. Returns
    /// the index of the first one that is not known to be true, if it can guard a subquery or user
    /// code, or if it saves a request for each outer row.
    fn find_unpassed_gate(&self) -> Option<usize> {
        if self.start_count < MAX_UNGATED_START_COUNT
            && !(self.runtime_constants.iter()).any(RuntimeConstant::is_missing)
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

    /// Returns `None` if `prerequisite` is in a join input whose other input is empty.
    fn omit_unreached_input(
        &mut self,
        prerequisite: Prerequisite,
    ) -> Result<Option<Prerequisite>, ScanError> {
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
        // The answer must not reveal a hidden row.
        if self.has_hidden_rows()
            || (self.local_inputs.has_pending_subplans() && !source.list_local_inputs().is_empty())
        {
            return Ok(false);
        }
        let fragment = Fragment {
            runtime_constants: self.fragment.runtime_constants.clone(),
            ..Fragment::new(source, Vec::new())
        };
        let (Ok(Translation::Complete { plan, .. }), &Ok(lsn)) =
            (self.translate_fragment(&fragment), &self.lsn)
        else {
            return Ok(false);
        };
        match start_remote_scan(lsn, plan, &self.fragment, self.has_hidden_rows()) {
            Ok((_, event)) => Ok(matches!(event, ScanEvent::Done(_))),
            // The join can skip the rows that cause these.
            Err(ScanError::Sql { .. } | ScanError::Refused(_) | ScanError::Overloaded(_)) => {
                Ok(false)
            }
            Err(error) => Err(error),
        }
    }

    fn list_constant_values(&self) -> Vec<ConstantValue> {
        Vec::from_iter(self.runtime_constants.iter().map(|constant| constant.value))
    }

    /// `fragment` must have the run-time constants of the scan's own fragment.
    fn translate_fragment(&self, fragment: &Fragment) -> Result<Translation, Unsupported> {
        match &self.attempts.first_request {
            Some(request) if self.attempts.returned_row_count > 0 => (request.settings)
                .apply_during(|| {
                    self.translate_and_prune(fragment, request.constant_values.clone())
                }),
            _ => self.translate_and_prune(fragment, self.list_constant_values()),
        }
    }

    fn translate_and_prune(
        &self,
        fragment: &Fragment,
        pruning_values: Vec<ConstantValue>,
    ) -> Result<Translation, Unsupported> {
        let (rows, unreached_inputs) =
            (&self.local_inputs.rows, &self.join_guards.unreached_inputs);
        // SAFETY: These are the values of the fragment's constants, and the context is the node's.
        unsafe {
            let context = self.node.read().ss.ps.ps_ExprContext;
            let mut row_memory = PgMemoryContexts::For((*context).ecxt_per_tuple_memory);
            row_memory.switch_to(|_| {
                translate_fragment(
                    fragment,
                    self.list_constant_values(),
                    pruning_values,
                    rows.clone(),
                    unreached_inputs.clone(),
                    OwnWrites::new(Pointer::new((*self.node.read().ss.ps.state).es_snapshot)),
                )
            })
        }
    }

    fn send_query(&mut self) -> Result<Option<Prerequisite>, ScanError> {
        if MODE.get() != ColumnarMode::Require
            && UNAVAILABLE_STATEMENT_TIME.get() == get_statement_time()
        {
            return Err(ScanError::Unavailable(
                "the scan nodes are unavailable".to_owned(),
            ));
        }
        let lsn = self.lsn.clone().map_err(ScanError::Refused)?;
        let mut row_path_reason = None;
        if self.has_barrier_view() && may_test_toasted_value(&self.fragment.source) {
            row_path_reason = Some("a condition may read a hidden value in a TOAST table");
        } else if let Some(index) = self.find_unpassed_gate() {
            if self.runtime_constants[index].is_missing() {
                return Ok(Some(Prerequisite::Constant { index }));
            }
            row_path_reason = Some("a condition without columns is not true");
        }
        if let Some(reason) = row_path_reason.filter(|_| self.attempts.returned_row_count == 0) {
            let reason = reason.to_owned();
            self.phase = Phase::RowPath { reason };
            return Ok(None);
        } else if self.local_inputs.has_pending_subplans() {
            return Ok(Some(Prerequisite::LocalInputs));
        }
        let translation = self.translate_fragment(&self.fragment);
        match translation.map_err(|reason| ScanError::Refused(reason.to_string()))? {
            Translation::ValueRequired { index } => Ok(Some(Prerequisite::Constant { index })),
            Translation::Complete {
                plan,
                missing_index,
            } => {
                self.attempts.missing_index = missing_index;
                let relations = plan.list_scans().map(|scan| scan.relation);
                self.attempts.scanned_relations = Some(relations.collect());
                if self.attempts.returned_row_count == 0 && self.repeat_earlier_failure()? {
                    return Ok(None);
                }
                self.start_stream(lsn, plan).map(|()| None)
            }
        }
    }

    /// Returns whether the request for `plan` skips returned rows, or a later one may skip its rows. It
    /// must then be sorted. Fails unless the rows to skip are those that were returned.
    fn prepare_resumption(&mut self, plan: &Plan) -> Result<bool, ScanError> {
        let describe_sequence = || RowSequence {
            order: plan.describe_row_order(),
            masks_all_operators: self.attempts.masks_all_operators,
        };
        if self.attempts.returned_row_count == 0 {
            self.attempts.first_request = self.attempts.missing_index.map(|_| SortedRequest {
                sequence: describe_sequence(),
                constant_values: self.list_constant_values(),
                settings: SavedSettings::from_session(),
            });
            return Ok(self.attempts.first_request.is_some());
        }
        match &self.attempts.first_request {
            Some(request) if request.sequence == describe_sequence() => Ok(true),
            _ => Err(ScanError::Refused(
                "the scan cannot resume, because its plan has changed since its first row"
                    .to_owned(),
            )),
        }
    }

    fn start_stream(&mut self, lsn: Lsn, mut plan: Plan) -> Result<(), ScanError> {
        let may_resume = self.prepare_resumption(&plan)?;
        // Extremes need all rows, where PostgreSQL stops at the first match.
        self.attempts.may_raise_unread_error =
            may_raise_unread_error(&plan) || self.fragment.source.has_extremes();
        if self.attempts.may_raise_unread_error
            && self.follows_unread_error
            && self.attempts.returned_row_count == 0
        {
            let reason = "a larger scan with this join has raised an error".to_owned();
            self.phase = Phase::RowPath { reason };
            return Ok(());
        }
        let (attempts, fragment) = (&self.attempts, &self.fragment);
        let consumer = RowConsumer {
            has_filter: !self.node.read().ss.ps.qual.is_null(),
            can_stop_early: fragment.tuple_fraction > 0.0
                || match self.read_extent {
                    ReadExtent::Complete => false,
                    ReadExtent::ClientControlled => fragment.is_in_cursor,
                    ReadExtent::Partial => true,
                },
        };
        let scope = match attempts.masks_all_operators {
            true => Some(MaskScope::AllOperators),
            // With a mask, a condition of the user could test a row for which the view's own fails.
            false => (plan.is_streaming() && !self.has_barrier_view())
                .then_some(MaskScope::StreamingOperators),
        };
        let mut error_column = None;
        if let Some(scope) = scope {
            let Some(masked) = mask_errors(&plan, scope, consumer) else {
                let reason = "a row failed, and the plan with error masks is too large".to_owned();
                self.phase = Phase::RowPath { reason };
                return Ok(());
            };
            error_column = masked.has_error_column.then(|| plan.count_columns());
            plan = masked.plan;
        }
        let needs_order = self.is_order_visible
            || may_resume
            || (error_column.is_some() && consumer.can_stop_early);
        if needs_order && !matches!(plan, Plan::Sort { .. } | Plan::TopN { .. }) {
            plan = Plan::Sort {
                input: Box::new(plan),
                keys: Vec::new(),
                estimated_row_count: match fragment.tuple_fraction {
                    row_count @ 1.0.. => row_count as usize,
                    _ if consumer.can_stop_early => CURSOR_ROW_COUNT,
                    _ => BULK_ROW_COUNT,
                },
            };
        }
        let can_replay = attempts.returned_row_count == 0 && !fragment.is_modification_input;
        if let Some(mut stream) = self.recorded_stream.take() {
            if can_replay && stream.rewind_for(&plan) {
                self.phase = Phase::Streaming(stream);
                return Ok(());
            }
            stream.close_spool();
        }
        // Other scans are rarely repeated, and would pay for the copies.
        let may_be_repeated = self.is_order_visible || self.start_count > 0;
        let recording = (can_replay && may_be_repeated).then(|| Recording::new(&plan));
        let (remote_scan, event) =
            start_remote_scan(lsn, plan, &self.fragment, self.has_hidden_rows())?;
        let mut stream = RowStream::new(
            remote_scan,
            event,
            fragment,
            fragment.is_modification_input
                || (self.is_in_modification() && self.read_extent != ReadExtent::Partial),
            error_column,
            attempts.returned_row_count,
        )?;
        count_table_reads(
            &fragment.source,
            (attempts.returned_row_count == 0).into(),
            0,
        );
        stream.start_recording(recording.flatten());
        match self.accept_remote_answer() {
            true => self.phase = Phase::Streaming(Box::new(stream)),
            false => stream.close_spool(),
        }
        Ok(())
    }
}

fn unwrap_policy_error(error: ScanError) -> ScanError {
    match error {
        ScanError::Sql { sqlstate, message } if sqlstate == UNMASKABLE_SQLSTATE => {
            ScanError::from_row_error(message.as_bytes())
        }
        error => error,
    }
}

fn start_remote_scan(
    lsn: Lsn,
    plan: Plan,
    fragment: &Fragment,
    has_hidden_rows: bool,
) -> Result<(RemoteScan, ScanEvent), ScanError> {
    // No other transaction can reuse a result that includes these.
    let has_own_writes = (fragment.source.list_tables().iter())
        .flat_map(|table| &table.leaf_oids)
        .any(|&oid| count_changed_rows(oid) > 0);
    RemoteScan::start(Query {
        origin: crate::origin::create_origin(),
        text: crate::origin::get_query_text(),
        lsn,
        cache_use: match AGGREGATE_CACHE.get() && !has_own_writes {
            true => CacheUse::from_plan(&plan, has_hidden_rows),
            false => CacheUse::Off,
        },
        plan,
    })
}
