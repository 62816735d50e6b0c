//! The 64-bit XIDs that a copy of a cluster leaves to its source.
//!
//! The source can have assigned any number of XIDs after the copied position, and a client can ask
//! the copy for their status. So the copy continues in a later epoch. Pages and CLOG have 32-bit
//! XIDs, and stay valid.

use std::collections::BTreeMap;

use lakeshared_types::FullXid;

use crate::versioned::Versioned;
use crate::{StateError, SystemState};

/// The stored file with the first XID of each gap, oldest first, as little-endian integers.
pub const XID_GAPS_PATH: &str = "lakeshared.xid_gaps";
/// 1,024 epochs, which a source uses in 3.5 years at 40,000 commits a second.
const GAP_XID_COUNT: u64 = 1 << 42;
/// The rest of a gap has the new IDs of copied transactions, which `pg_current_snapshot` reports.
const SOURCE_XID_COUNT: u64 = GAP_XID_COUNT - (1 << 31);

impl SystemState {
    /// Moves to a later XID epoch. It is only for the first state of a new cluster.
    pub fn add_xid_gap(&mut self) -> Result<(), StateError> {
        let header = &mut self.header;
        let first_xid = header.counters.next_xid;
        header.counters.next_xid.0 += GAP_XID_COUNT;
        header.term_first_xid.0 += GAP_XID_COUNT;
        shift_keys(&mut self.prepared);
        shift_keys(&mut self.pending_creations);
        shift_keys(&mut self.pending_descriptors);
        let gaps = self.get_file(XID_GAPS_PATH).unwrap_or_default();
        self.put_file(XID_GAPS_PATH, &[gaps, &first_xid.0.to_le_bytes()].concat())
    }
}

fn shift_keys<T: Clone>(map: &mut Versioned<BTreeMap<FullXid, T>>) {
    let map = map.modify(map.version);
    *map = (std::mem::take(map).into_iter())
        .map(|(xid, value)| (FullXid(xid.0 + GAP_XID_COUNT), value))
        .collect();
}

/// Returns the present ID of the transaction that this cluster or an ancestor numbered `xid`, or
/// `None` if it began in an ancestor after the copied position. `gaps` is [`XID_GAPS_PATH`]'s content.
pub fn translate_xid(gaps: &[u8], mut xid: FullXid) -> Option<FullXid> {
    for first_xid in gaps.as_chunks().0.iter().copied().map(u64::from_le_bytes) {
        match xid.0.checked_sub(first_xid) {
            None => xid.0 += GAP_XID_COUNT,
            Some(..SOURCE_XID_COUNT) => return None,
            Some(_) => {}
        }
    }
    Some(xid)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_of_a_copy_answers_for_both_ancestors() {
        const GAP: u64 = GAP_XID_COUNT;
        let gaps = [100, GAP + 200].map(u64::to_le_bytes).concat();
        for (xid, expected) in [
            (99, Some(2 * GAP + 99)),
            (100, None),
            (GAP / 2, None),
            (GAP + 99, Some(2 * GAP + 99)),
            (GAP + 100, Some(2 * GAP + 100)),
            (GAP + 200, None),
            (2 * GAP + 200, Some(2 * GAP + 200)),
        ] {
            assert_eq!(translate_xid(&gaps, FullXid(xid)), expected.map(FullXid));
        }
    }
}
