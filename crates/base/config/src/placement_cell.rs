//! The newest placement that a process knows.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use crate::{ClusterConfig, NodeConfig, Placement, SHARDED_ROLES};

const FILE_CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// PostgreSQL's processes have no thread to poll the object store, so the launcher polls for them
/// and keeps a file current.
#[derive(Debug)]
struct PlacementFile {
    path: PathBuf,
    text: String,
    check_time: Option<Instant>,
}

impl PlacementFile {
    /// A file that cannot be read now is tried again at the next check.
    fn read_if_changed(&mut self) -> Option<Placement> {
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
    placement: Option<Arc<Placement>>,
    file: Option<PlacementFile>,
}

/// All clones of a configuration share one cell. It is not a setting, so comparisons ignore it.
#[derive(Clone, Debug, Default)]
pub(crate) struct PlacementCell(Arc<Mutex<State>>);

impl PartialEq for PlacementCell {
    fn eq(&self, _: &PlacementCell) -> bool {
        true
    }
}

impl PlacementCell {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl ClusterConfig {
    /// Returns the newest placement that this process knows. The call is cheap, so make it for each
    /// request. Before [`ClusterConfig::set_placement`], it derives one from `nodes`.
    pub fn get_placement(&self) -> Arc<Placement> {
        let mut state = self.placement.lock_state();
        if let Some(placement) = state.file.as_mut().and_then(PlacementFile::read_if_changed) {
            state.placement = Some(Arc::new(placement));
        }
        let placement = state.placement.clone();
        placement.unwrap_or_else(|| Arc::new(Placement::build_initial(self)))
    }

    /// Passes the cluster's placement to every clone of this configuration, unless another thread
    /// has passed a later one.
    pub fn set_placement(&self, mut placement: Placement) {
        placement.override_addresses(self);
        let known = &mut self.placement.lock_state().placement;
        if (known.as_ref()).is_none_or(|known| known.get_generation() <= placement.get_generation())
        {
            *known = Some(Arc::new(placement));
        }
    }

    /// Returns the configured nodes, with the storage and scan nodes of the placement instead.
    pub fn list_current_nodes(&self) -> Vec<NodeConfig> {
        let mut nodes = self.nodes.clone();
        nodes.retain(|node| !SHARDED_ROLES.contains(&node.role));
        nodes.extend(self.get_placement().list_all_nodes().into_iter().cloned());
        nodes
    }

    pub(crate) fn follow_placement_file(&self, path: &Path) {
        self.placement.lock_state().file = Some(PlacementFile {
            path: path.to_owned(),
            text: String::new(),
            check_time: None,
        });
    }
}
