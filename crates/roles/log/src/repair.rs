//! Finds corrupt segments, and replaces them with a peer's entries.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use lakeshared_consensus::TermHistory;
use lakeshared_types::Lsn;

use crate::disk::{LogReader, ReadError, SEGMENT_MAGIC, encode_entry, remove_file_if_present};
use crate::node::Node;
use crate::peers::PeerReader;

const SCRUB_INTERVAL: Duration = Duration::from_secs(600);
const REPAIR_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after each read of about 1 MiB, which leaves the disk to commits.
const SCRUB_DELAY: Duration = Duration::from_millis(10);
const TEMPORARY_FILE_NAME: &str = "repair.tmp";

pub(crate) fn run_repair(node: &Node) -> ! {
    let mut scrub_time = Instant::now();
    loop {
        if Instant::now() >= scrub_time {
            scrub_log(node);
            scrub_time = Instant::now() + SCRUB_INTERVAL;
        }
        repair_segments(node);
        if let Err(error) = repair_log_start(node) {
            tracing::warn!("cannot fetch the start of the log: {error:#}");
        }
        // A failed repair leaves this file, and so does a crash.
        if let Err(error) = remove_file_if_present(&node.directory.join(TEMPORARY_FILE_NAME)) {
            tracing::warn!(%error, "cannot remove {TEMPORARY_FILE_NAME}");
        }
        std::thread::sleep(REPAIR_INTERVAL);
    }
}

/// Reads the log's files. The reader records corrupt segments.
fn scrub_log(node: &Node) {
    let end_lsn = node.view.state.lock().get_scrub_end_lsn();
    let mut reader = LogReader::for_scrub(&node.view);
    let mut next_lsn = Some(Lsn::INVALID);
    while let Some(lsn) = next_lsn.filter(|&lsn| lsn < end_lsn) {
        next_lsn = match reader.read_entries(lsn..end_lsn) {
            Ok(result) => (result.entries.last()).map(|(lsn, entry)| *lsn + entry.len() as u64),
            Err(ReadError::Trimmed { log_start_lsn }) => Some(log_start_lsn),
            Err(ReadError::Segment { .. }) => {
                repair_segments(node);
                let state = node.view.state.lock();
                state.find_segment(lsn).map(|(_, segment_end)| segment_end)
            }
        };
        std::thread::sleep(SCRUB_DELAY);
    }
}

fn repair_segments(node: &Node) {
    let corrupt_segments = node.view.state.lock().corrupt_segments.clone();
    for start_lsn in corrupt_segments {
        match repair_segment(node, start_lsn) {
            Ok(()) => tracing::info!(%start_lsn, "repaired a segment"),
            Err(error) => tracing::warn!(%start_lsn, "cannot repair a segment: {error:#}"),
        }
    }
}

fn repair_segment(node: &Node, start_lsn: Lsn) -> anyhow::Result<()> {
    let mut acceptor = node.acceptor.lock();
    acceptor.get_storage_mut().seal_segment()?;
    let state = node.view.state.lock();
    let (segment, end_lsn) = state.find_segment(start_lsn).context("it was removed")?;
    let (segment, history) = (segment.clone(), state.history.clone());
    let truncation_count = state.truncation_count;
    drop((state, acceptor));

    let path = node.directory.join(TEMPORARY_FILE_NAME);
    download_segment(node, segment.start_lsn..end_lsn, &history, &path)?;

    let mut acceptor = node.acceptor.lock();
    let state = node.view.state.lock();
    let is_unchanged = state.truncation_count == truncation_count && state.start_lsn <= start_lsn;
    drop(state);
    ensure!(is_unchanged, "the log was truncated or trimmed meanwhile");
    Ok(acceptor
        .get_storage_mut()
        .replace_segment(&segment, &path)?)
}

/// A lost oldest segment looks like a trimmed one, except that its WAL is still needed. A
/// corrupt one is replaced too, because the peers can have trimmed its start.
fn repair_log_start(node: &Node) -> anyhow::Result<()> {
    let needed_lsn = node.needed_lsn.lock().take();
    let state = node.view.state.lock();
    let (own_start_lsn, history) = (state.start_lsn, state.history.clone());
    let is_corrupt = state.corrupt_segments.contains(&own_start_lsn);
    let second_segment = state.segments.get(1).filter(|_| is_corrupt);
    let end_lsn = second_segment.map_or(own_start_lsn, |segment| segment.start_lsn);
    let truncation_count = state.truncation_count;
    drop(state);
    let Some(needed_lsn) = needed_lsn.filter(|&lsn| lsn < end_lsn) else {
        return Ok(());
    };
    let excerpt = PeerReader::new(node).fetch_excerpt(Lsn::INVALID, &history);
    let start_lsn = excerpt.map_or(end_lsn, |excerpt| excerpt.start_lsn);
    if start_lsn >= end_lsn || start_lsn > needed_lsn.max(own_start_lsn) {
        return Ok(());
    }
    let path = node.directory.join(TEMPORARY_FILE_NAME);
    download_segment(node, start_lsn..end_lsn, &history, &path)?;

    let mut acceptor = node.acceptor.lock();
    let state = node.view.state.lock();
    let is_unchanged =
        (state.truncation_count, state.start_lsn) == (truncation_count, own_start_lsn);
    drop(state);
    ensure!(is_unchanged, "the log was truncated or trimmed meanwhile");
    for segment in acceptor.get_storage_mut().trim(end_lsn + 1) {
        remove_file_if_present(&segment.path)?;
    }
    (acceptor.get_storage_mut()).prepend_segment(start_lsn, &path)?;
    tracing::info!(%start_lsn, %end_lsn, "repaired a segment at the start of the log");
    Ok(())
}

fn download_segment(
    node: &Node,
    range: Range<Lsn>,
    history: &TermHistory,
    path: &Path,
) -> anyhow::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(SEGMENT_MAGIC)?;
    let mut peers = PeerReader::new(node);
    let mut next_lsn = range.start;
    while next_lsn < range.end {
        let excerpt = peers
            .fetch_excerpt(next_lsn, history)
            .filter(|excerpt| excerpt.start_lsn == next_lsn)
            .with_context(|| format!("no peer has the entry at {next_lsn}"))?;
        let mut frames = Vec::new();
        let entries = excerpt.into_matching_entries(history);
        for (lsn, entry) in entries.take_while(|(lsn, _)| *lsn < range.end) {
            next_lsn = lsn + entry.len() as u64;
            encode_entry(history, lsn, entry, &mut frames);
        }
        file.write_all(&frames)?;
    }
    Ok(file.sync_all()?)
}
