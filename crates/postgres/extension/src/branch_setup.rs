//! The first start of a branch: its writer rolls back the parent's prepared transactions, replaces its
//! passwords and runs the initial script. It admits only tool sessions until then. After a crash, the
//! next writer starts over.

use std::ffi::{CStr, CString, c_int, c_void};
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use lakeshared_config::{NodeContext, split_address};
use lakeshared_extension_pages::stored_files::{flush_through, store_file};
use lakeshared_extension_pages::text::read_c_string;
use lakeshared_net::{
    ANY_DATABASE_SUFFIX, SESSION_OPTIONS, TOOL_APPLICATION_NAME, TOOL_ROLE, derive_tool_password,
};
use lakeshared_pgstate::{BRANCH_ERROR_PATH, BRANCH_SCRIPT_PATH};
use pgrx::bgworkers::{BackgroundWorkerBuilder, BgWorkerStartTime};
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::prelude::*;

use crate::tool_sessions::{
    SCRIPT_SUFFIX, is_script_session, is_tool_session, pg_be_scram_build_secret,
};

/// Each session of the script holds a shared lock on this file, and deletes it if it ends inside a
/// transaction. `psql` reports no error for that rollback.
const SCRIPT_SESSIONS_PATH: &str = "lakeshared.branch.sessions";
/// The severities that `psql` prints, for its own messages and the server's. The build has no translations.
const ERROR_SEVERITIES: [&str; 4] = ["error", "ERROR", "FATAL", "PANIC"];
const NOTICE_SEVERITIES: [&str; 6] = ["warning", "WARNING", "NOTICE", "INFO", "LOG", "DEBUG"];
const UNCOMMITTED_MESSAGE: &str =
    "the script must commit each transaction before it ends or changes its connection";
/// Row policies would hide rows from the default `role` of a database or of `postgres`.
const SCRIPT_OPTIONS: &str = "--role=none";
const BARRIER_POLL_INTERVAL: Duration = Duration::from_millis(5);
const SELECT_PREPARED_DATABASES: &str = "
    SELECT oid FROM pg_database WHERE datname IN (SELECT database FROM pg_prepared_xacts)";
const ROLL_BACK_PREPARED: &str = r"
    SELECT format('ROLLBACK PREPARED %L', gid) FROM pg_prepared_xacts
    WHERE database = current_database() \gexec";
/// A connection limit of -2 marks a database whose `DROP DATABASE` was interrupted.
const SELECT_OPEN_DATABASES: &str = "
    SELECT oid FROM pg_database WHERE datallowconn AND datconnlimit <> -2";
/// Statistics have sample values. `ANALYZE` keeps those of an empty table, so they are deleted first, and
/// a running autovacuum worker can have sampled before the script. A table whose `ANALYZE` fails has none.
const REBUILD_STATISTICS: &str = r"
    SELECT pg_terminate_backend(pid, 3600000) FROM pg_stat_activity
    WHERE backend_type = 'autovacuum worker' AND datname = current_database();
    DELETE FROM pg_statistic WHERE starelid >= 16384;
    DELETE FROM pg_statistic_ext_data;
    \set ON_ERROR_STOP off
    SELECT format('ANALYZE %s', oid::regclass) FROM pg_class
    WHERE oid >= 16384 AND relkind IN ('r', 'm', 'p') AND relpersistence <> 't' AND NOT relispartition \gexec";

type AuthenticationHook = Option<unsafe extern "C-unwind" fn(*mut pg_sys::Port, c_int)>;

unsafe extern "C" {
    static mut ClientAuthentication_hook: AuthenticationHook;
    fn ProcessProcSignalBarrier();
}

static NODE: OnceLock<&'static NodeContext> = OnceLock::new();
static PREVIOUS_HOOK: OnceLock<AuthenticationHook> = OnceLock::new();

fn is_script_pending() -> bool {
    match std::fs::metadata(BRANCH_SCRIPT_PATH) {
        Ok(metadata) => metadata.len() > 0,
        Err(error) => error.kind() != std::io::ErrorKind::NotFound,
    }
}

