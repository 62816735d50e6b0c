//! Runs the subplans of a scan's local inputs.

use std::rc::Rc;

use lakeshared_plan::count_row_bytes;
use pgrx::PgMemoryContexts;
use pgrx::pg_sys::{self, EState, Oid, PlanState, TupleTableSlot};

use super::fetch_next_row;
use crate::nodes::Pointer;
use crate::settings::MAX_LOCAL_INPUT_ROW_COUNT;
use crate::source::{LocalSource, Source};
use crate::translate::{LocalRows, copy_constant};
use crate::unguarded::{self, run_guarded};

/// The limit for the local inputs of one scan, which are part of one message.
pub const MAX_LOCAL_BYTE_COUNT: usize = 128 << 20;

struct Subplan {
    id: i32,
    state: Pointer<PlanState>,
    type_oids: Vec<Oid>,
}

#[derive(Default)]
pub struct LocalInputs {
    /// The subplans that have not run for the current scan.
    pending_subplans: Vec<Subplan>,
    started_subplans: Vec<(i32, Pointer<PlanState>)>,
    pub rows: Rc<LocalRows>,
    byte_count: usize,
}

/// The subplans that have exceeded a limit together. They would do so again for the same parameters.
#[derive(Default)]
pub struct OversizedInputs(Vec<(i32, Pointer<PlanState>)>);

impl OversizedInputs {
    /// # Safety
    /// `changed_parameters` must be null or a valid set.
    pub unsafe fn apply_changed_parameters(&mut self, changed_parameters: *mut pg_sys::Bitmapset) {
        // SAFETY: Each subplan is initialized.
        let is_changed = |(_, state): &(i32, Pointer<PlanState>)| unsafe {
            pg_sys::bms_overlap((*state.read().plan).extParam, changed_parameters)
        };
        if self.0.iter().any(is_changed) {
            self.0.clear();
        }
    }
}

pub fn get_subplan_state(executor: Pointer<EState>, plan_id: i32) -> Pointer<PlanState> {
    // SAFETY: The executor has a state for each subplan of the statement.
    unsafe { Pointer::new(pg_sys::list_nth(executor.read().es_subplanstates, plan_id - 1).cast()) }
}

impl LocalInputs {
    pub fn new(source: &Source, executor: Pointer<EState>) -> LocalInputs {
        let mut inputs = source.list_local_inputs();
        inputs.sort_by_key(|input| input.plan_id.get());
        inputs.dedup_by_key(|input| input.plan_id.get());
        let pending_subplans = inputs.iter().map(|input| {
            let id = input.plan_id.get();
            let state = get_subplan_state(executor, id);
            let type_oids = input
                .columns
                .iter()
                .map(|column| column.get_base_type())
                .collect();
            Subplan {
                id,
                state,
                type_oids,
            }
        });
        LocalInputs {
            pending_subplans: pending_subplans.collect(),
            ..LocalInputs::default()
        }
    }

    /// Leaves all other inputs without rows.
    pub fn retain_subplans(&mut self, inputs: &[&LocalSource]) {
        (self.pending_subplans)
            .retain(|subplan| inputs.iter().any(|input| input.plan_id.get() == subplan.id));
    }

    pub fn has_pending_subplans(&self) -> bool {
        !self.pending_subplans.is_empty()
    }

    /// Sets `rows`, and returns whether they are within the limits.
    ///
    /// # Safety
    /// The caller must follow the rules of [`crate::unguarded`].
    pub unsafe fn run_subplans(&mut self, oversized_inputs: &mut OversizedInputs) -> bool {
        let is_pending =
            |&(id, _): &(i32, _)| self.pending_subplans.iter().any(|plan| plan.id == id);
        if !oversized_inputs.0.is_empty() && oversized_inputs.0.iter().all(is_pending) {
            return false;
        }
        while let Some(&Subplan { id, state, .. }) = self.pending_subplans.last() {
            self.started_subplans.push((id, state));
            // SAFETY: The subplan is initialized, and the caller guarantees the absence of destructors.
            unsafe {
                unguarded::ExecReScan(state.as_ptr());
                while let Some(slot) = fetch_next_row(state) {
                    if !run_guarded(|| self.add_row(slot)) {
                        // The limit of rows applies to each input, and that of bytes to their sum.
                        oversized_inputs.0 = match self.byte_count > MAX_LOCAL_BYTE_COUNT {
                            true => self.started_subplans.clone(),
                            false => vec![(id, state)],
                        };
                        return false;
                    }
                }
            }
            self.pending_subplans.pop();
        }
        true
    }

    /// Copies a row of the last pending subplan, and returns whether it is within the limits.
    fn add_row(&mut self, slot: Pointer<TupleTableSlot>) -> bool {
        let subplan = self.pending_subplans.last().expect("a subplan is running");
        // SAFETY: The slot starts with columns of these types. The row's memory holds detoasted values.
        let row: Vec<_> = unsafe {
            pg_sys::slot_getsomeattrs(slot.as_ptr(), subplan.type_oids.len() as i32);
            let copy_value = |(index, &type_oid)| {
                let is_null = *slot.read().tts_isnull.add(index);
                copy_constant(
                    (!is_null).then(|| *slot.read().tts_values.add(index)),
                    type_oid,
                )
            };
            let mut row_memory = PgMemoryContexts::new("local input row");
            row_memory.switch_to(|_| {
                subplan
                    .type_oids
                    .iter()
                    .enumerate()
                    .map(copy_value)
                    .collect()
            })
        };
        self.byte_count += count_row_bytes(&row);
        let rows = Rc::make_mut(&mut self.rows).entry(subplan.id).or_default();
        rows.push(row);
        rows.len() <= MAX_LOCAL_INPUT_ROW_COUNT.get() as usize
            && self.byte_count <= MAX_LOCAL_BYTE_COUNT
    }
}
