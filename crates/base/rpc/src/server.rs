//! The answering end of a connection.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use h2::RecvStream;
use h2::server::SendResponse;
use lakeshared_net::{Connection, NetError};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;

use crate::message::{MessageReader, convert_error, decode_payload, encode_message, send_bytes};
use crate::transport::Transport;
use crate::{CONNECTION_WINDOW_BYTES, MAX_FRAME_BYTES};

/// A request is read whole in any case, so a large window costs no memory.
const REQUEST_WINDOW_BYTES: u32 = 16 << 20;

/// The handler's end of one call.
pub struct Responder {
    responses: mpsc::Sender<Bytes>,
    /// Set when the caller drops the call or the connection ends.
    pub is_cancelled: Arc<AtomicBool>,
}

impl Responder {
    /// Blocks while the caller's window is full.
    pub fn send_response(&self, response: &impl Serialize) -> Result<(), NetError> {
        (self.responses.blocking_send(encode_message(response)?)).map_err(|_| NetError::Closed)
    }
}

/// Runs `handle_request` on a blocking thread of the current Tokio runtime for each call, until the
/// connection ends. The value that it returns lives until the caller drops the call.
pub async fn serve_calls<Request: DeserializeOwned + 'static, Held: Send + 'static>(
    connection: Connection,
    handle_request: impl Fn(Request, &Responder) -> Held + Clone + Send + 'static,
) -> Result<(), NetError> {
    // Cancellations are routine, and the client is authenticated.
    let handshake = h2::server::Builder::new()
        .initial_window_size(REQUEST_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_pending_accept_reset_streams(usize::MAX)
        .max_local_error_reset_streams(None)
        .handshake(Transport::new(connection)?);
    let mut connection = handshake.await.map_err(convert_error)?;
    while let Some(result) = connection.accept().await {
        let (request, response) = result.map_err(convert_error)?;
        // A failure resets the stream, which the caller reports.
        tokio::spawn(serve_call(
            request.into_body(),
            response,
            handle_request.clone(),
        ));
    }
    Ok(())
}

async fn serve_call<Request: DeserializeOwned + 'static, Held: Send + 'static>(
    request: RecvStream,
    mut response: SendResponse<Bytes>,
    handle_request: impl FnOnce(Request, &Responder) -> Held + Send + 'static,
) -> Result<(), NetError> {
    let mut reader = MessageReader::new(request);
    let payload = reader.read_payload().await?;
    let stream = response.send_response(http::Response::new(()), false);
    let mut stream = stream.map_err(convert_error)?;
    let (sender, mut responses) = mpsc::channel(1);
    let is_cancelled = Arc::<AtomicBool>::default();
    let responder = Responder {
        responses: sender,
        is_cancelled: is_cancelled.clone(),
    };
    let handler = tokio::task::spawn_blocking(move || {
        let request = decode_payload(&payload);
        drop(payload);
        request.map(|request| handle_request(request, &responder))
    });
    loop {
        let bytes = tokio::select! {
            bytes = responses.recv() => bytes,
            _ = poll_fn(|context| stream.poll_reset(context)) => None,
        };
        let Some(bytes) = bytes else { break };
        if send_bytes(&mut stream, bytes).await.is_err() {
            break;
        }
    }
    is_cancelled.store(true, Ordering::Relaxed);
    drop(responses);
    let _held = handler.await.map_err(io::Error::other)??;
    let reset = poll_fn(|context| stream.poll_reset(context)).await;
    reset.map(drop).map_err(convert_error)
}
