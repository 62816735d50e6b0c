//! Tests of recovery, truncation and write failures on real files.

use std::fs::File;
use std::os::unix::fs::FileExt;

use lakeshared_consensus::{TermStart, WriterId};
use lakeshared_types::Term;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use super::*;

const LOG_ID: u64 = 7;
const ORIGIN_LSN: Lsn = Lsn(1000);

type Entries = Vec<(Lsn, Bytes)>;

fn open_log(directory: &TempDir) -> DiskLog {
    let settings = LogSettings {
        segment_bytes: 1024,
        tail_bytes: 200,
        ..LogSettings::default()
    };
    DiskLog::open(directory.path(), LOG_ID, ORIGIN_LSN, &settings).unwrap()
}

fn begin_term(log: &mut DiskLog, term: u64) {
    let start = TermStart {
        term: Term(term),
        writer: WriterId(term),
        start_lsn: log.get_end_lsn(),
    };
    log.save_history(log.get_history().continue_with(start))
        .unwrap();
}

fn append_entries(log: &mut DiskLog, entry_count: usize, random: &mut StdRng) -> Entries {
    let mut entries = Vec::new();
    for index in 0..entry_count {
        let entry: Bytes = (0..random.random_range(1..200))
            .map(|_| random.random::<u8>())
            .collect();
        entries.push((log.get_end_lsn(), entry.clone()));
        log.append(entry);
        if index % 3 == 0 {
            log.sync().unwrap();
        }
    }
    log.sync().unwrap();
    entries
}

fn create_log(entry_count: usize, random: &mut StdRng) -> (TempDir, DiskLog, Entries) {
    let directory = tempfile::tempdir().unwrap();
    let mut log = open_log(&directory);
    begin_term(&mut log, 1);
    let entries = append_entries(&mut log, entry_count, random);
    (directory, log, entries)
}

fn read_log(log: &DiskLog) -> Result<Entries, ReadError> {
    let mut reader = LogReader::new(log.get_view());
    let (mut entries, mut next_lsn) = (Vec::new(), log.get_start_lsn());
    while next_lsn < log.get_end_lsn() {
        entries.extend(reader.read_entries(next_lsn..Lsn::MAX)?.entries);
        let (lsn, entry) = entries.last().unwrap();
        next_lsn = *lsn + entry.len() as u64;
    }
    Ok(entries)
}

#[test]
fn random_operations_match_a_list() {
    let mut random = StdRng::seed_from_u64(1);
    let (directory, mut log, mut expected) = create_log(20, &mut random);
    for term in 2..100 {
        let index = random.random_range(1..expected.len());
        match random.random_range(0..4) {
            0 => {
                log.truncate(expected[index].0).unwrap();
                expected.truncate(index);
                begin_term(&mut log, term);
            }
            1 => {
                for segment in log.trim(expected[index].0) {
                    log.get_recycler().recycle_file(&segment.path).unwrap();
                }
                assert!(log.get_start_lsn() < expected[index].0);
                expected.retain(|(lsn, _)| *lsn >= log.get_start_lsn());
            }
            2 => {
                drop(log);
                log = open_log(&directory);
            }
            _ if term % 5 == 0 => {
                log.reset(log.get_end_lsn() + 5000).unwrap();
                expected.clear();
            }
            _ => {}
        }
        assert_eq!(read_log(&log).unwrap(), expected);
        expected.extend(append_entries(&mut log, 8, &mut random));
        assert_eq!(read_log(&log).unwrap(), expected);
    }
}

#[test]
fn damaged_file_never_yields_a_wrong_entry() {
    let mut random = StdRng::seed_from_u64(2);
    let (mut error_count, mut shortened_count) = (0, 0);
    for _ in 0..100 {
        let (directory, log, expected) = create_log(25, &mut random);
        let segments = log.view.state.lock().segments.clone();
        drop(log);
        let mut paths: Vec<_> = segments.into_iter().map(|segment| segment.path).collect();
        paths.push(directory.path().join("history"));
        let path = paths.choose(&mut random).unwrap();
        let mut content = std::fs::read(path).unwrap();
        let offset = random.random_range(0..content.len().min(900));
        match random.random_range(0..3) {
            0 => content[offset] ^= 1 << random.random_range(0..8),
            1 => content.truncate(offset),
            _ => content[offset..]
                .iter_mut()
                .take(50)
                .for_each(|byte| *byte = 0),
        }
        std::fs::write(path, content).unwrap();

        match read_log(&open_log(&directory)) {
            Ok(entries) => {
                assert!(entries.iter().all(|entry| expected.contains(entry)));
                shortened_count += usize::from(entries.len() < expected.len());
            }
            Err(_) => error_count += 1,
        }
    }
    assert!(error_count > 10 && shortened_count > 10);
}

