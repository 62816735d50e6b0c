//! An in-memory object store whose requests fail, land late, crash their sender or pause it.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use lakeshared_bucket::{Bucket, RetryPolicy};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    Result,
};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::StdRng;

/// What happens to a write that fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Delivery {
    Lost,
    Immediate,
    Delayed,
}

const DELIVERIES: [Delivery; 3] = [Delivery::Lost, Delivery::Immediate, Delivery::Delayed];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    /// The client retries the request.
    Timeout(Delivery),
    /// The client gives up.
    Outage(Delivery),
    /// This request fails, and the client sends no other.
    Crash(Delivery),
    /// The rest of the system runs for a while before the request is sent.
    Pause,
}

/// A defect that is put between the code under test and the store, to show that the checks notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SeededBug {
    UnconditionalManifestWrites,
    InvisiblePins,
    /// A deletion of a backup's file also hits the copies that were uploaded after it was sent.
    ReusedBackupNames,
    /// Each creation of a branch gets the same directory.
    ReusedBranchDirectory,
}

enum Write {
    Put(Path, PutPayload, PutOptions),
    /// With the [`SharedStore::list_copies`] at the time of the request.
    Delete(Path, Vec<Path>),
}

pub(super) struct FaultPlan {
    pub(super) random: StdRng,
    pub(super) fault_probability: f64,
    /// A fault for the write with this index.
    pub(super) scripted_fault: Option<(usize, Fault)>,
    pub(super) write_count: usize,
    /// Each request and its fault.
    pub(super) trace: Vec<String>,
}

impl FaultPlan {
    fn choose_fault(&mut self, operation: &str, path: &Path) -> Option<Fault> {
        let delivery = DELIVERIES[self.random.random_range(0..DELIVERIES.len())];
        let faults = [
            Fault::Timeout(delivery),
            Fault::Timeout(delivery),
            Fault::Outage(delivery),
            Fault::Crash(delivery),
            Fault::Pause,
        ];
        let fault = faults[self.random.random_range(0..faults.len())];
        let mut fault = self
            .random
            .random_bool(self.fault_probability)
            .then_some(fault);
        if matches!(operation, "put" | "delete") {
            let scripted = self
                .scripted_fault
                .filter(|&(index, _)| index == self.write_count);
            fault = scripted.map(|(_, fault)| fault).or(fault);
            self.write_count += 1;
        }
        // Deletions run concurrently, so the backoff's jitter would make their order random.
        if let ("delete", Some(Fault::Timeout(delivery))) = (operation, fault) {
            fault = Some(Fault::Outage(delivery));
        }
        self.trace.push(format!("{operation} {path} {fault:?}"));
        fault
    }
}

pub(super) struct SharedStore {
    pub(super) objects: Arc<InMemory>,
    pub(super) plan: Mutex<FaultPlan>,
    /// Each write of a client sets it.
    pub(super) has_changed: AtomicBool,
    bug: Option<SeededBug>,
    delayed_writes: Mutex<Vec<Write>>,
    run_during_pause: Box<dyn Fn() + Send + Sync>,
}

impl SharedStore {
    pub(super) fn new(
        plan: FaultPlan,
        bug: Option<SeededBug>,
        run_during_pause: impl Fn() + Send + Sync + 'static,
    ) -> SharedStore {
        SharedStore {
            objects: Arc::default(),
            plan: Mutex::new(plan),
            bug,
            has_changed: true.into(),
            delayed_writes: Mutex::default(),
            run_during_pause: Box::new(run_during_pause),
        }
    }

    /// Returns a bucket for one process, and a flag that tells whether the process has crashed.
    pub(super) fn connect_client(self: &Arc<Self>) -> (Bucket, Arc<AtomicBool>) {
        let client = StoreClient {
            store: self.clone(),
            has_crashed: Arc::default(),
        };
        let has_crashed = client.has_crashed.clone();
        // Only injected faults end a request, never the real clock.
        let policy = RetryPolicy {
            attempt_timeout: Duration::from_secs(86_400),
            backoff: Duration::ZERO,
            total_timeout: Duration::from_secs(86_400),
            deadline: None,
        };
        (
            Bucket::new(Arc::new(client))
                .unwrap()
                .with_retry_policy(policy),
            has_crashed,
        )
    }

    /// Delivers one delayed write, chosen by `choice`. Returns false if there is none.
    pub(super) fn deliver_delayed_write(&self, choice: usize) -> bool {
        let mut writes = self.delayed_writes.lock();
        let Some(index) = choice.checked_rem(writes.len()) else {
            return false;
        };
        // Nobody waits for the result.
        let _ = self.apply_write(writes.remove(index));
        true
    }

