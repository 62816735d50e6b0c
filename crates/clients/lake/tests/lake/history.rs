//! The history of a user-table stripe.

use std::collections::BTreeMap;
use std::sync::Arc;

use lakeshared_lake::{
    ImageEntry, ImageKind, LakeError, LogFileWriter, Manifest, Outcome, ShardReader, StripeHistory,
    TableEntry, Truncation,
};
use lakeshared_pgformat::wal::record_types::heap;
use lakeshared_pgformat::wal::{NewBlock, NewRecord, ResourceManager, WalDecoder};
use lakeshared_types::{Lsn, TableDescriptor, Xid};

use crate::fixture::*;

/// Returns the serialized change of a heap record about line pointer 1.
fn encode_heap_change(info: u8, xid: u32) -> Vec<u8> {
    let mut record = NewRecord::new(ResourceManager::Heap, info, &[1, 0, 0, 0, 1, 0, 0, 0]);
    record.xid = Xid(xid);
    record.blocks.push(NewBlock {
        block_id: 0,
        page: build_stripe(0).fork.with_block(0),
        will_initialize: false,
        image: None,
        data: &[],
    });
    let (boundary, mut payload) = (Lsn(0x100), Vec::new());
    let wal = record.encode(boundary, 0).bytes;
    let mut decoder = WalDecoder::new(boundary);
    let record = decoder.decode_next(&mut wal.as_slice()).unwrap().unwrap();
    record
        .list_block_changes()
        .next()
        .unwrap()
        .unwrap()
        .encode(&mut payload);
    payload
}

/// The table is created at LSN 110. With `replaces_page`, LSN 125 replaces a whole page.
fn build_manifest(fixture: &Fixture, replaces_page: bool) -> Manifest {
    let stripe = build_stripe(0);
    let mut first = LogFileWriter::new(Lsn(100), Lsn(200));
    first.add_change(stripe, 0, Lsn(105), &encode_heap_change(heap::DELETE, 5));
    first.add_change(stripe, 0, Lsn(140), &encode_heap_change(heap::DELETE, 7));
    first.add_change(stripe, 0, Lsn(145), &encode_heap_change(heap::LOCK, 8));
    first.add_change(stripe, 1, Lsn(120), &encode_heap_change(heap::DELETE, 6));
    if replaces_page {
        first.add_change(stripe, 2, Lsn(125), &encode_heap_change(heap::INPLACE, 6));
    }
    first.add_outcome(Lsn(150), Outcome::Commit(Xid(6)));
    first.add_outcome(Lsn(160), Outcome::Commit(Xid(8)));
    let mut second = LogFileWriter::new(Lsn(200), Lsn(300));
    second.add_outcome(Lsn(210), Outcome::Abort(Xid(7)));
    second.add_truncation(
        stripe,
        Truncation {
            lsn: Lsn(205),
            block_count: 1,
        },
    );

    let mut manifest = Manifest::new(SHARD, Lsn(100));
    manifest.covered_lsn = Lsn(300);
    for writer in [first, second] {
        let entry = fixture.uploader.upload_log_file(&writer.finish_file());
        manifest.log_files.push(entry.unwrap());
    }
    let table = TableEntry {
        descriptor: TableDescriptor {
            relation: RELATION,
            schema_name: "public".to_owned(),
            table_name: "loans".to_owned(),
            columns: Vec::new(),
        },
        creation_lsn: Lsn(110),
        block_count: 1,
        required_image_lsns: BTreeMap::new(),
    };
    manifest.tables.insert(RELATION, table);
    add_image(&mut manifest, 100, 5);
    manifest
}

fn add_image(manifest: &mut Manifest, lsn: u64, pending_xid: u32) {
    let image = ImageEntry {
        summary: Default::default(),
        page_index: None,
        lsn: Lsn(lsn),
        block_count: 1,
        file: manifest.log_files[0].file.clone(),
        kind: ImageKind::Parquet {
            pending_xids: vec![Xid(pending_xid)],
        },
    };
    manifest.add_image(build_stripe(0), image);
}

/// Returns the LSN of the image and those of the events.
fn read_lsns(
    fixture: &Fixture,
    manifest: &Manifest,
    oldest_lsn: u64,
) -> Result<(Option<u64>, Vec<u64>), LakeError> {
    let reader = ShardReader::open(&fixture.cache, Arc::new(manifest.clone()))?;
    let StripeHistory { image, events, .. } =
        reader.read_stripe(build_stripe(0), Lsn(oldest_lsn))?;
    let event_lsns = events.iter().map(|(lsn, _)| lsn.0).collect();
    Ok((image.map(|image| image.lsn.0), event_lsns))
}

#[test]
fn history_has_row_changes_and_their_outcomes_in_lsn_order() {
    let fixture = Fixture::new();
    let mut manifest = build_manifest(&fixture, false);
    add_image(&mut manifest, 130, 6);
    let from_creation = (None, vec![120, 140, 150, 205, 210]);
    assert_eq!(read_lsns(&fixture, &manifest, 129).unwrap(), from_creation);
    let from_image = (Some(130), vec![140, 150, 205, 210]);
    assert_eq!(read_lsns(&fixture, &manifest, 130).unwrap(), from_image);
    let result = read_lsns(&fixture, &manifest, 99);
    assert!(matches!(result, Err(LakeError::OutsideRetention { .. })));
}

#[test]
fn replaced_page_needs_a_later_image() {
    let fixture = Fixture::new();
    let mut with_requirement = build_manifest(&fixture, false);
    let table = with_requirement.tables.get_mut(&RELATION).unwrap();
    table.required_image_lsns.insert(0, Lsn(125));
    for mut manifest in [build_manifest(&fixture, true), with_requirement] {
        add_image(&mut manifest, 124, 6);
        let result = read_lsns(&fixture, &manifest, 300);
        assert!(matches!(result, Err(LakeError::AwaitingImage(_))));
        add_image(&mut manifest, 125, 6);
        assert_eq!(read_lsns(&fixture, &manifest, 115).unwrap().0, Some(125));
    }
}

#[test]
fn only_images_replaced_below_the_history_floor_are_removed() {
    let mut manifest = build_manifest(&Fixture::new(), false);
    add_image(&mut manifest, 140, 6);
    add_image(&mut manifest, 120, 6);
    manifest.gc.history_floor = Lsn(139);
    manifest.remove_superseded_images();
    let images = manifest.images[&build_stripe(0)].iter();
    assert!(images.map(|image| image.lsn).eq([Lsn(120), Lsn(140)]));
}
