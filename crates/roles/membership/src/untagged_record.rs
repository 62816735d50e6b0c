//! The cluster's record as formats 1 and 2 store it.

use lakeshared_bucket::decode_postcard;
use lakeshared_config::{ChangePhase, Member, Placement, Role};
use serde::{Deserialize, Serialize};

use crate::ClusterRecord;

/// All nodes stop for the upgrade from formats 1 and 2, so it needs no finalization.
const UPGRADED_FORMAT_VERSION: u32 = 3;

#[derive(Serialize, Deserialize)]
struct UntaggedNode {
    name: String,
    role: Role,
    address: String,
    metrics_address: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct UntaggedAssignment {
    nodes: Vec<UntaggedNode>,
    storage: Vec<Vec<String>>,
    scan: Vec<Vec<String>>,
}

#[derive(Serialize, Deserialize)]
struct UntaggedPlacement {
    generation: u64,
    serving: UntaggedAssignment,
    change: Option<(ChangePhase, UntaggedAssignment)>,
}

/// Version 1 ends before `has_access_record`, and postcard encodes false as 0.
pub(crate) fn decode_untagged_record(version: u32, encoding: &[u8]) -> Option<ClusterRecord> {
    let (cluster_id, shard_map, is_complete, placement, has_access_record) = match version {
        1 => decode_postcard(&[encoding, &[0]])?,
        2 => decode_postcard(&[encoding])?,
        _ => return None,
    };
    // The fields have the same names in both types.
    let fields = serde_json::to_value::<UntaggedPlacement>(placement).ok()?;
    let placement: Placement = serde_json::from_value(fields).ok()?;
    Some(ClusterRecord {
        cluster_id,
        shard_map,
        is_complete,
        has_access_record,
        format_version: UPGRADED_FORMAT_VERSION,
        members: (placement.list_all_nodes().into_iter().cloned())
            .map(Member::new)
            .collect(),
        settings: None,
        directory: String::new(),
        placement,
    })
}
