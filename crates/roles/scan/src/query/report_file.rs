//! Keeps the list of scanned columns across restarts, for a node that has no warm peer.
//!
//! The file is a cache: it is not synced, and a missing or damaged one lists no column.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use lakeshared_columnar::Bitmap;

use super::warming::ColumnId;

/// For each column, the indexes of the stripes in which scans have used it.
pub type ScannedStripes = BTreeMap<ColumnId, Bitmap>;

pub struct ReportFile {
    path: PathBuf,
    written_content: Vec<u8>,
}

impl ReportFile {
    pub fn new(data_directory: &Path) -> ReportFile {
        ReportFile {
            path: data_directory.join("scanned-columns"),
            written_content: Vec::new(),
        }
    }

    pub fn read_stripes(&self) -> Option<ScannedStripes> {
        let content = fs::read(&self.path).ok()?;
        let (content, &checksum) = content.split_last_chunk()?;
        (compute_checksum(content) == checksum).then(|| postcard::from_bytes(content).ok())?
    }

    /// Keeps the previous list if `stripes` is empty, as it is after a restart until the first scan.
    pub fn write_stripes(&mut self, stripes: &ScannedStripes) {
        let mut content = postcard::to_stdvec(stripes).expect("bitmaps are serializable");
        content.extend(compute_checksum(&content));
        if content == self.written_content || !stripes.values().any(Bitmap::has_ones) {
            return;
        }
        let temporary_path = self.path.with_extension("tmp");
        let write_file = || fs::write(&temporary_path, &content);
        // The next call repeats a failed write, and the disk probe reports its cause.
        if (write_file().and_then(|()| fs::rename(&temporary_path, &self.path))).is_ok() {
            self.written_content = content;
        }
    }
}

fn compute_checksum(content: &[u8]) -> [u8; 4] {
    crc32c::crc32c(content).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use lakeshared_types::RelationId;

    use super::*;

    #[test]
    fn last_nonempty_list_is_read_unless_the_file_is_damaged() {
        let directory = tempfile::tempdir().unwrap();
        let mut file = ReportFile::new(directory.path());
        assert_eq!(file.read_stripes(), None);
        let relation = RelationId {
            tablespace: 1,
            database: 2,
            relfilenumber: 3,
        };
        let create_list =
            |is_scanned| ScannedStripes::from([((relation, 1), Bitmap::new(70, is_scanned))]);
        file.write_stripes(&create_list(true));
        file.write_stripes(&create_list(false));
        assert_eq!(file.read_stripes(), Some(create_list(true)));
        let content = fs::read(&file.path).unwrap();
        for index in 0..content.len() {
            let mut flipped_content = content.clone();
            flipped_content[index] ^= 1;
            for damaged_content in [&flipped_content[..], &content[..index]] {
                fs::write(&file.path, damaged_content).unwrap();
                assert_eq!(file.read_stripes(), None);
            }
        }
    }
}
