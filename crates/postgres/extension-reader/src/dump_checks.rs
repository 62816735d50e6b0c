//! The reads of `pg_dump` that no plan's relations describe: `COPY` and definitions.
//!
//! After access has narrowed, a `REPEATABLE READ` transaction has a newer view than its snapshot.
//! On the writer, its locks would have delayed the DDL in between.

use std::ffi::{c_int, c_void};
use std::sync::OnceLock;

use lakeshared_extension_pages::text::read_c_string;
use pgrx::PgList;
use pgrx::pg_sys::Oid;
use pgrx::prelude::*;

use crate::unguarded::run_guarded;
use crate::{current_privileges, cursors, versions, view};

static PREVIOUS_PERMISSION_HOOK: OnceLock<pg_sys::ExecutorCheckPerms_hook_type> = OnceLock::new();
static PREVIOUS_ACCESS_HOOK: OnceLock<pg_sys::object_access_hook_type> = OnceLock::new();

pub(crate) fn install_hooks() {
    // SAFETY: the postmaster has one thread, and has not forked yet.
    unsafe {
        PREVIOUS_PERMISSION_HOOK.get_or_init(|| pg_sys::ExecutorCheckPerms_hook);
        pg_sys::ExecutorCheckPerms_hook = Some(check_permitted_relations);
        PREVIOUS_ACCESS_HOOK.get_or_init(|| pg_sys::object_access_hook);
        pg_sys::object_access_hook = Some(check_function_call);
    }
}

/// A catalog query lists objects at the snapshot, and its functions and casts describe them in the
/// view. For an object that was recreated since, they return NULL.
fn refuse_mixed_definitions() {
    // SAFETY: this reads the backend's own state.
    if unsafe { pg_sys::XactIsoLevel } >= pg_sys::XACT_REPEATABLE_READ as c_int {
        ereport!(
            ERROR,
            PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE,
            "cannot read definitions, because objects or privileges were removed or replaced after \
             the transaction's snapshot"
        );
    }
}

/// PostgreSQL calls this after the permission checks of a query and of `COPY`. It may raise errors.
unsafe extern "C-unwind" fn check_permitted_relations(
    range_table: *mut pg_sys::List,
    permissions: *mut pg_sys::List,
    raises_error: bool,
) -> bool {
    // SAFETY: the list holds `RTEPermissionInfo` nodes. The arguments are passed on unchanged.
    unsafe {
        run_guarded(|| {
            let entries = PgList::<pg_sys::RTEPermissionInfo>::from_pg(permissions);
            for entry in entries.iter_ptr() {
                let role = match (*entry).checkAsUser {
                    Oid::INVALID => pg_sys::GetUserId(),
                    role => role,
                };
                current_privileges::check_object_access(
                    pg_sys::RelationRelationId,
                    (*entry).relid,
                    role,
                );
            }
            let Some(lsns) = cursors::check_snapshot_lsn(versions::get_read_lsn()) else {
                return;
            };
            for oid in entries.iter_ptr().map(|entry| (*entry).relid) {
                if pg_sys::IsCatalogRelationOid(oid) {
                    refuse_mixed_definitions();
                }
                if let Some(relation) =
                    cursors::open_relation(oid).filter(|relation| !relation.rd_islocaltemp)
                {
                    cursors::check_relation(&relation, lsns);
                }
            }
        });
        let hook = PREVIOUS_PERMISSION_HOOK.get().copied().flatten();
        hook.is_none_or(|hook| hook(range_table, permissions, raises_error))
    }
}

/// PostgreSQL calls this when it initializes a function call, among other events. It may raise errors.
unsafe extern "C-unwind" fn check_function_call(
    access: pg_sys::ObjectAccessType::Type,
    catalog: Oid,
    object: Oid,
    column: c_int,
    argument: *mut c_void,
) {
    // SAFETY: a pinned function exists. The arguments are passed on unchanged.
    unsafe {
        run_guarded(|| {
            if access != pg_sys::ObjectAccessType::OAT_FUNCTION_EXECUTE {
                return;
            }
            current_privileges::check_object_access(catalog, object, pg_sys::GetUserId());
            if object.to_u32() < pg_sys::FirstUnpinnedObjectId
                && versions::get_read_lsn() != view::get_view_lsn()
            {
                let name = read_c_string(pg_sys::get_func_name(object));
                if name == "format_type" || name.starts_with("pg_get_") && name.ends_with("def") {
                    refuse_mixed_definitions();
                }
            }
        });
        if let Some(hook) = PREVIOUS_ACCESS_HOOK.get().copied().flatten() {
            hook(access, catalog, object, column, argument);
        }
    }
}
