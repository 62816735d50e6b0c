//! Background jobs. They upload files, and leave publication to the shard's owner.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use lakeshared_lake::{
    Activity, FileUploader, ImageEntry, LogFileEntry, LogSummary, MergeFloors, RowActivity,
    merge_log_files,
};
use lakeshared_pgstate::SystemState;
use lakeshared_types::{Lsn, StripeId};

use super::history::{compute_outcome_floor, find_table};
use crate::context::Context;
use crate::images::{ImageWriter, get_live_blocks};
use crate::rebuild::PageBuilder;
use crate::version::Version;

pub(super) enum Task {
    Image(Vec<StripeId>),
    /// Indexes of the version's log files.
    Merge(Range<usize>),
}

pub(super) enum JobOutput {
    Images(Vec<(StripeId, ImageEntry)>),
    MergedFile(LogFileEntry, LogSummary),
}

pub(super) struct Job {
    pub(super) context: Arc<Context>,
    pub(super) uploader: FileUploader,
    pub(super) version: Arc<Version>,
    /// The state at the version's covered LSN.
    pub(super) state: SystemState,
}

impl Job {
    pub(super) fn run_task(&self, task: &Task) -> anyhow::Result<JobOutput> {
        match task {
            Task::Image(stripes) => self.write_images(stripes),
            Task::Merge(indexes) => self.merge_files(indexes.clone()),
        }
    }

    fn write_images(&self, stripes: &[StripeId]) -> anyhow::Result<JobOutput> {
        let (context, lsn) = (&self.context, self.state.get_lsn());
        let mut contents = Vec::new();
        for &stripe in stripes {
            let blocks = get_live_blocks(context.shard_map, &self.state, stripe);
            let mut builder = PageBuilder::new(stripe, blocks, lsn);
            if !builder.pages.is_empty() {
                builder.apply_version(context, &self.version, &[], context.get_download_mode())?;
            }
            contents.push((stripe, builder.pages));
        }
        let writer = ImageWriter {
            uploader: &self.uploader,
            shard_map: context.shard_map,
            state: &self.state,
            concurrency: context.io_concurrency,
            cache: Some(&context.caches.files),
        };
        let images = writer.upload_images(&contents)?;
        for (stripe, image) in &images {
            if let Some((_, pages)) = contents.iter().find(|(other, _)| other == stripe) {
                context.caches.insert_image(*stripe, image, pages);
            }
        }
        Ok(JobOutput::Images(images))
    }

    fn merge_files(&self, indexes: Range<usize>) -> anyhow::Result<JobOutput> {
        let (context, catalog) = (&self.context, &self.version.catalog);
        let history_floor = catalog.manifest.gc.history_floor;
        let get_image_lsn = catalog.index_image_lsns(history_floor);
        // An inherited file also has the stripes of other shards.
        let get_stripe_floor = |stripe| match context
            .shard_map
            .contains_stripe(catalog.manifest.shard, stripe)
        {
            true => get_image_lsn(stripe),
            false => Lsn::MAX,
        };
        let floors = MergeFloors {
            get_stripe_floor: &get_stripe_floor,
            outcome_floor: compute_outcome_floor(catalog),
        };
        let mut summary = BTreeMap::<StripeId, Activity>::new();
        let inputs = catalog
            .list_log_files()
            .take(indexes.end)
            .skip(indexes.start);
        for (stripe, activity) in inputs.flat_map(|(_, summary)| summary.list_activities()) {
            if activity.last_lsn > get_stripe_floor(stripe) {
                let total = summary.entry(stripe).or_default();
                total.last_lsn = activity.last_lsn;
                total.byte_count += activity.byte_count;
            }
        }
        let summary = LogSummary::new(summary).with_row_activities(|stripe| {
            find_table(&catalog.manifest, stripe)?;
            let entries = catalog.manifest.log_files[indexes.clone()].iter();
            Some(RowActivity::merge_activities(
                entries.map(|entry| entry.summary.find_row_activity(stripe)),
            ))
        });
        let indexes: Vec<usize> = indexes.collect();
        let files = (self.version).open_log_files(
            &context.caches,
            &indexes,
            context.get_download_mode(),
        )?;
        let merged_file = merge_log_files(&files, &floors)?;
        let entry = self.uploader.upload_log_file(&merged_file)?;
        (context.caches.files).insert_file(&entry.file, &merged_file.content);
        Ok(JobOutput::MergedFile(entry, summary))
    }
}
