use std::collections::BTreeMap;

use lakeshared_columnar::Value;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::gathering::create_blocks;
use super::pairing::CopiedRows;
use super::*;

/// Returns the LSNs at which the rows of `side` changed. Each row's value is twice its LSN, plus `side`.
fn list_changes(side: usize, after_lsn: Lsn, max_lsn: Lsn) -> Vec<i64> {
    let lsns = after_lsn.0 as i64 + 1..=max_lsn.0 as i64;
    lsns.filter(|lsn| lsn % [2, 7][side] == 0).collect()
}

fn list_rows(morsels: &[Morsel]) -> Vec<Vec<i64>> {
    let mut rows = Vec::new();
    for morsel in morsels {
        let is_visible = |&row: &usize| morsel.visibility.as_ref().is_none_or(|rows| rows.get(row));
        for row in (0..morsel.row_count).filter(is_visible) {
            let read_word = |column: &Arc<Column>| match column.get_value(row) {
                Value::Word(word) => word,
                value => panic!("row {row} has {value:?} instead of a word"),
            };
            rows.push(morsel.columns.iter().map(read_word).collect());
        }
    }
    rows.sort_unstable();
    rows
}

#[test]
fn a_log_returns_exactly_the_changes_of_a_range_or_nothing() {
    let random = &mut SmallRng::seed_from_u64(1);
    let column_sets: [Arc<[ScanColumn]>; 2] = [[ScanColumn::describe_address()].into(), [].into()];
    let (mut log, mut answer_count) = (ChangeLog::new(Lsn(1000)), 0);
    for _ in 0..5000 {
        let end_lsn = log.get_end_lsn();
        match random.random_range(0..20) {
            0 => log.truncate_to(Lsn(end_lsn.0 - random.random_range(0..60))),
            1 | 2 => log.trim_through(log.get_oldest_time().unwrap_or_else(Instant::now)),
            choice => {
                let (columns, new_lsn) = (
                    &column_sets[usize::from(choice == 3)],
                    end_lsn + random.random_range(0..20),
                );
                let copy_rows = |side| {
                    let mut lsns = list_changes(side, end_lsn, new_lsn);
                    lsns.reverse();
                    let values = Vec::from_iter(lsns.iter().map(|lsn| lsn * 2 + side as i64));
                    let column = Arc::new(Column::from_integers(&values, None, None));
                    let values = vec![column; columns.len()];
                    CopiedRows { values, lsns }
                };
                let (blocks, references) =
                    (create_blocks([0, 1].map(copy_rows), columns), Vec::new());
                log.append_changes(new_lsn, GatheredChanges { blocks, references });
            }
        }
        let after_lsn = Lsn(end_lsn.0 - random.random_range(0..100));
        let max_lsn = after_lsn + random.random_range(0..60);
        let side = random.random_range(0..2);
        if let Some(rows) = log.read_changes(after_lsn, max_lsn, &column_sets[0]) {
            assert_eq!(
                Vec::from_iter(list_rows(&rows[side].copies).iter().map(|row| row[0] / 2)),
                list_changes(side, after_lsn, max_lsn)
            );
            answer_count += 1;
        }
    }
    assert!((500..4500).contains(&answer_count), "{answer_count}");
}

/// The commit LSN and the values of each inserted, and of each deleted row.
type Changes = [Vec<(i64, Vec<i64>)>; 2];

fn describe_columns(column_count: usize) -> Arc<[ScanColumn]> {
    let describe_column = |attribute_index| ScanColumn {
        attribute_index,
        ..ScanColumn::describe_address()
    };
    (0..column_count).map(describe_column).collect()
}

