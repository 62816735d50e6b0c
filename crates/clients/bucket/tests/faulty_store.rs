//! The client against an S3 server whose uploads fail, are slow, or land although they fail.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::time::Duration;

use lakeshared_bucket::{Bucket, BucketError, Bytes, Record, RecordUpdate, RetryPolicy};
use lakeshared_config::TestStoreSettings;
use lakeshared_test_store::TestStore;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Entries(Vec<u32>);

impl Record for Entries {
    const FORMAT_VERSION: u32 = 1;
}

#[derive(Debug, Serialize, Deserialize)]
struct NewerEntries(Vec<u32>);

impl Record for NewerEntries {
    const FORMAT_VERSION: u32 = 2;
}

/// The attempt timeout is shorter than the store's slow uploads.
fn start_store(failure_rate: f64) -> (TestStore, Bucket) {
    let settings = TestStoreSettings {
        min_latency_ms: 0,
        max_latency_ms: 3,
        failure_rate,
    };
    let mut store = TestStore::start(&settings).unwrap();
    store.config.prefix = "clusters/one".to_owned();
    let bucket = Bucket::connect(&store.config).unwrap();
    let bucket = bucket.with_retry_policy(RetryPolicy {
        attempt_timeout: Duration::from_millis(40),
        backoff: Duration::from_millis(1),
        total_timeout: Duration::from_secs(120),
    });
    (store, bucket)
}

#[test]
fn objects_survive_faulty_uploads() {
    let (_store, bucket) = start_store(0.4);
    let names: Vec<String> = (10..40).map(|index| format!("a/b/{index}")).collect();
    for name in names.iter().map(String::as_str).chain(["ab/other"]) {
        bucket.put_object(name, name.to_owned().into()).unwrap();
        assert_eq!(bucket.get_object(name).unwrap(), name);
    }
    assert_eq!(bucket.get_range("a/b/10", 2..100).unwrap(), "b/10");
    let objects = bucket.list_objects("a").unwrap();
    assert!(objects.iter().map(|object| &object.name).eq(&names));
}

#[test]
fn deleted_objects_are_not_found() {
    let (_store, bucket) = start_store(0.0);
    bucket.put_object("present", Bytes::new()).unwrap();
    bucket.delete_objects(&["present", "absent"]).unwrap();
    let result = bucket.get_object("present");
    assert!(matches!(result, Err(BucketError::NotFound { .. })));
}

/// Returns whether the append landed, or `None` if that is unknown.
fn append_entry(bucket: &Bucket, entry: u32) -> Option<bool> {
    let result = match bucket.read_record::<Entries>("record").unwrap() {
        Some(mut record) => {
            record.value.0.push(entry);
            bucket.swap_record("record", &record.version, &record.value)
        }
        None => bucket.create_record("record", &Entries(vec![entry])),
    };
    match result {
        Ok(_) => Some(true),
        Err(BucketError::Conflict { .. }) => Some(false),
        Err(_) => None,
    }
}

#[test]
fn reported_outcomes_of_concurrent_swaps_are_true() {
    let (_store, bucket) = start_store(0.4);
    let append_entries = |first_entry: u32| -> Vec<_> {
        let entries = first_entry..first_entry + 60;
        entries
            .map(|entry| (entry, append_entry(&bucket, entry)))
            .collect()
    };
    let outcomes: Vec<_> = std::thread::scope(|scope| {
        let threads = [0, 100, 200].map(|entry| scope.spawn(move || append_entries(entry)));
        threads
            .into_iter()
            .flat_map(|thread| thread.join().unwrap())
            .collect()
    });
    let record = bucket.read_record::<Entries>("record").unwrap().unwrap();
    let entries = record.value.0;
    assert_eq!(record.version.get_sequence_number(), entries.len() as u64);
    for &(entry, outcome) in &outcomes {
        assert_ne!(outcome, Some(!entries.contains(&entry)), "entry {entry}");
    }
    assert!(outcomes.iter().any(|outcome| outcome.1 == Some(true)));
}

