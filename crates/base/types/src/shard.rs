//! The assignment of pages to stripes, and of stripes to shards.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{BlockNumber, ForkId, PageId};

const IDS_PER_LAYOUT: u16 = 10_000;

/// Each [`ShardLayout`] has its own IDs, so the stripes of an ID never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u16);

impl ShardId {
    pub fn new(doubling_count: u8, index: u16) -> ShardId {
        ShardId(u16::from(doubling_count) * IDS_PER_LAYOUT + index)
    }

    pub fn get_doubling_count(self) -> u8 {
        (self.0 / IDS_PER_LAYOUT) as u8
    }

    /// Returns the shard's index in its layout.
    pub fn get_index(self) -> u16 {
        self.0 % IDS_PER_LAYOUT
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A fixed range of blocks in one fork: the unit of placement and of imaging.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StripeId {
    pub fork: ForkId,
    pub index: u32,
}

impl StripeId {
    /// Places consecutive stripes round-robin. All forks of a relation start on the same shard. This
    /// function is part of the stored format.
    pub fn get_shard_index(self, shard_count: u16) -> u16 {
        let relation = self.fork.relation;
        let key = u64::from(relation.database) << 32 | u64::from(relation.relfilenumber);
        let first_position = key.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 40;
        ((first_position + u64::from(self.index)) % u64::from(shard_count)) as u16
    }
}

impl fmt::Display for StripeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "stripe {} of {}", self.index, self.fork)
    }
}

/// Fixed when the cluster is created, so `shard_count` is that of the initial [`ShardLayout`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShardMap {
    pub shard_count: u16,
    pub blocks_per_stripe: u32,
}

impl ShardMap {
    pub fn get_stripe(self, page: PageId) -> StripeId {
        StripeId {
            fork: page.fork,
            index: page.block / self.blocks_per_stripe,
        }
    }

    pub fn get_block_range(self, stripe: StripeId) -> Range<BlockNumber> {
        let first_block = stripe.index * self.blocks_per_stripe;
        first_block..first_block.saturating_add(self.blocks_per_stripe)
    }

    pub fn get_layout(self, doubling_count: u8) -> ShardLayout {
        ShardLayout {
            shard_map: self,
            doubling_count,
        }
    }

    pub fn get_initial_layout(self) -> ShardLayout {
        self.get_layout(0)
    }

    pub fn get_layout_of(self, shard: ShardId) -> ShardLayout {
        self.get_layout(shard.get_doubling_count())
    }

    /// Returns the layouts of `shards`, each once. There are several only during a doubling.
    pub fn list_layouts_of(self, shards: impl IntoIterator<Item = ShardId>) -> Vec<ShardLayout> {
        let counts = BTreeSet::from_iter(shards.into_iter().map(ShardId::get_doubling_count));
        counts
            .into_iter()
            .map(|count| self.get_layout(count))
            .collect()
    }

    /// Returns the shards with which the cluster was created. Every later shard descends from one.
    pub fn list_initial_shards(self) -> impl Iterator<Item = ShardId> {
        self.get_initial_layout().list_shards()
    }

    pub fn contains_stripe(self, shard: ShardId, stripe: StripeId) -> bool {
        self.get_layout_of(shard).get_shard(stripe) == shard
    }

    pub fn contains_page(self, shard: ShardId, page: PageId) -> bool {
        self.contains_stripe(shard, self.get_stripe(page))
    }
}

/// Shards that together have each stripe once. A doubling divides the shard at index `i` of `n`
/// between those at `i` and `i + n` of the next layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardLayout {
    pub shard_map: ShardMap,
    pub doubling_count: u8,
}

impl ShardLayout {
    pub const MAX_SHARD_COUNT: u16 = 1024;
    pub const MAX_DOUBLING_COUNT: u8 = (u16::MAX / IDS_PER_LAYOUT) as u8;

    pub fn get_shard_count(self) -> u16 {
        self.shard_map.shard_count << self.doubling_count
    }

    pub fn list_shards(self) -> impl Iterator<Item = ShardId> {
        (0..self.get_shard_count()).map(move |index| ShardId::new(self.doubling_count, index))
    }

    pub fn get_shard(self, stripe: StripeId) -> ShardId {
        ShardId::new(
            self.doubling_count,
            stripe.get_shard_index(self.get_shard_count()),
        )
    }

    pub fn get_page_shard(self, page: PageId) -> ShardId {
        self.get_shard(self.shard_map.get_stripe(page))
    }

    /// Returns `None` if another doubling would exceed a limit.
    pub fn get_next_layout(self) -> Option<ShardLayout> {
        let next = self.shard_map.get_layout(self.doubling_count + 1);
        (next.doubling_count <= Self::MAX_DOUBLING_COUNT
            && next.get_shard_count() <= Self::MAX_SHARD_COUNT)
            .then_some(next)
    }
}
