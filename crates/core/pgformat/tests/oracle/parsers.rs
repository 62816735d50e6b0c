//! Runs the parsers on untrusted bytes. The mutation tests and the fuzz targets share this file.

use anyhow::Result;
use lakeshared_pgformat::btree::read_root_block;
use lakeshared_pgformat::numeric::Numeric;
use lakeshared_pgformat::toast::{ChunkAssembler, search_index_page};
use lakeshared_pgformat::tuple::TupleBody;
use lakeshared_pgformat::varlena::{ExternalPointer, Varlena};
use lakeshared_pgformat::wal::{Record, WalDecoder, find_last_record_end};
use lakeshared_pgformat::{BlockChange, redo};
use lakeshared_types::{ColumnLayout, Lsn, PAGE_SIZE, Page, PageId};

pub fn redo_change(page_id: PageId, lsn: Lsn, bytes: &[u8], page: &mut Page) -> Result<()> {
    read_toast_page(page);
    let change = BlockChange::decode(page_id, lsn, bytes)?;
    let row_changes = change.list_row_changes();
    redo(page, &change)?;
    Ok(row_changes.map(drop)?)
}

/// Reads `page` as each kind of page of a TOAST table and its index.
fn read_toast_page(page: &Page) {
    let value_id = page[PAGE_SIZE - 24].into();
    let mut assembler = ChunkAssembler::new(ExternalPointer {
        raw_size: 100,
        external_info: 0,
        value_id,
        toast_relation: 0,
    });
    _ = (
        read_root_block(page),
        search_index_page(page, value_id, &mut Vec::new()),
    );
    _ = (assembler.add_chunk(page, 1), assembler.finish_payload());
}

/// Sets the length and the CRC of the record in `bytes`, and passes it to `consume`.
pub fn decode_record(
    start_lsn: Lsn,
    mut bytes: Vec<u8>,
    consume: impl FnOnce(&Record) -> Result<()>,
) -> Result<()> {
    find_last_record_end(start_lsn, &bytes)?;
    bytes.resize(bytes.len().max(24), 0);
    let length = bytes.len() as u32;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    let crc = crc32c::crc32c_append(crc32c::crc32c(&bytes[24..]), &bytes[..20]);
    bytes[20..24].copy_from_slice(&crc.to_le_bytes());
    bytes.resize(bytes.len().next_multiple_of(8), 0);
    let mut decoder = WalDecoder::new(start_lsn);
    let record = decoder.decode_next(&mut bytes.as_slice())?;
    record.as_ref().map_or(Ok(()), consume)
}

pub fn consume_record(record: &Record) -> Result<()> {
    for change in record.list_block_changes() {
        change?.list_row_changes()?;
    }
    for image in record.list_blocks().filter_map(|block| block.image) {
        image.restore(&mut [0; PAGE_SIZE])?;
    }
    record.decode_event()?;
    Ok(())
}

pub fn read_values(tuple: &[u8], layouts: &[ColumnLayout]) -> Result<()> {
    let mut attributes = Vec::new();
    TupleBody::parse(tuple)?.deform(layouts, &mut attributes)?;
    for (attribute, layout) in attributes.into_iter().zip(layouts) {
        if let Some(attribute) = attribute.filter(|_| layout.length == -1)
            && let Some(payload) = Varlena::parse(attribute)?.get_payload()?
            && let Ok(numeric) = Numeric::parse(&payload)
        {
            numeric.to_scaled_i64(numeric.display_scale);
        }
    }
    Ok(())
}
