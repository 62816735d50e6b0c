//! Reads the bases of a batch of stripes.
//!
//! The stripes' chunks of log files take one round of requests, and the outcomes of their
//! transactions usually one more. The addresses of their images are read meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use lakeshared_lake::{LakeError, LogChunk, LogFile, join_thread};
use lakeshared_types::{BlockNumber, Lsn};
use rayon::prelude::*;

use super::Shard;
use super::files::LsnPin;
use super::log_indexes::READ_MODE;
use super::wal::{list_outcomes, read_stripe_changes, replay_records};
use crate::table::{
    LoadedStripe, OutcomeSweep, StripeDirectory, StripeLoad, StripeLog, StripeReplay,
    get_pending_xids, has_row_changes,
};

/// A chunk of outcomes has up to 64 KiB.
const MAX_OUTCOME_CHUNKS_PER_ROUND: usize = 256;
/// Each round reads this many times further for a transaction that is still open.
const READ_AHEAD_GROWTH_FACTOR: usize = 8;

/// The files from which loads were planned. The pin keeps them, and the outcomes that they lack.
pub struct PinnedFiles {
    pub directory: Arc<StripeDirectory>,
    /// An archive is read only at LSNs that it covers, so no later outcome matters.
    pub is_archive: bool,
    _pin: LsnPin,
}

impl super::ShardState {
    pub(super) fn pin_files(&mut self) -> PinnedFiles {
        PinnedFiles {
            directory: self.directory.clone(),
            is_archive: false,
            _pin: self.load_pins.pin_lsn(self.directory.manifest.covered_lsn),
        }
    }
}

/// Returns about the uncompressed size of the changes that `load` reads from log files.
pub fn measure_log(directory: &StripeDirectory, load: &StripeLoad) -> usize {
    (directory.manifest.log_files.iter())
        .filter(|entry| {
            entry.start_lsn < load.end_lsn && has_row_changes(entry, load.stripe, load.start_lsn)
        })
        .filter_map(|entry| Some(entry.summary.find_activity(load.stripe)?.byte_count as usize))
        .sum()
}

/// Opens the log files from the first one with a change or an outcome that one of `loads` needs.
fn open_log_files(
    shard: &Shard,
    directory: &StripeDirectory,
    loads: &[StripeLoad],
) -> Result<Vec<Arc<LogFile>>, LakeError> {
    let entries = &directory.manifest.log_files;
    let first_index = entries.iter().position(|entry| {
        loads.iter().any(
            |load| match load.get_included_image().and_then(get_pending_xids) {
                None | Some([]) => has_row_changes(entry, load.stripe, load.start_lsn),
                Some(_) => entry.end_lsn > load.start_lsn,
            },
        )
    });
    (shard.resources.log_indexes)
        .open_files(shard.id, &entries[first_index.unwrap_or(entries.len())..])
}

/// Returns one result for each of `loads`, unless an error concerns all of them.
pub fn read_stripes(
    shard: &Shard,
    pinned: &PinnedFiles,
    loads: &[StripeLoad],
) -> anyhow::Result<Vec<anyhow::Result<LoadedStripe>>> {
    let (store, covered_lsn) = (
        &shard.resources.store,
        pinned.directory.manifest.covered_lsn,
    );
    std::thread::scope(|scope| {
        let builder = std::thread::Builder::new().name(format!("scan-images-{}", shard.id));
        let images = builder.spawn_scoped(scope, || shard.resources.images.read_images(loads))?;
        let files = &open_log_files(shard, &pinned.directory, loads)?;
        let mut logs = read_logs(shard, files, loads)?;
        read_stripe_changes(shard, covered_lsn, loads, &mut logs)?;
        let mut replays = Vec::new();
        store.run_decoding(|| {
            let inputs = loads.par_iter().zip(&logs);
            replays.par_extend(inputs.map(|(load, log)| StripeReplay::decode_log(load, log)));
            Ok(())
        })?;
        let mut sweep =
            OutcomeSweep::new(replays.iter().flatten().flat_map(StripeReplay::list_writes));
        apply_logged_outcomes(shard, files, &mut sweep)?;
        let resolved_lsn = match pinned.is_archive {
            true => shard.state.lock().applied_lsn,
            false => apply_recent_outcomes(shard, covered_lsn, &mut sweep)?,
        };
        let mut commit_lsns = sweep.into_commit_lsns();
        (replays.iter_mut().flatten()).for_each(|replay| replay.resolve_writes(&mut commit_lsns));
        let (inputs, mut results) = (replays.into_par_iter().zip(join_thread(images)), Vec::new());
        store.run_decoding(|| {
            results.par_extend(
                inputs
                    .map(|(replay, image)| Ok(replay?.build_base(store, image?, resolved_lsn)?)),
            );
            Ok(())
        })?;
        Ok(results)
    })
}

