//! Temporary files that live no longer than the process, which holds their checksums.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

pub struct LocalDirectory {
    path: PathBuf,
    next_number: AtomicU64,
    byte_count: AtomicUsize,
}

/// Dropping it deletes the file.
pub struct LocalFile {
    directory: Arc<LocalDirectory>,
    number: u64,
    byte_count: usize,
    checksum: u32,
}

impl LocalDirectory {
    pub fn create(path: &Path) -> io::Result<Arc<LocalDirectory>> {
        if path.exists() {
            fs::remove_dir_all(path)?;
        }
        fs::create_dir_all(path)?;
        Ok(Arc::new(LocalDirectory {
            path: path.to_owned(),
            next_number: AtomicU64::new(0),
            byte_count: AtomicUsize::new(0),
        }))
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count.load(Ordering::Relaxed)
    }

    pub fn write_file(self: &Arc<LocalDirectory>, content: &[u8]) -> io::Result<LocalFile> {
        self.byte_count.fetch_add(content.len(), Ordering::Relaxed);
        let file = LocalFile {
            directory: self.clone(),
            number: self.next_number.fetch_add(1, Ordering::Relaxed),
            byte_count: content.len(),
            checksum: crc_fast::crc32_iscsi(content),
        };
        // The directory is a cache too, and can have been deleted.
        fs::create_dir_all(&self.path)?;
        lakeshared_disk::write_with_writeback(
            &Arc::new(File::create(file.get_path())?),
            0,
            content,
        )?;
        Ok(file)
    }
}

impl LocalFile {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Verifies the checksum.
    pub fn read_content(&self) -> io::Result<Vec<u8>> {
        let path = self.get_path();
        let mut content = vec![0; self.byte_count];
        let result = File::open(&path)
            .and_then(|file| file.read_exact_at(&mut content, 0))
            .and_then(
                |()| match crc_fast::crc32_iscsi(&content) == self.checksum {
                    true => Ok(content),
                    false => Err(io::Error::other("the checksum does not match")),
                },
            );
        result.map_err(|error| io::Error::other(format!("cannot read {}: {error}", path.display())))
    }

    fn get_path(&self) -> PathBuf {
        self.directory.path.join(self.number.to_string())
    }
}

impl Drop for LocalFile {
    fn drop(&mut self) {
        let path = self.get_path();
        if let Err(error) = fs::remove_file(&path)
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(path = %path.display(), %error, "cannot delete a temporary file");
        }
        (self.directory.byte_count).fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}
