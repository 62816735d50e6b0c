//! Tracking of the LSN that every shard's manifest covers. It follows the splits of shards.

use lakeshared_bucket::{Bucket, RecordUpdate, RecordVersion};
use lakeshared_types::{Lsn, ShardId};

use crate::LakeError;
use crate::files::get_manifest_name;
use crate::threads::{READ_THREAD_COUNT, map_concurrently};
use crate::watcher::read_root;

/// Each round of a poll reads up to this many times as many manifests as the round before.
const ROUND_GROWTH_FACTOR: usize = 4;

#[derive(Clone)]
struct ShardCoverage {
    shard: ShardId,
    /// A lower bound, because a covered LSN never decreases.
    covered_lsn: Lsn,
    slot_lsn: Option<Lsn>,
    version: Option<RecordVersion>,
    /// Whether the children are watched.
    is_split: bool,
}

/// Reads only the manifests that can hold the minimum back: each about once per flush, however
/// often it is polled.
pub struct CoverageWatcher {
    bucket: Bucket,
    /// In ascending order of covered LSN.
    shards: Vec<ShardCoverage>,
}

impl CoverageWatcher {
    pub fn new(bucket: Bucket, shards: impl IntoIterator<Item = ShardId>) -> CoverageWatcher {
        let shards = shards.into_iter().map(|shard| ShardCoverage {
            shard,
            covered_lsn: Lsn::INVALID,
            slot_lsn: None,
            version: None,
            is_split: false,
        });
        CoverageWatcher {
            bucket,
            shards: shards.collect(),
        }
    }

    /// Returns an LSN that every shard has covered, without a request.
    pub fn get_known_lsn(&self) -> Lsn {
        (self.shards.first()).map_or(Lsn::INVALID, |shard| shard.covered_lsn)
    }

    /// Returns an LSN below which no shard and no replication slot needs WAL, without a request.
    pub fn get_unneeded_lsn(&self) -> Lsn {
        let slot_lsn = self.shards.first().and_then(|shard| shard.slot_lsn);
        self.get_known_lsn().min(slot_lsn.unwrap_or(Lsn::MAX))
    }

    /// Returns an LSN that every shard has covered. It is at least the minimum at the call's start.
    pub fn poll_min_covered_lsn(&mut self) -> Result<Lsn, LakeError> {
        let (mut min_polled_lsn, mut round_size) = (Lsn::MAX, 1);
        loop {
            let is_candidate = |shard: &ShardCoverage| shard.covered_lsn < min_polled_lsn;
            let count = self.shards.partition_point(is_candidate).min(round_size);
            if count == 0 {
                return Ok(self.get_known_lsn());
            }
            let poll_shard = |shard: &ShardCoverage| self.poll_shard(shard);
            let polled = map_concurrently(&self.shards[..count], READ_THREAD_COUNT, poll_shard)?;
            let polled = polled.concat();
            let is_polled = |shard: &&ShardCoverage| {
                self.shards[..count]
                    .iter()
                    .any(|other| other.shard == shard.shard)
            };
            let lsns = polled
                .iter()
                .filter(is_polled)
                .map(|shard| shard.covered_lsn);
            min_polled_lsn = lsns.fold(min_polled_lsn, Lsn::min);
            self.shards.splice(..count, polled);
            self.shards.sort_by_key(|shard| shard.covered_lsn);
            round_size = round_size.saturating_mul(ROUND_GROWTH_FACTOR);
        }
    }

    /// Returns the shard unless it is retired, and its children if they are new.
    fn poll_shard(&self, known: &ShardCoverage) -> Result<Vec<ShardCoverage>, LakeError> {
        let shard = known.shard;
        let root = match &known.version {
            None => match read_root(&self.bucket, shard) {
                Err(LakeError::MissingManifest(_)) if shard.get_doubling_count() > 0 => {
                    return Ok(vec![known.clone()]);
                }
                result => result?,
            },
            Some(version) => match self
                .bucket
                .poll_record(&get_manifest_name(shard), version)?
            {
                RecordUpdate::Unchanged => return Ok(vec![known.clone()]),
                RecordUpdate::Changed(root) => root,
            },
        };
        let (split, slot_lsn) = (root.value.gc.split, root.value.slot_lsn);
        let children = split
            .filter(|_| !known.is_split)
            .into_iter()
            .flat_map(|split| {
                split.children.map(|shard| ShardCoverage {
                    shard,
                    covered_lsn: split.lsn,
                    slot_lsn,
                    version: None,
                    is_split: false,
                })
            });
        let coverage = (!root.value.is_retired()).then_some(ShardCoverage {
            shard,
            covered_lsn: root.value.covered_lsn,
            slot_lsn,
            version: Some(root.version),
            is_split: split.is_some(),
        });
        Ok(children.chain(coverage).collect())
    }
}
