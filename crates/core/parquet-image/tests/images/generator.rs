//! Random descriptors, values and pages.

use lakeshared_columnar::Value;
use lakeshared_parquet_image::{
    EncodedImage, ImageError, ImagePart, ImageReader, ImageSource, ImageSummary, PageIndex,
    RowVersion, SummarizedImage, TransactionResolver, TransactionStatus, decode_indexed_image,
    encode_image,
};
use lakeshared_pgformat::numeric::{NumericSign, encode_numeric, encode_scaled};
use lakeshared_pgformat::page::{LinePointer, LinePointerState, PageHeader, set_line_pointer};
use lakeshared_pgformat::tuple::{TupleHeader, form_tuple};
use lakeshared_pgformat::{align_to_maximum, varlena};
use lakeshared_types::type_oids::*;
use lakeshared_types::{
    ColumnDescriptor, ColumnLayout, Datum, Lsn, Oid, PAGE_SIZE, Page, RelationId, TableDescriptor,
    Xid,
};
use rand::prelude::*;

use crate::fuzzing::decode_column;

pub const FIRST_BLOCK: u32 = 8192;
pub const COMMITTED: Xid = Xid(300);
pub const ABORTED: Xid = Xid(301);
pub const RUNNING: Xid = Xid(302);
pub const UNKNOWN: Xid = Xid(999);

/// The stored bytes of each attribute that a tuple has.
pub type Values = Vec<Option<Vec<u8>>>;

/// An XID's status is its remainder modulo 3, and a multixact's updater is its own number.
pub struct ModuloResolver;

impl TransactionResolver for ModuloResolver {
    fn get_status(&self, xid: Xid) -> Option<TransactionStatus> {
        use TransactionStatus::*;
        (xid != UNKNOWN).then_some([Committed, Aborted, InProgress][xid.0 as usize % 3])
    }

    fn get_multixact_updater(&self, multixact_id: u32) -> Option<Xid> {
        Some(Xid(multixact_id))
    }
}

pub fn build_column(type_oid: Oid, length: i16, type_modifier: i32) -> ColumnDescriptor {
    let is_by_value = matches!(length, 1 | 2 | 4 | 8);
    ColumnDescriptor {
        name: format!("type_{type_oid}"),
        type_oid,
        type_modifier,
        layout: ColumnLayout {
            length,
            alignment: if is_by_value { length as u8 } else { 4 },
            is_by_value,
        },
        missing_value: Datum::Null,
    }
}

pub fn build_numeric_column(precision: i32, scale: i32) -> ColumnDescriptor {
    build_column(NUMERIC, -1, (precision << 16 | scale & 0x7FF) + 4)
}

pub fn build_descriptor(columns: Vec<ColumnDescriptor>) -> TableDescriptor {
    TableDescriptor {
        relation: RelationId {
            tablespace: 1663,
            database: 5,
            relfilenumber: 16384,
        },
        schema_name: "public".to_owned(),
        table_name: "generated".to_owned(),
        columns,
    }
}

pub fn generate_column(random: &mut StdRng) -> ColumnDescriptor {
    #[rustfmt::skip]
    let types = [
        (BOOL, 1), (18, 1), (INT2, 2), (INT4, 4), (INT8, 8), (OID, 4), (FLOAT4, 4), (FLOAT8, 8),
        (DATE, 4), (TIME, 8), (TIMESTAMP, 8), (TIMESTAMPTZ, 8), (UUID, 16), (INTERVAL, 16),
        (TEXT, -1), (VARCHAR, -1), (BYTEA, -1), (JSONB, -1), (NUMERIC, -1), (2275, -2), (27, 6),
        (0, 4), (0, -1),
    ];
    let &(type_oid, length) = types.choose(random).unwrap();
    let mut column = match random.random_bool(0.2) {
        true => build_numeric_column(random.random_range(1..45), random.random_range(-1..8)),
        false => build_column(type_oid, length, -1),
    };
    if random.random_bool(0.1) {
        column.name = "_ls_visible".to_owned();
    }
    column.missing_value = match generate_value(random, &column) {
        None => Datum::Null,
        Some(value) if column.layout.is_by_value => {
            Datum::Word(lakeshared_pgformat::tuple::read_word(&value))
        }
        Some(value) => Datum::Bytes(value),
    };
    column
}

