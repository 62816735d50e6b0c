//! The log protocol, the writer's proposer and WAL subscriptions.
//!
//! - Storage and scan nodes read committed WAL through a [`Subscription`].
//! - The writer's launcher wins a term with [`Leadership::campaign`] and passes a [`Handover`] to
//!   the process that appends, which drives a [`Proposer`].

mod clock;
mod leadership;
mod proposer;
mod subscription;

pub use clock::read_boot_clock;
pub use leadership::{Handover, Leadership};
pub use proposer::{Proposer, ProposerError, ProposerState};
pub use subscription::{Subscription, SubscriptionError, SubscriptionOptions, WalBatch};
