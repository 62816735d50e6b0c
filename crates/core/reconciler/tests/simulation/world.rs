//! A cluster whose storage nodes each run a reconciler, with the real placement logic.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lakeshared_config::{ClusterConfig, Member, NodeConfig, Placement, Role, SHARDED_ROLES};
use lakeshared_reconciler::{MoveReason, Observation, Plan, Reconciler, ShardPlan};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub const ZONES: [&str; 3] = ["a", "b", "c"];
const CONFIG_TEXT: &str = r#"
    format_version = 1
    cluster_id = "simulation"
    cluster_secret = "0123456789abcdefghijklmn"
    retention = "5m"
    shard_map = { shard_count = 8, blocks_per_stripe = 64 }
    [object_store]
    endpoint = "https://store.example"
    region = "region"
    bucket = "ledger"
    prefix = ""
    access_key_id = "id"
    secret_access_key = "key"
"#;

/// A change of the placement, and the node that holds its lease.
struct Change {
    holder: String,
    plan: ShardPlan,
    remaining_seconds: u32,
}

pub struct World {
    pub random: StdRng,
    config: ClusterConfig,
    now: Duration,
    reconcilers: BTreeMap<String, Reconciler>,
    change: Option<Change>,
    pub members: Vec<Member>,
    pub placement: Placement,
    pub log_members: Vec<String>,
    next_log_members: Option<Vec<String>>,
    pub stopped_names: BTreeSet<String>,
    pub degraded_names: BTreeSet<String>,
    /// Each is in ascending order.
    cut_links: BTreeSet<[String; 2]>,
    pub is_store_down: bool,
    /// The changes of the placement and of the log that have begun.
    pub change_count: u32,
}

impl World {
    /// The first three log nodes are members, and the others are spares.
    pub fn new(seed: u64, [log_count, storage_count, scan_count]: [usize; 3]) -> World {
        println!("seed {seed}");
        let mut config = ClusterConfig::parse(CONFIG_TEXT).unwrap();
        let counts = [
            (Role::Writer, 3),
            (Role::Log, log_count),
            (Role::Storage, storage_count),
            (Role::Scan, scan_count),
        ];
        for (role, count) in counts {
            config
                .nodes
                .extend((0..count).map(|index| build_node(role, index)));
        }
        let mut world = World {
            random: StdRng::seed_from_u64(seed),
            now: Duration::ZERO,
            reconcilers: BTreeMap::new(),
            change: None,
            members: config.nodes.iter().cloned().map(Member::new).collect(),
            placement: Placement::build_initial(&config),
            log_members: (0..3)
                .map(|index| Role::Log.build_node_name(index))
                .collect(),
            next_log_members: None,
            stopped_names: BTreeSet::new(),
            degraded_names: BTreeSet::new(),
            cut_links: BTreeSet::new(),
            is_store_down: false,
            change_count: 0,
            config,
        };
        world.run_seconds(5);
        world
    }

    pub fn join_node(&mut self, role: Role) -> String {
        let node = build_node(role, self.config.list_nodes(role).len());
        self.config.nodes.push(node.clone());
        self.members.push(Member {
            wants_shards: true,
            ..Member::new(node.clone())
        });
        node.name
    }

    pub fn list_names(&self, is_listed: impl Fn(&NodeConfig) -> bool) -> Vec<String> {
        let nodes = self.config.nodes.iter().filter(|node| is_listed(node));
        nodes.map(|node| node.name.clone()).collect()
    }

    pub fn cut_link(&mut self, first: &str, second: &str) {
        self.cut_links.insert(build_link(first, second));
    }

    pub fn restore_links(&mut self) {
        self.cut_links.clear();
    }

    fn is_running(&self, name: &str) -> bool {
        !self.stopped_names.contains(name)
    }

    fn can_reach(&self, first: &str, second: &str) -> bool {
        self.is_running(first)
            && self.is_running(second)
            && (first == second
                || self.cut_links.is_empty()
                || !self.cut_links.contains(&build_link(first, second)))
    }

    fn reaches_log_majority(&self, name: &str) -> bool {
        let members = self.log_members.iter();
        members
            .filter(|member| self.can_reach(name, member))
            .count()
            * 2
            > self.log_members.len()
    }

