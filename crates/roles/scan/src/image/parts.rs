//! Reads parts of images from the local disk or the object store, asynchronously.

use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use crossbeam_channel::Sender;
use foldhash::{HashMap, HashSet};
use lakeshared_bucket::{Bucket, BucketError, DownloadLimiter};
use lakeshared_lake::FileRef;
use lakeshared_parquet_image::{ImageError, ImagePart, ImageReader, SummarizedImage};
use lakeshared_scheduler::{ThreadClass, set_thread_class};
use lakeshared_types::catch_panic;
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio::sync::{Semaphore, oneshot};

use super::disk_cache::{DiskCache, ImageKey, PartKey};
use super::packed_column::PackedColumn;
use crate::store::{ColumnStore, Encoding, LoadError, PartRead, Tier};

/// A thread receives, decrypts and verifies about 1 GB a second.
const CORES_PER_NETWORK_THREAD: usize = 4;
/// Packing is outside the scheduler's control, so it gets only a part of the decoding threads.
const PACKING_THREAD_DIVISOR: usize = 2;
const MAX_CONVERSION_COUNT: usize = 8;
/// One request covers two parts if their gap is at most this, or an eighth of their size.
const MAX_SMALL_GAP_BYTES: u64 = 16 << 10;
/// Downloads that await the disk take this much, or a sixteenth of the table memory. Others are not cached.
const MIN_BACKLOG_BYTES: usize = 16 << 20;
/// The second attempt covers damage in transit.
const DOWNLOAD_ATTEMPT_COUNT: usize = 2;

pub struct ImageFile {
    pub file: FileRef,
    /// Without a summary, parts are ranges of the converted file, which needs a whole download.
    pub has_summary: bool,
}

impl ImageFile {
    pub fn report_damage(&self, cause: impl std::fmt::Display) -> LoadError {
        LoadError::Lost(format!("cannot read {}: {cause}", self.file.name))
    }
}

impl From<BucketError> for LoadError {
    fn from(error: BucketError) -> LoadError {
        match error {
            BucketError::NotFound { .. } => LoadError::Lost(error.to_string()),
            _ => LoadError::Unavailable(error.to_string()),
        }
    }
}

pub struct PartReader {
    /// It is dropped first, so that no task has the last reference to `state`.
    runtime: Runtime,
    state: Arc<ReaderState>,
    reads: Mutex<HashMap<PartKey, Weak<PartRead>>>,
}

struct ReaderState {
    store: Arc<ColumnStore>,
    bucket: Bucket,
    downloads: DownloadLimiter,
    conversion_permits: Semaphore,
    packing_permits: Semaphore,
    local: Arc<LocalParts>,
    write_queue: Sender<PartWrite>,
    max_backlog_bytes: usize,
}

struct PartWrite {
    key: PartKey,
    content: Bytes,
    /// The part to delete once `content` is on the disk.
    replaced_key: Option<PartKey>,
}

struct LocalParts {
    disk: DiskCache,
    /// The downloads that await their write to `disk`, and their total size.
    backlog: Mutex<(HashMap<PartKey, Bytes>, usize)>,
}

/// The producer's end of a [`PartRead`].
struct Request {
    key: PartKey,
    part: ImagePart,
    read: Weak<PartRead>,
}

impl Request {
    fn finish_read(&self, result: impl FnOnce() -> Result<Bytes, LoadError>) {
        if let Some(read) = self
            .read
            .upgrade()
            .filter(|read| read.get_result().is_none())
        {
            read.finish_read(result());
        }
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        self.finish_read(|| {
            Err(LoadError::Unavailable(
                "the read of an image was aborted".to_owned(),
            ))
        });
    }
}

impl PartReader {
    pub fn start(
        bucket: Bucket,
        store: Arc<ColumnStore>,
        directory: &Path,
        max_disk_bytes: u64,
    ) -> std::io::Result<PartReader> {
        let local = Arc::new(LocalParts {
            disk: DiskCache::open(directory, max_disk_bytes)?,
            backlog: Mutex::default(),
        });
        let (write_queue, writes) = crossbeam_channel::unbounded();
        let written_parts = local.clone();
        let builder = std::thread::Builder::new().name("scan-cache".to_owned());
        builder.spawn(move || written_parts.write_parts(writes.into_iter()))?;
        let core_count = std::thread::available_parallelism()?.get();
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .thread_name("scan-fetch")
            .worker_threads(core_count.div_ceil(CORES_PER_NETWORK_THREAD))
            .max_blocking_threads(2 * MAX_CONVERSION_COUNT)
            .enable_all()
            .build()?;
        let state = ReaderState {
            bucket,
            downloads: crate::create_download_limiter()?,
            conversion_permits: Semaphore::new(MAX_CONVERSION_COUNT),
            packing_permits: Semaphore::new(
                store
                    .get_decode_pool()
                    .current_num_threads()
                    .div_ceil(PACKING_THREAD_DIVISOR),
            ),
            local,
            write_queue,
            max_backlog_bytes: (MIN_BACKLOG_BYTES.max(store.get_limits().memory_bytes / 16))
                .min(max_disk_bytes as usize),
            store,
        };
        Ok(PartReader {
            runtime,
            state: Arc::new(state),
            reads: Mutex::default(),
        })
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.state.local.disk.get_byte_count()
    }

