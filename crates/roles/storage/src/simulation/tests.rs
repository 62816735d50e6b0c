//! Simulated runs. `LAKESHARED_SIMULATION_SEEDS` sets the seeds of the random ones, as `COUNT` or `FIRST..END`.

use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;

use lakeshared_lake::{ShardOwner, map_concurrently};
use lakeshared_storage_client::{ReadPosition, Request, Response};
use lakeshared_types::{Fork, PageId};

use super::store::Delivery;
use super::*;
use crate::cache::Warmer;
use crate::catalog::Catalog;
use crate::context::Prefetch;
use crate::server::handle_request;
use crate::shard::Shard;
use crate::state_files::decode_chunk;

const THREAD_COUNT: usize = 8;

fn build_random_scenario(seed: u64) -> Scenario {
    Scenario {
        seed,
        action_count: 1000,
        fault_probability: [0.005, 0.02, 0.05][seed as usize % 3],
        ..Scenario::default()
    }
}

pub(super) fn list_seeds(default_count: u64) -> std::ops::Range<u64> {
    let text = std::env::var("LAKESHARED_SIMULATION_SEEDS").unwrap_or(default_count.to_string());
    let (first_seed, end_seed) = text.split_once("..").unwrap_or(("0", &text));
    first_seed.parse().unwrap()..end_seed.parse().unwrap()
}

fn run_scenarios(scenarios: &[Scenario]) -> anyhow::Result<()> {
    map_concurrently(scenarios, THREAD_COUNT, |&scenario| {
        run_scenario(scenario).map(drop)
    })
    .map(drop)
}

#[test]
fn random_faults_lose_nothing() {
    run_scenarios(&Vec::from_iter(list_seeds(24).map(build_random_scenario))).unwrap();
}

fn build_archive_scenario(seed: u64) -> Scenario {
    Scenario {
        has_archives: true,
        // Commands add writes, and each pause at a write adds actions.
        fault_probability: [0.005, 0.02][seed as usize % 2],
        ..build_random_scenario(seed)
    }
}

#[test]
fn random_faults_lose_no_archive_snapshot_or_backup() {
    run_scenarios(&Vec::from_iter(list_seeds(8).map(build_archive_scenario))).unwrap();
}

#[test]
fn random_faults_lose_nothing_in_a_doubling() {
    let build_scenario = |seed| Scenario {
        seed,
        action_count: 400,
        fault_probability: 0.005,
        has_archives: seed % 3 != 0,
        has_doublings: true,
        ..Scenario::default()
    };
    run_scenarios(&Vec::from_iter(list_seeds(8).map(build_scenario))).unwrap();
}

#[test]
fn crash_or_pause_at_each_write_loses_nothing() {
    let scenario = Scenario {
        seed: 1,
        action_count: 260,
        ..Scenario::default()
    };
    let trace = run_scenario(scenario).unwrap();
    for step in ["/log/", "/state/", "/pages/", "/tables/", "/manifest"] {
        let is_upload = |request: &String| request.starts_with("put") && request.contains(step);
        assert!(trace.iter().any(is_upload), "no upload matches {step}");
    }
    assert!(trace.iter().any(|request| request.starts_with("delete")));

    let is_write = |request: &&String| request.starts_with("put") || request.starts_with("delete");
    // A crash that loses a write leaves the same objects as a crash just after the previous one.
    let faults = [
        Fault::Crash(Delivery::Immediate),
        Fault::Crash(Delivery::Delayed),
        Fault::Pause,
    ];
    let scenarios: Vec<Scenario> = (0..trace.iter().filter(is_write).count())
        .flat_map(|index| faults.map(|fault| Some((index, fault))))
        .map(|scripted_fault| Scenario {
            scripted_fault,
            ..scenario
        })
        .collect();
    run_scenarios(&scenarios).unwrap();
}

#[test]
fn runs_are_reproducible() {
    for scenario in [build_random_scenario(2), build_archive_scenario(1)] {
        let traces =
            map_concurrently(&[scenario; 2], 2, |&scenario| run_scenario(scenario)).unwrap();
        assert_eq!(traces[0], traces[1]);
        assert!(traces[0].iter().any(|request| request.contains("Pause")));
    }
}

fn find_violation(bug: SeededBug) -> String {
    let build_scenario = |seed| Scenario {
        bug: Some(bug),
        ..build_random_scenario(seed)
    };
    let error = (0..24).find_map(|seed| run_scenario(build_scenario(seed)).err());
    format!("{:#}", error.expect("no seed exposes the bug"))
}

