//! Lays out WAL records as PostgreSQL does.

use lakeshared_types::{Lsn, Page, PageId, Xid};

use super::framing::{
    FIRST_IS_CONTINUATION, LONG_HEADER, PAGE_MAGIC, RECORD_HEADER_SIZE, TIMELINE, WAL_PAGE_SIZE,
    WAL_SEGMENT_SIZE, get_page_header_size, get_page_remainder, get_record_start,
};
use super::image::APPLY;
use super::record::{
    CRC_OFFSET, CommandIds, HAS_DATA, HAS_IMAGE, LONG_DATA_BLOCK_ID, SHORT_DATA_BLOCK_ID,
    WILL_INIT, compute_crc,
};
use super::record_types::{ResourceManager, xlog};
use crate::custom::encode_command_ids;
use crate::reader::{append_relation, set_u32};

/// A record to encode. Start from [`NewRecord::new`] and set the other fields as needed.
#[derive(Clone, Debug)]
pub struct NewRecord<'a> {
    pub resource_manager: ResourceManager,
    pub info: u8,
    pub xid: Xid,
    /// The start of the previous record.
    pub previous_lsn: Lsn,
    pub command_ids: CommandIds,
    /// In ascending order of `block_id`.
    pub blocks: Vec<NewBlock<'a>>,
    pub main_data: &'a [u8],
}

#[derive(Clone, Copy, Debug)]
pub struct NewBlock<'a> {
    pub block_id: u8,
    pub page: PageId,
    pub will_initialize: bool,
    pub image: Option<&'a Page>,
    /// At most 65,535 bytes.
    pub data: &'a [u8],
}

#[derive(Clone, Debug)]
pub struct EncodedRecord {
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    /// Raw WAL from the given boundary to `end_lsn`, with page headers and padding.
    pub bytes: Vec<u8>,
}

impl<'a> NewRecord<'a> {
    pub fn new(resource_manager: ResourceManager, info: u8, main_data: &'a [u8]) -> NewRecord<'a> {
        NewRecord {
            resource_manager,
            info,
            xid: Xid::INVALID,
            previous_lsn: Lsn::INVALID,
            command_ids: CommandIds::default(),
            blocks: Vec::new(),
            main_data,
        }
    }

    /// Lays the record out after `boundary`. `system_identifier` goes into segment headers.
    pub fn encode(&self, boundary: Lsn, system_identifier: u64) -> EncodedRecord {
        let record = self.encode_contents();
        let mut remainder = record.as_slice();
        let mut bytes = Vec::new();
        while !remainder.is_empty() {
            let position = boundary + bytes.len() as u64;
            if position.0.is_multiple_of(WAL_PAGE_SIZE) {
                let continuation_length = if bytes.is_empty() { 0 } else { remainder.len() };
                bytes.extend(encode_page_header(
                    position,
                    system_identifier,
                    continuation_length as u32,
                ));
                continue;
            }
            let fragment;
            (fragment, remainder) =
                remainder.split_at(get_page_remainder(position).min(remainder.len()));
            bytes.extend_from_slice(fragment);
        }
        let is_switch = (self.resource_manager, self.info) == (ResourceManager::Xlog, xlog::SWITCH);
        let alignment = if is_switch { WAL_SEGMENT_SIZE } else { 8 };
        let end_lsn = Lsn((boundary.0 + bytes.len() as u64).next_multiple_of(alignment));
        bytes.resize(end_lsn.bytes_since(boundary) as usize, 0);
        EncodedRecord {
            start_lsn: get_record_start(boundary),
            end_lsn,
            bytes,
        }
    }

    fn encode_contents(&self) -> Vec<u8> {
        let mut bytes = vec![0; 4];
        bytes.extend(self.xid.0.to_le_bytes());
        bytes.extend(self.previous_lsn.0.to_le_bytes());
        bytes.extend([self.info, self.resource_manager as u8]);
        bytes.resize(RECORD_HEADER_SIZE, 0);
        for block in &self.blocks {
            block.append_header(&mut bytes);
        }
        if self.command_ids != CommandIds::default() {
            bytes.extend(encode_command_ids(self.command_ids));
        }
        match u8::try_from(self.main_data.len()) {
            Ok(0) => {}
            Ok(length) => bytes.extend([SHORT_DATA_BLOCK_ID, length]),
            Err(_) => {
                bytes.push(LONG_DATA_BLOCK_ID);
                bytes.extend((self.main_data.len() as u32).to_le_bytes());
            }
        }
        for block in &self.blocks {
            bytes.extend(block.image.into_iter().flatten());
            bytes.extend(block.data);
        }
        bytes.extend(self.main_data);
        let length = bytes.len() as u32;
        set_u32(&mut bytes, 0, length);
        let crc = compute_crc(&bytes);
        set_u32(&mut bytes, CRC_OFFSET, crc);
        bytes
    }
}

impl NewBlock<'_> {
    fn append_header(&self, bytes: &mut Vec<u8>) {
        let flags = self.page.fork.fork as u8
            | self.image.map_or(0, |_| HAS_IMAGE)
            | if self.data.is_empty() { 0 } else { HAS_DATA }
            | if self.will_initialize { WILL_INIT } else { 0 };
        let data_length = u16::try_from(self.data.len()).expect("block data exceeds 65,535 bytes");
        bytes.extend([self.block_id, flags]);
        bytes.extend(data_length.to_le_bytes());
        if let Some(image) = self.image {
            bytes.extend((image.len() as u16).to_le_bytes());
            bytes.extend([0, 0, APPLY]);
        }
        append_relation(bytes, self.page.fork.relation);
        bytes.extend(self.page.block.to_le_bytes());
    }
}

/// Returns the header of the WAL page that starts at `page_lsn`. `continuation_length` is the
/// number of bytes that remain of a record that started on an earlier page, or 0.
pub fn encode_page_header(
    page_lsn: Lsn,
    system_identifier: u64,
    continuation_length: u32,
) -> Vec<u8> {
    let mut flags = 0;
    if page_lsn.0.is_multiple_of(WAL_SEGMENT_SIZE) {
        flags |= LONG_HEADER;
    }
    if continuation_length != 0 {
        flags |= FIRST_IS_CONTINUATION;
    }
    let mut header = Vec::new();
    header.extend(PAGE_MAGIC.to_le_bytes());
    header.extend(flags.to_le_bytes());
    header.extend(TIMELINE.to_le_bytes());
    header.extend(page_lsn.0.to_le_bytes());
    header.extend(u64::from(continuation_length).to_le_bytes());
    header.extend(system_identifier.to_le_bytes());
    header.extend((WAL_SEGMENT_SIZE as u32).to_le_bytes());
    header.extend((WAL_PAGE_SIZE as u32).to_le_bytes());
    header.truncate(get_page_header_size(page_lsn) as usize);
    header
}
