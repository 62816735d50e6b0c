//! Grouping and aggregation.
//!
//! A partial result is ordinary rows: the keys, and each aggregate's result for a part of the
//! input. Merging is another aggregation over those rows, which sums counts and sums and takes the
//! extremes of extremes. So threads, nodes and the coordinator all run the same code.

mod accumulators;
mod aggregator;
mod any_value;
mod cache;
mod dense;
mod extremum;
mod grouper;
mod merger;
mod moments;
mod parallel;
mod partial;
mod partition;
mod percentile;
mod specification;
mod sum;

pub use cache::{AggregateCache, take_cached_results};
pub use moments::Moments;
pub use parallel::{PartialMerger, stream_partial_results};
pub use specification::AggregationPlan;
