//! Measures single-page reads from a running cluster, one at a time.
//!
//! Usage: `read_latency CLUSTER_TOML DATABASE_OID RELFILENODE [BLOCK]`. Without `BLOCK`, the blocks
//! are spread over the relation.

use std::error::Error;
use std::time::{Duration, Instant};

use lakeshared_config::ClusterConfig;
use lakeshared_storage_client::{ReadPosition, StorageClient};
use lakeshared_types::{Fork, Lsn, PAGE_SIZE, RelationId};

const DEFAULT_TABLESPACE: u32 = 1663;
const READ_COUNT: usize = 20_000;
const BLOCK_STRIDE: usize = 2_654_435_761;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [config_path, database, relfilenumber, block @ ..] = &arguments[..] else {
        return Err("usage: read_latency CLUSTER_TOML DATABASE_OID RELFILENODE [BLOCK]".into());
    };
    let fixed_block: Option<u32> = block.first().map(|text| text.parse()).transpose()?;
    let relation = RelationId {
        tablespace: DEFAULT_TABLESPACE,
        database: database.parse()?,
        relfilenumber: relfilenumber.parse()?,
    };
    let fork = relation.with_fork(Fork::Main);
    let mut client = StorageClient::new(&ClusterConfig::load(config_path.as_ref())?);
    let position = ReadPosition::at_or_after(Lsn::INVALID);
    let block_count = client.get_fork_size(fork, position, &mut || {})?;
    let block_count = block_count.filter(|&count| count > 0);
    let block_count = block_count.ok_or("the relation has no blocks")? as usize;

    let mut page = [0; PAGE_SIZE];
    let mut latencies: Vec<Duration> = Vec::new();
    for index in 0..READ_COUNT {
        let block = fixed_block.unwrap_or((index * BLOCK_STRIDE % block_count) as u32);
        let start_time = Instant::now();
        client.read_pages(
            fork.with_block(block),
            &mut [&mut page],
            position,
            &mut || {},
        )?;
        latencies.push(start_time.elapsed());
    }
    latencies.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|percent| latencies[(READ_COUNT - 1) * percent / 100]);
    println!("{READ_COUNT} reads: p50 {p50:.0?}, p99 {p99:.0?}, max {max:.0?}");
    Ok(())
}
