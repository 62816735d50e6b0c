//! The `local up` command.

use std::net::TcpStream;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use lakeshared_config::{ClusterConfig, NodeConfig, Role};

use super::directory::ClusterDirectory;
use super::options::UpOptions;
use super::process::{StartedNode, find_process, stop_nodes, wait_until};
use crate::dsn::{connect_to_reader, connect_to_writer};
use crate::node::create_private_directory;

/// Storage nodes with empty disks may first have to download files and replay WAL.
const READY_TIMEOUT: Duration = Duration::from_secs(300);

/// On failure, stops the nodes that it started and restores the previous configuration, so that a
/// mistyped option does not outlive the command.
pub fn start_cluster(directory: &ClusterDirectory, options: &UpOptions) -> anyhow::Result<()> {
    let _lock = directory.lock()?;
    let previous = directory
        .is_created()
        .then(|| directory.load_config())
        .transpose()?;
    ensure!(
        previous.is_none() || options.import.is_none(),
        "--import needs a new --data-dir"
    );
    let config = options.build_config(previous.as_ref())?;
    match &previous {
        Some(previous) => check_running_nodes(directory, previous, &config)?,
        None => {
            if directory.has_config() {
                stop_nodes(directory, &directory.load_config()?.nodes)?;
            }
            directory.begin_creation()?;
        }
    }
    if previous.as_ref() != Some(&config) {
        directory.save_config(&config)?;
    }

    let mut launcher = Launcher {
        directory,
        config: &config,
        import_source: options.import.as_deref(),
        started_nodes: Vec::new(),
    };
    let result = launcher.start_all(previous.is_none());
    if result.is_err() {
        stop_nodes(
            directory,
            launcher.started_nodes.iter().map(|started| &started.node),
        )?;
        if let Some(previous) = previous.filter(|previous| *previous != config) {
            directory.save_config(&previous)?;
        }
    }
    result
}

fn check_running_nodes(
    directory: &ClusterDirectory,
    previous: &ClusterConfig,
    config: &ClusterConfig,
) -> anyhow::Result<()> {
    let mut running_names = Vec::new();
    for node in &previous.nodes {
        if find_process(directory, node)?.is_some() {
            ensure!(
                node.role != Role::Reader || config.nodes.contains(node),
                "run `local stop {}` before removing that reader or changing its port",
                node.name
            );
            running_names.push(node.name.as_str());
        }
    }
    // No node depends on the list of readers.
    let remove_readers = |config: &ClusterConfig| {
        let mut config = config.clone();
        config.nodes.retain(|node| node.role != Role::Reader);
        config
    };
    let (previous, config) = (remove_readers(previous), remove_readers(config));
    if running_names.is_empty() || config == previous {
        return Ok(());
    }
    ensure!(
        config.nodes == previous.nodes,
        "run `local down` before changing nodes or ports"
    );
    eprintln!(
        "New settings apply to {} after their next start.",
        running_names.join(", ")
    );
    Ok(())
}

struct Launcher<'a> {
    directory: &'a ClusterDirectory,
    config: &'a ClusterConfig,
    import_source: Option<&'a Path>,
    started_nodes: Vec<StartedNode>,
}

impl Launcher<'_> {
    fn start_all(&mut self, is_new: bool) -> anyhow::Result<()> {
        self.start_roles(&[Role::Store])?;
        self.wait_for_listeners()?;
        if is_new {
            self.create_cluster().context("cannot create the cluster")?;
        }
        self.start_roles(&[
            Role::Log,
            Role::Storage,
            Role::Scan,
            Role::Writer,
            Role::Reader,
        ])?;
        self.wait_for_listeners()?;
        self.wait_for_writer()?;
        if self.import_source.is_some() {
            super::import::finish_import(self.config)?;
        }
        self.wait_for_readers()?;
        if is_new {
            self.directory.finish_creation()?;
        }
        Ok(())
    }

    fn start_roles(&mut self, roles: &[Role]) -> anyhow::Result<()> {
        for node in roles.iter().flat_map(|&role| self.config.list_nodes(role)) {
            self.started_nodes
                .extend(StartedNode::spawn(self.directory, node)?);
        }
        Ok(())
    }

    fn create_cluster(&self) -> anyhow::Result<()> {
        let work_directory = self.directory.get_work_directory();
        create_private_directory(&work_directory)?;
        let data_directory = match self.import_source {
            Some(source) => lakeshared_compute::copy_initial_data_directory(
                self.config,
                &work_directory,
                source,
            )?,
            None => {
                lakeshared_compute::create_initial_data_directory(self.config, &work_directory)?
            }
        };
        let start_lsn = lakeshared_storage::import_data_directory(self.config, &data_directory)?;
        lakeshared_log::create_log(self.config, start_lsn)?;
        Ok(std::fs::remove_dir_all(work_directory)?)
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
        self.wait_for_success("the writer", || {
            Ok(connect_to_writer(config)?.batch_execute("SELECT 1")?)
        })
    }

    /// A reader accepts a connection only once it has caught up with the writer.
    fn wait_for_readers(&mut self) -> anyhow::Result<()> {
        let config = self.config;
        for reader in config.list_nodes(Role::Reader) {
            self.wait_for_success(&reader.name, || {
                Ok(connect_to_reader(config, reader).map(drop)?)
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
