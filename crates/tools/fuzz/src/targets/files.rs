//! The files of log nodes, the objects of the bucket, and the configuration.

use std::path::Path;
use std::sync::LazyLock;

use anyhow::{Context, Result, bail, ensure};
use lakeshared_bucket::Bucket;
use lakeshared_config::{ClusterConfig, Placement};
use lakeshared_iceberg::TableRecord;
use lakeshared_lake::fuzzing::{Hold, Pin, assemble_file, read_whole_file};
use lakeshared_lake::{
    FileCache, FileUploader, ImageKind, LogFile, ManifestRoot, SnapshotCatalog, decode_page_image,
    locate_page_frames,
};
use lakeshared_log::fuzzing::{read_history, read_segment};
use lakeshared_log_client::LogRecord;
use lakeshared_membership::ClusterRecord;
use lakeshared_parquet_image::{
    EncodedImage, ImagePart, ImageReader, ImageSource, PageIndex, TransactionResolver,
    TransactionStatus, encode_image,
};
use lakeshared_storage::fuzzing::check_storage_state;
use lakeshared_types::{ColumnDescriptor, Datum, Generation, Lsn, PAGE_SIZE, ShardId, Xid};

use super::Seeds;
use crate::fixture::{
    decode_manifest, decode_record, get_file, list_files, list_manifests, reencode_record,
};
use crate::input::{append_checksum, join_input, split_input, strip_checksum};
use crate::parquet_files::{
    decode_unverified_parts, finish_file, read_all_columns, split_footer_length,
};

const MAX_SEED_BYTES: usize = 16 << 10;

fn use_temporary_directory<T>(operation: impl FnOnce(&Path) -> std::io::Result<T>) -> Result<T> {
    Ok(operation(tempfile::tempdir()?.path())?)
}

pub fn parse_segment(input: &[u8]) -> Result<()> {
    use_temporary_directory(|directory| read_segment(directory, input)).map(drop)
}

pub fn build_segment_seeds() -> Seeds {
    let segments = list_files("nodes/log1/", ".segment");
    let starts = segments.map(|segment| segment[..segment.len().min(MAX_SEED_BYTES)].to_vec());
    Ok(starts
        .filter(|start| parse_segment(start).is_ok())
        .collect())
}

pub fn parse_history(input: &[u8]) -> Result<()> {
    let (log_id, content) = split_input(input)?;
    let content = append_checksum(content);
    let history = use_temporary_directory(|directory| read_history(directory, log_id, &content))?;
    history.find_term_at(history.find_divergence(&history));
    Ok(())
}

pub fn build_history_seeds() -> Seeds {
    let record: LogRecord = decode_record(get_file("log/registry")?)?;
    let histories = list_files("nodes/log1/", "/history").map(strip_checksum);
    Ok(histories
        .map(|content| join_input(&record.log_id, content))
        .collect())
}

/// The input is the LSN range, the offset of the index, and the file.
pub fn parse_log_file(input: &[u8]) -> Result<()> {
    // Without capacity, the cache never uses its directory.
    static STORE: LazyLock<(Bucket, FileCache)> = LazyLock::new(|| {
        let bucket = Bucket::create_in_memory().expect("a runtime can start");
        let directory = tempfile::tempdir().expect("the temporary directory is writable");
        let cache = FileCache::open(bucket.clone(), directory.path(), 0);
        (bucket, cache.expect("an empty directory is a valid cache"))
    });
    let (bucket, cache) = &*STORE;
    let ((start_lsn, end_lsn, index_offset), content): ((Lsn, Lsn, usize), _) = split_input(input)?;
    let parts = content.split_at_checked(index_offset);
    let (chunks, index) = parts.context("index_offset is after the file")?;
    let uploader = FileUploader::new(bucket.clone(), ShardId(0), Generation(0));
    let entry = uploader.upload_log_file(&assemble_file(start_lsn, end_lsn, chunks, index))?;
    let result = LogFile::open(cache, &entry).and_then(|file| read_whole_file(&file));
    bucket.delete_object(&entry.file.name)?;
    Ok(result?)
}

pub fn build_log_file_seeds() -> Seeds {
    let manifests = list_manifests()?.into_iter();
    let entries = manifests.flat_map(|manifest| manifest.log_files);
    let seeds = entries.map(|entry| {
        let header = (entry.start_lsn, entry.end_lsn, entry.index.offset);
        Ok(join_input(&header, get_file(&entry.file.name)?))
    });
    seeds.collect()
}

pub fn parse_page_image(input: &[u8]) -> Result<()> {
    let _ = locate_page_frames("input", input, 0, 0..3);
    Ok(decode_page_image("input", input).map(drop)?)
}

pub fn build_page_image_seeds() -> Seeds {
    let mut seeds = Vec::new();
    for manifest in list_manifests()? {
        for image in manifest.images.values().flatten().step_by(50) {
            if let ImageKind::Pages { extent } = image.kind {
                let content = &get_file(&image.file.name)?[extent.offset as usize..];
                seeds.push(content[..extent.byte_count as usize].to_vec());
            }
        }
    }
    Ok(seeds)
}

/// The input is the Parquet footer's length, and the file up to the end of the footer.
pub fn parse_parquet_image(input: &[u8]) -> Result<()> {
    let (footer_length, content): (u32, _) = split_input(input)?;
    let file = finish_file(content, footer_length).context("footer_length exceeds the file")?;
    let reader = ImageReader::open(file.into())?;
    let has_valid_columns = read_all_columns(&reader);
    reader.decode_pages()?;
    ensure!(has_valid_columns, "a column is invalid");
    Ok(())
}

