//! A node's entry in the cluster's record.

use lakeshared_types::FORMAT_VERSION;
use serde::{Deserialize, Serialize};

use crate::{ChangePhase, NodeConfig, Placement};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub node: NodeConfig,
    /// The newest format that the node read at its last start.
    pub max_format_version: u32,
    /// The node has joined, or a repair has removed it. It gets shards once it runs steadily.
    pub wants_shards: bool,
    /// It becomes 1 when a repair first removes the node, and then counts the attempts to add it again.
    pub backoff_count: u32,
}

impl Member {
    pub fn new(node: NodeConfig) -> Member {
        Member {
            node,
            max_format_version: FORMAT_VERSION,
            wants_shards: false,
            backoff_count: 0,
        }
    }

    /// Must follow each step of a change of `placement`. A node that an operator removes stays unused.
    pub fn record_step(&mut self, placement: &Placement, is_repair: bool) {
        let is_listed =
            |nodes: Vec<&NodeConfig>| nodes.iter().any(|node| node.name == self.node.name);
        let is_serving = is_listed(placement.list_serving_nodes(self.node.role));
        match placement
            .get_change_phase()
            .filter(|_| is_listed(placement.list_all_nodes()))
        {
            Some(ChangePhase::Loading) if !is_serving && self.backoff_count > 0 => {
                self.backoff_count += 1
            }
            Some(ChangePhase::Draining) => {
                self.wants_shards = is_repair && !is_serving;
                self.backoff_count = self.backoff_count.max(self.wants_shards.into());
            }
            _ => {}
        }
    }
}