#[test]
fn missing_manifest_fencing_is_caught() {
    let message = find_violation(SeededBug::UnconditionalManifestWrites);
    assert!(message.contains("manifest"), "{message}");
}

#[test]
fn garbage_collection_that_ignores_pins_is_caught() {
    let message = find_violation(SeededBug::InvisiblePins);
    assert!(message.contains("pinned"), "{message}");
}

/// Returns a run without faults, stopped at a manifest whose tables need its log files.
fn run_until_tables_need_log_files() -> (Arc<Simulation>, Arc<Manifest>) {
    let simulation = Simulation::create(Scenario::default());
    for _ in 0..100 {
        simulation.run_actions(20);
        let manifest = simulation.last_manifest.lock().clone();
        let without_log_files = Arc::new(Manifest {
            log_files: Vec::new(),
            ..Manifest::clone(&manifest)
        });
        let result = simulation.check_tables(&without_log_files);
        if result.is_err_and(|error| error.to_string().contains("are wrong")) {
            return (simulation, manifest);
        }
    }
    panic!("the check of tables never noticed missing log files");
}

#[test]
fn checks_notice_missing_changes() {
    let (simulation, manifest) = run_until_tables_need_log_files();
    simulation.check_tables(&manifest).unwrap();
    simulation.check_fresh_node().unwrap();

    let mut catalog = Catalog::decode(&manifest).unwrap();
    (0..manifest.log_files.len()).for_each(|_| catalog.remove_log_file(0));
    let mut owner = ShardOwner::acquire(&simulation.bucket, SHARD, "faulty").unwrap();
    owner.publish(&catalog.into_manifest()).unwrap();
    assert!(simulation.check_fresh_node().is_err());
}

#[test]
fn mutated_state_is_refused_or_decoded_without_a_panic() {
    let (simulation, manifest) = run_until_tables_need_log_files();
    let files = manifest.state_chunks.values();
    let chunks: Vec<_> = files
        .map(|file| file.download_content(&simulation.bucket).unwrap())
        .collect();
    let mut random = StdRng::seed_from_u64(1);
    let mut mutate_bytes = |bytes: &[u8]| {
        let mut bytes = bytes.to_vec();
        let index = random.random_range(0..bytes.len());
        match random.random_bool(0.2) {
            true => bytes.truncate(index),
            false => bytes[index] = random.random(),
        }
        bytes
    };
    let mut error_counts = [0; 2];
    for chunk in chunks.iter().cycle().take(2000) {
        let mutated_manifest = Manifest {
            storage_state: mutate_bytes(&manifest.storage_state),
            ..Manifest::clone(&manifest)
        };
        error_counts[0] += usize::from(Catalog::decode(&mutated_manifest).is_err());
        error_counts[1] += usize::from(decode_chunk(&mutate_bytes(chunk)).is_err());
    }
    assert!(
        error_counts.iter().all(|&count| count > 200),
        "{error_counts:?}"
    );
}

/// Returns a run without faults that has ended with images only, and a node with an empty disk.
fn start_settled_node() -> (Arc<Simulation>, SimulatedNode) {
    let simulation = Simulation::create(Scenario::default());
    simulation.run_actions(300);
    simulation.settle_and_check().unwrap();
    let node = simulation.start_node(0).unwrap();
    (simulation, node)
}

fn request_pages(
    shard: &Shard,
    first_page: PageId,
    page_count: u32,
    lsn: Lsn,
) -> Result<Response, StorageError> {
    let request = Request::Pages {
        first_page,
        page_count,
        position: ReadPosition::exactly_at(lsn),
    };
    handle_request(shard, &request)
}

#[test]
fn corrupt_cache_file_is_fetched_again() {
    let (simulation, node) = start_settled_node();
    let workload = simulation.workload.lock();
    let check_all_pages = || {
        for stripe in list_stripes(simulation.config.shard_map) {
            check_pages(&node.shard, &workload, stripe, workload.get_end_lsn()).unwrap();
        }
    };
    let warm_cache = || {
        for stripe in list_stripes(simulation.config.shard_map) {
            node.shard.add_heat(stripe, 100.0);
        }
        let mut warmer = Warmer::new(&node.shard.context);
        while warmer
            .run_round(std::slice::from_ref(&node.shard), |_| true)
            .is_zero()
        {}
        assert!(node.shard.is_warm());
        let entries = std::fs::read_dir(node.directory.path().join("files")).unwrap();
        let paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
        for extension in ["parquet", "pages", "hydrated"] {
            assert!(
                paths
                    .iter()
                    .any(|path| path.extension().unwrap() == extension)
            );
        }
        paths
            .into_iter()
            .map(|path| std::fs::File::options().write(true).open(path).unwrap())
    };
    let files = warm_cache();
    let downloaded_bytes = node.shard.context.caches.files.get_downloaded_bytes();
    check_all_pages();
    assert_eq!(
        node.shard.context.caches.files.get_downloaded_bytes(),
        downloaded_bytes
    );
    for file in files {
        for offset in (0..file.metadata().unwrap().len()).step_by(50) {
            file.write_all_at(b"corrupt", offset).unwrap();
        }
    }
    node.shard.context.caches.pages.clear();
    check_all_pages();
    warm_cache().for_each(|file| file.set_len(0).unwrap());
    node.shard.context.caches.pages.clear();
    check_all_pages();
}

