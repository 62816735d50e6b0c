//! Tests on synthetic WAL. `tests/test_writer_restart.py` checks the same state with PostgreSQL.

mod creations;
mod multixact_spill;
mod pending_descriptors;
mod writer_files;

use lakeshared_pgformat::custom;
use lakeshared_pgformat::wal::record_types::{database, storage, transaction, xlog};
use lakeshared_pgformat::wal::{
    NewBlock, NewRecord, ResourceManager, WAL_SEGMENT_SIZE, WalDecoder, get_segment_file_name,
};
use lakeshared_types::{Fork, ForkId, FullXid, Lsn, PAGE_SIZE, RelationId, Xid};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::TransactionStatus::{Aborted, Committed, InProgress, Truncated};
use crate::apply::{CLOG_TRUNCATE, MULTIXACT_CREATE, MULTIXACT_TRUNCATE, ORIGIN_DROP, ORIGIN_SET};
use crate::control::ControlFile;
use crate::import::create_empty_state;
use crate::transactions::XIDS_PER_PAGE;
use crate::{Counters, Effect, StateAssembler, StateError, SystemState, read_data_directory};

const TABLE: RelationId = RelationId {
    tablespace: 1663,
    database: 5,
    relfilenumber: 16384,
};
const MAIN_FORK: ForkId = ForkId {
    relation: TABLE,
    fork: Fork::Main,
};
const CREATE_MAIN_FORK: [u32; 4] = [1663, 5, 16384, 0];
const KEY_SHARE: u32 = 0;
const UPDATE: u32 = 5;

/// Starts the XID, multixact and multixact offset counters at `first_id`.
fn create_state(first_id: u32) -> SystemState {
    let counters = Counters {
        next_xid: FullXid(first_id.into()),
        next_oid: 16384,
        next_multixact: first_id,
        next_multixact_offset: first_id,
        oldest_xid: Xid(first_id),
        oldest_xid_database: 1,
        oldest_multixact: first_id,
        oldest_multixact_database: 1,
    };
    create_empty_state(ControlFile::build_minimal(&counters, Lsn(0x100_0028))).unwrap()
}

fn encode_words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}

impl SystemState {
    fn try_append(&mut self, mut record: NewRecord) -> Result<Vec<Effect>, StateError> {
        record.previous_lsn = self.header.last_record_start;
        let bytes = record.encode(self.get_lsn(), 0).bytes;
        let mut decoder = WalDecoder::new(self.get_lsn());
        let record = decoder.decode_next(&mut bytes.as_slice());
        let mut effects = Vec::new();
        self.apply(
            &record.map_err(|error| error.reason)?.unwrap(),
            &mut effects,
        )?;
        Ok(effects)
    }

    fn append(
        &mut self,
        manager: ResourceManager,
        info: u8,
        xid: u32,
        words: &[u32],
    ) -> Vec<Effect> {
        let data = encode_words(words);
        let mut record = NewRecord::new(manager, info, &data);
        record.xid = Xid(xid);
        self.try_append(record).unwrap()
    }

    fn commit(&mut self, xid: u32) {
        self.append(
            ResourceManager::Transaction,
            transaction::COMMIT,
            xid,
            &[0, 0],
        );
    }

    fn append_shutdown_checkpoint(&mut self) -> Vec<Effect> {
        let data = self.get_counters().encode_checkpoint(self.get_lsn(), 0);
        let record = NewRecord::new(ResourceManager::Xlog, xlog::CHECKPOINT_SHUTDOWN, &data);
        self.try_append(record).unwrap()
    }

    fn append_page_image(&mut self, block: u32) -> Vec<Effect> {
        let mut record = NewRecord::new(ResourceManager::Xlog, xlog::FPI, &[]);
        record.blocks.push(NewBlock {
            block_id: 0,
            page: MAIN_FORK.with_block(block),
            will_initialize: false,
            image: Some(&[0; PAGE_SIZE]),
            data: &[],
        });
        self.try_append(record).unwrap()
    }

    fn get_statuses<const N: usize>(&self, xids: [u32; N]) -> [crate::TransactionStatus; N] {
        xids.map(|xid| self.get_transaction_status(Xid(xid)))
    }
}

