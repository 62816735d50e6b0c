//! Keys of groups and joins.

mod digest;
mod encoder;
mod table;

pub use digest::shorten_key;
pub use encoder::{DictionaryCache, KeyEncoder, hash_keys};
pub use table::KeyTable;
