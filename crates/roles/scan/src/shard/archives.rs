//! Reads the archived manifests that snapshots below the history floor need.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lakeshared_lake::LakeError;
use lakeshared_plan::ScanError;
use lakeshared_types::Lsn;

use super::snapshot::refuse_old_snapshot;
use super::{Shard, ShardState};
use crate::table::StripeDirectory;

/// Views keep their archive for longer. This covers the scans that wait for the read.
const RESULT_LIFETIME: Duration = Duration::from_secs(2);

type ArchiveResult = Result<Arc<StripeDirectory>, ScanError>;

/// By the LSN of a snapshot. The value is `None` during the read, and then has the time of its end.
#[derive(Default)]
pub struct ArchiveReads(BTreeMap<Lsn, Option<(Instant, ArchiveResult)>>);

impl ArchiveReads {
    /// Makes the next view at `lsn` read its archive again, unless a read is running.
    pub fn remove_result(&mut self, lsn: Lsn) {
        (self.0).retain(|&other, read| other != lsn || read.is_none());
    }

    pub fn remove_expired_results(&mut self) {
        (self.0).retain(|_, read| {
            read.as_ref()
                .is_none_or(|(time, _)| time.elapsed() < RESULT_LIFETIME)
        });
    }
}

impl Shard {
    /// Returns `None` while the archive that covers `lsn` is being read. A thread does that, so that
    /// all shards of a scan read theirs at once.
    pub(super) fn find_archive(
        self: &Arc<Shard>,
        state: &mut ShardState,
        lsn: Lsn,
    ) -> Result<Option<Arc<StripeDirectory>>, ScanError> {
        if let Some(read) = state.archive_reads.0.get(&lsn) {
            return read.clone().map(|(_, result)| result).transpose();
        }
        let (shard, manifest) = (self.clone(), state.directory.manifest.clone());
        let read_archive = move || {
            let result = match shard.resources.archives.read_manifest_at(&manifest, lsn) {
                Ok(manifest) => Ok(Arc::new(StripeDirectory::new(manifest))),
                Err(LakeError::OutsideRetention { oldest_lsn, .. }) => {
                    Err(refuse_old_snapshot(lsn, oldest_lsn))
                }
                Err(error) => Err(ScanError::Unavailable(error.to_string())),
            };
            (shard.state.lock().archive_reads.0).insert(lsn, Some((Instant::now(), result)));
            shard.state_changed.notify_all();
        };
        let builder = std::thread::Builder::new().name(format!("scan-archive-{}", self.id));
        builder.spawn(read_archive).map_err(|error| {
            ScanError::Unavailable(format!(
                "cannot start a thread that reads an archive: {error}"
            ))
        })?;
        state.archive_reads.0.insert(lsn, None);
        Ok(None)
    }
}