pub fn pack_varlena(payload: &[u8]) -> Vec<u8> {
    let mut datum = Vec::new();
    varlena::append_packed(&mut datum, payload);
    datum
}

/// Returns 12 bytes of `letter`, compressed with LZ4.
pub fn build_compressed_datum(letter: u8) -> Vec<u8> {
    let block = [
        0x12, letter, 1, 0, 0x50, letter, letter, letter, letter, letter,
    ];
    let header = (8 + block.len() as u32) << 2 | 2;
    [
        &header.to_le_bytes()[..],
        &(12u32 | 1 << 30).to_le_bytes(),
        &block,
    ]
    .concat()
}

fn generate_bytes(random: &mut StdRng, length: usize) -> Vec<u8> {
    (0..length).map(|_| random.random()).collect()
}

pub fn generate_value(random: &mut StdRng, column: &ColumnDescriptor) -> Option<Vec<u8>> {
    if random.random_bool(0.15) {
        return None;
    }
    Some(match column.layout.length {
        -2 => b"string\0"[random.random_range(0..7)..].to_vec(),
        -1 => generate_varlena(random, column),
        length if column.layout.is_by_value => {
            let maximum = i64::MAX >> (64 - 8 * length);
            let words = [0, 1, -1, maximum, !maximum, maximum - 5, random.random()];
            words.choose(random)?.to_le_bytes()[..length as usize].to_vec()
        }
        length => generate_bytes(random, length as usize),
    })
}

fn generate_varlena(random: &mut StdRng, column: &ColumnDescriptor) -> Vec<u8> {
    let length = *[0, 3, 20, 126, 127, 200].choose(random).unwrap();
    let payload = match (column.type_oid, random.random_range(0..8)) {
        (NUMERIC, 0) => encode_numeric(NumericSign::NotANumber, 0, 0, &[])
            .unwrap()
            .to_vec(),
        (NUMERIC, _) => {
            let value = random.random::<i128>() >> random.random_range(1..128);
            encode_scaled(value, (column.type_modifier - 4) as u16 & 7).to_vec()
        }
        (_, 0) => generate_bytes(random, length),
        _ => "é".repeat(length / 2).into_bytes(),
    };
    let mut datum = Vec::new();
    match random.random_range(0..20) {
        0 => varlena::append_long(&mut datum, &payload),
        1 => datum = [vec![1, 18], generate_bytes(random, 16)].concat(),
        2 => datum = build_compressed_datum(b'x'),
        _ => datum = pack_varlena(&payload),
    }
    datum
}

pub fn build_tuple(columns: &[ColumnDescriptor], header: TupleHeader, values: &Values) -> Vec<u8> {
    let layouts: Vec<_> = columns.iter().map(|column| column.layout).collect();
    let attributes: Vec<_> = values.iter().map(Option::as_deref).collect();
    let mut tuple = Vec::new();
    form_tuple(&header, &layouts, &attributes, &mut tuple).unwrap();
    tuple
}

pub fn build_header(xmin: Xid, xmax: Xid, infomask: u16) -> TupleHeader {
    TupleHeader {
        xmin,
        xmax,
        infomask,
        ..TupleHeader::default()
    }
}

