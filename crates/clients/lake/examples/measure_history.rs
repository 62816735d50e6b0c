//! Simulates the publications of one shard, and prints what its metadata costs
//! as the history grows. The arguments are the numbers of days, stripes and flushes a day.

use std::collections::HashSet;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use lakeshared_bucket::Bucket;
use lakeshared_lake::{
    ArchiveReader, FileRef, ImageEntry, ImageKind, LakeError, Manifest, ManifestRoot, Retention,
    ShardOwner, create_manifest, get_manifest_name, read_manifest,
};
use lakeshared_types::{Fork, Lsn, RelationId, ShardId, StripeId};

const SHARD: ShardId = ShardId(0);
const DAY: Duration = Duration::from_hours(24);
const IMAGES_PER_FLUSH: usize = 4;

/// The image has no object, and its statistics do not compress.
fn add_image(manifest: &mut Manifest, index: u32) {
    let relation = RelationId {
        tablespace: 1663,
        database: 5,
        relfilenumber: 16384,
    };
    let (lsn, id) = (manifest.covered_lsn, rand::random::<u64>());
    let name = format!(
        "shards/0000/tables/{relation}/{index:06}-{:016X}-g1-{id:016x}.parquet",
        lsn.0
    );
    let image = ImageEntry {
        lsn,
        block_count: 4096,
        file: FileRef {
            name,
            byte_count: 7 << 20,
            checksum: rand::random(),
        },
        kind: ImageKind::Parquet {
            pending_xids: Vec::new(),
        },
        page_index: None,
        summary: Bytes::from_iter(rand::random::<[u8; 400]>()),
    };
    manifest.add_image(
        StripeId {
            fork: relation.with_fork(Fork::Main),
            index,
        },
        image,
    );
}

fn main() -> Result<(), LakeError> {
    let read_argument = |index, default: u32| {
        std::env::args().nth(index).map_or(default, |text| {
            text.parse().expect("the argument is a number")
        })
    };
    let (day_count, stripe_count, flush_count) = (
        read_argument(1, 35),
        read_argument(2, 128),
        read_argument(3, 288),
    );
    let retention = Retention {
        window: Duration::from_mins(5),
        history: DAY * day_count,
    };
    let (bucket, mut manifest) = (
        Bucket::create_in_memory()?,
        Manifest::new(SHARD, Lsn(1 << 40)),
    );
    (0..stripe_count).for_each(|index| add_image(&mut manifest, index));
    create_manifest(&bucket, &manifest)?;
    let mut owner = ShardOwner::acquire(&bucket, SHARD, "storage1")?;
    let (mut now, mut known_names) = (SystemTime::now(), HashSet::new());
    println!("day, bytes per publication, bytes of a whole manifest, segments, open, oldest LSN");
    for day in 1..=day_count {
        let (mut written_bytes, first_number) = (0, owner.get_sequence_number());
        for _ in 0..flush_count {
            let (mut manifest, number) = (
                Manifest::clone(owner.get_manifest()),
                owner.get_sequence_number(),
            );
            (now, manifest.covered_lsn) =
                (now + DAY / flush_count, manifest.covered_lsn + (1 << 29));
            manifest.remove_superseded_images();
            for _ in 0..IMAGES_PER_FLUSH {
                add_image(&mut manifest, rand::random_range(0..stripe_count));
            }
            owner.publish(&manifest)?;
            owner.publish_horizon(retention, now, Lsn::MAX)?;
            if owner.get_manifest().gc.is_archive_due(retention) {
                owner.archive_manifest(now, 0)?;
            }
            owner.finish_collection(
                &owner
                    .create_collector()
                    .delete_expired_files(retention, now)?,
            )?;
            let root_bytes = bucket.get_object(&get_manifest_name(SHARD))?.len() as u64;
            written_bytes += root_bytes * (owner.get_sequence_number() - number);
        }
        for object in bucket.list_objects("shards/0000/metadata")? {
            written_bytes += object.byte_count * u64::from(known_names.insert(object.name));
        }
        let start_time = Instant::now();
        let manifest = read_manifest(&bucket, SHARD)?;
        let open_time = start_time.elapsed();
        ArchiveReader::new(bucket.clone())
            .read_manifest_at(&manifest, manifest.gc.retention_horizon)?;
        let lookup_time = start_time.elapsed() - open_time;
        let name = format!("whole-{day}");
        bucket.create_record(&name, &ManifestRoot::from_manifest(&manifest))?;
        println!(
            "{day}, {}, {}, {}, {open_time:.1?}, {lookup_time:.1?}",
            written_bytes / (owner.get_sequence_number() - first_number),
            bucket.get_object(&name)?.len(),
            manifest.gc.list_segments().len(),
        );
    }
    Ok(())
}
