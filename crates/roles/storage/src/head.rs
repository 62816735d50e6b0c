//! The part of a shard that each WAL record changes.

use std::ops::Range;

use foldhash::HashSet;
use lakeshared_lake::{Outcome, Truncation};
use lakeshared_pgformat::wal::{Record, ResourceManager};
use lakeshared_pgformat::{BlockChange, Event, RowChange, TransactionEnd};
use lakeshared_pgstate::{Effect, SystemState};
use lakeshared_types::{BlockNumber, Fork, ForkId, Lsn, PageId, ShardId, ShardMap, StripeId, Xid};
use parking_lot::RwLock;

use crate::layer::Layer;
use crate::shard::ShardView;
use crate::size_history::SizeChange;
use crate::spill::SpillFile;
use crate::state_history::ChangeArchiver;

/// A page is reported as hot each time that it gains this many changes in one layer.
const HOT_PAGE_CHANGE_COUNT: u32 = 128;

/// A layer that no longer changes, with the state at its end.
pub(crate) struct FrozenLayer {
    pub(crate) layer: Layer,
    /// If set, `layer` has only what [`Layer::clone_metadata`] keeps.
    pub(crate) spill_file: Option<SpillFile>,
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
        .filter(move |&stripe| shard_map.contains_stripe(shard, stripe))
}

/// What the current slice of WAL adds to the open layer. The fields are those of [`Layer`].
#[derive(Default)]
struct StagedChanges {
    /// Each with its range of `payloads`.
    changes: Vec<(PageId, Lsn, Range<usize>)>,
    payloads: Vec<u8>,
    truncations: Vec<(StripeId, Truncation)>,
    outcomes: Vec<(Lsn, Outcome)>,
    size_changes: Vec<SizeChange>,
    state_changes: Vec<u8>,
    last_commit_time: i64,
    required_images: Vec<(StripeId, Lsn)>,
}

/// Only ingest uses it. Changes are staged, so that a slice of WAL waits for the shard's readers once.
pub(crate) struct Head {
    shard_map: ShardMap,
    shard: ShardId,
    staged: StagedChanges,
    has_staged_changes: bool,
    /// The transactions in progress that can have written rows in this shard.
    open_xids: HashSet<Xid>,
    archiver: Option<ChangeArchiver>,
}

impl Head {
    pub(crate) fn new(shard_map: ShardMap, shard: ShardId, open_xids: &[Xid]) -> Head {
        Head {
            shard_map,
            shard,
            staged: StagedChanges::default(),
            has_staged_changes: false,
            open_xids: open_xids.iter().copied().collect(),
            archiver: ChangeArchiver::create_for_shard(shard),
        }
    }

    /// Moves the staged changes to `view`, and returns its open layer's size unless there were none.
    pub(crate) fn install_changes(
        &mut self,
        view: &RwLock<ShardView>,
        report_hot_page: impl Fn(PageId),
    ) -> Option<u64> {
        if !std::mem::take(&mut self.has_staged_changes) {
            return None;
        }
        let (staged, mut view) = (&mut self.staged, view.write());
        for &change in &staged.size_changes {
            view.size_history.add_change(change);
        }
        let (layer, mut hot_pages) = (&mut view.open_layer, Vec::new());
        for (page, lsn, range) in staged.changes.drain(..) {
            let stripe = self.shard_map.get_stripe(page);
            let change_count = layer.add_change(stripe, page.block, lsn, &staged.payloads[range]);
            if change_count.is_multiple_of(HOT_PAGE_CHANGE_COUNT) {
                hot_pages.push(page);
            }
        }
        staged.payloads.clear();
        for (stripe, truncation) in staged.truncations.drain(..) {
            layer.add_truncation(stripe, truncation);
        }
        layer.outcomes.append(&mut staged.outcomes);
        layer.size_changes.append(&mut staged.size_changes);
        layer.state_changes.append(&mut staged.state_changes);
        layer
            .required_images
            .extend(staged.required_images.drain(..));
        layer.last_commit_time = layer
            .last_commit_time
            .max(std::mem::take(&mut staged.last_commit_time));
        let layer_bytes = layer.get_byte_count();
        drop(view);
        hot_pages.into_iter().for_each(report_hot_page);
        Some(layer_bytes)
    }

    /// No change may be staged.
    pub(crate) fn freeze_layer(
        &mut self,
        open_layer: &mut Layer,
        state: &SystemState,
    ) -> FrozenLayer {
        assert!(!self.has_staged_changes, "a layer is frozen within a slice");
        if let Some(archiver) = &mut self.archiver {
            archiver.flush_position(&mut open_layer.state_changes);
        }
        FrozenLayer {
            layer: std::mem::replace(open_layer, Layer::new(state.get_lsn())),
            spill_file: None,
            state: state.clone(),
            open_xids: self.open_xids.iter().copied().collect(),
        }
    }

