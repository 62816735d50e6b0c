//! What the planner hooks know about each relation of the query that is being planned.

use std::cell::RefCell;
use std::collections::HashMap;
use std::hash::Hash;
use std::rc::Rc;
use std::thread::LocalKey;

use pgrx::PgMemoryContexts;
use pgrx::pg_sys::{self, PlannerInfo, RelOptInfo};

use super::describe::{Description, JoinInputs};
use super::path::ScanSpecification;
use super::{Rel, Root};
use crate::nodes::Pointer;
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
}

/// Results of searches through one query level.
#[derive(Clone, Copy, Default)]
pub struct LevelState {
    pub inspects_representation: Option<bool>,
    pub inspects_numeric_header: Option<bool>,
    pub is_volatile: Option<bool>,
}

thread_local! {
    static RELATION_STATES: RefCell<HashMap<*mut RelOptInfo, RelationState>> = RefCell::default();
    /// The key includes whether the planner has finished rewriting the level's expressions.
    static LEVEL_STATES: RefCell<HashMap<(*mut PlannerInfo, bool), LevelState>> = RefCell::default();
}

/// Removes the state of a planner structure when PostgreSQL frees that, also after an error.
struct StateRemover<K: Eq + Hash + 'static, V: 'static> {
    states: &'static LocalKey<RefCell<HashMap<K, V>>>,
    key: K,
}

impl<K: Eq + Hash, V> StateRemover<K, V> {
    fn attach_to<T>(self, structure: Pointer<T>) {
        // SAFETY: The planner allocates each relation and each query level as one chunk.
        let context = unsafe { pg_sys::GetMemoryChunkContext(structure.as_ptr().cast()) };
        PgMemoryContexts::For(context).leak_and_drop_on_delete(self);
    }
}

impl<K: Eq + Hash, V> Drop for StateRemover<K, V> {
    fn drop(&mut self) {
        // The map is already destroyed if this runs in an exit handler.
        let _ = (self.states).try_with(|states| states.borrow_mut().remove(&self.key));
    }
}

/// Returns the result of `search` for `level`, which is cached in the field that `get_field` selects.
/// Each table of a statement asks about all of its levels.
pub fn search_level_once(
    level: Root,
    get_field: fn(&mut LevelState) -> &mut Option<bool>,
    search: impl FnOnce() -> bool,
) -> bool {
    let key = (level.as_ptr(), !level.read().simple_rel_array.is_null());
    let state = LEVEL_STATES.with_borrow(|states| states.get(&key).copied());
    if let Some(result) = state.and_then(|mut state| *get_field(&mut state)) {
        return result;
    } else if state.is_none() {
        let states = &LEVEL_STATES;
        StateRemover { states, key }.attach_to(level);
    }
    let result = search();
    LEVEL_STATES.with_borrow_mut(|states| *get_field(states.entry(key).or_default()).insert(result))
}

/// `read` must not call PostgreSQL.
pub fn read_state<T>(rel: Rel, read: impl FnOnce(&RelationState) -> T) -> Option<T> {
    RELATION_STATES.with_borrow(|states| states.get(&rel.as_ptr()).map(read))
}

/// `update` must not call PostgreSQL.
pub fn update_state<T>(rel: Rel, update: impl FnOnce(&mut RelationState) -> T) -> T {
    if read_state(rel, |_| ()).is_none() {
        let (states, key) = (&RELATION_STATES, rel.as_ptr());
        StateRemover { states, key }.attach_to(rel);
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
