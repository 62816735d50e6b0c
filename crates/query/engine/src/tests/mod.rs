//! Tests of whole queries.

mod access_paths;
mod aggregate_cache;
mod aggregation;
mod builders;
mod cache_partitions;
mod cache_variations;
mod cluster;
mod comparisons;
mod determinism;
mod dispatch;
mod error_masks;
mod exchange_cluster;
mod generator;
pub mod harness;
mod joins;
mod jsonb;
mod postgres_results;
mod random_plans;
mod reference;
mod resources;
mod resumption;
mod staged_generator;
mod stages;
mod versioned_tables;
mod windows;
