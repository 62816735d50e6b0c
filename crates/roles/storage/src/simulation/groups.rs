//! Shards that join and leave groups get the same layers as shards that are ingested alone.

use lakeshared_log_client::ShardBatch;

use super::*;
use crate::context::Context;
use crate::shard::Shard;
use crate::shard_group::ShardGroup;

fn describe_layer(shard: &Shard) -> impl PartialEq + use<> {
    let view = shard.view.read();
    let layer = &view.open_layer;
    let mut changes = Vec::new();
    for stripe in layer.list_stripes() {
        for block in layer.list_blocks(stripe) {
            let block_changes = layer.list_changes(stripe, block, Lsn::INVALID).into_iter();
            changes
                .extend(block_changes.map(|(lsn, payload)| (stripe, block, lsn, payload.to_vec())));
        }
    }
    let truncations: Vec<_> = (layer.list_stripes().into_iter())
        .map(|stripe| layer.get_truncations(stripe).to_vec())
        .collect();
    let mut open_xids: Vec<_> = shard
        .head
        .lock()
        .list_open_xids()
        .map(|xid| xid.0)
        .collect();
    open_xids.sort_unstable();
    let size_changes = postcard::to_stdvec(&layer.size_changes).unwrap();
    let lists = (
        layer.outcomes.clone(),
        layer.state_changes.clone(),
        layer.required_images.clone(),
    );
    drop(view);
    assert!(!changes.is_empty() && !lists.0.is_empty());
    (
        changes,
        truncations,
        open_xids,
        size_changes,
        lists,
        shard.read_state(Clone::clone),
    )
}

#[test]
fn grouping_does_not_change_what_shards_ingest() {
    for seed in 0..20 {
        let simulation = Simulation::create(Scenario {
            seed,
            ..Scenario::default()
        });
        let (random, mut workload) = (&mut StdRng::seed_from_u64(seed), simulation.workload.lock());
        let append_operation = |_| {
            workload.append_random_operation();
            workload.get_end_lsn()
        };
        let lsns: Vec<Lsn> = (0..600).map(append_operation).collect();
        let end_lsn = workload.get_end_lsn();
        let directory = tempfile::tempdir().unwrap();
        let context = Context::new(
            &simulation.config,
            "node",
            simulation.bucket.clone(),
            directory.path(),
        );
        let context = Arc::new(context.unwrap());
        let load_shard = |index| {
            let manifest = read_manifest(&simulation.bucket, ShardId(index)).unwrap();
            Arc::new(Shard::load(&context, &manifest).unwrap())
        };
        let advance_group = |group: &mut ShardGroup, operation_count: usize| {
            let start_lsn = group.get_lsn();
            let index = lsns.partition_point(|&lsn| lsn <= start_lsn) + operation_count;
            let wal = workload.get_wal(start_lsn, *lsns.get(index).unwrap_or(&end_lsn));
            group.apply_batch(
                ShardBatch::new(start_lsn, wal.to_vec().into(), Vec::new()),
                drop,
            );
        };

        let shards = [0, 1].map(load_shard);
        while shards.iter().any(|shard| shard.get_applied_lsn() < end_lsn) {
            let mut group = ShardGroup::new(shards.to_vec(), Default::default());
            for _ in 0..4 {
                let old_lsns = shards.each_ref().map(|shard| shard.get_applied_lsn());
                group.remove_shard(ShardId(random.random_range(0..6)));
                advance_group(&mut group, random.random_range(0..30));
                assert!(
                    shards
                        .iter()
                        .zip(old_lsns)
                        .all(|(shard, lsn)| lsn <= shard.get_applied_lsn())
                );
                for shard in &shards {
                    let lsn = shard.get_applied_lsn();
                    for fork in super::workload::list_forks() {
                        assert_eq!(
                            shard.get_fork_size(fork),
                            (lsn, workload.get_size(fork, lsn))
                        );
                    }
                }
            }
        }
        for shard in shards {
            let expected_shard = load_shard(shard.id.0);
            advance_group(
                &mut ShardGroup::new(vec![expected_shard.clone()], Default::default()),
                lsns.len(),
            );
            assert!(
                describe_layer(&shard) == describe_layer(&expected_shard),
                "seed {seed}"
            );
        }
    }
}
