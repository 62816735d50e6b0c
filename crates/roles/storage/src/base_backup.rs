//! Base backups, which are sent in parts because neither the system state nor one of its chunks has
//! a size limit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lakeshared_log_client::export_received_terms;
use lakeshared_pgstate::SystemState;
use lakeshared_storage_client::{BackupCursor, ReadPosition, Response, StorageError};
use lakeshared_types::Lsn;
use parking_lot::Mutex;

/// A part is copied while it is encoded and sent, so the node needs several times this much memory.
const MAX_PART_BYTES: usize = 1 << 20;
/// The state of an unfinished backup is released this long after its last request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

struct Backup {
    state: SystemState,
    /// The index and the backup entry of the chunk in which the previous part ended.
    current_entry: Option<(usize, Vec<u8>)>,
}

/// The unfinished backups by LSN, each with the time of its last request.
#[derive(Default)]
pub(crate) struct BaseBackups(Mutex<BTreeMap<Lsn, (Instant, SharedBackup)>>);

type SharedBackup = Arc<Mutex<Backup>>;

impl BaseBackups {
    /// Calls `get_state`, which must return a state within `position`, unless a backup at exactly
    /// that position is in progress.
    pub(crate) fn read_part(
        &self,
        cluster_id: &str,
        position: ReadPosition,
        cursor: BackupCursor,
        get_state: impl FnOnce() -> Result<SystemState, StorageError>,
    ) -> Result<Response, StorageError> {
        let retained_backup = self.0.lock().get(&position.max_lsn).cloned();
        let shared_backup = match retained_backup {
            Some((_, backup)) => backup,
            None => Arc::new(Mutex::new(Backup {
                state: get_state()?,
                current_entry: None,
            })),
        };
        let mut backup = shared_backup.lock();
        let (lsn, (data, next_cursor)) = (backup.state.get_lsn(), backup.encode_part(cursor)?);
        match next_cursor {
            Some(_) => (self.0.lock()).insert(lsn, (Instant::now(), shared_backup.clone())),
            None => self.0.lock().remove(&lsn),
        };
        Ok(Response::BaseBackup {
            lsn,
            data: data.into(),
            encoded_terms: export_received_terms(cluster_id, lsn),
            next_cursor,
        })
    }

    pub(crate) fn remove_idle_backups(&self) {
        (self.0.lock()).retain(|_, (request_time, _)| request_time.elapsed() < IDLE_TIMEOUT);
    }
}

impl Backup {
    fn encode_part(
        &mut self,
        mut cursor: BackupCursor,
    ) -> Result<(Vec<u8>, Option<BackupCursor>), StorageError> {
        let (chunks, mut part) = (self.state.list_chunks(), Vec::new());
        while let Some(chunk) = chunks.get(cursor.chunk_index) {
            let index = cursor.chunk_index;
            self.current_entry.take_if(|entry| entry.0 != index);
            let (_, entry) =
                (self.current_entry).get_or_insert_with(|| (index, chunk.encode_backup_entry()));
            let remainder = entry.get(cursor.byte_offset..).ok_or_else(|| {
                StorageError::InvalidRequest(format!("{cursor:?} is beyond chunk {}", chunk.name))
            })?;
            let byte_count = remainder.len().min(MAX_PART_BYTES - part.len());
            part.extend_from_slice(&remainder[..byte_count]);
            if byte_count < remainder.len() {
                cursor.byte_offset += byte_count;
                return Ok((part, Some(cursor)));
            }
            (cursor.chunk_index, cursor.byte_offset) = (index + 1, 0);
        }
        Ok((part, None))
    }
}
