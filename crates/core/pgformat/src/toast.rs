//! The pages of a TOAST table and of its B-tree on `(chunk_id, chunk_seq)`.

use std::borrow::Cow;

use lakeshared_types::{BlockNumber, Oid, Page};

use crate::ByteReader;
use crate::btree::BtreePage;
use crate::error::{Result, ensure};
use crate::page::{LinePointerState, get_item, get_line_pointer};
use crate::tuple::TupleId;
use crate::varlena::{ExternalPointer, SIZE_MASK, Varlena, parse_compressed};

/// The size of `IndexTupleData`.
const KEY_POSITION: usize = 8;
/// The position of `t_hoff` in a heap tuple.
const DATA_OFFSET_POSITION: usize = 22;

/// Appends the addresses that an index page has for `value_id`, in the order of the chunks. Returns
/// the block at which the search continues.
pub fn search_index_page(
    page: &Page,
    value_id: Oid,
    addresses: &mut Vec<TupleId>,
) -> Result<Option<BlockNumber>> {
    let index_page = BtreePage::parse(page)?;
    let mut next_block = index_page.get_right_sibling();
    for (index, offset) in index_page.list_data_offsets().enumerate() {
        let mut reader = ByteReader::new(get_item(page, offset)?);
        reader.read_bytes(KEY_POSITION)?;
        if !index_page.is_leaf() {
            // The first downlink has no key.
            if index > 0 && reader.read_u32()? >= value_id {
                break;
            }
            next_block = Some(index_page.get_child_block(offset)?);
            continue;
        }
        let chunk_id = reader.read_u32()?;
        if chunk_id > value_id {
            return Ok(None);
        } else if chunk_id == value_id {
            let ids = index_page.list_heap_tuple_ids(offset)?;
            ensure!(ids.len() == 1, "the TOAST value ID {value_id} was reused");
            addresses.extend(ids);
        }
    }
    Ok(next_block)
}

/// Joins the chunks of one value.
pub struct ChunkAssembler {
    pointer: ExternalPointer,
    chunk_count: u32,
    bytes: Vec<u8>,
}

impl ChunkAssembler {
    pub fn new(pointer: ExternalPointer) -> ChunkAssembler {
        ChunkAssembler {
            pointer,
            chunk_count: 0,
            bytes: Vec::new(),
        }
    }

    /// Ignores a pruned tuple, which belonged to an earlier value with the same ID.
    pub fn add_chunk(&mut self, page: &Page, offset: u16) -> Result<()> {
        if get_line_pointer(page, offset)?.get_state() != LinePointerState::Normal {
            return Ok(());
        }
        let tuple = get_item(page, offset)?;
        let data = tuple
            .get(DATA_OFFSET_POSITION)
            .and_then(|&start| tuple.get(usize::from(start)..));
        let mut reader = ByteReader::new(data.unwrap_or_default());
        let (key, expected_key) = (
            (reader.read_u32()?, reader.read_u32()?),
            (self.pointer.value_id, self.chunk_count),
        );
        ensure!(
            key == expected_key,
            "expected the TOAST chunk {expected_key:?}, found {key:?}"
        );
        let payload = Varlena::parse(reader.get_remainder())?.get_payload()?;
        self.bytes.extend_from_slice(&payload.unwrap_or_default());
        self.chunk_count += 1;
        Ok(())
    }

    /// Returns the decompressed payload.
    pub fn finish_payload(self) -> Result<Vec<u8>> {
        let ExternalPointer {
            raw_size,
            external_info,
            value_id,
            ..
        } = self.pointer;
        let (size, expected_size) = (self.bytes.len(), (external_info & SIZE_MASK) as usize);
        ensure!(
            size == expected_size,
            "the TOAST value {value_id} has {size} of {expected_size} bytes"
        );
        if size + 4 >= raw_size as usize {
            return Ok(self.bytes);
        }
        Ok(parse_compressed(&self.bytes)?
            .get_payload()?
            .map(Cow::into_owned)
            .unwrap_or_default())
    }
}
