//! Reads inserted WAL, from PostgreSQL's buffers where possible.

use std::os::unix::fs::FileExt;

use anyhow::Context;
use lakeshared_pgformat::wal::{
    WAL_PAGE_SIZE, WAL_SEGMENT_SIZE, find_last_record_end, find_record_end, get_segment_file_name,
};
use lakeshared_types::Lsn;
use pgrx::pg_sys;

use crate::ffi::XLogWaitForInsertions;

const MAX_ENTRY_BYTES: u64 = 512 << 10;
const TIMELINE: u32 = 1;

/// Returns the end of the newest record, once all records up to it are complete.
pub(crate) fn wait_for_inserted_lsn() -> Lsn {
    // SAFETY: the streamer has a `PGPROC`, starts after recovery, and holds no lock.
    unsafe {
        let lsn = pg_sys::GetXLogInsertEndRecPtr();
        XLogWaitForInsertions(lsn);
        Lsn(lsn)
    }
}

/// Returns whole records from `start_lsn` on: at most `MAX_ENTRY_BYTES`, or one larger record.
pub(crate) fn read_entry(start_lsn: Lsn, inserted_lsn: Lsn) -> anyhow::Result<Vec<u8>> {
    if inserted_lsn.bytes_since(start_lsn) <= MAX_ENTRY_BYTES {
        return read_range(start_lsn, inserted_lsn);
    }
    let mut entry = read_range(start_lsn, start_lsn + MAX_ENTRY_BYTES)?;
    let end_lsn = find_last_record_end(start_lsn, &entry)?;
    if end_lsn == start_lsn {
        let end_lsn = find_record_end(start_lsn, &entry)?.context("incomplete record header")?;
        return read_range(start_lsn, end_lsn);
    }
    entry.truncate(end_lsn.bytes_since(start_lsn) as usize);
    Ok(entry)
}

fn read_range(start_lsn: Lsn, end_lsn: Lsn) -> anyhow::Result<Vec<u8>> {
    let mut data = vec![0; end_lsn.bytes_since(start_lsn) as usize];
    let mut filled_bytes = 0;
    while filled_bytes < data.len() {
        let (lsn, remainder) = (start_lsn + filled_bytes as u64, &mut data[filled_bytes..]);
        // SAFETY: the destination has the given length, and the range is completely inserted.
        let copied_bytes = unsafe {
            pg_sys::WALReadFromBuffers(
                remainder.as_mut_ptr().cast(),
                lsn.0,
                remainder.len(),
                TIMELINE,
            )
        };
        filled_bytes += match copied_bytes {
            0 => read_evicted_page(lsn, remainder)?,
            _ => copied_bytes,
        };
    }
    Ok(data)
}

/// Reads to the end of the page at `lsn`. PostgreSQL writes a page to its segment file before it
/// reuses the buffer, and removes a segment only after a later checkpoint has been acknowledged.
fn read_evicted_page(lsn: Lsn, destination: &mut [u8]) -> anyhow::Result<usize> {
    let byte_count = destination
        .len()
        .min((WAL_PAGE_SIZE - lsn.0 % WAL_PAGE_SIZE) as usize);
    let path = format!("pg_wal/{}", get_segment_file_name(lsn));
    std::fs::File::open(&path)
        .and_then(|file| {
            file.read_exact_at(&mut destination[..byte_count], lsn.0 % WAL_SEGMENT_SIZE)
        })
        .with_context(|| format!("cannot read the WAL at {lsn} from {path}"))?;
    Ok(byte_count)
}
