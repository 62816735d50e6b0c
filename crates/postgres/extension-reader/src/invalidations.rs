//! The recent cache invalidation messages, each with the LSN of its commit.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use lakeshared_extension_ffi::shared_memory::{map_words, share_value};
use lakeshared_types::{Lsn, Oid};
use pgrx::pg_sys;

const CAPACITY: u64 = 1 << 16;
const WORDS_PER_ENTRY: usize = 3;

/// The bytes of a `SharedInvalidationMessage`.
pub(crate) type Message = [u64; 2];

/// Returns the message for the removal of the files of `database`: a `SharedInvalCatalogMsg`
/// without a catalog, which PostgreSQL never sends.
pub(crate) fn build_database_drop_message(database: Oid) -> Message {
    let kind = u32::from_ne_bytes([pg_sys::SHAREDINVALCATALOG_ID as u8, 0, 0, 0]);
    bytemuck::cast([kind, database, 0, 0])
}

pub(crate) fn is_database_drop(message: &pg_sys::SharedInvalidationMessage) -> bool {
    // SAFETY: the union consists of integers.
    let message = unsafe { message.cat };
    i32::from(message.id) == pg_sys::SHAREDINVALCATALOG_ID && message.catId == pg_sys::Oid::INVALID
}

/// A ring with one writer, which never waits for the backends that read it.
pub(crate) struct InvalidationLog {
    entries: &'static [[AtomicU64; WORDS_PER_ENTRY]],
    total_count: &'static AtomicU64,
}

impl InvalidationLog {
    pub(crate) fn create() -> io::Result<InvalidationLog> {
        let words = map_words(CAPACITY as usize * WORDS_PER_ENTRY, None)?;
        Ok(InvalidationLog {
            entries: words.as_chunks().0,
            total_count: share_value(AtomicU64::new(0))?,
        })
    }

    fn get_entry(&self, index: u64) -> &[AtomicU64; WORDS_PER_ENTRY] {
        &self.entries[(index % CAPACITY) as usize]
    }

    pub(crate) fn add_message(&self, lsn: Lsn, message: Message) {
        let index = self.total_count.load(SeqCst);
        for (word, value) in (self.get_entry(index).iter()).zip([lsn.0, message[0], message[1]]) {
            word.store(value, SeqCst);
        }
        self.total_count.store(index + 1, SeqCst);
    }

    /// Returns the messages above `low_lsn` and at or below `high_lsn`, oldest first, or `None` if
    /// some of them can have been overwritten.
    pub(crate) fn list_messages(&self, low_lsn: Lsn, high_lsn: Lsn) -> Option<Vec<Message>> {
        let mut messages = Vec::new();
        for index in (0..self.total_count.load(SeqCst)).rev() {
            let [lsn, first, second] = self
                .get_entry(index)
                .each_ref()
                .map(|word| word.load(SeqCst));
            if self.total_count.load(SeqCst) - index >= CAPACITY {
                return None;
            } else if lsn <= low_lsn.0 {
                break;
            } else if lsn <= high_lsn.0 {
                messages.push([first, second]);
            }
        }
        messages.reverse();
        Some(messages)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn range_is_complete_or_unavailable() {
        let log = InvalidationLog::create().unwrap();
        assert_eq!(log.list_messages(Lsn(0), Lsn(9)), Some(vec![]));
        for lsn in 1..=CAPACITY + 10 {
            log.add_message(Lsn(lsn), [lsn, 0]);
        }
        let expected = vec![[13, 0], [14, 0]];
        assert_eq!(log.list_messages(Lsn(12), Lsn(14)), Some(expected));
        assert_eq!(log.list_messages(Lsn(9), Lsn(14)), None);
    }
}
