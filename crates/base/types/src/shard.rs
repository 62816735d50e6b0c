//! The assignment of pages to stripes, and of stripes to shards.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{BlockNumber, ForkId, PageId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u16);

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

impl fmt::Display for StripeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "stripe {} of {}", self.index, self.fork)
    }
}

/// Fixed when the cluster is created. The placement function is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShardMap {
    pub shard_count: u16,
    pub blocks_per_stripe: u32,
}

impl ShardMap {
    pub fn list_shards(self) -> impl Iterator<Item = ShardId> {
        (0..self.shard_count).map(ShardId)
    }

    pub fn get_stripe(self, page: PageId) -> StripeId {
        StripeId {
            fork: page.fork,
            index: page.block / self.blocks_per_stripe,
        }
    }

    /// Places consecutive stripes round-robin. All forks of a relation start on the same shard.
    pub fn get_shard(self, stripe: StripeId) -> ShardId {
        let relation = stripe.fork.relation;
        let key = u64::from(relation.database) << 32 | u64::from(relation.relfilenumber);
        let first_position = key.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 40;
        ShardId(((first_position + u64::from(stripe.index)) % u64::from(self.shard_count)) as u16)
    }

    pub fn get_page_shard(self, page: PageId) -> ShardId {
        self.get_shard(self.get_stripe(page))
    }

    pub fn get_block_range(self, stripe: StripeId) -> Range<BlockNumber> {
        let first_block = stripe.index * self.blocks_per_stripe;
        first_block..first_block.saturating_add(self.blocks_per_stripe)
    }
}
