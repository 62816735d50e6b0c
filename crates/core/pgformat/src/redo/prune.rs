//! Redo of heap pruning and freezing.

use lakeshared_types::{Page, Xid};

use super::heap::update_tuple_header;
use super::items::{compact_items, read_valid_header, truncate_line_pointers, update_header};
use crate::error::Result;
use crate::page::{
    LinePointer, LinePointerState, list_line_pointers, page_flags, set_line_pointer,
};
use crate::{BlockChange, ByteReader};

const CLEANUP_LOCK: u8 = 1 << 2;
const HAS_FREEZE_PLANS: u8 = 1 << 4;
const HAS_REDIRECTIONS: u8 = 1 << 5;
const HAS_DEAD_ITEMS: u8 = 1 << 6;
const HAS_UNUSED_ITEMS: u8 = 1 << 7;

const FREEZE_PLAN_SIZE: usize = 12;
const FREEZE_XVAC: u8 = 0x02;
const INVALIDATE_XVAC: u8 = 0x04;

/// The block data holds the freeze plans, three lists of line pointers, and the frozen offsets.
pub fn redo_prune(page: &mut Page, change: &BlockChange) -> Result<()> {
    read_valid_header(page)?;
    let [_reason, flags] = *ByteReader::new(change.body.main_data).read_array()?;
    let mut reader = ByteReader::new(change.body.block_data);
    let mut freeze_plans: &[u8] = &[];
    if flags & HAS_FREEZE_PLANS != 0 {
        let (plan_count, _padding) = (reader.read_u16()?, reader.read_u16()?);
        freeze_plans = reader.read_bytes(usize::from(plan_count) * FREEZE_PLAN_SIZE)?;
    }
    for (flag, state) in [
        (HAS_REDIRECTIONS, LinePointerState::Redirect),
        (HAS_DEAD_ITEMS, LinePointerState::Dead),
        (HAS_UNUSED_ITEMS, LinePointerState::Unused),
    ] {
        if flags & flag != 0 {
            set_line_pointer_states(page, &mut reader, state)?;
        }
    }
    if flags & (HAS_REDIRECTIONS | HAS_DEAD_ITEMS | HAS_UNUSED_ITEMS) != 0 {
        reclaim_space(page, flags & CLEANUP_LOCK != 0)?;
    }
    for plan in freeze_plans.chunks(FREEZE_PLAN_SIZE) {
        freeze_tuples(page, ByteReader::new(plan), &mut reader)?;
    }
    Ok(())
}

fn set_line_pointer_states(
    page: &mut Page,
    reader: &mut ByteReader,
    state: LinePointerState,
) -> Result<()> {
    for _ in 0..reader.read_u16()? {
        let offset = reader.read_u16()?;
        let target = match state {
            LinePointerState::Redirect => reader.read_u16()?,
            _ => 0,
        };
        set_line_pointer(page, offset, LinePointer::new(state, target.into(), 0))?;
    }
    Ok(())
}

/// `PageRepairFragmentation` if the writer could move tuples, else `PageTruncateLinePointerArray`,
/// which retains at least one line pointer.
fn reclaim_space(page: &mut Page, can_move_tuples: bool) -> Result<()> {
    let (mut retained_count, mut used_count) = (0, 0);
    for (offset, line_pointer) in list_line_pointers(page) {
        let is_used = line_pointer.get_state() != LinePointerState::Unused;
        used_count += u16::from(is_used);
        if is_used || (offset == 1 && !can_move_tuples) {
            retained_count = offset;
        }
    }
    truncate_line_pointers(page, retained_count);
    update_header(page, |header| {
        header.flags &= !(page_flags::HAS_FREE_LINES | page_flags::FULL);
        if used_count < retained_count {
            header.flags |= page_flags::HAS_FREE_LINES;
        }
    });
    if can_move_tuples {
        compact_items(page)?;
    }
    Ok(())
}

fn freeze_tuples(page: &mut Page, mut plan: ByteReader, offsets: &mut ByteReader) -> Result<()> {
    let (xmax, infomask2, infomask) = (plan.read_xid()?, plan.read_u16()?, plan.read_u16()?);
    let [flags, _padding] = *plan.read_array()?;
    for offset in offsets.read_u16_array(plan.read_u16()?.into())? {
        update_tuple_header(page, offset, |header| {
            (header.xmax, header.infomask2, header.infomask) = (xmax, infomask2, infomask);
            // `t_xvac`, which only versions before 9.0 wrote, shares the field of the command ID.
            if flags & INVALIDATE_XVAC != 0 {
                header.command_id = Xid::INVALID.0;
            } else if flags & FREEZE_XVAC != 0 {
                header.command_id = Xid::FROZEN.0;
            }
        })?;
    }
    Ok(())
}
