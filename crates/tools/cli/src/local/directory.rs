//! The files of a local cluster.

use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use lakeshared_config::{ClusterConfig, NodeConfig, Role};

use crate::config_file::write_private_file;
use crate::data_directory::create_private_directory;

const CONFIG_FILE_NAME: &str = "cluster.toml";
/// Exists from before the first file is written until before the first node other than the object
/// store starts. Only meanwhile may `nodes` be discarded.
const INCOMPLETE_MARKER_NAME: &str = "incomplete";

pub struct ClusterDirectory {
    root: PathBuf,
}

impl ClusterDirectory {
    pub fn new(path: &Path) -> anyhow::Result<ClusterDirectory> {
        Ok(ClusterDirectory {
            root: std::path::absolute(path)?,
        })
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.root.join(CONFIG_FILE_NAME)
    }

    pub fn get_data_directory(&self, node: &NodeConfig) -> PathBuf {
        self.root.join("nodes").join(&node.name)
    }

    pub fn get_log_path(&self, node: &NodeConfig) -> PathBuf {
        self.root.join("logs").join(format!("{}.log", node.name))
    }

    pub fn get_lock_path(&self, node: &NodeConfig) -> PathBuf {
        self.root.join("locks").join(&node.name)
    }

    /// Returns a directory for temporary files, which is discarded with an incomplete cluster.
    pub fn get_work_directory(&self) -> PathBuf {
        self.root.join("nodes").join(".import")
    }

    /// Creates the directory, and keeps other `up` commands out until the result is dropped.
    pub fn lock(&self) -> anyhow::Result<File> {
        create_private_directory(&self.root)?;
        let directory = File::open(&self.root)?;
        directory.lock()?;
        Ok(directory)
    }

    pub fn has_config(&self) -> bool {
        self.get_config_path().exists()
    }

    /// Returns false only if the cluster cannot have taken a commit.
    pub fn is_created(&self) -> anyhow::Result<bool> {
        if !self.has_config() {
            return Ok(false);
        }
        // The previous release removed the marker only after all nodes had started.
        for node in &self.load_config()?.nodes {
            if node.role != Role::Store && self.get_data_directory(node).try_exists()? {
                return Ok(true);
            }
        }
        Ok(!self.root.join(INCOMPLETE_MARKER_NAME).try_exists()?)
    }

    /// Discards what an interrupted creation left, or checks that the directory is unused.
    pub fn begin_creation(&self) -> anyhow::Result<()> {
        let marker_path = self.root.join(INCOMPLETE_MARKER_NAME);
        let nodes_directory = self.root.join("nodes");
        if nodes_directory.exists() {
            ensure!(
                marker_path.exists() && self.has_config(),
                "{} exists, but {} is missing; restore that file or choose another --data-dir",
                nodes_directory.display(),
                self.get_config_path().display()
            );
            std::fs::remove_dir_all(nodes_directory)?;
        }
        File::create(marker_path)?;
        self.sync_root()
    }

    pub fn finish_creation(&self) -> anyhow::Result<()> {
        match std::fs::remove_file(self.root.join(INCOMPLETE_MARKER_NAME)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => self.sync_root(),
        }
    }

    pub fn load_config(&self) -> anyhow::Result<ClusterConfig> {
        ensure!(
            self.has_config(),
            "{} holds no cluster; create one with `lakeshared local up`",
            self.root.display()
        );
        Ok(ClusterConfig::load(&self.get_config_path())?)
    }

    /// Replaces the configuration atomically. Only its owner can read it.
    pub fn save_config(&self, config: &ClusterConfig) -> anyhow::Result<()> {
        write_private_file(&self.get_config_path(), &toml::to_string(config)?)
    }

    fn sync_root(&self) -> anyhow::Result<()> {
        Ok(File::open(&self.root)?.sync_all()?)
    }
}
