//! WAL records, redo and tuples.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result};
use lakeshared_parquet_image::ImageReader;
use lakeshared_pgformat::custom::{FileChange, INFO_FILE, INFO_SLOT, SlotChange, StoredSlot};
use lakeshared_pgformat::page::list_line_pointers;
use lakeshared_pgformat::redo;
use lakeshared_pgformat::wal::{NewRecord, ResourceManager};
use lakeshared_types::{ColumnLayout, Lsn, PAGE_SIZE};

use super::Seeds;
use super::state::get_initial_state;
use crate::fixture::{list_files, visit_records};
use crate::input::{join_input, split_input};
use crate::pgformat_parsers::{consume_record, decode_record, read_values, redo_change};

/// Directly after the header of a WAL page, and above each LSN of the fixture.
const RECORD_LSN: Lsn = Lsn(0x1_0000_2018);

/// Decodes the record's changes and event, and applies it to the system state.
pub fn parse_record(input: &[u8]) -> Result<()> {
    decode_record(RECORD_LSN, input.to_vec(), |record| {
        consume_record(record)?;
        let mut state = get_initial_state().clone();
        let mut record = *record;
        record.previous_lsn = state.describe_position().get_start_lsn();
        Ok(state.apply(&record, &mut Vec::new())?)
    })
}

fn strip_padding(record: &[u8]) -> &[u8] {
    let length = u32::from_le_bytes(*record.first_chunk().expect("a record has a length"));
    &record[..length as usize]
}

/// Returns one record of each type.
pub fn build_record_seeds() -> Seeds {
    let mut seeds = BTreeMap::new();
    visit_records(|record, bytes| {
        let bytes = strip_padding(bytes);
        let record_type = (record.resource_manager as u8, record.info);
        // This skips records with a page header inside, and those that need an earlier record.
        if !seeds.contains_key(&record_type) && parse_record(bytes).is_ok() {
            seeds.insert(record_type, bytes.to_vec());
        }
    })?;
    Ok(seeds
        .into_values()
        .chain(build_custom_record_seeds()?)
        .collect())
}

/// Returns the record types that the fixture lacks.
fn build_custom_record_seeds() -> Seeds {
    let (path, contents) = ("pg_replslot/seed/state", &b"contents"[..]);
    let slot_change = SlotChange {
        name: "seed".to_owned(),
        slot: Some(StoredSlot {
            is_persistent: true,
            is_logical: true,
            retained_lsn: Some(RECORD_LSN),
            files: [(path.to_owned(), contents.to_vec().into())].into(),
        }),
    };
    let records = [
        (INFO_FILE, FileChange::Write { path, contents }.encode()?),
        (INFO_SLOT, slot_change.encode()),
    ];
    let encode_record = |(info, main_data): (u8, Vec<u8>)| {
        let record = NewRecord::new(ResourceManager::Lakeshared, info, &main_data);
        strip_padding(&record.encode(RECORD_LSN, 0).bytes).to_vec()
    };
    Ok(records.map(encode_record).into())
}

/// The input is the page's ID, the LSN, the page, and the encoded change.
pub fn parse_change(input: &[u8]) -> Result<()> {
    let ((page_id, lsn), body) = split_input(input)?;
    let (page, change) = body.split_first_chunk().context("the page is incomplete")?;
    redo_change(page_id, lsn, change, &mut { *page })
}

/// Returns the last change of each kind, among those to pages that the WAL initializes.
pub fn build_change_seeds() -> Seeds {
    let (mut pages, mut seeds) = (HashMap::new(), BTreeMap::new());
    visit_records(|record, _| {
        for change in record.list_block_changes().flatten() {
            let page = pages.entry(change.page).or_insert([0; PAGE_SIZE]);
            let mut seed = join_input(&(change.page, change.lsn), page);
            change.encode(&mut seed);
            if redo(page, &change).is_ok() {
                seeds.insert(change.get_kind() as u8, seed);
            }
        }
    })?;
    Ok(seeds.into_values().collect())
}

pub fn parse_tuple(input: &[u8]) -> Result<()> {
    let (layouts, tuple): (Vec<ColumnLayout>, _) = split_input(input)?;
    read_values(tuple, &layouts)
}

/// Returns the tuples of the first page of each Parquet image.
pub fn build_tuple_seeds() -> Seeds {
    let mut seeds = Vec::new();
    for content in list_files("shards/", ".parquet") {
        let image = ImageReader::open(content.into())?;
        let columns = image.get_metadata().descriptor.columns.iter();
        let layouts: Vec<ColumnLayout> = columns.map(|column| column.layout).collect();
        for page in image.decode_pages()?.iter().take(1) {
            let tuples = list_line_pointers(page).flat_map(|(_, pointer)| pointer.get_item(page));
            let inputs = tuples.map(|tuple| join_input(&layouts, tuple));
            seeds.extend(inputs.filter(|input| parse_tuple(input).is_ok()));
        }
    }
    Ok(seeds)
}
