//! What Lakeshared adds to PostgreSQL's WAL: a resource manager and a record-header item.

use std::ffi::CStr;

use lakeshared_types::{BlockNumber, ForkId, TableDescriptor};

use crate::ByteReader;
use crate::error::{Result, ensure, format_error};
use crate::reader::append_relation;
use crate::wal::{CommandIds, parse_fork};

pub const RESOURCE_MANAGER_ID: u8 = 170;
pub const RESOURCE_MANAGER_NAME: &CStr = c"lakeshared";

/// A table descriptor. The main data is the output of [`encode_descriptor`].
pub const INFO_DESCRIPTOR: u8 = 0x00;
/// Block 0 has a full image, which redo applies without changing its page LSN.
pub const INFO_VERBATIM_PAGE: u8 = 0x10;
/// A fork grew. The main data is the output of [`encode_extend`].
pub const INFO_EXTEND: u8 = 0x20;

/// The ID of the record-header item that holds [`CommandIds`].
pub const COMMAND_IDS_BLOCK_ID: u8 = 251;

const DESCRIPTOR_VERSION: u8 = 1;

pub fn encode_descriptor(descriptor: &TableDescriptor) -> Vec<u8> {
    postcard::to_extend(descriptor, vec![DESCRIPTOR_VERSION])
        .expect("serializing a descriptor to memory cannot fail")
}

pub fn decode_descriptor(main_data: &[u8]) -> Result<TableDescriptor> {
    let mut reader = ByteReader::new(main_data);
    let version = reader.read_u8()?;
    ensure!(
        version == DESCRIPTOR_VERSION,
        "unsupported descriptor version {version}"
    );
    postcard::from_bytes(reader.get_remainder())
        .map_err(|error| format_error!("invalid table descriptor: {error}"))
}

/// `block_count` is the size of the fork after the extension.
pub fn encode_extend(fork: ForkId, block_count: BlockNumber) -> Vec<u8> {
    let mut main_data = Vec::with_capacity(20);
    append_relation(&mut main_data, fork.relation);
    main_data.extend((fork.fork as u32).to_le_bytes());
    main_data.extend(block_count.to_le_bytes());
    main_data
}

pub fn decode_extend(main_data: &[u8]) -> Result<(ForkId, BlockNumber)> {
    let mut reader = ByteReader::new(main_data);
    let relation = reader.read_relation()?;
    let fork = parse_fork(reader.read_u32()?)?;
    Ok((relation.with_fork(fork), reader.read_u32()?))
}

/// Returns the record-header item, starting with its block ID.
pub fn encode_command_ids(command_ids: CommandIds) -> [u8; 10] {
    let mut item = [COMMAND_IDS_BLOCK_ID; 10];
    item[1..5].copy_from_slice(&command_ids.new_tuple.to_le_bytes());
    item[5..9].copy_from_slice(&command_ids.old_tuple.to_le_bytes());
    item[9] = u8::from(command_ids.is_old_tuple_combo);
    item
}
