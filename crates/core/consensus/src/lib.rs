//! Proposer and acceptor state machines without I/O.
//!
//! The caller supplies time, random identifiers, storage and the network, which may lose, delay,
//! duplicate and reorder messages. Log nodes, the writer, the simulator and the model checker all
//! run this code. `docs/internals/log.md` describes the protocol.

mod acceptor;
mod buffer;
mod election;
mod history;
mod lease;
mod membership;
mod message;
mod proposer;
mod registry;
mod replication;

pub use acceptor::{Acceptor, AcceptorError, AcceptorStart, LogExcerpt, LogStorage};
pub use buffer::EntryBuffer;
pub use election::ElectionObstacle;
pub use history::{TermHistory, TermStart};
pub use lease::{Lease, LeaseCell, LeaseGrants, SharedLease};
pub use membership::{Membership, NodeId};
pub use message::{
    AcceptorState, Acknowledgement, Announcement, Append, Ballot, Elected, Incarnation, Reply,
    Request, WriterId,
};
pub use proposer::{Proposer, ProposerSettings, TermHandover};
pub use registry::{Registration, Registry, RegistryChange};
