//! Grouping and aggregation.
//!
//! A partial result is ordinary rows: the keys, and each aggregate's result for a part of the
//! input. Merging is another aggregation over those rows, which sums counts and sums and takes the
//! extremes of extremes. So threads, nodes and the coordinator all run the same code.

mod accumulators;
mod aggregator;
mod any_value;
mod dense;
mod extremum;
mod fold;
mod grouper;
mod merger;
mod parallel;
mod partial;
mod partition;
mod representatives;
mod runs;
mod specification;
mod sum;
mod unique_keys;
mod wide_keys;

pub use grouper::{GroupIds, Grouper};
pub use merger::estimate_merge_bytes;
pub use parallel::{PartialMerger, stream_partial_results};
pub use partition::{Partitioner, concatenate_partition};
pub use specification::AggregationPlan;
