//! The set of acceptors, and its quorums.

use lakeshared_types::Generation;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u32);

/// Each term runs under the one membership with which it was registered.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    pub generation: Generation,
    pub members: Vec<NodeId>,
    /// While this is set the membership is *joint*: a quorum is a majority of each list.
    pub next_members: Option<Vec<NodeId>>,
}

impl Membership {
    /// A node that is in both lists appears twice.
    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.list_groups().flatten().copied()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.list_nodes().any(|member| member == node)
    }

    /// Returns whether the voters form a quorum that holds every commit. `is_verified` returns `None`
    /// for a node that does not vote.
    ///
    /// Every commit is on a majority of `members`, which meets any verified majority. Without one,
    /// hearing from all members finds a copy unless all copies were lost.
    pub fn can_elect_new_writer(&self, is_verified: impl Fn(NodeId) -> Option<bool>) -> bool {
        let has_voted = |node| is_verified(node).is_some();
        self.compute_quorum_value(has_voted)
            && (compute_majority_value(&self.members, |node| is_verified(node) == Some(true))
                || self.members.iter().copied().all(has_voted))
    }

    /// Returns the highest value that a quorum has reached.
    pub(crate) fn compute_quorum_value<T: Ord + Copy + Default>(
        &self,
        get_value: impl Fn(NodeId) -> T,
    ) -> T {
        let values = self.list_groups();
        let values = values.map(|group| compute_majority_value(group, &get_value));
        values.min().unwrap_or_default()
    }

    fn list_groups(&self) -> impl Iterator<Item = &Vec<NodeId>> {
        std::iter::once(&self.members).chain(&self.next_members)
    }
}

/// Returns the highest value that a majority of `group` has reached. Groups are small, so counting
/// is cheaper than allocating and sorting.
pub(crate) fn compute_majority_value<T: Ord + Copy + Default>(
    group: &[NodeId],
    get_value: impl Fn(NodeId) -> T,
) -> T {
    let list_values = || group.iter().map(|&node| get_value(node));
    let has_majority =
        |value: &T| list_values().filter(|other| other >= value).count() > group.len() / 2;
    list_values().filter(has_majority).max().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joint_quorum_needs_both_majorities() {
        let mut membership = Membership {
            generation: Generation(1),
            members: [0, 1, 2].map(NodeId).to_vec(),
            next_members: None,
        };
        let get_value = |node: NodeId| [50, 10, 40, 20, 30][node.0 as usize];
        assert_eq!(membership.compute_quorum_value(get_value), 40);
        membership.next_members = Some([0, 1, 3, 4].map(NodeId).to_vec());
        assert_eq!(membership.compute_quorum_value(get_value), 20);
    }
}
