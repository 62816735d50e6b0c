//! Random interleavings of transactions, publications, loads, rebases and evictions.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use lakeshared_lake::{Outcome, Truncation};
use lakeshared_pgformat::RowChange;
use lakeshared_types::{Lsn, Xid};
use rand::prelude::*;

use super::model::{Model, ValueFilter, Version, Write};
use super::{
    BLOCKS_PER_STRIPE, create_table, create_tuple, list_visible_rows, read_segment_values,
};
use crate::table::rebase::TailCut;
use crate::table::rewrite::EncodedRewrite;
use crate::table::{
    Address, FileError, LoadedStripe, RecentOutcomes, StripeDirectory, StripeLoad, Table,
    TableSnapshot, TransactionOutcome,
};

const STRIPE_COUNT: u32 = 4;
const OFFSETS: [u16; 7] = [1, 2, 3, 63, 64, 65, 200];
/// So few XIDs that each log file reuses them.
const XIDS: Range<u32> = 3..40;

/// A scan of the table, or of the view at `view_lsn`.
struct Scan {
    view_lsn: Option<Lsn>,
    lsn: Lsn,
    values: Range<i64>,
    snapshot: TableSnapshot,
}

enum Load {
    Planned(StripeLoad, Arc<StripeDirectory>),
    Read(LoadedStripe),
}

/// At most one runs at a time.
enum Maintenance {
    Rewrites(Vec<EncodedRewrite>),
    Cut(TailCut, Vec<LoadedStripe>),
}

struct Simulation {
    random: StdRng,
    model: Model,
    lsn: Lsn,
    /// The top-level XID and the subtransactions that have not aborted.
    transactions: [Vec<Xid>; 3],
    /// The key of the table is `None`, and that of a view is its LSN.
    tables: BTreeMap<Option<Lsn>, Table>,
    outcomes: RecentOutcomes,
    scans: Vec<Scan>,
    loads: Vec<(Option<Lsn>, Load)>,
    rebases: Option<(BTreeMap<u32, Lsn>, Vec<LoadedStripe>)>,
    maintenance: Option<Maintenance>,
    counts: BTreeMap<&'static str, usize>,
}

impl Simulation {
    fn get_table(&mut self) -> &mut Table {
        self.tables.get_mut(&None).unwrap()
    }

    fn count_event(&mut self, name: &'static str) {
        *self.counts.entry(name).or_default() += 1;
    }

    fn draw_lsn(&mut self, min_lsn: Lsn, max_lsn: Lsn) -> Lsn {
        let lsn = Lsn(self.random.random_range(min_lsn.0..=max_lsn.0));
        *[min_lsn, lsn, lsn, max_lsn]
            .choose(&mut self.random)
            .unwrap()
    }

    fn run_step(&mut self, write_percent: u32) {
        let index = self.random.random_range(0..self.transactions.len());
        if self.random.random_ratio(write_percent, 100) {
            self.lsn = self.lsn + 1;
            match self.random.random_range(0..200) {
                0..85 => self.insert_row(index),
                85..150 => self.delete_row(index),
                150..188 => self.end_transaction(index, 0, true),
                188..192 => self.end_transaction(index, 0, false),
                192..197 => self.end_transaction(index, 1, false),
                197 => self.crash_writer(),
                _ => self.truncate_table(),
            }
            return;
        }
        let (stripe_index, lsn) = (self.random.random_range(0..STRIPE_COUNT), self.lsn);
        match self.random.random_range(0..200) {
            0..20 => self.publish_manifest(stripe_index),
            20..32 => self.raise_floor(),
            32..65 => self.start_scan(),
            65..125 => self.advance_loads(),
            125..135 => self.plan_rebases(),
            135..165 => self.advance_maintenance(),
            165..175 => self.get_table().close_base(stripe_index),
            175..180 => drop(self.get_table().update_index(index)),
            180..190 => self.check_changes(),
            190..199 => {
                let directory = self.model.directory.clone();
                self.get_table().remove_stored_state(&directory);
            }
            _ => *self.get_table() = self.get_table().reopen_at(lsn),
        }
        self.check_scans();
    }

    fn start_write(&mut self, index: usize) -> Write {
        if self.transactions[index].is_empty() || self.random.random_ratio(1, 8) {
            let is_free = |xid: &Xid| !self.transactions.iter().any(|xids| xids.contains(xid));
            let xid = XIDS.map(Xid).filter(is_free).choose(&mut self.random);
            self.transactions[index].extend(xid);
        }
        Write {
            lsn: self.lsn,
            xid: *self.transactions[index].last().unwrap(),
            end: None,
        }
    }

