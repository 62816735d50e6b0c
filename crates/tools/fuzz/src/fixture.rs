//! The files of the newest format fixture, from which most seeds are derived.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::LazyLock;

use anyhow::{Context, Result, ensure};
use lakeshared_bucket::{Bucket, Record};
use lakeshared_lake::{Manifest, ManifestRoot};
use lakeshared_pgformat::wal::{self, WalDecoder};
use lakeshared_types::Lsn;

const ARCHIVE_PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../../tests/fixtures/format-1.tar.xz"
);
const BUCKET_PATH: &str = "nodes/store/objects/lakeshared/";

/// The contents by path. Paths in the bucket are object names.
static FILES: LazyLock<BTreeMap<String, Vec<u8>>> =
    LazyLock::new(|| extract_files().expect("the format fixture is readable"));

fn extract_files() -> Result<BTreeMap<String, Vec<u8>>> {
    let directory = tempfile::tempdir()?;
    let mut command = Command::new("tar");
    let status = (command.args(["-xf", ARCHIVE_PATH]).current_dir(&directory)).status()?;
    ensure!(status.success(), "cannot extract {ARCHIVE_PATH}: {status}");
    let mut files = BTreeMap::new();
    for entry in walkdir::WalkDir::new(&directory) {
        let path = entry?.into_path();
        if path.is_file() {
            let name = path.strip_prefix(&directory)?.to_string_lossy();
            let name = name.trim_start_matches(BUCKET_PATH).to_owned();
            files.insert(name, std::fs::read(path)?);
        }
    }
    Ok(files)
}

pub fn get_file(name: &str) -> Result<&'static [u8]> {
    let content = FILES.get(name).map(Vec::as_slice);
    content.with_context(|| format!("the fixture has no file {name}"))
}

pub fn list_files(prefix: &str, suffix: &str) -> impl Iterator<Item = &'static [u8]> {
    (FILES.iter())
        .filter(move |(name, _)| name.starts_with(prefix) && name.ends_with(suffix))
        .map(|(_, content)| content.as_slice())
}

pub fn decode_record<T: Record>(content: &[u8]) -> Result<T> {
    thread_local! {
        static BUCKET: Bucket = Bucket::create_in_memory().expect("a runtime can start");
    }
    BUCKET.with(|bucket| {
        bucket.put_object("record", content.to_vec().into())?;
        let record = bucket.read_record("record")?;
        Ok(record.context("the record is missing")?.value)
    })
}

/// Returns the record `content` in the encoding that this release writes.
pub fn reencode_record<T: Record>(content: &[u8]) -> Result<Vec<u8>> {
    let bucket = Bucket::create_in_memory()?;
    bucket.create_record("record", &decode_record::<T>(content)?)?;
    Ok(bucket.get_object("record")?.to_vec())
}

pub fn list_manifests() -> Result<Vec<Manifest>> {
    list_files("shards/", "/manifest")
        .map(decode_manifest)
        .collect()
}

pub fn decode_manifest(content: &[u8]) -> Result<Manifest> {
    let root: ManifestRoot = decode_record(content)?;
    Ok(Manifest::clone(
        &*root.load_manifest(&Bucket::create_in_memory()?)?,
    ))
}

/// Returns the first log node's WAL and its start LSN.
pub fn read_wal() -> Result<(Lsn, Vec<u8>)> {
    let directory = tempfile::tempdir()?;
    let mut entries = BTreeMap::new();
    for segment in list_files("nodes/log1/", ".segment") {
        // Spare segments have no entries.
        let result = lakeshared_log::fuzzing::read_segment(directory.path(), segment);
        entries.extend(result.into_iter().flatten());
    }
    let start_lsn = *entries.keys().next().context("the log is empty")?;
    Ok((start_lsn, entries.into_values().flatten().collect()))
}

/// Calls `visit` with each record and the WAL that it spans.
pub fn visit_records(mut visit: impl FnMut(&wal::Record, &[u8])) -> Result<()> {
    let (start_lsn, wal) = read_wal()?;
    let (mut decoder, mut input) = (WalDecoder::new(start_lsn), wal.as_slice());
    let get_offset = |lsn: Lsn| lsn.bytes_since(start_lsn) as usize;
    while let Some(record) = decoder.decode_next(&mut input)? {
        visit(
            &record,
            &wal[get_offset(record.start_lsn)..get_offset(record.end_lsn)],
        );
    }
    Ok(())
}
