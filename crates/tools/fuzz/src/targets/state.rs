//! The system state and its files.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use anyhow::{Context, Result};
use lakeshared_pgstate::{BufferList, SystemState};
use lakeshared_storage::fuzzing::read_state_file;
use lakeshared_types::Xid;

use super::Seeds;
use crate::fixture::{get_file, list_files, list_manifests};
use crate::input::{append_checksum, join_input, split_input, strip_checksum};

/// The chunks of the last shard's current state, by name.
static CHUNKS: LazyLock<BTreeMap<String, Vec<u8>>> =
    LazyLock::new(|| read_chunks().expect("the fixture has a system state"));

fn read_chunks() -> Result<BTreeMap<String, Vec<u8>>> {
    // Only shard 0 also has the chunks of earlier states.
    let manifest = list_manifests()?.pop().context("there is no manifest")?;
    let mut chunks = BTreeMap::new();
    for (key, file) in &manifest.state_chunks {
        if let Some((name, _version)) = key.rsplit_once('@') {
            chunks.insert(name.to_owned(), read_state_file(get_file(&file.name)?)?);
        }
    }
    Ok(chunks)
}

fn iterate_chunks<'a>() -> impl Iterator<Item = (&'a str, &'a [u8])> {
    (CHUNKS.iter()).map(|(name, data)| (name.as_str(), data.as_slice()))
}

pub fn get_initial_state() -> &'static SystemState {
    static STATE: LazyLock<SystemState> =
        LazyLock::new(|| SystemState::from_chunks(iterate_chunks()).expect("the chunks are valid"));
    &STATE
}

pub fn parse_file(input: &[u8]) -> Result<()> {
    read_state_file(input).map(drop)
}

pub fn build_file_seeds() -> Seeds {
    Ok(list_files("shards/", ".state").map(Vec::from).collect())
}

/// The input is the name and the content of a chunk that replaces one of a valid state.
pub fn parse_chunk(input: &[u8]) -> Result<()> {
    let (name, content): (String, _) = split_input(input)?;
    let content = append_checksum(content);
    let state = SystemState::from_chunks(iterate_chunks().chain([(&*name, &*content)]))?;
    state.get_transaction_status(Xid(750));
    Ok(())
}

/// An SLRU segment is too large for a seed, and its content is not parsed.
pub fn build_chunk_seeds() -> Seeds {
    let chunks = iterate_chunks().filter(|(name, _)| !name.starts_with("pg_"));
    Ok(chunks
        .map(|(name, data)| join_input(&name, strip_checksum(data)))
        .collect())
}

pub fn parse_base_backup(input: &[u8]) -> Result<()> {
    Ok(SystemState::decode_base_backup(input).map(drop)?)
}

pub fn build_base_backup_seeds() -> Seeds {
    Ok(vec![get_initial_state().encode_base_backup()])
}

/// The input is the list's body, without compression and checksum.
pub fn parse_buffer_list(input: &[u8]) -> Result<()> {
    let object = postcard::from_bytes::<BufferList>(input)?.encode_object();
    let list = BufferList::decode_object(&object)?;
    let blocks = list.groups.iter().flat_map(|group| group.list_blocks());
    assert_eq!(blocks.count(), list.count_pages());
    Ok(())
}

pub fn build_buffer_list_seeds() -> Seeds {
    let pages = get_initial_state()
        .list_forks()
        .map(|(fork, _)| fork.with_block(70));
    Ok(vec![postcard::to_stdvec(&BufferList::from_iter(
        pages.take(4),
    ))?])
}

/// A part with three bytes at offset 2 of the file `a`.
pub fn build_saved_part_seeds() -> Seeds {
    Ok(vec![vec![8, 0, 1, 9, 1, 1, b'a', 2, 3, 3, 1, 2, 3]])
}
