//! A table's whole history, and the files that storage nodes would publish for it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use lakeshared_lake::{
    Activity, FileRef, ImageEntry, ImageKind, LogFileEntry, LogSummary, Manifest, Outcome,
    RowActivity, TableEntry, Truncation, WordBounds,
};
use lakeshared_parquet_image::RowVersion;
use lakeshared_types::{Fork, Lsn, ShardId, StripeId, TableDescriptor, Xid};

use super::{BLOCKS_PER_STRIPE, create_tuple};
use crate::store::ColumnStore;
use crate::table::outcomes::CommitLsn;
use crate::table::replay::RowEvent;
use crate::table::segment::OpenRows;
use crate::table::{
    Address, ImageOpener, ImageRows, LoadedStripe, OutcomeSweep, RecentOutcomes, RowFilter,
    SealedRows, StripeDirectory, StripeLoad, StripeReplay,
};

const ROWS_PER_IMAGE_SEGMENT: usize = 5;

#[derive(Clone, Copy)]
pub struct Write {
    pub lsn: Lsn,
    pub xid: Xid,
    /// The LSN of the outcome, and whether it is a commit.
    pub end: Option<(Lsn, bool)>,
}

impl Write {
    fn get_commit_lsn(self, lsn: Lsn) -> CommitLsn {
        match self.end.filter(|(end_lsn, _)| *end_lsn <= lsn) {
            Some((end_lsn, true)) => CommitLsn(end_lsn),
            Some((_, false)) => CommitLsn::ABORTED,
            None => CommitLsn::PENDING,
        }
    }

    pub fn has_committed(self, lsn: Lsn) -> bool {
        self.get_commit_lsn(lsn).get_lsn().is_some()
    }

    pub fn get_pending_xid(self, lsn: Lsn) -> Option<Xid> {
        (self.lsn <= lsn && self.get_commit_lsn(lsn) == CommitLsn::PENDING).then_some(self.xid)
    }
}

/// Its value is the LSN of its insert.
pub struct Version {
    pub address: Address,
    pub value_bytes: [u8; 8],
    pub insert: Write,
    pub deletes: Vec<Write>,
    /// When a truncation, or the failure of a speculative insertion, removed it.
    pub removal_lsn: Lsn,
}

impl Version {
    /// Tells whether the row is visible at `lsn`, or can still become visible.
    pub fn is_live(&self, lsn: Lsn) -> bool {
        (self.insert.lsn..self.removal_lsn).contains(&lsn)
            && self.insert.get_commit_lsn(lsn) != CommitLsn::ABORTED
            && !self.deletes.iter().any(|delete| delete.has_committed(lsn))
    }

    fn list_events(&self) -> impl Iterator<Item = RowEvent<'_>> {
        let insert = (self.insert, Some(create_tuple(&self.value_bytes)));
        let deletes = self.deletes.iter().map(|&delete| (delete, None));
        ([insert].into_iter().chain(deletes)).map(|(Write { lsn, xid, .. }, tuple)| RowEvent {
            address: self.address,
            lsn,
            xid,
            commit_lsn: CommitLsn::PENDING,
            tuple,
        })
    }
}

pub struct Model {
    pub store: Arc<ColumnStore>,
    pub descriptor: Arc<TableDescriptor>,
    /// In the order of their inserts.
    pub versions: Vec<Version>,
    pub truncations: Vec<Truncation>,
    pub outcomes: Vec<(Lsn, Outcome)>,
    pub directory: Arc<StripeDirectory>,
}

impl Model {
    pub fn new(store: Arc<ColumnStore>, descriptor: Arc<TableDescriptor>) -> Model {
        Model {
            store,
            descriptor,
            versions: Vec::new(),
            truncations: Vec::new(),
            outcomes: Vec::new(),
            directory: Arc::new(StripeDirectory::new(
                Manifest::new(ShardId(0), Lsn(0)).into(),
            )),
        }
    }

    pub fn list_values(&self, lsn: Lsn) -> Vec<i64> {
        (self.versions.iter())
            .filter(|version| version.is_live(lsn) && version.insert.has_committed(lsn))
            .map(|version| version.insert.lsn.0 as i64)
            .collect()
    }

