//! The `local up` command.

use std::cell::OnceCell;
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use lakeshared_compute::check_settings;
use lakeshared_config::{ClusterConfig, NodeConfig, Role, SHARDED_ROLES};
use lakeshared_membership::{adopt_configured_nodes, load_topology, replace_stopped_nodes};
use lakeshared_pgstate::{BRANCH_ERROR_PATH, BRANCH_SCRIPT_PATH};
use lakeshared_sql_client::{SqlError, connect_to_node, connect_to_writer};

use super::directory::ClusterDirectory;
use super::options::UpOptions;
use super::process::{StartedNode, check_ports, find_process, stop_nodes, wait_until};
use crate::cluster::{Origin, create_cluster};
use crate::config_file::publish_config;
use crate::data_directory::create_private_directory;

/// Storage nodes with empty disks may first have to download files and replay WAL.
const READY_TIMEOUT: Duration = Duration::from_secs(300);

/// On failure, stops the nodes that it started and restores the previous configuration and
/// placement, so that a mistyped option does not outlive the command.
pub fn start_cluster(directory: &ClusterDirectory, options: &UpOptions) -> anyhow::Result<()> {
    let _lock = directory.lock()?;
    let previous = directory
        .is_created()?
        .then(|| directory.load_config())
        .transpose()?;
    ensure!(
        previous.is_none() || !options.has_origin(),
        "--branch, --import and --restore need a new --data-dir; omit them to start the cluster that this one holds"
    );
    let config = options.build_config(previous.as_ref())?;
    let origin = options.build_origin(&config)?;
    if previous.as_ref().map(|previous| &previous.writer.postgres) != Some(&config.writer.postgres)
    {
        check_settings(&config.writer.postgres, &directory.get_work_directory())?;
    }
    let running_nodes = match &previous {
        Some(previous) => check_running_nodes(directory, previous, &config)?,
        None => {
            if directory.has_config() {
                stop_nodes(directory, &directory.load_config()?.nodes)?;
            }
            directory.begin_creation()?;
            Vec::new()
        }
    };
    // A node stays in the file until it has stopped, so that `down` finds it after an interruption.
    let mut leaving_nodes = running_nodes.clone();
    leaving_nodes.retain(|node| !config.nodes.contains(node));
    let mut interim_config = config.clone();
    interim_config.nodes.extend_from_slice(&leaving_nodes);
    if previous.as_ref() != Some(&interim_config) {
        directory.save_config(&interim_config)?;
    }

    let has_followers = (running_nodes.iter()).any(|node| SHARDED_ROLES.contains(&node.role));
    let mut launcher = Launcher {
        directory,
        config: &config,
        origin: previous.is_none().then_some(origin),
        has_followers,
        has_read_placement: false,
        started_nodes: Vec::new(),
    };
    if let Err(error) = launcher.start_all() {
        if let Err(error) = launcher.revert_changes(previous.as_ref()) {
            eprintln!("warning: cannot restore the previous configuration: {error:#}");
        }
        return Err(error);
    }
    if !leaving_nodes.is_empty() {
        stop_nodes(directory, &leaving_nodes)?;
        directory.save_config(&config)?;
    }
    if let Some(mut previous) = previous.filter(|previous| *previous != config) {
        previous
            .nodes
            .retain(|node| config.get_node(&node.name).is_err());
        publish_config(&config, &previous.nodes)?;
    }
    Ok(())
}

/// Returns the running nodes, if they allow the change from `previous` to `config`.
fn check_running_nodes(
    directory: &ClusterDirectory,
    previous: &ClusterConfig,
    config: &ClusterConfig,
) -> anyhow::Result<Vec<NodeConfig>> {
    let mut running_nodes = Vec::new();
    for node in &previous.nodes {
        if find_process(directory, node)?.is_some() {
            ensure!(
                config.list_nodes(Role::Writer) == previous.list_nodes(Role::Writer),
                "run `local down` before changing the writers or the ports"
            );
            ensure!(
                node.role != Role::Reader || config.nodes.contains(node),
                "run `local stop {}` before removing that reader",
                node.name
            );
            running_nodes.push(node.clone());
        }
    }
    let mut settings = config.clone();
    settings.nodes.clone_from(&previous.nodes);
    if !running_nodes.is_empty() && settings != *previous {
        let names: Vec<&str> = running_nodes.iter().map(|node| &*node.name).collect();
        eprintln!(
            "New settings apply to {} after their next start.",
            names.join(", ")
        );
    }
    Ok(running_nodes)
}

struct Launcher<'a> {
    directory: &'a ClusterDirectory,
    config: &'a ClusterConfig,
    /// Set if the cluster is new.
    origin: Option<Origin>,
    /// Whether a storage or scan node was already running.
    has_followers: bool,
    /// Whether the placement of an existing cluster can have changed.
    has_read_placement: bool,
    started_nodes: Vec<StartedNode>,
}

