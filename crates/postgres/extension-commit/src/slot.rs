//! The slot in which one process waits for the publisher.
//!
//! The owner moves it from `Idle` to `Flushing`, or through `Inserting` to `Committing`. Only the
//! publisher moves it back. Each field is written before the state that makes it meaningful.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicPtr, AtomicU32, AtomicU64};
use std::time::Duration;

use nix::sys::time::TimeSpec;
use pgrx::pg_sys::{PGPROC, TransactionId};

/// How many other processes a released process can wake for the publisher.
pub(crate) const MAX_DELEGATED_COUNT: usize = 4;

const IDLE: u32 = 0;
const INSERTING: u32 = 1;
const COMMITTING: u32 = 2;
const FLUSHING: u32 = 3;

#[derive(Clone, Copy)]
pub(crate) struct Commit {
    /// The committer itself, or the placeholder process of a prepared transaction.
    pub(crate) process: *mut PGPROC,
    pub(crate) latest_xid: TransactionId,
}

pub(crate) enum SlotState {
    Idle,
    /// A commit record that starts at or above `lower_bound` may be in the WAL.
    Inserting {
        lower_bound: u64,
    },
    /// The owner sleeps until the visible LSN reaches `lsn`.
    Waiting {
        lsn: u64,
        commit: Option<Commit>,
    },
}

#[repr(align(64))]
pub(crate) struct WaitSlot {
    /// Also the futex on which the owner sleeps.
    state: AtomicU32,
    latest_xid: AtomicU32,
    lower_bound: AtomicU64,
    lsn: AtomicU64,
    process: AtomicPtr<PGPROC>,
    /// Released slots whose owners this slot's owner must wake. Unused entries are null.
    delegated_slots: [AtomicPtr<WaitSlot>; MAX_DELEGATED_COUNT],
}

impl WaitSlot {
    pub(crate) fn set_inserting(&self, lower_bound: u64) {
        self.lower_bound.store(lower_bound, Relaxed);
        self.state.store(INSERTING, SeqCst);
    }

    pub(crate) fn set_waiting(&self, lsn: u64, commit: Option<Commit>) {
        self.lsn.store(lsn, Relaxed);
        if let Some(commit) = commit {
            self.process.store(commit.process, Relaxed);
            self.latest_xid.store(commit.latest_xid.into(), Relaxed);
        }
        self.state
            .store(commit.map_or(FLUSHING, |_| COMMITTING), SeqCst);
    }

    pub(crate) fn get_state(&self) -> SlotState {
        match self.state.load(SeqCst) {
            IDLE => SlotState::Idle,
            INSERTING => SlotState::Inserting {
                lower_bound: self.lower_bound.load(Relaxed),
            },
            state => SlotState::Waiting {
                lsn: self.lsn.load(Relaxed),
                commit: (state == COMMITTING).then(|| Commit {
                    process: self.process.load(Relaxed),
                    latest_xid: self.latest_xid.load(Relaxed).into(),
                }),
            },
        }
    }

    /// Sleeps until release, a signal or `timeout`, and returns whether the slot was released.
    pub(crate) fn wait_for_release(&self, timeout: Duration) -> bool {
        let state = self.state.load(SeqCst);
        if state != IDLE {
            self.call_futex(libc::FUTEX_WAIT, state, timeout);
        }
        self.state.load(SeqCst) == IDLE
    }

    /// Ends the wait without waking the owner, who must then wake the owners of `released_slots`.
    /// If that process stalls, they notice their release at their next timeout.
    pub(crate) fn release(&self, released_slots: impl Iterator<Item = &'static WaitSlot>) {
        for (entry, slot) in self.delegated_slots.iter().zip(released_slots) {
            entry.store(std::ptr::from_ref(slot).cast_mut(), Relaxed);
        }
        self.state.store(IDLE, SeqCst);
    }

    /// The owner calls this after its release. A needless wake-up is harmless.
    pub(crate) fn wake_delegated_slots(&self) {
        for entry in &self.delegated_slots {
            // SAFETY: slots lie in shared memory, which has the same address in every process.
            let Some(slot) = (unsafe { entry.swap(std::ptr::null_mut(), Relaxed).as_ref() }) else {
                return;
            };
            slot.wake_owner();
        }
    }

    pub(crate) fn wake_owner(&self) {
        self.call_futex(libc::FUTEX_WAKE, 1, Duration::ZERO);
    }

    /// Every failure (timeout, signal, changed value) leads to a new check of the state.
    fn call_futex(&self, operation: i32, value: u32, timeout: Duration) {
        let timeout = TimeSpec::from_duration(timeout);
        let timeout: &libc::timespec = timeout.as_ref();
        // SAFETY: both pointers are valid for the duration of the call.
        unsafe {
            libc::syscall(
                libc::SYS_futex,
                self.state.as_ptr(),
                operation,
                value,
                timeout,
            )
        };
    }
}