#[test]
fn statuses_and_next_xid_survive_wraparound() {
    let mut state = create_state(u32::MAX - 1);
    state.commit(u32::MAX);
    assert_eq!(state.get_counters().next_xid, FullXid((1 << 32) + 3));
    let snapshot = state.clone();
    let (info, subtransactions) = (transaction::COMMIT | transaction::HAS_INFO, 1 << 1);
    state.append(
        ResourceManager::Transaction,
        info,
        3,
        &[0, 0, subtransactions, 1, 6],
    );
    state.append(ResourceManager::Transaction, transaction::ABORT, 4, &[0, 0]);
    assert_eq!(state.get_counters().next_xid, FullXid((1 << 32) + 7));
    assert_eq!(
        state.get_statuses([u32::MAX - 1, u32::MAX, 3, 4, 5, 6, 7]),
        [
            InProgress, Committed, Committed, Aborted, InProgress, Committed, InProgress
        ]
    );
    assert_eq!(
        snapshot.get_statuses([u32::MAX, 3]),
        [Committed, InProgress]
    );
}

#[test]
fn running_xids_are_listed_across_wraparound() {
    let first_xid = u32::MAX - 200;
    let mut state = create_state(first_xid);
    let running_xids = [first_xid, u32::MAX - 64, u32::MAX, 3, 95, 96];
    for xid in (first_xid..=u32::MAX).chain(3..300) {
        if !running_xids.contains(&xid) {
            state.commit(xid);
        }
    }
    assert!(state.list_running_xids().eq(running_xids.map(Xid)));
    state.append_shutdown_checkpoint();
    assert_eq!(state.list_running_xids().count(), 0);
}

#[test]
fn new_term_aborts_only_unprepared_transactions() {
    let mut state = create_state(100);
    let mut prepare = [0; 20];
    (prepare[2], prepare[7], prepare[18]) = (101, 1, 102);
    state.append(
        ResourceManager::Transaction,
        transaction::PREPARE,
        101,
        &prepare,
    );
    state.commit(103);
    assert_eq!(
        state.append_shutdown_checkpoint(),
        [Effect::UnpreparedAborted]
    );
    assert_eq!(
        state.get_statuses([100, 101, 102, 103, 104]),
        [Aborted, InProgress, InProgress, Committed, InProgress]
    );
    let (info, sections) = (
        transaction::COMMIT_PREPARED | transaction::HAS_INFO,
        0b1_0010,
    );
    state.append(
        ResourceManager::Transaction,
        info,
        0,
        &[0, 0, sections, 1, 102, 101],
    );
    assert_eq!(state.get_statuses([101, 102]), [Committed, Committed]);
    assert_eq!(state.list_prepared_xids().count(), 0);
}

#[test]
fn clog_truncation_removes_only_older_segments_across_wraparound() {
    let xids = [u32::MAX - (3 << 20), u32::MAX - 10, 10];
    let mut state = create_state(xids[0]);
    xids.into_iter().for_each(|xid| state.commit(xid));
    state.append(
        ResourceManager::Clog,
        CLOG_TRUNCATE,
        0,
        &[xids[1] / XIDS_PER_PAGE, 0, xids[1], 5],
    );
    assert_eq!(state.get_statuses(xids), [Truncated, Committed, Committed]);
    state.append(ResourceManager::Clog, CLOG_TRUNCATE, 0, &[0, 0, 10, 5]);
    assert_eq!(state.get_statuses(xids), [Truncated, Truncated, Committed]);
    assert_eq!(state.get_counters().oldest_xid, Xid(10));
}

#[test]
fn multixacts_resolve_out_of_order_and_across_wraparound() {
    let mut state = create_state(u32::MAX);
    let mut create =
        |words: &[u32]| state.append(ResourceManager::MultiXact, MULTIXACT_CREATE, 0, words);
    create(&[1, 2, 2, 20, KEY_SHARE, 21, KEY_SHARE]);
    create(&[
        u32::MAX,
        u32::MAX,
        3,
        10,
        KEY_SHARE,
        11,
        KEY_SHARE,
        12,
        UPDATE,
    ]);
    assert_eq!(
        state.get_multixact_updater(u32::MAX).unwrap(),
        Some(Xid(12))
    );
    assert_eq!(state.get_multixact_updater(1).unwrap(), None);
    assert!(state.get_multixact_updater(2).is_err());
    let counters = *state.get_counters();
    assert_eq!(
        (counters.next_multixact, counters.next_multixact_offset),
        (2, 4)
    );
    assert_eq!(counters.next_xid, FullXid((1 << 32) + 22));

    state.append(
        ResourceManager::MultiXact,
        MULTIXACT_TRUNCATE,
        0,
        &[5, u32::MAX, 1, u32::MAX, 2],
    );
    assert!(state.get_multixact_updater(u32::MAX).is_err());
    assert_eq!(state.get_multixact_updater(1).unwrap(), None);
}

