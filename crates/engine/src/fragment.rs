//! The work that a coordinator sends to each node, and its output.

use lakeshared_plan::Plan;
use serde::{Deserialize, Serialize};

/// The part of a query that each node runs on its own shards. Cloning it is cheap.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fragment {
    pub(crate) plan: Plan,
}

/// A bounded part of a fragment's output. Only the coordinator interprets it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FragmentOutput {}
