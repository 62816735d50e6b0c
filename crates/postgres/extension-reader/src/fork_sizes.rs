//! The recent sizes of each fork, so that planning needs no request to a storage node.
//!
//! **Invariant:** a slot that names a fork has every change of its size since the slot's oldest
//! version. A change of another fork with the same slot replaces the whole slot.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use lakeshared_extension_ffi::shared_memory::map_words;
use lakeshared_extension_pages::written_lsn::compute_slot_index;
use lakeshared_types::{BlockNumber, ForkId, Lsn};

const VERSION_COUNT: usize = 14;
/// A sequence number, which is odd during a change, the key, and the LSN and size of each version.
const WORDS_PER_SLOT: usize = 3 + 2 * VERSION_COUNT;
/// The size of a fork that does not exist, and the LSN of an unused version.
const ABSENT: u64 = u64::MAX;

/// It has one writer, which never waits for the backends that read it.
pub(crate) struct ForkSizes {
    slots: &'static [[AtomicU64; WORDS_PER_SLOT]],
}

/// Never all zeros, which marks a free slot.
fn encode_key(ForkId { relation, fork }: ForkId) -> [u64; 2] {
    [
        u64::from(relation.tablespace) << 32 | u64::from(relation.database),
        u64::from(relation.relfilenumber) << 32 | (fork as u64 + 1),
    ]
}

impl ForkSizes {
    pub(crate) fn create(slot_count: usize) -> io::Result<ForkSizes> {
        let words = map_words(slot_count * WORDS_PER_SLOT, None)?;
        Ok(ForkSizes {
            slots: words.as_chunks().0,
        })
    }

    fn get_slot(&self, fork: ForkId) -> &[AtomicU64; WORDS_PER_SLOT] {
        &self.slots[compute_slot_index(fork, self.slots.len())]
    }

    /// `lsn` must not decrease between calls. A `block_count` of `None` drops the fork.
    pub(crate) fn record_size(&self, fork: ForkId, lsn: Lsn, block_count: Option<BlockNumber>) {
        let [sequence_number, words @ ..] = self.get_slot(fork);
        let old_values = words.each_ref().map(|word| word.load(SeqCst));
        let (key, (old_key, old_versions)) = (encode_key(fork), old_values.split_at(2));
        if old_key != key && block_count.is_none() {
            return;
        }
        let values = (key.into_iter())
            .chain([lsn.0, block_count.map_or(ABSENT, u64::from)])
            .chain(old_versions.iter().copied().filter(|_| old_key == key))
            .chain(std::iter::repeat(ABSENT));
        sequence_number.fetch_add(1, SeqCst);
        (words.iter().zip(values)).for_each(|(word, value)| word.store(value, SeqCst));
        sequence_number.fetch_add(1, SeqCst);
    }

    /// Returns the size at `lsn`, whose changes must all be recorded, or `None` if it is unknown.
    pub(crate) fn find_size(&self, fork: ForkId, lsn: Lsn) -> Option<Option<BlockNumber>> {
        let [sequence_number, words @ ..] = self.get_slot(fork);
        let start_number = sequence_number.load(SeqCst);
        let load_pair = |pair: &[AtomicU64; 2]| pair.each_ref().map(|word| word.load(SeqCst));
        let mut pairs = words.as_chunks().0.iter().map(load_pair);
        pairs.next().filter(|&key| key == encode_key(fork))?;
        let [_, size] = pairs.find(|&[version_lsn, _]| version_lsn <= lsn.0)?;
        (start_number.is_multiple_of(2) && sequence_number.load(SeqCst) == start_number)
            .then(|| size.try_into().ok())
    }
}

#[cfg(test)]
mod tests {
    use lakeshared_types::{Fork, RelationId};

    use super::*;

    fn make_fork(relfilenumber: u32) -> ForkId {
        let relation = RelationId {
            tablespace: 1663,
            database: 5,
            relfilenumber,
        };
        relation.with_fork(Fork::Main)
    }

    #[test]
    fn size_is_exact_or_unknown() {
        let (sizes, fork, other_fork) = (ForkSizes::create(1).unwrap(), make_fork(1), make_fork(2));
        assert_eq!(sizes.find_size(fork, Lsn(5)), None);
        for block_count in 1..=20 {
            sizes.record_size(fork, Lsn(u64::from(block_count) * 10), Some(block_count));
        }
        sizes.record_size(other_fork, Lsn(205), None);
        sizes.record_size(fork, Lsn(210), None);
        let actual = [79, 80, 209, 210].map(|lsn| sizes.find_size(fork, Lsn(lsn)));
        assert_eq!(actual, [None, Some(Some(8)), Some(Some(20)), Some(None)]);
        sizes.record_size(other_fork, Lsn(220), Some(3));
        assert_eq!(sizes.find_size(fork, Lsn(209)), None);
        assert_eq!(sizes.find_size(other_fork, Lsn(219)), None);
        assert_eq!(sizes.find_size(other_fork, Lsn(220)), Some(Some(3)));
    }

    #[test]
    fn concurrent_change_never_yields_another_version() {
        const LAST_LSN: u64 = 100_000;
        let (sizes, fork) = (ForkSizes::create(1).unwrap(), make_fork(1));
        let replay_lsn = AtomicU64::new(0);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                for lsn in 1..=LAST_LSN {
                    sizes.record_size(fork, Lsn(lsn), Some(lsn as u32));
                    replay_lsn.store(lsn, SeqCst);
                }
            });
            while let lsn @ ..LAST_LSN = replay_lsn.load(SeqCst) {
                let size = sizes.find_size(fork, Lsn(lsn));
                assert!(size.is_none_or(|size| size == Some(lsn as u32)));
            }
        });
    }
}
