//! Verification of a cluster's objects against its manifests.

use std::collections::{BTreeMap, HashSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::SystemTime;

use anyhow::{Context as _, anyhow, bail, ensure};
use bytes::Bytes;
use lakeshared_bucket::{Bucket, BucketError};
use lakeshared_config::ClusterConfig;
use lakeshared_lake::{
    FileRef, HistoryPin, ImageEntry, ImageKind, LakeError, LogFile, LogFileEntry, Manifest,
    Snapshot, decode_page_image, map_concurrently, read_intact_snapshots, read_manifest,
    read_snapshots,
};
use lakeshared_parquet_image::{ImageReader, ImageSummary, SummarizedImage};
use lakeshared_pgformat::BlockChange;
use lakeshared_types::{Lsn, StripeId};

use crate::catalog::Catalog;
use crate::context::{Context, IO_CONCURRENCY};
use crate::creation::ProgressCallback;
use crate::history::check_history;
use crate::state_files::{decode_chunk, download_state};

#[derive(Debug, Default)]
pub struct ObjectReport {
    pub object_count: usize,
    pub byte_count: u64,
    /// Each names an object.
    pub problems: Vec<String>,
}

/// What a manifest says about one file.
struct Expectation<'a> {
    file: &'a FileRef,
    images: Vec<(StripeId, &'a ImageEntry)>,
    log_file: Option<&'a LogFileEntry>,
}

/// The whole keys of the files that are known to be intact. Snapshots and branches share most files.
#[derive(Default)]
pub struct IntactKeys(HashSet<String>);

struct Verifier<'a> {
    context: Context,
    pin: HistoryPin,
    key_prefix: String,
    intact_keys: &'a mut IntactKeys,
    report_progress: ProgressCallback<'a>,
}

/// Checks that each file of each manifest and snapshot exists, has its size and checksum, and decodes to
/// what the manifest states. A bucket of backups has only snapshots.
///
/// An unavailable object store is an error, and not a problem in the report.
pub fn verify_objects(
    config: &ClusterConfig,
    bucket: &Bucket,
    has_only_snapshots: bool,
    intact_keys: &mut IntactKeys,
    work_directory: &Path,
    report_progress: ProgressCallback<'_>,
) -> anyhow::Result<ObjectReport> {
    let mut verifier = Verifier {
        pin: HistoryPin::acquire(
            bucket,
            config.get_shard_layout(),
            "verify",
            config.storage.command_pin_lifetime,
        )?,
        context: Context::new(config, "verify", bucket.clone(), work_directory)?,
        key_prefix: config.object_store.get_object_prefix(),
        intact_keys,
        report_progress,
    };
    let mut report = ObjectReport::default();
    if !has_only_snapshots {
        verifier.check_shards(&mut report)?;
    }
    let snapshots = report.record_result(read_expected_snapshots(bucket, has_only_snapshots))?;
    for (name, snapshot) in snapshots.unwrap_or_default() {
        if snapshot.is_readable(SystemTime::now()) {
            verifier.check_snapshot(&name, &snapshot, &mut report)?;
        }
    }
    verifier.pin.check_continuity()?;
    Ok(report)
}

/// Fails if the list is lost, or if nothing can be restored from a bucket of backups.
fn read_expected_snapshots(
    bucket: &Bucket,
    has_only_snapshots: bool,
) -> anyhow::Result<BTreeMap<String, Snapshot>> {
    let snapshots = read_intact_snapshots(bucket)?;
    let is_readable = |snapshot: &Snapshot| snapshot.is_readable(SystemTime::now());
    ensure!(
        !has_only_snapshots || snapshots.values().any(is_readable),
        "snapshots: the destination has no complete backup"
    );
    Ok(snapshots)
}

