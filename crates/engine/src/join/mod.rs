//! Joins of one node's rows with a materialized build side.

mod blocks;
mod byte_keys;
mod index;
mod key_encoding;
mod key_packer;
mod parallel;
mod payload;
mod probe;
mod sort;
mod table;

pub use probe::JoinProbe;
pub use table::{BuildSide, JoinTable, estimate_table_bytes};
