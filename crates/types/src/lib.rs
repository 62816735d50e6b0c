//! Identifiers, the shard map and table descriptors.

mod descriptor;
mod position;
mod relation;
mod shard;

pub use descriptor::{ColumnDescriptor, ColumnLayout, Datum, TableDescriptor, type_oids};
pub use position::{FullXid, Generation, Lsn, ParseLsnError, Term, Xid};
pub use relation::{BlockNumber, Fork, ForkId, Oid, PAGE_SIZE, Page, PageId, RelationId};
pub use shard::{ShardId, ShardMap, StripeId};