    pub fn end_transactions(&mut self, xids: &[Xid], lsn: Lsn, is_commit: bool) {
        for version in &mut self.versions {
            for write in version.deletes.iter_mut().chain([&mut version.insert]) {
                if xids.contains(&write.xid) {
                    write.end.get_or_insert((lsn, is_commit));
                }
            }
        }
    }

    pub fn publish_manifest(&mut self, change: impl FnOnce(&Model, &mut Manifest)) {
        let mut manifest = Manifest::clone(&self.directory.manifest);
        (manifest.tables.entry(self.descriptor.relation)).or_insert_with(|| TableEntry {
            descriptor: TableDescriptor::clone(&self.descriptor),
            creation_lsn: Lsn(0),
            block_count: 0,
            required_image_lsns: BTreeMap::new(),
        });
        change(self, &mut manifest);
        manifest.remove_superseded_images();
        let start_lsn = self.directory.manifest.covered_lsn;
        manifest.log_files.push(LogFileEntry {
            start_lsn,
            end_lsn: manifest.covered_lsn,
            file: create_file(0),
            index: create_file(0).get_whole_extent(),
            summary: self.summarize_changes(start_lsn + 1..manifest.covered_lsn + 1),
            file_end_lsn: None,
        });
        self.directory = StripeDirectory::new(manifest.into()).into();
    }

    fn summarize_changes(&self, lsns: Range<Lsn>) -> LogSummary {
        let mut activities = BTreeMap::<StripeId, Activity>::new();
        for version in &self.versions {
            let stripe = self.get_stripe_id(version.address.block / BLOCKS_PER_STRIPE);
            let event_lsns = version.list_events().map(|event| event.lsn);
            for lsn in (event_lsns.chain([version.removal_lsn])).filter(|lsn| lsns.contains(lsn)) {
                let activity = activities.entry(stripe).or_default();
                activity.last_lsn = lsn.max(activity.last_lsn);
            }
        }
        LogSummary::new(activities).with_row_activities(|stripe| {
            let insert_lsns =
                (self.list_stripe_versions(stripe.index)).map(|version| version.insert.lsn);
            let values = Vec::from_iter(
                (insert_lsns.filter(|lsn| lsns.contains(lsn))).map(|lsn| lsn.0 as i64),
            );
            let activity = match values.first().zip(values.last()) {
                Some((&min, &max)) => RowActivity::from_bounds(&[Some((min, max))]),
                None => RowActivity::Deleted,
            };
            // Some files are from an earlier release.
            (!lsns.end.0.is_multiple_of(8)).then_some(activity)
        })
    }

    pub fn add_image(&self, manifest: &mut Manifest, index: u32, lsn: Lsn) {
        let rows = self.list_image_rows(index, lsn).map(|(_, row)| row);
        let xids = rows.flat_map(|row| [row.pending_inserter, row.pending_deleter]);
        let pending_xids = xids.filter(|&xid| xid != Xid::INVALID).collect();
        let image = ImageEntry {
            summary: Default::default(),
            lsn,
            block_count: BLOCKS_PER_STRIPE,
            file: create_file(index),
            kind: ImageKind::Parquet { pending_xids },
            page_index: None,
        };
        manifest.add_image(self.get_stripe_id(index), image);
    }

    /// Reads only what the files of `manifest` have, and the WAL that `load` asks for.
    pub fn read_stripe(
        &self,
        load: &StripeLoad,
        manifest: &Manifest,
        recent_outcomes: &RecentOutcomes,
        applied_lsn: Lsn,
    ) -> LoadedStripe {
        let oldest_image = manifest.find_image(load.stripe, Lsn(0), manifest.gc.history_floor);
        let after_lsn = oldest_image.map_or(load.start_lsn, |image| image.lsn.max(load.start_lsn));
        let is_read = |lsn, max_lsn: Lsn| after_lsn < lsn && lsn <= max_lsn.min(load.end_lsn);
        let events = (self
            .list_stripe_versions(load.stripe.index)
            .flat_map(Version::list_events))
        .filter(|event| is_read(event.lsn, manifest.covered_lsn.max(load.last_wal_lsn)));
        let mut truncations = self.truncations.clone();
        truncations.retain(|truncation| is_read(truncation.lsn, manifest.covered_lsn));
        let mut replay = StripeReplay::new(load, events.collect(), &truncations);
        let mut sweep = OutcomeSweep::new(replay.list_writes());
        for (lsn, outcome) in (self.outcomes.iter()).filter(|(lsn, _)| *lsn <= manifest.covered_lsn)
        {
            sweep.apply_logged_outcome(*lsn, outcome);
        }
        recent_outcomes.apply_range(&mut sweep, manifest.covered_lsn, applied_lsn);
        replay.resolve_writes(&mut sweep.into_commit_lsns());
        let segments =
            (load.get_included_image().into_iter()).flat_map(|image| self.read_image(image));
        let image = segments.map(|(rows, versions)| {
            ImageRows::new(
                rows,
                &Vec::from_iter(versions.into_iter().map(|row| (row, 1))),
            )
        });
        (replay.build_base(&self.store, image.collect(), applied_lsn)).unwrap()
    }

