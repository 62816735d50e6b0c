//! The `node` command.

use std::fs::File;
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::Context;
use lakeshared_config::{ClusterConfig, NodeContext, Role, split_address};
use lakeshared_log_client::stop_order::{delay_stop_signals, fetch_store_dependency};
use lakeshared_membership::follow_cluster;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::stat::{Mode, umask};
use nix::unistd::Pid;

use crate::cluster::load_access_rules;
use crate::data_directory::{claim_data_directory, create_private_directory};
use crate::logging::{initialize_logging, open_queued_stderr};

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The node's name in the configuration.
    name: String,
    /// The cluster's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    process: ProcessOptions,
}

#[derive(clap::Args)]
pub struct ProcessOptions {
    /// The directory for the node's files. It is created if it is missing.
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Listens on this IP address, such as 0.0.0.0, instead of the host in the node's address.
    #[arg(long, value_name = "IP")]
    listen: Option<IpAddr>,
    /// A file that stays locked while the node runs.
    #[arg(long, value_name = "FILE")]
    lock_file: Option<PathBuf>,
}

pub fn run_node(arguments: &NodeArguments) -> anyhow::Result<()> {
    let config = ClusterConfig::load(&arguments.config)?;
    run_configured_node(config, &arguments.name, &arguments.process, |_| Ok(()))
}

/// `register_node` runs once the node has its data directory.
pub fn run_configured_node(
    config: ClusterConfig,
    name: &str,
    arguments: &ProcessOptions,
    register_node: impl FnOnce(&ClusterConfig) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    lakeshared_types::install_abort_hook();
    umask(Mode::S_IRWXG | Mode::S_IRWXO);
    let _lock = arguments
        .lock_file
        .as_deref()
        .map(acquire_process_lock)
        .transpose()?;
    let (_, max_open_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, max_open_files, max_open_files)?;

    let public_entry = config.get_node(name)?.clone();
    initialize_logging(
        config.log_format,
        "info,object_store=warn,s3s=off",
        Some(public_entry.role),
    );
    let mut node = NodeContext::new(config, name, std::path::absolute(&arguments.data_dir)?)?;
    if let Some(ip_address) = arguments.listen {
        override_listen_host(&mut node, ip_address);
    }
    tracing::info!(name = node.name, role = %node.role, address = node.address, "starting");
    let _directory_lock = match node.role {
        // The test store can hold several clusters.
        Role::Store => create_private_directory(&node.data_directory).map(|()| None)?,
        _ => Some(claim_data_directory(&node)?),
    };
    if matches!(node.role, Role::Storage | Role::Writer | Role::Reader)
        && let Err(error) = lakeshared_pgstate::create_multixact_spill_file(&node.data_directory)
    {
        tracing::warn!(%error, "cannot create a spill file, so all multixacts stay in memory");
    }
    lakeshared_monitor::start_server(&node)?;
    if node.role != Role::Store {
        register_node(&node.config)?;
        follow_cluster(&node.config, public_entry, node.data_directory.clone())?;
    }
    match node.role {
        Role::Store => {
            let config = node.config.clone();
            delay_stop_signals(&node.config, move || fetch_store_dependency(&config))?;
            lakeshared_test_store::run_node(&node)
        }
        Role::Proxy => lakeshared_proxy::run_node(&node),
        Role::Log => lakeshared_log::run_node(&node),
        Role::Storage => lakeshared_storage::run_node(&node),
        Role::Scan => {
            crate::allocator::delay_purging();
            lakeshared_scan::run_node(&node, crate::allocator::purge_free_memory)
        }
        Role::Writer | Role::Reader => {
            let access_rules = load_access_rules(&node.config)?;
            lakeshared_compute::run_node(&node, access_rules.as_ref(), open_queued_stderr)
        }
    }
}

fn override_listen_host(node: &mut NodeContext, ip_address: IpAddr) {
    let entry = (node.config.nodes.iter_mut()).find(|entry| entry.name == node.name);
    let other_addresses = entry
        .into_iter()
        .flat_map(|entry| [&mut entry.metrics_address, &mut entry.reader_address])
        .flatten();
    for address in std::iter::once(&mut node.address).chain(other_addresses) {
        if let Some((_, port)) = split_address(address) {
            *address = SocketAddr::new(ip_address, port).to_string();
        }
    }
}

/// A POSIX record lock names its holder and ends with it, so a recycled process ID is never
/// mistaken for the node.
const WHOLE_FILE_LOCK: libc::flock = libc::flock {
    l_type: libc::F_WRLCK as _,
    l_whence: libc::SEEK_SET as _,
    l_start: 0,
    l_len: 0,
    l_pid: 0,
};

fn acquire_process_lock(path: &Path) -> anyhow::Result<File> {
    let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
    fcntl(&file, FcntlArg::F_SETLK(&WHOLE_FILE_LOCK))
        .with_context(|| format!("another process has locked {}", path.display()))?;
    Ok(file)
}

/// Returns the node process that holds the lock file at `path`.
pub fn find_lock_holder(path: &Path) -> anyhow::Result<Option<Pid>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result.with_context(|| format!("cannot open {}", path.display()))?,
    };
    let mut lock = WHOLE_FILE_LOCK;
    fcntl(&file, FcntlArg::F_GETLK(&mut lock))?;
    if i32::from(lock.l_type) == libc::F_UNLCK {
        return Ok(None);
    }
    anyhow::ensure!(
        lock.l_pid > 0,
        "a process in another PID namespace holds {}",
        path.display()
    );
    Ok(Some(Pid::from_raw(lock.l_pid)))
}