fn append_rows(log: &mut ChangeLog, end_lsn: i64, changes: &Changes, columns: &Arc<[ScanColumn]>) {
    let copy_rows = |rows: &Vec<(i64, Vec<i64>)>| {
        let copy_column = |index: usize| {
            let values = Vec::from_iter(rows.iter().map(|(_, values)| values[index]));
            Arc::new(Column::from_integers(&values, None, None))
        };
        CopiedRows {
            values: (0..columns.len()).map(copy_column).collect(),
            lsns: rows.iter().map(|&(lsn, _)| lsn).collect(),
        }
    };
    let (blocks, references) = (
        create_blocks(changes.each_ref().map(copy_rows), columns),
        Vec::new(),
    );
    log.append_changes(Lsn(end_lsn as u64), GatheredChanges { blocks, references });
}

/// Returns how much more often each row is on the first side than on the second.
fn count_net_rows(sides: [Vec<Vec<i64>>; 2]) -> BTreeMap<Vec<i64>, i64> {
    let mut counts = BTreeMap::new();
    for (rows, sign) in sides.into_iter().zip([1, -1]) {
        (rows.into_iter()).for_each(|row| *counts.entry(row).or_default() += sign);
    }
    counts.retain(|_, count| *count != 0);
    counts
}

#[test]
fn omitted_pairs_do_not_alter_the_net_changes() {
    let random = &mut SmallRng::seed_from_u64(1);
    // A difference mask has no bits for the last of 70 columns.
    for column_count in [0, 1, 3, 70] {
        let (columns, mut log) = (describe_columns(column_count), ChangeLog::new(Lsn(0)));
        let mut all_changes = Changes::default();
        for end_lsn in (5..1000).step_by(5) {
            let draw_row = |random: &mut SmallRng| {
                let lsn = end_lsn - random.random_range(0..5);
                (
                    lsn,
                    Vec::from_iter((0..column_count).map(|_| random.random_range(0..2))),
                )
            };
            let changes = [(); 2]
                .map(|()| Vec::from_iter((0..random.random_range(0..8)).map(|_| draw_row(random))));
            append_rows(&mut log, end_lsn, &changes, &columns);
            (all_changes.iter_mut().zip(changes))
                .for_each(|(all_rows, rows)| all_rows.extend(rows));
            let after_lsn = (end_lsn - random.random_range(0..30)).max(0);
            let max_lsn = random.random_range(after_lsn..=end_lsn);
            let indexes = Vec::from_iter(
                (0..column_count).filter(|_| random.random_range(0..=column_count) < 2),
            );
            let expected = all_changes.each_ref().map(|rows| {
                (rows
                    .iter()
                    .filter(|&&(lsn, _)| after_lsn < lsn && lsn <= max_lsn))
                .map(|(_, values)| indexes.iter().map(|&index| values[index]).collect())
                .collect()
            });
            let scan_columns = Vec::from_iter(indexes.iter().map(|&index| columns[index].clone()));
            let actual =
                (log.read_changes(Lsn(after_lsn as u64), Lsn(max_lsn as u64), &scan_columns))
                    .unwrap()
                    .map(|rows| list_rows(&rows.copies));
            assert_eq!(count_net_rows(actual), count_net_rows(expected));
        }
    }
}

#[test]
fn a_scan_reads_only_the_updates_of_its_columns() {
    let (columns, mut log) = (describe_columns(3), ChangeLog::new(Lsn(0)));
    let changes = [
        vec![
            (1, vec![8, 0, 1]),
            (2, vec![5, 1, 0]),
            (2, vec![6, 0, 1]),
            (3, vec![9, 0, 0]),
        ],
        vec![
            (3, vec![4, 0, 0]),
            (2, vec![6, 0, 0]),
            (2, vec![5, 0, 0]),
            (1, vec![8, 0, 0]),
        ],
    ];
    append_rows(&mut log, 3, &changes, &columns);
    let count_rows = |columns: &[ScanColumn]| {
        let sides = log.read_changes(Lsn(0), Lsn(3), columns).unwrap();
        sides.map(|rows| list_rows(&rows.copies).len())
    };
    assert_eq!(
        [0..0, 0..1, 1..2, 2..3, 0..3].map(|indexes| count_rows(&columns[indexes])),
        [[0; 2], [1; 2], [1; 2], [2; 2], [4; 2]]
    );
}
