//! The part of a shard that each WAL record changes.

use std::ops::Range;

use foldhash::HashSet;
use lakeshared_lake::{Outcome, Truncation};
use lakeshared_pgformat::wal::{Record, ResourceManager};
use lakeshared_pgformat::{BlockChange, RowChange, TransactionEnd};
use lakeshared_pgstate::{Effect, SystemState};
use lakeshared_types::{BlockNumber, Fork, ForkId, Lsn, PageId, ShardId, ShardMap, StripeId, Xid};

use crate::layer::Layer;
use crate::size_history::{SizeChange, SizeHistory};
use crate::state_history::ChangeArchiver;

/// A page is reported as hot each time that it gains this many changes in one layer.
const HOT_PAGE_CHANGE_COUNT: u32 = 128;

/// A layer that no longer changes, with the state at its end.
pub(crate) struct FrozenLayer {
    pub(crate) layer: Layer,
    pub(crate) state: SystemState,
    pub(crate) open_xids: Vec<Xid>,
}

/// Returns the stripes of `shard` that overlap `blocks`.
pub(crate) fn list_shard_stripes(
    shard_map: ShardMap,
    shard: ShardId,
    fork: ForkId,
    blocks: Range<BlockNumber>,
) -> impl Iterator<Item = StripeId> {
    let stripe_size = shard_map.blocks_per_stripe;
    (blocks.start / stripe_size..blocks.end.div_ceil(stripe_size))
        .map(move |index| StripeId { fork, index })
        .filter(move |&stripe| shard_map.get_shard(stripe) == shard)
}

pub(crate) struct Head {
    shard_map: ShardMap,
    shard: ShardId,
    pub(crate) state: SystemState,
    pub(crate) open_layer: Layer,
    /// The changes since the shard was loaded, of the forks whose block 0 is in this shard.
    pub(crate) size_history: SizeHistory,
    /// The ingest thread drains this after each call of `apply_record`.
    pub(crate) hot_pages: Vec<PageId>,
    /// The transactions in progress that can have written rows in this shard.
    open_xids: HashSet<Xid>,
    archiver: Option<ChangeArchiver>,
    effects: Vec<Effect>,
    payload: Vec<u8>,
}

impl Head {
    pub(crate) fn new(
        shard_map: ShardMap,
        shard: ShardId,
        state: SystemState,
        open_xids: &[Xid],
    ) -> Head {
        Head {
            shard_map,
            shard,
            open_layer: Layer::new(state.get_lsn()),
            state,
            size_history: SizeHistory::default(),
            hot_pages: Vec::new(),
            open_xids: open_xids.iter().copied().collect(),
            archiver: ChangeArchiver::create_for_shard(shard),
            effects: Vec::new(),
            payload: Vec::new(),
        }
    }

    pub(crate) fn freeze_layer(&mut self) -> FrozenLayer {
        if let Some(archiver) = &mut self.archiver {
            archiver.flush_position(&mut self.open_layer.state_changes);
        }
        let next_layer = Layer::new(self.state.get_lsn());
        FrozenLayer {
            layer: std::mem::replace(&mut self.open_layer, next_layer),
            state: self.state.clone(),
            open_xids: self.open_xids.iter().copied().collect(),
        }
    }

    pub(crate) fn apply_record(&mut self, record: &Record<'_>) -> anyhow::Result<()> {
        let mut effects = std::mem::take(&mut self.effects);
        self.state.apply(record, &mut effects)?;
        if let Some(archiver) = &mut self.archiver {
            let output = &mut self.open_layer.state_changes;
            archiver.add_record(&self.state, record, &effects, output);
        }
        for effect in effects.drain(..) {
            self.apply_effect(effect, record.end_lsn);
        }
        self.effects = effects;
        for change in record.list_block_changes() {
            let change = change?;
            if self.shard_map.get_page_shard(change.page) == self.shard {
                self.add_change(record, &change)?;
            }
        }
        Ok(())
    }

