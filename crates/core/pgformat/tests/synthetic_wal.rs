//! Seeded tests on encoded records: framing, and the records that only Lakeshared's writer logs.

use lakeshared_pgformat::page::{PageHeader, get_item, get_page_lsn};
use lakeshared_pgformat::tuple::{TupleHeader, infomask};
use lakeshared_pgformat::wal::record_types::{btree, heap, xlog};
use lakeshared_pgformat::wal::{
    CommandIds, NewBlock, NewRecord, Record, ResourceManager, WAL_PAGE_SIZE, WAL_SEGMENT_SIZE,
    WalDecoder, find_last_record_end,
};
use lakeshared_pgformat::{Event, RowChange, custom, redo};
use lakeshared_types::{Fork, Lsn, PAGE_SIZE, Page, PageId, RelationId, TableDescriptor, Xid};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const RELATION: RelationId = RelationId {
    tablespace: 1663,
    database: 5,
    relfilenumber: 16384,
};
const START: Lsn = Lsn(WAL_SEGMENT_SIZE);

fn get_page_id() -> PageId {
    RELATION.with_fork(Fork::Main).with_block(3)
}

fn create_block<'a>(image: Option<&'a Page>, data: &'a [u8]) -> NewBlock<'a> {
    NewBlock {
        block_id: 0,
        page: get_page_id(),
        will_initialize: false,
        image,
        data,
    }
}

fn inspect_record<T>(record: &NewRecord, inspect: impl FnOnce(Record) -> T) -> T {
    let bytes = record.encode(START, 1).bytes;
    let mut decoder = WalDecoder::new(START);
    inspect(decoder.decode_next(&mut bytes.as_slice()).unwrap().unwrap())
}

/// Applies the record's only change, and returns whether it replaces the page's rows.
fn apply_record(record: &NewRecord, page: &mut Page) -> bool {
    inspect_record(record, |record| {
        let change = record.list_block_changes().next().unwrap().unwrap();
        redo(page, &change).unwrap();
        change
            .list_row_changes()
            .unwrap()
            .contains(&RowChange::PageReplaced)
    })
}

#[test]
fn records_round_trip_at_any_position_and_in_any_chunks() {
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        // Each stream starts shortly before the end of a segment.
        let start = Lsn(WAL_SEGMENT_SIZE * 256 - 8 * random.random_range(0..64));
        let (mut wal, mut expected) = (Vec::new(), Vec::new());
        for index in 0..40 {
            let mut main_data = vec![0; [40, 400, 20_000][random.random_range(0..3)]];
            main_data.truncate(random.random_range(0..main_data.len()));
            random.fill(main_data.as_mut_slice());
            let mut info = xlog::NOOP;
            if seed % 50 < 2 && index == 0 {
                (info, main_data) = (xlog::SWITCH, Vec::new());
            } else if seed == 2 && index == 1 {
                main_data.resize(WAL_SEGMENT_SIZE as usize * 2, 7);
            }
            let record = NewRecord::new(ResourceManager::Xlog, info, &main_data);
            let encoded = record.encode(start + wal.len() as u64, 1);
            wal.extend(encoded.bytes);
            expected.push((encoded.start_lsn, encoded.end_lsn, main_data));
        }
        let (mut decoder, mut decoded) = (WalDecoder::new(start), Vec::new());
        let mut position = 0;
        while position < wal.len() {
            let chunk_length = random.random_range(0..[30, 30_000][seed as usize % 2]);
            let end = wal
                .len()
                .min(position + chunk_length.max(wal.len() / 50_000));
            let mut chunk = &wal[position..end];
            let boundary = decoder.get_boundary();
            while let Some(record) = decoder.decode_next(&mut chunk).unwrap() {
                decoded.push((record.start_lsn, record.end_lsn, record.main_data.to_vec()));
            }
            let undecoded = &wal[boundary.bytes_since(start) as usize..end];
            assert_eq!(
                find_last_record_end(boundary, undecoded),
                Ok(decoder.get_boundary())
            );
            position = end;
        }
        assert!(decoded == expected, "seed {seed}");
    }
}

#[test]
fn corruption_of_a_record_or_of_a_page_address_is_detected() {
    let start = START + (WAL_PAGE_SIZE - 16);
    let record = NewRecord::new(ResourceManager::Xlog, xlog::NOOP, &[9; 30]);
    let bytes = record.encode(start, 1).bytes;
    // The page header at 16..40 has flags, a timeline and padding that are not verified.
    for index in (0..18).chain(24..36).chain(40..bytes.len()) {
        let mut corrupt_bytes = bytes.clone();
        corrupt_bytes[index] ^= 0x08;
        corrupt_bytes.resize(1 << 20, 0);
        let mut decoder = WalDecoder::new(start);
        let result = decoder.decode_next(&mut corrupt_bytes.as_slice());
        assert!(!matches!(result, Ok(Some(_))), "byte {index}");
    }
}

#[test]
fn unknown_records_and_missing_images_are_errors() {
    let bytes = NewRecord::new(ResourceManager::Btree, 0xF0, &[])
        .encode(START, 1)
        .bytes;
    let mut decoder = WalDecoder::new(START);
    let error = decoder.decode_next(&mut bytes.as_slice()).unwrap_err();
    assert!(error.to_string().contains("unknown record type"), "{error}");

    // A GIN split has no native redo.
    for resource_manager in [ResourceManager::Gin, ResourceManager::Extension] {
        let mut record = NewRecord::new(resource_manager, 0x30, &[]);
        record.blocks.push(create_block(None, &[1]));
        let error = inspect_record(&record, |record| record.list_block_changes().next()?.err());
        assert!(error.unwrap().to_string().contains("has no image"));
    }
}