/// Stores each tuple below the previous one, at its line pointer number. Others are dead.
pub fn build_page(tuples: &[(u16, Vec<u8>)]) -> Page {
    let mut page = [0; PAGE_SIZE];
    let mut header = PageHeader::new(0);
    let count = tuples.iter().map(|tuple| tuple.0).max().unwrap_or(0);
    header.lower += 4 * count;
    header.write(&mut page);
    for offset in 1..=count {
        set_line_pointer(
            &mut page,
            offset,
            LinePointer::new(LinePointerState::Dead, 0, 0),
        )
        .unwrap();
    }
    for (offset, tuple) in tuples {
        header.upper -= align_to_maximum(tuple.len()) as u16;
        let position = usize::from(header.upper);
        page[position..][..tuple.len()].copy_from_slice(tuple);
        let line_pointer = LinePointer::new(LinePointerState::Normal, position, tuple.len());
        set_line_pointer(&mut page, *offset, line_pointer).unwrap();
    }
    header.write(&mut page);
    page
}

/// Returns a page with one committed tuple for each of `rows`.
pub fn build_committed_page(columns: &[ColumnDescriptor], rows: &[Values]) -> Page {
    let header = build_header(COMMITTED, Xid::INVALID, 0);
    let tuples = rows.iter().map(|row| build_tuple(columns, header, row));
    build_page(&(1..).zip(tuples).collect::<Vec<_>>())
}

pub struct GeneratedTable {
    pub descriptor: TableDescriptor,
    pub pages: Vec<Page>,
    /// The visible and pending rows, in address order.
    pub rows: Vec<(RowVersion, Values)>,
}

pub fn generate_table(random: &mut StdRng, page_count: u32) -> GeneratedTable {
    let columns = (0..random.random_range(0..12)).map(|_| generate_column(random));
    let mut table = GeneratedTable {
        descriptor: build_descriptor(columns.collect()),
        pages: Vec::new(),
        rows: Vec::new(),
    };
    for block in FIRST_BLOCK..FIRST_BLOCK + page_count {
        let page = match random.random_range(0..10) {
            0 => [0; PAGE_SIZE],
            1 => build_page(&[]),
            _ => generate_page(random, block, &mut table),
        };
        table.pages.push(page);
    }
    table
}

fn generate_page(random: &mut StdRng, block: u32, table: &mut GeneratedTable) -> Page {
    let columns = &table.descriptor.columns;
    let has_old_tuples = random.random_bool(0.05);
    let (mut tuples, mut offset, mut used_bytes) = (Vec::new(), 0, 0);
    while used_bytes < 4000 {
        offset += random.random_range(1..3);
        let attribute_count = match has_old_tuples {
            true => random.random_range(0..=columns.len()),
            false => columns.len(),
        };
        let present_columns = columns[..attribute_count].iter();
        let values: Values = present_columns
            .map(|column| generate_value(random, column))
            .collect();
        let xids = [COMMITTED, COMMITTED, ABORTED, RUNNING];
        let (xmin, xmax) = (*xids.choose(random).unwrap(), *xids.choose(random).unwrap());
        let mut header = build_header(xmin, xmax, 0);
        (header.command_id, header.ctid.block, header.ctid.offset) = random.random();
        let tuple = build_tuple(columns, header, &values);
        used_bytes += tuple.len() + 16;
        tuples.push((offset, tuple));
        if xmin != ABORTED && xmax != COMMITTED {
            let select_running = |xid| if xid == RUNNING { xid } else { Xid::INVALID };
            let row = RowVersion {
                block,
                offset,
                attribute_count: attribute_count as u16,
                pending_inserter: select_running(xmin),
                pending_deleter: select_running(xmax),
            };
            table.rows.push((row, values));
        }
    }
    if random.random() {
        tuples.shuffle(random);
    }
    build_page(&tuples)
}

pub fn build_source<'a>(descriptor: &'a TableDescriptor, pages: &'a [Page]) -> ImageSource<'a> {
    ImageSource {
        descriptor,
        lsn: Lsn(0x1_0000_0028),
        first_block: FIRST_BLOCK,
        pages,
    }
}

