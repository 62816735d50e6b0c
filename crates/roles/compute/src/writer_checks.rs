//! The requests that show whether a writer node can use the rest of the cluster.

use std::collections::BTreeMap;
use std::io;
use std::mem::discriminant;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lakeshared_bucket::{Bucket, RetryPolicy};
use lakeshared_config::ClusterConfig;
use lakeshared_log_client::{LogRecord, check_election, spawn_without_signals};
use lakeshared_storage_client::ProgressMonitor;
use lakeshared_types::{Lsn, ShardId};
use parking_lot::Mutex;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// An earlier failure can mean that the first replies have not arrived yet.
const CONNECT_TIME: Duration = Duration::from_secs(1);
/// An older result is unknown.
const RESULT_LIFETIME: Duration = Duration::from_secs(2);
/// A shard is unusable once it has been behind the log for this long without applying any WAL.
const SHARD_STALL_TIMEOUT: Duration = Duration::from_secs(2);
const LOG_TIMEOUT: Duration = Duration::from_millis(500);
const STORE_TIMEOUT: Duration = Duration::from_secs(3);
/// The object store is checked again after this long.
const STORE_CHECK_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(crate) enum Check {
    /// Each shard has a follower that answers, and that has applied this LSN or advances.
    Storage(Lsn),
    /// A standby could register a term, win it, and read every shard.
    Readiness,
}

#[derive(Default)]
struct State {
    check: Option<Check>,
    /// Increases when the kind of check changes.
    generation: u64,
    result: Option<(bool, Instant)>,
}

/// Repeats one check on its own thread.
#[derive(Default)]
pub(crate) struct Checker(Mutex<State>);

impl Checker {
    pub(crate) fn start(config: &ClusterConfig) -> io::Result<Arc<Checker>> {
        let checker = Arc::<Checker>::default();
        let (thread_checker, config) = (checker.clone(), config.clone());
        spawn_without_signals("writer-checks", move || {
            loop {
                thread_checker.repeat_check(&config);
                std::thread::sleep(CHECK_INTERVAL);
            }
        })?;
        Ok(checker)
    }

    /// Selects `check`, and returns whether it has recently passed, if that is known.
    pub(crate) fn poll_check(&self, check: Option<Check>) -> Option<bool> {
        let mut state = self.0.lock();
        if check.as_ref().map(discriminant) != state.check.as_ref().map(discriminant) {
            state.generation += 1;
            state.result = None;
        }
        state.check = check;
        let (has_passed, time) = state.result?;
        (time.elapsed() < RESULT_LIFETIME).then_some(has_passed)
    }

    /// Returns when the kind of check changes.
    fn repeat_check(&self, config: &ClusterConfig) {
        let State {
            mut check,
            generation,
            ..
        } = *self.0.lock();
        let (mut observer, start_time) = (Observer::new(config), Instant::now());
        while let Some(current_check) = check {
            let has_passed = match current_check {
                Check::Storage(lsn) => observer.poll_shards(lsn).is_some(),
                Check::Readiness => observer.check_readiness().is_some(),
            };
            let mut state = self.0.lock();
            if state.generation != generation {
                return;
            }
            let is_known = has_passed || start_time.elapsed() >= CONNECT_TIME;
            (state.result, check) = (is_known.then(|| (has_passed, Instant::now())), state.check);
            drop(state);
            std::thread::sleep(CHECK_INTERVAL);
        }
    }
}

struct Observer<'a> {
    config: &'a ClusterConfig,
    monitor: ProgressMonitor,
    /// Each shard's applied LSN, and when that last advanced or was current.
    shards: BTreeMap<ShardId, (Lsn, Option<Instant>)>,
    /// The result and the time of the last check of the object store.
    log_record: Option<(LogRecord, Instant)>,
    first_commit_lsn: Option<Lsn>,
}

impl Observer<'_> {
    fn new(config: &ClusterConfig) -> Observer<'_> {
        Observer {
            config,
            monitor: ProgressMonitor::new(config),
            shards: BTreeMap::new(),
            log_record: None,
            first_commit_lsn: None,
        }
    }

    /// Returns the lowest applied LSN, unless a shard is unusable.
    fn poll_shards(&mut self, commit_lsn: Lsn) -> Option<Lsn> {
        self.monitor.poll_nodes();
        let mut usable_lsns = Vec::new();
        for progress in self.monitor.list_best_progress() {
            let lsn = progress.applied_lsn;
            let (previous_lsn, progress_time) =
                self.shards.entry(progress.shard).or_insert((lsn, None));
            if lsn > std::mem::replace(previous_lsn, lsn) || lsn >= commit_lsn {
                *progress_time = Some(Instant::now());
            }
            if progress_time.is_some_and(|time| time.elapsed() < SHARD_STALL_TIMEOUT) {
                usable_lsns.push(lsn);
            }
        }
        let is_complete = usable_lsns.len() == usize::from(self.config.shard_map.shard_count);
        usable_lsns.into_iter().min().filter(|_| is_complete)
    }

    fn check_readiness(&mut self) -> Option<()> {
        self.log_record
            .take_if(|(_, time)| time.elapsed() >= STORE_CHECK_INTERVAL);
        if self.log_record.is_none() {
            let bucket = Bucket::connect(&self.config.object_store).ok()?;
            let bucket = bucket.with_retry_policy(RetryPolicy {
                total_timeout: STORE_TIMEOUT,
                ..RetryPolicy::default()
            });
            bucket.check_conditional_put().ok()?;
            self.log_record = Some((LogRecord::read(&bucket).ok()?, Instant::now()));
        }
        let commit_lsn = check_election(self.config, &self.log_record.as_ref()?.0, LOG_TIMEOUT)?;
        // A new writer waits until storage has applied the whole log.
        let min_lsn = *self.first_commit_lsn.get_or_insert(commit_lsn);
        (self.poll_shards(commit_lsn)? >= min_lsn).then_some(())
    }
}
