//! SQL connections to a cluster's writer and readers, as the superuser.

mod client;
mod dsn;

use std::sync::mpsc;
use std::time::{Duration, Instant};

use lakeshared_config::{ClusterConfig, NodeConfig, Role};
pub use lakeshared_net::SESSION_OPTIONS;
use lakeshared_net::{
    ANY_DATABASE_SUFFIX, CertificateAuthority, NetError, TOOL_APPLICATION_NAME,
    build_crypto_provider, derive_tool_password,
};
use tokio_postgres::config::ChannelBinding;
use tokio_postgres::error::SqlState;
use tokio_postgres_rustls::MakeRustlsConnect;

pub use crate::client::Client;
pub use crate::dsn::{
    build_node_dsn, build_proxy_dsn, build_reader_dsn, build_writer_dsn, quote_dsn_value,
};

/// Returns the snapshot's LSN as text, also in a database without the extension.
pub const SELECT_SNAPSHOT_LSN: &str = "SELECT current_setting('lakeshared.snapshot_lsn')";

/// These clients verify the server's certificate instead. Their TLS library provides no binding.
const CHANNEL_BINDING: ChannelBinding = ChannelBinding::Disable;

/// It is no session option, so that `RESET` gives the path by which users name their tables.
const RESTRICT_SEARCH_PATH: &str = "SET search_path = pg_catalog, pg_temp";
const WRITER_TIMEOUT: Duration = Duration::from_secs(10);
const NEXT_NODE_DELAY: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const LOGIN_TIMEOUT: Duration = Duration::from_secs(120);
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(15);
/// The database that a server selects can be dropped before the login has locked it.
const LOGIN_ATTEMPT_COUNT: u32 = 5;

/// How a session's database is selected. Access rules always match the requested name.
#[derive(Clone, Copy)]
pub enum DatabaseSelector {
    /// One that accepts connections, which the server selects.
    Any,
    /// The one with the requested name.
    Name,
    /// It also selects a database whose name is not UTF-8.
    Oid(u32),
}

