use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use lakeshared_types::{Fork, ForkId, PAGE_SIZE, Page, PageId, RelationId};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::files::{CacheFiles, CacheSize};
use super::index::{EXTENT_PAGE_COUNT, REGION_PAGE_COUNT, Region};
use super::region_list::RegionList;

const FORK: ForkId = ForkId {
    relation: RelationId {
        tablespace: 1663,
        database: 5,
        relfilenumber: 16384,
    },
    fork: Fork::Main,
};

/// Different pages have equal content at the same `version`, so only its ID tells a page's tag apart.
fn build_page(version: u64) -> Page {
    let mut page = [0; PAGE_SIZE];
    page[..8].copy_from_slice(&version.to_le_bytes());
    page
}

fn create_cache(directory: &tempfile::TempDir, slot_count: usize) -> CacheFiles {
    let size = CacheSize {
        setting: -1,
        slot_count,
        reserve_bytes: 0,
    };
    CacheFiles::create(directory.path(), size).unwrap()
}

fn read_version(cache: &CacheFiles, id: PageId) -> Option<u64> {
    let mut page = [0; PAGE_SIZE];
    (cache.read_page(id, &mut page)).then(|| u64::from_le_bytes(*page.first_chunk().unwrap()))
}

#[test]
fn concurrent_fills_evictions_and_write_outs_never_yield_an_old_page() {
    const EXTENT_COUNT: usize = 6;
    const USED_PAGE_COUNT: usize = 3;
    let directory = tempfile::tempdir().unwrap();
    let cache = &create_cache(&directory, 4);
    let get_id = |extent: usize, index: usize| {
        FORK.with_block(extent as u32 * REGION_PAGE_COUNT + index as u32)
    };
    // The version in storage, and the buffer's I/O lock.
    let pages = &<[[(AtomicU64, Mutex<()>); USED_PAGE_COUNT]; EXTENT_COUNT]>::default();
    let run_backend = |seed| {
        let mut random = StdRng::seed_from_u64(seed);
        while cache.get_counters().filled_page_count.load(Relaxed) < 3000
            || cache.get_counters().hit_count.load(Relaxed) < 10_000
        {
            let (extent, index) = (
                random.random_range(0..EXTENT_COUNT),
                random.random_range(0..USED_PAGE_COUNT),
            );
            let (id, (version, lock)) = (get_id(extent, index), &pages[extent][index]);
            let _guard = lock.lock();
            match random.random_range(0..8) {
                0..2 => {
                    let version = version.fetch_add(1, SeqCst) + 1;
                    cache.write_page(id, || build_page(version));
                }
                2 => {
                    version.fetch_add(1, SeqCst);
                    cache.index.remove_pages(FORK, id.block..id.block + 1);
                }
                _ => assert!(
                    read_version(cache, id).is_none_or(|actual| actual == version.load(SeqCst))
                ),
            }
        }
    };
    std::thread::scope(|scope| {
        let backends = [1, 2].map(|seed| scope.spawn(move || run_backend(seed)));
        let mut random = StdRng::seed_from_u64(0);
        while !backends.iter().all(|thread| thread.is_finished()) {
            let extent = random.random_range(0..EXTENT_COUNT);
            let id = get_id(extent, 0);
            if random.random_range(0..16) == 0 {
                cache.index.clear_way(random.random_range(0..4));
            }
            cache.index.admit_extent(id, 1, 4);
            if let Some(reservation) =
                cache.reserve_pages(FORK, id.block..id.block + USED_PAGE_COUNT as u32)
            {
                let fetch_page = |block: u32| {
                    build_page(pages[extent][(block - id.block) as usize].0.load(SeqCst))
                };
                let contents: Vec<_> = reservation.blocks.clone().map(fetch_page).collect();
                reservation.store_pages(&contents).unwrap();
            }
        }
    });
}

#[test]
fn rolled_back_or_truncated_file_is_a_miss() {
    let directory = tempfile::tempdir().unwrap();
    let (cache, id) = (create_cache(&directory, 1), FORK.with_block(3));
    let path = directory.path().join("0");
    cache.index.admit_extent(id, 1, 1);
    cache.write_page(id, || build_page(1));
    for old_content in [std::fs::read(&path).unwrap(), Vec::new()] {
        cache.write_page(id, || build_page(2));
        assert_eq!(read_version(&cache, id), Some(2));
        std::fs::write(&path, old_content).unwrap();
        assert_eq!(read_version(&cache, id), None);
        assert!(cache.reserve_pages(FORK, 3..4).is_some());
    }
}

#[test]
fn extent_is_replaced_only_by_a_much_hotter_one() {
    let directory = tempfile::tempdir().unwrap();
    let index = create_cache(&directory, 1).index;
    let is_admitted_after = |region_index: u32, read_count: u32| {
        let id = FORK.with_block(region_index * REGION_PAGE_COUNT);
        index.add_reads(Region::from_page(id), read_count);
        index.admit_extent(id, 16, 1);
        index.find_position(id).is_some()
    };
    assert!(is_admitted_after(0, 100));
    assert!(!is_admitted_after(1, 200));
    assert!(is_admitted_after(2, 300));
    assert!(!is_admitted_after(0, 0));
    index.clear_heat(FORK, 3 * REGION_PAGE_COUNT);
    assert!(is_admitted_after(1, 40));
}

#[test]
fn removal_of_a_way_frees_its_space_and_keeps_the_other_pages() {
    let directory = tempfile::tempdir().unwrap();
    let cache = create_cache(&directory, 160);
    let get_id = |extent: u32| FORK.with_block(extent * EXTENT_PAGE_COUNT);
    for extent in 0..160 {
        cache.index.admit_extent(get_id(extent), 16, 16);
        cache.write_page(get_id(extent), || build_page(extent.into()));
    }
    let get_length = || directory.path().join("0").metadata().unwrap().len();
    let old_length = get_length();
    cache.remove_way(15).unwrap();
    assert!(get_length() < old_length);
    for extent in 0..160 {
        assert_eq!(
            read_version(&cache, get_id(extent)),
            (extent < 150).then_some(extent.into())
        );
    }
}

#[test]
fn region_list_names_each_cached_region_once() {
    let directory = tempfile::tempdir().unwrap();
    let cache = create_cache(&directory, 16);
    for block in [0, EXTENT_PAGE_COUNT, 70 * REGION_PAGE_COUNT] {
        cache.index.admit_extent(FORK.with_block(block), 16, 16);
    }
    let build_region = |index| Region { fork: FORK, index };
    let mut regions = cache.index.list_regions();
    regions.push(build_region(u32::MAX));
    let object = RegionList {
        size_setting: -1,
        regions,
    }
    .encode_object();
    let list = RegionList::decode_object(&object).unwrap();
    assert_eq!(
        (list.size_setting, &list.regions[..]),
        (-1, &[0, 70].map(build_region)[..])
    );
    assert!((0..object.len()).all(|length| RegionList::decode_object(&object[..length]).is_err()));
}
