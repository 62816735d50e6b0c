//! Opens the stripes that scans wait for, on threads that exist only while there are any.
//!
//! Each scan's stripes are one job. Jobs take turns by batch, so a large one delays no other, and a
//! stripe that several need is read once. A job outlives its scan, whose next attempt then finds the
//! stripes open.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use lakeshared_lake::LakeError;
use lakeshared_plan::ScanError;
use lakeshared_types::abort_on_panic;
use parking_lot::MutexGuard;

use super::catalog::TableKey;
use super::stripe_reader::{PinnedFiles, measure_log, read_stripes};
use super::{Shard, create_awaiting_image_error};
use crate::store::LoadError;
use crate::table::{LoadedStripe, ReplayError, StripeLoad};

const MAX_THREAD_COUNT: usize = 4;
const MAX_BATCH_STRIPE_COUNT: usize = 64;
/// A batch ends once its changes reach this part of the table memory, within these bounds.
const BATCH_MEMORY_DIVISOR: usize = 128;
const MIN_BATCH_LOG_BYTES: usize = 1 << 20;
const MAX_BATCH_LOG_BYTES: usize = 32 << 20;
/// The number of full batches that a node reads at once.
const MAX_FULL_BATCH_COUNT: usize = 16;
/// A node reports a failed load for this long, unless a later one succeeds.
const ERROR_LIFETIME: Duration = Duration::from_secs(15);
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// A table and a stripe index.
pub type StripeKey = (TableKey, u32);
type Job = VecDeque<StripeKey>;

/// Bounds the changes that the loads of a node hold in memory.
pub struct LoadSlots(Sender<()>, Receiver<()>);

impl Default for LoadSlots {
    fn default() -> LoadSlots {
        let (sender, receiver) = crossbeam_channel::bounded(MAX_FULL_BATCH_COUNT);
        LoadSlots(sender, receiver)
    }
}

impl LoadSlots {
    fn acquire_slot(&self) -> impl Drop {
        self.0.send(()).expect("the channel is open");
        scopeguard::guard((), |()| self.1.recv().expect("the channel is open"))
    }
}

pub struct LoadQueue {
    jobs: VecDeque<Job>,
    thread_count: usize,
    progress_time: Instant,
    last_error: Option<(Instant, String)>,
    /// The last error, even if a newer manifest could explain it. That explains it only once.
    last_failure: Option<String>,
}

impl Default for LoadQueue {
    fn default() -> LoadQueue {
        LoadQueue {
            jobs: VecDeque::new(),
            thread_count: 0,
            progress_time: Instant::now(),
            last_error: None,
            last_failure: None,
        }
    }
}

impl LoadQueue {
    /// Returns why stripes do not open, if a load has failed or stalled.
    pub fn find_problem(&self) -> Option<String> {
        let stall_time = self.progress_time.elapsed();
        match &self.last_error {
            Some((time, message)) if time.elapsed() < ERROR_LIFETIME => Some(message.clone()),
            _ => (self.thread_count > 0 && stall_time > STALL_TIMEOUT)
                .then(|| format!("no load has made progress for {stall_time:.0?}")),
        }
    }
}

struct Batch {
    files: PinnedFiles,
    keys: Vec<TableKey>,
    loads: Vec<StripeLoad>,
    is_full: bool,
}

impl Shard {
    /// The caller must not hold the lock of `state`.
    pub(super) fn start_loads(self: &Arc<Shard>, stripes: Vec<StripeKey>) {
        if stripes.is_empty() {
            return;
        }
        let mut queue = self.loads.lock();
        queue.jobs.push_back(stripes.into());
        if queue.thread_count == MAX_THREAD_COUNT {
            return;
        } else if queue.thread_count == 0 {
            queue.progress_time = Instant::now();
        }
        queue.thread_count += 1;
        drop(queue);
        let (shard, name) = (self.clone(), format!("scan-load-{}", self.id));
        let builder = std::thread::Builder::new().name(name);
        if let Err(error) = builder.spawn(move || shard.run_jobs()) {
            tracing::warn!(shard = %self.id, %error, "cannot start a thread that opens stripes");
            self.run_jobs();
        }
    }

    pub fn record_load_error(&self, message: String) {
        tracing::warn!(shard = %self.id, "cannot load a stripe: {message}");
        self.loads.lock().last_error = Some((Instant::now(), message));
    }

    fn run_jobs(&self) {
        let _policy = abort_on_panic();
        let mut queue = self.loads.lock();
        while let Some(mut job) = queue.jobs.pop_front() {
            MutexGuard::unlocked(&mut queue, || self.run_batch(&mut job));
            queue.progress_time = Instant::now();
            if !job.is_empty() && !self.is_stopped() {
                queue.jobs.push_back(job);
            }
        }
        queue.thread_count -= 1;
    }

