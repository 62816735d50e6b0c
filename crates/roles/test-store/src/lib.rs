//! An S3 server with injected latency and faults.
//!
//! It implements single-part PUT (with atomic `If-Match` and `If-None-Match`), GET, HEAD, DELETE
//! and LIST. Each object is a plain file at `objects/BUCKET/KEY` below the data directory.

mod faults;
mod files;
mod gateway;
mod service;

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo};
use lakeshared_config::{NodeContext, ObjectStoreConfig, Secret, TestStoreSettings};
use s3s::auth::SimpleAuth;
use s3s::service::{S3Service, S3ServiceBuilder};
use tokio::runtime::Runtime;

use crate::faults::FaultInjector;
use crate::files::ObjectFiles;
use crate::service::StoreService;

const WORKER_THREAD_COUNT: usize = 8;
/// The allocator keeps memory for each thread, so their number bounds the size of the process.
const FILE_THREAD_COUNT: usize = 8;
/// A cold scan opens hundreds of connections at once, and a dropped one costs a second.
const LISTEN_BACKLOG: i32 = 4096;

/// Runs the node until the process is terminated.
pub fn run_node(node: &NodeContext) -> anyhow::Result<()> {
    let listener = lakeshared_net::bind_listener(&node.address)?;
    let config = &node.config;
    let _runtime = start_server(
        listener,
        &node.data_directory,
        &config.object_store,
        &config.test_store,
    )?;
    loop {
        std::thread::park();
    }
}

/// Returns the client settings for a test store that listens on `address`.
pub fn build_client_config(address: &str, secret_access_key: Secret) -> ObjectStoreConfig {
    ObjectStoreConfig {
        endpoint: format!("http://{address}"),
        region: "us-east-1".to_owned(),
        bucket: "lakeshared".to_owned(),
        prefix: String::new(),
        access_key_id: "lakeshared".to_owned(),
        secret_access_key,
        ..ObjectStoreConfig::default()
    }
}

/// An in-process server on a free loopback port. Dropping it stops it and deletes its objects.
pub struct TestStore {
    pub config: ObjectStoreConfig,
    _runtime: Runtime,
    directory: tempfile::TempDir,
}

impl TestStore {
    pub fn start(settings: &TestStoreSettings) -> anyhow::Result<TestStore> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let address = listener.local_addr()?.to_string();
        let config = build_client_config(&address, Secret("test-secret".to_owned()));
        let directory = tempfile::tempdir()?;
        let runtime = start_server(listener, directory.path(), &config, settings)?;
        Ok(TestStore {
            config,
            _runtime: runtime,
            directory,
        })
    }

    /// Returns the directory in which each object is a file named by its key.
    pub fn get_bucket_directory(&self) -> PathBuf {
        files::get_bucket_directory(self.directory.path(), &self.config.bucket)
    }
}

fn start_server(
    listener: TcpListener,
    data_directory: &Path,
    config: &ObjectStoreConfig,
    settings: &TestStoreSettings,
) -> anyhow::Result<Runtime> {
    let faults = Arc::new(FaultInjector::new(settings.clone(), data_directory));
    let mut builder = S3ServiceBuilder::new(StoreService::new(
        config.bucket.clone(),
        ObjectFiles::open(data_directory, &config.bucket)?,
        faults.clone(),
    ));
    builder.set_auth(SimpleAuth::from_single(
        config.access_key_id.clone(),
        config.secret_access_key.0.clone(),
    ));
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(WORKER_THREAD_COUNT)
        .max_blocking_threads(FILE_THREAD_COUNT)
        .enable_all()
        .build()?;
    socket2::SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
    listener.set_nonblocking(true)?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    runtime.spawn(accept_connections(listener, builder.build(), faults));
    Ok(runtime)
}

async fn accept_connections(
    listener: tokio::net::TcpListener,
    store: S3Service,
    faults: Arc<FaultInjector>,
) {
    loop {
        let accepted = listener.accept().await;
        let stream =
            match accepted.and_then(|(stream, _)| stream.set_nodelay(true).map(|()| stream)) {
                Ok(stream) => stream,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    continue;
                }
            };
        let (store, faults) = (store.clone(), faults.clone());
        let service = hyper::service::service_fn(move |request: http::Request<Incoming>| {
            gateway::serve_request(store.clone(), faults.clone(), request.map(Into::into))
        });
        tokio::spawn(async move {
            let server = hyper_util::server::conn::auto::Builder::new(TokioExecutor::new());
            if let Err(error) = server.serve_connection(TokioIo::new(stream), service).await {
                tracing::debug!(%error, "a connection failed");
            }
        });
    }
}
