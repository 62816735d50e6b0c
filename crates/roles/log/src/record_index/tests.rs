//! A subscriber that gets filtered WAL must reach the same states as one that gets all of it.

use std::collections::BTreeMap;

use lakeshared_log_client::ShardBatch;
use lakeshared_pgformat::custom::{INFO_EXTEND, encode_extend};
use lakeshared_pgformat::wal::record_types::{btree, storage, transaction, xlog};
use lakeshared_pgformat::wal::{NewBlock, NewRecord, WAL_SEGMENT_SIZE};
use lakeshared_types::{PAGE_SIZE, PageId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const SHARD_MAP: ShardMap = ShardMap {
    shard_count: 4,
    blocks_per_stripe: 2,
};
/// The WAL crosses the start of a segment, and its XIDs wrap around.
const START_LSN: Lsn = Lsn(WAL_SEGMENT_SIZE - 20_000);
const FIRST_XID: u32 = u32::MAX - 300;
const RECORD_COUNT: u32 = 1500;

/// What a follower of one shard knows.
#[derive(Clone, Debug, Default, PartialEq)]
struct State {
    last_record_start: Lsn,
    newest_xid: Option<Xid>,
    fork_sizes: BTreeMap<ForkId, BlockNumber>,
    commit_count: usize,
    change_count: usize,
}

impl State {
    fn apply_record(&mut self, record: &Record<'_>, filter: WalFilter) {
        assert_eq!(record.previous_lsn, self.last_record_start);
        self.last_record_start = record.start_lsn;
        if record.xid.is_normal() && self.newest_xid.is_none_or(|xid| xid.precedes(record.xid)) {
            self.newest_xid = Some(record.xid);
        }
        match record.decode_event().unwrap() {
            Some(Event::Commit(_)) => self.commit_count += 1,
            Some(Event::CreateFork(fork)) => _ = self.fork_sizes.entry(fork).or_default(),
            Some(Event::Extend { fork, block_count }) => self.extend_fork(fork, block_count),
            Some(Event::Truncate(truncation)) => {
                for (fork, limit) in truncation.list_fork_limits() {
                    (self.fork_sizes.entry(fork)).and_modify(|size| *size = limit.min(*size));
                }
            }
            _ => {}
        }
        let has_indexes = matches!(filter.scope, FilterScope::Pages);
        for change in record.list_block_changes() {
            let page = change.unwrap().page;
            self.extend_fork(page.fork, page.block + 1);
            if get_page_bit(SHARD_MAP, page) & filter.shard_bits != 0
                && (has_indexes || record.resource_manager != ResourceManager::Btree)
            {
                self.change_count += 1;
            }
        }
        if !has_indexes {
            self.fork_sizes.clear();
        }
    }

    fn extend_fork(&mut self, fork: ForkId, block_count: BlockNumber) {
        (self.fork_sizes.entry(fork)).and_modify(|size| *size = block_count.max(*size));
    }
}

fn choose_page(random: &mut StdRng) -> PageId {
    let relation = RelationId {
        tablespace: 1663,
        database: 5,
        relfilenumber: random.random_range(16384..16390),
    };
    (relation.with_fork(Fork::Main)).with_block(random.random_range(0..40))
}

/// Returns the WAL and its record boundaries.
fn generate_wal(random: &mut StdRng) -> (Vec<u8>, Vec<Lsn>) {
    use ResourceManager::{Btree, Lakeshared, Storage, Transaction, Xlog};
    let (mut wal, mut boundaries, mut previous_lsn) = (Vec::new(), vec![START_LSN], Lsn::INVALID);
    let encode_words = |words: &[u32]| words.iter().flat_map(|word| word.to_le_bytes()).collect();
    for index in 0..RECORD_COUNT {
        let page = choose_page(random);
        let number = page.fork.relation.relfilenumber;
        let (manager, info, data, block_count): (_, _, Vec<u8>, _) =
            match random.random_range(0..50) {
                0 => (
                    Storage,
                    storage::CREATE,
                    encode_words(&[1663, 5, number, 0]),
                    0,
                ),
                1 | 2 => (
                    Storage,
                    storage::TRUNCATE,
                    encode_words(&[3, 1663, 5, number, 1]),
                    0,
                ),
                3 => (
                    Lakeshared,
                    INFO_EXTEND,
                    encode_extend(page.fork, page.block),
                    0,
                ),
                4..12 => (Transaction, transaction::COMMIT, vec![0; 8], 0),
                12..24 => (Xlog, xlog::FPI, Vec::new(), random.random_range(1..3)),
                _ => (Btree, btree::INSERT_LEAF, vec![0; 2], 1),
            };
        let mut record = NewRecord::new(manager, info, &data);
        record.previous_lsn = previous_lsn;
        record.xid = Xid(FIRST_XID.wrapping_add(index + random.random_range(0..20)));
        record
            .blocks
            .extend((0..block_count).map(|block_id| NewBlock {
                block_id,
                page: choose_page(random),
                will_initialize: false,
                image: (manager == Xlog).then_some(&[0; PAGE_SIZE]),
                data: &[1; 16],
            }));
        let encoded = record.encode(START_LSN + wal.len() as u64, 0);
        wal.extend(encoded.bytes);
        boundaries.push(encoded.end_lsn);
        previous_lsn = encoded.start_lsn;
    }
    (wal, boundaries)
}

fn list_expected_states(wal: &[u8], filter: WalFilter) -> BTreeMap<Lsn, State> {
    let (mut states, mut state) = (BTreeMap::new(), State::default());
    let mut batch = ShardBatch::new(START_LSN, wal.to_vec().into(), Vec::new());
    while let Some(record) = batch.decode_next().unwrap() {
        state.apply_record(&record, filter);
        states.insert(record.end_lsn, state.clone());
    }
    states
}

/// The subscribers share one small index, and lag behind each other by random amounts.
#[test]
fn state_after_each_filtered_record_is_exact() {
    for seed in 0..10 {
        let mut random = StdRng::seed_from_u64(seed);
        let (wal, boundaries) = generate_wal(&mut random);
        let mut index = RecordIndex::new(SHARD_MAP, 200);
        let mut subscribers: Vec<_> = (SHARD_MAP.list_initial_shards())
            .flat_map(|shard| [FilterScope::Pages, FilterScope::Tables].map(|s| (shard, s)))
            .map(|(shard, scope)| WalFilter::new(SHARD_MAP, [shard], scope))
            .map(|filter| {
                (
                    filter,
                    list_expected_states(&wal, filter),
                    State::default(),
                    0,
                )
            })
            .collect();
        let (mut unfiltered_byte_count, mut received_byte_count) = (0, 0);
        while !subscribers.is_empty() {
            let choice = random.random_range(0..subscribers.len());
            let (filter, expected_states, state, position) = &mut subscribers[choice];
            let start_lsn = boundaries[*position];
            *position = (*position + random.random_range(1..60)).min(RECORD_COUNT as usize);
            let [start, end] =
                [start_lsn, boundaries[*position]].map(|lsn| lsn.bytes_since(START_LSN));
            let part = &wal[start as usize..end as usize];
            let summaries = index.summarize_records(start_lsn, part);
            let (bytes, runs) = filter_records(*filter, start_lsn, part, &summaries);
            unfiltered_byte_count += part.len();
            received_byte_count += bytes.len();
            let mut batch = ShardBatch::new(start_lsn, bytes.into(), runs);
            while let Some(record) = batch.decode_next().unwrap() {
                state.apply_record(&record, *filter);
                assert_eq!(*state, expected_states[&record.end_lsn], "seed {seed}");
            }
            assert_eq!(batch.get_lsn(), boundaries[*position]);
            subscribers.retain(|(.., position)| *position < RECORD_COUNT as usize);
        }
        assert!(received_byte_count < unfiltered_byte_count / 3 * 2);
    }
}

#[test]
fn invalid_record_reaches_every_subscriber() {
    let (mut wal, boundaries) = generate_wal(&mut StdRng::seed_from_u64(1));
    wal[boundaries[100].bytes_since(START_LSN) as usize + 4] ^= 1;
    let summaries = RecordIndex::new(SHARD_MAP, 0).summarize_records(START_LSN, &wal);
    for shard in SHARD_MAP.list_initial_shards() {
        let scope = FilterScope::Tables;
        let (bytes, runs) = filter_records(
            WalFilter::new(SHARD_MAP, [shard], scope),
            START_LSN,
            &wal,
            &summaries,
        );
        let mut batch = ShardBatch::new(START_LSN, bytes.into(), runs);
        let error = loop {
            match batch.decode_next() {
                Ok(record) => assert!(record.is_some()),
                Err(error) => break error,
            }
        };
        assert_eq!(error.boundary, boundaries[100]);
    }
}
