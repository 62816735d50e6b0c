//! A connection to a PostgreSQL server, as a client's role.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use lakeshared_net::session_move::{LoginState, MESSAGE_TYPE};
use postgres_protocol::message::{backend, frontend};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Mutex, Notify};

use crate::Proxy;
use crate::channel::{Channel, MAX_MESSAGE_BYTES, Message, Stream, split_string, write_message};
use crate::error::{INVALID_AUTHORIZATION, ProxyError, Result, build_error, build_protocol_error};
use crate::login::Login;
use crate::scram::{ClientExchange, MECHANISM};
use crate::servers::Server;

const CANCEL_TIMEOUT: Duration = Duration::from_secs(5);

/// The last ParameterStatus message for each name.
pub(crate) type Parameters = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Clone, Copy)]
pub(crate) struct CancelKey {
    address: SocketAddr,
    process_id: i32,
    secret_key: i32,
}

/// Where a client's cancellation goes.
#[derive(Default)]
pub(crate) struct CancelTarget {
    /// It is locked during a cancellation, so that none reaches the connection's next client.
    pub(crate) key: Mutex<Option<CancelKey>>,
    /// Notified if the client has no connection.
    pub(crate) wait_cancellation: Notify,
}

impl CancelTarget {
    pub(crate) async fn cancel_statement(&self) {
        let key = self.key.lock().await;
        let Some(key) = &*key else {
            return self.wait_cancellation.notify_waiters();
        };
        let send_request = async {
            let (mut stream, mut request) =
                (TcpStream::connect(key.address).await?, BytesMut::new());
            frontend::cancel_request(key.process_id, key.secret_key, &mut request);
            stream.write_all(&request).await?;
            // The server closes the connection once it has signalled the backend.
            stream.read_u8().await
        };
        let _ = tokio::time::timeout(CANCEL_TIMEOUT, send_request).await;
    }
}

pub(crate) struct Backend {
    pub(crate) channel: Channel,
    /// That of `channel`.
    pub(crate) socket: RawFd,
    pub(crate) login: Arc<Login>,
    pub(crate) cancel_key: CancelKey,
    /// False for a server of the previous release.
    pub(crate) can_confirm_state: bool,
    pub(crate) parameters: Parameters,
}

impl Backend {
    /// `login_state` is that of the session that moves to the connection.
    pub(crate) async fn connect(
        proxy: &Proxy,
        server: &Server,
        login: &Arc<Login>,
        login_state: Option<&LoginState>,
    ) -> Result<Backend> {
        let (channel, socket, peer_address) = open_channel(proxy, server).await?;
        let mut backend = Backend {
            channel,
            socket,
            login: login.clone(),
            cancel_key: CancelKey {
                address: peer_address,
                process_id: 0,
                secret_key: 0,
            },
            can_confirm_state: false,
            parameters: Parameters::new(),
        };
        backend
            .channel
            .output
            .extend_from_slice(&login.startup_message);
        backend.authenticate_role().await?;
        loop {
            let message = backend.channel.receive_message().await?;
            record_parameter(&mut backend.parameters, &message);
            if message.get_type() == MESSAGE_TYPE {
                backend.can_confirm_state = true;
                backend.write_move_message(&login_state);
                continue;
            }
            match decode_message(&message)? {
                backend::Message::ReadyForQuery(_) => return Ok(backend),
                backend::Message::BackendKeyData(body) => {
                    (backend.cancel_key.process_id, backend.cancel_key.secret_key) =
                        (body.process_id(), body.secret_key());
                }
                _ => {}
            }
        }
    }

    pub(crate) fn write_move_message(&mut self, value: &impl serde::Serialize) {
        let body = postcard::to_stdvec(value).expect("the types are encodable");
        write_message(&mut self.channel.output, MESSAGE_TYPE, &[&body]);
    }

