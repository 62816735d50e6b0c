//! The encoding of inputs that have several parts.

use anyhow::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("value is serializable")
}

/// `body` has no length prefix, so that a mutation can resize it.
pub fn join_input(header: &impl Serialize, body: &[u8]) -> Vec<u8> {
    [&encode_value(header), body].concat()
}

pub fn split_input<T: DeserializeOwned>(input: &[u8]) -> Result<(T, &[u8])> {
    Ok(postcard::take_from_bytes(input)?)
}

pub fn append_checksum(content: &[u8]) -> Vec<u8> {
    [content, &crc32c::crc32c(content).to_le_bytes()].concat()
}

pub fn strip_checksum(content: &[u8]) -> &[u8] {
    &content[..content.len() - size_of::<u32>()]
}

/// Decodes `input` as a `T`, and panics unless the value's encoding decodes to the same encoding.
pub fn decode_message<T: Serialize + DeserializeOwned>(input: &[u8]) -> Result<T> {
    let message = postcard::from_bytes(input)?;
    let encoded = encode_value(&message);
    let copy: T = postcard::from_bytes(&encoded).expect("an encoded message decodes");
    assert!(encode_value(&copy) == encoded, "the encoding changed");
    Ok(message)
}
