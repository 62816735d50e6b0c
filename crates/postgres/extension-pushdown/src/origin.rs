//! What a backend tells scan nodes about itself, and the settings that limit its role there.
//!
//! Only a superuser, or a role that was granted `SET` on them, can change these settings.

use std::ffi::CStr;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use lakeshared_config::{NodeContext, Role};
use lakeshared_plan::{DEFAULT_ROLE_SHARE, QueryId, QueryOrigin, RoleLimits};
use pgrx::guc::{GucContext, GucFlags, GucRegistry, GucSetting};
use pgrx::prelude::*;

const MAX_SHARE: i32 = 10_000;

static SHARE: GucSetting<i32> = GucSetting::<i32>::new(DEFAULT_ROLE_SHARE as i32);
static MEMORY_LIMIT_MIB: GucSetting<i32> = GucSetting::<i32>::new(0);
static CPU_LIMIT_MILLIS: GucSetting<i32> = GucSetting::<i32>::new(0);
static MAX_RUNNING_COUNT: GucSetting<i32> = GucSetting::<i32>::new(0);

static NODE: OnceLock<&'static NodeContext> = OnceLock::new();
static SCAN_COUNT: AtomicU64 = AtomicU64::new(0);

pub fn define_role_settings(node: &'static NodeContext) {
    NODE.get_or_init(|| node);
    GucRegistry::define_int_guc(
        c"lakeshared.scan_share",
        c"Sets the role's weight in the division of busy scan nodes.",
        c"All sessions of a role have one share together.",
        &SHARE,
        1,
        MAX_SHARE,
        GucContext::Suset,
        GucFlags::default(),
    );
    for (name, description, setting, flags) in [
        (
            c"lakeshared.scan_memory_limit",
            c"Sets the memory of one columnar scan on each scan node.",
            &MEMORY_LIMIT_MIB,
            GucFlags::UNIT_MB,
        ),
        (
            c"lakeshared.scan_cpu_limit",
            c"Sets the CPU time on scan nodes after which a columnar scan fails.",
            &CPU_LIMIT_MILLIS,
            GucFlags::UNIT_MS,
        ),
        (
            c"lakeshared.max_running_scans",
            c"Sets how many of the role's columnar scans each scan node coordinates at once.",
            &MAX_RUNNING_COUNT,
            GucFlags::default(),
        ),
    ] {
        let (details, context) = (c"0 sets no limit for the role.", GucContext::Suset);
        GucRegistry::define_int_guc(
            name,
            description,
            details,
            setting,
            0,
            i32::MAX,
            context,
            flags,
        );
    }
}

pub fn has_memory_limit() -> bool {
    MEMORY_LIMIT_MIB.get() != 0
}

/// Returns the origin of a new scan.
pub fn create_origin() -> QueryOrigin {
    let node = NODE.get().expect("the settings are defined");
    let get_limit =
        |setting: &GucSetting<i32>| Some(setting.get() as u32).filter(|&value| value > 0);
    // SAFETY: Both are global variables that a backend sets before it runs a query.
    let (backend_pid, role) = unsafe { (pg_sys::MyProcPid, pg_sys::GetSessionUserId()) };
    QueryOrigin {
        id: QueryId {
            server: node.name.clone(),
            backend_pid,
            scan_number: SCAN_COUNT.fetch_add(1, Ordering::Relaxed),
        },
        is_writer: node.role == Role::Writer,
        role: role.to_u32(),
        limits: RoleLimits {
            share: SHARE.get() as u32,
            max_memory_bytes: get_limit(&MEMORY_LIMIT_MIB).map(|mib| u64::from(mib) << 20),
            max_cpu_time: get_limit(&CPU_LIMIT_MILLIS)
                .map(|millis| Duration::from_millis(millis.into())),
            max_running_count: get_limit(&MAX_RUNNING_COUNT),
        },
    }
}

/// Returns as much of the client's statement as `pg_stat_activity` would show.
pub fn get_query_text() -> String {
    // SAFETY: The string is null or valid until the end of the statement, and the others are settings.
    let (text, max_len) = unsafe {
        if pg_sys::debug_query_string.is_null() || !pg_sys::pgstat_track_activities {
            return String::new();
        }
        let text = CStr::from_ptr(pg_sys::debug_query_string).to_bytes();
        (text, pg_sys::pgstat_track_activity_query_size as usize - 1)
    };
    String::from_utf8_lossy(&text[..text.len().min(max_len)]).into_owned()
}
