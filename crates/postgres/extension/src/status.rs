//! The SQL function behind the monitoring views.

use std::sync::OnceLock;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use lakeshared_config::ClusterConfig;
use lakeshared_log_client::spawn_without_signals;
use lakeshared_monitor::{NodeReport, NodeState, fetch_cluster_report};
use pgrx::prelude::*;

const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// From `pg_authid_d.h`.
const ROLE_PG_READ_ALL_STATS: u32 = 3375;

pub static CLUSTER: OnceLock<&'static ClusterConfig> = OnceLock::new();

#[unsafe(no_mangle)]
extern "C" fn pg_finfo_lakeshared_fetch_status() -> &'static pg_sys::Pg_finfo_record {
    &pg_sys::Pg_finfo_record { api_version: 1 }
}

/// Returns `json`. The requests run on threads that never call PostgreSQL, and that end on their
/// own timeouts if the statement is cancelled.
#[unsafe(no_mangle)]
#[pg_guard]
unsafe extern "C-unwind" fn lakeshared_fetch_status(
    _call: pg_sys::FunctionCallInfo,
) -> pg_sys::Datum {
    let Some(&config) = CLUSTER.get() else {
        error!("this server is not a node of a Lakeshared cluster");
    };
    let (sender, receiver) = mpsc::channel();
    let send_report = move || {
        let _ = sender.send(fetch_cluster_report(config));
    };
    if let Err(error) = spawn_without_signals("status", send_report) {
        error!("cannot start a thread: {error}");
    }
    loop {
        check_for_interrupts!();
        match receiver.recv_timeout(INTERRUPT_CHECK_INTERVAL) {
            Ok(mut reports) => {
                hide_query_texts(&mut reports);
                let text = serde_json::to_string(&reports)
                    .unwrap_or_else(|error| error!("cannot encode the status: {error}"));
                return text.into_datum().expect("a string is never NULL");
            }
            Err(RecvTimeoutError::Disconnected) => error!("cannot fetch the status"),
            Err(RecvTimeoutError::Timeout) => {}
        }
    }
}

/// Applies the rule of `pg_stat_activity`.
fn hide_query_texts(reports: &mut [NodeReport]) {
    // SAFETY: A SQL function runs in a transaction. A role that does not exist has no members.
    let has_privileges =
        |role: u32| unsafe { pg_sys::has_privs_of_role(pg_sys::GetUserId(), role.into()) };
    // SAFETY: The function reads a global variable.
    let is_utf8 = unsafe { pg_sys::GetDatabaseEncoding() } == pg_sys::pg_enc::PG_UTF8 as i32;
    for report in reports {
        let NodeState::Scan(scan) = &mut report.state else {
            continue;
        };
        for query in &mut scan.queries {
            if !has_privileges(ROLE_PG_READ_ALL_STATS) && !has_privileges(query.origin.role) {
                "<insufficient privilege>".clone_into(&mut query.text);
            } else if !is_utf8 {
                query.text = query
                    .text
                    .replace(|character: char| !character.is_ascii(), "?");
            }
        }
    }
}
