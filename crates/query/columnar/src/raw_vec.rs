//! Serializes a vector of integers as one byte string, in native (little-endian) byte order.

use std::borrow::Cow;

use bytemuck::Pod;
use serde::de::Error;
use serde::{Deserializer, Serializer};

pub fn serialize<T: Pod, S: Serializer>(values: &[T], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytemuck::cast_slice(values))
}

pub fn deserialize<'de, T: Pod, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<T>, D::Error> {
    let bytes: Cow<[u8]> = serde_bytes::deserialize(deserializer)?;
    if !bytes.len().is_multiple_of(size_of::<T>()) {
        return Err(D::Error::custom(
            "byte length is not a multiple of the element size",
        ));
    }
    Ok(bytemuck::pod_collect_to_vec(&bytes))
}
