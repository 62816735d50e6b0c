//! Creation of a cluster's first manifests from a data directory.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use foldhash::HashMap;
use lakeshared_bucket::Bucket;
use lakeshared_lake::get_creation_time;
use lakeshared_pgformat::page::{MAX_UNLOGGED_PAGE_LSN, PageHeader, set_page_lsn};
use lakeshared_pgstate::read_data_directory;
use lakeshared_types::{BlockNumber, Fork, ForkId, Lsn, PAGE_SIZE, ShardMap, StripeId};

use crate::creation::{
    ClusterBuilder, InitialShards, ProgressCallback, StripeContent, StripeSource, encode_timestamp,
};

const BLOCKS_PER_SEGMENT_FILE: BlockNumber = 131_072;

/// Uploads the pages and the system state of a cleanly shut down data directory.
pub fn upload_data_directory(
    bucket: &Bucket,
    shard_map: ShardMap,
    data_directory: &Path,
    report_progress: ProgressCallback<'_>,
) -> anyhow::Result<InitialShards> {
    let directory = read_data_directory(data_directory)?;
    let builder = ClusterBuilder {
        bucket,
        shard_map,
        state: &directory.state,
        last_commit_time: encode_timestamp(get_creation_time()),
        source: &SegmentFiles {
            paths: directory.forks.into_iter().collect(),
            start_lsn: directory.state.get_lsn(),
        },
        report_progress,
    };
    builder.upload_shards()
}

struct SegmentFiles {
    paths: HashMap<ForkId, Vec<PathBuf>>,
    start_lsn: Lsn,
}

impl StripeSource for SegmentFiles {
    fn read_stripe(
        &self,
        stripe: StripeId,
        blocks: Range<BlockNumber>,
    ) -> anyhow::Result<StripeContent> {
        let fork = stripe.fork;
        let mut pages = vec![[0; PAGE_SIZE]; blocks.len()];
        let (mut block, mut remainder) = (blocks.start, &mut pages[..]);
        while !remainder.is_empty() {
            let paths = self.paths.get(&fork);
            let path =
                paths.and_then(|paths| paths.get((block / BLOCKS_PER_SEGMENT_FILE) as usize));
            let path = path.with_context(|| format!("no file has block {block} of {fork}"))?;
            let first_index = block % BLOCKS_PER_SEGMENT_FILE;
            let page_count = (blocks.end - block).min(BLOCKS_PER_SEGMENT_FILE - first_index);
            let (part, rest) = remainder.split_at_mut(page_count as usize);
            let offset = u64::from(first_index) * PAGE_SIZE as u64;
            File::open(path)
                .and_then(|file| file.read_exact_at(part.as_flattened_mut(), offset))
                .with_context(|| format!("cannot read {}", path.display()))?;
            (block, remainder) = (block + page_count, rest);
        }
        // `wal_level = minimal` leaves pages without an LSN. The writer would take them for pages that
        // storage lacks, and log each one whole after setting a hint bit.
        for page in pages.iter_mut().filter(|_| fork.fork == Fork::Main) {
            let header = PageHeader::read(page);
            if !header.is_new() && header.lsn <= MAX_UNLOGGED_PAGE_LSN {
                set_page_lsn(page, self.start_lsn);
            }
        }
        Ok(StripeContent::Pages(pages))
    }
}
