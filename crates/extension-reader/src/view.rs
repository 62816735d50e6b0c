//! The LSN at which this backend reads the catalogs and takes snapshots.

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use lakeshared_extension_pages::text::read_c_string;
use lakeshared_extension_pages::to_relation_id;
use lakeshared_types::{Fork, Lsn, RelationId};
use pgrx::PgList;
use pgrx::pg_sys::{Oid, SharedInvalidationMessage};
use pgrx::prelude::*;

use crate::invalidations::Message;
use crate::shared::get_shared;
use crate::{ffi, versions};

thread_local! {
    static VIEW_LSN: Cell<Lsn> = const { Cell::new(Lsn::INVALID) };
    /// The value of this backend's hold slot.
    static HELD_LSN: Cell<Option<Lsn>> = const { Cell::new(None) };
    /// Set if an error interrupted a move, after which caches can hold entries of either LSN.
    static ARE_CACHES_STALE: Cell<bool> = const { Cell::new(false) };
}

fn get_own_slots() -> (&'static AtomicU64, &'static AtomicU64) {
    // SAFETY: PostgreSQL sets this once, on the only thread of a backend.
    let number = unsafe { pg_sys::MyProcNumber };
    (
        get_shared().get_view_slot(number),
        get_shared().get_hold_slot(number),
    )
}

/// Returns the view's LSN, whose history is kept from now until [`release_hold`].
pub(crate) fn get_view_lsn() -> Lsn {
    let lsn = VIEW_LSN.get();
    hold_history(lsn);
    lsn
}

pub(crate) fn has_hold() -> bool {
    HELD_LSN.get().is_some()
}

/// Keeps the history from `lsn` on, or raises an error if it is gone.
pub(crate) fn hold_history(lsn: Lsn) {
    let previous_lsn = HELD_LSN.get();
    if previous_lsn.is_some_and(|held_lsn| held_lsn <= lsn) {
        return;
    }
    set_hold(Some(lsn));
    let floor = get_shared().positions.history_floor.get_lsn();
    if lsn < floor {
        set_hold(previous_lsn);
        ereport!(
            ERROR,
            PgSqlErrorCode::ERRCODE_SNAPSHOT_TOO_OLD,
            format!("LSN {lsn} is outside retention: the oldest available LSN is {floor}")
        );
    }
}

fn set_hold(lsn: Option<Lsn>) {
    HELD_LSN.set(lsn);
    (get_own_slots().1).store(lsn.unwrap_or(Lsn::INVALID).0, SeqCst);
}

pub(crate) fn release_hold() {
    set_hold(None);
}

/// Sets the first view, before any cache has an entry.
pub(crate) fn initialize_view(lsn: Lsn) {
    hold_history(lsn);
    set_view_lsn(lsn);
}

/// A parallel worker reads only while its leader holds the history.
pub(crate) fn copy_leader_view(leader_number: pg_sys::ProcNumber) {
    set_hold(Some(Lsn(get_shared()
        .get_hold_slot(leader_number)
        .load(SeqCst))));
    set_view_lsn(Lsn(get_shared().get_view_slot(leader_number).load(SeqCst)));
}

fn set_view_lsn(lsn: Lsn) {
    VIEW_LSN.set(lsn);
    get_own_slots().0.store(lsn.0, SeqCst);
}

/// Returns the messages for this database between two LSNs, or `None` if they are unknown.
pub(crate) fn list_invalidations(
    first: Lsn,
    second: Lsn,
) -> Option<Vec<SharedInvalidationMessage>> {
    let (shared, low_lsn, high_lsn) = (get_shared(), first.min(second), first.max(second));
    if low_lsn == high_lsn {
        return Some(Vec::new());
    } else if low_lsn < shared.positions.start_lsn.get_lsn() {
        return None;
    }
    let messages = shared.invalidations.list_messages(low_lsn, high_lsn)?;
    // SAFETY: the union consists of integers. Each variant but that for `smgr`, which is never
    // logged, has the database at the same offset.
    unsafe {
        let databases = [pg_sys::InvalidOid, pg_sys::MyDatabaseId];
        let convert = |message| std::mem::transmute::<Message, SharedInvalidationMessage>(message);
        let messages = messages.into_iter().map(convert);
        Some(
            messages
                .filter(|message| databases.contains(&message.rc.dbId))
                .collect(),
        )
    }
}

