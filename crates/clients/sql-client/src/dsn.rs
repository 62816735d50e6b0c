//! The connection strings of the writer and the readers.

use lakeshared_config::{ClusterConfig, NodeConfig, Role, split_address};

/// The timeout makes libpq move on from a paused node.
const CONNECT_TIMEOUT_SECONDS: usize = 3;
const MAX_PROXY_ATTEMPT_COUNT: usize = 12;

/// Returns a libpq connection string that lists every writer candidate.
pub fn build_writer_dsn(config: &ClusterConfig) -> String {
    build_dsn(config, &config.list_known_nodes(Role::Writer)) + " target_session_attrs=read-write"
}

/// Returns a connection string that picks one of the readers, or the writer if there is none.
pub fn build_reader_dsn(config: &ClusterConfig) -> String {
    let readers = config.list_known_nodes(Role::Reader);
    match readers.len() {
        0 => build_writer_dsn(config),
        1 => build_dsn(config, &readers),
        _ => build_dsn(config, &readers) + " load_balance_hosts=random",
    }
}

/// Returns a connection string that reaches the servers of `role` through any proxy, if there is one.
pub fn build_proxy_dsn(config: &ClusterConfig, role: Role) -> Option<String> {
    let mut proxies = config.list_known_nodes(Role::Proxy);
    for proxy in proxies.iter_mut().filter(|_| role == Role::Reader) {
        proxy.address = proxy.reader_address.take()?;
    }
    match proxies.len() {
        0 => None,
        1 => Some(build_dsn(config, &proxies)),
        proxy_count => {
            // A login can wait for a server longer than the timeout, so each proxy gets several attempts.
            let wait_seconds = config.proxy.wait_timeout.as_secs() as usize;
            let timeout_seconds =
                (wait_seconds.div_ceil(MAX_PROXY_ATTEMPT_COUNT)).max(CONNECT_TIMEOUT_SECONDS);
            let attempt_count = wait_seconds.div_ceil(timeout_seconds).max(1);
            let attempts = proxies
                .into_iter()
                .cycle()
                .take(attempt_count.next_multiple_of(proxy_count));
            let dsn = build_timed_dsn(config, &Vec::from_iter(attempts), timeout_seconds);
            Some(dsn + " load_balance_hosts=random")
        }
    }
}

pub fn build_node_dsn(config: &ClusterConfig, node: &NodeConfig) -> String {
    build_dsn(config, std::slice::from_ref(node))
}

fn build_dsn(config: &ClusterConfig, nodes: &[NodeConfig]) -> String {
    build_timed_dsn(config, nodes, CONNECT_TIMEOUT_SECONDS)
}

fn build_timed_dsn(config: &ClusterConfig, nodes: &[NodeConfig], timeout_seconds: usize) -> String {
    let (hosts, ports): (Vec<&str>, Vec<String>) = nodes
        .iter()
        .filter_map(|node| split_address(&node.address))
        .map(|(host, port)| (host, port.to_string()))
        .unzip();
    let mut dsn = format!(
        "host={} port={} user=postgres",
        hosts.join(","),
        ports.join(",")
    );
    if let Some(password) = &config.writer.superuser_password {
        dsn += &format!(" password={}", quote_dsn_value(&password.0));
    }
    if hosts.iter().all(|host| lakeshared_net::is_tls_host(host)) {
        // Channel binding authenticates the server by the password, without a certificate file.
        dsn += " sslmode=require channel_binding=require";
    }
    if nodes.len() > 1 {
        dsn += &format!(" connect_timeout={timeout_seconds}");
    }
    dsn + " dbname=postgres"
}

pub fn quote_dsn_value(value: &str) -> String {
    if !value.is_empty() && value.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
        return value.to_owned();
    }
    format!("'{}'", value.replace('\\', "\\\\").replace('\'', "\\'"))
}
