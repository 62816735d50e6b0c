//! Reuse of the buffers that hold large page responses.
//!
//! A scan allocates and frees megabytes in bursts. The C library's allocator returns them to the
//! kernel each time, so each received page would cost two page faults.

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Deserializer};

const MIN_POOLED_BYTES: usize = 32 << 10;
const MAX_POOLED_BUFFER_COUNT: usize = 16;

thread_local! {
    static FREE_BUFFERS: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

struct PooledBuffer(Vec<u8>);

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        // The pool is gone if the thread is exiting, and the buffer is then freed.
        let _ = FREE_BUFFERS.try_with(|buffers| {
            let mut buffers = buffers.borrow_mut();
            if buffers.len() < MAX_POOLED_BUFFER_COUNT {
                buffers.push(std::mem::take(&mut self.0));
            }
        });
    }
}

/// Frees the buffers that the calling thread keeps for its next page responses.
pub fn release_page_buffers() {
    FREE_BUFFERS.with_borrow_mut(Vec::clear);
}

pub(crate) fn deserialize_pages<'de, D: Deserializer<'de>>(input: D) -> Result<Bytes, D::Error> {
    let data = <&[u8]>::deserialize(input)?;
    if data.len() < MIN_POOLED_BYTES {
        return Ok(Bytes::copy_from_slice(data));
    }
    let mut buffer = FREE_BUFFERS.with_borrow_mut(Vec::pop).unwrap_or_default();
    buffer.clear();
    buffer.extend_from_slice(data);
    Ok(Bytes::from_owner(PooledBuffer(buffer)))
}
