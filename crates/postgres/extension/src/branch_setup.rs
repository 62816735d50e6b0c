//! The first start of a branch: its writer replaces the parent's passwords and runs the initial
//! script, and admits only tool sessions until then. After a crash, the next writer starts over.

use std::ffi::{CStr, CString, c_int};
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::OnceLock;

use anyhow::{Context, ensure};
use lakeshared_config::{NodeContext, split_address};
use lakeshared_extension_pages::stored_files::{flush_through, store_file};
use lakeshared_extension_pages::text::read_c_string;
use lakeshared_net::{ANY_DATABASE_SUFFIX, TOOL_APPLICATION_NAME, TOOL_ROLE, derive_tool_password};
use lakeshared_pgstate::{BRANCH_ERROR_PATH, BRANCH_SCRIPT_PATH};
use pgrx::bgworkers::{BackgroundWorkerBuilder, BgWorkerStartTime};
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::prelude::*;

use crate::tool_sessions::{is_tool_session, pg_be_scram_build_secret};

type AuthenticationHook = Option<unsafe extern "C-unwind" fn(*mut pg_sys::Port, c_int)>;

unsafe extern "C" {
    static mut ClientAuthentication_hook: AuthenticationHook;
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
    let password = match &node.config.writer.superuser_password {
        Some(password) => format!("'{}'", build_scram_secret(&password.0)?),
        None => "NULL".to_owned(),
    };
    let statements = format!(
        "BEGIN READ WRITE; UPDATE pg_catalog.pg_authid SET rolpassword = NULL; ALTER ROLE {TOOL_ROLE} PASSWORD {password}; COMMIT"
    );
    run_psql(node, ANY_DATABASE_SUFFIX, statements.as_bytes())?;
    let script = std::fs::read(BRANCH_SCRIPT_PATH)?;
    if !script.trim_ascii().is_empty() {
        run_psql(node, "", &script)?;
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

fn run_psql(node: &NodeContext, application_suffix: &str, script: &[u8]) -> anyhow::Result<()> {
    let (host, port) = split_address(&node.address).context("the node's address has no port")?;
    // SAFETY: the postmaster sets this C string before it forks.
    let server_path = unsafe { CStr::from_ptr((&raw const pg_sys::my_exec_path).cast()) };
    let mut child = Command::new(Path::new(server_path.to_str()?).with_file_name("psql"))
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
        )
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .context("cannot start psql")?;
    let mut input = child.stdin.take().expect("the input is a pipe");
    let output = std::thread::scope(|scope| {
        // A write fails only if psql has ended, and its status then tells why.
        scope.spawn(move || input.write_all(script));
        child.wait_with_output()
    })?;
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr).trim_end()
    );
    Ok(())
}
