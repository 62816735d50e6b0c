//! Mutation fuzzing of the reader. It recomputes the checksums, so that mutations reach the parser.

use lakeshared_bucket::Bucket;
use lakeshared_types::{Fork, Generation, RelationId, ShardId};
use rand::prelude::*;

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

fn mutate_file(random: &mut StdRng, file: &mut EncodedLogFile) {
    let mut content = file.content.to_vec();
    let mut index_bytes = content.split_off(file.index.offset as usize);
    let mut index: FileIndex = postcard::from_bytes(&index_bytes[MAGIC.len()..]).unwrap();
    if random.random() {
        *index_bytes.choose_mut(random).unwrap() = random.random();
    } else {
        *content.choose_mut(random).unwrap() = random.random();
        let change_chunk = &mut index.stripes.get_mut(&STRIPE).unwrap().chunks[0].chunk;
        for Chunk { extent, .. } in [change_chunk, &mut index.outcome_chunks[0]] {
            let bytes = &content[extent.offset as usize..][..extent.byte_count as usize];
            extent.checksum = crc32c::crc32c(bytes);
        }
        index_bytes = postcard::to_extend(&index, MAGIC.to_vec()).unwrap();
    }
    file.index = Extent::append_content(&mut content, &index_bytes);
    file.content = content.into();
}

fn read_whole_file(file: &LogFile) -> Result<(), LakeError> {
    for (stripe, _) in file.list_stripes() {
        file.read_page_changes(stripe, 5, Lsn(0), Lsn::MAX)?;
        let mut changes = file.iterate_stripe_changes(stripe, Lsn(0), Lsn::MAX);
        changes.try_for_each(|change| change.map(drop))?;
    }
    let mut outcomes = file.iterate_outcomes(Lsn(0), Lsn::MAX);
    outcomes.try_for_each(|outcome| outcome.map(drop))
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
        let mut file = build_file();
        mutate_file(random, &mut file);
        let entry = uploader.upload_log_file(&file).unwrap();
        if let Err(error) = LogFile::open(&cache, &entry).and_then(|file| read_whole_file(&file)) {
            assert!(matches!(error, LakeError::Corrupt { name, .. } if name == entry.file.name));
            failure_count += 1;
        }
    }
    assert!((1000..10_000).contains(&failure_count), "{failure_count}");
}
