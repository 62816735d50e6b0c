//! Compressed images of stripes that are not user tables.
//!
//! An image is a magic number with the format version, a page count (`u32`) and one zstd frame. A
//! file is a concatenation of images, which the manifest locates and checksums one by one.

use bytes::Bytes;
use lakeshared_types::{PAGE_SIZE, Page};

use crate::{Extent, LakeError};

const MAGIC: &[u8; 4] = b"LSP1";
const COMPRESSION_LEVEL: i32 = 1;
const MAX_PAGE_COUNT: usize = 32768;

/// Packs the images of any number of stripes into one file.
#[derive(Default)]
pub struct PageImageWriter {
    content: Vec<u8>,
}

impl PageImageWriter {
    /// Returns the extent for [`crate::ImageKind::Pages`].
    pub fn add_image(&mut self, pages: &[Page]) -> Extent {
        assert!(pages.len() <= MAX_PAGE_COUNT, "pages exceed a stripe");
        let frame = zstd::bulk::compress(pages.as_flattened(), COMPRESSION_LEVEL)
            .expect("zstd accepts any input");
        let page_count = (pages.len() as u32).to_le_bytes();
        let image = [&MAGIC[..], &page_count, &frame].concat();
        Extent::append_content(&mut self.content, &image)
    }

    pub fn get_byte_count(&self) -> usize {
        self.content.len()
    }

    pub fn finish_file(self) -> Bytes {
        self.content.into()
    }
}

/// Decodes one image: an extent of the file `name` whose checksum the caller has verified.
pub fn decode_page_image(name: &str, image: &[u8]) -> Result<Vec<Page>, LakeError> {
    decode_pages(image).map_err(|message| LakeError::report_corruption(name, message))
}

fn decode_pages(image: &[u8]) -> Result<Vec<Page>, String> {
    let (page_count, frame) = image
        .strip_prefix(MAGIC)
        .and_then(<[u8]>::split_first_chunk)
        .ok_or("it is not a page image of format version 1")?;
    let page_count = u32::from_le_bytes(*page_count) as usize;
    if page_count > MAX_PAGE_COUNT {
        return Err(format!("an image has {page_count} pages"));
    }
    let mut pages = vec![[0; PAGE_SIZE]; page_count];
    let byte_count = zstd::bulk::decompress_to_buffer(frame, pages.as_flattened_mut())
        .map_err(|error| error.to_string())?;
    if byte_count != page_count * PAGE_SIZE {
        return Err(format!("{page_count} pages have {byte_count} bytes"));
    }
    Ok(pages)
}
