//! Random histories, checked against a model that keeps every committed state.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lakeshared_columnar::{Bounds, MAX_SEGMENT_ROW_COUNT, Value};
use lakeshared_pgformat::RowChange;
use lakeshared_pgformat::tuple::TupleBody;
use lakeshared_plan::{DataType, ScanColumn, ScanError};
use lakeshared_types::{
    ColumnDescriptor, ColumnLayout, Datum, Lsn, RelationId, TableDescriptor, Xid, type_oids,
};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use super::rewrite::EncodedRewrite;
use super::{IngestError, SealedRows, Table};
use crate::store::{ColumnStore, StoreLimits};

type Address = (u32, u16);

fn describe_column(length: i16, missing_value: Datum) -> ColumnDescriptor {
    ColumnDescriptor {
        name: "value".to_owned(),
        type_oid: type_oids::INT8,
        type_modifier: -1,
        layout: ColumnLayout {
            length,
            alignment: length as u8,
            is_by_value: true,
        },
        missing_value,
    }
}

fn describe_table(columns: &[ColumnDescriptor]) -> TableDescriptor {
    TableDescriptor {
        relation: RelationId {
            tablespace: 1,
            database: 2,
            relfilenumber: 3,
        },
        schema_name: "public".to_owned(),
        table_name: "values".to_owned(),
        columns: columns.to_vec(),
    }
}

/// Its store has no memory, so `enforce_limits` evicts all but the smallest columns.
fn create_table() -> (Table, TempDir) {
    let directory = TempDir::new().unwrap();
    let limits = StoreLimits {
        memory_bytes: 0,
        disk_bytes: usize::MAX,
        thread_count: 1,
    };
    let store = ColumnStore::open(directory.path(), limits).unwrap();
    let descriptor = describe_table(&[describe_column(8, Datum::Null)]);
    (Table::new(store, Arc::new(descriptor), Lsn(0)), directory)
}

fn insert_row(table: &mut Table, (block, offset): Address, xid: Xid, values: &[i64]) {
    let data: Vec<u8> = values
        .iter()
        .flat_map(|value| value.to_le_bytes())
        .collect();
    let tuple = TupleBody {
        infomask: 0,
        attribute_count: values.len(),
        null_bitmap: &[],
        data: &data,
    };
    table
        .apply_row_change(block, RowChange::Insert { offset, xid, tuple })
        .unwrap();
}

fn delete_row(table: &mut Table, (block, offset): Address, xid: Xid) -> Result<Xid, IngestError> {
    table.apply_row_change(block, RowChange::Delete { offset, xid })
}

fn read_column(
    table: &mut Table,
    lsn: Lsn,
    attribute_index: usize,
    descriptor: ColumnDescriptor,
) -> Result<Vec<i64>, ScanError> {
    let scan_column = ScanColumn {
        is_unique: false,
        is_not_null: false,
        attribute_index,
        data_type: DataType::Int8,
        descriptor,
    };
    let mut values = Vec::new();
    for snapshot in table.take_snapshot(lsn, &|_| true) {
        assert_eq!(snapshot.visible_count, snapshot.visible_rows.count_ones());
        let column = match snapshot.rows.stores_column(&scan_column) {
            true => snapshot.rows.columns.read_column(attribute_index)?,
            false => Arc::new(snapshot.convert_column(&scan_column)?),
        };
        for row in snapshot.visible_rows.iter_ones() {
            let Value::Word(value) = column.get_value(row) else {
                panic!("not a word")
            };
            values.push(value);
        }
    }
    Ok(values)
}

fn read_values(table: &mut Table, lsn: Lsn) -> Vec<i64> {
    read_column(table, lsn, 0, describe_column(8, Datum::Null)).unwrap()
}

fn run_rewrites(table: &mut Table) {
    for rewrite in table.plan_rewrites() {
        table.install_rewrite(&mut rewrite.encode().unwrap());
    }
    table.store.enforce_limits();
}

