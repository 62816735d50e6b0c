//! The sources of nondeterminism that a simulation replaces, on its own threads.
//!
//! Random names and creation times change the order of requests, and the compressed sizes that decide
//! when a manifest gets a segment.

use std::cell::RefCell;
use std::time::{Duration, Instant, SystemTime};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const SIMULATED_CREATION_SECONDS: u64 = 1 << 30;

thread_local! {
    static SEEDED_RANDOM: RefCell<Option<StdRng>> = const { RefCell::new(None) };
}

/// From now on, the calling thread derives IDs from `seed`, has a fixed creation time, and runs
/// [`crate::map_concurrently`] in order.
pub fn make_thread_deterministic(seed: u64) {
    SEEDED_RANDOM.set(Some(StdRng::seed_from_u64(seed)));
}

pub(crate) fn is_thread_deterministic() -> bool {
    SEEDED_RANDOM.with_borrow(Option::is_some)
}

pub fn generate_unique_id() -> u64 {
    SEEDED_RANDOM.with_borrow_mut(|random| random.as_mut().map_or_else(rand::random, Rng::random))
}

/// Returns the time to record in a new cluster.
pub fn get_creation_time() -> SystemTime {
    match is_thread_deterministic() {
        true => SystemTime::UNIX_EPOCH + Duration::from_secs(SIMULATED_CREATION_SECONDS),
        false => SystemTime::now(),
    }
}

/// Returns the age of a cached value. In a simulation, the seed decides whether it has expired.
pub fn get_cache_age(read_time: Instant) -> Duration {
    match is_thread_deterministic() {
        true if generate_unique_id().is_multiple_of(2) => Duration::ZERO,
        true => Duration::MAX,
        false => read_time.elapsed(),
    }
}
