//! The log protocol, the writer's proposer and WAL subscriptions.
//!
//! - Readers get committed WAL through a [`Subscription`]. Storage and scan nodes get one shard's
//!   part of it through a [`ShardSubscription`].
//! - The writer's launcher wins a term with [`Leadership::campaign`] and passes a [`Handover`] to
//!   the process that appends, which drives a [`Proposer`].
//! - Operators use [`fetch_node_status`] and [`change_members`].

mod administration;
mod applied_lsn;
mod background;
mod busy_poll;
mod clock;
mod discovery;
mod event_loop;
mod home_node;
mod leadership;
mod lease_renewer;
mod proposer;
pub mod protocol;
mod received_log;
mod record;
mod relay;
mod requester;
mod shard_batch;
pub mod stop_order;
mod streamer_link;
mod subscription;

pub use administration::{
    MIN_REDUNDANT_MEMBER_COUNT, MembershipError, begin_member_change, change_members,
    check_election, check_member_count, fetch_log_end_lsn, fetch_node_status, list_members,
};
pub use applied_lsn::AppliedLsn;
pub use background::spawn_without_signals;
pub use busy_poll::{BusyPoll, get_cpu_count};
pub use clock::read_boot_clock;
pub use event_loop::compute_max_transfer_time;
pub use lakeshared_lease::{StreamerReport, WriterStatus};
pub use leadership::{Handover, Leadership};
pub use proposer::{Proposer, ProposerError, ProposerState};
pub use protocol::{FilterScope, NodeStatus, WalFilter};
pub use received_log::{
    announce_term, export_received_terms, import_received_terms, watch_writer_terms,
};
pub use record::{LogNode, LogRecord};
pub use relay::{Heartbeat, Relay, RelayClient, fetch_heartbeats};
pub use requester::LsnRequester;
pub use shard_batch::ShardBatch;
pub use streamer_link::LauncherHandler;
pub use subscription::{
    ShardSubscription, Subscription, SubscriptionError, SubscriptionOptions, WalBatch,
};