impl Verifier<'_> {
    fn check_shards(&mut self, report: &mut ObjectReport) -> anyhow::Result<()> {
        let mut manifests = Vec::new();
        for shard in self.pin.get_layout().list_shards() {
            let manifest = read_manifest(self.pin.get_bucket(), shard).map_err(anyhow::Error::from);
            manifests.extend(report.record_result(manifest)?);
        }
        self.check_files(&manifests, report)?;
        if report.problems.is_empty() {
            for manifest in &manifests {
                let result =
                    Catalog::decode(manifest).and_then(|_| download_state(&self.context, manifest));
                report.record_result(result.context(format!("shard {}", manifest.shard)))?;
            }
        }
        for shard in self.context.shard_map.list_initial_shards() {
            // An unreadable manifest has been reported.
            if manifests
                .iter()
                .any(|manifest| manifest.shard.get_index() == shard.get_index())
            {
                check_history(self.pin.get_bucket(), shard, &manifests, report)?;
            }
        }
        Ok(())
    }

    fn check_snapshot(
        &mut self,
        name: &str,
        snapshot: &Snapshot,
        report: &mut ObjectReport,
    ) -> anyhow::Result<()> {
        let (bucket, earlier_count) = (self.pin.get_bucket().clone(), report.problems.len());
        let layout = self.context.shard_map.get_layout(snapshot.doubling_count);
        let manifests = match snapshot.read_manifests(&bucket, layout, name) {
            Err(LakeError::UnknownSnapshot(_)) => Err(anyhow!("one of its holds is missing")),
            result => result.map_err(Into::into),
        };
        let manifests = report.record_result(manifests)?;
        self.check_files(&manifests.unwrap_or_default(), report)?;
        let problems = report.problems.split_off(earlier_count);
        // The pin does not keep the files of a snapshot that is deleted or expires meanwhile.
        if !problems.is_empty()
            && read_snapshots(&bucket)?.get(name) == Some(snapshot)
            && snapshot.is_readable(SystemTime::now())
        {
            let problems = problems.iter();
            (report.problems).extend(problems.map(|text| format!("snapshot {name}: {text}")));
        }
        Ok(())
    }

    /// It skips the files that are known to be intact.
    fn check_files(
        &mut self,
        manifests: &[Arc<Manifest>],
        report: &mut ObjectReport,
    ) -> anyhow::Result<()> {
        let build_key = |file: &FileRef| {
            let mut file = file.clone();
            file.add_foreign_prefix(&self.key_prefix);
            file.name
        };
        let expectations: Vec<_> = (manifests.iter())
            .flat_map(|manifest| list_expectations(manifest))
            .filter(|item| !self.intact_keys.0.contains(&build_key(item.file)))
            .collect();
        let total_bytes: u64 = expectations.iter().map(|item| item.file.byte_count).sum();
        report.object_count += expectations.len();
        let earlier_bytes = report.byte_count;
        report.byte_count += total_bytes;
        let completed_bytes = AtomicU64::new(earlier_bytes);
        let problems = map_concurrently(&expectations, IO_CONCURRENCY, |expectation| {
            let FileRef {
                name, byte_count, ..
            } = expectation.file;
            let mut file_report = ObjectReport::default();
            let result = check_file(&self.context, expectation);
            file_report.record_result(result.context(name.clone()))?;
            let earlier_bytes = completed_bytes.fetch_add(*byte_count, Ordering::Relaxed);
            (self.report_progress)(earlier_bytes + byte_count, report.byte_count);
            anyhow::Ok(file_report.problems)
        })?;
        for (expectation, problems) in expectations.iter().zip(problems) {
            if problems.is_empty() {
                self.intact_keys.0.insert(build_key(expectation.file));
            }
            report.problems.extend(problems);
        }
        Ok(())
    }
}

