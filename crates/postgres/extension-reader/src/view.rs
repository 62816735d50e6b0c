//! The LSN at which this backend reads the catalogs and takes snapshots.

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use foldhash::HashSet;
use lakeshared_extension_pages::text::read_c_string;
use lakeshared_types::Lsn;
use pgrx::pg_sys::{Oid, SharedInvalidationMessage};
use pgrx::prelude::*;

use crate::invalidations::{Message, is_database_drop};
use crate::open_relations::{self, OpenRelation};
use crate::shared::get_shared;
use crate::{archive, ffi, freshness, storage_wait};

thread_local! {
    static VIEW_LSN: Cell<Lsn> = const { Cell::new(Lsn::INVALID) };
    static HIGHEST_VIEW_LSN: Cell<Lsn> = const { Cell::new(Lsn::INVALID) };
    /// `access/reader_hooks.h` defines these two counters.
    static CATALOG_VERSION: Cell<u64> = const { Cell::new(0) };
    static REWIND_COUNT: Cell<u64> = const { Cell::new(0) };
    /// The value of this backend's hold slot.
    static HELD_LSN: Cell<Option<Lsn>> = const { Cell::new(None) };
    /// The value of this backend's archive slot.
    static ARCHIVE_LSN: Cell<Option<Lsn>> = const { Cell::new(None) };
    /// The held LSN of an imported snapshot, which can be older than retention.
    static IMPORTED_LSN: Cell<Option<Lsn>> = const { Cell::new(None) };
    /// Set while the archive slot is kept only for later statements of the transaction.
    static IS_HOLD_SUSPENDED: Cell<bool> = const { Cell::new(false) };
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

/// Tells whether the view has been used since the session was last idle without a snapshot.
pub(crate) fn has_hold() -> bool {
    HELD_LSN.get().or(ARCHIVE_LSN.get()).is_some() && !IS_HOLD_SUSPENDED.get()
}

/// Returns false if an error has interrupted the last move.
pub(crate) fn is_move_complete() -> bool {
    !ARE_CACHES_STALE.get()
}

/// Returns whether the reader lacks the transaction status of `lsn`, whose history must be held.
pub(crate) fn is_archived(lsn: Lsn) -> bool {
    ARCHIVE_LSN.get().is_some() && HELD_LSN.get().is_none_or(|held_lsn| lsn < held_lsn)
}

/// Returns whether the session has a snapshot other than the catalog snapshot, which it discards.
pub(crate) fn has_snapshot() -> bool {
    // SAFETY: this reads the backend's own state. Only active and registered snapshots keep `xmin` set.
    unsafe {
        pg_sys::InvalidateCatalogSnapshot();
        (*pg_sys::MyProc).xmin != pg_sys::TransactionId::INVALID
    }
}

/// Keeps the history from `lsn` on, as far as it still exists.
pub(crate) fn hold_history(lsn: Lsn) {
    IS_HOLD_SUSPENDED.set(false);
    let (previous_lsn, floor) = (HELD_LSN.get(), &get_shared().positions.history_floor);
    if previous_lsn.is_some_and(|held_lsn| held_lsn <= lsn) {
        return;
    }
    if floor.get_lsn() <= lsn {
        set_hold(Some(lsn));
        if floor.get_lsn() <= lsn {
            return;
        }
        set_hold(previous_lsn);
    }
    if ARCHIVE_LSN.get().is_none_or(|held_lsn| lsn < held_lsn) {
        set_archive_hold(Some(lsn));
    }
}

pub(crate) fn report_expired_lsn(lsn: Lsn, oldest_lsn: Lsn) -> ! {
    ereport!(
        ERROR,
        PgSqlErrorCode::ERRCODE_SNAPSHOT_TOO_OLD,
        format!("LSN {lsn} is outside retention: the oldest available LSN is {oldest_lsn}")
    );
}

/// Like [`hold_history`], for an LSN that the user selected. Retention can be about to end there,
/// so it also waits until the reader's pin protects `lsn`.
pub(crate) fn hold_earlier_history(lsn: Lsn) {
    hold_and_pin_history(lsn, IMPORTED_LSN.get() == Some(lsn));
}

/// Like [`hold_earlier_history`], for the snapshot of an open transaction. Its reader's pin has kept
/// `lsn`, so this reader's pin takes over even if it is below the retention horizon.
pub(crate) fn hold_imported_history(lsn: Lsn) {
    hold_and_pin_history(lsn, true);
    IMPORTED_LSN.set(Some(lsn));
}

fn hold_and_pin_history(lsn: Lsn, is_imported: bool) {
    let (positions, previous_lsn) = (get_shared().positions, HELD_LSN.get());
    if lsn < positions.min_client_lsn.get_lsn() {
        report_expired_lsn(lsn, positions.min_client_lsn.get_lsn());
    }
    let horizon = archive::get_known_horizon();
    let is_expired =
        |oldest_lsn| lsn < oldest_lsn && !is_imported && !archive::is_snapshot_lsn(lsn);
    if is_expired(horizon.min(positions.protected_lsn.get_lsn())) {
        report_expired_lsn(lsn, horizon);
    }
    let previous_archive_lsn = ARCHIVE_LSN.get();
    hold_history(lsn);
    let is_snapshot = is_archived(lsn) && archive::open_lsn(lsn);
    if !is_snapshot && lsn < positions.protected_lsn.get_lsn() && IMPORTED_LSN.get() != Some(lsn) {
        let is_answered = positions.pin_requests.send_request();
        freshness::wait_for_progress(Instant::now(), is_answered, || {
            format!("it cannot pin LSN {lsn} in the object store")
        });
        let protected_lsn = positions.protected_lsn.get_lsn();
        if is_expired(protected_lsn) {
            set_hold(previous_lsn);
            set_archive_hold(previous_archive_lsn);
            report_expired_lsn(lsn, protected_lsn);
        }
    }
}

fn set_hold(lsn: Option<Lsn>) {
    HELD_LSN.set(lsn);
    (get_own_slots().1).store(lsn.unwrap_or(Lsn::INVALID).0, SeqCst);
}

fn set_archive_hold(lsn: Option<Lsn>) {
    if ARCHIVE_LSN.replace(lsn) != lsn {
        // SAFETY: PostgreSQL sets this once, on the only thread of a backend.
        let slot = get_shared().get_archive_slot(unsafe { pg_sys::MyProcNumber });
        slot.store(lsn.unwrap_or(Lsn::INVALID).0, SeqCst);
    }
}

/// Like [`release_hold`], but the archives stay, which makes no manifest grow.
pub(crate) fn suspend_hold() {
    set_archive_hold(HELD_LSN.get().into_iter().chain(ARCHIVE_LSN.get()).min());
    set_hold(None);
    IS_HOLD_SUSPENDED.set(true);
}

pub(crate) fn release_hold() {
    IMPORTED_LSN.set(None);
    set_archive_hold(None);
    set_hold(None);
}

/// Sets the first view, before any cache has an entry.
pub(crate) fn initialize_view(lsn: Lsn) {
    if lsn < get_shared().positions.min_client_lsn.get_lsn() {
        let code = PgSqlErrorCode::ERRCODE_CANNOT_CONNECT_NOW;
        ereport!(
            ERROR,
            code,
            "the branch has not finished its initial script"
        );
    }
    hold_history(lsn);
    set_view_lsn(lsn);
}

/// A parallel worker reads only while its leader holds the history.
pub(crate) fn copy_leader_view(leader_number: pg_sys::ProcNumber) {
    let read_slot =
        |slot: &AtomicU64| Some(Lsn(slot.load(SeqCst))).filter(|&lsn| lsn != Lsn::INVALID);
    set_hold(read_slot(get_shared().get_hold_slot(leader_number)));
    set_archive_hold(read_slot(get_shared().get_archive_slot(leader_number)));
    set_view_lsn(Lsn(get_shared().get_view_slot(leader_number).load(SeqCst)));
}

fn set_view_lsn(lsn: Lsn) {
    VIEW_LSN.set(lsn);
    HIGHEST_VIEW_LSN.set(HIGHEST_VIEW_LSN.get().max(lsn));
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

pub(crate) fn are_catalogs_equal(first: Lsn, second: Lsn) -> bool {
    list_invalidations(first, second).is_some_and(|messages| messages.is_empty())
}

/// Returns `None` if the messages are lost or a catalog was rewritten.
pub(crate) fn list_invalidated_relations([first, second]: [Lsn; 2]) -> Option<HashSet<Oid>> {
    let mut relations = HashSet::default();
    for message in list_invalidations(first, second)? {
        // SAFETY: the union consists of integers.
        match unsafe { (i32::from(message.id), message.rc.relId) } {
            (pg_sys::SHAREDINVALCATALOG_ID | pg_sys::SHAREDINVALRELMAP_ID, _)
            | (pg_sys::SHAREDINVALRELCACHE_ID, Oid::INVALID) => {
                return None;
            }
            (pg_sys::SHAREDINVALRELCACHE_ID, relation) => relations.extend([relation]),
            _ => {}
        }
    }
    Some(relations)
}

/// Returns the sorted `xmin` of each row that [`list_catalog_rows`] finds.
pub(crate) fn list_row_xmins(
    catalog: Oid,
    column: pg_sys::AttrNumber,
    value: Oid,
    lsn: Lsn,
) -> Vec<u32> {
    // SAFETY: a row of a scan has a header.
    let get_xmin =
        |row: pg_sys::HeapTuple| unsafe { (*(*row).t_data).t_choice.t_heap.t_xmin.into() };
    list_catalog_rows(catalog, column, value, lsn, get_xmin)
}

/// Pushes an active snapshot at `lsn`, whose history must be held, and returns it.
pub(crate) fn push_snapshot(lsn: Lsn) -> pg_sys::Snapshot {
    // SAFETY: only the private copy is modified.
    unsafe {
        pg_sys::PushCopiedSnapshot(pg_sys::GetCatalogSnapshot(pg_sys::RelationRelationId));
        let snapshot = pg_sys::GetActiveSnapshot();
        (*snapshot).lsn = lsn.0;
        snapshot
    }
}

/// Returns the scan key for `column = value`.
pub(crate) fn build_oid_key(column: pg_sys::AttrNumber, value: Oid) -> pg_sys::ScanKeyData {
    // SAFETY: the function only initializes `key`.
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
        key
    }
}

/// Returns the sorted results of `convert_row` for the rows of `catalog` at `lsn` whose `column`
/// equals `value`. The history at `lsn` must be held. It uses no index, which can have been rebuilt.
pub(crate) fn list_catalog_rows<T: Ord>(
    catalog: Oid,
    column: pg_sys::AttrNumber,
    value: Oid,
    lsn: Lsn,
    convert_row: impl Fn(pg_sys::HeapTuple) -> T,
) -> Vec<T> {
    list_table_rows(
        catalog,
        &mut [build_oid_key(column, value)],
        lsn,
        convert_row,
    )
}

/// Like [`list_catalog_rows`], for the rows of any heap table that satisfy `keys`.
pub(crate) fn list_table_rows<T: Ord>(
    table: Oid,
    keys: &mut [pg_sys::ScanKeyData],
    lsn: Lsn,
    convert_row: impl Fn(pg_sys::HeapTuple) -> T,
) -> Vec<T> {
    let lock_mode = pg_sys::AccessShareLock as pg_sys::LOCKMODE;
    let (key_count, keys) = (keys.len() as i32, keys.as_mut_ptr());
    let mut rows = Vec::new();
    // SAFETY: this is a catalog scan, with a private copy of a snapshot whose history is held.
    unsafe {
        let table = pg_sys::table_open(table, lock_mode);
        let snapshot = push_snapshot(lsn);
        let scan =
            pg_sys::systable_beginscan(table, Oid::INVALID, false, snapshot, key_count, keys);
        while let Some(row) = pg_sys::systable_getnext(scan).as_mut() {
            rows.push(convert_row(row));
        }
        pg_sys::systable_endscan(scan);
        pg_sys::PopActiveSnapshot();
        pg_sys::table_close(table, lock_mode);
    }
    rows.sort_unstable();
    rows
}

/// Returns the file number of `catalog` in the relation map of `lsn`, whose history must be held.
pub(crate) fn read_mapped_file_number(catalog: Oid, lsn: Lsn) -> Oid {
    let view_lsn = VIEW_LSN.replace(lsn);
    // SAFETY: the function only reads the path. It opens the relation map of `VIEW_LSN`.
    let read_map = PgTryBuilder::new(|| unsafe {
        let path = match pg_sys::IsSharedRelation(catalog) {
            true => c"global".as_ptr(),
            false => pg_sys::DatabasePath,
        };
        ffi::RelationMapOidToFilenumberForDatabase(path, catalog)
    });
    read_map.finally(|| VIEW_LSN.set(view_lsn)).execute()
}

/// Tells whether the current database exists at `lsn`, whose history must be held. The view cannot
/// move there to find out, because a database that is absent or half created has no catalogs.
pub(crate) fn has_database_at(lsn: Lsn) -> bool {
    let (catalog, view_lsn) = (pg_sys::DatabaseRelationId, VIEW_LSN.get());
    let lock_mode = pg_sys::AccessShareLock as pg_sys::LOCKMODE;
    let file_number = read_mapped_file_number(catalog, lsn);
    open_relations::check_open_catalog(catalog, file_number, lsn);
    // SAFETY: the entry is open, and no scan uses it if its file number differs. The next move, which
    // precedes any other use of a catalog, restores that number because the caches are marked as stale.
    unsafe {
        let table = pg_sys::table_open(catalog, lock_mode);
        if (*table).rd_locator.relNumber != file_number {
            ARE_CACHES_STALE.set(true);
            if !(*table).rd_smgr.is_null() {
                pg_sys::smgrunpin(std::mem::take(&mut (*table).rd_smgr));
            }
            (*table).rd_locator.relNumber = file_number;
        }
        let column = pg_sys::Anum_pg_database_oid as pg_sys::AttrNumber;
        let xmins = list_row_xmins(catalog, column, pg_sys::MyDatabaseId, lsn);
        pg_sys::table_close(table, lock_mode);
        move_view(view_lsn);
        !xmins.is_empty()
    }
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

/// Ends a session that was still connecting when the startup process signaled its database's backends.
fn check_database_drop(lsn: Lsn) {
    let messages = list_invalidations(HIGHEST_VIEW_LSN.get().min(lsn), lsn);
    if messages.iter().flatten().any(is_database_drop) {
        ereport!(
            PgLogLevel::FATAL,
            PgSqlErrorCode::ERRCODE_DATABASE_DROPPED,
            "terminating connection because its database was dropped or moved"
        );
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
    if has_changes {
        check_database_drop(lsn);
    }
    // In a log outage, an open cursor could not read a catalog page whose WAL storage lacks.
    // Uncommitted DDL changes such pages without a message.
    if lsn > VIEW_LSN.get()
        && (has_changes || get_shared().positions.catalog_write_lsn.get_lsn() > VIEW_LSN.get())
        && has_snapshot()
    {
        storage_wait::require_storage_or_writer(lsn);
    }
    let open_relations = if has_changes {
        open_relations::check_open_relations(VIEW_LSN.get(), lsn)
    } else {
        Vec::new()
    };
    // Invalidation messages name only what a plan from before their commit can depend on. A later
    // plan does not depend on a dropped child table, and an earlier one not on a shadowing table.
    let is_rewind = has_changes && VIEW_LSN.get().min(lsn) < HIGHEST_VIEW_LSN.get();
    // On the writer, a lock delays DDL, so PL/pgSQL keeps its functions' state for the transaction.
    // It discards that state together with its plans.
    let needs_new_plans = is_rewind
        || has_changes
            && list_invalidated_relations([VIEW_LSN.get(), lsn])
                .is_none_or(|oids| oids.into_iter().any(is_relation_locked));
    CATALOG_VERSION.set(CATALOG_VERSION.get() + u64::from(has_changes));
    REWIND_COUNT.set(REWIND_COUNT.get() + u64::from(is_rewind));
    set_view_lsn(lsn);
    ARE_CACHES_STALE.set(true);
    // SAFETY: the caller's guarantee makes this a point at which PostgreSQL accepts messages.
    unsafe {
        pg_sys::InvalidateCatalogSnapshot();
        if needs_new_plans {
            pg_sys::ResetPlanCache();
        }
        if is_rewind {
            // A domain's cached checks have inlined functions, which no message invalidates.
            pg_sys::CallSyscacheCallbacks(pg_sys::SysCacheIdentifier::CONSTROID as i32, 0);
        }
        match messages {
            Some(mut messages) => (messages.iter_mut())
                .for_each(|message| pg_sys::LocalExecuteInvalidationMessage(message)),
            None => pg_sys::InvalidateSystemCaches(),
        }
    }
    ARE_CACHES_STALE.set(false);
    open_relations.iter().for_each(OpenRelation::check_storage);
}

pub(crate) fn is_relation_locked(relation: Oid) -> bool {
    let lock_mode = pg_sys::AccessShareLock as pg_sys::LOCKMODE;
    // SAFETY: the function reads the backend's own lock table.
    unsafe { pg_sys::CheckRelationOidLockedByMe(relation, lock_mode, true) }
}

pub(crate) extern "C" fn get_catalog_version() -> u64 {
    CATALOG_VERSION.get()
}

pub(crate) extern "C" fn get_rewind_count() -> u64 {
    REWIND_COUNT.get()
}

/// Raises a serialization failure whose message is the quoted name of `relation`, then `reason`.
///
/// # Safety
/// `relation` must be open.
pub(crate) unsafe fn report_conflict(level: PgLogLevel, relation: pg_sys::Relation, reason: &str) {
    // SAFETY: the caller's guarantee.
    let name = unsafe { get_relation_name(relation) };
    let code = PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
    ereport!(level, code, format!("\"{name}\" {reason}"));
}

/// # Safety
/// `relation` must be open.
pub(crate) unsafe fn get_relation_name(relation: pg_sys::Relation) -> String {
    // SAFETY: an open relation has a `pg_class` row, whose name is a C string.
    unsafe { read_c_string((*(*relation).rd_rel).relname.data.as_ptr()) }
}
