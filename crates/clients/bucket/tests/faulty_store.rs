//! The client against an S3 server whose requests fail, are slow, or land although they fail.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lakeshared_bucket::{Bucket, BucketError, Bytes, Record, RecordUpdate, RetryPolicy};
use lakeshared_config::{Secret, TestStoreSettings};
use lakeshared_test_store::TestStore;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Entries(Vec<u32>);

impl Record for Entries {}

#[derive(Debug, Serialize, Deserialize)]
struct NewerEntries(Vec<String>);

impl Record for NewerEntries {}

/// The attempt timeout is shorter than the store's slow uploads.
fn start_store(failure_rate: f64) -> (TestStore, Bucket) {
    let settings = TestStoreSettings {
        min_latency_ms: 0,
        max_latency_ms: 3,
        failure_rate,
        ..TestStoreSettings::default()
    };
    let mut store = TestStore::start(&settings).unwrap();
    store.config.prefix = "clusters/one".to_owned();
    let bucket = Bucket::connect(&store.config).unwrap();
    let bucket = bucket.with_retry_policy(RetryPolicy {
        attempt_timeout: Duration::from_millis(40),
        backoff: Duration::from_millis(1),
        total_timeout: Duration::from_secs(120),
        deadline: None,
    });
    (store, bucket)
}

fn set_faults(store: &TestStore, json: &str) {
    std::fs::write(store.get_bucket_directory().join("../../faults.json"), json).unwrap();
}

