//! The local files that PostgreSQL keeps across a clean restart only: unlogged relations and
//! cumulative statistics.
//!
//! They are stored as the objects `writer/LSN-LOG_ID/INDEX`, and are valid only while that log ends at
//! that LSN. The next writer's first record therefore invalidates them, and a crash cannot bring back
//! old rows. Part 0 is uploaded last, so it exists only if all parts do. Each attempt to create the
//! cluster has its own log ID.
//!
//! After an [`UnconfirmedStop`], the objects are `writer/LSN-LOG_ID-WRITER_ID/INDEX`. They are valid
//! while the log ends with that writer's WAL, at that LSN or later. If it ends earlier, they need the
//! records of [`UnconfirmedMultixacts`].

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, ensure};
use lakeshared_bucket::{Bucket, BucketError};
use lakeshared_config::{UnconfirmedMultixacts, UnconfirmedStop, WriterSettings};
use lakeshared_lake::{map_concurrently, read_live_roots};
use lakeshared_log_client::{Handover, LogRecord};
use lakeshared_pgstate::{decompress_lz4, read_unlogged_lsn, write_unlogged_lsn};
use lakeshared_types::{Fork, Lsn, ShardId};
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use lakeshared_installation::recreate_directory;

use crate::file_watchdog::monitor_disk_access;
use crate::stop_record::read_stop_lsn;

const SAVED_FILES_DIRECTORY: &str = "writer";
const FORMAT_VERSION: u8 = 1;
const PART_BYTES: u64 = 16 << 20;
/// What each extent counts toward `PART_BYTES` beside its data. It exceeds the length of any path.
const EXTENT_OVERHEAD_BYTES: u64 = 512;
const TRANSFER_THREAD_COUNT: usize = 8;
/// The catalog version follows it.
pub(crate) const TABLESPACE_DIRECTORY_PREFIX: &str = "PG_17_";
const STATISTICS_DIRECTORY: &str = "pg_stat";

/// A range of a file, whose path is relative to the data directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Extent {
    path: PathBuf,
    offset: u64,
    byte_count: u64,
}

/// One object: a version byte, a BLAKE3 hash of the rest, and this structure in postcard and LZ4.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Part {
    lsn: Lsn,
    index: usize,
    part_count: usize,
    /// PostgreSQL's counter for the page LSNs of unlogged GiST indexes.
    unlogged_lsn: Lsn,
    extents: Vec<(Extent, serde_bytes::ByteBuf)>,
}

impl Part {
    fn encode_object(&self) -> anyhow::Result<Vec<u8>> {
        let body = lz4_flex::compress_prepend_size(&postcard::to_stdvec(self)?);
        Ok([
            &[FORMAT_VERSION],
            &blake3::hash(&body).as_bytes()[..],
            &body,
        ]
        .concat())
    }

    fn decode_object(object: &[u8]) -> anyhow::Result<Part> {
        let ([version, hash @ ..], body) = (object.split_first_chunk::<{ 1 + blake3::OUT_LEN }>())
            .context("it is shorter than its header")?;
        ensure!(
            *version == FORMAT_VERSION,
            "its format version is {version}, expected {FORMAT_VERSION}"
        );
        ensure!(blake3::hash(body) == *hash, "it fails its checksum");
        Ok(postcard::from_bytes(&decompress_lz4(body)?)?)
    }

    fn write_extents(&self, root: &Path) -> anyhow::Result<()> {
        for (Extent { path, offset, .. }, data) in &self.extents {
            ensure!(
                path.components()
                    .all(|part| matches!(part, Component::Normal(_))),
                "the path {} leaves the data directory",
                path.display()
            );
            let path = root.join(path);
            std::fs::create_dir_all(path.parent().unwrap_or(root))?;
            let file = File::options()
                .write(true)
                .create(true)
                .truncate(false)
                .open(path)?;
            file.write_all_at(data, *offset)?;
        }
        Ok(())
    }
}

/// Parses the uncompressed body of an object, for fuzzing.
pub fn parse_saved_part(body: &[u8]) -> anyhow::Result<()> {
    Part::decode_object(&postcard::from_bytes::<Part>(body)?.encode_object()?).map(drop)
}

fn format_directory_name(lsn: Lsn) -> String {
    format!("{SAVED_FILES_DIRECTORY}/{:016X}", lsn.0)
}

