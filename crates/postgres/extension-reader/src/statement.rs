//! The choice of a view for each statement.
//!
//! **Invariant:** a query starts only after its statement has checked freshness, the session's
//! identity and revocations. A statement that needs no writer, such as `FETCH`, makes those checks
//! only if its portal is expected to start queries. [`check_late_query`] covers any other query.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, CString, c_char, c_int};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use lakeshared_extension_pages::storage;
use lakeshared_types::{Lsn, Xid};
use pgrx::pg_sys::{NodeTag, TransactionId, XLogRecPtr};
use pgrx::prelude::*;

use crate::as_of::AsOf;
use crate::bound_portals::{check_bound_portal, take_last_portal};
use crate::held_cursors::HeldCursor;
use crate::shared::get_shared;
use crate::storage_wait::{find_leader_number, set_needs_freshness, wait_for_storage};
use crate::unguarded::{self, run_guarded};
use crate::{
    current_privileges, cursors, freshness, held_cursors, index_prefetch, open_relations,
    planner_inputs, portal_functions, privileges, settings, temp_tables, toast, view,
};

/// A new session waits this long for the handshakes that would otherwise delay its first lookup.
const STORAGE_CONNECT_WAIT: Duration = Duration::from_millis(50);

static PREVIOUS_EXECUTOR_HOOK: OnceLock<pg_sys::ExecutorStart_hook_type> = OnceLock::new();

thread_local! {
    /// The value of `lakeshared.as_of` for which the view was chosen.
    static VIEW_AS_OF: RefCell<Option<CString>> = const { RefCell::new(None) };
    /// Whether that setting, here or in the exporter of the snapshot, selected the view.
    static IS_VIEW_EARLIER: Cell<bool> = const { Cell::new(false) };
    /// False in login triggers and parallel workers, which ignore `lakeshared.as_of`.
    static HAS_BEGUN_STATEMENT: Cell<bool> = const { Cell::new(false) };
    /// The view's LSN before a fetch moved it to that of its cursor. Its history is held.
    static SAVED_VIEW_LSN: Cell<Option<Lsn>> = const { Cell::new(None) };
    /// Whether the current statement has made the checks that a query needs.
    static IS_ACCESS_CHECKED: Cell<bool> = const { Cell::new(false) };
    /// The fresh LSN of the last statement that made them.
    static CHECKED_LSN: Cell<Lsn> = const { Cell::new(Lsn::INVALID) };
    /// Whether a statement of the current transaction block has read at an earlier LSN.
    static HAS_READ_PAST: Cell<bool> = const { Cell::new(false) };
}

#[derive(Clone, Copy, PartialEq)]
enum StatementKind {
    /// It starts no new read, so it runs even while no writer is reachable.
    Control,
    /// It needs the newest roles and privileges, whatever `lakeshared.as_of` says.
    Setting,
    /// Like `Setting`, but it depends on no privilege, so it leaves an earlier view to open cursors.
    UnprivilegedSetting,
    Query,
}

/// # Safety
/// `statement` must be null or a raw parse tree.
unsafe fn classify_statement(statement: *mut pg_sys::Node, needs_snapshot: bool) -> StatementKind {
    // SAFETY: the caller's guarantee. The tag identifies the node's type.
    let get_set_kind = || unsafe { (*statement.cast::<pg_sys::VariableSetStmt>()).kind };
    // SAFETY: the same.
    let is_unprivileged = || unsafe { is_unprivileged_setting(statement.cast()) };
    // SAFETY: the caller's guarantee.
    match unsafe { statement.as_ref() }.map(|node| node.type_) {
        // These take the transaction's snapshot if it has none.
        Some(NodeTag::T_ClosePortalStmt | NodeTag::T_DeallocateStmt) if needs_snapshot => {
            StatementKind::Query
        }
        Some(
            NodeTag::T_TransactionStmt
            | NodeTag::T_FetchStmt
            | NodeTag::T_ClosePortalStmt
            | NodeTag::T_DeallocateStmt
            | NodeTag::T_VariableShowStmt,
        ) => StatementKind::Control,
        // `SET TRANSACTION`.
        Some(NodeTag::T_VariableSetStmt)
            if get_set_kind() == pg_sys::VariableSetKind::VAR_SET_MULTI =>
        {
            StatementKind::Control
        }
        Some(NodeTag::T_VariableSetStmt) if is_unprivileged() => StatementKind::UnprivilegedSetting,
        Some(NodeTag::T_VariableSetStmt | NodeTag::T_DiscardStmt) => StatementKind::Setting,
        _ => StatementKind::Query,
    }
}