    /// Reuses addresses, as PostgreSQL does after pruning.
    fn insert_row(&mut self, index: usize) {
        let address @ Address { block, offset } = Address {
            block: self.random.random_range(0..STRIPE_COUNT * 2) * (BLOCKS_PER_STRIPE / 2),
            offset: *OFFSETS.choose(&mut self.random).unwrap(),
        };
        let lsn = self.lsn;
        if (self.model.versions.iter()).any(|other| other.address == address && other.is_live(lsn))
        {
            return;
        }
        let (insert, value_bytes) = (self.start_write(index), lsn.0.to_le_bytes());
        let (xid, tuple) = (insert.xid, create_tuple(&value_bytes));
        (self.get_table()).apply_row_change(block, lsn, RowChange::Insert { offset, xid, tuple });
        let mut version = Version {
            address,
            value_bytes,
            insert,
            deletes: Vec::new(),
            removal_lsn: Lsn::MAX,
        };
        // A failed speculative insertion frees its address while its transaction is in progress.
        if self.random.random_ratio(1, 10) {
            let lsn = lsn + 1;
            (self.lsn, version.removal_lsn) = (lsn, lsn);
            version.deletes.push(Write { lsn, ..insert });
            (self.get_table()).apply_row_change(block, lsn, RowChange::Delete { offset, xid });
        }
        self.model.versions.push(version);
    }

    fn delete_row(&mut self, index: usize) {
        let delete @ Write { lsn, xid, .. } = self.start_write(index);
        let is_own = |xid| self.transactions[index].contains(&xid);
        let versions = self.model.versions.iter_mut().filter(|version| {
            version.is_live(lsn)
                && version.insert.get_pending_xid(lsn).is_none_or(is_own)
                && version.deletes.iter().all(|other| other.end.is_some())
        });
        if let Some(version) = versions.choose(&mut self.random) {
            version.deletes.push(delete);
            let Address { block, offset } = version.address;
            (self.get_table()).apply_row_change(block, lsn, RowChange::Delete { offset, xid });
        }
    }

    /// Ends all but the first `kept_count` XIDs.
    fn end_transaction(&mut self, index: usize, kept_count: usize, is_commit: bool) {
        let (xids, lsn) = (&mut self.transactions[index], self.lsn);
        let xids = xids.split_off(kept_count.min(xids.len()));
        let create_outcome = if is_commit {
            Outcome::Commit
        } else {
            Outcome::Abort
        };
        (self.model.outcomes).extend(xids.iter().map(|&xid| (lsn, create_outcome(xid))));
        self.apply_outcomes(&xids, is_commit);
    }

    fn crash_writer(&mut self) {
        let prepared_xids = self.transactions[0].clone();
        (self.model.outcomes).push((self.lsn, Outcome::AbortUnprepared { prepared_xids }));
        let xids = Vec::from_iter(self.transactions[1..].iter_mut().flat_map(std::mem::take));
        self.apply_outcomes(&xids, false);
    }

    fn apply_outcomes(&mut self, xids: &[Xid], is_commit: bool) {
        let lsn = self.lsn;
        self.model.end_transactions(xids, lsn, is_commit);
        let outcomes = (xids.iter()).map(|&xid| TransactionOutcome {
            lsn,
            xid,
            is_commit,
        });
        self.outcomes.push_batch(&outcomes.collect());
        match is_commit {
            true => self.get_table().commit(xids.iter().copied(), lsn),
            false => self.get_table().abort(xids.iter().copied()),
        }
    }

    fn truncate_table(&mut self) {
        let block_count = self
            .random
            .random_range(0..STRIPE_COUNT * BLOCKS_PER_STRIPE);
        let lsn = self.lsn;
        for version in &mut self.model.versions {
            if version.address.block >= block_count {
                version.removal_lsn = version.removal_lsn.min(lsn);
            }
        }
        self.model.truncations.push(Truncation { lsn, block_count });
        self.get_table().truncate(block_count, lsn);
    }

    fn publish_manifest(&mut self, stripe_index: u32) {
        let previous = self.model.directory.manifest.clone();
        let covered_lsn = self.draw_lsn(previous.covered_lsn, self.lsn);
        let image_lsn = self.draw_lsn(previous.covered_lsn, covered_lsn);
        let history_floor = match self.random.random_ratio(1, 6) {
            true => self.draw_lsn(previous.gc.history_floor, previous.covered_lsn),
            false => previous.gc.history_floor,
        };
        let has_image = self.random.random_ratio(2, 3);
        self.model.publish_manifest(|model, manifest| {
            (manifest.covered_lsn, manifest.gc.history_floor) = (covered_lsn, history_floor);
            if has_image {
                model.add_image(manifest, stripe_index, image_lsn);
            }
        });
        let floor = self.tables[&None].find_min_floor(&self.model.directory);
        self.get_table().raise_floor(floor);
        if self.loads.is_empty() && self.rebases.is_none() && self.maintenance.is_none() {
            self.outcomes.trim_outcomes(covered_lsn, usize::MAX);
        }
    }

