//! The file that holds the term history: a magic, the postcard-encoded log ID and history, and a
//! CRC-32C of both.

use std::io::{self, ErrorKind};
use std::path::Path;

use lakeshared_consensus::TermHistory;

use super::files::{rename_durably, write_synced_file};

/// The last byte is the format version.
const MAGIC: &[u8; 8] = b"LSTERMS1";
pub(super) const FILE_NAME: &str = "history";
const TEMPORARY_FILE_NAME: &str = "history.tmp";

pub(crate) fn save_history(directory: &Path, log_id: u64, history: &TermHistory) -> io::Result<()> {
    let content = postcard::to_extend(&(log_id, history), MAGIC.to_vec());
    let mut content = content.map_err(io::Error::other)?;
    content.extend(crc32c::crc32c(&content).to_le_bytes());
    let temporary_path = directory.join(TEMPORARY_FILE_NAME);
    write_synced_file(&temporary_path, &content)?;
    rename_durably(directory, &temporary_path, &directory.join(FILE_NAME))
}

/// A missing or corrupt file gives an empty history, with which the disk counts as empty.
pub(crate) fn load_history(directory: &Path, log_id: u64) -> io::Result<TermHistory> {
    let path = directory.join(FILE_NAME);
    let content = match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(TermHistory::default()),
        result => result?,
    };
    let checked_content = content
        .split_last_chunk()
        .filter(|(content, checksum)| crc32c::crc32c(content) == u32::from_le_bytes(**checksum));
    let Some((content, _)) = checked_content else {
        tracing::error!(path = %path.display(), "the term history fails its checksum");
        return Ok(TermHistory::default());
    };
    let fields = content.strip_prefix(MAGIC).map(postcard::from_bytes);
    let message = match fields {
        Some(Ok::<(u64, _), _>((stored_id, history))) if stored_id == log_id => return Ok(history),
        Some(Ok(_)) => "belongs to another cluster's log",
        _ => "has a format that this release cannot read",
    };
    Err(io::Error::other(format!("{} {message}", path.display())))
}

#[cfg(test)]
mod tests {
    use lakeshared_config::LogSettings;
    use lakeshared_types::Lsn;

    use super::*;
    use crate::disk::DiskLog;

    #[test]
    fn log_of_another_version_is_refused_and_kept() {
        let directory = tempfile::tempdir().unwrap();
        let mut content = b"LSTERMS2".to_vec();
        content.extend(crc32c::crc32c(&content).to_le_bytes());
        std::fs::write(directory.path().join(FILE_NAME), content).unwrap();
        let segment_path = directory.path().join("newer.segment");
        std::fs::write(&segment_path, "LSWALSG2 frames").unwrap();
        let result = DiskLog::open(directory.path(), 1, Lsn(0), &LogSettings::default());
        let message = result.err().unwrap().to_string();
        assert!(message.contains("this release cannot read"), "{message}");
        assert!(segment_path.exists());
    }

    #[test]
    fn flipped_version_byte_of_a_segment_counts_as_damage() {
        let directory = tempfile::tempdir().unwrap();
        save_history(directory.path(), 1, &TermHistory::default()).unwrap();
        let segment_path = directory.path().join("damaged.segment");
        std::fs::write(&segment_path, "LSWALSG3 frames").unwrap();
        DiskLog::open(directory.path(), 1, Lsn(0), &LogSettings::default()).unwrap();
        assert!(!segment_path.exists());
    }
}
