//! Connections to the writer.

use lakeshared_config::{ClusterConfig, Role};

/// Returns a libpq connection string that lists every writer candidate.
pub fn build_writer_dsn(config: &ClusterConfig) -> String {
    let writers = config.list_nodes(Role::Writer);
    let (hosts, ports): (Vec<&str>, Vec<&str>) = writers
        .iter()
        .filter_map(|node| node.address.rsplit_once(':'))
        .unzip();
    let mut dsn = format!(
        "host={} port={} user=postgres",
        hosts.join(","),
        ports.join(",")
    );
    if let Some(password) = &config.writer.superuser_password {
        dsn += &format!(" password={}", quote_dsn_value(&password.0));
    }
    // The timeout makes libpq move on from a paused candidate.
    dsn + " dbname=postgres target_session_attrs=read-write connect_timeout=5"
}

fn quote_dsn_value(value: &str) -> String {
    if !value.is_empty() && value.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
        return value.to_owned();
    }
    format!("'{}'", value.replace('\\', "\\\\").replace('\'', "\\'"))
}

pub fn connect_to_writer(config: &ClusterConfig) -> Result<postgres::Client, postgres::Error> {
    postgres::Client::connect(&build_writer_dsn(config), postgres::NoTls)
}