    fn raise_floor(&mut self) {
        let old_floor = self.get_table().get_floor();
        let floor = self.draw_lsn(old_floor, self.lsn);
        let held_lsn = self.draw_lsn(old_floor, floor);
        if held_lsn < floor {
            let view = self.get_table().freeze_at(held_lsn);
            self.tables.insert(Some(held_lsn), view);
        }
        self.get_table().raise_floor(floor);
    }

    fn draw_values(&mut self) -> Range<i64> {
        let start = self.random.random_range(0..=self.lsn.0 as i64);
        [0..i64::MAX, start..start + 30, start..i64::MAX]
            .choose(&mut self.random)
            .unwrap()
            .clone()
    }

    fn start_scan(&mut self) {
        let (directory, floor) = (self.model.directory.clone(), self.get_table().get_floor());
        let min_floor = self.get_table().find_min_floor(&directory);
        let lsn = match self.tables.keys().rev().take(3).choose(&mut self.random) {
            Some(&Some(lsn)) if self.random.random_ratio(1, 4) => lsn,
            _ if self.random.random_ratio(1, 8) => self.draw_lsn(min_floor, floor),
            _ => self.draw_lsn(floor, self.lsn),
        };
        let (view_lsn, values) = (Some(lsn).filter(|_| lsn < floor), self.draw_values());
        let view = self.get_table().reopen_at(lsn);
        let table = self.tables.entry(view_lsn).or_insert(view);
        let filter = ValueFilter(&self.model, values.clone());
        match table.take_snapshot(lsn, &directory, &filter, &self.model) {
            Ok(snapshot) => self.scans.push(Scan {
                view_lsn,
                lsn,
                values,
                snapshot,
            }),
            Err(error) => {
                assert_eq!(error, FileError::Outdated);
                self.tables.remove(&Some(lsn));
            }
        }
    }

    fn check_scans(&mut self) {
        for scan in std::mem::take(&mut self.scans) {
            match scan.snapshot.count_missing_stripes().unwrap() {
                Some(0) => self.check_scan(scan),
                Some(_) => self.scans.push(scan),
                None => {}
            }
        }
    }

    fn check_scan(&mut self, scan: Scan) {
        self.count_event(
            match (scan.view_lsn, scan.snapshot.missing_indexes.is_empty()) {
                (None, true) => "scan",
                (None, false) => "scan after a load",
                (Some(_), true) => "scan of a view",
                (Some(_), false) => "scan of a view after a load",
            },
        );
        if scan.snapshot.pruned_stripe_count > 0 {
            self.count_event("pruning");
        }
        let segments =
            (scan.snapshot).into_segments(&ValueFilter(&self.model, scan.values.clone()));
        let mut actual = Vec::new();
        for segment in segments {
            actual.extend(read_segment_values(
                &segment.rows,
                list_visible_rows(&segment),
            ));
        }
        assert_same_values(actual, self.model.list_values(scan.lsn), &scan.values);
    }

    fn check_changes(&mut self) {
        let (floor, values) = (self.get_table().get_floor(), self.draw_values());
        let after_lsn = self.draw_lsn(floor, self.lsn);
        let max_lsn = self.draw_lsn(after_lsn, self.lsn);
        let (table, filter) = (
            self.tables.get_mut(&None).unwrap(),
            ValueFilter(&self.model, values.clone()),
        );
        if let Ok(segments) = table.list_changes(
            after_lsn,
            max_lsn,
            usize::MAX,
            &self.model.directory,
            &filter,
        ) {
            let middle_lsn = Lsn(after_lsn
                .0
                .midpoint([after_lsn.0, max_lsn.0][segments.len() % 2]));
            let [mut old_values, mut new_values] =
                [middle_lsn, max_lsn].map(|lsn| self.model.list_values(lsn));
            for changes in segments {
                let [inserted_values, deleted_values] = changes.changed_rows.map(|rows| {
                    let rows = rows.into_iter().filter(|&(_, lsn)| lsn > middle_lsn);
                    Vec::from_iter(read_segment_values(
                        &changes.rows,
                        rows.map(|(row, _)| row as usize),
                    ))
                });
                old_values.extend(inserted_values);
                new_values.extend(deleted_values);
            }
            assert_same_values(old_values, new_values, &values);
            self.count_event("list of changes");
        }
    }

