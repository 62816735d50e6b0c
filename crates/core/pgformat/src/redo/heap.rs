//! Redo of the heap records that add or modify single tuples.
//!
//! The running writer reloads these pages, so redo follows the code that wrote the record wherever
//! that differs from PostgreSQL's own redo: it keeps command IDs and the combo flag.

use lakeshared_types::{Page, Xid};

use super::items::{assign_item, get_item_mut, initialize_page, read_valid_header, update_header};
use crate::change::heap_records::{
    ALL_VISIBLE_CLEARED, DELETE_IS_PARTITION_MOVE, DELETE_IS_SPECULATIVE_ABORT,
    INSERT_ALL_FROZEN_SET, Insert, LoggedTuple, UPDATE_NEW_ALL_VISIBLE_CLEARED,
    UPDATE_PREFIX_FROM_OLD, UPDATE_SUFFIX_FROM_OLD, Update, XmaxChange, visit_inserted_tuples,
};
use crate::error::{Result, ensure, format_error};
use crate::page::{LinePointerState, OffsetNumber, get_item, get_line_pointer, page_flags};
use crate::tuple::{TUPLE_HEADER_SIZE, TupleBody, TupleHeader, TupleId, infomask, infomask2};
use crate::wal::record_types::heap;
use crate::{BlockChange, ByteReader};

pub fn redo_insert(page: &mut Page, change: &BlockChange) -> Result<()> {
    let insert = Insert::parse(change.body.main_data)?;
    let tuple = LoggedTuple::parse(change.body.block_data)?;
    prepare_insertion(page, change, insert.flags & ALL_VISIBLE_CLEARED != 0);
    add_tuple(page, change, insert.offset, tuple, Xid::INVALID)
}

pub fn redo_multi_insert(page: &mut Page, change: &BlockChange) -> Result<()> {
    let flags = ByteReader::new(change.body.main_data).read_u8()?;
    prepare_insertion(page, change, flags & ALL_VISIBLE_CLEARED != 0);
    visit_inserted_tuples(&change.body, |offset, tuple| {
        add_tuple(page, change, offset, tuple, Xid::INVALID)
    })?;
    if flags & INSERT_ALL_FROZEN_SET != 0 {
        redo_visible(page)?;
    }
    Ok(())
}

pub fn redo_delete(page: &mut Page, change: &BlockChange) -> Result<()> {
    let delete = XmaxChange::parse(change.body.main_data)?;
    let ctid = match delete.flags & DELETE_IS_PARTITION_MOVE {
        0 => get_tuple_id(change, delete.offset),
        _ => TupleId::MOVED_PARTITIONS,
    };
    update_tuple_header(page, delete.offset, |header| {
        if delete.flags & DELETE_IS_SPECULATIVE_ABORT == 0 {
            set_deleter(header, change, &delete);
        } else {
            set_info_bits(header, delete.info_bits);
            header.xmin = Xid::INVALID;
        }
        header.ctid = ctid;
    })?;
    mark_page_after_deletion(page, change, &delete);
    Ok(())
}

pub fn redo_update_old(page: &mut Page, change: &BlockChange, new_block: u32) -> Result<()> {
    let update = Update::parse(change.body.main_data)?;
    update_tuple_header(page, update.old.offset, |header| {
        set_deleter(header, change, &update.old);
        if change.body.info & heap::TYPE_MASK == heap::HOT_UPDATE {
            header.infomask2 |= infomask2::HOT_UPDATED;
        }
        header.ctid = TupleId {
            block: new_block,
            offset: update.new_offset,
        };
    })?;
    mark_page_after_deletion(page, change, &update.old);
    Ok(())
}

pub fn redo_update_new(page: &mut Page, change: &BlockChange) -> Result<()> {
    let update = Update::parse(change.body.main_data)?;
    let flags = update.old.flags;
    let mut reader = ByteReader::new(change.body.block_data);
    let mut read_length = |flag| match flags & flag {
        0 => Ok(0),
        _ => reader.read_u16().map(usize::from),
    };
    let prefix_length = read_length(UPDATE_PREFIX_FROM_OLD)?;
    let suffix_length = read_length(UPDATE_SUFFIX_FROM_OLD)?;
    let mut tuple = LoggedTuple::parse(reader.get_remainder())?;
    let restored_bytes;
    if prefix_length != 0 || suffix_length != 0 {
        let old_data = TupleBody::parse(get_item(page, update.old.offset)?)?.data;
        restored_bytes = restore_shared_data(tuple, old_data, prefix_length, suffix_length)?;
        tuple.bytes = &restored_bytes;
    }
    prepare_insertion(page, change, flags & UPDATE_NEW_ALL_VISIBLE_CLEARED != 0);
    add_tuple(page, change, update.new_offset, tuple, update.new_xmax)
}

/// Returns the bytes of `tuple` with the prefix and the suffix that it shares with `old_data`.
fn restore_shared_data(
    tuple: LoggedTuple,
    old_data: &[u8],
    prefix_length: usize,
    suffix_length: usize,
) -> Result<Vec<u8>> {
    ensure!(
        prefix_length.max(suffix_length) <= old_data.len(),
        "prefix length {prefix_length} or suffix length {suffix_length} exceeds the old tuple"
    );
    let mut reader = ByteReader::new(tuple.bytes);
    let bitmap_length = usize::from(tuple.data_offset).wrapping_sub(TUPLE_HEADER_SIZE);
    let parts = [
        reader.read_bytes(bitmap_length)?,
        &old_data[..prefix_length],
        reader.get_remainder(),
        &old_data[old_data.len() - suffix_length..],
    ];
    Ok(parts.concat())
}

