//! Measures pipelined reads of random pages from a running cluster.
//!
//! Usage: `read_throughput CLUSTER_TOML DATABASE_OID RELFILENODE BLOCK_COUNT THREAD_COUNT SECONDS`.
//! It reads the first `BLOCK_COUNT` blocks. Run it on several hosts at once, and add the results.
//! It routes by the storage nodes in `CLUSTER_TOML`, not by the stored placement, so the file must
//! list the nodes of the cluster's creation, or the only two that remain.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use lakeshared_config::ClusterConfig;
use lakeshared_storage_client::{ClientError, ReadPosition, StorageClient};
use lakeshared_types::{Fork, ForkId, Lsn, RelationId};

const DEFAULT_TABLESPACE: u32 = 1663;
const PIPELINE_DEPTH: usize = 64;
const USAGE: &str =
    "usage: read_throughput CLUSTER_TOML DATABASE_OID RELFILENODE BLOCK_COUNT THREAD_COUNT SECONDS";

fn count_reads(
    config: &ClusterConfig,
    fork: ForkId,
    block_count: u32,
    end_time: Instant,
) -> Result<u64, ClientError> {
    let mut client = StorageClient::new(config);
    let position = ReadPosition::at_or_after(Lsn::INVALID);
    let mut tickets = VecDeque::new();
    let mut read_count = 0;
    while Instant::now() < end_time {
        let page = fork.with_block(rand::random_range(0..block_count));
        tickets.push_back(client.send_page_request(page, 1, position));
        if tickets.len() == PIPELINE_DEPTH
            && let Some(ticket) = tickets.pop_front()
        {
            client.wait_for_pages(ticket, &mut || {})?;
            read_count += 1;
        }
    }
    Ok(read_count)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let (config_path, numbers) = arguments.split_first().ok_or(USAGE)?;
    let numbers: Result<Vec<u32>, _> = numbers.iter().map(|text| text.parse()).collect();
    let [
        database,
        relfilenumber,
        block_count @ (1..),
        thread_count,
        seconds @ (1..),
    ] = numbers?[..]
    else {
        return Err(USAGE.into());
    };
    let config = ClusterConfig::load(config_path.as_ref())?;
    let relation = RelationId {
        tablespace: DEFAULT_TABLESPACE,
        database,
        relfilenumber,
    };
    let fork = relation.with_fork(Fork::Main);
    let end_time = Instant::now() + Duration::from_secs(seconds.into());
    let read_count = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count)
            .map(|_| scope.spawn(|| count_reads(&config, fork, block_count, end_time)))
            .collect();
        (threads.into_iter())
            .map(|thread| thread.join().expect("a reading thread panicked"))
            .sum::<Result<u64, _>>()
    })?;
    println!("{} reads/s", read_count / u64::from(seconds));
    Ok(())
}
