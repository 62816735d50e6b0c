use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use lakeshared_columnar::Column;
use tempfile::TempDir;

use super::{
    ColumnGroup, ColumnSource, ColumnStore, ColumnSummary, LoadError, PartRead, StoreLimits,
};

const COLUMN_COUNT: usize = 10;

/// Every column has the same size.
fn create_column(index: usize) -> Column {
    let words: Vec<i64> = (0..10_000)
        .map(|row| (row * 7 + index as i64) % 250)
        .collect();
    Column::from_integers(&words, None, None)
}

fn open_store(column_capacity: usize, disk_bytes: usize) -> (Arc<ColumnStore>, TempDir) {
    let directory = TempDir::new().unwrap();
    let limits = StoreLimits {
        memory_bytes: (column_capacity * create_column(0).get_byte_size() + 100) / 9 * 10,
        disk_bytes,
        thread_count: 2,
    };
    (
        ColumnStore::open(directory.path(), limits).unwrap(),
        directory,
    )
}

fn create_private_group(store: &Arc<ColumnStore>) -> Arc<ColumnGroup> {
    let columns = (0..COLUMN_COUNT).map(|index| (create_column(index), None));
    ColumnGroup::from_columns(store, columns.collect())
}

struct CountingSource(Arc<AtomicUsize>);

impl ColumnSource for CountingSource {
    fn request_columns(&self, indexes: &[usize]) -> Vec<Vec<Arc<PartRead>>> {
        vec![Vec::new(); indexes.len()]
    }

    fn decode_column(&self, index: usize, _: &[Arc<PartRead>]) -> Result<Column, LoadError> {
        self.0.fetch_add(1, Ordering::Relaxed);
        Ok(create_column(index))
    }
}

/// Also returns the number of reads from the source.
fn create_image_group(store: &Arc<ColumnStore>) -> (Arc<ColumnGroup>, Arc<AtomicUsize>) {
    let read_count = Arc::new(AtomicUsize::new(0));
    let summary = ColumnSummary {
        byte_count: create_column(0).get_byte_size(),
        may_have_external_datums: false,
    };
    let source = Box::new(CountingSource(read_count.clone()));
    let summaries = std::iter::repeat_n(summary, COLUMN_COUNT);
    (ColumnGroup::new(store, Some(source), summaries), read_count)
}

/// Loads the columns at `indexes` as a scan does that started `age_seconds` ago.
fn scan_columns(group: &ColumnGroup, indexes: Range<usize>, age_seconds: u64) {
    let time = Instant::now() - Duration::from_secs(age_seconds);
    *group.get_store().candidates.lock() = Default::default();
    indexes
        .clone()
        .for_each(|index| drop(group.use_column(index, time)));
    for index in indexes {
        assert_eq!(
            *group.load_column(index, &[]).unwrap(),
            create_column(index)
        );
    }
}

fn list_resident_columns(group: &ColumnGroup) -> Vec<usize> {
    Vec::from_iter((0..COLUMN_COUNT).filter(|&index| group.is_resident(index)))
}

fn corrupt_files(directory: &TempDir) {
    for entry in std::fs::read_dir(directory.path()).unwrap() {
        let path = entry.unwrap().path();
        let mut content = std::fs::read(&path).unwrap();
        content[100] ^= 1;
        std::fs::write(path, content).unwrap();
    }
}

#[test]
fn eviction_keeps_the_columns_that_are_held_or_were_scanned_last() {
    let (store, _directory) = open_store(3, usize::MAX);
    let group = create_private_group(&store);
    let now = Instant::now();
    let held_column = group.read_column(0).unwrap();
    for (index, age) in [(1, 0), (2, 1), (3, 2)] {
        group.use_column(index, now - Duration::from_millis(age));
    }
    store.enforce_limits();

    assert_eq!(list_resident_columns(&group), [0, 1, 2]);
    for index in 0..COLUMN_COUNT {
        assert_eq!(*group.read_column(index).unwrap(), create_column(index));
    }
    drop((group, held_column));
    assert_eq!((store.get_memory_bytes(), store.get_disk_bytes()), (0, 0));
}

#[test]
fn repeated_scan_of_more_than_the_memory_keeps_the_same_columns() {
    let (store, _directory) = open_store(3, usize::MAX);
    let (group, read_count) = create_image_group(&store);
    for age_seconds in [30, 20, 10] {
        scan_columns(&group, 0..COLUMN_COUNT, age_seconds);
        assert_eq!(list_resident_columns(&group), [0, 1, 2]);
    }
    assert_eq!(read_count.load(Ordering::Relaxed), 3 * COLUMN_COUNT - 6);
}

#[test]
fn only_columns_that_are_used_again_displace_the_working_set() {
    let (store, _directory) = open_store(3, usize::MAX);
    let (group, _) = create_image_group(&store);
    scan_columns(&group, 0..3, 30);
    // Two stages of one query read all other columns.
    scan_columns(&group, 3..COLUMN_COUNT, 20);
    scan_columns(&group, 3..COLUMN_COUNT, 20);
    assert_eq!(list_resident_columns(&group), [0, 1, 2]);
    scan_columns(&group, 0..1, 10);
    scan_columns(&group, 5..8, 0);
    assert_eq!(list_resident_columns(&group), [0, 5, 6]);
}

#[test]
fn only_columns_without_an_image_take_files() {
    let (store, _directory) = open_store(0, 30_000);
    scan_columns(&create_image_group(&store).0, 0..COLUMN_COUNT, 0);
    assert_eq!(store.get_disk_bytes(), 0);

    let private_group = create_private_group(&store);
    store.enforce_limits();
    assert!(store.is_exhausted());
    drop(private_group);
    assert_eq!(store.get_disk_bytes(), 0);
}

#[test]
fn a_column_that_cannot_be_saved_ends_the_search_for_memory() {
    let (store, directory) = open_store(0, usize::MAX);
    std::fs::remove_dir_all(directory.path()).unwrap();
    let _file = scopeguard::guard(directory.path(), |path| std::fs::remove_file(path).unwrap());
    std::fs::write(directory.path(), "").unwrap();
    let group = create_private_group(&store);
    assert!(!store.make_room(1, None));
    assert_eq!(store.candidates.lock().columns.len(), COLUMN_COUNT - 1);
    assert_eq!(list_resident_columns(&group).len(), COLUMN_COUNT);
}

#[test]
fn a_corrupt_file_is_reported_as_lost() {
    let (store, directory) = open_store(0, usize::MAX);
    let group = create_private_group(&store);
    store.enforce_limits();
    corrupt_files(&directory);
    assert!(!group.has_lost_column());
    assert!(matches!(group.read_column(0), Err(LoadError::Lost(_))));
    assert!(group.has_lost_column() && group.is_column_lost(1));
}

#[test]
fn warming_fills_only_the_free_memory() {
    let (store, _directory) = open_store(3, usize::MAX);
    let (group, read_count) = create_image_group(&store);
    store.warm_columns(
        (0..COLUMN_COUNT)
            .map(|index| (Arc::downgrade(&group), index))
            .collect(),
    );
    while store.is_warming.load(Ordering::Relaxed) {
        std::thread::sleep(Duration::from_millis(1));
    }
    assert_eq!(read_count.load(Ordering::Relaxed), 3);
}
