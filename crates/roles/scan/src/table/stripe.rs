//! The state of one stripe that is open, or that has changed recently.

use std::collections::VecDeque;
use std::time::Instant;

use lakeshared_types::{BlockNumber, Lsn, Xid};

use super::address_map::{Address, AddressMap};
use super::files::ImageId;
use super::outcomes::CommitLsn;
use super::projection::SegmentSnapshot;
use super::row_set::RowId;
use super::segment::SegmentId;
use super::snapshot::Waiter;

/// The deletion of whichever row had a tuple address at `record_lsn`.
///
/// It is safe to apply to the base's row at that address even if it ended a later row, because
/// PostgreSQL reuses only the address of a row that no snapshot can see.
#[derive(Clone, Copy)]
pub struct Deletion {
    pub record_lsn: Lsn,
    pub commit_lsn: CommitLsn,
    pub xid: Xid,
    /// From the stripe's first block.
    pub block_index: u16,
    pub offset: u16,
}

impl Deletion {
    pub fn get_address(&self, first_block: BlockNumber) -> Address {
        Address {
            block: first_block + BlockNumber::from(self.block_index),
            offset: self.offset,
        }
    }
}

/// A segment of a base. Its rows and their visibility are in `Table::base_segments`.
#[derive(Clone)]
pub struct BaseSegment {
    pub id: SegmentId,
    pub last_address: Address,
    pub addresses: AddressMap,
}

/// Segments with ascending, disjoint ranges of addresses.
#[derive(Clone, Default)]
pub struct SegmentRun(pub Vec<BaseSegment>);

impl SegmentRun {
    pub fn find_row(&self, address: Address) -> Option<RowId> {
        let index = (self.0).partition_point(|segment| segment.last_address < address);
        let segment = self.0.get(index)?;
        Some(RowId::new(segment.id, segment.addresses.find_row(address)?))
    }
}

#[derive(Clone, Default)]
pub struct IndexedBase {
    /// The rows that were inserted after the image.
    pub logged_rows: SegmentRun,
    /// `None` while the image's statistics have excluded it from every scan.
    pub image_rows: Option<SegmentRun>,
}

impl IndexedBase {
    pub fn find_row(&self, address: Address) -> Option<RowId> {
        (self.logged_rows.find_row(address)).or_else(|| self.image_rows.as_ref()?.find_row(address))
    }

    pub fn list_segments(&self) -> impl Iterator<Item = &BaseSegment> {
        let runs = self.image_rows.iter().chain([&self.logged_rows]);
        runs.flat_map(|run| &run.0)
    }
}

/// The rows that were inserted at or below a stripe's `tail_start_lsn`.
#[derive(Clone, Default)]
pub enum Base {
    #[default]
    Closed,
    /// Every row of the image is visible, and there is no other, so no address was read. It is
    /// unusable once the stripe has a deletion.
    Unindexed(Vec<SegmentSnapshot>),
    Indexed(IndexedBase),
}

pub struct Stripe {
    /// The tail and `deletions` have exactly the stripe's records above this LSN. It is at most the
    /// table's floor.
    pub tail_start_lsn: Lsn,
    /// At least the LSN of each record at or below `tail_start_lsn` that the node has applied. Until
    /// the manifest covers it, opening the base reads WAL from log nodes.
    pub last_dropped_lsn: Lsn,
    /// At least the LSN of each record that the node has applied.
    pub last_record_lsn: Lsn,
    /// The LSN of the last record that replaced a whole page. No older image can be the base.
    pub last_replacement_lsn: Lsn,
    /// In the order of their records. Deletions of tail rows are included, because a rebase can
    /// move those rows to the base.
    pub deletions: VecDeque<Deletion>,
    pub base: Base,
    /// The image that `base` starts from.
    pub image_id: Option<ImageId>,
    /// The running load of the base.
    pub load_id: Option<SegmentId>,
    pub waiters: Vec<Waiter>,
    /// When a scan last needed the base.
    pub last_use: Option<Instant>,
}

impl Stripe {
    pub fn new(tail_start_lsn: Lsn) -> Stripe {
        Stripe {
            tail_start_lsn,
            last_dropped_lsn: Lsn::INVALID,
            last_record_lsn: Lsn::INVALID,
            last_replacement_lsn: Lsn::INVALID,
            deletions: VecDeque::new(),
            base: Base::Closed,
            image_id: None,
            load_id: None,
            waiters: Vec::new(),
            last_use: None,
        }
    }

    pub fn has_tail(&self) -> bool {
        self.last_record_lsn > self.tail_start_lsn
    }

    pub fn is_busy(&self) -> bool {
        self.load_id.is_some() || !self.waiters.is_empty()
    }

    pub fn has_image_rows(&self) -> bool {
        match &self.base {
            Base::Closed => false,
            Base::Unindexed(_) => true,
            Base::Indexed(base) => base.image_rows.is_some(),
        }
    }

    pub fn has_logged_rows(&self) -> bool {
        (self.get_indexed_base()).is_some_and(|base| !base.logged_rows.0.is_empty())
    }

    /// Tells whether scans can read all rows of the base without a load.
    pub fn is_open(&self) -> bool {
        self.has_image_rows() && (self.deletions.is_empty() || self.get_indexed_base().is_some())
    }

    pub fn get_indexed_base(&self) -> Option<&IndexedBase> {
        match &self.base {
            Base::Indexed(base) => Some(base),
            _ => None,
        }
    }

    /// Ends the pending deletions from `first_lsn` on whose XID is in `xids`, which is sorted.
    pub fn end_deletions(&mut self, first_lsn: Lsn, xids: &[u32], commit_lsn: CommitLsn) {
        let deletions = self.deletions.iter_mut().rev();
        for deletion in deletions.take_while(|deletion| deletion.record_lsn >= first_lsn) {
            if deletion.commit_lsn == CommitLsn::PENDING
                && xids.binary_search(&deletion.xid.0).is_ok()
            {
                deletion.commit_lsn = commit_lsn;
            }
        }
    }

    /// The caller must discard the base, and remove the tail's rows through `lsn`.
    pub fn raise_tail_start(&mut self, lsn: Lsn) {
        let dropped_count = (self.deletions).partition_point(|deletion| deletion.record_lsn <= lsn);
        self.deletions.drain(..dropped_count);
        self.deletions.shrink_to_fit();
        (self.tail_start_lsn, self.last_dropped_lsn) = (lsn, self.last_record_lsn.min(lsn));
    }

    pub fn get_tail_bytes(&self) -> usize {
        size_of::<Stripe>() + self.deletions.capacity() * size_of::<Deletion>()
    }
}