#[derive(Default)]
struct Transaction {
    /// The top-level XID and the subtransactions that have not aborted.
    xids: Vec<Xid>,
    inserts: BTreeMap<Address, i64>,
    deletes: BTreeSet<Address>,
}

struct Simulation {
    random: StdRng,
    table: Table,
    lsn: Lsn,
    committed_rows: BTreeMap<Address, i64>,
    states: BTreeMap<Lsn, Vec<i64>>,
    transactions: [Transaction; 4],
    rewrites: Vec<EncodedRewrite>,
}

impl Simulation {
    fn run_step(&mut self) {
        self.lsn = self.lsn + 1;
        let index = self.random.random_range(0..self.transactions.len());
        if self.transactions[index].xids.is_empty() || self.random.random_ratio(1, 8) {
            self.transactions[index]
                .xids
                .push(Xid(self.lsn.0 as u32 + 2));
        }
        match self.random.random_range(0..100) {
            0..40 => self.insert_random_row(index),
            40..62 => self.delete_random_row(index),
            62..72 => self.commit(index),
            72..74 => std::mem::take(&mut self.transactions[index])
                .xids
                .into_iter()
                .for_each(|xid| self.table.abort(xid)),
            // A crash ends a transaction without a record.
            74 => self.transactions[index] = Transaction::default(),
            75..78 => {
                let floor = self
                    .random
                    .random_range(self.table.get_floor().0..=self.lsn.0);
                self.table.raise_floor(Lsn(floor));
            }
            78..84 if self.rewrites.is_empty() => {
                self.rewrites = self
                    .table
                    .plan_rewrites()
                    .into_iter()
                    .map(|rewrite| rewrite.encode().unwrap())
                    .collect();
            }
            78..84 => self
                .rewrites
                .drain(..)
                .for_each(|mut rewrite| self.table.install_rewrite(&mut rewrite)),
            84..87 => drop(self.table.update_index(self.random.random_range(0..8))),
            _ => {
                let lsn = Lsn(self
                    .random
                    .random_range(self.table.get_floor().0..=self.lsn.0));
                let (_, expected) = self.states.range(..=lsn).next_back().unwrap();
                // The values ascend with time, so this also checks the scan order.
                assert_eq!(&read_values(&mut self.table, lsn), expected, "at {lsn}");
            }
        }
    }

    /// Reuses addresses, as PostgreSQL does after pruning.
    fn insert_random_row(&mut self, index: usize) {
        let address = (
            self.random.random_range(0..10) * 20,
            *[1, 2, 3, 4, 5, 6, 7, 8, 63, 64, 65, 66, 200]
                .iter()
                .choose(&mut self.random)
                .unwrap(),
        );
        let is_pending = self
            .transactions
            .iter()
            .any(|other| other.inserts.contains_key(&address));
        if !is_pending && !self.committed_rows.contains_key(&address) {
            let transaction = &mut self.transactions[index];
            let value = self.lsn.0 as i64;
            insert_row(
                &mut self.table,
                address,
                *transaction.xids.last().unwrap(),
                &[value],
            );
            transaction.inserts.insert(address, value);
        }
    }

    fn delete_random_row(&mut self, index: usize) {
        let addresses = self
            .committed_rows
            .keys()
            .chain(self.transactions[index].inserts.keys());
        let Some(&address) = addresses.choose(&mut self.random) else {
            return;
        };
        if !self
            .transactions
            .iter()
            .any(|other| other.deletes.contains(&address))
        {
            let transaction = &mut self.transactions[index];
            let xid = *transaction.xids.iter().choose(&mut self.random).unwrap();
            delete_row(&mut self.table, address, xid).unwrap();
            transaction.deletes.insert(address);
        }
    }

    fn commit(&mut self, index: usize) {
        let transaction = std::mem::take(&mut self.transactions[index]);
        self.table.commit(transaction.xids.into_iter(), self.lsn);
        self.committed_rows.extend(transaction.inserts);
        self.committed_rows
            .retain(|address, _| !transaction.deletes.contains(address));
        let values: BTreeSet<i64> = self.committed_rows.values().copied().collect();
        self.states.insert(self.lsn, values.into_iter().collect());
    }
}