#[test]
fn corrupt_object_is_reported_by_name() {
    let (simulation, node) = start_settled_node();
    let manifest = simulation.last_manifest.lock().clone();
    let names: BTreeSet<_> = manifest
        .images
        .values()
        .flatten()
        .map(|image| &image.file.name)
        .collect();
    assert!(!names.is_empty());
    for name in names {
        let content = simulation.bucket.get_object(name).unwrap();
        let flipped_content = content.iter().map(|byte| byte ^ 1).collect();
        simulation.bucket.put_object(name, flipped_content).unwrap();
    }
    for (&stripe, images) in &manifest.images {
        let block = simulation.config.shard_map.get_block_range(stripe).start;
        let result = request_pages(
            &node.shard,
            stripe.fork.with_block(block),
            1,
            manifest.covered_lsn,
        );
        let name = &images[0].file.name;
        assert!(
            matches!(&result, Err(StorageError::Failed(text)) if text.contains(name)),
            "{result:?}"
        );
    }
}

#[test]
fn invalid_page_requests_are_refused() {
    let (simulation, node) = start_settled_node();
    let workload = simulation.workload.lock();
    let (shard_map, end_lsn) = (simulation.config.shard_map, workload.get_end_lsn());
    let stripe = list_stripes(shard_map)[0];
    let page = stripe
        .fork
        .with_block(shard_map.get_block_range(stripe).start);
    let offset_page = |block_count| page.fork.with_block(page.block + block_count);
    let get_error =
        |page, page_count, lsn| request_pages(&node.shard, page, page_count, lsn).unwrap_err();

    for (page, page_count) in [
        (page, 0),
        (page, u32::MAX),
        (offset_page(15), 2),
        (offset_page(16), 1),
    ] {
        assert!(matches!(
            get_error(page, page_count, end_lsn),
            StorageError::InvalidRequest(_)
        ));
    }
    assert!(matches!(
        get_error(offset_page(3200), 1, end_lsn),
        StorageError::BeyondEnd { .. }
    ));
    assert!(matches!(
        get_error(page, 1, Lsn(1)),
        StorageError::BelowHorizon { .. }
    ));
    assert!(matches!(
        get_error(page, 1, end_lsn + 8),
        StorageError::NotReady(_)
    ));
    let prefetch_stripe = |page| handle_request(&node.shard, &Request::PrefetchStripe { page });
    assert!(prefetch_stripe(offset_page(16)).is_err());
    assert_eq!(prefetch_stripe(page), Ok(Response::PrefetchAccepted));
    let prefetches = node.shard.context.prefetch_queue.1.try_iter();
    assert_eq!(
        Vec::from_iter(prefetches),
        [Prefetch::Stripe(stripe, Lsn::MAX)]
    );
    let missing_fork = page.fork.relation.with_fork(Fork::Init);
    let error = get_error(missing_fork.with_block(page.block), 1, end_lsn);
    assert!(matches!(error, StorageError::MissingFork { .. }));
}

#[test]
fn confirmed_manifest_is_read_again_only_after_a_pause() {
    let simulation = Simulation::create(Scenario::default());
    let mut node = simulation.start_node(1).unwrap();
    node.is_manifest_confirmed = true;
    let mut count_requests_after = |seconds| {
        *simulation.time.lock() += Duration::from_secs(seconds);
        simulation.store.plan.lock().trace.clear();
        node.run_maintenance(*simulation.time.lock(), true).unwrap();
        simulation.store.plan.lock().trace.len()
    };
    assert_eq!(
        [0, 1, 1, 1, 5, 1].map(&mut count_requests_after),
        [1, 0, 0, 0, 1, 0]
    );
}
