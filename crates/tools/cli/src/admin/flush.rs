//! The command `flush`.

use std::cmp::Reverse;
use std::collections::HashMap;

use anyhow::Context;
use lakeshared_bucket::Bucket;
use lakeshared_config::ClusterConfig;
use lakeshared_lake::read_manifest;
use lakeshared_membership::{load_topology, run_with_placement_updates};
use lakeshared_sql_client::{SELECT_SNAPSHOT_LSN, connect_to_writer};
use lakeshared_storage::count_unimaged_stripes;
use lakeshared_storage_client::{ClientError, StorageClient};
use lakeshared_types::{Lsn, ShardId};

pub(super) fn flush_cluster(config: &ClusterConfig, image_all_stripes: bool) -> anyhow::Result<()> {
    load_topology(config)?;
    let mut writer = connect_to_writer(config).context("cannot connect to the writer")?;
    let row = writer.query_one(SELECT_SNAPSHOT_LSN, &[])?;
    // An open session would prevent dropping or copying its database.
    drop(writer);
    let lsn: Lsn = row.get::<_, &str>(0).parse()?;
    run_with_placement_updates(config, || match image_all_stripes {
        true => wait_for_images(config, lsn),
        false => Ok(StorageClient::new(config).flush_shards(lsn, false)?),
    })?;
    println!("{lsn}");
    Ok(())
}

/// Fails if a shard has made no progress between two of its timeouts.
fn wait_for_images(config: &ClusterConfig, lsn: Lsn) -> anyhow::Result<()> {
    let mut client = StorageClient::new(config);
    let mut progress_by_shard = HashMap::new();
    loop {
        let result = client.flush_shards(lsn, true);
        let Err(error @ ClientError::Timeout { shard, .. }) = &result else {
            return Ok(result?);
        };
        let progress = read_progress(config, *shard, lsn).with_context(|| error.to_string())?;
        if progress_by_shard.insert(*shard, progress) >= Some(progress) {
            return Ok(result?);
        }
        let (_, Reverse(stripe_count)) = progress;
        eprintln!("Shard {shard} has {stripe_count} more stripes to image");
    }
}

/// Returns the covered part of `lsn`, and the number of stripes that remain. Later writes do not raise the result.
fn read_progress(
    config: &ClusterConfig,
    shard: ShardId,
    lsn: Lsn,
) -> anyhow::Result<(Lsn, Reverse<usize>)> {
    let manifest = read_manifest(&Bucket::connect(&config.object_store)?, shard)?;
    let stripe_count = count_unimaged_stripes(&manifest, lsn)?;
    Ok((manifest.covered_lsn.min(lsn), Reverse(stripe_count)))
}
