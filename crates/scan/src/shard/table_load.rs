//! Builds tables from the files of one manifest, within the shard's memory limit.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use lakeshared_lake::{LakeError, ShardReader, TableEntry};
use lakeshared_types::{Fork, Lsn, StripeId};
use rayon::prelude::*;

use super::Shard;
use super::catalog::LoadState;
use super::stripe::load_stripe;
use crate::table::Table;

pub struct TableLoad<'a> {
    shard: &'a Shard,
    byte_count: AtomicUsize,
}

impl<'a> TableLoad<'a> {
    pub fn new(shard: &'a Shard) -> TableLoad<'a> {
        TableLoad {
            shard,
            byte_count: AtomicUsize::new(0),
        }
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count.load(Ordering::Relaxed)
    }

    /// Returns the table at the manifest's covered LSN, readable from `oldest_lsn` on if its images
    /// allow that.
    pub fn load_table(
        &self,
        reader: &ShardReader,
        entry: &TableEntry,
        oldest_lsn: Lsn,
    ) -> Result<Table, LoadState> {
        let resources = &self.shard.resources;
        let shard_map = resources.config.shard_map;
        let descriptor = Arc::new(entry.descriptor.clone());
        let fork = descriptor.relation.with_fork(Fork::Main);
        // Vacuum can truncate rows that an `as_of` snapshot or a reader's snapshot still sees.
        let truncated_stripe =
            reader.find_last_truncated_stripe(fork, oldest_lsn.max(entry.creation_lsn));
        let stripe_count = entry.block_count.div_ceil(shard_map.blocks_per_stripe);
        let stripe_count = stripe_count.max(truncated_stripe.map_or(0, |stripe| stripe.index + 1));

        let table_bytes = AtomicUsize::new(0);
        let load_one_stripe = |stripe| {
            let history = reader
                .read_stripe(stripe, oldest_lsn)
                .map_err(|error| match error {
                    LakeError::AwaitingImage(_) => LoadState::await_image(Lsn::INVALID),
                    _ => LoadState::report_failure(&error),
                })?;
            let table = load_stripe(&resources.cache, &descriptor, stripe, history);
            let table = table.map_err(|error| LoadState::report_failure(&error))?;
            self.reserve_memory(&table_bytes, table.get_byte_size())?;
            Ok(table)
        };
        let stripes = (0..stripe_count)
            .into_par_iter()
            .map(|index| StripeId { fork, index });
        let parts = stripes
            .filter(|&stripe| shard_map.get_shard(stripe) == self.shard.id)
            .map(load_one_stripe);
        let parts = parts
            .collect::<Result<Vec<Table>, LoadState>>()
            .inspect_err(|_| {
                self.byte_count
                    .fetch_sub(table_bytes.load(Ordering::Relaxed), Ordering::Relaxed);
            })?;
        let mut table = Table::new(descriptor, entry.creation_lsn);
        parts.into_iter().for_each(|part| table.absorb(part));
        Ok(table)
    }

    /// A table that fits only without the others of this load waits for a scan to request it.
    fn reserve_memory(
        &self,
        table_bytes: &AtomicUsize,
        added_bytes: usize,
    ) -> Result<(), LoadState> {
        let limit_bytes = self.shard.resources.memory_limit_bytes;
        let total_bytes = self.byte_count.fetch_add(added_bytes, Ordering::Relaxed) + added_bytes;
        if table_bytes.fetch_add(added_bytes, Ordering::Relaxed) + added_bytes > limit_bytes {
            Err(LoadState::Oversize {
                since: Instant::now(),
            })
        } else if total_bytes > limit_bytes {
            Err(LoadState::Evicted)
        } else {
            Ok(())
        }
    }
}
