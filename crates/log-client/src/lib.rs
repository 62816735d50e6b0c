//! The log protocol, the writer's proposer and WAL subscriptions.
//!
//! - Storage and scan nodes read committed WAL through a [`Subscription`].
//! - The writer's launcher wins a term with [`Leadership::campaign`] and passes a [`Handover`] to
//!   the process that appends, which drives a [`Proposer`].
//! - Operators use [`fetch_node_status`] and [`change_members`].

mod administration;
mod background;
mod clock;
mod event_loop;
mod leadership;
mod proposer;
pub mod protocol;
mod record;
mod subscription;

pub use administration::{MembershipError, change_members, fetch_node_status, list_members};
pub use background::spawn_without_signals;
pub use clock::read_boot_clock;
pub use leadership::{Handover, Leadership};
pub use proposer::{Proposer, ProposerError, ProposerState};
pub use protocol::NodeStatus;
pub use record::{LogNode, LogRecord};
pub use subscription::{Subscription, SubscriptionError, SubscriptionOptions, WalBatch};
