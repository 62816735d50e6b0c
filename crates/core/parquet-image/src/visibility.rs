//! The visibility of a tuple at the image's LSN.

use lakeshared_pgformat::tuple::{TupleHeader, infomask};
use lakeshared_types::Xid;

use crate::ImageError;
use crate::error::Result;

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

/// The default is a dead tuple, which no snapshot at or above the image's LSN sees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Visibility {
    pub is_visible: bool,
    pub pending_inserter: Xid,
    pub pending_deleter: Xid,
}

/// Decides as `HeapTupleSatisfiesMVCC` does. Hint bits are reliable, because a page at an LSN has
/// only hints about transactions that ended before that LSN.
pub(crate) fn resolve_visibility(
    header: &TupleHeader,
    resolver: &dyn TransactionResolver,
) -> Result<Visibility> {
    use TransactionStatus::{Aborted, Committed, InProgress};
    // A frozen tuple has both `XMIN` hints.
    let insertion = if header.infomask & infomask::XMIN_COMMITTED != 0 {
        Committed
    } else if header.infomask & infomask::XMIN_INVALID != 0 {
        Aborted
    } else {
        resolve_status(header.xmin, resolver)?
    };
    if insertion == Aborted {
        return Ok(Visibility::default());
    }
    let deleter = find_deleter(header, resolver)?;
    let deletion = if deleter != Xid::INVALID && header.infomask & infomask::XMAX_COMMITTED != 0 {
        Committed
    } else {
        resolve_status(deleter, resolver)?
    };
    if deletion == Committed {
        return Ok(Visibility::default());
    }
    let select_pending = |status, xid| match status {
        InProgress => xid,
        _ => Xid::INVALID,
    };
    Ok(Visibility {
        is_visible: insertion == Committed,
        pending_inserter: select_pending(insertion, header.xmin),
        pending_deleter: select_pending(deletion, deleter),
    })
}

fn find_deleter(header: &TupleHeader, resolver: &dyn TransactionResolver) -> Result<Xid> {
    if header.infomask & infomask::XMAX_INVALID != 0 || header.is_xmax_lock_only() {
        Ok(Xid::INVALID)
    } else if header.infomask & infomask::XMAX_IS_MULTI != 0 {
        let updater = resolver.get_multixact_updater(header.xmax.0);
        updater.ok_or(ImageError::UnknownMultixact(header.xmax.0))
    } else {
        Ok(header.xmax)
    }
}

fn resolve_status(xid: Xid, resolver: &dyn TransactionResolver) -> Result<TransactionStatus> {
    match xid {
        // As `xmin`, it marks a failed speculative insertion.
        Xid::INVALID => Ok(TransactionStatus::Aborted),
        Xid::BOOTSTRAP | Xid::FROZEN => Ok(TransactionStatus::Committed),
        _ => resolver
            .get_status(xid)
            .ok_or(ImageError::UnknownTransaction(xid)),
    }
}
