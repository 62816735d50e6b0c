//! A bucket with one shard, and a cache.

use lakeshared_bucket::Bucket;
use lakeshared_lake::{
    EncodedLogFile, FileCache, FileKind, FileRef, FileUploader, LogFile, Manifest, ShardOwner,
    create_manifest,
};
use lakeshared_types::{Fork, Generation, Lsn, RelationId, ShardId, StripeId};
use tempfile::TempDir;

pub const SHARD: ShardId = ShardId(0);
pub const CACHE_CAPACITY: u64 = 8 << 20;
pub const RELATION: RelationId = RelationId {
    tablespace: 1663,
    database: 5,
    relfilenumber: 16384,
};

pub struct Fixture {
    pub bucket: Bucket,
    pub cache: FileCache,
    pub uploader: FileUploader,
    pub directory: TempDir,
}

impl Fixture {
    /// The shard's manifest covers LSN 100.
    pub fn new() -> Fixture {
        let bucket = Bucket::create_in_memory().unwrap();
        let directory = tempfile::tempdir().unwrap();
        create_manifest(&bucket, &Manifest::new(SHARD, Lsn(100))).unwrap();
        Fixture {
            cache: FileCache::open(bucket.clone(), directory.path(), CACHE_CAPACITY).unwrap(),
            uploader: FileUploader::new(bucket.clone(), SHARD, Generation(0)),
            bucket,
            directory,
        }
    }

    pub fn acquire_shard(&self, name: &str) -> ShardOwner {
        ShardOwner::acquire(&self.bucket, SHARD, name).unwrap()
    }

    pub fn upload_and_open(&self, log_file: &EncodedLogFile) -> LogFile {
        let entry = self.uploader.upload_log_file(log_file).unwrap();
        LogFile::open(&self.cache, &entry).unwrap()
    }

    pub fn contains_object(&self, file: &FileRef) -> bool {
        self.bucket.get_object(&file.name).is_ok()
    }
}

pub fn build_stripe(index: u32) -> StripeId {
    let fork = RELATION.with_fork(Fork::Main);
    StripeId { fork, index }
}

pub fn upload_chunk(uploader: &FileUploader, content: Vec<u8>) -> FileRef {
    let kind = FileKind::StateChunk { name: "clog/-g0-" };
    uploader.upload_file(kind, content.into()).unwrap()
}

/// Publishes a manifest that covers `lsn` and names one new file.
pub fn publish_new_file(owner: &mut ShardOwner, lsn: u64) -> FileRef {
    let file = upload_chunk(&owner.create_uploader(), vec![1]);
    let mut manifest = Manifest::new(SHARD, Lsn(lsn));
    manifest.state_chunks.insert("clog".into(), file.clone());
    owner.publish(&manifest).unwrap();
    file
}
