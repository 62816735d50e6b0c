//! Follows what `publish-config` and `set-access-rules` change while a node runs.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use lakeshared_bucket::Bucket;
use lakeshared_config::{NodeContext, Topology};
use lakeshared_log_client::spawn_without_signals;

use crate::access_rules::{AccessRulesRecord, ImportedAccessRules};
use crate::settings::Settings;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

type Values = BTreeMap<String, String>;

pub(crate) struct CurrentSettings<'a> {
    pub(crate) settings: Settings,
    address: &'a str,
    access_rules: Option<ImportedAccessRules>,
    changed_access_rules: Receiver<Option<ImportedAccessRules>>,
    values: Values,
    published_values: Option<Values>,
    /// Of the topology that has `published_values`.
    sequence_number: u64,
}

impl<'a> CurrentSettings<'a> {
    pub(crate) fn new(
        node: &'a NodeContext,
        access_rules: Option<&ImportedAccessRules>,
    ) -> anyhow::Result<Self> {
        let (values, topology) = (
            node.config.writer.postgres.clone(),
            node.config.get_topology(),
        );
        Ok(CurrentSettings {
            settings: Settings::build(&node.address, &values, access_rules)?,
            address: &node.address,
            access_rules: access_rules.cloned(),
            changed_access_rules: follow_access_rules(node, access_rules.cloned())?,
            values,
            published_values: read_published_values(&topology),
            sequence_number: topology.sequence_number,
        })
    }

    /// Returns whether `settings` has changed.
    pub(crate) fn apply_changes(&mut self, topology: &Topology) -> anyhow::Result<bool> {
        let new_values = self.merge_published_values(topology);
        if let Some(values) = new_values {
            self.settings = Settings::build(self.address, &values, self.access_rules.as_ref())?;
            self.values = values;
        } else if let Some(rules) = self.changed_access_rules.try_iter().last() {
            // They wait for a call of their own, so that an invalid setting cannot discard them.
            self.settings = Settings::build(self.address, &self.values, rules.as_ref())?;
            self.access_rules = rules;
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// Returns `None` if no value changes. Only the differences between two publications apply, so a node
    /// keeps its own value of any other setting. All values of the first publication apply.
    fn merge_published_values(&mut self, topology: &Topology) -> Option<Values> {
        if std::mem::replace(&mut self.sequence_number, topology.sequence_number)
            == topology.sequence_number
        {
            return None;
        }
        let new_values = read_published_values(topology)?;
        let old_values = (self.published_values.replace(new_values.clone())).unwrap_or_default();
        let mut values = self.values.clone();
        values.retain(|name, _| old_values.get(name) == new_values.get(name));
        values.extend(
            new_values
                .into_iter()
                .filter(|(name, value)| old_values.get(name) != Some(value)),
        );
        (values != self.values).then_some(values)
    }
}

/// Sends each change of the stored rules. If their record is lost or unreadable, `rules` stay in force.
fn follow_access_rules(
    node: &NodeContext,
    mut rules: Option<ImportedAccessRules>,
) -> std::io::Result<Receiver<Option<ImportedAccessRules>>> {
    let ((sender, receiver), store) = (mpsc::channel(), node.config.object_store.clone());
    spawn_without_signals("access-rules", move || {
        let bucket = Bucket::connect(&store).expect("the node has already used these settings");
        loop {
            std::thread::sleep(POLL_INTERVAL);
            match bucket.read_record::<AccessRulesRecord>(AccessRulesRecord::OBJECT_NAME) {
                Ok(Some(record)) if record.value.0 != rules => {
                    tracing::info!("the access rules changed");
                    rules = record.value.0;
                    let _ = sender.send(rules.clone());
                }
                Ok(_) => {}
                Err(error) => tracing::warn!(%error, "cannot read the access rules"),
            }
        }
    })?;
    Ok(receiver)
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
