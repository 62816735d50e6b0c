//! Blocking operations on immutable objects.

use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use lakeshared_config::{DirectoryCell, ObjectStoreConfig};
use object_store::aws::AmazonS3Builder;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig};
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;

use crate::credentials::build_with_credentials;
use crate::responses::{ClassifyingClient, validate_content};
use crate::retry::{Attempt, AttemptError};
use crate::uplink::Uplink;
use crate::{BucketError, DownloadLimiter, DownloadPermit, RetryPolicy};

const RUNTIME_THREAD_COUNT: usize = 2;

/// The number of concurrent requests of one batch operation.
const MAX_CONCURRENT_REQUESTS: usize = 16;

/// The large ranges in flight. At 100 ms for each request, this allows 1.3 GB a second. More would
/// only queue in the network, ahead of the small requests.
const MAX_DOWNLOAD_MIB: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ObjectInfo {
    pub name: String,
    pub byte_count: u64,
    pub modification_time: SystemTime,
}

/// A handle that any number of threads can share. Its methods block, so they must not be called
/// from asynchronous code. Object names are paths with `/` as the separator.
///
/// A name that starts with `/` is a whole key, outside the prefix. Such an object can only be downloaded.
#[derive(Clone)]
pub struct Bucket {
    pub(crate) store: Arc<dyn ObjectStore>,
    /// `store` without its prefix.
    root_store: Arc<dyn ObjectStore>,
    /// `root_store`, if its listings have pages.
    paginated_store: Option<Arc<dyn PaginatedListStore>>,
    pub(crate) prefix: Arc<str>,
    /// Set if the names are relative to the directory that the cluster's record names.
    pub(crate) directory: Option<DirectoryCell>,
    pub(crate) runtime: Arc<Runtime>,
    pub(crate) retry_policy: RetryPolicy,
    pub(crate) uplink: Arc<Uplink>,
    download_permits: Arc<Semaphore>,
    download_limiter: Option<Arc<DownloadLimiter>>,
}

impl Bucket {
    /// Creates an S3 client. It sends no request.
    pub fn connect(config: &ObjectStoreConfig) -> Result<Bucket, BucketError> {
        // The library's retries are off: conditional writes must see each failed attempt.
        let no_retries = RetryConfig {
            max_retries: 0,
            ..RetryConfig::default()
        };
        let proxy_url = Some(config.proxy_url.0.as_str()).filter(|url| !url.is_empty());
        let client = ClassifyingClient::new(proxy_url)
            .map_err(|error| BucketError::Setup(error.without_url().to_string()))?;
        let mut builder = AmazonS3Builder::new()
            .with_endpoint(&config.endpoint)
            .with_region(&config.region)
            .with_bucket_name(&config.bucket)
            .with_http_connector(client)
            .with_retry(no_retries);
        if !config.kms_key_id.is_empty() {
            // Without a bucket key, each request for a range also calls KMS, which has a quota.
            builder = (builder.with_sse_kms_encryption(&config.kms_key_id)).with_bucket_key(true);
        }
        let store = build_with_credentials(builder, config)?;
        let store = Arc::new(store);
        let mut bucket = Bucket::new(store.clone())?.with_prefix(&config.prefix);
        bucket.paginated_store = Some(store);
        Ok(bucket.with_directory(config.directory.clone()))
    }

