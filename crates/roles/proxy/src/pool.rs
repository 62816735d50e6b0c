//! Limits the connections to one server. A connection passes directly from an idle client to one that
//! waits, so none is ever without a client.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::backend::Backend;

#[derive(Default)]
pub(crate) struct Pool {
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    max_slot_count: usize,
    slot_count: usize,
    /// The clients that would give their slots to a waiter, from the one that has been idle longest.
    idle_clients: VecDeque<QueueEntry<Waiter>>,
    waiters: VecDeque<QueueEntry<Grant>>,
}

struct QueueEntry<T> {
    /// Of the client's `Login`.
    login_hash: u64,
    sender: oneshot::Sender<T>,
}

/// The connection, if any, still has the state of its previous client.
pub(crate) type Grant = (Slot, Option<Backend>);

/// The right to have one connection.
pub(crate) struct Slot(Arc<Pool>);

/// A waiting client that an idle one is about to serve. If it is dropped, it is first in the queue again.
pub(crate) struct Waiter {
    pool: Arc<Pool>,
    entry: Option<QueueEntry<Grant>>,
}

impl Pool {
    /// Applies `change`, and then gives each waiter a free slot, or passes it to an idle client.
    fn update_state(self: &Arc<Self>, change: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        change(&mut state);
        let mut senders = Vec::new();
        while state.slot_count < state.max_slot_count
            && let Some(entry) = state.pop_waiter()
        {
            state.slot_count += 1;
            senders.push(entry.sender);
        }
        let pairs: Vec<_> = std::iter::from_fn(|| state.pair_waiter()).collect();
        drop(state);
        for sender in senders {
            let _ = sender.send((Slot(self.clone()), None));
        }
        for (entry, idle_client) in pairs {
            let _ = idle_client.sender.send(Waiter {
                pool: self.clone(),
                entry: Some(entry),
            });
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
        let mut state = self.state.lock();
        state.remove_busy_clients();
        state.slot_count + state.waiters.len() < state.max_slot_count + state.idle_clients.len()
    }

    /// Asks the client that has been idle longest to close its connection.
    pub(crate) fn close_idle_connection(self: &Arc<Self>) {
        let mut state = self.state.lock();
        state.remove_busy_clients();
        if let Some(idle_client) = state.idle_clients.pop_front() {
            let _ = idle_client.sender.send(Waiter {
                pool: self.clone(),
                entry: None,
            });
        }
    }

    pub(crate) async fn acquire_slot(self: &Arc<Self>, login_hash: u64) -> Grant {
        let (sender, receiver) = oneshot::channel();
        self.update_state(|state| state.waiters.push_back(QueueEntry { login_hash, sender }));
        receiver
            .await
            .expect("a waiter is dropped only after its receiver")
    }

    pub(crate) async fn wait_for_waiter(self: &Arc<Self>, login_hash: u64) -> Waiter {
        let (sender, receiver) = oneshot::channel();
        self.update_state(|state| {
            if state.idle_clients.len() > 2 * state.slot_count {
                state.remove_busy_clients();
            }
            state
                .idle_clients
                .push_back(QueueEntry { login_hash, sender });
        });
        receiver
            .await
            .expect("an idle client's entry is dropped only after its receiver")
    }
}

impl State {
    fn pop_waiter(&mut self) -> Option<QueueEntry<Grant>> {
        std::iter::from_fn(|| self.waiters.pop_front()).find(|entry| !entry.sender.is_closed())
    }

    fn remove_busy_clients(&mut self) {
        self.idle_clients.retain(|entry| !entry.sender.is_closed());
    }

    /// Removes the first waiter, and the idle client that must serve it. It prefers a client with the same
    /// login, because any other's connection must be replaced.
    fn pair_waiter(&mut self) -> Option<(QueueEntry<Grant>, QueueEntry<Waiter>)> {
        while self
            .idle_clients
            .pop_front_if(|entry| entry.sender.is_closed())
            .is_some()
        {}
        self.idle_clients.front()?;
        let waiter = self.pop_waiter()?;
        let index = (self.idle_clients.iter())
            .position(|entry| entry.login_hash == waiter.login_hash && !entry.sender.is_closed());
        let idle_client = self.idle_clients.remove(index.unwrap_or(0));
        Some((waiter, idle_client.expect("the index is in range")))
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.0.update_state(|state| state.slot_count -= 1);
    }
}

impl Waiter {
    /// Closes the connection instead if the limit has decreased.
    pub(crate) fn pass_slot(mut self, slot: Slot, backend: Option<Backend>) {
        let State {
            slot_count,
            max_slot_count,
            ..
        } = *self.pool.state.lock();
        if let Some(entry) = self.entry.take_if(|_| slot_count <= max_slot_count) {
            let _ = entry.sender.send((slot, backend));
        }
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        if let Some(entry) = self.entry.take() {
            self.pool
                .update_state(|state| state.waiters.push_front(entry));
        }
    }
}
