//! Downloads the files that reads will need, before they need them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use lakeshared_lake::{CachePriority, FileRef, ImageEntry, LakeError, ReadMode, map_concurrently};
use lakeshared_types::{Fork, Lsn, Oid, ShardId, StripeId};

use super::hydrated_image::HydratedImage;
use super::plan::{CachePlan, Candidate, plan_cache};
use super::{MAX_CONCURRENT_HYDRATIONS, can_hydrate};
use crate::context::Context;
use crate::history::{load_earlier_version, load_state_at};
use crate::shard::Shard;
use crate::threads::run_at_low_priority;
use crate::version::Version;

/// The rest of the capacity takes new files until they are planned, and what scans read.
const PLANNED_PERCENT: u64 = 90;
const HEAT_HALF_LIFE: Duration = Duration::from_secs(60);
/// A file that no manifest names yet keeps its priority for this long.
const NEW_FILE_DURATION: Duration = Duration::from_secs(10);
/// These two bound the work of a round, so that the plan follows changes of the load.
const MAX_ROUND_DOWNLOAD_BYTES: u64 = 512 << 20;
const MAX_ROUND_HYDRATION_COUNT: usize = 16;
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// An idle warmer sleeps this many times as long as it plans.
const IDLE_TIME_FACTOR: u32 = 20;
/// Storage nodes cannot tell catalogs from indexes, so they prefetch the small relations up to a total.
const MAX_CATALOG_BYTES: u64 = 2 << 20;
const MAX_TOTAL_CATALOG_BYTES: u64 = 16 << 20;
/// A prefetch downloads a gap of this size instead of sending another request.
const MAX_PREFETCHED_GAP_BYTES: u64 = 1 << 20;

/// Byte ranges by file, in the order in which the files were added.
#[derive(Default)]
struct FileRanges<'a> {
    files: Vec<(&'a FileRef, Vec<Range<u64>>)>,
    indexes: HashMap<&'a str, usize>,
}

type FileRange<'a> = (&'a FileRef, Range<u64>);

impl<'a> FileRanges<'a> {
    fn add_ranges(&mut self, ranges: impl IntoIterator<Item = FileRange<'a>>) {
        for (file, range) in ranges {
            let index = *self.indexes.entry(&file.name).or_insert_with(|| {
                self.files.push((file, Vec::new()));
                self.files.len() - 1
            });
            self.files[index].1.push(range);
        }
    }

    /// Returns whether all ranges are now cached. One file's failure does not stop the others.
    fn download_ranges(&self, context: &Context, priority: CachePriority) -> bool {
        let result = map_concurrently(
            &self.files,
            context.io_concurrency.div_ceil(2),
            |(file, ranges)| match context.caches.files.fill_ranges(file, ranges, priority) {
                Err(error) if !error.is_store_unavailable() => {
                    tracing::warn!(name = file.name, %error, "cannot cache a file");
                    Ok(false)
                }
                result => result,
            },
        );
        let result = result.inspect_err(|error| tracing::warn!(%error, "cannot fill the cache"));
        result.is_ok_and(|results| results.into_iter().all(|is_cached| is_cached))
    }
}

/// Returns the parts of files that reads of each stripe at the newest LSN need.
fn list_current_ranges<'a>(
    context: &Context,
    version: &'a Version,
) -> Result<HashMap<StripeId, Vec<FileRange<'a>>>, LakeError> {
    let (catalog, manifest) = (&version.catalog, version.get_manifest());
    let mut ranges = HashMap::<_, Vec<_>>::default();
    for (&stripe, images) in &manifest.images {
        let image = images
            .last()
            .map(|image| (&image.file, image.get_extent().get_range()));
        ranges.entry(stripe).or_default().extend(image);
    }
    let get_image_lsn = catalog.index_image_lsns(Lsn::MAX);
    let indexes = Vec::from_iter(0..manifest.log_files.len());
    for file in version.open_log_files(&context.caches, &indexes, context.get_download_mode())? {
        for (stripe, summary) in file.list_stripes() {
            if get_image_lsn(stripe) < summary.last_lsn
                && context.shard_map.contains_stripe(manifest.shard, stripe)
            {
                let range = (&file.get_entry().file, file.get_stripe_range(stripe));
                ranges.entry(stripe).or_default().push(range);
            }
        }
    }
    Ok(ranges)
}

fn list_log_indexes(version: &Version) -> impl Iterator<Item = FileRange<'_>> {
    let entries = version.get_manifest().log_files.iter();
    entries.map(|entry| (&entry.file, entry.index.get_range()))
}

