//! Keys of groups and joins.

mod digest;
mod encoder;
mod table;

pub use digest::shorten_key;
pub use encoder::{DictionaryCache, KeyEncoder, has_distinct_entries, hash_keys, split_uuids};
pub use table::KeyTable;
