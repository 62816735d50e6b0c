//! Measures a log file of one million 100-byte changes, spread evenly over 64 stripes.

use std::error::Error;
use std::time::Instant;

use lakeshared_bucket::Bucket;
use lakeshared_lake::{
    FileCache, FileUploader, LogFile, LogFileWriter, MergeFloors, merge_log_files,
};
use lakeshared_types::{Fork, Generation, Lsn, RelationId, ShardId, StripeId};

const BLOCKS_PER_STRIPE: u32 = 4096;
const BLOCK_COUNT: u32 = 64 * BLOCKS_PER_STRIPE;
const CHANGES_PER_BLOCK: u64 = 4;
const READ_COUNT: u32 = 200_000;

fn get_stripe(block: u32) -> StripeId {
    let relation = RelationId {
        tablespace: 1663,
        database: 5,
        relfilenumber: 16384,
    };
    StripeId {
        fork: relation.with_fork(Fork::Main),
        index: block / BLOCKS_PER_STRIPE,
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let bucket = Bucket::create_in_memory()?;
    let directory = tempfile::tempdir()?;
    let cache = FileCache::open(bucket.clone(), directory.path(), 1 << 30)?;

    let start_time = Instant::now();
    let mut writer = LogFileWriter::new(Lsn(0), Lsn(CHANGES_PER_BLOCK));
    let mut payload = [0; 100];
    for block in 0..BLOCK_COUNT {
        for lsn in 1..=CHANGES_PER_BLOCK {
            rand::fill(&mut payload[..40]);
            writer.add_change(get_stripe(block), block, Lsn(lsn), &payload);
        }
    }
    let encoded = writer.finish_file();
    println!("write: {:.0?}", start_time.elapsed());
    let entry = FileUploader::new(bucket, ShardId(0), Generation(0)).upload_log_file(&encoded)?;
    let (file_bytes, index_bytes) = (entry.file.byte_count, entry.index.byte_count);
    println!("file: {file_bytes} bytes, of which {index_bytes} are the index");

    let file = LogFile::open(&cache, &entry)?;
    let start_time = Instant::now();
    for _ in 0..READ_COUNT {
        let block = rand::random_range(0..BLOCK_COUNT);
        let changes = file.read_page_changes(get_stripe(block), block, Lsn(0), Lsn::MAX)?;
        assert_eq!(changes.len() as u64, CHANGES_PER_BLOCK);
    }
    println!("one page: {:.1?}", start_time.elapsed() / READ_COUNT);

    for batch_size in [1, 32] {
        let start_time = Instant::now();
        for block in (0..BLOCK_COUNT).step_by(batch_size as usize) {
            let blocks = block..=block + batch_size - 1;
            let changes = file.iterate_block_changes(get_stripe(block), blocks, Lsn(0), Lsn::MAX);
            let change_count = changes.flatten().count() as u64;
            assert_eq!(change_count, CHANGES_PER_BLOCK * u64::from(batch_size));
        }
        let page_time = start_time.elapsed() / BLOCK_COUNT;
        println!("consecutive pages in batches of {batch_size}: {page_time:.1?} each");
    }

    let start_time = Instant::now();
    let floors = MergeFloors {
        get_stripe_floor: &|_| Lsn(0),
        outcome_floor: Lsn(0),
    };
    assert_eq!(merge_log_files(&[&file], &floors)?.content, encoded.content);
    println!("merge: {:.0?}", start_time.elapsed());
    Ok(())
}