/// # Safety
/// `statement` must be a raw parse tree.
unsafe fn is_unprivileged_setting(statement: *mut pg_sys::VariableSetStmt) -> bool {
    // SAFETY: the caller's guarantee. Only `RESET ALL` has no name.
    unsafe {
        let name = (*statement).name;
        let find_setting = || pg_sys::find_option(name, false, true, PgLogLevel::ERROR as c_int);
        !name.is_null()
            && find_setting().as_ref().is_none_or(|setting| {
                // `role` and `session_authorization` have this flag.
                setting.flags & pg_sys::GUC_NOT_WHILE_SEC_REST as c_int == 0
                    && setting.context == pg_sys::GucContext::PGC_USERSET
                    && CStr::from_ptr(setting.name) != settings::AS_OF_NAME
            })
    }
}

#[pg_guard]
pub(crate) extern "C-unwind" fn begin_session() {
    extern "C-unwind" fn handle_exit(_code: c_int, _argument: pg_sys::Datum) {
        view::release_hold();
    }
    // SAFETY: the callback runs after those that can read a page, and before the `PGPROC` is reused.
    unsafe { pg_sys::on_shmem_exit(Some(handle_exit), pg_sys::Datum::null()) };
    match find_leader_number() {
        Some(leader_number) => view::copy_leader_view(leader_number),
        None => {
            storage::use_client(|client| client.open_connections(STORAGE_CONNECT_WAIT));
            set_needs_freshness(true);
            view::initialize_view(freshness::wait_for_fresh_lsn());
        }
    }
}

#[pg_guard]
pub(crate) unsafe extern "C-unwind" fn begin_statement(statement: *mut pg_sys::Node) {
    HAS_BEGUN_STATEMENT.set(true);
    IS_ACCESS_CHECKED.set(false);
    take_last_portal();
    planner_inputs::set_planning(false);
    settings::convert_initial_as_of();
    // SAFETY: PostgreSQL passes a raw parse tree or null. The rest reads the backend's own state.
    let (kind, is_repeatable, has_fixed_snapshot) = unsafe {
        if pg_sys::IsAbortedTransactionBlockState() {
            return;
        }
        let is_repeatable = pg_sys::XactIsoLevel >= pg_sys::XACT_REPEATABLE_READ as c_int;
        (
            classify_statement(statement, is_repeatable && !pg_sys::FirstSnapshotSet),
            is_repeatable,
            is_repeatable && pg_sys::FirstSnapshotSet,
        )
    };
    set_needs_freshness(kind != StatementKind::Control && !has_fixed_snapshot);
    restore_saved_view();
    match kind {
        StatementKind::Query if has_fixed_snapshot => {
            check_as_of_is_unchanged();
            continue_transaction();
        }
        StatementKind::Setting | StatementKind::UnprivilegedSetting if has_fixed_snapshot => {
            continue_transaction()
        }
        // It completes a move that an error interrupted.
        StatementKind::Control if view::has_hold() => view::move_view(view::get_view_lsn()),
        // SAFETY: PostgreSQL passes a raw parse tree or null.
        StatementKind::Control if unsafe { can_use_stored_view(statement) } => {
            use_current_view(choose_stored_lsn())
        }
        StatementKind::Control => use_current_view(get_shared().positions.replay_lsn.get_lsn()),
        StatementKind::UnprivilegedSetting
            if view::has_hold() && privileges::is_selected_lsn(view::get_view_lsn()) =>
        {
            privileges::move_to_earlier_view(view::get_view_lsn(), freshness::wait_for_fresh_lsn());
        }
        StatementKind::Setting | StatementKind::UnprivilegedSetting => {
            use_current_view(freshness::wait_for_fresh_lsn())
        }
        StatementKind::Query if is_repeatable => {
            begin_query();
            wait_for_storage(view::get_view_lsn());
        }
        StatementKind::Query => begin_query(),
    }
    // SAFETY: the tag identifies the node's type.
    unsafe {
        if pgrx::is_a(statement, NodeTag::T_FetchStmt) {
            resume_cursor((*statement.cast::<pg_sys::FetchStmt>()).portalname, false);
        } else if pgrx::is_a(statement, NodeTag::T_DeclareCursorStmt) {
            wait_for_storage(view::get_view_lsn());
        } else if pgrx::is_a(statement, NodeTag::T_TransactionStmt)
            && (*statement.cast::<pg_sys::TransactionStmt>()).kind
                == pg_sys::TransactionStmtKind::TRANS_STMT_COMMIT
        {
            check_holdable_cursors();
        }
    }
}

