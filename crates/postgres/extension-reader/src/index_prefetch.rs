//! Reads ahead for all B-tree lookups of a plan together, one tree level in each round trip.
//!
//! PostgreSQL probes the partitions of a table one after another, and waits for each page. This
//! module only fills the buffers and the prefetch queue, so it cannot change a result.

use std::cell::Cell;
use std::ffi::c_void;

use lakeshared_extension_pages::read::{LookupKey, predict_lookup_keys};
use lakeshared_extension_pages::storage::get_next_round_trip;
use lakeshared_pgformat::btree::{BtreePage, METAPAGE_BLOCK, read_root_block};
use lakeshared_types::{BlockNumber, Page};
use pgrx::pg_sys::{ForkNumber::MAIN_FORKNUM, NodeTag, PlanState, Relation, ScanKeyData};
use pgrx::prelude::*;

use crate::ffi::{self, BTScanInsertData};

/// Both limits together stay within the prefetch queue.
const MAX_LOOKUP_COUNT: usize = 256;
const MAX_HEAP_PAGE_COUNT: usize = 256;
/// A `LIMIT` can leave the other rows of a key unread.
const MAX_HEAP_PAGES_PER_LOOKUP: usize = 32;
/// Ends the descent in a corrupt index.
const MAX_TREE_HEIGHT: usize = 16;
/// `BTORDER_PROC`.
const COMPARISON_PROCEDURE: i16 = 1;

/// An index scan with equality conditions on the index's leading columns.
struct Lookup {
    index: Relation,
    /// Null for an index-only scan.
    table: Relation,
    keys: Vec<ScanKeyData>,
}

struct Descent {
    lookup: Lookup,
    key: *mut BTScanInsertData,
    block: BlockNumber,
}

/// # Safety
/// The executor must have started `query`, whose snapshot must be active.
pub(crate) unsafe fn prefetch_lookups(query: *mut pg_sys::QueryDesc) {
    let mut lookups = Vec::<Lookup>::new();
    // SAFETY: the caller's guarantee keeps the plan's relations open.
    unsafe {
        collect_lookups((*query).planstate, (&raw mut lookups).cast());
        lookups
            .iter()
            .for_each(|lookup| prefetch_later_lookups(lookup));
        if let [lookup] = lookups.as_slice()
            && (lookup.table.is_null() || (*(*lookup.index).rd_index).indisunique)
        {
            return;
        }
        let heap_page_count =
            MAX_HEAP_PAGES_PER_LOOKUP.min(MAX_HEAP_PAGE_COUNT / lookups.len().max(1));
        descend_indexes(lookups, heap_page_count, &mut |table, block| {
            pg_sys::PrefetchBuffer(table, MAIN_FORKNUM, block);
        });
    }
}

/// Reads the pages for the keys that later calls of the same function will probably look up. They go
/// into buffers, because they can exceed the prefetch queue.
///
/// # Safety
/// The relations of `lookup` must be open.
unsafe fn prefetch_later_lookups(lookup: &Lookup) {
    let (&Lookup { index, table, .. }, first_key) = (lookup, lookup.keys[0]);
    // SAFETY: the relations are open, and the predicted keys have the type of the first one.
    unsafe {
        let type_oid = Some(first_key.sk_subtype).filter(|&oid| oid != pg_sys::InvalidOid);
        let values = predict_lookup_keys(LookupKey {
            index_oid: (*index).rd_id,
            type_oid: type_oid.unwrap_or(*(*index).rd_opcintype),
            value: first_key.sk_argument,
        });
        if values.is_empty() || !has_recent_miss() {
            return;
        }
        let build_lookup = |sk_argument| {
            let keys = [
                &[ScanKeyData {
                    sk_argument,
                    ..first_key
                }],
                &lookup.keys[1..],
            ]
            .concat();
            Lookup { index, table, keys }
        };
        let mut blocks = Vec::new();
        descend_indexes(
            values.into_iter().map(build_lookup).collect(),
            MAX_HEAP_PAGES_PER_LOOKUP,
            &mut |_, block| blocks.push(block),
        );
        blocks.sort_unstable();
        blocks.dedup();
        for blocks in blocks.chunks(MAX_HEAP_PAGE_COUNT) {
            let is_requested = |&&block: &&BlockNumber| {
                pg_sys::PrefetchBuffer(table, MAIN_FORKNUM, block).initiated_io
            };
            for &block in Vec::from_iter(blocks.iter().filter(is_requested)) {
                pg_sys::ReleaseBuffer(pg_sys::ReadBuffer(table, block));
            }
        }
    }
}

