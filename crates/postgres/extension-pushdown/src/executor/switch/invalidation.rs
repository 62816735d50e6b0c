//! Whether the catalogs that a second plan would use are still those of the first plan.
//!
//! A query's locks allow a new partition, index or function definition, none of which need apply to
//! the rows of its snapshot. Planning also resolves the names in an inlined function again. So a change
//! to any cached catalog counts, except for those that `VACUUM` and `ANALYZE` make to other relations.

use std::cell::RefCell;
use std::ffi::c_int;

use pgrx::pg_sys::{self, Datum, Oid, QueryDesc};

use crate::nodes::{Pointer, read_cells};

#[derive(Default)]
struct TrackedPlan {
    /// `None` after an invalidation.
    execution: Option<*mut QueryDesc>,
    relation_oids: Vec<Oid>,
}

thread_local! {
    static TRACKED_PLAN: RefCell<TrackedPlan> = RefCell::default();
}

pub fn register_invalidation_callbacks() {
    /// An invalid OID stands for all relations.
    extern "C-unwind" fn invalidate_relation(_argument: Datum, relation_oid: Oid) {
        // The value is already destroyed if this runs in an exit handler.
        let _ = TRACKED_PLAN.try_with(|plan| {
            let mut plan = plan.borrow_mut();
            if relation_oid == Oid::INVALID || plan.relation_oids.contains(&relation_oid) {
                plan.execution = None;
                plan.relation_oids.clear();
            }
        });
    }
    extern "C-unwind" fn invalidate_catalog(argument: Datum, _cache_id: c_int, _hash: u32) {
        invalidate_relation(argument, Oid::INVALID);
    }
    use pg_sys::SysCacheIdentifier::{
        RELNAMENSP, RELOID, STATEXTDATASTXOID, STATRELATTINH, ZEXTENSIONOID as LAST_CACHE_ID,
    };
    let statistics_cache_ids = [RELNAMENSP, RELOID, STATEXTDATASTXOID, STATRELATTINH];
    // SAFETY: The callbacks raise no error. Patch 0505 allows one for each cache.
    unsafe {
        pg_sys::CacheRegisterRelcacheCallback(Some(invalidate_relation), Datum::null());
        for cache_id in (0..=LAST_CACHE_ID).filter(|id| !statistics_cache_ids.contains(id)) {
            pg_sys::CacheRegisterSyscacheCallback(
                cache_id as c_int,
                Some(invalidate_catalog),
                Datum::null(),
            );
        }
    }
}

/// Stops tracking any earlier execution, which then keeps its first plan.
pub fn track_plan(execution: Pointer<QueryDesc>) {
    // SAFETY: The statement has a list of OIDs.
    let cells = unsafe { read_cells((*execution.read().plannedstmt).relationOids) };
    TRACKED_PLAN.with_borrow_mut(|plan| {
        plan.execution = Some(execution.as_ptr());
        plan.relation_oids.clear();
        // SAFETY: As above.
        (plan.relation_oids).extend(cells.iter().map(|cell| unsafe { cell.oid_value }));
    });
}

pub fn is_plan_current(execution: Pointer<QueryDesc>) -> bool {
    TRACKED_PLAN.with_borrow(|plan| plan.execution == Some(execution.as_ptr()))
}
