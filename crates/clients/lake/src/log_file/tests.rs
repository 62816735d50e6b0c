//! Mutation fuzzing of the reader. It recomputes the checksums, so that mutations reach the parser.

use lakeshared_bucket::Bucket;
use lakeshared_types::{Fork, Generation, RelationId, ShardId};
use rand::prelude::*;

use super::fuzzing::{assemble_file, read_whole_file};
use super::*;
use crate::{FileCache, FileUploader, LakeError};

const STRIPE: StripeId = StripeId {
    fork: lakeshared_types::ForkId {
        relation: RelationId {
            tablespace: 1,
            database: 2,
            relfilenumber: 3,
        },
        fork: Fork::Main,
    },
    index: 0,
};

fn build_file() -> EncodedLogFile {
    let mut writer = LogFileWriter::new(Lsn(0), Lsn(100));
    for block in 1..10 {
        writer.add_change(STRIPE, block, Lsn(block.into()), b"payload");
        writer.add_outcome(Lsn(block.into()), Outcome::Commit(Xid(block)));
    }
    writer.finish_file()
}

#[test]
fn mutated_files_fail_without_panic() {
    let bucket = Bucket::create_in_memory().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let cache = FileCache::open(bucket.clone(), directory.path(), 0).unwrap();
    let uploader = FileUploader::new(bucket, ShardId(0), Generation(0));
    let random = &mut StdRng::seed_from_u64(1);
    let mut failure_count = 0;
    for _ in 0..10_000 {
        let file = build_file();
        let mut content = file.content.to_vec();
        *content.choose_mut(random).unwrap() = random.random();
        let (chunks, index) = content.split_at(file.index.offset as usize);
        let file = assemble_file(file.start_lsn, file.end_lsn, chunks, index);
        let entry = uploader.upload_log_file(&file).unwrap();
        if let Err(error) = LogFile::open(&cache, &entry).and_then(|file| read_whole_file(&file)) {
            assert!(matches!(error, LakeError::Corrupt { name, .. } if name == entry.file.name));
            failure_count += 1;
        }
    }
    assert!((1000..10_000).contains(&failure_count), "{failure_count}");
}
