//! The progress of replication origins, which tells a subscription where to resume.
//!
//! A publisher learns of applied transactions only later. Without this progress, it would send
//! them again after a writer restart.

use std::collections::BTreeMap;

use lakeshared_pgformat::ByteReader;
use lakeshared_types::Lsn;

use crate::{StateError, SystemState};

/// The LSN in the origin's own WAL of the last applied transaction, by origin ID.
pub(crate) type OriginProgress = BTreeMap<u16, Lsn>;

pub(crate) const ORIGIN_FILE_PATH: &str = "pg_logical/replorigin_checkpoint";
const FILE_MAGIC: u32 = 0x1257_DADE;
/// `InvalidRepOriginId` and `DoNotReplicateId`.
const UNTRACKED_IDS: [u16; 2] = [0, u16::MAX];

impl SystemState {
    pub(crate) fn advance_origin(&mut self, origin_id: u16, remote_lsn: Lsn, lsn: Lsn) {
        if !UNTRACKED_IDS.contains(&origin_id) {
            let progress = self.origins.modify(lsn).entry(origin_id).or_default();
            *progress = remote_lsn.max(*progress);
        }
    }

    /// Applies `xl_replorigin_set`.
    pub(crate) fn set_origin(&mut self, data: &[u8], lsn: Lsn) -> Result<(), StateError> {
        let mut reader = ByteReader::new(data);
        let (remote_lsn, origin_id) = (Lsn(reader.read_u64()?), reader.read_u16()?);
        let may_move_backward = reader.read_u8()? != 0;
        if may_move_backward {
            self.origins.modify(lsn).remove(&origin_id);
        }
        self.advance_origin(origin_id, remote_lsn, lsn);
        Ok(())
    }

    /// Applies `xl_replorigin_drop`.
    pub(crate) fn drop_origin(&mut self, data: &[u8], lsn: Lsn) -> Result<(), StateError> {
        let origin_id = ByteReader::new(data).read_u16()?;
        self.origins.modify(lsn).remove(&origin_id);
        Ok(())
    }

    pub(crate) fn encode_origin_file(&self) -> Vec<u8> {
        let mut data = FILE_MAGIC.to_le_bytes().to_vec();
        for (&origin_id, remote_lsn) in self.origins.iter() {
            // The ID is padded to the alignment of the LSN.
            data.extend(u64::from(origin_id).to_le_bytes());
            data.extend(remote_lsn.0.to_le_bytes());
        }
        data.extend(crc32c::crc32c(&data).to_le_bytes());
        data
    }

    pub(crate) fn import_origin_file(&mut self, data: &[u8]) -> Result<(), StateError> {
        let entries = (data.split_last_chunk())
            .filter(|(contents, checksum)| crc32c::crc32c(contents).to_le_bytes() == **checksum)
            .and_then(|(contents, _)| contents.strip_prefix(&FILE_MAGIC.to_le_bytes()));
        let mut reader = ByteReader::new(entries.ok_or_else(|| {
            StateError::Corrupt(format!(
                "{ORIGIN_FILE_PATH}: wrong checksum or magic number"
            ))
        })?);
        while !reader.is_empty() {
            let origin_id = reader.read_u16()?;
            reader.read_bytes(6)?;
            self.advance_origin(origin_id, Lsn(reader.read_u64()?), self.header.lsn);
        }
        Ok(())
    }
}
