//! The current transaction's changes, which scan nodes do not have at a snapshot's LSN.
//!
//! The backend records each block that it changes. A scan reads those pages under its own snapshot, so
//! PostgreSQL applies savepoints and command IDs, and sends the difference with its plan. For a table
//! that the transaction has created or rewritten, the difference is all of its rows.

use std::cell::RefCell;
use std::collections::BTreeMap;

use lakeshared_plan::{
    DataType, ErrorFunction, Expression, JoinKind, Plan, ScalarFunction, ScanColumn, TableScan,
    count_row_bytes,
};
use lakeshared_types::Datum;
use pgrx::PgMemoryContexts;
use pgrx::PgRelation;
use pgrx::pg_sys::{self, BlockNumber, HeapTupleData, Oid, SnapshotData};
use serde::{Deserialize, Serialize};

use crate::executor::MAX_LOCAL_BYTE_COUNT;
use crate::nodes::{Pointer, insert_unique};
use crate::translate::{Unsupported, build_filter, copy_constant, open_locked_relation};

/// It bounds the memory for one table. No plan has room for as many rows.
const MAX_RECORDED_BLOCK_COUNT: usize = 1 << 22;

#[derive(Clone, Default, Serialize, Deserialize)]
struct TableChanges {
    /// The inserted and the deleted row versions, also of subtransactions that have rolled back.
    row_count: usize,
    /// A block can be listed several times.
    blocks: Vec<BlockNumber>,
    /// The newest snapshot of a statement that made a change.
    snapshot_lsn: u64,
}

/// How the transaction has replaced the storage of a table.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum NewStorage {
    Created,
    TruncatedOrRewritten,
}

/// What a parallel worker needs from its leader. The keys are the OIDs of tables.
#[derive(Serialize, Deserialize)]
pub struct TransactionWrites {
    changes: BTreeMap<u32, TableChanges>,
    new_storage: BTreeMap<u32, NewStorage>,
}

thread_local! {
    /// The relation cache of a parallel worker lacks this information.
    static LEADER_NEW_STORAGE: RefCell<BTreeMap<u32, NewStorage>> = RefCell::default();
    /// The full ID of the last transaction that changed a table, and its changes.
    static CHANGES: RefCell<(u64, BTreeMap<u32, TableChanges>)> = const { RefCell::new((0, BTreeMap::new())) };
}

unsafe extern "C" {
    static mut heap_change_hook: Option<unsafe extern "C" fn(pg_sys::Relation, BlockNumber)>;
    // It cannot raise an error, and runs for each changed row.
    safe fn GetTopFullTransactionIdIfAny() -> pg_sys::FullTransactionId;
    safe fn ActiveSnapshotSet() -> bool;
    fn GetActiveSnapshot() -> *mut SnapshotData;
}

pub fn install_change_hook() {
    // SAFETY: The postmaster has one thread.
    unsafe { heap_change_hook = Some(record_change) };
}

unsafe extern "C" fn record_change(relation: pg_sys::Relation, block: BlockNumber) {
    // SAFETY: The relation is open.
    let (relation_oid, class) = unsafe { ((*relation).rd_id.to_u32(), &*(*relation).rd_rel) };
    if relation_oid < pg_sys::FirstNormalObjectId
        || class.relpersistence as u8 != pg_sys::RELPERSISTENCE_PERMANENT
        || class.relkind as u8 == pg_sys::RELKIND_TOASTVALUE
    {
        return;
    }
    CHANGES.with_borrow_mut(|(transaction_id, tables)| {
        let current_id = GetTopFullTransactionIdIfAny().value;
        if std::mem::replace(transaction_id, current_id) != current_id {
            tables.clear();
        }
        let changes = tables.entry(relation_oid).or_default();
        changes.row_count = changes.row_count.saturating_add(1);
        changes.snapshot_lsn = match ActiveSnapshotSet() {
            // SAFETY: There is an active snapshot.
            true => changes
                .snapshot_lsn
                .max(unsafe { (*GetActiveSnapshot()).lsn }),
            false => u64::MAX,
        };
        if changes.blocks.len() == MAX_RECORDED_BLOCK_COUNT {
            changes.row_count = usize::MAX;
        } else if !changes
            .blocks
            .iter()
            .rev()
            .take(2)
            .any(|&other| other == block)
        {
            changes.blocks.push(block);
        }
    });
}

