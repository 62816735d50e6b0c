//! The visibility of a tuple at the image's LSN.

use lakeshared_types::Xid;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    /// Running or prepared. A subtransaction is in progress until its top-level transaction ends.
    InProgress,
    Committed,
    /// Rolled back, or lost in a crash.
    Aborted,
}

/// Transaction state exactly at the image's LSN. `None` means unknown and fails the encoding.
pub trait TransactionResolver {
    /// `xid` is a normal transaction ID.
    fn get_status(&self, xid: Xid) -> Option<TransactionStatus>;

    /// Returns the member that updated or deleted the tuple, or `Xid::INVALID` if all only lock it.
    fn get_multixact_updater(&self, multixact_id: u32) -> Option<Xid>;
}
