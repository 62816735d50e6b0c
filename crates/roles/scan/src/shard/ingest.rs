//! The threads that follow the log. Each has one subscription for its share of the shards.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use lakeshared_log_client::ShardSubscription;
use lakeshared_types::Lsn;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::catalog::Catalog;
use super::decoded_batch::DecodedBatch;
use super::wal::subscribe_to_shards;
use super::{Shard, USE_LIFETIME};
use crate::table::{RecentOutcomes, Table};

/// The shards apply a batch of this size concurrently.
const MIN_PARALLEL_BATCH_BYTES: usize = 128 << 10;
/// Each round applies what the other shards have applied during the previous one.
const CATCH_UP_ROUND_COUNT: usize = 3;
/// Also bounds the time until a thread notices a new shard.
const RECEIVE_TIMEOUT: Duration = Duration::from_millis(100);
const RESTART_DELAY: Duration = Duration::from_secs(1);
/// Scans can take the lock after each step of this much WAL.
const BYTES_PER_STEP: u64 = 256 << 10;

/// Passes shards to the threads that apply the log to them.
pub struct IngestThreads {
    senders: Vec<Sender<Arc<Shard>>>,
    pool: ThreadPool,
    /// The highest LSN that any shard has applied from the log.
    newest_lsn: AtomicU64,
}

impl IngestThreads {
    pub fn start(subscription_count: usize, worker_count: usize) -> anyhow::Result<IngestThreads> {
        let start_thread = |index| {
            let (sender, new_shards) = mpsc::channel();
            let builder = std::thread::Builder::new().name(format!("scan-ingest-{index}"));
            builder
                .spawn(move || follow_log(&new_shards))
                .map(|_| sender)
        };
        let pool = ThreadPoolBuilder::new()
            .num_threads(worker_count)
            .thread_name(|index| format!("scan-apply-{index}"));
        Ok(IngestThreads {
            senders: (0..subscription_count)
                .map(start_thread)
                .collect::<Result<_, _>>()?,
            pool: pool.build()?,
            newest_lsn: AtomicU64::new(0),
        })
    }
}

/// Resets the shard to its manifest, and passes it to its ingest thread.
pub fn start_ingest(shard: Arc<Shard>) -> std::io::Result<()> {
    let builder = std::thread::Builder::new().name(format!("scan-start-{}", shard.id));
    builder.spawn(move || load_and_submit(&shard)).map(drop)
}

fn load_and_submit(shard: &Arc<Shard>) {
    while let Err(error) = load_manifest(shard).and_then(|()| catch_up(shard)) {
        report_error(shard, &error);
        if !shard.sleep_unless_stopped(RESTART_DELAY) {
            return;
        }
    }
    let senders = &shard.resources.ingest_threads.senders;
    senders[usize::from(shard.id.0) % senders.len()]
        .send(shard.clone())
        .expect("an ingest thread outlives its sender");
}

/// Uses a subscription of its own, because the other shards would wait for the shared one.
fn catch_up(shard: &Arc<Shard>) -> anyhow::Result<()> {
    let (resources, mut subscription) = (&shard.resources, None);
    let get_applied_lsn = || shard.state.lock().applied_lsn;
    for _ in 0..CATCH_UP_ROUND_COUNT {
        let target_lsn = Lsn(resources.ingest_threads.newest_lsn.load(Ordering::Relaxed));
        while get_applied_lsn() < target_lsn && !shard.is_stopped() {
            let subscribe =
                || subscribe_to_shards(&resources.config, [shard.id], get_applied_lsn());
            apply_next_batch(
                subscription.get_or_insert_with(subscribe),
                std::slice::from_ref(shard),
            )?;
        }
    }
    Ok(())
}

fn report_error(shard: &Shard, error: &anyhow::Error) {
    tracing::warn!(shard = %shard.id, "restarting from the manifest: {error:#}");
    shard.state.lock().ingest_error = Some(format!("{error:#}"));
}

