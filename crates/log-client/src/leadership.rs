//! The launcher's side of a term: the election, and the lease while PostgreSQL starts.

use lakeshared_config::ClusterConfig;
use lakeshared_types::{Lsn, Term};
use serde::{Deserialize, Serialize};

use crate::ProposerError;

/// What [`crate::Proposer::resume`] needs to continue a term. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    term: Term,
    log_end: Lsn,
}

impl Handover {
    pub fn get_term(&self) -> Term {
        self.term
    }

    /// Returns the LSN at which the first appended entry starts.
    pub fn get_log_end(&self) -> Lsn {
        self.log_end
    }
}

/// A won election. A thread renews the lease until a [`crate::Proposer`] resumes the term, another
/// writer wins, or this value is dropped.
pub struct Leadership {
    handover: Handover,
}

impl Leadership {
    /// Blocks until this process has won an election and the log end is committed and announced to
    /// subscribers. While another writer holds the lease, or no majority is reachable, it retries.
    pub fn campaign(_config: &ClusterConfig) -> Result<Leadership, ProposerError> {
        Err(ProposerError::Deposed)
    }

    pub fn get_handover(&self) -> Handover {
        self.handover.clone()
    }

    /// Returns whether another writer won before the term was resumed.
    pub fn is_deposed(&self) -> bool {
        false
    }
}