    fn add_change(&mut self, record: &Record<'_>, change: &BlockChange<'_>) -> anyhow::Result<()> {
        let page = change.page;
        // A page can be logged after its relation was dropped, and map changes can name a block
        // that does not exist. Skipping them keeps every block beyond the end of a fork zero.
        let fork = self.state.get_fork(page.fork);
        if fork.is_none_or(|fork| fork.block_count <= page.block) {
            return Ok(());
        }
        let stripe = self.shard_map.get_stripe(page);
        self.payload.clear();
        change.encode(&mut self.payload);
        let change_count =
            (self.open_layer).add_change(stripe, page.block, change.lsn, &self.payload);
        if change_count.is_multiple_of(HOT_PAGE_CHANGE_COUNT) {
            self.hot_pages.push(page);
        }
        if page.fork.fork != Fork::Main || record.resource_manager == ResourceManager::Btree {
            return Ok(());
        }
        if record.xid.is_normal() {
            self.open_xids.insert(record.xid);
        }
        if self.state.get_descriptor(page.fork.relation).is_some() && is_page_replaced(change)? {
            self.open_layer.required_images.insert(stripe, change.lsn);
        }
        Ok(())
    }

    fn apply_effect(&mut self, effect: Effect, lsn: Lsn) {
        match effect {
            Effect::Committed(end) => {
                let layer = &mut self.open_layer;
                layer.last_commit_time = layer.last_commit_time.max(end.timestamp);
                self.end_transaction(&end, lsn, Outcome::Commit);
            }
            Effect::Aborted(end) => self.end_transaction(&end, lsn, Outcome::Abort),
            Effect::UnpreparedAborted => {
                let prepared_xids = self.state.list_prepared_xids().collect();
                let outcome = Outcome::AbortUnprepared { prepared_xids };
                self.open_layer.outcomes.push((lsn, outcome));
                self.open_xids.clear();
            }
            Effect::ForkCreated(fork) => self.record_old_size(fork, lsn, None),
            Effect::ForkExtended {
                fork,
                old_block_count,
                ..
            } => self.record_old_size(fork, lsn, Some(old_block_count)),
            Effect::ForkTruncated {
                fork,
                old_block_count,
                block_count,
            } => self.truncate_fork(fork, lsn, block_count..old_block_count),
            Effect::RelationDropped { relation, state } => {
                for (fork, state) in Fork::ALL.into_iter().zip(state.forks) {
                    if let Some(state) = state {
                        self.truncate_fork(relation.with_fork(fork), lsn, 0..state.block_count);
                    }
                }
            }
            Effect::DescriptorChanged { relation, is_first } => {
                let fork = relation.with_fork(Fork::Main);
                if let Some(state) = self.state.get_fork(fork).filter(|_| is_first) {
                    let stripes =
                        list_shard_stripes(self.shard_map, self.shard, fork, 0..state.block_count);
                    (self.open_layer.required_images).extend(stripes.map(|stripe| (stripe, lsn)));
                }
            }
        }
    }

    /// One subtransaction in the shard suffices to log all of them, because a page that is logged
    /// whole can hold rows of the others. Prepared transactions outlive `open_xids`.
    fn end_transaction(
        &mut self,
        end: &TransactionEnd,
        lsn: Lsn,
        build_outcome: fn(Xid) -> Outcome,
    ) {
        let mut is_logged = end.was_prepared;
        for xid in end.list_xids() {
            is_logged |= self.open_xids.remove(&xid);
        }
        if is_logged {
            let outcomes = end.list_xids().map(|xid| (lsn, build_outcome(xid)));
            self.open_layer.outcomes.extend(outcomes);
        }
    }

    fn truncate_fork(&mut self, fork: ForkId, lsn: Lsn, removed_blocks: Range<BlockNumber>) {
        self.record_old_size(fork, lsn, Some(removed_blocks.end));
        let block_count = removed_blocks.start;
        // If the relation later gets a descriptor, scans cannot replay the stripe's earlier changes.
        let requires_image = fork.fork == Fork::Main
            && (self.state.get_relation(fork.relation))
                .is_some_and(|state| state.descriptor.is_none());
        for stripe in list_shard_stripes(self.shard_map, self.shard, fork, removed_blocks) {
            (self.open_layer).add_truncation(stripe, Truncation { lsn, block_count });
            if requires_image {
                self.open_layer.required_images.insert(stripe, lsn);
            }
        }
    }

    fn record_old_size(&mut self, fork: ForkId, lsn: Lsn, old_size: Option<BlockNumber>) {
        if self.shard_map.get_page_shard(fork.with_block(0)) == self.shard {
            let change = SizeChange {
                fork,
                lsn,
                old_size,
            };
            self.size_history.add_change(change);
            self.open_layer.size_changes.push(change);
        }
    }
}

fn is_page_replaced(change: &BlockChange<'_>) -> anyhow::Result<bool> {
    Ok(change
        .list_row_changes()?
        .contains(&RowChange::PageReplaced))
}
