use tempfile::TempDir;

use super::*;
use crate::store::StoreLimits;

const PART_BYTES: usize = 200_000;

struct Fixture {
    bucket: Bucket,
    directory: TempDir,
    image: Arc<ImageFile>,
    parts: Vec<ImagePart>,
}

impl Fixture {
    /// Each byte of a part is the part's index.
    fn new() -> Fixture {
        let content = Vec::from_iter((0..4).flat_map(|index| [index; PART_BYTES]));
        let describe_part = |(index, content): (usize, &[u8])| ImagePart {
            offset: (index * PART_BYTES) as u64,
            byte_count: PART_BYTES as u32,
            checksum: crc32c::crc32c(content),
        };
        let parts = content
            .chunks(PART_BYTES)
            .enumerate()
            .map(describe_part)
            .collect();
        let file = FileRef {
            name: "image".to_owned(),
            byte_count: content.len() as u64,
            checksum: crc32c::crc32c(&content),
        };
        let bucket = Bucket::create_in_memory().unwrap();
        bucket.put_object(&file.name, content.into()).unwrap();
        Fixture {
            bucket,
            directory: TempDir::new().unwrap(),
            image: Arc::new(ImageFile {
                file,
                has_summary: true,
            }),
            parts,
        }
    }

    fn start_reader(&self) -> PartReader {
        let limits = StoreLimits {
            memory_bytes: 1 << 30,
            disk_bytes: 0,
            thread_count: 1,
        };
        let path = self.directory.path();
        let store = ColumnStore::open(&path.join("columns"), limits).unwrap();
        PartReader::start(self.bucket.clone(), store, &path.join("images"), u64::MAX).unwrap()
    }

    /// Reads a part with a new reader, and waits until that has cached it.
    fn read_part(&self, index: u8) -> Result<Tier, LoadError> {
        let reader = self.start_reader();
        let read = reader
            .request_parts(&self.image, &[self.parts[usize::from(index)]])
            .remove(0);
        assert_eq!(read.wait_for_result()?, vec![index; PART_BYTES]);
        while !reader.state.local.backlog.lock().0.is_empty() {
            std::thread::yield_now();
        }
        Ok(read.tier)
    }
}

#[test]
fn parts_outlast_a_restart_and_damaged_ones_are_fetched_again() {
    let fixture = Fixture::new();
    assert_eq!(fixture.read_part(1).unwrap(), Tier::Bucket);
    for entry in std::fs::read_dir(fixture.directory.path().join("images")).unwrap() {
        std::fs::write(entry.unwrap().path(), [2; PART_BYTES]).unwrap();
    }
    fixture.read_part(1).unwrap();
    fixture.bucket.delete_object("image").unwrap();
    assert_eq!(fixture.read_part(1).unwrap(), Tier::Disk);
    assert!(matches!(fixture.read_part(2), Err(LoadError::Lost(_))));
}

#[test]
fn damaged_or_truncated_object_is_an_error() {
    let fixture = Fixture::new();
    for content in [vec![0; 4 * PART_BYTES], vec![1; 2 * PART_BYTES - 1]] {
        fixture.bucket.put_object("image", content.into()).unwrap();
        assert!(matches!(fixture.read_part(1), Err(LoadError::Lost(_))));
    }
}

#[test]
fn requests_share_reads_and_only_close_parts_share_a_download() {
    let fixture = Fixture::new();
    let (reader, parts) = (
        fixture.start_reader(),
        [3, 0, 1].map(|index| fixture.parts[index]),
    );
    let reads = reader.request_parts(&fixture.image, &parts);
    let first_bytes = reads.iter().map(|read| read.wait_for_result().unwrap()[0]);
    assert!(first_bytes.eq([3, 0, 1]));
    assert!(Arc::ptr_eq(
        &reads[0],
        &reader.request_parts(&fixture.image, &parts)[0]
    ));

    let requests = parts.map(|part| Request {
        key: PartKey::new("image", &part),
        part,
        read: Weak::new(),
    });
    let ranges = coalesce_requests(requests.into(), true)
        .into_iter()
        .map(|(range, _)| range);
    assert_eq!(Vec::from_iter(ranges), [0..400_000, 600_000..800_000]);
}
