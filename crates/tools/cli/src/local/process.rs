//! Starts and stops node processes.

use std::fs::{File, OpenOptions};
use std::io::{Read, Seek, SeekFrom};
use std::net::TcpStream;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use lakeshared_compute::{UnsavedRelations, check_stop_result};
use lakeshared_config::{NodeConfig, Role};
use lakeshared_net::bind_listener;
use nix::errno::Errno;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::directory::ClusterDirectory;
use crate::data_directory::create_private_directory;
use crate::node::find_lock_holder;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a node gets to exit after each signal.
const EXIT_TIMEOUT: Duration = Duration::from_secs(20);
/// How long `start` watches a new process for an immediate failure, such as a wrong setting.
const START_OBSERVATION_TIME: Duration = Duration::from_millis(200);
const LISTEN_TIMEOUT: Duration = Duration::from_secs(5);
const QUOTED_LOG_LINE_COUNT: usize = 12;

/// Returns whether `is_done` became true within `timeout`.
pub fn wait_until(
    timeout: Duration,
    mut is_done: impl FnMut() -> anyhow::Result<bool>,
) -> anyhow::Result<bool> {
    let start_time = Instant::now();
    while !is_done()? {
        if start_time.elapsed() >= timeout {
            return Ok(false);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(true)
}

pub fn find_process(
    directory: &ClusterDirectory,
    node: &NodeConfig,
) -> anyhow::Result<Option<Pid>> {
    find_lock_holder(&directory.get_lock_path(node))
}

/// A process that is killed or exits keeps its lock and its port until the kernel has released its memory.
fn is_exiting(pid: Pid) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let pending_signals = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
    let mask = pending_signals.and_then(|text| u64::from_str_radix(text.trim(), 16).ok());
    mask.is_some_and(|mask| mask >> (Signal::SIGKILL as u32 - 1) & 1 == 1)
        // The main thread loses its memory map when it starts to exit.
        || status.contains("State:") && !status.contains("VmSize:")
}

/// Fails unless `node` can listen on its addresses.
pub fn check_ports(node: &NodeConfig) -> anyhow::Result<()> {
    // A process that exits releases its lock before its ports.
    for address in std::iter::once(&node.address).chain(&node.metrics_address) {
        if !wait_until(PORT_RELEASE_TIMEOUT, || Ok(bind_listener(address).is_ok()))? {
            bind_listener(address).with_context(|| format!("cannot start {}", node.name))?;
        }
    }
    Ok(())
}

/// A node process that this command started.
pub struct StartedNode {
    pub node: NodeConfig,
    child: Child,
    log_path: PathBuf,
    log_start_offset: u64,
}

impl StartedNode {
    /// Starts `node` in a new session, or returns `None` if it is running.
    pub fn spawn(directory: &ClusterDirectory, node: &NodeConfig) -> anyhow::Result<Option<Self>> {
        wait_until(EXIT_TIMEOUT, || {
            Ok(!find_process(directory, node)?.is_some_and(is_exiting))
        })?;
        if find_process(directory, node)?.is_some() {
            return Ok(None);
        }
        check_ports(node)?;
        let (log_path, lock_path) = (directory.get_log_path(node), directory.get_lock_path(node));
        for parent in [log_path.parent(), lock_path.parent()]
            .into_iter()
            .flatten()
        {
            create_private_directory(parent)?;
        }
        let log_file = OpenOptions::new()
            .create(true)
            .append(true)
            .mode(0o600)
            .open(&log_path)?;
        let log_start_offset = log_file.metadata()?.len();
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["node", &node.name]);
        command.arg("--config").arg(directory.get_config_path());
        command
            .arg("--data-dir")
            .arg(directory.get_data_directory(node));
        command.arg("--lock-file").arg(lock_path);
        command
            .current_dir("/")
            .stdin(Stdio::null())
            .stdout(log_file.try_clone()?)
            .stderr(log_file);
        // SAFETY: `setsid` is async-signal-safe.
        unsafe { command.pre_exec(|| Ok(nix::unistd::setsid().map(drop)?)) };
        let child = command
            .spawn()
            .with_context(|| format!("cannot start {}", node.name))?;

        let mut started = StartedNode {
            node: node.clone(),
            child,
            log_path,
            log_start_offset,
        };
        wait_until(EXIT_TIMEOUT, || {
            started.check_running()?;
            Ok(find_process(directory, node)?.is_some())
        })?;
        Ok(Some(started))
    }

    /// Fails with the end of the node's log if it has exited.
    pub fn check_running(&mut self) -> anyhow::Result<()> {
        let Some(status) = self.child.try_wait()? else {
            return Ok(());
        };
        let mut log_file = File::open(&self.log_path)?;
        log_file.seek(SeekFrom::Start(self.log_start_offset))?;
        let mut bytes = Vec::new();
        log_file.read_to_end(&mut bytes)?;
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<&str> = text.lines().collect();
        let last_lines = lines[lines.len().saturating_sub(QUOTED_LOG_LINE_COUNT)..].join("\n");
        bail!(
            "{} stopped ({status}). {} ends with:\n{last_lines}",
            self.node.name,
            self.log_path.display()
        )
    }
}

