//! Applies WAL to the cached pages, with the rules and the redo code of storage nodes.

use foldhash::HashMap;
use lakeshared_lake::map_concurrently;
use lakeshared_log_client::WalBatch;
use lakeshared_pgformat::wal::WalDecoder;
use lakeshared_pgformat::{BlockChange, redo};
use lakeshared_pgstate::{Effect, SystemState};
use lakeshared_types::{Fork, Lsn, PAGE_SIZE, PageId};

use crate::CacheFiles;

/// Each thread waits for one read of the disk at a time.
const MAX_THREAD_COUNT: usize = 32;
const MIN_PAGES_PER_THREAD: usize = 64;

/// Advances `state` and every cached page by `batch`, which starts at the LSN of `state`. A changed page
/// that is being filled loses its reservation. After an error, the cache is unusable.
pub(crate) fn apply_wal(
    cache: &CacheFiles,
    state: &mut SystemState,
    batch: &WalBatch,
) -> anyhow::Result<()> {
    let mut page_changes = HashMap::<PageId, Vec<(Lsn, Vec<u8>)>>::default();
    let (mut decoder, mut effects) = (WalDecoder::new(batch.start_lsn), Vec::new());
    let mut wal = &batch.bytes[..];
    while let Some(record) = decoder.decode_next(&mut wal)? {
        state.apply(&record, &mut effects)?;
        effects
            .drain(..)
            .for_each(|effect| apply_effect(cache, effect));
        for change in record.list_block_changes() {
            let change = change?;
            let fork = state.get_fork(change.page.fork);
            if fork.is_some_and(|fork| change.page.block < fork.block_count)
                && cache.index.find_position(change.page).is_some()
            {
                let mut payload = Vec::new();
                change.encode(&mut payload);
                (page_changes.entry(change.page).or_default()).push((change.lsn, payload));
            }
        }
    }
    // A page that an effect has removed stays absent, so it gets none of the earlier changes.
    let pages = Vec::from_iter(page_changes);
    let thread_count = (pages.len() / MIN_PAGES_PER_THREAD).min(MAX_THREAD_COUNT);
    map_concurrently(&pages, thread_count, |(id, changes)| {
        let mut page = [0; PAGE_SIZE];
        if cache.read_page(*id, &mut page) {
            for (lsn, payload) in changes {
                redo(&mut page, &BlockChange::decode(*id, *lsn, payload)?)?;
            }
            cache.write_page(*id, || page);
        } else {
            cache.index.remove_pages(id.fork, id.block..id.block + 1);
        }
        anyhow::Ok(())
    })
    .map(drop)
}

fn apply_effect(cache: &CacheFiles, effect: Effect) {
    match effect {
        Effect::ForkTruncated {
            fork,
            old_block_count,
            block_count,
        } => cache.index.remove_pages(fork, block_count..old_block_count),
        Effect::RelationDropped { relation, state } => {
            for (fork, fork_state) in Fork::ALL.into_iter().zip(state.forks) {
                let block_count = fork_state.map_or(0, |state| state.block_count);
                cache
                    .index
                    .remove_pages(relation.with_fork(fork), 0..block_count);
                cache
                    .index
                    .clear_heat(relation.with_fork(fork), block_count);
            }
        }
        // No block beyond the end of a fork is cached.
        Effect::ForkCreated(_)
        | Effect::ForkExtended { .. }
        | Effect::Committed(_)
        | Effect::Aborted(_)
        | Effect::UnpreparedAborted
        | Effect::DescriptorChanged { .. } => {}
    }
}
