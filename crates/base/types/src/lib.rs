//! Identifiers, the shard map, table descriptors and the policies for panics and background threads.

mod background;
mod descriptor;
pub mod failover;
mod panic;
mod position;
mod relation;
mod service;
mod shard;

pub use background::{lower_thread_priority, yield_expired_slice};
pub use descriptor::{ColumnDescriptor, ColumnLayout, Datum, TableDescriptor, type_oids};
pub use panic::{PanicError, PanicPolicyGuard, abort_on_panic, catch_panic, install_abort_hook};
pub use position::{FullXid, Generation, Lsn, ParseLsnError, Term, Xid};
pub use relation::{BlockNumber, Fork, ForkId, Oid, PAGE_SIZE, Page, PageId, RelationId};
pub use service::{FORMAT_VERSION, NodeCredentials, Service};
pub use shard::{ShardId, ShardLayout, ShardMap, StripeId};