/// Returns the sorted `xmin` of each row of `catalog` at `lsn` whose `column` equals `value`.
/// The history at `lsn` must be held. It uses no index, which can have been rebuilt since.
pub(crate) fn list_row_xmins(
    catalog: Oid,
    column: pg_sys::AttrNumber,
    value: Oid,
    lsn: Lsn,
) -> Vec<u32> {
    let lock_mode = pg_sys::AccessShareLock as pg_sys::LOCKMODE;
    let mut xmins = Vec::new();
    // SAFETY: this is a catalog scan, with a private copy of a snapshot whose history is held.
    unsafe {
        let mut key = pg_sys::ScanKeyData::default();
        let strategy = pg_sys::BTEqualStrategyNumber as pg_sys::StrategyNumber;
        pg_sys::ScanKeyInit(
            &mut key,
            column,
            strategy,
            pg_sys::F_OIDEQ.into(),
            value.into(),
        );
        let table = pg_sys::table_open(catalog, lock_mode);
        pg_sys::PushCopiedSnapshot(pg_sys::GetCatalogSnapshot(catalog));
        let snapshot = pg_sys::GetActiveSnapshot();
        (*snapshot).lsn = lsn.0;
        let scan = pg_sys::systable_beginscan(table, Oid::INVALID, false, snapshot, 1, &mut key);
        while let Some(row) = pg_sys::systable_getnext(scan).as_ref() {
            xmins.push((*row.t_data).t_choice.t_heap.t_xmin.into());
        }
        pg_sys::systable_endscan(scan);
        pg_sys::PopActiveSnapshot();
        pg_sys::table_close(table, lock_mode);
    }
    xmins.sort_unstable();
    xmins
}

/// A catalog's own file can have changed. Only a full reset reloads catalogs in a safe order.
fn requires_reset(message: &SharedInvalidationMessage) -> bool {
    // SAFETY: the union consists of integers.
    let (kind, relation) = unsafe { (i32::from(message.id), message.rc.relId) };
    match kind {
        pg_sys::SHAREDINVALRELCACHE_ID => u32::from(relation) < pg_sys::FirstNormalObjectId,
        pg_sys::SHAREDINVALCATALOG_ID | pg_sys::SHAREDINVALRELMAP_ID => true,
        _ => false,
    }
}

/// Moves the view forward or backward. It must run in a transaction, while no scan is executing.
pub(crate) fn move_view(lsn: Lsn) {
    hold_history(lsn);
    let messages = list_invalidations(VIEW_LSN.get(), lsn)
        .filter(|messages| !ARE_CACHES_STALE.get() && !messages.iter().any(requires_reset));
    let has_changes = messages
        .as_ref()
        .is_none_or(|messages| !messages.is_empty());
    let open_relations = if has_changes {
        list_open_relations()
    } else {
        Vec::new()
    };
    for relation in &open_relations {
        if !versions::has_fork_at(relation.storage.with_fork(Fork::Main), lsn) {
            relation.report_conflict(PgLogLevel::ERROR);
        }
    }
    set_view_lsn(lsn);
    ARE_CACHES_STALE.set(true);
    // SAFETY: the caller's guarantee makes this a point at which PostgreSQL accepts messages.
    unsafe {
        pg_sys::InvalidateCatalogSnapshot();
        match messages {
            Some(mut messages) => (messages.iter_mut())
                .for_each(|message| pg_sys::LocalExecuteInvalidationMessage(message)),
            None => pg_sys::InvalidateSystemCaches(),
        }
    }
    ARE_CACHES_STALE.set(false);
    // A file can exist at `lsn` before its creator commits. The cursor must not run again then.
    for relation in &open_relations {
        if OpenRelation::describe(relation.entry).storage != relation.storage {
            relation.report_conflict(PgLogLevel::FATAL);
        }
    }
}

/// A relation that a cursor or a portal of an earlier statement uses.
struct OpenRelation {
    entry: pg_sys::Relation,
    storage: RelationId,
}

impl OpenRelation {
    fn describe(entry: pg_sys::Relation) -> OpenRelation {
        // SAFETY: the entry of an open relation keeps its address when it is rebuilt.
        let storage = to_relation_id(unsafe { (*entry).rd_locator });
        OpenRelation { entry, storage }
    }

    fn report_conflict(&self, level: PgLogLevel) {
        let reason = "was dropped or rewritten while an open cursor uses it";
        // SAFETY: the relation is open.
        unsafe { report_conflict(level, self.entry, reason) };
    }
}

/// Raises a serialization failure whose message is the quoted name of `relation`, then `reason`.
///
/// # Safety
/// `relation` must be open.
pub(crate) unsafe fn report_conflict(level: PgLogLevel, relation: pg_sys::Relation, reason: &str) {
    // SAFETY: an open relation has a `pg_class` row, whose name is a C string.
    let name = unsafe { read_c_string((*(*relation).rd_rel).relname.data.as_ptr()) };
    let code = PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
    ereport!(level, code, format!("\"{name}\" {reason}"));
}

fn list_open_relations() -> Vec<OpenRelation> {
    // SAFETY: the function returns a list of open relations, or null for none.
    let entries = unsafe { PgList::<pg_sys::RelationData>::from_pg(ffi::RelationCacheListOpen()) };
    entries.iter_ptr().map(OpenRelation::describe).collect()
}