#[test]
fn status_404_from_a_gateway_is_a_temporary_failure_of_an_upload() {
    let (store, bucket) = start_store(0.0);
    let faults = r#"{"PUT": {"rate": 0.5, "kind": "misleading_status"}}"#;
    set_faults(&store, &format!(r#"{{"request_faults": {faults}}}"#));
    for index in 0..30 {
        let name = format!("writer/{index}");
        bucket.put_object(&name, name.clone().into()).unwrap();
        assert_eq!(bucket.get_object(&name).unwrap(), name);
    }
}

#[test]
fn failed_requests_never_look_like_absent_objects() {
    let (store, bucket) = start_store(0.0);
    let single_attempt_bucket = bucket.with_retry_policy(RetryPolicy {
        total_timeout: Duration::ZERO,
        ..RetryPolicy::default()
    });
    bucket.create_record("pins/a", &Entries::default()).unwrap();
    for kind in [
        "internal_error",
        "slow_down",
        "misleading_status",
        "incomplete",
    ] {
        let fault = format!(r#"{{"rate": 1, "kind": "{kind}"}}"#);
        let faults = format!(r#"{{"LIST": {fault}, "GET": {fault}, "DELETE": {fault}}}"#);
        set_faults(&store, &format!(r#"{{"request_faults": {faults}}}"#));
        for result in [
            single_attempt_bucket.list_objects("pins").map(drop),
            single_attempt_bucket
                .read_record::<Entries>("pins/a")
                .map(drop),
            single_attempt_bucket.delete_object("other"),
        ] {
            let is_unavailable = matches!(result, Err(BucketError::Unavailable { .. }));
            assert!(is_unavailable, "{kind}: {result:?}");
        }
    }
    let faults = r#"{"LIST": {"rate": 0.5}, "GET": {"rate": 0.5}, "DELETE": {"rate": 0.5}}"#;
    set_faults(&store, &format!(r#"{{"request_faults": {faults}}}"#));
    // A PUT that times out could land after the deletion.
    let upload_bucket = bucket.with_retry_policy(RetryPolicy {
        attempt_timeout: Duration::from_secs(60),
        ..RetryPolicy::default()
    });
    for index in 0..30 {
        let name = format!("pins/{index}");
        upload_bucket
            .put_object(&name, name.clone().into())
            .unwrap();
        assert_eq!(bucket.get_object(&name).unwrap(), name);
        bucket.delete_object(&name).unwrap();
        assert_eq!(bucket.list_objects("pins").unwrap().len(), 1);
    }
}

const GATEWAY_FAULT_KINDS: [&str; 3] = ["redirect", "html_page", "misleading_code"];

#[test]
fn responses_of_a_gateway_prove_no_outcome() {
    for kind in GATEWAY_FAULT_KINDS {
        let (store, bucket) = start_store(0.0);
        let value = Entries::default();
        let version = bucket.create_record("holds/a", &value).unwrap();
        let bucket = bucket.with_retry_policy(RetryPolicy {
            total_timeout: Duration::ZERO,
            ..RetryPolicy::default()
        });
        let faults = format!(r#"{{"gateway_failure_rate": 1, "gateway_fault": "{kind}"}}"#);
        set_faults(&store, &faults);
        for _ in 0..60 {
            let results = [
                bucket.put_object("image", "content".into()),
                bucket.create_record("holds/b", &value).map(drop),
                bucket.swap_record("holds/a", &version, &value).map(drop),
                bucket.get_object("holds/a").map(drop),
                bucket.get_range("holds/a", 0..4).map(drop),
                bucket.read_record::<Entries>("holds/a").map(drop),
                bucket.poll_record::<Entries>("holds/a", &version).map(drop),
                bucket.list_objects("holds").map(drop),
                bucket.delete_object("image"),
            ];
            for (index, result) in results.iter().enumerate() {
                let is_unavailable = matches!(result, Err(BucketError::Unavailable { .. }));
                assert!(is_unavailable, "{kind}, operation {index}: {result:?}");
            }
        }
    }
}

#[test]
fn operations_succeed_behind_a_faulty_gateway() {
    let (store, bucket) = start_store(0.0);
    // A PUT that times out could land after the deletion.
    let bucket = bucket.with_retry_policy(RetryPolicy {
        attempt_timeout: Duration::from_secs(60),
        backoff: Duration::from_millis(1),
        ..RetryPolicy::default()
    });
    set_faults(&store, r#"{"gateway_failure_rate": 0.4}"#);
    let mut version = bucket.create_record("record", &Entries::default()).unwrap();
    for entry in 0..60 {
        let value = Entries(vec![entry]);
        version = bucket.swap_record("record", &version, &value).unwrap();
        let record = bucket.read_record::<Entries>("record").unwrap();
        assert_eq!(record.unwrap().value, value);
        let name = format!("images/{entry}");
        bucket.put_object(&name, name.clone().into()).unwrap();
        assert_eq!(bucket.get_object(&name).unwrap(), name);
        assert_eq!(bucket.list_objects("images").unwrap().len(), 1);
        bucket.delete_object(&name).unwrap();
    }
    assert_eq!(version.get_sequence_number(), 61);
}

/// Returns the endpoint of a proxy whose connections together forward 16 kB of requests in 32 ms.
fn start_slow_proxy(store: &TestStore) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let store_address = store.config.endpoint.replace("http://", "");
    let link = Arc::new(Mutex::new(()));
    std::thread::spawn(move || {
        for client in listener.incoming() {
            let client = Arc::new(client.unwrap());
            let server = Arc::new(TcpStream::connect(&store_address).unwrap());
            let (source, destination, link) = (server.clone(), client.clone(), link.clone());
            std::thread::spawn(move || std::io::copy(&mut &*source, &mut &*destination));
            std::thread::spawn(move || {
                let mut buffer = [0; 16_000];
                while let Ok(byte_count @ 1..) = (&*client).read(&mut buffer)
                    && (&*server).write_all(&buffer[..byte_count]).is_ok()
                {
                    let _guard = link.lock().unwrap();
                    std::thread::sleep(Duration::from_millis(32));
                }
            });
        }
    });
    endpoint
}

#[test]
fn concurrent_uploads_finish_on_a_slow_link() {
    check_uploads_on_slow_link(4, 2 << 20);
}

#[test]
fn many_small_uploads_finish_on_a_slow_link() {
    check_uploads_on_slow_link(32, 96 << 10);
}

fn check_uploads_on_slow_link(object_count: usize, byte_count: usize) {
    let (mut store, _) = start_store(0.0);
    store.config.endpoint = start_slow_proxy(&store);
    let bucket = Bucket::connect(&store.config).unwrap();
    let bucket = bucket.with_retry_policy(RetryPolicy {
        total_timeout: Duration::ZERO,
        ..RetryPolicy::default()
    });
    let content = Bytes::from(vec![0; byte_count]);
    let objects =
        Vec::from_iter((0..object_count).map(|index| (index.to_string(), content.clone())));
    assert!((0..10).any(|_| bucket.put_objects(&objects, objects.len()).is_ok()));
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
    // A PUT that times out could land after the deletion.
    let bucket = bucket.with_retry_policy(RetryPolicy {
        attempt_timeout: Duration::from_secs(60),
        ..RetryPolicy::default()
    });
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
    set_faults(&store, r#"{"block_uploads": true}"#);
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
        (stream.write_all(b"HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 20\r\n\r\n"))
            .unwrap();
        for _ in 0..20 {
            std::thread::sleep(Duration::from_millis(1500));
            stream.write_all(b"x").unwrap();
        }
    });
    let single_attempt = RetryPolicy {
        attempt_timeout: Duration::from_secs(15),
        total_timeout: Duration::ZERO,
        ..RetryPolicy::default()
    };
    let bucket = Bucket::connect(&store.config).unwrap();
    let content = bucket.with_retry_policy(single_attempt).get_object("slow");
    assert_eq!(content.unwrap(), "x".repeat(20));
}

/// Returns a client of a server that answers every request with `status` and the S3 error `code`.
fn connect_to_failing_server(status: &'static str, code: &'static str) -> Bucket {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let config = lakeshared_test_store::build_client_config(&address, Secret("secret".to_owned()));
    std::thread::spawn(move || {
        let body = format!("<Error><Code>{code}</Code></Error>");
        let headers = format!("Connection: close\r\nContent-Length: {}", body.len());
        for mut stream in listener.incoming().flatten() {
            (BufReader::new(&stream).lines().map_while(Result::ok)).find(String::is_empty);
            let _ = write!(stream, "HTTP/1.1 {status}\r\n{headers}\r\n\r\n{body}");
            let _ = stream.read_to_end(&mut Vec::new());
        }
    });
    Bucket::connect(&config)
        .unwrap()
        .with_retry_policy(RetryPolicy {
            attempt_timeout: Duration::from_secs(60),
            total_timeout: Duration::ZERO,
            ..RetryPolicy::default()
        })
}

#[test]
fn checks_explain_a_redirect_and_take_no_conflict_as_proof() {
    let bucket = connect_to_failing_server("301 Moved Permanently", "PermanentRedirect");
    let result = bucket.check_access();
    assert!(
        matches!(result, Err(BucketError::Unusable(cause)) if cause.contains("another region"))
    );
    let bucket = connect_to_failing_server("409 Conflict", "ConditionalRequestConflict");
    let result = bucket.check_conditional_put();
    assert!(matches!(result, Err(BucketError::Unavailable { .. })));
}

#[test]
fn configured_proxy_receives_only_a_tunnel_request() {
    let (mut store, _) = start_store(0.0);
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let store_address = store.config.endpoint.replace("http://", "");
    store.config.endpoint = format!("https://{store_address}");
    store.config.proxy_url = Secret(format!("http://{}", proxy.local_addr().unwrap()));
    let bucket = Bucket::connect(&store.config).unwrap();
    let bucket = bucket.with_retry_policy(RetryPolicy {
        attempt_timeout: Duration::from_secs(60),
        total_timeout: Duration::ZERO,
        ..RetryPolicy::default()
    });
    let upload = std::thread::spawn(move || bucket.put_object("image", "content".into()));
    let request_line = BufReader::new(proxy.accept().unwrap().0).lines().next();
    let expected = format!("CONNECT {store_address} HTTP/1.1");
    assert_eq!(request_line.unwrap().unwrap(), expected);
    assert!(upload.join().unwrap().is_err());
}

#[test]
fn objects_outside_the_prefix_can_only_be_downloaded() {
    let parent = Bucket::create_in_memory().unwrap().with_prefix("parent");
    parent.put_object("image", "content".into()).unwrap();
    let (branch, name) = (parent.with_prefix("branch"), "/parent/image");
    assert!(branch.put_object(name, Bytes::new()).is_err());
    assert!(branch.create_record(name, &Entries::default()).is_err());
    assert!(branch.delete_object(name).is_err());
    assert_eq!(branch.get_range(name, 0..3).unwrap(), "con");
    assert_eq!(branch.list_objects("").unwrap(), []);
}

#[test]
fn listing_repeats_only_the_page_that_failed() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let config = lakeshared_test_store::build_client_config(&address, Secret("secret".to_owned()));
    let build_page = |key: &str, token: &str| {
        let body = format!(
            "<ListBucketResult><IsTruncated>{}</IsTruncated>{token}<Contents><Key>{key}</Key><Size>1</Size>\
             <LastModified>2026-01-01T00:00:00.000Z</LastModified></Contents></ListBucketResult>",
            !token.is_empty()
        );
        ("200 OK", body)
    };
    let responses = [
        build_page(
            "pins/a",
            "<NextContinuationToken>second</NextContinuationToken>",
        ),
        (
            "503 Slow Down",
            "<Error><Code>SlowDown</Code></Error>".to_owned(),
        ),
        build_page("pins/b", ""),
    ];
    let server = std::thread::spawn(move || {
        responses.map(|(status, body)| {
            let (mut stream, _) = listener.accept().unwrap();
            let lines = BufReader::new(&stream).lines().map(Result::unwrap);
            let request = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let headers = format!("Connection: close\r\nContent-Length: {}", body.len());
            write!(stream, "HTTP/1.1 {status}\r\n{headers}\r\n\r\n{body}").unwrap();
            request[0].contains("continuation-token=second")
        })
    });
    let bucket = Bucket::connect(&config).unwrap();
    let bucket = bucket.with_retry_policy(RetryPolicy {
        attempt_timeout: Duration::from_secs(60),
        ..RetryPolicy::default()
    });
    let objects = bucket.list_objects("pins").unwrap();
    assert_eq!(
        Vec::from_iter(objects.iter().map(|object| &object.name)),
        ["pins/a", "pins/b"]
    );
    assert_eq!(server.join().unwrap(), [false, true, true]);
}