impl DatabaseSelector {
    fn build_application_name(self) -> String {
        match self {
            DatabaseSelector::Any => format!("{TOOL_APPLICATION_NAME}{ANY_DATABASE_SUFFIX}"),
            DatabaseSelector::Name => TOOL_APPLICATION_NAME.to_owned(),
            DatabaseSelector::Oid(oid) => format!("{TOOL_APPLICATION_NAME}{oid}"),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum SqlError {
    #[error(transparent)]
    Postgres(#[from] postgres::Error),
    #[error(transparent)]
    Tls(#[from] NetError),
    #[error("cannot start the client's runtime: {0}")]
    Runtime(std::io::Error),
    #[error("the server did not answer within {0:?}")]
    Timeout(Duration),
    #[error("no writer answers")]
    NoWriter,
    #[error("the configuration has none")]
    NoNode,
}

impl SqlError {
    pub fn is_password_refused(&self) -> bool {
        matches!(self, SqlError::Postgres(error) if error.code() == Some(&SqlState::INVALID_PASSWORD))
    }

    /// Returns whether a server sent the error, and not because of an outage.
    pub fn is_rejection(&self) -> bool {
        const OUTAGE_CLASSES: [&str; 3] = ["08", "57", "58"];
        let is_outage = |state: &SqlState| {
            OUTAGE_CLASSES
                .iter()
                .any(|class| state.code().starts_with(class))
        };
        matches!(self, SqlError::Postgres(error) if error.code().is_some_and(|state| !is_outage(state)))
    }

    /// Returns whether nothing listens on the server's port, as is normal for a standby writer.
    pub fn is_connection_refused(&self) -> bool {
        let SqlError::Postgres(error) = self else {
            return false;
        };
        let cause = std::error::Error::source(error).and_then(|cause| cause.downcast_ref());
        cause.map(std::io::Error::kind) == Some(std::io::ErrorKind::ConnectionRefused)
    }
}

/// Trusts the cluster's authority, and the system's if the servers have their own certificate.
pub fn build_tls_config(config: &ClusterConfig) -> Result<rustls::ClientConfig, NetError> {
    let mut roots = rustls::RootCertStore::empty();
    for secret in config.list_secrets() {
        roots.extend(
            CertificateAuthority::derive(secret)?
                .build_root_store()?
                .roots,
        );
    }
    if config.writer.postgres.contains_key("ssl_cert_file") {
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    }
    let tls_config = rustls::ClientConfig::builder_with_provider(build_crypto_provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(tls_config)
}

pub fn build_tls_connector(config: &ClusterConfig) -> Result<MakeRustlsConnect, NetError> {
    build_tls_config(config).map(MakeRustlsConnect::new)
}

fn is_database_missing<T>(login_result: &Result<T, postgres::Error>) -> bool {
    (login_result.as_ref()).is_err_and(|error| error.code() == Some(&SqlState::UNDEFINED_DATABASE))
}

struct LoginOptions {
    options: tokio_postgres::Config,
    alternate_password: Option<String>,
    connector: MakeRustlsConnect,
}

impl LoginOptions {
    fn new(
        config: &ClusterConfig,
        node: &NodeConfig,
        database_name: &str,
        selector: DatabaseSelector,
    ) -> Result<LoginOptions, SqlError> {
        let mut options: tokio_postgres::Config = build_node_dsn(config, node).parse()?;
        options.dbname(database_name);
        options.application_name(selector.build_application_name());
        options.password(derive_tool_password(&config.cluster_secret.0));
        options.channel_binding(CHANNEL_BINDING);
        options.options(SESSION_OPTIONS);
        options.keepalives_idle(KEEPALIVE_IDLE_TIME);
        let connector = build_tls_connector(config)?;
        let alternate_password = config.list_secrets().nth(1).map(derive_tool_password);
        Ok(LoginOptions {
            options,
            alternate_password,
            connector,
        })
    }

    /// Returns the client, and the future that performs its I/O.
    async fn open_connection(
        &self,
    ) -> Result<
        (
            tokio_postgres::Client,
            impl Future<Output = Result<(), postgres::Error>> + use<>,
        ),
        postgres::Error,
    > {
        let mut options = self.options.clone();
        let mut result = options.connect(self.connector.clone()).await;
        if let Some(password) = &self.alternate_password
            && result
                .as_ref()
                .is_err_and(|error| error.code() == Some(&SqlState::INVALID_PASSWORD))
        {
            result = options
                .password(password)
                .connect(self.connector.clone())
                .await;
        }
        for _ in 1..LOGIN_ATTEMPT_COUNT {
            if is_database_missing(&result) {
                result = options.connect(self.connector.clone()).await;
            }
        }
        result
    }
}

/// Connects to the first of `nodes` that accepts the session. The next attempt starts when one fails
/// or after [`NEXT_NODE_DELAY`], because a paused server accepts connections and never answers.
/// While a first attempt is pending, failed ones are repeated, because a standby can take over.
pub fn connect_to_any_node(
    config: &ClusterConfig,
    nodes: &[&NodeConfig],
    database_name: &str,
    selector: DatabaseSelector,
) -> Result<Client, SqlError> {
    let (sender, receiver) = mpsc::channel();
    let start_attempt = |index: usize| -> Result<(), SqlError> {
        let options = LoginOptions::new(config, nodes[index], database_name, selector)?;
        let (address, sender) = (nodes[index].address.clone(), sender.clone());
        let open_session = move || {
            let mut client = Client::connect_to_server(&options, address)?;
            client.batch_execute(RESTRICT_SEARCH_PATH)?;
            Ok(client)
        };
        std::thread::spawn(move || drop(sender.send((index, open_session()))));
        Ok(())
    };
    let mut last_error = SqlError::NoNode;
    let mut has_failed = vec![false; nodes.len()];
    let (mut untried_indexes, mut retry_indexes) = (0..nodes.len(), Vec::new());
    let mut last_start_time = Instant::now();
    while has_failed.contains(&false) {
        let mut timeout = RETRY_DELAY;
        if let Some(index) = untried_indexes.next() {
            start_attempt(index)?;
            (timeout, last_start_time) = (NEXT_NODE_DELAY, Instant::now());
        }
        match receiver.recv_timeout(timeout) {
            Ok((_, Ok(client))) => return Ok(client),
            Ok((index, Err(error))) => {
                (has_failed[index], last_error) = (true, error);
                retry_indexes.push(index);
            }
            Err(_) if !untried_indexes.is_empty() => {}
            Err(_) if last_start_time.elapsed() > LOGIN_TIMEOUT => {
                return Err(SqlError::Timeout(LOGIN_TIMEOUT));
            }
            Err(_) => retry_indexes.drain(..).try_for_each(start_attempt)?,
        }
    }
    Err(last_error)
}

pub fn connect_to_writer(config: &ClusterConfig) -> Result<Client, SqlError> {
    let nodes = config.list_known_nodes(Role::Writer);
    let nodes = Vec::from_iter(&nodes);
    connect_to_any_node(config, &nodes, "postgres", DatabaseSelector::Any)
}

pub fn connect_to_node(config: &ClusterConfig, node: &NodeConfig) -> Result<Client, SqlError> {
    connect_to_any_node(config, &[node], "postgres", DatabaseSelector::Any)
}

/// Returns a client for asynchronous code, and the future that performs its I/O.
pub async fn open_async_client(
    config: &ClusterConfig,
    node: &NodeConfig,
) -> Result<
    (
        tokio_postgres::Client,
        impl Future<Output = Result<(), postgres::Error>> + use<>,
    ),
    SqlError,
> {
    let mut login = LoginOptions::new(config, node, "postgres", DatabaseSelector::Any)?;
    login.options.options(format!(
        "{SESSION_OPTIONS} --search_path=pg_catalog,pg_temp"
    ));
    Ok(login.open_connection().await?)
}

/// Like [`query_node`], on the first writer that answers. A rejection precedes other errors.
pub fn query_writer(config: &ClusterConfig, sql: &str) -> Result<postgres::Row, SqlError> {
    let mut last_error = SqlError::NoWriter;
    for node in &config.list_known_nodes(Role::Writer) {
        match query_node(config, node, sql, WRITER_TIMEOUT) {
            Ok(row) => return Ok(row),
            Err(error) if error.is_connection_refused() || last_error.is_rejection() => {}
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

/// Runs `sql`, which returns one row, on a new connection. `timeout` bounds the whole call.
pub fn query_node(
    config: &ClusterConfig,
    node: &NodeConfig,
    sql: &str,
    timeout: Duration,
) -> Result<postgres::Row, SqlError> {
    let run_query = async {
        let options = LoginOptions::new(config, node, "postgres", DatabaseSelector::Any)?;
        let (client, connection) = options.open_connection().await?;
        let connection = tokio::spawn(connection);
        client.batch_execute(RESTRICT_SEARCH_PATH).await?;
        let row = client.query_one(sql, &[]).await?;
        // An orderly close keeps the server from logging a lost connection.
        drop(client);
        let _ = connection.await;
        Ok(row)
    };
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().build().map_err(SqlError::Runtime)?;
    let result = runtime.block_on(async { tokio::time::timeout(timeout, run_query).await });
    runtime.shutdown_background();
    result.map_err(|_| SqlError::Timeout(timeout))?
}
