//! Counts how often in a row the first plan of each statement was abandoned, in all sessions.
//!
//! A report whose row plan never ends early would otherwise spend the whole trial on each execution.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use lakeshared_extension_ffi::shared_memory::share_value;
use pgrx::pg_sys::{self, QueryDesc};

use crate::nodes::Pointer;
use crate::settings::PLAN_SWITCH_DELAY_MILLIS;

/// Statements with equal hashes share a counter, which can only cost time.
const COUNTER_COUNT: usize = 1 << 14;
const MIN_ABANDONED_COUNT: u32 = 2;
/// One in this many executions still gets a full trial, because the data can have changed.
const FULL_TRIAL_INTERVAL: u32 = 32;

static COUNTERS: OnceLock<&'static [AtomicU32]> = OnceLock::new();

/// The postmaster calls this, so that its children share the counters.
pub fn allocate_counters() {
    let counters = share_value([const { AtomicU32::new(0) }; COUNTER_COUNT])
        .unwrap_or_else(|error| pgrx::error!("could not map the history of trials: {error}"));
    COUNTERS.get_or_init(|| counters);
}

/// A trial that has reached its first review. It counts as successful until `record_abandonment`.
#[derive(Clone, Copy)]
pub struct TrialRecord {
    counter: &'static AtomicU32,
    abandoned_count: u32,
}

impl TrialRecord {
    pub fn start(execution: Pointer<QueryDesc>) -> TrialRecord {
        let counters = COUNTERS.get().expect("the postmaster has allocated them");
        let counter = &counters[hash_statement(execution) as usize % COUNTER_COUNT];
        TrialRecord {
            counter,
            abandoned_count: counter.swap(0, Relaxed),
        }
    }

    pub fn needs_full_trial(self) -> bool {
        self.abandoned_count < MIN_ABANDONED_COUNT
            || self.abandoned_count.is_multiple_of(FULL_TRIAL_INTERVAL)
    }

    pub fn record_abandonment(self) {
        (self.counter).fetch_max(self.abandoned_count.wrapping_add(1), Relaxed);
    }
}

/// Hashes the database, the role and the statement's text, without digits and quoted strings.
fn hash_statement(execution: Pointer<QueryDesc>) -> u64 {
    let (execution, mut hasher) = (execution.read(), DefaultHasher::new());
    // SAFETY: A running descriptor has a plan and a text. Only this thread sets the variables.
    let text = unsafe {
        let location = (*execution.plannedstmt).stmt_location;
        (pg_sys::MyDatabaseId, pg_sys::GetUserId(), location).hash(&mut hasher);
        std::ffi::CStr::from_ptr(execution.sourceText).to_bytes()
    };
    PLAN_SWITCH_DELAY_MILLIS.get().hash(&mut hasher);
    let unquoted_bytes = text.split(|&byte| byte == b'\'').step_by(2).flatten();
    (unquoted_bytes.filter(|byte| !byte.is_ascii_digit())).for_each(|byte| byte.hash(&mut hasher));
    hasher.finish()
}
