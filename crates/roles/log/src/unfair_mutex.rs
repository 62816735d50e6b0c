//! The lock for state that hundreds of subscriber threads share.

use std::sync::{Mutex, MutexGuard, PoisonError, TryLockError};

/// A mutex that any running thread can take as soon as it is free.
///
/// `parking_lot::Mutex` periodically hands ownership to a sleeping waiter. On saturated CPUs, each
/// handoff blocks all threads until that waiter is scheduled, which causes a lock convoy. See
/// journal/log-overload.md.
pub(crate) struct UnfairMutex<T>(Mutex<T>);

impl<T> UnfairMutex<T> {
    pub(crate) fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        match self.0.try_lock() {
            Ok(guard) => Some(guard),
            Err(TryLockError::Poisoned(error)) => Some(error.into_inner()),
            Err(TryLockError::WouldBlock) => None,
        }
    }
}

impl<T> From<T> for UnfairMutex<T> {
    fn from(value: T) -> UnfairMutex<T> {
        UnfairMutex(Mutex::new(value))
    }
}
