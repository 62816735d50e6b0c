//! Measures images of the ledger's heap files. All transactions count as committed.
//!
//! Usage: `measure_image (loans|payments) HEAP_FILE [OUTPUT_FILE]`

use std::error::Error;
use std::time::Instant;

use lakeshared_parquet_image::{
    ImageError, ImagePart, ImageReader, ImageSource, PageIndex, TransactionResolver,
    TransactionStatus, encode_image,
};
use lakeshared_types::type_oids::{DATE, INT2, INT4, INT8, NUMERIC, TEXT, TIMESTAMPTZ};
use lakeshared_types::{
    ColumnDescriptor, ColumnLayout, Datum, Lsn, Oid, PAGE_SIZE, RelationId, TableDescriptor, Xid,
};

const REPETITION_COUNT: usize = 5;

/// The allocator that nodes use.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

struct AllCommitted;

impl TransactionResolver for AllCommitted {
    fn get_status(&self, _: Xid) -> Option<TransactionStatus> {
        Some(TransactionStatus::Committed)
    }

    fn get_multixact_updater(&self, _: u32) -> Option<Xid> {
        None
    }
}

fn build_column(&(name, type_oid, length, (precision, scale)): &ColumnSpec) -> ColumnDescriptor {
    ColumnDescriptor {
        name: name.to_owned(),
        type_oid,
        type_modifier: (precision << 16 | scale) + 4,
        layout: ColumnLayout {
            length,
            alignment: if length > 0 { length as u8 } else { 4 },
            is_by_value: length > 0,
        },
        missing_value: Datum::Null,
    }
}

/// The name, type, length, and numeric precision and scale.
type ColumnSpec = (&'static str, Oid, i16, (i32, i32));

const LOANS: &[ColumnSpec] = &[
    ("loan_id", INT8, 8, (0, 0)),
    ("dealer_id", INT4, 4, (0, 0)),
    ("borrower_name", TEXT, -1, (0, 0)),
    ("state", TEXT, -1, (0, 0)),
    ("status", TEXT, -1, (0, 0)),
    ("credit_score", INT2, 2, (0, 0)),
    ("apr", NUMERIC, -1, (6, 3)),
    ("principal", NUMERIC, -1, (14, 2)),
    ("balance", NUMERIC, -1, (14, 2)),
    ("days_past_due", INT4, 4, (0, 0)),
    ("originated_on", DATE, 4, (0, 0)),
    ("last_payment_at", TIMESTAMPTZ, 8, (0, 0)),
];

const PAYMENTS: &[ColumnSpec] = &[
    ("payment_id", INT8, 8, (0, 0)),
    ("loan_id", INT8, 8, (0, 0)),
    ("amount", NUMERIC, -1, (12, 2)),
    ("channel", TEXT, -1, (0, 0)),
    ("paid_at", TIMESTAMPTZ, 8, (0, 0)),
];

/// Prints the best and the worst rate in heap megabytes a second, and returns the last result.
fn measure_rate<T>(label: &str, byte_count: usize, operation: impl Fn() -> T) -> T {
    let mut runs: Vec<_> = (0..REPETITION_COUNT)
        .map(|_| {
            let start_time = Instant::now();
            let result = operation();
            (start_time.elapsed(), result)
        })
        .collect();
    runs.sort_by_key(|run| run.0);
    let get_rate = |index: usize| byte_count as f64 / 1e6 / runs[index].0.as_secs_f64();
    let (best_rate, worst_rate) = (get_rate(0), get_rate(REPETITION_COUNT - 1));
    print!("{label} {worst_rate:.0}-{best_rate:.0} MB/s, ");
    runs.swap_remove(0).1
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let (table_name, columns) = match arguments.first().map(String::as_str) {
        Some("loans") if arguments.len() > 1 => ("loans", LOANS),
        Some("payments") if arguments.len() > 1 => ("payments", PAYMENTS),
        _ => return Err("usage: measure_image (loans|payments) HEAP_FILE [OUTPUT_FILE]".into()),
    };
    let descriptor = TableDescriptor {
        relation: RelationId {
            tablespace: 1663,
            database: 5,
            relfilenumber: 16384,
        },
        schema_name: "public".to_owned(),
        table_name: table_name.to_owned(),
        columns: columns.iter().map(build_column).collect(),
    };
    let heap = std::fs::read(&arguments[1])?;
    let source = ImageSource {
        descriptor: &descriptor,
        lsn: Lsn(1),
        first_block: 0,
        pages: heap.as_chunks::<PAGE_SIZE>().0,
    };
    let image = measure_rate("encode", heap.len(), || {
        encode_image(&source, &AllCommitted)
    })?;
    let reader = ImageReader::open(image.content.clone())?;
    measure_rate("pages", heap.len(), || reader.decode_pages().map(drop))?;
    measure_rate("rows", heap.len(), || {
        (0..reader.get_row_group_count()).try_for_each(|index| {
            let row_group = reader.read_row_group(index)?;
            let mut columns = descriptor.columns.iter().enumerate();
            columns.try_for_each(|(index, column)| row_group.read_column(index, column).map(drop))
        })
    })?;
    let index = PageIndex::parse(&image.content[image.index_range.clone()])?;
    let (mut part_count, mut part_bytes, page_count) = (0, 0, source.pages.len());
    let start_time = Instant::now();
    for step in 0..page_count {
        index.read_pages(step * 1009 % page_count, &mut [[0; PAGE_SIZE]], |parts| {
            let get_part = |part: &ImagePart| {
                let (offset, byte_count) = (part.offset as usize, part.byte_count as usize);
                (part_count, part_bytes) = (part_count + 1, part_bytes + byte_count);
                image.content.slice(offset..offset + byte_count)
            };
            Ok::<_, ImageError>(parts.iter().map(get_part).collect())
        })?;
    }
    print!(
        "one page {:.0?} from {} parts of {} bytes, index {} bytes, ",
        start_time.elapsed() / page_count as u32,
        part_count / page_count,
        part_bytes / page_count,
        image.index_range.len()
    );
    let size_ratio = image.content.len() as f64 / heap.len() as f64;
    println!("{size_ratio:.3} bytes per heap byte");
    if let Some(path) = arguments.get(2) {
        std::fs::write(path, &image.content)?;
    }
    Ok(())
}