#[test]
fn fork_follows_creation_growth_truncation_and_drop() {
    let mut state = create_state(100);
    let get_block_count = |state: &SystemState| Some(state.get_fork(MAIN_FORK)?.block_count);
    let create = |state: &mut SystemState| {
        state.append(
            ResourceManager::Storage,
            storage::CREATE,
            0,
            &CREATE_MAIN_FORK,
        )
    };
    assert_eq!(create(&mut state), [Effect::ForkCreated(MAIN_FORK)]);
    let creation_lsn = state.get_lsn();
    state.append_page_image(9);
    assert_eq!(create(&mut state), []);
    state.append(
        ResourceManager::Lakeshared,
        custom::INFO_EXTEND,
        0,
        &[1663, 5, 16384, 0, 8],
    );
    assert_eq!(get_block_count(&state), Some(10));
    state.append(
        ResourceManager::Storage,
        storage::TRUNCATE,
        0,
        &[4, 1663, 5, 16384, 7],
    );
    assert_eq!(get_block_count(&state), Some(4));
    assert_eq!(
        state.get_fork(MAIN_FORK).unwrap().creation_lsn,
        creation_lsn
    );

    let effects = state.append(ResourceManager::Database, database::DROP, 0, &[5, 1, 1663]);
    assert!(matches!(
        effects[..],
        [Effect::RelationDropped {
            relation: TABLE,
            ..
        }]
    ));
    assert_eq!(state.append_page_image(0), []);
    assert_eq!(get_block_count(&state), None);
}

#[test]
fn record_that_skips_another_is_refused() {
    let mut state = create_state(100);
    let bytes = NewRecord::new(ResourceManager::Xlog, xlog::NOOP, &[])
        .encode(state.get_lsn(), 0)
        .bytes;
    let mut decoder = WalDecoder::new(state.get_lsn());
    let record = decoder.decode_next(&mut bytes.as_slice()).unwrap().unwrap();
    assert!(state.apply(&record, &mut Vec::new()).is_err());
}

fn create_populated_state() -> SystemState {
    let mut state = create_state(100);
    state.commit(100);
    state.commit(3 << 20);
    state.append(
        ResourceManager::Storage,
        storage::CREATE,
        0,
        &CREATE_MAIN_FORK,
    );
    state.append(ResourceManager::RelationMap, 0, 0, &[5, 1663, 4, 77]);
    state.append(ResourceManager::Tablespace, 0, 0, &[20000, 0]);
    state
}

fn encode_chunks(state: &SystemState) -> Vec<(String, Vec<u8>)> {
    let chunks = state.list_chunks().into_iter();
    chunks
        .map(|chunk| (chunk.name.clone(), chunk.encode()))
        .collect()
}

fn decode_chunks(chunks: &[(String, Vec<u8>)]) -> Result<SystemState, StateError> {
    SystemState::from_chunks(chunks.iter().map(|(name, data)| (&name[..], &data[..])))
}

#[test]
fn chunks_round_trip_and_a_missing_or_outdated_one_is_detected() {
    let mut state = create_populated_state();
    let old_chunks = encode_chunks(&state);
    state.commit((3 << 20) + 1);
    let chunks = encode_chunks(&state);
    assert!(decode_chunks(&chunks).unwrap() == state);
    assert!(SystemState::decode_base_backup(&state.encode_base_backup()).unwrap() == state);

    let mut changed_names = Vec::new();
    for (index, old_chunk) in old_chunks.into_iter().enumerate() {
        let mut damaged_chunks = chunks.clone();
        let chunk = damaged_chunks.remove(index);
        assert!(
            decode_chunks(&damaged_chunks).is_err(),
            "{} is missing",
            chunk.0
        );
        if chunk != old_chunk {
            damaged_chunks.push(old_chunk);
            assert!(
                decode_chunks(&damaged_chunks).is_err(),
                "{} is outdated",
                chunk.0
            );
            changed_names.push(chunk.0);
        }
    }
    assert_eq!(changed_names, ["header", "pg_xact/0003"]);
}

#[test]
fn only_unchanged_segments_come_from_a_known_state() {
    let old_state = create_populated_state();
    let mut state = old_state.clone();
    state.commit((3 << 20) + 1);
    let all_chunks = encode_chunks(&state);
    let decode_without = |prefix: &str, known_state| {
        let chunks = all_chunks
            .iter()
            .filter(|(name, _)| !name.starts_with(prefix));
        let mut assembler = StateAssembler::default();
        chunks.for_each(|(name, data)| assembler.add_chunk(name, data.clone()).unwrap());
        assembler.finish_state(Some(known_state))
    };
    assert!(decode_without("pg_", &state).unwrap() == state);
    assert!(decode_without("pg_multixact", &old_state).unwrap() == state);
    assert!(decode_without("pg_xact", &old_state).is_err());

    let mut copy = decode_chunks(&all_chunks).unwrap();
    copy.share_segments(&old_state);
    assert!(copy == state);
    for (slru, old_slru) in copy.slrus.iter().zip(&old_state.slrus) {
        for (segment, old_segment) in slru.segments.values().zip(old_slru.segments.values()) {
            let is_shared = std::ptr::eq(&**segment, &**old_segment);
            assert_eq!(is_shared, segment.version == old_segment.version);
        }
    }
}

