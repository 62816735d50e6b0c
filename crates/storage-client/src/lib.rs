//! The storage protocol and its client.
