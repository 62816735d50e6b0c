//! The start of a connection: TLS where it is required, then mutual challenge-response
//! authentication with the cluster secret, which is all that protects a loopback connection.
//! Both ends then compare their log IDs, because clusters from one file share the secret.
//!
//! The server states its highest protocol version, and the client selects one. These messages are
//! the same in all versions.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::recent_terms::{get_recent_terms, handle_peer_terms};
use crate::tls::{HANDSHAKE_RECORD_TYPE, TlsHandshake, TlsSession, is_retryable, requires_tls};
use crate::{Connection, NetError, NodeCredentials, Service};

/// The message size limit before the peer is authenticated.
pub(crate) const MAX_HANDSHAKE_BYTES: usize = 1024;
const SERVER_TIMEOUT: Duration = Duration::from_secs(10);
/// The server's first byte. The client waits for it, because PostgreSQL would otherwise read the
/// start of the handshake together with a preamble.
const GREETING: u8 = b'S';
/// The first byte from a client that does not use TLS.
const PLAINTEXT_MARKER: u8 = b'L';
const FOREIGN_PEER_MESSAGE: &str = "the peer does not speak the protocol of Lakeshared nodes";

type Nonce = [u8; 16];

#[derive(Serialize, Deserialize)]
pub(crate) struct ServerChallenge {
    service_name: String,
    service_version: u32,
    nonce: Nonce,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ClientProof {
    nonce: Nonce,
    proof: [u8; 32],
    log_id: Option<u64>,
    recent_terms: Vec<u8>,
    protocol_version: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ServerProof {
    WrongSecret,
    /// The proof, and the server's log ID and recent terms.
    Accepted([u8; 32], Option<u64>, Vec<u8>),
    UnsupportedVersion {
        min_version: u32,
    },
}

/// The result compares in constant time.
fn compute_proof(secret: &str, side: &str, server: Nonce, client: Nonce) -> blake3::Hash {
    let key = blake3::derive_key("lakeshared node authentication 1", secret.as_bytes());
    blake3::keyed_hash(&key, &[side.as_bytes(), &server, &client].concat())
}

fn build_version_error(service: Service, peer_name: &str, peer_version: u32) -> NetError {
    NetError::Handshake(format!(
        "expected protocol {} version {} to {}, but the peer speaks {peer_name} version {peer_version}",
        service.name, service.min_version, service.version
    ))
}

fn check_log_id(credentials: &NodeCredentials, peer_log_id: Option<u64>) -> Result<(), NetError> {
    match credentials.log_id.zip(peer_log_id) {
        Some((own_id, peer_id)) if own_id != peer_id => Err(NetError::Handshake(format!(
            "the peer belongs to another cluster: its log ID is {peer_id:016x}, not \
             {own_id:016x}; check object_store.prefix, and stop the nodes of earlier clusters"
        ))),
        _ => Ok(()),
    }
}

fn peek_byte(stream: &TcpStream, timeout: Duration) -> Result<u8, NetError> {
    let (mut byte, start_time) = ([0], Instant::now());
    stream.set_read_timeout(Some(timeout))?;
    loop {
        match stream.peek(&mut byte) {
            Ok(0) => return Err(NetError::Closed),
            Ok(_) => break,
            Err(error) if !is_retryable(&error) => return Err(error.into()),
            Err(_) if start_time.elapsed() >= timeout => return Err(NetError::Timeout),
            Err(_) => {}
        }
    }
    stream.set_read_timeout(None)?;
    Ok(byte[0])
}

pub(crate) fn negotiate_server_tls(
    mut stream: &TcpStream,
    secret: &str,
) -> Result<Option<TlsSession>, NetError> {
    stream.write_all(&[GREETING])?;
    let address = stream.local_addr()?;
    let message = match peek_byte(stream, SERVER_TIMEOUT)? {
        HANDSHAKE_RECORD_TYPE => {
            return TlsSession::accept(stream, secret, SERVER_TIMEOUT).map(Some);
        }
        PLAINTEXT_MARKER if !requires_tls(address.ip()) => {
            stream.read_exact(&mut [0])?;
            return Ok(None);
        }
        PLAINTEXT_MARKER => format!("connections to {address} require TLS"),
        _ => FOREIGN_PEER_MESSAGE.to_owned(),
    };
    Err(NetError::Handshake(message))
}

/// What a client expects from the server next.
enum ClientStep {
    Greeting,
    Tls(TlsHandshake),
    Challenge(Connection),
    Proof(Connection, blake3::Hash),
}

/// The client's side, for both blocking and non-blocking sockets. Its messages are far smaller than
/// a socket's send buffer, so it waits only to read.
pub(crate) struct ClientHandshake {
    pub(crate) stream: Arc<TcpStream>,
    service: Service,
    credentials: NodeCredentials,
    step: ClientStep,
    step_timeout: Duration,
    step_start_time: Instant,
}

impl ClientHandshake {
    pub(crate) fn start(
        stream: TcpStream,
        service: Service,
        credentials: &NodeCredentials,
        step_timeout: Duration,
    ) -> Result<ClientHandshake, NetError> {
        stream.set_read_timeout(Some(step_timeout))?;
        Ok(ClientHandshake {
            stream: Arc::new(stream),
            service,
            credentials: credentials.clone(),
            step: ClientStep::Greeting,
            step_timeout,
            step_start_time: Instant::now(),
        })
    }

    /// Returns `None` if a read would block or is interrupted. Any other result is final.
    pub(crate) fn poll_connection(&mut self) -> Result<Option<Connection>, NetError> {
        self.step = loop {
            self.step = match std::mem::replace(&mut self.step, ClientStep::Greeting) {
                ClientStep::Greeting => match self.receive_greeting()? {
                    Some(step) => step,
                    None => break ClientStep::Greeting,
                },
                ClientStep::Tls(mut tls) => {
                    while !tls.is_complete() && tls.transfer_records(&self.stream)? {}
                    if !tls.is_complete() {
                        break ClientStep::Tls(tls);
                    }
                    let session = Some(tls.into_session());
                    ClientStep::Challenge(Connection::new(self.stream.clone(), session)?)
                }
                ClientStep::Challenge(mut connection) => match connection.receiver.try_receive()? {
                    Some(challenge) => self.answer_challenge(connection, &challenge)?,
                    None => break ClientStep::Challenge(connection),
                },
                ClientStep::Proof(mut connection, expected_proof) => {
                    match connection.receiver.try_receive::<ServerProof>()? {
                        Some(ServerProof::Accepted(proof, log_id, terms))
                            if expected_proof == proof =>
                        {
                            check_log_id(&self.credentials, log_id)?;
                            handle_peer_terms(&terms)?;
                        }
                        Some(ServerProof::UnsupportedVersion { min_version }) => {
                            let name = self.service.name;
                            return Err(build_version_error(self.service, name, min_version));
                        }
                        Some(_) => return Err(NetError::WrongSecret),
                        None => break ClientStep::Proof(connection, expected_proof),
                    }
                    self.stream.set_read_timeout(None)?;
                    connection.lift_size_limit();
                    return Ok(Some(connection));
                }
            };
            self.step_start_time = Instant::now();
        };
        match self.step_start_time.elapsed() < self.step_timeout {
            true => Ok(None),
            false => Err(NetError::Timeout),
        }
    }

    fn receive_greeting(&self) -> Result<Option<ClientStep>, NetError> {
        let (mut stream, mut byte) = (&*self.stream, [0]);
        match stream.read(&mut byte) {
            Ok(0) => return Err(NetError::Closed),
            Ok(_) if byte == [GREETING] => {}
            Ok(_) => return Err(NetError::Handshake(FOREIGN_PEER_MESSAGE.to_owned())),
            Err(error) if is_retryable(&error) => return Ok(None),
            Err(error) => return Err(error.into()),
        }
        if requires_tls(stream.peer_addr()?.ip()) {
            return Ok(Some(ClientStep::Tls(TlsHandshake::start_client(
                &self.credentials.secret,
            )?)));
        }
        stream.write_all(&[PLAINTEXT_MARKER])?;
        let connection = Connection::new(self.stream.clone(), None)?;
        Ok(Some(ClientStep::Challenge(connection)))
    }

    fn answer_challenge(
        &self,
        mut connection: Connection,
        challenge: &ServerChallenge,
    ) -> Result<ClientStep, NetError> {
        let (service, peer_name) = (self.service, &challenge.service_name);
        let protocol_version = service.version.min(challenge.service_version);
        if peer_name != service.name || protocol_version < service.min_version {
            let peer_version = challenge.service_version;
            return Err(build_version_error(service, peer_name, peer_version));
        }
        connection.protocol_version = protocol_version;
        let nonce = rand::random();
        let proof =
            compute_proof(&self.credentials.secret, "client", challenge.nonce, nonce).into();
        let log_id = self.credentials.log_id;
        connection.sender.send(&ClientProof {
            nonce,
            proof,
            log_id,
            recent_terms: get_recent_terms(),
            protocol_version,
        })?;
        let expected_proof =
            compute_proof(&self.credentials.secret, "server", challenge.nonce, nonce);
        Ok(ClientStep::Proof(connection, expected_proof))
    }
}

pub(crate) fn run_server_handshake(
    connection: &mut Connection,
    service: Service,
    credentials: &NodeCredentials,
) -> Result<(), NetError> {
    let (secret, nonce) = (&credentials.secret, rand::random());
    connection.sender.send(&ServerChallenge {
        service_name: service.name.to_owned(),
        service_version: service.version,
        nonce,
    })?;
    let client: ClientProof = connection.receiver.receive_within(SERVER_TIMEOUT)?;
    let is_valid = compute_proof(secret, "client", nonce, client.nonce) == client.proof;
    let proof = compute_proof(secret, "server", nonce, client.nonce).into();
    if !is_valid {
        connection.sender.send(&ServerProof::WrongSecret)?;
        return Err(NetError::WrongSecret);
    }
    let (min_version, version) = (service.min_version, client.protocol_version);
    if !(min_version..=service.version).contains(&version) {
        (connection.sender).send(&ServerProof::UnsupportedVersion { min_version })?;
        return Err(build_version_error(service, service.name, version));
    }
    connection.protocol_version = version;
    let proof = ServerProof::Accepted(proof, credentials.log_id, get_recent_terms());
    connection.sender.send(&proof)?;
    check_log_id(credentials, client.log_id)?;
    handle_peer_terms(&client.recent_terms)
}
