//! Compares a role at two LSNs without a move of the view, which a cursor can prevent.

use std::collections::BTreeSet;

use lakeshared_types::Lsn;
use pgrx::pg_sys::{self, AuthIdRelationId, Oid, SysCacheIdentifier};

use crate::view;

/// These three follow `pg_auth_members.h`.
const MEMBERSHIP_CATALOG: Oid = Oid::from_u32(1261);
const MEMBER_COLUMN: pg_sys::AttrNumber = 3;
#[repr(C)]
struct MembershipRow {
    _oid: Oid,
    role: Oid,
    _member: Oid,
    _grantor: Oid,
    _has_admin_option: bool,
    has_inherit_option: bool,
}

/// A database's owner is a member of `pg_database_owner`.
const OTHER_GRANT_CACHES: [SysCacheIdentifier::Type; 2] = [
    SysCacheIdentifier::PARAMETERACLOID,
    SysCacheIdentifier::DATABASEOID,
];

/// Returns true only if `user` may set each parameter at `fresh_lsn` that it could at `checked_lsn`.
pub(crate) fn keeps_parameter_grants(user: Oid, checked_lsn: Lsn, fresh_lsn: Lsn) -> bool {
    if !can_read_roles(checked_lsn) || !can_read_roles(fresh_lsn) {
        return false;
    }
    match [checked_lsn, fresh_lsn].map(|lsn| read_superuser_flag(user, lsn)) {
        [_, Some(true)] => true,
        [Some(false), Some(false)] => {
            view::are_caches_equal(&OTHER_GRANT_CACHES, checked_lsn, fresh_lsn)
                && list_inherited_roles(user, checked_lsn)
                    .is_subset(&list_inherited_roles(user, fresh_lsn))
        }
        _ => false,
    }
}

/// Holds the history of `lsn`. A scan reads the files that the view names.
fn can_read_roles(lsn: Lsn) -> bool {
    view::hold_history(lsn);
    let has_same_file = |catalog| {
        view::read_mapped_file_number(catalog, lsn)
            == view::read_mapped_file_number(catalog, view::get_view_lsn())
    };
    !view::is_archived(lsn)
        && [AuthIdRelationId, MEMBERSHIP_CATALOG]
            .into_iter()
            .all(has_same_file)
}

/// Returns `None` if `user` does not exist at `lsn`.
fn read_superuser_flag(user: Oid, lsn: Lsn) -> Option<bool> {
    let column = pg_sys::Anum_pg_authid_oid as pg_sys::AttrNumber;
    // SAFETY: the row has the structure of its catalog.
    let get_flag = |row| unsafe {
        (*pg_sys::heap_tuple_get_struct::<pg_sys::FormData_pg_authid>(row)).rolsuper
    };
    view::list_catalog_rows(AuthIdRelationId, column, user, lsn, get_flag).pop()
}

fn list_inherited_roles(user: Oid, lsn: Lsn) -> BTreeSet<u32> {
    let get_inherited_role = |row| {
        // SAFETY: the row has the structure of its catalog.
        let row = unsafe { &*pg_sys::heap_tuple_get_struct::<MembershipRow>(row) };
        row.has_inherit_option.then(|| row.role.to_u32())
    };
    let (mut roles, mut members) = (BTreeSet::new(), vec![user]);
    while let Some(member) = members.pop() {
        let rows = view::list_catalog_rows(
            MEMBERSHIP_CATALOG,
            MEMBER_COLUMN,
            member,
            lsn,
            get_inherited_role,
        );
        let new_roles = (rows.into_iter().flatten()).filter(|&role| roles.insert(role));
        members.extend(new_roles.map(Oid::from_u32));
    }
    roles
}