/// Returns `None` if the transaction has not changed the table.
fn inspect_changes<T>(
    relation_oid: Oid,
    inspect: impl FnOnce(&mut TableChanges) -> T,
) -> Option<T> {
    CHANGES.with_borrow_mut(|(transaction_id, tables)| {
        let is_current = *transaction_id == GetTopFullTransactionIdIfAny().value;
        tables
            .get_mut(&relation_oid.to_u32())
            .filter(|_| is_current)
            .map(inspect)
    })
}

/// Returns at least the number of row versions that the transaction has inserted and deleted.
pub fn count_changed_rows(relation_oid: Oid) -> usize {
    inspect_changes(relation_oid, |changes| changes.row_count).unwrap_or(0)
}

/// Returns whether the transaction may have changed the table after it took `snapshot`.
pub fn may_have_later_changes(relation_oid: Oid, snapshot: Pointer<SnapshotData>) -> bool {
    inspect_changes(relation_oid, |changes| {
        changes.snapshot_lsn >= snapshot.read().lsn
    }) == Some(true)
}

/// Returns the blocks of `relation` that the transaction has changed, or `None` if they are too many.
pub fn list_changed_blocks(relation: &PgRelation) -> Option<Vec<BlockNumber>> {
    let list_blocks = |changes: &mut TableChanges| {
        changes.blocks.sort_unstable();
        changes.blocks.dedup();
        (changes.row_count != usize::MAX).then(|| changes.blocks.clone())
    };
    match has_new_storage(relation) {
        true => Some(Vec::from_iter(0..count_blocks(relation))),
        false => inspect_changes(relation.oid(), list_blocks).unwrap_or(Some(Vec::new())),
    }
}

/// Returns whether the transaction has created, truncated or rewritten `relation`.
pub fn has_new_storage(relation: &PgRelation) -> bool {
    find_new_storage(relation).is_some()
}

pub fn is_created_by_transaction(relation: &PgRelation) -> bool {
    find_new_storage(relation) == Some(NewStorage::Created)
}

fn find_new_storage(relation: &pg_sys::RelationData) -> Option<NewStorage> {
    match (
        relation.rd_createSubid,
        relation.rd_firstRelfilelocatorSubid,
    ) {
        (0, 0) => {
            LEADER_NEW_STORAGE.with_borrow(|tables| tables.get(&relation.rd_id.to_u32()).copied())
        }
        (0, _) => Some(NewStorage::TruncatedOrRewritten),
        _ => Some(NewStorage::Created),
    }
}

/// The transaction has an `AccessExclusiveLock` on each of these relations.
fn list_new_storage() -> BTreeMap<u32, NewStorage> {
    let mut tables = BTreeMap::new();
    // SAFETY: The array has `lock_count` elements. Each relation is locked, and is null if it was dropped.
    unsafe {
        if pg_sys::MyXactFlags as u32 & pg_sys::XACT_FLAGS_ACQUIREDACCESSEXCLUSIVELOCK == 0 {
            return tables;
        }
        let (own_xid, mut lock_count) = (pg_sys::GetTopTransactionIdIfAny(), 0);
        let locks = pg_sys::GetRunningTransactionLocks(&mut lock_count);
        for lock in std::slice::from_raw_parts(locks, lock_count as usize) {
            if lock.xid == own_xid
                && let Some(relation) = pg_sys::RelationIdGetRelation(lock.relOid).as_mut()
            {
                tables.extend(find_new_storage(relation).map(|kind| (lock.relOid.to_u32(), kind)));
                pg_sys::RelationClose(relation);
            }
        }
        pg_sys::pfree(locks.cast());
    }
    tables
}

pub fn export_writes() -> TransactionWrites {
    let changes = CHANGES.with_borrow(|(transaction_id, tables)| {
        (*transaction_id == GetTopFullTransactionIdIfAny().value).then(|| tables.clone())
    });
    TransactionWrites {
        changes: changes.unwrap_or_default(),
        new_storage: list_new_storage(),
    }
}

/// Only a parallel worker may call it.
pub fn import_writes(writes: TransactionWrites) {
    CHANGES.set((GetTopFullTransactionIdIfAny().value, writes.changes));
    LEADER_NEW_STORAGE.set(writes.new_storage);
}

pub fn count_blocks(relation: &PgRelation) -> BlockNumber {
    // SAFETY: The relation is open, and has storage.
    unsafe {
        pg_sys::RelationGetNumberOfBlocksInFork(relation.as_ptr(), pg_sys::ForkNumber::MAIN_FORKNUM)
    }
}

