//! The batches that a scan has received, for a rescan that would send the same request again.

use lakeshared_plan::{Plan, ResultBatch, ScanStatistics};

use crate::client::{ScanEvent, ScanResult};

const MAX_RECORDED_BYTES: usize = 4 << 20;
const MAX_CONSTANT_ROW_COUNT: usize = 1000;

pub struct Recording {
    plan: Plan,
    batches: Vec<ResultBatch>,
    byte_count: usize,
    is_complete: bool,
    next_index: usize,
}

impl Recording {
    /// Returns `None` if `plan` is too large to keep.
    pub fn new(plan: &Plan) -> Option<Recording> {
        (!has_many_constant_rows(plan)).then(|| Recording {
            plan: plan.clone(),
            batches: Vec::new(),
            byte_count: 0,
            is_complete: false,
            next_index: 0,
        })
    }

    /// Returns false if the batches are not those of `plan`.
    pub fn rewind_for(&mut self, plan: &Plan) -> bool {
        self.next_index = 0;
        self.plan == *plan
    }

    /// Returns `None` if the next event must come from the scan node.
    pub fn replay_event(&mut self) -> Option<ScanEvent> {
        let Some(batch) = self.batches.get(self.next_index) else {
            return (self.is_complete).then(|| ScanEvent::Done(ScanStatistics::default()));
        };
        self.next_index += 1;
        Some(ScanEvent::Batch(batch.clone()))
    }

    /// Returns `None` after an error, or if the batches exceed `MAX_RECORDED_BYTES`.
    pub fn add_event(mut self, event: &ScanResult) -> Option<Recording> {
        match event.as_ref().ok()? {
            ScanEvent::Done(_) => self.is_complete = true,
            ScanEvent::Batch(batch) => {
                self.byte_count += size_of_val(batch);
                for column in &batch.columns {
                    self.byte_count += column.data.len()
                        + column.null_flags.len()
                        + size_of_val(&column.end_offsets[..]);
                }
                self.batches.push(batch.clone());
                self.next_index += 1;
            }
        }
        (self.byte_count <= MAX_RECORDED_BYTES).then_some(self)
    }
}

fn has_many_constant_rows(plan: &Plan) -> bool {
    matches!(plan, Plan::Values { rows, .. } if rows.len() > MAX_CONSTANT_ROW_COUNT)
        || plan.list_inputs().into_iter().any(has_many_constant_rows)
}
