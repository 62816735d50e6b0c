//! The start of a connection: TLS where it is required, then mutual challenge-response
//! authentication with the cluster secret, which is all that protects a loopback connection.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::tls::{HANDSHAKE_RECORD_TYPE, TlsSession, is_retryable, requires_tls};
use crate::{Connection, NetError};

/// The message size limit before the peer is authenticated.
pub(crate) const MAX_HANDSHAKE_BYTES: usize = 1024;
const SERVER_TIMEOUT: Duration = Duration::from_secs(10);
/// The server's first byte. The client waits for it, because PostgreSQL would otherwise read the
/// start of the handshake together with a preamble.
const GREETING: u8 = b'S';
/// The first byte from a client that does not use TLS.
const PLAINTEXT_MARKER: u8 = b'L';
const FOREIGN_PEER_MESSAGE: &str = "the peer does not speak the protocol of Lakeshared nodes";

/// A protocol that a server speaks. Both ends must agree on its name and version.
#[derive(Clone, Copy, Debug)]
pub struct Service {
    pub name: &'static str,
    pub version: u32,
}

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
}

/// `None` refuses the client.
pub(crate) type ServerProof = Option<[u8; 32]>;

/// The result compares in constant time.
fn compute_proof(secret: &str, side: &str, server: Nonce, client: Nonce) -> blake3::Hash {
    let key = blake3::derive_key("lakeshared node authentication 1", secret.as_bytes());
    blake3::keyed_hash(&key, &[side.as_bytes(), &server, &client].concat())
}

pub(crate) fn build_secret_error() -> NetError {
    NetError::Handshake("the peer has a different cluster_secret".to_owned())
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

pub(crate) fn negotiate_client_tls(
    mut stream: &TcpStream,
    secret: &str,
    timeout: Duration,
) -> Result<Option<TlsSession>, NetError> {
    if peek_byte(stream, timeout)? != GREETING {
        return Err(NetError::Handshake(FOREIGN_PEER_MESSAGE.to_owned()));
    }
    stream.read_exact(&mut [0])?;
    if requires_tls(stream.peer_addr()?.ip()) {
        return TlsSession::connect(stream, secret, timeout).map(Some);
    }
    stream.write_all(&[PLAINTEXT_MARKER])?;
    Ok(None)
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

pub(crate) fn run_client_handshake(
    connection: &mut Connection,
    service: Service,
    secret: &str,
    timeout: Duration,
) -> Result<(), NetError> {
    let challenge: ServerChallenge = connection.receiver.receive_within(timeout)?;
    if (challenge.service_name.as_str(), challenge.service_version)
        != (service.name, service.version)
    {
        return Err(NetError::Handshake(format!(
            "expected protocol {} version {}, but the peer speaks {} version {}",
            service.name, service.version, challenge.service_name, challenge.service_version
        )));
    }
    let nonce = rand::random();
    let proof = compute_proof(secret, "client", challenge.nonce, nonce).into();
    connection.sender.send(&ClientProof { nonce, proof })?;
    match connection.receiver.receive_within::<ServerProof>(timeout)? {
        Some(proof) if compute_proof(secret, "server", challenge.nonce, nonce) == proof => Ok(()),
        _ => Err(build_secret_error()),
    }
}

pub(crate) fn run_server_handshake(
    connection: &mut Connection,
    service: Service,
    secret: &str,
) -> Result<(), NetError> {
    let nonce = rand::random();
    connection.sender.send(&ServerChallenge {
        service_name: service.name.to_owned(),
        service_version: service.version,
        nonce,
    })?;
    let client: ClientProof = connection.receiver.receive_within(SERVER_TIMEOUT)?;
    let is_valid = compute_proof(secret, "client", nonce, client.nonce) == client.proof;
    let proof: ServerProof =
        is_valid.then(|| compute_proof(secret, "server", nonce, client.nonce).into());
    connection.sender.send(&proof)?;
    is_valid.then_some(()).ok_or_else(build_secret_error)
}
