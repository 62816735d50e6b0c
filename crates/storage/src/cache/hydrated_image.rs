//! The uncompressed pages of one image on local disk, with their checksums in memory.

use std::io;
use std::sync::Arc;

use crc_fast::crc32_iscsi as compute_crc32c;
use lakeshared_types::{PAGE_SIZE, Page};

use super::extent_file::{EXTENT_BYTES, ExtentFile, StoredBytes};

/// A byte of memory takes this many bytes of the cache's capacity.
const MEMORY_WEIGHT: usize = 16;

enum Content {
    Disk(StoredBytes),
    /// Used when the disk is full or broken.
    Memory(Box<[Page]>),
}

pub(crate) struct HydratedImage {
    checksums: Box<[u32]>,
    content: Content,
}

impl HydratedImage {
    pub(crate) fn create(disk: &Arc<ExtentFile>, pages: &[Page]) -> HydratedImage {
        let content = match disk.store_bytes(pages.as_flattened()) {
            Ok(stored) => Content::Disk(stored),
            Err(error) => {
                tracing::warn!(path = %disk.path.display(), %error, "cannot write the cache file");
                Content::Memory(pages.into())
            }
        };
        let checksums = pages.iter().map(|page| compute_crc32c(page)).collect();
        HydratedImage { checksums, content }
    }

    pub(crate) fn get_weight(&self) -> u64 {
        let byte_count = (self.checksums.len() * PAGE_SIZE).max(1);
        match self.content {
            Content::Disk(_) => byte_count.next_multiple_of(EXTENT_BYTES) as u64,
            Content::Memory(_) => (byte_count * MEMORY_WEIGHT) as u64,
        }
    }

    /// Fills `pages` from page `first_index` on. Pages beyond the end of the image are unchanged.
    pub(crate) fn read_pages(&self, first_index: usize, pages: &mut [Page]) -> io::Result<()> {
        let page_count = (self.checksums.len().saturating_sub(first_index)).min(pages.len());
        let pages = &mut pages[..page_count];
        match &self.content {
            _ if pages.is_empty() => {}
            Content::Disk(stored) => {
                stored.read_at(first_index * PAGE_SIZE, pages.as_flattened_mut())?;
            }
            Content::Memory(source) => pages.copy_from_slice(&source[first_index..][..page_count]),
        }
        for (index, page) in (first_index..).zip(pages) {
            if compute_crc32c(page) != self.checksums[index] {
                let message = format!("page {index} failed its checksum");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
        Ok(())
    }
}
