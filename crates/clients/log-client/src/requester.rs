//! Lets any thread end a subscription's batch interval early.

use std::sync::Arc;

use lakeshared_net::Sender;
use lakeshared_types::Lsn;
use parking_lot::Mutex;

/// A handle on a subscription. The default one belongs to no subscription, and does nothing.
#[derive(Clone, Default)]
pub struct LsnRequester(Arc<Mutex<RequestState>>);

#[derive(Default)]
struct RequestState {
    /// `None` while the subscription has no connection.
    sender: Option<Sender>,
    requested_lsn: Lsn,
    received_lsn: Lsn,
    /// At most one request is sent for each batch, so that sending never blocks.
    is_request_pending: bool,
}

impl RequestState {
    fn send_request(&mut self) {
        if let Some(sender) = &mut self.sender
            && self.requested_lsn > self.received_lsn
            && !self.is_request_pending
        {
            self.is_request_pending = true;
            // The thread that receives notices a broken connection, and repeats the request.
            let _ = sender.send(&self.requested_lsn);
        }
    }
}

impl LsnRequester {
    /// Makes the log node deliver the WAL through `lsn` without waiting for `min_interval`.
    pub fn request_lsn(&self, lsn: Lsn) {
        let mut state = self.0.lock();
        state.requested_lsn = state.requested_lsn.max(lsn);
        state.send_request();
    }

    pub(crate) fn set_sender(&self, sender: Option<Sender>) {
        self.0.lock().sender = sender;
    }

    pub(crate) fn record_batch(&self, end_lsn: Lsn) {
        let mut state = self.0.lock();
        (state.received_lsn, state.is_request_pending) = (end_lsn, false);
        state.send_request();
    }
}
