//! Finds the grant on a parameter in the catalog rows of another LSN than the view's.
//!
//! It uses no catalog cache, so the view need not move, which an open cursor can prevent.

use std::ffi::CStr;

use lakeshared_types::Lsn;
use pgrx::pg_sys::{self, AttrNumber, HeapTuple, Oid};
use pgrx::{FromDatum, PgRelation};

use crate::view;

/// From `pg_auth_members_d.h` and `pg_parameter_acl_d.h`.
const MEMBERSHIP_CATALOG: Oid = Oid::from_u32(1261);
const MEMBER_COLUMN: AttrNumber = 3;
const PARAMETER_CATALOG: Oid = Oid::from_u32(6243);
const PARAMETER_COLUMN_COUNT: usize = 3;
/// From `pg_authid_d.h`.
pub(crate) const ROLE_PG_DATABASE_OWNER: u32 = 6171;
/// `ACL_ID_PUBLIC`.
const ROLE_PUBLIC: Oid = Oid::INVALID;

/// `FormData_pg_auth_members`.
#[repr(C)]
struct MembershipRow {
    _oid: Oid,
    /// The role, the member and the grantor.
    key: [Oid; 3],
    _has_admin_option: bool,
    has_inherit_option: bool,
}

/// The rows on which a grant can depend, other than those of the user and the parameter.
#[derive(Default)]
pub(crate) struct GrantDependencies {
    /// The role, the member and the grantor of each inherited membership.
    pub(crate) membership_keys: Vec<[Oid; 3]>,
    pub(crate) is_database_owner: bool,
}

/// Returns `None` if `user` may not set `parameter` at `lsn`, or if the view cannot read the rows.
/// The history of `lsn` must be held, and no move of the view may be incomplete.
pub(crate) fn find_parameter_grant(
    parameter: &CStr,
    user: Oid,
    lsn: Lsn,
) -> Option<GrantDependencies> {
    // A scan reads the file that the view names.
    let has_same_file = |catalog| {
        view::read_mapped_file_number(catalog, lsn)
            == view::read_mapped_file_number(catalog, view::get_view_lsn())
    };
    let catalogs = [
        pg_sys::AuthIdRelationId,
        pg_sys::DatabaseRelationId,
        MEMBERSHIP_CATALOG,
        PARAMETER_CATALOG,
    ];
    catalogs.into_iter().all(has_same_file).then_some(())?;
    let mut dependencies = GrantDependencies::default();
    if read_superuser_flag(user, lsn)? {
        return Some(dependencies);
    }
    let (owner, mut roles) = (read_database_owner(lsn)?, vec![user]);
    let mut role_index = 0;
    while let Some(&member) = roles.get(role_index) {
        let keys = list_inherited_memberships(member, lsn);
        let owner_role = (member == owner).then_some(ROLE_PG_DATABASE_OWNER.into());
        for role in keys.iter().map(|key| key[0]).chain(owner_role) {
            if !roles.contains(&role) {
                roles.push(role);
            }
        }
        dependencies.is_database_owner |= member == owner;
        dependencies.membership_keys.extend(keys);
        role_index += 1;
    }
    roles.push(ROLE_PUBLIC);
    let grantees = list_grantees(parameter, lsn);
    (roles.iter().any(|role| grantees.contains(&role.to_u32()))).then_some(dependencies)
}

/// Returns `None` if `user` does not exist at `lsn`.
fn read_superuser_flag(user: Oid, lsn: Lsn) -> Option<bool> {
    let column = pg_sys::Anum_pg_authid_oid as AttrNumber;
    // SAFETY: the row has the structure of its catalog.
    let get_flag = |row| unsafe {
        (*pg_sys::heap_tuple_get_struct::<pg_sys::FormData_pg_authid>(row)).rolsuper
    };
    view::list_catalog_rows(pg_sys::AuthIdRelationId, column, user, lsn, get_flag).pop()
}

fn read_database_owner(lsn: Lsn) -> Option<Oid> {
    let (catalog, column) = (
        pg_sys::DatabaseRelationId,
        pg_sys::Anum_pg_database_oid as AttrNumber,
    );
    // SAFETY: the row has the structure of its catalog. The database is set when the session starts.
    unsafe {
        let get_owner = |row| {
            (*pg_sys::heap_tuple_get_struct::<pg_sys::FormData_pg_database>(row))
                .datdba
                .to_u32()
        };
        let mut owners =
            view::list_catalog_rows(catalog, column, pg_sys::MyDatabaseId, lsn, get_owner);
        owners.pop().map(Oid::from)
    }
}

fn list_inherited_memberships(member: Oid, lsn: Lsn) -> Vec<[Oid; 3]> {
    let get_key = |row| {
        // SAFETY: the row has the structure of its catalog.
        let row = unsafe { &*pg_sys::heap_tuple_get_struct::<MembershipRow>(row) };
        row.has_inherit_option.then(|| row.key.map(Oid::to_u32))
    };
    let keys = view::list_catalog_rows(MEMBERSHIP_CATALOG, MEMBER_COLUMN, member, lsn, get_key);
    (keys.into_iter().flatten())
        .map(|key| key.map(Oid::from))
        .collect()
}

/// Returns the roles with `SET` on `parameter`. It returns none if the list is in a TOAST table.
fn list_grantees(parameter: &CStr, lsn: Lsn) -> Vec<u32> {
    let lock_mode = pg_sys::AccessShareLock as pg_sys::LOCKMODE;
    // SAFETY: the catalog exists.
    let catalog = unsafe { PgRelation::with_lock(PARAMETER_CATALOG, lock_mode) };
    // SAFETY: a row has an OID, a name and an `aclitem[]`, which has one dimension and no NULL.
    let read_grantees = |row: HeapTuple| unsafe {
        let mut values = [pg_sys::Datum::null(); PARAMETER_COLUMN_COUNT];
        let mut null_flags = [false; PARAMETER_COLUMN_COUNT];
        pg_sys::heap_deform_tuple(
            row,
            catalog.rd_att,
            values.as_mut_ptr(),
            null_flags.as_mut_ptr(),
        );
        let has_toast_pointer =
            u32::from((*(*row).t_data).t_infomask) & pg_sys::HEAP_HASEXTERNAL != 0;
        if has_toast_pointer
            || null_flags.contains(&true)
            || <&[u8]>::from_datum(values[1], false) != Some(parameter.to_bytes())
        {
            return Vec::new();
        }
        let array = pg_sys::pg_detoast_datum(values[2].cast_mut_ptr()).cast();
        let (mut items, mut item_count) = (std::ptr::null_mut(), 0);
        pg_sys::deconstruct_array(
            array,
            pg_sys::ACLITEMOID,
            size_of::<pg_sys::AclItem>() as i32,
            false,
            pg_sys::TYPALIGN_DOUBLE as std::ffi::c_char,
            &mut items,
            std::ptr::null_mut(),
            &mut item_count,
        );
        (0..item_count as usize)
            .map(|index| {
                (*items.add(index))
                    .cast_mut_ptr::<pg_sys::AclItem>()
                    .read_unaligned()
            })
            .filter(|item| item.ai_privs & pg_sys::AclMode::from(pg_sys::ACL_SET) != 0)
            .map(|item| item.ai_grantee.to_u32())
            .collect()
    };
    view::list_table_rows(PARAMETER_CATALOG, &mut [], lsn, read_grantees).concat()
}
