//! The one classification of the object store's responses.
//!
//! `object_store` decides by the status alone. But a gateway can answer in place of the store with
//! any status, and S3 can send an error with status 200. So the library gets only the responses that
//! prove an outcome. Every other one becomes a transport error, and the request is repeated.

use http::header::{CONTENT_TYPE, ETAG, IF_MATCH, IF_NONE_MATCH, RANGE};
use http::response::Parts;
use http::{HeaderValue, Method, StatusCode};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use serde::Deserialize;
use serde::de::IgnoredAny;

const MAX_QUOTED_BODY_BYTES: usize = 512;
/// No object starts with one of these.
const MARKUP_PREFIXES: [&str; 4] = ["<!doctype", "<html", "<?xml", "<error"];

#[derive(Debug, PartialEq, Eq)]
enum Outcome {
    /// Includes "not modified" for a conditional GET.
    Success,
    /// The bucket exists and has no object with the requested key.
    Absence,
    /// The store evaluated the condition of a PUT and stored nothing.
    Conflict,
    /// The store refused the credentials. Callers treat it as unknown, but do not repeat the request.
    Denial,
    /// The request may or may not have taken effect. The text names what is missing.
    Unknown(&'static str),
}

#[derive(Debug)]
enum Operation {
    Get {
        has_range: bool,
        known_etag: Option<HeaderValue>,
    },
    Put,
    PutIfAbsent,
    PutIfMatch,
    List,
    /// `DeleteObjects`, whose response has a result for each key.
    Delete,
}

impl Operation {
    fn identify(request: &HttpRequest) -> Option<Operation> {
        let headers = request.headers();
        let mut parameters = request.uri().query().unwrap_or_default().split('&');
        Some(match *request.method() {
            Method::GET if parameters.any(|pair| pair == "list-type=2") => Operation::List,
            Method::GET => Operation::Get {
                has_range: headers.contains_key(RANGE),
                known_etag: headers.get(IF_NONE_MATCH).cloned(),
            },
            Method::PUT if headers.contains_key(IF_MATCH) => Operation::PutIfMatch,
            Method::PUT if headers.contains_key(IF_NONE_MATCH) => Operation::PutIfAbsent,
            Method::PUT => Operation::Put,
            Method::POST if parameters.any(|pair| pair == "delete") => Operation::Delete,
            _ => return None,
        })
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
    DeleteResult {
        #[serde(default)]
        deleted: Vec<IgnoredAny>,
        #[serde(default)]
        error: Vec<ErrorDocument>,
    },
    Error(ErrorDocument),
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ErrorDocument {
    code: String,
    key: Option<String>,
}

/// `path` is the request's. `body` is empty for a download, whose content is streamed.
fn classify_response(operation: &Operation, path: &str, head: &Parts, body: &[u8]) -> Outcome {
    use Operation::{Delete, Get, List, Put, PutIfAbsent, PutIfMatch};
    use Outcome::{Conflict, Denial, Success, Unknown};
    let etag = head.headers.get(ETAG);
    let document = quick_xml::de::from_reader(body).ok();
    match (operation, head.status, document) {
        (Get { known_etag, .. }, StatusCode::NOT_MODIFIED, _) => match known_etag {
            Some(known_etag) if etag.is_none_or(|etag| etag == known_etag) => Success,
            _ => Unknown("the status does not refer to the request's ETag"),
        },
        (_, status, Some(Document::Error(error))) => {
            classify_error(operation, path, status, &error)
        }
        (PutIfAbsent, StatusCode::NOT_MODIFIED, _) => Conflict,
        (_, status, _) if status.is_redirection() => Unknown("the request was redirected"),
        (_, status, _) if !status.is_success() => Unknown("the response is not an S3 error"),
        (Get { .. } | Put | PutIfAbsent | PutIfMatch, _, _) if etag.is_none() => {
            Unknown("the response has no ETag")
        }
        (Get { .. }, _, _) if is_html(head) => Unknown("the response is an HTML page"),
        (Get { has_range, .. }, StatusCode::OK, _) if !has_range => Success,
        (Get { has_range, .. }, StatusCode::PARTIAL_CONTENT, _) if *has_range => Success,
        (Put | PutIfAbsent | PutIfMatch, StatusCode::OK, _) if body.is_empty() => Success,
        (
            List,
            StatusCode::OK,
            Some(Document::ListBucketResult {
                is_truncated,
                next_continuation_token: token,
                key_count,
                contents,
            }),
        ) => {
            if is_truncated && token.is_none_or(|token| token.is_empty()) {
                Unknown("the listing is truncated, but has no NextContinuationToken")
            } else if key_count.is_some_and(|count| contents.len() < count) {
                Unknown("the listing has fewer keys than its KeyCount")
            } else {
                Success
            }
        }
        (Delete, StatusCode::OK, Some(Document::DeleteResult { deleted, error })) => {
            match error.first() {
                None if !deleted.is_empty() => Success,
                Some(error) if error.code == "AccessDenied" => Denial,
                _ => Unknown("the deletion is not confirmed"),
            }
        }
        _ => Unknown("the response is not the result of this request"),
    }
}

fn classify_error(
    operation: &Operation,
    path: &str,
    status: StatusCode,
    error: &ErrorDocument,
) -> Outcome {
    use Operation::{Get, PutIfAbsent, PutIfMatch};
    // A gateway that rewrites a request, for example to its error page, gets NoSuchKey for another key.
    let decoded_path = percent_encoding::percent_decode_str(path).decode_utf8_lossy();
    let is_requested_key = |key: &String| path.ends_with(key) || decoded_path.ends_with(key);
    match (operation, status, error.code.as_str()) {
        (Get { .. } | PutIfMatch, StatusCode::NOT_FOUND, "NoSuchKey")
            if error.key.as_ref().is_none_or(is_requested_key) =>
        {
            Outcome::Absence
        }
        (PutIfAbsent | PutIfMatch, StatusCode::PRECONDITION_FAILED, "PreconditionFailed") => {
            Outcome::Conflict
        }
        (_, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN, _) => Outcome::Denial,
        // This includes status 409, which only means that two conditional requests overlapped.
        _ => Outcome::Unknown("the request failed"),
    }
}

fn is_html(head: &Parts) -> bool {
    let content_type = head.headers.get(CONTENT_TYPE);
    content_type.is_some_and(|value| has_prefix(value.as_bytes(), "text/html"))
}

fn has_prefix(text: &[u8], prefix: &str) -> bool {
    let start = text.trim_ascii_start().get(..prefix.len());
    start.is_some_and(|start| start.eq_ignore_ascii_case(prefix.as_bytes()))
}

/// Completes the classification of a download of a whole object, once its `content` has arrived.
pub(crate) fn validate_content(content: &[u8]) -> object_store::Result<()> {
    if !(MARKUP_PREFIXES.iter()).any(|prefix| has_prefix(content, prefix)) {
        return Ok(());
    }
    let error = build_error("the response is not an object", StatusCode::OK, content);
    Err(object_store::Error::Generic {
        store: "S3",
        source: error.into(),
    })
}

fn build_error(problem: &str, status: StatusCode, body: &[u8]) -> HttpError {
    let text = String::from_utf8_lossy(&body[..body.len().min(MAX_QUOTED_BODY_BYTES)]);
    let error = std::io::Error::other(format!("{problem}; status {status}: {text}"));
    HttpError::new(HttpErrorKind::Decode, error)
}

#[derive(Clone, Debug)]
pub(crate) struct ClassifyingClient(reqwest::Client);

impl ClassifyingClient {
    /// The client follows no redirect, and ignores the proxy variables of the environment.
    pub(crate) fn new(proxy_url: Option<&str>) -> reqwest::Result<ClassifyingClient> {
        let mut builder = reqwest::Client::builder()
            .user_agent(concat!("lakeshared/", env!("CARGO_PKG_VERSION")))
            .http1_only()
            .redirect(reqwest::redirect::Policy::none())
            .no_proxy();
        if let Some(url) = proxy_url {
            // Only TLS is tunneled, so a proxy sees neither objects nor a local service's credentials.
            builder = builder.proxy(reqwest::Proxy::https(url)?);
        }
        builder.build().map(ClassifyingClient)
    }
}

impl HttpConnector for ClassifyingClient {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for ClassifyingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        // Requests for credentials are not signed, and do not go to the store.
        if !request.headers().contains_key("x-amz-content-sha256") {
            return self.0.call(request).await;
        }
        let operation = Operation::identify(&request).expect("`Bucket` sends no other request");
        let path = request.uri().path().to_owned();
        let (head, body) = self.0.call(request).await?.into_parts();
        let is_download = matches!(operation, Operation::Get { .. }) && head.status.is_success();
        let (content, body) = match is_download {
            true => (bytes::Bytes::new(), body),
            false => (body.bytes().await).map(|content| (content.clone(), content.into()))?,
        };
        match classify_response(&operation, &path, &head, &content) {
            Outcome::Unknown(problem) => Err(build_error(problem, head.status, &content)),
            Outcome::Success | Outcome::Absence | Outcome::Conflict | Outcome::Denial => {
                Ok(HttpResponse::from_parts(head, body))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every combination that is not listed must be unknown.
    #[test]
    fn only_the_listed_responses_prove_an_outcome() {
        let build_get = |has_range, known_etag: Option<&'static str>| Operation::Get {
            has_range,
            known_etag: known_etag.map(HeaderValue::from_static),
        };
        let operations = [
            ("get", build_get(false, None)),
            ("range", build_get(true, None)),
            ("stale poll", build_get(false, Some("\"old\""))),
            ("put", Operation::Put),
            ("create", Operation::PutIfAbsent),
            ("swap", Operation::PutIfMatch),
            ("list", Operation::List),
            ("delete", Operation::Delete),
        ];
        let format_error = |code, key| format!("<Error><Code>{code}</Code>{key}</Error>");
        let format_listing = |content| format!("<ListBucketResult>{content}</ListBucketResult>");
        let format_deletion = |content| format!("<DeleteResult>{content}</DeleteResult>");
        let bodies = [
            ("empty", String::new()),
            ("page", "<html>Maintenance</html>".to_owned()),
            ("JSON", r#"{"message": "Not Found"}"#.to_owned()),
            ("no key", format_error("NoSuchKey", "<Key>a b</Key>")),
            ("other key", format_error("NoSuchKey", "<Key>404</Key>")),
            ("no bucket", format_error("NoSuchBucket", "")),
            ("refusal", format_error("PreconditionFailed", "")),
            ("overlap", format_error("ConditionalRequestConflict", "")),
            ("keys", format_listing("<IsTruncated>false</IsTruncated>")),
            (
                "no token",
                format_listing("<IsTruncated>true</IsTruncated>"),
            ),
            ("deleted", format_deletion("<Deleted/>".to_owned())),
            ("no result", format_deletion(String::new())),
            ("failure", format_deletion(format_error("SlowDown", ""))),
        ];
        let mut proofs = Vec::new();
        for (operation_name, operation) in &operations {
            for status in 200..600 {
                let response = http::Response::builder().status(status);
                let (head, ()) = response
                    .header(ETAG, "\"new\"")
                    .body(())
                    .unwrap()
                    .into_parts();
                let is_download = matches!(operation, Operation::Get { .. }) && status < 300;
                let body_count = if is_download || status == 304 {
                    1
                } else {
                    bodies.len()
                };
                for (body_name, body) in &bodies[..body_count] {
                    match classify_response(operation, "/bucket/a%20b", &head, body.as_bytes()) {
                        Outcome::Unknown(_) => {}
                        Outcome::Denial => assert!([401, 403].contains(&status)),
                        outcome => {
                            proofs.push(format!(
                                "{operation_name} {status} {body_name}: {outcome:?}"
                            ));
                        }
                    }
                }
            }
        }
        let expected = [
            "get 200 empty: Success",
            "get 404 no key: Absence",
            "range 206 empty: Success",
            "range 404 no key: Absence",
            "stale poll 200 empty: Success",
            "stale poll 404 no key: Absence",
            "put 200 empty: Success",
            "create 200 empty: Success",
            "create 304 empty: Conflict",
            "create 412 refusal: Conflict",
            "swap 200 empty: Success",
            "swap 404 no key: Absence",
            "swap 412 refusal: Conflict",
            "list 200 keys: Success",
            "delete 200 deleted: Success",
        ];
        assert_eq!(proofs, expected);
    }
}