    pub fn new(store: Arc<dyn ObjectStore>) -> Result<Bucket, BucketError> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(RUNTIME_THREAD_COUNT)
            .thread_name("bucket")
            .enable_all()
            .build()
            .map_err(|error| BucketError::Setup(error.to_string()))?;
        Ok(Bucket {
            root_store: store.clone(),
            store,
            paginated_store: None,
            prefix: "".into(),
            directory: None,
            runtime: Arc::new(runtime),
            retry_policy: RetryPolicy::default(),
            uplink: Arc::new(Uplink::new()),
            download_permits: Arc::new(Semaphore::new(MAX_DOWNLOAD_MIB)),
            download_limiter: None,
        })
    }

    /// Creates an empty bucket in this process's memory.
    pub fn create_in_memory() -> Result<Bucket, BucketError> {
        Bucket::new(Arc::new(InMemory::new()))
    }

    /// Returns a handle to the objects below `prefix`, which replaces this handle's prefix and directory.
    #[must_use]
    pub fn with_prefix(&self, prefix: &str) -> Bucket {
        Bucket {
            store: Arc::new(PrefixStore::new(self.root_store.clone(), prefix)),
            prefix: prefix.into(),
            directory: None,
            ..self.clone()
        }
    }

    /// Returns a handle to the same objects that uses `retry_policy`.
    #[must_use]
    pub fn with_retry_policy(&self, retry_policy: RetryPolicy) -> Bucket {
        Bucket {
            retry_policy,
            ..self.clone()
        }
    }

    /// Returns a handle to the same objects whose blocking reads of ranges wait for `limiter`.
    #[must_use]
    pub fn with_download_limiter(&self, limiter: Arc<DownloadLimiter>) -> Bucket {
        Bucket {
            download_limiter: Some(limiter),
            ..self.clone()
        }
    }

    pub fn get_object(&self, name: &str) -> Result<Bytes, BucketError> {
        self.runtime
            .block_on(self.download_bytes(name, GetOptions::default()))
    }

    /// Returns fewer bytes than `range` has if the object ends inside it.
    pub fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, BucketError> {
        Ok(self.get_ranges([(name, range)].into_iter(), 1)?.remove(0))
    }

    /// Like [`Self::get_range`] for each of `ranges`, with `concurrency` requests at a time. It starts no thread.
    pub fn get_ranges<'a>(
        &self,
        ranges: impl Iterator<Item = (&'a str, Range<u64>)>,
        concurrency: usize,
    ) -> Result<Vec<Bytes>, BucketError> {
        // A call waits for one permit at a time, so a large one delays no other by all of its ranges.
        let downloads = futures::stream::iter(ranges)
            .then(|(name, range)| async move { (self.acquire_permit(&range).await, name, range) })
            .map(|(permit, name, range)| self.download_with_permit(name, range, permit))
            .buffered(concurrency.max(1));
        self.runtime.block_on(downloads.try_collect())
    }

    /// Like [`Self::get_range`], on the caller's runtime. The caller limits the concurrent requests.
    pub async fn download_range(
        &self,
        name: &str,
        range: Range<u64>,
    ) -> Result<Bytes, BucketError> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        self.download_bytes(name, GetOptions::default().with_range(Some(range)))
            .await
    }

    async fn acquire_permit(&self, range: &Range<u64>) -> Option<DownloadPermit<'_>> {
        let (limiter, byte_count) = (self.download_limiter.as_ref()?, range.end - range.start);
        Some(limiter.acquire_permit(byte_count as usize).await)
    }

    async fn download_with_permit(
        &self,
        name: &str,
        range: Range<u64>,
        permit: Option<DownloadPermit<'_>>,
    ) -> Result<Bytes, BucketError> {
        if let Some(permit) = permit {
            return permit.run_download(self.download_range(name, range)).await;
        }
        // Ranges below 1 MiB, which page reads wait for, take no permit.
        let _permit = match ((range.end - range.start) >> 20).min(MAX_DOWNLOAD_MIB as u64) {
            0 => None,
            mebibytes => Some(self.download_permits.acquire_many(mebibytes as u32).await),
        };
        self.download_range(name, range).await
    }

    /// Stores an immutable object. An abandoned attempt can land at any later time, so every call
    /// with the same `name` must pass the same `content`.
    pub fn put_object(&self, name: &str, content: Bytes) -> Result<(), BucketError> {
        self.runtime.block_on(self.upload_object(name, &content))
    }

    /// Like [`Self::put_object`] for each of `objects`, with `concurrency` requests at a time. After an
    /// error, any subset of them may be stored.
    pub fn put_objects(
        &self,
        objects: &[(String, Bytes)],
        concurrency: usize,
    ) -> Result<(), BucketError> {
        let uploads = futures::stream::iter(objects)
            .map(|(name, content)| self.upload_object(name, content))
            .buffer_unordered(concurrency.max(1));
        self.runtime.block_on(uploads.try_collect())
    }

    async fn upload_object(&self, name: &str, content: &Bytes) -> Result<(), BucketError> {
        let path = &Path::from(check_relative_name(name)?);
        let upload_once = |attempt| async move {
            let store = self.select_store(name, attempt).await?;
            let request = store.put(path, content.clone().into());
            let byte_count = content.len() as u64;
            self.uplink.run_upload(attempt, byte_count, request).await
        };
        let upload = self.retry_policy.retry_operation(name, upload_once);
        upload.await.map(drop)
    }

    /// Returns the objects at any depth below `directory`, sorted by name.
    pub fn list_objects(&self, directory: &str) -> Result<Vec<ObjectInfo>, BucketError> {
        self.list_matching_objects(directory, |_| true)
    }

    /// Like [`Self::list_objects`], but only the objects whose names match take memory.
    pub fn list_matching_objects(
        &self,
        directory: &str,
        is_match: impl Fn(&str) -> bool,
    ) -> Result<Vec<ObjectInfo>, BucketError> {
        check_relative_name(directory)?;
        let (mut objects, mut page_token) = (Vec::new(), None);
        loop {
            // Each page is repeated by itself, because a listing can take many minutes.
            let list_once = |attempt| self.list_page(directory, page_token.clone(), attempt);
            let listing = self.retry_policy.retry_operation(directory, list_once);
            let (page, next_token) = self.runtime.block_on(listing)?;
            objects.extend(page.into_iter().filter(|object| is_match(&object.name)));
            page_token = next_token;
            if page_token.is_none() {
                objects.sort_by(|left, right| left.name.cmp(&right.name));
                return Ok(objects);
            }
        }
    }

    /// Also returns the token of the next page, if there is one.
    async fn list_page(
        &self,
        directory: &str,
        page_token: Option<String>,
        attempt: Attempt,
    ) -> Result<(Vec<ObjectInfo>, Option<String>), AttemptError> {
        let root = [&*self.prefix, self.select_directory("", attempt).await?].join("/");
        let (path, root) = (Path::from(format!("{root}/{directory}")), Path::from(root));
        let (objects, next_token) = match &self.paginated_store {
            Some(store) => {
                let prefix = (!path.as_ref().is_empty()).then(|| format!("{path}/"));
                let options = PaginatedListOptions {
                    page_token,
                    ..PaginatedListOptions::default()
                };
                let request = store.list_paginated(prefix.as_deref(), options);
                let page = attempt.run_request(request).await?;
                let next_token = page.page_token.filter(|token| !token.is_empty());
                (page.result.objects, next_token)
            }
            None => {
                let request = self.root_store.list(Some(&path)).try_collect();
                (attempt.run_request(request).await?, None)
            }
        };
        let convert_object = |object: ObjectMeta| {
            Some(ObjectInfo {
                name: Path::from_iter(object.location.prefix_match(&root)?).into(),
                byte_count: object.size,
                modification_time: object.last_modified.into(),
            })
        };
        let objects = objects.into_iter().filter_map(convert_object);
        Ok((objects.collect(), next_token))
    }

    /// Succeeds also if the object does not exist.
    pub fn delete_object(&self, name: &str) -> Result<(), BucketError> {
        self.delete_objects(&[name])
    }

    /// Deletes the objects concurrently. After an error, any subset of them may be deleted.
    pub fn delete_objects(&self, names: &[impl AsRef<str>]) -> Result<(), BucketError> {
        let deletions = futures::stream::iter(names)
            .map(|name| self.delete_with_retries(name.as_ref()))
            .buffer_unordered(MAX_CONCURRENT_REQUESTS);
        self.runtime.block_on(deletions.try_collect())
    }

    async fn delete_with_retries(&self, name: &str) -> Result<(), BucketError> {
        let path = &Path::from(check_relative_name(name)?);
        let delete_once = |attempt: Attempt| async move {
            let store = self.select_store(name, attempt).await?;
            attempt.run_request(store.delete(path)).await
        };
        match self.retry_policy.retry_operation(name, delete_once).await {
            Err(BucketError::NotFound { .. }) => Ok(()),
            result => result,
        }
    }

    async fn download_bytes(&self, name: &str, options: GetOptions) -> Result<Bytes, BucketError> {
        let download = self.retry_policy.retry_operation(name, |attempt| {
            self.download_once(name, options.clone(), attempt)
        });
        Ok(download.await?.0)
    }

    /// Returns the content and the ETag.
    pub(crate) async fn download_once(
        &self,
        name: &str,
        options: GetOptions,
        attempt: Attempt,
    ) -> Result<(Bytes, Option<String>), AttemptError> {
        let store = match name.starts_with('/') {
            true => self.root_store.clone(),
            false => self.select_store(name, attempt).await?,
        };
        download_object(&*store, name, options, attempt).await
    }
}