/// Names the empty object that lets other writers start without the files of the stop at `lsn`.
pub(crate) fn format_cancellation_name(lsn: Lsn, log_id: u64) -> String {
    format!("{}-{log_id:016x}/cancelled", format_directory_name(lsn))
}

/// Identifies the parts of one stop.
#[derive(Clone, Copy)]
struct StopId {
    lsn: Lsn,
    log_id: u64,
    /// Only an unconfirmed stop has one.
    writer_id: Option<u64>,
}

impl StopId {
    fn format_part_name(self, index: usize) -> String {
        let writer_suffix = (self.writer_id).map_or(String::new(), |id| format!("-{id:016x}"));
        let directory_name = format_directory_name(self.lsn);
        format!(
            "{directory_name}-{:016x}{writer_suffix}/{index}",
            self.log_id
        )
    }

    /// Returns `None` unless `name` is that of a part 0.
    fn parse_part_name(name: &str) -> Option<StopId> {
        let directory_name = name.strip_suffix("/0")?.rsplit('/').next()?;
        let mut numbers = (directory_name.split('-')).map(|text| u64::from_str_radix(text, 16));
        Some(StopId {
            lsn: Lsn(numbers.next()?.ok()?),
            log_id: numbers.next()?.ok()?,
            writer_id: numbers.next().transpose().ok()?,
        })
    }
}

/// Lists the stops of the log `log_id` whose upload is complete.
fn list_stops(bucket: &Bucket, log_id: u64) -> Result<Vec<StopId>, BucketError> {
    let objects = bucket.list_objects(SAVED_FILES_DIRECTORY)?;
    let stops = (objects.iter()).filter_map(|object| StopId::parse_part_name(&object.name));
    Ok(stops.filter(|stop| stop.log_id == log_id).collect())
}

/// Returns the stop whose files can be valid at the end of the log, and its part 0.
fn find_valid_stop(
    bucket: &Bucket,
    handover: &Handover,
) -> Result<Option<(StopId, Vec<u8>)>, BucketError> {
    let read_first_part = |stop: StopId| match bucket.get_object(&stop.format_part_name(0)) {
        Err(BucketError::NotFound { .. }) => Ok(None),
        result => result.map(|object| Some((stop, object.into()))),
    };
    let (lsn, log_id) = (handover.get_log_end(), LogRecord::read(bucket)?.log_id);
    let confirmed_stop = StopId {
        lsn,
        log_id,
        writer_id: None,
    };
    if let Some(result) = read_first_part(confirmed_stop)? {
        return Ok(Some(result));
    }
    let writer_id = handover.find_last_writer_id();
    let mut stops = list_stops(bucket, log_id)?.into_iter();
    let stop = stops.find(|stop| writer_id.is_some() && stop.writer_id == writer_id);
    stop.map_or(Ok(None), read_first_part)
}

pub(crate) fn has_saved_files(bucket: &Bucket, handover: &Handover) -> Result<bool, BucketError> {
    Ok(find_valid_stop(bucket, handover)?.is_some())
}

pub(crate) fn read_unconfirmed_stop(root: &Path) -> Option<UnconfirmedStop> {
    serde_json::from_slice(&std::fs::read(root.join(UnconfirmedStop::FILE_NAME)).ok()?).ok()
}

/// Returns `None` if the stop was made by a release that saved no multixacts.
fn read_multixacts(root: &Path) -> anyhow::Result<Option<UnconfirmedMultixacts>> {
    let path = root.join(UnconfirmedMultixacts::FILE_NAME);
    if !path.try_exists()? {
        return Ok(None);
    }
    Ok(Some(serde_json::from_slice(&std::fs::read(path)?)?))
}

/// Returns the files below `root/directory`, relative to `root`.
fn list_files(root: &Path, directory: impl AsRef<Path>) -> anyhow::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in (WalkDir::new(root.join(directory)).follow_links(true)).sort_by_file_name() {
        let entry = entry?;
        if entry.file_type().is_file() {
            paths.push(entry.path().strip_prefix(root)?.to_owned());
        }
    }
    Ok(paths)
}

