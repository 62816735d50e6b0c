use lakeshared_columnar::Value;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

/// Returns the LSNs at which the rows of `side` changed. Each row's value is its LSN.
fn list_changes(side: usize, after_lsn: Lsn, max_lsn: Lsn) -> Vec<i64> {
    let lsns = after_lsn.0 as i64 + 1..=max_lsn.0 as i64;
    lsns.filter(|lsn| lsn % [2, 7][side] == 0).collect()
}

fn list_values(morsels: &[Morsel]) -> Vec<i64> {
    let mut values = Vec::new();
    for morsel in morsels {
        let is_visible = |&row: &usize| morsel.visibility.as_ref().is_none_or(|rows| rows.get(row));
        for row in (0..morsel.row_count).filter(is_visible) {
            let Value::Word(value) = morsel.columns[0].get_value(row) else {
                panic!("row {row} is not a word")
            };
            values.push(value);
        }
    }
    values.sort_unstable();
    values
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
                let create_block = |side| {
                    let mut lsns = list_changes(side, end_lsn, new_lsn);
                    lsns.reverse();
                    let column = Arc::new(Column::from_integers(&lsns, None, None));
                    let rows = Chunk {
                        row_count: lsns.len(),
                        columns: vec![column; columns.len() + 1],
                    };
                    ChangeBlock::new(columns, rows)
                };
                let (blocks, references) = ([0, 1].map(create_block), Vec::new());
                log.append_changes(new_lsn, GatheredChanges { blocks, references });
            }
        }
        let after_lsn = Lsn(end_lsn.0 - random.random_range(0..100));
        let max_lsn = after_lsn + random.random_range(0..60);
        let side = random.random_range(0..2);
        if let Some(rows) = log.read_changes(after_lsn, max_lsn, side, &column_sets[0]) {
            assert_eq!(
                list_values(&rows.copies),
                list_changes(side, after_lsn, max_lsn)
            );
            answer_count += 1;
        }
    }
    assert!((500..4500).contains(&answer_count), "{answer_count}");
}