impl Launcher<'_> {
    fn start_all(&mut self) -> anyhow::Result<()> {
        if self.origin.is_some() {
            // The creation is final, so what can be checked is checked before it.
            self.config.nodes.iter().try_for_each(check_ports)?;
        }
        self.start_roles(&[Role::Store])?;
        self.wait_for_listeners()?;
        if let Some(origin) = &self.origin {
            let work_directory = self.directory.get_work_directory();
            create_private_directory(&work_directory)?;
            create_cluster(self.config, origin, &work_directory)
                .context("cannot create the cluster")?;
            std::fs::remove_dir_all(work_directory)?;
        } else if !self.has_followers {
            self.change_placement(self.config)?;
        }
        self.directory.finish_creation()?;
        self.start_roles(&[
            Role::Log,
            Role::Storage,
            Role::Scan,
            Role::Writer,
            Role::Reader,
            Role::Proxy,
        ])?;
        self.wait_for_listeners()?;
        self.wait_for_writer()?;
        self.wait_for_readers()?;
        if self.has_followers {
            self.change_placement(self.config)?;
        }
        Ok(())
    }

    /// Moves the shards to the nodes of `config`.
    fn change_placement(&mut self, config: &ClusterConfig) -> anyhow::Result<()> {
        load_topology(config)?;
        self.has_read_placement = true;
        match self.has_followers {
            true => adopt_configured_nodes(config),
            false => replace_stopped_nodes(config),
        }
    }

    /// If the shards cannot move back, the new nodes keep running and stay in the configuration.
    fn revert_changes(&mut self, previous: Option<&ClusterConfig>) -> anyhow::Result<()> {
        if let Some(previous) = previous
            && self.has_read_placement
            && previous != self.config
        {
            // The running object store has the new configuration's address.
            let mut config = previous.clone();
            config.object_store.clone_from(&self.config.object_store);
            self.change_placement(&config)?;
        }
        let started_nodes = self.started_nodes.iter().map(|started| &started.node);
        stop_nodes(self.directory, started_nodes)?;
        previous.map_or(Ok(()), |previous| self.directory.save_config(previous))
    }

    fn start_roles(&mut self, roles: &[Role]) -> anyhow::Result<()> {
        for node in roles.iter().flat_map(|&role| self.config.list_nodes(role)) {
            self.started_nodes
                .extend(StartedNode::spawn(self.directory, node)?);
        }
        Ok(())
    }

    /// A standby writer does not listen, so writers are left out.
    fn wait_for_listeners(&mut self) -> anyhow::Result<()> {
        let nodes: Vec<NodeConfig> = self
            .started_nodes
            .iter()
            .map(|started| started.node.clone())
            .collect();
        for node in nodes.iter().filter(|node| node.role != Role::Writer) {
            self.wait_for_success(&node.name, || {
                Ok(TcpStream::connect(&node.address).map(drop)?)
            })?;
        }
        Ok(())
    }

    fn wait_for_writer(&mut self) -> anyhow::Result<()> {
        let config = self.config;
        let script_error = OnceCell::new();
        self.wait_for_success("the writer", || {
            let query = "SELECT (pg_stat_file($1, true)).size, pg_read_binary_file($2, true)";
            let row = connect_to_writer(config)?
                .query_one(query, &[&BRANCH_SCRIPT_PATH, &BRANCH_ERROR_PATH])?;
            match row
                .get::<_, Option<&[u8]>>(1)
                .filter(|message| !message.is_empty())
            {
                Some(message) => {
                    _ = script_error.set(String::from_utf8_lossy(message).into_owned())
                }
                None => ensure!(
                    row.get::<_, Option<i64>>(0) <= Some(0),
                    "the branch's initial script is running"
                ),
            }
            Ok(())
        })?;
        script_error
            .into_inner()
            .map_or(Ok(()), |message| bail!(message))
    }

    /// A reader accepts a connection only once it has caught up with the writer.
    fn wait_for_readers(&mut self) -> anyhow::Result<()> {
        let config = self.config;
        for reader in config.list_nodes(Role::Reader) {
            self.wait_for_success(&reader.name, || {
                Ok(connect_to_node(config, reader).map(drop)?)
            })?;
        }
        Ok(())
    }

    /// Repeats `probe` until it succeeds, and fails early if a started node exits.
    fn wait_for_success(
        &mut self,
        subject: &str,
        probe: impl Fn() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut last_result = Ok(());
        wait_until(READY_TIMEOUT, || {
            last_result = probe();
            let error = last_result
                .as_ref()
                .err()
                .and_then(|error| error.downcast_ref());
            ensure!(
                !error.is_some_and(SqlError::is_password_refused),
                "{subject} refuses the login, so it runs another release or has another cluster_secret; stop it with `local down`"
            );
            self.started_nodes
                .iter_mut()
                .try_for_each(StartedNode::check_running)?;
            Ok(last_result.is_ok())
        })?;
        if let Err(error) = last_result {
            bail!("{subject} was not ready after {READY_TIMEOUT:?}: {error:#}");
        }
        Ok(())
    }
}