#[test]
fn custom_records_decode_to_events() {
    let descriptor = TableDescriptor {
        relation: RELATION,
        schema_name: "public".into(),
        table_name: "loans".into(),
        columns: Vec::new(),
    };
    let (fork, block_count) = (RELATION.with_fork(Fork::VisibilityMap), 7);
    for (info, main_data, event) in [
        (
            custom::INFO_DESCRIPTOR,
            custom::encode_descriptor(&descriptor),
            Event::Descriptor(descriptor),
        ),
        (
            custom::INFO_EXTEND,
            custom::encode_extend(fork, block_count),
            Event::Extend { fork, block_count },
        ),
    ] {
        for length in 0..=main_data.len() {
            let record = NewRecord::new(ResourceManager::Lakeshared, info, &main_data[..length]);
            let decoded = inspect_record(&record, |record| record.decode_event());
            assert_eq!(
                decoded.ok().flatten(),
                (length == main_data.len()).then(|| event.clone())
            );
        }
    }
}

#[test]
fn verbatim_image_keeps_its_lsn_and_an_empty_page_has_no_rows() {
    let mut image = [0; PAGE_SIZE];
    let mut page = [0xFF; PAGE_SIZE];
    for line_pointer_count in [0, 1] {
        let mut header = PageHeader::new(0);
        (header.lsn, header.lower) = (Lsn(1), header.lower + 4 * line_pointer_count);
        header.write(&mut image);
        let mut record =
            NewRecord::new(ResourceManager::Lakeshared, custom::INFO_VERBATIM_PAGE, &[]);
        record.blocks.push(create_block(Some(&image), &[]));
        assert_eq!(apply_record(&record, &mut page), line_pointer_count > 0);
        assert_eq!(page, image);
        (record.resource_manager, record.info) = (ResourceManager::Xlog, xlog::FPI);
        apply_record(&record, &mut page);
        assert!(get_page_lsn(&page) > START);
    }
}

#[test]
fn redo_restores_command_ids_and_a_lock_keeps_them() {
    let mut page = [0; PAGE_SIZE];
    let mut apply_heap_record = |info, main_data: &[u8], block_data: &[u8], command_ids| {
        let mut record = NewRecord::new(ResourceManager::Heap, info, main_data);
        (record.xid, record.command_ids) = (Xid(700), command_ids);
        record.blocks.push(create_block(None, block_data));
        record.blocks[0].will_initialize = info & heap::INIT_PAGE != 0;
        assert!(!apply_record(&record, &mut page));
        [1, 2].map(|offset| {
            let header = TupleHeader::read(get_item(&page, offset).ok()?).unwrap();
            Some((
                header.command_id,
                header.infomask & infomask::COMBO_COMMAND_ID != 0,
            ))
        })
    };
    let create_ids = |new_tuple, old_tuple, is_old_tuple_combo| CommandIds {
        new_tuple,
        old_tuple,
        is_old_tuple_combo,
    };
    // A tuple without attributes, and xmax 700 for offset number 1.
    let tuple = [0, 0, 0, 0x08, 24, 0];
    let xmax_change = [0xBC, 2, 0, 0, 1, 0, 0, 0];
    let update = [&xmax_change[..], &[0, 0, 0, 0, 2, 0]].concat();

    let insert_info = heap::INSERT | heap::INIT_PAGE;
    let ids = apply_heap_record(insert_info, &[1, 0, 0], &tuple, create_ids(4, 0, false));
    assert_eq!(ids, [Some((4, false)), None]);
    let ids = apply_heap_record(heap::HOT_UPDATE, &update, &tuple, create_ids(6, 1, true));
    assert_eq!(ids, [Some((1, true)), Some((6, false))]);
    let ids = apply_heap_record(heap::LOCK, &xmax_change, &[], CommandIds::default());
    assert_eq!(ids[0], Some((1, true)));
    let ids = apply_heap_record(heap::DELETE, &xmax_change, &[], CommandIds::default());
    assert_eq!(ids[0], Some((0, false)));
}

#[test]
fn vacuum_of_an_unlogged_split_page_keeps_the_block_free() {
    const SPECIAL_BYTES: u16 = 16;
    const FLAGS_OFFSET: usize = PAGE_SIZE - 4;
    const DELETED_LEAF_FLAGS: u8 = 0b101;
    let mut deleted_page = [0; PAGE_SIZE];
    PageHeader::new(SPECIAL_BYTES).write(&mut deleted_page);
    deleted_page[FLAGS_OFFSET] = DELETED_LEAF_FLAGS;
    // It deletes the item at offset 2.
    let mut record = NewRecord::new(ResourceManager::Btree, btree::VACUUM, &[1, 0, 0, 0]);
    record.blocks.push(create_block(None, &[2, 0]));
    for original_page in [[0; PAGE_SIZE], deleted_page] {
        let mut page = original_page;
        apply_record(&record, &mut page);
        assert_eq!(page[size_of::<Lsn>()..], original_page[size_of::<Lsn>()..]);
    }
}
