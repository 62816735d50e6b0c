//! A manifest together with the storage node's own part of it. Nothing here does I/O.

use std::borrow::Cow;
use std::collections::BTreeMap;

use anyhow::Context;
use foldhash::HashMap;
use lakeshared_lake::{ImageEntry, LogFileEntry, LogSummary, Manifest};
use lakeshared_types::{Lsn, RelationId, StripeId, Xid};
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u8 = 2;

/// Stored in [`Manifest::storage_state`], which the manifest's checksum covers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StorageState {
    /// The transactions in progress at the covered LSN whose outcomes the shard must log.
    pub(crate) open_xids: Vec<Xid>,
    /// The highest timestamp of a commit, abort or prepare record that the shard saw up to the covered
    /// LSN, or else the time of the cluster's creation, in microseconds since 2000-01-01 UTC.
    pub(crate) last_commit_time: i64,
    /// For each altered table, the first covered LSN that had its present columns.
    pub(crate) alteration_lsns: BTreeMap<RelationId, Lsn>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Catalog {
    pub(crate) manifest: Manifest,
    pub(crate) storage_state: StorageState,
}

impl Catalog {
    pub(crate) fn new(manifest: Manifest) -> Catalog {
        Catalog {
            manifest,
            storage_state: StorageState::default(),
        }
    }

    pub(crate) fn decode(manifest: &Manifest) -> anyhow::Result<Catalog> {
        let shard = manifest.shard;
        let encoded_state = match manifest.storage_state.split_first() {
            Some((&FORMAT_VERSION, encoding)) => Cow::Borrowed(encoding),
            // Version 1 ends before `alteration_lsns`, and postcard encodes an empty map as 0.
            Some((1, encoding)) => Cow::Owned([encoding, &[0]].concat()),
            _ => anyhow::bail!(
                "the manifest of shard {shard} has no storage state of version {FORMAT_VERSION}"
            ),
        };
        let mut storage_state: StorageState = postcard::from_bytes(&encoded_state)
            .with_context(|| format!("the manifest of shard {shard} has invalid storage state"))?;
        if manifest.storage_state[0] == 1 {
            // Version 1 does not record which tables were altered, so any image can be outdated.
            let lsns = (manifest.tables.keys()).map(|&relation| (relation, manifest.covered_lsn));
            storage_state.alteration_lsns = lsns.collect();
        }
        Ok(Catalog {
            manifest: manifest.clone(),
            storage_state,
        })
    }

    pub(crate) fn into_manifest(self) -> Manifest {
        let storage_state = postcard::to_extend(&self.storage_state, vec![FORMAT_VERSION]);
        Manifest {
            storage_state: storage_state.expect("the storage state is serializable"),
            ..self.manifest
        }
    }

    pub(crate) fn list_log_files(
        &self,
    ) -> impl DoubleEndedIterator<Item = (&LogFileEntry, &LogSummary)> {
        (self.manifest.log_files.iter()).map(|entry| (entry, &entry.summary))
    }

    /// Adds a log file in LSN order, and removes those that it overlaps.
    pub(crate) fn add_log_file(&mut self, entry: LogFileEntry, summary: LogSummary) {
        let files = &mut self.manifest.log_files;
        let start = files.partition_point(|other| other.end_lsn <= entry.start_lsn);
        let end = files.partition_point(|other| other.start_lsn < entry.end_lsn);
        files.splice(start..end, [LogFileEntry { summary, ..entry }]);
    }

    pub(crate) fn remove_log_file(&mut self, index: usize) {
        self.manifest.log_files.remove(index);
    }

    /// Returns the newest image at or below `lsn`. A dropped relation's image is valid, too,
    /// because the log files record the drop as a truncation.
    pub(crate) fn find_image(&self, stripe: StripeId, lsn: Lsn) -> Option<&ImageEntry> {
        self.manifest.find_image(stripe, Lsn::INVALID, lsn)
    }

    /// Returns a function like [`Catalog::get_image_lsn`] at `lsn`, for many lookups.
    pub(crate) fn index_image_lsns(&self, lsn: Lsn) -> impl Fn(StripeId) -> Lsn + use<> {
        let stripes = self.manifest.images.keys();
        let lsns = stripes.map(|&stripe| (stripe, self.get_image_lsn(stripe, lsn)));
        let lsns: HashMap<StripeId, Lsn> = lsns.collect();
        move |stripe| lsns.get(&stripe).copied().unwrap_or(Lsn::INVALID)
    }

    /// Returns the LSN of [`Catalog::find_image`], or `Lsn::INVALID` if there is no image.
    pub(crate) fn get_image_lsn(&self, stripe: StripeId, lsn: Lsn) -> Lsn {
        let image = self.find_image(stripe, lsn);
        image.map_or(Lsn::INVALID, |image| image.lsn)
    }
}
