//! Moves the boundary between a stripe's base and its tail to a later LSN.
//!
//! That adopts a newer image, or frees a tail's memory. The tail's rows through the new boundary are
//! found without the table's lock, and no rewrite may be installed meanwhile.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Instant;

use lakeshared_columnar::Bitmap;
use lakeshared_plan::ScanColumn;
use lakeshared_types::Lsn;

use super::address_map::Address;
use super::files::{ImageId, StripeDirectory};
use super::opening::StripeLoad;
use super::outcomes::RecentOutcomes;
use super::replay::LoadedStripe;
use super::segment::{HiddenColumn, SealedRows, SegmentId};
use super::stripe::{Base, Stripe};
use super::{Table, Truncation};
use crate::store::LoadError;

/// A stripe that has a newer image, or whose base needs its addresses.
pub struct Rebase {
    pub load: StripeLoad,
    pub previous_start_lsn: Lsn,
    /// The columns to load. It is `None` if the stripe can stay closed.
    pub column_uses: Option<Vec<ColumnUse>>,
}

/// A `ScanColumn::attribute_index`, and its last use in the rows that a new base replaces.
type ColumnUse = (usize, Option<Instant>);

/// The new `tail_start_lsn` of some stripes, by index, and the rows that leave the tail.
pub struct TailCut {
    start_lsns: BTreeMap<u32, Lsn>,
    blocks_per_stripe: u32,
    segments: Vec<(SegmentId, Arc<SealedRows>)>,
    /// One for each of `segments`, after `find_rows`.
    removed_rows: Vec<Bitmap>,
    /// Keeps the closed bases, so that their columns are not freed while the table is locked.
    replaced_rows: Vec<Arc<SealedRows>>,
}

impl TailCut {
    pub fn find_rows(&mut self) -> Result<(), LoadError> {
        for (_, rows) in &self.segments {
            let addresses = rows.read_hidden_words(HiddenColumn::Address)?;
            let lsns = rows.read_hidden_words(HiddenColumn::InsertLsn)?;
            let mut removed_rows = Bitmap::default();
            for (address, lsn) in addresses.into_iter().zip(lsns) {
                let index = Address::from_word(address).block / self.blocks_per_stripe;
                removed_rows.push(self.start_lsns.get(&index) >= Some(&Lsn(lsn as u64)));
            }
            self.removed_rows.push(removed_rows);
        }
        Ok(())
    }
}

impl Table {
    /// Returns up to `max_count` rebases. Each loads the columns that scans have used since
    /// `min_use_time`. With `loads_all_columns`, a stripe that is open or has a tail gets all.
    pub fn plan_rebases(
        &self,
        directory: &StripeDirectory,
        min_use_time: Option<Instant>,
        loads_all_columns: bool,
        max_count: usize,
    ) -> Vec<Rebase> {
        if self.stripes.is_empty() {
            return Vec::new();
        }
        let files = self.get_files(directory);
        if files.manifest.covered_lsn < self.min_covered_lsn
            || self.floor < files.manifest.gc.history_floor
        {
            return Vec::new();
        }
        let has_deletions = (self.stripes.values()).any(|stripe| !stripe.deletions.is_empty());
        let plan_rebase = |(&index, stripe): (&u32, &Stripe)| {
            let image = files.find_base_image(index, self.floor).ok()??;
            let is_used = stripe.last_use > min_use_time;
            let is_due = match stripe.base {
                _ if stripe.is_busy() => false,
                Base::Closed => image.lsn > stripe.tail_start_lsn,
                // Its first deletion would make the next scan wait for the object store.
                Base::Unindexed(_) if has_deletions && is_used => true,
                _ => stripe.image_id != Some(ImageId::new(image)),
            };
            let select_columns = || {
                let is_open = stripe.has_image_rows() || (loads_all_columns && stripe.has_tail());
                let mut uses = is_open.then(|| self.list_column_uses(index))?;
                // A base that only gains its addresses keeps the columns of its image.
                let is_new_image = stripe.image_id != Some(ImageId::new(image));
                uses.retain(|&(_, time)| {
                    time > min_use_time || (loads_all_columns && is_new_image)
                });
                (is_used || !uses.is_empty()).then_some(uses)
            };
            is_due.then(|| Rebase {
                load: self.plan_load(index, files, image.lsn.max(stripe.tail_start_lsn), true),
                previous_start_lsn: stripe.tail_start_lsn,
                column_uses: select_columns(),
            })
        };
        let rebases = self.stripes.iter().filter_map(plan_rebase);
        rebases.take(max_count).collect()
    }

