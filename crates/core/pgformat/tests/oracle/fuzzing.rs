//! Seeded mutation fuzzing that starts from real records, pages and tuples. A panic fails a test.

use std::collections::HashMap;

use anyhow::Result;
use lakeshared_pgformat::BlockChange;
use lakeshared_types::PAGE_SIZE;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::RECORDINGS;
use crate::checker::replay::Replay;
use crate::parsers::{consume_record, decode_record, read_values, redo_change};
use crate::values::{LAYOUTS, list_typed_tuples};

const SAMPLES_PER_TYPE: usize = 20;
const MUTATIONS_PER_SAMPLE: usize = 200;

/// Changes a few bytes, mostly near either end, where the headers and the special space are.
fn mutate(bytes: &mut [u8], random: &mut StdRng) {
    for _ in 0..random.random_range(1..4).min(bytes.len()) {
        let window = [24, 64, bytes.len()][random.random_range(0..3)].min(bytes.len());
        let mut index = random.random_range(0..window);
        if random.random_ratio(1, 4) {
            index = bytes.len() - 1 - index;
        }
        let old = bytes[index];
        let choices = [
            0,
            0xFF,
            old.wrapping_add(1),
            old.wrapping_sub(1),
            random.random(),
        ];
        bytes[index] = choices[random.random_range(0..choices.len())];
    }
}

fn create_mutant(original: &[u8], random: &mut StdRng) -> Vec<u8> {
    let mut bytes = original.to_vec();
    if random.random_ratio(1, 8) {
        bytes.truncate(random.random_range(0..=bytes.len()));
    }
    mutate(&mut bytes, random);
    bytes
}

/// Counts both outcomes, to show that the mutants are neither all valid nor all rejected at once.
#[derive(Debug, Default)]
struct Outcomes {
    accepted_count: usize,
    rejected_count: usize,
}

impl Outcomes {
    fn add(&mut self, result: Result<()>) {
        self.accepted_count += usize::from(result.is_ok());
        self.rejected_count += usize::from(result.is_err());
    }

    fn assert_both_occurred(&self) {
        assert!(
            self.accepted_count > 100 && self.rejected_count > 100,
            "{self:?}"
        );
    }
}

/// Returns whether `key` has occurred at most `SAMPLES_PER_TYPE` times.
fn is_sampled<K: Eq + std::hash::Hash>(counts: &mut HashMap<K, usize>, key: K) -> bool {
    let count = counts.entry(key).or_default();
    *count += 1;
    *count <= SAMPLES_PER_TYPE
}

#[test]
fn redo_survives_mutated_changes_and_pages() -> Result<()> {
    let mut random = StdRng::seed_from_u64(1);
    let mut outcomes = Outcomes::default();
    for recording in &RECORDINGS {
        let mut replay = Replay::new(&recording.initial_files);
        let mut counts = HashMap::new();
        recording.visit_records(|record| {
            for change in record.list_block_changes() {
                let change = change?;
                if !is_sampled(&mut counts, (change.get_kind(), record.info)) {
                    continue;
                }
                let page = replay
                    .pages
                    .get(&change.page)
                    .map_or([0; PAGE_SIZE], |page| **page);
                for _ in 0..MUTATIONS_PER_SAMPLE {
                    outcomes.add(redo_mutant(&change, page, &mut random));
                }
            }
            replay.apply_record(record)
        })?;
    }
    outcomes.assert_both_occurred();
    Ok(())
}

fn redo_mutant(change: &BlockChange, mut page: [u8; PAGE_SIZE], random: &mut StdRng) -> Result<()> {
    let mut bytes = Vec::new();
    change.encode(&mut bytes);
    if random.random() {
        bytes = create_mutant(&bytes, random);
    } else {
        mutate(&mut page, random);
    }
    redo_change(change.page, change.lsn, &bytes, &mut page)
}

#[test]
fn decoder_survives_mutated_records_with_valid_crcs() -> Result<()> {
    let mut random = StdRng::seed_from_u64(2);
    let recording = &*RECORDINGS[0];
    let (mut outcomes, mut counts) = (Outcomes::default(), HashMap::new());
    recording.visit_records(|record| {
        let is_within_page = record.start_lsn.0 / 8192 == record.end_lsn.0 / 8192;
        if is_within_page && is_sampled(&mut counts, (record.resource_manager, record.info)) {
            let bytes =
                &recording.wal[record.start_lsn.bytes_since(recording.start_lsn) as usize..];
            let length = u32::from_le_bytes(bytes[..4].try_into()?) as usize;
            for _ in 0..MUTATIONS_PER_SAMPLE {
                let mutant = create_mutant(&bytes[..length], &mut random);
                outcomes.add(decode_record(record.start_lsn, mutant, consume_record));
            }
        }
        Ok(())
    })?;
    outcomes.assert_both_occurred();
    Ok(())
}

#[test]
fn value_parsers_survive_mutated_tuples() {
    let mut random = StdRng::seed_from_u64(3);
    let mut outcomes = Outcomes::default();
    for tuple in list_typed_tuples() {
        for _ in 0..MUTATIONS_PER_SAMPLE {
            outcomes.add(read_values(&create_mutant(tuple, &mut random), &LAYOUTS));
        }
    }
    outcomes.assert_both_occurred();
}