pub fn build_parquet_image_seeds() -> Seeds {
    let seeds = list_files("shards/", ".parquet").map(|file| {
        let (content, footer_length) =
            split_footer_length(file).context("an image has no footer")?;
        Ok(join_input(&footer_length, content))
    });
    seeds.collect()
}

/// The input is the position of the page index, and the file. Parts are not verified.
pub fn parse_page_index(input: &[u8]) -> Result<()> {
    let ((start, end), content): ((usize, usize), _) = split_input(input)?;
    let index = PageIndex::parse(
        content
            .get(start..end)
            .context("the index exceeds the file")?,
    )?;
    let get_part = |part: &ImagePart| {
        let suffix = content.get(part.offset as usize..)?;
        Some(suffix.get(..part.byte_count as usize)?.to_vec().into())
    };
    index.read_pages(0, &mut [[0; PAGE_SIZE]], |parts| {
        let contents: Option<_> = parts.iter().map(get_part).collect();
        contents.context("a part exceeds the file")
    })
}

struct AllCommitted;

impl TransactionResolver for AllCommitted {
    fn get_status(&self, _: Xid) -> Option<TransactionStatus> {
        Some(TransactionStatus::Committed)
    }

    fn get_multixact_updater(&self, _: u32) -> Option<Xid> {
        Some(Xid::INVALID)
    }
}

pub fn build_page_index_seeds() -> Seeds {
    build_image_seeds(|image, _| {
        let position = (image.index_range.start, image.index_range.end);
        join_input(&position, &image.content)
    })
}

/// The input is the reader's columns, the summary and the file. Parts are not verified.
pub fn parse_image_summary(input: &[u8]) -> Result<()> {
    let ((mut columns, summary), content): ((Vec<ColumnDescriptor>, _), _) = split_input(input)?;
    for column in &mut columns {
        let is_word = matches!(column.layout.length, 1 | 2 | 4 | 8);
        ensure!(is_word || !column.layout.is_by_value, "a layout is invalid");
        column.missing_value = Datum::Null;
    }
    Ok(decode_unverified_parts(&columns, summary, content)?)
}

pub fn build_image_summary_seeds() -> Seeds {
    build_image_seeds(|image, columns| {
        let content = &image.content[..image.index_range.start];
        join_input(&(columns, &image.summary[..]), content)
    })
}

/// Encodes the first page of each image again.
fn build_image_seeds(build_seed: fn(&EncodedImage, &[ColumnDescriptor]) -> Vec<u8>) -> Seeds {
    let mut seeds = Vec::new();
    for file in list_files("shards/", ".parquet") {
        let reader = ImageReader::open(file.to_vec().into())?;
        let (metadata, pages) = (reader.get_metadata(), reader.decode_pages()?);
        let Some(pages) = pages.get(..1) else {
            continue;
        };
        let source = ImageSource {
            descriptor: &metadata.descriptor,
            lsn: metadata.lsn,
            first_block: metadata.first_block,
            pages,
        };
        let image = encode_image(&source, &AllCommitted)?;
        seeds.push(build_seed(&image, &metadata.descriptor.columns));
    }
    Ok(seeds)
}

/// The first byte selects the type of the record.
pub fn parse_record(input: &[u8]) -> Result<()> {
    let (type_index, content): (u8, _) = split_input(input)?;
    let content = &append_checksum(content);
    match type_index {
        0 => check_storage_state(&decode_manifest(content)?),
        1 => decode_record::<Pin>(content).map(drop),
        2 => decode_record::<Hold>(content).map(drop),
        3 => decode_record::<LogRecord>(content).map(drop),
        4 => decode_record::<TableRecord>(content).map(drop),
        5 => decode_record::<ClusterRecord>(content).map(drop),
        6 => decode_record::<SnapshotCatalog>(content).map(drop),
        _ => bail!("no record type has index {type_index}"),
    }
}

pub fn build_record_seeds() -> Seeds {
    type Reencode = fn(&[u8]) -> Result<Vec<u8>>;
    let types: [(&str, &str, Reencode); 6] = [
        ("shards/", "/manifest", reencode_record::<ManifestRoot>),
        ("pins/", "", reencode_record::<Pin>),
        ("holds/", "", reencode_record::<Hold>),
        ("log/registry", "", reencode_record::<LogRecord>),
        ("iceberg/catalog/", "", reencode_record::<TableRecord>),
        ("cluster", "cluster", reencode_record::<ClusterRecord>),
    ];
    let mut seeds = Vec::new();
    for (type_index, (prefix, suffix, reencode)) in (0u8..).zip(types) {
        for file in list_files(prefix, suffix) {
            seeds.push(join_input(&type_index, strip_checksum(file)));
            seeds.push(join_input(&type_index, strip_checksum(&reencode(file)?)));
        }
    }
    Ok(seeds)
}

pub fn parse_configuration(input: &[u8]) -> Result<()> {
    let config = ClusterConfig::parse(str::from_utf8(input)?).map_err(anyhow::Error::msg)?;
    Placement::build_initial(&config);
    Ok(())
}

pub fn build_configuration_seeds() -> Seeds {
    Ok(vec![get_file("cluster.toml")?.to_vec()])
}

pub fn parse_access_rules(input: &[u8]) -> Result<()> {
    let text = str::from_utf8(input)?;
    lakeshared_compute::ImportedAccessRules::parse_files(text, text).map(drop)
}

pub fn build_access_rule_seeds() -> Seeds {
    Ok(vec![
        b"local all all peer # c\nhost \"a b\", c all \\\n ::1/128 trust".to_vec(),
    ])
}