#[test]
fn frames_after_a_torn_one_do_not_return() {
    let mut random = StdRng::seed_from_u64(3);
    let (directory, mut log, mut expected) = create_log(1, &mut random);
    let active = log.active.as_ref().unwrap();
    let file = File::options()
        .write(true)
        .open(&active.segment.path)
        .unwrap();
    let torn_offset = active.writer.offset;
    let lost_entries = append_entries(&mut log, 3, &mut random);
    drop(log);
    file.write_all_at(&[0; 8], torn_offset).unwrap();

    let mut log = open_log(&directory);
    assert_eq!(read_log(&log).unwrap(), expected);
    log.append(lost_entries[0].1.clone());
    log.sync().unwrap();
    drop(log);
    expected.push(lost_entries[0].clone());
    assert_eq!(read_log(&open_log(&directory)).unwrap(), expected);
}

#[test]
fn recovery_drops_entries_that_the_history_assigns_to_another_term() {
    let (directory, log, expected) = create_log(30, &mut StdRng::seed_from_u64(4));
    let history = log.get_history().continue_with(TermStart {
        term: Term(2),
        writer: WriterId(2),
        start_lsn: expected[5].0,
    });
    drop(log);
    history_file::save_history(directory.path(), LOG_ID, &history).unwrap();
    assert_eq!(read_log(&open_log(&directory)).unwrap(), expected[..5]);
}

#[test]
fn truncated_entries_do_not_return_from_a_backup() {
    let mut random = StdRng::seed_from_u64(7);
    for kept_count in 1..20 {
        let (directory, mut log, mut expected) = create_log(30, &mut random);
        let segments = log.view.state.lock().segments.clone();
        let read_file = |segment: Segment| (std::fs::read(&segment.path).unwrap(), segment.path);
        let backup: Vec<_> = segments.into_iter().map(read_file).collect();
        log.truncate(expected[kept_count].0).unwrap();
        expected.truncate(kept_count);
        begin_term(&mut log, 2);
        expected.extend(append_entries(&mut log, 60, &mut random));
        // Without its successor, a restored segment is read beyond the truncation.
        let state = log.view.state.lock();
        let (successor, _) = state.find_segment(expected[kept_count].0).unwrap();
        std::fs::remove_file(&successor.path).unwrap();
        drop(state);
        drop(log);
        for (content, path) in backup {
            std::fs::write(path, content).unwrap();
        }

        let log = open_log(&directory);
        for (lsn, _) in &expected {
            let result = LogReader::new(log.get_view()).read_entries(*lsn..*lsn + 1);
            let entries = result.map_or(Vec::new(), |result| result.entries);
            assert!(entries.iter().all(|entry| expected.contains(entry)));
        }
    }
}

#[test]
fn scrub_reads_sealed_segments_whose_entries_are_in_memory() {
    let (_directory, mut log, _) = create_log(0, &mut StdRng::seed_from_u64(8));
    log.settings.tail_bytes = u64::MAX;
    append_entries(&mut log, 30, &mut StdRng::seed_from_u64(8));
    let path = log.view.state.lock().segments[0].path.clone();
    std::fs::write(path, SEGMENT_MAGIC).unwrap();
    let result = LogReader::for_scrub(log.get_view()).read_entries(ORIGIN_LSN..Lsn::MAX);
    assert!(matches!(result, Err(ReadError::Segment { .. })));
}

#[test]
fn disk_of_another_log_is_refused() {
    let (directory, ..) = create_log(1, &mut StdRng::seed_from_u64(5));
    let result = DiskLog::open(
        directory.path(),
        LOG_ID + 1,
        ORIGIN_LSN,
        &LogSettings::default(),
    );
    assert!(result.is_err_and(|error| error.to_string().contains("another cluster")));
}

/// Appends an entry while `device` replaces the active file, and returns the result of that sync
/// and of the next one on the real file.
fn sync_through_device(device: File) -> [Result<(), DiskError>; 2] {
    let (directory, mut log, mut expected) = create_log(1, &mut StdRng::seed_from_u64(6));
    let (flush_lsn, entry) = (log.get_flush_lsn(), Bytes::from_static(b"entry"));
    let file = std::mem::replace(&mut log.active.as_mut().unwrap().writer.file, device);
    log.append(entry.clone());
    let first_result = log.sync();
    assert_eq!(log.get_flush_lsn(), flush_lsn);

    log.active.as_mut().unwrap().writer.file = file;
    let second_result = log.sync();
    drop(log);
    expected.extend(second_result.is_ok().then_some((flush_lsn, entry)));
    assert_eq!(read_log(&open_log(&directory)).unwrap(), expected);
    [first_result, second_result]
}

#[test]
fn full_disk_is_retried_and_other_failures_are_final() {
    use DiskError::{Failed, Full};
    let open_for_writing = |path| File::options().write(true).open(path).unwrap();
    let full = sync_through_device(open_for_writing("/dev/full"));
    assert!(matches!(full, [Err(Full), Ok(())]));
    // The write succeeds and fdatasync fails.
    let unsyncable = sync_through_device(open_for_writing("/dev/null"));
    assert!(matches!(unsyncable, [Err(Failed(_)), Err(Failed(_))]));
    let read_only = sync_through_device(File::open("/dev/null").unwrap());
    assert!(matches!(read_only, [Err(Failed(_)), Err(Failed(_))]));
}
