//! A process's copy of the cluster's record. It outlasts an outage of the object store.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use lakeshared_types::FORMAT_VERSION;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{ClusterConfig, Member, NodeConfig, Placement, Role, SHARDED_ROLES};

const FILE_CHECK_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Topology {
    /// Of the record from which this is a copy.
    pub sequence_number: u64,
    /// The newest format that a node may write.
    pub format_version: u32,
    pub placement: Arc<Placement>,
    pub members: Vec<Member>,
    /// The published settings as TOML, if they are authentic. PostgreSQL's processes do not get them.
    #[serde(skip)]
    pub published_settings: Option<String>,
}

/// PostgreSQL's processes have no thread to poll the object store, so the launcher polls for them
/// and keeps a file current.
#[derive(Debug)]
struct TopologyFile {
    path: PathBuf,
    text: String,
    check_time: Option<Instant>,
}

impl TopologyFile {
    /// A file that cannot be read now is tried again at the next check.
    fn read_if_changed(&mut self) -> Option<Topology> {
        if (self.check_time).is_some_and(|time| time.elapsed() < FILE_CHECK_INTERVAL) {
            return None;
        }
        self.check_time = Some(Instant::now());
        let text = std::fs::read_to_string(&self.path).ok()?;
        if text == self.text {
            return None;
        }
        self.text = text;
        toml::from_str(&self.text).ok()
    }
}

#[derive(Debug, Default)]
struct State {
    topology: Option<Arc<Topology>>,
    file: Option<TopologyFile>,
}

/// All clones of a configuration share one cell. It is not a setting, so comparisons ignore it.
#[derive(Clone, Debug, Default)]
pub(crate) struct TopologyCell(Arc<Mutex<State>>);

impl PartialEq for TopologyCell {
    fn eq(&self, _: &TopologyCell) -> bool {
        true
    }
}

impl ClusterConfig {
    /// Returns the newest copy that this process has. The call is cheap, so make it for each request.
    /// Before [`ClusterConfig::set_topology`], it derives one from `nodes`.
    pub fn get_topology(&self) -> Arc<Topology> {
        let mut state = self.topology.0.lock();
        if let Some(topology) = state.file.as_mut().and_then(TopologyFile::read_if_changed) {
            state.topology = Some(Arc::new(topology));
        }
        state.topology.clone().unwrap_or_else(|| {
            Arc::new(Topology {
                sequence_number: 0,
                format_version: FORMAT_VERSION,
                placement: Arc::new(Placement::build_initial(self)),
                members: Vec::new(),
                published_settings: None,
            })
        })
    }

    pub fn get_placement(&self) -> Arc<Placement> {
        self.get_topology().placement.clone()
    }

    /// Passes `topology` to every clone of this configuration, unless another thread has passed a
    /// later one. An address in `nodes` takes precedence over a registered one.
    pub fn set_topology(&self, mut topology: Topology) {
        let registered_nodes = topology.members.iter().map(|member| &member.node);
        Arc::make_mut(&mut topology.placement)
            .override_addresses(self.nodes.iter().chain(registered_nodes));
        let known = &mut self.topology.0.lock().topology;
        if (known.as_ref()).is_none_or(|known| known.sequence_number <= topology.sequence_number) {
            *known = Some(Arc::new(topology));
        }
    }

    /// Replaces only the placement, for a process that follows no record.
    pub fn set_placement(&self, placement: Placement) {
        self.set_topology(Topology {
            placement: Arc::new(placement),
            ..Topology::clone(&self.get_topology())
        });
    }

    /// Returns the configured nodes, and then the others that have registered.
    pub fn list_all_known_nodes(&self) -> Vec<NodeConfig> {
        let topology = self.get_topology();
        let registered_nodes = topology.members.iter().map(|member| &member.node);
        let other_nodes = registered_nodes.filter(|node| self.get_node(&node.name).is_err());
        self.nodes.iter().chain(other_nodes).cloned().collect()
    }

    pub fn list_known_nodes(&self, role: Role) -> Vec<NodeConfig> {
        let mut nodes = self.list_all_known_nodes();
        nodes.retain(|node| node.role == role);
        nodes
    }

    /// Returns the known nodes, with the storage and scan nodes of the placement instead.
    pub fn list_current_nodes(&self) -> Vec<NodeConfig> {
        let mut nodes = self.list_all_known_nodes();
        nodes.retain(|node| !SHARDED_ROLES.contains(&node.role));
        nodes.extend(self.get_placement().list_all_nodes().into_iter().cloned());
        nodes
    }

    pub(crate) fn follow_topology_file(&self, path: &Path) {
        self.topology.0.lock().file = Some(TopologyFile {
            path: path.to_owned(),
            text: String::new(),
            check_time: None,
        });
    }
}
