//! Shards that follow the log together, so that each record is decoded and applied once.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use lakeshared_log_client::{AppliedLsn, LsnRequester, ShardBatch};
use lakeshared_pgformat::wal::Record;
use lakeshared_pgstate::{Effect, SystemState};
use lakeshared_types::{BlockNumber, Fork, ForkId, Lsn, PageId, ShardId, ShardLayout, Xid};
use parking_lot::RwLock;
use smallvec::SmallVec;

use crate::context::Context;
use crate::shard::Shard;
use crate::state_history::get_history_shard;

/// Ingest makes its changes readable after this much WAL, which bounds the delay of a request.
const INGEST_SLICE_BYTES: u64 = 64 << 10;

/// The sizes at `lsn` of some existing forks.
#[derive(Default)]
struct ForkSizes {
    lsn: Lsn,
    block_counts: HashMap<ForkId, BlockNumber>,
}

/// The applied LSN of one or more shards, whose layers hold every change through it.
pub(crate) struct LogPosition {
    /// A thread that needs both takes this lock before a shard's `view`.
    pub(crate) state: RwLock<SystemState>,
    /// What page reads need of `state`, so that they do not wait while ingest holds its lock.
    read_sizes: RwLock<ForkSizes>,
    /// Follows the LSN of `state`.
    applied_lsn: AppliedLsn,
    requester: LsnRequester,
}

impl LogPosition {
    pub(crate) fn new(state: SystemState, requester: LsnRequester) -> Arc<LogPosition> {
        Arc::new(LogPosition {
            applied_lsn: AppliedLsn::new(state.get_lsn()),
            read_sizes: RwLock::default(),
            state: RwLock::new(state),
            requester,
        })
    }

    pub(crate) fn get_lsn(&self) -> Lsn {
        self.applied_lsn.get_lsn()
    }

    /// Returns an LSN of at least [`Self::get_lsn`] and the size at it, if `fork` is tracked.
    pub(crate) fn find_tracked_size(&self, fork: ForkId) -> Option<(Lsn, BlockNumber)> {
        let sizes = self.read_sizes.read();
        Some((sizes.lsn, *sizes.block_counts.get(&fork)?))
    }

    /// Returns the size of `fork`, and tracks it if it exists. `state` is the locked `self.state`.
    pub(crate) fn track_size(&self, state: &SystemState, fork: ForkId) -> Option<BlockNumber> {
        let block_count = state.get_fork(fork)?.block_count;
        let mut sizes = self.read_sizes.write();
        sizes.lsn = state.get_lsn();
        sizes.block_counts.insert(fork, block_count);
        Some(block_count)
    }

    /// Advances the tracked sizes to `state`, which is still locked.
    fn update_sizes(&self, state: &SystemState, resized_forks: impl Iterator<Item = ForkId>) {
        let mut sizes = self.read_sizes.write();
        sizes.lsn = state.get_lsn();
        for id in resized_forks {
            if sizes.block_counts.remove(&id).is_some()
                && let Some(fork) = state.get_fork(id)
            {
                sizes.block_counts.insert(id, fork.block_count);
            }
        }
    }

    /// Returns once the position has reached `lsn`, after `timeout`, or spuriously.
    pub(crate) fn wait_for_lsn(&self, lsn: Lsn, timeout: Duration) {
        if self.get_lsn() < lsn {
            self.requester.request_lsn(lsn);
            self.applied_lsn.wait_for_lsn(lsn, timeout);
        }
    }
}

/// A group starts at its least advanced shard. Each other shard keeps its own position, and is
/// skipped, until the group reaches it. So no shard's applied LSN ever decreases.
pub(crate) struct ShardGroup {
    context: Arc<Context>,
    position: Arc<LogPosition>,
    /// Those of the shards. In each, one shard has any given page.
    layouts: Vec<ShardLayout>,
    /// The shards at `position`.
    active_shards: HashMap<ShardId, Arc<Shard>>,
    /// The shards ahead of `position` with their applied LSNs, the highest first.
    pending_shards: Vec<(Lsn, Arc<Shard>)>,
    /// The shards that must log each transaction's outcome.
    transaction_shards: HashMap<Xid, SmallVec<[ShardId; 4]>>,
    effects: Vec<Effect>,
    /// The forks whose size or existence the current slice has changed.
    resized_forks: Vec<ForkId>,
}

impl ShardGroup {
    /// `shards` must not be empty, nor belong to another group. `requester` is the handle of a
    /// subscription from their lowest applied LSN.
    pub(crate) fn new(shards: Vec<Arc<Shard>>, requester: LsnRequester) -> ShardGroup {
        let mut pending_shards: Vec<_> = shards
            .into_iter()
            .map(|shard| (shard.get_applied_lsn(), shard))
            .collect();
        pending_shards.sort_by_key(|&(lsn, _)| std::cmp::Reverse(lsn));
        let (start_lsn, first_shard) = pending_shards.last().expect("a group has a shard").clone();
        let mut group = ShardGroup {
            context: first_shard.context.clone(),
            position: LogPosition::new(first_shard.read_state(SystemState::clone), requester),
            layouts: (first_shard.context.shard_map)
                .list_layouts_of(pending_shards.iter().map(|(_, shard)| shard.id)),
            active_shards: HashMap::default(),
            pending_shards,
            transaction_shards: HashMap::default(),
            effects: Vec::new(),
            resized_forks: Vec::new(),
        };
        group.activate_shards(|lsn| lsn == start_lsn);
        group
    }

    pub(crate) fn get_lsn(&self) -> Lsn {
        self.position.get_lsn()
    }

