//! Blocking object store client with retries and conditional writes.
