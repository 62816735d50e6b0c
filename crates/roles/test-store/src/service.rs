//! The S3 operations.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use http::StatusCode;
use s3s::dto::{
    CommonPrefix, DeleteObjectInput, DeleteObjectOutput, DeleteObjectsInput, DeleteObjectsOutput,
    DeletedObject, ETag, ETagCondition, GetObjectInput, GetObjectOutput, HeadObjectInput,
    HeadObjectOutput, ListObjectsV2Input, ListObjectsV2Output, Object, PutObjectInput,
    PutObjectOutput, StreamingBlob, Timestamp,
};
use s3s::{S3, S3Error, S3Request, S3Response, S3Result, s3_error};

use crate::faults::{ConditionHeader, FaultInjector, Operation, RequestFault, UploadFault};
use crate::files::{ObjectFiles, OpenObject, PutCondition, PutOutcome};

/// S3's limit for a single-part upload.
const MAX_OBJECT_BYTES: i64 = 5 << 30;
const MAX_LISTED_KEYS: i32 = 1000;

pub struct StoreService {
    bucket: String,
    files: Arc<ObjectFiles>,
    faults: Arc<FaultInjector>,
}

impl StoreService {
    pub fn new(bucket: String, files: ObjectFiles, faults: Arc<FaultInjector>) -> StoreService {
        StoreService {
            bucket,
            files: Arc::new(files),
            faults,
        }
    }

    async fn begin_request(&self, bucket: &str) -> S3Result<()> {
        self.faults.inject_latency().await;
        if bucket != self.bucket {
            return Err(s3_error!(NoSuchBucket));
        }
        Ok(())
    }

    /// Returns an injected error, or a fault that the caller must inject.
    fn draw_fault(&self, operation: Operation) -> S3Result<Option<RequestFault>> {
        let mut internal_error = s3_error!(InternalError, "injected failure");
        match self.faults.draw_request_fault(operation) {
            Some(RequestFault::InternalError) => Err(internal_error),
            Some(RequestFault::SlowDown) => Err(s3_error!(SlowDown)),
            Some(RequestFault::MisleadingStatus) => {
                internal_error.set_status_code(match operation {
                    Operation::Get | Operation::Put => StatusCode::NOT_FOUND,
                    Operation::List | Operation::Delete => StatusCode::OK,
                });
                Err(internal_error)
            }
            Some(RequestFault::AccessDenied) if operation != Operation::Delete => {
                Err(s3_error!(AccessDenied))
            }
            fault => Ok(fault),
        }
    }

    fn run_delayed(&self, operation: impl Future<Output: Send> + Send + 'static) {
        let delay = tokio::time::sleep(self.faults.draw_long_delay());
        tokio::spawn(async move {
            delay.await;
            operation.await;
        });
    }

    /// The outer error is that of the whole request, and the inner one that of `key`.
    async fn delete_key(&self, key: String) -> S3Result<S3Result<()>> {
        let deletion = self.run_blocking(move |files| files.delete(&key));
        Ok(match self.draw_fault(Operation::Delete)? {
            None => Ok(deletion.await?),
            Some(RequestFault::AccessDenied) => Err(s3_error!(AccessDenied)),
            Some(_) => {
                self.run_delayed(deletion);
                Err(s3_error!(InternalError))
            }
        })
    }

    /// Returns a future that runs `operation` on a blocking thread once it is polled.
    fn run_blocking<
        T: Send + 'static,
        F: FnOnce(&ObjectFiles) -> io::Result<T> + Send + 'static,
    >(
        &self,
        operation: F,
    ) -> impl Future<Output = S3Result<T>> + use<T, F> {
        let files = self.files.clone();
        async move {
            let result = tokio::task::spawn_blocking(move || operation(&files)).await;
            result
                .map_err(S3Error::internal_error)?
                .map_err(|error| match error.kind() {
                    io::ErrorKind::InvalidInput => s3_error!(InvalidArgument, "{error}"),
                    _ => s3_error!(InternalError, "{error}"),
                })
        }
    }

    async fn open_object(&self, bucket: &str, key: String) -> S3Result<OpenObject> {
        self.begin_request(bucket).await?;
        let object = self
            .run_blocking(move |files| files.open_object(&key))
            .await?;
        object.ok_or_else(|| s3_error!(NoSuchKey))
    }
}

/// Logs the requests that S3 charges for. `LAKESHARED_LOG=requests=debug` turns it on.
fn log_request(method: &str, key: &str, uploaded_bytes: usize) {
    tracing::debug!(target: "requests", method, key, uploaded_bytes);
}

