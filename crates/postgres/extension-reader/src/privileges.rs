//! The checks that keep an old view, which shows the privileges of its time, from restoring access.
//!
//! A view that the user selects needs `GRANT SET ON PARAMETER lakeshared.as_of` in the newest
//! catalogs. The view of a `REPEATABLE READ` transaction stays at its snapshot only until access
//! narrows. Then it moves to the newest catalogs, which the writer would use too.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, CString, c_int};

use foldhash::HashSet;
use lakeshared_types::Lsn;
use pgrx::pg_sys::{Oid, SysCacheIdentifier};
use pgrx::prelude::*;

use crate::role_rows::{ROLE_PG_DATABASE_OWNER, find_parameter_grant};
use crate::{current_privileges, open_relations, settings, storage_wait, temp_tables, view};

const ACCESS_FACTS_QUERY: &str = concat!(include_str!("access_facts.sql"), "\0");
/// The catalog caches that decide whether a role is a superuser or may set a parameter.
const ROLE_CACHES: [SysCacheIdentifier::Type; 3] = [
    SysCacheIdentifier::AUTHOID,
    SysCacheIdentifier::AUTHMEMROLEMEM,
    SysCacheIdentifier::PARAMETERACLOID,
];

/// A successful check of the grant on `lakeshared.as_of`.
struct GrantApproval {
    user: Oid,
    fresh_lsn: Lsn,
    /// Membership in `pg_database_owner` follows `pg_database`, and can confer the grant.
    depends_on_database: bool,
    /// See [`list_role_row_hashes`].
    role_row_hashes: HashSet<(SysCacheIdentifier::Type, u32)>,
}

#[derive(Clone, Copy)]
struct Approval {
    user: Oid,
    lsn: Lsn,
    fresh_lsn: Lsn,
}

thread_local! {
    static GRANT_APPROVAL: RefCell<Option<GrantApproval>> = const { RefCell::new(None) };
    /// The earlier LSN at which the current database was last found to exist.
    static DATABASE_LSN: Cell<Option<Lsn>> = const { Cell::new(None) };
    /// The last comparison in which access had not narrowed.
    static SNAPSHOT_APPROVAL: Cell<Option<Approval>> = const { Cell::new(None) };
    /// The session user and the role when a statement last entered an earlier view.
    static AS_OF_IDENTITY: Cell<Option<[Oid; 2]>> = const { Cell::new(None) };
    /// The earlier views since the session last had no snapshot.
    static SELECTED_LSNS: RefCell<HashSet<Lsn>> = RefCell::default();
    static IS_CHECK_RUNNING: Cell<bool> = const { Cell::new(false) };
}

impl Approval {
    fn new(lsn: Lsn, fresh_lsn: Lsn) -> Approval {
        Approval {
            // SAFETY: the function reads the backend's own state.
            user: unsafe { pg_sys::GetUserId() },
            lsn,
            fresh_lsn,
        }
    }

    /// Returns the LSN through which `previous` has checked the same user and view.
    fn find_checked_lsn(&self, previous: Option<Approval>) -> Option<Lsn> {
        let previous = previous.filter(|other| (other.user, other.lsn) == (self.user, self.lsn));
        previous.map(|previous| previous.fresh_lsn)
    }
}

pub(crate) fn is_check_running() -> bool {
    IS_CHECK_RUNNING.get()
}

/// Tells whether the current user is a superuser in the view.
pub(crate) fn is_superuser() -> bool {
    // SAFETY: the caller is in a transaction.
    unsafe { pg_sys::superuser() }
}

/// The bootstrap superuser is the only role that cannot lose `SUPERUSER`.
pub(crate) fn can_lose_access() -> bool {
    // SAFETY: the function reads the backend's own state.
    unsafe { pg_sys::GetOuterUserId() != pg_sys::BOOTSTRAP_SUPERUSERID.into() }
}

pub(crate) fn is_unknown_role(role: Oid) -> bool {
    // SAFETY: the caller is in a transaction.
    unsafe { pg_sys::GetUserNameFromId(role, true).is_null() }
}

/// Tells whether `is_relevant` can hold for the cache and the key's hash of a row that changed
/// between the two LSNs.
fn has_row_change(
    [first, second]: [Lsn; 2],
    is_relevant: impl Fn(SysCacheIdentifier::Type, u32) -> bool,
) -> bool {
    view::list_invalidations(first, second).is_none_or(|messages| {
        // SAFETY: the union consists of integers. Only a catalog cache's message has no negative ID.
        let mut rows = messages.iter().map(|message| unsafe { message.cc });
        rows.any(|row| u32::try_from(row.id).is_ok_and(|cache| is_relevant(cache, row.hashValue)))
    })
}

