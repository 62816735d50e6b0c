//! Makes acknowledged commits visible, in WAL order.

use std::sync::atomic::Ordering::SeqCst;

use crate::ffi::{ProcArrayEndTransactionLocked, with_proc_array_lock};
use crate::shared::Shared;
use crate::slot::{Commit, MAX_GROUP_SIZE, SlotState, WaitSlot};

struct Waiter {
    slot: &'static WaitSlot,
    lsn: u64,
    commit: Option<Commit>,
}

#[derive(Default)]
pub(crate) struct Publisher {
    /// Between `publish` and `wake_waiters`, the processes whose LSN has become visible.
    waiters: Vec<Waiter>,
}

impl Publisher {
    /// Advances the visible LSN to `flushed_lsn`, or to just below the first committer that has not
    /// finished updating the CLOG. `wake_waiters` must follow before the next call.
    pub(crate) fn publish(&mut self, shared: &Shared, flushed_lsn: u64) {
        let mut limit = flushed_lsn;
        for slot in shared.wait_slots {
            match slot.get_state() {
                SlotState::Idle => {}
                SlotState::Inserting { lower_bound } => limit = limit.min(lower_bound),
                SlotState::Waiting { lsn, commit } => {
                    self.waiters.push(Waiter { slot, lsn, commit })
                }
            }
        }
        // A committer can have read its bound long before it set its slot.
        let visible_lsn = limit.max(shared.get_visible_lsn());
        self.waiters.retain(|waiter| waiter.lsn <= visible_lsn);
        let store_visible_lsn = || shared.positions.visible_lsn.store(visible_lsn, SeqCst);
        let mut commits = self
            .waiters
            .iter()
            .filter_map(|waiter| waiter.commit)
            .peekable();
        if commits.peek().is_none() {
            // The same transactions are visible at both LSNs.
            return store_visible_lsn();
        }
        with_proc_array_lock(|| {
            for commit in commits {
                // SAFETY: the lock is held, and the committer sleeps until its slot is released.
                unsafe { ProcArrayEndTransactionLocked(commit.process, commit.latest_xid) };
            }
            store_visible_lsn();
        });
    }

    /// Wake-ups are the streamer's largest cost, so it delegates most of them to the processes that
    /// it wakes. See journal/commit-order.md.
    pub(crate) fn wake_waiters(&mut self) {
        let group_size = self.waiters.len().isqrt().clamp(1, MAX_GROUP_SIZE);
        for group in self.waiters.chunks(group_size) {
            group[0]
                .slot
                .release_group(group[1..].iter().map(|waiter| waiter.slot));
        }
        self.waiters.clear();
    }
}
