//! PostgreSQL settings.

use std::cell::Cell;
use std::ffi::{c_int, c_void};

use pgrx::guc::{GucContext, GucFlags, GucRegistry, GucSetting, PostgresGucEnum};
use pgrx::prelude::*;

#[derive(Clone, Copy, PartialEq, Eq, PostgresGucEnum)]
pub enum ColumnarMode {
    #[name = c"auto"]
    Auto,
    #[name = c"off"]
    Off,
    #[name = c"prefer"]
    Prefer,
    #[name = c"require"]
    Require,
}

pub static MODE: GucSetting<ColumnarMode> = GucSetting::<ColumnarMode>::new(ColumnarMode::Auto);
pub static STARTUP_COST: GucSetting<f64> = GucSetting::<f64>::new(1000.0);
pub static MIN_TABLE_BLOCK_COUNT: GucSetting<i32> = GucSetting::<i32>::new(1024);
pub static MAX_LOCAL_INPUT_ROW_COUNT: GucSetting<i32> = GucSetting::<i32>::new(1_000_000);
pub static PAGE_MISS_COST_FACTOR: GucSetting<f64> = GucSetting::<f64>::new(4.0);
pub static READER_PAGE_MISS_COST_FACTOR: GucSetting<f64> = GucSetting::<f64>::new(40.0);
pub static SCAN_NODE_PARALLELISM: GucSetting<f64> = GucSetting::<f64>::new(4.0);
pub static PLAN_SWITCH_DELAY_MILLIS: GucSetting<i32> = GucSetting::<i32>::new(10);
pub static AGGREGATE_CACHE: GucSetting<bool> = GucSetting::<bool>::new(true);
static LAST_SCAN_CPU_MICROS: GucSetting<i32> = GucSetting::<i32>::new(0);
static LAST_FRESHNESS_WAIT_MICROS: GucSetting<i32> = GucSetting::<i32>::new(0);

thread_local! {
    /// The start time of the statement that the two settings above describe.
    static LAST_SCAN_STATEMENT_TIME: Cell<pg_sys::TimestampTz> = const { Cell::new(0) };
}