    /// See [`DiskCache::retain_images`].
    pub fn retain_images(&self, list_images: impl FnOnce() -> Option<HashSet<ImageKey>>) {
        self.state.local.disk.retain_images(list_images);
    }

    /// Returns one read for each of `parts`, without waiting. A part that anyone still holds is shared.
    pub fn request_parts(&self, image: &Arc<ImageFile>, parts: &[ImagePart]) -> Vec<Arc<PartRead>> {
        let mut downloads = Vec::new();
        let request_part = |&part: &ImagePart| {
            let key = PartKey::new(&image.file.name, &part);
            let (read, is_new) = self.register_read(key, || {
                let tier = self
                    .state
                    .local
                    .get_part_size(key)
                    .map_or(Tier::Bucket, |_| Tier::Disk);
                (self.state.store).create_read(tier, Encoding::Parquet, part.byte_count as usize)
            });
            if is_new {
                let request = Request {
                    key,
                    part,
                    read: Arc::downgrade(&read),
                };
                match read.tier {
                    Tier::Bucket => downloads.push(request),
                    Tier::Disk => self.start_local_read(image.clone(), request),
                }
            }
            read
        };
        let reads = parts.iter().map(request_part).collect();
        for (range, requests) in coalesce_requests(downloads, image.has_summary) {
            (self.runtime).spawn((self.state.clone()).serve_download(
                image.clone(),
                range,
                requests,
            ));
        }
        reads
    }

    /// Returns `None` if the caller should decode the column from its parts instead. A column is packed
    /// when a scan reads it from the disk while the memory is full, because more reads will follow.
    pub fn request_packed_column(
        &self,
        image: &Arc<ImageFile>,
        column: PackedColumn,
    ) -> Option<Arc<PartRead>> {
        let (state, key, part) = (&self.state, column.key, column.value_part);
        let byte_count = state.local.get_part_size(key).or_else(|| {
            let is_due = !state.store.has_free_memory()
                && state.local.backlog.lock().1 < state.max_backlog_bytes;
            is_due.then(|| {
                state
                    .local
                    .get_part_size(PartKey::new(&image.file.name, &part))
            })?
        })?;
        let (read, is_new) = self.register_read(key, || {
            state
                .store
                .create_read(Tier::Disk, Encoding::Packed, byte_count)
        });
        if is_new {
            let request = Request {
                key,
                part,
                read: Arc::downgrade(&read),
            };
            let (state, image, runtime) =
                (state.clone(), image.clone(), self.runtime.handle().clone());
            self.state.store.start_disk_read(move || {
                if request.read.strong_count() == 0 {
                    return;
                }
                match state
                    .local
                    .read_part(key, |content| column.matches_content(content))
                {
                    Some(content) => request.finish_read(|| Ok(content)),
                    None => drop(runtime.spawn(async move {
                        let result = state.pack_column(&image, column).await;
                        request.finish_read(|| result);
                    })),
                }
            });
        }
        Some(read)
    }

    /// Also returns whether the read has yet to be started.
    fn register_read(
        &self,
        key: PartKey,
        create_read: impl FnOnce() -> Arc<PartRead>,
    ) -> (Arc<PartRead>, bool) {
        let mut reads = self.reads.lock();
        if let Some(read) = reads.get(&key).and_then(Weak::upgrade)
            && !matches!(read.get_result(), Some(Err(_)))
        {
            return (read, false);
        }
        if reads.len() == reads.capacity() {
            reads.retain(|_, read| read.strong_count() > 0);
            let read_count = reads.len();
            reads.reserve(read_count);
        }
        let read = create_read();
        reads.insert(key, Arc::downgrade(&read));
        (read, true)
    }