/// Caches the planned stripes' parts of the files that `version` has and `old_version` lacks.
pub(crate) fn prefetch_new_files(context: &Context, old_version: &Version, version: &Version) {
    let old_files = old_version.get_manifest().list_files();
    let old_names: HashSet<&String> = old_files.map(|file| &file.name).collect();
    if version
        .get_manifest()
        .list_files()
        .all(|file| old_names.contains(&file.name))
    {
        return;
    }
    let mut stripes = match list_current_ranges(context, version) {
        Ok(stripes) => stripes,
        Err(error) => return tracing::warn!(%error, "cannot open a new log file"),
    };
    let plan = context.caches.plan.read().clone();
    stripes.retain(|stripe, _| !plan.excluded_stripes.contains(stripe));
    let mut ranges: Vec<_> = (stripes.into_values().flatten())
        .chain(list_log_indexes(version))
        .filter(|(file, _)| !old_names.contains(&file.name))
        .collect();
    // A simulation needs the same order of requests in each run.
    ranges.sort_by_key(|&(file, _)| &file.name);
    let mut files = FileRanges::default();
    files.add_ranges(ranges);
    files.download_ranges(context, CachePriority::Normal);
}

/// Caches what a scan of `stripe` at `lsn` reads, in space that nothing else needs.
pub(crate) fn prefetch_stripe(shard: &Shard, stripe: StripeId, lsn: Lsn) -> anyhow::Result<()> {
    let version = load_version(shard, lsn)?;
    download_prefetch(
        &shard.context,
        list_stripe_ranges(&shard.context, &version, stripe, lsn)?,
    );
    Ok(())
}

/// Caches what a session's first statement at `lsn` reads, which would take 60 downloads in turn.
pub(crate) fn prefetch_catalogs(shard: &Shard, database: Oid, lsn: Lsn) -> anyhow::Result<()> {
    let (context, version) = (&shard.context, load_version(shard, lsn)?);
    let (manifest, mode) = (version.get_manifest(), context.get_download_mode());
    version.open_log_files(
        &context.caches,
        &Vec::from_iter(0..manifest.log_files.len()),
        mode,
    )?;
    let activities = manifest
        .log_files
        .iter()
        .flat_map(|entry| entry.summary.list_activities());
    let stripes: BTreeSet<StripeId> = (manifest.images.keys().copied())
        .chain(activities.map(|(stripe, _)| stripe))
        .filter(|stripe| stripe.index == 0 && stripe.fork.fork == Fork::Main)
        .filter(|stripe| [0, database].contains(&stripe.fork.relation.database))
        .filter(|stripe| !manifest.tables.contains_key(&stripe.fork.relation))
        .collect();
    let (mut all_ranges, mut free_bytes) = (Vec::new(), MAX_TOTAL_CATALOG_BYTES);
    for stripe in stripes {
        let ranges = list_stripe_ranges(context, &version, stripe, lsn)?;
        let byte_count: u64 = ranges
            .iter()
            .map(|(_, range)| range.end - range.start)
            .sum();
        if byte_count <= MAX_CATALOG_BYTES.min(free_bytes) {
            free_bytes -= byte_count;
            all_ranges.extend(ranges);
        }
    }
    download_prefetch(context, all_ranges);
    load_state_at(context, shard.id, lsn, mode).map(drop)
}

fn load_version(shard: &Shard, lsn: Lsn) -> anyhow::Result<Arc<Version>> {
    let (context, version) = (&shard.context, shard.get_version());
    match lsn < version.get_manifest().gc.history_floor {
        true => load_earlier_version(
            context,
            version.get_manifest(),
            lsn,
            context.get_download_mode(),
        ),
        false => Ok(version),
    }
}

fn list_stripe_ranges<'a>(
    context: &Context,
    version: &'a Version,
    stripe: StripeId,
    lsn: Lsn,
) -> Result<Vec<FileRange<'a>>, LakeError> {
    let image = version.catalog.find_image(stripe, lsn);
    let indexes = version.find_log_files(stripe, version.catalog.get_image_lsn(stripe, lsn), lsn);
    let files = version.open_log_files(&context.caches, &indexes, context.get_download_mode())?;
    let image_range = image.map(|image| (&image.file, image.get_extent().get_range()));
    let log_ranges = files
        .iter()
        .map(|file| (&file.get_entry().file, file.get_stripe_range(stripe)));
    Ok(image_range.into_iter().chain(log_ranges).collect())
}

