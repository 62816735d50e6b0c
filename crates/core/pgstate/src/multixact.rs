//! Multixact offsets and members.

use lakeshared_types::{Lsn, PAGE_SIZE, Xid};

use crate::control::is_wrapping_less;
use crate::error::read_u32;
use crate::slru::{MULTIXACT_MEMBERS, MULTIXACT_OFFSETS, Slru};
use crate::{StateError, SystemState};

pub(crate) const OFFSETS_PER_PAGE: u32 = PAGE_SIZE as u32 / 4;
/// A group holds four status bytes followed by four XIDs.
const GROUP_BYTES: usize = 20;
pub(crate) const MEMBERS_PER_PAGE: u32 = (PAGE_SIZE / GROUP_BYTES) as u32 * 4;
/// `MultiXactStatusNoKeyUpdate`. Lower statuses are row locks.
const FIRST_UPDATE_STATUS: u8 = 4;

impl SystemState {
    /// Returns the member that updated or deleted the tuple, or `None` if all members are lockers.
    pub fn get_multixact_updater(&self, multixact: u32) -> Result<Option<Xid>, StateError> {
        let counters = &self.header.counters;
        let build_error = || StateError::Corrupt(format!("multixact {multixact} does not exist"));
        if is_wrapping_less(multixact, counters.oldest_multixact)
            || !is_wrapping_less(multixact, counters.next_multixact)
        {
            return Err(build_error());
        }
        let first_offset = self.get_member_offset(multixact).ok_or_else(build_error)?;
        let end_offset = self.get_member_offset(get_successor(multixact));
        let member_count = end_offset
            .ok_or_else(build_error)?
            .wrapping_sub(first_offset);
        for offset in (0..member_count).map(|index| first_offset.wrapping_add(index)) {
            let page = self.slrus[MULTIXACT_MEMBERS].get_page(offset / MEMBERS_PER_PAGE);
            let page = page.ok_or_else(build_error)?;
            let (status_index, xid_index) = locate_member(offset);
            let xid = Xid(read_u32(&page, xid_index)?);
            if xid != Xid::INVALID && page[status_index] >= FIRST_UPDATE_STATUS {
                return Ok(Some(xid));
            }
        }
        Ok(None)
    }

    /// Bounds the memory of a state that is used for neither multixact lookups nor a data directory.
    pub fn discard_multixacts(&mut self) {
        self.slrus.iter_mut().for_each(Slru::discard_if_large);
    }

    fn get_member_offset(&self, multixact: u32) -> Option<u32> {
        let page = self.slrus[MULTIXACT_OFFSETS].get_page(multixact / OFFSETS_PER_PAGE)?;
        let offset = read_u32(&page, (multixact % OFFSETS_PER_PAGE) as usize * 4).ok()?;
        (offset != 0).then_some(offset)
    }

    fn set_member_offset(&mut self, multixact: u32, offset: u32, lsn: Lsn) {
        let page = self.slrus[MULTIXACT_OFFSETS].modify_page(multixact / OFFSETS_PER_PAGE, lsn);
        page[(multixact % OFFSETS_PER_PAGE) as usize * 4..][..4]
            .copy_from_slice(&offset.to_le_bytes());
    }

    /// Applies an `xl_multixact_create`. Records can arrive out of multixact order, so each one
    /// also stores the offset of its successor, which is where its own members end.
    pub(crate) fn create_multixact(&mut self, data: &[u8], lsn: Lsn) -> Result<(), StateError> {
        let (multixact, first_offset) = (read_u32(data, 0)?, read_u32(data, 4)?);
        let member_count = read_u32(data, 8)?;
        for index in 0..member_count {
            let field_offset = 12 + 8 * index as usize;
            let (xid, status) = (
                read_u32(data, field_offset)?,
                read_u32(data, field_offset + 4)?,
            );
            let offset = first_offset.wrapping_add(index);
            let page = self.slrus[MULTIXACT_MEMBERS].modify_page(offset / MEMBERS_PER_PAGE, lsn);
            let (status_index, xid_index) = locate_member(offset);
            page[status_index] = status as u8;
            page[xid_index..][..4].copy_from_slice(&xid.to_le_bytes());
            self.header.counters.advance_past_xid(Xid(xid));
        }
        let end_offset = first_offset.wrapping_add(member_count);
        self.set_member_offset(multixact, first_offset, lsn);
        // Offset 0 is never assigned.
        self.set_member_offset(get_successor(multixact), end_offset.max(1), lsn);
        (self.header.counters).advance_next_multixact(get_successor(multixact), end_offset);
        Ok(())
    }

    /// Applies an `xl_multixact_truncate`.
    pub(crate) fn truncate_multixacts(&mut self, data: &[u8]) -> Result<(), StateError> {
        let (first_multixact, end_multixact) = (read_u32(data, 4)?, read_u32(data, 8)?);
        (self.header.counters).advance_oldest_multixact(end_multixact, read_u32(data, 0)?);
        // Like PostgreSQL, keep the page of the multixact before the new oldest one.
        let get_kept_page = |multixact: u32| multixact.wrapping_sub(1) / OFFSETS_PER_PAGE;
        self.slrus[MULTIXACT_OFFSETS]
            .remove_segments(get_kept_page(first_multixact), get_kept_page(end_multixact));
        self.slrus[MULTIXACT_MEMBERS].remove_segments(
            read_u32(data, 12)? / MEMBERS_PER_PAGE,
            read_u32(data, 16)? / MEMBERS_PER_PAGE,
        );
        Ok(())
    }
}

/// Multixact 0 is never assigned.
fn get_successor(multixact: u32) -> u32 {
    multixact.wrapping_add(1).max(1)
}

/// Returns the indexes of a member's status byte and XID within its page.
fn locate_member(offset: u32) -> (usize, usize) {
    let index_in_page = (offset % MEMBERS_PER_PAGE) as usize;
    let (group_start, index_in_group) = (index_in_page / 4 * GROUP_BYTES, index_in_page % 4);
    (
        group_start + index_in_group,
        group_start + 4 + 4 * index_in_group,
    )
}
