//! Applies a server's access rules before the password exchange, as PostgreSQL does, so that a rejected
//! client cannot test passwords. The server applies them again to each connection that the client uses.

use std::collections::HashSet;
use std::time::SystemTime;

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::Proxy;
use crate::backend::{decode_message, open_channel};
use crate::error::Result;
use crate::scram::compute_hash;
use crate::servers::Server;

/// These connections are not part of the pool.
const MAX_CONCURRENT_CHECK_COUNT: usize = 4;
const MAX_CACHED_LOGIN_COUNT: usize = 100_000;

pub(crate) struct AccessCheck {
    /// The server's `reload_time`, and a hash of everything else that the rules can depend on.
    admitted_logins: Mutex<HashSet<(SystemTime, [u8; 32])>>,
    permits: Semaphore,
}

impl Default for AccessCheck {
    fn default() -> AccessCheck {
        AccessCheck {
            admitted_logins: Mutex::default(),
            permits: Semaphore::new(MAX_CONCURRENT_CHECK_COUNT),
        }
    }
}

/// Returns the error with which `server` answers `startup_message`, if it does not ask for a password.
pub(crate) async fn check_access(
    proxy: &Proxy,
    server: &Server,
    startup_message: &[u8],
    memberships: &str,
) -> Result<()> {
    let AccessCheck {
        admitted_logins,
        permits,
    } = &server.access_check;
    let hash = compute_hash(&[startup_message, memberships.as_bytes()].concat());
    let key = (*server.reload_time.lock(), hash);
    if admitted_logins.lock().contains(&key) {
        return Ok(());
    }
    let _permit = permits.acquire().await;
    if admitted_logins.lock().contains(&key) {
        return Ok(());
    }
    let (mut channel, ..) = open_channel(proxy, server).await?;
    channel.output.extend_from_slice(startup_message);
    decode_message(&channel.receive_message().await?)?;
    channel.finish_output().await?;
    let mut logins = admitted_logins.lock();
    if logins.len() >= MAX_CACHED_LOGIN_COUNT {
        logins.clear();
    }
    logins.insert(key);
    Ok(())
}