    /// Under [`SeededBug::ReusedBackupNames`], returns the backups' copies of the same source file.
    fn list_copies(&self, path: &Path) -> Vec<Path> {
        let parts = path.as_ref().rsplit_once(".snapshot-");
        let Some((stem, _)) = parts.filter(|_| self.bug == Some(SeededBug::ReusedBackupNames))
        else {
            return Vec::new();
        };
        let objects = self.objects.list(None).collect::<Vec<_>>().now_or_never();
        let objects = objects.expect("the in-memory store never waits");
        let paths = objects.into_iter().flatten().map(|object| object.location);
        (paths.filter(|other| other.as_ref().starts_with(stem))).collect()
    }

    fn apply_write(&self, write: Write) -> Result<Option<PutResult>> {
        self.has_changed.store(true, Ordering::SeqCst);
        let operation = async {
            match write {
                Write::Put(path, payload, mut options) => {
                    if self.bug == Some(SeededBug::UnconditionalManifestWrites)
                        && path.filename() == Some("manifest")
                    {
                        options.mode = PutMode::Overwrite;
                    }
                    self.objects
                        .put_opts(&path, payload, options)
                        .await
                        .map(Some)
                }
                Write::Delete(path, earlier_copies) => {
                    for copy in self.list_copies(&path) {
                        if !earlier_copies.contains(&copy) {
                            self.objects.delete(&copy).await?;
                        }
                    }
                    self.objects.delete(&path).await.map(|()| None)
                }
            }
        };
        operation
            .now_or_never()
            .expect("the in-memory store never waits")
    }
}

#[derive(Clone)]
struct StoreClient {
    store: Arc<SharedStore>,
    has_crashed: Arc<AtomicBool>,
}

impl StoreClient {
    /// Returns the error that the request ends with, and what then happens to a write.
    fn inject_fault(&self, operation: &str, path: &Path) -> Option<(Error, Delivery)> {
        let permanent_error = Error::NotSupported {
            source: "injected outage".into(),
        };
        if self.has_crashed.load(Ordering::SeqCst) {
            return Some((permanent_error, Delivery::Lost));
        }
        let fault = self.store.plan.lock().choose_fault(operation, path)?;
        match fault {
            Fault::Timeout(delivery) => {
                let source = "injected timeout".into();
                Some((Error::Generic { store: "", source }, delivery))
            }
            Fault::Outage(delivery) => Some((permanent_error, delivery)),
            Fault::Crash(delivery) => {
                self.has_crashed.store(true, Ordering::SeqCst);
                Some((permanent_error, delivery))
            }
            Fault::Pause => {
                // This thread is inside a runtime, where other buckets cannot block.
                std::thread::scope(|scope| drop(scope.spawn(&self.store.run_during_pause)));
                None
            }
        }
    }

    fn send_write(&self, operation: &str, path: &Path, write: Write) -> Result<Option<PutResult>> {
        let Some((error, delivery)) = self.inject_fault(operation, path) else {
            return self.store.apply_write(write);
        };
        match delivery {
            Delivery::Lost => {}
            Delivery::Immediate => drop(self.store.apply_write(write)),
            Delivery::Delayed => self.store.delayed_writes.lock().push(write),
        }
        Err(error)
    }
}

impl fmt::Display for StoreClient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("simulated store")
    }
}

impl fmt::Debug for StoreClient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[async_trait]
impl ObjectStore for StoreClient {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        let result = self.send_write("put", path, Write::Put(path.clone(), payload, options));
        result.map(|result| result.expect("a PUT has a result"))
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        match self.inject_fault("get", path) {
            Some((error, _)) => Err(error),
            None => self.store.objects.get_opts(path, options).await,
        }
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let client = self.clone();
        let delete_object = move |path: Path| {
            let write = Write::Delete(path.clone(), client.store.list_copies(&path));
            let result = client.send_write("delete", &path, write);
            result.map(|_| path)
        };
        paths.map(move |path| path.and_then(&delete_object)).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let directory = prefix.cloned().unwrap_or_default();
        if let Some((error, _)) = self.inject_fault("list", &directory) {
            futures::stream::iter([Err(error)]).boxed()
        } else if self.store.bug == Some(SeededBug::InvisiblePins) && directory.as_ref() == "pins" {
            futures::stream::empty().boxed()
        } else {
            self.store.objects.list(prefix)
        }
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("a bucket does not upload in parts")
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unreachable!("a bucket does not list with a delimiter")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("a bucket does not copy")
    }
}
