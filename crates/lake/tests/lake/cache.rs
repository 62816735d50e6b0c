//! The file cache's bound and its handling of corruption.

use std::fs;
use std::path::PathBuf;

use lakeshared_bucket::BucketError;
use lakeshared_lake::{FileCache, LakeError};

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