fn list_database_files(root: &Path) -> anyhow::Result<BTreeSet<PathBuf>> {
    let mut paths = BTreeSet::from_iter(list_files(root, "base")?);
    for tablespace in root.join("pg_tblspc").read_dir()? {
        let location = tablespace?.path();
        if !location.metadata()?.is_dir() {
            continue;
        }
        // Other entries of a location, such as `lost+found`, can be unreadable.
        for entry in location.read_dir()? {
            let entry = entry?;
            if (entry.file_name().to_string_lossy()).starts_with(TABLESPACE_DIRECTORY_PREFIX) {
                paths.extend(list_files(root, entry.path().strip_prefix(root)?)?);
            }
        }
    }
    Ok(paths)
}

fn get_init_fork_path(path: &Path) -> PathBuf {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let relfilenumber = name.split(['_', '.']).next().unwrap_or_default();
    path.with_file_name(format!("{relfilenumber}{}", Fork::Init.get_file_suffix()))
}

/// Returns whether `path` is a segment of an unlogged relation, other than its init fork.
fn is_unlogged_file(path: &Path, all_paths: &BTreeSet<PathBuf>) -> bool {
    let init_path = get_init_fork_path(path);
    init_path != path && all_paths.contains(&init_path)
}

pub(crate) fn has_unlogged_relations(root: &Path) -> anyhow::Result<bool> {
    let paths = list_database_files(root)?;
    Ok(paths.iter().any(|path| is_unlogged_file(path, &paths)))
}

/// Divides the files to save into at least one part.
fn plan_parts(root: &Path) -> anyhow::Result<Vec<Vec<Extent>>> {
    let database_paths = list_database_files(root)?;
    let is_saved = |path: &&PathBuf| {
        is_unlogged_file(path, &database_paths)
            || path.ends_with(WriterSettings::COMPLETE_COUNTERS_FILE)
    };
    let mut paths = list_files(root, STATISTICS_DIRECTORY)?;
    paths.extend(database_paths.iter().filter(is_saved).cloned());
    if root.join(UnconfirmedMultixacts::FILE_NAME).exists() {
        paths.push(UnconfirmedMultixacts::FILE_NAME.into());
    }
    let (mut parts, mut part, mut part_bytes) = (Vec::new(), Vec::new(), 0);
    for path in paths {
        let file_bytes = root.join(&path).metadata()?.len();
        for offset in (0..file_bytes.max(1)).step_by(PART_BYTES as usize) {
            if part_bytes >= PART_BYTES {
                parts.push(std::mem::take(&mut part));
                part_bytes = 0;
            }
            let byte_count = PART_BYTES.min(file_bytes - offset);
            part_bytes += byte_count + EXTENT_OVERHEAD_BYTES;
            part.push(Extent {
                path: path.clone(),
                offset,
                byte_count,
            });
        }
    }
    parts.push(part);
    Ok(parts)
}

fn read_extent(root: &Path, extent: &Extent) -> anyhow::Result<serde_bytes::ByteBuf> {
    let file = File::open(root.join(&extent.path))?;
    // This process can be root, and PostgreSQL's account can create links.
    ensure!(
        file.metadata()?.uid() == root.metadata()?.uid(),
        "it has another owner than the data directory"
    );
    let mut data = vec![0; extent.byte_count as usize];
    file.read_exact_at(&mut data, extent.offset)?;
    Ok(data.into())
}

fn read_part(root: &Path, parts: &[Vec<Extent>], lsn: Lsn, index: usize) -> anyhow::Result<Part> {
    let mut extents = Vec::new();
    for extent in &parts[index] {
        let data = monitor_disk_access(|| read_extent(root, extent))
            .with_context(|| format!("cannot read {}", extent.path.display()))?;
        extents.push((extent.clone(), data));
    }
    Ok(Part {
        lsn,
        index,
        part_count: parts.len(),
        unlogged_lsn: match read_unconfirmed_stop(root) {
            Some(stop) => stop.unlogged_lsn,
            None => read_unlogged_lsn(root)?,
        },
        extents,
    })
}

/// Returns a hash of everything that [`upload_saved_files`] would upload.
pub(crate) fn compute_checksum(root: &Path, lsn: Lsn) -> anyhow::Result<[u8; blake3::OUT_LEN]> {
    let parts = monitor_disk_access(|| plan_parts(root))?;
    let hash_part = |&index: &usize| {
        let body = postcard::to_stdvec(&read_part(root, &parts, lsn, index)?)?;
        anyhow::Ok(<[u8; blake3::OUT_LEN]>::from(blake3::hash(&body)))
    };
    let indexes = Vec::from_iter(0..parts.len());
    let hashes = map_concurrently(&indexes, TRANSFER_THREAD_COUNT, hash_part)?;
    Ok(blake3::hash(hashes.as_flattened()).into())
}

