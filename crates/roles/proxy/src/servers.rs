//! Watches the writers and readers, each through one session of the cluster's tools.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use lakeshared_config::{ClusterConfig, NodeConfig, ProxySettings, Role};
use lakeshared_sql_client::open_async_client;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_postgres::Client;
use tokio_postgres::types::Type;

use crate::access_check::AccessCheck;
use crate::pool::Pool;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const CHECK_TIMEOUT: Duration = Duration::from_secs(3);
const NODE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// It takes a snapshot, so a writer answers only while its lease is live. A tenth of the ordinary
/// connections is left for direct clients.
const CHECK_QUERY: &str = "
    SELECT (pg_stat_file($1, true)).size IS NOT NULL,
        (current_setting('max_connections')::int - current_setting('reserved_connections')::int
            - current_setting('superuser_reserved_connections')::int) * 9 / 10,
        pg_conf_load_time()";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ServerState {
    Up,
    /// It gets no further clients.
    Down,
    /// It is about to stop, so idle clients leave it.
    Draining,
    /// Another writer has the lease, so all clients are disconnected.
    Replaced,
}

pub(crate) struct Server {
    pub(crate) node: NodeConfig,
    pub(crate) state: watch::Sender<ServerState>,
    pub(crate) pool: Arc<Pool>,
    pub(crate) access_check: AccessCheck,
    pub(crate) tool_client: Mutex<Option<Arc<Client>>>,
    /// When it last loaded its access rules.
    pub(crate) reload_time: Mutex<SystemTime>,
    /// When its last successful check ended.
    answer_time: Mutex<Instant>,
}

impl Server {
    fn set_state(&self, state: ServerState) {
        if self
            .state
            .send_if_modified(|previous| std::mem::replace(previous, state) != state)
        {
            tracing::info!(server = self.node.name, ?state, "a server's state changed");
        }
    }
}

pub(crate) struct Servers {
    config: ClusterConfig,
    servers: Mutex<Vec<Arc<Server>>>,
}

impl Servers {
    pub(crate) fn start(config: &ClusterConfig) -> Arc<Servers> {
        let servers = Arc::new(Servers {
            config: config.clone(),
            servers: Mutex::default(),
        });
        servers.follow_nodes();
        let task_servers = servers.clone();
        tokio::spawn(async move {
            loop {
                sleep(NODE_POLL_INTERVAL).await;
                task_servers.follow_nodes();
            }
        });
        servers
    }

    /// Returns the server of `role` that has the fewest clients. Without readers, that is the writer.
    pub(crate) fn select_server(&self, role: Role) -> Option<Arc<Server>> {
        let mut servers = self.servers.lock().clone();
        let has_role = servers.iter().any(|server| server.node.role == role);
        servers.retain(|server| {
            (server.node.role == role || (!has_role && role == Role::Reader))
                && *server.state.borrow() == ServerState::Up
        });
        servers.shuffle(&mut rand::rng());
        servers
            .into_iter()
            .min_by_key(|server| (!server.pool.has_capacity(), server.pool.count_clients()))
    }

    /// Returns once a server other than `server` has capacity.
    pub(crate) async fn wait_for_alternative(&self, server: &Arc<Server>) {
        loop {
            sleep(CHECK_INTERVAL).await;
            let best_server = self.select_server(server.node.role);
            if best_server
                .is_some_and(|other| !Arc::ptr_eq(&other, server) && other.pool.has_capacity())
            {
                return;
            }
        }
    }

    fn follow_nodes(self: &Arc<Self>) {
        let nodes = [Role::Writer, Role::Reader]
            .map(|role| self.config.list_known_nodes(role))
            .concat();
        let mut servers = self.servers.lock();
        servers.retain(|server| nodes.contains(&server.node));
        for node in nodes {
            if servers.iter().all(|server| server.node != node) {
                let server = Arc::new(Server {
                    node,
                    state: watch::Sender::new(ServerState::Down),
                    pool: Arc::default(),
                    access_check: AccessCheck::default(),
                    tool_client: Mutex::default(),
                    reload_time: SystemTime::UNIX_EPOCH.into(),
                    answer_time: Instant::now().into(),
                });
                servers.push(server.clone());
                tokio::spawn(self.clone().watch_server(server));
            }
        }
    }

    /// The clients of a removed server must still leave it when it stops.
    fn needs_checks(&self, server: &Arc<Server>) -> bool {
        let is_listed = (self.servers.lock().iter()).any(|other| Arc::ptr_eq(other, server));
        is_listed || server.pool.count_clients() > 0
    }

    async fn watch_server(self: Arc<Self>, server: Arc<Server>) {
        while self.needs_checks(&server) {
            if let Err(error) = self.repeat_checks(&server).await {
                tracing::debug!(server = server.node.name, "a check failed: {error:#}");
                if *server.state.borrow() != ServerState::Replaced {
                    server.set_state(ServerState::Down);
                }
            }
            *server.tool_client.lock() = None;
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// A stopping server waits until this function has closed its session.
    async fn repeat_checks(&self, server: &Arc<Server>) -> anyhow::Result<()> {
        let (client, connection) =
            timeout(CHECK_TIMEOUT, open_async_client(&self.config, &server.node)).await??;
        let connection = tokio::spawn(connection);
        let result = self.check_session(server, Arc::new(client)).await;
        result.inspect_err(|_| connection.abort())
    }

    async fn check_session(&self, server: &Arc<Server>, client: Arc<Client>) -> anyhow::Result<()> {
        if self.run_check(server, &client).await? == ServerState::Up {
            // If this host fails, the session must not remain and delay the server's next stop.
            let statement = format!(
                "SET application_name = '{}'; SET tcp_keepalives_idle = 5; \
                 SET tcp_keepalives_interval = 5; SET tcp_user_timeout = '25s'",
                ProxySettings::APPLICATION_NAME
            );
            timeout(CHECK_TIMEOUT, client.batch_execute(&statement)).await??;
            *server.tool_client.lock() = Some(client.clone());
        }
        while self.needs_checks(server) {
            let start_time = Instant::now();
            let state = self.run_check(server, &client).await?;
            *server.answer_time.lock() = Instant::now();
            server.set_state(state);
            if state == ServerState::Draining && server.pool.count_clients() == 0 {
                break;
            }
            for other in self.servers.lock().iter() {
                if (server.node.role, other.node.role) == (Role::Writer, Role::Writer)
                    && *other.answer_time.lock() < start_time
                {
                    other.set_state(ServerState::Replaced);
                }
            }
            sleep(CHECK_INTERVAL).await;
        }
        Ok(())
    }

    async fn run_check(&self, server: &Server, client: &Client) -> anyhow::Result<ServerState> {
        let parameters = [(&ProxySettings::DRAIN_FILE as _, Type::TEXT)];
        let row = timeout(
            CHECK_TIMEOUT,
            client.query_typed_one(CHECK_QUERY, &parameters),
        )
        .await??;
        *server.reload_time.lock() = row.try_get(2)?;
        let share = usize::try_from(row.try_get::<_, i32>(1)?)?
            / self.config.list_known_nodes(Role::Proxy).len();
        (server.pool).set_max_slot_count(
            self.config
                .proxy
                .max_server_connections
                .map_or(share.max(1), Into::into),
        );
        Ok(match row.try_get(0)? {
            true => ServerState::Draining,
            false => ServerState::Up,
        })
    }
}
