//! Limits the connections to one server. A connection passes directly from an idle client to one that
//! waits, so none is ever without a client.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::backend::Backend;

#[derive(Default)]
pub(crate) struct Pool {
    state: Mutex<State>,
    /// Wakes the client that has been idle for the longest time.
    demand: Notify,
}

#[derive(Default)]
struct State {
    max_slot_count: usize,
    slot_count: usize,
    /// The clients that would give their slots to a waiter.
    idle_count: usize,
    waiters: VecDeque<oneshot::Sender<Grant>>,
}

/// The connection, if any, still has the state of its previous client.
pub(crate) type Grant = (Slot, Option<Backend>);

/// The right to have one connection.
pub(crate) struct Slot(Arc<Pool>);

/// A waiting client that an idle one is about to serve. If it is dropped, it is first in the queue again.
pub(crate) struct Waiter {
    pool: Arc<Pool>,
    sender: Option<oneshot::Sender<Grant>>,
}

impl Pool {
    /// Applies `change`, and then gives free slots to waiters.
    fn update_state(self: &Arc<Self>, change: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        change(&mut state);
        let mut senders = Vec::new();
        while state.slot_count < state.max_slot_count
            && let Some(sender) = state.pop_waiter()
        {
            state.slot_count += 1;
            senders.push(sender);
        }
        if !state.waiters.is_empty() {
            self.demand.notify_one();
        }
        drop(state);
        for sender in senders {
            let _ = sender.send((Slot(self.clone()), None));
        }
    }

    pub(crate) fn set_max_slot_count(self: &Arc<Self>, count: usize) {
        self.update_state(|state| state.max_slot_count = count);
    }

    pub(crate) fn count_clients(&self) -> usize {
        let state = self.state.lock();
        state.slot_count + state.waiters.len()
    }

    /// Returns whether a further client would get a slot without waiting for a transaction to end.
    pub(crate) fn has_capacity(&self) -> bool {
        let state = self.state.lock();
        state.slot_count + state.waiters.len() < state.max_slot_count + state.idle_count
    }

    pub(crate) async fn acquire_slot(self: &Arc<Self>) -> Grant {
        let (sender, receiver) = oneshot::channel();
        self.update_state(|state| state.waiters.push_back(sender));
        receiver
            .await
            .expect("a waiter is dropped only after its receiver")
    }

    pub(crate) async fn wait_for_waiter(self: &Arc<Self>) -> Waiter {
        self.state.lock().idle_count += 1;
        scopeguard::defer!(self.state.lock().idle_count -= 1);
        loop {
            // A notification that has no receiver is kept, but only one. So each is passed on.
            self.demand.notified().await;
            let mut sender = None;
            self.update_state(|state| sender = state.pop_waiter());
            if sender.is_some() {
                return Waiter {
                    pool: self.clone(),
                    sender,
                };
            }
        }
    }
}

impl State {
    fn pop_waiter(&mut self) -> Option<oneshot::Sender<Grant>> {
        std::iter::from_fn(|| self.waiters.pop_front()).find(|sender| !sender.is_closed())
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.0.update_state(|state| state.slot_count -= 1);
    }
}

impl Waiter {
    /// Closes the connection instead if the limit has decreased.
    pub(crate) fn pass_connection(mut self, slot: Slot, backend: Backend) {
        let State {
            slot_count,
            max_slot_count,
            ..
        } = *self.pool.state.lock();
        if let Some(sender) = self.sender.take_if(|_| slot_count <= max_slot_count) {
            let _ = sender.send((slot, Some(backend)));
        }
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        if let Some(sender) = self.sender.take() {
            self.pool
                .update_state(|state| state.waiters.push_front(sender));
        }
    }
}
