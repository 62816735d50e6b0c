//! Creation of a cluster's first manifests from another cluster's objects.

use std::ops::Range;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context as _, ensure};
use lakeshared_bucket::Bucket;
use lakeshared_config::ClusterConfig;
use lakeshared_lake::{HistoryPin, ImageEntry, ImageKind, Manifest};
use lakeshared_parquet_image::ImageReader;
use lakeshared_pgstate::SystemState;
use lakeshared_types::{BlockNumber, Lsn, ShardMap, StripeId};

use crate::context::Context;
use crate::creation::{
    ClusterBuilder, InitialShards, ProgressCallback, StripeContent, StripeSource, decode_timestamp,
};
use crate::history::{HistorySource, RestoreTarget, find_last_commit_time};
use crate::rebuild::PageBuilder;
use crate::state_history::HISTORY_INDEX;
use crate::version::Version;

pub struct RestoreReport {
    /// They have exactly the commits at or below their start LSN.
    pub shards: InitialShards,
    /// No restored commit is later than this.
    pub last_commit_time: SystemTime,
    /// The LSN up to which every shard of the source had published, unless a snapshot was restored.
    pub newest_lsn: Option<Lsn>,
}

/// Returns the LSN that all shards of `source` have published, and whether `target` is known to be
/// at or below it. `work_directory` receives a cache.
pub fn find_published_position(
    source: &ClusterConfig,
    target: RestoreTarget,
    work_directory: &Path,
) -> anyhow::Result<(Lsn, bool)> {
    let bucket = Bucket::connect(&source.object_store)?;
    let pin = HistoryPin::acquire(
        &bucket,
        source.get_shard_layout(),
        "restore",
        source.storage.command_pin_lifetime,
    )?;
    let manifests = pin.read_manifests()?;
    let covered_lsns = manifests.iter().map(|manifest| manifest.covered_lsn);
    let published_lsn = covered_lsns.min().context("the source has no shard")?;
    let is_target_published = match target {
        RestoreTarget::Newest => false,
        RestoreTarget::Lsn(lsn) => lsn <= published_lsn,
        RestoreTarget::Time(time) => {
            let context = Context::new(source, "restore", bucket, work_directory)?;
            let manifest = &manifests[HISTORY_INDEX];
            time < decode_timestamp(find_last_commit_time(&context, manifest, published_lsn)?)
        }
    };
    Ok((published_lsn, is_target_published))
}

/// Copies the cluster of `source` as it was at `target` into `bucket`. It reads only the source's
/// bucket, and writes only a temporary pin there. `work_directory` receives a cache.
pub fn restore_cluster(
    source: &ClusterConfig,
    target: RestoreTarget,
    bucket: &Bucket,
    shard_map: ShardMap,
    work_directory: &Path,
    report_progress: ProgressCallback<'_>,
) -> anyhow::Result<RestoreReport> {
    let stripe_size = source.shard_map.blocks_per_stripe;
    ensure!(
        shard_map.blocks_per_stripe == stripe_size,
        "the new cluster's shard_map.blocks_per_stripe must be the source's, {stripe_size}"
    );
    let mut source = HistorySource::open(source, target, work_directory)?;
    let position = &mut source.position;
    position.state.remove_slots();
    position.state.add_xid_gap()?;
    let builder = ClusterBuilder {
        bucket,
        shard_map,
        state: &position.state,
        last_commit_time: position.last_commit_time,
        source: &SourceCluster::open(&source.context, &source.manifests, &position.state)?,
        report_progress,
    };
    let shards = builder.upload_shards()?;
    Ok(RestoreReport {
        shards,
        last_commit_time: decode_timestamp(position.last_commit_time),
        newest_lsn: source.newest_lsn,
    })
}

pub(crate) struct SourceCluster<'a> {
    context: &'a Context,
    /// In shard order.
    versions: Vec<Version>,
    state: &'a SystemState,
}

impl<'a> SourceCluster<'a> {
    pub(crate) fn open(
        context: &'a Context,
        manifests: &[Manifest],
        state: &'a SystemState,
    ) -> anyhow::Result<SourceCluster<'a>> {
        let versions = manifests
            .iter()
            .map(|manifest| Version::new(manifest, None));
        Ok(SourceCluster {
            context,
            versions: versions.collect::<anyhow::Result<_>>()?,
            state,
        })
    }

    /// Returns whether `image` is a Parquet file that needs nothing from the source's log files.
    fn is_image_current(&self, version: &Version, stripe: StripeId, image: &ImageEntry) -> bool {
        let fork = self.state.get_fork(stripe.fork);
        matches!(&image.kind, ImageKind::Parquet { pending_xids } if pending_xids.is_empty())
            && fork.is_some_and(|fork| fork.creation_lsn <= image.lsn)
            && (version.find_log_files(stripe, image.lsn, self.state.get_lsn())).is_empty()
    }
}

impl StripeSource for SourceCluster<'_> {
    fn read_stripe(
        &self,
        stripe: StripeId,
        blocks: Range<BlockNumber>,
    ) -> anyhow::Result<StripeContent> {
        let (caches, lsn) = (&self.context.caches, self.state.get_lsn());
        let version =
            &self.versions[usize::from(stripe.get_shard_index(self.versions.len() as u16))];
        let image = version.catalog.find_image(stripe, lsn);
        if let Some(image) = image
            && image.block_count as usize == blocks.len()
            && self.is_image_current(version, stripe, image)
        {
            let content = image.file.download_content(&caches.bucket)?;
            let reader = ImageReader::open(content.clone())?;
            let descriptor = self.state.get_descriptor(stripe.fork.relation);
            if descriptor
                .is_some_and(|item| item.columns == reader.get_metadata().descriptor.columns)
            {
                return Ok(StripeContent::Image(image.clone(), content));
            }
        }
        let mut builder = PageBuilder::new(stripe, blocks, lsn);
        builder.apply_version(self.context, version, &[], self.context.get_download_mode())?;
        Ok(StripeContent::Pages(builder.pages))
    }
}
