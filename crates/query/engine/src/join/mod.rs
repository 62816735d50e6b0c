//! Joins of one node's rows with a materialized build side.

mod blocks;
mod byte_keys;
mod clustered;
mod index;
mod key_encoding;
mod key_filter;
mod key_packer;
mod key_set;
mod parallel;
mod payload;
mod probe;
mod ranges;
mod sort;
mod table;
mod table_cache;

pub use key_filter::ColumnFilter;
pub use key_set::estimate_key_set_bytes;
pub use parallel::create_default_values;
pub use probe::JoinProbe;
pub use ranges::{RangeCondition, RangeOperands, parse_condition};
pub use sort::estimate_ranked_bytes;
pub use table::{BuildSide, JoinTable, estimate_sort_bytes, get_integer_column};
pub use table_cache::TableCache;
