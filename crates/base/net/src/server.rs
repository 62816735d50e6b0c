//! The accept loop.

use std::collections::VecDeque;
use std::io;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use nix::sys::resource::{Resource, getrlimit};

use crate::{Connection, NetError, NodeCredentials, Service};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Each unauthenticated connection takes a thread. An idle backend can leave one unfinished, so the
/// limit must exceed a connection pool.
const MAX_HANDSHAKE_COUNT: u64 = 2048;
/// It also takes two file descriptors, so that together they take an eighth of the process's limit.
const DESCRIPTOR_LIMIT_PER_HANDSHAKE: u64 = 16;
/// At the limit, a new connection replaces the oldest handshake once that has taken this long.
const CONTENDED_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const HANDSHAKE_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The start times and sockets of the handshakes in progress, oldest first.
#[derive(Default)]
struct Handshakes(VecDeque<(Instant, Weak<TcpStream>)>);

impl Handshakes {
    /// Waits until the count is below the limit. The handshake counts until the result is dropped.
    fn admit_stream(&mut self, stream: &TcpStream) -> io::Result<Arc<TcpStream>> {
        let (descriptor_limit, _) = getrlimit(Resource::RLIMIT_NOFILE)?;
        let max_count = compute_max_handshake_count(descriptor_limit);
        loop {
            self.0.retain(|(_, socket)| socket.strong_count() > 0);
            if self.0.len() < max_count as usize {
                let socket = Arc::new(stream.try_clone()?);
                self.0.push_back((Instant::now(), Arc::downgrade(&socket)));
                return Ok(socket);
            }
            let (start_time, socket) = &self.0[0];
            if start_time.elapsed() >= CONTENDED_HANDSHAKE_TIMEOUT
                && let Some(socket) = socket.upgrade()
            {
                let _ = socket.shutdown(Shutdown::Both);
            }
            std::thread::sleep(HANDSHAKE_POLL_INTERVAL);
        }
    }
}

fn compute_max_handshake_count(descriptor_limit: u64) -> u64 {
    (descriptor_limit / DESCRIPTOR_LIMIT_PER_HANDSHAKE).clamp(1, MAX_HANDSHAKE_COUNT)
}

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
    let mut handshakes = Handshakes::default();
    loop {
        let shared = shared.clone();
        let spawn_result = listener.accept().and_then(|(stream, peer)| {
            let handshake = handshakes.admit_stream(&stream)?;
            std::thread::Builder::new()
                .name(format!("{}-client", service.name))
                .spawn(move || {
                    let (credentials, handle_connection) = &*shared;
                    let connection = Connection::accept(stream, service, credentials);
                    drop(handshake);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handshake_count_is_at_most_2048_at_any_descriptor_limit() {
        let limits = [8, 1024, 32_767, 32_768, 1 << 20, u64::MAX];
        let expected_counts = [1, 64, 2047, 2048, 2048, 2048];
        assert_eq!(limits.map(compute_max_handshake_count), expected_counts);
    }
}
