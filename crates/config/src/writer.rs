//! Settings of the writer.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Secret;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WriterSettings {
    /// The password that the role `postgres` receives when the cluster is created.
    pub superuser_password: Option<Secret>,
    /// PostgreSQL settings, by name.
    pub postgres: BTreeMap<String, String>,
}
