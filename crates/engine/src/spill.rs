//! Intermediate rows on the local disk.
//!
//! A spill file has no name and is read only by the process that wrote it, so it needs no version,
//! and it disappears with its query or with a crash. Each chunk has a checksum.

use std::fs::File;
use std::os::unix::fs::FileExt;

use lakeshared_plan::ScanError;
use parking_lot::Mutex;

use crate::chunk::Chunk;
use crate::context::Reservation;
use crate::error::create_invalid_data_error;
use crate::{ExecutionContext, Result};

/// An append-only file of chunks. Any number of threads can write and read it at once.
#[derive(Debug)]
pub struct SpillFile {
    file: File,
    /// The length of the file, and the spill space that covers it.
    end: Mutex<(u64, Reservation)>,
}

/// The location of a chunk in its [`SpillFile`].
#[derive(Clone, Copy, Debug)]
pub struct SpilledChunk {
    pub byte_count: usize,
    offset: u64,
    checksum: u32,
}

impl SpillFile {
    /// Refuses the query if the node has no spill directory.
    pub fn create(context: &ExecutionContext) -> Result<SpillFile> {
        let (directory, reservation) = context.get_spill_space().ok_or_else(|| {
            ScanError::Refused(
                "the query exceeds its memory limit on a scan node that has no spill directory"
                    .into(),
            )
        })?;
        Ok(SpillFile {
            file: tempfile::tempfile_in(directory).map_err(create_io_error)?,
            end: Mutex::new((0, reservation)),
        })
    }

    pub fn write_chunk(&self, chunk: &Chunk) -> Result<SpilledChunk> {
        let buffer = Vec::with_capacity(chunk.get_byte_size());
        let bytes = postcard::to_extend(chunk, buffer).map_err(create_invalid_data_error)?;
        let offset = {
            let (file_len, reservation) = &mut *self.end.lock();
            reservation.grow(bytes.len())?;
            std::mem::replace(file_len, *file_len + bytes.len() as u64)
        };
        (self.file.write_all_at(&bytes, offset)).map_err(create_io_error)?;
        Ok(SpilledChunk {
            byte_count: bytes.len(),
            offset,
            checksum: crc32c::crc32c(&bytes),
        })
    }

    pub fn read_chunk(&self, location: &SpilledChunk) -> Result<Chunk> {
        let mut bytes = vec![0; location.byte_count];
        (self.file.read_exact_at(&mut bytes, location.offset)).map_err(create_io_error)?;
        if crc32c::crc32c(&bytes) != location.checksum {
            return Err(create_invalid_data_error(format!(
                "the chunk at offset {} of a spill file has a wrong checksum",
                location.offset
            )));
        }
        postcard::from_bytes(&bytes).map_err(create_invalid_data_error)
    }
}

/// The row path needs no disk on a scan node, so it can still answer the query.
fn create_io_error(error: std::io::Error) -> ScanError {
    ScanError::Refused(format!("cannot use a spill file on a scan node: {error}"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use lakeshared_columnar::Column;

    use super::*;
    use crate::tests::harness::create_context;
    use crate::{NodeLimits, NodeResources};

    #[test]
    fn chunks_are_checksummed_and_count_against_the_spill_limit() {
        let node = Arc::new(NodeResources::new(NodeLimits {
            spill_directory: Some(std::env::temp_dir()),
            spill_limit_bytes: 5000,
            ..NodeLimits::default()
        }));
        let file = SpillFile::create(&create_context(0).with_node_resources(node.clone())).unwrap();
        let integers: Vec<i64> = (0..1000).rev().collect();
        let chunk = Chunk {
            row_count: integers.len(),
            columns: vec![Arc::new(Column::from_integers(&integers, None, None))],
        };
        let [first, second] = [(); 2].map(|()| file.write_chunk(&chunk).unwrap());
        assert!(matches!(
            file.write_chunk(&chunk),
            Err(ScanError::Refused(_))
        ));
        file.file.write_all_at(&[0xff], 100).unwrap();
        assert!(matches!(
            file.read_chunk(&first),
            Err(ScanError::Internal(_))
        ));
        assert_eq!(file.read_chunk(&second).unwrap().columns, chunk.columns);
        drop(file);
        assert_eq!(node.get_spilled_bytes(), 0);
    }
}
