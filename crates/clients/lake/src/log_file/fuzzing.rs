//! Entry points for the fuzz targets, and for the mutation test of log files.

use lakeshared_types::Lsn;

use super::{EncodedLogFile, FileIndex, LogFile, MAGIC};
use crate::{Extent, LakeError};
#[cfg(feature = "fuzzing")]
pub use crate::{holds::Hold, pins::Pin};

/// Joins `chunks` and `index`, and recomputes each checksum that `index` has.
pub fn assemble_file(start_lsn: Lsn, end_lsn: Lsn, chunks: &[u8], index: &[u8]) -> EncodedLogFile {
    let repaired_index = recompute_checksums(chunks, index);
    let mut content = chunks.to_vec();
    let index = Extent::append_content(&mut content, repaired_index.as_deref().unwrap_or(index));
    EncodedLogFile {
        start_lsn,
        end_lsn,
        content: content.into(),
        index,
    }
}

/// Returns `None` if `index` does not decode.
fn recompute_checksums(content: &[u8], index: &[u8]) -> Option<Vec<u8>> {
    let mut index: FileIndex = postcard::from_bytes(index.strip_prefix(MAGIC)?).ok()?;
    let stripes = index.stripes.values_mut();
    let change_chunks = stripes.flat_map(|stripe| &mut stripe.chunks);
    let chunks = change_chunks.map(|chunk| &mut chunk.chunk);
    for chunk in chunks.chain(&mut index.outcome_chunks) {
        let extent = &mut chunk.extent;
        let remainder = content.get(extent.offset as usize..).unwrap_or_default();
        if let Some(bytes) = remainder.get(..extent.byte_count as usize) {
            extent.checksum = crc32c::crc32c(bytes);
        }
    }
    postcard::to_extend(&index, MAGIC.to_vec()).ok()
}

pub fn read_whole_file(file: &LogFile) -> Result<(), LakeError> {
    for (stripe, _) in file.list_stripes() {
        file.read_page_changes(stripe, 5, Lsn(0), Lsn::MAX)?;
        let mut changes = file.iterate_stripe_changes(stripe, Lsn(0), Lsn::MAX);
        changes.try_for_each(|change| change.map(drop))?;
    }
    let mut outcomes = file.iterate_outcomes(Lsn(0), Lsn::MAX);
    outcomes.try_for_each(|outcome| outcome.map(drop))
}