fn are_roles_equal(first: Lsn, second: Lsn) -> bool {
    !has_row_change([first, second], |cache, _| ROLE_CACHES.contains(&cache))
}

/// Returns the cache and the key's hash of the row of `user`, and of the memberships with
/// `membership_keys`. No other such row can revoke its privileges.
fn list_role_row_hashes(
    user: Oid,
    membership_keys: Vec<[Oid; 3]>,
) -> HashSet<(SysCacheIdentifier::Type, u32)> {
    let unused_key = pg_sys::Datum::null();
    // SAFETY: the caller is in a transaction, and each key of both caches is an OID.
    let compute_hash = |cache: SysCacheIdentifier::Type, keys: [Oid; 3]| unsafe {
        let [first, second, third] = keys.map(pg_sys::Datum::from);
        (
            cache,
            pg_sys::GetSysCacheHashValue(cache as c_int, first, second, third, unused_key),
        )
    };
    let user_key = [user, Oid::INVALID, Oid::INVALID];
    (membership_keys.into_iter())
        .map(|key| compute_hash(SysCacheIdentifier::AUTHMEMROLEMEM, key))
        .chain([compute_hash(SysCacheIdentifier::AUTHOID, user_key)])
        .collect()
}

/// Returns the keys of the direct and indirect memberships of the current `user`, unless it is a superuser.
fn list_membership_keys(user: Oid) -> Vec<[Oid; 3]> {
    let (unused_key, mut keys) = (pg_sys::Datum::null(), Vec::new());
    let mut members = Vec::from_iter((!is_superuser()).then_some(user));
    let mut visited_roles = HashSet::default();
    while let Some(member) = members.pop() {
        // SAFETY: the list is pinned until its release. A row of `pg_auth_members` starts with its
        // OID and the cache's key: the role, the member and the grantor.
        unsafe {
            let cache = SysCacheIdentifier::AUTHMEMMEMROLE as c_int;
            let list = pg_sys::SearchSysCacheList(cache, 1, member.into(), unused_key, unused_key);
            for &entry in (*list).members.as_slice((*list).n_members as usize) {
                let [_, key @ ..] =
                    *pg_sys::heap_tuple_get_struct::<[Oid; 4]>(&raw mut (*entry).tuple);
                keys.push(key);
                members.extend(visited_roles.insert(key[0]).then_some(key[0]));
            }
            pg_sys::ReleaseCatCacheList(list);
        }
    }
    keys
}

fn get_identity() -> [Oid; 2] {
    // SAFETY: the functions read the backend's own state.
    unsafe { [pg_sys::GetSessionUserId(), pg_sys::GetOuterUserId()] }
}

/// Raises an error unless the current role may read the past. It can move the view to `fresh_lsn`.
pub(crate) fn check_as_of_grant(fresh_lsn: Lsn) {
    // SAFETY: the function reads the backend's own state.
    let user = unsafe { pg_sys::GetUserId() };
    let is_current = |approval: &&mut GrantApproval| {
        approval.user == user
            && !has_row_change([approval.fresh_lsn, fresh_lsn], |cache, hash| {
                cache == SysCacheIdentifier::PARAMETERACLOID
                    || cache == SysCacheIdentifier::DATABASEOID && approval.depends_on_database
                    || approval.role_row_hashes.contains(&(cache, hash))
            })
    };
    let is_renewed = GRANT_APPROVAL.with_borrow_mut(|approval| {
        let approval = approval.as_mut().filter(is_current);
        approval
            .map(|approval| approval.fresh_lsn = fresh_lsn)
            .is_some()
    });
    if is_renewed {
        return;
    }
    if let Some(approval) = approve_without_move(user, fresh_lsn) {
        return GRANT_APPROVAL.set(Some(approval));
    }
    view::move_view(fresh_lsn);
    check_parameter_grant(settings::AS_OF_NAME, user);
    // SAFETY: the caller is in a transaction.
    let depends_on_database = !is_superuser()
        && unsafe { pg_sys::has_privs_of_role(user, ROLE_PG_DATABASE_OWNER.into()) };
    GRANT_APPROVAL.set(Some(GrantApproval {
        user,
        fresh_lsn,
        depends_on_database,
        role_row_hashes: list_role_row_hashes(user, list_membership_keys(user)),
    }));
}

