//! Heap pages whose visibility needs no transaction status.
//!
//! A reader's CLOG and multixacts describe the present, in which an old page's XIDs can be truncated
//! or assigned again. So the tuple headers get hints that decide visibility at the page's LSN.

use anyhow::bail;
use lakeshared_pgformat::page::{LinePointerState, PageHeader, list_line_pointers};
use lakeshared_pgformat::tuple::{TUPLE_HEADER_SIZE, TupleHeader, infomask};
use lakeshared_pgstate::{SystemState, TransactionStatus};
use lakeshared_types::{PAGE_SIZE, Page, Xid};

/// `page` belongs to a main fork, and has the LSN of `state`. Only heap pages change: indexes and
/// sequences have special space, and pages of other layouts have no valid line pointers.
pub(crate) fn resolve_visibility(state: &SystemState, page: &mut Page) -> anyhow::Result<()> {
    let header = PageHeader::read(page);
    let ranges = list_line_pointers(page)
        .filter(|(_, pointer)| pointer.get_state() == LinePointerState::Normal)
        .map(|(_, pointer)| {
            let range = pointer.get_range().ok()?;
            (range.start >= header.upper.into() && range.len() >= TUPLE_HEADER_SIZE)
                .then_some(range)
        });
    let ranges =
        (usize::from(header.special) == PAGE_SIZE).then(|| ranges.collect::<Option<Vec<_>>>());
    for range in ranges.flatten().unwrap_or_default() {
        let tuple = &mut page[range][..TUPLE_HEADER_SIZE];
        tuple.copy_from_slice(&resolve_header(state, TupleHeader::read(tuple)?)?.to_bytes());
    }
    Ok(())
}

fn resolve_header(state: &SystemState, mut header: TupleHeader) -> anyhow::Result<TupleHeader> {
    let has_flag = |flag| header.infomask & flag != 0;
    let is_inserted = has_flag(infomask::XMIN_COMMITTED)
        || !has_flag(infomask::XMIN_INVALID) && has_committed(state, header.xmin)?;
    let is_deleted =
        if !is_inserted || has_flag(infomask::XMAX_INVALID) || header.is_xmax_lock_only() {
            false
        } else if has_flag(infomask::XMAX_IS_MULTI) {
            let updater = state.get_multixact_updater(header.xmax.0)?;
            has_committed(state, updater.unwrap_or(Xid::INVALID))?
        } else {
            has_flag(infomask::XMAX_COMMITTED) || has_committed(state, header.xmax)?
        };
    header.infomask &= !(infomask::XMIN_FROZEN | infomask::XMAX_MASK);
    header.infomask |= if is_inserted {
        infomask::XMIN_FROZEN
    } else {
        infomask::XMIN_INVALID
    };
    if is_deleted {
        // A HOT chain continues only if this equals the next version's `xmin`, which is frozen.
        header.xmax = Xid::FROZEN;
        header.infomask |= infomask::XMAX_COMMITTED;
    } else {
        header.infomask |= infomask::XMAX_INVALID;
    }
    Ok(header)
}

fn has_committed(state: &SystemState, xid: Xid) -> anyhow::Result<bool> {
    match state.get_transaction_status(xid) {
        TransactionStatus::Truncated => bail!(
            "the status of transaction {} is unknown at {}",
            xid.0,
            state.get_lsn()
        ),
        status => Ok(status == TransactionStatus::Committed),
    }
}
