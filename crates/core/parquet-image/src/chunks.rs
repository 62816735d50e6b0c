//! Access to single column chunks, so that a reader need not keep a whole file in memory.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use parquet::errors::ParquetError;
use parquet::file::metadata::ParquetMetaData;
use parquet::file::reader::{ChunkReader, Length};

use crate::error::{Result, report_invalid};

/// Reads parts of one image again after its content was released.
pub trait ChunkSource: Send + Sync {
    /// Returns the bytes in `range`, after verifying that their CRC-32C is `checksum`.
    fn read_chunk(&self, range: Range<u64>, checksum: u32) -> Result<Bytes>;

    /// Tells whether a read would wait for the network.
    fn is_remote(&self) -> bool;
}

pub enum Content {
    Whole(Bytes),
    Released {
        source: Arc<dyn ChunkSource>,
        /// By row group and then by column.
        checksums: Vec<Vec<u32>>,
    },
}

impl Content {
    /// Returns a content that reads the same chunks from `source`.
    pub fn release(
        &self,
        metadata: &ParquetMetaData,
        source: Arc<dyn ChunkSource>,
    ) -> Result<Content> {
        let compute_checksums = |row_group| {
            (0..metadata.row_group(row_group).num_columns())
                .map(|column| {
                    Ok(crc32c::crc32c(
                        &self.read_chunk(metadata, row_group, column)?,
                    ))
                })
                .collect()
        };
        let checksums = (0..metadata.num_row_groups()).map(compute_checksums);
        Ok(Content::Released {
            source,
            checksums: checksums.collect::<Result<_>>()?,
        })
    }

    pub fn is_remote(&self) -> bool {
        matches!(self, Content::Released { source, .. } if source.is_remote())
    }

    pub fn read_chunk(
        &self,
        metadata: &ParquetMetaData,
        row_group: usize,
        column: usize,
    ) -> Result<Bytes> {
        let range = locate_chunk(metadata, row_group, column)?;
        match self {
            Content::Whole(content) if range.end > content.len() as u64 => {
                Err(report_invalid("a column chunk lies outside the file"))
            }
            Content::Whole(content) => Ok(content.slice(range.start as usize..range.end as usize)),
            Content::Released { source, checksums } => {
                source.read_chunk(range, checksums[row_group][column])
            }
        }
    }
}

fn locate_chunk(metadata: &ParquetMetaData, row_group: usize, column: usize) -> Result<Range<u64>> {
    let get_range = || {
        let chunk = metadata
            .row_groups()
            .get(row_group)?
            .columns()
            .get(column)?;
        let start = (chunk.dictionary_page_offset()).unwrap_or(chunk.data_page_offset());
        let start = u64::try_from(start).ok()?;
        Some(start..start + u64::try_from(chunk.compressed_size()).ok()?)
    };
    get_range()
        .ok_or_else(|| report_invalid(format!("row group {row_group} has no column {column}")))
}

/// The bytes of a file from `offset` on.
pub struct Chunk {
    offset: u64,
    bytes: Bytes,
}

impl Chunk {
    /// `bytes` comes from [`Content::read_chunk`] with the same arguments.
    pub fn new(
        metadata: &ParquetMetaData,
        row_group: usize,
        column: usize,
        bytes: Bytes,
    ) -> Result<Chunk> {
        let offset = locate_chunk(metadata, row_group, column)?.start;
        Ok(Chunk { offset, bytes })
    }

    fn get_suffix(&self, start: u64) -> parquet::errors::Result<Bytes> {
        let start =
            (start.checked_sub(self.offset)).filter(|&start| start <= self.bytes.len() as u64);
        let start =
            start.ok_or_else(|| ParquetError::EOF("a page lies outside its chunk".into()))?;
        Ok(self.bytes.slice(start as usize..))
    }
}

impl Length for Chunk {
    fn len(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }
}

impl ChunkReader for Chunk {
    type T = bytes::buf::Reader<Bytes>;

    fn get_read(&self, start: u64) -> parquet::errors::Result<Self::T> {
        Ok(self.get_suffix(start)?.reader())
    }

    fn get_bytes(&self, start: u64, length: usize) -> parquet::errors::Result<Bytes> {
        self.get_suffix(start)?.get_bytes(0, length)
    }
}
