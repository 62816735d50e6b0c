mod model;
mod simulation;

use std::ops::Range;
use std::sync::Arc;

use lakeshared_columnar::{MAX_SEGMENT_ROW_COUNT, Value};
use lakeshared_pgformat::RowChange;
use lakeshared_pgformat::tuple::TupleBody;
use lakeshared_plan::{DataType, ScanColumn, ScanError};
use lakeshared_types::{
    ColumnDescriptor, ColumnLayout, Datum, Lsn, RelationId, TableDescriptor, Xid, type_oids,
};
use tempfile::TempDir;

use self::model::{Model, ValueFilter};
use super::{RecentOutcomes, SealedRows, SegmentSnapshot, Table};
use crate::store::{ColumnStore, StoreLimits};

const BLOCKS_PER_STRIPE: u32 = 128;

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
    (
        Table::new(store, Arc::new(descriptor), BLOCKS_PER_STRIPE, Lsn(0)),
        directory,
    )
}

/// `data` has 8 bytes for each attribute.
fn create_tuple(data: &[u8]) -> TupleBody<'_> {
    TupleBody {
        infomask: 0,
        attribute_count: data.len() / 8,
        null_bitmap: &[],
        data,
    }
}

fn insert_row(table: &mut Table, (block, offset): Address, xid: Xid, values: &[i64]) {
    let data = Vec::from_iter(values.iter().flat_map(|value| value.to_le_bytes()));
    let tuple = create_tuple(&data);
    table.apply_row_change(
        block,
        table.floor + 1,
        RowChange::Insert { offset, xid, tuple },
    );
}

fn delete_row(table: &mut Table, (block, offset): Address, xid: Xid) {
    table.apply_row_change(block, table.floor + 1, RowChange::Delete { offset, xid });
}

/// The table must have no files.
fn list_segments(table: &mut Table, lsn: Lsn, values: Range<i64>) -> Vec<SegmentSnapshot> {
    let model = Model::new(table.store.clone(), table.descriptor.clone());
    let filter = ValueFilter(&model, values);
    let snapshot = table.take_snapshot(lsn, &model.directory, &filter, &model);
    snapshot.unwrap().into_segments(&filter)
}

fn list_visible_rows(snapshot: &SegmentSnapshot) -> impl Iterator<Item = usize> {
    let rows = (0..snapshot.rows.row_count)
        .filter(|&row| (snapshot.visible_rows.as_ref()).is_none_or(|rows| rows.get(row)));
    assert_eq!(rows.clone().count(), snapshot.visible_count);
    rows
}

fn read_segment_values(rows: &SealedRows, indexes: impl Iterator<Item = usize>) -> Vec<i64> {
    let column = rows.columns.read_column(0).unwrap();
    let get_word = |row| match column.get_value(row) {
        Value::Word(word) => word,
        _ => panic!("not a word"),
    };
    indexes.map(get_word).collect()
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
    for snapshot in list_segments(table, lsn, i64::MIN..i64::MAX) {
        let column = match snapshot.rows.stores_column(&scan_column) {
            true => snapshot.rows.columns.read_column(attribute_index)?,
            false => Arc::new(snapshot.convert_column(&scan_column)?),
        };
        for row in list_visible_rows(&snapshot) {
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

#[test]
fn a_hot_row_leaves_few_versions_and_segments() {
    let (mut table, _directory) = create_table();
    insert_row(&mut table, (0, 1), Xid(3), &[0]);
    table.commit([Xid(3)].into_iter(), Lsn(1));
    for update in 1..5000u32 {
        let (xid, lsn) = (Xid(update + 3), Lsn(u64::from(update) + 1));
        delete_row(&mut table, (update - 1, 1), xid);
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
            list_segments(&mut table, lsn, 0..0);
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
    delete_row(&mut table, (5, 2), Xid(4));
    insert_row(&mut table, (5, 3), Xid(4), &[4]);
    table.truncate(1, Lsn(20));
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
        delete_row(&mut table, get_address(row), Xid(5));
    }
    run_rewrites(&mut table);
    for row in (1..ROW_COUNT).step_by(10) {
        delete_row(&mut table, get_address(row), Xid(4));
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
    assert_eq!(list_segments(&mut table, Lsn(20), 3000..3001).len(), 2);
}

#[test]
fn an_update_of_every_row_takes_no_memory_once_files_cover_it() {
    const ROW_COUNT: u32 = 300_000;
    let get_address = |row: u32| (row / 60, (row % 60 + 1) as u16);
    let (mut table, _directory) = create_table();
    (0..ROW_COUNT).for_each(|row| insert_row(&mut table, get_address(row), Xid(3), &[1]));
    table.commit([Xid(3)].into_iter(), Lsn(10));
    for row in 0..ROW_COUNT {
        delete_row(&mut table, get_address(row), Xid(4));
        insert_row(&mut table, get_address(ROW_COUNT + row), Xid(4), &[2]);
    }
    table.seal_open_segment();
    assert!(table.measure_size().overhead_bytes < 50 * ROW_COUNT as usize);

    table.commit([Xid(4)].into_iter(), Lsn(20));
    assert!(read_values(&mut table, Lsn(19)) == [1; ROW_COUNT as usize]);
    table.raise_floor(Lsn(20));
    run_rewrites(&mut table);
    assert_eq!(table.measure_size().stored_row_count, ROW_COUNT as usize);
    assert!(read_values(&mut table, Lsn(20)) == [2; ROW_COUNT as usize]);

    let stripes = table.list_cuttable_stripes(Lsn(20));
    let mut cut = table.plan_cut(stripes.map(|(index, _)| (index, Lsn(20))).collect());
    cut.find_rows().unwrap();
    table.install_cut(&mut cut, Vec::new(), &RecentOutcomes::default(), Lsn(20));
    run_rewrites(&mut table);
    table.update_index(usize::MAX);
    let mut model = Model::new(table.store.clone(), table.descriptor.clone());
    model.publish_manifest(|_, manifest| manifest.covered_lsn = Lsn(20));
    table.remove_stored_state(&model.directory);
    let size = table.measure_size();
    assert_eq!((size.stored_row_count, size.overhead_bytes), (0, 0));
}

#[test]
fn a_view_keeps_one_version_of_each_row() {
    const ROW_COUNT: u32 = 2000;
    let (mut table, _directory) = create_table();
    let mut view = None;
    for round in 0..15 {
        let (xid, lsn) = (Xid(round + 3), Lsn(u64::from(round) + 1));
        for block in 0..ROW_COUNT {
            delete_row(&mut table, (block, round as u16), xid);
            insert_row(&mut table, (block, round as u16 + 1), xid, &[round.into()]);
        }
        table.commit([xid].into_iter(), lsn);
        view.get_or_insert_with(|| table.freeze_at(lsn));
        table.raise_floor(lsn);
        table.seal_open_segment();
        run_rewrites(&mut table);
    }
    let mut size = table.measure_size();
    table.measure_views(view.iter(), &mut size);
    assert_eq!(size.stored_row_count, 2 * ROW_COUNT as usize);
    assert!(read_values(&mut view.unwrap(), Lsn(1)) == [0; ROW_COUNT as usize]);
}
