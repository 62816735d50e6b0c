//! Table descriptors of transactions that can still abort.

use lakeshared_types::TableDescriptor;

use super::*;

#[test]
fn descriptor_takes_effect_only_at_its_commit() {
    let mut state = create_state(100);
    let relation = RelationId {
        tablespace: 1663,
        database: 5,
        relfilenumber: 20_000,
    };
    state.append(
        ResourceManager::Storage,
        storage::CREATE,
        0,
        &[1663, 5, 20_000, 0],
    );
    for (info, xid, name) in [
        (custom::INFO_DESCRIPTOR, 100, "original"),
        (custom::INFO_PENDING_DESCRIPTOR, 101, "crashed"),
        (custom::INFO_PENDING_DESCRIPTOR, 102, "prepared"),
    ] {
        let data = custom::encode_descriptor(&TableDescriptor {
            relation,
            schema_name: "public".to_owned(),
            table_name: name.to_owned(),
            columns: Vec::new(),
        });
        let mut record = NewRecord::new(ResourceManager::Lakeshared, info, &data);
        record.xid = Xid(xid);
        state.try_append(record).unwrap();
    }
    let mut prepare = [0; 18];
    prepare[2] = 102;
    state.append(
        ResourceManager::Transaction,
        transaction::PREPARE,
        102,
        &prepare,
    );
    state.append_shutdown_checkpoint();
    let mut state = SystemState::decode_base_backup(&state.encode_base_backup()).unwrap();
    assert_eq!(
        state.get_descriptor(relation).unwrap().table_name,
        "original"
    );
    state.commit(102);
    assert_eq!(
        state.get_descriptor(relation).unwrap().table_name,
        "prepared"
    );
    assert!(state.pending_descriptors.is_empty());
}
