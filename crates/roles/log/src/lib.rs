//! The log node: an acceptor with a disk, which also serves subscribers and its peers.

mod catch_up;
mod disk;
mod node;
mod peers;
mod record_index;
mod repair;
mod session;
mod stop_order;
mod subscription;
mod subscription_limit;
mod trimming;
mod unfair_mutex;

use std::fs::File;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use crossbeam_channel::Sender;
use lakeshared_bucket::Bucket;
use lakeshared_config::{ClusterConfig, NodeContext};
use lakeshared_consensus::{Acceptor, AcceptorStart, Incarnation, SharedLease};
use lakeshared_log_client::protocol::LOG_SERVICE;
use lakeshared_log_client::stop_order::{WriterDependency, delay_stop_signals};
use lakeshared_log_client::{LogRecord, read_boot_clock};
use lakeshared_types::Lsn;

#[cfg(feature = "fuzzing")]
pub use crate::disk::fuzzing;
use crate::disk::{DiskLog, sync_directory};
use crate::node::{Node, NodeError};
use crate::record_index::{MAX_SHARED_SUMMARY_COUNT, RecordIndex};
use crate::subscription_limit::SubscriptionLimit;

const START_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Runs the node until its disk fails or the process is terminated.
pub fn run_node(context: &NodeContext) -> anyhow::Result<()> {
    let opened_node = Arc::new(OnceLock::<Arc<Node>>::new());
    let signalled_node = opened_node.clone();
    delay_stop_signals(&context.config, move || match signalled_node.get() {
        Some(node) => stop_order::fetch_writer_dependency(node),
        None => WriterDependency::None,
    })?;
    // The address and the lock prove that the previous incarnation has stopped.
    let listener = lakeshared_net::bind_listener(&context.address)?;
    let _lock = lock_directory(&context.data_directory)
        .with_context(|| format!("cannot lock {}", context.data_directory.display()))?;
    let (error_sender, error_receiver) = crossbeam_channel::bounded(1);
    let node = Arc::new(open_node(context, error_sender)?);
    let node = opened_node.get_or_init(|| node);
    let status = node.get_status()?;
    tracing::info!(?status, "opened the log");

    node.start_thread("catch-up", |node| catch_up::run_catch_up(&node))?;
    node.start_thread("repair", |node| repair::run_repair(&node))?;
    node.start_thread("trimming", |node| trimming::run_trimming(&node))?;
    node.start_thread("listener", |node| {
        let credentials = node.config.get_credentials();
        lakeshared_net::serve_connections(listener, LOG_SERVICE, &credentials, move |connection| {
            session::serve_session(&node, connection)
        })
    })?;
    Err(error_receiver.recv()?.into())
}

/// Creates `directory` durably, and locks it until the result is dropped.
fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    std::fs::create_dir_all(directory)?;
    let directory = directory.canonicalize()?;
    directory.parent().map_or(Ok(()), sync_directory)?;
    let lock = File::open(directory)?;
    lock.try_lock()?;
    Ok(lock)
}

fn open_node(context: &NodeContext, fatal_errors: Sender<NodeError>) -> anyhow::Result<Node> {
    let start_time = read_boot_clock();
    let (config, directory) = (&context.config, &context.data_directory);
    let bucket = Bucket::connect(&config.object_store)?;
    let (record, covered_lsns) = loop {
        match read_shared_state(&bucket, config) {
            Ok(state) => break state,
            Err(error) => tracing::warn!("waiting for the object store: {error:#}"),
        }
        std::thread::sleep(START_RETRY_DELAY);
    };
    config.bind_log_id(record.log_id)?;
    let disk = DiskLog::open(directory, record.log_id, record.start_lsn, &config.log)
        .with_context(|| format!("cannot open the log in {}", directory.display()))?;
    let required_lsn = covered_lsns.iter().copied().max().unwrap_or_default();
    let start = AcceptorStart {
        registry: record.registry.clone(),
        incarnation: Incarnation(rand::random()),
        required_lsn,
        lease_duration: config.log.lease,
        start_time,
    };
    let view = disk.get_view().clone();
    let mut acceptor = Acceptor::<_, SharedLease>::new(disk, start);
    Ok(Node {
        name: context.name.clone(),
        directory: directory.clone(),
        config: config.clone(),
        bucket,
        view,
        lease: acceptor.get_lease_mut().clone(),
        acceptor: acceptor.into(),
        record_index: RecordIndex::new(config.shard_map, MAX_SHARED_SUMMARY_COUNT).into(),
        subscription_limit: SubscriptionLimit::default(),
        status_lock: ().into(),
        stop_state: Default::default(),
        heartbeat_relay: Default::default(),
        status_relay: Default::default(),
        gap_detected: Default::default(),
        members: record.list_members().into(),
        covered_lsn: covered_lsns.into_iter().min().unwrap_or_default().into(),
        needed_lsn: Default::default(),
        required_lsn: required_lsn.0.into(),
        fatal_errors,
    })
}

/// Returns the log's record, and each shard's covered LSN.
fn read_shared_state(
    bucket: &Bucket,
    config: &ClusterConfig,
) -> anyhow::Result<(LogRecord, Vec<Lsn>)> {
    let shards: Vec<_> = config.shard_map.list_initial_shards().collect();
    let manifests = lakeshared_lake::read_live_roots(bucket, &shards)?;
    let covered_lsns = manifests.iter().map(|manifest| manifest.covered_lsn);
    Ok((LogRecord::read(bucket)?, covered_lsns.collect()))
}
