//! Reads the bases of a batch of stripes.
//!
//! The stripes' chunks of log files take one round of requests, and the outcomes of their
//! transactions usually one more. The addresses of their images are read meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use lakeshared_lake::{LakeError, LogChunk, ReadMode, join_thread};
use lakeshared_types::{BlockNumber, Lsn};
use rayon::prelude::*;

use super::Shard;
use super::files::{LsnPin, ShardFiles};
use super::wal::read_stripe_changes;
use crate::table::{LoadedStripe, OutcomeSweep, StripeLoad, StripeLog, StripeReplay};

const READ_MODE: ReadMode = ReadMode::Download { concurrency: 128 };
/// A chunk of outcomes has up to 64 KiB.
const MAX_OUTCOME_CHUNKS_PER_ROUND: usize = 256;
/// Each round reads this many times further for a transaction that is still open.
const READ_AHEAD_GROWTH_FACTOR: usize = 8;

/// The files from which loads were planned. The pin keeps them, and the outcomes that they lack.
pub struct PinnedFiles {
    pub files: Arc<ShardFiles>,
    _pin: LsnPin,
}

impl super::ShardState {
    pub(super) fn pin_files(&mut self) -> PinnedFiles {
        PinnedFiles {
            files: self.files.clone(),
            _pin: self.load_pins.pin_lsn(self.files.get_covered_lsn()),
        }
    }
}

fn list_chunks<'a>(files: &'a ShardFiles, load: &StripeLoad) -> impl Iterator<Item = LogChunk<'a>> {
    (files.log_files.iter())
        .filter(|file| file.get_entry().end_lsn > load.start_lsn)
        .flat_map(|file| {
            file.list_block_chunks(
                load.stripe,
                0..=BlockNumber::MAX,
                load.start_lsn,
                load.end_lsn,
            )
        })
}

/// Returns the uncompressed size of the changes that `load` reads from log files.
pub fn measure_log(files: &ShardFiles, load: &StripeLoad) -> usize {
    list_chunks(files, load)
        .map(LogChunk::get_uncompressed_size)
        .sum()
}

/// Returns one result for each of `loads`, unless an error concerns all of them.
pub fn read_stripes(
    shard: &Shard,
    pinned: &PinnedFiles,
    loads: &[StripeLoad],
) -> anyhow::Result<Vec<anyhow::Result<LoadedStripe>>> {
    let (store, files) = (&shard.resources.store, &*pinned.files);
    std::thread::scope(|scope| {
        let builder = std::thread::Builder::new().name(format!("scan-images-{}", shard.id));
        let images = builder.spawn_scoped(scope, || shard.resources.images.read_images(loads))?;
        let mut logs = read_logs(shard, files, loads)?;
        read_stripe_changes(shard, files.get_covered_lsn(), loads, &mut logs)?;
        let mut replays = Vec::new();
        store.run_decoding(|| {
            let inputs = loads.par_iter().zip(&logs);
            replays.par_extend(inputs.map(|(load, log)| StripeReplay::decode_log(load, log)));
            Ok(())
        })?;
        let mut sweep =
            OutcomeSweep::new(replays.iter().flatten().flat_map(StripeReplay::list_writes));
        apply_logged_outcomes(shard, files, &mut sweep)?;
        let resolved_lsn = apply_recent_outcomes(shard, files.get_covered_lsn(), &mut sweep);
        let (inputs, mut results) = (replays.into_par_iter().zip(join_thread(images)), Vec::new());
        store.run_decoding(|| {
            results.par_extend(inputs.map(|(replay, image)| {
                Ok(replay?.build_base(store, image?, &sweep, resolved_lsn)?)
            }));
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
    files: &ShardFiles,
    loads: &[StripeLoad],
) -> anyhow::Result<Vec<StripeLog>> {
    let mut chunks = Vec::new();
    for (position, load) in loads.iter().enumerate() {
        chunks.extend(list_chunks(files, load).map(|chunk| (position, chunk)));
    }
    // Names start with the LSN range, so this order is also that of each block's changes.
    chunks.sort_by_key(|(_, chunk)| (&chunk.get_extent().0.name, chunk.get_extent().1.offset));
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
            let summaries =
                (files.log_files.iter()).filter_map(|file| file.get_stripe_summary(load.stripe));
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
    files: &ShardFiles,
    sweep: &mut OutcomeSweep,
) -> Result<(), LakeError> {
    let chunks =
        (files.log_files.iter()).flat_map(|file| file.list_outcome_chunks(Lsn::INVALID, Lsn::MAX));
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
fn apply_recent_outcomes(shard: &Shard, covered_lsn: Lsn, sweep: &mut OutcomeSweep) -> Lsn {
    let state = shard.state.lock();
    let applied_lsn = state.applied_lsn;
    if sweep.needs_outcomes(applied_lsn) {
        let outcomes = state.outcomes.clone();
        drop(state);
        outcomes.apply_range(sweep, covered_lsn, applied_lsn);
    }
    applied_lsn
}