/// Returns whether this process has waited for storage during the last few predictions.
fn has_recent_miss() -> bool {
    const MAX_HIT_COUNT: u32 = 8;
    thread_local! {
        /// The next round trip, and the number of predictions that have seen it.
        static HISTORY: Cell<(i32, u32)> = const { Cell::new((0, 0)) };
    }
    let (round_trip, (last_round_trip, hit_count)) = (get_next_round_trip(), HISTORY.get());
    let hit_count = if round_trip == last_round_trip {
        hit_count.saturating_add(1)
    } else {
        0
    };
    HISTORY.set((round_trip, hit_count));
    hit_count < MAX_HIT_COUNT
}

/// Passes up to `heap_page_count` heap pages of each lookup to `visit_page`.
///
/// # Safety
/// The relations of `lookups` must be open.
unsafe fn descend_indexes(
    lookups: Vec<Lookup>,
    heap_page_count: usize,
    visit_page: &mut dyn FnMut(Relation, BlockNumber),
) {
    // SAFETY: the caller keeps the relations open.
    unsafe {
        let mut descents = Vec::from_iter(lookups.into_iter().map(|item| Descent::start(item)));
        let keys = Vec::from_iter(descents.iter().map(|descent| descent.key));
        for _ in 0..MAX_TREE_HEIGHT {
            descents.retain_mut(|descent| {
                descent
                    .read_next_level(heap_page_count, visit_page)
                    .is_some()
            });
        }
        keys.into_iter().for_each(|key| pg_sys::pfree(key.cast()));
    }
}

/// `context` is a `Vec<Lookup>`. Returns true once it is full.
#[pg_guard]
unsafe extern "C-unwind" fn collect_lookups(node: *mut PlanState, context: *mut c_void) -> bool {
    // SAFETY: `node` is an initialized plan node, and nothing else refers to the vector.
    unsafe {
        let lookups = &mut *context.cast::<Vec<Lookup>>();
        lookups.extend(find_lookup(node));
        // The child of a custom scan is a fallback, which rarely runs.
        lookups.len() == MAX_LOOKUP_COUNT
            || (*node).type_ != NodeTag::T_CustomScanState
                && pg_sys::planstate_tree_walker_impl(node, Some(collect_lookups), context)
    }
}

/// # Safety
/// `node` must be an initialized plan node.
unsafe fn find_lookup(node: *mut PlanState) -> Option<Lookup> {
    macro_rules! read_scan {
        ($type:ident: $($field:ident),*) => {{
            let state = &*node.cast::<pg_sys::$type>();
            ($(state.$field),*)
        }};
    }
    // SAFETY: the tag identifies the node's type, and each array has the length stored beside it.
    unsafe {
        let (index, keys, key_count, runtime_keys, runtime_key_count, context) = match (*node).type_
        {
            NodeTag::T_IndexScanState => read_scan!(IndexScanState: iss_RelationDesc,
                    iss_ScanKeys, iss_NumScanKeys, iss_RuntimeKeys, iss_NumRuntimeKeys,
                    iss_RuntimeContext),
            NodeTag::T_IndexOnlyScanState => read_scan!(IndexOnlyScanState: ioss_RelationDesc,
                    ioss_ScanKeys, ioss_NumScanKeys, ioss_RuntimeKeys, ioss_NumRuntimeKeys,
                    ioss_RuntimeContext),
            NodeTag::T_BitmapIndexScanState => read_scan!(BitmapIndexScanState:
                    biss_RelationDesc, biss_ScanKeys, biss_NumScanKeys, biss_RuntimeKeys,
                    biss_NumRuntimeKeys, biss_RuntimeContext),
            _ => return None,
        };
        let is_remote_btree =
            (*index.as_ref()?.rd_rel).relam == pg_sys::BTREE_AM_OID && !(*index).rd_islocaltemp;
        if !is_remote_btree || key_count == 0 {
            return None;
        }
        let table_index = (*(*node).plan.cast::<pg_sys::Scan>()).scanrelid;
        let table = match (*node).type_ {
            NodeTag::T_IndexOnlyScanState => std::ptr::null_mut(),
            _ => pg_sys::ExecGetRangeTableRelation((*node).state, table_index),
        };
        // Another expression than a statement's parameter can fail, or depend on an outer row.
        let evaluate_key = |key: *const ScanKeyData| {
            let mut runtime_keys =
                (0..runtime_key_count as usize).map(|index| runtime_keys.add(index));
            let Some(runtime_key) = runtime_keys.find(|&other| key == (*other).scan_key) else {
                return true;
            };
            let parameter = (*(*runtime_key).key_expr).expr.cast::<pg_sys::Param>();
            let is_known = (*parameter).xpr.type_ == NodeTag::T_Param
                && (*parameter).paramkind == pg_sys::ParamKind::PARAM_EXTERN;
            if is_known {
                ffi::ExecIndexEvalRuntimeKeys(context, runtime_key, 1);
            }
            is_known
        };
        let find_key = |column| {
            let mut keys = (0..key_count as usize).map(|index| keys.add(index));
            let key = keys.find(|&key| {
                (*key).sk_attno == column
                    && u32::from((*key).sk_strategy) == pg_sys::BTEqualStrategyNumber
                    && evaluate_key(key)
                    && (*key).sk_flags == 0
            });
            key.map(|key| *key)
        };
        let keys = Vec::from_iter((1..).map_while(find_key));
        (!keys.is_empty()).then_some(Lookup { index, table, keys })
    }
}

