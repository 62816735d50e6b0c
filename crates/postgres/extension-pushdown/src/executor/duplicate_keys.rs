//! Whether a snapshot sees two rows with one key of a unique index.
//!
//! An index checks a new row against the newest rows. If another transaction has deleted or updated a
//! row after the snapshot, this one can write the same key, and then sees both rows.

use std::ptr::null_mut;

use pgrx::PgRelation;
use pgrx::pg_sys::{self, Datum, HeapTupleData, IndexInfo, Oid, SnapshotData, TupleTableSlot};

use crate::nodes::Pointer;
use crate::own_writes::{
    count_blocks, list_changed_blocks, list_changed_tuples, may_have_later_changes,
};
use crate::translate::open_locked_relation;

const MAX_KEY_COUNT: usize = pg_sys::INDEX_MAX_KEYS as usize;

unsafe extern "C" {
    /// Patch 0016 defines it.
    safe fn _bt_snapshot_has_duplicate_key() -> bool;
}

/// In `REPEATABLE READ`, the index detects such a key. The actions of a rule share a snapshot in
/// `READ COMMITTED` too, so there this searches for the key of each row that the transaction has written.
pub fn may_see_duplicate_key(relation_oid: Oid, snapshot: Pointer<SnapshotData>) -> bool {
    // SAFETY: Only this thread sets the variable.
    if unsafe { pg_sys::XactIsoLevel } == pg_sys::XACT_REPEATABLE_READ as i32 {
        return _bt_snapshot_has_duplicate_key();
    } else if !may_have_later_changes(relation_oid, snapshot) {
        return false;
    }
    let table = open_locked_relation(relation_oid);
    let Some(blocks) = list_changed_blocks(&table) else {
        return true;
    };
    let is_enforced = |index: &PgRelation| {
        // SAFETY: An open index has a `pg_index` row.
        let row = unsafe { &*index.rd_index };
        row.indisunique && row.indimmediate && row.indisvalid
    };
    let mut indexes = table
        .indices(pg_sys::AccessShareLock as pg_sys::LOCKMODE)
        .filter(is_enforced);
    indexes.any(|index| has_duplicate_key(&table, &index, &blocks, snapshot))
}

fn has_duplicate_key(
    table: &PgRelation,
    index: &PgRelation,
    blocks: &[pg_sys::BlockNumber],
    snapshot: Pointer<SnapshotData>,
) -> bool {
    let Some(search) = KeySearch::start(table, index, snapshot) else {
        return false;
    };
    // A rollback releases the lock that prevents a truncation.
    let mut blocks = blocks
        .iter()
        .take_while(|&&block| block < count_blocks(table));
    let is_found = blocks.any(|&block| {
        pgrx::check_for_interrupts!();
        // SAFETY: The block exists, and the pin keeps each tuple in its position.
        unsafe {
            let buffer = pg_sys::ReadBuffer(table.as_ptr(), block);
            let is_found = (list_changed_tuples(table, buffer, snapshot).into_iter())
                .any(|(mut tuple, is_inserted)| is_inserted && search.has_second_row(&mut tuple));
            pg_sys::ReleaseBuffer(buffer);
            is_found
        }
    });
    search.end();
    is_found
}

/// An index scan for the keys of given rows. An error releases its resources.
struct KeySearch {
    executor: *mut pg_sys::EState,
    outer_memory: pg_sys::MemoryContext,
    index: Pointer<IndexInfo>,
    scan: pg_sys::IndexScanDesc,
    written_row: *mut TupleTableSlot,
    found_row: *mut TupleTableSlot,
}

impl KeySearch {
    /// Returns `None` for a partial index, on which no plan relies, and for one with an expression,
    /// which the current role must not evaluate.
    fn start(
        table: &PgRelation,
        index: &PgRelation,
        snapshot: Pointer<SnapshotData>,
    ) -> Option<KeySearch> {
        // SAFETY: Both relations are open, and `index` is a unique index of `table`.
        unsafe {
            let is_null =
                |number| pg_sys::heap_attisnull(index.rd_indextuple, number as i32, null_mut());
            if !(is_null(pg_sys::Anum_pg_index_indpred) && is_null(pg_sys::Anum_pg_index_indexprs))
            {
                return None;
            }
            let executor = pg_sys::CreateExecutorState();
            let outer_memory = pg_sys::MemoryContextSwitchTo((*executor).es_query_cxt);
            let description = Pointer::new(pg_sys::BuildIndexInfo(index.as_ptr()));
            pg_sys::BuildSpeculativeIndexInfo(index.as_ptr(), description.as_ptr());
            let key_count = description.read().ii_NumIndexKeyAttrs;
            let written_row =
                pg_sys::MakeSingleTupleTableSlot(table.rd_att, &raw const pg_sys::TTSOpsHeapTuple);
            (*pg_sys::MakePerTupleExprContext(executor)).ecxt_scantuple = written_row;
            Some(KeySearch {
                executor,
                outer_memory,
                index: description,
                scan: pg_sys::index_beginscan(
                    table.as_ptr(),
                    index.as_ptr(),
                    snapshot.as_ptr(),
                    key_count,
                    0,
                ),
                written_row,
                found_row: pg_sys::table_slot_create(table.as_ptr(), null_mut()),
            })
        }
    }

    /// # Safety
    /// `tuple` must be a row of the table that the snapshot sees.
    unsafe fn has_second_row(&self, tuple: &mut HeapTupleData) -> bool {
        let (mut values, mut null_flags) = ([Datum::null(); MAX_KEY_COUNT], [false; MAX_KEY_COUNT]);
        let mut keys = [pg_sys::ScanKeyData::default(); MAX_KEY_COUNT];
        let index = self.index.read();
        let key_count = index.ii_NumIndexKeyAttrs as usize;
        // SAFETY: The arrays of the index have an element for each key.
        unsafe {
            pg_sys::MemoryContextReset(
                (*(*self.executor).es_per_tuple_exprcontext).ecxt_per_tuple_memory,
            );
            pg_sys::ExecStoreHeapTuple(tuple, self.written_row, false);
            pg_sys::FormIndexDatum(
                self.index.as_ptr(),
                self.written_row,
                self.executor,
                values.as_mut_ptr(),
                null_flags.as_mut_ptr(),
            );
            if null_flags[..key_count].contains(&true) {
                return false;
            }
            for (key_index, key) in keys[..key_count].iter_mut().enumerate() {
                pg_sys::ScanKeyEntryInitialize(
                    key,
                    0,
                    key_index as pg_sys::AttrNumber + 1,
                    *index.ii_UniqueStrats.add(key_index),
                    pg_sys::InvalidOid,
                    *(*(*self.scan).indexRelation).rd_indcollation.add(key_index),
                    *index.ii_UniqueProcs.add(key_index),
                    values[key_index],
                );
            }
            pg_sys::index_rescan(
                self.scan,
                keys.as_mut_ptr(),
                key_count as i32,
                null_mut(),
                0,
            );
            let direction = pg_sys::ScanDirection::ForwardScanDirection;
            (0..2).all(|_| pg_sys::index_getnext_slot(self.scan, direction, self.found_row))
        }
    }

    fn end(self) {
        // SAFETY: This is the last use of each.
        unsafe {
            pg_sys::index_endscan(self.scan);
            pg_sys::ExecDropSingleTupleTableSlot(self.written_row);
            pg_sys::ExecDropSingleTupleTableSlot(self.found_row);
            pg_sys::MemoryContextSwitchTo(self.outer_memory);
            pg_sys::FreeExecutorState(self.executor);
        }
    }
}
