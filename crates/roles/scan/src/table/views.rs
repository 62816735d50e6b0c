//! Copies of a table that are read at one LSN below its floor, and that apply no WAL.

use std::sync::Arc;

use lakeshared_types::Lsn;

use super::segment::{Segment, SegmentId};
use super::stripe::{Base, Stripe};
use super::visibility::Visibility;
use super::{StripeDirectory, Table};

impl Table {
    /// Makes a new table a view of the files of `archive`.
    pub fn with_archive(self, archive: Arc<StripeDirectory>) -> Table {
        let archive = Some(archive);
        Table { archive, ..self }
    }

    /// Callers pass the result, if there is one, in place of the shard's directory.
    pub fn get_archive(&self) -> Option<Arc<StripeDirectory>> {
        self.archive.clone()
    }

    /// Returns the table without a tail: each stripe's base ends at `lsn`. It can replace the table
    /// if `lsn` is the last applied LSN, and is otherwise readable only at `lsn`.
    pub fn reopen_at(&self, lsn: Lsn) -> Table {
        let reopen_stripe = |(&index, stripe): (&u32, &Stripe)| {
            let mut copy = Stripe {
                last_record_lsn: stripe.last_record_lsn,
                last_replacement_lsn: stripe.last_replacement_lsn,
                ..Stripe::new(lsn)
            };
            copy.raise_tail_start(lsn);
            (index, copy)
        };
        let (store, descriptor) = (self.store.clone(), self.descriptor.clone());
        Table {
            known_lsn: self.known_lsn,
            start_lsn: self.start_lsn,
            min_covered_lsn: self.min_covered_lsn,
            stripes: self.stripes.iter().map(reopen_stripe).collect(),
            truncations: self.truncations.clone(),
            ..Table::new(store, descriptor, self.blocks_per_stripe, lsn)
        }
    }

    /// Returns a copy that is readable only at `lsn`, which must not be below the floor. It shares
    /// the segments that have a row at `lsn`, so it keeps no later version.
    pub fn freeze_at(&mut self, lsn: Lsn) -> Table {
        assert!(lsn >= self.floor, "{lsn} is below the floor");
        self.seal_open_segment();
        let mut view = self.reopen_at(lsn);
        for (stripe, copy) in self.stripes.values().zip(view.stripes.values_mut()) {
            copy.tail_start_lsn = stripe.tail_start_lsn;
            copy.last_dropped_lsn = stripe.last_dropped_lsn;
            (copy.base, copy.image_id) = (stripe.base.clone(), stripe.image_id);
            if !stripe.is_open() {
                let deletions = stripe.deletions.iter().copied();
                copy.deletions =
                    (deletions.filter(|deletion| deletion.commit_lsn.0 <= lsn)).collect();
            }
        }
        let freeze_segment = |(&id, segment): (&SegmentId, &Segment)| {
            let rows = Arc::clone(segment.get_sealed_rows().expect("no segment is open"));
            let visibility = Visibility::new(segment.visibility.get_visible_rows(lsn).0);
            (
                id,
                Segment::from_sealed_rows(rows, visibility, segment.position, true),
            )
        };
        view.base_segments = self.base_segments.iter().map(freeze_segment).collect();
        view.segments = self.segments.iter().map(freeze_segment).collect();
        for segments in [&mut view.segments, &mut view.base_segments] {
            segments.retain(|_, segment| segment.visibility.count_visible_rows() > 0);
        }
        for stripe in view.stripes.values_mut() {
            if let Base::Indexed(base) = &mut stripe.base {
                for run in base.image_rows.iter_mut().chain([&mut base.logged_rows]) {
                    (run.0).retain(|segment| view.base_segments.contains_key(&segment.id));
                }
            }
        }
        view
    }
}
