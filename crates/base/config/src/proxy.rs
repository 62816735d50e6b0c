//! Settings of proxies.

use std::num::NonZeroUsize;
use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ProxySettings {
    /// Limits each proxy's connections to each server. Without it, the proxies share 90% of the
    /// server's unreserved connections equally.
    pub max_server_connections: Option<NonZeroUsize>,
    /// How long a login or a statement waits for a server connection.
    #[serde(with = "humantime_serde")]
    pub wait_timeout: Duration,
    /// How long a stopping server waits for the transactions of the proxies' clients.
    #[serde(with = "humantime_serde")]
    pub drain_timeout: Duration,
}

impl ProxySettings {
    /// The only entry of `lakeshared.session_state` if the session cannot move.
    pub const PINNED_ENTRY: &[u8] = b"pinned";
    /// An entry of `lakeshared.session_state` if no other client may get the session's connection.
    pub const UNSHARABLE_ENTRY: &[u8] = b"unsharable";
    /// Precedes the name of a custom setting that exists without a value.
    pub const UNSET_PREFIX: &[u8] = b"-";
    /// Names the session with which a proxy watches a server. It ends once the proxy has left the server.
    pub const APPLICATION_NAME: &str = "lakeshared-internal:proxy";
    /// A launcher creates this file in PostgreSQL's data directory to make proxies leave the server.
    pub const DRAIN_FILE: &str = "lakeshared_draining";
}

impl Default for ProxySettings {
    fn default() -> ProxySettings {
        ProxySettings {
            max_server_connections: None,
            wait_timeout: Duration::from_secs(60),
            drain_timeout: Duration::from_secs(5),
        }
    }
}
