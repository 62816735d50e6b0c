//! The SQL function behind the monitoring views.

use std::sync::OnceLock;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use lakeshared_config::ClusterConfig;
use lakeshared_log_client::spawn_without_signals;
use lakeshared_monitor::fetch_cluster_report;
use pgrx::prelude::*;

const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(50);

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
        let _ = sender.send(serde_json::to_string(&fetch_cluster_report(config)));
    };
    if let Err(error) = spawn_without_signals("status", send_report) {
        error!("cannot start a thread: {error}");
    }
    loop {
        check_for_interrupts!();
        match receiver.recv_timeout(INTERRUPT_CHECK_INTERVAL) {
            Ok(Ok(text)) => return text.into_datum().expect("a string is never NULL"),
            Ok(Err(error)) => error!("cannot encode the status: {error}"),
            Err(RecvTimeoutError::Disconnected) => error!("cannot fetch the status"),
            Err(RecvTimeoutError::Timeout) => {}
        }
    }
}
