//! Authenticated, checksummed message connections between nodes.
//!
//! A frame is a little-endian `u32` payload length, a `u32` CRC-32C of the payload, and the
//! payload: one postcard-encoded message. Sockets are blocking unless a caller opts out, and a
//! server runs one thread per connection. Off loopback, the frames travel in TLS 1.3.

mod certificate;
mod connection;
mod connector;
mod forwarded_client;
mod frame;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod handshake;
mod peer_loss;
mod recent_terms;
mod server;
pub mod session_move;
mod tls;
mod tool_login;

pub use certificate::{CertificateAuthority, Identity};
pub use connection::{Connection, Receiver, Sender, configure_socket};
pub use connector::Connector;
pub use forwarded_client::ForwardedClient;
pub use frame::{MAX_MESSAGE_BYTES, check_message_size};
pub use lakeshared_types::{NodeCredentials, Service};
pub use peer_loss::{PEER_CHECK_INTERVAL, PeerState, read_peer_state, set_frequent_probes};
pub use recent_terms::{
    RecentTerms, get_terms_version, set_peer_terms_handler, set_recent_terms, share_recent_terms,
};
pub use server::{bind_listener, serve_connections};
pub use tls::{build_crypto_provider, is_tls_host};
pub use tool_login::{
    ANY_DATABASE_SUFFIX, SESSION_OPTIONS, TOOL_APPLICATION_NAME, TOOL_ROLE, derive_tool_password,
};

#[derive(Debug, thiserror::Error)]
pub enum NetError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("the peer closed the connection")]
    Closed,
    #[error("timed out waiting for the peer")]
    Timeout,
    #[error("a message of {byte_count} bytes exceeds the limit of {limit} bytes")]
    TooLarge { byte_count: usize, limit: usize },
    #[error("a message failed its checksum")]
    Checksum,
    #[error("malformed message: {0}")]
    Encoding(#[from] postcard::Error),
    #[error("handshake failed: {0}")]
    Handshake(String),
    #[error("handshake failed: the peer has a different cluster_secret")]
    WrongSecret,
    #[error("TLS failed: {0}")]
    Tls(#[from] rustls::Error),
    #[error("cannot issue a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
}
