//! The versions of wire protocols and stored formats.

use std::borrow::Cow;

/// The newest format of the object store's contents that this release reads. A node writes a format
/// only once the cluster's record has its version, so that nodes can upgrade one at a time.
pub const FORMAT_VERSION: u32 = 3;

/// A protocol that a server speaks. A connection uses the highest version that both ends have.
#[derive(Clone, Copy, Debug)]
pub struct Service {
    pub name: &'static str,
    /// At most the previous release's `version`, or else its nodes cannot upgrade one at a time.
    pub min_version: u32,
    pub version: u32,
}

/// What a process presents on a connection between nodes.
#[derive(Clone)]
pub struct NodeCredentials {
    pub secret: Cow<'static, str>,
    /// During a rotation, a client tries this one if the server does not have `secret`.
    pub alternate_secret: Option<Cow<'static, str>>,
    /// Identifies one creation of a cluster. It is `None` only in a command that has not read the
    /// object store, and then matches every ID.
    pub log_id: Option<u64>,
}

impl NodeCredentials {
    /// Returns the credentials for a client's second attempt.
    pub fn build_alternate(&self) -> Option<NodeCredentials> {
        Some(NodeCredentials {
            secret: self.alternate_secret.clone()?,
            alternate_secret: None,
            log_id: self.log_id,
        })
    }
}