fn check_read_conditions(
    etag: &str,
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
) -> S3Result<()> {
    let is_match = |condition: ETagCondition| {
        condition
            .as_etag()
            .is_none_or(|expected| expected.value() == etag)
    };
    if !if_match.is_none_or(is_match) {
        return Err(s3_error!(PreconditionFailed));
    }
    if if_none_match.is_some_and(is_match) {
        return Err(s3_error!(NotModified));
    }
    Ok(())
}

fn parse_put_condition(input: &PutObjectInput) -> S3Result<PutCondition> {
    match (&input.if_match, &input.if_none_match) {
        (None, None) => Ok(PutCondition::Always),
        (None, Some(ETagCondition::Any)) => Ok(PutCondition::IfAbsent),
        (Some(ETagCondition::Any), None) => Ok(PutCondition::IfPresent),
        (Some(ETagCondition::ETag(etag)), None) => {
            Ok(PutCondition::IfEtagMatches(etag.value().to_owned()))
        }
        _ => Err(s3_error!(
            NotImplemented,
            "unsupported combination of conditions"
        )),
    }
}

fn get_modification_time(metadata: &std::fs::Metadata) -> Option<Timestamp> {
    metadata.modified().ok().map(Timestamp::from)
}

#[async_trait::async_trait]
impl S3 for StoreService {
    async fn put_object(
        &self,
        request: S3Request<PutObjectInput>,
    ) -> S3Result<S3Response<PutObjectOutput>> {
        self.draw_fault(Operation::Put)?;
        let mut input = request.input;
        match self.faults.get_ignored_header() {
            Some(ConditionHeader::IfMatch) => input.if_match = None,
            Some(ConditionHeader::IfNoneMatch) => input.if_none_match = None,
            None => {}
        }
        let condition = parse_put_condition(&input)?;
        if input
            .content_length
            .ok_or_else(|| s3_error!(MissingContentLength))?
            > MAX_OBJECT_BYTES
        {
            return Err(s3_error!(EntityTooLarge));
        }
        let body: Vec<Bytes> = match input.body {
            Some(body) => body
                .try_collect()
                .await
                .map_err(|error| s3_error!(IncompleteBody, "{error}"))?,
            None => Vec::new(),
        };
        self.begin_request(&input.bucket).await?;
        log_request("PUT", &input.key, body.iter().map(Bytes::len).sum());

        let upload = self.run_blocking(move |files| files.put(&input.key, &body, condition));
        let injected_error = || s3_error!(InternalError, "injected failure");
        match self.faults.draw_upload_fault() {
            None => {}
            Some(UploadFault::Slow) => tokio::time::sleep(self.faults.draw_long_delay()).await,
            Some(UploadFault::Failed) => return Err(injected_error()),
            Some(UploadFault::StoredThenFailed) => return upload.await.and(Err(injected_error())),
            Some(UploadFault::FailedThenStored) => {
                self.run_delayed(upload);
                return Err(injected_error());
            }
        }
        match upload.await? {
            PutOutcome::Stored { etag } => Ok(S3Response::new(PutObjectOutput {
                e_tag: Some(ETag::Strong(etag)),
                ..Default::default()
            })),
            PutOutcome::ConditionFailed => Err(s3_error!(PreconditionFailed)),
            PutOutcome::NotFound => Err(s3_error!(NoSuchKey)),
        }
    }

    async fn get_object(
        &self,
        request: S3Request<GetObjectInput>,
    ) -> S3Result<S3Response<GetObjectOutput>> {
        let input = request.input;
        log_request("GET", &input.key, 0);
        let is_incomplete = self.draw_fault(Operation::Get)?.is_some();
        let OpenObject {
            file,
            metadata,
            etag,
        } = self.open_object(&input.bucket, input.key).await?;
        check_read_conditions(&etag, input.if_match, input.if_none_match)?;
        let object_bytes = metadata.len();
        let range = input
            .range
            .map_or(Ok(0..object_bytes), |range| range.check(object_bytes))?;
        let content_range = input
            .range
            .map(|_| format!("bytes {}-{}/{object_bytes}", range.start, range.end - 1));
        let read_range = move |_: &ObjectFiles| {
            let mut body = vec![0; (range.end - range.start) as usize];
            file.read_exact_at(&mut body, range.start).map(|()| body)
        };
        let body = Bytes::from(self.run_blocking(read_range).await?);
        Ok(S3Response::new(GetObjectOutput {
            content_length: Some(body.len() as i64),
            body: Some(match is_incomplete {
                true => StreamingBlob::wrap(futures::stream::iter([
                    Ok(body.slice(..body.len() / 2)),
                    Err(io::Error::other("injected failure")),
                ])),
                false => s3s::Body::from(body).into(),
            }),
            content_range,
            e_tag: Some(ETag::Strong(etag)),
            last_modified: get_modification_time(&metadata),
            ..Default::default()
        }))
    }

