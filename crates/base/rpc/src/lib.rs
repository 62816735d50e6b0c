//! Concurrent calls on one authenticated [`Connection`](lakeshared_net::Connection).
//!
//! A call is an HTTP/2 stream with one request and any number of responses. Each has its own flow
//! control window, so a caller that stops reading stalls only its own handler. Dropping a call
//! cancels it. All calls fail once the server has been silent for the client's timeout.

mod client;
mod message;
mod server;
mod transport;

pub use client::{Call, Client};
pub use server::{Responder, serve_calls};

/// The largest window of HTTP/2. Only the windows of the streams limit a connection.
const CONNECTION_WINDOW_BYTES: u32 = i32::MAX as u32;
/// A call waits behind at most one frame of each other call.
const MAX_FRAME_BYTES: u32 = 128 << 10;