    fn start_local_read(&self, image: Arc<ImageFile>, request: Request) {
        let (state, runtime) = (self.state.clone(), self.runtime.handle().clone());
        self.state.store.start_disk_read(move || {
            if request.read.strong_count() == 0 {
                return;
            }
            match state
                .local
                .read_part(request.key, |content| request.part.matches_content(content))
            {
                Some(content) => request.finish_read(|| Ok(content)),
                None => drop(runtime.spawn(state.serve_download(
                    image,
                    request.part.get_range(),
                    vec![request],
                ))),
            }
        });
    }

    /// Downloads and converts an image without a summary, and caches all of its parts.
    pub fn convert_image(&self, image: &ImageFile) -> Result<SummarizedImage, LoadError> {
        let converted = self.runtime.block_on(self.state.convert_image(image))?;
        let cache_parts = || {
            for part in converted.summary.list_parts()? {
                (self.state).cache_part(
                    PartKey::new(&image.file.name, &part),
                    converted.read_part(&part)?,
                    None,
                );
            }
            Ok::<_, ImageError>(())
        };
        cache_parts().map_err(|error| image.report_damage(error))?;
        Ok(converted)
    }
}

/// Returns the ranges to download, each with the requests for its parts.
fn coalesce_requests(
    mut requests: Vec<Request>,
    has_summary: bool,
) -> Vec<(Range<u64>, Vec<Request>)> {
    requests.sort_by_key(|request| request.part.offset);
    let mut downloads = Vec::<(Range<u64>, Vec<Request>)>::new();
    let mut needed_bytes = 0;
    for request in requests {
        let (range, byte_count) = (request.part.get_range(), u64::from(request.part.byte_count));
        needed_bytes += byte_count;
        let max_bytes = needed_bytes + MAX_SMALL_GAP_BYTES.max(needed_bytes / 8);
        match downloads.last_mut() {
            Some((span, requests)) if !has_summary || range.end - span.start <= max_bytes => {
                span.end = span.end.max(range.end);
                requests.push(request);
            }
            _ => {
                needed_bytes = byte_count;
                downloads.push((range, vec![request]));
            }
        }
    }
    downloads
}

impl ReaderState {
    async fn serve_download(
        self: Arc<Self>,
        image: Arc<ImageFile>,
        range: Range<u64>,
        requests: Vec<Request>,
    ) {
        let parts = Vec::from_iter(requests.iter().map(|request| request.part));
        let is_needed = || {
            requests
                .iter()
                .any(|request| request.read.strong_count() > 0)
        };
        match self.queue_download(&image, range, &parts, is_needed).await {
            Ok(contents) => requests
                .iter()
                .zip(contents)
                .for_each(|(request, content)| {
                    self.cache_part(request.key, content.clone(), None);
                    request.finish_read(|| Ok(content));
                }),
            Err(error) => {
                (requests.iter()).for_each(|request| request.finish_read(|| Err(error.clone())))
            }
        }
    }

    async fn pack_column(
        &self,
        image: &ImageFile,
        column: PackedColumn,
    ) -> Result<Bytes, LoadError> {
        let mut contents = Vec::new();
        for &part in &column.source_parts {
            contents.push(self.fetch_part(image, part).await?);
        }
        let _permit = self.packing_permits.acquire().await;
        let (key, replaced_key) = (
            column.key,
            PartKey::new(&image.file.name, &column.value_part),
        );
        let (sender, receiver) = oneshot::channel();
        let pack_parts = move || anyhow::Ok(catch_panic(|| column.pack_parts(&contents))??);
        (self.store.get_decode_pool()).spawn_fifo(move || drop(sender.send(pack_parts())));
        let result = receiver.await.expect("the task sends a result");
        let content = result.map_err(|error| image.report_damage(error))?;
        self.store.record_progress(Tier::Disk);
        self.cache_part(key, content.clone(), Some(replaced_key));
        Ok(content)
    }

    async fn fetch_part(&self, image: &ImageFile, part: ImagePart) -> Result<Bytes, LoadError> {
        let (key, local) = (PartKey::new(&image.file.name, &part), self.local.clone());
        let (sender, receiver) = oneshot::channel();
        self.store.start_disk_read(move || {
            drop(sender.send(local.read_part(key, |content| part.matches_content(content))));
        });
        if let Ok(Some(content)) = receiver.await {
            return Ok(content);
        }
        let content = self
            .queue_download(image, part.get_range(), &[part], || true)
            .await?
            .remove(0);
        self.cache_part(key, content.clone(), None);
        Ok(content)
    }

