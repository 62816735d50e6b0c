//! Which stripes a node keeps on its disk. Nothing here does I/O.

use foldhash::HashSet;
use lakeshared_types::StripeId;

/// The heat that a stripe has without any read. A node's own stripes thereby come before those that
/// it would serve only after a failover.
const PREFERRED_BASE_HEAT: f64 = 16.0;
const STANDBY_BASE_HEAT: f64 = 1.0;
/// A stripe replaces a stored one only if it is this many times hotter, which keeps uniformly read
/// stripes from replacing each other forever.
const REPLACEMENT_FACTOR: f64 = 2.0;
/// Hydrating this many bytes takes about as long as decoding one page from Parquet.
const HYDRATED_BYTES_PER_READ: f64 = 128e3;
const MIN_HYDRATION_HEAT: f64 = 4.0;

pub(super) struct Candidate {
    pub(super) stripe: StripeId,
    /// The number of recent reads.
    pub(super) heat: f64,
    /// Clients ask this node first.
    pub(super) is_preferred: bool,
    /// The newest image and the later changes, as stored.
    pub(super) stored_bytes: u64,
    pub(super) is_stored: bool,
    /// `None` if hydration gains nothing.
    pub(super) hydrated_bytes: Option<u64>,
    pub(super) is_hydrated: bool,
}

#[derive(Default)]
pub(super) struct CachePlan {
    /// The stripes whose files do not fit. Any other, including a new one, is kept.
    pub(super) excluded_stripes: HashSet<StripeId>,
    pub(super) hydrated_stripes: HashSet<StripeId>,
    pub(super) hydrated_bytes: u64,
}

fn compute_score(heat: f64, is_present: bool, byte_count: u64) -> f64 {
    heat * if is_present { REPLACEMENT_FACTOR } else { 1.0 } / byte_count.max(1) as f64
}

impl Candidate {
    pub(super) fn get_storage_score(&self) -> f64 {
        let base_heat = if self.is_preferred {
            PREFERRED_BASE_HEAT
        } else {
            STANDBY_BASE_HEAT
        };
        compute_score(self.heat + base_heat, self.is_stored, self.stored_bytes)
    }

    /// Returns the score and the size, or `None` if the reads do not pay for a hydration.
    fn rate_hydration(&self) -> Option<(f64, u64)> {
        let byte_count = self.hydrated_bytes?;
        let min_heat = MIN_HYDRATION_HEAT.max(byte_count as f64 / HYDRATED_BYTES_PER_READ);
        let score = compute_score(self.heat, self.is_hydrated, byte_count);
        (self.is_hydrated || self.heat >= min_heat).then_some((score, byte_count))
    }
}

/// Gives `capacity_bytes` to files as stored, and the rest to hydrated images: a download takes
/// hundreds of times longer than a decode. `candidates` are in descending order of storage score.
pub(super) fn plan_cache<'a>(
    candidates: impl Iterator<Item = &'a Candidate>,
    capacity_bytes: u64,
) -> CachePlan {
    let (mut plan, mut free_bytes) = (CachePlan::default(), capacity_bytes);
    let mut hydrations = Vec::new();
    for candidate in candidates {
        if candidate.stored_bytes <= free_bytes {
            free_bytes -= candidate.stored_bytes;
            hydrations.extend(
                candidate
                    .rate_hydration()
                    .map(|rating| (rating, candidate.stripe)),
            );
        } else {
            plan.excluded_stripes.insert(candidate.stripe);
        }
    }
    hydrations.sort_by(|((left, _), _), ((right, _), _)| right.total_cmp(left));
    for ((_, byte_count), stripe) in hydrations {
        if plan.hydrated_bytes + byte_count <= free_bytes {
            plan.hydrated_bytes += byte_count;
            plan.hydrated_stripes.insert(stripe);
        }
    }
    plan
}

#[cfg(test)]
mod tests {
    use lakeshared_types::{Fork, RelationId};

    use super::*;

    const MIB: u64 = 1 << 20;

    /// Each stripe is a heat, whether it is preferred and whether it is stored. It takes 6 MiB as
    /// stored and 32 MiB hydrated. Returns the indexes of the excluded and of the hydrated ones.
    fn plan_stripes(stripes: &[(f64, bool, bool)], capacity_mib: u64) -> [Vec<u32>; 2] {
        let relation = RelationId {
            tablespace: 1663,
            database: 5,
            relfilenumber: 16384,
        };
        let build_candidate = |(&(heat, is_preferred, is_stored), index)| Candidate {
            stripe: StripeId {
                fork: relation.with_fork(Fork::Main),
                index,
            },
            heat,
            is_preferred,
            stored_bytes: 6 * MIB,
            is_stored,
            hydrated_bytes: Some(32 * MIB),
            is_hydrated: false,
        };
        let mut candidates: Vec<_> = stripes.iter().zip(0..).map(build_candidate).collect();
        candidates.sort_by(|left, right| {
            right
                .get_storage_score()
                .total_cmp(&left.get_storage_score())
        });
        let plan = plan_cache(candidates.iter(), capacity_mib * MIB);
        [plan.excluded_stripes, plan.hydrated_stripes].map(|stripes| {
            let mut indexes: Vec<_> = stripes.iter().map(|stripe| stripe.index).collect();
            indexes.sort_unstable();
            indexes
        })
    }

    #[test]
    fn hot_stripes_are_hydrated_only_in_space_that_no_stored_file_needs() {
        let stripes = [
            (9000.0, true, true),
            (900.0, true, true),
            (0.0, false, false),
        ];
        assert_eq!(plan_stripes(&stripes, 49), [Vec::<u32>::new(), vec![]]);
        assert_eq!(plan_stripes(&stripes, 50), [vec![], vec![0]]);
        assert_eq!(plan_stripes(&stripes, 1000), [vec![], vec![0, 1]]);
    }

    #[test]
    fn stored_stripe_is_replaced_only_by_a_much_hotter_or_a_preferred_one() {
        let list_excluded = |stripes: &[_]| plan_stripes(stripes, 6)[0].clone();
        assert_eq!(
            list_excluded(&[(100.0, true, true), (150.0, true, false)]),
            [1]
        );
        assert_eq!(
            list_excluded(&[(100.0, true, true), (400.0, true, false)]),
            [0]
        );
        assert_eq!(
            list_excluded(&[(0.0, false, true), (0.0, true, false)]),
            [0]
        );
    }
}