/// Returns whether the control statement checks no privilege, and the session has temporary tables or
/// held cursors for which it can read the catalogs.
///
/// # Safety
/// `statement` must be null or a raw parse tree.
unsafe fn can_use_stored_view(statement: *mut pg_sys::Node) -> bool {
    let tags = [NodeTag::T_TransactionStmt, NodeTag::T_FetchStmt];
    // SAFETY: the caller's guarantee.
    tags.into_iter()
        .any(|tag| unsafe { pgrx::is_a(statement, tag) })
        && (temp_tables::has_temp_schema() || held_cursors::has_cursors())
}

/// Returns a recent LSN whose catalog pages storage can serve in a log outage, unless a query of the
/// session has used a later one.
fn choose_stored_lsn() -> Lsn {
    let positions = get_shared().positions;
    let lsn = (positions.storage_lsn.get_lsn()).max(freshness::get_last_fresh_lsn());
    if positions.history_floor.get_lsn() <= lsn && !privileges::has_unchecked_identity() {
        view::hold_history(lsn);
        if !view::is_archived(lsn) {
            return lsn;
        }
    }
    positions.replay_lsn.get_lsn()
}

/// Selects the view in which `COMMIT` stores the rows of the `WITH HOLD` cursors. No cursor can run in a
/// view that is earlier than its LSN.
fn check_holdable_cursors() {
    let find_cursor = |name: &CString| {
        // SAFETY: `name` is a C string, and a portal with an LSN has started its query.
        unsafe {
            let portal = pg_sys::GetPortalByName(name.as_ptr());
            Some((cursors::get_portal_lsn(portal)?, needs_access_check(portal)))
        }
    };
    let names = portal_functions::list_holdable_cursors();
    let cursors = Vec::from_iter(names.iter().filter_map(find_cursor));
    if let Some(&(lsn, _)) = cursors.iter().max()
        && cursors.iter().any(|&(_, needs_check)| needs_check)
    {
        check_portal_access(lsn);
    }
}

/// Prepares an Execute message.
#[pg_guard]
pub(crate) unsafe extern "C-unwind" fn resume_portal(name: *const c_char) {
    // SAFETY: `name` is a C string that names a portal. Its list of statements is not freed.
    unsafe {
        let portal = pg_sys::GetPortalByName(name);
        let follows_bind = take_last_portal() == portal;
        let statements = pgrx::PgList::<pg_sys::PlannedStmt>::from_pg((*portal).stmts);
        let command = (statements.head()).map_or(std::ptr::null_mut(), |plan| (*plan).utilityStmt);
        // A write or a utility command takes its snapshot now.
        if (*portal).queryDesc.is_null() && (*portal).holdStore.is_null() {
            // The parameters of any statement are converted in the view of a query.
            let has_query_view = !(*portal).portalParams.is_null()
                && classify_statement(command, false) != StatementKind::Query;
            if !follows_bind || has_query_view {
                begin_statement(command);
            }
            if !pg_sys::IsAbortedTransactionBlockState() {
                check_bound_portal(name);
            }
        } else if pgrx::is_a(command, NodeTag::T_FetchStmt) {
            // The portal has stored the rows that it fetched.
            let cursor_name = (*command.cast::<pg_sys::FetchStmt>()).portalname;
            resume_stored_rows(pg_sys::GetPortalByName(cursor_name));
        } else {
            IS_ACCESS_CHECKED.set(IS_ACCESS_CHECKED.get() && follows_bind);
            resume_cursor(name, follows_bind);
        }
    }
}

