//! Upper bounds on the LSN of the last change to each page and fork size.
//!
//! The table stores no keys. Keys that hash to one slot share the maximum of their LSNs, which
//! can make a read wait longer but never lets it return old data. So it needs no lock and no
//! eviction.

use std::sync::atomic::{AtomicU64, Ordering};

use lakeshared_types::{ForkId, Lsn, PageId};
pub use lakeshared_writer_cache::compute_slot_index;

/// This many consecutive blocks have consecutive slots, which saves a scan most cache misses.
const ADJACENT_BLOCK_COUNT: u32 = 64;

#[derive(Clone, Copy, Hash)]
pub enum LsnKey {
    Page(PageId),
    /// Every page of the fork.
    AllPages(ForkId),
    /// The existence and the block count of the fork.
    Size(ForkId),
}

pub struct WrittenLsnTable<'a> {
    slots: &'a [AtomicU64],
}

impl<'a> WrittenLsnTable<'a> {
    pub fn new(slots: &'a [AtomicU64]) -> WrittenLsnTable<'a> {
        WrittenLsnTable { slots }
    }

    pub fn advance(&self, key: LsnKey, lsn: Lsn) {
        self.get_slot(key).fetch_max(lsn.0, Ordering::SeqCst);
    }

    pub fn get_lsn(&self, key: LsnKey) -> Lsn {
        Lsn(self.get_slot(key).load(Ordering::SeqCst))
    }

    pub fn get_page_lsn(&self, page: PageId) -> Lsn {
        let fork_lsn = self.get_lsn(LsnKey::AllPages(page.fork));
        fork_lsn.max(self.get_lsn(LsnKey::Page(page)))
    }

    fn get_slot(&self, key: LsnKey) -> &AtomicU64 {
        let LsnKey::Page(page) = key else {
            return &self.slots[compute_slot_index(key, self.slots.len())];
        };
        let first_index = compute_slot_index(
            (page.fork, page.block / ADJACENT_BLOCK_COUNT),
            self.slots.len(),
        );
        &self.slots[(first_index + (page.block % ADJACENT_BLOCK_COUNT) as usize) % self.slots.len()]
    }
}

#[cfg(test)]
mod tests {
    use lakeshared_types::{Fork, RelationId};

    use super::*;

    const FORK: ForkId = ForkId {
        relation: RelationId {
            tablespace: 1663,
            database: 5,
            relfilenumber: 16384,
        },
        fork: Fork::Main,
    };

    fn allocate_slots(slot_count: usize) -> Vec<AtomicU64> {
        (0..slot_count).map(|_| AtomicU64::new(0)).collect()
    }

    #[test]
    fn collisions_never_lower_an_lsn() {
        let slots = allocate_slots(7);
        let table = WrittenLsnTable::new(&slots);
        let get_written_lsn = |block: u32| Lsn(u64::from(block * 7919 % 1000));
        for block in 0..1000 {
            table.advance(LsnKey::Page(FORK.with_block(block)), get_written_lsn(block));
        }
        for block in 0..1000 {
            assert!(table.get_page_lsn(FORK.with_block(block)) >= get_written_lsn(block));
        }
    }

    #[test]
    fn unwritten_pages_rarely_share_a_slot() {
        let slots = allocate_slots(1 << 20);
        let table = WrittenLsnTable::new(&slots);
        for block in 0..1000 {
            table.advance(LsnKey::Page(FORK.with_block(block)), Lsn(50));
        }
        table.advance(LsnKey::Size(FORK), Lsn(50));
        table.advance(LsnKey::AllPages(FORK), Lsn(10));
        let unaffected_count = (1000..11_000)
            .filter(|&block| table.get_page_lsn(FORK.with_block(block)) == Lsn(10))
            .count();
        assert!(unaffected_count > 9950, "{unaffected_count} of 10000");
    }
}
