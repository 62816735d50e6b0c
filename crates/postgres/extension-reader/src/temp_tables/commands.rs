//! The utility statements that a reader runs although its transactions are read-only.
//!
//! A statement is accepted by its targets. If it then reaches a permanent object, the catalog write,
//! the heap write, the storage manager or the lock manager refuses it.

use pgrx::PgList;
use pgrx::pg_sys::{List, Node, NodeTag, ObjectType, Oid, RangeVar};
use pgrx::prelude::*;

#[pg_guard]
pub(super) unsafe extern "C-unwind" fn is_private_command(statement: *mut Node) -> bool {
    macro_rules! cast_statement {
        ($node_type:ident) => {
            &*statement.cast::<pg_sys::$node_type>()
        };
    }
    // SAFETY: PostgreSQL passes a utility statement, whose tag identifies its type.
    unsafe {
        match (*statement).type_ {
            NodeTag::T_CreateStmt => creates_temp_relation(cast_statement!(CreateStmt).relation),
            NodeTag::T_CreateSeqStmt => {
                creates_temp_relation(cast_statement!(CreateSeqStmt).sequence)
            }
            NodeTag::T_CreateTableAsStmt => {
                let creation = cast_statement!(CreateTableAsStmt);
                creation.objtype == ObjectType::OBJECT_TABLE
                    && creates_temp_relation((*creation.into).rel)
            }
            NodeTag::T_CopyStmt => is_temp_or_absent(cast_statement!(CopyStmt).relation),
            NodeTag::T_IndexStmt => is_temp_or_absent(cast_statement!(IndexStmt).relation),
            NodeTag::T_ReindexStmt => is_temp_or_absent(cast_statement!(ReindexStmt).relation),
            NodeTag::T_AlterTableStmt => {
                is_temp_or_absent(cast_statement!(AlterTableStmt).relation)
            }
            NodeTag::T_AlterSeqStmt => is_temp_or_absent(cast_statement!(AlterSeqStmt).sequence),
            NodeTag::T_RenameStmt => is_temp_or_absent(cast_statement!(RenameStmt).relation),
            NodeTag::T_TruncateStmt => {
                let names = PgList::<RangeVar>::from_pg(cast_statement!(TruncateStmt).relations);
                names.iter_ptr().all(|name| is_temp_or_absent(name))
            }
            NodeTag::T_DropStmt => {
                let removal = cast_statement!(DropStmt);
                let names = PgList::<List>::from_pg(removal.objects);
                matches!(
                    removal.removeType,
                    ObjectType::OBJECT_TABLE
                        | ObjectType::OBJECT_INDEX
                        | ObjectType::OBJECT_SEQUENCE
                ) && (names.iter_ptr())
                    .all(|name| is_temp_or_absent(pg_sys::makeRangeVarFromNameList(name)))
            }
            NodeTag::T_VacuumStmt => {
                let command = cast_statement!(VacuumStmt);
                let targets = PgList::<pg_sys::VacuumRelation>::from_pg(command.rels);
                !command.is_vacuumcmd
                    && !targets.is_empty()
                    && (targets.iter_ptr()).all(|target| is_temp_or_absent((*target).relation))
            }
            _ => false,
        }
    }
}

/// # Safety
/// `name` must be valid.
unsafe fn creates_temp_relation(name: *mut RangeVar) -> bool {
    // SAFETY: the caller's guarantee. `pg_temp` can be explicit, or first in `search_path`.
    unsafe {
        (*name).relpersistence as u8 == pg_sys::RELPERSISTENCE_TEMP
            || pg_sys::isTempNamespace(pg_sys::RangeVarGetCreationNamespace(name))
    }
}

/// The statement itself reports an absent relation, or skips it under `IF EXISTS`.
///
/// # Safety
/// `name` must be null or valid.
unsafe fn is_temp_or_absent(name: *mut RangeVar) -> bool {
    if name.is_null() {
        return false;
    }
    let (lock_mode, flags) = (pg_sys::NoLock as i32, pg_sys::RVROption::RVR_MISSING_OK);
    // SAFETY: the caller's guarantee. No lock is needed, because the view is fixed in a statement.
    unsafe {
        let relation =
            pg_sys::RangeVarGetRelidExtended(name, lock_mode, flags, None, std::ptr::null_mut());
        relation == Oid::INVALID || pg_sys::isTempNamespace(pg_sys::get_rel_namespace(relation))
    }
}
