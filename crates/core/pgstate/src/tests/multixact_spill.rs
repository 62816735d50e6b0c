//! Multixacts in the spill file.

use super::*;
use crate::slru::{MAX_RESIDENT_COUNT, MULTIXACT_MEMBERS};

const MEMBER_COUNT: u32 = 500;
/// The members fill 28 segments.
const MULTIXACT_COUNT: u32 = 2900;
const FIRST_ID: u32 = 3;

/// The last member is an updater whose XID equals `multixact`.
fn create_multixact(state: &mut SystemState, multixact: u32) {
    let first_offset = FIRST_ID + (multixact - FIRST_ID) * MEMBER_COUNT;
    let mut words = vec![multixact, first_offset, MEMBER_COUNT];
    words.extend([FIRST_ID, KEY_SHARE].repeat(MEMBER_COUNT as usize - 1));
    words.extend([multixact, UPDATE]);
    state.append(ResourceManager::MultiXact, MULTIXACT_CREATE, 0, &words);
}

fn count_resident_segments(state: &SystemState) -> usize {
    let segments = state.slrus[MULTIXACT_MEMBERS].segments.values();
    segments.filter(|segment| segment.is_resident()).count()
}

#[test]
fn spilled_multixacts_can_be_read_changed_and_copied() {
    crate::create_multixact_spill_file(&std::env::temp_dir()).unwrap();
    let mut state = create_state(FIRST_ID);
    (FIRST_ID + 1..MULTIXACT_COUNT).for_each(|multixact| create_multixact(&mut state, multixact));
    let snapshot = state.clone();
    let expected_snapshot_backup = snapshot.encode_base_backup();
    assert!(!state.slrus[MULTIXACT_MEMBERS].segments[&0].is_resident());
    create_multixact(&mut state, FIRST_ID);
    assert!(snapshot.encode_base_backup() == expected_snapshot_backup);

    let mut assembler = StateAssembler::default();
    for part in state.encode_base_backup().chunks(1000) {
        assembler.add_backup_part(part).unwrap();
    }
    let mut copy = assembler.finish_state(None).unwrap();
    assert!(copy == state);
    copy.share_segments(&state);
    for state in [&state, &copy] {
        assert!(count_resident_segments(state) <= MAX_RESIDENT_COUNT);
        for multixact in FIRST_ID..MULTIXACT_COUNT {
            let updater = state.get_multixact_updater(multixact).unwrap();
            assert_eq!(updater, Some(Xid(multixact)));
        }
    }

    copy.discard_multixacts();
    assert!(copy.slrus[MULTIXACT_MEMBERS].segments.is_empty());
    assert_eq!(copy.get_counters(), state.get_counters());
}
