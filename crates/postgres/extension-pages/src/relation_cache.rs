//! A set-associative cache of facts about relations, for shared memory.
//!
//! Each bucket has a sequence lock, so a lookup writes no shared memory. Any entry can be evicted
//! at any time.

use std::sync::atomic::{AtomicU64, Ordering, fence};

use lakeshared_types::{Fork, RelationId};

use crate::written_lsn::compute_slot_index;

pub const ENTRIES_PER_BUCKET: usize = 5;

#[derive(Clone, Copy)]
pub enum Property {
    Size(Fork),
    IsLocal,
    DescriptorFingerprint,
}

/// Never all zeros, which marks a free entry.
type Key = [u64; 2];

#[derive(Default)]
struct Entry {
    key: [AtomicU64; 2],
    value: AtomicU64,
}

impl Entry {
    fn has_key(&self, key: Key) -> bool {
        self.key[0].load(Ordering::Relaxed) == key[0]
            && self.key[1].load(Ordering::Relaxed) == key[1]
    }
}

/// Zeroed memory is an empty bucket.
#[derive(Default)]
#[repr(align(128))]
pub struct Bucket {
    /// Odd while a writer changes the entries.
    sequence: AtomicU64,
    entries: [Entry; ENTRIES_PER_BUCKET],
}

impl Bucket {
    fn find_entry(&self, key: Key) -> Option<&Entry> {
        self.entries.iter().find(|entry| entry.has_key(key))
    }

    fn wait_for_even_sequence(&self) -> u64 {
        loop {
            let sequence = self.sequence.load(Ordering::Acquire);
            if sequence.is_multiple_of(2) {
                return sequence;
            }
            std::thread::yield_now();
        }
    }

    /// Returns the sequence number before locking.
    fn lock(&self) -> u64 {
        loop {
            let sequence = self.wait_for_even_sequence();
            if self
                .sequence
                .fetch_or(1, Ordering::SeqCst)
                .is_multiple_of(2)
            {
                fence(Ordering::Release);
                return sequence;
            }
        }
    }

    fn unlock(&self) {
        self.sequence.fetch_add(1, Ordering::Release);
    }
}

pub struct RelationCache<'a> {
    buckets: &'a [Bucket],
}

impl<'a> RelationCache<'a> {
    pub fn new(buckets: &'a [Bucket]) -> RelationCache<'a> {
        RelationCache { buckets }
    }

    pub fn get_value(&self, relation: RelationId, property: Property) -> Option<u64> {
        let (bucket, key) = self.locate_key(relation, property);
        loop {
            let sequence = bucket.wait_for_even_sequence();
            let entry = bucket.find_entry(key);
            let value = entry.map(|entry| entry.value.load(Ordering::Relaxed));
            fence(Ordering::Acquire);
            if bucket.sequence.load(Ordering::Relaxed) == sequence {
                return value;
            }
        }
    }

    pub fn set_value(&self, relation: RelationId, property: Property, value: u64) {
        self.store_value_if(relation, property, value, |_| true);
    }

    /// Stores `value` if `should_store` returns true. That function runs under the bucket's lock,
    /// must not panic, and receives whether the entry is already cached.
    pub fn store_value_if(
        &self,
        relation: RelationId,
        property: Property,
        value: u64,
        should_store: impl FnOnce(bool) -> bool,
    ) {
        let (bucket, key) = self.locate_key(relation, property);
        let sequence = bucket.lock();
        let cached_entry = bucket.find_entry(key);
        if should_store(cached_entry.is_some()) {
            let victim = &bucket.entries[compute_slot_index(sequence, ENTRIES_PER_BUCKET)];
            let entry = cached_entry.or(bucket.find_entry([0, 0])).unwrap_or(victim);
            entry.key[0].store(key[0], Ordering::Relaxed);
            entry.key[1].store(key[1], Ordering::Relaxed);
            entry.value.store(value, Ordering::Relaxed);
        }
        bucket.unlock();
    }

    fn locate_key(&self, relation: RelationId, property: Property) -> (&Bucket, Key) {
        let property_code = match property {
            Property::IsLocal => 1,
            Property::DescriptorFingerprint => 2,
            Property::Size(fork) => 3 + fork as u64,
        };
        let key = [
            u64::from(relation.tablespace) << 32 | u64::from(relation.database),
            u64::from(relation.relfilenumber) << 32 | property_code,
        ];
        let index = compute_slot_index((key[0], key[1]), self.buckets.len());
        (&self.buckets[index], key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAIN_SIZE: Property = Property::Size(Fork::Main);

    fn make_relation(relfilenumber: u32) -> RelationId {
        RelationId {
            tablespace: 1663,
            database: relfilenumber % 3,
            relfilenumber,
        }
    }

    #[test]
    fn conditional_store_sees_the_cached_entry() {
        let buckets = [Bucket::default()];
        let cache = RelationCache::new(&buckets);
        let relation = make_relation(1);
        cache.store_value_if(relation, MAIN_SIZE, 10, |_| false);
        assert_eq!(cache.get_value(relation, MAIN_SIZE), None);
        cache.store_value_if(relation, MAIN_SIZE, 11, |is_cached| !is_cached);
        cache.store_value_if(relation, MAIN_SIZE, 12, |is_cached| !is_cached);
        assert_eq!(cache.get_value(relation, MAIN_SIZE), Some(11));
        assert_eq!(cache.get_value(relation, Property::IsLocal), None);
    }

    #[test]
    fn concurrent_eviction_never_yields_another_value() {
        let buckets = [Bucket::default()];
        let cache = RelationCache::new(&buckets);
        let count_hits = |relfilenumber: u32| {
            let relation = make_relation(relfilenumber);
            let mut hit_count = 0;
            for iteration in 0..50_000 {
                let value = u64::from(relfilenumber) << 32 | iteration;
                cache.set_value(relation, MAIN_SIZE, value);
                if let Some(cached_value) = cache.get_value(relation, MAIN_SIZE) {
                    assert_eq!(cached_value, value);
                    hit_count += 1;
                }
            }
            hit_count
        };
        std::thread::scope(|scope| {
            for relfilenumber in 1..=8 {
                scope.spawn(move || assert!(count_hits(relfilenumber) > 0));
            }
        });
    }
}
