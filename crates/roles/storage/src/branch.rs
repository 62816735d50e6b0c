//! Creation of a cluster's first manifests as references to another cluster's files.

use std::collections::BTreeMap;

use anyhow::{bail, ensure};
use lakeshared_bucket::Bucket;
use lakeshared_lake::{FileUploader, Manifest, map_concurrently};
use lakeshared_pgstate::{BRANCH_SCRIPT_PATH, SystemState};
use lakeshared_types::{Generation, ShardMap};

use crate::context::IO_CONCURRENCY;
use crate::creation::{InitialShards, StripeContent, StripeSource, generate_system_identifier};
use crate::head::list_shard_stripes;
use crate::history::HistorySource;
use crate::images::{ImageWriter, get_live_blocks};
use crate::restore::SourceCluster;
use crate::state_files::add_state_files;
use crate::state_history::{HISTORY_INDEX, strip_checkpoint_prefix};
use crate::subscriptions::{DetachedSubscription, detach_subscriptions, is_subscription_catalog};

/// The large chunks of the system state. A branch changes others without changing their versions.
const SHARED_CHUNK_PREFIXES: [&str; 3] = ["pg_xact/", "pg_multixact/", "relations/"];

impl HistorySource {
    /// Fails if the source is a branch whose initial script had not finished at this position.
    pub fn check_initial_script(&self) -> anyhow::Result<()> {
        ensure!(
            self.position.state.get_min_client_lsn() <= self.get_lsn(),
            "the source is a branch that had not finished its initial script at LSN {}; start it, or select a later position",
            self.get_lsn()
        );
        Ok(())
    }

    /// Uploads to `bucket` only what differs in a branch. A snapshot must hold the files of the
    /// parent, whose key prefix in the same S3 bucket is `parent_prefix`. The shard count of
    /// `shard_map` must be a multiple of the parent's.
    pub fn build_branch(
        &self,
        bucket: &Bucket,
        shard_map: ShardMap,
        parent_prefix: &str,
        initial_script: &[u8],
    ) -> anyhow::Result<InitialShards> {
        ensure!(
            usize::from(shard_map.shard_count).is_multiple_of(self.manifests.len()),
            "the parent's shard count has changed; repeat the command"
        );
        let mut state = self.position.state.clone();
        state.remove_slots();
        state.add_xid_gap()?;
        state.set_system_identifier(generate_system_identifier()?);
        // An empty script would count as finished.
        state.put_file(BRANCH_SCRIPT_PATH, &[initial_script, b"\n"].concat())?;
        let sources = shard_map
            .list_initial_shards()
            .zip(self.manifests.iter().cycle());
        let mut manifests = Vec::from_iter(
            sources.map(|(shard, source)| source.narrow_to_shard(shard, shard_map.shard_count)),
        );
        let files = manifests.iter_mut().flat_map(Manifest::list_files_mut);
        files.for_each(|file| file.add_foreign_prefix(parent_prefix));
        let shared_chunks: BTreeMap<_, _> = (manifests[HISTORY_INDEX].state_chunks.iter())
            .map(|(key, file)| (strip_checkpoint_prefix(key).to_owned(), file.clone()))
            .filter(|(key, _)| {
                SHARED_CHUNK_PREFIXES
                    .iter()
                    .any(|prefix| key.starts_with(prefix))
            })
            .collect();
        let parent = SourceCluster::open(&self.context, &self.manifests, &state)?;
        let results = map_concurrently(&manifests, IO_CONCURRENCY, |manifest| {
            let uploader = FileUploader::new(bucket.clone(), manifest.shard, Generation(0));
            let mut batch = uploader.start_batch();
            let mut manifest = Manifest {
                owner: String::new(),
                generation: Generation(0),
                state_chunks: add_state_files(&mut batch, &shared_chunks, &state, Vec::new()),
                ..manifest.clone()
            };
            batch.upload_files(IO_CONCURRENCY)?;
            let subscriptions =
                Self::replace_subscriptions(shard_map, &parent, &state, &uploader, &mut manifest)?;
            anyhow::Ok((manifest, subscriptions))
        })?;
        let (manifests, subscriptions): (Vec<_>, Vec<_>) = results.into_iter().unzip();
        Ok(InitialShards {
            start_lsn: state.get_lsn(),
            manifests,
            subscriptions: subscriptions.into_iter().flatten().collect(),
        })
    }

    /// Gives `manifest` its own images of `pg_subscription`, with each subscription detached.
    fn replace_subscriptions(
        shard_map: ShardMap,
        parent: &SourceCluster<'_>,
        state: &SystemState,
        uploader: &FileUploader,
        manifest: &mut Manifest,
    ) -> anyhow::Result<Vec<DetachedSubscription>> {
        let shard = manifest.shard;
        let stripes = (state
            .list_forks()
            .filter(|&(fork, _)| is_subscription_catalog(state, fork)))
        .flat_map(|(fork, size)| list_shard_stripes(shard_map, shard, fork, 0..size.block_count));
        let mut subscriptions = Vec::new();
        for stripe in stripes {
            let StripeContent::Pages(mut pages) =
                parent.read_stripe(stripe, get_live_blocks(shard_map, state, stripe))?
            else {
                bail!("pg_subscription has a Parquet image");
            };
            for page in &mut pages {
                subscriptions.extend(detach_subscriptions(state, page)?);
            }
            let writer = ImageWriter {
                uploader,
                shard_map,
                state,
                concurrency: 1,
                cache: None,
            };
            for (stripe, image) in writer.upload_images(&[(stripe, pages)])? {
                manifest.add_image(stripe, image);
            }
        }
        Ok(subscriptions)
    }
}