impl Descent {
    /// # Safety
    /// The relations of `lookup` must stay open as long as the result lives.
    unsafe fn start(lookup: Lookup) -> Descent {
        let index = lookup.index;
        // SAFETY: the new key, and the arrays of the index, have an entry for each key column.
        unsafe {
            let key = ffi::_bt_mkscankey(index, std::ptr::null_mut());
            for (column, condition) in lookup.keys.iter().enumerate() {
                let entry = &mut *(&raw mut (*key).scankeys).cast::<ScanKeyData>().add(column);
                let column_type = *(*index).rd_opcintype.add(column);
                if ![pg_sys::InvalidOid, column_type].contains(&condition.sk_subtype) {
                    let procedure = pg_sys::get_opfamily_proc(
                        *(*index).rd_opfamily.add(column),
                        column_type,
                        condition.sk_subtype,
                        COMPARISON_PROCEDURE,
                    );
                    if procedure == pg_sys::InvalidOid {
                        break;
                    }
                    pg_sys::fmgr_info(procedure, &mut entry.sk_func);
                }
                entry.sk_flags &= !(pg_sys::SK_ISNULL as i32);
                entry.sk_argument = condition.sk_argument;
                (*key).keysz += 1;
            }
            let block = METAPAGE_BLOCK;
            pg_sys::PrefetchBuffer(index, MAIN_FORKNUM, block);
            Descent { lookup, key, block }
        }
    }

    /// Reads the current page, and requests its child or visits its heap pages. Returns `None` at
    /// the end.
    fn read_next_level(
        &mut self,
        heap_page_count: usize,
        visit_page: &mut dyn FnMut(Relation, BlockNumber),
    ) -> Option<()> {
        let Lookup { index, table, .. } = self.lookup;
        // SAFETY: the relations are open. The page is read while it is pinned and locked, and its
        // links are valid at the snapshot that it was read for.
        unsafe {
            let buffer = pg_sys::ReadBuffer(index, self.block);
            pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_SHARE as i32);
            let link = self.search_page(&*pg_sys::BufferGetPage(buffer).cast(), heap_page_count);
            pg_sys::UnlockReleaseBuffer(buffer);
            let Links {
                index_block,
                heap_blocks,
            } = link?;
            heap_blocks
                .into_iter()
                .for_each(|block| visit_page(table, block));
            self.block = index_block?;
            pg_sys::PrefetchBuffer(index, MAIN_FORKNUM, self.block);
            Some(())
        }
    }

    /// The scan itself reports a malformed page, and follows an unfinished split.
    fn search_page(&self, page: &Page, heap_page_count: usize) -> Option<Links> {
        if self.block == METAPAGE_BLOCK {
            return read_root_block(page).ok()?.map(Links::from_child);
        }
        // SAFETY: the offsets are those of the page's data items, and the function only reads.
        let compare_key = |offset| unsafe {
            ffi::_bt_compare(self.lookup.index, self.key, page.as_ptr(), offset)
        };
        let page = BtreePage::parse(page).ok()?;
        let offsets = Vec::from_iter(page.list_data_offsets());
        let (lower, others) =
            offsets.split_at(offsets.partition_point(|&offset| compare_key(offset) > 0));
        if !page.is_leaf() {
            return page
                .get_child_block(*lower.last()?)
                .ok()
                .map(Links::from_child);
        }
        let matches = others
            .iter()
            .take_while(|&&offset| compare_key(offset) == 0);
        let ids = matches.flat_map(|&offset| page.list_heap_tuple_ids(offset).unwrap_or_default());
        let heap_blocks = Vec::from_iter(ids.map(|id| id.block).take(heap_page_count));
        // The first item of a page with a right sibling is its high key.
        let index_block = (page.get_right_sibling()).filter(|_| {
            !offsets.is_empty() && heap_blocks.len() < heap_page_count && compare_key(1) >= 0
        });
        (!self.lookup.table.is_null()).then_some(Links {
            index_block,
            heap_blocks,
        })
    }
}

struct Links {
    /// A child, or the next leaf with the key.
    index_block: Option<BlockNumber>,
    heap_blocks: Vec<BlockNumber>,
}

impl Links {
    fn from_child(block: BlockNumber) -> Links {
        Links {
            index_block: Some(block),
            heap_blocks: Vec::new(),
        }
    }
}
