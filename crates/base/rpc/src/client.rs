//! The calling end of a connection.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use h2::client::SendRequest;
use h2::{Ping, PingPong};
use lakeshared_net::{Connection, NetError};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;

use crate::message::{MessageReader, convert_error, decode_payload, encode_message, send_bytes};
use crate::transport::Transport;
use crate::{CONNECTION_WINDOW_BYTES, MAX_FRAME_BYTES};

/// The unread responses of one call. At a round trip of 2 ms, it allows 260 MB a second.
const RESPONSE_WINDOW_BYTES: u32 = 512 << 10;
/// Silence is counted in ticks, because a stall of this process is no evidence against the server.
const TICK_INTERVAL: Duration = Duration::from_millis(50);

/// Clones share the connection, which closes after the last clone and the last call are dropped.
#[derive(Clone)]
pub struct Client {
    requests: SendRequest<Bytes>,
    state: Arc<ConnectionState>,
}

struct ConnectionState {
    open_call_count: watch::Sender<usize>,
    silent_tick_count: Arc<AtomicU32>,
    /// Set when the connection has ended.
    has_timed_out: OnceLock<bool>,
}

/// Dropping a call cancels it, and drops what its handler returned.
pub struct Call {
    responses: MessageReader,
    registration: CallRegistration,
}

struct CallRegistration(Arc<ConnectionState>);

impl Client {
    /// Must run in a Tokio runtime. The connection fails if the server is silent for
    /// `silence_timeout` while a call is open. A slow handler does not make a server silent.
    pub async fn start(
        connection: Connection,
        silence_timeout: Duration,
    ) -> Result<Client, NetError> {
        let transport = Transport::new(connection)?;
        let state = Arc::new(ConnectionState {
            open_call_count: watch::Sender::new(0),
            silent_tick_count: transport.silent_tick_count.clone(),
            has_timed_out: OnceLock::new(),
        });
        let handshake = h2::client::Builder::new()
            .initial_window_size(RESPONSE_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(MAX_FRAME_BYTES)
            .max_local_error_reset_streams(None)
            .handshake(transport);
        let (requests, mut connection) = handshake.await.map_err(convert_error)?;
        let pings = connection.ping_pong().expect("this is the first use");
        let client = Client {
            requests,
            state: state.clone(),
        };
        tokio::spawn(async move {
            let has_timed_out = tokio::select! {
                _ = &mut connection => false,
                () = state.send_pings(pings) => false,
                () = state.wait_for_silence(silence_timeout) => true,
            };
            state.has_timed_out.get_or_init(|| has_timed_out);
        });
        Ok(client)
    }

    pub fn is_closed(&self) -> bool {
        self.state.has_timed_out.get().is_some()
    }

    /// Returns how long calls have been open since the server last sent anything.
    pub fn get_silence(&self) -> Duration {
        TICK_INTERVAL * self.state.silent_tick_count.load(Ordering::Relaxed)
    }

    /// Returns once the server has read `request`.
    pub async fn start_call(&self, request: &impl Serialize) -> Result<Call, NetError> {
        let bytes = encode_message(request)?;
        self.state.open_call_count.send_modify(|count| *count += 1);
        let registration = CallRegistration(self.state.clone());
        let result = self.send_request(bytes).await;
        Ok(Call {
            responses: result.map_err(|error| self.state.explain_error(error))?,
            registration,
        })
    }

    async fn send_request(&self, bytes: Bytes) -> Result<MessageReader, NetError> {
        let mut requests = self.requests.clone().ready().await.map_err(convert_error)?;
        let head = http::Request::post("http://node/").body(());
        let result = requests.send_request(head.expect("the URI is valid"), false);
        let (response, mut body) = result.map_err(convert_error)?;
        send_bytes(&mut body, bytes).await?;
        body.send_data(Bytes::new(), true).map_err(convert_error)?;
        let response = response.await.map_err(convert_error)?;
        Ok(MessageReader::new(response.into_body()))
    }
}

impl ConnectionState {
    async fn wait_for_tick(&self) {
        let mut call_count = self.open_call_count.subscribe();
        // The wait fails only without a sender, which `self` holds.
        let _ = call_count.wait_for(|&count| count > 0).await;
        tokio::time::sleep(TICK_INTERVAL).await;
    }

    /// Returns when the connection has ended.
    async fn send_pings(&self, mut pings: PingPong) {
        loop {
            self.wait_for_tick().await;
            if *self.open_call_count.borrow() > 0 && pings.ping(Ping::opaque()).await.is_err() {
                return;
            }
        }
    }

    async fn wait_for_silence(&self, timeout: Duration) {
        loop {
            self.wait_for_tick().await;
            let increment = u32::from(*self.open_call_count.borrow() > 0);
            let tick_count = (self.silent_tick_count).fetch_add(increment, Ordering::Relaxed);
            if TICK_INTERVAL * tick_count >= timeout {
                return;
            }
        }
    }

    fn explain_error(&self, error: NetError) -> NetError {
        match self.has_timed_out.get() {
            Some(true) => NetError::Timeout,
            _ => error,
        }
    }
}

impl Call {
    pub async fn receive_response<T: DeserializeOwned>(&mut self) -> Result<T, NetError> {
        let result = self.responses.read_payload().await;
        decode_payload(&result.map_err(|error| self.registration.0.explain_error(error))?)
    }
}

impl Drop for CallRegistration {
    fn drop(&mut self) {
        self.0.open_call_count.send_modify(|count| *count -= 1);
    }
}