fn load_manifest(shard: &Arc<Shard>) -> anyhow::Result<()> {
    let directory = shard.poll_manifest()?;
    let manifest = &directory.manifest;
    let mut catalog = Catalog::from_manifest(&shard.resources, manifest);
    {
        let mut state = shard.state.lock();
        // Waiting scans rely on `applied_lsn` never decreasing.
        anyhow::ensure!(
            manifest.covered_lsn >= state.applied_lsn,
            "the manifest covers {}, and the shard has already applied {}",
            manifest.covered_lsn,
            state.applied_lsn
        );
        std::mem::swap(&mut state.catalog, &mut catalog);
        state.applied_lsn = manifest.covered_lsn;
        state.outcomes = RecentOutcomes::default();
        state.ingest_error = None;
        state.directory = directory.clone();
        state.catalog.raise_floors_to_files(&directory);
    }
    let tables = catalog.list_tables();
    let rows = tables.flat_map(|(_, table)| Table::list_rows(table).cloned());
    let image_rows = rows.filter(|rows| rows.columns.has_source());
    let expiration_time = Instant::now() + USE_LIFETIME;
    (shard.retained_images.lock()).push((expiration_time, image_rows.collect()));
    drop(catalog);
    shard.applied_lsn.advance_lsn(manifest.covered_lsn);
    shard.state_changed.notify_all();
    tracing::info!(shard = %shard.id, lsn = %manifest.covered_lsn, "following the log");
    Ok(())
}

/// A new shard restarts the subscription from the lowest applied LSN. The other shards skip the
/// records that they have.
fn follow_log(new_shards: &Receiver<Arc<Shard>>) {
    let mut shards: Vec<Arc<Shard>> = Vec::new();
    loop {
        if shards.is_empty() {
            shards.extend(new_shards.recv());
        }
        let Some(start_lsn) = shards
            .iter()
            .map(|shard| shard.state.lock().applied_lsn)
            .min()
        else {
            return;
        };
        let ids = shards.iter().map(|shard| shard.id);
        let mut subscription = subscribe_to_shards(&shards[0].resources.config, ids, start_lsn);
        for shard in &shards {
            *shard.requester.lock() = subscription.get_requester();
        }
        if let Err(error) = apply_batches(&mut subscription, &mut shards, new_shards) {
            let next_lsn = subscription.get_next_lsn();
            for shard in shards.extract_if(.., |shard| shard.state.lock().applied_lsn <= next_lsn) {
                report_error(&shard, &error);
                start_ingest(shard).expect("the operating system can start a thread");
            }
            std::thread::sleep(RECEIVE_TIMEOUT);
        }
    }
}

/// Returns once `shards` is empty or has a new member, and fails if the log was trimmed.
fn apply_batches(
    subscription: &mut ShardSubscription,
    shards: &mut Vec<Arc<Shard>>,
    new_shards: &Receiver<Arc<Shard>>,
) -> anyhow::Result<()> {
    loop {
        shards.retain(|shard| !shard.is_stopped());
        let shard_count = shards.len();
        shards.extend(new_shards.try_iter());
        if shards.is_empty() || shards.len() > shard_count {
            return Ok(());
        }
        apply_next_batch(subscription, shards)?;
    }
}

fn apply_next_batch(
    subscription: &mut ShardSubscription,
    shards: &[Arc<Shard>],
) -> anyhow::Result<()> {
    let Some(batch) = subscription.receive_batch(RECEIVE_TIMEOUT)? else {
        return Ok(());
    };
    let (resources, ids) = (&shards[0].resources, shards.iter().map(|shard| shard.id));
    let batch = DecodedBatch::decode(batch, resources.config.shard_map, ids);
    let (threads, apply) = (&resources.ingest_threads, |shard: &Arc<Shard>| {
        apply_batch(shard, &batch)
    });
    match batch.get_payload_bytes() >= MIN_PARALLEL_BATCH_BYTES && shards.len() > 1 {
        true => threads.pool.install(|| shards.par_iter().for_each(apply)),
        false => shards.iter().for_each(apply),
    }
    threads
        .newest_lsn
        .fetch_max(batch.end_lsn.0, Ordering::Relaxed);
    Ok(())
}

fn apply_batch(shard: &Shard, batch: &DecodedBatch) {
    loop {
        let mut state = shard.state.lock();
        let start_lsn = state.applied_lsn;
        if start_lsn > batch.end_lsn {
            return;
        }
        state.outcomes.push_batch(&batch.outcomes);
        let lsn = batch.apply_records(shard.id, &mut state.catalog, start_lsn, BYTES_PER_STEP);
        (state.applied_lsn, state.oldest_snapshot_lsn) = (lsn, batch.oldest_snapshot_lsn.min(lsn));
        // A fair unlock would make the next step wait until a scan's thread has got a core.
        drop(state);
        shard.applied_lsn.advance_lsn(lsn);
        shard.resources.store.apply_backpressure();
        if lsn == batch.end_lsn {
            return;
        }
    }
}
