//! An authenticated client, which alternates between having a server connection and having none.
//!
//! No request is ever sent twice: if a server connection fails, the client's is closed too.

use std::future::poll_fn;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use lakeshared_config::Role;
use tokio::time::{sleep, timeout};

use crate::Proxy;
use crate::backend::{Backend, CancelTarget};
use crate::channel::{Channel, write_message};
use crate::error::{
    CANNOT_CONNECT_NOW, CONNECTION_FAILURE, ProxyError, Result, TOO_MANY_CONNECTIONS, build_error,
};
use crate::login::Login;
use crate::pool::Slot;
use crate::servers::{Server, ServerState};
use crate::session_state::{Settings, export_state, import_settings};
use crate::tracker::Tracker;

const RETRY_DELAY: Duration = Duration::from_millis(50);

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
                    result = operation(server) => match result {
                        Err(error) if error.is_transient() => last_error = Some(error),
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

struct Attachment {
    server: Arc<Server>,
    backend: Backend,
    slot: Slot,
}

enum Event {
    IdlenessChanged,
    Terminated,
}

struct Session<'a> {
    proxy: &'a Proxy,
    client: &'a mut Channel,
    role: Role,
    login: Arc<Login>,
    login_hash: u64,
    cancel_target: Arc<CancelTarget>,
    /// As of the last time that the session left a server connection.
    settings: Settings,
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
        settings: Settings::new(),
        tracker: Tracker::default(),
    };
    let result = session.serve_requests(key).await;
    proxy.cancel_targets.lock().remove(&key);
    result
}

impl Session<'_> {
    async fn serve_requests(&mut self, cancel_key: u64) -> Result<()> {
        let mut attachment = self.attach_server().await?;
        let output = &mut self.client.output;
        attachment
            .backend
            .parameters
            .values()
            .for_each(|message| output.extend_from_slice(message));
        write_message(output, b'K', &[&cancel_key.to_be_bytes()]);
        write_message(output, b'Z', &[b"I"]);
        while self.use_attachment(attachment).await? {
            let message = loop {
                let message = self.client.receive_message().await?;
                match message.get_type() {
                    b'X' => return Ok(()),
                    // The rest of a COPY that has failed.
                    b'd' | b'c' | b'f' => {}
                    _ => break message,
                }
            };
            attachment = self.attach_server().await?;
            self.tracker
                .forward_request(&message, &mut attachment.backend.channel.output);
        }
        Ok(())
    }

    async fn attach_server(&self) -> Result<Attachment> {
        let attachment = tokio::select! {
            result = Box::pin(retry_on_servers(self.proxy, self.role, |server| self.connect_to_server(server))) => result?,
            () = self.cancel_target.wait_cancellation.notified() => {
                return Err(build_error("57014", "the statement was canceled while it waited for a server connection"));
            }
        };
        *self.cancel_target.key.lock().await = Some(attachment.backend.cancel_key);
        Ok(attachment)
    }

    async fn connect_to_server(&self, server: Arc<Server>) -> Result<Attachment> {
        let (slot, mut previous_backend) = tokio::select! {
            grant = server.pool.acquire_slot(self.login_hash) => grant,
            () = self.proxy.servers.wait_for_alternative(&server), if self.role == Role::Reader => {
                return Err(build_error(TOO_MANY_CONNECTIONS, "the reader has no free connection"));
            }
        };
        if let Some(backend) = previous_backend.take_if(|backend| {
            backend.login != self.login
                || backend.reload_time != *server.reload_time.lock()
                || self.login.is_replication
        }) {
            backend.close_session().await;
        }
        let is_reused = previous_backend.is_some();
        let mut backend = match previous_backend {
            Some(backend) => backend,
            None => Backend::connect(self.proxy, &server, &self.login).await?,
        };
        import_settings(&mut backend, is_reused, &self.settings).await?;
        Ok(Attachment {
            server,
            backend,
            slot,
        })
    }

    /// Returns true once the session has left the connection, or false if the client has terminated.
    async fn use_attachment(&mut self, attachment: Attachment) -> Result<bool> {
        let Attachment {
            server,
            mut backend,
            slot,
        } = attachment;
        let mut states = server.state.subscribe();
        let mut is_pinned = self.login.is_replication;
        loop {
            let (state, is_idle) = (*states.borrow_and_update(), self.tracker.is_idle());
            let waiter = match state {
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
                        Event::Terminated => break,
                    },
                    _ = states.changed() => continue,
                },
            };
            // The client gets its last reply without waiting for the export.
            let _ = poll_fn(|context| Poll::Ready(self.client.poll_flush(context))).await?;
            let exported_state = tokio::select! {
                result = export_state(&mut backend, &mut self.client.output), if !self.login.is_replication => match result {
                    Err(ProxyError::Sql(..)) => None,
                    result => result?,
                },
                _ = states.wait_for(|state| *state == ServerState::Replaced || self.login.is_replication) => None,
            };
            let Some(exported_state) = exported_state else {
                waiter.ok_or_else(|| {
                    build_error(
                        "57P01",
                        "the server is stopping, and the session has state that cannot move",
                    )
                })?;
                self.tracker.add_missing_statements(Vec::new());
                is_pinned = true;
                continue;
            };
            self.settings = exported_state.settings;
            self.tracker
                .add_missing_statements(exported_state.statements);
            *self.cancel_target.key.lock().await = None;
            match waiter {
                Some(waiter) if exported_state.is_unsharable => {
                    backend.close_session().await;
                    waiter.pass_slot(slot, None);
                }
                Some(waiter) => waiter.pass_slot(slot, Some(backend)),
                None => backend.close_session().await,
            }
            return Ok(true);
        }
        backend.channel.flush_output().await?;
        Ok(false)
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
                && let Poll::Ready(message) = backend.channel.poll_message(context)?
            {
                backend.record_parameter(&message);
                if self.tracker.accept_reply(&message)? {
                    self.client.output.extend_from_slice(&message.0);
                }
                has_progress = true;
            }
            if self.tracker.is_idle() != was_idle {
                return Poll::Ready(Ok(Event::IdlenessChanged));
            }
            while !backend.channel.is_output_full()
                && let Poll::Ready(message) = self.client.poll_message(context)?
            {
                self.tracker
                    .forward_request(&message, &mut backend.channel.output);
                if message.get_type() == b'X' {
                    return Poll::Ready(Ok(Event::Terminated));
                }
                has_progress = true;
            }
            for channel in [&mut *self.client, &mut backend.channel] {
                let was_full = channel.is_output_full();
                let _ = channel.poll_flush(context)?;
                has_progress |= was_full && !channel.is_output_full();
            }
            if !has_progress {
                return Poll::Pending;
            }
        }
    }
}