    fn read_image(&self, image: &ImageEntry) -> Vec<(Arc<SealedRows>, Vec<RowVersion>)> {
        let rows = self.list_image_rows(image.file.checksum, image.lsn);
        let mut rows = Vec::from_iter(rows);
        rows.sort_by_key(|(version, _)| version.address);
        let encode_rows = |rows: &[(&Version, RowVersion)]| {
            let mut open_rows = OpenRows::new(self.descriptor.clone());
            for (version, _) in rows {
                open_rows.append_tuple(
                    version.address,
                    image.lsn,
                    &create_tuple(&version.value_bytes),
                );
            }
            (
                open_rows.seal(&self.store),
                rows.iter().map(|(_, row)| *row).collect(),
            )
        };
        rows.chunks(ROWS_PER_IMAGE_SEGMENT)
            .map(encode_rows)
            .collect()
    }

    fn list_image_rows(
        &self,
        index: u32,
        lsn: Lsn,
    ) -> impl Iterator<Item = (&Version, RowVersion)> {
        let versions =
            (self.list_stripe_versions(index)).filter(move |version| version.is_live(lsn));
        versions.map(move |version| {
            let mut deletes = version.deletes.iter();
            let row = RowVersion {
                block: version.address.block,
                offset: version.address.offset,
                attribute_count: 1,
                pending_inserter: version.insert.get_pending_xid(lsn).unwrap_or_default(),
                pending_deleter: (deletes.find_map(|delete| delete.get_pending_xid(lsn)))
                    .unwrap_or_default(),
            };
            (version, row)
        })
    }

    fn list_stripe_versions(&self, index: u32) -> impl Iterator<Item = &Version> {
        (self.versions.iter())
            .filter(move |version| version.address.block / BLOCKS_PER_STRIPE == index)
    }

    fn get_stripe_id(&self, index: u32) -> StripeId {
        let fork = self.descriptor.relation.with_fork(Fork::Main);
        StripeId { fork, index }
    }
}

fn create_file(checksum: u32) -> FileRef {
    FileRef {
        name: String::new(),
        byte_count: 0,
        checksum,
    }
}

impl ImageOpener for Model {
    /// Some images have no summary.
    fn open_segments(
        &self,
        image: &ImageEntry,
        _: &Arc<TableDescriptor>,
    ) -> Option<Vec<Arc<SealedRows>>> {
        let segments = self.read_image(image).into_iter().map(|(rows, _)| rows);
        (!image.lsn.0.is_multiple_of(4)).then(|| segments.collect())
    }
}

/// Selects a range of values, with exact statistics.
pub struct ValueFilter<'a>(pub &'a Model, pub Range<i64>);

impl RowFilter for ValueFilter<'_> {
    fn may_match_image(&self, image: &ImageEntry, _: &TableDescriptor) -> bool {
        (self.0.list_image_rows(image.file.checksum, image.lsn))
            .any(|(version, _)| self.1.contains(&(version.insert.lsn.0 as i64)))
    }

    fn may_match_bounds(&self, bounds: &WordBounds) -> bool {
        (bounds.first().copied().flatten())
            .is_none_or(|(min, max)| min < self.1.end && self.1.start <= max)
    }

    fn may_match_segment(&self, rows: &SealedRows) -> bool {
        let bounds = rows.zone_maps[0].unwrap();
        bounds.min < self.1.end && self.1.start <= bounds.max
    }
}
