//! Decides which row versions stay in memory.
//!
//! A table keeps every version since its floor, which follows the oldest snapshot for a limited
//! time. An announced snapshot that the floor passes gets a view, which keeps only its own versions.
//! Any other snapshot below the floor gets a view from files, so this decides only the cost of a scan.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use lakeshared_types::Lsn;
use parking_lot::Mutex;

use super::{ShardResources, ShardState, USE_LIFETIME};
use crate::table::{Table, TransactionOutcome};

const HOLD_LIFETIME: Duration = Duration::from_secs(5);
/// A snapshot holds back the floor for this long, so that ordinary queries need no view.
const MAX_FLOOR_AGE: Duration = Duration::from_secs(45);
/// Applies instead while memory is short, to a table with many deleted versions, and to a snapshot
/// below the floor, which can hide newer ones that are not yet announced.
const SHORT_FLOOR_AGE: Duration = Duration::from_secs(5);
/// A view whose LSN is not announced stays for this long after its last scan.
const VIEW_LIFETIME: Duration = Duration::from_secs(60);
/// A shard freezes at most one view for this much table memory, because each takes several KiB that
/// eviction does not count.
const TABLE_BYTES_PER_VIEW: usize = 256 << 10;
/// While storage cannot publish, the recent outcomes take at most this part of the table memory.
const OUTCOME_MEMORY_DIVISOR: usize = 32;

/// The snapshots that each PostgreSQL server has announced.
#[derive(Default)]
pub struct SnapshotHolds(Mutex<HashMap<String, (Vec<Lsn>, Instant)>>);

impl SnapshotHolds {
    pub fn renew_hold(&self, holder: String, lsns: Vec<Lsn>) {
        self.0.lock().insert(holder, (lsns, Instant::now()));
    }

    pub fn list_lsns(&self) -> BTreeSet<Lsn> {
        let mut holds = self.0.lock();
        holds.retain(|_, (_, renewal_time)| renewal_time.elapsed() < HOLD_LIFETIME);
        holds.values().flat_map(|(lsns, _)| lsns).copied().collect()
    }
}

/// When the shard had applied each LSN, oldest first, back to `MAX_FLOOR_AGE`.
#[derive(Default)]
pub struct LsnSamples(VecDeque<(Instant, Lsn)>);

impl LsnSamples {
    fn add_sample(&mut self, lsn: Lsn) {
        self.0.push_back((Instant::now(), lsn));
        while (self.0.get(1)).is_some_and(|(time, _)| time.elapsed() >= MAX_FLOOR_AGE) {
            self.0.pop_front();
        }
    }

    fn find_lsn(&self, min_age: Duration) -> Lsn {
        let now = Instant::now();
        let sample = self.0.iter().rfind(|(time, _)| now - *time >= min_age);
        sample.map_or(Lsn::INVALID, |(_, lsn)| *lsn)
    }
}

impl ShardState {
    /// Raises each floor to the oldest snapshot, or further if that is too old.
    /// Returns the expired views, which are better dropped without the lock.
    pub(super) fn raise_floors(
        &mut self,
        resources: &ShardResources,
        needs_memory: bool,
    ) -> Vec<Table> {
        self.lsn_samples.add_sample(self.applied_lsn);
        let mut held_lsns = resources.holds.list_lsns();
        held_lsns.insert(self.oldest_snapshot_lsn);
        let min_floors = [MAX_FLOOR_AGE, SHORT_FLOOR_AGE].map(|age| self.lsn_samples.find_lsn(age));
        let mut views = Vec::new();
        let max_view_count = (resources.store.get_limits().memory_bytes / TABLE_BYTES_PER_VIEW)
            .saturating_sub(self.catalog.views.len());
        for (id, table) in self.catalog.list_tables() {
            let has_passed_snapshot = held_lsns.range(..table.get_floor()).next().is_some();
            let limits = [
                held_lsns.range(table.get_floor()..).next(),
                has_passed_snapshot.then_some(&min_floors[1]),
                self.change_log_ends.get(&id),
            ];
            let oldest_lsn =
                *(limits.into_iter().flatten().min()).expect("the writer's snapshot is held");
            let [low_floor, high_floor] = min_floors.map(|floor| oldest_lsn.max(floor));
            let needs_high_floor =
                low_floor < high_floor && (needs_memory || table.has_many_old_versions());
            let floor = if needs_high_floor {
                high_floor
            } else {
                low_floor
            };
            if table.get_floor() < floor && is_used_within(table, USE_LIFETIME) {
                let passed_lsns =
                    (held_lsns.range(table.get_floor()..floor)).take(max_view_count - views.len());
                views.extend(passed_lsns.map(|&lsn| ((id, lsn), table.freeze_at(lsn))));
            }
            table.raise_floor(floor);
        }
        self.catalog.views.extend(views);
        let oldest_lsn = *held_lsns.first().expect("the writer's snapshot is held");
        (self.catalog).deactivate_tables(oldest_lsn.max(min_floors[0]), |id, table| {
            self.change_log_ends.contains_key(&id) || table.is_awaiting_image(&self.directory)
        });
        let covered_lsn =
            (self.load_pins.get_min_lsn()).unwrap_or(self.directory.manifest.covered_lsn);
        let max_outcome_bytes = resources.store.get_limits().memory_bytes / OUTCOME_MEMORY_DIVISOR;
        (self.outcomes).trim_outcomes(
            covered_lsn,
            max_outcome_bytes / size_of::<TransactionOutcome>(),
        );
        self.archive_reads.remove_expired_results();
        let expired_views = self.catalog.views.extract_if(.., |(_, lsn), view| {
            !held_lsns.contains(lsn) && !view.is_loading() && !is_used_within(view, VIEW_LIFETIME)
        });
        expired_views.map(|(_, view)| view).collect()
    }
}

fn is_used_within(table: &Table, duration: Duration) -> bool {
    (table.get_last_use()).is_some_and(|time| time.elapsed() < duration)
}