/// Returns how many rows and addresses a scan of `relation` would send with its plan.
pub fn estimate_sent_rows(relation: &PgRelation) -> f64 {
    if !has_new_storage(relation) {
        return count_changed_rows(relation.oid()) as f64;
    }
    let mut row_count = 0.0;
    // SAFETY: The relation is open, and the widths are optional.
    unsafe {
        pg_sys::estimate_rel_size(
            relation.as_ptr(),
            std::ptr::null_mut(),
            &mut 0,
            &mut row_count,
            &mut 0.0,
        )
    };
    row_count
}

/// Applies the transaction's changes to the scans of one plan.
#[derive(Default)]
pub struct OwnWrites {
    /// It is `None` during planning.
    snapshot: Option<Pointer<SnapshotData>>,
    byte_count: usize,
}

#[derive(Default)]
struct ChangedRows {
    inserted_rows: Vec<Vec<Datum>>,
    /// Each has only an address.
    deleted_rows: Vec<Vec<Datum>>,
}

impl OwnWrites {
    pub fn new(snapshot: Pointer<SnapshotData>) -> OwnWrites {
        OwnWrites {
            snapshot: Some(snapshot),
            byte_count: 0,
        }
    }

    /// Returns the rows of `scan`, which reads the table `relation_oid`, that the snapshot sees and that
    /// pass `predicates`.
    pub fn plan_scan(
        &mut self,
        relation_oid: Oid,
        mut scan: TableScan,
        predicates: &[Expression],
    ) -> Result<Plan, Unsupported> {
        let add_filter = |rows| build_filter(rows, predicates.to_vec());
        let ChangedRows {
            inserted_rows,
            deleted_rows,
        } = self.read_changed_rows(relation_oid, &scan.columns)?;
        let types: Vec<_> = scan.columns.iter().map(|column| column.data_type).collect();
        if has_new_storage(&open_locked_relation(relation_oid)) {
            return Ok(add_filter(Plan::Values {
                types,
                rows: inserted_rows,
            }));
        }
        let committed_rows = if deleted_rows.is_empty() {
            add_filter(Plan::Scan(scan))
        } else {
            let address_index = insert_unique(&mut scan.columns, ScanColumn::describe_address());
            // A deleted row must not reach a predicate that can fail. None may precede a policy.
            let mut follows_policy = false;
            let (late_predicates, early_predicates) =
                predicates.iter().cloned().partition(|node| {
                    follows_policy |= matches!(
                        node,
                        Expression::Call {
                            function: ScalarFunction::Error(ErrorFunction::Require),
                            ..
                        }
                    );
                    follows_policy || node.can_fail()
                });
            let join = Plan::HashJoin {
                kind: JoinKind::Anti,
                probe: Box::new(build_filter(Plan::Scan(scan), early_predicates)),
                build: Box::new(Plan::Values {
                    types: vec![DataType::Int8],
                    rows: deleted_rows,
                }),
                keys: vec![(Expression::Column(address_index), Expression::Column(0))],
                conditions: Vec::new(),
            };
            build_filter(join, late_predicates)
                .add_projection((0..types.len()).map(Expression::Column))
        };
        Ok(match inserted_rows.is_empty() {
            true => committed_rows,
            false => Plan::Append(vec![
                committed_rows,
                add_filter(Plan::Values {
                    types,
                    rows: inserted_rows,
                }),
            ]),
        })
    }

    fn read_changed_rows(
        &mut self,
        relation_oid: Oid,
        columns: &[ScanColumn],
    ) -> Result<ChangedRows, Unsupported> {
        let build_size_error = || Unsupported::new("more than 128 MiB of the transaction's writes");
        let mut rows = ChangedRows::default();
        let relation = open_locked_relation(relation_oid);
        let Some(snapshot) = self.snapshot else {
            return Ok(rows);
        };
        let mut page_memory = PgMemoryContexts::new("changed page");
        for block in list_changed_blocks(&relation).ok_or_else(build_size_error)? {
            pgrx::check_for_interrupts!();
            // SAFETY: The transaction's lock prevents a truncation, unless a rollback has released it. The
            // pin keeps each tuple in its position.
            unsafe {
                if block >= count_blocks(&relation) {
                    break;
                }
                let buffer = pg_sys::ReadBuffer(relation.as_ptr(), block);
                for (mut tuple, is_inserted) in list_changed_tuples(&relation, buffer, snapshot) {
                    let address =
                        Datum::Word(ScanColumn::encode_address(block, tuple.t_self.ip_posid));
                    let (list, row) = match is_inserted {
                        true => (
                            &mut rows.inserted_rows,
                            page_memory.switch_to(|_| {
                                copy_row(&mut tuple, relation.rd_att, columns, address)
                            }),
                        ),
                        false => (&mut rows.deleted_rows, vec![address]),
                    };
                    self.byte_count += count_row_bytes(&row);
                    list.push(row);
                    if self.byte_count > MAX_LOCAL_BYTE_COUNT {
                        pg_sys::ReleaseBuffer(buffer);
                        return Err(build_size_error());
                    }
                }
                pg_sys::ReleaseBuffer(buffer);
                page_memory.reset();
            }
        }
        Ok(rows)
    }
}

