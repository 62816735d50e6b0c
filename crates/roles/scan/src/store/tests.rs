use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lakeshared_columnar::Column;
use tempfile::TempDir;

use super::{
    ColumnGroup, ColumnSource, ColumnState, ColumnStore, ColumnSummary, LoadError, StoreLimits,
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
    fn is_remote(&self) -> bool {
        true
    }

    fn get_fetch_size(&self, _: usize) -> usize {
        0
    }

    fn fetch_column(&self, _: usize) -> Result<Option<Bytes>, LoadError> {
        Ok(None)
    }

    fn read_column(&self, index: usize, _: Option<Bytes>) -> Result<Column, LoadError> {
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

fn load_column(group: &Arc<ColumnGroup>, index: usize) -> ColumnState {
    group.request_column(index);
    let mut load_count = 0;
    loop {
        match group.use_column(index, Instant::now()) {
            ColumnState::Loading => {}
            state => return state,
        }
        load_count = group
            .get_store()
            .wait_for_load(load_count, Duration::from_secs(1));
    }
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

    let is_resident =
        |&index: &usize| matches!(group.use_column(index, now), ColumnState::Resident(_));
    assert_eq!(
        Vec::from_iter((0..COLUMN_COUNT).filter(is_resident)),
        [0, 1, 2]
    );
    for index in 0..COLUMN_COUNT {
        assert_eq!(*group.read_column(index).unwrap(), create_column(index));
    }
    drop((group, held_column));
    assert_eq!((store.get_memory_bytes(), store.get_disk_bytes()), (0, 0));
}

#[test]
fn columns_beyond_the_limit_are_streamed_and_decoded_once() {
    let (store, _directory) = open_store(3, usize::MAX);
    let (group, read_count) = create_image_group(&store);
    for _ in 0..2 {
        for index in 0..COLUMN_COUNT {
            let is_resident = matches!(load_column(&group, index), ColumnState::Resident(_));
            assert_eq!(is_resident, index < 3);
            assert_eq!(
                *group.stream_column(index, None).unwrap(),
                create_column(index)
            );
        }
    }
    assert_eq!(read_count.load(Ordering::Relaxed), COLUMN_COUNT);
}

#[test]
fn only_columns_without_an_image_exceed_the_disk_limit() {
    let (store, _directory) = open_store(0, 30_000);
    let (image_group, _) = create_image_group(&store);
    (0..COLUMN_COUNT).for_each(|index| drop(image_group.stream_column(index, None).unwrap()));
    assert!(store.get_disk_bytes() > 0 && !store.is_exhausted());

    let private_group = create_private_group(&store);
    store.enforce_limits();
    assert!(store.is_exhausted());
    drop(private_group);
    assert_eq!(store.get_disk_bytes(), 0);
}

#[test]
fn a_corrupt_file_is_replaced_from_the_image_or_reported_as_lost() {
    let (store, directory) = open_store(0, usize::MAX);
    let (image_group, _) = create_image_group(&store);
    image_group.stream_column(0, None).unwrap();
    let private_group = create_private_group(&store);
    store.enforce_limits();
    corrupt_files(&directory);

    assert_eq!(*image_group.read_column(0).unwrap(), create_column(0));
    assert!(matches!(
        private_group.read_column(0),
        Err(LoadError::Lost(_))
    ));
    assert!(matches!(
        load_column(&private_group, 0),
        ColumnState::Failed(LoadError::Lost(_))
    ));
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
