//! The relations that exist, with their fork sizes and descriptors.

use std::sync::Arc;

use foldhash::HashMap;
use lakeshared_types::{BlockNumber, Fork, ForkId, Lsn, Oid, RelationId, TableDescriptor};
use serde::{Deserialize, Serialize};

use crate::versioned::Versioned;
use crate::{Effect, SystemState};

/// Relations are spread over buckets, so that one that grows copies and rewrites only its bucket.
/// The bucket count and function are part of the stored format.
pub(crate) const BUCKET_COUNT: usize = 8;

pub(crate) type RelationBucket = Versioned<HashMap<RelationId, RelationState>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkState {
    pub block_count: BlockNumber,
    pub creation_lsn: Lsn,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelationState {
    /// Indexed by fork number.
    pub forks: [Option<ForkState>; 4],
    /// The newest descriptor. Only user tables have one.
    pub descriptor: Option<Arc<TableDescriptor>>,
}

pub(crate) fn get_bucket_index(relation: RelationId) -> usize {
    // Mixing keeps a table, its TOAST table and their indexes from forming a pattern.
    (relation.relfilenumber.wrapping_mul(0x9E37_79B9) >> 16) as usize % BUCKET_COUNT
}

impl SystemState {
    pub fn get_relation(&self, relation: RelationId) -> Option<&RelationState> {
        self.relations[get_bucket_index(relation)].get(&relation)
    }

    pub fn get_fork(&self, fork: ForkId) -> Option<ForkState> {
        self.get_relation(fork.relation)?.forks[fork.fork as usize]
    }

    pub fn get_descriptor(&self, relation: RelationId) -> Option<&Arc<TableDescriptor>> {
        self.get_relation(relation)?.descriptor.as_ref()
    }

    /// The order is unspecified.
    pub fn list_relations(&self) -> impl Iterator<Item = (RelationId, &RelationState)> {
        let entries = self.relations.iter().flat_map(|bucket| bucket.iter());
        entries.map(|(&relation, state)| (relation, state))
    }

    /// The order is unspecified.
    pub fn list_forks(&self) -> impl Iterator<Item = (ForkId, ForkState)> + '_ {
        self.list_relations().flat_map(|(relation, state)| {
            let forks = Fork::ALL.into_iter().zip(state.forks);
            forks.filter_map(move |(fork, state)| Some((relation.with_fork(fork), state?)))
        })
    }

    /// Creates the relation if it does not exist.
    pub(crate) fn modify_relation(&mut self, relation: RelationId, lsn: Lsn) -> &mut RelationState {
        let bucket = self.relations[get_bucket_index(relation)].modify(lsn);
        bucket.entry(relation).or_default()
    }

    /// Does nothing if the fork exists.
    pub(crate) fn create_fork(&mut self, fork: ForkId, lsn: Lsn, effects: &mut Vec<Effect>) {
        if self.get_fork(fork).is_none() {
            self.modify_relation(fork.relation, lsn).forks[fork.fork as usize] = Some(ForkState {
                block_count: 0,
                creation_lsn: lsn,
            });
            effects.push(Effect::ForkCreated(fork));
        }
    }

    /// Grows the fork to at least `block_count`. The creation of free space and visibility maps is
    /// not logged, so a missing fork is created. A missing relation is not: a page can be logged at
    /// write-out after the commit that dropped its relation.
    pub(crate) fn extend_fork(
        &mut self,
        fork: ForkId,
        block_count: BlockNumber,
        lsn: Lsn,
        effects: &mut Vec<Effect>,
    ) {
        let Some(relation) = self.get_relation(fork.relation) else {
            return;
        };
        let old_state = relation.forks[fork.fork as usize];
        if old_state.is_none() {
            self.create_fork(fork, lsn, effects);
        }
        let old_block_count = old_state.map_or(0, |state| state.block_count);
        if old_block_count < block_count {
            self.set_block_count(fork, block_count, lsn);
            effects.push(Effect::ForkExtended {
                fork,
                old_block_count,
                block_count,
            });
        }
    }

    /// Shrinks the fork to at most `block_count`.
    pub(crate) fn truncate_fork(
        &mut self,
        fork: ForkId,
        block_count: BlockNumber,
        lsn: Lsn,
        effects: &mut Vec<Effect>,
    ) {
        let old_block_count = self.get_fork(fork).map_or(0, |state| state.block_count);
        if old_block_count > block_count {
            self.set_block_count(fork, block_count, lsn);
            effects.push(Effect::ForkTruncated {
                fork,
                old_block_count,
                block_count,
            });
        }
    }

    fn set_block_count(&mut self, fork: ForkId, block_count: BlockNumber, lsn: Lsn) {
        if let Some(state) = &mut self.modify_relation(fork.relation, lsn).forks[fork.fork as usize]
        {
            state.block_count = block_count;
        }
    }

    pub(crate) fn set_descriptor(
        &mut self,
        descriptor: TableDescriptor,
        lsn: Lsn,
        effects: &mut Vec<Effect>,
    ) {
        let relation = descriptor.relation;
        let Some(state) = self.get_relation(relation) else {
            return;
        };
        // Every writer logs a descriptor again before it first modifies the table.
        if state.descriptor.as_deref() != Some(&descriptor) {
            let is_first = state.descriptor.is_none();
            self.modify_relation(relation, lsn).descriptor = Some(Arc::new(descriptor));
            effects.push(Effect::DescriptorChanged { relation, is_first });
        }
    }

    pub(crate) fn drop_relation(
        &mut self,
        relation: RelationId,
        lsn: Lsn,
        effects: &mut Vec<Effect>,
    ) {
        if self.get_relation(relation).is_some() {
            let bucket = self.relations[get_bucket_index(relation)].modify(lsn);
            let state = bucket.remove(&relation).unwrap_or_default();
            effects.push(Effect::RelationDropped { relation, state });
        }
    }

    pub(crate) fn drop_database_relations(
        &mut self,
        database: Oid,
        lsn: Lsn,
        effects: &mut Vec<Effect>,
    ) {
        let relations = self.list_relations().map(|(relation, _)| relation);
        let mut relations: Vec<_> = relations.filter(|id| id.database == database).collect();
        relations.sort_unstable();
        for relation in relations {
            self.drop_relation(relation, lsn, effects);
        }
    }
}
