//! Keeps the writer's snapshots equal to a reader's at the same LSN after a change by `pg_surgery`.
//!
//! The change has no XID, so the writer's pages show it to older snapshots too. Their queries of that
//! table fail instead. **Invariant:** a change's LSN is published before its page is unlocked, so the
//! check after a run finds every change that the run has seen.

use std::cell::RefCell;
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use foldhash::HashMap;
use lakeshared_extension_ffi::shared_memory::{map_words, share_value};
use lakeshared_extension_pages::text::read_c_string;
use lakeshared_extension_pages::written_lsn::compute_slot_index;
use pgrx::PgList;
use pgrx::pg_sys::{Oid, XLogRecPtr};
use pgrx::prelude::*;

use crate::ffi::{self, SurgeryHooks};

/// A change to one table also fails the older snapshots of the tables that share its slot.
const SLOT_COUNT: usize = 1 << 20;

static HOOKS: SurgeryHooks = SurgeryHooks {
    record_change,
    check_read,
};
static CHANGE_LSNS: OnceLock<ChangeLsns> = OnceLock::new();

struct ChangeLsns {
    /// The end of the last change to any table.
    max_lsn: &'static AtomicU64,
    /// The same by the hash of a database and a table.
    slots: &'static [AtomicU64],
}

#[derive(Clone, Copy, Default)]
struct OwnChange {
    lsn: XLogRecPtr,
    /// The end of the last earlier change by another session.
    foreign_lsn: XLogRecPtr,
}

thread_local! {
    /// This session's last change in each slot.
    static OWN_CHANGES: RefCell<HashMap<usize, OwnChange>> = RefCell::default();
}

pub(crate) fn install_hooks() -> io::Result<()> {
    let lsns = ChangeLsns {
        max_lsn: share_value(AtomicU64::new(0))?,
        slots: map_words(SLOT_COUNT, None)?,
    };
    CHANGE_LSNS.get_or_init(|| lsns);
    // SAFETY: the postmaster has one thread, and has not forked yet.
    unsafe { ffi::surgery_hooks = &HOOKS };
    Ok(())
}

fn get_change_lsns() -> &'static ChangeLsns {
    CHANGE_LSNS.get().expect("install_hooks has run")
}

fn compute_table_slot(table: Oid) -> usize {
    // SAFETY: the function only compares OIDs, and PostgreSQL sets the variable once.
    let database = unsafe { (!pg_sys::IsSharedRelation(table)).then_some(pg_sys::MyDatabaseId) };
    compute_slot_index((database, table), SLOT_COUNT)
}

/// Returns the end of another session's last change in the slot, whose value is `slot_lsn`.
fn get_foreign_lsn(slot_index: usize, slot_lsn: XLogRecPtr) -> XLogRecPtr {
    let change = OWN_CHANGES.with_borrow(|changes| changes.get(&slot_index).copied());
    (change.filter(|change| change.lsn == slot_lsn)).map_or(slot_lsn, |change| change.foreign_lsn)
}

extern "C" fn record_change(table: Oid, lsn: XLogRecPtr) {
    let (lsns, slot_index) = (get_change_lsns(), compute_table_slot(table));
    let foreign_lsn = get_foreign_lsn(slot_index, lsns.slots[slot_index].fetch_max(lsn, SeqCst));
    lsns.max_lsn.fetch_max(lsn, SeqCst);
    OWN_CHANGES.with_borrow_mut(|changes| {
        changes.insert(slot_index, OwnChange { lsn, foreign_lsn });
    });
}

/// After its first run has begun, a query tolerates its own session's changes, because it can be the
/// source of their TIDs. A snapshot without an LSN belongs to a new replication slot.
#[pg_guard]
unsafe extern "C-unwind" fn check_read(
    tables: *mut pg_sys::List,
    snapshot_lsn: XLogRecPtr,
    is_first: bool,
) {
    let lsns = get_change_lsns();
    if snapshot_lsn == 0 || lsns.max_lsn.load(SeqCst) <= snapshot_lsn {
        return;
    }
    let has_conflict = |&table: &Oid| {
        let slot_index = compute_table_slot(table);
        let slot_lsn = lsns.slots[slot_index].load(SeqCst);
        slot_lsn > snapshot_lsn
            && (is_first || get_foreign_lsn(slot_index, slot_lsn) > snapshot_lsn)
    };
    // SAFETY: the list of OIDs is not modified or freed.
    let tables = unsafe { PgList::<()>::from_pg(tables) };
    if let Some(table) = tables.iter_oid().find(has_conflict) {
        // SAFETY: the caller is in a transaction. The result is null or a C string.
        let name = unsafe {
            pg_sys::get_rel_name(table)
                .as_ref()
                .map(|name| read_c_string(name))
        };
        let name = name.unwrap_or_else(|| table.to_u32().to_string());
        ereport!(
            ERROR,
            PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE,
            format!("pg_surgery changed \"{name}\" after the snapshot of this query")
        );
    }
}