    fn list_column_uses(&self, index: u32) -> Vec<ColumnUse> {
        let tail = self.list_tail_segments(|indexes| indexes.contains(&index));
        let indexes = (0..self.descriptor.columns.len()).chain([ScanColumn::ADDRESS_INDEX]);
        let mut uses = Vec::from_iter(indexes.map(|index| (index, None)));
        for rows in tail.map(|(_, rows)| rows).chain(self.list_base_rows(index)) {
            for (attribute_index, last_use) in &mut uses {
                if let Some(index) = rows.find_attribute(*attribute_index) {
                    *last_use = rows.columns.get_last_use(index).max(*last_use);
                }
            }
        }
        uses
    }

    /// Returns the sealed segments of the tail whose range of stripe indexes passes `is_needed`.
    fn list_tail_segments(
        &self,
        is_needed: impl Fn(RangeInclusive<u32>) -> bool,
    ) -> impl Iterator<Item = (SegmentId, &Arc<SealedRows>)> {
        self.segments.iter().filter_map(move |(&id, segment)| {
            let rows = segment.get_sealed_rows()?;
            let (first_block, last_block) = rows.get_block_range().into_inner();
            let indexes =
                first_block / self.blocks_per_stripe..=last_block / self.blocks_per_stripe;
            is_needed(indexes).then_some((id, rows))
        })
    }

    /// Returns the stripes that have a tail with records at or below `lsn`, and that no scan awaits.
    pub fn list_cuttable_stripes(&self, lsn: Lsn) -> impl Iterator<Item = (u32, Option<Instant>)> {
        (self.stripes.iter())
            .filter(move |(_, stripe)| {
                stripe.has_tail() && stripe.tail_start_lsn < lsn && !stripe.is_busy()
            })
            .map(|(&index, stripe)| (index, stripe.last_use))
    }

    /// None of `start_lsns` may exceed the floor.
    pub fn plan_cut(&mut self, start_lsns: BTreeMap<u32, Lsn>) -> TailCut {
        self.seal_open_segment();
        let segments =
            self.list_tail_segments(|indexes| start_lsns.range(indexes).next().is_some());
        TailCut {
            segments: segments.map(|(id, rows)| (id, rows.clone())).collect(),
            start_lsns,
            blocks_per_stripe: self.blocks_per_stripe,
            removed_rows: Vec::new(),
            replaced_rows: Vec::new(),
        }
    }

    /// Applies `cut`, after its `find_rows`. The stripes are closed, except those of `bases`.
    /// Does nothing if one of its segments is gone.
    pub fn install_cut(
        &mut self,
        cut: &mut TailCut,
        mut bases: Vec<LoadedStripe>,
        outcomes: &RecentOutcomes,
        applied_lsn: Lsn,
    ) {
        assert_eq!(cut.removed_rows.len(), cut.segments.len());
        if !(cut.segments.iter()).all(|(id, _)| self.segments.contains_key(id)) {
            return;
        }
        for ((id, _), removed_rows) in cut.segments.iter().zip(&cut.removed_rows) {
            let segment = self.segments.get_mut(id).expect("the segment exists");
            segment.visibility.remove_rows(removed_rows);
            for changes in self.pending.values_mut() {
                changes.inserts.remove_rows(*id, removed_rows);
            }
        }
        for (&index, &lsn) in &cut.start_lsns {
            assert!(lsn <= self.floor, "a tail starts above the floor");
            // Eviction can have moved the stripe further since the rebase was planned.
            if (self.stripes.get(&index)).is_none_or(|stripe| stripe.tail_start_lsn > lsn) {
                bases.retain(|base| base.load.stripe.index != index);
                continue;
            }
            (cut.replaced_rows).extend(self.list_base_rows(index).cloned());
            self.discard_base(index);
            self.get_or_create_stripe(index).raise_tail_start(lsn);
        }
        for base in bases {
            let index = base.load.stripe.index;
            if self.stripes[&index].last_replacement_lsn <= base.load.start_lsn
                && base.resolved_lsn >= outcomes.get_start_lsn()
            {
                self.install_base(base, outcomes, applied_lsn);
                self.trim_base_history(index);
            }
        }
    }

    /// Forgets the closed stripes and the truncations that the files of `directory` describe.
    pub fn remove_stored_state(&mut self, directory: &StripeDirectory) {
        let manifest = &directory.manifest;
        self.stripes.retain(|_, stripe| {
            stripe.has_tail()
                || stripe.is_busy()
                || stripe.last_record_lsn > manifest.covered_lsn
                || !matches!(stripe.base, Base::Closed)
        });
        let is_needed = |truncation: &Truncation| {
            let mut stripes =
                (self.stripes).range(truncation.block_count / self.blocks_per_stripe..);
            truncation.lsn > self.floor.min(manifest.covered_lsn)
                || stripes.any(|(_, stripe)| stripe.tail_start_lsn < truncation.lsn)
        };
        self.truncations.retain(is_needed);
    }
}
