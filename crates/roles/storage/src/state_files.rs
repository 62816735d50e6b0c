//! The system state and the size history, as the state chunks of a manifest.
//!
//! A chunk of the system state has the key `NAME@VERSION`, so an unchanged chunk keeps its file.
//! The size changes of one flush have the key `sizes/END_LSN`. Each file is a format version byte
//! and an LZ4 block with its length. The manifest has the checksum.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context as _, ensure};
use lakeshared_bucket::Bucket;
use lakeshared_lake::{FileKind, FileRef, Manifest, UploadBatch, map_concurrently};
use lakeshared_pgstate::{Chunk, StateAssembler, SystemState};
use lakeshared_types::{BlockNumber, ForkId, Lsn};

use crate::context::Context;
use crate::size_history::SizeChange;
use crate::state_history::{Checkpoint, is_current_chunk};

const FORMAT_VERSION: u8 = 1;
const SIZES_PREFIX: &str = "sizes/";
/// Bounds the memory for segments that wait to be spilled.
const CHUNKS_PER_DOWNLOAD: usize = 32;

fn add_chunk(batch: &mut UploadBatch<'_>, name: &str, data: &[u8]) -> FileRef {
    let content = [
        &[FORMAT_VERSION][..],
        &lz4_flex::compress_prepend_size(data),
    ]
    .concat();
    batch.add_file(FileKind::StateChunk { name }, content.into())
}

pub(crate) fn download_chunk(bucket: &Bucket, file: &FileRef) -> anyhow::Result<Vec<u8>> {
    decode_chunk_file(file, &file.download_content(bucket)?)
}

fn decode_chunk_file(file: &FileRef, content: &[u8]) -> anyhow::Result<Vec<u8>> {
    decode_chunk(content).with_context(|| format!("{} is corrupt", file.name))
}

pub(crate) fn decode_chunk(content: &[u8]) -> anyhow::Result<Vec<u8>> {
    let block = content.strip_prefix(&[FORMAT_VERSION]);
    let block = block.with_context(|| format!("its format version is not {FORMAT_VERSION}"))?;
    Ok(lakeshared_pgstate::decompress_lz4(block)?)
}

fn build_chunk_key(chunk: &Chunk<'_>) -> String {
    format!("{}@{:X}", chunk.name, chunk.version.0)
}

fn parse_sizes_key(key: &str) -> Option<Lsn> {
    let digits = key.strip_prefix(SIZES_PREFIX)?;
    u64::from_str_radix(digits, 16).ok().map(Lsn)
}

pub(crate) fn build_sizes_key(end_lsn: Lsn) -> String {
    format!("{SIZES_PREFIX}{:016X}", end_lsn.0)
}

/// Adds `uploads` and what `old_chunks` lacks of `state` to `batch`, and returns
/// the state chunks of the next manifest.
pub(crate) fn add_state_files(
    batch: &mut UploadBatch<'_>,
    old_chunks: &BTreeMap<String, FileRef>,
    state: &SystemState,
    mut uploads: Vec<(String, Vec<u8>)>,
) -> BTreeMap<String, FileRef> {
    let mut chunks = old_chunks.clone();
    chunks.retain(|key, _| !is_current_chunk(key));
    for chunk in state.list_chunks() {
        let key = build_chunk_key(&chunk);
        match old_chunks.get(&key) {
            Some(file) => drop(chunks.insert(key, file.clone())),
            None => uploads.push((key, chunk.encode())),
        }
    }
    for (key, data) in uploads {
        let file = add_chunk(batch, &key, &data);
        chunks.insert(key, file);
    }
    chunks
}

/// Returns the system state at the manifest's covered LSN.
pub(crate) fn download_state(
    context: &Context,
    manifest: &Manifest,
) -> anyhow::Result<SystemState> {
    download_missing_state(context, manifest, None)
}

/// Like [`download_state`], but takes the SLRU segments of `known_state` that are unchanged.
pub(crate) fn download_missing_state(
    context: &Context,
    manifest: &Manifest,
    known_state: Option<&SystemState>,
) -> anyhow::Result<SystemState> {
    let chunks = manifest.state_chunks.iter();
    let chunks = chunks.filter(|(key, _)| is_current_chunk(key));
    let chunks = chunks.map(|(key, file)| (key.as_str(), file));
    assemble_state(context, chunks, known_state, manifest.covered_lsn)
}

pub(crate) fn download_checkpoint(
    context: &Context,
    manifest: &Manifest,
    checkpoint: Checkpoint,
    known_state: Option<&SystemState>,
) -> anyhow::Result<SystemState> {
    let (chunks, prefix) = (manifest.state_chunks.iter(), checkpoint.get_key_prefix());
    let chunks = chunks.filter_map(|(key, file)| Some((key.strip_prefix(&prefix)?, file)));
    assemble_state(context, chunks, known_state, checkpoint.lsn)
}

/// The keys of `chunks` have the form `NAME@VERSION`.
fn assemble_state<'a>(
    context: &Context,
    chunks: impl Iterator<Item = (&'a str, &'a FileRef)>,
    known_state: Option<&SystemState>,
    expected_lsn: Lsn,
) -> anyhow::Result<SystemState> {
    let known_chunks = known_state.into_iter().flat_map(SystemState::list_chunks);
    let known_segments = known_chunks.filter(Chunk::is_segment);
    let known_keys: HashSet<_> = known_segments
        .map(|chunk| build_chunk_key(&chunk))
        .collect();
    let files: Vec<(&str, &FileRef)> = chunks
        .filter(|(key, _)| !known_keys.contains(*key))
        .filter_map(|(key, file)| Some((key.rsplit_once('@')?.0, file)))
        .collect();
    let mut assembler = StateAssembler::default();
    for files in files.chunks(CHUNKS_PER_DOWNLOAD) {
        let contents = map_concurrently(files, context.io_concurrency, |(_, file)| {
            file.download_content(&context.caches.bucket)
        })?;
        // One thread reuses one buffer, whereas each download's thread has its own allocator arena.
        for (&(name, file), content) in files.iter().zip(contents) {
            assembler.add_chunk(name, decode_chunk_file(file, &content)?)?;
        }
    }
    let state = assembler.finish_state(known_state)?;
    let state_lsn = state.get_lsn();
    ensure!(
        state_lsn == expected_lsn,
        "the system state is at {state_lsn}, but its manifest has {expected_lsn}"
    );
    Ok(state)
}

/// Returns the size of `fork` at `lsn`, or `None` if the manifest has no later change of it.
pub(crate) fn find_published_size(
    bucket: &Bucket,
    manifest: &Manifest,
    fork: ForkId,
    lsn: Lsn,
) -> anyhow::Result<Option<Option<BlockNumber>>> {
    for (key, file) in &manifest.state_chunks {
        if parse_sizes_key(key).is_some_and(|end_lsn| lsn < end_lsn) {
            let changes: Vec<SizeChange> = postcard::from_bytes(&download_chunk(bucket, file)?)
                .with_context(|| format!("{} is corrupt", file.name))?;
            if let Some(change) = changes
                .iter()
                .find(|item| item.fork == fork && lsn < item.lsn)
            {
                return Ok(Some(change.old_size));
            }
        }
    }
    Ok(None)
}

pub(crate) fn remove_expired_size_changes(manifest: &mut Manifest) {
    let history_floor = manifest.gc.history_floor;
    let chunks = &mut manifest.state_chunks;
    chunks.retain(|key, _| parse_sizes_key(key).is_none_or(|end_lsn| history_floor < end_lsn));
}
