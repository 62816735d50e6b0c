//! The `status` command.

use std::io::Write;
use std::time::Duration;

use lakeshared_config::{ClusterConfig, NodeConfig, Role};
use lakeshared_log_client::{LogNode, NodeStatus, fetch_node_status};
use lakeshared_storage_client::{ShardStatus, StorageClient};
use serde::Serialize;

const STORAGE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize)]
struct NodeReport {
    name: String,
    role: Role,
    #[serde(flatten)]
    state: NodeState,
}

#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
enum NodeState {
    Log(NodeStatus),
    Shards(Vec<ShardStatus>),
    Error(String),
}

fn fetch_shard_statuses(
    config: &ClusterConfig,
    node: &NodeConfig,
) -> anyhow::Result<Vec<ShardStatus>> {
    let mut client = StorageClient::for_node(config, &node.name);
    client.set_timeout(STORAGE_TIMEOUT);
    let shards = config
        .list_followed_shards(node.role, &node.name)
        .into_iter();
    shards
        .map(|shard| Ok(client.get_shard_status(shard)?))
        .collect()
}

fn fetch_report(config: &ClusterConfig, node: &NodeConfig) -> NodeReport {
    let state = match node.role {
        Role::Log => fetch_node_status(config, &LogNode::from(node))
            .map(NodeState::Log)
            .map_err(Into::into),
        _ => fetch_shard_statuses(config, node).map(NodeState::Shards),
    };
    let state = state.unwrap_or_else(|error| NodeState::Error(format!("{error:#}")));
    NodeReport {
        name: node.name.clone(),
        role: node.role,
        state,
    }
}

pub fn print_status(config: &ClusterConfig, is_json: bool) -> anyhow::Result<()> {
    let nodes = [
        config.list_nodes(Role::Log),
        config.list_nodes(Role::Storage),
    ]
    .concat();
    let reports: Vec<NodeReport> = std::thread::scope(|scope| {
        let threads: Vec<_> = nodes
            .iter()
            .map(|node| scope.spawn(|| fetch_report(config, node)))
            .collect();
        threads
            .into_iter()
            .map(|thread| thread.join().expect("a status request panicked"))
            .collect()
    });

    let mut output = std::io::stdout().lock();
    if is_json {
        return Ok(writeln!(
            output,
            "{}",
            serde_json::to_string_pretty(&reports)?
        )?);
    }
    for NodeReport { name, state, .. } in &reports {
        match state {
            NodeState::Error(message) => writeln!(output, "{name:<10} unavailable: {message}")?,
            NodeState::Log(log) => writeln!(
                output,
                "{name:<10} term {}, WAL {} to {}, committed {}, {}",
                log.term,
                log.start_lsn,
                log.flush_lsn,
                log.commit_lsn,
                if log.is_verified {
                    "verified"
                } else {
                    "unverified"
                }
            )?,
            NodeState::Shards(shards) => {
                for shard in shards {
                    writeln!(
                        output,
                        "{name:<10} shard {}, owner {}, applied {}, published {}, {} log files, \
                         {} Parquet images, {} page images",
                        shard.shard,
                        shard.owner,
                        shard.applied_lsn,
                        shard.covered_lsn,
                        shard.log_file_count,
                        shard.parquet_image_count,
                        shard.page_image_count
                    )?;
                }
            }
        }
    }
    Ok(())
}