#[test]
fn a_single_writer_never_conflicts_with_itself() {
    let (_store, bucket) = start_store(0.5);
    let mut version = bucket.create_record("record", &Entries::default()).unwrap();
    for entry in 0..50 {
        version = bucket
            .swap_record("record", &version, &Entries(vec![entry]))
            .unwrap();
    }
    assert_eq!(version.get_sequence_number(), 51);
}

#[test]
fn stale_versions_conflict_and_polls_see_changes() {
    let (_store, bucket) = start_store(0.0);
    let value = Entries(vec![7]);
    let first_version = bucket.create_record("record", &Entries::default()).unwrap();
    let poll_record = || {
        bucket
            .poll_record::<Entries>("record", &first_version)
            .unwrap()
    };
    assert!(matches!(poll_record(), RecordUpdate::Unchanged));
    bucket
        .swap_record("record", &first_version, &value)
        .unwrap();
    assert!(matches!(poll_record(), RecordUpdate::Changed(record) if record.value == value));
    for result in [
        bucket.create_record("record", &value),
        bucket.swap_record("record", &first_version, &value),
    ] {
        assert!(matches!(result, Err(BucketError::Conflict { .. })));
    }
}

#[test]
fn a_store_that_blocks_uploads_is_unavailable() {
    let (store, bucket) = start_store(0.0);
    let bucket = bucket.with_retry_policy(RetryPolicy {
        attempt_timeout: Duration::from_millis(20),
        total_timeout: Duration::from_millis(100),
        ..RetryPolicy::default()
    });
    let data_directory = store.get_bucket_directory().join("../..");
    std::fs::write(
        data_directory.join("faults.json"),
        r#"{"block_uploads": true}"#,
    )
    .unwrap();
    let result = bucket.create_record("record", &Entries::default());
    assert!(matches!(result, Err(BucketError::Unavailable { .. })));
}

#[test]
fn mutated_records_and_other_versions_are_refused() {
    let bucket = Bucket::create_in_memory().unwrap();
    bucket
        .create_record("record", &Entries(vec![1, 2, 3]))
        .unwrap();
    let result = bucket.read_record::<NewerEntries>("record");
    assert!(matches!(result, Err(BucketError::Corrupt { .. })));
    let content = bucket.get_object("record").unwrap();
    for position in 0..content.len() {
        let mut flipped = content.to_vec();
        flipped[position] ^= 1 << (position % 8);
        for mutated in [flipped.into(), content.slice(..position)] {
            bucket.put_object("mutated", mutated).unwrap();
            let result = bucket.read_record::<Entries>("mutated");
            assert!(matches!(result, Err(BucketError::Corrupt { .. })));
        }
    }
}

#[test]
fn creating_a_record_with_a_long_history_is_a_conflict() {
    let (_store, bucket) = start_store(0.0);
    let bucket = bucket.with_retry_policy(RetryPolicy::default());
    for entry in 0..20 {
        assert_eq!(append_entry(&bucket, entry), Some(true));
    }
    let result = bucket.create_record("record", &Entries::default());
    assert!(matches!(result, Err(BucketError::Conflict { .. })));
}

#[test]
fn download_that_progresses_outlasts_the_attempt_timeout() {
    let (mut store, _) = start_store(0.0);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    store.config.endpoint = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        (BufReader::new(&stream).lines()).find(|line| line.as_ref().unwrap().is_empty());
        (stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 20\r\n\r\n")).unwrap();
        for _ in 0..20 {
            std::thread::sleep(Duration::from_millis(100));
            stream.write_all(b"x").unwrap();
        }
    });
    let single_attempt = RetryPolicy {
        total_timeout: Duration::ZERO,
        ..RetryPolicy::default()
    };
    let bucket = Bucket::connect(&store.config).unwrap();
    let content = bucket.with_retry_policy(single_attempt).get_object("slow");
    assert_eq!(content.unwrap(), "x".repeat(20));
}