/// Checks the grant if an open cursor prevents a move of the view to `fresh_lsn`. Returns `None` in
/// any other case, and if the grant is not found.
fn approve_without_move(user: Oid, fresh_lsn: Lsn) -> Option<GrantApproval> {
    (view::has_snapshot() && view::is_move_complete()).then_some(())?;
    view::hold_history(fresh_lsn);
    let view_lsn = view::get_view_lsn();
    (view_lsn < fresh_lsn && is_selected_lsn(view_lsn)).then_some(())?;
    storage_wait::require_storage_or_writer(fresh_lsn);
    if open_relations::can_move_view(view_lsn, fresh_lsn)
        || !storage_wait::has_reached_storage(fresh_lsn)
    {
        return None;
    }
    let dependencies = find_parameter_grant(settings::AS_OF_NAME, user, fresh_lsn)?;
    Some(GrantApproval {
        user,
        fresh_lsn,
        depends_on_database: dependencies.is_database_owner,
        role_row_hashes: list_role_row_hashes(user, dependencies.membership_keys),
    })
}

/// Moves the view to `lsn`, which the user selected, or raises an error.
pub(crate) fn move_to_earlier_view(lsn: Lsn, fresh_lsn: Lsn) {
    check_identity(fresh_lsn);
    check_as_of_grant(fresh_lsn);
    current_privileges::update_privileges(lsn, fresh_lsn);
    view::hold_earlier_history(lsn);
    if DATABASE_LSN.get() != Some(lsn) && !is_selected_lsn(lsn) {
        // The lookup needs the files that `pg_database` and its catalogs have in a readable view.
        view::move_view(fresh_lsn);
        if !view::has_database_at(lsn) {
            let message = format!("the current database did not exist at LSN {lsn}");
            ereport!(ERROR, PgSqlErrorCode::ERRCODE_INVALID_CATALOG_NAME, message);
        }
    }
    DATABASE_LSN.set(Some(lsn));
    SELECTED_LSNS.with_borrow_mut(|lsns| lsns.insert(lsn));
    AS_OF_IDENTITY.set(Some(get_identity()));
    view::move_view(lsn);
    current_privileges::restrict_absent_role(lsn, fresh_lsn);
    temp_tables::check_oids_are_unique();
}

/// Tells whether a snapshot of this session at `lsn` was taken in an earlier view.
pub(crate) fn is_selected_lsn(lsn: Lsn) -> bool {
    SELECTED_LSNS.with_borrow(|lsns| lsns.contains(&lsn))
}

pub(crate) fn has_selected_lsns() -> bool {
    SELECTED_LSNS.with_borrow(|lsns| !lsns.is_empty())
}

pub(crate) fn clear_selected_lsns() {
    SELECTED_LSNS.with_borrow_mut(HashSet::clear);
}

pub(crate) fn check_parameter_grant(parameter: &CStr, user: Oid) {
    let (name, mode) = (parameter.as_ptr(), pg_sys::ACL_SET.into());
    // SAFETY: the caller is in a transaction, and `name` is a C string.
    if unsafe { pg_sys::pg_parameter_aclcheck(name, user, mode) } != pg_sys::AclResult::ACLCHECK_OK
    {
        ereport!(
            ERROR,
            PgSqlErrorCode::ERRCODE_INSUFFICIENT_PRIVILEGE,
            "permission denied to read at an earlier LSN",
            format!(
                "The role needs GRANT SET ON PARAMETER {}.",
                parameter.to_string_lossy()
            )
        );
    }
}

/// Tells whether the session has another identity than the one that was last checked.
pub(crate) fn has_unchecked_identity() -> bool {
    AS_OF_IDENTITY
        .get()
        .is_some_and(|other| other != get_identity())
}

/// Ends the session if `set_config` has used an earlier view to assume a role that the newest
/// catalogs deny. An error would not do, because the setting is committed. It can move the view.
pub(crate) fn check_identity(fresh_lsn: Lsn) {
    let identity @ [session_user, role] = get_identity();
    if !has_unchecked_identity() {
        return;
    }
    view::move_view(fresh_lsn);
    // SAFETY: the caller is in a transaction.
    let is_allowed = unsafe {
        let login_user = pg_sys::GetAuthenticatedUserId();
        (session_user == login_user || pg_sys::superuser_arg(login_user))
            && pg_sys::member_can_set_role(session_user, role)
    };
    if !is_allowed {
        ereport!(
            PgLogLevel::FATAL,
            PgSqlErrorCode::ERRCODE_INSUFFICIENT_PRIVILEGE,
            "permission denied for a role that was set under lakeshared.as_of"
        );
    }
    AS_OF_IDENTITY.set(Some(identity));
}

