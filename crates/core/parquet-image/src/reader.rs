//! Reading of a whole image.

use bytes::Bytes;
use lakeshared_types::Page;

use crate::assembly::ImageAssembler;
use crate::decoder::visit_pages;
use crate::error::{Result, report_invalid};
use crate::file::{FileReader, WideImageLock, catch_parser_panic};
use crate::{ImageMetadata, ImagePart, ImageSummary, RowVersion};

const MAX_PREALLOCATED_PAGES: u32 = 32_768;

pub struct ImageReader {
    file: FileReader,
}

impl ImageReader {
    /// Verifies the checksum of `content` and parses its metadata.
    pub fn open(content: Bytes) -> Result<ImageReader> {
        FileReader::open(content).map(|file| ImageReader { file })
    }

    pub fn get_metadata(&self) -> &ImageMetadata {
        &self.file.metadata
    }

    /// Returns the encoded pages, byte for byte.
    pub fn decode_pages(&self) -> Result<Vec<Page>> {
        static DECODING_LOCK: WideImageLock = WideImageLock::new();
        let _guard = DECODING_LOCK.lock_if_wide(&self.get_metadata().descriptor);
        let capacity = self.get_metadata().block_count.min(MAX_PREALLOCATED_PAGES);
        let mut pages = Vec::with_capacity(capacity as usize);
        visit_pages(&self.file, |_, page| {
            pages.extend_from_slice(std::slice::from_ref(page?));
            Ok(())
        })?;
        Ok(pages)
    }

    /// Converts an image whose manifest entry has no summary. The result is deterministic.
    pub fn summarize_image(&self) -> Result<SummarizedImage> {
        let file = &self.file;
        let mut assembler = ImageAssembler::new(&file.metadata.descriptor);
        for row_group in 0..file.get_row_groups().len() {
            assembler.add_row_group(|index| file.read_column(row_group, index))?;
        }
        let row_groups = file.get_row_groups().to_vec();
        let image = catch_parser_panic(|| {
            assembler.assemble_image(&file.content, row_groups, &file.metadata, file.version)
        })?;
        Ok(SummarizedImage {
            summary: ImageSummary::parse(image.summary)?,
            content: image.content.into(),
        })
    }
}

/// A summary, and the bytes that its parts refer to.
pub struct SummarizedImage {
    pub summary: ImageSummary,
    pub content: Bytes,
}

impl SummarizedImage {
    /// Verifies the checksum of `part`.
    pub fn read_part(&self, part: &ImagePart) -> Result<Bytes> {
        let range = part.get_range();
        let content = self.content.get(range.start as usize..range.end as usize);
        match content.filter(|content| part.matches_content(content)) {
            Some(content) => Ok(self.content.slice_ref(content)),
            None => Err(report_invalid(format!(
                "bytes {range:?} differ from its summary"
            ))),
        }
    }

    /// Returns the live rows of all row groups.
    pub fn read_rows(&self) -> Result<Vec<RowVersion>> {
        let row_index = self.read_part(&self.summary.get_row_index_part())?;
        let mut rows = Vec::new();
        for row_group in 0..self.summary.get_row_groups().len() {
            rows.append(&mut self.summary.decode_rows(row_group, &row_index)?);
        }
        Ok(rows)
    }
}
