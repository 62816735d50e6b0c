//! The identity of a wire protocol.

use std::borrow::Cow;

/// A protocol that a server speaks. Both ends must agree on its name and version.
#[derive(Clone, Copy, Debug)]
pub struct Service {
    pub name: &'static str,
    pub version: u32,
}

/// What a process presents on a connection between nodes.
#[derive(Clone)]
pub struct NodeCredentials {
    pub secret: Cow<'static, str>,
    /// Identifies one creation of a cluster. It is `None` only in a command that has not read the
    /// object store, and then matches every ID.
    pub log_id: Option<u64>,
}
