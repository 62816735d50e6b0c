//! A private PostgreSQL server without user data. Each start uses a new directory.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::thread::JoinHandle;
use std::time::SystemTime;

use anyhow::Context;
use lakeshared_installation::{Installation, recreate_directory, run_to_completion};

const INITDB_OPTIONS: [&str; 7] = [
    "--username=postgres",
    "--encoding=UTF8",
    "--locale=C",
    // Only the directory's owner can reach the socket.
    "--auth=trust",
    "--wal-segsize=1",
    "--no-sync",
    "--no-instructions",
];

const SERVER_OPTIONS: [&str; 13] = [
    "--listen_addresses=",
    "--port=5432",
    "--unix_socket_directories=/proc/self/cwd",
    "--shared_buffers=8MB",
    "--dynamic_shared_memory_type=mmap",
    "--fsync=off",
    "--autovacuum=off",
    "--jit=off",
    "--work_mem=256MB",
    "--max_logical_replication_workers=0",
    // Closing a connection is how a query is cancelled.
    "--client_connection_check_interval=100ms",
    // The message of an error can contain a user's value.
    "--log_min_messages=fatal",
    "--log_min_error_statement=panic",
];

pub struct Server {
    /// The postmaster's parent. It ends when the postmaster has exited.
    thread: JoinHandle<()>,
    directory: File,
}

impl Server {
    /// Returns before the server accepts connections.
    pub fn start(parent_directory: &Path, max_connection_count: usize) -> anyhow::Result<Server> {
        let parent_directory = std::path::absolute(parent_directory)?;
        let installation = Installation::locate(&parent_directory)?;
        // The children of a killed node can still be creating and deleting files in their directory.
        if let Err(error) = recreate_directory(&parent_directory, 0o700) {
            tracing::warn!(%error, "cannot remove the previous function server's files");
        }
        let start_time = SystemTime::UNIX_EPOCH.elapsed()?;
        let directory = parent_directory.join(start_time.as_nanos().to_string());
        recreate_directory(&directory, 0o700)?;
        installation.transfer_ownership(&directory)?;
        let mut initdb = installation.build_command("initdb", &directory);
        run_to_completion(initdb.args(INITDB_OPTIONS), "").context("initdb failed")?;
        let mut command = installation.build_command("postgres", &directory);
        command.args(SERVER_OPTIONS).stdout(Stdio::null());
        command.arg(format!("--max_connections={max_connection_count}"));
        // Without memory, the kernel then ends a function's backend before the scan node.
        command
            .env("PG_OOM_ADJUST_FILE", "/proc/self/oom_score_adj")
            .env("PG_OOM_ADJUST_VALUE", "1000");
        let run_postmaster = move || {
            let status = command.status();
            tracing::warn!(?status, "the PostgreSQL server for functions exited");
            drop(installation);
        };
        Ok(Server {
            directory: File::open(&directory)?,
            thread: std::thread::Builder::new()
                .name("functions".into())
                .spawn(run_postmaster)?,
        })
    }

    pub fn is_running(&self) -> bool {
        !self.thread.is_finished()
    }

    /// Unlike the directory's own path, this one is short enough for a socket address.
    pub fn get_socket_directory(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.directory.as_raw_fd()).into()
    }
}