/// Leaves an earlier view for a cursor with newer rows, to which its privileges must not apply.
///
/// # Safety
/// `name` must be a C string.
unsafe fn resume_cursor(name: *const c_char, follows_bind: bool) {
    // SAFETY: the caller's guarantee. Drivers name the portals that they suspend.
    let (portal, is_named) = unsafe { (pg_sys::GetPortalByName(name), *name != 0) };
    // SAFETY: the portal is null or exists.
    let Some(lsn) = (unsafe { cursors::get_portal_lsn(portal) }) else {
        // SAFETY: the same.
        return unsafe { resume_stored_rows(portal) };
    };
    if is_named {
        set_needs_freshness(false);
    }
    restore_saved_view();
    // SAFETY: the portal has an LSN, so its query has started.
    if !follows_bind && unsafe { needs_access_check(portal) } {
        check_portal_access(lsn);
    } else {
        use_portal_view(lsn);
    }
    // SAFETY: `name` is a C string. A conflict in a move closes the unnamed portal.
    if unsafe { pg_sys::GetPortalByName(name) }.is_null() {
        let code = PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
        ereport!(
            ERROR,
            code,
            "a relation of the portal was dropped or rewritten"
        );
    }
    // SAFETY: the portal exists, and has an LSN.
    unsafe { cursors::check_portal_types(pg_sys::GetPortalByName(name)) };
    if is_named {
        wait_for_storage(lsn);
    }
}

fn is_repeatable_read() -> bool {
    // SAFETY: this reads the backend's own state.
    unsafe { pg_sys::XactIsoLevel >= pg_sys::XACT_REPEATABLE_READ as c_int }
}

/// Selects the view for a portal at `lsn` that starts no query. It must work without a writer, so it
/// checks privileges at the replay LSN.
fn use_portal_view(lsn: Lsn) {
    let replay_lsn = get_shared().positions.replay_lsn.get_lsn();
    if !is_repeatable_read() {
        // A cursor keeps its LSN, whatever the setting has become.
        VIEW_AS_OF.set(settings::get_as_of());
    }
    if lsn > view::get_view_lsn() {
        privileges::check_identity(replay_lsn);
    }
    // It also completes a move that an error interrupted.
    let view_lsn = lsn.max(view::get_view_lsn());
    if IS_VIEW_EARLIER.get() && privileges::is_selected_lsn(view_lsn) {
        return privileges::move_to_earlier_view(view_lsn, replay_lsn);
    }
    view::move_view(view_lsn);
    if privileges::is_selected_lsn(lsn) {
        privileges::check_as_of_grant(replay_lsn);
    }
}

fn is_access_revocable() -> bool {
    privileges::can_lose_access() || privileges::has_unchecked_identity()
}

/// Tells whether `portal` needs [`check_portal_access`].
///
/// # Safety
/// The portal's query must have been started.
unsafe fn needs_access_check(portal: pg_sys::Portal) -> bool {
    // SAFETY: the caller's guarantee.
    is_access_revocable() && unsafe { portal_functions::can_start_queries(portal) }
}

/// Selects the view for the queries of a portal at `lsn`, with the checks of a new statement.
fn check_portal_access(lsn: Lsn) {
    if is_repeatable_read() {
        return continue_transaction();
    }
    set_needs_freshness(true);
    let fresh_lsn = freshness::wait_for_fresh_lsn();
    VIEW_AS_OF.set(settings::get_as_of());
    if privileges::is_selected_lsn(lsn) {
        let view_lsn = view::get_view_lsn();
        if !open_relations::can_move_view(view_lsn, lsn) {
            // `check_late_query` refuses the portal's queries.
            set_needs_freshness(false);
            return use_portal_view(lsn);
        }
        SAVED_VIEW_LSN.set(Some(view_lsn).filter(|&view_lsn| view_lsn != lsn));
        privileges::move_to_earlier_view(lsn, fresh_lsn);
    } else {
        privileges::check_identity(fresh_lsn);
        let is_earlier = privileges::is_selected_lsn(view::get_view_lsn());
        let view_lsn = if is_earlier {
            lsn
        } else {
            lsn.max(view::get_view_lsn())
        };
        IS_VIEW_EARLIER.set(false);
        current_privileges::revoke_privileges();
        view::move_view(view_lsn);
        privileges::move_to_transaction_view(view_lsn, fresh_lsn);
    }
    record_access_check(fresh_lsn);
    set_needs_freshness(false);
}

fn record_access_check(fresh_lsn: Lsn) {
    IS_ACCESS_CHECKED.set(true);
    CHECKED_LSN.set(fresh_lsn);
}

