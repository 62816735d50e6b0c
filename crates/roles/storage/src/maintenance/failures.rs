//! The background work of one shard that keeps failing on this node.

use std::collections::{BTreeMap, BTreeSet};

use lakeshared_types::StripeId;

use super::jobs::Task;

/// Counts consecutive failures. It outlasts this node's generations, because a failure starts one.
#[derive(Default)]
pub(crate) struct JobFailures {
    image_counts: BTreeMap<StripeId, u32>,
    merge_count: u32,
}

impl JobFailures {
    pub(super) fn record_result(&mut self, task: &Task, is_success: bool) {
        match task {
            Task::Image(stripes) => {
                for stripe in stripes {
                    match is_success {
                        true => _ = self.image_counts.remove(stripe),
                        false => *self.image_counts.entry(*stripe).or_default() += 1,
                    }
                }
            }
            Task::Merge(_) if is_success => self.merge_count = 0,
            Task::Merge(_) => self.merge_count += 1,
        }
    }

    pub(super) fn retain_due_work(&mut self, due_stripes: &[StripeId], is_merge_due: bool) {
        if !self.image_counts.is_empty() {
            let due_stripes = BTreeSet::from_iter(due_stripes);
            (self.image_counts).retain(|stripe, _| due_stripes.contains(stripe));
        }
        if !is_merge_due {
            self.merge_count = 0;
        }
    }

    pub(crate) fn get_max_count(&self) -> u32 {
        (self.image_counts.values().copied()).fold(self.merge_count, u32::max)
    }
}