fn fetch_chunks(shard: &Shard, chunks: &[LogChunk<'_>]) -> Result<Vec<Bytes>, LakeError> {
    let extents = Vec::from_iter(chunks.iter().map(|chunk| chunk.get_extent()));
    shard.resources.cache.fetch_extents(&extents, READ_MODE)
}

fn read_logs(
    shard: &Shard,
    files: &[Arc<LogFile>],
    loads: &[StripeLoad],
) -> anyhow::Result<Vec<StripeLog>> {
    let (mut chunks, mut positions) = (Vec::new(), Vec::from_iter(0..loads.len()));
    // Neighbors in a file then share a request.
    positions.sort_by_key(|&position| loads[position].stripe);
    for file in files {
        for &position in &positions {
            let StripeLoad {
                stripe,
                start_lsn,
                end_lsn,
                ..
            } = loads[position];
            if has_row_changes(file.get_entry(), stripe, start_lsn) {
                let list = file.list_block_chunks(stripe, 0..=BlockNumber::MAX, start_lsn, end_lsn);
                chunks.extend(list.map(|chunk| (position, chunk)));
            }
        }
    }
    let contents = fetch_chunks(
        shard,
        &Vec::from_iter(chunks.iter().map(|(_, chunk)| *chunk)),
    )?;
    let mut inputs = vec![Vec::new(); loads.len()];
    for ((position, chunk), content) in chunks.into_iter().zip(contents) {
        inputs[position].push((chunk, content));
    }
    let decode_log =
        |(load, chunks): (&StripeLoad, Vec<(LogChunk<'_>, Bytes)>)| {
            let (mut log, blocks) = (StripeLog::default(), 0..=BlockNumber::MAX);
            for (chunk, content) in chunks {
                (log.changes).extend(chunk.decode_changes(
                    &content,
                    &blocks,
                    load.start_lsn,
                    load.end_lsn,
                )?);
            }
            let summaries = (files.iter()).filter_map(|file| file.get_stripe_summary(load.stripe));
            log.truncations
                .extend((summaries.flat_map(|summary| &summary.truncations)).filter(
                    |truncation| load.start_lsn < truncation.lsn && truncation.lsn <= load.end_lsn,
                ));
            Ok::<_, LakeError>(log)
        };
    let mut logs = Vec::new();
    shard.resources.store.run_decoding(|| {
        logs = (loads.par_iter().zip(inputs).map(decode_log)).collect::<Result<_, _>>()?;
        Ok(())
    })?;
    Ok(logs)
}

/// Reads only the chunks in whose range a write of `sweep` is open.
fn apply_logged_outcomes(
    shard: &Shard,
    files: &[Arc<LogFile>],
    sweep: &mut OutcomeSweep,
) -> Result<(), LakeError> {
    let chunks = (files.iter()).flat_map(|file| file.list_outcome_chunks(Lsn::INVALID, Lsn::MAX));
    let chunks = Vec::from_iter(chunks);
    let get_last_lsn = |index: usize| *chunks[index].get_lsn_range().end();
    let (mut contents, mut read_ahead_count) = (BTreeMap::new(), 1);
    for index in 0..chunks.len() {
        let mut content = contents.remove(&index);
        if !sweep.needs_outcomes(get_last_lsn(index)) {
            continue;
        }
        if content.is_none() {
            if sweep.has_open_write() {
                read_ahead_count = chunks
                    .len()
                    .min(read_ahead_count * READ_AHEAD_GROWTH_FACTOR);
            }
            // Most transactions end in the chunk of their write, or in the next one.
            let is_expected = |&other: &usize| {
                other <= index + read_ahead_count
                    || sweep.has_write_between(get_last_lsn(other - 2), get_last_lsn(other))
            };
            let indexes = (index..chunks.len()).filter(is_expected);
            let indexes = Vec::from_iter(indexes.take(MAX_OUTCOME_CHUNKS_PER_ROUND));
            let round = Vec::from_iter(indexes.iter().map(|&index| chunks[index]));
            contents.extend(indexes.into_iter().zip(fetch_chunks(shard, &round)?));
            content = contents.remove(&index);
        }
        for (lsn, outcome) in chunks[index].decode_outcomes(&content.expect("it was fetched"))? {
            sweep.apply_logged_outcome(lsn, &outcome);
        }
    }
    Ok(())
}

/// Returns the LSN through which `sweep` then has all outcomes.
fn apply_recent_outcomes(
    shard: &Shard,
    covered_lsn: Lsn,
    sweep: &mut OutcomeSweep,
) -> anyhow::Result<Lsn> {
    let state = shard.state.lock();
    let applied_lsn = state.applied_lsn;
    if !sweep.needs_outcomes(applied_lsn) {
        return Ok(applied_lsn);
    }
    let outcomes = state.outcomes.clone();
    drop(state);
    let start_lsn = outcomes.get_start_lsn().max(covered_lsn);
    if covered_lsn < start_lsn && sweep.needs_outcomes(start_lsn) {
        replay_records(shard, covered_lsn, start_lsn, |record| {
            if let Some(event) = record.decode_event()? {
                list_outcomes(&event, record.end_lsn)
                    .for_each(|outcome| sweep.apply_outcome(outcome));
            }
            Ok(())
        })?;
    }
    outcomes.apply_range(sweep, start_lsn, applied_lsn);
    Ok(applied_lsn)
}
