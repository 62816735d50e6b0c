//! What the planner hooks know about each relation of the query that is being planned.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

use pgrx::PgMemoryContexts;
use pgrx::pg_sys::{self, RelOptInfo};

use super::Rel;
use super::describe::{Description, JoinInputs};
use super::path::ScanSpecification;
use crate::translate::Unsupported;

#[derive(Default)]
pub struct RelationState {
    pub description: Option<Result<Rc<Description>, Unsupported>>,
    /// The ways in which the planner has built this join.
    pub join_inputs: Vec<JoinInputs>,
    /// The contents of the relation's columnar paths. Each path has its index.
    pub specifications: Vec<Rc<ScanSpecification>>,
    /// Why operations on top of the relation were not pushed down.
    pub notes: Vec<String>,
    /// Whether the statement can ask how a value of this table is stored, once that is known.
    pub may_inspect_representation: Option<bool>,
}

thread_local! {
    static RELATION_STATES: RefCell<HashMap<*mut RelOptInfo, RelationState>> = RefCell::default();
}

/// Removes a relation's state when PostgreSQL frees the relation, also after an error.
struct StateRemover(*mut RelOptInfo);

impl Drop for StateRemover {
    fn drop(&mut self) {
        // The map is already destroyed if this runs in an exit handler.
        let _ = RELATION_STATES.try_with(|states| states.borrow_mut().remove(&self.0));
    }
}

/// `read` must not call PostgreSQL.
pub fn read_state<T>(rel: Rel, read: impl FnOnce(&RelationState) -> T) -> Option<T> {
    RELATION_STATES.with_borrow(|states| states.get(&rel.as_ptr()).map(read))
}

/// `update` must not call PostgreSQL.
pub fn update_state<T>(rel: Rel, update: impl FnOnce(&mut RelationState) -> T) -> T {
    if read_state(rel, |_| ()).is_none() {
        // SAFETY: The planner allocates each relation as one chunk.
        let context = unsafe { pg_sys::GetMemoryChunkContext(rel.as_ptr().cast()) };
        PgMemoryContexts::For(context).leak_and_drop_on_delete(StateRemover(rel.as_ptr()));
    }
    RELATION_STATES.with_borrow_mut(|states| update(states.entry(rel.as_ptr()).or_default()))
}

/// Makes the ColumnarScan of `rel` explain why `operation` runs on top of it, in PostgreSQL.
pub fn add_note(rel: Rel, operation: &str, reason: &Unsupported) {
    crate::explain::record_note(operation, reason);
    let note = format!("{operation}: {reason}");
    update_state(rel, |state| {
        crate::nodes::insert_unique(&mut state.notes, note)
    });
}

/// Makes the ColumnarScans of the inputs of the join `rel` explain why it runs in PostgreSQL.
pub fn add_join_note(rel: Rel, reason: &Unsupported) {
    if let Some(inputs) = read_state(rel, |state| state.join_inputs.first().copied()).flatten() {
        add_note(inputs.outer_rel, "join", reason);
        add_note(inputs.inner_rel, "join", reason);
    }
}
