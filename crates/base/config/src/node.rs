//! The identity of the running node.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use lakeshared_types::ShardId;

use crate::{ClusterConfig, ConfigError, Role};

const CONFIG_VARIABLE: &str = "LAKESHARED_CONFIG";
const NODE_VARIABLE: &str = "LAKESHARED_NODE";
const DATA_DIRECTORY_VARIABLE: &str = "LAKESHARED_DATA_DIR";
const LOG_ID_VARIABLE: &str = "LAKESHARED_LOG_ID";
const OBJECT_DIRECTORY_VARIABLE: &str = "LAKESHARED_OBJECT_DIR";

#[derive(Clone, Debug)]
pub struct NodeContext {
    pub config: ClusterConfig,
    pub name: String,
    pub role: Role,
    pub address: String,
    pub data_directory: PathBuf,
}

impl NodeContext {
    /// The file in which a reader's launcher passes the system state to PostgreSQL.
    pub const BASE_BACKUP_NAME: &str = "lakeshared.state";
    /// The file in which it passes the terms of that state's WAL.
    pub const BASE_BACKUP_TERMS_NAME: &str = "lakeshared.terms";
    /// The file in which a launcher keeps the topology current for PostgreSQL.
    pub const TOPOLOGY_NAME: &str = "lakeshared.topology";

    pub fn new(
        config: ClusterConfig,
        name: &str,
        data_directory: PathBuf,
    ) -> Result<NodeContext, ConfigError> {
        let node = config.get_node(name)?.clone();
        Ok(NodeContext {
            config,
            name: node.name,
            role: node.role,
            address: node.address,
            data_directory,
        })
    }

    /// Returns the variables with which [`NodeContext::load_from_environment`] restores this
    /// context in a child process that can read the configuration at `config_path`.
    pub fn build_environment(&self, config_path: &Path) -> [(&'static str, OsString); 5] {
        let log_id = self.config.get_credentials().log_id;
        let log_id = log_id.expect("a node binds its log ID before it starts a child");
        let directory = self.config.object_store.directory.get_directory();
        [
            (CONFIG_VARIABLE, config_path.into()),
            (NODE_VARIABLE, self.name.clone().into()),
            (DATA_DIRECTORY_VARIABLE, self.data_directory.clone().into()),
            (LOG_ID_VARIABLE, log_id.to_string().into()),
            (OBJECT_DIRECTORY_VARIABLE, directory.unwrap_or("").into()),
        ]
    }

    pub fn load_from_environment() -> Result<NodeContext, ConfigError> {
        let get_variable = |name| std::env::var_os(name).ok_or(ConfigError::MissingVariable(name));
        let context = NodeContext::new(
            ClusterConfig::load(Path::new(&get_variable(CONFIG_VARIABLE)?))?,
            &get_variable(NODE_VARIABLE)?.to_string_lossy(),
            get_variable(DATA_DIRECTORY_VARIABLE)?.into(),
        )?;
        let log_id = get_variable(LOG_ID_VARIABLE)?.to_string_lossy().parse();
        let log_id = log_id.map_err(|_| ConfigError::MissingVariable(LOG_ID_VARIABLE))?;
        context.config.bind_log_id(log_id)?;
        let directory = get_variable(OBJECT_DIRECTORY_VARIABLE)?;
        (context.config.object_store.directory).bind_directory(&directory.to_string_lossy())?;
        let topology_path = context.data_directory.join(NodeContext::TOPOLOGY_NAME);
        context.config.follow_topology_file(&topology_path);
        Ok(context)
    }

    /// Returns the shards that this storage or scan node must follow now.
    pub fn list_followed_shards(&self) -> Vec<ShardId> {
        self.config.get_placement().list_followed_shards(&self.name)
    }
}
