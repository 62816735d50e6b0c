//! Which storage and scan nodes follow each shard.
//!
//! A change has three steps, so that a node is ready before it gets requests and keeps serving
//! until no client sends it any: [`Placement::begin_change`], [`Placement::switch_followers`] and
//! [`Placement::finish_change`]. Any follower gives the same answers, so a client with an outdated
//! placement can only be refused.
//!
//! A doubling of the shard count has the same three steps. Until its end, each new shard has its
//! parent's followers, so it is independent of any change.

use std::ops::RangeInclusive;

use lakeshared_types::{ShardId, ShardLayout, ShardMap};
use serde::{Deserialize, Serialize};

use crate::balance::{assign_groups, assign_round_robin, rebalance_followers};
use crate::{ClusterConfig, NodeConfig, Role, ScanPlacement};

/// The roles whose nodes follow shards.
pub const SHARDED_ROLES: [Role; 2] = [Role::Storage, Role::Scan];

/// The number of storage nodes that follow each shard, and of scan nodes under `fan_out`.
pub const FOLLOWERS_PER_SHARD: usize = 2;

/// The names of each shard's followers, the preferred one first.
pub(crate) type Followers = Vec<Vec<String>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Assignment {
    nodes: Vec<NodeConfig>,
    storage: Followers,
    scan: Followers,
}

impl Assignment {
    /// Assigns the shards to `nodes`, and keeps as much of `previous` as an even load allows.
    fn build(nodes: &[NodeConfig], config: &ClusterConfig, previous: Option<&Self>) -> Assignment {
        let (initial_count, settings) = (config.shard_map.shard_count.into(), &config.scan);
        let shard_count = previous.map_or(initial_count, |previous| previous.storage.len());
        let nodes = nodes
            .iter()
            .filter(|node| SHARDED_ROLES.contains(&node.role));
        let [storage, scan] = SHARDED_ROLES.map(|role| {
            let members = nodes.clone().filter(|node| node.role == role);
            let (names, zones): (Vec<&str>, Vec<_>) = members
                .map(|node| (node.name.as_str(), node.zone.as_deref()))
                .unzip();
            let copy_count = match (role, settings.placement) {
                (Role::Storage, _) | (_, ScanPlacement::FanOut) => FOLLOWERS_PER_SHARD,
                (_, ScanPlacement::Groups) => {
                    return assign_groups(shard_count, &names, settings.group_size.get());
                }
                _ => settings.max_copies.get(),
            };
            let initial = assign_round_robin(shard_count, &names, copy_count);
            let previous = previous.map_or(&*initial, |previous| previous.get_followers(role));
            rebalance_followers(previous, &names, &zones, copy_count)
        });
        Assignment {
            nodes: nodes.cloned().collect(),
            storage,
            scan,
        }
    }

    fn get_followers(&self, role: Role) -> &[Vec<String>] {
        match role {
            Role::Storage => &self.storage,
            Role::Scan => &self.scan,
            _ => &[],
        }
    }

