//! Copy-on-write values that record the LSN of their last change.

use std::ops::Deref;
use std::sync::Arc;

use lakeshared_types::Lsn;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Versioned<T> {
    pub(crate) version: Lsn,
    value: Arc<T>,
}

impl<T: Clone> Versioned<T> {
    pub(crate) fn new(version: Lsn, value: T) -> Versioned<T> {
        let value = Arc::new(value);
        Versioned { version, value }
    }

    /// Copies the value first if a snapshot shares it.
    pub(crate) fn modify(&mut self, lsn: Lsn) -> &mut T {
        self.version = lsn;
        Arc::make_mut(&mut self.value)
    }
}

impl<T> Deref for Versioned<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}
