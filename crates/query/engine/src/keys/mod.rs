//! Keys of groups and joins.

mod encoder;
mod table;

pub use encoder::{DictionaryCache, KeyEncoder, hash_keys};
pub use table::KeyTable;
