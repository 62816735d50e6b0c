//! `lakeshared.current_privileges`, which lets an earlier view read what the newest catalogs allow.

use std::cell::{Cell, RefCell};
use std::ptr::null_mut;

use foldhash::HashSet;
use lakeshared_types::Lsn;
use pgrx::pg_sys::{AclResult, Oid};
use pgrx::prelude::*;

use crate::{ffi, privileges, settings, view};

/// From `pg_authid_d.h`.
const ROLE_PG_READ_ALL_DATA: u32 = 6181;
/// `ACL_ID_PUBLIC`.
const ROLE_PUBLIC: Oid = Oid::INVALID;

/// What `user` may read in the catalogs of `lsn`.
struct ReadAccess {
    user: Oid,
    /// `user`, or `PUBLIC` for a role that is newer than the view and does not use the setting. Such a
    /// role reads only built-in relations.
    grantee: Oid,
    lsn: Lsn,
    /// This includes the objects that have been dropped.
    can_read_all: bool,
    is_superuser: bool,
    /// The catalogs and OIDs of its schemas, and in these, of the functions that it may call and of
    /// the relations that it reads without restriction.
    objects: HashSet<(Oid, Oid)>,
}

thread_local! {
    static ACCESS: RefCell<Option<ReadAccess>> = const { RefCell::new(None) };
    /// The view to which `ACCESS` applies.
    static GRANTED_LSN: Cell<Option<Lsn>> = const { Cell::new(None) };
    /// The last user that was found to be newer than an earlier view, and that view.
    static ABSENT_ROLE: Cell<Option<(Oid, Lsn)>> = const { Cell::new(None) };
}

pub(crate) fn install_hook() {
    // SAFETY: the postmaster has one thread, and has not forked yet.
    unsafe {
        ffi::read_access_hook = Some(has_read_access);
        ffi::absent_role_hook = Some(is_absent_role);
    }
}

/// Such a role never had the privileges that the view grants to `PUBLIC`.
extern "C" fn is_absent_role(role: Oid) -> bool {
    GRANTED_LSN
        .get()
        .is_some_and(|lsn| ABSENT_ROLE.get() == Some((role, lsn)) && lsn == view::get_view_lsn())
}

/// Must follow a move to the earlier view `lsn`. It can move the view to `fresh_lsn` and back.
pub(crate) fn restrict_absent_role(lsn: Lsn, fresh_lsn: Lsn) {
    // SAFETY: the function reads the backend's own state.
    let user = unsafe { pg_sys::GetUserId() };
    if ABSENT_ROLE.get() != Some((user, lsn)) && privileges::is_unknown_role(user) {
        ABSENT_ROLE.set(Some((user, lsn)));
        update_privileges(lsn, fresh_lsn);
        view::move_view(lsn);
    }
}

/// A parallel worker lacks these privileges.
pub(crate) fn are_granted() -> bool {
    GRANTED_LSN.get().is_some()
}

extern "C" fn has_read_access(catalog: Oid, object: Oid, role: Oid) -> bool {
    GRANTED_LSN
        .get()
        .is_some_and(|lsn| lsn == view::get_view_lsn())
        && ACCESS.with_borrow(|access| {
            (access.as_ref().filter(|access| access.user == role)).is_some_and(|access| {
                (access.grantee == role || object.to_u32() < pg_sys::FirstNormalObjectId)
                    && (access.can_read_all || access.objects.contains(&(catalog, object)))
            })
        })
}

/// Raises an error for a relation or function that only the earlier catalogs allow, in a schema that
/// only the newest catalogs allow. `role` could use it at neither time. Neither could a role that is
/// newer than the view use a function that the newest catalogs deny.
pub(crate) fn check_object_access(catalog: Oid, object: Oid, role: Oid) {
    if !are_granted() {
        return;
    }
    let schema = get_schema(catalog, object);
    let is_listed = |access: &ReadAccess| access.objects.contains(&(catalog, object));
    let is_allowed_now = match catalog {
        pg_sys::RelationRelationId => has_read_access(catalog, object, role),
        _ => ACCESS.with_borrow(|access| access.as_ref().is_some_and(is_listed)),
    };
    if catalog == pg_sys::ProcedureRelationId
        && is_absent_role(role)
        && !is_allowed_now
        && !ACCESS.with_borrow(|access| access.as_ref().is_some_and(|access| access.is_superuser))
    {
        // SAFETY: the caller is in a transaction, and the function exists in the view.
        unsafe {
            pg_sys::aclcheck_error(
                AclResult::ACLCHECK_NO_PRIV,
                pg_sys::ObjectType::OBJECT_FUNCTION,
                pg_sys::get_func_name(object),
            );
        }
    }
    if is_allowed_now || !has_read_access(pg_sys::NamespaceRelationId, schema, role) {
        return;
    }
    let granted_lsn = GRANTED_LSN.take();
    let had_usage = PgTryBuilder::new(|| has_privilege(pg_sys::NamespaceRelationId, schema, role))
        .finally(|| GRANTED_LSN.set(granted_lsn))
        .execute();
    if !had_usage {
        // SAFETY: the caller is in a transaction, and the schema exists in the view.
        unsafe {
            pg_sys::aclcheck_error(
                AclResult::ACLCHECK_NO_PRIV,
                pg_sys::ObjectType::OBJECT_SCHEMA,
                pg_sys::get_namespace_name(schema),
            );
        }
    }
}

