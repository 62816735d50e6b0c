//! Detaches the subscriptions of an imported or restored cluster from the source's slots.
//!
//! The pages of `pg_subscription` are edited before their first upload, so no server of the copy ever
//! sees an enabled subscription. Every row version is edited, including those of prepared transactions.

use std::ffi::CStr;
use std::fmt;

use anyhow::{Context, ensure};
use lakeshared_pgformat::page::{LinePointerState, list_line_pointers};
use lakeshared_pgformat::tuple::{TupleBody, TupleHeader, form_tuple, infomask};
use lakeshared_pgstate::{SystemState, TransactionStatus};
use lakeshared_types::{ColumnLayout, Fork, ForkId, Oid, Page};

const PG_SUBSCRIPTION_OID: Oid = 6100;
const NAME_INDEX: usize = 3;
const ENABLED_INDEX: usize = 5;
const SLOT_NAME_INDEX: usize = 14;

const OID: ColumnLayout = build_layout(4, 4);
const LSN: ColumnLayout = build_layout(8, 8);
const NAME: ColumnLayout = build_layout(64, 1);
const BYTE: ColumnLayout = build_layout(1, 1);
const TEXT: ColumnLayout = build_layout(-1, 4);
/// The columns of PostgreSQL 17's `pg_subscription`.
const LAYOUTS: [ColumnLayout; 18] = [
    OID, OID, LSN, NAME, OID, BYTE, BYTE, BYTE, BYTE, BYTE, BYTE, BYTE, BYTE, TEXT, NAME, TEXT,
    TEXT, TEXT,
];

const fn build_layout(length: i16, alignment: u8) -> ColumnLayout {
    ColumnLayout {
        length,
        alignment,
        is_by_value: length == alignment as i16,
    }
}

/// A subscription that had a slot in the source.
pub struct DetachedSubscription {
    name: String,
    slot_name: String,
}

impl fmt::Display for DetachedSubscription {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let DetachedSubscription { name, slot_name } = self;
        write!(
            formatter,
            "The subscription {name:?} is disabled and has no slot. In the source, its slot_name is {slot_name:?}."
        )
    }
}

pub(crate) fn is_subscription_catalog(state: &SystemState, fork: ForkId) -> bool {
    fork.fork == Fork::Main && state.find_shared_catalog(PG_SUBSCRIPTION_OID) == Some(fork.relation)
}

/// Clears `subenabled` and `subslotname` in each tuple of `page`.
pub(crate) fn detach_subscriptions(
    state: &SystemState,
    page: &mut Page,
) -> anyhow::Result<Vec<DetachedSubscription>> {
    let (old_page, mut subscriptions) = (*page, Vec::new());
    for (_, line_pointer) in list_line_pointers(&old_page) {
        if line_pointer.get_state() != LinePointerState::Normal {
            continue;
        }
        let old_tuple = line_pointer.get_item(&old_page)?;
        let (header, mut attributes) = (TupleHeader::read(old_tuple)?, Vec::new());
        TupleBody::parse(old_tuple)?.deform(&LAYOUTS, &mut attributes)?;
        ensure!(
            header.get_attribute_count() == LAYOUTS.len(),
            "a row of pg_subscription has {} columns, expected {}",
            header.get_attribute_count(),
            LAYOUTS.len()
        );
        attributes[ENABLED_INDEX] = Some(&[0]);
        if let Some(slot_name) = attributes[SLOT_NAME_INDEX].take()
            && !is_tuple_dead(state, &header)
        {
            subscriptions.push(DetachedSubscription {
                name: decode_name(attributes[NAME_INDEX].context("subname is null")?)?,
                slot_name: decode_name(slot_name)?,
            });
        }
        // The null bitmap is shorter than the slot name, so this only adds padding.
        let mut tuple = Vec::new();
        form_tuple(&header, &LAYOUTS, &attributes, &mut tuple)?;
        tuple.resize(old_tuple.len(), 0);
        page[line_pointer.get_range()?].copy_from_slice(&tuple);
    }
    Ok(subscriptions)
}

fn decode_name(attribute: &[u8]) -> anyhow::Result<String> {
    let name = CStr::from_bytes_until_nul(attribute)?;
    Ok(name.to_string_lossy().into_owned())
}

fn is_tuple_dead(state: &SystemState, header: &TupleHeader) -> bool {
    let has_status = |xid, status| state.get_transaction_status(xid) == status;
    let has_deleter = !header.is_xmax_lock_only() && header.infomask & infomask::XMAX_IS_MULTI == 0;
    !header.is_xmin_frozen() && has_status(header.xmin, TransactionStatus::Aborted)
        || has_deleter && has_status(header.xmax, TransactionStatus::Committed)
}
