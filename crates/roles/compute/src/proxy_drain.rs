//! Lets proxies move their clients off a server before it stops.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Context;
use lakeshared_config::{NodeContext, ProxySettings, Role};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) fn wait_for_proxies(node: &NodeContext, data_directory: &Path) -> anyhow::Result<()> {
    let config = &node.config;
    if config.list_known_nodes(Role::Proxy).is_empty() {
        return Ok(());
    }
    std::fs::write(data_directory.join(ProxySettings::DRAIN_FILE), "")?;
    let deadline = Instant::now() + config.proxy.drain_timeout;
    let query = format!(
        "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = '{}')",
        ProxySettings::APPLICATION_NAME
    );
    loop {
        let timeout = deadline
            .checked_duration_since(Instant::now())
            .context("proxy.drain_timeout has passed")?;
        let row = lakeshared_sql_client::query_node(
            config,
            config.get_node(&node.name)?,
            &query,
            timeout,
        )?;
        if !row.try_get::<_, bool>(0)? {
            return Ok(());
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
