//! Stored files and replication slots.

use lakeshared_pgformat::custom::{FileChange, SlotChange, StoredSlot};
use lakeshared_pgformat::wal::record_types::heap2;

use super::*;

impl SystemState {
    fn append_custom(&mut self, info: u8, main_data: &[u8]) {
        let record = NewRecord::new(ResourceManager::Lakeshared, info, main_data);
        self.try_append(record).unwrap();
        let decoded = SystemState::decode_base_backup(&self.encode_base_backup());
        assert_eq!(decoded.unwrap(), *self);
    }

    fn save_slot(&mut self, name: &str, is_persistent: bool, retained_lsn: u64) {
        let slot = Some(StoredSlot {
            is_persistent,
            is_logical: true,
            retained_lsn: Some(Lsn(retained_lsn)),
            files: Default::default(),
        });
        let name = name.to_owned();
        self.append_custom(custom::INFO_SLOT, &SlotChange { name, slot }.encode());
    }

    fn append_mapping(&mut self, rewrite_lsn: u32) {
        let words = [100, 5, 1259, 0, 0, 0, 1, 0, rewrite_lsn, 0, 0xABCD];
        self.append(ResourceManager::Heap2, heap2::REWRITE, 101, &words);
    }
}

#[test]
fn files_are_replaced_and_directories_removed() {
    let mut state = create_state(100);
    let writes = [("a/b", b"1"), ("a/c/d", b"2"), ("ab", b"3"), ("ab", b"4")];
    let writes = writes.map(|(path, contents)| FileChange::Write { path, contents });
    for change in writes.into_iter().chain([FileChange::Remove { path: "a" }]) {
        state.append_custom(custom::INFO_FILE, &change.encode().unwrap());
    }
    assert!(state.list_files().eq([("ab", &b"4"[..])]));
}

#[test]
fn paths_outside_the_data_directory_are_refused() {
    for path in ["", "/a", "../a", "a/../../b", "a//b", "a@1"] {
        let change = FileChange::Remove { path };
        let main_data = postcard::to_extend(&change, vec![1]).unwrap();
        assert!(change.encode().is_err(), "{path}");
        assert!(FileChange::decode(&main_data).is_err(), "{path}");
    }
}

#[test]
fn rewrite_mappings_last_while_a_slot_needs_them() {
    let mut state = create_state(100);
    state.append_mapping(15);
    state.save_slot("temporary", false, 10);
    state.save_slot("persistent", true, 30);
    for rewrite_lsn in [5, 20, 30, 40] {
        state.append_mapping(rewrite_lsn);
    }
    let summarize = |state: &SystemState| (state.get_slot_lsn(), state.rewrite_mappings.len());
    assert_eq!(summarize(&state), (Some(Lsn(10)), 3));
    state.append_shutdown_checkpoint();
    assert_eq!(summarize(&state), (Some(Lsn(30)), 2));
    state.save_slot("persistent", true, 31);
    assert_eq!(summarize(&state), (Some(Lsn(31)), 1));
}