impl ObjectReport {
    pub(crate) fn record_result<T>(
        &mut self,
        result: anyhow::Result<T>,
    ) -> anyhow::Result<Option<T>> {
        match result {
            Err(error) if !is_environment_failure(&error) => {
                self.problems.push(format!("{error:#}"));
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}

fn is_environment_failure(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(BucketError::Unavailable { .. }))
        || matches!(
            error.downcast_ref(),
            Some(LakeError::Bucket(BucketError::Unavailable { .. }) | LakeError::Cache { .. })
        )
}

fn list_expectations(manifest: &Manifest) -> Vec<Expectation<'_>> {
    let mut expectations = BTreeMap::new();
    for file in manifest.list_files() {
        let expectation = Expectation {
            file,
            images: Vec::new(),
            log_file: manifest.log_files.iter().find(|entry| entry.file == *file),
        };
        expectations.insert(&file.name, expectation);
    }
    for (&stripe, images) in &manifest.images {
        for image in images {
            let entry = expectations.entry(&image.file.name);
            entry.and_modify(|expectation| expectation.images.push((stripe, image)));
        }
    }
    expectations.into_values().collect()
}

fn check_file(context: &Context, expectation: &Expectation<'_>) -> anyhow::Result<()> {
    let (file, caches) = (expectation.file, &context.caches);
    let content = match caches.bucket.get_object(&file.name) {
        Err(BucketError::NotFound { .. }) => bail!("the object is missing"),
        result => result?,
    };
    let (byte_count, checksum) = (content.len() as u64, crc32c::crc32c(&content));
    ensure!(
        byte_count == file.byte_count,
        "the size is {byte_count} bytes, but the manifest has {}",
        file.byte_count
    );
    ensure!(
        checksum == file.checksum,
        "the checksum is {checksum:08X}, but the manifest has {:08X}",
        file.checksum
    );
    if let Some(entry) = expectation.log_file {
        caches.files.insert_file(file, &content);
        let result = check_log_file(&LogFile::open(&caches.files, entry)?);
        caches.files.remove_file(&file.name);
        return result;
    }
    if expectation.images.is_empty() {
        decode_chunk(&content)?;
    }
    (expectation.images.iter()).try_for_each(|&(stripe, image)| {
        check_image(context, stripe, image, &content).with_context(|| stripe.to_string())
    })
}

fn check_log_file(file: &LogFile) -> anyhow::Result<()> {
    for (stripe, _) in file.list_stripes() {
        for change in file.iterate_stripe_changes(stripe, Lsn::INVALID, Lsn::MAX) {
            let change = change?;
            let page = stripe.fork.with_block(change.block);
            BlockChange::decode(page, change.lsn, &change.payload)?;
        }
    }
    let mut outcomes = file.iterate_outcomes(Lsn::INVALID, Lsn::MAX);
    Ok(outcomes.try_for_each(|outcome| outcome.map(drop))?)
}

fn check_image(
    context: &Context,
    stripe: StripeId,
    image: &ImageEntry,
    content: &Bytes,
) -> anyhow::Result<()> {
    if let Some(index) = image.page_index {
        let data = content.get(index.offset as usize..index.get_range().end as usize);
        ensure!(
            data.is_some_and(|data| index.matches_content(data)),
            "the page index is not at the position that the manifest has"
        );
    }
    let pages = match image.kind {
        ImageKind::Pages { extent } => {
            let range = extent.offset as usize..(extent.offset + extent.byte_count) as usize;
            let data = content.get(range);
            let data = data.filter(|data| crc32c::crc32c(data) == extent.checksum);
            let data = data.context("the image is not at the position that the manifest has")?;
            decode_page_image(&image.file.name, data)?
        }
        ImageKind::Parquet { .. } => {
            let reader = ImageReader::open(content.clone())?;
            let metadata = reader.get_metadata();
            let (relation, lsn) = (metadata.descriptor.relation, metadata.lsn);
            let (block, blocks) = (
                metadata.first_block,
                context.shard_map.get_block_range(stripe),
            );
            ensure!(
                (relation, block, lsn) == (stripe.fork.relation, blocks.start, image.lsn),
                "the file holds {relation} from block {block} at {lsn}, but the manifest has LSN {}",
                image.lsn
            );
            let summarized_image = match image.summary.is_empty() {
                true => reader.summarize_image()?,
                false => SummarizedImage {
                    summary: ImageSummary::parse(image.summary.clone())?,
                    content: content.clone(),
                },
            };
            for part in summarized_image.summary.list_parts()? {
                summarized_image.read_part(&part)?;
            }
            summarized_image.read_rows()?;
            reader.decode_pages()?
        }
    };
    ensure!(
        pages.len() == image.block_count as usize,
        "the image has {} pages, but the manifest has {}",
        pages.len(),
        image.block_count
    );
    Ok(())
}
