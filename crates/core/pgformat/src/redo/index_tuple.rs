//! B-tree index tuples and their posting lists.

use crate::error::{Result, ensure};
use crate::reader::{get_u16, set_u16};
use crate::tuple::TupleId;
use crate::{ByteReader, align_to_maximum};

const HEADER_SIZE: usize = 8;
const INFO_OFFSET: usize = 6;
const SIZE_MASK: u16 = 0x1FFF;
/// In `t_info`: `t_tid` holds something other than a heap tuple ID.
const ALTERNATIVE_TID: u16 = 0x2000;
/// In the offset number of an alternative `t_tid`, whose block number then locates the list.
const IS_POSTING: u16 = 0x2000;
const POSTING_COUNT_MASK: u16 = 0x0FFF;

pub type EncodedTupleId = [u8; TupleId::SIZE];

/// Reads one tuple with its padding.
pub fn read_index_tuple<'a>(reader: &mut ByteReader<'a>) -> Result<&'a [u8]> {
    let size = read_unpadded_tuple(&mut reader.clone())?.len();
    reader.read_bytes(align_to_maximum(size))
}

pub fn read_unpadded_tuple<'a>(reader: &mut ByteReader<'a>) -> Result<&'a [u8]> {
    let header = reader.clone().read_array::<HEADER_SIZE>()?;
    let size = usize::from(get_u16(header, INFO_OFFSET) & SIZE_MASK);
    ensure!(size >= HEADER_SIZE, "index tuple has size {size}");
    reader.read_bytes(size)
}

/// Returns the high key of a half-dead page, which has no attributes.
pub fn create_half_dead_high_key(top_parent: u32) -> [u8; HEADER_SIZE] {
    let mut tuple = [0; HEADER_SIZE];
    let link = TupleId {
        block: top_parent,
        offset: 0,
    };
    tuple[..TupleId::SIZE].copy_from_slice(&link.to_bytes());
    set_u16(
        &mut tuple,
        INFO_OFFSET,
        ALTERNATIVE_TID | HEADER_SIZE as u16,
    );
    tuple
}

/// A tuple of a leaf page, with or without a posting list.
#[derive(Clone, Copy)]
pub struct LeafTuple<'a> {
    /// The header and the attributes.
    key: &'a [u8],
    pub heap_tuple_ids: &'a [EncodedTupleId],
}

impl<'a> LeafTuple<'a> {
    pub fn parse(tuple: &'a [u8]) -> Result<LeafTuple<'a>> {
        let mut header = ByteReader::new(tuple);
        let (encoded_id, info) = (header.read_array()?, header.read_u16()?);
        let id = TupleId::from_bytes(*encoded_id);
        let is_posting = info & ALTERNATIVE_TID != 0 && id.offset & IS_POSTING != 0;
        let key_size = match is_posting {
            true => id.block as usize,
            false => usize::from(info & SIZE_MASK),
        };
        ensure!(
            key_size >= HEADER_SIZE,
            "index tuple has key size {key_size}"
        );
        let mut reader = ByteReader::new(tuple);
        let key = reader.read_bytes(key_size)?;
        let mut heap_tuple_ids = std::slice::from_ref(encoded_id);
        if is_posting {
            let count = usize::from(id.offset & POSTING_COUNT_MASK);
            heap_tuple_ids = reader.read_bytes(count * TupleId::SIZE)?.as_chunks().0;
        }
        Ok(LeafTuple {
            key,
            heap_tuple_ids,
        })
    }

    /// Returns a tuple with the same key that refers to `heap_tuple_ids`.
    pub fn with_heap_tuple_ids(&self, heap_tuple_ids: &[EncodedTupleId]) -> Result<Vec<u8>> {
        let mut tuple = self.key.to_vec();
        let mut info = get_u16(&tuple, INFO_OFFSET) & !(SIZE_MASK | ALTERNATIVE_TID);
        let id = if let [single_id] = heap_tuple_ids {
            *single_id
        } else {
            info |= ALTERNATIVE_TID;
            tuple.extend_from_slice(heap_tuple_ids.as_flattened());
            tuple.resize(align_to_maximum(tuple.len()), 0);
            let list_location = TupleId {
                block: self.key.len() as u32,
                offset: heap_tuple_ids.len() as u16 | IS_POSTING,
            };
            list_location.to_bytes()
        };
        let size = tuple.len();
        ensure!(
            !heap_tuple_ids.is_empty() && size <= usize::from(SIZE_MASK),
            "cannot form an index tuple of {size} bytes with {} heap tuple IDs",
            heap_tuple_ids.len()
        );
        tuple[..TupleId::SIZE].copy_from_slice(&id);
        set_u16(&mut tuple, INFO_OFFSET, info | size as u16);
        Ok(tuple)
    }
}

/// A posting list split: inserts the heap tuple ID of `new_tuple` at `index` in the list of
/// `posting_tuple`. Returns `new_tuple` with the ID that this displaces from the end of the list.
pub fn swap_into_posting_list(
    posting_tuple: &mut [u8],
    new_tuple: &[u8],
    index: u16,
) -> Result<Vec<u8>> {
    let posting = LeafTuple::parse(posting_tuple)?;
    let (list_start, count) = (posting.key.len(), posting.heap_tuple_ids.len());
    let index = usize::from(index);
    ensure!(
        (1..count).contains(&index) && new_tuple.len() >= HEADER_SIZE,
        "cannot insert a tuple of {} bytes at index {index} of {count} heap tuple IDs",
        new_tuple.len()
    );
    let moved_ids = &mut posting_tuple[list_start..][index * TupleId::SIZE..count * TupleId::SIZE];
    moved_ids.rotate_right(TupleId::SIZE);
    let mut new_tuple = new_tuple.to_vec();
    moved_ids[..TupleId::SIZE].swap_with_slice(&mut new_tuple[..TupleId::SIZE]);
    Ok(new_tuple)
}