/// Moves the view for a later statement of a transaction whose snapshot is at `snapshot_lsn`.
/// At `fresh_lsn`, `cursors.rs` refuses the relations that were redefined after the snapshot.
pub(crate) fn move_to_transaction_view(snapshot_lsn: Lsn, fresh_lsn: Lsn) {
    let approval = Approval::new(snapshot_lsn, fresh_lsn);
    let checked_lsn = (approval.find_checked_lsn(SNAPSHOT_APPROVAL.get())).unwrap_or(snapshot_lsn);
    let is_unmoved = view::get_view_lsn() == snapshot_lsn;
    let is_approved = is_unmoved
        && (view::are_catalogs_equal(checked_lsn, fresh_lsn)
            || is_superuser() && are_roles_equal(checked_lsn, fresh_lsn)
            || !has_access_narrowed(fresh_lsn));
    SNAPSHOT_APPROVAL.set(is_approved.then_some(approval));
    view::move_view(if is_approved { snapshot_lsn } else { fresh_lsn });
}

/// Compares the view with `fresh_lsn`, and moves it there.
fn has_access_narrowed(fresh_lsn: Lsn) -> bool {
    // A role that is newer than the view has no facts to lose, and no memberships there.
    if get_identity().into_iter().any(is_unknown_role) {
        view::move_view(fresh_lsn);
        return true;
    }
    let earlier_facts = list_access_facts();
    let was_superuser = is_superuser();
    view::move_view(fresh_lsn);
    if was_superuser && is_superuser() {
        return false;
    }
    !earlier_facts.is_subset(&list_access_facts())
}

/// Returns pairs of an object and a fact, as of the view. The query runs as the bootstrap
/// superuser with a safe search path, and does not count as the transaction's first query.
fn list_access_facts() -> HashSet<(CString, CString)> {
    let (mut user, mut context) = (Oid::INVALID, 0);
    IS_CHECK_RUNNING.set(true);
    // SAFETY: the caller is in a transaction, whose abort undoes each of these steps.
    let run_query = move || unsafe {
        pg_sys::GetUserIdAndSecContext(&mut user, &mut context);
        let restricted_context = context | pg_sys::SECURITY_RESTRICTED_OPERATION as c_int;
        pg_sys::SetUserIdAndSecContext(pg_sys::BOOTSTRAP_SUPERUSERID.into(), restricted_context);
        let nest_level = pg_sys::NewGUCNestLevel();
        pg_sys::RestrictSearchPath();
        // A parallel plan would take the transaction's snapshot, at the wrong LSN.
        pg_sys::set_config_option(
            c"max_parallel_workers_per_gather".as_ptr(),
            c"0".as_ptr(),
            pg_sys::GucContext::PGC_USERSET,
            pg_sys::GucSource::PGC_S_SESSION,
            pg_sys::GucAction::GUC_ACTION_SAVE,
            true,
            0,
            false,
        );
        pg_sys::PushCopiedSnapshot(pg_sys::GetCatalogSnapshot(pg_sys::RelationRelationId));
        let facts = fetch_access_facts();
        pg_sys::PopActiveSnapshot();
        pg_sys::AtEOXact_GUC(false, nest_level);
        pg_sys::SetUserIdAndSecContext(user, context);
        facts
    };
    let query = PgTryBuilder::new(run_query);
    query.finally(|| IS_CHECK_RUNNING.set(false)).execute()
}

/// # Safety
/// A snapshot must be active.
unsafe fn fetch_access_facts() -> HashSet<(CString, CString)> {
    // SAFETY: the query returns two columns of text that are never null, which are copied before
    // `SPI_finish` frees them.
    unsafe {
        pg_sys::SPI_connect();
        let (mut argument_type, mut argument) = (pg_sys::OIDOID, pg_sys::MyDatabaseId.into());
        let (query, nulls) = (ACCESS_FACTS_QUERY.as_ptr().cast(), std::ptr::null());
        let status = pg_sys::SPI_execute_with_args(
            query,
            1,
            &mut argument_type,
            &mut argument,
            nulls,
            true,
            0,
        );
        assert_eq!(status, pg_sys::SPI_OK_SELECT as c_int, "the query is valid");
        let table = &*pg_sys::SPI_tuptable;
        let get_text = |index: u64, column| {
            let row = *table.vals.add(index as usize);
            CStr::from_ptr(pg_sys::SPI_getvalue(row, table.tupdesc, column)).to_owned()
        };
        let rows = (0..table.numvals).map(|index| (get_text(index, 1), get_text(index, 2)));
        let facts = rows.collect();
        pg_sys::SPI_finish();
        facts
    }
}
