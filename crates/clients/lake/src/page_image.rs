//! Compressed images of stripes that are not user tables.
//!
//! An image is an index and one zstd frame for each page. The index is a magic number with the
//! format version, a page count, and each frame's end and CRC-32C (all `u32`). In version 1, a
//! single frame follows the page count. A file is a concatenation of images, which the manifest
//! locates and checksums one by one.

use std::cell::RefCell;
use std::ops::Range;

use bytes::Bytes;
use lakeshared_types::{PAGE_SIZE, Page};
use zstd::bulk::{Compressor, Decompressor};

use crate::{Extent, LakeError};

const MAGIC: &[u8; 4] = b"LSP2";
const SINGLE_FRAME_MAGIC: &[u8; 4] = b"LSP1";
const HEADER_BYTES: usize = 8;
const INDEX_ENTRY_BYTES: usize = 8;
const COMPRESSION_LEVEL: i32 = 1;
const MAX_PAGE_COUNT: usize = 32768;

thread_local! {
    /// Creating a context takes longer than decompressing a page.
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Packs the images of any number of stripes into one file.
#[derive(Default)]
pub struct PageImageWriter {
    content: Vec<u8>,
}

impl PageImageWriter {
    /// Returns the extents for [`crate::ImageKind::Pages`] and [`crate::ImageEntry::page_index`].
    pub fn add_image(&mut self, pages: &[Page]) -> (Extent, Extent) {
        assert!(pages.len() <= MAX_PAGE_COUNT, "pages exceed a stripe");
        let mut compressor = Compressor::new(COMPRESSION_LEVEL).expect("the level is valid");
        let mut index = [&MAGIC[..], &(pages.len() as u32).to_le_bytes()].concat();
        let mut frames = Vec::new();
        for page in pages {
            lakeshared_types::yield_expired_slice();
            let frame = compressor.compress(page).expect("zstd accepts any input");
            let checksum = Extent::append_content(&mut frames, &frame).checksum;
            index.extend(
                [frames.len() as u32, checksum]
                    .map(u32::to_le_bytes)
                    .as_flattened(),
            );
        }
        let index = Extent::append_content(&mut self.content, &index);
        self.content.extend_from_slice(&frames);
        let image = Extent {
            offset: index.offset,
            byte_count: index.byte_count + frames.len() as u64,
            checksum: crc32c::crc32c_append(index.checksum, &frames),
        };
        (image, index)
    }

    pub fn get_byte_count(&self) -> usize {
        self.content.len()
    }

    pub fn finish_file(self) -> Bytes {
        self.content.into()
    }
}

fn read_u32(content: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_le_bytes(*content.get(offset..)?.first_chunk()?))
}

/// Returns the frames of the pages at `page_indexes`. `index` is the verified index of an image
/// that starts at `image_offset` of the file `name`.
pub fn locate_page_frames(
    name: &str,
    index: &[u8],
    image_offset: u64,
    page_indexes: Range<usize>,
) -> Result<Vec<Extent>, LakeError> {
    let locate_frame = |page_index: usize| {
        let position = HEADER_BYTES + page_index * INDEX_ENTRY_BYTES;
        let start = match page_index {
            0 => 0,
            _ => read_u32(index, position - INDEX_ENTRY_BYTES)?,
        };
        Some(Extent {
            offset: image_offset + index.len() as u64 + u64::from(start),
            byte_count: read_u32(index, position)?.checked_sub(start)?.into(),
            checksum: read_u32(index, position + size_of::<u32>())?,
        })
    };
    let extents: Option<_> = page_indexes.map(locate_frame).collect();
    extents.ok_or_else(|| LakeError::report_corruption(name, "an image's index lacks a page"))
}

/// Fills `pages` from as many consecutive `frames` of the file `name`.
pub fn decompress_page_frames(
    name: &str,
    frames: &[u8],
    pages: &mut [Page],
) -> Result<(), LakeError> {
    let output = pages.as_flattened_mut();
    let message = match DECOMPRESSOR
        .with_borrow_mut(|context| context.decompress_to_buffer(frames, output))
    {
        Ok(byte_count) if byte_count == output.len() => return Ok(()),
        Ok(byte_count) => format!("{} pages have {byte_count} bytes", pages.len()),
        Err(error) => error.to_string(),
    };
    Err(LakeError::report_corruption(name, message))
}

/// Decodes one image: an extent of the file `name` whose checksum the caller has verified.
pub fn decode_page_image(name: &str, image: &[u8]) -> Result<Vec<Page>, LakeError> {
    let split_image = || {
        let page_count = read_u32(image, MAGIC.len())? as usize;
        let index_bytes = match image.first_chunk()? {
            MAGIC => HEADER_BYTES + page_count * INDEX_ENTRY_BYTES,
            SINGLE_FRAME_MAGIC => HEADER_BYTES,
            _ => return None,
        };
        (page_count <= MAX_PAGE_COUNT).then_some((page_count, image.get(index_bytes..)?))
    };
    let (page_count, frames) = split_image().ok_or_else(|| {
        LakeError::report_corruption(name, "it is not a page image of format version 1 or 2")
    })?;
    let mut pages = vec![[0; PAGE_SIZE]; page_count];
    decompress_page_frames(name, frames, &mut pages)?;
    Ok(pages)
}