    pub fn run_seconds(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.now += Duration::from_secs(1);
            let receive_heartbeats = |log_name: String| {
                let names = self.list_names(|node| self.can_reach(&node.name, &log_name));
                (log_name, BTreeSet::from_iter(names))
            };
            let log_names = self.list_names(|node| node.role == Role::Log);
            let heartbeats: BTreeMap<_, _> =
                log_names.into_iter().map(receive_heartbeats).collect();
            self.reconcilers
                .retain(|name, _| !self.stopped_names.contains(name));
            for name in
                self.list_names(|node| node.role == Role::Storage && self.is_running(&node.name))
            {
                let mut heartbeats = heartbeats.clone();
                heartbeats.retain(|log_name, _| self.can_reach(&name, log_name));
                let observation = Observation {
                    members: &self.members,
                    placement: &self.placement,
                    log_members: &self.log_members,
                    next_log_members: self.next_log_members.as_deref(),
                    heartbeats: &heartbeats,
                    degraded_names: &self.degraded_names,
                };
                let entry = self.reconcilers.entry(name.clone());
                let reconciler = entry.or_insert_with(|| Reconciler::new(self.config.repair.delay));
                let plan = reconciler.run_step(&observation, self.now);
                assert!(self.reaches_log_majority(&name) || plan == Plan::default());
                if !self.is_store_down {
                    self.execute_plan(name, plan);
                }
            }
            if !self.is_store_down {
                self.advance_changes();
            }
        }
    }

    fn execute_plan(&mut self, name: String, plan: Plan) {
        self.members
            .retain(|member| !plan.expired_names.contains(&member.node.name));
        if let Some(names) = plan.log_members {
            assert_eq!(BTreeSet::from_iter(&names).len(), self.log_members.len());
            self.next_log_members = Some(names);
            self.change_count += 1;
        }
        let is_change_kept =
            |change: &Change| change.holder != name || !plan.shards.cancels_change(&change.plan);
        if plan.shards == ShardPlan::Wait || self.change.as_ref().is_some_and(is_change_kept) {
            return;
        }
        self.change = None;
        self.placement.finish_change();
        if let ShardPlan::Move { nodes, reason } = &plan.shards {
            assert!(
                SHARDED_ROLES
                    .iter()
                    .all(|role| nodes.iter().any(|node| node.role == *role))
            );
            self.placement.begin_change(nodes, &self.config);
            assert!(self.placement.get_change_phase().is_some());
            self.members
                .iter_mut()
                .for_each(|member| member.record_step(&self.placement, true));
            self.change_count += 1;
            self.change = Some(Change {
                holder: name,
                remaining_seconds: if *reason == MoveReason::UnservedShard {
                    1
                } else {
                    self.random.random_range(1..30)
                },
                plan: plan.shards,
            });
        }
    }

    fn advance_changes(&mut self) {
        let is_caught_up = |name: &String| self.log_members.contains(name) || self.is_running(name);
        if self.next_log_members.iter().flatten().all(is_caught_up)
            && let Some(names) = self
                .next_log_members
                .take_if(|_| self.random.random_bool(0.3))
        {
            self.log_members = names;
        }
        let Some(mut change) = self
            .change
            .take()
            .filter(|change| self.is_running(&change.holder))
        else {
            return;
        };
        change.remaining_seconds = change.remaining_seconds.saturating_sub(1);
        let is_ready = |node: &&NodeConfig| {
            self.placement
                .list_loading_shards(&node.name, node.role)
                .is_empty()
                || self.reaches_log_majority(&node.name)
        };
        if change.remaining_seconds > 0 || !self.placement.list_all_nodes().iter().all(is_ready) {
            self.change = Some(change);
            return;
        }
        self.placement.switch_followers();
        self.members
            .iter_mut()
            .for_each(|member| member.record_step(&self.placement, true));
        self.placement.finish_change();
    }

    /// Returns the lowest number of zones in which any shard has a running follower of either role.
    pub fn count_follower_zones(&self) -> usize {
        let count_zones = |role, shard| {
            let mut followers = self.placement.list_shard_followers(role, shard);
            followers.retain(|node| self.is_running(&node.name));
            BTreeSet::from_iter(followers.iter().map(|node| &node.zone)).len()
        };
        let shards = self.placement.list_shards();
        shards
            .flat_map(|shard| SHARDED_ROLES.map(|role| count_zones(role, shard)))
            .min()
            .unwrap()
    }

    #[track_caller]
    pub fn assert_full_redundancy(&self) {
        assert_eq!(
            (self.count_follower_zones(), &self.next_log_members),
            (2, &None)
        );
        assert!(self.log_members.iter().all(|name| self.is_running(name)));
    }
}

fn build_node(role: Role, index: usize) -> NodeConfig {
    NodeConfig {
        name: role.build_node_name(index),
        role,
        address: String::new(),
        metrics_address: None,
        reader_address: None,
        zone: Some(ZONES[index % ZONES.len()].to_owned()),
    }
}

fn build_link(first: &str, second: &str) -> [String; 2] {
    [first.min(second), first.max(second)].map(Into::into)
}