pub fn define_settings() {
    // SAFETY: The assign hook has the signature that PostgreSQL expects, and raises no error.
    unsafe {
        GucRegistry::define_enum_guc_with_hooks(
            c"lakeshared.columnar",
            c"Selects when scan nodes read tables.",
            c"auto chooses by cost, off uses pages, prefer replaces sequential scans wherever \
              possible, and require also fails where it is not.",
            &MODE,
            GucContext::Userset,
            GucFlags::EXPLAIN,
            None,
            Some(reset_plans_on_mode_change),
            None,
        );
    }
    GucRegistry::define_bool_guc(
        c"lakeshared.aggregate_cache",
        c"Lets scan nodes reuse partial aggregates of unchanged rows.",
        c"Results are equally fresh and exact with either value.",
        &AGGREGATE_CACHE,
        GucContext::Userset,
        GucFlags::EXPLAIN,
    );
    GucRegistry::define_float_guc(
        c"lakeshared.columnar_startup_cost",
        c"Sets the planner's estimate of the cost of starting a columnar scan.",
        c"",
        &STARTUP_COST,
        0.0,
        f64::MAX,
        GucContext::Userset,
        GucFlags::EXPLAIN,
    );
    GucRegistry::define_int_guc(
        c"lakeshared.min_columnar_table_size",
        c"Sets the minimum table size for a columnar scan in auto mode.",
        c"A join needs one table of this size.",
        &MIN_TABLE_BLOCK_COUNT,
        0,
        i32::MAX,
        GucContext::Userset,
        GucFlags::UNIT_BLOCKS | GucFlags::EXPLAIN,
    );
    GucRegistry::define_int_guc(
        c"lakeshared.max_local_input_rows",
        c"Sets the largest number of rows that PostgreSQL sends to scan nodes as one input of a join.",
        c"",
        &MAX_LOCAL_INPUT_ROW_COUNT,
        0,
        10_000_000,
        GucContext::Userset,
        GucFlags::EXPLAIN,
    );
    GucRegistry::define_float_guc(
        c"lakeshared.page_miss_cost_factor",
        c"Multiplies the cost of reading a table whose pages come from storage nodes.",
        c"It applies to the part of a table that does not fit in shared buffers.",
        &PAGE_MISS_COST_FACTOR,
        1.0,
        1000.0,
        GucContext::Userset,
        GucFlags::EXPLAIN,
    );
    GucRegistry::define_float_guc(
        c"lakeshared.reader_page_miss_cost_factor",
        c"Replaces lakeshared.page_miss_cost_factor on readers.",
        c"It also applies to point lookups.",
        &READER_PAGE_MISS_COST_FACTOR,
        1.0,
        1000.0,
        GucContext::Userset,
        GucFlags::EXPLAIN,
    );
    GucRegistry::define_float_guc(
        c"lakeshared.scan_node_parallelism",
        c"Sets the planner's estimate of the cores that one query gets on each scan node.",
        c"",
        &SCAN_NODE_PARALLELISM,
        0.001,
        1000.0,
        GucContext::Userset,
        GucFlags::EXPLAIN,
    );
    GucRegistry::define_int_guc(
        c"lakeshared.plan_switch_delay",
        c"Sets the least time for which a row plan runs before a columnar plan can replace it.",
        c"-1 disables the replacement.",
        &PLAN_SWITCH_DELAY_MILLIS,
        -1,
        i32::MAX,
        GucContext::Userset,
        GucFlags::UNIT_MS | GucFlags::EXPLAIN,
    );
    GucRegistry::define_int_guc(
        c"lakeshared.last_scan_cpu_us",
        c"Shows the scan nodes' CPU time for the session's last columnar scan, in microseconds.",
        c"If one statement runs several scans, this is their sum.",
        &LAST_SCAN_CPU_MICROS,
        0,
        i32::MAX,
        GucContext::Internal,
        GucFlags::default(),
    );
    GucRegistry::define_int_guc(
        c"lakeshared.last_freshness_wait_us",
        c"Shows how long the session's last columnar scan waited for the log, in microseconds.",
        c"If one statement runs several scans, this is the longest wait.",
        &LAST_FRESHNESS_WAIT_MICROS,
        0,
        i32::MAX,
        GucContext::Internal,
        GucFlags::default(),
    );
}

#[pg_guard]
unsafe extern "C-unwind" fn reset_plans_on_mode_change(new_mode: c_int, _extra: *mut c_void) {
    // SAFETY: The setting still has its old value, and `ResetPlanCache` only marks plans invalid.
    unsafe {
        if new_mode != *MODE.as_ptr() {
            pg_sys::ResetPlanCache();
        }
    }
}

pub fn record_scan_times(statistics: &lakeshared_plan::ScanStatistics) {
    // SAFETY: The function reads a global variable.
    let statement_time = unsafe { pg_sys::GetCurrentStatementStartTimestamp() };
    let [mut wait_micros, mut cpu_micros] =
        [statistics.freshness_wait_micros, statistics.cpu_micros]
            .map(|micros| i32::try_from(micros).unwrap_or(i32::MAX));
    if LAST_SCAN_STATEMENT_TIME.replace(statement_time) == statement_time {
        wait_micros = wait_micros.max(LAST_FRESHNESS_WAIT_MICROS.get());
        cpu_micros = cpu_micros.saturating_add(LAST_SCAN_CPU_MICROS.get());
    }
    // SAFETY: PostgreSQL only reads an internal setting, and only on this thread.
    unsafe {
        *LAST_FRESHNESS_WAIT_MICROS.as_ptr() = wait_micros;
        *LAST_SCAN_CPU_MICROS.as_ptr() = cpu_micros;
    }
}