pub(crate) fn install_hooks(node: &'static NodeContext) {
    if !is_script_pending() {
        return;
    }
    NODE.get_or_init(|| node);
    BackgroundWorkerBuilder::new("lakeshared branch setup")
        .set_library("lakeshared")
        .set_function("lakeshared_set_up_branch")
        .enable_spi_access()
        .set_start_time(BgWorkerStartTime::RecoveryFinished)
        .load();
    // SAFETY: the postmaster has one thread.
    unsafe {
        PREVIOUS_HOOK.get_or_init(|| ClientAuthentication_hook);
        ClientAuthentication_hook = Some(check_client);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn check_client(port: *mut pg_sys::Port, status: c_int) {
    if let Some(hook) = PREVIOUS_HOOK.get().copied().flatten() {
        // SAFETY: the arguments are passed on unchanged.
        unsafe { pg_guard_ffi_boundary(|| hook(port, status)) };
    }
    if !is_tool_session() && is_script_pending() {
        let code = PgSqlErrorCode::ERRCODE_CANNOT_CONNECT_NOW;
        ereport!(
            ERROR,
            code,
            "the branch has not finished its initial script"
        );
    }
    if is_script_session() && status == pg_sys::STATUS_OK as c_int && is_script_pending() {
        register_script_session();
    }
}

/// May raise errors.
fn register_script_session() {
    extern "C-unwind" fn handle_transaction_event(event: pg_sys::XactEvent::Type, _: *mut c_void) {
        // SAFETY: a backend has one thread.
        if event == pg_sys::XactEvent::XACT_EVENT_ABORT && unsafe { pg_sys::proc_exit_inprogress } {
            // Another session can have deleted it.
            let _ = std::fs::remove_file(SCRIPT_SESSIONS_PATH);
        }
    }
    match File::open(SCRIPT_SESSIONS_PATH).and_then(|file| file.lock_shared().map(|()| file)) {
        // The lock ends with the process.
        Ok(file) => std::mem::forget(file),
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => {
            error!("{UNCOMMITTED_MESSAGE}")
        }
        Err(error) => error!("could not lock {SCRIPT_SESSIONS_PATH}: {error}"),
    }
    // SAFETY: the callback is a function that raises no error.
    unsafe { pg_sys::RegisterXactCallback(Some(handle_transaction_event), std::ptr::null_mut()) };
}

#[unsafe(no_mangle)]
#[pg_guard]
extern "C-unwind" fn lakeshared_set_up_branch(_argument: pg_sys::Datum) {
    // SAFETY: the worker was registered with database access, and keeps the default signal handlers.
    unsafe {
        pg_sys::BackgroundWorkerUnblockSignals();
        pg_sys::BackgroundWorkerInitializeConnectionByOid(
            pg_sys::InvalidOid,
            pg_sys::InvalidOid,
            0,
        );
    }
    if let Err(error) = run_scripts(NODE.get().expect("the hooks are installed")) {
        let message = format!("the branch's initial script failed: {error:#}");
        if let Err(error) = std::fs::write(BRANCH_ERROR_PATH, &message) {
            warning!("could not write {BRANCH_ERROR_PATH}: {error}");
        }
        error!("{message}");
    }
    log!("finished the branch's initial script");
}

fn run_scripts(node: &NodeContext) -> anyhow::Result<()> {
    // They would block the script, or commit unmasked rows and passwords after it.
    for oid in select_databases(node, SELECT_PREPARED_DATABASES)? {
        run_statements(node, &oid, ROLL_BACK_PREPARED).with_context(|| {
            format!("cannot roll back the prepared transactions of the database with OID {oid}")
        })?;
    }
    let password = match &node.config.writer.superuser_password {
        Some(password) => format!("'{}'", build_scram_secret(&password.0)?),
        None => "NULL".to_owned(),
    };
    let statements = format!(
        "BEGIN READ WRITE; UPDATE pg_catalog.pg_authid SET rolpassword = NULL; ALTER ROLE {TOOL_ROLE} PASSWORD {password}; COMMIT"
    );
    run_statements(node, ANY_DATABASE_SUFFIX, &statements)?;
    let script = std::fs::read(BRANCH_SCRIPT_PATH)?;
    if !script.trim_ascii().is_empty() {
        run_initial_script(node, &script)?;
        ensure!(
            select_databases(node, SELECT_PREPARED_DATABASES)?.is_empty(),
            "the script must commit its prepared transactions"
        );
        for oid in select_databases(node, SELECT_OPEN_DATABASES)? {
            run_statements(node, &oid, REBUILD_STATISTICS)?;
        }
    }
    flush_through(store_file(BRANCH_SCRIPT_PATH, &[]));
    Ok(std::fs::write(BRANCH_SCRIPT_PATH, [])?)
}

/// The result has no quote or backslash.
fn build_scram_secret(password: &str) -> anyhow::Result<String> {
    let password = CString::new(password)?;
    // SAFETY: the worker is connected. The function needs a transaction, and returns a C string.
    unsafe {
        pg_sys::StartTransactionCommand();
        let secret = read_c_string(pg_guard_ffi_boundary(|| {
            pg_be_scram_build_secret(password.as_ptr())
        }));
        pg_sys::CommitTransactionCommand();
        Ok(secret)
    }
}

fn run_initial_script(node: &NodeContext, script: &[u8]) -> anyhow::Result<()> {
    let sessions_file = File::create(SCRIPT_SESSIONS_PATH)?;
    let mut command = build_psql_command(node, SCRIPT_SUFFIX)?;
    command
        .env("PGOPTIONS", SCRIPT_OPTIONS)
        .env("PSQL_EXACT_SEVERITIES", "1")
        .env_remove("PG_COLOR")
        .stdout(Stdio::null());
    let output = run_psql(&mut command, script)?;
    // The script can change which errors affect the exit status, but `psql` prints all of them.
    // Patch 0616 keeps notices and empty listings from resembling one.
    let messages = String::from_utf8_lossy(&output.stderr);
    if let Some(line) = messages.lines().find(|line| is_error_message(line)) {
        bail!("the script must commit its changes without any error: {line}");
    }
    // It waits until the backends have exited.
    sessions_file.lock()?;
    match std::fs::remove_file(SCRIPT_SESSIONS_PATH) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => bail!(UNCOMMITTED_MESSAGE),
        result => Ok(result?),
    }
}

/// The severity follows the file name and line number, if `line` has those.
fn is_error_message(line: &str) -> bool {
    // The message can continue a line that `\warn -n` or a shell command has begun.
    [0, line.find("psql:").unwrap_or(0)].iter().any(|&start| {
        line[start..]
            .split(": ")
            .take_while(|field| !NOTICE_SEVERITIES.contains(field))
            .any(|field| ERROR_SEVERITIES.contains(&field))
    })
}

/// Returns the OIDs that `query` selects.
fn select_databases(node: &NodeContext, query: &str) -> anyhow::Result<Vec<String>> {
    let output = String::from_utf8(run_statements(node, ANY_DATABASE_SUFFIX, query)?)?;
    Ok(output.lines().map(str::to_owned).collect())
}

/// Returns the rows of the results. `database` is an OID or [`ANY_DATABASE_SUFFIX`].
fn run_statements(node: &NodeContext, database: &str, statements: &str) -> anyhow::Result<Vec<u8>> {
    let mut command = build_psql_command(node, database)?;
    let options = format!("{SESSION_OPTIONS} --search_path=pg_catalog,pg_temp");
    command
        .args(["--quiet", "--tuples-only", "--no-align"])
        .envs([("PGOPTIONS", &*options), ("PGCLIENTENCODING", "SQL_ASCII")])
        .stdout(Stdio::piped());
    Ok(run_psql(&mut command, format!("{statements}\n").as_bytes())?.stdout)
}

fn build_psql_command(node: &NodeContext, application_suffix: &str) -> anyhow::Result<Command> {
    let (host, port) = split_address(&node.address).context("the node's address has no port")?;
    // SAFETY: the postmaster sets this C string before it forks.
    let server_path = unsafe { CStr::from_ptr((&raw const pg_sys::my_exec_path).cast()) };
    let mut command = Command::new(Path::new(server_path.to_str()?).with_file_name("psql"));
    command
        .args([
            "--no-psqlrc",
            "--no-password",
            "--set=ON_ERROR_STOP=1",
            "--file=-",
            "--dbname=postgres",
        ])
        .envs([
            ("PGHOST", host),
            ("PGPORT", &port.to_string()),
            ("PGUSER", TOOL_ROLE),
        ])
        .env(
            "PGAPPNAME",
            format!("{TOOL_APPLICATION_NAME}{application_suffix}"),
        )
        .env(
            "PGPASSWORD",
            derive_tool_password(&node.config.cluster_secret.0),
        );
    Ok(command)
}

/// The result has the standard output only if that of `command` is a pipe.
fn run_psql(command: &mut Command, script: &[u8]) -> anyhow::Result<Output> {
    let mut child = command
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .context("cannot start psql")?;
    let mut input = child.stdin.take().expect("the input is a pipe");
    let output = std::thread::scope(|scope| {
        // A write fails only if psql has ended, and its status then tells why.
        scope.spawn(move || input.write_all(script));
        let waiter = scope.spawn(|| child.wait_with_output());
        // `DROP DATABASE` waits until every process has accepted its barrier.
        while !waiter.is_finished() {
            // SAFETY: this is the main thread, and it holds no file of a relation.
            unsafe { pg_guard_ffi_boundary(|| ProcessProcSignalBarrier()) };
            std::thread::sleep(BARRIER_POLL_INTERVAL);
        }
        waiter.join().expect("the wait does not panic")
    })?;
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr).trim_end()
    );
    Ok(output)
}
