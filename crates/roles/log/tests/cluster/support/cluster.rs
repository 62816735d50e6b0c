//! An in-process object store, and one process for each log node.

use std::collections::HashMap;
use std::fs::File;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::Duration;

use lakeshared_bucket::Bucket;
use lakeshared_config::{ClusterConfig, NodeConfig, NodeContext, Role, Secret, TestStoreSettings};
use lakeshared_lake::{Manifest, ShardOwner, create_manifest};
use lakeshared_log_client::{LogRecord, NodeStatus, fetch_node_status};
use lakeshared_net::NetError;
use lakeshared_test_store::TestStore;
use lakeshared_types::{Lsn, ShardId};
use nix::sys::signal::{Signal, kill};
use nix::sys::socket::{self, AddressFamily, SockFlag, SockType, SockaddrIn, sockopt};
use nix::unistd::Pid;

use super::wait_until;

pub const ORIGIN_LSN: Lsn = Lsn(0x100_0028);

pub struct Cluster {
    pub config: ClusterConfig,
    processes: HashMap<usize, Child>,
    directory: tempfile::TempDir,
    reserved_ports: Vec<OwnedFd>,
    _store: TestStore,
}

impl Cluster {
    /// Starts three nodes with a short lease and small segments.
    pub fn start() -> Cluster {
        Cluster::start_with(|config| {
            config.retention = Duration::from_millis(200);
            config.log.lease = Duration::from_millis(500);
            config.log.segment_bytes = 256 << 10;
            config.log.tail_bytes = 128 << 10;
        })
    }

    pub fn start_with(configure: impl FnOnce(&mut ClusterConfig)) -> Cluster {
        let store_settings = TestStoreSettings {
            min_latency_ms: 1,
            max_latency_ms: 5,
            ..TestStoreSettings::default()
        };
        let store = TestStore::start(&store_settings).unwrap();
        let secret = Secret("the secret of the log tests".to_owned());
        let mut config = ClusterConfig::new(secret, store.config.clone());
        config.shard_map.shard_count = 1;
        configure(&mut config);
        let mut cluster = Cluster {
            config,
            processes: HashMap::new(),
            directory: tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(),
            reserved_ports: Vec::new(),
            _store: store,
        };
        for role in [Role::Storage, Role::Scan, Role::Writer] {
            cluster.add_node(role);
        }
        let nodes = [(); 3].map(|()| cluster.add_node(Role::Log));
        create_manifest(
            &cluster.open_bucket(),
            &Manifest::new(ShardId(0), ORIGIN_LSN),
        )
        .unwrap();
        let record = LogRecord::build_initial(&cluster.config, ORIGIN_LSN);
        (cluster.open_bucket())
            .create_record(LogRecord::OBJECT_NAME, &record)
            .unwrap();
        cluster.config.bind_log_id(record.log_id).unwrap();
        nodes.into_iter().for_each(|node| cluster.start_node(node));
        cluster
    }

    /// Adds a node to the configuration, and returns its index among the nodes of `role`.
    pub fn add_node(&mut self, role: Role) -> usize {
        let (socket, address) = reserve_port();
        self.reserved_ports.push(socket);
        let index = self.config.list_nodes(role).len();
        self.config.nodes.push(NodeConfig {
            metrics_address: None,
            zone: None,
            reader_address: None,
            name: format!("{role}{index}"),
            role,
            address,
        });
        index
    }

    pub fn start_node(&mut self, node: usize) {
        let name = format!("log{node}");
        let config_path = self.directory.path().join(format!("{name}.toml"));
        std::fs::write(&config_path, toml::to_string(&self.config).unwrap()).unwrap();
        let context = NodeContext::new(self.config.clone(), &name, self.get_directory(node));
        let output_path = self.get_output_path(node);
        let output = File::options().create(true).append(true).open(output_path);
        let output = output.unwrap();
        let process = Command::new(env!("CARGO_BIN_EXE_log-test-node"))
            .envs(context.unwrap().build_environment(&config_path))
            .stdout(output.try_clone().unwrap())
            .stderr(output)
            .spawn();
        self.processes.insert(node, process.unwrap());
        wait_until("the node answers", || self.fetch_status(node).is_some());
    }

    pub fn kill_node(&mut self, node: usize) {
        let mut process = self.processes.remove(&node).unwrap();
        process.kill().unwrap();
        process.wait().unwrap();
    }

    pub fn signal_node(&self, node: usize, signal: Signal) {
        kill(Pid::from_raw(self.processes[&node].id() as i32), signal).unwrap();
    }

    pub fn get_directory(&self, node: usize) -> PathBuf {
        self.directory.path().join(format!("log{node}"))
    }

    pub fn empty_disk(&self, node: usize) {
        std::fs::remove_dir_all(self.get_directory(node)).unwrap();
    }

    pub fn read_output(&self, node: usize) -> String {
        std::fs::read_to_string(self.get_output_path(node)).unwrap()
    }

    /// Repeats a request that times out, because a slow sync delays the reply.
    pub fn fetch_status(&self, node: usize) -> Option<NodeStatus> {
        let node = self.config.list_nodes(Role::Log)[node];
        let mut result = Err(NetError::Timeout);
        wait_until("a status request does not time out", || {
            result = fetch_node_status(&self.config, &node.into());
            !matches!(result, Err(NetError::Timeout))
        });
        result.ok()
    }

    pub fn publish_manifest(&self, covered_lsn: Lsn) {
        self.publish_manifest_with_slot(covered_lsn, None);
    }

    pub fn publish_manifest_with_slot(&self, covered_lsn: Lsn, slot_lsn: Option<Lsn>) {
        let mut owner = ShardOwner::acquire(&self.open_bucket(), ShardId(0), "test").unwrap();
        let mut manifest = Manifest::clone(owner.get_manifest());
        manifest.covered_lsn = covered_lsn;
        manifest.slot_lsn = slot_lsn;
        owner.publish(&manifest).unwrap();
    }

    pub fn open_bucket(&self) -> Bucket {
        Bucket::connect(&self.config.object_store).unwrap()
    }

    fn get_output_path(&self, node: usize) -> PathBuf {
        self.directory.path().join(format!("log{node}.txt"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for node in self.processes.keys().copied().collect::<Vec<_>>() {
            self.kill_node(node);
            if std::thread::panicking() {
                eprintln!("output of log{node}:\n{}", self.read_output(node));
            }
        }
    }
}

/// Returns a bound socket that does not listen. A node can listen on the same port, and while the
/// node is down the kernel gives the port to nobody else.
fn reserve_port() -> (OwnedFd, String) {
    let flags = SockFlag::SOCK_CLOEXEC;
    let socket = socket::socket(AddressFamily::Inet, SockType::Stream, flags, None).unwrap();
    socket::bind(socket.as_raw_fd(), &SockaddrIn::new(127, 0, 0, 1, 0)).unwrap();
    socket::setsockopt(&socket, sockopt::ReuseAddr, &true).unwrap();
    let address: SockaddrIn = socket::getsockname(socket.as_raw_fd()).unwrap();
    (socket, address.to_string())
}
