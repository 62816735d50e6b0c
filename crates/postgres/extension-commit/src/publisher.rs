//! Makes acknowledged commits visible, in WAL order.

use std::sync::atomic::Ordering::SeqCst;

use crate::ffi::{ProcArrayEndTransactionLocked, with_proc_array_lock};
use crate::shared::Shared;
use crate::slot::{Commit, MAX_DELEGATED_COUNT, SlotState, WaitSlot};

const MAX_DIRECT_WAKE_COUNT: usize = 4;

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
        let commits = self.waiters.iter().filter_map(|waiter| waiter.commit);
        if commits.clone().next().is_none() {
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
    /// it wakes, in a tree. See journal/commit-order.md.
    pub(crate) fn wake_waiters(&mut self) {
        let (waiters, root_count) = (&self.waiters, MAX_DIRECT_WAKE_COUNT);
        // Children first, because a process can see its release without being woken.
        for (index, waiter) in waiters.iter().enumerate().rev() {
            let children = (waiters.iter()).skip(root_count + index * MAX_DELEGATED_COUNT);
            waiter.slot.release(children.map(|child| child.slot));
        }
        for waiter in waiters.iter().take(root_count) {
            waiter.slot.wake_owner();
        }
        self.waiters.clear();
    }
}