#[test]
fn every_snapshot_equals_the_committed_state_at_its_lsn() {
    for seed in 0..100 {
        let (table, _directory) = create_table();
        let mut simulation = Simulation {
            random: StdRng::seed_from_u64(seed),
            table,
            lsn: Lsn(0),
            committed_rows: BTreeMap::new(),
            states: BTreeMap::from([(Lsn(0), Vec::new())]),
            transactions: Default::default(),
            rewrites: Vec::new(),
        };
        for _ in 0..3000 {
            simulation.run_step();
        }
    }
}

#[test]
fn a_hot_row_leaves_few_versions_and_segments() {
    let (mut table, _directory) = create_table();
    insert_row(&mut table, (0, 1), Xid(3), &[0]);
    table.commit([Xid(3)].into_iter(), Lsn(1));
    for update in 1..5000u32 {
        let (xid, lsn) = (Xid(update + 3), Lsn(u64::from(update) + 1));
        delete_row(&mut table, (update - 1, 1), xid).unwrap();
        insert_row(&mut table, (update, 1), xid, &[i64::from(update)]);
        table.commit([xid].into_iter(), lsn);
        assert_eq!(read_values(&mut table, lsn), [i64::from(update)]);
        table.raise_floor(lsn);
        run_rewrites(&mut table);
    }
    assert_eq!(
        table
            .segments
            .values()
            .map(|segment| segment.visibility.count_rows())
            .sum::<usize>(),
        1
    );
}

#[test]
fn frequent_scans_leave_few_segments() {
    let (mut table, _directory) = create_table();
    for index in 0..200_000u32 {
        let (xid, lsn) = (Xid(index + 3), Lsn(u64::from(index) + 1));
        insert_row(&mut table, (index, 1), xid, &[1]);
        table.commit([xid].into_iter(), lsn);
        if index % 50 == 0 {
            table.take_snapshot(lsn, &|_| true);
            run_rewrites(&mut table);
        }
    }
    assert!(
        table.segments.len() < 20,
        "{} segments",
        table.segments.len()
    );
    assert_eq!(read_values(&mut table, Lsn::MAX).len(), 200_000);
}

#[test]
fn truncation_discards_pending_rows_and_keeps_older_snapshots() {
    let (mut table, _directory) = create_table();
    insert_row(&mut table, (5, 1), Xid(3), &[1]);
    table.commit([Xid(3)].into_iter(), Lsn(10));
    insert_row(&mut table, (0, 1), Xid(4), &[2]);
    insert_row(&mut table, (5, 2), Xid(4), &[3]);
    delete_row(&mut table, (5, 2), Xid(4)).unwrap();
    insert_row(&mut table, (5, 3), Xid(4), &[4]);
    table.truncate(1..u32::MAX, Lsn(20));
    assert!(matches!(
        delete_row(&mut table, (5, 3), Xid(4)),
        Err(IngestError::UnknownRow { .. })
    ));
    insert_row(&mut table, (5, 1), Xid(4), &[5]);
    table.commit([Xid(4)].into_iter(), Lsn(30));

    assert_eq!(read_values(&mut table, Lsn(19)), [1]);
    assert_eq!(read_values(&mut table, Lsn(29)), [0; 0]);
    assert_eq!(read_values(&mut table, Lsn(30)), [2, 5]);
}

