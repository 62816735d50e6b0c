//! The uncompressed pages of one image, as a local file.
//!
//! Each page is followed by a checksum that also covers the file's name and the page's position. The
//! name contains that of an immutable object, so a stale or misplaced page never passes.

use crc_fast::crc32_iscsi as compute_crc32c;
use lakeshared_lake::{CacheDirectory, CachePriority, ImageEntry};
use lakeshared_types::{PAGE_SIZE, Page};

const FORMAT_VERSION: u32 = 1;
const RECORD_BYTES: usize = PAGE_SIZE + size_of::<u32>();

pub(crate) struct HydratedImage {
    pub(crate) name: String,
    pub(crate) byte_count: u64,
}

impl HydratedImage {
    pub(crate) fn new(image: &ImageEntry) -> HydratedImage {
        let (offset, suffix) = (image.get_extent().offset, CacheDirectory::DERIVED_SUFFIX);
        HydratedImage {
            name: format!("{}@{offset}.v{FORMAT_VERSION}{suffix}", image.file.name),
            byte_count: u64::from(image.block_count) * RECORD_BYTES as u64,
        }
    }

    pub(crate) fn is_stored(&self, files: &CacheDirectory) -> bool {
        files.contains_range(&self.name, &(0..self.byte_count))
    }

    /// Returns false if there is no space.
    pub(crate) fn write_pages(&self, files: &CacheDirectory, pages: &[Page]) -> bool {
        let mut content = Vec::with_capacity(pages.len() * RECORD_BYTES);
        for (index, page) in pages.iter().enumerate() {
            content.extend_from_slice(page);
            content.extend(self.compute_checksum(index, page));
        }
        files.write_range(&self.name, 0, &content, CachePriority::Derived)
    }

    /// Fills `pages` from page `first_index` on. Returns false if the file is absent or corrupt.
    pub(crate) fn read_pages(
        &self,
        files: &CacheDirectory,
        first_index: usize,
        pages: &mut [Page],
    ) -> bool {
        let [start, end] =
            [first_index, first_index + pages.len()].map(|index| (index * RECORD_BYTES) as u64);
        let copy_pages = |content: Vec<u8>| {
            let mut records = content.chunks(RECORD_BYTES).zip(first_index..).zip(pages);
            records.try_for_each(|((record, index), page)| {
                page.copy_from_slice(&record[..PAGE_SIZE]);
                (record[PAGE_SIZE..] == self.compute_checksum(index, page)).then_some(())
            })
        };
        files
            .read_range(&self.name, start..end, copy_pages)
            .is_some()
    }

    fn compute_checksum(&self, index: usize, page: &Page) -> [u8; 4] {
        let seed = compute_crc32c(self.name.as_bytes()).wrapping_add(index as u32);
        (compute_crc32c(page) ^ seed).to_le_bytes()
    }
}
