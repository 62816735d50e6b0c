//! Base backups that are larger than one message.

use lakeshared_pgstate::SystemState;
use lakeshared_storage_client::{BackupCursor, ReadPosition, Request, Response};
use rand::RngCore;

use super::*;
use crate::server::handle_request;

#[test]
fn large_base_backup_has_bounded_parts_of_one_state_while_the_log_advances() {
    let simulation = Simulation::create(Scenario::default());
    let (mut node, mut workload) = (
        simulation.start_node(0).unwrap(),
        simulation.workload.lock(),
    );
    let mut contents = vec![0; 9 << 20];
    for path in ["first", "second"] {
        simulation.random.lock().fill_bytes(&mut contents);
        workload.store_file(path, &contents);
    }
    node.ingest_wal(&workload, workload.get_end_lsn());
    let expected_state = node.shard.read_state(SystemState::clone);

    let mut position = ReadPosition::at_or_after(Lsn::INVALID);
    let (mut backup, mut pending_cursor) = (Vec::new(), Some(BackupCursor::default()));
    while let Some(cursor) = pending_cursor {
        let response = handle_request(&node.shard, &Request::BaseBackup { position, cursor });
        let Response::BaseBackup {
            lsn,
            data,
            next_cursor,
            ..
        } = response.unwrap()
        else {
            panic!("the response is not a base backup");
        };
        assert!(data.len() <= 4 << 20);
        backup.extend_from_slice(&data);
        (position, pending_cursor) = (ReadPosition::exactly_at(lsn), next_cursor);
        workload.store_file("second", b"changed");
        (0..50).for_each(|_| workload.append_random_operation());
        node.ingest_wal(&workload, workload.get_end_lsn());
    }
    assert!(SystemState::decode_base_backup(&backup).unwrap() == expected_state);
    assert!(SystemState::decode_base_backup(&backup[..4 << 20]).is_err());

    let cursor = BackupCursor::default();
    let result = handle_request(&node.shard, &Request::BaseBackup { position, cursor });
    assert!(matches!(result, Err(StorageError::InvalidRequest(_))));
}