    async fn queue_download(
        &self,
        image: &ImageFile,
        range: Range<u64>,
        parts: &[ImagePart],
        is_needed: impl FnOnce() -> bool,
    ) -> Result<Vec<Bytes>, LoadError> {
        let byte_count = (range.end - range.start) as usize;
        let permit = self.downloads.acquire_permit(byte_count).await;
        if !is_needed() {
            return Err(LoadError::Unavailable("the read was cancelled".to_owned()));
        }
        (permit.run_download(self.download_parts(image, range, parts))).await
    }

    async fn download_parts(
        &self,
        image: &ImageFile,
        range: Range<u64>,
        parts: &[ImagePart],
    ) -> Result<Vec<Bytes>, LoadError> {
        let split_content = |content: &Bytes, content_offset: u64| -> Option<Vec<Bytes>> {
            let get_part = |part: &ImagePart| {
                let suffix = content.get((part.offset - content_offset) as usize..)?;
                let bytes = suffix.get(..part.byte_count as usize)?;
                part.matches_content(bytes)
                    .then(|| match image.has_summary {
                        true => content.slice_ref(bytes),
                        false => Bytes::copy_from_slice(bytes),
                    })
            };
            parts.iter().map(get_part).collect()
        };
        match image.has_summary {
            true => {
                self.download_range(image, range.clone(), |content| {
                    split_content(&content, range.start)
                })
                .await
            }
            false => split_content(&self.convert_image(image).await?.content, 0)
                .ok_or_else(|| image.report_damage("two conversions differ")),
        }
    }

    async fn convert_image(&self, image: &ImageFile) -> Result<SummarizedImage, LoadError> {
        let _permit = self.conversion_permits.acquire().await;
        let extent = image.file.get_whole_extent();
        let verify = |content: Bytes| extent.matches_content(&content).then_some(content);
        let content = self
            .download_range(image, extent.get_range(), verify)
            .await?;
        let conversion =
            tokio::task::spawn_blocking(|| ImageReader::open(content)?.summarize_image());
        let result = conversion
            .await
            .map_err(|error| image.report_damage(error))?;
        result.map_err(|error| image.report_damage(error))
    }

    async fn download_range<T>(
        &self,
        image: &ImageFile,
        range: Range<u64>,
        verify: impl Fn(Bytes) -> Option<T>,
    ) -> Result<T, LoadError> {
        for _ in 0..DOWNLOAD_ATTEMPT_COUNT {
            if let Some(value) = verify(
                self.bucket
                    .download_range(&image.file.name, range.clone())
                    .await?,
            ) {
                self.store.record_progress(Tier::Bucket);
                return Ok(value);
            }
        }
        Err(image.report_damage(format!(
            "it is corrupt: the checksum of bytes {range:?} does not match"
        )))
    }

    fn cache_part(&self, key: PartKey, content: Bytes, replaced_key: Option<PartKey>) {
        let (contents, byte_count) = &mut *self.local.backlog.lock();
        if *byte_count < self.max_backlog_bytes && contents.insert(key, content.clone()).is_none() {
            *byte_count += content.len();
            // The receiver ends only after this sender.
            let _ = self.write_queue.send(PartWrite {
                key,
                content,
                replaced_key,
            });
        }
    }
}

impl LocalParts {
    fn get_part_size(&self, key: PartKey) -> Option<usize> {
        let byte_count = self.backlog.lock().0.get(&key).map(Bytes::len);
        byte_count.or_else(|| self.disk.get_part_size(key))
    }

    fn read_part(&self, key: PartKey, is_valid: impl Fn(&[u8]) -> bool) -> Option<Bytes> {
        let content = self.backlog.lock().0.get(&key).cloned();
        content.or_else(|| self.disk.read_part(key, is_valid))
    }

    fn write_parts(&self, writes: impl Iterator<Item = PartWrite>) {
        set_thread_class(ThreadClass::Compute);
        let mut has_failed = false;
        for PartWrite {
            key,
            content,
            replaced_key,
        } in writes
        {
            let result = self.disk.write_part(key, &content);
            if let (Err(error), false) = (&result, has_failed) {
                tracing::warn!(%error, "cannot write to the image cache");
            }
            has_failed = result.is_err();
            if let Some(replaced_key) = replaced_key
                && self.disk.get_part_size(key).is_some()
            {
                self.disk.remove_part(replaced_key);
            }
            let (contents, byte_count) = &mut *self.backlog.lock();
            contents.remove(&key);
            *byte_count -= content.len();
        }
    }
}

#[cfg(test)]
mod tests;
