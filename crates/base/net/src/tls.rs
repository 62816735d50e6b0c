//! Mutually authenticated TLS 1.3 on a socket whose two directions can be on different threads.
//!
//! The session's lock covers only encryption and decryption, never a system call.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{self, cipher_suite, kx_group};
use rustls::pki_types::PrivateKeyDer;
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{ClientConfig, ClientConnection, ServerConfig, ServerConnection};

use crate::frame::FrameDecoder;
use crate::{CertificateAuthority, NetError};

/// The first byte of a TLS client's first record.
pub(crate) const HANDSHAKE_RECORD_TYPE: u8 = 22;
/// The name in every node's certificate. Nodes prove membership, not a host name.
const NODE_NAME: &str = "node.lakeshared.invalid";
const READ_BUFFER_BYTES: usize = 128 << 10;

/// Returns whether connections to a server at `address` use TLS. The other addresses of
/// 127.0.0.0/8 do, so that a multi-host cluster can be tried on one machine.
pub(crate) fn requires_tls(address: IpAddr) -> bool {
    let address = address.to_canonical();
    address != Ipv4Addr::LOCALHOST && address != Ipv6Addr::LOCALHOST
}

/// Applies the same rule to a host name or IP address that is not resolved.
pub fn is_tls_host(host: &str) -> bool {
    host != "localhost" && host.parse().map_or(true, requires_tls)
}

/// Returns the algorithms of all TLS connections of the cluster.
#[expect(deprecated, reason = "the S3 client already links ring")]
pub fn build_crypto_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![
            cipher_suite::TLS13_AES_128_GCM_SHA256,
            cipher_suite::TLS13_AES_256_GCM_SHA384,
        ],
        // P-384 takes milliseconds, and is chosen if it is offered. PostgreSQL uses P-256.
        kx_groups: vec![kx_group::X25519, kx_group::SECP256R1],
        ..ring::default_provider()
    })
}

#[derive(Clone)]
struct Configs {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl Configs {
    fn build(secret: &str) -> Result<Configs, NetError> {
        let authority = CertificateAuthority::derive(secret)?;
        let roots = Arc::new(authority.build_root_store()?);
        let identity = authority.issue_identity(NODE_NAME)?;
        let chain = vec![identity.certificate.der().clone()];
        let key = PrivateKeyDer::from(identity.key);
        let provider = build_crypto_provider();

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        client.resumption = Resumption::disabled();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build();
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.expect("the root store is not empty"))
            .with_single_cert(chain, key)?;
        server.send_tls13_tickets = 0;
        Ok(Configs {
            client: Arc::new(client),
            server: Arc::new(server),
        })
    }

    /// Reuses the result of the previous call, because a process has one secret.
    fn load(secret: &str) -> Result<Configs, NetError> {
        static CACHE: Mutex<Option<(String, Configs)>> = Mutex::new(None);
        let mut cache = CACHE.lock();
        match &*cache {
            Some((cached_secret, configs)) if cached_secret == secret => Ok(configs.clone()),
            _ => {
                let entry = cache.insert((secret.to_owned(), Configs::build(secret)?));
                Ok(entry.1.clone())
            }
        }
    }
}

pub(crate) struct TlsHandshake(Box<rustls::Connection>);

impl TlsHandshake {
    pub(crate) fn start_client(secret: &str) -> Result<TlsHandshake, NetError> {
        let name = NODE_NAME.try_into().expect("NODE_NAME is a DNS name");
        let session = ClientConnection::new(Configs::load(secret)?.client, name)?;
        Ok(TlsHandshake(Box::new(session.into())))
    }

    pub(crate) fn is_complete(&self) -> bool {
        !self.0.is_handshaking() && !self.0.wants_write()
    }

    /// Reads or writes once. Returns false if `stream` would block, times out or is interrupted.
    pub(crate) fn transfer_records(&mut self, mut stream: &TcpStream) -> Result<bool, NetError> {
        let result = match self.0.wants_write() {
            true => self.0.write_tls(&mut stream),
            false => self.0.read_tls(&mut stream),
        };
        match result {
            Ok(0) => return Err(NetError::Closed),
            Ok(_) => {}
            Err(error) if is_retryable(&error) => return Ok(false),
            Err(error) => return Err(error.into()),
        }
        if let Err(error) = self.0.process_new_packets() {
            // The alert only improves the peer's message.
            let _ = self.0.write_tls(&mut stream);
            return Err(match error {
                rustls::Error::InvalidCertificate(_) => NetError::WrongSecret,
                error => error.into(),
            });
        }
        Ok(true)
    }

    pub(crate) fn into_session(mut self) -> TlsSession {
        self.0.set_buffer_limit(None);
        TlsSession(Arc::new(Mutex::new(*self.0)))
    }
}

#[derive(Clone)]
pub(crate) struct TlsSession(Arc<Mutex<rustls::Connection>>);

impl TlsSession {
    pub(crate) fn accept(
        stream: &TcpStream,
        secret: &str,
        timeout: Duration,
    ) -> Result<TlsSession, NetError> {
        let session = ServerConnection::new(Configs::load(secret)?.server)?;
        let (mut handshake, start_time) = (TlsHandshake(Box::new(session.into())), Instant::now());
        stream.set_read_timeout(Some(timeout))?;
        while !handshake.is_complete() {
            handshake.transfer_records(stream)?;
            if handshake.0.is_handshaking() && start_time.elapsed() >= timeout {
                return Err(NetError::Timeout);
            }
        }
        stream.set_read_timeout(None)?;
        Ok(handshake.into_session())
    }

    /// Appends to `output` the records that carry `plaintext`, and any pending key update.
    pub(crate) fn encrypt(&self, plaintext: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
        let mut session = self.0.lock();
        session.writer().write_all(plaintext)?;
        while session.wants_write() {
            session.write_tls(output)?;
        }
        Ok(())
    }
}

pub(crate) fn is_retryable(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted)
}

/// The receiving direction. It keeps no complete record, so that a socket that is not readable
/// and a decoder without a message together mean that no message has arrived.
pub(crate) struct TlsReader {
    session: TlsSession,
    buffer: Vec<u8>,
}

impl TlsReader {
    pub(crate) fn new(session: TlsSession, decoder: &mut FrameDecoder) -> io::Result<TlsReader> {
        // The last read of the handshake can include the peer's first message.
        move_plaintext(&mut session.0.lock(), decoder)?;
        Ok(TlsReader {
            session,
            buffer: vec![0; READ_BUFFER_BYTES],
        })
    }

    /// Reads once from `stream`, decrypts into `decoder`, and returns the number of bytes read.
    pub(crate) fn read_into(
        &mut self,
        mut stream: &TcpStream,
        decoder: &mut FrameDecoder,
    ) -> io::Result<usize> {
        let byte_count = stream.read(&mut self.buffer)?;
        let mut ciphertext = &self.buffer[..byte_count];
        while !ciphertext.is_empty() {
            let mut session = self.session.0.lock();
            if session.read_tls(&mut ciphertext)? == 0 {
                return Ok(0);
            }
            move_plaintext(&mut session, decoder)?;
        }
        Ok(byte_count)
    }
}

fn move_plaintext(session: &mut rustls::Connection, decoder: &mut FrameDecoder) -> io::Result<()> {
    let state = session.process_new_packets().map_err(io::Error::other)?;
    let mut remaining_bytes = state.plaintext_bytes_to_read();
    while remaining_bytes > 0 {
        remaining_bytes -= decoder.read_from(session.reader())?;
    }
    Ok(())
}