    fn start_batch(&self, job: &mut Job) -> Batch {
        let max_log_bytes = (self.resources.store.get_limits().memory_bytes / BATCH_MEMORY_DIVISOR)
            .clamp(MIN_BATCH_LOG_BYTES, MAX_BATCH_LOG_BYTES);
        let mut state = self.state.lock();
        let (mut keys, mut loads, mut log_bytes) = (Vec::new(), Vec::new(), 0);
        let mut files = state.pin_files();
        let remaining_count = job.len().saturating_sub(MAX_BATCH_STRIPE_COUNT);
        while job.len() > remaining_count
            && log_bytes < max_log_bytes
            && let Some((key, index)) = job.pop_front()
        {
            let Some(table) = state.catalog.get_table(key) else {
                continue;
            };
            let archive = table.get_archive();
            if loads.is_empty()
                && let Some(archive) = &archive
            {
                (files.directory, files.is_archive) = (archive.clone(), true);
            }
            if archive.map_or(files.is_archive, |archive| {
                !Arc::ptr_eq(&archive, &files.directory)
            }) {
                job.push_front((key, index));
                break;
            }
            if let Some(load) = table.start_load(index, &files.directory)
                && !table.finish_load_without_io(&load, &files.directory, &self.resources.images)
            {
                log_bytes += measure_log(&files.directory, &load);
                keys.push(key);
                loads.push(load);
            }
        }
        MutexGuard::unlock_fair(state);
        self.state_changed.notify_all();
        Batch {
            files,
            keys,
            loads,
            is_full: log_bytes >= max_log_bytes,
        }
    }

    fn run_batch(&self, job: &mut Job) {
        let batch = self.start_batch(job);
        if batch.loads.is_empty() {
            return;
        }
        let slot = (batch.is_full).then(|| self.resources.load_slots.acquire_slot());
        let results = read_stripes(self, &batch.files, &batch.loads);
        drop(slot);
        let mut failures = Vec::new();
        match results {
            Err(error) => failures.push((0..batch.loads.len(), error)),
            Ok(results) => {
                for (position, result) in results.into_iter().enumerate() {
                    match result {
                        Ok(loaded) => job.extend(self.finish_load(batch.keys[position], loaded)),
                        Err(error) => failures.push((position..position + 1, error)),
                    }
                }
            }
        }
        if failures.is_empty() {
            self.loads.lock().last_error = None;
        } else if !failures
            .iter()
            .any(|(_, error)| is_store_unavailable(error))
        {
            // Garbage collection can have deleted a file or WAL that a newer manifest does not need.
            self.refresh_files();
        }
        for (positions, error) in failures {
            // The archive can have expired, while a snapshot keeps its LSN with other files.
            let has_stale_archive = batch.files.is_archive && !is_store_unavailable(&error);
            let is_outdated = has_stale_archive
                || !batch.files.is_archive
                    && !Arc::ptr_eq(&self.state.lock().directory, &batch.files.directory);
            let error = self.convert_load_error(&error, is_outdated);
            let mut state = self.state.lock();
            for position in positions {
                let key = batch.keys[position];
                if let Some(table) = state.catalog.get_table(key) {
                    table.fail_load(&batch.loads[position], error.as_ref());
                }
                if let Some(lsn) = key.view_lsn.filter(|_| has_stale_archive) {
                    state.catalog.views.remove(&(key.relation, lsn));
                    state.archive_reads.remove_result(lsn);
                }
            }
        }
        self.state_changed.notify_all();
        self.resources.store.apply_backpressure();
    }

    /// Returns the stripe if it needs another load.
    fn finish_load(&self, key: TableKey, loaded: LoadedStripe) -> Option<StripeKey> {
        let (mut guard, index) = (self.state.lock(), loaded.load.stripe.index);
        let state = &mut *guard;
        let table = state.catalog.get_table(key)?;
        let is_awaited = table.finish_load(loaded, &state.outcomes, state.applied_lsn);
        state.catalog.record_pending_writes(key.relation);
        MutexGuard::unlock_fair(guard);
        is_awaited.then_some((key, index))
    }

    /// Returns `None` if the scans should start again, with the newer manifest.
    fn convert_load_error(&self, error: &anyhow::Error, is_outdated: bool) -> Option<ScanError> {
        if let Some(ReplayError::PageReplaced) = error.downcast_ref() {
            return Some(create_awaiting_image_error());
        }
        let message = format!("{error:#}");
        let previous_message = self.loads.lock().last_failure.replace(message.clone());
        if is_outdated && previous_message.as_ref() != Some(&message) {
            return None;
        }
        self.record_load_error(message.clone());
        Some(ScanError::Unavailable(format!(
            "cannot load a stripe: {message}"
        )))
    }
}

fn is_store_unavailable(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(LoadError::Unavailable(_)))
        || (error.downcast_ref()).is_some_and(LakeError::is_store_unavailable)
}
