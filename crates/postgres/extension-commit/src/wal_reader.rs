//! Reads inserted WAL, from PostgreSQL's buffers where possible.

use std::os::unix::fs::FileExt;

use anyhow::{Context, ensure};
use lakeshared_pgformat::wal::{
    WAL_PAGE_SIZE, WAL_SEGMENT_SIZE, WalDecoder, encode_page_header, find_last_record_end,
    find_record_end, get_page_header_size, get_segment_file_name,
};
use lakeshared_types::Lsn;
use pgrx::pg_sys;

use crate::ffi::XLogWaitForInsertions;

const MAX_ENTRY_BYTES: u64 = 512 << 10;
const TIMELINE: u32 = 1;
/// Of `xlp_info` and `xlp_rem_len`.
const FLAGS_OFFSET: usize = 2;
const REMAINING_LENGTH_OFFSET: usize = 16;
const XLP_BKP_REMOVABLE: u8 = 4;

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
    let mut has_read_file = false;
    let entry = cut_entry(start_lsn, inserted_lsn, |end_lsn| {
        read_range(start_lsn, end_lsn, &mut has_read_file)
    })?;
    // A damaged record that commits stops every node that follows the log, for good.
    if has_read_file {
        verify_records(start_lsn, &entry).context("a file in pg_wal is damaged")?;
    }
    Ok(entry)
}

fn cut_entry(
    start_lsn: Lsn,
    inserted_lsn: Lsn,
    mut read_through: impl FnMut(Lsn) -> anyhow::Result<Vec<u8>>,
) -> anyhow::Result<Vec<u8>> {
    if inserted_lsn.bytes_since(start_lsn) <= MAX_ENTRY_BYTES {
        return read_through(inserted_lsn);
    }
    let mut entry = read_through(start_lsn + MAX_ENTRY_BYTES)?;
    let end_lsn = find_last_record_end(start_lsn, &entry)?;
    if end_lsn == start_lsn {
        let end_lsn = find_record_end(start_lsn, &entry)?.context("incomplete record header")?;
        // The record's length is not verified yet.
        return read_through(end_lsn.min(inserted_lsn));
    }
    entry.truncate(end_lsn.bytes_since(start_lsn) as usize);
    Ok(entry)
}

/// Checks the page headers and checksums of `entry`, as its subscribers will.
fn verify_records(start_lsn: Lsn, mut entry: &[u8]) -> anyhow::Result<()> {
    let (end_lsn, mut decoder) = (start_lsn + entry.len() as u64, WalDecoder::new(start_lsn));
    while decoder.decode_next(&mut entry)?.is_some() {}
    let boundary = decoder.get_boundary();
    ensure!(
        boundary == end_lsn,
        "the record at {boundary} extends beyond {end_lsn}"
    );
    Ok(())
}

fn read_range(start_lsn: Lsn, end_lsn: Lsn, has_read_file: &mut bool) -> anyhow::Result<Vec<u8>> {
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
        *has_read_file |= copied_bytes == 0;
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
    // A read that ends within a header is cut at an earlier record boundary.
    if lsn.0.is_multiple_of(WAL_PAGE_SIZE)
        && let Some(header) = destination.get(..get_page_header_size(lsn) as usize)
    {
        // SAFETY: the function only reads shared memory.
        let system_identifier = unsafe { pg_sys::GetSystemIdentifier() };
        ensure!(
            is_valid_page_header(lsn, system_identifier, header.to_vec()),
            "the page header at {lsn} in {path} is damaged"
        );
    }
    Ok(byte_count)
}

/// No checksum covers a page header, and WAL senders check more of its fields than subscribers.
fn is_valid_page_header(lsn: Lsn, system_identifier: u64, mut header: Vec<u8>) -> bool {
    let length = header[REMAINING_LENGTH_OFFSET..].first_chunk();
    let length = *length.expect("a page header has this field");
    header[FLAGS_OFFSET] &= !XLP_BKP_REMOVABLE;
    // The pages after a segment switch have no header.
    header.iter().all(|&byte| byte == 0)
        || header == encode_page_header(lsn, system_identifier, u32::from_le_bytes(length))
}
