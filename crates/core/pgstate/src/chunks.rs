//! Serialization, as named chunks or as one base backup.
//!
//! A chunk is a format version byte, a postcard body, and the CRC-32C of both.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lakeshared_pgformat::custom::{limit_missing_values, validate_file_path};
use lakeshared_types::{Lsn, RelationId};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use crate::relations::{RelationBucket, get_bucket_index};
use crate::slru::{SEGMENT_BYTES, SLRU_DIRECTORIES, Segment, Slru, create_empty_slrus};
use crate::versioned::Versioned;
use crate::{RelationState, StateError, SystemState};

const FORMAT_VERSION: u8 = 1;
const HEADER_NAME: &str = "header";
const DIRECTORIES_NAME: &str = "directories";
const PREPARED_NAME: &str = "prepared";
const ORIGINS_NAME: &str = "origins";
const SLOTS_NAME: &str = "slots";
const MAPPINGS_NAME: &str = "rewrite_mappings";
const CREATIONS_NAME: &str = "pending_creations";
const DESCRIPTORS_NAME: &str = "pending_descriptors";
const RELATIONS_PREFIX: &str = "relations";
const FILES_PREFIX: &str = "files/";

/// One part of a serialized state. Within a cluster, equal names and versions mean equal contents.
#[derive(Clone)]
pub struct Chunk<'a> {
    /// A relative path, such as `pg_xact/001F`.
    pub name: String,
    /// The LSN of the chunk's last change.
    pub version: Lsn,
    source: Source<'a>,
}