fn download_prefetch(context: &Context, mut ranges: Vec<FileRange<'_>>) {
    ranges.sort_by_key(|(file, range)| (&file.name, range.start));
    ranges.dedup_by(|(file, range), (previous_file, previous)| {
        let is_near =
            file == previous_file && range.start <= previous.end + MAX_PREFETCHED_GAP_BYTES;
        if is_near {
            previous.end = previous.end.max(range.end);
        }
        is_near
    });
    let mut files = FileRanges::default();
    files.add_ranges(ranges);
    files.download_ranges(context, CachePriority::Low);
}

struct StripeFiles<'a> {
    shard: ShardId,
    candidate: Candidate,
    image: Option<&'a ImageEntry>,
    ranges: Vec<FileRange<'a>>,
    missing_bytes: u64,
}

/// Brings a node's disk cache in line with its plan, one round at a time.
pub(crate) struct Warmer<'a> {
    context: &'a Context,
    round_time: Instant,
}

impl<'a> Warmer<'a> {
    pub(crate) fn new(context: &'a Context) -> Warmer<'a> {
        Warmer {
            context,
            round_time: Instant::now(),
        }
    }

    /// Returns the delay before the next round.
    pub(crate) fn run_round(
        &mut self,
        shards: &[Arc<Shard>],
        is_preferred: impl Fn(ShardId) -> bool + Sync,
    ) -> Duration {
        let (context, files) = (self.context, self.context.caches.files.get_local_files());
        let elapsed = std::mem::replace(&mut self.round_time, Instant::now()).elapsed();
        let heat_factor = 0.5_f64.powf(elapsed.div_duration_f64(HEAT_HALF_LIFE));
        let versions: Vec<_> = shards
            .iter()
            .map(|shard| (shard, shard.get_version()))
            .collect();
        open_log_indexes(context, &versions);

        let start_time = Instant::now();
        let (mut stripes, mut planned_files) = (Vec::new(), FileRanges::default());
        let mut cold_shards = HashSet::default();
        for (shard, version) in &versions {
            let heats = shard.decay_heat(heat_factor);
            planned_files.add_ranges(list_log_indexes(version));
            let ranges = version
                .are_log_files_open()
                .then(|| list_current_ranges(context, version));
            let Some(Ok(ranges)) = ranges else {
                cold_shards.insert(shard.id);
                continue;
            };
            let is_preferred = is_preferred(shard.id);
            stripes.extend(ranges.into_iter().map(|(stripe, ranges)| {
                let heat = heats.get(&stripe).copied().unwrap_or(0.0);
                self.inspect_stripe(version, stripe, ranges, heat, is_preferred)
            }));
        }
        let get_score = |stripe: &StripeFiles<'_>| stripe.candidate.get_storage_score();
        stripes.sort_by(|left, right| get_score(right).total_cmp(&get_score(left)));
        let capacity_bytes = files.measure_capacity() / 100 * PLANNED_PERCENT;
        let plan = Arc::new(plan_cache(
            stripes.iter().map(|stripe| &stripe.candidate),
            capacity_bytes,
        ));
        *context.caches.plan.write() = plan.clone();
        stripes.retain(|stripe| !plan.excluded_stripes.contains(&stripe.candidate.stripe));

        let (mut missing_files, mut missing_bytes) = (FileRanges::default(), 0);
        for stripe in &stripes {
            planned_files.add_ranges(stripe.ranges.iter().cloned());
            if stripe.missing_bytes > 0 {
                cold_shards.insert(stripe.shard);
                if missing_bytes < MAX_ROUND_DOWNLOAD_BYTES {
                    missing_files.add_ranges(stripe.ranges.iter().cloned());
                    missing_bytes += stripe.missing_bytes;
                }
            }
        }
        let log_indexes = versions
            .iter()
            .flat_map(|(_, version)| list_log_indexes(version));
        missing_files.add_ranges(
            log_indexes.filter(|(file, range)| !files.contains_range(&file.name, range)),
        );
        for shard in shards
            .iter()
            .filter(|shard| !cold_shards.contains(&shard.id))
        {
            shard.mark_warm();
        }
        stripes.retain(|stripe| plan.hydrated_stripes.contains(&stripe.candidate.stripe));
        self.apply_plan(&plan, &planned_files, &stripes, capacity_bytes);
        let idle_delay = MIN_ROUND_INTERVAL.max(start_time.elapsed() * IDLE_TIME_FACTOR);

        let has_downloaded =
            missing_files.download_ranges(context, CachePriority::Pinned) && missing_bytes > 0;
        match has_downloaded || self.hydrate_images(&stripes) {
            true => Duration::ZERO,
            false => idle_delay.min(NEW_FILE_DURATION / 2),
        }
    }

    fn inspect_stripe<'v>(
        &self,
        version: &'v Version,
        stripe: StripeId,
        ranges: Vec<FileRange<'v>>,
        heat: f64,
        is_preferred: bool,
    ) -> StripeFiles<'v> {
        let files = self.context.caches.files.get_local_files();
        let (mut stored_bytes, mut missing_bytes) = (0, 0);
        for (file, range) in &ranges {
            stored_bytes += range.end - range.start;
            if !files.contains_range(&file.name, range) {
                missing_bytes += range.end - range.start;
            }
        }
        let image = version.catalog.find_image(stripe, Lsn::MAX);
        let hydrated_image = (image.filter(|image| can_hydrate(image) && image.block_count > 0))
            .map(HydratedImage::new);
        let candidate = Candidate {
            stripe,
            heat,
            is_preferred,
            stored_bytes,
            is_stored: missing_bytes <= stored_bytes / 2,
            hydrated_bytes: hydrated_image.as_ref().map(|image| image.byte_count),
            is_hydrated: hydrated_image.is_some_and(|image| image.is_stored(files)),
        };
        StripeFiles {
            shard: version.get_manifest().shard,
            candidate,
            image,
            ranges,
            missing_bytes,
        }
    }

    /// Protects what is planned from eviction. The rest stays until its space is needed, because
    /// reads at earlier LSNs can use it.
    fn apply_plan(
        &self,
        plan: &CachePlan,
        planned_files: &FileRanges<'_>,
        hydrated_stripes: &[StripeFiles<'_>],
        capacity_bytes: u64,
    ) {
        let files = self.context.caches.files.get_local_files();
        let whole_file_bytes: u64 = planned_files
            .files
            .iter()
            .map(|(file, _)| file.byte_count)
            .sum();
        if whole_file_bytes + plan.hydrated_bytes > capacity_bytes {
            for (file, ranges) in &planned_files.files {
                files.retain_ranges(&file.name, ranges);
            }
        }
        let images = hydrated_stripes.iter().filter_map(|stripe| stripe.image);
        let hydrated_names: HashSet<_> =
            images.map(|image| HydratedImage::new(image).name).collect();
        files.update_priorities(|name, age| {
            if planned_files.indexes.contains_key(name) {
                Some(CachePriority::Pinned)
            } else if hydrated_names.contains(name) {
                Some(CachePriority::Derived)
            } else {
                (age >= NEW_FILE_DURATION).then_some(CachePriority::Low)
            }
        });
    }

    /// Returns whether it stored any image.
    fn hydrate_images(&self, stripes: &[StripeFiles<'_>]) -> bool {
        let (caches, files) = (
            &self.context.caches,
            self.context.caches.files.get_local_files(),
        );
        let stripes = stripes
            .iter()
            .filter(|stripe| !stripe.candidate.is_hydrated);
        let images: Vec<_> = stripes
            .filter_map(|stripe| stripe.image)
            .take(MAX_ROUND_HYDRATION_COUNT)
            .collect();
        let concurrency = self
            .context
            .io_concurrency
            .min(MAX_CONCURRENT_HYDRATIONS / 2);
        let hydrate_image = |image: &&ImageEntry| {
            let hydrated_image = HydratedImage::new(image);
            // The read that needs a corrupt or missing object reports it.
            Ok::<_, std::convert::Infallible>(
                files.free_space("", hydrated_image.byte_count, CachePriority::Derived)
                    && caches.hydrate_image(image, ReadMode::CacheOnly).is_ok()
                    && hydrated_image.is_stored(files),
            )
        };
        !images.is_empty()
            && run_at_low_priority(|| map_concurrently(&images, concurrency, hydrate_image))
                .is_ok_and(|results| results.contains(&true))
    }
}

/// Loads the index of every log file, so that no read has to download one.
fn open_log_indexes(context: &Context, versions: &[(&Arc<Shard>, Arc<Version>)]) {
    let versions: Vec<_> = versions
        .iter()
        .filter(|(_, version)| !version.are_log_files_open())
        .collect();
    let Ok(_) = map_concurrently(&versions, context.io_concurrency, |(shard, version)| {
        if let Err(error) = list_current_ranges(context, version) {
            tracing::warn!(shard = %shard.id, %error, "cannot open a log file");
        }
        Ok::<_, std::convert::Infallible>(())
    });
}