    async fn authenticate_role(&mut self) -> Result<()> {
        use backend::Message::{
            AuthenticationOk, AuthenticationSasl, AuthenticationSaslContinue,
            AuthenticationSaslFinal,
        };
        let (exchange, first_message) = ClientExchange::start(self.login.keys);
        let mut expected_answer = None;
        loop {
            let message = self.channel.receive_message().await?;
            let output = &mut self.channel.output;
            match decode_message(&message)? {
                AuthenticationOk if expected_answer.is_none() => return Ok(()),
                AuthenticationSasl(_) => {
                    frontend::sasl_initial_response(MECHANISM, first_message.as_bytes(), output)?
                }
                AuthenticationSaslContinue(body) => {
                    let messages = str::from_utf8(body.data())
                        .ok()
                        .and_then(|text| exchange.compute_proof(text));
                    let (proof, answer) =
                        messages.ok_or_else(|| build_protocol_error("SCRAM challenge"))?;
                    frontend::sasl_response(proof.as_bytes(), output)?;
                    expected_answer = Some(answer);
                }
                AuthenticationSaslFinal(body)
                    if expected_answer.as_ref().map(String::as_bytes) == Some(body.data()) =>
                {
                    expected_answer = None
                }
                _ => {
                    return Err(build_error(
                        INVALID_AUTHORIZATION,
                        "the server does not accept the proxy's SCRAM login",
                    ));
                }
            }
        }
    }

    /// Sends the output, and returns the messages that precede the next ReadyForQuery. It appends each
    /// NotificationResponse to `notifications`. The connection stays usable after an SQL error.
    pub(crate) async fn receive_reply(
        &mut self,
        notifications: &mut BytesMut,
    ) -> Result<Vec<Message>> {
        let (mut messages, mut first_error) = (Vec::new(), None);
        loop {
            let message = match self.channel.receive_message().await {
                Ok(message) => message,
                Err(error) => return Err(first_error.unwrap_or(error)),
            };
            record_parameter(&mut self.parameters, &message);
            match message.get_type() {
                backend::READY_FOR_QUERY_TAG => return first_error.map_or(Ok(messages), Err),
                backend::NOTIFICATION_RESPONSE_TAG => notifications.extend_from_slice(&message.0),
                backend::ERROR_RESPONSE_TAG => {
                    first_error.get_or_insert(ProxyError::from_response(&message));
                }
                _ => messages.push(message),
            }
        }
    }

    /// Keeps the server from logging a lost connection.
    pub(crate) async fn close_session(mut self) {
        frontend::terminate(&mut self.channel.output);
        let _ = tokio::time::timeout(Duration::ZERO, self.channel.flush_output()).await;
    }
}

pub(crate) fn record_parameter(parameters: &mut Parameters, message: &Message) {
    if message.get_type() == backend::PARAMETER_STATUS_TAG {
        let (name, _) = split_string(message.get_body());
        parameters.insert(name.to_vec(), message.0.to_vec());
    }
}

/// Also returns the socket, and the address that the name of `server` resolves to.
pub(crate) async fn open_channel(
    proxy: &Proxy,
    server: &Server,
) -> Result<(Channel, RawFd, SocketAddr)> {
    let address = &server.node.address;
    let mut stream = TcpStream::connect(address).await?;
    lakeshared_net::configure_socket(&stream)?;
    lakeshared_net::set_frequent_probes(stream.as_raw_fd(), true)?;
    let (socket, peer_address) = (stream.as_raw_fd(), stream.peer_addr()?);
    let (host, _) = lakeshared_config::split_address(address).unwrap_or_default();
    let stream: Box<dyn Stream> = if lakeshared_net::is_tls_host(host) {
        let mut request = BytesMut::new();
        frontend::ssl_request(&mut request);
        stream.write_all(&request).await?;
        if stream.read_u8().await? != b'S' {
            return Err(std::io::Error::other(format!("{address} refuses TLS")).into());
        }
        let name = host.to_owned().try_into().map_err(std::io::Error::other)?;
        Box::new(proxy.tls_connector.connect(name, stream).await?)
    } else {
        Box::new(stream)
    };
    Ok((
        Channel::new(stream, MAX_MESSAGE_BYTES),
        socket,
        peer_address,
    ))
}

pub(crate) fn decode_message(message: &Message) -> Result<backend::Message> {
    if message.get_type() == backend::ERROR_RESPONSE_TAG {
        return Err(ProxyError::from_response(message));
    }
    Ok(backend::Message::parse(&mut message.0[..].into())?.expect("the message is complete"))
}
