//! Log files against a sorted list of their contents.

use lakeshared_lake::{
    LogFile, LogFileWriter, MergeFloors, Outcome, StoredChange, Truncation, merge_log_files,
};
use lakeshared_types::{Lsn, StripeId, Xid};
use rand::prelude::*;

use crate::fixture::*;

const STRIPE_COUNT: u32 = 3;
const BLOCK_COUNT: u32 = 200;

#[derive(Default)]
struct Model {
    changes: Vec<(StripeId, StoredChange)>,
    truncations: Vec<(StripeId, Truncation)>,
    outcomes: Vec<(Lsn, Outcome)>,
}

impl Model {
    fn sort_changes(&mut self) {
        self.changes
            .sort_by_key(|(stripe, change)| (*stripe, change.block, change.lsn));
    }
}

/// Adds the file's contents to `total`. Block 7 is hot, so its changes span chunks.
fn generate_file(
    random: &mut StdRng,
    fixture: &Fixture,
    lsns: (u64, u64),
    total: &mut Model,
) -> LogFile {
    let mut writer = LogFileWriter::new(Lsn(lsns.0), Lsn(lsns.1));
    let mut model = Model::default();
    for lsn in (lsns.0 + 1..=lsns.1).map(Lsn) {
        let stripe = build_stripe(random.random_range(0..STRIPE_COUNT));
        let block = *[7, random.random_range(0..BLOCK_COUNT)]
            .choose(random)
            .unwrap();
        match random.random_range(0..100) {
            0 => {
                let truncation = Truncation {
                    lsn,
                    block_count: block,
                };
                writer.add_truncation(stripe, truncation);
                total.truncations.push((stripe, truncation));
            }
            1..20 => {
                let prepared_xids = vec![Xid(random.random()); block as usize];
                let outcome = Outcome::AbortUnprepared { prepared_xids };
                writer.add_outcome(lsn, outcome.clone());
                total.outcomes.push((lsn, outcome));
            }
            choice => {
                let length = if choice == 20 { 9000 } else { choice - 21 };
                let payload = (0..length).map(|_| random.random_range(0..4u8)).collect();
                model.changes.push((
                    stripe,
                    StoredChange {
                        block,
                        lsn,
                        payload,
                    },
                ));
            }
        }
    }
    model.sort_changes();
    for (stripe, change) in &model.changes {
        writer.add_change(*stripe, change.block, change.lsn, &change.payload);
    }
    total.changes.append(&mut model.changes);
    total.sort_changes();
    fixture.upload_and_open(&writer.finish_file())
}

fn check_file(random: &mut StdRng, file: &LogFile, model: &Model) {
    for round in 0..12 {
        let stripe = build_stripe(round % (STRIPE_COUNT + 1));
        let (after_lsn, max_lsn) = match round {
            ..=STRIPE_COUNT => (Lsn(0), Lsn::MAX),
            _ => (
                Lsn(random.random_range(0..3000)),
                Lsn(random.random_range(0..6000)),
            ),
        };
        let is_in_range = |lsn: Lsn| after_lsn < lsn && lsn <= max_lsn;
        let changes = model
            .changes
            .iter()
            .filter(|entry| entry.0 == stripe)
            .map(|entry| &entry.1);
        let expected: Vec<_> = changes
            .clone()
            .filter(|change| is_in_range(change.lsn))
            .cloned()
            .collect();
        let by_stripe = file.iterate_stripe_changes(stripe, after_lsn, max_lsn);
        assert!(by_stripe.map(Result::unwrap).eq(expected.clone()));
        let read_page = |block| {
            file.read_page_changes(stripe, block, after_lsn, max_lsn)
                .unwrap()
        };
        assert!((0..=BLOCK_COUNT).flat_map(read_page).eq(expected));

        let outcomes = model.outcomes.iter().filter(|entry| is_in_range(entry.0));
        assert!(
            file.iterate_outcomes(after_lsn, max_lsn)
                .map(Result::unwrap)
                .eq(outcomes.cloned())
        );

        let summary = file.get_stripe_summary(stripe).cloned().unwrap_or_default();
        assert_eq!(summary.change_count, changes.count() as u64);
        let truncations = model.truncations.iter().filter(|entry| entry.0 == stripe);
        assert!(truncations.map(|entry| entry.1).eq(summary.truncations));
    }
}

#[test]
fn reads_match_the_written_changes() {
    let fixture = Fixture::new();
    for (seed, end_lsn) in (0..).zip([10, 11, 100, 6000]) {
        let (random, mut model) = (&mut StdRng::seed_from_u64(seed), Model::default());
        let file = generate_file(random, &fixture, (10, end_lsn), &mut model);
        check_file(random, &file, &model);
    }
}

#[test]
fn merge_keeps_exactly_what_is_above_the_floors() {
    let fixture = Fixture::new();
    let (random, mut model) = (&mut StdRng::seed_from_u64(1), Model::default());
    let files = [(0, 2000), (2000, 2001), (2500, 6000)]
        .map(|lsns| generate_file(random, &fixture, lsns, &mut model));
    let get_stripe_floor = |stripe: StripeId| [Lsn(0), Lsn(3000), Lsn::MAX][stripe.index as usize];
    let floors = MergeFloors {
        get_stripe_floor: &get_stripe_floor,
        outcome_floor: Lsn(1000),
    };
    let merged = fixture.upload_and_open(&merge_log_files(&files.each_ref(), &floors).unwrap());
    model
        .changes
        .retain(|(stripe, change)| change.lsn > get_stripe_floor(*stripe));
    model
        .truncations
        .retain(|(stripe, entry)| entry.lsn > get_stripe_floor(*stripe));
    model
        .outcomes
        .retain(|(lsn, _)| *lsn > floors.outcome_floor);
    check_file(random, &merged, &model);
    assert_eq!(merged.list_stripes().count(), 2);
}
