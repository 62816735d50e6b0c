//! A writer's cache of pages on its local disk. See journal/writer-disk-cache.md.
//!
//! The checksums are in memory, so a file that is corrupt or rolled back causes only misses. A
//! standby keeps its own cache current with [`StandbyCache`], and passes that memory to PostgreSQL.

mod capacity;
mod files;
mod index;
mod memory;
mod region_list;
mod replay;
mod standby;
#[cfg(test)]
mod tests;

pub use capacity::adjust_capacity;
pub use files::{CacheFiles, CacheSize, Counters, DIRECTORY_NAME};
pub use index::{Region, compute_slot_index, split_into_extents};
pub use region_list::{clear_region_list, publish_region_lists};
pub use standby::StandbyCache;
