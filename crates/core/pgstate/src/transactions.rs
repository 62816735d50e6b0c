//! Transaction status: CLOG and prepared transactions.

use lakeshared_types::{FullXid, Lsn, PAGE_SIZE, Xid};
use serde::{Deserialize, Serialize};

use crate::SystemState;
use crate::slru::{CLOG, PAGES_PER_SEGMENT};

pub(crate) const XIDS_PER_PAGE: u32 = PAGE_SIZE as u32 * 4;
const XIDS_PER_WORD: u64 = 32;
const LOW_STATUS_BITS: u64 = 0x5555_5555_5555_5555;
pub(crate) const CLOG_COMMITTED: u8 = 1;
pub(crate) const CLOG_ABORTED: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    /// Running or prepared. This includes the subtransactions of such a transaction that have not
    /// been rolled back.
    InProgress,
    Committed,
    /// Rolled back, or left unprepared by an earlier writer.
    Aborted,
    /// Older than the CLOG. Vacuum has frozen or removed every tuple that depended on it.
    Truncated,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PreparedTransaction {
    /// The top-level XID, followed by its subtransactions.
    pub(crate) xids: Vec<Xid>,
    /// The two-phase state file without its CRC.
    #[serde(with = "serde_bytes")]
    pub(crate) state_data: Vec<u8>,
}

/// Returns the last XID that a writer may use while `logged_xid` is the newest one in the log.
///
/// The range ends with its CLOG page, because PostgreSQL creates a page when it assigns its first XID.
pub fn get_last_reserved_xid(logged_xid: FullXid) -> FullXid {
    /// A lower value would let a writer reuse the XIDs of an earlier release.
    const RESERVED_XID_COUNT: u64 = 2048;
    FullXid((logged_xid.0 + RESERVED_XID_COUNT).min(logged_xid.0 | u64::from(XIDS_PER_PAGE - 1)))
}

impl SystemState {
    /// Makes a new writer start after every XID that its predecessor can have used.
    pub fn skip_reserved_xids(&mut self) {
        let counters = &mut self.header.counters;
        let logged_xid = FullXid(counters.next_xid.0 - 1);
        // Otherwise the newest XID is the last one before wraparound, which ends a page.
        if logged_xid.to_xid().is_normal() {
            counters.advance_past_xid(get_last_reserved_xid(logged_xid).to_xid());
        }
    }

    /// Returns the status of a transaction or subtransaction at exactly [`SystemState::get_lsn`].
    pub fn get_transaction_status(&self, xid: Xid) -> TransactionStatus {
        let counters = &self.header.counters;
        if xid == Xid::INVALID {
            return TransactionStatus::Aborted;
        } else if !xid.is_normal() {
            return TransactionStatus::Committed;
        } else if !xid.precedes(counters.next_xid.to_xid()) {
            return TransactionStatus::InProgress;
        }
        let Some(page) = self.slrus[CLOG].get_page(xid.0 / XIDS_PER_PAGE) else {
            return TransactionStatus::Truncated;
        };
        let (byte_index, shift) = locate_status_bits(xid);
        let is_from_earlier_term = || xid.widen(counters.next_xid) < self.header.term_first_xid;
        match page[byte_index] >> shift & 3 {
            CLOG_COMMITTED => TransactionStatus::Committed,
            CLOG_ABORTED => TransactionStatus::Aborted,
            _ if is_from_earlier_term() && !self.is_prepared(xid) => TransactionStatus::Aborted,
            _ => TransactionStatus::InProgress,
        }
    }

    /// Returns the XIDs of prepared transactions and of their subtransactions.
    pub fn list_prepared_xids(&self) -> impl Iterator<Item = Xid> + '_ {
        (self.prepared.values()).flat_map(|transaction| transaction.xids.iter().copied())
    }

    /// Returns the assigned XIDs whose status is [`TransactionStatus::InProgress`]. Prepared ones
    /// can appear twice.
    pub fn list_running_xids(&self) -> impl Iterator<Item = Xid> + '_ {
        let counters = &self.header.counters;
        let oldest_xid = counters.oldest_xid.widen(counters.next_xid);
        let first_xid = self.header.term_first_xid.max(oldest_xid);
        let xids = first_xid.0..counters.next_xid.0;
        (xids.start / XIDS_PER_WORD..xids.end.div_ceil(XIDS_PER_WORD))
            .map(|word_index| word_index * XIDS_PER_WORD)
            .filter(|&xid| !self.has_word_ended(FullXid(xid).to_xid()))
            .flat_map(move |xid| xid.max(xids.start)..(xid + XIDS_PER_WORD).min(xids.end))
            .map(|xid| FullXid(xid).to_xid())
            .filter(|&xid| self.get_transaction_status(xid) == TransactionStatus::InProgress)
            .chain(self.list_prepared_xids())
    }

    /// Returns whether all XIDs of the CLOG word that starts at `xid` have committed or aborted.
    fn has_word_ended(&self, xid: Xid) -> bool {
        let page = self.slrus[CLOG].get_page(xid.0 / XIDS_PER_PAGE);
        let bytes = page.and_then(|page| page[locate_status_bits(xid).0..].first_chunk().copied());
        let word = bytes.map_or(0, u64::from_le_bytes);
        (word ^ word >> 1) & LOW_STATUS_BITS == LOW_STATUS_BITS
    }

    fn is_prepared(&self, xid: Xid) -> bool {
        self.list_prepared_xids().any(|prepared| prepared == xid)
    }

    pub(crate) fn set_clog_status(&mut self, xid: Xid, status: u8, lsn: Lsn) {
        self.header.counters.advance_past_xid(xid);
        let (byte_index, shift) = locate_status_bits(xid);
        let byte = &mut self.slrus[CLOG].modify_page(xid.0 / XIDS_PER_PAGE, lsn)[byte_index];
        *byte = *byte & !(3 << shift) | status << shift;
    }

    pub(crate) fn add_prepared(&mut self, transaction: PreparedTransaction, lsn: Lsn) {
        for &xid in &transaction.xids {
            self.header.counters.advance_past_xid(xid);
        }
        let full_xid = transaction.xids[0].widen(self.header.counters.next_xid);
        self.prepared.modify(lsn).insert(full_xid, transaction);
    }

    pub(crate) fn remove_prepared(&mut self, xid: Xid, lsn: Lsn) {
        let full_xid = xid.widen(self.header.counters.next_xid);
        if self.prepared.contains_key(&full_xid) {
            self.prepared.modify(lsn).remove(&full_xid);
        }
    }

    /// Keeps only the segments from the one that holds `cutoff_page` through that of the next XID.
    pub(crate) fn truncate_clog(&mut self, cutoff_page: u32) {
        let xids_per_segment = XIDS_PER_PAGE * PAGES_PER_SEGMENT;
        let cutoff_xid = (cutoff_page / PAGES_PER_SEGMENT).wrapping_mul(xids_per_segment);
        // Measuring from the cutoff, assigned XIDs lie within 2^31 and all older ones beyond it.
        self.slrus[CLOG].segments.retain(|number, _| {
            let first_xid = number.wrapping_mul(xids_per_segment);
            first_xid.wrapping_sub(cutoff_xid) <= 1 << 31
        });
    }
}

/// Returns the byte index within the CLOG page, and the bit shift within that byte.
fn locate_status_bits(xid: Xid) -> (usize, u32) {
    ((xid.0 % XIDS_PER_PAGE / 4) as usize, xid.0 % 4 * 2)
}
