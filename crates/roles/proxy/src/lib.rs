//! The proxy: one address for the writer and one for the readers.
//!
//! A client keeps its server connection until another client waits for one, or the server stops. It
//! then carries its settings and prepared statements to its next connection. See `docs/proxy.md`.

mod access_check;
mod backend;
mod channel;
mod error;
mod legacy_state;
mod login;
mod pool;
mod scram;
mod servers;
mod session;
mod session_state;
mod tracker;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use lakeshared_config::{ClusterConfig, NodeContext, Role, split_address};
use lakeshared_net::{CertificateAuthority, bind_listener, build_crypto_provider};
use parking_lot::Mutex;
use rustls::crypto::ring::cipher_suite;
use tokio::net::TcpListener;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::backend::CancelTarget;
use crate::servers::Servers;
pub use crate::tracker::parse_client_input;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

struct Proxy {
    config: ClusterConfig,
    servers: Arc<Servers>,
    tls_acceptor: TlsAcceptor,
    /// The `tls-server-end-point` channel binding of `tls_acceptor`.
    certificate_hash: Vec<u8>,
    tls_connector: TlsConnector,
    /// By the process ID and secret key that each client has received.
    cancel_targets: Mutex<HashMap<u64, Arc<CancelTarget>>>,
}

/// Runs the node until the process is terminated.
pub fn run_node(context: &NodeContext) -> anyhow::Result<()> {
    let config = &context.config;
    let node = config.get_node(&context.name)?;
    let (host, _) = split_address(&node.address).context("the node's address has no port")?;
    let identity = CertificateAuthority::derive(&config.cluster_secret.0)?.issue_identity(host)?;
    let certificate = identity.certificate.der().clone();
    // Like PostgreSQL, it also accepts TLS 1.2 from clients.
    let mut provider = Arc::unwrap_or_clone(build_crypto_provider());
    provider.cipher_suites.extend([
        cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
        cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384,
    ]);
    let server_config = rustls::ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(vec![certificate.clone()], identity.key.into())?;
    let reader_address = node
        .reader_address
        .as_ref()
        .context("a proxy needs a reader_address")?;
    let listen = |address| {
        let listener = bind_listener(address)?;
        listener.set_nonblocking(true)?;
        TcpListener::from_std(listener)
    };
    tokio::runtime::Runtime::new()?.block_on(async {
        // The writer's address is last, because it shows that the node has started.
        let (reader_listener, writer_listener) =
            (listen(reader_address)?, listen(&context.address)?);
        let proxy = Arc::new(Proxy {
            config: config.clone(),
            servers: Servers::start(config),
            tls_acceptor: Arc::new(server_config).into(),
            certificate_hash: scram::compute_hash(&certificate).to_vec(),
            tls_connector: Arc::new(lakeshared_sql_client::build_tls_config(config)?).into(),
            cancel_targets: Mutex::default(),
        });
        tokio::spawn(accept_clients(proxy.clone(), reader_listener, Role::Reader));
        accept_clients(proxy, writer_listener, Role::Writer).await;
        Ok(())
    })
}

async fn accept_clients(proxy: Arc<Proxy>, listener: TcpListener, role: Role) {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => drop(tokio::spawn(login::serve_client(
                proxy.clone(),
                stream,
                role,
            ))),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}