/// Refuses a query that a portal starts with other privileges than a new statement would have. The
/// view cannot move inside a statement.
///
/// # Safety
/// `query` must be the argument of `ExecutorStart`.
unsafe fn check_late_query(query: *mut pg_sys::QueryDesc) {
    // SAFETY: the caller's guarantee. The active portal exists.
    let (is_restart, snapshot_lsn) = unsafe {
        (
            (pg_sys::ActivePortal.as_ref()).is_some_and(|portal| portal.queryDesc == query),
            (*query).snapshot.as_ref().map(|snapshot| Lsn(snapshot.lsn)),
        )
    };
    if is_restart || !is_access_revocable() {
        return;
    }
    let view_lsn = view::get_view_lsn();
    if let Some(lsn) = snapshot_lsn
        && privileges::is_selected_lsn(lsn)
        && lsn < view_lsn
    {
        ereport!(
            ERROR,
            PgSqlErrorCode::ERRCODE_ACTIVE_SQL_TRANSACTION,
            format!("a cursor of the earlier LSN {lsn} cannot start a query at LSN {view_lsn}"),
            "Use a top-level FETCH."
        );
    }
    if !IS_ACCESS_CHECKED.get() {
        let fresh_lsn = freshness::wait_for_fresh_lsn();
        if privileges::has_unchecked_identity()
            || !view::are_catalogs_equal(CHECKED_LSN.get(), fresh_lsn)
        {
            ereport!(
                ERROR,
                PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE,
                "a cursor cannot start a query, because its privileges may have changed"
            );
        }
        record_access_check(fresh_lsn);
    }
}

/// # Safety
/// `portal` must be null or an existing portal.
unsafe fn resume_stored_rows(portal: pg_sys::Portal) {
    // SAFETY: the caller's guarantee.
    match unsafe { held_cursors::find_cursor(portal) } {
        Some(cursor) => {
            set_needs_freshness(false);
            use_held_cursor_view(cursor, get_shared().positions.replay_lsn.get_lsn());
        }
        None => restore_saved_view(),
    }
}

/// A cursor of `lakeshared.as_of` has the catalogs of its LSN. Any other one must not use earlier ones.
fn use_held_cursor_view(cursor: HeldCursor, replay_lsn: Lsn) {
    // No `begin_statement` precedes an Execute message for the cursor itself.
    restore_saved_view();
    if !view::has_hold() {
        use_current_view(choose_stored_lsn());
    }
    let view_lsn = view::get_view_lsn();
    if cursor.is_earlier {
        SAVED_VIEW_LSN.set(Some(view_lsn));
        privileges::move_to_earlier_view(cursor.lsn, replay_lsn);
    } else if cursor.needs_current_view(view_lsn, replay_lsn) {
        SAVED_VIEW_LSN.set(Some(view_lsn));
        privileges::check_identity(replay_lsn);
        view::move_view(replay_lsn);
    }
}

/// Leaves the view of a cursor, which applies only to its own fetch.
fn restore_saved_view() {
    if let Some(lsn) = SAVED_VIEW_LSN.get() {
        view::move_view(lsn);
        SAVED_VIEW_LSN.set(None);
    }
}

#[pg_guard]
pub(crate) extern "C-unwind" fn begin_procedure_transaction() {
    enter_idle_state();
    begin_query();
}

fn use_current_view(lsn: Lsn) {
    VIEW_AS_OF.set(None);
    IS_VIEW_EARLIER.set(false);
    current_privileges::revoke_privileges();
    view::move_view(lsn);
    privileges::check_identity(lsn);
}

/// Applies the revocations that followed the transaction's snapshot.
fn continue_transaction() {
    // SAFETY: the transaction has its snapshot, which the function only returns.
    let snapshot_lsn = Lsn(unsafe { (*pg_sys::GetTransactionSnapshot()).lsn });
    // It completes a move that an error interrupted.
    view::move_view(view::get_view_lsn());
    let needs_freshness = is_access_revocable();
    set_needs_freshness(needs_freshness);
    let fresh_lsn = match needs_freshness {
        true => freshness::wait_for_fresh_lsn(),
        false => freshness::wait_for_newest_known_lsn(),
    };
    match IS_VIEW_EARLIER.get() {
        true => privileges::move_to_earlier_view(snapshot_lsn, fresh_lsn),
        false => privileges::move_to_transaction_view(snapshot_lsn, fresh_lsn),
    }
    record_access_check(fresh_lsn);
    set_needs_freshness(false);
}

fn resolve_as_of() -> Option<Lsn> {
    let as_of = AsOf::parse_value(&settings::get_as_of()?);
    Some(
        as_of
            .expect("the check hook accepted the value")
            .resolve_lsn(),
    )
}

