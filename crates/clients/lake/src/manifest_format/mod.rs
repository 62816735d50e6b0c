//! The stored form of a manifest: a root record over immutable segments.
//!
//! Each segment is a [`Delta`] over the earlier ones, and the root has the last delta inline. A large
//! inline delta becomes a segment, and absorbs the segments that are not much larger. So a manifest
//! has a logarithmic number of segments, and a publication writes about what it changes.

mod delta;
mod untagged;

use std::sync::Arc;

use bytes::Bytes;
use lakeshared_bucket::{Bucket, Record, decode_tagged};
use lakeshared_types::{Generation, Lsn, ShardId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::log_file::MAX_COMPRESSION_RATIO;
use crate::threads::{READ_THREAD_COUNT, map_concurrently};
use crate::{FileRef, GcState, LakeError, Manifest, get_manifest_name};
pub(crate) use delta::Delta;

const MAGIC: &[u8; 4] = b"LSM1";
/// A new segment absorbs its predecessor unless that is this many times as large.
const SEGMENT_GROWTH_FACTOR: u64 = 2;

/// Readers accept any values. Simulations lower them.
#[derive(Clone, Copy, Debug)]
pub struct LayoutLimits {
    pub max_inline_bytes: usize,
    /// The number of entries in a page of the archive index.
    pub page_entry_count: usize,
}

impl Default for LayoutLimits {
    fn default() -> LayoutLimits {
        LayoutLimits {
            max_inline_bytes: 16 << 10,
            page_entry_count: 32,
        }
    }
}

/// The record `shards/S/manifest`. [`Manifest`] describes the fields.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ManifestRoot {
    pub shard: ShardId,
    pub owner: String,
    pub generation: Generation,
    pub covered_lsn: Lsn,
    pub slot_lsn: Option<Lsn>,
    /// A decoded root lacks the dropped files and the archive entries, which deltas store.
    pub gc: GcState,
    storage_state: Bytes,
    inline_delta: Bytes,
}

impl Record for ManifestRoot {
    fn decode_untagged(version: u32, encoding: &[u8]) -> Option<Self> {
        untagged::decode_manifest(version, encoding).map(|manifest| Self::from_manifest(&manifest))
    }
}

/// A manifest, and the content of each file of its `gc.segments`.
#[derive(Clone)]
pub(crate) struct StoredManifest {
    pub(crate) manifest: Arc<Manifest>,
    pub(crate) segments: Vec<Arc<Delta>>,
}

impl ManifestRoot {
    /// Returns a root that needs no segment.
    pub fn from_manifest(manifest: &Manifest) -> ManifestRoot {
        let mut root = ManifestRoot::from_segments(manifest, &[]);
        root.gc.segments.clear();
        root
    }

    pub(crate) fn from_segments(manifest: &Manifest, segments: &[Arc<Delta>]) -> ManifestRoot {
        ManifestRoot {
            shard: manifest.shard,
            owner: manifest.owner.clone(),
            generation: manifest.generation,
            covered_lsn: manifest.covered_lsn,
            slot_lsn: manifest.slot_lsn,
            gc: manifest.gc.clone(),
            storage_state: manifest.storage_state.clone().into(),
            inline_delta: encode_part(&Delta::compute_difference(segments, manifest)),
        }
    }

    /// Returns how many segments stay if the inline delta must become a segment.
    pub(crate) fn plan_segment(&self, limits: LayoutLimits) -> Option<usize> {
        let (mut kept_segments, mut byte_count) =
            (&self.gc.segments[..], self.inline_delta.len() as u64);
        while let [earlier_segments @ .., last] = kept_segments
            && last.byte_count < SEGMENT_GROWTH_FACTOR * byte_count
        {
            (kept_segments, byte_count) = (earlier_segments, byte_count + last.byte_count);
        }
        (self.inline_delta.len() > limits.max_inline_bytes).then_some(kept_segments.len())
    }

    pub fn load_manifest(self, bucket: &Bucket) -> Result<Arc<Manifest>, LakeError> {
        Ok(self.load_segments(bucket, None)?.manifest)
    }

    /// Downloads the segments that `known` lacks.
    pub(crate) fn load_segments(
        self,
        bucket: &Bucket,
        known: Option<&StoredManifest>,
    ) -> Result<StoredManifest, LakeError> {
        let mut segments: Vec<Arc<Delta>> = (known.into_iter())
            .flat_map(|known| known.manifest.gc.segments.iter().zip(&known.segments))
            .zip(&self.gc.segments)
            .map_while(|((known_file, delta), file)| (known_file == file).then(|| delta.clone()))
            .collect();
        let missing_files = &self.gc.segments[segments.len()..];
        segments.extend(map_concurrently(
            missing_files,
            READ_THREAD_COUNT,
            |file| download_part(bucket, file).map(Arc::new),
        )?);
        let inline_delta = decode_part(&get_manifest_name(self.shard), &self.inline_delta)?;
        let mut manifest = Manifest {
            owner: self.owner,
            generation: self.generation,
            slot_lsn: self.slot_lsn,
            gc: self.gc,
            storage_state: self.storage_state.into(),
            ..Manifest::new(self.shard, self.covered_lsn)
        };
        Delta::apply_deltas(
            &[&segments[..], &[Arc::new(inline_delta)]].concat(),
            &mut manifest,
        );
        Ok(StoredManifest {
            manifest: Arc::new(manifest),
            segments,
        })
    }
}

/// Encodes a delta, an archived root or a page of the archive index: the magic, and an LZ4 block of
/// MessagePack with its length.
pub(crate) fn encode_part(value: &impl Serialize) -> Bytes {
    let encoding = rmp_serde::to_vec_named(value).expect("a manifest is serializable");
    [&MAGIC[..], &lz4_flex::compress_prepend_size(&encoding)]
        .concat()
        .into()
}

pub(crate) fn decode_part<T: Serialize + DeserializeOwned>(
    name: &str,
    content: &[u8],
) -> Result<T, LakeError> {
    let decode_content = || -> Result<T, String> {
        let parts = content
            .strip_prefix(MAGIC)
            .and_then(<[u8]>::split_first_chunk);
        let (length, block) = parts.ok_or("it is not a manifest part that this release reads")?;
        let length = u32::from_le_bytes(*length);
        if u64::from(length) > block.len() as u64 * MAX_COMPRESSION_RATIO {
            return Err(format!("its length {length} is impossible"));
        }
        let encoding = lz4_flex::decompress(block, length as usize);
        decode_tagged(&encoding.map_err(|error| error.to_string())?)
    };
    decode_content().map_err(|message| LakeError::report_corruption(name, message))
}

pub(crate) fn download_part<T: Serialize + DeserializeOwned>(
    bucket: &Bucket,
    file: &FileRef,
) -> Result<T, LakeError> {
    decode_part(&file.name, &file.download_content(bucket)?)
}