#[derive(Clone, Copy)]
enum Source<'a> {
    Header(&'a SystemState),
    Directories(&'a SystemState),
    Prepared(&'a SystemState),
    Origins(&'a SystemState),
    Slots(&'a SystemState),
    RewriteMappings(&'a SystemState),
    PendingCreations(&'a SystemState),
    PendingDescriptors(&'a SystemState),
    Relations(&'a RelationBucket),
    Segment(&'a Segment),
    File(&'a [u8]),
}

impl Chunk<'_> {
    pub fn is_segment(&self) -> bool {
        matches!(self.source, Source::Segment(_))
    }

    /// The result is checksummed but not compressed. An SLRU segment takes 256 KiB.
    pub fn encode(&self) -> Vec<u8> {
        match self.source {
            // The list makes a missing or outdated chunk detectable.
            Source::Header(state) => seal(&(self.version, (&state.header, state.list_versions()))),
            Source::Directories(state) => seal(&(self.version, &*state.directories)),
            Source::Prepared(state) => seal(&(self.version, &*state.prepared)),
            Source::Origins(state) => seal(&(self.version, &*state.origins)),
            Source::Slots(state) => seal(&(self.version, &*state.slots)),
            Source::RewriteMappings(state) => seal(&(self.version, &*state.rewrite_mappings)),
            Source::PendingCreations(state) => seal(&(self.version, &*state.pending_creations)),
            Source::PendingDescriptors(state) => seal(&(self.version, &*state.pending_descriptors)),
            Source::Relations(bucket) => {
                seal(&(self.version, bucket.iter().collect::<BTreeMap<_, _>>()))
            }
            Source::Segment(segment) => {
                seal(&(self.version, Bytes::new(&segment.read_all_pages())))
            }
            Source::File(data) => seal(&(self.version, Bytes::new(data))),
        }
    }

    /// Returns the name and the compressed encoding. A base backup concatenates these entries.
    pub fn encode_backup_entry(&self) -> Vec<u8> {
        let data = lz4_flex::compress_prepend_size(&self.encode());
        postcard::to_stdvec(&(&self.name, Bytes::new(&data))).expect("the lengths are known")
    }
}

impl SystemState {
    /// Lists the chunks without encoding them. Only the chunk `header` changes with every record.
    pub fn list_chunks(&self) -> Vec<Chunk<'_>> {
        let mut chunks = Vec::new();
        let mut add_chunk = |name: &str, version, source| {
            let name = name.to_owned();
            chunks.push(Chunk {
                name,
                version,
                source,
            });
        };
        add_chunk(HEADER_NAME, self.header.lsn, Source::Header(self));
        add_chunk(
            DIRECTORIES_NAME,
            self.directories.version,
            Source::Directories(self),
        );
        add_chunk(PREPARED_NAME, self.prepared.version, Source::Prepared(self));
        // These chunks exist from their first change.
        for (name, version, source) in [
            (ORIGINS_NAME, self.origins.version, Source::Origins(self)),
            (SLOTS_NAME, self.slots.version, Source::Slots(self)),
            (
                MAPPINGS_NAME,
                self.rewrite_mappings.version,
                Source::RewriteMappings(self),
            ),
            (
                CREATIONS_NAME,
                self.pending_creations.version,
                Source::PendingCreations(self),
            ),
            (
                DESCRIPTORS_NAME,
                self.pending_descriptors.version,
                Source::PendingDescriptors(self),
            ),
        ] {
            if version != Lsn::default() {
                add_chunk(name, version, source);
            }
        }
        for (index, bucket) in self.relations.iter().enumerate() {
            let name = format!("{RELATIONS_PREFIX}/{index}");
            add_chunk(&name, bucket.version, Source::Relations(bucket));
        }
        for (directory, slru) in SLRU_DIRECTORIES.iter().zip(&self.slrus) {
            for (number, segment) in &slru.segments {
                let name = build_segment_name(directory, *number);
                add_chunk(&name, segment.version, Source::Segment(segment));
            }
        }
        for (path, contents) in &self.files {
            let name = format!("{FILES_PREFIX}{path}");
            add_chunk(&name, contents.version, Source::File(contents));
        }
        chunks
    }

    fn list_versions(&self) -> Vec<(String, Lsn)> {
        let chunks = self.list_chunks().into_iter();
        chunks.map(|chunk| (chunk.name, chunk.version)).collect()
    }

    /// Restores a state from the names and encodings of all its chunks, in any order.
    pub fn from_chunks<'a>(
        chunks: impl IntoIterator<Item = (&'a str, &'a [u8])>,
    ) -> Result<SystemState, StateError> {
        let mut assembler = StateAssembler::default();
        (chunks.into_iter())
            .try_for_each(|(name, data)| assembler.add_chunk(name, data.to_vec()))?;
        assembler.finish_state(None)
    }

    fn add_known_segments(&mut self, known_state: &SystemState, versions: &[(String, Lsn)]) {
        let versions: BTreeSet<_> = versions.iter().collect();
        for (index, directory) in SLRU_DIRECTORIES.iter().enumerate() {
            for (&number, segment) in &known_state.slrus[index].segments {
                if versions.contains(&(build_segment_name(directory, number), segment.version)) {
                    self.slrus[index].insert_segment(number, segment.clone());
                }
            }
        }
    }

    /// Frees each SLRU segment that equals one of `other`, and refers to that one instead.
    pub fn share_segments(&mut self, other: &SystemState) {
        for (slru, other_slru) in self.slrus.iter_mut().zip(&other.slrus) {
            slru.share_segments(other_slru);
        }
    }

    /// The result has no size limit: PostgreSQL keeps up to 20 GB of multixact members.
    pub fn encode_base_backup(&self) -> Vec<u8> {
        let mut data = Vec::new();
        for chunk in self.list_chunks() {
            data.append(&mut chunk.encode_backup_entry());
        }
        data
    }

    pub fn decode_base_backup(data: &[u8]) -> Result<SystemState, StateError> {
        let mut assembler = StateAssembler::default();
        assembler.add_backup_part(data)?;
        assembler.finish_state(None)
    }
}

/// Restores a state from its chunks in any order, or from the consecutive parts of a base backup. It
/// spills multixacts as they arrive.
pub struct StateAssembler {
    slrus: [Slru; 3],
    /// The encodings of the chunks that are not SLRU segments, by name.
    other_chunks: BTreeMap<String, Vec<u8>>,
    /// The start of a backup entry that continues in the next part.
    partial_entry: Vec<u8>,
}

impl Default for StateAssembler {
    fn default() -> StateAssembler {
        StateAssembler {
            slrus: create_empty_slrus(),
            other_chunks: BTreeMap::new(),
            partial_entry: Vec::new(),
        }
    }
}

impl StateAssembler {
    /// `data` is the result of [`Chunk::encode`].
    pub fn add_chunk(&mut self, name: &str, data: Vec<u8>) -> Result<(), StateError> {
        let Some((index, number)) = parse_segment_name(name) else {
            self.other_chunks.insert(name.to_owned(), data);
            return Ok(());
        };
        let (version, segment): (Lsn, &Bytes) = unseal(name, &data)?;
        if segment.len() != SEGMENT_BYTES {
            let message = format!("chunk {name} has {} bytes", segment.len());
            return Err(StateError::Corrupt(message));
        }
        let segment = Versioned::new(version, Segment::Resident(segment.to_vec()));
        self.slrus[index].insert_segment(number, segment);
        Ok(())
    }

    pub fn add_backup_part(&mut self, part: &[u8]) -> Result<(), StateError> {
        let mut buffer = std::mem::take(&mut self.partial_entry);
        buffer.extend_from_slice(part);
        let mut remainder = &buffer[..];
        loop {
            let (name, data): (&str, &[u8]);
            ((name, data), remainder) = match postcard::take_from_bytes(remainder) {
                Err(postcard::Error::DeserializeUnexpectedEnd) => break,
                Err(error) => return Err(StateError::Corrupt(format!("base backup: {error}"))),
                Ok(result) => result,
            };
            let data = crate::decompress_lz4(data)
                .map_err(|error| StateError::Corrupt(format!("chunk {name}: {error}")))?;
            self.add_chunk(name, data)?;
        }
        buffer.drain(..buffer.len() - remainder.len());
        self.partial_entry = buffer;
        Ok(())
    }

    /// The added chunks can lack the SLRU segments that `known_state`, a state of the same cluster,
    /// has in the same version.
    pub fn finish_state(
        self,
        known_state: Option<&SystemState>,
    ) -> Result<SystemState, StateError> {
        if !self.partial_entry.is_empty() {
            let message = "the base backup ends within an entry";
            return Err(StateError::Corrupt(message.to_owned()));
        }
        let mut chunks: BTreeMap<&str, &[u8]> = (self
            .other_chunks
            .iter()
            .map(|(name, data)| (&name[..], &data[..])))
        .collect();
        let mut take_chunk = |name: &str| {
            let data = chunks.remove(name);
            data.ok_or_else(|| StateError::Corrupt(format!("chunk {name} is missing")))
        };
        let (_, (header, expected_versions)): (Lsn, (_, Vec<(String, Lsn)>)) =
            unseal(HEADER_NAME, take_chunk(HEADER_NAME)?)?;
        let mut state = SystemState {
            header,
            slrus: self.slrus,
            directories: unseal_versioned(DIRECTORIES_NAME, take_chunk(DIRECTORIES_NAME)?)?,
            prepared: unseal_versioned(PREPARED_NAME, take_chunk(PREPARED_NAME)?)?,
            origins: unseal_optional(ORIGINS_NAME, take_chunk(ORIGINS_NAME).ok())?,
            relations: Default::default(),
            files: Default::default(),
            pending_creations: unseal_optional(CREATIONS_NAME, take_chunk(CREATIONS_NAME).ok())?,
            pending_descriptors: unseal_optional(
                DESCRIPTORS_NAME,
                take_chunk(DESCRIPTORS_NAME).ok(),
            )?,
            slots: unseal_optional(SLOTS_NAME, take_chunk(SLOTS_NAME).ok())?,
            rewrite_mappings: unseal_optional(MAPPINGS_NAME, take_chunk(MAPPINGS_NAME).ok())?,
        };
        for (index, bucket) in state.relations.iter_mut().enumerate() {
            let name = format!("{RELATIONS_PREFIX}/{index}");
            *bucket = decode_bucket(&name, take_chunk(&name)?, index)?;
        }
        if let Some(known_state) = known_state {
            state.add_known_segments(known_state, &expected_versions);
        }
        for (name, data) in chunks {
            let path = name.strip_prefix(FILES_PREFIX);
            let path =
                path.ok_or_else(|| StateError::Corrupt(format!("chunk {name} is unknown")))?;
            validate_file_path(path)?;
            (state.files).insert(path.to_owned(), unseal_versioned(name, data)?);
        }
        if state.list_versions() != expected_versions {
            let message = "the chunks are not those that the header chunk lists";
            return Err(StateError::Corrupt(message.to_owned()));
        }
        Ok(state)
    }
}

/// Returns the index of the directory, and the segment's number.
fn parse_segment_name(name: &str) -> Option<(usize, u32)> {
    let (directory, file_name) = name.rsplit_once('/')?;
    let index = SLRU_DIRECTORIES
        .iter()
        .position(|&path| path == directory)?;
    Some((index, u32::from_str_radix(file_name, 16).ok()?))
}

fn build_segment_name(directory: &str, number: u32) -> String {
    format!("{directory}/{number:04X}")
}

fn decode_bucket(name: &str, data: &[u8], index: usize) -> Result<RelationBucket, StateError> {
    let (version, mut entries): (Lsn, BTreeMap<RelationId, RelationState>) = unseal(name, data)?;
    if entries
        .keys()
        .any(|&relation| get_bucket_index(relation) != index)
    {
        return Err(StateError::Corrupt(format!(
            "chunk {name} holds another bucket"
        )));
    }
    // Release 0.1.0 stored missing values of any size.
    for state in entries.values_mut() {
        let descriptor = state.descriptor.take().map(Arc::unwrap_or_clone);
        state.descriptor = descriptor.map(limit_missing_values).map(Arc::new);
    }
    Ok(Versioned::new(version, entries.into_iter().collect()))
}

pub(crate) fn seal(body: &impl Serialize) -> Vec<u8> {
    let data = postcard::to_extend(body, vec![FORMAT_VERSION]);
    let mut data = data.expect("every sequence in the state has a known length");
    data.extend(crc32c::crc32c(&data).to_le_bytes());
    data
}

pub(crate) fn unseal<'a, T: Deserialize<'a>>(name: &str, data: &'a [u8]) -> Result<T, StateError> {
    let build_error = |problem: &str| StateError::Corrupt(format!("{name}: {problem}"));
    let Some((contents @ [version, body @ ..], checksum)) = data.split_last_chunk() else {
        return Err(build_error("truncated"));
    };
    if crc32c::crc32c(contents) != u32::from_le_bytes(*checksum) {
        return Err(build_error("checksum mismatch"));
    }
    if *version != FORMAT_VERSION {
        return Err(StateError::Unsupported(format!(
            "{name} has format version {version}, but this release reads {FORMAT_VERSION}"
        )));
    }
    postcard::from_bytes(body).map_err(|error| build_error(&error.to_string()))
}

pub(crate) fn unseal_versioned<'a, T: Deserialize<'a> + Clone>(
    name: &str,
    data: &'a [u8],
) -> Result<Versioned<T>, StateError> {
    let (version, value) = unseal(name, data)?;
    Ok(Versioned::new(version, value))
}

pub(crate) fn unseal_optional<'a, T: Deserialize<'a> + Clone + Default>(
    name: &str,
    data: Option<&'a [u8]>,
) -> Result<Versioned<T>, StateError> {
    data.map_or_else(
        || Ok(Versioned::default()),
        |data| unseal_versioned(name, data),
    )
}