    pub(crate) fn list_shards(&self) -> impl Iterator<Item = &Arc<Shard>> {
        self.active_shards
            .values()
            .chain(self.pending_shards.iter().map(|(_, shard)| shard))
    }

    /// The shard stays readable at its applied LSN, and can join another group.
    pub(crate) fn remove_shard(&mut self, id: ShardId) {
        self.pending_shards.retain(|(_, shard)| shard.id != id);
        if let Some(shard) = self.active_shards.remove(&id) {
            let state = shard.read_state(SystemState::clone);
            shard.set_position(LogPosition::new(state, LsnRequester::default()));
        }
    }

    /// Applies `batch`, and freezes each open layer that becomes full.
    pub(crate) fn apply_batch(&mut self, mut batch: ShardBatch, report_hot_page: impl Fn(PageId)) {
        let position = self.position.clone();
        while batch.has_records() {
            let mut state = position.state.write();
            // The node aborts under the lock, because `state` is ahead of the installed changes.
            if let Err(error) = self.apply_slice(&mut state, &mut batch) {
                panic!("cannot apply the log near {}: {error:#}", batch.get_lsn());
            }
            let mut full_shards = Vec::new();
            for shard in self.active_shards.values() {
                let layer_bytes = shard
                    .head
                    .lock()
                    .install_changes(&shard.view, &report_hot_page);
                if layer_bytes >= Some(self.context.settings.flush_size_mib << 20) {
                    full_shards.push(shard.clone());
                }
            }
            position.update_sizes(&state, self.resized_forks.drain(..));
            drop(state);
            position.applied_lsn.advance_lsn(batch.get_lsn());
            self.activate_shards(|lsn| lsn <= batch.get_lsn());
            for shard in full_shards {
                shard.freeze_open_layer();
            }
        }
    }

    fn apply_slice(
        &mut self,
        state: &mut SystemState,
        batch: &mut ShardBatch,
    ) -> anyhow::Result<()> {
        let slice_end = batch.get_lsn() + INGEST_SLICE_BYTES;
        while batch.get_lsn() < slice_end
            && let Some(record) = batch.decode_next()?
        {
            // A shard's LSN can lie within a run of records that the filter has removed.
            self.activate_shards(|lsn| lsn < record.end_lsn);
            self.apply_record(state, &record)?;
        }
        Ok(())
    }

    fn activate_shards(&mut self, is_reached: impl Fn(Lsn) -> bool) {
        while let Some((lsn, shard)) = self.pending_shards.pop_if(|(lsn, _)| is_reached(*lsn)) {
            for xid in shard.head.lock().list_open_xids() {
                self.transaction_shards
                    .entry(xid)
                    .or_default()
                    .push(shard.id);
            }
            // Within a slice, readers wait for the state's lock and then find it beyond `lsn`.
            self.position.read_sizes.write().block_counts.clear();
            self.position.applied_lsn.advance_lsn(lsn);
            shard.set_position(self.position.clone());
            self.active_shards.insert(shard.id, shard);
        }
    }

    fn apply_record(&mut self, state: &mut SystemState, record: &Record<'_>) -> anyhow::Result<()> {
        self.effects.clear();
        state.apply(record, &mut self.effects)?;
        for effect in &self.effects {
            match effect {
                Effect::ForkCreated(fork)
                | Effect::ForkExtended { fork, .. }
                | Effect::ForkTruncated { fork, .. } => self.resized_forks.push(*fork),
                Effect::RelationDropped { relation, .. } => self
                    .resized_forks
                    .extend(Fork::ALL.map(|fork| relation.with_fork(fork))),
                Effect::Committed(_)
                | Effect::Aborted(_)
                | Effect::UnpreparedAborted
                | Effect::DescriptorChanged { .. } => {}
            }
        }
        for id in self.list_affected_shards() {
            if let Some(shard) = self.active_shards.get(&id) {
                shard
                    .head
                    .lock()
                    .apply_effects(state, record, &self.effects);
            }
        }
        for change in record.list_block_changes() {
            let change = change?;
            for layout in &self.layouts {
                let id = layout.get_page_shard(change.page);
                if let Some(shard) = self.active_shards.get(&id)
                    && shard.head.lock().add_change(state, record, &change)?
                {
                    self.transaction_shards
                        .entry(record.xid)
                        .or_default()
                        .push(id);
                }
            }
        }
        Ok(())
    }

    /// Returns each shard that needs the current record's effects, once.
    fn list_affected_shards(&mut self) -> SmallVec<[ShardId; 8]> {
        let layouts = self.layouts.iter();
        let mut ids: SmallVec<_> = (layouts.clone())
            .map(|layout| get_history_shard(layout.doubling_count))
            .collect();
        for effect in &self.effects {
            match effect {
                Effect::Committed(end) | Effect::Aborted(end) => {
                    let shards = end
                        .list_xids()
                        .filter_map(|xid| self.transaction_shards.remove(&xid));
                    ids.extend(shards.flatten());
                    if end.was_prepared {
                        return self.active_shards.keys().copied().collect();
                    }
                }
                Effect::ForkCreated(fork) | Effect::ForkExtended { fork, .. } => {
                    ids.extend(
                        (layouts.clone()).map(|layout| layout.get_page_shard(fork.with_block(0))),
                    );
                }
                other => {
                    if *other == Effect::UnpreparedAborted {
                        self.transaction_shards.clear();
                    }
                    return self.active_shards.keys().copied().collect();
                }
            }
        }
        ids.sort_unstable();
        ids.dedup();
        ids
    }
}
