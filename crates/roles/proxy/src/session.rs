//! An authenticated client, which alternates between having a server connection and having none.
//!
//! No request is ever sent twice: if a server connection fails, the client's is closed too.

use std::future::{pending, poll_fn};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::ErrorKind;
use std::os::fd::RawFd;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use lakeshared_config::Role;
use lakeshared_net::{PEER_CHECK_INTERVAL, PeerState, read_peer_state, session_move};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Proxy;
use crate::backend::{Backend, CancelTarget, Parameters, record_parameter};
use crate::channel::{Channel, Message, write_message};
use crate::error::{
    CANNOT_CONNECT_NOW, CONNECTION_FAILURE, ProxyError, Result, TOO_MANY_CONNECTIONS,
    UNKNOWN_OUTCOME, build_error, is_fatal_error,
};
use crate::login::Login;
use crate::pool::{Slot, Waiter};
use crate::servers::{Server, ServerState};
use crate::session_state::{SavedState, export_state, restore_session};
use crate::tracker::Tracker;

/// After this time, a waiter no longer depends on the client whose export has not ended.
const EXPORT_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// A client whose stream ends this soon after a request has not waited for the reply.
const MAX_PIPELINED_END_DELAY: Duration = Duration::from_millis(100);
/// A request that gets a connection within this time runs in any case, as it would without a proxy.
const MIN_ABANDONED_WAIT: Duration = Duration::from_secs(1);

/// Repeats `operation` on a server of `role` after each transient error, for `proxy.wait_timeout`.
pub(crate) async fn retry_on_servers<T, F: Future<Output = Result<T>>>(
    proxy: &Proxy,
    role: Role,
    operation: impl Fn(Arc<Server>) -> F,
) -> Result<T> {
    let mut last_error = None;
    let attempts = async {
        loop {
            if let Some(server) = proxy.servers.select_server(role) {
                last_error = Some(build_error(
                    TOO_MANY_CONNECTIONS,
                    "no server connection became free within proxy.wait_timeout",
                ));
                let mut states = server.state.subscribe();
                tokio::select! {
                    result = operation(server.clone()) => match result {
                        Err(error) if error.is_transient() => {
                            if error.is_server_full() {
                                server.pool.close_idle_connection();
                            }
                            last_error = Some(error)
                        }
                        result => return result,
                    },
                    _ = states.wait_for(|state| *state != ServerState::Up) => last_error = None,
                }
            }
            sleep(RETRY_DELAY).await;
        }
    };
    match timeout(proxy.config.proxy.wait_timeout, attempts).await {
        Ok(result) => result,
        Err(_) => Err(last_error.unwrap_or_else(|| {
            build_error(
                CANNOT_CONNECT_NOW,
                format!("no {role} answered within proxy.wait_timeout"),
            )
        })),
    }
}

async fn wait_for_lost_host(socket: RawFd) -> ProxyError {
    loop {
        sleep(PEER_CHECK_INTERVAL).await;
        if read_peer_state(socket) == PeerState::Lost {
            return build_error(CONNECTION_FAILURE, "the server's host does not answer");
        }
    }
}

/// Returns if `client` gives up waiting for the reply to the request that it has just sent. That request
/// could otherwise overwrite what the application has written since.
async fn wait_for_abandonment(client: &mut Channel) {
    let start_time = Instant::now();
    client.wait_for_input_end().await;
    if start_time.elapsed() <= MAX_PIPELINED_END_DELAY {
        return pending().await;
    }
    sleep_until(start_time + MIN_ABANDONED_WAIT).await
}

struct Attachment {
    server: Arc<Server>,
    backend: Backend,
    slot: Slot,
}

enum Event {
    IdlenessChanged,
    /// The client expects no further reply.
    Finished,
}

#[derive(Clone, Copy, PartialEq)]
enum ClientInput {
    Open,
    /// The client has sent Terminate.
    Terminated,
    /// Its stream has ended.
    Closed,
    /// So has the proxy's stream to the server.
    Forwarded,
}

struct Session<'a> {
    proxy: &'a Proxy,
    client: &'a mut Channel,
    role: Role,
    login: Arc<Login>,
    login_hash: u64,
    cancel_target: Arc<CancelTarget>,
    /// As of the last time that the session left a server connection.
    state: SavedState,
    /// Those that the client has received.
    parameters: Parameters,
    input: ClientInput,
    tracker: Tracker,
}

pub(crate) async fn run_session(
    proxy: &Proxy,
    client: &mut Channel,
    role: Role,
    login: Login,
) -> Result<()> {
    // The upper half is the process ID, which clients expect to be positive.
    let (key, cancel_target) = (rand::random::<u64>() >> 1, Arc::<CancelTarget>::default());
    proxy
        .cancel_targets
        .lock()
        .insert(key, cancel_target.clone());
    let mut session = Session {
        proxy,
        client,
        role,
        login_hash: BuildHasherDefault::<DefaultHasher>::new().hash_one(&login),
        login: login.into(),
        cancel_target,
        state: SavedState::New,
        parameters: Parameters::new(),
        input: ClientInput::Open,
        tracker: Tracker::default(),
    };
    let result = session.serve_requests(key).await;
    proxy.cancel_targets.lock().remove(&key);
    result
}