    fn list_followers(&self, role: Role, index: usize) -> Vec<&NodeConfig> {
        let names = self.get_followers(role).get(index);
        let find_node = |name: &String| self.nodes.iter().find(|node| node.name == *name);
        names.into_iter().flatten().filter_map(find_node).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangePhase {
    /// The next followers load their shards.
    Loading,
    /// The previous followers serve the clients that have not seen the switch.
    Draining,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    generation: u64,
    serving: Assignment,
    /// During a change, the next or the previous assignment.
    change: Option<(ChangePhase, Assignment)>,
    /// The number of finished doublings. The assignments list the shards of that layout.
    #[serde(default)]
    doubling_count: u8,
    /// While it is set, nodes also follow the shards of the next layout.
    #[serde(default)]
    doubling_phase: Option<ChangePhase>,
}

impl ClusterConfig {
    /// Returns the shards to which clients send requests.
    pub fn get_shard_layout(&self) -> ShardLayout {
        self.get_placement().get_layout(self.shard_map)
    }
}

impl Placement {
    /// Spreads the shards over the storage and scan nodes of `config`.
    pub fn build_initial(config: &ClusterConfig) -> Placement {
        Placement {
            generation: 0,
            serving: Assignment::build(&config.nodes, config, None),
            change: None,
            doubling_count: 0,
            doubling_phase: None,
        }
    }

    /// Increases with each step of a change.
    pub fn get_generation(&self) -> u64 {
        self.generation
    }

    pub fn get_change_phase(&self) -> Option<ChangePhase> {
        self.change.as_ref().map(|(phase, _)| *phase)
    }

    pub fn get_doubling_phase(&self) -> Option<ChangePhase> {
        self.doubling_phase
    }

    /// Returns those of the layouts whose shards are followed.
    pub fn get_doubling_counts(&self) -> RangeInclusive<u8> {
        self.doubling_count..=self.doubling_count + u8::from(self.doubling_phase.is_some())
    }

    /// Returns the layout of [`Self::list_shards`].
    pub fn get_layout(&self, shard_map: ShardMap) -> ShardLayout {
        shard_map.get_layout(self.doubling_count + u8::from(self.is_next_layout_serving()))
    }

    /// Returns the shards to which clients send requests.
    pub fn list_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        self.list_layout_shards(self.is_next_layout_serving())
    }

    fn is_next_layout_serving(&self) -> bool {
        self.doubling_phase == Some(ChangePhase::Draining)
    }

    fn list_layout_shards(&self, is_next: bool) -> impl Iterator<Item = ShardId> + use<> {
        let doubling_count = self.doubling_count + u8::from(is_next);
        let shard_count = (self.serving.storage.len() as u16) << u8::from(is_next);
        (0..shard_count).map(move |index| ShardId::new(doubling_count, index))
    }

    /// Returns the index of the followers of `shard` in an assignment.
    fn get_row_index(&self, shard: ShardId) -> usize {
        let index = usize::from(shard.get_index());
        match shard.get_doubling_count() > self.doubling_count {
            true => index % self.serving.storage.len(),
            false => index,
        }
    }

    /// Returns the nodes of `role` to which clients send requests.
    pub fn list_serving_nodes(&self, role: Role) -> Vec<&NodeConfig> {
        let nodes = self.serving.nodes.iter();
        nodes.filter(|node| node.role == role).collect()
    }

    /// Returns the storage and scan nodes, including those that are being added or removed.
    pub fn list_all_nodes(&self) -> Vec<&NodeConfig> {
        let mut nodes: Vec<&NodeConfig> = Vec::new();
        for node in self.list_assignments().flat_map(|entry| &entry.nodes) {
            if nodes.iter().all(|known| known.name != node.name) {
                nodes.push(node);
            }
        }
        nodes
    }

    /// Returns the nodes of `role` to which clients send requests for `shard`, the preferred first.
    pub fn list_shard_followers(&self, role: Role, shard: ShardId) -> Vec<&NodeConfig> {
        self.serving.list_followers(role, self.get_row_index(shard))
    }

    /// Returns the scan nodes that hold one copy together with the node `name`, under `groups`.
    pub fn list_scan_group(&self, name: &str) -> Vec<&NodeConfig> {
        let table = &self.serving.scan;
        let index = (table.iter()).find_map(|names| names.iter().position(|other| other == name));
        let members: Vec<&String> = table.iter().filter_map(|names| names.get(index?)).collect();
        let nodes = self.serving.nodes.iter();
        nodes.filter(|node| members.contains(&&node.name)).collect()
    }

    /// Returns the shards that the node `name` must keep loaded, in ascending order.
    pub fn list_followed_shards(&self, name: &str) -> Vec<ShardId> {
        let is_followed = |shard: &ShardId| {
            let index = self.get_row_index(*shard);
            let tables = (self.list_assignments()).flat_map(|entry| [&entry.storage, &entry.scan]);
            let mut followers = tables.filter_map(|table| table.get(index)).flatten();
            followers.any(|follower| follower == name)
        };
        let next_shards = self
            .doubling_phase
            .iter()
            .flat_map(|_| self.list_layout_shards(true));
        self.list_layout_shards(false)
            .chain(next_shards)
            .filter(is_followed)
            .collect()
    }

    /// Returns the shards that the node `name` must load before the switch.
    pub fn list_loading_shards(&self, name: &str, role: Role) -> Vec<ShardId> {
        let mut shards = self.list_followed_shards(name);
        shards.retain(|&shard| {
            let followers = self.list_shard_followers(role, shard);
            self.get_change_phase() == Some(ChangePhase::Loading)
                && followers.iter().all(|follower| follower.name != name)
        });
        shards
    }

    /// Starts a change to `nodes` and to the scan placement of `config`. It replaces a change that
    /// has not switched yet.
    pub fn begin_change(&mut self, nodes: &[NodeConfig], config: &ClusterConfig) {
        assert_ne!(self.get_change_phase(), Some(ChangePhase::Draining));
        // The same nodes in another order are no change.
        let mut nodes = nodes.to_vec();
        let find_index =
            |node: &NodeConfig| self.serving.nodes.iter().position(|other| other == node);
        nodes.sort_by_key(|node| find_index(node).unwrap_or(usize::MAX));
        let next = Assignment::build(&nodes, config, Some(&self.serving));
        self.change = (next != self.serving).then_some((ChangePhase::Loading, next));
        self.generation += 1;
    }

    /// Directs clients to the followers that were loading.
    pub fn switch_followers(&mut self) {
        if let Some((phase @ ChangePhase::Loading, other)) = &mut self.change {
            std::mem::swap(&mut self.serving, other);
            *phase = ChangePhase::Draining;
            self.generation += 1;
        }
    }

    /// Releases the followers that do not serve. Before the switch, this cancels the change.
    pub fn finish_change(&mut self) {
        self.change = None;
        self.generation += 1;
    }

    /// Takes the next step of a doubling: begins it, directs clients to the new shards, or releases
    /// their parents. It cannot be cancelled.
    pub fn advance_doubling(&mut self) {
        self.doubling_phase = match self.doubling_phase {
            None => Some(ChangePhase::Loading),
            Some(ChangePhase::Loading) => Some(ChangePhase::Draining),
            Some(ChangePhase::Draining) => {
                let other = self.change.iter_mut().map(|(_, other)| other);
                for assignment in other.chain([&mut self.serving]) {
                    assignment.storage.extend_from_within(..);
                    assignment.scan.extend_from_within(..);
                }
                self.doubling_count += 1;
                None
            }
        };
        self.generation += 1;
    }

    /// Replaces the addresses by those of the first of `nodes` with the same name, so that a node can move.
    pub(crate) fn override_addresses<'a>(
        &mut self,
        nodes: impl Iterator<Item = &'a NodeConfig> + Clone,
    ) {
        let changing_nodes = self
            .change
            .iter_mut()
            .flat_map(|(_, other)| &mut other.nodes);
        for node in self.serving.nodes.iter_mut().chain(changing_nodes) {
            if let Some(configured) = nodes.clone().find(|other| other.name == node.name) {
                node.address.clone_from(&configured.address);
                node.metrics_address.clone_from(&configured.metrics_address);
            }
        }
    }

    fn list_assignments(&self) -> impl Iterator<Item = &Assignment> {
        std::iter::once(&self.serving).chain(self.change.iter().map(|(_, other)| other))
    }
}