    async fn head_object(
        &self,
        request: S3Request<HeadObjectInput>,
    ) -> S3Result<S3Response<HeadObjectOutput>> {
        let input = request.input;
        log_request("HEAD", &input.key, 0);
        let object = self.open_object(&input.bucket, input.key).await?;
        check_read_conditions(&object.etag, input.if_match, input.if_none_match)?;
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(object.metadata.len() as i64),
            e_tag: Some(ETag::Strong(object.etag)),
            last_modified: get_modification_time(&object.metadata),
            ..Default::default()
        }))
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> S3Result<S3Response<DeleteObjectOutput>> {
        let input = request.input;
        self.begin_request(&input.bucket).await?;
        self.delete_key(input.key).await??;
        Ok(S3Response::new(DeleteObjectOutput::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> S3Result<S3Response<DeleteObjectsOutput>> {
        let input = request.input;
        self.begin_request(&input.bucket).await?;
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        for object in input.delete.objects {
            let key = Some(object.key.clone());
            match self.delete_key(object.key).await? {
                Ok(()) => deleted.push(DeletedObject {
                    key,
                    ..Default::default()
                }),
                Err(error) => errors.push(s3s::dto::Error {
                    key,
                    code: Some(error.code().as_str().to_owned()),
                    message: Some("injected failure".to_owned()),
                    ..Default::default()
                }),
            }
        }
        Ok(S3Response::new(DeleteObjectsOutput {
            deleted: Some(deleted),
            errors: Some(errors),
            ..Default::default()
        }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> S3Result<S3Response<ListObjectsV2Output>> {
        let input = request.input;
        self.begin_request(&input.bucket).await?;
        let prefix = input.prefix.clone().unwrap_or_default();
        log_request("LIST", &prefix, 0);
        let objects = self.run_blocking(move |files| files.list(&prefix)).await?;
        let mut page = build_list_page(input, objects);
        if self.draw_fault(Operation::List)?.is_some() {
            (page.contents, page.key_count) = (None, None);
            (page.is_truncated, page.next_continuation_token) = (Some(true), None);
        }
        Ok(S3Response::new(page))
    }
}

/// The continuation token is the last key that the page accounts for.
fn build_list_page(
    input: ListObjectsV2Input,
    objects: Vec<(String, std::fs::Metadata)>,
) -> ListObjectsV2Output {
    let prefix_length = input.prefix.as_ref().map_or(0, String::len);
    let delimiter = input
        .delimiter
        .as_deref()
        .filter(|delimiter| !delimiter.is_empty());
    let max_keys = input
        .max_keys
        .unwrap_or(MAX_LISTED_KEYS)
        .clamp(1, MAX_LISTED_KEYS) as usize;
    let mut last_key = input
        .continuation_token
        .or(input.start_after)
        .unwrap_or_default();
    let mut contents = Vec::new();
    let mut common_prefixes: Vec<CommonPrefix> = Vec::new();
    let mut is_truncated = false;

    let first_index = objects.partition_point(|(key, _)| *key <= last_key);
    for (key, metadata) in objects.into_iter().skip(first_index) {
        let prefix = delimiter.and_then(|delimiter| {
            let index = key[prefix_length..].find(delimiter)?;
            Some(key[..prefix_length + index + delimiter.len()].to_owned())
        });
        let is_listed = common_prefixes
            .last()
            .is_some_and(|last| last.prefix == prefix);
        if !is_listed {
            is_truncated = contents.len() + common_prefixes.len() == max_keys;
            if is_truncated {
                break;
            } else if prefix.is_some() {
                common_prefixes.push(CommonPrefix { prefix });
            } else {
                contents.push(Object {
                    key: Some(key.clone()),
                    size: Some(metadata.len() as i64),
                    last_modified: get_modification_time(&metadata),
                    ..Default::default()
                });
            }
        }
        last_key = key;
    }
    ListObjectsV2Output {
        name: Some(input.bucket),
        prefix: input.prefix,
        key_count: Some((contents.len() + common_prefixes.len()) as i32),
        is_truncated: Some(is_truncated),
        next_continuation_token: is_truncated.then_some(last_key),
        contents: Some(contents),
        common_prefixes: Some(common_prefixes),
        ..Default::default()
    }
}
