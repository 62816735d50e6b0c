//! The accept loop.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use crate::{Connection, NetError, NodeCredentials, Service};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

pub fn bind_listener(address: &str) -> io::Result<TcpListener> {
    TcpListener::bind(address).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
    })
}

/// Runs `handle_connection` on a new thread for each connection that authenticates.
pub fn serve_connections(
    listener: TcpListener,
    service: Service,
    credentials: &NodeCredentials,
    handle_connection: impl Fn(Connection) -> Result<(), NetError> + Send + Sync + 'static,
) -> ! {
    let shared = Arc::new((credentials.clone(), handle_connection));
    loop {
        let shared = shared.clone();
        let spawn_result = listener.accept().and_then(|(stream, peer)| {
            std::thread::Builder::new()
                .name(format!("{}-client", service.name))
                .spawn(move || {
                    let (credentials, handle_connection) = &*shared;
                    let connection = Connection::accept(stream, service, credentials);
                    // A client with an event loop can become idle during its handshake.
                    if matches!(connection, Err(NetError::Timeout)) {
                        return;
                    }
                    match connection.and_then(handle_connection) {
                        Ok(()) | Err(NetError::Closed | NetError::Io(_)) => {}
                        Err(error) => tracing::warn!(%peer, %error, "closed a connection"),
                    }
                })
        });
        if let Err(error) = spawn_result {
            tracing::warn!(%error, "cannot accept a connection");
            std::thread::sleep(ACCEPT_RETRY_DELAY);
        }
    }
}
