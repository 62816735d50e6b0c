//! Creation of a cluster's first manifests from a data directory.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use foldhash::HashMap;
use lakeshared_bucket::Bucket;
use lakeshared_config::ClusterConfig;
use lakeshared_lake::{FileUploader, Manifest, create_manifest, map_concurrently};
use lakeshared_pgstate::{SystemState, read_data_directory};
use lakeshared_types::{BlockNumber, ForkId, Generation, Lsn, PAGE_SIZE, Page, ShardId, ShardMap};

use crate::catalog::Catalog;
use crate::context::IO_CONCURRENCY;
use crate::head::list_shard_stripes;
use crate::images::{ImageWriter, get_live_blocks, split_into_batches};
use crate::state_files::upload_state;

const BLOCKS_PER_SEGMENT_FILE: BlockNumber = 131_072;
/// This many shards, and this many batches of each, are in memory at a time.
const IMPORT_CONCURRENCY: usize = 4;

/// Uploads a cleanly shut down data directory as the first manifest of every shard, and returns
/// the LSN at which the log starts.
pub fn import_data_directory(config: &ClusterConfig, data_directory: &Path) -> anyhow::Result<Lsn> {
    let directory = read_data_directory(data_directory)?;
    let importer = Importer {
        bucket: &Bucket::connect(&config.object_store)?,
        shard_map: config.shard_map,
        state: &directory.state,
        segment_paths: directory.forks.into_iter().collect(),
    };
    importer.import_shards()?;
    Ok(directory.state.get_lsn())
}

pub(crate) struct Importer<'a> {
    pub(crate) bucket: &'a Bucket,
    pub(crate) shard_map: ShardMap,
    pub(crate) state: &'a SystemState,
    pub(crate) segment_paths: HashMap<ForkId, Vec<PathBuf>>,
}

impl Importer<'_> {
    pub(crate) fn import_shards(&self) -> anyhow::Result<()> {
        let shards: Vec<ShardId> = self.shard_map.list_shards().collect();
        let manifests = map_concurrently(&shards, IMPORT_CONCURRENCY, |&shard| {
            self.upload_shard(shard)
        })?;
        map_concurrently(&manifests, IO_CONCURRENCY, |manifest| {
            create_manifest(self.bucket, manifest)
                .with_context(|| format!("cannot create the manifest of shard {}", manifest.shard))
        })?;
        Ok(())
    }

    fn upload_shard(&self, shard: ShardId) -> anyhow::Result<Manifest> {
        let (shard_map, state) = (self.shard_map, self.state);
        let uploader = FileUploader::new(self.bucket.clone(), shard, Generation(0));
        let mut stripes: Vec<_> = (state.list_forks())
            .flat_map(|(fork, size)| {
                list_shard_stripes(shard_map, shard, fork, 0..size.block_count)
            })
            .collect();
        stripes.sort_unstable();
        let writer = ImageWriter {
            uploader: &uploader,
            shard_map,
            state,
            concurrency: 1,
        };
        let batches = split_into_batches(shard_map, state, stripes);
        let images = map_concurrently(&batches, IMPORT_CONCURRENCY, |batch| {
            let stripes = batch.iter().map(|&stripe| {
                let blocks = get_live_blocks(shard_map, state, stripe);
                Ok((stripe, self.read_pages(stripe.fork, blocks)?))
            });
            writer.upload_images(&stripes.collect::<anyhow::Result<Vec<_>>>()?)
        })?;

        let mut manifest = Manifest::new(shard, state.get_lsn());
        for (stripe, image) in images.into_iter().flatten() {
            manifest.add_image(stripe, image);
        }
        let no_chunks = &manifest.state_chunks;
        manifest.state_chunks = upload_state(&uploader, IO_CONCURRENCY, no_chunks, state, &[])?;
        Ok(Catalog::new(manifest).into_manifest())
    }

    fn read_pages(
        &self,
        fork: ForkId,
        blocks: std::ops::Range<BlockNumber>,
    ) -> anyhow::Result<Vec<Page>> {
        let mut pages = vec![[0; PAGE_SIZE]; blocks.len()];
        let (mut block, mut remainder) = (blocks.start, &mut pages[..]);
        while !remainder.is_empty() {
            let paths = self.segment_paths.get(&fork);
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
        Ok(pages)
    }
}
