//! Seeded mutation fuzzing that starts from real records, pages and tuples. A panic fails a test.

use std::collections::HashMap;

use anyhow::Result;
use lakeshared_pgformat::numeric::Numeric;
use lakeshared_pgformat::tuple::TupleBody;
use lakeshared_pgformat::varlena::Varlena;
use lakeshared_pgformat::wal::{Record, WalDecoder, find_last_record_end};
use lakeshared_pgformat::{BlockChange, redo};
use lakeshared_types::{Lsn, PAGE_SIZE};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::RECORDINGS;
use crate::checker::replay::Replay;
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
    let change = BlockChange::decode(change.page, change.lsn, &bytes)?;
    let row_changes = change.list_row_changes();
    redo(&mut page, &change)?;
    Ok(row_changes.map(drop)?)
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
                outcomes.add(decode_mutant(record.start_lsn, mutant));
            }
        }
        Ok(())
    })?;
    outcomes.assert_both_occurred();
    Ok(())
}

fn decode_mutant(start_lsn: Lsn, mut bytes: Vec<u8>) -> Result<()> {
    find_last_record_end(start_lsn, &bytes)?;
    bytes.resize(bytes.len().max(24), 0);
    let length = bytes.len() as u32;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    let crc = crc32c::crc32c_append(crc32c::crc32c(&bytes[24..]), &bytes[..20]);
    bytes[20..24].copy_from_slice(&crc.to_le_bytes());
    bytes.resize(bytes.len().next_multiple_of(8), 0);
    let mut decoder = WalDecoder::new(start_lsn);
    let record = decoder.decode_next(&mut bytes.as_slice())?;
    record.as_ref().map_or(Ok(()), consume_record)
}

fn consume_record(record: &Record) -> Result<()> {
    for change in record.list_block_changes() {
        change?.list_row_changes()?;
    }
    for image in record.list_blocks().filter_map(|block| block.image) {
        image.restore(&mut [0; PAGE_SIZE])?;
    }
    record.decode_event()?;
    Ok(())
}

#[test]
fn value_parsers_survive_mutated_tuples() {
    let mut random = StdRng::seed_from_u64(3);
    let mut outcomes = Outcomes::default();
    for tuple in list_typed_tuples() {
        for _ in 0..MUTATIONS_PER_SAMPLE {
            outcomes.add(read_values(&create_mutant(tuple, &mut random)));
        }
    }
    outcomes.assert_both_occurred();
}

fn read_values(tuple: &[u8]) -> Result<()> {
    let mut attributes = Vec::new();
    TupleBody::parse(tuple)?.deform(&LAYOUTS, &mut attributes)?;
    for (attribute, layout) in attributes.into_iter().zip(LAYOUTS) {
        if let Some(attribute) = attribute.filter(|_| layout.length == -1)
            && let Some(payload) = Varlena::parse(attribute)?.get_payload()?
            && let Ok(numeric) = Numeric::parse(&payload)
        {
            numeric.to_scaled_i64(numeric.display_scale);
        }
    }
    Ok(())
}
