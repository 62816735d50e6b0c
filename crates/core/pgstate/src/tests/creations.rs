//! The relations and databases of transactions that a crash interrupted.

use super::*;

impl SystemState {
    fn create_relation(&mut self, xid: u32, database: u32, relfilenumber: u32, fork: Fork) {
        let words = [1663, database, relfilenumber, fork as u32];
        self.append(ResourceManager::Storage, storage::CREATE, xid, &words);
    }

    /// Returns the relfilenumbers that remain, and checks that the records have the same result.
    fn restart_after_crash(&mut self) -> Vec<u32> {
        let mut replayed = SystemState::decode_base_backup(&self.encode_base_backup()).unwrap();
        let records = self.abort_pending_creations(0).unwrap();
        let (mut decoder, mut wal) = (WalDecoder::new(replayed.get_lsn()), &records.bytes[..]);
        while let Some(record) = decoder.decode_next(&mut wal).unwrap() {
            replayed.apply(&record, &mut Vec::new()).unwrap();
        }
        assert_eq!(*self, replayed);
        self.append_shutdown_checkpoint();
        let mut numbers: Vec<_> = self
            .list_relations()
            .map(|(id, _)| id.relfilenumber)
            .collect();
        numbers.sort_unstable();
        numbers
    }
}

#[test]
fn only_new_relations_of_interrupted_transactions_are_dropped() {
    let mut state = create_state(100);
    for (xid, relfilenumber) in [(100, 1), (101, 2), (102, 3), (0, 4)] {
        state.create_relation(xid, 5, relfilenumber, Fork::Main);
    }
    let (info, subtransactions) = (transaction::COMMIT | transaction::HAS_INFO, 1 << 1);
    let words = [0, 0, subtransactions, 1, 101];
    state.append(ResourceManager::Transaction, info, 100, &words);
    state.create_relation(102, 5, 1, Fork::VisibilityMap);
    state.create_relation(102, 5, 5, Fork::Init);
    assert_eq!(state.restart_after_crash(), [1, 2, 4]);
    assert!(state.pending_creations.is_empty());
}

#[test]
fn catalog_in_the_relation_map_is_kept_without_a_commit() {
    let mut state = create_state(99);
    state.commit(99);
    state.create_relation(100, 5, 20_000, Fork::Main);
    state.create_relation(100, 5, 20_001, Fork::Main);
    let words = [5, 1663, 16, 0x59_2717, 1, 1259, 20_000];
    state.append(ResourceManager::RelationMap, 0, 100, &words);
    assert_eq!(state.restart_after_crash(), [20_000]);
}

#[test]
fn interrupted_database_is_dropped_unless_its_id_was_reused() {
    let mut state = create_state(100);
    let create_database = |state: &mut SystemState, xid, id| {
        state.append(
            ResourceManager::Database,
            database::CREATE_WAL_LOG,
            xid,
            &[id, 1663],
        );
        let words = [id, 1663, 16, 0x59_2717, 1, 1259, id];
        state.append(ResourceManager::RelationMap, 0, xid, &words);
        state.create_relation(xid, id, id, Fork::Main);
    };
    create_database(&mut state, 100, 7);
    create_database(&mut state, 101, 8);
    state.append(
        ResourceManager::Database,
        database::DROP,
        101,
        &[8, 1, 1663],
    );
    create_database(&mut state, 102, 8);
    state.commit(102);
    assert_eq!(state.restart_after_crash(), [8]);
    assert!(state.directories.relation_maps.keys().eq([&(1663, 8)]));
}
