//! Whether the catalogs and settings that a second plan would use are still those of the first plan.
//!
//! A query's locks allow a new partition, index or function definition, none of which need apply to
//! the rows of its snapshot. Planning also resolves the names in an inlined function again. So a change
//! to any cached catalog counts, except for those that `VACUUM` and `ANALYZE` make to other relations.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, c_int};
use std::hash::{DefaultHasher, Hash, Hasher};

use pgrx::pg_sys::{self, Datum, Oid, PlannedStmt, QueryDesc};

use crate::nodes::{Pointer, read_cells};
use crate::planner::find_attached_settings_hash;
use crate::translate::SETTING_NAMES;

/// With [`SETTING_NAMES`], the settings that affect the body of an inlined function or a folded constant.
const PARSER_SETTING_NAMES: [&CStr; 7] = [
    c"search_path",
    c"row_security",
    c"standard_conforming_strings",
    c"backslash_quote",
    c"transform_null_equals",
    c"default_text_search_config",
    c"restrict_nonsystem_relation_kind",
];
const OID_BUCKET_COUNT: usize = 1024;

#[derive(Default)]
struct TrackedPlan {
    /// `None` after an invalidation.
    execution: Option<*mut QueryDesc>,
    relation_oids: Vec<Oid>,
    /// The search path and row security depend on the role.
    role_oid: Oid,
    /// That of the planning, which for a cached plan precedes the execution.
    settings_hash: Option<u64>,
}

thread_local! {
    static TRACKED_PLAN: RefCell<TrackedPlan> = RefCell::default();
    static INVALIDATION_COUNT: Cell<u64> = const { Cell::new(0) };
    /// For each bucket of relation OIDs, `INVALIDATION_COUNT` after its last invalidation.
    static LAST_INVALIDATIONS: RefCell<[u64; OID_BUCKET_COUNT]> =
        const { RefCell::new([0; OID_BUCKET_COUNT]) };
    static IS_NEXT_PLAN_OUTDATED: Cell<bool> = const { Cell::new(false) };
}

pub fn register_invalidation_callbacks() {
    /// An invalid OID stands for all relations.
    extern "C-unwind" fn invalidate_relation(_argument: Datum, relation_oid: Oid) {
        INVALIDATION_COUNT.set(get_invalidation_count() + 1);
        LAST_INVALIDATIONS.with_borrow_mut(|counts| {
            counts[get_bucket_index(relation_oid)] = get_invalidation_count()
        });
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

fn get_bucket_index(relation_oid: Oid) -> usize {
    u32::from(relation_oid) as usize % OID_BUCKET_COUNT
}

pub fn get_invalidation_count() -> u64 {
    INVALIDATION_COUNT.get()
}

fn list_relation_oids(statement: Pointer<PlannedStmt>) -> impl Iterator<Item = Oid> {
    // SAFETY: The statement has a list of OIDs.
    unsafe { (read_cells(statement.read().relationOids).iter()).map(|cell| cell.oid_value) }
}

/// The next execution keeps its first plan if `statement` was invalidated during its planning, which
/// can wait for a lock. `start_count` is the result of [`get_invalidation_count`] before planning.
pub fn record_planning_invalidations(statement: Pointer<PlannedStmt>, start_count: u64) {
    let mut relation_oids = list_relation_oids(statement).chain([Oid::INVALID]);
    if LAST_INVALIDATIONS
        .with_borrow(|counts| relation_oids.any(|oid| counts[get_bucket_index(oid)] > start_count))
    {
        IS_NEXT_PLAN_OUTDATED.set(true);
    }
}

pub fn hash_parser_settings() -> u64 {
    let mut hasher = DefaultHasher::new();
    // SAFETY: The settings exist, so each value is a C string, which is valid until the next call.
    unsafe {
        for name in PARSER_SETTING_NAMES.into_iter().chain(SETTING_NAMES) {
            CStr::from_ptr(pg_sys::GetConfigOption(name.as_ptr(), false, false)).hash(&mut hasher);
        }
    }
    hasher.finish()
}

fn get_role_oid() -> Oid {
    // SAFETY: The function reads a global variable.
    unsafe { pg_sys::GetUserId() }
}

/// Stops tracking any earlier execution, which then keeps its first plan.
pub fn track_plan(execution: Pointer<QueryDesc>) {
    // SAFETY: The field is the statement.
    let statement = unsafe { Pointer::new(execution.read().plannedstmt) };
    let (role_oid, settings_hash) = (get_role_oid(), find_attached_settings_hash(statement));
    TRACKED_PLAN.with_borrow_mut(|plan| {
        plan.execution = (!IS_NEXT_PLAN_OUTDATED.take()).then_some(execution.as_ptr());
        plan.role_oid = role_oid;
        plan.settings_hash = settings_hash;
        plan.relation_oids.clear();
        plan.relation_oids.extend(list_relation_oids(statement));
    });
}

pub fn is_plan_current(execution: Pointer<QueryDesc>) -> bool {
    let (role_oid, settings_hash) = (get_role_oid(), hash_parser_settings());
    TRACKED_PLAN.with_borrow(|plan| {
        plan.execution == Some(execution.as_ptr())
            && plan.role_oid == role_oid
            && plan.settings_hash == Some(settings_hash)
    })
}