/// Encodes the pages, and asserts that they decode to the same bytes, whole and through the index.
pub fn encode_and_open(
    descriptor: &TableDescriptor,
    pages: &[Page],
) -> (EncodedImage, Result<SummarizedImage, ImageError>) {
    let image = encode_image(&build_source(descriptor, pages), &ModuloResolver).unwrap();
    let reader = ImageReader::open(image.content.clone()).unwrap();
    assert!(reader.decode_pages().unwrap() == pages, "pages differ");
    let index_range = image.index_range.start as u64..image.index_range.end as u64;
    let indexed_pages = decode_indexed_image(&image.content, index_range).unwrap();
    assert!(indexed_pages == pages, "pages from the index differ");
    let index = PageIndex::parse(&image.content[image.index_range.clone()]).unwrap();
    let get_part = |part: &ImagePart| {
        let content = image
            .content
            .slice(part.offset as usize..)
            .split_to(part.byte_count as usize);
        assert_eq!(crc32c::crc32c(&content), part.checksum);
        Ok::<_, ImageError>(content)
    };
    for page_count in [1, 37] {
        for (expected, first_index) in pages.chunks(page_count).zip((0..).step_by(page_count)) {
            let mut actual = vec![[1; PAGE_SIZE]; expected.len()];
            let read_parts = |parts: &[ImagePart]| parts.iter().map(get_part).collect();
            index
                .read_pages(first_index, &mut actual, read_parts)
                .unwrap();
            assert!(actual == expected, "pages from {first_index} differ");
        }
    }
    assert_eq!(reader.get_metadata().descriptor, *descriptor);
    let content = image.content.clone();
    let summary = ImageSummary::parse(image.summary.clone());
    // An image without a summary gets the same one from its content.
    let converted_parts = (reader.summarize_image()).and_then(|image| image.summary.list_parts());
    let parts = summary
        .as_ref()
        .map(|summary| summary.list_parts().unwrap());
    assert_eq!(converted_parts.ok(), parts.ok());
    (
        image,
        summary.map(|summary| SummarizedImage { summary, content }),
    )
}

pub fn read_values(image: &SummarizedImage, index: usize, column: &ColumnDescriptor) -> Values {
    let convert_value = |value: Value<'_>| match value {
        Value::Null => None,
        Value::Word(word) => {
            let bytes = word.to_le_bytes()[..column.layout.length as usize].to_vec();
            assert_eq!(lakeshared_pgformat::tuple::read_word(&bytes), word);
            Some(bytes)
        }
        Value::Scaled { mantissa, scale } => {
            Some(pack_varlena(&encode_scaled(mantissa.into(), scale)))
        }
        Value::Bytes(bytes) => Some(normalize_header(bytes, column)),
    };
    let columns = decode_column(image, index, column).unwrap();
    let stored_column = image.summary.open_column(index, column).unwrap();
    let contents = stored_column.list_parts();
    let contents = Vec::from_iter(contents.map(|part| image.read_part(&part).unwrap()));
    for (row_group, all_values) in columns.iter().enumerate() {
        for step in [1, 7, 2500] {
            let rows = (step / 3..all_values.get_row_count() as u32).step_by(step as usize);
            let rows = Vec::from_iter(rows);
            let selected =
                (stored_column.decode_selected_rows(row_group, &contents, &rows)).unwrap();
            let actual = (0..selected.get_row_count()).map(|row| selected.get_value(row));
            let expected = rows.iter().map(|&row| all_values.get_value(row as usize));
            assert!(
                actual.map(convert_value).eq(expected.map(convert_value)),
                "{column:?}"
            );
        }
    }
    let values = (columns.iter())
        .flat_map(|column| (0..column.get_row_count()).map(|row| column.get_value(row)));
    values.map(convert_value).collect()
}

/// A column keeps the value and display scale of a numeric, but not the form of its header.
pub fn normalize_header(datum: &[u8], column: &ColumnDescriptor) -> Vec<u8> {
    match varlena::Varlena::parse(datum) {
        Ok(varlena::Varlena::Long(payload)) if column.type_oid == NUMERIC => pack_varlena(payload),
        _ => datum.to_vec(),
    }
}