    /// Starts the loads that one scan awaits, and advances some of the running ones by a step.
    fn advance_loads(&mut self) {
        for (view_lsn, load) in std::mem::take(&mut self.loads) {
            match load {
                _ if self.random.random_ratio(1, 3) => self.loads.push((view_lsn, load)),
                Load::Planned(load, directory) => {
                    let loaded = (self.model).read_stripe(
                        &load,
                        &directory.manifest,
                        &self.outcomes,
                        self.lsn,
                    );
                    self.loads.push((view_lsn, Load::Read(loaded)));
                }
                Load::Read(loaded) => {
                    if let Some(table) = self.tables.get_mut(&view_lsn) {
                        table.finish_load(loaded, &self.outcomes, self.lsn);
                    }
                }
            }
        }
        if let Some(scan) = self.scans.choose(&mut self.random) {
            let (table, directory) = (
                self.tables.get_mut(&scan.view_lsn).unwrap(),
                &self.model.directory,
            );
            let loads = (scan.snapshot.missing_indexes.iter()).filter_map(|&index| {
                (table.start_load(index, directory))
                    .filter(|load| !table.finish_load_without_io(load, directory, &self.model))
            });
            (self.loads)
                .extend(loads.map(|load| (scan.view_lsn, Load::Planned(load, directory.clone()))));
        }
    }

    fn plan_rebases(&mut self) {
        let (mut start_lsns, mut bases, model) = (BTreeMap::new(), Vec::new(), &self.model);
        let (table, loads_all_columns) = (&self.tables[&None], self.random.random());
        for rebase in table.plan_rebases(&model.directory, None, loads_all_columns, usize::MAX) {
            start_lsns.insert(rebase.load.stripe.index, rebase.load.end_lsn);
            if rebase.column_uses.is_some() {
                bases.push(model.read_stripe(
                    &rebase.load,
                    &model.directory.manifest,
                    &self.outcomes,
                    self.lsn,
                ));
            }
        }
        self.rebases = Some((start_lsns, bases));
    }

    fn advance_maintenance(&mut self) {
        let table = self.tables.get_mut(&None).unwrap();
        match self.maintenance.take() {
            Some(Maintenance::Rewrites(rewrites)) => {
                (rewrites.into_iter()).for_each(|mut rewrite| table.install_rewrite(&mut rewrite));
            }
            Some(Maintenance::Cut(mut cut, bases)) => {
                let name = if bases.is_empty() {
                    "cut"
                } else {
                    "warm rebase"
                };
                cut.find_rows().unwrap();
                table.install_cut(&mut cut, bases, &self.outcomes, self.lsn);
                self.count_event(name);
            }
            None if self.rebases.is_some() || self.random.random_ratio(1, 4) => {
                let (start_lsns, bases) = self.rebases.take().unwrap_or_else(|| {
                    let stripe =
                        (table.list_cuttable_stripes(table.floor)).choose(&mut self.random);
                    (
                        stripe
                            .iter()
                            .map(|&(index, _)| (index, table.floor))
                            .collect(),
                        Vec::new(),
                    )
                });
                self.maintenance = Some(Maintenance::Cut(table.plan_cut(start_lsns), bases));
            }
            None => {
                let rewrites =
                    (table.plan_rewrites().into_iter()).map(|rewrite| rewrite.encode().unwrap());
                self.maintenance = Some(Maintenance::Rewrites(rewrites.collect()));
            }
        }
    }
}

fn assert_same_values(mut actual: Vec<i64>, mut expected: Vec<i64>, range: &Range<i64>) {
    for values in [&mut actual, &mut expected] {
        values.retain(|value| range.contains(value));
        values.sort_unstable();
    }
    assert_eq!(actual, expected);
}

#[test]
fn every_snapshot_equals_the_committed_state_at_its_lsn() {
    let seed_count =
        std::env::var("LAKESHARED_SIMULATION_SEEDS").map_or(150, |text| text.parse().unwrap());
    let mut counts = BTreeMap::new();
    for seed in 0..seed_count {
        println!("seed {seed}");
        let (table, _directory) = create_table();
        let mut simulation = Simulation {
            random: StdRng::seed_from_u64(seed),
            model: Model::new(table.store.clone(), table.descriptor.clone()),
            lsn: Lsn(0),
            transactions: Default::default(),
            tables: BTreeMap::from([(None, table)]),
            outcomes: RecentOutcomes::default(),
            scans: Vec::new(),
            loads: Vec::new(),
            rebases: None,
            maintenance: None,
            counts,
        };
        (0..2500).for_each(|_| simulation.run_step([10, 40, 75][seed as usize % 3]));
        counts = simulation.counts;
    }
    assert_eq!(counts.len(), 8, "{counts:?}");
    assert!(
        counts.values().all(|&count| count as u64 > 10 * seed_count),
        "{counts:?}"
    );
}
