//! Turns into errors the S3 responses that `object_store` would take for valid answers.
//!
//! S3 can send an error or incomplete XML with status 200, which the library reads as an empty or
//! final page of a listing. Garbage collection would then miss pins and holds.

use http::{Method, StatusCode};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use serde::Deserialize;
use serde::de::IgnoredAny;

const MAX_QUOTED_BODY_BYTES: usize = 512;

#[derive(Debug)]
pub(crate) struct ValidatingConnector;

impl HttpConnector for ValidatingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(ValidatingService(client)))
    }
}

#[derive(Debug)]
struct ValidatingService(HttpClient);

#[async_trait::async_trait]
impl HttpService for ValidatingService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let has_response_body = request.method() != Method::HEAD;
        let query = request.uri().query().unwrap_or_default();
        let is_listing = query.split('&').any(|pair| pair == "list-type=2");
        let response = self.0.execute(request).await?;
        let validate_body: fn(&str) -> Result<(), String> = match response.status() {
            status if is_listing && status.is_success() => validate_listing,
            StatusCode::NOT_FOUND if has_response_body => validate_absence,
            // The library discards the body, which names the cause.
            StatusCode::MOVED_PERMANENTLY => |_| Err("the request was redirected".to_owned()),
            _ => return Ok(response),
        };
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        if let Err(problem) = validate_body(&String::from_utf8_lossy(&body)) {
            let text = String::from_utf8_lossy(&body[..body.len().min(MAX_QUOTED_BODY_BYTES)]);
            let error = std::io::Error::other(format!("{problem}; status {}: {text}", head.status));
            return Err(HttpError::new(HttpErrorKind::Decode, error));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// Each variant is the name of a root element.
#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Document {
    ListBucketResult {
        is_truncated: bool,
        next_continuation_token: Option<String>,
        key_count: Option<usize>,
        #[serde(default)]
        contents: Vec<IgnoredAny>,
    },
    Error {
        code: String,
    },
}

fn parse_document(body: &str) -> Result<Document, String> {
    quick_xml::de::from_str(body).map_err(|error| format!("the response is invalid: {error}"))
}

fn validate_listing(body: &str) -> Result<(), String> {
    let Document::ListBucketResult {
        is_truncated,
        next_continuation_token,
        key_count,
        contents,
    } = parse_document(body)?
    else {
        return Err("the listing failed".to_owned());
    };
    if is_truncated && next_continuation_token.is_none_or(|token| token.is_empty()) {
        return Err("the listing is truncated, but has no NextContinuationToken".to_owned());
    }
    match key_count.filter(|&count| contents.len() < count) {
        Some(count) => Err(format!(
            "the listing has {} keys, but its KeyCount is {count}",
            contents.len()
        )),
        None => Ok(()),
    }
}

/// A gateway in front of the store can answer with 404 for an upload, or for an object that exists.
fn validate_absence(body: &str) -> Result<(), String> {
    match parse_document(body)? {
        Document::Error { code } if code == "NoSuchKey" || code == "NoSuchBucket" => Ok(()),
        _ => Err("the response does not have the code NoSuchKey".to_owned()),
    }
}
