//! A shard's changes for an LSN range, in memory.

use std::collections::BTreeMap;

use foldhash::HashMap;
use lakeshared_lake::{Activity, EncodedLogFile, LogFileWriter, Outcome, Truncation};
use lakeshared_types::{BlockNumber, Lsn, StripeId};

use crate::size_history::SizeChange;

/// Payloads are appended to buffers of this size, so that growth never copies them.
const BUFFER_BYTES: usize = 1 << 20;
/// Buffers start this small, because most layers of an idle cluster are almost empty.
const FIRST_BUFFER_BYTES: usize = 16 << 10;
const NO_CHANGE: u32 = u32::MAX;

#[derive(Clone, Copy)]
struct Change {
    lsn: Lsn,
    /// The index of the same block's previous change, or `NO_CHANGE`.
    previous: u32,
    buffer_index: u32,
    offset: u32,
    length: u32,
}

#[derive(Clone, Copy)]
struct Chain {
    last_change: u32,
    length: u32,
}

#[derive(Default)]
struct StripeChanges {
    changes: Vec<Change>,
    chains: HashMap<BlockNumber, Chain>,
    truncations: Vec<Truncation>,
}

/// Holds what lies above `start_lsn`. All lists are in LSN order.
#[derive(Default)]
pub(crate) struct Layer {
    pub(crate) start_lsn: Lsn,
    pub(crate) outcomes: Vec<(Lsn, Outcome)>,
    pub(crate) size_changes: Vec<SizeChange>,
    /// See [`crate::state_history`].
    pub(crate) state_changes: Vec<u8>,
    pub(crate) last_commit_time: i64,
    /// See [`lakeshared_lake::TableEntry::required_image_lsns`].
    pub(crate) required_images: BTreeMap<StripeId, Lsn>,
    stripes: HashMap<StripeId, StripeChanges>,
    buffers: Vec<Vec<u8>>,
    change_bytes: usize,
}

impl Layer {
    pub(crate) fn new(start_lsn: Lsn) -> Layer {
        Layer {
            start_lsn,
            ..Layer::default()
        }
    }

    /// Returns a copy without the changes, truncations, outcomes and state changes.
    pub(crate) fn clone_metadata(&self) -> Layer {
        Layer {
            size_changes: self.size_changes.clone(),
            last_commit_time: self.last_commit_time,
            required_images: self.required_images.clone(),
            ..Layer::new(self.start_lsn)
        }
    }

    /// Returns a log file of what lies above `covered_lsn`, and what it holds for each stripe.
    pub(crate) fn encode_changes(
        &self,
        covered_lsn: Lsn,
        end_lsn: Lsn,
    ) -> (EncodedLogFile, BTreeMap<StripeId, Activity>) {
        let mut writer = LogFileWriter::new(self.start_lsn.max(covered_lsn), end_lsn);
        let mut summary = BTreeMap::new();
        for stripe in self.list_stripes() {
            let mut activity = Activity::default();
            for &truncation in self.get_truncations(stripe) {
                if covered_lsn < truncation.lsn {
                    writer.add_truncation(stripe, truncation);
                    activity.last_lsn = truncation.lsn;
                }
            }
            for block in self.list_blocks(stripe) {
                for (lsn, payload) in self.list_changes(stripe, block, covered_lsn) {
                    writer.add_change(stripe, block, lsn, payload);
                    activity.last_lsn = activity.last_lsn.max(lsn);
                    activity.byte_count += payload.len() as u64;
                }
            }
            if activity.last_lsn != Lsn::INVALID {
                summary.insert(stripe, activity);
            }
        }
        let outcomes = &self.outcomes[self
            .outcomes
            .partition_point(|(lsn, _)| *lsn <= covered_lsn)..];
        for (lsn, outcome) in outcomes {
            writer.add_outcome(*lsn, outcome.clone());
        }
        (writer.finish_file(), summary)
    }

