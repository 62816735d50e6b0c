//! Measures the encoding and decoding of an image's pages. All transactions count as committed.
//!
//! Usage: `measure_image PARQUET_FILE [OUTPUT_FILE]`

use std::error::Error;
use std::time::Instant;

use lakeshared_parquet_image::{
    ImageError, ImagePart, ImageReader, ImageSource, PageIndex, SummarizedImage,
    TransactionResolver, TransactionStatus, encode_image,
};
use lakeshared_types::{PAGE_SIZE, Xid};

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

/// Prints the least time and the stored size of each value.
fn measure_columns(image: &SummarizedImage, source: &ImageSource<'_>) -> Result<(), ImageError> {
    let (summary, row_count) = (&image.summary, image.summary.count_rows() as f64);
    for (index, descriptor) in source.descriptor.columns.iter().enumerate() {
        let column = summary.open_column(index, descriptor)?;
        let contents = column.list_parts().map(|part| image.read_part(&part));
        let contents: Vec<_> = contents.collect::<Result<_, _>>()?;
        let mut nanoseconds = u128::MAX;
        for _ in 0..20 * REPETITION_COUNT {
            let start_time = Instant::now();
            for row_group in 0..summary.get_row_groups().len() {
                column.decode_row_group(row_group, &contents)?;
            }
            nanoseconds = nanoseconds.min(start_time.elapsed().as_nanos());
        }
        let byte_count: usize = contents.iter().map(|content| content.len()).sum();
        let (time, size) = (
            nanoseconds as f64 / row_count,
            byte_count as f64 / row_count,
        );
        println!(
            "{}: {time:.2} ns and {size:.3} bytes a value",
            descriptor.name
        );
    }
    Ok(())
}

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
    let path = (arguments.first()).ok_or("usage: measure_image PARQUET_FILE [OUTPUT_FILE]")?;
    let original = ImageReader::open(std::fs::read(path)?.into())?;
    let (metadata, pages) = (original.get_metadata(), original.decode_pages()?);
    let heap = pages.as_flattened();
    let source = ImageSource {
        descriptor: &metadata.descriptor,
        lsn: metadata.lsn,
        first_block: metadata.first_block,
        pages: &pages,
    };
    let image = measure_rate("encode", heap.len(), || {
        encode_image(&source, &AllCommitted)
    })?;
    let reader = ImageReader::open(image.content.clone())?;
    measure_rate("pages", heap.len(), || reader.decode_pages().map(drop))?;
    let summarized_image = measure_rate("summary", heap.len(), || original.summarize_image())?;
    measure_rate("addresses", heap.len(), || {
        summarized_image.read_rows().map(drop)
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
    let summary_bytes = image.summary.len();
    println!("summary {summary_bytes} bytes, {size_ratio:.3} bytes per heap byte");
    measure_columns(&summarized_image, &source)?;
    if let Some(path) = arguments.get(2) {
        std::fs::write(path, &image.content)?;
    }
    Ok(())
}