/// Uploads an empty object beside the saved files. The next writer deletes it.
pub(crate) fn check_upload(bucket: &Bucket) -> Result<(), BucketError> {
    bucket.put_object(&format_directory_name(Lsn::INVALID), Default::default())
}

/// Uploads the files of the data directory `root`, whose server shut down cleanly at `lsn`.
pub fn upload_saved_files(
    bucket: &Bucket,
    root: &Path,
    log_id: u64,
    lsn: Lsn,
) -> anyhow::Result<()> {
    let parts = monitor_disk_access(|| plan_parts(root))?;
    let stop = StopId {
        lsn,
        log_id,
        writer_id: read_unconfirmed_stop(root).map(|stop| stop.writer_id),
    };
    let upload_part = |&index: &usize| -> anyhow::Result<()> {
        let part = read_part(root, &parts, lsn, index)?;
        Ok(bucket.put_object(&stop.format_part_name(index), part.encode_object()?.into())?)
    };
    map_concurrently(
        &Vec::from_iter(1..parts.len()),
        TRANSFER_THREAD_COUNT,
        upload_part,
    )?;
    upload_part(&0)
}

/// Deletes the files that were saved at `lsn` or earlier. The log must have grown past `lsn`.
pub(crate) fn delete_saved_files(bucket: &Bucket, lsn: Lsn) -> Result<(), BucketError> {
    let end_name = format_directory_name(lsn + 1);
    let objects = bucket.list_objects(SAVED_FILES_DIRECTORY)?.into_iter();
    let names = objects
        .map(|object| object.name)
        .filter(|name| *name < end_name);
    bucket.delete_objects(&names.collect::<Vec<_>>())
}

/// Fails if a part is missing or damaged, unless the published log has grown past its LSN.
pub fn verify_saved_files(bucket: &Bucket) -> anyhow::Result<()> {
    let log_id = LogRecord::read(bucket)?.log_id;
    let roots = read_live_roots(bucket, &[ShardId(0)])?;
    let read_part =
        |name: &str| Part::decode_object(&bucket.get_object(name)?).context(name.to_owned());
    let (stop_lsn, stops) = (read_stop_lsn(bucket)?, list_stops(bucket, log_id)?);
    if let Some(lsn) = stop_lsn {
        // A writer records its takeover before it deletes the parts.
        ensure!(
            (stops.iter()).any(|stop| stop.lsn == lsn || stop.writer_id.is_some())
                || read_stop_lsn(bucket)? != stop_lsn,
            "{}: the writer has stopped cleanly, but its statistics and any unlogged tables are missing; if it could not upload such tables, start that writer first",
            format_directory_name(lsn)
        );
    }
    for stop in stops {
        if stop.lsn < roots[0].covered_lsn {
            continue;
        }
        let first_name = stop.format_part_name(0);
        let result = read_part(&first_name).and_then(|first| {
            (1..first.part_count)
                .try_for_each(|index| read_part(&stop.format_part_name(index)).map(drop))
        });
        // A writer that starts meanwhile deletes the parts.
        if result.is_err()
            && !matches!(
                bucket.get_object(&first_name),
                Err(BucketError::NotFound { .. })
            )
        {
            return result;
        }
    }
    Ok(())
}

/// Saved files in a staging directory.
pub(crate) struct SavedFiles {
    directory: PathBuf,
    unlogged_lsn: Lsn,
    is_unconfirmed: bool,
    /// The part of [`UnconfirmedMultixacts::records`] that the log lacks.
    pub(crate) multixact_records: Vec<(Lsn, u8, Vec<u8>)>,
}