    /// Returns the approximate memory use.
    pub(crate) fn get_byte_count(&self) -> u64 {
        let list_bytes = size_of_val(&*self.outcomes) + size_of_val(&*self.size_changes);
        (self.change_bytes + list_bytes + self.state_changes.len()) as u64
    }

    /// Returns how many changes of `block` the layer now has.
    pub(crate) fn add_change(
        &mut self,
        stripe: StripeId,
        block: BlockNumber,
        lsn: Lsn,
        payload: &[u8],
    ) -> u32 {
        let (buffer_index, offset) = self.store_payload(payload);
        let stripe = self.stripes.entry(stripe).or_default();
        let chain = stripe.chains.entry(block).or_insert_with(|| {
            self.change_bytes += 2 * size_of::<(BlockNumber, Chain)>();
            Chain {
                last_change: NO_CHANGE,
                length: 0,
            }
        });
        stripe.changes.push(Change {
            lsn,
            previous: chain.last_change,
            buffer_index,
            offset,
            length: payload.len() as u32,
        });
        self.change_bytes += payload.len() + size_of::<Change>();
        chain.last_change = stripe.changes.len() as u32 - 1;
        chain.length += 1;
        chain.length
    }

    fn store_payload(&mut self, payload: &[u8]) -> (u32, u32) {
        let last_buffer = self.buffers.last();
        if last_buffer.is_none_or(|buffer| buffer.capacity() - buffer.len() < payload.len()) {
            let capacity = self.change_bytes.clamp(FIRST_BUFFER_BYTES, BUFFER_BYTES);
            (self.buffers).push(Vec::with_capacity(capacity.max(payload.len())));
        }
        let buffer_index = self.buffers.len() - 1;
        let buffer = &mut self.buffers[buffer_index];
        let offset = buffer.len();
        buffer.extend_from_slice(payload);
        (buffer_index as u32, offset as u32)
    }

    pub(crate) fn add_truncation(&mut self, stripe: StripeId, truncation: Truncation) {
        let stripe = self.stripes.entry(stripe).or_default();
        stripe.truncations.push(truncation);
        self.change_bytes += size_of::<(StripeId, StripeChanges)>();
    }

    pub(crate) fn get_truncations(&self, stripe: StripeId) -> &[Truncation] {
        let stripe = self.stripes.get(&stripe);
        stripe.map_or(&[], |stripe| &stripe.truncations)
    }

    /// Returns the stripes that have a change or truncation, in order.
    pub(crate) fn list_stripes(&self) -> Vec<StripeId> {
        let mut stripes: Vec<StripeId> = self.stripes.keys().copied().collect();
        stripes.sort_unstable();
        stripes
    }

    /// Returns the blocks of `stripe` that have a change, in order.
    pub(crate) fn list_blocks(&self, stripe: StripeId) -> Vec<BlockNumber> {
        let chains = self.stripes.get(&stripe).map(|stripe| &stripe.chains);
        let mut blocks: Vec<_> = chains.iter().flat_map(|map| map.keys().copied()).collect();
        blocks.sort_unstable();
        blocks
    }

    /// Returns the LSNs and payloads of a block's changes above `after_lsn`, oldest first.
    pub(crate) fn list_changes(
        &self,
        stripe: StripeId,
        block: BlockNumber,
        after_lsn: Lsn,
    ) -> Vec<(Lsn, &[u8])> {
        let mut result = Vec::new();
        let Some(stripe) = self.stripes.get(&stripe) else {
            return result;
        };
        let chain = stripe.chains.get(&block);
        let mut index = chain.map_or(NO_CHANGE, |chain| chain.last_change);
        while let Some(change) = stripe.changes.get(index as usize)
            && change.lsn > after_lsn
        {
            let buffer = &self.buffers[change.buffer_index as usize];
            let payload = &buffer[change.offset as usize..][..change.length as usize];
            result.push((change.lsn, payload));
            index = change.previous;
        }
        result.reverse();
        result
    }
}