fn begin_query() {
    let as_of_lsn = resolve_as_of();
    let start_time = Instant::now();
    let fresh_lsn = freshness::wait_for_fresh_lsn();
    settings::record_freshness_wait(start_time.elapsed());
    let Some(lsn) = as_of_lsn else {
        use_current_view(fresh_lsn);
        return record_access_check(fresh_lsn);
    };
    if lsn > fresh_lsn {
        ereport!(
            ERROR,
            PgSqlErrorCode::ERRCODE_INVALID_PARAMETER_VALUE,
            format!(
                "lakeshared.as_of is {lsn}, which is in the future: the log ends at {fresh_lsn}"
            )
        );
    }
    VIEW_AS_OF.set(settings::get_as_of());
    IS_VIEW_EARLIER.set(true);
    privileges::move_to_earlier_view(lsn, fresh_lsn);
    record_access_check(fresh_lsn);
}

/// A query must not silently run at another position than the setting shows.
fn check_as_of_is_unchanged() {
    if VIEW_AS_OF.with_borrow(|as_of| *as_of != settings::get_as_of()) {
        ereport!(
            ERROR,
            PgSqlErrorCode::ERRCODE_ACTIVE_SQL_TRANSACTION,
            "lakeshared.as_of cannot change inside a statement, or after a REPEATABLE READ \
             transaction has its snapshot"
        );
    }
}

#[pg_guard]
pub(crate) extern "C-unwind" fn enter_idle_state() {
    take_last_portal();
    // SAFETY: this reads the backend's own state.
    let is_in_block = unsafe { pg_sys::IsTransactionBlock() };
    if view::has_snapshot() {
        return;
    }
    HAS_READ_PAST.set(is_in_block && (HAS_READ_PAST.get() || privileges::has_selected_lsns()));
    SAVED_VIEW_LSN.set(None);
    privileges::clear_selected_lsns();
    toast::clear_source_lsns();
    match HAS_READ_PAST.get() {
        true => view::suspend_hold(),
        false => view::release_hold(),
    }
}

#[pg_guard]
pub(crate) extern "C-unwind" fn get_snapshot_lsn() -> XLogRecPtr {
    view::get_view_lsn().0
}

/// Selects the view of a transaction that has just imported a snapshot at `lsn`.
pub(crate) fn use_imported_view(lsn: Lsn, is_earlier: bool) {
    VIEW_AS_OF.set(settings::get_as_of().filter(|_| resolve_as_of() == Some(lsn)));
    IS_VIEW_EARLIER.set(is_earlier);
    view::hold_imported_history(lsn);
    if !is_earlier {
        current_privileges::revoke_privileges();
        view::move_view(lsn);
    }
    // In a procedure, queries follow without another top-level statement.
    continue_transaction();
}

pub(crate) extern "C" fn is_running_at(xid: TransactionId, lsn: XLogRecPtr) -> bool {
    (get_shared().end_lsns).is_running_at(Xid(xid.into()), Lsn(lsn))
}

pub(crate) fn install_executor_hook() {
    // SAFETY: the postmaster has one thread, and has not forked yet.
    unsafe {
        PREVIOUS_EXECUTOR_HOOK.get_or_init(|| pg_sys::ExecutorStart_hook);
        pg_sys::ExecutorStart_hook = Some(start_executor);
    }
}

/// Catches a function that changes `lakeshared.as_of` and then runs a query.
unsafe extern "C-unwind" fn start_executor(query: *mut pg_sys::QueryDesc, flags: c_int) {
    // SAFETY: the arguments are passed on unchanged.
    unsafe {
        run_guarded(|| {
            // A foreign key's query reads only temporary tables, and can run in `COMMIT`.
            let is_internal = privileges::is_check_running() || pg_sys::InNoForceRLSOperation();
            if HAS_BEGUN_STATEMENT.get() && !is_internal {
                check_as_of_is_unchanged();
                check_late_query(query);
            }
            portal_functions::record_holdable_cursor();
            cursors::check_query_start(query);
        });
        let hook = PREVIOUS_EXECUTOR_HOOK.get().copied().flatten();
        hook.unwrap_or(unguarded::standard_ExecutorStart)(query, flags);
        if pg_sys::ParallelWorkerNumber < 0 {
            run_guarded(|| index_prefetch::prefetch_lookups(query));
        }
    }
}
