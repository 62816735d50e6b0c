//! What Lakeshared adds to PostgreSQL's WAL: a resource manager and a record-header item.

use std::collections::BTreeMap;
use std::ffi::CStr;

use lakeshared_types::{BlockNumber, Datum, ForkId, Lsn, PAGE_SIZE, TableDescriptor};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::ByteReader;
use crate::error::{Result, ensure, format_error};
use crate::reader::append_relation;
use crate::varlena::EMPTY_EXTERNAL_POINTER;
use crate::wal::{CommandIds, parse_fork};

pub const RESOURCE_MANAGER_ID: u8 = 170;
pub const RESOURCE_MANAGER_NAME: &CStr = c"lakeshared";

/// A table descriptor. The main data is the output of [`encode_descriptor`].
pub const INFO_DESCRIPTOR: u8 = 0x00;
/// Block 0 has a full image, which redo applies without changing its page LSN.
pub const INFO_VERBATIM_PAGE: u8 = 0x10;
/// A fork grew. The main data is the output of [`encode_extend`].
pub const INFO_EXTEND: u8 = 0x20;
/// The main data is a [`FileChange`].
pub const INFO_FILE: u8 = 0x30;
/// The main data is a [`SlotChange`].
pub const INFO_SLOT: u8 = 0x40;
/// Like [`INFO_DESCRIPTOR`], for a table that has no page and whose creation has not committed.
pub const INFO_INITIAL_DESCRIPTOR: u8 = 0x50;
/// Like [`INFO_DESCRIPTOR`], from a transaction that has altered the table and can still abort.
pub const INFO_UNCOMMITTED_DESCRIPTOR: u8 = 0x60;
/// Like [`INFO_UNCOMMITTED_DESCRIPTOR`], and takes effect when the record's transaction commits.
pub const INFO_PENDING_DESCRIPTOR: u8 = 0x70;

/// The ID of the record-header item that holds [`CommandIds`].
pub const COMMAND_IDS_BLOCK_ID: u8 = 251;

/// The size limit of a stored file.
pub const MAX_FILE_BYTES: usize = 64 << 20;
const MAX_PATH_BYTES: usize = 200;

/// The first byte of main data that has a postcard body.
const BODY_VERSION: u8 = 1;

fn encode_body(body: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(body, vec![BODY_VERSION]).expect("serializing to memory cannot fail")
}

fn decode_body<'a, T: Deserialize<'a>>(description: &str, main_data: &'a [u8]) -> Result<T> {
    let mut reader = ByteReader::new(main_data);
    let version = reader.read_u8()?;
    ensure!(
        version == BODY_VERSION,
        "unsupported {description} version {version}"
    );
    postcard::from_bytes(reader.get_remainder())
        .map_err(|error| format_error!("invalid {description}: {error}"))
}

pub fn encode_descriptor(descriptor: &TableDescriptor) -> Vec<u8> {
    encode_body(descriptor)
}

pub fn decode_descriptor(main_data: &[u8]) -> Result<TableDescriptor> {
    decode_body("table descriptor", main_data).map(limit_missing_values)
}

/// Replaces the missing values beyond the size of one page by a TOAST pointer to no value.
///
/// Every manifest has every descriptor, and an image repeats the missing values in each row. A scan
/// takes them from its query's descriptor, which has no limit.
pub fn limit_missing_values(mut descriptor: TableDescriptor) -> TableDescriptor {
    let mut free_bytes = PAGE_SIZE;
    for column in &mut descriptor.columns {
        if let Datum::Bytes(value) = &mut column.missing_value
            && column.layout.length == -1
            && value.len() > EMPTY_EXTERNAL_POINTER.len()
        {
            match free_bytes.checked_sub(value.len()) {
                Some(remaining_bytes) => free_bytes = remaining_bytes,
                None => *value = EMPTY_EXTERNAL_POINTER.to_vec(),
            }
        }
    }
    descriptor
}

/// A change to the files that each writer's data directory starts with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileChange<'a> {
    Write {
        path: &'a str,
        #[serde(with = "serde_bytes")]
        contents: &'a [u8],
    },
    /// Removes a file, or all files in a directory.
    Remove { path: &'a str },
}

impl<'a> FileChange<'a> {
    pub fn encode(self) -> Result<Vec<u8>> {
        Ok(encode_body(&self.validate()?))
    }

    pub fn decode(main_data: &'a [u8]) -> Result<FileChange<'a>> {
        decode_body::<FileChange>("file change", main_data)?.validate()
    }

    pub fn get_path(self) -> &'a str {
        let (FileChange::Write { path, .. } | FileChange::Remove { path }) = self;
        path
    }

    fn validate(self) -> Result<FileChange<'a>> {
        validate_file_path(self.get_path())?;
        if let FileChange::Write { path, contents } = self {
            ensure!(
                contents.len() <= MAX_FILE_BYTES,
                "{path} has {} bytes, but a stored file can have at most {MAX_FILE_BYTES}",
                contents.len()
            );
        }
        Ok(self)
    }
}

/// A replication slot was saved, or was dropped if `slot` is `None`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotChange {
    pub name: String,
    pub slot: Option<StoredSlot>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredSlot {
    /// False for a temporary slot, and until a logical slot's creation has finished.
    pub is_persistent: bool,
    pub is_logical: bool,
    /// The start of the WAL that the slot needs.
    pub retained_lsn: Option<Lsn>,
    /// The contents of the files from which PostgreSQL restores the slot, by path.
    pub files: BTreeMap<String, ByteBuf>,
}

impl SlotChange {
    pub fn encode(&self) -> Vec<u8> {
        encode_body(self)
    }

    pub fn decode(main_data: &[u8]) -> Result<SlotChange> {
        let change: SlotChange = decode_body("slot change", main_data)?;
        let mut paths = change.slot.iter().flat_map(|slot| slot.files.keys());
        paths.try_for_each(|path| validate_file_path(path))?;
        Ok(change)
    }
}

/// Accepts only paths that stay inside the data directory and can be part of an object name.
pub fn validate_file_path(path: &str) -> Result<()> {
    let is_valid_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte);
    let is_valid_name =
        |name: &str| !matches!(name, "" | "." | "..") && name.bytes().all(is_valid_byte);
    ensure!(
        path.len() <= MAX_PATH_BYTES && path.split('/').all(is_valid_name),
        "{path:?} is not a valid path for a stored file"
    );
    Ok(())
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
