//! Follows the PostgreSQL settings that `publish-config` changes while a node runs.

use std::collections::BTreeMap;

use lakeshared_config::{NodeContext, Topology};

use crate::access_rules::ImportedAccessRules;
use crate::settings::Settings;

type Values = BTreeMap<String, String>;

pub(crate) struct CurrentSettings<'a> {
    pub(crate) settings: Settings,
    address: &'a str,
    access_rules: Option<&'a ImportedAccessRules>,
    values: Values,
    published_values: Option<Values>,
}

impl<'a> CurrentSettings<'a> {
    pub(crate) fn new(
        node: &'a NodeContext,
        access_rules: Option<&'a ImportedAccessRules>,
    ) -> anyhow::Result<Self> {
        let values = node.config.writer.postgres.clone();
        Ok(CurrentSettings {
            settings: Settings::build(&node.address, &values, access_rules)?,
            address: &node.address,
            access_rules,
            values,
            published_values: read_published_values(&node.config.get_topology()),
        })
    }

    /// Returns whether `settings` has changed. Only the differences between two publications apply, so a
    /// node keeps its own value of any other setting.
    pub(crate) fn apply_changes(&mut self, topology: &Topology) -> anyhow::Result<bool> {
        let Some(new_values) = read_published_values(topology) else {
            return Ok(false);
        };
        let Some(old_values) = self.published_values.replace(new_values.clone()) else {
            return Ok(false);
        };
        let mut values = self.values.clone();
        values.retain(|name, _| old_values.get(name) == new_values.get(name));
        values.extend(
            new_values
                .into_iter()
                .filter(|(name, value)| old_values.get(name) != Some(value)),
        );
        if values == self.values {
            return Ok(false);
        }
        self.settings = Settings::build(self.address, &values, self.access_rules)?;
        self.values = values;
        Ok(true)
    }
}

fn read_published_values(topology: &Topology) -> Option<Values> {
    let document: toml::Table = topology.published_settings.as_ref()?.parse().ok()?;
    match document
        .get("writer")
        .and_then(|section| section.get("postgres"))
    {
        Some(values) => values.clone().try_into().ok(),
        None => Some(Values::new()),
    }
}