#[test]
fn mutated_chunks_are_refused_or_decoded_without_a_panic() {
    let mut random = StdRng::seed_from_u64(1);
    let chunks = encode_chunks(&create_populated_state());
    for _ in 0..1000 {
        let mut chunks = chunks.clone();
        let chunk_index = random.random_range(0..chunks.len());
        let data = &mut chunks[chunk_index].1;
        let body_length = data.len() - 4;
        data[random.random_range(0..body_length.min(600))] ^= random.random_range(1..=255);
        assert!(decode_chunks(&chunks).is_err());

        let (body, checksum) = chunks[chunk_index].1.split_at_mut(body_length);
        checksum.copy_from_slice(&crc32c::crc32c(body).to_le_bytes());
        if let Ok(state) = decode_chunks(&chunks) {
            state.get_transaction_status(Xid(100));
        }
    }
}

#[test]
fn random_records_are_refused_or_applied_without_a_panic() {
    let mut random = StdRng::seed_from_u64(2);
    let initial_state = create_populated_state();
    let mut applied_count = 0;
    for _ in 0..20_000 {
        let words: Vec<u32> = (0..random.random_range(0..24))
            .map(|_| random.random::<u32>() >> random.random_range(0..32))
            .collect();
        let data = encode_words(&words);
        let manager = ResourceManager::from_id(random.random_range(0..8)).unwrap();
        let mut record = NewRecord::new(manager, random.random_range(0..4) << 4, &data);
        record.xid = Xid(random.random());
        applied_count += u32::from(initial_state.clone().try_append(record).is_ok());
    }
    assert!((1..20_000).contains(&applied_count));
}

#[test]
fn start_files_hold_a_valid_checkpoint_at_every_page_and_segment_offset() {
    let page_end = 3 * WAL_SEGMENT_SIZE + 5 * PAGE_SIZE as u64;
    let distances = (0..=128).step_by(8);
    for boundary in distances.flat_map(|distance| [page_end - distance, (1 << 32) - distance]) {
        let mut state = create_populated_state();
        state.header.lsn = Lsn(boundary);
        let root = tempfile::tempdir().unwrap();
        state.write_start_files(root.path(), 0).unwrap();
        let imported = read_data_directory(root.path()).unwrap().state;

        let read_segment =
            |lsn| std::fs::read(root.path().join("pg_wal").join(get_segment_file_name(lsn)));
        let mut wal = read_segment(Lsn(boundary)).unwrap();
        wal.drain(..(boundary % WAL_SEGMENT_SIZE) as usize);
        wal.extend(read_segment(Lsn(boundary + WAL_SEGMENT_SIZE)).unwrap_or_default());
        let mut decoder = WalDecoder::new(Lsn(boundary));
        let record = decoder.decode_next(&mut wal.as_slice()).unwrap().unwrap();
        state.apply(&record, &mut Vec::new()).unwrap();

        assert_eq!(imported.get_lsn(), state.get_lsn());
        assert_eq!(imported.get_counters(), state.get_counters());
        assert_eq!(*imported.directories, *state.directories);
        assert_eq!(imported.get_statuses([100, 101]), [Committed, Aborted]);
    }
}

#[test]
fn origin_progress_survives_both_encodings() {
    let mut state = create_state(100);
    let is_forced = 1 << 16;
    for (remote_lsn, id_and_flag) in [(50, 1), (40, 1), (50, 2), (40, 2 | is_forced), (50, 3)] {
        let words = [remote_lsn, 0, id_and_flag, 0];
        state.append(ResourceManager::ReplicationOrigin, ORIGIN_SET, 0, &words);
    }
    state.append(ResourceManager::ReplicationOrigin, ORIGIN_DROP, 0, &[3]);
    assert_eq!(*state.origins, [(1, Lsn(50)), (2, Lsn(40))].into());
    let base_backup = state.encode_base_backup();
    assert_eq!(
        SystemState::decode_base_backup(&base_backup).unwrap(),
        state
    );

    let (file, mut imported) = (state.encode_origin_file(), create_state(100));
    imported.import_origin_file(&file).unwrap();
    assert_eq!(*imported.origins, *state.origins);
    for index in 0..file.len() {
        let mut corrupt_file = file.clone();
        corrupt_file[index] ^= 1;
        assert!(imported.import_origin_file(&corrupt_file).is_err());
        assert!(imported.import_origin_file(&file[..index]).is_err());
    }
}
