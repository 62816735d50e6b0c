//! Finds the log on a disk after a restart.
//!
//! Only the last segment can be torn, because a segment is synced before the next one is written.
//! So only that one is read whole. Damage in the others is found by readers and repaired from peers.
//! A cut that drops acknowledged entries is safe, because a restarted node is unverified.

use std::fs::File;
use std::io;
use std::path::Path;

use lakeshared_consensus::TermHistory;
use lakeshared_types::Lsn;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};

use super::files::{remove_file_if_present, sync_directory};
use super::preallocation::RECYCLED_EXTENSION;
use super::segment::{FramePosition, SEGMENT_EXTENSION, Segment, SegmentReader, read_first_frame};

/// Returns the segments in order, and the end of the log if there is a segment.
pub(crate) fn recover_segments(
    directory: &Path,
    history: &TermHistory,
) -> io::Result<(Vec<Segment>, Option<Lsn>)> {
    let segments = list_segments(directory, history)?;
    let cut_last_segment = |segment| cut_segment(segment, history, Lsn::MAX);
    let end_lsn = segments.last().map(cut_last_segment).transpose()?;
    sync_directory(directory)?;
    Ok((segments, end_lsn))
}

/// Removes recycled files, and those without a valid first frame, which are usually unused spares.
fn list_segments(directory: &Path, history: &TermHistory) -> io::Result<Vec<Segment>> {
    let mut segments = Vec::new();
    for entry in std::fs::read_dir(directory)? {
        let path = entry?.path();
        if path.extension() == Some(RECYCLED_EXTENSION.as_ref()) {
            remove_file_if_present(&path)?;
        }
        if path.extension() != Some(SEGMENT_EXTENSION.as_ref()) {
            continue;
        }
        // After a process crash the page cache can hold entries that are not on the disk: unsynced
        // ones, and ones whose sync failed. Write the former and forget the latter.
        let file = File::open(&path)?;
        file.sync_all()?;
        posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
        match read_first_frame(&path)? {
            Some(frame) if frame.matches_history(history) => {
                let start_lsn = frame.start_lsn;
                segments.push(Segment { start_lsn, path });
            }
            Some(_) => {
                tracing::warn!(path = %path.display(), "removing a segment of an unknown term");
                remove_file_if_present(&path)?;
            }
            None => remove_file_if_present(&path)?,
        }
    }
    segments.sort_by_key(|segment| segment.start_lsn);
    Ok(segments)
}

/// Ends the file at `limit_lsn`, or earlier at the first frame that is invalid or that `history`
/// assigns to another term. Returns the LSN at which it ends.
pub(crate) fn cut_segment(
    segment: &Segment,
    history: &TermHistory,
    limit_lsn: Lsn,
) -> io::Result<Lsn> {
    let mut end = FramePosition::at_segment_start(segment.start_lsn);
    let mut reader = SegmentReader::open(&segment.path, end)?;
    while let Some(frame) = reader.read_frame()?
        && reader.position.lsn <= limit_lsn
        && frame.matches_history(history)
    {
        end = reader.position;
    }
    let file = File::options().write(true).open(&segment.path)?;
    file.set_len(end.offset)?;
    file.sync_all()?;
    Ok(end.lsn)
}
