//! Finds the log of the running statement.
//!
//! A statement has one log for each LSN, since its volatile functions take their own snapshots. A
//! portal keeps its log, because each `FETCH` or `Execute` message has another start time.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lakeshared_types::Lsn;
use pgrx::PgMemoryContexts;
use pgrx::pg_sys::{self, PortalData, PortalStatus, QueryDesc, TimestampTz};

use super::ChoiceLog;
use super::parallel::find_shared_log;
use crate::executor::get_statement_time;
use crate::nodes::Pointer;
use crate::unguarded::run_guarded;

/// Beyond this number of LSNs, the logs that no portal uses are merged.
const MAX_LOG_COUNT: usize = 64;

type LogHandle = Rc<RefCell<ChoiceLog>>;

#[derive(Default)]
struct StatementLogs {
    start_time: TimestampTz,
    logs: BTreeMap<Lsn, LogHandle>,
    /// The highest LSN of the evicted logs, and their union.
    evicted: Option<(Lsn, ChoiceLog)>,
}

struct PortalLog {
    portal: Pointer<PortalData>,
    lsn: Lsn,
    log: LogHandle,
}

/// The portal's memory context drops it.
struct PortalRegistration(*mut PortalData);

thread_local! {
    static STATEMENT_LOGS: RefCell<StatementLogs> = RefCell::default();
    /// In the order of their last runs, so the last active one is the innermost. It has no destructor,
    /// since portals are dropped during the exit of the process.
    static PORTAL_LOGS: &'static RefCell<Vec<PortalLog>> = Box::leak(Box::default());
}

impl Drop for PortalRegistration {
    fn drop(&mut self) {
        remove_portal_log(self.0);
    }
}

fn remove_portal_log(portal: *mut PortalData) -> Option<PortalLog> {
    PORTAL_LOGS.with(|entries| {
        let mut entries = entries.borrow_mut();
        let index = (entries.iter()).rposition(|entry| entry.portal.as_ptr() == portal)?;
        Some(entries.remove(index))
    })
}

impl StatementLogs {
    fn get_log(&mut self, lsn: Lsn) -> LogHandle {
        if self.start_time != get_statement_time() {
            *self = StatementLogs {
                start_time: get_statement_time(),
                ..StatementLogs::default()
            };
        }
        if self.logs.len() >= MAX_LOG_COUNT && !self.logs.contains_key(&lsn) {
            self.evict_log();
        }
        let create_log = || match &self.evicted {
            Some((max_lsn, union)) if lsn <= *max_lsn => ChoiceLog::clone(union),
            _ => ChoiceLog::default(),
        };
        let entry = self.logs.entry(lsn);
        (entry.or_insert_with(|| Rc::new(create_log().into()))).clone()
    }

    fn evict_log(&mut self) {
        let mut unused_logs = (self.logs).extract_if(.., |_, log| Rc::strong_count(log) == 1);
        if let Some((lsn, log)) = unused_logs.next() {
            let (max_lsn, union) =
                (self.evicted).get_or_insert_with(|| (lsn, ChoiceLog::default()));
            *max_lsn = lsn.max(*max_lsn);
            union.merge_log(&log.borrow());
        }
    }
}

/// Returns the log of the innermost running portal at `lsn`, or else that of the statement.
pub(super) fn get_local_log(lsn: Lsn) -> LogHandle {
    // SAFETY: An entry is removed before its portal is freed.
    let is_active =
        |entry: &PortalLog| unsafe { (*entry.portal.as_ptr()).status } == PortalStatus::PORTAL_ACTIVE;
    let portal_log = PORTAL_LOGS.with(|entries| {
        let entries = entries.borrow();
        let entry = (entries.iter()).rfind(|entry| entry.lsn == lsn && is_active(entry))?;
        Some(entry.log.clone())
    });
    portal_log.unwrap_or_else(|| STATEMENT_LOGS.with_borrow_mut(|logs| logs.get_log(lsn)))
}

/// Applies `update`, which must not raise an error, to the log of the running statement at `lsn`.
pub fn update_log<T>(lsn: Lsn, update: impl FnOnce(&mut ChoiceLog) -> T) -> T {
    match find_shared_log(lsn) {
        Some(shared_log) => shared_log.update_log(update),
        None => update(&mut get_local_log(lsn).borrow_mut()),
    }
}

pub(super) fn get_snapshot_lsn(execution: Pointer<QueryDesc>) -> Option<Lsn> {
    // SAFETY: The field is null or a registered snapshot.
    unsafe { execution.read().snapshot.as_ref() }.map(|snapshot| Lsn(snapshot.lsn))
}

fn get_active_portal() -> Option<Pointer<PortalData>> {
    // SAFETY: The variable is null or a portal, and only this thread sets it.
    unsafe { Pointer::from_nullable(pg_sys::ActivePortal) }
}

fn register_portal(portal: Pointer<PortalData>, lsn: Lsn) {
    let entry = remove_portal_log(portal.as_ptr()).unwrap_or_else(|| {
        let mut memory = PgMemoryContexts::For(portal.read().portalContext);
        memory.leak_and_drop_on_delete(PortalRegistration(portal.as_ptr()));
        let log = get_local_log(lsn);
        PortalLog { portal, lsn, log }
    });
    PORTAL_LOGS.with(|entries| entries.borrow_mut().push(entry));
}

/// Follows the start of `execution`, whose partition pruning can call functions that run scans.
///
/// # Safety
/// The caller must follow the rules of [`crate::unguarded`].
pub unsafe fn register_started_portal(execution: Pointer<QueryDesc>) {
    if let (Some(portal), Some(lsn)) = (get_active_portal(), get_snapshot_lsn(execution))
        && portal.read().status == PortalStatus::PORTAL_DEFINED
        && STATEMENT_LOGS.with_borrow(|statement| statement.logs.contains_key(&lsn))
    {
        // SAFETY: The caller guarantees the absence of destructors.
        unsafe { run_guarded(|| register_portal(portal, lsn)) };
    }
}

/// Precedes each run of `execution`. A run without a limit on its rows is the portal's last one.
///
/// # Safety
/// The caller must follow the rules of [`crate::unguarded`].
pub unsafe fn register_resumable_portal(execution: Pointer<QueryDesc>, has_row_limit: bool) {
    if (has_row_limit || PORTAL_LOGS.with(|entries| !entries.borrow().is_empty()))
        && let (Some(portal), Some(lsn)) = (get_active_portal(), get_snapshot_lsn(execution))
        && portal.read().queryDesc == execution.as_ptr()
    {
        // SAFETY: The caller guarantees the absence of destructors.
        unsafe { run_guarded(|| register_portal(portal, lsn)) };
    }
}