#[test]
fn added_columns_use_the_missing_value_of_the_query() {
    let first = describe_column(8, Datum::Null);
    let (mut table, _directory) = create_table();
    insert_row(&mut table, (0, 1), Xid(3), &[1]);
    // An aborted ADD COLUMN leaves a descriptor with another layout and default.
    table.set_descriptor(&describe_table(&[
        first.clone(),
        describe_column(4, Datum::Word(-1)),
    ]));
    insert_row(&mut table, (0, 2), Xid(4), &[2, 20]);
    insert_row(&mut table, (0, 3), Xid(3), &[3]);
    let second = describe_column(8, Datum::Word(7));
    table.set_descriptor(&describe_table(&[first, second.clone()]));
    insert_row(&mut table, (0, 4), Xid(3), &[4, 40]);
    table.commit([Xid(3)].into_iter(), Lsn(10));
    assert_eq!(
        read_column(&mut table, Lsn(10), 1, second.clone()).unwrap(),
        [7, 7, 40]
    );

    // A visible tuple that contradicts the query's descriptor is refused, not misread.
    table.commit([Xid(4)].into_iter(), Lsn(20));
    assert!(matches!(
        read_column(&mut table, Lsn(20), 1, second),
        Err(ScanError::Refused(_))
    ));
}

#[test]
fn a_scattered_tail_is_partitioned_into_block_ranges() {
    const ROW_COUNT: u32 = 17 * MAX_SEGMENT_ROW_COUNT as u32;
    const BLOCK_COUNT: u32 = 100_000;
    let get_address = |row: u32| {
        (
            row % BLOCK_COUNT * 7919 % BLOCK_COUNT,
            (row / BLOCK_COUNT + 1) as u16,
        )
    };
    let (mut table, _directory) = create_table();
    for row in 0..ROW_COUNT {
        let address = get_address(row);
        insert_row(&mut table, address, Xid(3 + row % 2), &[address.0.into()]);
    }
    table.commit([Xid(3)].into_iter(), Lsn(10));
    for row in (0..ROW_COUNT).step_by(10) {
        delete_row(&mut table, get_address(row), Xid(5)).unwrap();
    }
    run_rewrites(&mut table);
    for row in (1..ROW_COUNT).step_by(10) {
        delete_row(&mut table, get_address(row), Xid(4)).unwrap();
    }
    table.commit([Xid(4), Xid(5)].into_iter(), Lsn(20));

    for (lsn, is_visible) in [
        (10, (|row| row % 2 == 0) as fn(&u32) -> bool),
        (20, |row| row % 10 > 1),
    ] {
        let rows = (0..ROW_COUNT).filter(is_visible);
        let mut expected: Vec<i64> = rows.map(|row| get_address(row).0.into()).collect();
        let mut values = read_values(&mut table, Lsn(lsn));
        expected.sort_unstable();
        values.sort_unstable();
        assert!(values == expected, "the values differ at {lsn}");
    }
    let contains_value =
        |rows: &SealedRows| rows.zone_maps[0].unwrap().contains(Bounds::new(3000, 3000));
    assert_eq!(table.take_snapshot(Lsn(20), &contains_value).len(), 2);
}

#[test]
fn updating_every_row_takes_a_few_bytes_per_row() {
    const ROW_COUNT: u32 = 300_000;
    let get_address = |row: u32| (row / 60, (row % 60 + 1) as u16);
    let (mut table, _directory) = create_table();
    (0..ROW_COUNT).for_each(|row| insert_row(&mut table, get_address(row), Xid(3), &[1]));
    table.commit([Xid(3)].into_iter(), Lsn(10));
    for row in 0..ROW_COUNT {
        delete_row(&mut table, get_address(row), Xid(4)).unwrap();
        insert_row(&mut table, get_address(ROW_COUNT + row), Xid(4), &[2]);
    }
    table.seal_open_segment();
    assert!(table.measure_size().overhead_bytes < 4 * ROW_COUNT as usize);

    table.commit([Xid(4)].into_iter(), Lsn(20));
    assert!(read_values(&mut table, Lsn(19)) == [1; ROW_COUNT as usize]);
    table.raise_floor(Lsn(20));
    run_rewrites(&mut table);
    assert_eq!(table.measure_size().stored_row_count, ROW_COUNT as usize);
    assert!(read_values(&mut table, Lsn(20)) == [2; ROW_COUNT as usize]);
}
