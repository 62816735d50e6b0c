//! The main data and block data of heap records, shared by redo and row changes.

use lakeshared_types::Xid;

use crate::ByteReader;
use crate::change::ChangeBody;
use crate::error::{Result, ensure};
use crate::page::OffsetNumber;
use crate::wal::record_types::heap;

/// The same bit in insert, multi-insert and delete records, and for the old page of an update.
pub const ALL_VISIBLE_CLEARED: u8 = 1 << 0;
pub const INSERT_ALL_FROZEN_SET: u8 = 1 << 5;
pub const UPDATE_NEW_ALL_VISIBLE_CLEARED: u8 = 1 << 1;
pub const UPDATE_PREFIX_FROM_OLD: u8 = 1 << 5;
pub const UPDATE_SUFFIX_FROM_OLD: u8 = 1 << 6;
pub const DELETE_IS_SPECULATIVE_ABORT: u8 = 1 << 3;
pub const DELETE_IS_PARTITION_MOVE: u8 = 1 << 4;
pub const LOCK_ALL_FROZEN_CLEARED: u8 = 1 << 0;

/// `xl_heap_insert`.
pub struct Insert {
    pub offset: OffsetNumber,
    pub flags: u8,
}

impl Insert {
    pub fn parse(main_data: &[u8]) -> Result<Insert> {
        let mut reader = ByteReader::new(main_data);
        Ok(Insert {
            offset: reader.read_u16()?,
            flags: reader.read_u8()?,
        })
    }
}

/// `xl_heap_delete`, `xl_heap_lock`, `xl_heap_lock_updated` and the start of `xl_heap_update`.
pub struct XmaxChange {
    pub xmax: Xid,
    pub offset: OffsetNumber,
    pub info_bits: u8,
    pub flags: u8,
}

impl XmaxChange {
    pub const SIZE: usize = 8;

    pub fn parse(main_data: &[u8]) -> Result<XmaxChange> {
        let mut reader = ByteReader::new(main_data);
        Ok(XmaxChange {
            xmax: reader.read_xid()?,
            offset: reader.read_u16()?,
            info_bits: reader.read_u8()?,
            flags: reader.read_u8()?,
        })
    }
}

/// `xl_heap_update`.
pub struct Update {
    pub old: XmaxChange,
    pub new_xmax: Xid,
    pub new_offset: OffsetNumber,
}

impl Update {
    pub const SIZE: usize = 14;

    pub fn parse(main_data: &[u8]) -> Result<Update> {
        let mut reader = ByteReader::new(main_data);
        Ok(Update {
            old: XmaxChange::parse(reader.read_bytes(XmaxChange::SIZE)?)?,
            new_xmax: reader.read_xid()?,
            new_offset: reader.read_u16()?,
        })
    }
}

/// `xl_heap_header` and the bytes of the tuple that follow the fixed header.
#[derive(Clone, Copy)]
pub struct LoggedTuple<'a> {
    pub infomask2: u16,
    pub infomask: u16,
    pub data_offset: u8,
    pub bytes: &'a [u8],
}

impl<'a> LoggedTuple<'a> {
    const HEADER_SIZE: usize = 5;

    pub fn parse(bytes: &'a [u8]) -> Result<LoggedTuple<'a>> {
        let mut reader = ByteReader::new(bytes);
        Ok(LoggedTuple {
            infomask2: reader.read_u16()?,
            infomask: reader.read_u16()?,
            data_offset: reader.read_u8()?,
            bytes: reader.get_remainder(),
        })
    }
}

/// Calls `visit` for each tuple of a multi-insert record.
pub fn visit_inserted_tuples<'a>(
    body: &ChangeBody<'a>,
    mut visit: impl FnMut(OffsetNumber, LoggedTuple<'a>) -> Result<()>,
) -> Result<()> {
    let mut main_data = ByteReader::new(body.main_data);
    let (_flags, tuple_count) = (main_data.read_u16()?, main_data.read_u16()?);
    let mut tuples = ByteReader::new(body.block_data);
    for position in 1..=tuple_count {
        let offset = match body.info & heap::INIT_PAGE {
            0 => main_data.read_u16()?,
            _ => position,
        };
        let padding_length = (body.block_data.len() - tuples.get_remainder().len()) % 2;
        tuples.read_bytes(padding_length)?;
        let length = LoggedTuple::HEADER_SIZE + usize::from(tuples.read_u16()?);
        visit(offset, LoggedTuple::parse(tuples.read_bytes(length)?)?)?;
    }
    ensure!(
        tuples.is_empty(),
        "multi-insert record has data after its {tuple_count} tuples"
    );
    Ok(())
}
