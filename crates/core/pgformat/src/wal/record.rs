//! The layout of one WAL record.

use lakeshared_types::{Fork, Lsn, PAGE_SIZE, PageId, Xid};
use serde::{Deserialize, Serialize};

use super::framing::{Extent, RECORD_HEADER_SIZE};
use super::image::{BlockImage, HAS_HOLE};
use super::record_types::ResourceManager;
use crate::ByteReader;
use crate::custom::COMMAND_IDS_BLOCK_ID;
use crate::error::{Result, ensure, format_error};

const MAX_BLOCK_ID: u8 = 32;
const TOP_LEVEL_XID_BLOCK_ID: u8 = 252;
const ORIGIN_BLOCK_ID: u8 = 253;
pub(super) const LONG_DATA_BLOCK_ID: u8 = 254;
pub(super) const SHORT_DATA_BLOCK_ID: u8 = 255;

const FORK_MASK: u8 = 0x0F;
pub(super) const HAS_IMAGE: u8 = 0x10;
pub(super) const HAS_DATA: u8 = 0x20;
pub(super) const WILL_INIT: u8 = 0x40;
const SAME_RELATION: u8 = 0x80;

pub(super) const CRC_OFFSET: usize = 20;

/// The `t_cid` fields that a heap record writes. A record without the header item has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandIds {
    pub new_tuple: u32,
    pub old_tuple: u32,
    pub is_old_tuple_combo: bool,
}

/// A record whose CRC and layout are valid and whose type is known.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    pub start_lsn: Lsn,
    /// The LSN of the record: the boundary that follows it.
    pub end_lsn: Lsn,
    /// `xl_prev`, the start of the previous record.
    pub previous_lsn: Lsn,
    /// The transaction or subtransaction that wrote the record.
    pub xid: Xid,
    pub resource_manager: ResourceManager,
    /// The resource manager's bits of `xl_info`. The low four bits are cleared.
    pub info: u8,
    /// The parent of `xid`. Only the first record of a subtransaction has it.
    pub top_level_xid: Option<Xid>,
    /// The replication origin, or 0.
    pub origin_id: u16,
    pub command_ids: CommandIds,
    pub main_data: &'a [u8],
    block_headers: &'a [BlockHeader],
    /// The images and data of all blocks.
    block_payload: &'a [u8],
}

/// A page that a record registered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockReference<'a> {
    pub block_id: u8,
    pub page: PageId,
    pub will_initialize: bool,
    pub image: Option<BlockImage<'a>>,
    pub data: &'a [u8],
}

#[derive(Clone, Copy, Debug)]
pub(super) struct BlockHeader {
    block_id: u8,
    flags: u8,
    page: PageId,
    /// Its `bytes` are empty; they lie at `payload_offset`, before the data.
    image: BlockImage<'static>,
    image_length: usize,
    data_length: usize,
    payload_offset: usize,
}

