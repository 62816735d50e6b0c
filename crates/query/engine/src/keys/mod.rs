//! Keys of groups and joins.

mod digest;
mod encoder;
mod table;
mod uuid_numbering;

pub use digest::shorten_key;
pub use encoder::{
    DictionaryCache, KeyEncoder, has_distinct_entries, hash_keys, read_uuids, split_uuids,
};
pub use table::KeyTable;
pub use uuid_numbering::UuidNumbering;
