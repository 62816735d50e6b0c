//! Broadcast equijoins.

mod probe;
mod table;

pub use probe::JoinProbe;
pub use table::JoinTable;
