//! The memory of the private catalog rows. Nothing here calls PostgreSQL.
//!
//! **Invariant:** a row version keeps its address at least until the current transaction ends, and
//! its ID is never reused.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use lakeshared_extension_ffi::headers::FirstPrivateBlockNumber;
use lakeshared_extension_ffi::headers::PrivateXidStatus::PRIVATE_XID_COMMITTED;
use pgrx::itemptr::{item_pointer_get_both, item_pointer_set_all};
use pgrx::pg_sys::{HeapTupleData, HeapTupleHeaderData, ItemPointerData, Oid};

use super::xids::get_xid_status;

const ROWS_PER_BLOCK: u64 = 256;

/// IDs start at 1, and increase.
pub(super) type RowId = u64;
/// The value of an OID column, and the column's number.
pub(super) type OidKey = (u32, i16);

struct Row {
    /// A heap tuple, with its header.
    words: Vec<u64>,
    byte_count: u32,
    keys: Vec<OidKey>,
}

/// The first member of each tuple is the OID of a catalog.
struct RowStore {
    rows: BTreeMap<(u32, RowId), Row>,
    index: BTreeSet<(u32, OidKey, RowId)>,
    /// The rows that the current transaction has inserted or deleted.
    changed_rows: Vec<(u32, RowId)>,
    last_row_id: RowId,
}

thread_local! {
    static STORE: RefCell<RowStore> = const {
        RefCell::new(RowStore {
            rows: BTreeMap::new(),
            index: BTreeSet::new(),
            changed_rows: Vec::new(),
            last_row_id: 0,
        })
    };
}

impl Row {
    fn get_header(&mut self) -> *mut HeapTupleHeaderData {
        self.words.as_mut_ptr().cast()
    }

    fn get_tuple(&mut self, catalog: Oid, row_id: RowId) -> HeapTupleData {
        let mut tid = ItemPointerData::default();
        let block = u64::from(FirstPrivateBlockNumber) + row_id / ROWS_PER_BLOCK;
        let block = u32::try_from(block).expect("a session writes fewer than 2^36 catalog rows");
        item_pointer_set_all(&mut tid, block, (row_id % ROWS_PER_BLOCK) as u16 + 1);
        HeapTupleData {
            t_len: self.byte_count,
            t_self: tid,
            t_tableOid: catalog,
            t_data: self.get_header(),
        }
    }
}

/// Returns `None` for an invalid `tid`, and for that of a shared row.
pub(super) fn decode_row_id(tid: ItemPointerData) -> Option<RowId> {
    let (block, offset) = item_pointer_get_both(tid);
    let block_index = u64::from(block.checked_sub(FirstPrivateBlockNumber)?);
    Some(block_index * ROWS_PER_BLOCK + u64::from(offset.checked_sub(1)?))
}

pub(super) fn has_rows(catalog: Oid) -> bool {
    find_next_row(catalog, None, &mut 0).is_some()
}

/// Stores a copy of the heap tuple `bytes`, and returns the copy.
pub(super) fn insert_row(catalog: Oid, bytes: &[u8], keys: Vec<OidKey>) -> HeapTupleData {
    let mut words = vec![0_u64; bytes.len().div_ceil(size_of::<u64>())];
    bytemuck::cast_slice_mut(&mut words)[..bytes.len()].copy_from_slice(bytes);
    STORE.with_borrow_mut(|store| {
        store.last_row_id += 1;
        let address @ (catalog_oid, row_id) = (catalog.into(), store.last_row_id);
        (store.index).extend(keys.iter().map(|&key| (catalog_oid, key, row_id)));
        store.changed_rows.push(address);
        let row = Row {
            words,
            byte_count: bytes.len() as u32,
            keys,
        };
        (store.rows.entry(address).or_insert(row)).get_tuple(catalog, row_id)
    })
}

pub(super) fn find_row(catalog: Oid, tid: ItemPointerData) -> Option<HeapTupleData> {
    let row_id = decode_row_id(tid)?;
    STORE.with_borrow_mut(|store| {
        let row = store.rows.get_mut(&(catalog.into(), row_id))?;
        Some(row.get_tuple(catalog, row_id))
    })
}

/// Records that the current transaction has set the `xmax` of `row`.
pub(super) fn record_deletion(row: &HeapTupleData) {
    let address = decode_row_id(row.t_self).map(|row_id| (row.t_tableOid.into(), row_id));
    STORE.with_borrow_mut(|store| store.changed_rows.extend(address));
}

/// Advances `row_id` to the next row version of `catalog`, or to the next one that has `key`.
pub(super) fn find_next_row(
    catalog: Oid,
    key: Option<OidKey>,
    row_id: &mut RowId,
) -> Option<HeapTupleData> {
    let (catalog_oid, first_id) = (u32::from(catalog), *row_id + 1);
    STORE.with_borrow_mut(|store| {
        *row_id = match key {
            Some(key) => {
                let range = (catalog_oid, key, first_id)..(catalog_oid, key, RowId::MAX);
                store.index.range(range).next()?.2
            }
            None => {
                let range = (catalog_oid, first_id)..(catalog_oid, RowId::MAX);
                store.rows.range(range).next()?.0.1
            }
        };
        let row = store.rows.get_mut(&(catalog_oid, *row_id))?;
        Some(row.get_tuple(catalog, *row_id))
    })
}

/// Must run after a transaction has ended, when no snapshot can see an earlier row version.
pub(super) fn remove_dead_rows() {
    let is_committed = |xid| get_xid_status(xid) == PRIVATE_XID_COMMITTED;
    STORE.with_borrow_mut(|store| {
        for address @ (catalog_oid, row_id) in std::mem::take(&mut store.changed_rows) {
            let Some(row) = store.rows.get_mut(&address) else {
                continue;
            };
            // SAFETY: each row starts with a heap tuple header.
            let fields = unsafe { (*row.get_header()).t_choice.t_heap };
            if !is_committed(fields.t_xmin) || is_committed(fields.t_xmax) {
                for &key in &row.keys {
                    store.index.remove(&(catalog_oid, key, row_id));
                }
                store.rows.remove(&address);
            }
        }
    });
}