/// Waits until a node other than PostgreSQL accepts connections. A timeout is no error, because
/// the node first needs the object store, which can still be stopped.
pub fn start_node(directory: &ClusterDirectory, node: &NodeConfig) -> anyhow::Result<()> {
    ensure!(
        directory.is_created()?,
        "the cluster's creation has not finished; if `local up` was interrupted, run it again"
    );
    let Some(mut started) = StartedNode::spawn(directory, node)? else {
        eprintln!("{} is already running", node.name);
        return Ok(());
    };
    std::thread::sleep(START_OBSERVATION_TIME);
    let is_postgres = matches!(node.role, Role::Writer | Role::Reader);
    wait_until(LISTEN_TIMEOUT, || {
        started.check_running()?;
        Ok(is_postgres || TcpStream::connect(&node.address).is_ok())
    })?;
    Ok(())
}

/// Like [`stop_nodes`], but then fails if the next writer can lack the unlogged relations of one of `nodes`.
pub fn stop_and_check_nodes<'a>(
    directory: &ClusterDirectory,
    nodes: impl IntoIterator<Item = &'a NodeConfig> + Copy,
) -> anyhow::Result<()> {
    let mut running_writers = Vec::new();
    for node in nodes {
        if node.role == Role::Writer && find_process(directory, node)?.is_some() {
            running_writers.push(node);
        }
    }
    stop_nodes(directory, nodes)?;
    for node in running_writers {
        let context = format!("{} has stopped", node.name);
        match check_stop_result(&directory.get_data_directory(node)) {
            Err(error @ UnsavedRelations::Awaited) => eprintln!("{context}: {error}"),
            result => result.context(context)?,
        }
    }
    Ok(())
}

/// Stops writers first, so that they can still reach the log, and the object store last.
pub fn stop_nodes<'a>(
    directory: &ClusterDirectory,
    nodes: impl IntoIterator<Item = &'a NodeConfig>,
) -> anyhow::Result<()> {
    let mut nodes: Vec<&NodeConfig> = nodes.into_iter().collect();
    nodes.sort_by_key(|node| {
        (
            node.role != Role::Reader,
            node.role != Role::Writer,
            node.role == Role::Store,
        )
    });
    for group in nodes.chunk_by(|left, right| left.role == right.role) {
        let timeout = match group[0].role {
            Role::Writer | Role::Log | Role::Store => {
                EXIT_TIMEOUT + directory.load_config()?.writer.shutdown_timeout
            }
            _ => EXIT_TIMEOUT,
        };
        // SIGCONT lets a paused node handle SIGTERM.
        let is_stopped =
            signal_until_exit(
                directory,
                group,
                &[Signal::SIGTERM, Signal::SIGCONT],
                timeout,
            )? || signal_until_exit(directory, group, &[Signal::SIGKILL], EXIT_TIMEOUT)?;
        ensure!(
            is_stopped,
            "a {} node did not exit after SIGKILL",
            group[0].role
        );
    }
    Ok(())
}

fn signal_until_exit(
    directory: &ClusterDirectory,
    nodes: &[&NodeConfig],
    signals: &[Signal],
    timeout: Duration,
) -> anyhow::Result<bool> {
    let list_processes = || -> anyhow::Result<Vec<Pid>> {
        nodes
            .iter()
            .filter_map(|node| find_process(directory, node).transpose())
            .collect()
    };
    for pid in list_processes()? {
        for &signal in signals {
            match kill(pid, signal) {
                Ok(()) | Err(Errno::ESRCH) => {}
                Err(error) => bail!("cannot send {signal} to process {pid}: {error}"),
            }
        }
    }
    wait_until(timeout, || Ok(list_processes()?.is_empty()))
}