impl Session<'_> {
    async fn serve_requests(&mut self, cancel_key: u64) -> Result<()> {
        let mut attachment = self.attach_server().await?;
        write_message(&mut self.client.output, b'K', &[&cancel_key.to_be_bytes()]);
        write_message(&mut self.client.output, b'Z', &[b"I"]);
        while self.use_attachment(attachment).await? {
            let message = loop {
                let message = match self.client.receive_message().await {
                    Err(ProxyError::Io(_)) => return Ok(()),
                    result => result?,
                };
                match message.get_type() {
                    b'X' => return Ok(()),
                    // The rest of a COPY that has failed.
                    b'd' | b'c' | b'f' => {}
                    _ => break message,
                }
            };
            attachment = self.attach_server().await.map_err(|error| match &error {
                ProxyError::Sql(sqlstate, cause) if !error.is_transient() => {
                    let message =
                        format!("the session cannot move to another server connection: {cause}");
                    build_error(sqlstate, message)
                }
                _ => error,
            })?;
            self.forward_request(&message, &mut attachment.backend);
        }
        Ok(self.client.flush_output().await?)
    }

    async fn attach_server(&mut self) -> Result<Attachment> {
        let connect = |server| {
            Self::connect_to_server(
                self.proxy,
                self.role,
                &self.login,
                self.login_hash,
                &self.state,
                server,
            )
        };
        let attachment = tokio::select! {
            biased;
            () = wait_for_abandonment(self.client) => {
                return Err(build_error("57014", "the client disconnected while its request waited for a server connection"));
            }
            () = self.cancel_target.wait_cancellation.notified() => {
                return Err(build_error("57014", "the statement was canceled while it waited for a server connection"));
            }
            result = Box::pin(retry_on_servers(self.proxy, self.role, connect)) => result?,
        };
        *self.cancel_target.key.lock().await = Some(attachment.backend.cancel_key);
        self.report_parameters(&attachment.backend);
        Ok(attachment)
    }

    async fn connect_to_server(
        proxy: &Proxy,
        role: Role,
        login: &Arc<Login>,
        login_hash: u64,
        state: &SavedState,
        server: Arc<Server>,
    ) -> Result<Attachment> {
        let (slot, previous_backend) = tokio::select! {
            grant = server.pool.acquire_slot(login_hash) => grant,
            () = proxy.servers.wait_for_alternative(&server), if role == Role::Reader => {
                return Err(build_error(TOO_MANY_CONNECTIONS, "the reader has no free connection"));
            }
        };
        let backend = restore_session(proxy, &server, login, state, previous_backend).await?;
        Ok(Attachment {
            server,
            backend,
            slot,
        })
    }

    /// Sends the client each value that the server has reported only to the proxy, as after a reload.
    fn report_parameters(&mut self, backend: &Backend) {
        for (name, message) in &backend.parameters {
            if self.parameters.get(name) != Some(message) {
                self.client.output.extend_from_slice(message);
                self.parameters.insert(name.clone(), message.clone());
            }
        }
    }

    /// Returns true once the session has left the connection, or false if it has ended.
    async fn use_attachment(&mut self, attachment: Attachment) -> Result<bool> {
        let socket = attachment.backend.socket;
        let result = tokio::select! {
            biased;
            result = self.serve_attachment(attachment) => result,
            error = wait_for_lost_host(socket) => Err(error),
        };
        match result {
            // Any pending request can have committed.
            Err(error) if self.tracker.has_pending_request() => Err(build_error(
                UNKNOWN_OUTCOME,
                format!("the outcome of the session's last request is unknown: {error}"),
            )),
            result => result,
        }
    }

    async fn serve_attachment(&mut self, attachment: Attachment) -> Result<bool> {
        let Attachment {
            server,
            mut backend,
            slot,
        } = attachment;
        let mut states = server.state.subscribe();
        let mut is_pinned = self.login.is_replication;
        loop {
            let (state, is_idle) = (*states.borrow_and_update(), self.tracker.is_idle());
            let mut waiter = match state {
                ServerState::Replaced => {
                    return Err(build_error(
                        CONNECTION_FAILURE,
                        "another writer has taken over",
                    ));
                }
                ServerState::Draining if is_idle => None,
                _ => tokio::select! {
                    biased;
                    // This comes before the next request, so that a busy client cannot starve the others.
                    waiter = server.pool.wait_for_waiter(self.login_hash), if is_idle && !is_pinned => Some(waiter),
                    event = poll_fn(|context| self.poll_transfer(&mut backend, is_idle, context)) => match event? {
                        Event::IdlenessChanged => {
                            is_pinned = self.login.is_replication;
                            continue;
                        }
                        Event::Finished => break,
                    },
                    _ = states.changed() => continue,
                },
            };
            // The client gets its last reply without waiting for the export.
            let _ = poll_fn(|context| Poll::Ready(self.client.poll_flush(context))).await?;
            *self.cancel_target.key.lock().await = None;
            let export = tokio::select! {
                result = self.export_session(&mut backend, &mut waiter) => result?,
                _ = states.wait_for(|state| *state == ServerState::Replaced) => {
                    return Err(build_error(CONNECTION_FAILURE, "another writer has taken over"));
                }
            };
            self.report_parameters(&backend);
            let Some((saved_state, is_reusable)) = export else {
                if state == ServerState::Draining {
                    let message =
                        "the server is stopping, and the session has state that cannot move";
                    return Err(build_error("57P01", message));
                }
                *self.cancel_target.key.lock().await = Some(backend.cancel_key);
                is_pinned = true;
                continue;
            };
            self.state = saved_state;
            match waiter {
                Some(waiter) if is_reusable => waiter.pass_slot(slot, Some(backend)),
                Some(waiter) => {
                    backend.close_session().await;
                    waiter.pass_slot(slot, None);
                }
                None => backend.close_session().await,
            }
            return Ok(true);
        }
        let _ = timeout(Duration::ZERO, backend.channel.flush_output()).await;
        Ok(false)
    }

    /// Returns `waiter` to its queue if the export is slow.
    async fn export_session(
        &mut self,
        backend: &mut Backend,
        waiter: &mut Option<Waiter>,
    ) -> Result<Option<(SavedState, bool)>> {
        if self.login.is_replication {
            return Ok(None);
        }
        let unnamed_query = self.tracker.get_unnamed_query();
        let mut export = pin!(export_state(
            backend,
            unnamed_query,
            &mut self.client.output
        ));
        let result = match timeout(EXPORT_WAIT_TIMEOUT, &mut export).await {
            Ok(result) => result,
            Err(_) => {
                *waiter = None;
                export.await
            }
        };
        match result {
            Err(ProxyError::Sql(..)) => Ok(None),
            result => result,
        }
    }

    fn forward_request(&mut self, message: &Message, backend: &mut Backend) {
        self.tracker.record_request(message);
        match message.get_type() {
            // The server would take it for the proxy's. It rejects this type as it would the client's.
            session_move::MESSAGE_TYPE => write_message(&mut backend.channel.output, 0, &[]),
            _ => backend.channel.output.extend_from_slice(&message.0),
        }
    }

    /// Moves messages in both directions, so that neither peer can block the other's replies.
    fn poll_transfer(
        &mut self,
        backend: &mut Backend,
        was_idle: bool,
        context: &mut Context<'_>,
    ) -> Poll<Result<Event>> {
        loop {
            let mut has_progress = false;
            while !self.client.is_output_full()
                && let Poll::Ready(result) = backend.channel.poll_message(context)
            {
                if result.is_err() && self.input != ClientInput::Open {
                    return Poll::Ready(Ok(Event::Finished));
                }
                let message = result?;
                record_parameter(&mut backend.parameters, &message);
                record_parameter(&mut self.parameters, &message);
                self.tracker.record_reply(&message);
                self.client.output.extend_from_slice(&message.0);
                if is_fatal_error(&message) {
                    return Poll::Ready(Ok(Event::Finished));
                }
                has_progress = true;
            }
            if self.input != ClientInput::Open && !self.tracker.has_pending_request() {
                return Poll::Ready(Ok(Event::Finished));
            }
            if self.tracker.is_idle() != was_idle {
                return Poll::Ready(Ok(Event::IdlenessChanged));
            }
            has_progress |= self.forward_requests(backend, context)?;
            for channel in [&mut *self.client, &mut backend.channel] {
                let was_full = channel.is_output_full();
                let _ = channel.poll_flush(context)?;
                has_progress |= was_full && !channel.is_output_full();
            }
            // `client_connection_check_interval` needs the end of the stream.
            if self.input == ClientInput::Closed && backend.channel.poll_finish(context).is_ready()
            {
                self.input = ClientInput::Forwarded;
            }
            if !has_progress {
                return Poll::Pending;
            }
        }
    }

    /// Returns whether the client has sent anything.
    fn forward_requests(
        &mut self,
        backend: &mut Backend,
        context: &mut Context<'_>,
    ) -> Result<bool> {
        let mut has_progress = false;
        while matches!(self.input, ClientInput::Open | ClientInput::Terminated)
            && !backend.channel.is_output_full()
            && let Poll::Ready(result) = self.client.poll_message(context)
        {
            match result {
                Err(ProxyError::Io(error)) if error.kind() == ErrorKind::UnexpectedEof => {
                    self.input = ClientInput::Closed
                }
                Err(error) => return Err(error),
                Ok(_) if self.input == ClientInput::Terminated => {}
                Ok(message) => {
                    self.forward_request(&message, backend);
                    if message.get_type() == b'X' {
                        self.input = ClientInput::Terminated;
                    }
                }
            }
            has_progress = true;
        }
        Ok(has_progress)
    }
}
