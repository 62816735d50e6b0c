//! Page images in WAL records.

use lakeshared_types::{PAGE_SIZE, Page};
use serde::{Deserialize, Serialize};

use crate::CompressionMethod;
use crate::error::{Result, ensure};

pub(super) const HAS_HOLE: u8 = 0x01;
pub(super) const APPLY: u8 = 0x02;
const COMPRESSED_WITH_PGLZ: u8 = 0x04;
const COMPRESSED_WITH_LZ4: u8 = 0x08;
const COMPRESSED_WITH_ZSTD: u8 = 0x10;

/// A page without its hole, possibly compressed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockImage<'a> {
    /// `bimg_info`.
    pub(super) flags: u8,
    pub(super) hole_offset: u16,
    pub(super) hole_length: u16,
    #[serde(borrow, with = "serde_bytes")]
    pub(super) bytes: &'a [u8],
}

impl<'a> BlockImage<'a> {
    /// Returns an uncompressed image of the whole page.
    pub fn from_page(page: &'a Page) -> BlockImage<'a> {
        BlockImage {
            flags: APPLY,
            hole_offset: 0,
            hole_length: 0,
            bytes: page,
        }
    }

    /// Returns `BKPIMAGE_APPLY`. An image without it was logged in addition to the block's data.
    pub fn replaces_redo(&self) -> bool {
        self.flags & APPLY != 0
    }

    pub(super) fn get_compression_method(&self) -> Option<CompressionMethod> {
        [
            (COMPRESSED_WITH_PGLZ, CompressionMethod::Pglz),
            (COMPRESSED_WITH_LZ4, CompressionMethod::Lz4),
            (COMPRESSED_WITH_ZSTD, CompressionMethod::Zstd),
        ]
        .into_iter()
        .find_map(|(flag, method)| (self.flags & flag != 0).then_some(method))
    }

    /// Overwrites `page` with the image and zeroes the hole.
    pub fn restore(&self, page: &mut Page) -> Result<()> {
        let hole_start = usize::from(self.hole_offset);
        let hole_end = hole_start + usize::from(self.hole_length);
        ensure!(
            hole_end <= PAGE_SIZE,
            "image hole {hole_start}..{hole_end} is outside the page"
        );
        let content_length = PAGE_SIZE - usize::from(self.hole_length);
        if let Some(method) = self.get_compression_method() {
            method.decompress(self.bytes, &mut page[..content_length])?;
            page.copy_within(hole_start..content_length, hole_end);
        } else {
            ensure!(
                self.bytes.len() == content_length,
                "image has {} bytes, expected {content_length}",
                self.bytes.len()
            );
            page[..hole_start].copy_from_slice(&self.bytes[..hole_start]);
            page[hole_end..].copy_from_slice(&self.bytes[hole_start..]);
        }
        page[hole_start..hole_end].fill(0);
        Ok(())
    }
}
