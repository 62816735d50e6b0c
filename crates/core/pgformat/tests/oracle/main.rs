//! Tests against the WAL and the pages that PostgreSQL writes for `workload.sql`.

mod checker;
mod fuzzing;
mod parsers;
mod values;

use std::fs;
use std::sync::LazyLock;

use anyhow::Result;
use checker::data_files::DataFiles;
use checker::replay::Replay;
use checker::server::Server;
use lakeshared_pgformat::wal::{NewRecord, Record, WalDecoder, find_last_record_end};
use lakeshared_pgformat::{ChangeKind, Event};
use lakeshared_types::{Fork, Lsn};

struct Recording {
    initial_files: DataFiles,
    start_lsn: Lsn,
    wal: Vec<u8>,
    final_files: DataFiles,
}

/// The second recording has updates that share data with the old tuple, and images that replace
/// redo. The two also cover two compression methods.
static RECORDINGS: [LazyLock<Recording>; 2] = [
    LazyLock::new(|| record_workload("").unwrap()),
    LazyLock::new(|| {
        record_workload("wal_level = replica\nfull_page_writes = on\nwal_compression = zstd")
            .unwrap()
    }),
];

fn record_workload(settings: &str) -> Result<Recording> {
    let server = Server::initialize(&format!("autovacuum = off\n{settings}"))?;
    let initial_files = DataFiles::read(&server.get_data_directory())?;
    let start_lsn = server.read_checkpoint_lsn()?;
    let workload_path = server.get_directory().join("workload.sql");
    fs::write(workload_path, include_str!("workload.sql"))?;
    server.start()?;
    server.run_program("psql", &["--no-psqlrc", "--file=workload.sql"])?;
    server.stop()?;
    Ok(Recording {
        initial_files,
        start_lsn,
        wal: server.take_archived_wal(start_lsn, usize::MAX)?,
        final_files: DataFiles::read(&server.get_data_directory())?,
    })
}

impl Recording {
    fn visit_records(&self, mut visit: impl FnMut(&Record) -> Result<()>) -> Result<()> {
        let mut decoder = WalDecoder::new(self.start_lsn);
        let mut input = self.wal.as_slice();
        while let Some(record) = decoder.decode_next(&mut input)? {
            visit(&record)?;
        }
        assert_eq!(
            decoder.get_boundary(),
            self.start_lsn + self.wal.len() as u64
        );
        Ok(())
    }

    fn check_redo(&self, skipped_kind: Option<ChangeKind>) -> Result<Replay> {
        let mut replay = Replay::new(&self.initial_files);
        replay.skipped_kind = skipped_kind;
        self.visit_records(|record| replay.apply_record(record))?;
        replay.compare_with_files(&self.final_files)?;
        Ok(replay)
    }
}

#[test]
fn redo_reproduces_every_page() -> Result<()> {
    let replay = RECORDINGS[0].check_redo(None)?;
    assert!(replay.record_count > 10_000);
    // All kinds but hint images and verbatim images.
    let expected_kind_count = ChangeKind::SpGistSetDownlink as usize + 1 - 2;
    let counts = replay.change_counts;
    assert_eq!(counts.len(), expected_kind_count, "{counts:#?}");
    Ok(())
}

#[test]
fn redo_reproduces_every_page_without_logical_wal() -> Result<()> {
    assert!(RECORDINGS[1].check_redo(None)?.record_count > 10_000);
    Ok(())
}

#[test]
fn checker_detects_skipped_changes() {
    use ChangeKind::*;
    for kind in [
        HeapLock,
        HeapVisible,
        VisibilityMapClear,
        BtreeFinishSplit,
        GistChildImage,
        GinPendingInsert,
        GinEntryInsert,
        GinLeafInsert,
        GistUpdate,
        SpGistAddLeaf,
        SpGistSetDownlink,
        BrinUpdate,
        HashCountTuple,
    ] {
        let error = RECORDINGS[0].check_redo(Some(kind)).err();
        let message = error.map(|error| error.to_string()).unwrap_or_default();
        assert!(message.contains("differs at byte"), "{kind:?}: {message}");
    }
}

#[test]
fn boundary_finder_and_encoder_agree_with_postgresql() -> Result<()> {
    let recording = &*RECORDINGS[0];
    let get_wal = |start: Lsn, end: Lsn| {
        let get_index = |lsn: Lsn| lsn.bytes_since(recording.start_lsn) as usize;
        &recording.wal[get_index(start)..get_index(end)]
    };
    let mut boundary = recording.start_lsn;
    let mut encoded_count = 0;
    recording.visit_records(|record| {
        let bytes = get_wal(boundary, record.end_lsn);
        assert_eq!(find_last_record_end(boundary, bytes)?, record.end_lsn);
        assert_eq!(
            find_last_record_end(boundary, &bytes[..bytes.len() - 1])?,
            boundary
        );
        if record.list_blocks().len() == 0 && record.top_level_xid.is_none() {
            let mut copy = NewRecord::new(record.resource_manager, record.info, record.main_data);
            (copy.xid, copy.previous_lsn) = (record.xid, record.previous_lsn);
            let encoded = copy.encode(boundary, 0);
            assert_eq!(
                (encoded.start_lsn, encoded.end_lsn),
                (record.start_lsn, record.end_lsn)
            );
            // Other records differ in the low bits of `xl_info` or in page header flags.
            encoded_count += usize::from(encoded.bytes == bytes);
        }
        boundary = record.end_lsn;
        Ok(())
    })?;
    assert!(encoded_count > 0);
    Ok(())
}

#[test]
fn prepared_transactions_name_their_subtransactions() -> Result<()> {
    let (mut prepared, mut ended) = (Vec::new(), Vec::new());
    RECORDINGS[0].visit_records(|record| {
        match record.decode_event()? {
            Some(Event::Prepare {
                xid,
                subtransactions,
                ..
            }) => prepared.push((xid, subtransactions)),
            Some(Event::Commit(end) | Event::Abort(end)) if end.was_prepared => {
                ended.push((end.xid, end.subtransactions));
            }
            _ => {}
        }
        Ok(())
    })?;
    assert_eq!(prepared, ended);
    let subtransaction_counts: Vec<_> = prepared.iter().map(|(_, xids)| xids.len()).collect();
    assert_eq!(subtransaction_counts, [1, 0]);
    Ok(())
}

#[test]
fn truncation_limits_equal_the_sizes_of_the_files() -> Result<()> {
    let recording = &*RECORDINGS[0];
    let mut last_truncation = None;
    recording.visit_records(|record| {
        if let Some(Event::Truncate(truncation)) = record.decode_event()? {
            last_truncation = Some(truncation);
        }
        Ok(())
    })?;
    let limits: Vec<_> = last_truncation.unwrap().list_fork_limits().collect();
    let forks: Vec<_> = limits.iter().map(|(fork, _)| fork.fork).collect();
    assert_eq!(forks, [Fork::Main, Fork::FreeSpaceMap, Fork::VisibilityMap]);
    for (fork, limit) in limits {
        let pages = recording.final_files.pages.keys();
        assert_eq!(
            pages.filter(|id| id.fork == fork).count(),
            limit as usize,
            "{fork}"
        );
    }
    Ok(())
}
