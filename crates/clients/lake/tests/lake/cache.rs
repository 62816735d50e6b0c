//! The file cache's bound and its handling of corruption.

use std::fs;
use std::path::PathBuf;

use lakeshared_bucket::BucketError;
use lakeshared_lake::{
    CachePriority, Extent, FileCache, LakeError, LogFile, LogFileWriter, ReadMode,
};
use lakeshared_types::{Fork, Lsn, RelationId, StripeId};
use rand::prelude::*;

use crate::fixture::*;

fn list_local_files(fixture: &Fixture) -> Vec<PathBuf> {
    let entries = fs::read_dir(&fixture.directory).unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn corrupt_local_file_is_refetched() {
    let fixture = Fixture::new();
    let file = upload_chunk(&fixture.uploader, b"content".to_vec());
    fixture.cache.read_file(&file).unwrap();
    for corrupt_content in ["cOntent", "con", ""] {
        let path = &list_local_files(&fixture)[0];
        fs::write(path, corrupt_content).unwrap();
        assert_eq!(fixture.cache.read_file(&file).unwrap(), "content");
        assert_eq!(fs::read(path).unwrap(), b"content");
    }
}

#[test]
fn corrupt_or_missing_object_is_reported_by_name() {
    let fixture = Fixture::new();
    let file = upload_chunk(&fixture.uploader, b"content".to_vec());
    fixture
        .bucket
        .put_object(&file.name, "cOntent".into())
        .unwrap();
    let error = fixture.cache.read_file(&file).unwrap_err();
    assert!(matches!(error, LakeError::Corrupt { name, .. } if name == file.name));
    fixture.bucket.delete_object(&file.name).unwrap();
    let error = fixture.cache.read_file(&file).unwrap_err();
    assert!(
        matches!(error, LakeError::Bucket(BucketError::NotFound { name }) if name == file.name)
    );
}

#[test]
fn files_survive_a_restart() {
    let fixture = Fixture::new();
    let file = upload_chunk(&fixture.uploader, b"content".to_vec());
    fixture.cache.insert_file(&file, b"content");
    fixture.bucket.delete_object(&file.name).unwrap();
    let cache = FileCache::open(fixture.bucket, fixture.directory.path(), 100).unwrap();
    assert_eq!(cache.read_file(&file).unwrap(), "content");
}

#[test]
fn least_recently_read_file_is_evicted() {
    let fixture = Fixture::new();
    let content = vec![0; CACHE_CAPACITY as usize / 2];
    let files = [(); 3].map(|()| upload_chunk(&fixture.uploader, content.clone()));
    for index in [0, 1, 0, 2] {
        fixture.cache.read_file(&files[index]).unwrap();
    }
    let is_cached = files.map(|file| {
        fixture.bucket.delete_object(&file.name).unwrap();
        fixture.cache.read_file(&file).is_ok()
    });
    assert_eq!(is_cached, [true, false, true]);
}

#[test]
fn concurrent_readers_stay_within_the_capacity() {
    let fixture = Fixture::new();
    let build_content = |index: usize| vec![index as u8; (index + 1) << 20];
    let upload_file = |index| upload_chunk(&fixture.uploader, build_content(index));
    let files: Vec<_> = (0..9).map(upload_file).collect();
    std::thread::scope(|scope| {
        for stride in 1..5 {
            let (files, cache) = (&files, &fixture.cache);
            scope.spawn(move || {
                for index in (0..18).map(|step| step * stride % files.len()) {
                    assert!(cache.read_file(&files[index]).unwrap() == build_content(index));
                }
            });
        }
    });
    let paths = list_local_files(&fixture);
    let byte_count: u64 = paths
        .iter()
        .map(|path| path.metadata().unwrap().len())
        .sum();
    assert_eq!(byte_count, fixture.cache.get_byte_count());
    assert!(byte_count <= CACHE_CAPACITY);
}

#[test]
fn log_file_that_does_not_fit_is_not_downloaded_for_each_chunk() {
    let (fixture, random) = (Fixture::new(), &mut StdRng::seed_from_u64(1));
    let relation = RelationId {
        tablespace: 1663,
        database: 5,
        relfilenumber: 16384,
    };
    let stripe = StripeId {
        fork: relation.with_fork(Fork::Main),
        index: 0,
    };
    let mut writer = LogFileWriter::new(Lsn(1), Lsn(2));
    for block in 0..2000 {
        writer.add_change(stripe, block, Lsn(2), &random.random::<[u8; 1000]>());
    }
    let entry = fixture
        .uploader
        .upload_log_file(&writer.finish_file())
        .unwrap();
    let cache = FileCache::open(fixture.bucket, fixture.directory.path(), 0).unwrap();
    let file = LogFile::open(&cache, &entry).unwrap();
    let changes = file.iterate_stripe_changes(stripe, Lsn(1), Lsn(2));
    assert!(changes.map(|change| change.unwrap().block).eq(0..2000));
    assert!(cache.get_downloaded_bytes() <= 2 * entry.file.byte_count);
}

#[test]
fn ranges_are_filled_freed_and_found_again_after_restarts() {
    let (fixture, random) = (Fixture::new(), &mut StdRng::seed_from_u64(2));
    let mut content = vec![0; 3_000_001];
    random.fill(&mut content[..]);
    let file = upload_chunk(&fixture.uploader, content.clone());
    let open_cache = || {
        FileCache::open(
            fixture.bucket.clone(),
            fixture.directory.path(),
            CACHE_CAPACITY,
        )
        .unwrap()
    };
    let draw_extent = |random: &mut StdRng| {
        let start = random.random_range(0..content.len());
        let part = &content[start..content.len().min(start + random.random_range(1..200_000))];
        let extent = Extent {
            offset: start as u64,
            byte_count: part.len() as u64,
            checksum: crc32c::crc32c(part),
        };
        (extent, part)
    };
    for round in 0..40 {
        let (cache, (extent, expected)) = (open_cache(), draw_extent(random));
        let ranges = [extent.get_range()];
        assert!(
            cache
                .fill_ranges(&file, &ranges, CachePriority::Normal)
                .unwrap()
        );
        if round % 8 == 7 {
            cache.get_local_files().retain_ranges(&file.name, &ranges);
            assert!(cache.get_byte_count() < extent.byte_count + 8192);
        }
        let reopened_cache = open_cache();
        assert_eq!(
            reopened_cache.read_local_extent(&file, extent).unwrap(),
            expected
        );

        let mut parts = [(); 6].map(|()| draw_extent(random));
        parts.sort_by_key(|(extent, _)| extent.offset);
        let extents = parts.map(|(extent, _)| (&file, extent));
        let contents =
            reopened_cache.fetch_extents(&extents, ReadMode::Download { concurrency: 3 });
        assert!(contents.unwrap() == parts.map(|(_, expected)| expected));
    }
}

#[test]
fn higher_priorities_are_evicted_last() {
    let fixture = Fixture::new();
    let (files, content) = (
        fixture.cache.get_local_files(),
        vec![0; CACHE_CAPACITY as usize / 2],
    );
    assert!(files.write_range("pinned", 0, &content, CachePriority::Pinned));
    assert!(files.write_range("derived", 0, &content, CachePriority::Derived));
    assert!(!files.write_range("low", 0, &content, CachePriority::Low));
    assert!(files.write_range("first", 0, &content, CachePriority::Normal));
    assert!(files.write_range("second", 0, &content, CachePriority::Normal));
    let names = ["pinned", "derived", "low", "first", "second"];
    let is_cached = names.map(|name| files.contains_range(name, &(0..1)));
    assert_eq!(is_cached, [true, false, false, false, true]);
}

#[test]
fn capacity_never_exceeds_the_free_space_of_the_disk() {
    let fixture = Fixture::new();
    let cache = FileCache::open(fixture.bucket, fixture.directory.path(), u64::MAX).unwrap();
    let space = lakeshared_disk::measure_disk_space(fixture.directory.path()).unwrap();
    let files = cache.get_local_files();
    assert!(files.free_space("", 1, CachePriority::Normal));
    assert!(!files.free_space("", space.size_bytes, CachePriority::Normal));
}