    /// `state` includes `record`, which had `effects`. For a shard without an archiver, the caller
    /// may omit records without effects, and the ends of transactions that are not open in the shard.
    pub(crate) fn apply_effects(
        &mut self,
        state: &SystemState,
        record: &Record<'_>,
        effects: &[Effect],
    ) {
        self.has_staged_changes = true;
        if let Some(archiver) = &mut self.archiver {
            archiver.add_record(state, record, effects, &mut self.staged.state_changes);
            if record.resource_manager == ResourceManager::Transaction
                && let Ok(Some(Event::Prepare { timestamp, .. })) = record.decode_event()
            {
                self.staged.last_commit_time = self.staged.last_commit_time.max(timestamp);
            }
        }
        for effect in effects {
            self.apply_effect(state, effect, record.end_lsn);
        }
    }

    pub(crate) fn list_open_xids(&self) -> impl Iterator<Item = Xid> {
        self.open_xids.iter().copied()
    }

    /// `change` must belong to this shard. Returns whether it opens the record's transaction here.
    pub(crate) fn add_change(
        &mut self,
        state: &SystemState,
        record: &Record<'_>,
        change: &BlockChange<'_>,
    ) -> anyhow::Result<bool> {
        let page = change.page;
        // A page can be logged after its relation was dropped, and map changes can name a block
        // that does not exist. Skipping them keeps every block beyond the end of a fork zero.
        let fork = state.get_fork(page.fork);
        if fork.is_none_or(|fork| fork.block_count <= page.block) {
            return Ok(false);
        }
        let stripe = self.shard_map.get_stripe(page);
        let (staged, offset) = (&mut self.staged.changes, self.staged.payloads.len());
        change.encode(&mut self.staged.payloads);
        staged.push((page, change.lsn, offset..self.staged.payloads.len()));
        self.has_staged_changes = true;
        if page.fork.fork != Fork::Main || record.resource_manager == ResourceManager::Btree {
            return Ok(false);
        }
        if state.get_descriptor(page.fork.relation).is_some() && is_page_replaced(change)? {
            self.staged.required_images.push((stripe, change.lsn));
        }
        Ok(record.xid.is_normal() && self.open_xids.insert(record.xid))
    }

    fn apply_effect(&mut self, state: &SystemState, effect: &Effect, lsn: Lsn) {
        match *effect {
            Effect::Committed(ref end) => {
                self.staged.last_commit_time = self.staged.last_commit_time.max(end.timestamp);
                self.end_transaction(end, lsn, Outcome::Commit);
            }
            Effect::Aborted(ref end) => {
                self.staged.last_commit_time = self.staged.last_commit_time.max(end.timestamp);
                self.end_transaction(end, lsn, Outcome::Abort);
            }
            Effect::UnpreparedAborted => {
                let prepared_xids = state.list_prepared_xids().collect();
                let outcome = Outcome::AbortUnprepared { prepared_xids };
                self.staged.outcomes.push((lsn, outcome));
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
            } => self.truncate_fork(state, fork, lsn, block_count..old_block_count),
            Effect::RelationDropped {
                relation,
                state: ref last_state,
            } => {
                for (fork, fork_state) in Fork::ALL.into_iter().zip(last_state.forks) {
                    if let Some(fork_state) = fork_state {
                        self.truncate_fork(
                            state,
                            relation.with_fork(fork),
                            lsn,
                            0..fork_state.block_count,
                        );
                    }
                }
            }
            Effect::DescriptorChanged { relation, is_first } => {
                let fork = relation.with_fork(Fork::Main);
                if let Some(state) = state.get_fork(fork).filter(|_| is_first) {
                    let stripes =
                        list_shard_stripes(self.shard_map, self.shard, fork, 0..state.block_count);
                    (self.staged.required_images).extend(stripes.map(|stripe| (stripe, lsn)));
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
            self.staged.outcomes.extend(outcomes);
        }
    }

    fn truncate_fork(
        &mut self,
        state: &SystemState,
        fork: ForkId,
        lsn: Lsn,
        removed_blocks: Range<BlockNumber>,
    ) {
        self.record_old_size(fork, lsn, Some(removed_blocks.end));
        let block_count = removed_blocks.start;
        // If the relation later gets a descriptor, scans cannot replay the stripe's earlier changes.
        let requires_image = fork.fork == Fork::Main
            && (state.get_relation(fork.relation)).is_some_and(|state| state.descriptor.is_none());
        for stripe in list_shard_stripes(self.shard_map, self.shard, fork, removed_blocks) {
            self.staged
                .truncations
                .push((stripe, Truncation { lsn, block_count }));
            if requires_image {
                self.staged.required_images.push((stripe, lsn));
            }
        }
    }

    fn record_old_size(&mut self, fork: ForkId, lsn: Lsn, old_size: Option<BlockNumber>) {
        if self.shard_map.contains_page(self.shard, fork.with_block(0)) {
            let change = SizeChange {
                fork,
                lsn,
                old_size,
            };
            self.staged.size_changes.push(change);
        }
    }
}

fn is_page_replaced(change: &BlockChange<'_>) -> anyhow::Result<bool> {
    Ok(change
        .list_row_changes()?
        .contains(&RowChange::PageReplaced))
}