pub fn redo_confirm(page: &mut Page, change: &BlockChange) -> Result<()> {
    let offset = ByteReader::new(change.body.main_data).read_u16()?;
    update_tuple_header(page, offset, |header| {
        header.ctid = get_tuple_id(change, offset);
    })
}

pub fn redo_lock(page: &mut Page, change: &BlockChange) -> Result<()> {
    let lock = XmaxChange::parse(change.body.main_data)?;
    update_tuple_header(page, lock.offset, |header| {
        set_xmax(header, &lock);
        // Otherwise xmax is a multixact that includes an updater, whose link must stay.
        if header.is_xmax_lock_only() {
            header.infomask2 &= !infomask2::HOT_UPDATED;
            header.ctid = get_tuple_id(change, lock.offset);
        }
    })
}

pub fn redo_lock_updated(page: &mut Page, change: &BlockChange) -> Result<()> {
    let lock = XmaxChange::parse(change.body.main_data)?;
    update_tuple_header(page, lock.offset, |header| set_xmax(header, &lock))
}

pub fn redo_inplace(page: &mut Page, change: &BlockChange) -> Result<()> {
    let offset = ByteReader::new(change.body.main_data).read_u16()?;
    let new_data = change.body.block_data;
    let tuple = get_tuple_mut(page, offset)?;
    let data_offset = usize::from(TupleHeader::read(tuple)?.data_offset);
    tuple
        .get_mut(data_offset..)
        .filter(|data| data.len() == new_data.len())
        .ok_or_else(|| format_error!("tuple {offset} does not have {} data bytes", new_data.len()))?
        .copy_from_slice(new_data);
    Ok(())
}

pub fn redo_visible(page: &mut Page) -> Result<()> {
    read_valid_header(page)?;
    update_header(page, |header| header.flags |= page_flags::ALL_VISIBLE);
    Ok(())
}

fn get_tuple_id(change: &BlockChange, offset: OffsetNumber) -> TupleId {
    TupleId {
        block: change.page.block,
        offset,
    }
}

fn prepare_insertion(page: &mut Page, change: &BlockChange, clears_all_visible: bool) {
    if change.body.will_initialize {
        initialize_page(page, 0);
    } else if clears_all_visible {
        update_header(page, |header| header.flags &= !page_flags::ALL_VISIBLE);
    }
}

fn add_tuple(
    page: &mut Page,
    change: &BlockChange,
    offset: OffsetNumber,
    tuple: LoggedTuple,
    xmax: Xid,
) -> Result<()> {
    let header = TupleHeader {
        xmin: change.body.xid,
        xmax,
        command_id: change.body.command_ids.unwrap_or_default().new_tuple,
        ctid: get_tuple_id(change, offset),
        infomask2: tuple.infomask2,
        infomask: tuple.infomask,
        data_offset: tuple.data_offset,
    };
    assign_item(page, offset, &[&header.to_bytes(), tuple.bytes])
}

fn get_tuple_mut(page: &mut Page, offset: OffsetNumber) -> Result<&mut [u8]> {
    let state = get_line_pointer(page, offset)?.get_state();
    ensure!(
        state == LinePointerState::Normal,
        "line pointer {offset} is {state:?}, expected Normal"
    );
    get_item_mut(page, offset)
}

pub fn update_tuple_header(
    page: &mut Page,
    offset: OffsetNumber,
    update: impl FnOnce(&mut TupleHeader),
) -> Result<()> {
    let tuple = get_tuple_mut(page, offset)?;
    let mut header = TupleHeader::read(tuple)?;
    update(&mut header);
    tuple[..TUPLE_HEADER_SIZE].copy_from_slice(&header.to_bytes());
    Ok(())
}

/// Replaces the flags that describe xmax with those of the record's `XLHL_*` bits.
fn set_info_bits(header: &mut TupleHeader, info_bits: u8) {
    let translate = |bit: u8, flag: u16| if info_bits & bit != 0 { flag } else { 0 };
    header.infomask = header.infomask & !(infomask::XMAX_MASK | infomask::MOVED)
        | translate(0x01, infomask::XMAX_IS_MULTI)
        | translate(0x02, infomask::XMAX_LOCK_ONLY)
        | translate(0x04, infomask::XMAX_EXCLUSIVE_LOCK)
        | translate(0x08, infomask::XMAX_KEY_SHARE_LOCK);
    header.infomask2 =
        header.infomask2 & !infomask2::KEYS_UPDATED | translate(0x10, infomask2::KEYS_UPDATED);
}

fn set_xmax(header: &mut TupleHeader, xmax_change: &XmaxChange) {
    set_info_bits(header, xmax_change.info_bits);
    header.xmax = xmax_change.xmax;
}

fn set_deleter(header: &mut TupleHeader, change: &BlockChange, xmax_change: &XmaxChange) {
    set_xmax(header, xmax_change);
    let command_ids = change.body.command_ids.unwrap_or_default();
    header.command_id = command_ids.old_tuple;
    header.infomask &= !infomask::COMBO_COMMAND_ID;
    if command_ids.is_old_tuple_combo {
        header.infomask |= infomask::COMBO_COMMAND_ID;
    }
    header.infomask2 &= !infomask2::HOT_UPDATED;
}

fn mark_page_after_deletion(page: &mut Page, change: &BlockChange, xmax_change: &XmaxChange) {
    update_header(page, |header| {
        if header.prune_xid == Xid::INVALID || change.body.xid.precedes(header.prune_xid) {
            header.prune_xid = change.body.xid;
        }
        if xmax_change.flags & ALL_VISIBLE_CLEARED != 0 {
            header.flags &= !page_flags::ALL_VISIBLE;
        }
    });
}
