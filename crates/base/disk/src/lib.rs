//! A node's data disk: its health, its free space, and writes that leave no dirty pages.

mod probe;
mod space;
mod writeback;

pub use probe::{DiskProbe, write_probe_file};
pub use space::{DiskSpace, MIN_FREE_DISK_BYTES, is_disk_full, measure_disk_space};
pub use writeback::{PendingWrite, free_deleted_file, write_with_writeback};
