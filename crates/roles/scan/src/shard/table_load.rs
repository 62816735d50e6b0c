//! Builds a table from the files of one manifest.

use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender};
use lakeshared_lake::{LakeError, ShardReader, TableEntry, map_concurrently};
use lakeshared_types::{Fork, Lsn, StripeId};

use super::Shard;
use super::catalog::LoadState;
use super::stripe::load_stripe;
use crate::table::Table;

/// The number of stripes that a node downloads or indexes at once. With 7 MB images and 65 ms for
/// each request, that allows about 3 GB a second.
const MAX_LOADING_STRIPE_COUNT: usize = 32;

/// Bounds the images that the shards of a node hold in memory.
pub struct ImageSlots(Sender<()>, Receiver<()>);

impl Default for ImageSlots {
    fn default() -> ImageSlots {
        let (sender, receiver) = crossbeam_channel::bounded(MAX_LOADING_STRIPE_COUNT);
        ImageSlots(sender, receiver)
    }
}

impl ImageSlots {
    fn run_in_slot<T>(&self, load: impl FnOnce() -> T) -> T {
        self.0.send(()).expect("the channel is open");
        let result = load();
        self.1.recv().expect("the channel is open");
        result
    }
}

/// Returns the table at the manifest's covered LSN, readable from `oldest_lsn` on if its images
/// allow that. It decodes the addresses and visibility of image rows, but none of their attributes.
pub fn load_table(
    shard: &Shard,
    reader: &ShardReader,
    entry: &TableEntry,
    oldest_lsn: Lsn,
) -> Result<Table, LoadState> {
    let shard_map = shard.resources.config.shard_map;
    let descriptor = Arc::new(entry.descriptor.clone());
    let fork = descriptor.relation.with_fork(Fork::Main);
    // Vacuum can truncate rows that an `as_of` snapshot or a reader's snapshot still sees.
    // Stripes that were truncated at or below `floor` are omitted, so no lower LSN is readable.
    let floor = (oldest_lsn.min(reader.get_manifest().covered_lsn)).max(entry.creation_lsn);
    let truncated_stripe = reader.find_last_truncated_stripe(fork, floor);
    let stripe_count = entry.block_count.div_ceil(shard_map.blocks_per_stripe);
    let stripe_count = stripe_count.max(truncated_stripe.map_or(0, |stripe| stripe.index + 1));

    let load_one_stripe = |stripe| {
        let history = reader
            .read_stripe(stripe, oldest_lsn)
            .map_err(|error| match error {
                LakeError::AwaitingImage(_) => LoadState::await_image(Lsn::INVALID),
                _ => LoadState::report_failure(&error),
            })?;
        let table = load_stripe(shard, &descriptor, stripe, history)
            .map_err(|error| LoadState::report_failure(&error))?;
        shard.loads.lock().record_progress();
        shard.resources.store.apply_backpressure();
        Ok(table)
    };
    let stripes: Vec<_> = (0..stripe_count)
        .map(|index| StripeId { fork, index })
        .filter(|&stripe| shard_map.get_shard(stripe) == shard.id)
        .collect();
    let parts = map_concurrently(&stripes, MAX_LOADING_STRIPE_COUNT, |&stripe| {
        (shard.resources.image_slots).run_in_slot(|| load_one_stripe(stripe))
    })?;
    let mut table = Table::new(shard.resources.store.clone(), descriptor, floor);
    parts.into_iter().for_each(|part| table.absorb(part));
    Ok(table)
}
