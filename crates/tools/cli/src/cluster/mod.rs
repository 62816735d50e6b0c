//! The creation of a cluster, and its access rules.

mod access_rules;
mod claim;
mod create;

pub use access_rules::{
    AccessRulesArguments, load_access_rules, read_access_rules, set_access_rules,
};
pub use claim::check_empty;
pub use create::{Origin, create_cluster};