/// Returns each tuple that `snapshot` sees only because the transaction has inserted it, with true, and
/// each that it does not see because the transaction has deleted it.
///
/// # Safety
/// `buffer` must be a pinned page of `relation`.
pub unsafe fn list_changed_tuples(
    relation: &PgRelation,
    buffer: pg_sys::Buffer,
    snapshot: Pointer<SnapshotData>,
) -> Vec<(HeapTupleData, bool)> {
    let mut tuples = Vec::new();
    // SAFETY: The page is read under its lock, and a normal item points to a tuple.
    unsafe {
        pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_SHARE as i32);
        let (page, block) = (
            pg_sys::BufferGetPage(buffer),
            pg_sys::BufferGetBlockNumber(buffer),
        );
        for offset in 1..=pg_sys::PageGetMaxOffsetNumber(page) {
            let item = pg_sys::PageGetItemId(page, offset);
            if (*item).lp_flags() != pg_sys::LP_NORMAL {
                continue;
            }
            let mut tuple = HeapTupleData {
                t_len: (*item).lp_len(),
                t_tableOid: relation.oid(),
                t_data: pg_sys::PageGetItem(page, item).cast(),
                ..HeapTupleData::default()
            };
            pgrx::itemptr::item_pointer_set_all(&mut tuple.t_self, block, offset);
            let (fields, flags) = (
                (*tuple.t_data).t_choice.t_heap,
                u32::from((*tuple.t_data).t_infomask),
            );
            let is_inserted = has_new_storage(relation)
                || (flags & pg_sys::HEAP_XMIN_COMMITTED == 0
                    && pg_sys::TransactionIdIsCurrentTransactionId(fields.t_xmin));
            // Excluding a tuple that is invisible for another reason changes no result.
            let may_be_deleted = flags & pg_sys::HEAP_XMAX_INVALID == 0
                && (flags & pg_sys::HEAP_XMAX_IS_MULTI != 0
                    || pg_sys::TransactionIdIsCurrentTransactionId(fields.t_xmax));
            if (is_inserted || may_be_deleted)
                && is_inserted
                    == pg_sys::HeapTupleSatisfiesVisibility(&mut tuple, snapshot.as_ptr(), buffer)
            {
                tuples.push((tuple, is_inserted));
            }
        }
        pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_UNLOCK as i32);
    }
    tuples
}

/// # Safety
/// `tuple` must have `descriptor`, of which `columns` are attributes.
unsafe fn copy_row(
    tuple: &mut HeapTupleData,
    descriptor: pg_sys::TupleDesc,
    columns: &[ScanColumn],
    address: Datum,
) -> Vec<Datum> {
    // SAFETY: Both arrays have an element for each attribute.
    unsafe {
        let attribute_count = (*descriptor).natts as usize;
        let (mut values, mut null_flags) = (
            vec![pg_sys::Datum::null(); attribute_count],
            vec![false; attribute_count],
        );
        pg_sys::heap_deform_tuple(
            tuple,
            descriptor,
            values.as_mut_ptr(),
            null_flags.as_mut_ptr(),
        );
        let copy_value = |column: &ScanColumn| match column.attribute_index {
            ScanColumn::ADDRESS_INDEX => address.clone(),
            // A compressed value stays as small as in the page, where scan nodes also read it.
            index
                if !null_flags[index]
                    && (*descriptor).attrs.as_slice(attribute_count)[index].attlen == -1
                    && let pointer = values[index].cast_mut_ptr::<pg_sys::varlena>()
                    && pgrx::varlena::varatt_is_4b_c(pointer) =>
            {
                let bytes = std::slice::from_raw_parts(pointer.cast(), pgrx::varsize_any(pointer));
                Datum::Bytes(bytes.to_vec())
            }
            index => copy_constant(
                (!null_flags[index]).then_some(values[index]),
                column.descriptor.type_oid.into(),
            ),
        };
        columns.iter().map(copy_value).collect()
    }
}
