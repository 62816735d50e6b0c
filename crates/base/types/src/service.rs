//! The identity of a wire protocol.

/// A protocol that a server speaks. Both ends must agree on its name and version.
#[derive(Clone, Copy, Debug)]
pub struct Service {
    pub name: &'static str,
    pub version: u32,
}
