//! One copy of the transaction status for all shards of a node.
//!
//! Each shard advances its own system state, but most of it is SLRU segments that no longer change:
//! 48 MiB for 200 million transactions, and up to 512 MiB.

use std::sync::Arc;

use lakeshared_lake::Manifest;
use lakeshared_pgstate::SystemState;
use parking_lot::Mutex;

use crate::context::Context;
use crate::state_files::download_missing_state;

#[derive(Default)]
pub(crate) struct SharedState {
    /// The state with the highest LSN that a shard has loaded or frozen.
    newest_state: Mutex<Option<Arc<SystemState>>>,
    /// Held during the node's first download, which the other shards' loads then reuse.
    first_load_lock: Mutex<()>,
}

impl SharedState {
    pub(crate) fn get_newest_state(&self) -> Option<Arc<SystemState>> {
        self.newest_state.lock().clone()
    }

    /// Makes `state` and later states refer to the same copy of each segment that they both have.
    pub(crate) fn share_segments(&self, state: &mut SystemState) {
        let mut newest_state = self.newest_state.lock();
        if let Some(newest) = &*newest_state {
            state.share_segments(newest);
        }
        if (newest_state.as_ref()).is_none_or(|newest| newest.get_lsn() < state.get_lsn()) {
            *newest_state = Some(Arc::new(state.clone()));
        }
    }
}

/// Returns the system state at the manifest's covered LSN, and downloads only the segments that the
/// node lacks.
pub(crate) fn load_state(context: &Context, manifest: &Manifest) -> anyhow::Result<SystemState> {
    let shared = &context.shared_state;
    let guard = shared.first_load_lock.lock();
    let known_state = shared.newest_state.lock().clone();
    let _first_load_guard = known_state.is_none().then_some(guard);
    let mut state = download_missing_state(context, manifest, known_state.as_deref())?;
    shared.share_segments(&mut state);
    Ok(state)
}
