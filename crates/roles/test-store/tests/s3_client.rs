//! The server, as the `object_store` crate sees it.

use futures::TryStreamExt;
use futures::future::join_all;
use lakeshared_config::TestStoreSettings;
use lakeshared_test_store::TestStore;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, RetryConfig};

fn build_client(store: &TestStore, secret_access_key: &str) -> AmazonS3 {
    AmazonS3Builder::new()
        .with_endpoint(&store.config.endpoint)
        .with_allow_http(true)
        .with_region(&store.config.region)
        .with_bucket_name(&store.config.bucket)
        .with_access_key_id(&store.config.access_key_id)
        .with_secret_access_key(secret_access_key)
        .with_retry(RetryConfig {
            max_retries: 0,
            ..Default::default()
        })
        .build()
        .unwrap()
}

fn run_with_store(failure_rate: f64, test: impl AsyncFnOnce(&TestStore, &AmazonS3)) {
    let settings = TestStoreSettings {
        min_latency_ms: 0,
        max_latency_ms: 2,
        failure_rate,
        ..TestStoreSettings::default()
    };
    let store = TestStore::start(&settings).unwrap();
    let client = build_client(&store, &store.config.secret_access_key.0);
    tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(test(&store, &client));
}

#[test]
fn exactly_one_racing_conditional_put_succeeds() {
    run_with_store(0.0, async |_, client| {
        let path = Path::from("record");
        let mut mode = PutMode::Create;
        for round in 0..20 {
            let puts = (0..16).map(|writer| {
                client.put_opts(
                    &path,
                    format!("{round}-{writer}").into(),
                    mode.clone().into(),
                )
            });
            let results = join_all(puts).await.into_iter().enumerate();
            let mut winners: Vec<_> = results
                .filter_map(|(writer, result)| Some((writer, result.ok()?)))
                .collect();
            assert_eq!(winners.len(), 1);
            let (writer, result) = winners.remove(0);
            let stored = client.get(&path).await.unwrap().bytes().await.unwrap();
            assert_eq!(stored, format!("{round}-{writer}"));
            mode = PutMode::Update(result.into());
        }
    });
}

#[test]
fn objects_are_listed_read_by_range_and_deleted() {
    run_with_store(0.0, async |_, client| {
        let paths: Vec<Path> = (0..1100)
            .map(|index| format!("a/{index:04}").into())
            .collect();
        for chunk in paths.chunks(100) {
            join_all(
                chunk
                    .iter()
                    .map(|path| client.put(path, "0123456789".into())),
            )
            .await;
        }
        client.put(&"ab/c".into(), "".into()).await.unwrap();

        let listed = client
            .list(Some(&"a".into()))
            .map_ok(|object| object.location);
        assert_eq!(listed.try_collect::<Vec<_>>().await.unwrap(), paths);
        let root = client.list_with_delimiter(None).await.unwrap();
        assert_eq!(root.common_prefixes, [Path::from("a"), Path::from("ab")]);

        assert_eq!(client.get_range(&paths[0], 2..5).await.unwrap(), "234");
        assert_eq!(client.head(&paths[0]).await.unwrap().size, 10);
        client.delete(&paths[0]).await.unwrap();
        assert!(matches!(
            client.get(&paths[0]).await,
            Err(Error::NotFound { .. })
        ));
    });
}

#[test]
fn failed_uploads_are_sometimes_stored() {
    run_with_store(1.0, async |_, client| {
        let outcomes = join_all((0..200).map(async |index| {
            let path = Path::from(format!("{index}"));
            let is_acknowledged = client.put(&path, "value".into()).await.is_ok();
            (is_acknowledged, client.head(&path).await.is_ok())
        }))
        .await;
        for outcome in [(true, true), (false, true), (false, false)] {
            assert!(
                outcomes.contains(&outcome),
                "no upload had the outcome {outcome:?}"
            );
        }
        assert!(!outcomes.contains(&(true, false)));
    });
}

#[test]
fn wrong_credentials_are_refused() {
    run_with_store(0.0, async |store, _| {
        let result = build_client(store, "wrong")
            .put(&"key".into(), "value".into())
            .await;
        assert!(matches!(result, Err(Error::PermissionDenied { .. })));
    });
}