impl SavedFiles {
    /// Replaces `directory`. Returns `None` if no saved files are valid at the end of the log.
    pub(crate) fn download_files(
        bucket: &Bucket,
        handover: &Handover,
        directory: &Path,
    ) -> anyhow::Result<Option<SavedFiles>> {
        recreate_directory(directory, 0o700)?;
        let Some((stop, first_object)) = find_valid_stop(bucket, handover)? else {
            return Ok(None);
        };
        let first_name = stop.format_part_name(0);
        let extract_part = |index: usize| {
            let name = stop.format_part_name(index);
            let read_part = || {
                let part = match index {
                    0 => Part::decode_object(&first_object)?,
                    _ => Part::decode_object(&bucket.get_object(&name)?)?,
                };
                ensure!(
                    (part.lsn, part.index) == (stop.lsn, index),
                    "it holds another part"
                );
                Ok(part)
            };
            let part = read_part().with_context(|| {
                format!(
                    "cannot read {name} (delete {first_name} to start with empty unlogged tables)"
                )
            })?;
            part.write_extents(directory)?;
            anyhow::Ok((part.part_count, part.unlogged_lsn))
        };
        let (part_count, unlogged_lsn) = extract_part(0)?;
        let indexes = Vec::from_iter(1..part_count);
        map_concurrently(&indexes, TRANSFER_THREAD_COUNT, |&index| {
            extract_part(index)
        })?;
        let (log_end, mut multixact_records) = (handover.get_log_end(), Vec::new());
        if stop.lsn > log_end {
            let multixacts = read_multixacts(directory)?.filter(|saved| saved.start_lsn <= log_end);
            let Some(multixacts) = multixacts else {
                tracing::error!(
                    "unlogged relations are empty: they need the WAL through {}, but the log ends at {log_end}",
                    stop.lsn
                );
                return Ok(None);
            };
            multixact_records = multixacts.records;
            multixact_records.retain(|&(end_lsn, ..)| end_lsn > log_end);
        }
        Ok(Some(SavedFiles {
            multixact_records,
            directory: directory.to_owned(),
            unlogged_lsn,
            is_unconfirmed: stop.writer_id.is_some(),
        }))
    }

    /// Returns whether the stop should have saved the main fork at the relative `path`, and has not.
    /// An unconfirmed stop can precede the commit of a relation's removal or creation.
    pub(crate) fn lacks_fork(&self, path: &Path) -> bool {
        !self.is_unconfirmed && !self.directory.join(path).exists()
    }

    /// Moves the files into the otherwise complete data directory `root`. `skipped_databases` has
    /// the directory names of the databases whose files are omitted.
    pub(crate) fn install_files(
        &self,
        root: &Path,
        skipped_databases: &BTreeSet<String>,
    ) -> anyhow::Result<()> {
        for path in list_files(&self.directory, "")? {
            let directory = path.parent().unwrap_or(&path);
            if (skipped_databases.iter()).any(|name| directory.ends_with(name)) {
                continue;
            }
            let destination = root.join(&path);
            // The log can lack a relation's creation or hold its removal, and no counters were saved.
            if self.is_unconfirmed && !get_init_fork_path(&destination).exists() {
                continue;
            }
            std::fs::create_dir_all(destination.parent().unwrap_or(root))?;
            std::fs::rename(self.directory.join(&path), destination)?;
        }
        Ok(write_unlogged_lsn(root, self.unlogged_lsn)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_part(path: &str) -> Part {
        let extent = Extent {
            path: path.into(),
            offset: 2,
            byte_count: 3,
        };
        Part {
            lsn: Lsn(8),
            index: 0,
            part_count: 1,
            unlogged_lsn: Lsn(1000),
            extents: vec![(extent, vec![1, 2, 3].into())],
        }
    }

    #[test]
    fn every_flipped_byte_and_truncation_is_detected() {
        let part = build_part("base/5/16384");
        let object = part.encode_object().unwrap();
        assert_eq!(Part::decode_object(&object).unwrap(), part);
        for index in 0..object.len() {
            let mut corrupt_object = object.clone();
            corrupt_object[index] ^= 1;
            assert!(Part::decode_object(&corrupt_object).is_err(), "{index}");
            assert!(Part::decode_object(&object[..index]).is_err(), "{index}");
        }
    }

    #[test]
    fn path_outside_the_data_directory_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let outside_path = directory.path().join("outside");
        for path in ["../outside", outside_path.to_str().unwrap()] {
            assert!(
                build_part(path)
                    .write_extents(&directory.path().join("root"))
                    .is_err()
            );
            assert!(!outside_path.exists());
        }
    }
}