pub(crate) async fn download_object(
    store: &dyn ObjectStore,
    name: &str,
    options: GetOptions,
    attempt: Attempt,
) -> Result<(Bytes, Option<String>), AttemptError> {
    let path = Path::from(name);
    let is_whole_object = options.range.is_none();
    let request = store.get_opts(&path, options);
    let response = attempt.run_request(request).await?;
    let etag = response.meta.e_tag.clone();
    let mut content = Vec::new();
    // The size is only a hint, so an absurd one must not abort the process.
    let _ = content.try_reserve_exact((response.range.end - response.range.start) as usize);
    // The timeout applies to each piece. When many downloads share a link, a timeout on the whole
    // body would discard all of them shortly before their end.
    let mut pieces = response.into_stream();
    while let Some(piece) = attempt.run_request(pieces.try_next()).await? {
        content.extend_from_slice(&piece);
    }
    if is_whole_object {
        validate_content(&content).map_err(AttemptError::Store)?;
    }
    Ok((content.into(), etag))
}

pub(crate) fn check_relative_name(name: &str) -> Result<&str, BucketError> {
    match name.starts_with('/') {
        true => Err(BucketError::Unusable(format!(
            "object {name} is outside the cluster's prefix, so it can only be downloaded"
        ))),
        false => Ok(name),
    }
}