impl<'a> Record<'a> {
    /// Returns a record that registers no block, for one that is not read from raw WAL.
    pub fn without_blocks(
        start_lsn: Lsn,
        end_lsn: Lsn,
        previous_lsn: Lsn,
        xid: Xid,
        resource_manager: ResourceManager,
        info: u8,
        main_data: &'a [u8],
    ) -> Record<'a> {
        Record {
            start_lsn,
            end_lsn,
            previous_lsn,
            xid,
            resource_manager,
            info,
            top_level_xid: None,
            origin_id: 0,
            command_ids: CommandIds::default(),
            main_data,
            block_headers: &[],
            block_payload: &[],
        }
    }

    /// Returns the registered blocks in ascending order of ID. To find the pages that the record
    /// changes, use [`Record::list_block_changes`] instead.
    #[inline]
    pub fn list_blocks(&self) -> impl ExactSizeIterator<Item = BlockReference<'a>> + use<'a> {
        let payload = self.block_payload;
        self.block_headers.iter().map(move |header| {
            let (image_bytes, remainder) =
                payload[header.payload_offset..].split_at(header.image_length);
            BlockReference {
                block_id: header.block_id,
                page: header.page,
                will_initialize: header.flags & WILL_INIT != 0,
                image: (header.flags & HAS_IMAGE != 0).then_some(BlockImage {
                    bytes: image_bytes,
                    ..header.image
                }),
                data: &remainder[..header.data_length],
            }
        })
    }

    /// Returns the page that is registered as `block_id`.
    #[inline]
    pub fn find_page(&self, block_id: u8) -> Option<PageId> {
        let mut headers = self.block_headers.iter();
        Some(headers.find(|header| header.block_id == block_id)?.page)
    }

    #[inline]
    pub(super) fn parse(
        extent: Extent,
        bytes: &'a [u8],
        block_headers: &'a mut Vec<BlockHeader>,
    ) -> Result<Record<'a>> {
        let mut reader = ByteReader::new(bytes);
        let (_length, xid) = (reader.read_u32()?, reader.read_xid()?);
        let previous_lsn = Lsn(reader.read_u64()?);
        let [info, resource_manager_id, _, _] = *reader.read_array()?;
        let (stored_crc, computed_crc) = (reader.read_u32()?, compute_crc(bytes));
        ensure!(
            stored_crc == computed_crc,
            "stored CRC {stored_crc:#010X} differs from computed CRC {computed_crc:#010X}"
        );
        let resource_manager = ResourceManager::from_id(resource_manager_id)
            .filter(|resource_manager| resource_manager.is_known_type(info))
            .ok_or_else(|| {
                format_error!(
                    "unknown record type {info:#04X} of resource manager {resource_manager_id}"
                )
            })?;
        let mut record = Record {
            start_lsn: extent.start,
            end_lsn: extent.end,
            previous_lsn,
            xid,
            resource_manager,
            info: info & 0xF0,
            top_level_xid: None,
            origin_id: 0,
            command_ids: CommandIds::default(),
            main_data: &[],
            block_headers: &[],
            block_payload: &[],
        };
        record.parse_body(reader, block_headers)?;
        Ok(record)
    }

    #[inline]
    fn parse_body(
        &mut self,
        mut reader: ByteReader<'a>,
        block_headers: &'a mut Vec<BlockHeader>,
    ) -> Result<()> {
        block_headers.clear();
        let (mut payload_length, mut main_data_length) = (0, 0);
        while reader.get_remainder().len() > payload_length + main_data_length {
            match reader.read_u8()? {
                block_id @ 0..=MAX_BLOCK_ID => {
                    let previous = block_headers.last();
                    let header = read_block_header(&mut reader, block_id, previous)?;
                    payload_length += header.image_length + header.data_length;
                    block_headers.push(header);
                }
                SHORT_DATA_BLOCK_ID => main_data_length = usize::from(reader.read_u8()?),
                LONG_DATA_BLOCK_ID => main_data_length = reader.read_u32()? as usize,
                ORIGIN_BLOCK_ID => self.origin_id = reader.read_u16()?,
                TOP_LEVEL_XID_BLOCK_ID => self.top_level_xid = Some(reader.read_xid()?),
                COMMAND_IDS_BLOCK_ID => {
                    self.command_ids = CommandIds {
                        new_tuple: reader.read_u32()?,
                        old_tuple: reader.read_u32()?,
                        is_old_tuple_combo: reader.read_u8()? != 0,
                    }
                }
                block_id => return Err(format_error!("unknown block ID {block_id}")),
            }
        }
        self.block_headers = block_headers;
        self.block_payload = reader.read_bytes(payload_length)?;
        self.main_data = reader.read_bytes(main_data_length)?;
        Ok(())
    }
}

/// The CRC covers the body first, and then the header up to the CRC field.
#[inline]
pub(super) fn compute_crc(record: &[u8]) -> u32 {
    let body_crc = crc32c::crc32c(&record[RECORD_HEADER_SIZE..]);
    crc32c::crc32c_append(body_crc, &record[..CRC_OFFSET])
}

#[inline]
fn read_block_header(
    reader: &mut ByteReader,
    block_id: u8,
    previous: Option<&BlockHeader>,
) -> Result<BlockHeader> {
    ensure!(
        previous.is_none_or(|previous| previous.block_id < block_id),
        "block ID {block_id} is out of order"
    );
    let flags = reader.read_u8()?;
    let data_length = usize::from(reader.read_u16()?);
    ensure!(
        (flags & HAS_DATA != 0) == (data_length != 0),
        "block {block_id} has flags {flags:#04X} and data length {data_length}"
    );
    let mut image = BlockImage {
        flags: 0,
        hole_offset: 0,
        hole_length: 0,
        bytes: &[],
    };
    let mut image_length = 0;
    if flags & HAS_IMAGE != 0 {
        image_length = reader.read_u16()?;
        image.hole_offset = reader.read_u16()?;
        image.flags = reader.read_u8()?;
        if image.get_compression_method().is_none() {
            image.hole_length = (PAGE_SIZE as u16).saturating_sub(image_length);
        } else if image.flags & HAS_HOLE != 0 {
            image.hole_length = reader.read_u16()?;
        }
    }
    let relation = match previous {
        _ if flags & SAME_RELATION == 0 => reader.read_relation()?,
        Some(previous) => previous.page.fork.relation,
        None => return Err(format_error!("first block {block_id} has no relation")),
    };
    let fork = parse_fork(u32::from(flags & FORK_MASK))?;
    Ok(BlockHeader {
        block_id,
        flags,
        page: relation.with_fork(fork).with_block(reader.read_u32()?),
        image,
        image_length: usize::from(image_length),
        data_length,
        payload_offset: previous.map_or(0, |previous| {
            previous.payload_offset + previous.image_length + previous.data_length
        }),
    })
}

#[inline]
pub(crate) fn parse_fork(fork_number: u32) -> Result<Fork> {
    Fork::from_number(fork_number).ok_or_else(|| format_error!("unknown fork number {fork_number}"))
}
