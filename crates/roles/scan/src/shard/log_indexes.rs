//! Keeps the indexes of the log files that loads have needed recently.

use std::sync::Arc;

use lakeshared_lake::{FileCache, LakeError, LogFile, LogFileEntry, Manifest, ReadMode};
use lakeshared_types::{Lsn, ShardId};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

pub const READ_MODE: ReadMode = ReadMode::Download { concurrency: 128 };
/// The indexes take at most this part of the table memory.
const MEMORY_DIVISOR: u64 = 16;
const MIN_CAPACITY_BYTES: u64 = 16 << 20;
const ESTIMATED_FILE_COUNT: usize = 64;
/// A parsed index is about this many times as large as a stored one.
const MEMORY_FACTOR: u64 = 2;

/// An open file keeps its manifest entry. That of a snapshot can end earlier, and shards that share the
/// file list different stripes.
type EntryKey = (ShardId, String, Lsn);

fn build_key(shard: ShardId, entry: &LogFileEntry) -> EntryKey {
    (shard, entry.file.name.clone(), entry.end_lsn)
}

#[derive(Clone)]
struct IndexWeighter;

impl Weighter<EntryKey, Arc<LogFile>> for IndexWeighter {
    fn weight(&self, _: &EntryKey, file: &Arc<LogFile>) -> u64 {
        measure_index(file.get_entry())
    }
}

fn measure_index(entry: &LogFileEntry) -> u64 {
    entry.index.byte_count * MEMORY_FACTOR + size_of::<LogFile>() as u64
}

pub struct LogIndexes {
    cache: FileCache,
    files: Cache<EntryKey, Arc<LogFile>, IndexWeighter>,
}

impl LogIndexes {
    pub fn new(cache: FileCache, table_memory_bytes: usize) -> LogIndexes {
        let capacity_bytes = MIN_CAPACITY_BYTES.max(table_memory_bytes as u64 / MEMORY_DIVISOR);
        let files = Cache::with_weighter(ESTIMATED_FILE_COUNT, capacity_bytes, IndexWeighter);
        LogIndexes { cache, files }
    }

    /// Fetches the missing indexes in one round of requests.
    pub fn open_files(
        &self,
        shard: ShardId,
        entries: &[LogFileEntry],
    ) -> Result<Vec<Arc<LogFile>>, LakeError> {
        let mut files = Vec::from_iter(
            entries
                .iter()
                .map(|entry| self.files.get(&build_key(shard, entry))),
        );
        let missing_files =
            Vec::from_iter((files.iter_mut().zip(entries)).filter(|(file, _)| file.is_none()));
        let extents =
            Vec::from_iter((missing_files.iter()).map(|&(_, entry)| (&entry.file, entry.index)));
        let contents = self.cache.fetch_extents(&extents, READ_MODE)?;
        for ((slot, entry), content) in missing_files.into_iter().zip(contents) {
            let file = Arc::new(LogFile::parse_index(&self.cache, entry, &content)?);
            (self.files).insert(build_key(shard, entry), slot.insert(file).clone());
        }
        Ok(files.into_iter().flatten().collect())
    }

    /// Replaces the indexes of `previous` with those of `manifest`, which saves loads a round of
    /// requests. It fetches none if those of `shard_count` such manifests would not fit.
    pub fn prefetch_indexes(&self, previous: &Manifest, manifest: &Manifest, shard_count: u16) {
        let entries = &manifest.log_files;
        for old_entry in &previous.log_files {
            if entries.iter().all(|entry| entry.file != old_entry.file) {
                self.files.remove(&build_key(manifest.shard, old_entry));
            }
        }
        let byte_count: u64 = entries.iter().map(measure_index).sum();
        if byte_count * u64::from(shard_count) * 2 <= self.files.capacity() {
            // The load that needs an index reports its error.
            let _ = self.open_files(manifest.shard, entries);
        }
    }
}

#[cfg(test)]
mod tests {
    use lakeshared_bucket::Bucket;
    use lakeshared_lake::{FileUploader, LogFileWriter, Outcome};
    use lakeshared_types::{Generation, Xid};

    use super::*;

    #[test]
    fn entry_of_a_snapshot_hides_nothing_from_later_scans() {
        let (bucket, directory) = (
            Bucket::create_in_memory().unwrap(),
            tempfile::tempdir().unwrap(),
        );
        let mut writer = LogFileWriter::new(Lsn(100), Lsn(300));
        writer.add_outcome(Lsn(250), Outcome::Commit(Xid(7)));
        let uploader = FileUploader::new(bucket.clone(), ShardId(0), Generation(0));
        let entry = uploader.upload_log_file(&writer.finish_file()).unwrap();
        let snapshot_entry = LogFileEntry {
            end_lsn: Lsn(200),
            file_end_lsn: Some(entry.end_lsn),
            ..entry.clone()
        };
        let indexes = LogIndexes::new(
            FileCache::open(bucket, directory.path(), 1 << 20).unwrap(),
            0,
        );
        let outcome_counts = [snapshot_entry, entry].map(|entry| {
            let files = indexes.open_files(ShardId(0), &[entry]).unwrap();
            files[0].iterate_outcomes(Lsn::INVALID, Lsn::MAX).count()
        });
        assert_eq!(outcome_counts, [0, 1]);
    }
}
