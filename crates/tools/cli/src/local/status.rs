//! The `local status` command.

use std::io::Write;
use std::path::PathBuf;

use lakeshared_config::Role;
use lakeshared_sql_client::{build_proxy_dsn, build_reader_dsn, build_writer_dsn};
use serde::Serialize;

use super::directory::ClusterDirectory;
use super::process::find_process;

#[derive(Serialize)]
struct ClusterStatus {
    writer_dsn: String,
    reader_dsn: String,
    proxy_writer_dsn: Option<String>,
    proxy_reader_dsn: Option<String>,
    nodes: Vec<NodeStatus>,
}

#[derive(Serialize)]
struct NodeStatus {
    name: String,
    role: Role,
    pid: Option<i32>,
    address: String,
    metrics_address: Option<String>,
    data_dir: PathBuf,
}

pub fn print_status(directory: &ClusterDirectory, is_json: bool) -> anyhow::Result<()> {
    let config = directory.load_config()?;
    let mut nodes = Vec::new();
    for node in &config.nodes {
        nodes.push(NodeStatus {
            name: node.name.clone(),
            role: node.role,
            pid: find_process(directory, node)?.map(|pid| pid.as_raw()),
            address: node.address.clone(),
            metrics_address: node.metrics_address.clone(),
            data_dir: directory.get_data_directory(node),
        });
    }
    let status = ClusterStatus {
        writer_dsn: build_writer_dsn(&config),
        reader_dsn: build_reader_dsn(&config),
        proxy_writer_dsn: build_proxy_dsn(&config, Role::Writer),
        proxy_reader_dsn: build_proxy_dsn(&config, Role::Reader),
        nodes,
    };

    let mut output = std::io::stdout().lock();
    if is_json {
        return Ok(writeln!(
            output,
            "{}",
            serde_json::to_string_pretty(&status)?
        )?);
    }
    writeln!(output, "{:<10} {:<8} {:<16} PID", "NAME", "ROLE", "ADDRESS")?;
    for node in &status.nodes {
        let pid = node.pid.map_or("stopped".to_owned(), |pid| pid.to_string());
        writeln!(
            output,
            "{:<10} {:<8} {:<16} {pid}",
            node.name, node.role, node.address
        )?;
    }
    writeln!(output, "\nWriter: psql \"{}\"", status.writer_dsn)?;
    if status.reader_dsn != status.writer_dsn {
        writeln!(output, "Reader: psql \"{}\"", status.reader_dsn)?;
    }
    if let Some((writer_dsn, reader_dsn)) = status.proxy_writer_dsn.zip(status.proxy_reader_dsn) {
        writeln!(output, "Writer through a proxy: psql \"{writer_dsn}\"")?;
        writeln!(output, "Reader through a proxy: psql \"{reader_dsn}\"")?;
    }
    Ok(())
}