fn get_schema(catalog: Oid, object: Oid) -> Oid {
    // SAFETY: the caller is in a transaction.
    unsafe {
        match catalog {
            pg_sys::RelationRelationId => pg_sys::get_rel_namespace(object),
            _ => pg_sys::get_func_namespace(object),
        }
    }
}

/// Tells whether `user` may use a schema, call a function, or read every row of a relation.
fn has_privilege(catalog: Oid, object: Oid, user: Oid) -> bool {
    // SAFETY: the caller is in a transaction.
    unsafe {
        let mode = match catalog {
            pg_sys::NamespaceRelationId => pg_sys::ACL_USAGE,
            pg_sys::ProcedureRelationId => pg_sys::ACL_EXECUTE,
            _ => {
                return pg_sys::pg_class_aclcheck(object, user, pg_sys::ACL_SELECT.into())
                    == AclResult::ACLCHECK_OK
                    && pg_sys::check_enable_rls(object, user, true)
                        != pg_sys::CheckEnableRlsResult::RLS_ENABLED as i32;
            }
        };
        pg_sys::object_aclcheck(catalog, object, user, mode.into()) == AclResult::ACLCHECK_OK
    }
}

/// Follows the setting for the view `lsn`, or raises an error. It can move the view.
pub(crate) fn update_privileges(lsn: Lsn, fresh_lsn: Lsn) {
    // SAFETY: the function reads the backend's own state.
    let user = unsafe { pg_sys::GetUserId() };
    let grantee = match settings::uses_current_privileges() {
        true => user,
        false if ABSENT_ROLE.get() == Some((user, lsn)) => ROLE_PUBLIC,
        false => return revoke_privileges(),
    };
    let is_current = |access: &ReadAccess| {
        (access.user, access.grantee) == (user, grantee)
            && view::are_catalogs_equal(access.lsn, fresh_lsn)
    };
    let access = ACCESS.take().filter(is_current).unwrap_or_else(|| {
        revoke_privileges();
        view::move_view(fresh_lsn);
        if grantee == user {
            privileges::check_parameter_grant(settings::CURRENT_PRIVILEGES_NAME, user);
        }
        read_access(user, grantee)
    });
    ACCESS.set(Some(ReadAccess {
        lsn: fresh_lsn,
        ..access
    }));
    set_granted_lsn(Some(lsn));
}

pub(crate) fn revoke_privileges() {
    set_granted_lsn(None);
}

fn set_granted_lsn(lsn: Option<Lsn>) {
    if GRANTED_LSN.replace(lsn) != lsn {
        // SAFETY: the functions only mark the plans and the search path, which depend on access, as invalid.
        unsafe {
            pg_sys::ResetPlanCache();
            pg_sys::CallSyscacheCallbacks(pg_sys::SysCacheIdentifier::AUTHOID as i32, 0);
        }
    }
}

fn read_access(user: Oid, grantee: Oid) -> ReadAccess {
    let lock_mode = pg_sys::AccessShareLock as pg_sys::LOCKMODE;
    let mut objects = HashSet::default();
    // SAFETY: the caller is in a transaction, and the rows of these catalogs start with their OID.
    unsafe {
        for catalog in [
            pg_sys::NamespaceRelationId,
            pg_sys::RelationRelationId,
            pg_sys::ProcedureRelationId,
        ] {
            let table = pg_sys::table_open(catalog, lock_mode);
            let scan =
                pg_sys::systable_beginscan(table, Oid::INVALID, false, null_mut(), 0, null_mut());
            while let Some(row) = pg_sys::systable_getnext(scan).as_mut() {
                let oid = *pg_sys::heap_tuple_get_struct::<Oid>(row);
                let has_usage = catalog == pg_sys::NamespaceRelationId
                    || objects.contains(&(pg_sys::NamespaceRelationId, get_schema(catalog, oid)));
                if has_usage && has_privilege(catalog, oid, grantee) {
                    objects.insert((catalog, oid));
                }
            }
            pg_sys::systable_endscan(scan);
            pg_sys::table_close(table, lock_mode);
        }
        let can_read_all = pg_sys::has_privs_of_role(grantee, ROLE_PG_READ_ALL_DATA.into())
            && pg_sys::has_bypassrls_privilege(grantee);
        ReadAccess {
            user,
            grantee,
            lsn: view::get_view_lsn(),
            can_read_all,
            is_superuser: pg_sys::superuser_arg(grantee),
            objects,
        }
    }
}
