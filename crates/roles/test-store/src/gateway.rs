//! A faulty gateway in front of the store, which answers some requests in the store's place.

use std::sync::Arc;

use http::header::{CONTENT_TYPE, ETAG, LOCATION};
use http::{Request, Response};
use rand::seq::IndexedRandom;
use s3s::service::S3Service;
use s3s::{Body, HttpError};
use serde::Deserialize;

use crate::faults::FaultInjector;

const PAGE_PATH: &str = "/maintenance.html";
const PAGE_CONTENT: &str = "<html><body>The service is under maintenance.</body></html>";

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GatewayFault {
    /// A redirect to a static page, which answers any method with status 200 and an ETag.
    Redirect,
    /// That page, with a status that means success, absence, a conflict or a denial in S3.
    HtmlPage,
    /// A well-formed S3 error that resembles absence or a conflict.
    MisleadingCode,
}

pub async fn serve_request(
    store: S3Service,
    faults: Arc<FaultInjector>,
    mut request: Request<Body>,
) -> Result<Response<Body>, HttpError> {
    if request.uri().path() == PAGE_PATH {
        return Ok(build_page(200));
    }
    let Some(fault) = faults.draw_gateway_fault() else {
        return store.call(request).await;
    };
    // Half of the requests take effect before their response is replaced.
    if rand::random() {
        store.call(request).await?;
    } else {
        let _ = request.body_mut().store_all_limited(usize::MAX).await;
    }
    Ok(match fault {
        GatewayFault::Redirect => {
            let response = Response::builder().status(choose_item(&[301, 302, 303, 307, 308]));
            finish_response(response.header(LOCATION, PAGE_PATH), String::new())
        }
        GatewayFault::HtmlPage => {
            build_page(choose_item(&[200, 202, 204, 206, 304, 403, 404, 412, 502]))
        }
        GatewayFault::MisleadingCode => {
            let (status, content) = choose_item(&[
                (404, "<Code>NoSuchBucket</Code>"),
                (404, "<Code>NoSuchUpload</Code>"),
                (404, "<Code>NoSuchKey</Code><Key>maintenance.html</Key>"),
                (200, "<Code>NoSuchKey</Code>"),
                (409, "<Code>ConditionalRequestConflict</Code>"),
                (412, "<Code>PreconditionFailed</Code>"),
            ]);
            let response = Response::builder().status(status);
            finish_response(response, format!("<Error>{content}</Error>"))
        }
    })
}

fn build_page(status: u16) -> Response<Body> {
    let mut response = Response::builder().status(status).header(ETAG, "\"page\"");
    if rand::random() {
        response = response.header(CONTENT_TYPE, "text/html");
    }
    finish_response(response, PAGE_CONTENT.to_owned())
}

fn finish_response(response: http::response::Builder, body: String) -> Response<Body> {
    response.body(body.into()).expect("the headers are valid")
}

pub fn choose_item<T: Copy>(items: &[T]) -> T {
    *items
        .choose(&mut rand::rng())
        .expect("`items` is not empty")
}
